//! One attachment's use of a volume, in the mode that its role calls for.
//!
//! An exclusive writer runs a [`Holder`], whoever else is attached. A shared writer runs a [`Sharer`], even alone.
//! A reader or a standby goes by the record: it reads a shared log as the sharers do, and is otherwise a
//! [`Follower`] of the commits. So no reader makes a guest pause, and no guest that writes changes its mode.
//!
//! A handle that may write begins with a [claim](stonework_map::Claim), which stops the attachment's earlier
//! processes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::pending;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Either;
use stonework_log::{Lookout, SharedLog};
use stonework_map::{
    AttachmentId, Credentials, Incarnation, NodeKey, Petition, PinId, SECTOR_BYTES,
};
use stonework_mutant::mutant;
use stonework_task::{Session, Signal, Task, first};

use crate::holder::watchdog::Watchdog;
use crate::petitions::petitioner::Petitioner;
use crate::reading::follower::Follower;
use crate::reading::snapshot::Snapshot;
use crate::sharing::{Change, Sharer};
use crate::{Counters, Error, Holder, Progress, Reply, Request, Resources, Tuning};

const SECTOR: u64 = SECTOR_BYTES as u64;

/// A server that has given no answer for this long is missed by the manager too, or only this host is cut off.
const LONG_SILENCE: Duration = Duration::from_secs(10);

/// Longer than a running manager takes to miss a server.
const MANAGERS_LAG: Duration = Duration::from_secs(6);

/// What an attachment may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is the only writer.
    Holder,
    /// It writes whole sectors, beside any number of others.
    Sharer,
    /// It only reads.
    Reader,
    /// It only reads, until it [takes over](Handle::take_over) as the holder.
    Standby,
    /// It only reads this snapshot, whoever has the volume.
    Snapshot(PinId),
}

/// A volume as a block device, for any attachment. Dropping it is like a crash.
pub struct Handle {
    state: Rc<State>,
    _life: Task<()>,
}

impl Handle {
    /// Begins to use the volume, as the node with this key.
    pub fn start(
        resources: &Resources,
        tuning: Tuning,
        key: Arc<NodeKey>,
        role: Role,
        credentials: Credentials,
    ) -> Self {
        let mut manager = Petitioner::new(Session::new(&resources.context, credentials), tuning);
        if let Role::Snapshot(id) = role {
            manager.snapshot = Some(id);
        }
        let mode = match role {
            Role::Holder | Role::Sharer | Role::Standby => Mode::Claiming,
            Role::Reader => Mode::Waiting,
            Role::Snapshot(id) => (Snapshot::open(&manager, resources, id))
                .map_or(Mode::Waiting, |it| Mode::Snapshot(it.into())),
        };
        let state = Rc::new(State {
            sharer: Sharer::new(&manager, resources, key.clone()),
            follower: Follower::new(&manager, resources),
            resources: resources.clone(),
            manager,
            key,
            role: Cell::new(role),
            mode: RefCell::new(mode),
            life: Cell::new(Life::Serving),
            watchdog: Rc::default(),
            ended: Signal::default(),
            counters: Cell::default(),
        });
        Self {
            _life: resources.context.spawn(state.clone().live()),
            state,
        }
    }

    /// Ends once this is its attachment's one process, so that the next one will stop it. Until then it
    /// would stop that one instead, and make the writes that it has in hand on top of that one's.
    pub async fn claimed(&self) {
        let state = &self.state;
        let has_claimed = || !matches!(*state.mode.borrow(), Mode::Claiming);
        state.changed().until(has_claimed).await;
    }

    /// Ends once requests need no manager, or with the reason why they never will. A standby and a
    /// snapshot are ready at once, and so is a reader of a held volume. Without quorums of the servers, only reads are.
    pub fn ready(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.state.spawn(async |state| {
            if matches!(state.role.get(), Role::Standby | Role::Snapshot(_)) {
                return Ok(());
            }
            if let Way::Shared(log) = state.way().await
                && state.role.get() == Role::Sharer
                && log.entry_sectors() == 0
            {
                first(state.sharer.retire(&log), state.lacks_quorums(&log)).await;
                state.way().await;
            }
            Ok(())
        })
    }

    /// Begins a request, which goes on even if the future is dropped. The caller bounds their number.
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + use<> {
        self.attempt(request, Progress::default())
    }

    /// Like [`Self::call`]. A write that is refused as full has noted its progress.
    pub fn attempt(
        &self,
        request: Request,
        progress: Progress,
    ) -> impl Future<Output = Result<Reply, Error>> + use<> {
        let state = self.state.clone();
        let may_begin = state.life.get() == Life::Serving && !progress.is_abandoned();
        let Some(holder) = state.open_holder().filter(|_| may_begin) else {
            return Either::Right(state.begin(request, progress));
        };
        let again = (!request.is_change()).then(|| request.clone());
        let outcome = holder.attempt(request, progress.clone());
        Either::Left(async move {
            match (outcome.await, again) {
                (Err(Error::Fenced), Some(request)) => state.begin(request, progress).await,
                (outcome, _) => outcome,
            }
        })
    }

    /// The outcome of a request that is empty or out of range, provided that the role allows its kind.
    pub fn at_once(&self, request: &Request) -> Option<Result<Reply, Error>> {
        self.state.at_once(request)
    }

    /// Takes credentials that have come without a petition.
    pub fn update(&self, credentials: Credentials) {
        self.state.session().update(credentials);
    }

    /// Makes a standby the holder. It must have the credentials in which the manager has done that.
    pub fn take_over(&self) {
        assert_eq!(self.state.role.replace(Role::Holder), Role::Standby);
        self.state.changed().notify();
    }

    /// The newest credentials that the handle has.
    pub fn credentials(&self) -> Rc<Credentials> {
        self.state.session().credentials()
    }

    /// The holder, while the volume is open in sole mode.
    pub fn holder(&self) -> Option<Rc<Holder>> {
        self.state.open_holder()
    }

    /// Waits for the requests in progress, and then [releases](Holder::release) the volume if it holds it.
    /// Later requests fail.
    pub fn release(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let state = self.state.clone();
        if state.life.get() == Life::Serving {
            state.life.set(Life::Releasing);
        }
        state.changed().notify();
        async move { state.outcome().await }
    }

    /// Fails every request with this error, from now on. The attachment has ended.
    pub fn end(&self, error: Error) {
        self.state.end(Err(error));
    }

    /// Why the handle has ended, if it has.
    pub fn ending(&self) -> Option<Error> {
        self.state.life.get().outcome().map(reason)
    }

    /// Ends when the handle has, with the reason.
    pub fn ended(&self) -> impl Future<Output = Error> + use<> {
        let state = self.state.clone();
        async move { reason(state.outcome().await) }
    }

    /// Ends when a record shows that this attachment has ended, which a server may tell before the manager.
    pub async fn voided(&self, attachment: AttachmentId) {
        let is_void = || {
            self.state
                .session()
                .newest()
                .grants
                .fenced
                .contains(&attachment)
        };
        self.state.changed().until(is_void).await;
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        let holder = self.state.holder();
        let held = (holder.as_ref()).map_or(self.state.counters.get(), |holder| holder.counters());
        let is_changing_logs = match holder.as_ref() {
            Some(holder) => holder.is_changing_logs(),
            None => self.state.session().newest().log.is_fenced,
        };
        Counters {
            changing_logs: u64::from(is_changing_logs && self.ending().is_none()),
            ..self.state.sharer.add_counters(held)
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.end(Error::Closed);
    }
}

fn reason(outcome: Result<(), Error>) -> Error {
    outcome.err().unwrap_or(Error::Closed)
}

/// What a handle is doing, and so where requests go.
#[derive(Clone)]
enum Mode {
    /// The manager has yet to take this process's claim.
    Claiming,
    /// Requests wait for the next mode.
    Waiting,
    /// The holder is opening the volume or releasing it, and requests wait.
    Changing(Rc<Holder>),
    Holding(Rc<Holder>),
    /// Requests go to the shared log whenever there is an open one. An exclusive writer that has not opened the
    /// volume yet only reads there.
    Sharing,
    Following,
    Snapshot(Rc<Snapshot>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Serving,
    /// The requests in progress go on, and new ones fail.
    Releasing,
    Ended(Result<(), Error>),
}

impl Life {
    fn outcome(self) -> Option<Result<(), Error>> {
        match self {
            Self::Ended(outcome) => Some(outcome),
            Self::Serving | Self::Releasing => None,
        }
    }
}

/// Where a request can go now.
enum Way {
    Sole(Rc<Holder>),
    Shared(SharedLog),
    Commits,
    Snapshot(Rc<Snapshot>),
}

/// The session's signal is notified whenever there may be a new way.
struct State {
    resources: Resources,
    manager: Petitioner,
    key: Arc<NodeKey>,
    role: Cell<Role>,
    mode: RefCell<Mode>,
    life: Cell<Life>,
    sharer: Sharer,
    follower: Follower,
    /// Knows the requests that have not gone straight to a holder.
    watchdog: Rc<Watchdog>,
    ended: Signal,
    /// Those of the last holder, from which the next one counts on.
    counters: Cell<Counters>,
}

impl State {
    fn session(&self) -> &Session {
        self.manager.session()
    }

    fn changed(&self) -> &Signal {
        self.session().changed()
    }

    fn enter(&self, mode: Mode) {
        self.mode.replace(mode);
        self.changed().notify();
    }

    fn holder(&self) -> Option<Rc<Holder>> {
        match &*self.mode.borrow() {
            Mode::Changing(holder) | Mode::Holding(holder) => Some(holder.clone()),
            _ => None,
        }
    }

    fn open_holder(&self) -> Option<Rc<Holder>> {
        match &*self.mode.borrow() {
            Mode::Holding(holder) if holder.ending().is_none() => Some(holder.clone()),
            _ => None,
        }
    }

    fn end(&self, outcome: Result<(), Error>) {
        if self.life.get().outcome().is_none() {
            self.life.set(Life::Ended(outcome));
            self.holder().inspect(|it| it.end(reason(outcome)));
            self.ended.notify();
        }
    }

    async fn outcome(&self) -> Result<(), Error> {
        let outcome = || self.life.get().outcome();
        self.ended.until(|| outcome().is_some()).await;
        outcome().expect("it has ended")
    }

    async fn live(self: Rc<Self>) {
        let detached = self.manager.detached().map(|()| Err(Error::Fenced));
        let work = first(self.serve(), self.watchdog.run(&self.manager));
        self.end(first(self.outcome(), first(detached, work)).await);
    }

    /// Plays the role, until the handle is released or has lost the volume.
    async fn serve(&self) -> Result<(), Error> {
        let mode = self.mode.borrow().clone();
        let until_it_holds = async {
            if let Mode::Claiming = mode {
                self.claim().await;
            }
            match (self.role.get(), mode) {
                (_, Mode::Snapshot(snapshot)) => {
                    snapshot.deleted().map(|()| Err(Error::Fenced)).await
                }
                (Role::Snapshot(_), _) => Err(Error::Fenced),
                (Role::Sharer, _) => self.share().await,
                (Role::Holder | Role::Reader | Role::Standby, _) => {
                    let holds = self.changed().until(|| self.role.get() == Role::Holder);
                    first(holds.map(Ok), self.read()).await
                }
            }
        };
        first(until_it_holds, self.released().map(Ok)).await?;

        loop {
            self.enter(Mode::Waiting);
            if self.life.get() == Life::Releasing && self.watchdog.is_idle() {
                return Ok(());
            }
            let has_room = self.session().newest().log.quota_bytes > 0;
            let may_open = self.read_until_quorums_answer().map(|()| true);
            if has_room || first(self.released().map(|()| false), may_open).await {
                self.hold().await?;
            }
        }
    }

    /// Stops the attachment's earlier processes. A sharer then has their log closed, as a holder's opening does. An
    /// entry that one of them has left half stored could otherwise surface later, on top of a write of this one.
    async fn claim(&self) {
        // A log without room can still be read if quorums are silent, so that opening waits until they have answered.
        let opens = self.role.get() == Role::Holder && self.session().newest().log.quota_bytes > 0;
        let has_predecessor = self.manager.claim(&self.key.public(), opens).await;
        self.enter(Mode::Waiting);
        if !has_predecessor || self.role.get() != Role::Sharer || mutant!(keeps_predecessors_log) {
            return;
        }

        let (log, mut backoff) = (self.session().volume().log.id, self.manager.backoff());
        while self.session().volume().is_shared() && self.session().volume().log.id == log {
            self.manager.ask(Petition::Retire(log)).await;
            backoff.pause().await;
        }
    }

    async fn share<Never>(&self) -> Never {
        self.enter(Mode::Sharing);
        self.sharer.run(&self.watchdog).await
    }

    /// Follows the commits, unless the volume has a shared log or is about to get one.
    async fn read<Never>(&self) -> Never {
        let session = self.session();
        let must_follow = || {
            let newest = session.newest();
            let is_held = (newest.user).is_some_and(|it| it.key != session.context().manager_key());
            let is_sole = session.credentials().demands.mode == stonework_map::Mode::Sole;
            newest.log.sharing.is_none() && (is_held || is_sole)
        };
        loop {
            first(self.changed().until(must_follow), self.share()).await;
            self.enter(Mode::Following);
            first(self.changed().until(|| !must_follow()), self.follower.run()).await;
        }
    }

    /// The last commit has all of the volume, so anybody can read it beside 2f dead servers. An opening would end
    /// that, since its log could not be closed. So without quorums this writer only reads, as a reader would.
    async fn read_until_quorums_answer(&self) {
        let read = async {
            let patience = self.manager.tuning().patience;
            self.resources.context.sleep(patience).await;
            self.share().await
        };
        let may_open = self.manager.reach_quorums(async || {
            if self.session().newest().log.is_fenced {
                // Only the manager knows who speaks for a fenced log. It opens one again that cannot be closed.
                self.manager.insist(Petition::Share).await;
            } else if matches!(*self.mode.borrow(), Mode::Sharing) {
                // Reads stop until a manager has recorded the opening.
                self.manager.insist(Petition::Refresh).await;
            }
        });
        // A manager shares no idle volume for an exclusive writer while it could close that one's log itself.
        let is_cut_off = async {
            // It may have been paused, and then misses no server until some seconds after its first answer.
            for pause in [LONG_SILENCE, MANAGERS_LAG] {
                self.resources.context.sleep(pause).await;
                self.manager.insist(Petition::Share).await;
            }
            if !self.session().volume().is_idle() {
                pending::<()>().await;
            }
        };
        first(first(may_open, is_cut_off), read).await;
    }

    /// Ends if the log has no room, so that it can be read without quorums, and those stay silent.
    async fn lacks_quorums(&self, log: &SharedLog) {
        let context = &self.resources.context;
        context.sleep(self.manager.tuning().patience).await;
        let answered = context.timeout(LONG_SILENCE, self.manager.reach_quorums(async || ()));
        if log.volume().log.quota_bytes > 0 || answered.await.is_some() {
            pending::<()>().await;
        }
    }

    /// Ends when a release has begun, and no request is in progress but those that a holder has.
    async fn released(&self) {
        (self.changed().until(|| self.life.get() == Life::Releasing)).await;
        self.watchdog.idle().await;
    }

    /// Runs a holder until it has released the volume, or its opening has been given up.
    async fn hold(&self) -> Result<(), Error> {
        let (manager, key) = (self.manager.clone(), self.key.public());
        let holder = Rc::new(Holder::resume(
            &self.resources,
            manager,
            key,
            self.counters.get(),
        ));
        self.enter(Mode::Changing(holder.clone()));

        let serve = async {
            holder.ready().await?;
            self.enter(Mode::Holding(holder.clone()));
            self.released().await;
            self.enter(Mode::Changing(holder.clone()));
            holder.release().await
        };
        let outcome = first(serve, holder.ended().map(Err)).await;

        holder.end(Error::Fenced);
        self.counters.set(holder.counters());
        self.enter(Mode::Waiting);

        // A holder that another one has deposed must not take the volume back.
        let newest = self.session().newest();
        let was_given_up = newest.last_writer == Incarnation(0) && !newest.is_deleted;
        outcome.or_else(|error| was_given_up.then_some(()).ok_or(error))
    }

    async fn way(&self) -> Way {
        while !self.manager.is_detached() {
            let way = match &*self.mode.borrow() {
                Mode::Claiming | Mode::Waiting | Mode::Changing(_) => None,
                Mode::Holding(_) => self.open_holder().map(Way::Sole),
                Mode::Sharing => self.sharer.log().map(Way::Shared),
                Mode::Following => Some(Way::Commits),
                Mode::Snapshot(snapshot) => Some(Way::Snapshot(snapshot.clone())),
            };
            if let Some(way) = way {
                return way;
            }
            self.changed().next().await;
        }
        pending().await
    }

    /// The holder, once it has opened the volume.
    async fn sole_way(&self) -> Rc<Holder> {
        loop {
            if let Way::Sole(holder) = self.way().await {
                return holder;
            }
            self.changed().next().await;
        }
    }

    async fn shared_way(&self) -> SharedLog {
        match self.way().await {
            Way::Shared(log) => log,
            _ => unreachable!("a sharer has no other mode"),
        }
    }

    /// Runs work that counts as a request, until the handle ends.
    fn spawn<T: 'static, W: AsyncFnOnce(&Self) -> Result<T, Error> + 'static>(
        self: &Rc<Self>,
        work: W,
    ) -> impl Future<Output = Result<T, Error>> + use<T, W> {
        let (state, (sender, receiver)) = (self.clone(), futures::channel::oneshot::channel());
        let (busy, is_late) = (self.watchdog.begin(), self.life.get() != Life::Serving);
        let task = async move {
            let ended = state.outcome().map(|outcome| Err(reason(outcome)));
            let work = async {
                if is_late {
                    Err(Error::Closed)
                } else {
                    work(&state).await
                }
            };
            // The caller may have dropped its future.
            let _ = sender.send(first(ended, work).await);
            drop(busy);
        };
        self.resources.context.spawn(task).detach();
        receiver.map(|outcome| outcome.unwrap_or(Err(Error::Closed)))
    }

    fn begin(
        self: &Rc<Self>,
        request: Request,
        progress: Progress,
    ) -> impl Future<Output = Result<Reply, Error>> + use<> {
        self.spawn(async move |state| {
            let role = state.role.get();
            if request.is_change() && !matches!(role, Role::Holder | Role::Sharer) {
                return Err(Error::ReadOnly);
            }
            if let Some(outcome) = state.at_once(&request) {
                return outcome;
            }
            let bytes = request.bytes();
            match request {
                _ if !request.is_change() => state.look(request).await,
                _ if role == Role::Holder => state.change_alone(request, progress).await,
                Request::Write { data, .. } => state.change(bytes, Some(data), progress).await,
                _ => state.change(bytes, None, progress).await,
            }
        })
    }

    fn at_once(&self, request: &Request) -> Option<Result<Reply, Error>> {
        let volume = self.session().volume();
        request.at_once(match self.role.get() {
            Role::Snapshot(id) => volume.snapshot(id)?.size_bytes,
            _ => volume.size_bytes,
        })
    }

    async fn look(&self, request: Request) -> Result<Reply, Error> {
        let (lookout, is_difference) = (
            &Lookout::default(),
            matches!(request, Request::Difference { .. }),
        );
        loop {
            let way = match is_difference && self.role.get() == Role::Holder {
                true => Way::Sole(self.sole_way().await),
                false => self.way().await,
            };
            let outcome = match way {
                Way::Sole(holder) => {
                    Some(holder.call(request.clone()).await).filter(|it| *it != Err(Error::Fenced))
                }
                Way::Snapshot(snapshot) => Some(snapshot.call(request.clone()).await),
                Way::Shared(_) | Way::Commits if is_difference => Some(Err(Error::Refused)),
                Way::Shared(log) => self.sharer.look(&log, &request, lookout).await,
                Way::Commits => {
                    let has_ended = || !matches!(*self.mode.borrow(), Mode::Following);
                    let ended = self.changed().until(has_ended).map(|()| None);
                    first(ended, Box::pin(self.follower.look(&request)).map(Some)).await
                }
            };
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// An exclusive writer's change that has had to wait.
    async fn change_alone(&self, request: Request, progress: Progress) -> Result<Reply, Error> {
        let holder = progress.between_effects(self.sole_way()).await?;
        holder.attempt(request, progress).await
    }

    /// A sharer's write of `data`, or else its trim.
    async fn change(
        &self,
        bytes: Range<u64>,
        data: Option<Bytes>,
        progress: Progress,
    ) -> Result<Reply, Error> {
        if !(bytes.start | bytes.end).is_multiple_of(SECTOR) {
            let block_bytes = SECTOR as u32;
            return Err(Error::PartialBlock { block_bytes });
        }
        let mut left = VecDeque::from([(bytes, data)]);
        // A patient request asks for space before it has any log closed, and no log has this id.
        let mut retired = progress.is_patient().then(stonework_map::LogId::default);
        let rank = self.sharer.seniority.arrive();
        while let Some((Range { start, end }, data)) = left.pop_front() {
            match progress.between_effects(self.shared_way()).await? {
                _ if rank.must_wait() => {
                    left.push_front((start..end, data));
                    progress.between_effects(rank.turn()).await?;
                }
                log => {
                    let sectors = start / SECTOR..end / SECTOR;
                    let rest = self
                        .sharer
                        .change(
                            &log,
                            Change { sectors, data },
                            &mut retired,
                            &rank,
                            &progress,
                        )
                        .await?;
                    let in_bytes =
                        |it: Change| (it.sectors.start * SECTOR..it.sectors.end * SECTOR, it.data);
                    left.extend(rest.into_iter().map(in_bytes));
                }
            }
            progress.note(start..end, left.iter().map(|(bytes, _)| bytes.clone()));
        }
        Ok(Reply::Done)
    }
}
