//! Snapshots of several volumes at one point in the order of their writes.
//!
//! **Problem.** A database writes a page to one volume only after its log's record is acknowledged on another.
//! Snapshots that are taken one after the other can have the page without the record. The volumes may be on different
//! hosts, or be shared, so no host could pause them all.
//!
//! **Rule.** Every volume of a *set* is fenced, and the steward's close makes its pin. No host gets a new log of any
//! of them until all are pinned. A write that one snapshot lacks is then acknowledged only after every pin is made, so
//! no write that waited for it is in another.
//!
//! A set is taken whole or not at all. One volume that cannot be closed must not hold the others for ever.
//!
//! An old copy of the state may have a set as open that was taken long ago, and whose snapshots have since been deleted
//! one by one. So a snapshot goes with its set only if another's log has just shown that its pin was never made.
//!
//! A state from before the set does not have it at all. So each pin is made with an [`OpenSet`] as its *mark*, and is
//! pending until a further record has taken that away, which happens only once all are made. A manager that finds a
//! marked pin looks for the others. If one is missing and none has lost its mark, it deletes the marked ones.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_map::{OpenSet, PinId, VolumeId};
use stonework_mutant::mutant;

use crate::destruction::{Proof, destroy};
use crate::registry::Registry;
use crate::upkeep::Upkeep;

/// Half of the time after which a Linux guest gives a request up.
const MAX_PAUSE: Duration = Duration::from_secs(15);

/// A search for a set's pins looks at every volume.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SnapshotSets {
    /// When this manager first saw each open set.
    seen_at: BTreeMap<PinId, Instant>,
    searched_at: Option<Instant>,
}

impl SnapshotSets {
    /// Returns whether a set has ended, so that its volumes may be opened.
    pub(crate) fn review(
        &mut self,
        registry: &mut Registry,
        upkeep: &mut Upkeep,
        now: Instant,
    ) -> bool {
        let mut has_ended = false;
        for (set, members) in registry.open_sets().clone() {
            let is_late = now >= *self.seen_at.entry(set).or_insert(now) + MAX_PAUSE;
            let (pending, others): (Vec<_>, Vec<_>) =
                members.iter().partition(|&&it| registry.is_pending(it));
            let is_broken = !others.iter().all(|&it| is_taken(registry, it));
            // A lost manager may have given the set up, and let some of its volumes go on.
            let is_inherited = !registry.is_current() || set.0 < registry.meta.resumed_at;
            let unmade = Vec::from_iter(members.iter().filter(|&&it| registry.is_unmade(it)));
            let is_incomplete = unmade
                .iter()
                .any(|it| !registry.unchecked().contains(&it.0));

            let is_given_up = is_late || (is_broken || is_inherited) && is_incomplete;
            if !is_given_up && !pending.is_empty() {
                let fenced = pending
                    .iter()
                    .filter(|it| registry.volume(it.0).log.is_fenced);
                fenced.for_each(|it| upkeep.call_steward(it.0));
                continue;
            }
            has_ended |= !pending.is_empty();
            let is_doomed = is_incomplete || is_broken && mutant!(calls_off_taken_sets);
            for &member @ (id, pin) in &members {
                if registry.is_pending(member) || is_doomed && is_taken(registry, member) {
                    destroy(registry, Proof::SetIsIncomplete(id, pin));
                }
            }
            if is_incomplete || unmade.is_empty() {
                registry.close_set(set);
                if unmade.is_empty() && !is_broken {
                    registry.note_whole_set(set);
                }
                self.seen_at.remove(&set);
                has_ended = true;
            }
        }

        let unexplained = registry.unexplained_sets();
        if !unexplained.is_empty()
            && self
                .searched_at
                .is_none_or(|it| it + SEARCH_INTERVAL <= now)
        {
            self.searched_at = Some(now);
            unexplained.into_iter().for_each(|it| settle(registry, it));
        }
        has_ended
    }
}

/// Finishes or undoes a set of which only the marks of its pins tell.
fn settle(registry: &mut Registry, set: OpenSet) {
    let volumes = registry.kept_volumes().iter();
    let pins = volumes.flat_map(|&id| registry.volume(id).snapshots().map(move |pin| (id, pin)));
    let members = Vec::from_iter(pins.filter(|(_, pin)| set.contains(pin.id)));
    let has_unmarked = members.iter().any(|(_, pin)| pin.open_set.is_none());
    let mut members = Vec::from_iter(members.into_iter().map(|(id, pin)| (id, pin.id)));
    members.retain(|&it| is_taken(registry, it));

    if has_unmarked || members.len() == usize::from(set.count) || mutant!(takes_half_a_set) {
        registry.note_whole_set(set.first);
    } else if registry.is_current() && registry.unchecked().is_empty() {
        for (id, pin) in members {
            destroy(registry, Proof::SetIsIncomplete(id, pin));
        }
    }
}

fn is_taken(registry: &Registry, (volume, pin): (VolumeId, PinId)) -> bool {
    let entry = &registry.volumes[&volume];
    entry.record.snapshot(pin).is_some() && !entry.deleted_snapshots.contains(&pin)
}
