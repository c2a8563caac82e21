//! How much longer than a minute a holder leaves its changes uncommitted.
//!
//! **Problem.** A commit costs the manager a record, and its host and servers as much as ten small writes. If every
//! volume of a fleet that is written to made one each minute, those would be most of the manager's work. The timer
//! bounds nothing that a close needs, since the log's quota does that. A holder guards against servers that lie in turn
//! by itself, with a recheck in each minute. But readers need a manager until there is a commit.
//!
//! **Rule.** The timer stays at a minute for as long as the manager easily bears that, and for any volume that has a
//! reader. Beyond that it grows with the number of volumes, up to ten minutes.

use stonework_map::VolumeId;
use stonework_mutant::mutant;

use super::Registry;

const HOLDERS_TIMER_SECONDS: u64 = 60;
const MAX_TIMER_SECONDS: u64 = 600;
const TIMED_COMMITS_PER_SECOND: u64 = 100;

impl Registry {
    /// See [`Demands::commit_delay_seconds`](stonework_map::Demands::commit_delay_seconds).
    pub(crate) fn commit_delay_seconds(&self, id: VolumeId) -> u16 {
        if self.has_readers(id) && !mutant!(delays_commits_for_readers) {
            return 0;
        }
        let volumes = (self.overrides.volumes).unwrap_or(self.kept_volumes.len());
        delay_seconds(volumes as u64, id)
    }
}

/// A fleet's timers all start together after a power cut, so each volume has its own, in the upper half of the range.
fn delay_seconds(volumes: u64, id: VolumeId) -> u16 {
    let timer = (volumes / TIMED_COMMITS_PER_SECOND).min(MAX_TIMER_SECONDS);
    let longest = timer.saturating_sub(HOLDERS_TIMER_SECONDS);
    (longest - id.0 % (longest / 2 + 1)) as u16
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_a_large_fleets_timers_are_longer_and_they_are_spread_below_ten_minutes() {
        let delays =
            |volumes| BTreeSet::from_iter((0..1000).map(|it| delay_seconds(volumes, VolumeId(it))));
        assert_eq!(delays(6000), [0].into());
        assert_eq!(delays(40_000), (170..=340).collect());
        assert_eq!(delays(1_000_000), (270..=540).collect());
    }
}
