//! The tasks as a state machine, for an event loop or the simulator.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;

use async_executor::LocalExecutor;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{
    Accusation, Credentials, Declined, Endpoint, Petition, PublicKey, ServerId, VolumeId,
};
use stonework_wire::{Request, Response};

use crate::calls::Calls;
use crate::context::Shared;
use crate::crew::Dispatcher;
use crate::{Context, Crew, Time};

/// Work for another thread, which must cause a turn when it is done.
pub type Job = Box<dyn FnOnce() + Send>;

/// Names a petition until it is answered.
pub type PetitionId = u64;

/// Owns one thread's tasks.
///
/// In each turn, its owner calls [`Driver::set_time`], passes on all the input at hand, calls
/// [`Driver::run`], and drains every `poll_*`. It delivers each request that [is awaited](Driver::is_awaited), or
/// [says](Driver::handle_link_up) that it may not have. One that is lost in silence waits seconds for its repetition.
pub struct Driver {
    /// Waits between turns for a task that another thread wakes, and then causes a turn with the waker.
    listener: Cell<Option<LocalBoxFuture<'static, ()>>>,
    waker: OnceCell<Waker>,
    executor: Rc<LocalExecutor<'static>>,
    context: Context,
}

impl Driver {
    /// A driver that does all work on its own thread. `seed` must be fresh.
    pub fn new(manager_key: PublicKey, seed: [u8; 32]) -> Self {
        Self::with_offload(manager_key, seed, |job| job())
    }

    /// A driver that hands the work of [`Context::compute`] to `offload`.
    pub fn with_offload(
        manager_key: PublicKey,
        seed: [u8; 32],
        offload: impl Fn(Job) + 'static,
    ) -> Self {
        let executor = Rc::new(LocalExecutor::new());
        let mut rng = ChaCha8Rng::from_seed(seed);
        let shared = Shared {
            executor: Rc::downgrade(&executor),
            manager_key,
            now: Default::default(),
            clock_offset: Default::default(),
            calls: Calls::new(rng.random::<u64>() >> 1).into(),
            rng: rng.into(),
            timers: Default::default(),
            quiet: Default::default(),
            endpoints: Default::default(),
            down: Default::default(),
            accusations: Default::default(),
            petitions: Default::default(),
            watched_at: Default::default(),
            offload: Box::new(offload),
            dispatcher: OnceCell::new(),
        };
        Self {
            listener: Cell::new(None),
            waker: OnceCell::new(),
            executor,
            context: Context(Rc::new(shared)),
        }
    }

    /// Has a new driver hand errands to this crew. `waker` must cause a turn.
    pub fn join(&self, crew: Arc<Crew>, waker: Waker) {
        self.connect(Dispatcher::new(crew, None), waker);
    }

    /// Lets other threads wake the tasks of a new driver that has no crew. `waker` must cause a turn.
    pub fn work_alone(&self, waker: Waker) {
        assert!(self.waker.set(waker).is_ok(), "a driver has one waker");
    }

    pub(crate) fn connect(&self, dispatcher: Dispatcher, waker: Waker) {
        let shared = &self.context.0;
        (shared.endpoints.borrow_mut()).share(dispatcher.crew.directory.clone());
        let is_first =
            shared.dispatcher.set(dispatcher.into()).is_ok() && self.waker.set(waker).is_ok();
        assert!(is_first, "a driver has one crew");
    }

    /// Says that the turn which began at this time has taken so long. That only chooses the threads for errands.
    pub fn note_work(&self, began: Time, work: std::time::Duration) {
        (self.context.0.dispatcher.get()).inspect(|it| it.note_work(work, began));
    }

    /// The handle for tasks.
    pub fn context(&self) -> &Context {
        &self.context
    }

    /// Begins a turn. Time never goes back.
    pub fn set_time(&self, now: Time) {
        self.listener.take();
        self.context.0.endpoints.borrow_mut().catch_up();
        self.context.0.now.set(now.max(self.context.now()));
    }

    /// Runs the tasks until none can go on.
    pub fn run(&self) {
        let (shared, now) = (&self.context.0, self.context.now());
        self.listener.take();
        shared.timers.borrow_mut().fire(now);
        loop {
            while self.executor.try_tick() {}
            shared.quiet.notify();
            if !self.executor.try_tick() && self.listen() {
                break;
            }
        }
        shared.calls.borrow_mut().resend_overdue(now);
    }

    /// Hands other threads what the tasks have for them, and waits for theirs. Returns false if it has run a task instead.
    fn listen(&self) -> bool {
        let Some(waker) = self.waker.get() else {
            return true;
        };
        self.context.0.dispatcher.get().inspect(|it| it.flush());
        let executor = self.executor.clone();
        let mut tick = async move { executor.tick().await }.boxed_local();
        let is_waiting = (tick.poll_unpin(&mut std::task::Context::from_waker(waker))).is_pending();
        self.listener.set(is_waiting.then_some(tick));
        is_waiting
    }

    /// Takes a server's response, which may be anything at all.
    pub fn handle_response(&self, server: ServerId, response: Response) {
        let now = self.context.now();
        self.context
            .0
            .calls
            .borrow_mut()
            .handle_response(server, response, now);
    }

    /// The link to the server is down.
    pub fn handle_link_down(&self, server: ServerId) {
        if self.context.0.down.borrow_mut().insert(server) {
            self.context.0.calls.borrow_mut().handle_link_down(server);
        }
    }

    /// A link to the server is up, after one that may have lost requests. All that wait for it are sent again.
    pub fn handle_link_up(&self, server: ServerId) {
        let shared = &self.context.0;
        shared.down.borrow_mut().remove(&server);
        (shared.calls.borrow_mut()).resend_to(server, self.context.now());
    }

    /// Takes the outcome of a petition. Each must get one, sooner or later.
    pub fn handle_verdict(&self, id: PetitionId, verdict: Result<Credentials, Declined>) {
        let waiter = self.context.0.petitions.borrow_mut().waiting.remove(&id);
        if let Some(waiter) = waiter {
            // The task may have been cancelled.
            let _ = waiter.send(verdict);
        }
    }

    /// The manager answered the host's watch at this time, and the volumes are being told what it said.
    pub fn handle_watch(&self, at: Time) {
        self.context.0.watched_at.set(Some(at));
    }

    /// The next request for a server.
    pub fn poll_request(&self) -> Option<(ServerId, Request)> {
        self.context.0.calls.borrow_mut().poll_request()
    }

    /// Whether this driver has sent a request with this id.
    pub fn has_sent(&self, request: u64) -> bool {
        self.context.0.calls.borrow().has_sent(request)
    }

    /// Whether a task still waits for the answer to the request with this id.
    pub fn is_awaited(&self, request: u64) -> bool {
        self.context.0.calls.borrow().is_waiting(request)
    }

    /// Whether the request with this id has just been sent again, though its server may still answer an earlier
    /// copy. A [reminder](stonework_wire::Body::Reminder) will then do in its place.
    pub fn is_repeat(&self, request: u64) -> bool {
        self.context.0.calls.borrow().is_repeat(request)
    }

    /// How to reach a server that a request is for.
    pub fn endpoint(&self, server: ServerId) -> Option<std::cell::Ref<'_, Endpoint>> {
        std::cell::Ref::filter_map(self.context.0.endpoints.borrow(), |all| all.get(server)).ok()
    }

    /// Says where a server is, whatever any credentials say. The caller must then report each of that
    /// server's later changes too.
    pub fn set_endpoint(&self, endpoint: Endpoint) {
        self.context.0.endpoints.borrow_mut().supply(endpoint);
    }

    /// The next petition for the manager.
    pub fn poll_petition(&self) -> Option<(PetitionId, VolumeId, Petition)> {
        self.context.0.petitions.borrow_mut().unsent.pop_front()
    }

    /// The next accusation.
    pub fn poll_accusation(&self) -> Option<Accusation> {
        self.context.0.accusations.borrow_mut().pop_front()
    }

    /// When the next turn is due if nothing arrives.
    pub fn poll_timeout(&self) -> Option<Time> {
        let shared = &self.context.0;
        let due = [
            shared.timers.borrow().next_due(),
            shared.calls.borrow().next_due(),
        ];
        due.into_iter().flatten().min()
    }
}
