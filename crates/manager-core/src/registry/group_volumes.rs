//! Indexes from a group, and from a server, to the volumes that take its space.

use std::collections::BTreeSet;

use stonework_map::{DeletedVolumes, Share, Volume, VolumeId};

use crate::needs::{Needs, has_loan};

/// The volumes of one group, with sums over their shares. The parts are those at each member.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct GroupVolumes {
    /// Those whose records are not deletions.
    pub(crate) live: BTreeSet<VolumeId>,
    /// The deleted volumes whose records the members [keep](crate::deletions).
    pub(crate) deleted: DeletedVolumes,
    /// The clones that inherit some of what the group stores.
    pub(crate) heirs: BTreeSet<VolumeId>,
    /// Those whose quotas are above their charges.
    pub(crate) borrowers: BTreeSet<VolumeId>,
    /// The group's share of their sizes.
    pub(crate) bytes: u128,
    pub(crate) quota_parts: u64,
    /// What they need for the data that they have.
    pub(crate) present_need_parts: u64,
    /// What they would need if they were written in full.
    pub(crate) full_need_parts: u128,
    /// How many of them are not idle.
    pub(crate) in_use: u64,
}

impl GroupVolumes {
    /// The volumes that are read from the group.
    pub(crate) fn readers(&self) -> impl Iterator<Item = VolumeId> {
        self.live.union(&self.heirs).copied()
    }

    pub(super) fn insert(&mut self, volume: &Volume, share: &Share) {
        assert!(self.live.insert(volume.id));
        let needs = Needs::of(volume, share);
        self.borrowers.extend(has_loan(volume).then_some(volume.id));
        self.bytes += share_bytes(volume);
        self.quota_parts += share.quota_parts;
        self.present_need_parts += needs.present_parts;
        self.full_need_parts += u128::from(needs.full_parts);
        self.in_use += u64::from(!volume.is_idle());
    }

    /// Takes out a record that is about to be replaced by a newer one.
    pub(super) fn remove(&mut self, volume: &Volume, share: &Share) {
        assert!(self.live.remove(&volume.id));
        let needs = Needs::of(volume, share);
        self.borrowers.remove(&volume.id);
        self.bytes -= share_bytes(volume);
        self.quota_parts -= share.quota_parts;
        self.present_need_parts -= needs.present_parts;
        self.full_need_parts -= u128::from(needs.full_parts);
        self.in_use -= u64::from(!volume.is_idle());
    }
}

/// What a volume could put in each of its groups.
fn share_bytes(volume: &Volume) -> u128 {
    u128::from(volume.size_bytes) / volume.shares.len() as u128
}

/// The volumes in whose logs one server has a seat.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ServerLogs {
    pub(crate) volumes: BTreeSet<VolumeId>,
    pub(crate) quota_bytes: u64,
    /// How many of them are not idle.
    pub(crate) in_use: u64,
}

impl ServerLogs {
    pub(super) fn insert(&mut self, volume: &Volume) {
        assert!(self.volumes.insert(volume.id));
        self.quota_bytes += volume.log.quota_bytes;
        self.in_use += u64::from(!volume.is_idle());
    }

    pub(super) fn remove(&mut self, volume: &Volume) {
        assert!(self.volumes.remove(&volume.id));
        self.quota_bytes -= volume.log.quota_bytes;
        self.in_use -= u64::from(!volume.is_idle());
    }
}
