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

/// The log and the timestamp of a shared entry.
///
/// Entries with equal stamps need not be told apart. Neither had ended when the other began, so the one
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

/// See [`Index::is_stamped`](crate::Index::is_stamped).
pub(crate) async fn reach(tree: &Rc<Tree>, sectors: Range<u64>, least: Stamp) -> Option<bool> {
    if least.log < tree.view().stamped_since {
        return None;
    }
    let addresses = BASE + sectors.start..BASE + sectors.end;
    let mut walk = Walk::new(tree, std::slice::from_ref(&addresses), Priority::Guest);
    let mut all_reach = true;
    while all_reach && !walk.is_finished() {
        walk.advance(|sight| {
            if let Sight::Extent(extent) = sight
                && (extent.start == addresses.start || !mutant!(stamps_by_one_sector))
            {
                all_reach &= matches!(extent.value, Value::Stamp(stamp) if stamp >= least);
            }
        })
        .await;
    }
    Some(all_reach)
}
