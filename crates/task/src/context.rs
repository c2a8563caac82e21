//! What a task may do.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use async_executor::LocalExecutor;
use futures::channel::oneshot;
use rand::Rng;
use rand::distr::{Distribution, StandardUniform};
use rand_chacha::ChaCha8Rng;
use stonework_map::{
    Accusation, Credentials, Declined, Misbehaviour, Petition, PublicKey, ServerId, Suspect,
    VolumeId,
};

use crate::calls::Calls;
use crate::crew::Dispatcher;
use crate::endpoints::Endpoints;
use crate::timers::Timers;
use crate::{Job, PetitionId, SendMark, Signal, Sleep, Task, Time, first};

/// Further accusations are dropped until the driver's owner has taken these.
const MAX_ACCUSATIONS: usize = 256;

/// The executor moves a future several times before it has its place, so a large one is given a place first.
const MIN_BOXED_BYTES: usize = 512;

/// What the driver and its tasks share.
pub(crate) struct Shared {
    /// The tasks hold this state, so it must not keep them alive.
    pub executor: Weak<LocalExecutor<'static>>,
    pub manager_key: PublicKey,
    pub now: Cell<Time>,
    /// What the wall clock is ahead of `now`.
    pub clock_offset: Cell<Duration>,
    pub rng: RefCell<ChaCha8Rng>,
    pub timers: RefCell<Timers>,
    pub calls: RefCell<Calls>,
    pub quiet: Signal,
    pub endpoints: RefCell<Endpoints>,
    pub down: RefCell<BTreeSet<ServerId>>,
    pub accusations: RefCell<VecDeque<Accusation>>,
    pub petitions: RefCell<Petitions>,
    pub watched_at: Cell<Option<Time>>,
    pub offload: Box<dyn Fn(Job)>,
    /// Only a driver with a crew has one.
    pub dispatcher: OnceCell<Rc<Dispatcher>>,
}

#[derive(Default)]
pub(crate) struct Petitions {
    pub last_id: PetitionId,
    pub unsent: VecDeque<(PetitionId, VolumeId, Petition)>,
    pub waiting: BTreeMap<PetitionId, oneshot::Sender<Result<Credentials, Declined>>>,
}

/// A task's handle on its [`Driver`](crate::Driver). Cheap to clone.
#[derive(Clone)]
pub struct Context(pub(crate) Rc<Shared>);

impl Context {
    /// The time of this turn.
    pub fn now(&self) -> Time {
        self.0.now.get()
    }

    /// The time since 1970, as far as the driver's owner has [told it](Self::set_wall_clock). It may go back, and
    /// nothing but speed depends on it.
    pub fn wall_clock(&self) -> Duration {
        self.now() + self.0.clock_offset.get()
    }

    /// Sets the wall clock for this turn, after which it runs with the turns' time.
    pub fn set_wall_clock(&self, now: Duration) {
        self.0.clock_offset.set(now.saturating_sub(self.now()));
    }

    /// The key that signs the records.
    pub fn manager_key(&self) -> PublicKey {
        self.0.manager_key
    }

    /// A random value, which follows from the driver's seed.
    pub fn random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.0.rng.borrow_mut().random()
    }

    /// Starts a task, which runs until it ends or its handle is dropped.
    #[inline]
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Task<T> {
        let executor = self.0.executor.upgrade();
        let executor = executor.expect("no task is started once the driver is gone");
        match size_of_val(&future) < MIN_BOXED_BYTES {
            true => executor.spawn(future),
            false => executor.spawn(Box::pin(future)),
        }
    }

    /// Ends after this long.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.now().saturating_add(duration))
    }

    /// Ends at this time.
    pub fn sleep_until(&self, due: Time) -> Sleep {
        Sleep::new(self, due)
    }

    /// The future's output, or `None` if it takes longer than this.
    pub async fn timeout<T>(
        &self,
        duration: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let sleep = self.sleep(duration);
        first(async { Some(future.await) }, async {
            sleep.await;
            None
        })
        .await
    }

    /// Ends in this turn, once no other task can run. Whoever waits for it then has all the work at
    /// hand, so batches form by themselves under load, and a lone request never waits for one.
    pub fn quiet(&self) -> impl Future<Output = ()> + use<> {
        self.0.quiet.next()
    }

    /// Does work that would hold up the other tasks, on another thread if the driver has any.
    pub fn compute<T, F>(&self, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        (self.0.offload)(Box::new(move || drop(sender.send(work()))));
        async { receiver.await.expect("a job is run, and does not panic") }
    }

    /// When the manager last answered the host's watch, which brings the news of all its volumes.
    pub fn watched_at(&self) -> Option<Time> {
        self.0.watched_at.get()
    }

    /// Whether the link to the server is known to be down. It only chooses whom to ask first.
    pub fn is_down(&self, server: ServerId) -> bool {
        self.0.down.borrow().contains(&server)
    }

    /// Whether the server has lately let a guest's request go unanswered, and has said nothing since.
    pub fn has_paused(&self, server: ServerId) -> bool {
        self.0.calls.borrow().pauses.has_paused(server, self.now())
    }

    /// Says that other servers have supplied what this one was asked for then. Appends and fence checks need not.
    pub fn note_passed(&self, server: ServerId, sent_at: Time) {
        (self.0.calls.borrow_mut().pauses).note_passed(server, sent_at, self.now());
    }

    /// Whether the server has granted any request in the last few seconds.
    pub fn is_answering(&self, server: ServerId) -> bool {
        self.0.calls.borrow().is_answering(server, self.now())
    }

    /// How long the server's oldest unanswered read of a part has waited, among those of this priority.
    pub fn longest_read(&self, server: ServerId, priority: stonework_wire::Priority) -> Duration {
        (self.0.calls.borrow_mut()).longest_read(server, priority, self.now())
    }

    /// Marks this moment among the requests.
    pub fn send_mark(&self) -> SendMark {
        self.0.calls.borrow().send_mark()
    }

    /// Shows each request that will be sent for the first time at the end of this turn.
    pub fn preview_requests(&self, mut look: impl FnMut(ServerId, &stonework_wire::Request)) {
        (self.0.calls.borrow().new_requests()).for_each(|(server, it)| look(*server, it));
    }

    /// Reports a server's misbehaviour to the admin.
    pub fn accuse(&self, server: ServerId, misbehaviour: Misbehaviour) {
        self.report(Accusation {
            suspect: Suspect::Server(server),
            misbehaviour,
        });
    }

    /// Reports anybody's misbehaviour to the admin.
    pub fn report(&self, accusation: Accusation) {
        let mut accusations = self.0.accusations.borrow_mut();
        if accusations.len() < MAX_ACCUSATIONS {
            accusations.push_back(accusation);
        }
    }

    pub(crate) async fn petition(
        &self,
        volume: VolumeId,
        petition: Petition,
    ) -> Result<Credentials, Declined> {
        let (sender, receiver) = oneshot::channel();
        {
            let petitions = &mut *self.0.petitions.borrow_mut();
            petitions.last_id += 1;
            petitions
                .unsent
                .push_back((petitions.last_id, volume, petition));
            petitions.waiting.insert(petitions.last_id, sender);
        }
        receiver.await.unwrap_or(Err(Declined::Unreachable))
    }
}
