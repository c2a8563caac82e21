//! The [sets of snapshots](crate::snapshot_sets) that are being taken.

use std::collections::BTreeMap;

use stonework_map::{PinId, VolumeId};
use stonework_mutant::mutant;

use super::Registry;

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

    pub(super) fn index_open_sets(&mut self) {
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (&member, &set) in self.snapshot_sets.iter() {
            sets.entry(set).or_default().push(member);
        }
        sets.retain(|_, members| members.iter().any(|&it| self.is_unmade(it)));
        self.open_sets = sets;
    }
}
