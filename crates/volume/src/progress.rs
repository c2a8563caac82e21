//! How far a write or a trim has come, and whether it is still wanted.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use futures::FutureExt;
use futures::channel::oneshot;
use stonework_log::Tops;
use stonework_task::{Signal, first};

use crate::{Error, Request};

/// The bytes of one request that have taken effect. Clones share them.
///
/// Whoever tries a refused request again must leave these out, since others may have read and replaced them.
#[derive(Clone, Default)]
pub struct Progress(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    done: Tops<()>,
    is_in_doubt: bool,
    attempts: u64,
    is_patient: bool,
    gate: Option<Box<dyn Fn() -> bool>>,
    /// Is dropped to end the request's wait for room.
    waiting: Option<oneshot::Sender<()>>,
    is_abandoned: bool,
    /// Is notified when that changes.
    changed: Signal,
}

impl Progress {
    /// The same for all clones, and for no other request.
    pub(crate) fn id(&self) -> usize {
        Rc::as_ptr(&self.0).addr()
    }

    /// Notes that an attempt begins, and says whether it is the first.
    pub fn begin_attempt(&self) -> bool {
        self.0.borrow_mut().attempts += 1;
        !self.was_refused()
    }

    /// Whether an earlier attempt has found the disks full.
    pub fn was_refused(&self) -> bool {
        self.0.borrow().attempts > 1
    }

    /// A patient attempt has a shared log closed only once the manager has given more room.
    pub fn set_patient(&self, is_patient: bool) {
        self.0.borrow_mut().is_patient = is_patient;
    }

    pub(crate) fn is_patient(&self) -> bool {
        self.0.borrow().is_patient
    }

    /// Has a sharer ask `may_store` right before it first sends each of the request's entries, also after a close.
    /// It must say whether the request's client is still there, and must not use this value or the volume.
    /// A no fails the request with [`Error::ClientGone`]. A holder never asks, but a standby's caller does.
    pub fn set_gate(&self, may_store: impl Fn() -> bool + 'static) {
        self.0.borrow_mut().gate = Some(Box::new(may_store));
    }

    /// Asks the [gate](Self::set_gate). An abandoned request passes none.
    pub fn pass_gate(&self) -> Result<(), Error> {
        let state = self.0.borrow();
        let is_open = !state.is_abandoned && state.gate.as_ref().is_none_or(|gate| gate());
        is_open.then_some(()).ok_or(Error::ClientGone)
    }

    /// Whether further bytes may have taken effect, so that the request must not be tried again.
    pub fn is_in_doubt(&self) -> bool {
        self.0.borrow().is_in_doubt && !stonework_mutant::mutant!(retries_in_doubt)
    }

    /// The requests that would finish this one, if a part of it has taken effect.
    pub fn rest_of(&self, request: &Request) -> Option<Vec<Request>> {
        let done = &self.0.borrow().done;
        done.runs(request.is_change().then(|| request.bytes())?)
            .next()?;
        Some(
            done.gaps(request.bytes())
                .map(|gap| request.clip(gap))
                .collect(),
        )
    }

    /// Refuses the request as full, if it waits for the manager to find room. Only then is `is_unwanted`
    /// asked, which must agree.
    pub fn withdraw(&self, is_unwanted: impl FnOnce() -> bool) {
        let is_waiting = (self.0.borrow().waiting.as_ref()).is_some_and(|it| !it.is_canceled());
        if is_waiting && is_unwanted() {
            self.0.borrow_mut().waiting = None;
        }
    }

    /// Says that the request's client has gone. Whatever the request waits for that changes no byte, it then fails with
    /// [`Error::ClientGone`]. What has begun to change bytes goes on.
    pub fn abandon(&self) {
        let mut state = self.0.borrow_mut();
        state.is_abandoned = true;
        state.changed.notify();
    }

    /// See [`Self::abandon`].
    pub(crate) fn is_abandoned(&self) -> bool {
        self.0.borrow().is_abandoned
    }

    async fn abandoned(&self) {
        while !self.is_abandoned() {
            let next = self.0.borrow().changed.next();
            next.await;
        }
    }

    /// Waits for something that changes no byte. A request that has yet to be refused ends here only if it
    /// is abandoned.
    pub(crate) async fn between_effects<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> Result<T, Error> {
        match self.was_refused() {
            true => self.unless_withdrawn(wait).await,
            false => self.unless_abandoned(wait.map(Ok)).await,
        }
    }

    /// Waits for something that changes no byte, unless the request is [abandoned](Self::abandon).
    pub fn unless_abandoned<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> impl Future<Output = Result<T, Error>> {
        first(self.abandoned().map(|()| Err(Error::ClientGone)), wait)
    }

    /// Waits for news about room.
    pub(crate) async fn unless_withdrawn<T>(
        &self,
        news: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let (waiting, withdrawn) = oneshot::channel();
        self.0.borrow_mut().waiting = Some(waiting);
        let wait = first(news.map(Ok), withdrawn.map(|_| Err(Error::Full)));
        self.unless_abandoned(wait).await
    }

    /// These bytes have taken effect, but for those that are `left`.
    pub fn note(&self, bytes: Range<u64>, left: impl IntoIterator<Item = Range<u64>>) {
        let mut undone = Tops::default();
        left.into_iter().for_each(|run| undone.raise(run, ()));
        for run in undone.gaps(bytes) {
            self.0.borrow_mut().done.raise(run, ());
        }
    }

    pub(crate) fn doubt(&self) {
        self.0.borrow_mut().is_in_doubt = true;
    }
}
