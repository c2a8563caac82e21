//! When a busy guest's writes wait for each other, so as to be stored once.
//!
//! **Problem.** A write that is smaller than a part is stored twice, in the log and in a pack, unless it fills a part
//! together with others at hand. But a guest sends its next write when an earlier one ends, so few are ever at hand.
//! And a segment has a fixed cost of several parts' bytes, so small ones save little.
//!
//! **Rule.** Waiting costs nothing if the guest's rate is set by all the work that its writes cause, and not by their
//! latency. That is so if it keeps many parts' worth in progress. Its writes then wait until they fill a share of
//! that. All others begin at once, since a shallower queue would lose a third of its rate (journal 3443).

use std::time::Duration;

use stonework_task::Time;

use crate::holder::backlog::Next;

/// A smaller write never waits, and takes those before it along. Such writes are often a file system's commit.
pub const MIN_WRITE_BLOCKS: u64 = 4;

/// A guest with so many parts' worth in progress loses nothing by waiting. It then has about so many segments.
const DEEP_PARTS: u64 = 6;
const SEGMENTS: u64 = 3;

/// How long a guest's depth is remembered.
const DEPTH_MEMORY: Duration = Duration::from_millis(20);

/// How long a guest may take to follow its last reply with a new write, and the longest wait in any case.
const TURNAROUND: Duration = Duration::from_micros(500);
const MAX_WAIT: Duration = Duration::from_millis(20);

/// Whether writes that are at hand together should skip a log that has room for them. A part takes three times as
/// long as an entry. If one part is all that the guest's small writes fill, its whole queue would wait for that.
pub fn pays(gathered: Next, part_blocks: u64) -> bool {
static OLD: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| stonework_index::knob("EAGER", 0)); if *OLD == 1 { return true; } //P
    matches!(gathered, Next::Write { blocks, runs }
        if blocks >= runs * MIN_WRITE_BLOCKS || blocks >= 2 * part_blocks)
}

/// One generation's view of how its guest writes.
#[derive(Default)]
pub struct Gathering {
    queued_blocks: Option<u64>,
    begun_blocks: u64,
    /// The most blocks that the guest has lately had in progress, and the last time that it had nearly so many.
    depth_blocks: u64,
    deep_at: Time,
    wait: Option<Wait>,
}

struct Wait {
    until: Time,
    /// Set once no write is in flight, so that only the guest's next ones can end the wait.
    idle_until: Option<Time>,
}

impl Gathering {
    /// Takes the blocks that are queued, or `None` if any change that is queued should not wait, and those of the
    /// small writes that are not acknowledged. It is called whenever either has changed.
    pub fn note_load(&mut self, now: Time, queued_blocks: Option<u64>, begun_blocks: u64) {
        if 4 * self.blocks() >= 3 * self.depth_blocks {
            self.deep_at = now;
        } else if now >= self.deep_at + DEPTH_MEMORY {
            self.depth_blocks = 0;
        }
        (self.queued_blocks, self.begun_blocks) = (queued_blocks, begun_blocks);
        self.depth_blocks = self.depth_blocks.max(self.blocks());
    }

    fn blocks(&self) -> u64 {
        self.queued_blocks.unwrap_or(0) + self.begun_blocks
    }

    /// Until when the queued writes should wait for more, unless they should begin now.
    pub fn wait_until(&mut self, now: Time, part_blocks: u64) -> Option<Time> {
        let (wait, queued_blocks) = (self.wait.take(), self.queued_blocks?);
        let depth_parts = self.depth_blocks / part_blocks;
        if depth_parts < DEEP_PARTS || queued_blocks >= depth_parts.div_ceil(SEGMENTS) * part_blocks
        {
            return None;
        }

        let mut wait = wait.unwrap_or(Wait {
            until: now + MAX_WAIT,
            idle_until: None,
        });
        if self.begun_blocks == 0 {
            wait.idle_until.get_or_insert(now + TURNAROUND);
        }
        let due = wait.until.min(wait.idle_until.unwrap_or(Time::MAX));
        if now >= due {
            self.depth_blocks = 0;
            return None;
        }
        self.wait = Some(wait);
        Some(due)
    }
}
