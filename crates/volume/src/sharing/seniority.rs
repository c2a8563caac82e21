//! Which of a sharer's changes go first.
//!
//! **Problem.** All of a sharer's changes compete for its share of each log, and a close drops the entries that
//! did not fit. A large write needs many logs, and a stream of later small ones could take the room in all.
//!
//! **Rule.** A change whose entries two closes have dropped is *senior*, and later changes wait until it has ended.
//! It loses that rank when it lacks room on the disks, since that may last for ever.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use stonework_task::Signal;

/// Any close drops the entries that are in flight, and those need no help.
const SENIOR_SETBACKS: u32 = 2;

#[derive(Default)]
pub struct Seniority {
    arrivals: Cell<u64>,
    seniors: RefCell<BTreeSet<u64>>,
    changed: Signal,
}

/// One change's place, until it is dropped.
pub struct Rank<'a> {
    all: &'a Seniority,
    arrival: u64,
    setbacks: Cell<u32>,
}

impl Seniority {
    pub fn arrive(&self) -> Rank<'_> {
        self.arrivals.update(|count| count + 1);
        Rank {
            all: self,
            arrival: self.arrivals.get(),
            setbacks: Cell::new(0),
        }
    }
}

impl Rank<'_> {
    /// Whether an earlier change is senior.
    pub fn must_wait(&self) -> bool {
        (self.all.seniors.borrow().first()).is_some_and(|&first| first < self.arrival)
    }

    pub async fn turn(&self) {
        self.all.changed.until(|| !self.must_wait()).await;
    }

    /// A close has dropped some of the change's entries.
    pub fn note_setback(&self) {
        self.setbacks.update(|count| count.saturating_add(1));
        if self.setbacks.get() >= SENIOR_SETBACKS {
            self.all.seniors.borrow_mut().insert(self.arrival);
        }
    }

    /// Lets later changes go on, until the next setback.
    pub fn give_way(&self) {
        if self.all.seniors.borrow_mut().remove(&self.arrival) {
            self.all.changed.notify();
        }
    }
}

impl Drop for Rank<'_> {
    fn drop(&mut self) {
        self.give_way();
    }
}
