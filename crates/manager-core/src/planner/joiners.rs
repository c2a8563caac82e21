//! How long a joiner may take to copy its shard.
//!
//! **Problem.** A group that has a former member replaces no other, so a move must not last for ever. But a
//! real shard takes hours, and only the joiner knows how far it has come. It may lie about that.
//!
//! **Rule.** A joiner is *overdue* once it has rebuilt nothing for a while, by its own word. Whatever it says,
//! it is also overdue once all that it is joining could have been copied at a very low rate. That may hit a
//! correct joiner on a very slow link, so both limits double with each joiner that a group has given up.
//!
//! Nothing here is stored, so under the next manager each joiner has its whole time again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_map::{GroupId, ServerId};

/// The least rate that is asked of a joiner, in bytes a second.
const LEAST_RATE: u64 = 1 << 20;

/// Under a low throttle, the least rate is the throttle divided by this.
const THROTTLE_SLACK: u64 = 4;

/// The throttle lets a segment's whole column through at once, and then waits. This is two of the largest.
const STEP_BYTES: u64 = 4 << 20;

/// What a plan knows of a joiner that has yet to copy something.
#[derive(Clone, Copy)]
pub(super) struct Copying {
    pub(super) joiner: ServerId,
    /// The size of all the shards that it is joining, since they share its link and its throttle.
    pub(super) shard_bytes: u64,
    /// What it says that it has rebuilt in this run, in any group.
    pub(super) rebuilt_parts: u64,
    pub(super) throttle: Option<u64>,
}

struct Clock {
    last: Copying,
    started_at: Instant,
    progressed_at: Instant,
}

#[derive(Default)]
pub(super) struct Joiners {
    clocks: BTreeMap<GroupId, Clock>,
    /// How many joiners each group has given up since its last move that succeeded.
    failures: BTreeMap<GroupId, u32>,
    /// When each server was last given up as a joiner.
    failed_at: BTreeMap<ServerId, Instant>,
}

impl Joiners {
    /// Runs the group's clock, which starts anew with another joiner or another throttle.
    pub(super) fn is_overdue(
        &mut self,
        group: GroupId,
        copying: Copying,
        patience: Duration,
        now: Instant,
    ) -> bool {
        let backoff = self.backoff(group);
        let start = || Clock {
            last: copying,
            started_at: now,
            progressed_at: now,
        };
        let clock = self.clocks.entry(group).or_insert_with(start);
        if (clock.last.joiner, clock.last.throttle) != (copying.joiner, copying.throttle) {
            *clock = start();
        }
        if copying.rebuilt_parts > clock.last.rebuilt_parts {
            clock.progressed_at = now;
        }
        // A shard that is done, or a volume that is deleted, has taken its time all the same.
        clock.last = Copying {
            shard_bytes: copying.shard_bytes.max(clock.last.shard_bytes),
            ..copying
        };

        let has_passed = |since: Instant, bytes: u64, rate: u64| {
            let limit = patience.saturating_add(Duration::from_secs(bytes / rate.max(1)));
            now - since > limit.saturating_mul(backoff)
        };
        let throttle = copying.throttle.unwrap_or(u64::MAX);
        let least_rate = LEAST_RATE.min(throttle / THROTTLE_SLACK);
        has_passed(clock.progressed_at, STEP_BYTES, throttle)
            || has_passed(clock.started_at, clock.last.shard_bytes, least_rate)
    }

    /// Stops the clocks of all groups but those that are `copying`.
    pub(super) fn keep_clocks(&mut self, copying: impl Fn(&GroupId) -> bool) {
        self.clocks.retain(|group, _| copying(group));
    }

    pub(super) fn note_failure(&mut self, group: GroupId, joiner: ServerId, now: Instant) {
        self.clocks.remove(&group);
        *self.failures.entry(group).or_default() += 1;
        self.failed_at.insert(joiner, now);
    }

    /// Only a move that began after a server's last failure clears its name.
    pub(super) fn note_success(&mut self, group: GroupId, joiner: ServerId) {
        self.failures.remove(&group);
        if self.clocks.remove(&group).map(|it| it.started_at) > self.failed_at(joiner) {
            self.failed_at.remove(&joiner);
        }
    }

    pub(super) fn failed_at(&self, server: ServerId) -> Option<Instant> {
        self.failed_at.get(&server).copied()
    }

    /// The factor by which the group's failed moves have lengthened its waits.
    pub(super) fn backoff(&self, group: GroupId) -> u32 {
        2u32.saturating_pow(self.failures.get(&group).copied().unwrap_or(0))
    }
}
