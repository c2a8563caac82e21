//! What a volume is charged: the least quota in which its data can be overwritten and trimmed for ever.
//!
//! The holder and the manager must agree on that, so both use these formulas.

use stonework_index::Hints;
use stonework_map::{BLOCK_BYTES, Code, Volume};
use stonework_mutant::mutant;
use stonework_segment::part_blocks;

use crate::space::garbage;

/// With a thirteenth of garbage, copying this many parts gains at least one.
pub const MIN_CLEANING_PARTS: u64 = 16;

/// About what the index takes for each block, once random overwrites have left no runs.
const INDEX_BYTES_PER_BLOCK: u64 = 24;

/// The least quota with which a holder takes so many blocks of data. The index of
/// scattered blocks in a large volume may need a little more.
pub fn least_quota_parts(code: Code, live_blocks: u64) -> u64 {
    quota_with_index(part_blocks(code) as u64, live_blocks, 0)
}

/// The same for one volume, whose index may be larger than that, and which may have pins.
pub fn working_quota_parts(volume: &Volume, live_blocks: u64) -> u64 {
    let pinned_blocks = garbage::live_blocks(volume) - garbage::unpinned_blocks(volume);
    quota_beside_pins(
        volume,
        live_blocks,
        live_blocks.saturating_sub(pinned_blocks),
    )
}

/// The same, given how many of those blocks no pin has.
pub fn quota_beside_pins(volume: &Volume, live_blocks: u64, unpinned_blocks: u64) -> u64 {
    let index_parts = stonework_index::rewrite_parts(volume);
    // A shared volume's stamps have their garbage too, and each close writes them anew.
    let stamp_parts = 3 * stonework_index::rewrite_stamp_parts(volume);
    quota_with_index(part_blocks(volume.code) as u64, live_blocks, index_parts)
        + stamp_parts
        + parts_for_pins(volume, live_blocks, unpinned_blocks)
}

/// The quota that the volume needs after a rollback to its largest snapshot. By then the disks may have no
/// room to give.
fn rollback_quota_parts(volume: &Volume) -> u64 {
    mutant!(no_room_for_rollbacks => return 0);
    let largest = Hints::snapshot_blocks(volume).max();
    largest.map_or(0, |live_blocks| quota_beside_pins(volume, live_blocks, 0))
}

/// The quota at which a holder with so many parts of live data can overwrite for ever, even after a rollback.
pub fn charge_parts(volume: &Volume, live_parts: u64) -> u64 {
    working_quota_parts(volume, live_parts * part_blocks(volume.code) as u64)
        .max(rollback_quota_parts(volume))
}

/// What the pins add to the room that so many blocks need, of which so many are not pinned.
pub fn parts_for_pins(volume: &Volume, live_blocks: u64, unpinned_blocks: u64) -> u64 {
    if volume.pins.is_empty() || mutant!(pins_need_no_room) {
        return 0;
    }
    let settled = |blocks: u64| with_garbage(blocks.div_ceil(part_blocks(volume.code) as u64));
    (volume.pinned_parts() + settled(unpinned_blocks.min(live_blocks)))
        .saturating_sub(settled(live_blocks))
}

fn with_garbage(data_parts: u64) -> u64 {
    data_parts + data_parts.div_ceil(12)
}

/// The same, given the blocks in a part, and the parts that the index takes.
pub fn quota_with_index(part_blocks: u64, live_blocks: u64, index_parts: u64) -> u64 {
    let data = live_blocks.div_ceil(part_blocks);

    // The holder and a closer may each write the index anew. Each of the two also packs a part, and one
    // more is being written.
    let reserves = 2 * aged_index_parts(data, index_parts) + 3;
    settled_parts(data, index_parts) + reserves + min_cleaning_parts(data)
}

/// What so much data takes once it has been cleaned. The index has as much garbage as pages.
pub fn settled_parts(data_parts: u64, index_parts: u64) -> u64 {
    with_garbage(data_parts) + 2 * aged_index_parts(data_parts, index_parts)
}

fn aged_index_parts(data_parts: u64, index_parts: u64) -> u64 {
    let aged = (data_parts * INDEX_BYTES_PER_BLOCK).div_ceil(BLOCK_BYTES as u64);
    index_parts.max(aged).max(1)
}

/// The least room in which the cleaner can gain a part, which for little data is room for all of it.
pub fn min_cleaning_parts(data_parts: u64) -> u64 {
    MIN_CLEANING_PARTS.min(data_parts + 1)
}

/// The sum of the volume's quotas.
pub fn quota_parts(volume: &Volume) -> u64 {
    volume.shares.iter().map(|share| share.quota_parts).sum()
}
