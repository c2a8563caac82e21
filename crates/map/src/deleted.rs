//! The deleted volumes whose records one group keeps, for a manager that has lost them.

use std::collections::BTreeSet;
use std::ops::Bound;

use crate::{GroupId, Volume, VolumeId};

/// The ids of one group's deleted volumes, with a digest by which two such sets are compared.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct DeletedVolumes {
    ids: BTreeSet<VolumeId>,
    digest: u64,
}

impl DeletedVolumes {
    /// The group whose members keep this record, if it is a deletion.
    pub fn keeper_of(volume: &Volume) -> Option<GroupId> {
        volume.is_deleted.then(|| volume.shares[0].group)
    }

    /// A digest of all the volumes of several groups.
    pub fn digest<'a>(groups: impl Iterator<Item = &'a Self>) -> u64 {
        groups.fold(0, |digest, it| digest ^ it.digest)
    }

    /// Adds a volume, unless the set has it.
    pub fn insert(&mut self, id: VolumeId) {
        if self.ids.insert(id) {
            let hash = blake3::hash(&id.0.to_le_bytes());
            let bytes = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
            self.digest ^= u64::from_le_bytes(*bytes);
        }
    }

    /// The volumes that follow this one, in order.
    pub fn after(&self, id: VolumeId) -> impl Iterator<Item = VolumeId> {
        let rest = (Bound::Excluded(id), Bound::Unbounded);
        self.ids.range(rest).copied()
    }
}
