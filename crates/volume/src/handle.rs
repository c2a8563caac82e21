//! One attachment's use of a volume, in whichever mode the manager wants.
//!
//! A handle runs a [`Holder`] while its attachment is the only one in use, and is one of the sharers
//! otherwise. Requests wait while it changes over. A holder first ends its requests, and shares the volume
//! with its last commit. A sharer first finds out what became of its entries, and then opens the volume.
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
    AttachmentId, Credentials, Incarnation, Mode, NodeKey, Petition, PinId, SECTOR_BYTES,
};
use stonework_mutant::mutant;
use stonework_task::{Session, Signal, Task, first};

use crate::petitioner::Petitioner;
use crate::sharing::{Change, Sharer};
use crate::snapshot::Snapshot;
use crate::watchdog::Watchdog;
use crate::{Counters, Error, Holder, Progress, Reply, Request, Resources, Tuning};

const SECTOR: u64 = SECTOR_BYTES as u64;

/// A server that has given no answer for this long is missed by the manager too, or only this host is cut off.
const LONG_SILENCE: Duration = Duration::from_secs(10);

/// Longer than a running manager takes to miss a server.
const MANAGERS_LAG: Duration = Duration::from_secs(6);

const MAX_STANDBY_LULL: Duration = Duration::from_secs(60);

/// What an attachment may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It reads and writes, alone or beside others.
    Writer,
    /// It only reads.
    Reader,
    /// It only reads, and leaves the volume's holder in sole mode while it does not.
    Standby,
    /// It only reads this snapshot, whoever has the volume.
    Snapshot(PinId),
}

/// A volume as a block device, for any attachment. Dropping it is like a crash.
///
/// While the volume is shared, writes and trims must be whole sectors. The writes that are in progress
/// fail with [`Error::Fenced`] if other writers get the volume from a holder that has fallen silent, and
/// the handle then goes on.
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
        let state = Rc::new(State {
            sharer: Sharer::new(&manager, resources, key.clone()),
            snapshot: (manager.snapshot).and_then(|id| Snapshot::open(&manager, resources, id)),
            resources: resources.clone(),
            manager,
            key,
            role: Cell::new(role),
            watchdog: Rc::default(),
            holder: RefCell::new(None),
            has_claimed: Cell::new(matches!(role, Role::Reader | Role::Snapshot(_))),
            is_exclusive: Cell::new(false),
            is_holding: Cell::new(false),
            keeps_sharing: Cell::new(false),
            only_reads: Cell::new(false),
            is_releasing: Cell::new(false),
            outcome: Cell::new(None),
            ended: Signal::default(),
            counters: Cell::default(),
        });
        Self {
            _life: resources.context.spawn(state.clone().live()),
            state,
        }
    }

    /// Tells a handle that has just been started that no other attachment may write while its own may. It then
    /// goes on reading beside 2f dead servers even if it has readers.
    pub fn set_exclusive(&self) {
        self.state.is_exclusive.set(true);
    }

    /// Ends once this is its attachment's one process, so that the next one will stop it. Until then it
    /// would stop that one instead, and make the writes that it has in hand on top of that one's.
    pub async fn claimed(&self) {
        let state = &self.state;
        state.changed().until(|| state.has_claimed.get()).await;
    }

    /// Ends once requests need no manager, or with the reason why they never will. A standby and a
    /// snapshot are ready at once. Without quorums of the servers, only reads are.
    pub fn ready(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.state.spawn(async |state| {
            if matches!(state.role.get(), Role::Writer | Role::Reader)
                && let Way::Shared(log) = state.way().await
                && state.role.get() == Role::Writer
                && !state.only_reads.get()
                && (log.entry_sectors() == 0 || state.is_for_one_writer(&log))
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
        let may_begin = !state.is_releasing.get() && !progress.is_halted();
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
        let credentials = self.credentials();
        request.at_once(match self.state.role.get() {
            Role::Snapshot(id) => credentials.volume.snapshot(id)?.size_bytes,
            _ => credentials.volume.size_bytes,
        })
    }

    /// Takes credentials that have come without a petition.
    pub fn update(&self, credentials: Credentials) {
        self.state.session().update(credentials);
    }

    /// Makes a standby a writer. It must have the credentials in which the manager has done that.
    pub fn take_over(&self) {
        assert_eq!(self.state.role.replace(Role::Writer), Role::Standby);
        self.state.note_sole_writer();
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
        state.is_releasing.set(true);
        state.changed().notify();
        async move { state.outcome().await }
    }

    /// Fails every request with this error, from now on. The attachment has ended.
    pub fn end(&self, error: Error) {
        self.state.end(Err(error));
    }

    /// Why the handle has ended, if it has.
    pub fn ending(&self) -> Option<Error> {
        self.state.outcome.get().map(reason)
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
        let holder = self.state.holder.borrow();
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

/// Where a request can go now.
enum Way {
    Sole(Rc<Holder>),
    Shared(SharedLog),
}

/// The session's signal is notified whenever there may be a new way.
struct State {
    resources: Resources,
    manager: Petitioner,
    key: Arc<NodeKey>,
    role: Cell<Role>,
    sharer: Sharer,
    snapshot: Option<Snapshot>,
    /// Knows the requests that have not gone straight to a holder.
    watchdog: Rc<Watchdog>,
    holder: RefCell<Option<Rc<Holder>>>,
    /// Whether the manager has taken this process's claim, or it needs none.
    has_claimed: Cell<bool>,
    /// Whether no other attachment may write while this one may.
    is_exclusive: Cell<bool>,
    /// Whether the holder has opened the volume, and has not begun to leave it.
    is_holding: Cell<bool>,
    /// Whether the shared log is in use whatever the credentials demand.
    keeps_sharing: Cell<bool>,
    /// Whether it is in use for reads alone, since too few servers have answered for an opening.
    only_reads: Cell<bool>,
    is_releasing: Cell<bool>,
    /// Set when the handle is released or fails.
    outcome: Cell<Option<Result<(), Error>>>,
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

    fn wants_sole(&self) -> bool {
        self.role.get() == Role::Writer && self.session().credentials().demands.mode == Mode::Sole
    }

    /// Whether a second writer has come since the log began. It must be closed first, since its record still
    /// lets a deposed holder repeat its writes.
    fn is_for_one_writer(&self, log: &SharedLog) -> bool {
        log.volume().last_writer != Incarnation(0)
            && self.session().credentials().demands.mode == Mode::Shared
    }

    fn open_holder(&self) -> Option<Rc<Holder>> {
        let holder = self.holder.borrow().clone();
        holder.filter(|holder| self.is_holding.get() && holder.ending().is_none())
    }

    fn end(&self, outcome: Result<(), Error>) {
        if self.outcome.get().is_none() {
            self.outcome.set(Some(outcome));
            self.holder
                .borrow()
                .iter()
                .for_each(|holder| holder.end(reason(outcome)));
            self.ended.notify();
        }
    }

    async fn outcome(&self) -> Result<(), Error> {
        self.ended.until(|| self.outcome.get().is_some()).await;
        self.outcome.get().expect("it has ended")
    }

    async fn live(self: Rc<Self>) {
        let detached = self.manager.detached().map(|()| Err(Error::Fenced));
        let chores = first(self.watchdog.run(&self.manager), self.rest_when_unread());
        let serve = async {
            match (self.role.get(), &self.snapshot) {
                (_, Some(snapshot)) => {
                    let deleted = snapshot.deleted().map(|()| Err(Error::Fenced));
                    first(deleted, self.released().map(Ok)).await
                }
                (Role::Snapshot(_), None) => Err(Error::Fenced),
                _ => self.change_modes().await,
            }
        };
        let work = first(serve, chores);
        self.end(first(self.outcome(), first(detached, work)).await);
    }

    /// Stops the attachment's earlier processes, and has their shared log closed. An entry that one of them
    /// has left half stored could otherwise surface later, on top of a write of this one.
    async fn claim(&self) {
        let has_predecessor = !self.has_claimed.get() && self.manager.claim().await;
        self.has_claimed.set(true);
        self.note_sole_writer();
        self.changed().notify();
        if !has_predecessor || self.role.get() != Role::Writer || mutant!(keeps_predecessors_log) {
            return;
        }

        let (log, mut backoff) = (self.session().volume().log.id, self.manager.backoff());
        while self.session().volume().is_shared() && self.session().volume().log.id == log {
            self.manager.ask(Petition::Retire(log)).await;
            backoff.pause().await;
        }
    }

    /// The answer to a claim or a takeover has the record that stops all earlier writers.
    fn note_sole_writer(&self) {
        if self.is_exclusive.get() && self.has_claimed.get() && self.role.get() == Role::Writer {
            let revision = self.session().newest().revision;
            self.sharer.alone_after.set(Some(revision));
        }
    }

    /// A hypervisor reads a sector as soon as it begins to wait for a migration, which must not slow the
    /// guest until that ends. The lull doubles, since a guest that has moved may read for long before it
    /// writes, and each change of mode is a pause.
    async fn rest_when_unread<Never>(&self) -> Never {
        let (mut lull, mut rested_in) = (self.manager.tuning().standby_lull, None);
        loop {
            let slows_a_holder = || {
                let credentials = self.session().credentials();
                self.role.get() == Role::Standby
                    && credentials.demands.mode.has_shared_writes()
                    && credentials.volume.is_shared()
                    && rested_in != Some(credentials.volume.log.id)
            };
            self.changed().until(slows_a_holder).await;
            self.watchdog.lull(&self.resources.context, lull).await;

            rested_in = Some(self.session().volume().log.id);
            self.manager.insist(Petition::Rest).await;
            lull = (2 * lull).min(MAX_STANDBY_LULL);
        }
    }

    async fn change_modes(&self) -> Result<(), Error> {
        first(self.claim(), self.released()).await;
        loop {
            if self.wants_sole() && self.session().newest().log.quota_bytes == 0 {
                first(self.released(), self.read_until_quorums_answer()).await;
            }
            if self.is_releasing.get() && self.watchdog.is_idle() {
                return Ok(());
            }
            if self.wants_sole() && self.sharer.is_settled() {
                self.hold().await?;
            } else {
                first(
                    first(self.holding_is_due(), self.released()),
                    self.sharer.run(&self.watchdog),
                )
                .await;
            }
        }
    }

    /// The last commit has all of the volume, so anybody can read it beside 2f dead servers. An opening would end
    /// that, since its log could not be closed. So without quorums this writer only reads, as a reader would.
    async fn read_until_quorums_answer(&self) {
        let read = async {
            let patience = self.manager.tuning().patience;
            self.resources.context.sleep(patience).await;
            self.only_reads.set(true);
            self.sharer.run(&self.watchdog).await
        };
        let has_company = self.changed().until(|| !self.wants_sole());
        let may_open = self.manager.reach_quorums(async || {
            if self.session().newest().log.is_fenced {
                // Only the manager knows who speaks for a fenced log. It opens one again that cannot be closed.
                self.manager.insist(Petition::Share).await;
            } else if self.only_reads.get() {
                // Reads stop until a manager has recorded the opening.
                self.manager.insist(Petition::Refresh).await;
            }
        });
        // A manager shares no idle volume for a lone writer while it could close that one's log itself.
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
        first(first(first(may_open, is_cut_off), has_company), read).await;
        self.only_reads.set(false);
        self.changed().notify();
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
        self.changed().until(|| self.is_releasing.get()).await;
        self.watchdog.idle().await;
    }

    /// Runs a holder until it has left the volume, or sharers have got it.
    async fn hold(&self) -> Result<(), Error> {
        let (session, key) = (self.session(), self.key.public());
        let holder = Holder::resume(
            &self.resources,
            self.manager.clone(),
            key,
            self.counters.get(),
        );
        let holder = Rc::new(holder);
        self.holder.replace(Some(holder.clone()));

        let serve = async {
            holder.ready().await?;
            self.is_holding.set(true);
            self.changed().notify();
            first(self.sharing_is_due(), self.released()).await;
            self.is_holding.set(false);
            holder.release().await
        };
        // The manager lets nobody open a shared log that other writers use.
        let is_overtaken =
            || session.credentials().demands.mode == Mode::Shared && session.newest().is_shared();
        let overtaken = self.changed().until(is_overtaken).map(Ok);
        let outcome = first(serve, first(holder.ended().map(Err), overtaken)).await;

        holder.end(Error::Fenced);
        self.is_holding.set(false);
        self.holder.take();
        self.counters.set(holder.counters());

        // A holder that another one has deposed must not take the volume back.
        let newest = session.newest();
        let has_been_shared = newest.last_writer == Incarnation(0) || !self.wants_sole();
        outcome.or_else(|error| {
            (has_been_shared && !newest.is_deleted)
                .then_some(())
                .ok_or(error)
        })
    }

    /// Ends when the volume is this writer's alone, and its entries are settled. An opening takes a
    /// manager and quorums of the servers, so a sharer goes on sharing until those have answered.
    async fn holding_is_due(&self) {
        self.changed()
            .until(|| self.role.get() == Role::Writer)
            .await;
        loop {
            if !self.wants_sole() {
                self.keeps_sharing.set(!mutant!(opens_without_manager));
                self.changed().until(|| self.wants_sole()).await;
                let is_shared = || self.session().newest().is_shared();
                let is_needless = self.changed().until(|| !self.wants_sole() || !is_shared());
                let refresh = async || self.manager.insist(Petition::Refresh).await;
                let has_answered = self.manager.reach_quorums(refresh).map(|()| true);
                if !first(is_needless.map(|()| false), has_answered).await {
                    refresh().await;
                }
                self.keeps_sharing.set(false);
            }
            self.changed()
                .until(|| !self.wants_sole() || self.sharer.is_settled())
                .await;
            if self.wants_sole() {
                return;
            }
        }
    }

    /// Ends when a manager wants the volume shared, and still runs. The demand may be old news to a
    /// process that was paused, and the guest waits from here until a manager has recorded the commit.
    /// Without quorums of the servers that would never happen, so the newcomer waits instead.
    async fn sharing_is_due(&self) {
        loop {
            self.changed().until(|| !self.wants_sole()).await;
            let has_left = self.changed().until(|| self.wants_sole());
            let has_answered = self.manager.reach_quorums(async || {
                if !mutant!(shares_without_manager) {
                    self.manager.insist(Petition::Refresh).await;
                }
            });
            first(has_left, has_answered).await;
            if !self.wants_sole() {
                return;
            }
        }
    }

    async fn way(&self) -> Way {
        while !self.manager.is_detached() {
            if let Some(holder) = self.open_holder() {
                return Way::Sole(holder);
            }
            let is_sharing =
                self.keeps_sharing.get() || self.only_reads.get() || !self.wants_sole();
            if let Some(log) = self
                .sharer
                .log()
                .filter(|_| is_sharing && self.holder.borrow().is_none())
            {
                return Way::Shared(log);
            }
            self.changed().next().await;
        }
        pending().await
    }

    /// Runs work that counts as a request, until the handle ends.
    fn spawn<T: 'static, W: AsyncFnOnce(&Self) -> Result<T, Error> + 'static>(
        self: &Rc<Self>,
        work: W,
    ) -> impl Future<Output = Result<T, Error>> + use<T, W> {
        let (state, (sender, receiver)) = (self.clone(), futures::channel::oneshot::channel());
        let (busy, is_late) = (self.watchdog.begin(), self.is_releasing.get());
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
        let bytes = request.bytes();
        self.spawn(async move |state| {
            if request.is_change() && state.role.get() != Role::Writer {
                return Err(Error::ReadOnly);
            }
            if let Role::Snapshot(_) = state.role.get() {
                let snapshot = state.snapshot.as_ref().ok_or(Error::Fenced)?;
                return snapshot.call(request).await;
            }
            if let Some(outcome) = request.at_once(state.session().volume().size_bytes) {
                return outcome;
            }
            match request {
                Request::Write { data, .. } => state.change(bytes, Some(data), progress).await,
                Request::Trim { .. } => state.change(bytes, None, progress).await,
                _ => state.look(request).await,
            }
        })
    }

    async fn look(&self, request: Request) -> Result<Reply, Error> {
        let lookout = &Lookout::default();
        loop {
            let outcome = match self.way().await {
                Way::Sole(holder) => {
                    Some(holder.call(request.clone()).await).filter(|it| *it != Err(Error::Fenced))
                }
                Way::Shared(_)
                    if self.only_reads.get() && matches!(request, Request::Difference { .. }) =>
                {
                    self.changed().until(|| !self.only_reads.get()).await;
                    None
                }
                Way::Shared(_) if matches!(request, Request::Difference { .. }) => {
                    Some(Err(Error::Refused))
                }
                Way::Shared(log) => self.sharer.look(&log, &request, lookout).await,
            };
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// Writes `data`, or else trims.
    async fn change(
        &self,
        bytes: Range<u64>,
        data: Option<Bytes>,
        progress: Progress,
    ) -> Result<Reply, Error> {
        let (mut left, mut has_retired) = (VecDeque::from([(bytes, data)]), progress.is_patient());
        let rank = self.sharer.seniority.arrive();
        while let Some((Range { start, end }, data)) = left.pop_front() {
            match progress.between_effects(self.way()).await? {
                _ if progress.is_halted() => {
                    left.push_front((start..end, data));
                    progress.resumed().await?;
                }
                Way::Sole(holder) => {
                    let (offset, length) = (start, end - start);
                    let write = data.map(|data| Request::Write { offset, data });
                    let request = write.unwrap_or(Request::Trim { offset, length });
                    holder.attempt(request, progress.clone()).await?;
                }
                Way::Shared(_) if self.only_reads.get() => {
                    left.push_front((start..end, data));
                    let may_write = self.changed().until(|| !self.only_reads.get());
                    progress.between_effects(may_write).await?;
                }
                Way::Shared(_) if start % SECTOR != 0 || end % SECTOR != 0 => {
                    let block_bytes = SECTOR as u32;
                    return Err(Error::PartialBlock { block_bytes });
                }
                Way::Shared(log) if self.is_for_one_writer(&log) => {
                    left.push_front((start..end, data));
                    self.sharer.retire(&log).await;
                }
                Way::Shared(_) if rank.must_wait() => {
                    left.push_front((start..end, data));
                    progress.between_effects(rank.turn()).await?;
                }
                Way::Shared(log) => {
                    let sectors = start / SECTOR..end / SECTOR;
                    let rest = self
                        .sharer
                        .change(
                            &log,
                            Change { sectors, data },
                            &mut has_retired,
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
