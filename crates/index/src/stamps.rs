//! When each sector was last written in shared mode.
//!
//! A sharer whose write a close has interrupted must find out whether the close has kept it. Were it to
//! write again regardless, a value that others have read and overwritten could come back. So a close
//! stamps each sector that it changes, and the sharer writes again only if a stamp is below its own.
//!
//! Stamps lie in a tree of their own, whose addresses count sectors from [`BASE`] on, so walks and the
//! cleaner treat its pages like any others. A false stamp would lose a write. The tree therefore counts
//! only in a commit of the steward, and the first of those after a holder's begins a new one.

use std::ops::Range;
use std::rc::Rc;

use stonework_map::{BLOCK_BYTES, LogId, SECTOR_BYTES};
use stonework_mutant::mutant;
use stonework_wire::Priority;

use crate::extent::{Extent, Value};
use crate::tree::Tree;
use crate::walk::{Sight, Walk};

/// The address of the first sector's stamp, which lies above every block.
pub(crate) const BASE: u64 = 1 << 44;

/// The log and the number of a shared entry.
///
/// Entries with equal stamps need not be told apart. Neither had been announced when the other began, so the one
/// that a close has not kept counts as overwritten by the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct Stamp {
    pub log: LogId,
    pub time: u64,
}

/// The addresses of the stamps of so many blocks.
pub(crate) fn addresses(blocks: u64) -> Range<u64> {
    BASE..BASE + blocks * (BLOCK_BYTES / SECTOR_BYTES) as u64
}

pub(crate) fn extent((sectors, stamp): (Range<u64>, Stamp)) -> Extent {
    Extent::new(
        BASE + sectors.start..BASE + sectors.end,
        Value::Stamp(stamp),
    )
}

/// What has become of a shared entry whose log was closed before a quorum had acknowledged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// A sector has a lower stamp. An entry that anybody has read leaves none, so this one has had no effect at all.
    Dropped,
    /// The entry was kept, or each of its blocks was overwritten all at once, or by writes that it can precede.
    Done,
    /// Later logs have overwritten a block piece by piece. The entry may have been dropped, and a reader may then have
    /// seen some of those pieces beside older contents, which would leave it no place in the block's order.
    Unknown,
}

/// See [`Index::fate`](crate::Index::fate).
pub(crate) async fn fate(
    tree: &Rc<Tree>,
    sectors: Range<u64>,
    unit_sectors: u64,
    own: Stamp,
) -> Option<Fate> {
    if own.log < tree.view().stamped_since {
        return None;
    }
    let addresses = BASE + sectors.start..BASE + sectors.end;
    let mut walk = Walk::new(tree, std::slice::from_ref(&addresses), Priority::Guest);
    let (mut is_dropped, mut is_mixed, mut last) = (false, false, None);
    while !is_dropped && !walk.is_finished() {
        walk.advance(|sight| match sight {
            Sight::Extent(extent)
                if extent.start == addresses.start || !mutant!(stamps_by_one_sector) =>
            {
                let Value::Stamp(stamp) = extent.value else {
                    return is_dropped = true;
                };
                is_dropped |= stamp < own;
                is_mixed |= last.replace(stamp).is_some_and(|last: Stamp| {
                    last != stamp
                        && last.max(stamp).log > own.log
                        && !extent.start.is_multiple_of(unit_sectors)
                });
            }
            _ => {}
        })
        .await;
    }
    Some(
        match (is_dropped, is_mixed && !mutant!(trusts_mixed_stamps)) {
            (true, _) => Fate::Dropped,
            (false, false) => Fate::Done,
            (false, true) => Fate::Unknown,
        },
    )
}
