//! What a volume is charged, which follows from its record alone.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BLOCK_BYTES, MAX_PART_ROWS, Mode, Share, Volume};
use stonework_volume::{
    committed_parts, excess_garbage_parts, live_parts, min_cleaning_parts, quota_beside_pins,
    quota_parts, rollback_quota_parts, working_quota_parts,
};

/// Some of one server's space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Space {
    pub(crate) parts: u64,
    pub(crate) log_bytes: u64,
}

/// What one share of a volume needs at each member of its group.
pub(crate) struct Needs {
    /// For the data that it has.
    pub(crate) present_parts: u64,
    /// If the volume were written in full.
    pub(crate) full_parts: u64,
}

impl Needs {
    pub(crate) fn of(volume: &Volume, share: &Share) -> Self {
        // The data lies where the quota is, which on unequal disks is not evenly.
        let all_parts = quota_parts(volume);
        let needed_parts = need(volume, live_parts(volume)).min(all_parts);
        let present_parts = u128::from(share.quota_parts) * u128::from(needed_parts);
        Self {
            present_parts: present_parts.div_ceil(all_parts.max(1).into()) as u64,
            full_parts: full_need(volume).div_ceil(volume.shares.len() as u64),
        }
    }
}

/// The quota at which a holder with so many parts of live data can overwrite for ever, even after a rollback.
pub(crate) fn need(volume: &Volume, live_parts: u64) -> u64 {
    working_quota_parts(volume, live_parts * part_blocks(volume)).max(rollback_quota_parts(volume))
}

/// The part of the charge that trims need. A holder's do without the cleaner's reserve, so a snapshot may take
/// that. A shared log cannot keep its room for trims alone.
pub(crate) fn trim_charge(volume: &Volume, mode: Mode) -> u64 {
    let live_parts = live_parts(volume);
    match mode {
        Mode::Shared => need(volume, live_parts),
        _ => need(volume, live_parts) - min_cleaning_parts(live_parts) + min_cleaning_parts(0),
    }
}

/// The need once every block has been written anew.
pub(crate) fn full_need(volume: &Volume) -> u64 {
    quota_beside_pins(volume, volume.blocks(), volume.blocks())
}

/// The parts of the last commit and of the pins.
pub(crate) fn held_parts(volume: &Volume) -> u64 {
    committed_parts(volume) + volume.retained_parts()
}

/// The least quota for the last commit. Garbage takes the place of the room that is meant for it, but not
/// that of the reserves.
pub(crate) fn settled_quota_parts(volume: &Volume) -> u64 {
    need(volume, live_parts(volume)) + excess_garbage_parts(volume)
}

pub(crate) fn part_blocks(volume: &Volume) -> u64 {
    (MAX_PART_ROWS * volume.code.data()) as u64
}

pub(crate) fn parts_for(volume: &Volume, bytes: u64) -> u64 {
    bytes.div_ceil(part_blocks(volume) * BLOCK_BYTES as u64)
}

pub(crate) fn size_parts(volume: &Volume) -> u64 {
    parts_for(volume, volume.size_bytes)
}
