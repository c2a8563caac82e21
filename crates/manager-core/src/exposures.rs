//! When the holder of an [exposed](crate::registry::repairs) volume is told to commit.
//!
//! **Problem.** Until that commit the server that has returned counts among the f, and the health is degraded. But a
//! rolling restart or a power cut exposes a whole fleet again and again, and commits for all of that would take the
//! machines from their guests. One commit ends any number of returns, and busy volumes make it unasked.
//!
//! **Rule.** Exposures fall due at a slow, steady rate, and each after a minute at the latest. So a small cluster is
//! whole at once. An admin who waits makes them due now.
//!
//! Nothing here is stored, and nothing here decides what is read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_map::VolumeId;
use stonework_mutant::mutant;

const MAX_WAIT: Duration = Duration::from_secs(60);

/// One exposure falls due in each interval, after a burst of so many.
const INTERVAL: Duration = Duration::from_millis(100);
const BURST: u32 = 10;

#[derive(Default)]
pub(crate) struct Exposures {
    /// When each falls due, or `None` if it has.
    due_at: BTreeMap<VolumeId, Option<Instant>>,
    waiting: BTreeSet<(Instant, VolumeId)>,
    /// When the exposures so far would have ended, at exactly the rate.
    paid_until: Option<Instant>,
}

impl Exposures {
    /// The volume is exposed. A further return does not put it off, or one flapping server would for ever.
    pub(crate) fn note(&mut self, volume: VolumeId, now: Instant) {
        if self.due_at.contains_key(&volume) {
            return;
        }
        let debt = (self.paid_until).map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        let wait = debt.saturating_sub(INTERVAL * (BURST - 1));
        if wait < MAX_WAIT {
            self.paid_until = Some(now + debt + INTERVAL);
        }
        let due_at =
            (!wait.is_zero() && !mutant!(returns_demand_at_once)).then(|| now + wait.min(MAX_WAIT));
        self.due_at.insert(volume, due_at);
        self.waiting.extend(due_at.map(|at| (at, volume)));
    }

    pub(crate) fn is_due(&self, volume: VolumeId) -> bool {
        self.due_at.get(&volume) == Some(&None)
    }

    pub(crate) fn waiting(&self) -> impl Iterator<Item = VolumeId> {
        self.waiting.iter().map(|&(_, volume)| volume)
    }

    /// Returns the exposures that have just fallen due.
    pub(crate) fn take_due(&mut self, now: Instant) -> Vec<VolumeId> {
        let due = self.waiting.iter().take_while(|(at, _)| *at <= now);
        let due = Vec::from_iter(due.map(|&(_, volume)| volume));
        due.iter().for_each(|&it| _ = self.hurry(it));
        due
    }

    /// Makes the exposure due now, and says whether it was waiting.
    pub(crate) fn hurry(&mut self, volume: VolumeId) -> bool {
        let due_at = self.due_at.get_mut(&volume).and_then(Option::take);
        due_at.is_some_and(|at| self.waiting.remove(&(at, volume)))
    }

    pub(crate) fn forget(&mut self, volume: VolumeId) {
        self.hurry(volume);
        self.due_at.remove(&volume);
    }
}

/// The shortcuts that end an exposure without a commit, on the word that nothing is uncommitted.
#[cfg(mutants)]
pub(crate) fn believe_hearsay(
    registry: &mut crate::Registry,
    liveness: &crate::liveness::Liveness,
    id: VolumeId,
) {
    let volume = registry.volume(id);
    let members = || crate::registry::log_members(volume).filter_map(|it| liveness.get(it));
    let keepers = members()
        .filter(|it| it.volume(id).is_some_and(|it| it.log_bytes > 0))
        .count();
    let have_record = members().all(|it| {
        it.volume(id)
            .is_some_and(|it| it.revision == volume.revision)
    });
    if mutant!(late_word) && keepers == 0 && have_record
        || mutant!(word_of_acked) && (1..volume.code.log().quorum()).contains(&keepers)
        || mutant!(word_before_page) && keepers == 0 && !have_record
    {
        registry.end_exposure_on_hearsay(id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleets_exposures_fall_due_slowly_and_all_within_a_minute() {
        let (start, mut exposures) = (Instant::now(), Exposures::default());
        let fleet = || (0..5000).map(VolumeId);
        fleet().for_each(|it| exposures.note(it, start));
        assert_eq!(fleet().filter(|&it| exposures.is_due(it)).count(), 10);

        let later = start + MAX_WAIT / 2;
        fleet().for_each(|it| exposures.note(it, later));
        assert_eq!(exposures.take_due(later).len(), 300);
        exposures.take_due(start + MAX_WAIT);
        assert!(fleet().all(|it| exposures.is_due(it)));
    }
}
