//! Other threads, which do a driver's bulky work with drivers and links of their own.
//!
//! **Problem.** A volume's requests must be put in order by one thread. But nearly all of their cost is in
//! carrying bytes to and from servers, and in checking them.
//!
//! **Rule.** Work that needs no order, such as one read of a segment, is an *errand*. It is written once, against
//! a [`Session`](crate::Session), and runs either where it arises or on a thread of the [`Crew`]. There it gets a
//! *mirror* of the session. *Couriers* run the errands that a guest waits for. *Keepers* run the others, and may
//! compute for milliseconds.
//!
//! **Invariant.** An errand begins with records that are at least as new as its sender's, and none that the first
//! session lacks. To a server, an errand that is late or cancelled looks like messages that the network has delayed.

mod board;
mod desk;
mod dispatch;
mod strain;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use futures::channel::mpsc::{self, UnboundedSender};

pub(crate) use board::{Board, Notes};
pub use desk::{Desk, Site, Station};
pub(crate) use dispatch::Dispatcher;
pub use dispatch::{Place, Stay, Trip, Weight};

use crate::endpoints::Directory;
use desk::Errand;

/// How many threads a crew may have, and when they get work. Loads are sums of [costs](Weight).
#[derive(Clone, Copy, Debug)]
pub struct Staffing {
    /// The most couriers.
    pub couriers: usize,
    /// The most keepers.
    pub keepers: usize,
    /// A guest's errand of up to this size stays where it is, if no other is in progress there.
    pub lone_bytes: usize,
    /// One of up to this size stays, unless its thread is short of time, and has lately had more than `small_load` in progress.
    pub small_bytes: usize,
    /// It is also what one courier gets of small errands.
    pub small_load: usize,
    /// A courier with this load gets no large errand, while another has less.
    pub courier_load: usize,
    /// The same for a keeper.
    pub keeper_load: usize,
}

impl Staffing {
    /// So many threads, and the loads that suit real ones (journal 3401).
    pub const fn of(couriers: usize, keepers: usize) -> Self {
        Self {
            couriers,
            keepers,
            lone_bytes: 1600 << 10,
            small_bytes: 128 << 10,
            small_load: 384 << 10,
            courier_load: 1 << 20,
            keeper_load: 4 << 20,
        }
    }
}

/// The threads that help all of one key's drivers. Each is started when it first gets an errand.
pub struct Crew {
    staffing: Staffing,
    /// The couriers', and then the keepers'.
    posts: Vec<Post>,
    start: Box<dyn Fn(Desk) -> bool + Send + Sync>,
    pub(crate) directory: Arc<Directory>,
    /// How many drivers have joined, beside the crew's own.
    clients: AtomicUsize,
    /// The load of their guests' errands, as of each one's last turn.
    guests_load: AtomicUsize,
    is_dismissed: AtomicBool,
}

#[derive(Default)]
struct Post {
    /// `None` if the thread could not be started. Those who wait for errands bound the queue.
    inbox: OnceLock<Option<UnboundedSender<Vec<Errand>>>>,
    load: AtomicUsize,
}

impl Crew {
    /// `start` has some thread [open](Desk::open) the desk, and says whether it could.
    pub fn new(
        staffing: Staffing,
        start: impl Fn(Desk) -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        let posts = (0..staffing.couriers + staffing.keepers).map(|_| Post::default());
        Arc::new(Self {
            staffing,
            posts: posts.collect(),
            start: Box::new(start),
            directory: Arc::default(),
            clients: AtomicUsize::new(0),
            guests_load: AtomicUsize::new(0),
            is_dismissed: AtomicBool::new(false),
        })
    }

    /// Closes every desk. The errands that have not ended never will.
    pub fn dismiss(&self) {
        self.is_dismissed.store(true, Ordering::SeqCst);
        let inboxes = self
            .posts
            .iter()
            .flat_map(|post| post.inbox.get_or_init(|| None));
        inboxes.for_each(UnboundedSender::close_channel);
    }

    /// Starts the thread of this post if need be, and says whether it runs.
    fn staff(self: &Arc<Self>, post: usize) -> bool {
        let start = || {
            let (sender, inbox) = mpsc::unbounded();
            (self.start)(Desk::new(self.clone(), post, inbox)).then_some(sender)
        };
        self.posts[post].inbox.get_or_init(start).is_some()
    }

    /// The first of these posts whose load is below the limit, or else the one with the least.
    fn first_fit(&self, posts: impl Iterator<Item = usize> + Clone, limit: usize) -> Option<usize> {
        let load = |post: &usize| self.posts[*post].load.load(Ordering::Relaxed);
        (posts.clone().find(|post| load(post) < limit)).or_else(|| posts.min_by_key(load))
    }
}

/// No code that can panic runs under these locks.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
