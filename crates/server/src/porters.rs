//! Threads that take in large writes: they read the socket, open the records and check the pieces.
//!
//! A porter borrows a link's inlet for a few reads. The frames stay in it, and the loop gets them in the usual way, so
//! order, charges and shares are just as without porters. A porter only adds proofs, which spare the member its check.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, RwLock};
use std::thread;

use bytes::Bytes;
use mio::Waker;
use stonework_map::{GroupId, VolumeId};
use stonework_net::{Inlet, LinkId, Scratch};
use stonework_protocol::member::{Checked, Shape};
use stonework_protocol::wire::{Ask, Message, Request};

/// From this length on, a Prepare costs the loop much more than handing it over does.
pub(crate) const LARGE_BYTES: usize = 48 << 10;
const MOST_SHAPES: usize = 4096;

/// Only hints: the member ignores a proof that was made with a stale one.
type Shapes = RwLock<HashMap<(GroupId, VolumeId), Shape>>;

/// An inlet on its way back, with proofs for its large Prepares, in order.
pub(crate) struct Load {
    pub link: LinkId,
    pub inlet: Box<Inlet>,
    pub checked: VecDeque<Checked>,
    porter: usize,
}

struct Porter {
    loans: Sender<Load>,
    load_count: usize,
}

/// The links bound the number of loans, and so the queues. A thread starts when it is first needed, sleeps while it
/// has no loan, and ends when this is dropped.
pub(crate) struct Porters {
    most_porters: usize,
    porters: Vec<Porter>,
    shapes: Arc<Shapes>,
    waker: Arc<Waker>,
    finished: (Sender<Load>, Receiver<Load>),
}

impl Porters {
    pub(crate) fn new(most_porters: usize, waker: Arc<Waker>) -> Self {
        Self { most_porters, porters: Vec::new(), shapes: Arc::default(), waker, finished: mpsc::channel() }
    }

    pub(crate) fn are_allowed(&self) -> bool {
        self.most_porters > 0
    }

    /// Tells the porters how to check a volume's pieces in a group.
    pub(crate) fn learn(&self, group: GroupId, volume: VolumeId, shape: Shape) {
        let is_known = self.shapes.read().is_ok_and(|shapes| shapes.get(&(group, volume)) == Some(&shape));
        if !is_known && let Ok(mut shapes) = self.shapes.write() {
            if shapes.len() >= MOST_SHAPES {
                shapes.clear();
            }
            shapes.insert((group, volume), shape);
        }
    }

    /// Has an inlet filled, or hands it back if no thread can be had.
    pub(crate) fn lend(&mut self, link: LinkId, inlet: Box<Inlet>) -> Result<(), Box<Inlet>> {
        if self.porters.len() < self.most_porters && self.porters.iter().all(|porter| porter.load_count > 0) {
            self.hire();
        }
        let least_busy = self.porters.iter_mut().enumerate().min_by_key(|(_, porter)| porter.load_count);
        let Some((index, porter)) = least_busy else { return Err(inlet) };
        let load = Load { link, inlet, checked: VecDeque::new(), porter: index };
        porter.loans.send(load).map_err(|unsent| unsent.0.inlet)?;
        porter.load_count += 1;
        Ok(())
    }

    pub(crate) fn poll(&mut self) -> Option<Load> {
        let load = self.finished.1.try_recv().ok()?;
        self.porters[load.porter].load_count -= 1;
        Some(load)
    }

    fn hire(&mut self) {
        let (loans, borrowed) = mpsc::channel::<Load>();
        let (shapes, waker, finished) = (self.shapes.clone(), self.waker.clone(), self.finished.0.clone());
        let work = move || {
            let mut scratch = Scratch::default();
            for mut load in borrowed {
                load.inlet.fill(&mut scratch, LARGE_BYTES, |frame| load.checked.extend(check(&shapes, frame)));
                // These fail only when the loop is gone.
                let _ = finished.send(load);
                let _ = waker.wake();
            }
        };
        match thread::Builder::new().name("porter".into()).spawn(work) {
            Ok(_) => self.porters.push(Porter { loans, load_count: 0 }),
            Err(error) => {
                tracing::warn!("cannot start another thread, so large writes will be slower: {error}");
                self.most_porters = self.porters.len();
            }
        }
    }
}

/// Whatever is wrong with a frame, it is for the loop to find that out again and answer.
fn check(shapes: &Shapes, frame: Bytes) -> Option<Checked> {
    let Ok(Request { group, ask: Ask::Prepare { version, pieces }, .. }) = Request::decode(frame) else { return None };
    let shape = *shapes.read().ok()?.get(&(group, version.first.extent.volume))?;
    shape.check(version.digests, pieces).ok()
}
