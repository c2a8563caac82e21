//! The [sets of snapshots](crate::snapshot_sets) that are being taken.

use std::collections::{BTreeMap, BTreeSet};

use stonework_map::{OpenSet, Pin, PinId, VolumeId};
use stonework_mutant::mutant;

use super::Registry;

const FORMAT_OF_MARKS: u8 = 12;

impl Registry {
    pub(crate) fn open_sets(&self) -> &BTreeMap<PinId, Vec<(VolumeId, PinId)>> {
        &self.open_sets
    }

    /// Whether no host may get a log of the volume, since it belongs to a set that is being taken.
    pub(crate) fn is_held_still(&self, id: VolumeId) -> bool {
        let holds = |members: &Vec<(VolumeId, PinId)>| {
            members.iter().any(|it| it.0 == id) && members.iter().any(|&it| self.is_pending(it))
        };
        self.open_sets.values().any(holds) && !mutant!(sets_hold_nothing)
    }

    pub(crate) fn is_pending(&self, (volume, pin): (VolumeId, PinId)) -> bool {
        self.volumes[&volume].demanded_pins().any(|it| it == pin)
    }

    /// Whether it is pending, or was called off before any record had it.
    pub(crate) fn is_unmade(&self, (volume, pin): (VolumeId, PinId)) -> bool {
        (self.volumes[&volume].wanted_snapshots.iter()).any(|it| it.id == pin)
    }

    /// The fence goes before any petition, so no holder's commit makes one of these pins. Even an idle volume needs
    /// it, since a proposal may be about to give that a holder.
    pub(crate) fn want_snapshot_set(&mut self, names: Vec<(VolumeId, String)>, now_seconds: u64) {
        let mut members = Vec::new();
        for (volume, name) in names {
            members.push((volume, self.want_snapshot(volume, name, now_seconds)));
            if !mutant!(sets_fence_nothing) {
                self.want_fence(volume);
            }
        }
        let set = members[0].1;
        (members.iter()).for_each(|&it| self.state.snapshot_sets.insert(it, set));
        self.open_sets.insert(set, members);
    }

    pub(crate) fn close_set(&mut self, set: PinId) {
        self.open_sets.remove(&set);
    }

    /// The mark of a pin that is being made, if it belongs to a set and every node can read that.
    pub(super) fn mark_for(&self, member: (VolumeId, PinId)) -> Option<OpenSet> {
        let first = *self.snapshot_sets.get(&member)?;
        let count = self.open_sets.get(&first)?.len() as u8;
        (self.format() >= FORMAT_OF_MARKS).then_some(OpenSet { first, count })
    }

    /// Every pin of the set has been made, so their marks may go.
    pub(crate) fn note_whole_set(&mut self, set: PinId) {
        if self.with_marks.is_empty() {
            return;
        }
        self.whole_sets.insert(set);
        for id in self.with_marks.clone() {
            self.want_record(id);
        }
    }

    pub(super) fn may_lose_mark(&self, id: VolumeId, pin: &Pin) -> bool {
        pin.open_set
            .is_some_and(|it| self.whole_sets.contains(&it.first))
            && !self.volumes[&id].deleted_snapshots.contains(&pin.id)
    }

    /// The sets that have marked pins, and that this manager is neither taking nor knows to be whole.
    pub(crate) fn unexplained_sets(&self) -> BTreeSet<OpenSet> {
        let entries = self.with_marks.iter().map(|id| &self.volumes[id]);
        let pins = entries.flat_map(|entry| {
            (entry.record.snapshots()).filter(|it| !entry.deleted_snapshots.contains(&it.id))
        });
        let is_explained = |it: &OpenSet| {
            self.open_sets.contains_key(&it.first) || self.whole_sets.contains(&it.first)
        };
        BTreeSet::from_iter(
            pins.filter_map(|it| it.open_set)
                .filter(|it| !is_explained(it)),
        )
    }

    pub(super) fn index_marks(&mut self, id: VolumeId) {
        if self.volume(id).snapshots().any(|it| it.open_set.is_some()) {
            self.with_marks.insert(id);
        } else if self.with_marks.remove(&id) && self.with_marks.is_empty() {
            self.whole_sets.clear();
        }
    }

    pub(super) fn index_open_sets(&mut self) {
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (&member, &set) in self.snapshot_sets.iter() {
            sets.entry(set).or_default().push(member);
        }
        sets.retain(|_, members| members.iter().any(|&it| self.is_unmade(it)));
        self.open_sets = sets;
    }
}
