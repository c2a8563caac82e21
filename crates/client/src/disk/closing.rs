//! Closing a generation: what a new exclusive holder does about the unfinished writes of those
//! before it.
//!
//! **Problem.** A write whose writer has died may be held by enough servers to be finished later.
//! If that happened after the new holder had read the block, the block would change under the only
//! client that is allowed to write it.
//!
//! **Rule.** The new holder asks every group of the volume for the blocks that have a pending
//! version. From then on it may use all other blocks. It rewrites each *listed* block, which puts a
//! version of its own generation above whatever is pending. One *closing thread* does so in the
//! [background](super::rewriter), and any thread does so at once for a block that a request needs.
//! When no listed block is left, the generation is closed, and the manager may admit readers and
//! sharers.
//!
//! **Invariant.** No reply depends on what a block held while it was listed. A block leaves the
//! list only when a write of the whole block by this holder has completed, or a check has shown
//! that it cannot change. It never enters the list again.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use stonework_map::{GroupId, Volume};
use stonework_protocol::Run;

use super::volume_blocks::VolumeBlocks;
use crate::mutex::lock;

/// How far the close of one attachment has come. All threads that serve the attachment share it.
pub(super) struct Close {
    has_closing_thread: AtomicBool,
    has_all_lists: AtomicBool,
    /// Once this is set, a request need not take the mutex of `listed`.
    is_done: AtomicBool,
    listed: Mutex<VolumeBlocks>,
}

impl Close {
    /// For an exclusive holder, which has yet to close its generation.
    pub fn new() -> Self {
        Self {
            has_closing_thread: false.into(),
            has_all_lists: false.into(),
            is_done: false.into(),
            listed: Mutex::default(),
        }
    }

    /// For a reader or a sharer, which gets its grant only after somebody else has closed the
    /// generation.
    pub fn done_by_another() -> Self {
        Self {
            has_closing_thread: true.into(),
            has_all_lists: true.into(),
            is_done: true.into(),
            listed: Mutex::default(),
        }
    }

    /// Returns true to the first thread that asks, which is then the closing thread.
    pub fn elect_closing_thread(&self) -> bool {
        !self.has_closing_thread.swap(true, Ordering::AcqRel)
    }

    pub fn has_all_lists(&self) -> bool {
        self.has_all_lists.load(Ordering::Acquire)
    }

    pub fn is_done(&self) -> bool {
        self.is_done.load(Ordering::Acquire)
    }

    /// Adds one group's list.
    pub fn add_list(&self, runs: &[Run], is_last: bool) {
        assert!(
            !self.has_all_lists(),
            "a block was listed after requests had been let in"
        );
        let mut listed = lock(&self.listed);
        runs.iter().for_each(|&run| listed.insert(run));
        self.has_all_lists.store(is_last, Ordering::Release);
    }

    /// A write of this holder has replaced every block of `run`.
    pub fn mark_rewritten(&self, run: Run) {
        if !self.is_done() {
            lock(&self.listed).remove(run);
        }
    }

    /// The closing thread has rewritten everything that the groups listed.
    pub fn finish(&self) {
        let is_empty = lock(&self.listed).is_empty();
        assert!(
            self.has_all_lists() && is_empty,
            "a close ended before every listed block was rewritten"
        );
        self.is_done.store(true, Ordering::Release);
    }

    /// The stretches of `run` that are still listed.
    pub fn listed_in(&self, run: Run) -> Vec<Run> {
        if self.is_done() {
            return Vec::new();
        }
        lock(&self.listed).stretches_in(run)
    }

    /// The extents of `group`, among `extents`, that still have a listed block.
    pub fn listed_extents(&self, volume: &Volume, group: GroupId, extents: Range<u32>) -> Vec<u32> {
        if self.is_done() {
            return Vec::new();
        }
        let listed = lock(&self.listed);
        listed
            .extents_in(extents)
            .filter(|&extent| volume.group_of(extent) == group)
            .collect()
    }
}
