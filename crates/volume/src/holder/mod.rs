//! The holder: its requests, and its life from one generation to the next.

pub mod backlog;
pub mod budget;
pub mod litter;
pub mod log_book;
pub mod log_change;
pub mod recheck;
pub mod shared;
pub mod tenure;
pub mod throttle;
pub mod watchdog;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::try_join_all;
use stonework_map::{Afterwards, BLOCK_BYTES, Credentials, PublicKey};
use stonework_mutant::mutant;
use stonework_task::{Session, Signal, Task, first};

use crate::committing::close::close;
use crate::committing::commit::Committer;
use crate::holder::backlog::{Piece, Pieces};
use crate::holder::shared::Shared;
use crate::holder::tenure::Tenure;
use crate::holder::watchdog::Busy;
use crate::petitions::petitioner::Petitioner;
use crate::request::blocks_of;
use crate::writing::ticket::Ticket;
use crate::{Counters, Error, Progress, Reply, Request, Resources, Tuning};

#[derive(Clone)]
enum Status {
    Opening,
    Open(Rc<Tenure>),
    Released,
    Failed(Error),
}

/// The way back to one request's caller.
struct Responder {
    sender: oneshot::Sender<Result<Reply, Error>>,
    progress: Progress,
    _busy: Busy,
}

impl Responder {
    fn respond(self, result: Result<Reply, Error>) {
        // The caller may have dropped its future.
        let _ = self.sender.send(result);
    }
}

/// The one process that reads and writes a volume in sole mode. Dropping it is like a crash.
///
/// It opens the volume, and closes the log first if that needs it. If the steward deposes it, it opens
/// the volume again and repeats its unacknowledged writes, unless another writer has had the volume.
pub struct Holder {
    state: Rc<State>,
    _life: Task<()>,
}

impl Holder {
    /// Begins to open the volume, as the node with this key.
    pub fn start(
        resources: &Resources,
        tuning: Tuning,
        key: PublicKey,
        credentials: Credentials,
    ) -> Self {
        let manager = Petitioner::new(Session::new(&resources.context, credentials), tuning);
        Self::resume(resources, manager, key, Counters::default())
    }

    /// Like [`Self::start`], for a process that may have used the volume before.
    pub(crate) fn resume(
        resources: &Resources,
        manager: Petitioner,
        key: PublicKey,
        counters: Counters,
    ) -> Self {
        let state = Rc::new(State {
            shared: Rc::new(Shared::new(resources, manager, counters)),
            status: RefCell::new(Status::Opening),
            is_releasing: Cell::new(false),
            stopping: Signal::default(),
        });
        Self {
            _life: resources.context.spawn(state.clone().live(key)),
            state,
        }
    }

    /// Ends once the volume is open, or with the reason why it never will be.
    pub fn ready(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let state = self.state.clone();
        async move { state.serve(async |_| Ok(())).await }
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
        let (state, (sender, receiver)) = (self.state.clone(), oneshot::channel());
        let _busy = state.shared.watchdog.begin();
        state.begin(
            request,
            Responder {
                sender,
                progress,
                _busy,
            },
        );
        receiver.map(move |result| {
            result.unwrap_or_else(|_| Err(state.ending().unwrap_or(Error::Closed)))
        })
    }

    /// Takes credentials that have come without a petition.
    pub fn update(&self, credentials: Credentials) {
        self.state.shared.session().update(credentials);
    }

    /// The newest credentials that the holder has.
    pub fn credentials(&self) -> Rc<Credentials> {
        self.state.shared.session().credentials()
    }

    /// Begins to pack the buffer, as the holder does by itself from time to time.
    pub fn pack(&self) {
        self.state.tenure().inspect(|tenure| tenure.pack());
    }

    /// Commits all that is acknowledged, as the holder does by itself from time to time.
    pub fn commit(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let state = self.state.clone();
        async move {
            let commit = async |tenure: &Tenure| {
                tenure.commit_all().await;
                Ok(())
            };
            state.serve(commit).await
        }
    }

    /// Waits for the requests in progress, commits, and leaves the volume idle, so that the next user
    /// needs no close. Later requests fail.
    pub fn release(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let state = self.state.clone();
        state.is_releasing.set(true);
        state.stopping.notify();
        async move {
            state.stopping.until(|| state.ending().is_some()).await;
            match *state.status.borrow() {
                Status::Failed(error) => Err(error),
                _ => Ok(()),
            }
        }
    }

    /// Fails every request with this error, from now on. The attachment has ended.
    pub fn end(&self, error: Error) {
        self.state.end(Status::Failed(error));
    }

    /// Why the holder has ended, if it has.
    pub fn ending(&self) -> Option<Error> {
        self.state.ending()
    }

    /// Ends when the holder has, with the reason.
    pub fn ended(&self) -> impl Future<Output = Error> + use<> {
        let state = self.state.clone();
        async move {
            state.stopping.until(|| state.ending().is_some()).await;
            state.ending().expect("it has ended")
        }
    }

    /// Whether requests wait for an opening, or may wait for a commit that changes the log.
    pub(crate) fn is_changing_logs(&self) -> bool {
        let is_steady =
            (self.state.tenure()).is_some_and(|it| it.may_serve() && !it.is_changing_seats());
        !is_steady || self.state.is_releasing.get()
    }

    /// What has been done so far.
    pub fn counters(&self) -> Counters {
        self.state.shared.counters()
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.end(Error::Closed);
    }
}

/// What a holder shares with its tasks.
struct State {
    shared: Rc<Shared>,
    status: RefCell<Status>,
    is_releasing: Cell<bool>,
    /// Is notified when a release begins, and when the holder ends.
    stopping: Signal,
}

impl State {
    fn ending(&self) -> Option<Error> {
        match *self.status.borrow() {
            Status::Opening | Status::Open(_) => None,
            Status::Released => Some(Error::Closed),
            Status::Failed(error) => Some(error),
        }
    }

    fn tenure(&self) -> Option<Rc<Tenure>> {
        match &*self.status.borrow() {
            Status::Open(tenure) => Some(tenure.clone()),
            _ => None,
        }
    }

    fn set_status(&self, status: Status) {
        if let Status::Open(tenure) = self.status.replace(status) {
            tenure.abandon();
        }
        self.shared.interrupt.notify();
    }

    fn end(&self, status: Status) {
        if self.ending().is_none() {
            self.set_status(status);
            self.shared.backlog.borrow_mut().clear();
            self.stopping.notify();
        }
    }

    async fn live(self: Rc<Self>, key: PublicKey) {
        let shared = &self.shared;
        let ended = async {
            self.stopping.until(|| self.ending().is_some()).await;
            None
        };
        let detached = (shared.manager.detached()).map(|()| Some(Status::Failed(Error::Fenced)));
        let chores = first(shared.watchdog.run(&shared.manager), self.prepare_release());
        let hold = self.hold(key).map(Some);

        if let Some(status) = first(ended, first(detached, first(hold, chores))).await {
            self.end(status);
        }
    }

    async fn prepare_release<Never>(&self) -> Never {
        self.stopping.until(|| self.is_releasing.get()).await;
        self.shared.watchdog.idle().await;
        self.shared.may_release.set(true);
        self.shared.work.notify();
        std::future::pending().await
    }

    /// Opens the volume again and again, until it is released or lost.
    async fn hold(&self, key: PublicKey) -> Status {
        let (shared, manager) = (&self.shared, &self.shared.manager);
        let mut incarnation = None;
        loop {
            incarnation = match manager.open(key, incarnation).await {
                Ok(incarnation) => Some(incarnation),
                Err(error) => return Status::Failed(error),
            };
            shared.count(|counters| counters.openings += 1);

            let committer = Committer::new(manager, &shared.resources);
            first(
                manager.deposed(committer.generation),
                self.govern(committer),
            )
            .await;

            if let Some(tenure) = self.tenure() {
                if tenure.is_released() {
                    return Status::Released;
                }
                let blocks = tenure.unacknowledged_blocks();
                shared.count(|counters| counters.repeated_blocks += blocks);
                self.set_status(Status::Opening);
            }
        }
    }

    /// Closes the log if it is fenced, and then serves requests until it is dropped.
    async fn govern(&self, committer: Committer) {
        let (shared, opening) = (&self.shared, self.shared.watchdog.begin());
        if shared.session().volume().log.is_fenced {
            let findings = close(&committer, Afterwards::Continue).await;
            shared.count(|counters| {
                counters.closes += 1;
                counters.lost_entries += findings.lost_entries;
                counters.skipped_entries += findings.skipped_entries;
            });
        }

        let tenure = Rc::new(Tenure::new(shared, committer).await);
        drop(opening);
        self.set_status(Status::Open(tenure.clone()));
        tenure.run().await
    }

    /// Makes the attempt once the volume is open, and again whenever it is interrupted.
    async fn serve<T>(
        &self,
        attempt: impl AsyncFn(&Tenure) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            if let Some(error) = self.ending() {
                return Err(error);
            }
            let interrupted = self.shared.interrupt.next();
            let Some(tenure) = self.tenure().filter(|tenure| tenure.may_serve()) else {
                interrupted.await;
                continue;
            };

            // The index shows the session's newest commit, which may be a later generation's.
            let result = first(interrupted.map(|()| None), attempt(&tenure).map(Some)).await;
            if let Some(result) = result.filter(|_| tenure.is_current()) {
                return result;
            }
        }
    }

    fn begin(self: &Rc<Self>, request: Request, responder: Responder) {
        let (bytes, size_bytes) = (request.bytes(), self.shared.session().volume().size_bytes);
        if let Some(error) = (self.ending()).or(self.is_releasing.get().then_some(Error::Closed)) {
            return responder.respond(Err(error));
        }
        if let Some(outcome) = request.at_once(size_bytes) {
            return responder.respond(outcome);
        }

        match request {
            Request::Write { data, .. } => self.write(bytes, Some(data), responder),
            Request::Trim { .. } => self.write(bytes, None, responder),
            Request::Read { .. } => self.look(responder, async move |tenure| {
                tenure.reader().read(bytes.clone()).await
            }),
            Request::Difference {
                since, with_status, ..
            } => self.look(responder, async move |tenure| {
                tenure.commit_all().await;
                tenure
                    .reader()
                    .difference(bytes.clone(), since, with_status)
                    .await
            }),
            Request::Status { .. } => self.look(responder, async move |tenure| {
                Ok(tenure.reader().status(bytes.clone()).await)
            }),
        }
    }

    fn look(
        self: &Rc<Self>,
        responder: Responder,
        read: impl AsyncFn(&Tenure) -> Result<Reply, Error> + 'static,
    ) {
        let state = self.clone();
        let task = async move {
            let checked = async |tenure: &Tenure| tenure.checked(read(tenure)).await;
            responder.respond(state.serve(checked).await);
        };
        self.shared.context().spawn(task).detach();
    }

    /// Begins a write of `data`, or else a trim. Most need no task, since they can be queued at once.
    fn write(self: &Rc<Self>, bytes: Range<u64>, data: Option<Bytes>, responder: Responder) {
        let (own, is_trim) = (
            self.shared.backlog.borrow().blocks_of(&bytes),
            data.is_none(),
        );
        let blocks = if is_trim { 0 } else { own.end - own.start };
        let pieces = self.shared.backlog.borrow().cut(bytes.clone(), data);

        let patches = pieces.iter().filter_map(Piece::edge).count() as u64;
        let has_room = || (self.tenure()).is_some_and(|tenure| tenure.has_plenty_for(blocks));
        if patches == 0 && (blocks == 0 || has_room()) {
            return self.queue(pieces, blocks, self.ticket(bytes, is_trim, responder));
        }

        self.shared
            .count(|counters| counters.merged_blocks += patches);
        let state = self.clone();
        let task = async move {
            let prepare = async |tenure: &Tenure| {
                let (reader, progress) = (tenure.reader(), &responder.progress);
                let edges = pieces.iter().filter_map(Piece::edge);
                try_join_all(edges.map(|edge| edge.fill(reader.newest(edge.blocks())))).await?;
                match is_trim {
                    true => Ok(tenure.make_room_for_trim(&pieces, progress).await),
                    false => Ok((tenure.make_room(own.clone(), progress).await?, Vec::new())),
                }
            };
            match state.serve(prepare).await {
                Ok((new_blocks, refused)) => {
                    let ticket = state.ticket(bytes, is_trim, responder);
                    ticket.refuse(&refused, true);
                    let rest = (pieces.into_iter()).filter(|it| !refused.contains(&it.blocks()));
                    state.queue(rest.collect(), new_blocks, ticket);
                }
                Err(error) => {
                    let is_full = u64::from(error == Error::Full);
                    state
                        .shared
                        .count(|counters| counters.full_writes += is_full);
                    responder.respond(Err(error));
                }
            }
        };
        self.shared.context().spawn(task).detach();
    }

    /// What answers a change of these bytes.
    fn ticket(self: &Rc<Self>, bytes: Range<u64>, is_trim: bool, responder: Responder) -> Ticket {
        let unit_blocks = self.shared.session().volume().unit_blocks();
        let (state, progress) = (
            is_trim.then(|| Rc::downgrade(self)),
            responder.progress.clone(),
        );
        Ticket::of_request(progress, move |mut refused| {
            if is_trim && (!refused.may_hold_data || mutant!(refused_trim_succeeds)) {
                refused.runs.clear();
            }
            let outcome = match refused.runs.is_empty() {
                true => Ok(Reply::Done),
                false => Err(Error::Full),
            };

            // Even a change that succeeds may be a part of a request that is then refused.
            let bytes_of_units = |blocks: Range<u64>| {
                let unit_bytes = unit_blocks * BLOCK_BYTES as u64;
                blocks.start / unit_blocks * unit_bytes
                    ..blocks.end.div_ceil(unit_blocks) * unit_bytes
            };
            let left = refused.runs.into_iter().map(bytes_of_units);
            if outcome.is_err() || !mutant!(notes_only_refusals) {
                responder.progress.note(bytes.clone(), left);
            }
            if refused.is_in_doubt {
                responder.progress.doubt();
            }
            match state
                .filter(|_| outcome.is_err())
                .and_then(|it| it.upgrade())
            {
                Some(state) => state.end_refused_trim(bytes, responder),
                None => responder.respond(outcome),
            }
        })
    }

    /// Even the entry of a trim needs room. But a trim of holes needs none, since it takes effect when they are read.
    fn end_refused_trim(self: &Rc<Self>, bytes: Range<u64>, responder: Responder) {
        self.look(responder, async move |tenure| {
            match tenure.reader().are_holes(blocks_of(&bytes)).await {
                true => Ok(Reply::Done),
                false => Err(Error::Full),
            }
        });
    }

    fn queue(&self, pieces: Pieces, new_blocks: u64, ticket: Ticket) {
        (self.shared.backlog.borrow_mut()).push(pieces, new_blocks, ticket);
        self.shared.work.notify();
    }
}
