//! Bounds the memory of the answers that a thread's reads may bring.
//!
//! **Problem.** A read is charged its length, but its answers can be many times that. And reads that wait for
//! silent servers keep what they have, for as long as those are silent.
//!
//! **Rule.** A read takes room in a *window* before it asks. Reads that would stall together share a *lane*, which
//! takes no more than it leaves free. A lane that holds nothing admits one read in any case.
//!
//! **Invariant.** A read waits only for those of its own lane. So nobody may wait for a lane while holding room in it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use futures::FutureExt;
use futures::channel::oneshot;

/// What one thread's lanes share. Cheap to clone.
#[derive(Clone)]
pub struct Window {
    max_bytes: usize,
    taken_bytes: Rc<Cell<usize>>,
}

/// Reads that would stall together. They are admitted in order.
pub struct Lane {
    window: Window,
    taken_bytes: Cell<usize>,
    waiting: RefCell<VecDeque<(usize, oneshot::Sender<Room>)>>,
}

/// One read's room, until it is dropped.
pub struct Room {
    lane: Rc<Lane>,
    bytes: usize,
}

impl Window {
    /// An empty window.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            taken_bytes: Rc::default(),
        }
    }

    /// A new lane.
    pub fn lane(&self) -> Rc<Lane> {
        Rc::new(Lane {
            window: self.clone(),
            taken_bytes: Cell::new(0),
            waiting: RefCell::default(),
        })
    }
}

impl Lane {
    /// Waits for room. The read has its place in the queue from this call on.
    pub fn take(self: &Rc<Self>, bytes: usize) -> impl Future<Output = Room> + Unpin + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut waiting = self.waiting.borrow_mut();
        // Reads that have been cancelled would pile up behind one that waits for long.
        if waiting.len() == waiting.capacity() {
            waiting.retain(|(_, sender)| !sender.is_canceled());
        }
        waiting.push_back((bytes, sender));
        drop(waiting);
        self.admit();
        receiver.map(|room| room.expect("the room that a read waits for keeps its lane"))
    }

    fn admit(self: &Rc<Self>) {
        let is_due = |(bytes, sender): &mut (_, oneshot::Sender<_>)| {
            sender.is_canceled() || self.fits(*bytes)
        };
        while let Some((bytes, sender)) = { self.waiting.borrow_mut().pop_front_if(is_due) } {
            if !sender.is_canceled() {
                self.charge(bytes);
                let lane = self.clone();
                _ = sender.send(Room { lane, bytes });
            }
        }
    }

    fn fits(&self, bytes: usize) -> bool {
        let (own, all) = (self.taken_bytes.get(), self.window.taken_bytes.get());
        own == 0 || own + bytes <= self.window.max_bytes.saturating_sub(all + bytes)
    }

    fn charge(&self, bytes: usize) {
        self.taken_bytes.update(|taken| taken + bytes);
        self.window.taken_bytes.update(|taken| taken + bytes);
    }
}

impl Room {
    /// Makes this at least so large, if that takes no wait. It says whether it has.
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.bytes);
        let fits = more == 0 || self.lane.taken_bytes.get() == self.bytes || self.lane.fits(more);
        if fits {
            self.lane.charge(more);
            self.bytes += more;
        }
        fits
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let Self { lane, bytes } = self;
        lane.taken_bytes.update(|taken| taken - *bytes);
        lane.window.taken_bytes.update(|taken| taken - *bytes);
        lane.admit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_lane_holds_up_only_its_own_reads() {
        let window = Window::new(100);
        let (stalled, healthy) = (window.lane(), window.lane());
        let mut held = [25, 25].map(|bytes| stalled.take(bytes).now_or_never().unwrap());
        let [mut cancelled, mut next] = [60, 1].map(|bytes| stalled.take(bytes));
        assert!((&mut cancelled).now_or_never().is_none() && (&mut next).now_or_never().is_none());
        assert!(!held[0].grow_to(26));
        (0..1000).for_each(|_| drop(stalled.take(1)));
        assert!(stalled.waiting.borrow().len() < 10);

        let mut lone = healthy.take(200).now_or_never().unwrap();
        assert!(lone.grow_to(300) && healthy.take(1).now_or_never().is_none());
        drop((cancelled, held, lone));
        assert!(next.now_or_never().is_some());
        assert_eq!(window.taken_bytes.get(), 0);
    }
}
