//! The queue from the API's thread to the manager's loop.
//!
//! One token's flood must not put a thousand calls ahead of another's. So the queue has *lanes*, which
//! take turns and have a few places each. A token's lane is a hash of it that no caller can predict.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::task::Waker;
use std::time::Duration;

use stonework_control::message::Response;
use stonework_control::{ApiSecret, BearerRequest};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::decisions::Decisions;

pub(crate) const LANES: usize = 256;
const CALLS_PER_LANE: usize = 16;
/// For a handshake, for a request's body, and for the manager's response to one call.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// Takes the manager's response to a call. Dropping it says that this manager does not lead.
pub type Responder = oneshot::Sender<Response>;

/// A call, with its place in the queue.
type Call = (BearerRequest, Responder, OwnedSemaphorePermit);

/// The lane of the last valid token that a connection has shown, or [`LANES`] if there was none.
#[derive(Clone)]
pub(crate) struct Owner(Arc<AtomicUsize>);

impl Owner {
    pub(crate) fn nobody() -> Self {
        Self(Arc::new(LANES.into()))
    }

    pub(crate) fn set(&self, lane: usize) {
        self.0.store(lane, Relaxed);
    }

    pub(crate) fn get(&self) -> usize {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Queue {
    calls: mpsc::Sender<(usize, Call)>,
    waker: Waker,
    lanes: [Arc<Semaphore>; LANES],
    hasher: RandomState,
    pub(crate) decisions: Decisions,
    /// The locks that some request holds or awaits.
    locks: Mutex<HashMap<[u8; 32], Weak<tokio::sync::Mutex<()>>>>,
}

impl Queue {
    pub(crate) fn new(waker: Waker) -> (Self, Receiver) {
        let (calls, arrivals) = mpsc::channel();
        let queue = Self {
            calls,
            waker,
            lanes: std::array::from_fn(|_| Semaphore::new(CALLS_PER_LANE).into()),
            hasher: RandomState::new(),
            decisions: Decisions::default(),
            locks: Mutex::default(),
        };
        let receiver = Receiver {
            arrivals,
            lanes: std::array::from_fn(|_| VecDeque::new()),
            last_lane: 0,
        };
        (queue, receiver)
    }

    pub(crate) fn lane_of(&self, secret: &ApiSecret) -> usize {
        self.hasher.hash_one(secret.0) as usize % LANES
    }

    pub(crate) fn lock_of(&self, secret: &ApiSecret, subject: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.locks.lock().expect("nothing panics under this lock");
        locks.retain(|_, it| it.strong_count() > 0);
        let entry = locks.entry(secret.derive(&subject)).or_default();
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        lock
    }

    /// Returns `None` if this manager does not lead. If it has only just lost the lead, the request
    /// may have taken effect.
    pub(crate) async fn call(&self, request: BearerRequest) -> Option<Response> {
        let lane = self.lane_of(&request.secret);
        let place = self.lanes[lane].clone().acquire_owned().await.ok()?;
        let (responder, response) = oneshot::channel();
        self.calls.send((lane, (request, responder, place))).ok()?;
        self.waker.wake_by_ref();
        response.await.ok()
    }
}

/// The end of the queue in the manager's loop.
pub(crate) struct Receiver {
    arrivals: mpsc::Receiver<(usize, Call)>,
    lanes: [VecDeque<Call>; LANES],
    last_lane: usize,
}

impl Receiver {
    pub(crate) fn poll(&mut self) -> Option<(BearerRequest, Responder)> {
        for (lane, call) in self.arrivals.try_iter() {
            self.lanes[lane].push_back(call);
        }
        (0..LANES).find_map(|_| {
            self.last_lane = (self.last_lane + 1) % LANES;
            let lane = &mut self.lanes[self.last_lane];
            lane.retain(|(_, responder, _)| !responder.is_closed());
            let (request, responder, _place) = lane.pop_front()?;
            Some((request, responder))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::task::Context;

    use stonework_control::message::AdminRequest;

    use super::*;

    #[test]
    fn a_flood_has_few_places_and_keeps_another_token_waiting_for_one_call() {
        let (queue, mut receiver) = Queue::new(Waker::noop().clone());
        let loud = ApiSecret([0; 32]);
        let mut others = (1..).map(|byte| ApiSecret([byte; 32]));
        let quiet = others.find(|it| queue.lane_of(it) != queue.lane_of(&loud));
        let quiet = quiet.unwrap();

        let secrets = std::iter::repeat_n(loud, 100).chain([quiet.clone()]);
        let mut calls = Vec::from_iter(secrets.map(|secret| {
            Box::pin(queue.call(BearerRequest {
                secret,
                idempotency_key: Vec::new(),
                request: AdminRequest::Overview,
                earlier_refusal: None,
            }))
        }));
        let mut context = Context::from_waker(Waker::noop());
        for call in &mut calls {
            assert!(call.as_mut().poll(&mut context).is_pending());
        }

        let order = Vec::from_iter(std::iter::from_fn(|| Some(receiver.poll()?.0.secret)));
        assert_eq!(order.len(), CALLS_PER_LANE + 1);
        assert!(order[..2].contains(&quiet));
    }
}
