//! The store on a disk in memory, for a simulator, which says when the disk works and when it fails.

use std::cell::Cell;
use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fake::{FakeDisk, is_of_the_journal};
use crate::io::{PAGE_BYTES, Task};
use crate::options::Tuning;
use crate::{Options, Store, journal};

const DISK_BYTES: u64 = 256 << 20;

/// A disk that does its work in any order, tears writes, and forgets what was not synced.
pub struct SimulatedDisk(FakeDisk, Cell<Option<Stall>>);

/// The work that a disk leaves undone, until its power is cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stall {
    /// The journal's reads and writes.
    Journal,
    /// Those of the slots.
    Slots,
}

impl SimulatedDisk {
    /// An empty one, whose choices follow from the seed.
    pub fn new(seed: u64) -> Self {
        let disk = FakeDisk::new(seed);
        disk.state().total_bytes = DISK_BYTES;
        Self(disk, Cell::default())
    }

    /// Opens the store, whose chunks are so small that its cleaner soon has work.
    pub fn open(&self, seed: u64) -> Store {
        let tuning = Tuning {
            journal_name: journal::FILE_NAME,
            chunk_pages: 16,
            file_slots: 1024,
            spare_slots: 16,
            scrub_seed: seed,
        };
        let (files, queue) = (Arc::new(self.0.clone()), Box::new(self.0.clone()));
        let store = Store::on(files, queue, &Options::default(), tuning);
        let store = store.expect("the disk fails no call");
        store.scrub_samples();
        store
    }

    /// How many reads, writes and syncs wait.
    pub fn waiting(&self) -> usize {
        self.0.waiting(|task| self.will_do(task))
    }

    /// Leaves such work undone from now on.
    pub fn stall(&self, stall: Stall) {
        self.1.set(Some(stall));
    }

    fn will_do(&self, task: &Task) -> bool {
        let kind = match task {
            _ if is_of_the_journal(task) => Stall::Journal,
            Task::Transfer(_) => Stall::Slots,
            Task::Blocking(..) => return true,
        };
        self.1.get() != Some(kind)
    }

    /// Does one of those.
    pub fn step(&self) {
        self.0.step_if(|task| self.will_do(task));
    }

    /// Cuts the power. Unless the disk `is_stalled`, some of the work that waits is done first, or torn.
    pub fn cut_power(&self, is_stalled: bool) {
        if self.1.take().is_some() || is_stalled {
            self.0.forget_waiting();
        }
        self.0.crash(true);
    }

    /// Another disk with what this one would have after a power cut.
    pub fn copy(&self) -> Self {
        let copy = FakeDisk::with(self.0.state().clone());
        copy.crash(true);
        Self(copy, Cell::default())
    }

    /// Changes one bit of a page that is not all zeros, if there is one.
    pub fn rot(&self, seed: u64) {
        let (rng, mut state) = (&mut ChaCha8Rng::seed_from_u64(seed), self.0.state());
        let pages = state
            .files
            .values_mut()
            .flat_map(|it| it.pages.values_mut());
        if let Some(page) = pages.filter(|it| ***it != [0; PAGE_BYTES]).choose(rng) {
            Arc::make_mut(page)[rng.random_range(0..PAGE_BYTES)] ^= 1 << rng.random_range(0..8);
        }
    }
}
