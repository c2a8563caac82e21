//! What a volume is charged, which follows from its record alone.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BLOCK_BYTES, MAX_PART_ROWS, Mode, Share, Volume};
pub(crate) use stonework_volume::settled_quota_parts;
use stonework_volume::{
    charge_parts, cleanable_parts, committed_parts, live_parts, min_cleaning_parts,
    quota_beside_pins, quota_parts,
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
        let needed_parts = charge(volume).min(all_parts);
        let present_parts = u128::from(share.quota_parts) * u128::from(needed_parts);
        Self {
            present_parts: present_parts.div_ceil(all_parts.max(1).into()) as u64,
            full_parts: full_need(volume).div_ceil(volume.shares.len() as u64),
        }
    }
}

/// The least quota for the data of the last commit.
pub(crate) fn charge(volume: &Volume) -> u64 {
    charge_parts(volume, live_parts(volume))
}

/// Whether a round might win any of the volume's quota back.
pub(crate) fn has_loan(volume: &Volume) -> bool {
    let kept_parts = match volume.is_idle() && held_parts(volume) == 0 {
        true => 0,
        false => settled_quota_parts(volume).saturating_sub(cleanable_parts(volume)),
    };
    quota_parts(volume) > kept_parts || volume.is_overcounted()
}

/// The part of the charge that trims need. A holder's do without the cleaner's reserve, so a snapshot may take
/// that. A shared log cannot keep its room for trims alone.
pub(crate) fn trim_charge(volume: &Volume, mode: Mode) -> u64 {
    let live_parts = live_parts(volume);
    match mode {
        Mode::Shared => charge_parts(volume, live_parts),
        _ => {
            charge_parts(volume, live_parts) - min_cleaning_parts(live_parts)
                + min_cleaning_parts(0)
        }
    }
}

/// The charge once every block has been written anew.
pub(crate) fn full_need(volume: &Volume) -> u64 {
    quota_beside_pins(volume, volume.blocks(), volume.blocks())
}

/// The parts of the last commit and of the pins.
pub(crate) fn held_parts(volume: &Volume) -> u64 {
    committed_parts(volume) + volume.retained_parts()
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
