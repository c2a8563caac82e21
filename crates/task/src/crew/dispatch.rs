//! Which thread runs an errand.
//!
//! A hand-over costs two wake-ups, which is more than a small read. And each further thread makes the batches on
//! all links smaller. So a guest's errand stays where it is until its thread has too many, and errands fill one thread
//! of the crew before they go to the next.
//!
//! Even then, a courier doubles what the smallest errands cost. That is worth it only for a thread that has most of
//! the node's load. Otherwise the load is on several cores already, and couriers would take those from it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Either;
use stonework_wire::Priority;

use super::desk::{self, Errand};
use super::strain::Strain;
use super::{Crew, Site, Station};
use crate::{Session, Time};

/// A request and its answer cost about as much as this many bytes.
const REQUEST_BYTES: usize = 12 << 10;

/// How long a driver's highest load counts. Guests with deep queues send their requests in waves.
const PEAK_TIME: Duration = Duration::from_millis(10);

/// What an errand is like. Its *cost* is its bytes, and an allowance for each request.
#[derive(Clone, Copy, Debug)]
pub struct Weight {
    /// Whether a guest waits for it.
    pub priority: Priority,
    /// What it sends and receives.
    pub bytes: usize,
    /// About how many requests it makes.
    pub requests: usize,
    /// If it has just one, any number that stands for its server. Such errands then share their system calls.
    pub server: Option<usize>,
}

/// One driver's way to its crew.
pub(crate) struct Dispatcher {
    pub crew: Arc<Crew>,
    /// The driver's own post, if it is one of the crew.
    own: Option<usize>,
    /// The keeper that gets its errands first, counted among the keepers.
    home: usize,
    /// The load of its guests' errands, wherever they run, and the highest since some recent time.
    load: Cell<usize>,
    peak: Cell<(usize, Time)>,
    /// What the crew has been told of that load.
    told_load: Cell<usize>,
    strain: Cell<Strain>,
    /// These wait for the end of the turn, so that other threads wake once for all of them.
    errands: RefCell<Vec<Vec<Errand>>>,
    results: RefCell<Vec<Box<dyn FnOnce()>>>,
}

impl Dispatcher {
    pub fn new(crew: Arc<Crew>, own: Option<usize>) -> Self {
        let home = match own {
            Some(post) => post.saturating_sub(crew.staffing.couriers),
            None => crew.clients.fetch_add(1, Ordering::Relaxed),
        };
        Self {
            errands: RefCell::new(crew.posts.iter().map(|_| Vec::new()).collect()),
            results: RefCell::default(),
            load: Cell::new(0),
            peak: Cell::default(),
            told_load: Cell::new(0),
            strain: Cell::default(),
            crew,
            own,
            home,
        }
    }

    /// Hands over what this turn has for other threads.
    pub fn flush(&self) {
        self.tell_load(if self.own.is_none() { self.load.get() } else { 0 });
        for (post, errands) in self.crew.posts.iter().zip(&mut *self.errands.borrow_mut()) {
            if let Some(Some(inbox)) = post.inbox.get().filter(|_| !errands.is_empty()) {
                // That fails only once the crew is dismissed.
                _ = inbox.unbounded_send(std::mem::take(errands));
            }
        }
        self.results
            .take()
            .into_iter()
            .for_each(|hand_over| hand_over());
    }

    fn tell_load(&self, load: usize) {
        let change = load.wrapping_sub(self.told_load.replace(load));
        if change != 0 {
            self.crew.guests_load.fetch_add(change, Ordering::Relaxed);
        }
    }

    pub fn note_work(&self, work: Duration, now: Time) {
        self.strain.update(|strain| strain.with(work, now));
    }

    pub(super) fn send(&self, post: usize, errand: Errand) {
        self.errands.borrow_mut()[post].push(errand);
    }

    pub(super) fn respond(&self, hand_over: impl FnOnce() + 'static) {
        self.results.borrow_mut().push(Box::new(hand_over));
    }

    /// The keepers' posts, from the driver's home on.
    fn keepers(&self) -> impl Iterator<Item = usize> + Clone {
        let (staffing, home) = (self.crew.staffing, self.home);
        (0..staffing.keepers).map(move |it| staffing.couriers + (home + it) % staffing.keepers)
    }

    fn choose_courier(&self, weight: Weight, cost: usize, now: Time) -> Option<usize> {
        let (staffing, others) = (&self.crew.staffing, self.load.get());
        let (peak, since) = self.peak.get();
        if others + cost >= peak || now >= since + PEAK_TIME {
            self.peak.set((others + cost, now));
        }
        let (peak, _) = self.peak.get();

        let is_small = weight.bytes <= staffing.small_bytes;
        let is_lone = peak <= 2 * cost && others == 0 && weight.bytes <= staffing.lone_bytes;
        static N: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_STAY").is_ok());
        let has_time = *N || peak <= staffing.small_load || self.strain.get().is_at_ease();
        if is_lone || is_small && has_time {
            return None;
        }
        let elsewhere = self.crew.guests_load.load(Ordering::Relaxed) - self.told_load.get();
        if is_small && weight.bytes < weight.requests * REQUEST_BYTES && elsewhere > peak / 2 {
            return None;
        }
        // Small errands take the couriers from one end and large ones from the other, so that they seldom meet.
        match weight.server.filter(|_| is_small) {
            Some(server) => {
                server.checked_rem(peak.div_ceil(staffing.small_load).min(staffing.couriers))
            }
            None => (self.crew).first_fit((0..staffing.couriers).rev(), staffing.courier_load),
        }
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        self.tell_load(0);
    }
}

/// An errand's share of the loads, until it is dropped.
struct Charge {
    dispatcher: Rc<Dispatcher>,
    post: Option<usize>,
    cost: usize,
    is_guests: bool,
}

impl Charge {
    fn apply(&self, change: usize) {
        if self.is_guests {
            (self.dispatcher.load).update(|load| load.wrapping_add(change));
        }
        if let Some(post) = self.post {
            (self.dispatcher.crew.posts[post].load).fetch_add(change, Ordering::Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.apply(self.cost.wrapping_neg());
    }
}

/// Where an errand is to run.
pub enum Place {
    /// On this thread.
    Here(Stay),
    /// On a thread of the crew.
    Away(Trip),
}

/// Counts an errand that stays on its thread.
pub struct Stay(Option<Charge>);

impl Stay {
    /// The errand counts until this future ends or is dropped.
    pub fn run<F: Future>(self, errand: F) -> impl Future<Output = F::Output> + use<F> {
        errand.inspect(move |_| drop(self.0))
    }
}

/// The way of one errand to another thread.
pub struct Trip {
    session: Session,
    post: usize,
    charge: Charge,
}

impl Trip {
    /// Sends the errand at the end of this turn. Dropping the future cancels it, though not at once.
    pub fn run<T, F, W>(self, work: W) -> impl Future<Output = T> + use<T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
        W: FnOnce(&Site) -> F + Send + 'static,
    {
        let (errand, outcome) = desk::errand(&self.session, work);
        self.charge.dispatcher.send(self.post, errand);
        async move {
            let (charge, outcome) = (self.charge, outcome.await);
            desk::unless_dismissed(&charge.dispatcher.crew, outcome).await
        }
    }
}

impl Session {
    /// Chooses a thread for an errand. A driver without a crew runs all of them itself.
    pub fn place(&self, weight: Weight) -> Place {
        let Some(dispatcher) = self.context().0.dispatcher.get() else {
            return Place::Here(Stay(None));
        };
        let (crew, cost) = (
            &dispatcher.crew,
            weight.bytes + weight.requests * REQUEST_BYTES,
        );
        let is_guests = weight.priority == Priority::Guest;
        let post = match is_guests {
            true if dispatcher.own.is_some() => None,
            true => dispatcher.choose_courier(weight, cost, self.context().now()),
            false => crew.first_fit(dispatcher.keepers(), crew.staffing.keeper_load),
        };
        let charge = Charge {
            dispatcher: dispatcher.clone(),
            post: post.filter(|&post| crew.staff(post)),
            cost,
            is_guests,
        };
        charge.apply(cost);
        match charge.post.filter(|&post| Some(post) != dispatcher.own) {
            Some(post) => Place::Away(Trip {
                session: self.clone(),
                post,
                charge,
            }),
            None => Place::Here(Stay(Some(charge))),
        }
    }

    /// Runs an errand that needs nothing but its session. One that stays begins in this call.
    pub fn errand<T, F, W>(&self, weight: Weight, work: W) -> impl Future<Output = T> + use<T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
        W: FnOnce(&Session) -> F + Send + 'static,
    {
        match self.place(weight) {
            Place::Here(stay) => Either::Left(stay.run(work(self))),
            Place::Away(trip) => Either::Right(trip.run(|site| work(site.session()))),
        }
    }

    /// Has this driver's keeper make a value and hold it, if there is such a thread.
    pub fn station<S: 'static>(
        &self,
        make: impl FnOnce(&Site) -> S + Send + 'static,
    ) -> Option<Station<S>> {
        let dispatcher = self.context().0.dispatcher.get()?;
        let post = dispatcher.keepers().next()?;
        (dispatcher.crew.staff(post)).then(|| Station::new(self, dispatcher, post, make))
    }
}
