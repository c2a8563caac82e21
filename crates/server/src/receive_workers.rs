//! Threads that take in large writes: they read the socket, decrypt the records and check the
//! pieces.
//!
//! **Problem.** Decrypting and checking large writes takes more than the loop's one core has. But
//! the member and the store must stay on that one thread.
//!
//! **Rule.** A receive worker borrows a link's [`ReadHalf`] for a few reads. The frames stay in the
//! read half, and the loop later gets them in the usual way. The worker only adds proofs, which
//! spare the member its own check.
//!
//! **Invariant.** The order of requests, their charges and their responses are the same as without
//! receive workers.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, RwLock};
use std::thread;

use bytes::Bytes;
use mio::Waker;
use stonework_map::{GroupId, VolumeId};
use stonework_net::{LinkId, ReadHalf, Scratch};
use stonework_protocol::member::{CheckedPieces, PieceShape};
use stonework_protocol::wire::{Message, Request, RequestBody};

/// From this length on, a Prepare costs the loop much more than handing it over does.
pub(crate) const LARGE_FRAME_BYTES: usize = 48 << 10;
const MAX_SHAPES: usize = 4096;

/// How to check each volume's pieces in each group. These are only hints: the member ignores a
/// proof that was made with an outdated shape.
type Shapes = RwLock<HashMap<(GroupId, VolumeId), PieceShape>>;

/// A read half on its way to a worker or back.
pub(crate) struct Loan {
    pub link: LinkId,
    pub read_half: Box<ReadHalf>,
    /// The proofs for the large Prepares that the worker has read, in order.
    pub checked: VecDeque<CheckedPieces>,
    worker: usize,
}

struct ReceiveWorker {
    loans: Sender<Loan>,
    loan_count: usize,
}

/// The pool of receive workers. Each link has at most one loan, which bounds the queues. A thread
/// starts when it is first needed, sleeps while it has no loan, and ends when the pool is dropped.
pub(crate) struct ReceiveWorkers {
    max_workers: usize,
    workers: Vec<ReceiveWorker>,
    shapes: Arc<Shapes>,
    waker: Arc<Waker>,
    finished: (Sender<Loan>, Receiver<Loan>),
}

impl ReceiveWorkers {
    pub(crate) fn new(max_workers: usize, waker: Arc<Waker>) -> Self {
        Self {
            max_workers,
            workers: Vec::new(),
            shapes: Arc::default(),
            waker,
            finished: mpsc::channel(),
        }
    }

    pub(crate) fn are_allowed(&self) -> bool {
        self.max_workers > 0
    }

    /// Tells the receive workers how to check a volume's pieces in a group.
    pub(crate) fn learn(&self, group: GroupId, volume: VolumeId, shape: PieceShape) {
        let is_known = self
            .shapes
            .read()
            .is_ok_and(|shapes| shapes.get(&(group, volume)) == Some(&shape));
        if !is_known && let Ok(mut shapes) = self.shapes.write() {
            if shapes.len() >= MAX_SHAPES {
                shapes.clear();
            }
            shapes.insert((group, volume), shape);
        }
    }

    /// Gives a read half to the least busy worker, or hands it back if there is no worker.
    pub(crate) fn lend(
        &mut self,
        link: LinkId,
        read_half: Box<ReadHalf>,
    ) -> Result<(), Box<ReadHalf>> {
        if self.workers.len() < self.max_workers
            && self.workers.iter().all(|worker| worker.loan_count > 0)
        {
            self.spawn_worker();
        }

        let least_busy = self
            .workers
            .iter_mut()
            .enumerate()
            .min_by_key(|(_, worker)| worker.loan_count);
        let Some((index, worker)) = least_busy else {
            return Err(read_half);
        };

        let loan = Loan {
            link,
            read_half,
            checked: VecDeque::new(),
            worker: index,
        };
        worker
            .loans
            .send(loan)
            .map_err(|unsent| unsent.0.read_half)?;
        worker.loan_count += 1;
        Ok(())
    }

    /// The next loan that a worker has finished with.
    pub(crate) fn poll(&mut self) -> Option<Loan> {
        let loan = self.finished.1.try_recv().ok()?;
        self.workers[loan.worker].loan_count -= 1;
        Some(loan)
    }

    fn spawn_worker(&mut self) {
        let (loans, borrowed) = mpsc::channel::<Loan>();
        let shapes = self.shapes.clone();
        let waker = self.waker.clone();
        let finished = self.finished.0.clone();
        let work = move || {
            let mut scratch = Scratch::default();
            for mut loan in borrowed {
                loan.read_half
                    .fill(&mut scratch, LARGE_FRAME_BYTES, |frame| {
                        loan.checked.extend(check(&shapes, frame))
                    });
                // These fail only when the loop is gone.
                let _ = finished.send(loan);
                let _ = waker.wake();
            }
        };

        match thread::Builder::new().name("receive".into()).spawn(work) {
            Ok(_) => self.workers.push(ReceiveWorker {
                loans,
                loan_count: 0,
            }),
            Err(error) => {
                tracing::warn!(
                    "cannot start another thread, so large writes will be slower: {error}"
                );
                self.max_workers = self.workers.len();
            }
        }
    }
}

/// The proof for a frame, if it is a Prepare whose pieces pass their check. If anything is wrong
/// with the frame, the loop finds that out again and responds.
fn check(shapes: &Shapes, frame: Bytes) -> Option<CheckedPieces> {
    let Ok(Request {
        group,
        body: RequestBody::Prepare {
            version, pieces, ..
        },
        ..
    }) = Request::decode(frame)
    else {
        return None;
    };
    let shape = *shapes
        .read()
        .ok()?
        .get(&(group, version.first.extent.volume))?;
    shape.check(version.digests, pieces).ok()
}
