//! Copies what a clone inherits into segments of its own, a batch with each commit.
//!
//! No commit of ours makes a new pointer into an ancestor. So one walk over the addresses, spread over any
//! number of commits, leaves none.

use std::rc::Rc;

use stonework_map::{Ancestry, Mark};
use stonework_mutant::mutant;
use stonework_wire::Priority;

use crate::copy::{Copies, Haste, Originals, copy};
use crate::extent::{Extent, gaps};
use crate::tree::Tree;
use crate::walk::{Place, Sight, Walk};

/// The extents and pages that one commit looks at.
const MAX_STEPS: u64 = 1 << 18;

/// What one commit copies.
#[derive(Default)]
pub(crate) struct Batch {
    pub copies: Copies,
    /// The inherited pages, which must be written again.
    pub pages: Vec<Place>,
    /// Nothing below this block is inherited after the commit.
    pub end: u64,
}

/// Copies the next inherited blocks that the commit's `changes` leave, and at most `max_blocks`.
pub(crate) async fn copy_batch(
    tree: &Rc<Tree>,
    mark: Mark,
    changes: &[Extent],
    max_blocks: u64,
) -> Batch {
    let mut batch = Batch {
        end: tree.flattened_blocks,
        ..Batch::default()
    };
    if max_blocks == 0 {
        return batch;
    }

    let ranges = gaps(changes, batch.end..tree.root.blocks);
    let mut walk = Walk::new(tree, &ranges, Priority::Background);
    let (mut extents, mut room, mut steps, mut first_left) = (Vec::new(), max_blocks, 0, None);
    while !walk.is_finished() && first_left.is_none() && steps < MAX_STEPS {
        walk.advance(|sight| {
            steps += 1;
            if first_left.is_some() || !sight.segment().is_some_and(|it| tree.inherits(it)) {
                return;
            }
            match sight {
                Sight::Page(place, _) => batch.pages.push(place),
                Sight::Extent(extent) => {
                    let end = extent.end.min(extent.start + room);
                    extents.extend((room > 0).then(|| extent.within(0..end)));
                    room -= end - extent.start;
                    first_left = (end < extent.end).then_some(end);
                }
            }
        })
        .await;
        tree.pause().await;
    }
    mutant!(flattens_no_pages => batch.pages.clear());

    let originals = Originals::of(tree, valid_pieces(tree, &extents).await).await;
    batch.copies = copy(tree, mark, &Haste::Hasty.into(), &originals).await;
    (batch.copies.extents).sort_unstable_by_key(|extent| extent.start);
    if batch.copies.unread.is_empty() || mutant!(flattens_past_unread) {
        let walked = (!walk.is_finished()).then(|| walk.position());
        batch.end = first_left.or(walked).unwrap_or(Ancestry::FLAT);
    }
    batch
}

/// A pointer that a lying ancestor has left invalid needs no copy, since it stays invalid without them.
async fn valid_pieces(tree: &Tree, extents: &[Extent]) -> Vec<Extent> {
    let segment_of = |extent: &Extent| extent.source().expect("only data is inherited").0;
    let lines = tree.lines(extents.iter().map(segment_of)).await;
    let pieces = extents.iter().filter_map(|extent| {
        let line = lines.get(&segment_of(extent))?;
        let pieces = extent.by_part(line.shape);
        Some(pieces.filter_map(|(part, piece)| line.live.contains(part).then_some(piece)))
    });
    pieces.flatten().collect()
}
