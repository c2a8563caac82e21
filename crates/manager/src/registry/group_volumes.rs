//! An index from a group to the volumes that it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use stonework_map::{Volume, VolumeId};

use super::events::RecordRef;

#[derive(Default)]
pub(crate) struct GroupVolumes {
    pub(crate) live: BTreeSet<VolumeId>,
    /// The deleted volumes, by the revisions of their records. Their number only grows, so nothing
    /// frequent may walk them all.
    deleted: BTreeMap<u64, VolumeId>,
    /// The group's share of the sizes of the live volumes.
    pub(crate) bytes: u128,
}

impl GroupVolumes {
    /// A volume counts as deleted from the admin's request on.
    pub(super) fn insert(&mut self, volume: &Volume, is_deleted: bool) {
        if is_deleted {
            self.deleted.insert(volume.revision, volume.id);
        } else {
            self.live.insert(volume.id);
            self.bytes += share_bytes(volume);
        }
    }

    /// Takes out a record that is about to be replaced by a newer one.
    pub(super) fn remove(&mut self, volume: &Volume) {
        if self.live.remove(&volume.id) {
            self.bytes -= share_bytes(volume);
        }
        self.deleted.remove(&volume.revision);
    }

    /// The records to send to a member that has heard of all deletions up to a revision.
    pub(crate) fn records(&self, received_through: u64) -> impl Iterator<Item = RecordRef> {
        let deleted = self
            .deleted
            .range((Bound::Excluded(received_through), Bound::Unbounded))
            .map(|(_, id)| id);
        self.live
            .iter()
            .chain(deleted)
            .map(|&id| RecordRef::Volume(id))
    }
}

/// What a volume could put in each of its groups.
fn share_bytes(volume: &Volume) -> u128 {
    u128::from(volume.size_bytes) / volume.groups.len() as u128
}
