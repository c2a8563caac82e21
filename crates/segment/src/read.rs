//! Turning what the servers send into blocks, or into a column to store.

use bytes::Bytes;
use futures::future::try_join_all;
use smallvec::SmallVec;
use stonework_map::{BLOCK_BYTES, MAX_PART_ROWS};
use stonework_mutant::mutant;
use stonework_seal::{CheckedLeaves, Leaf, Offer, Part, PartImage, RecoveredPart, Unusable};
use stonework_task::Unavailable;

use crate::gather::{Gather, Goal, Grid, Reader, Served};

/// The bytes of a read.
pub struct Blocks {
    /// One item for each block that was asked for, in order.
    pub data: Vec<Bytes>,
    /// The round trips that the slowest block took.
    pub rounds: u32,
}

/// Reads the parts side by side.
pub(crate) async fn blocks(reader: &Reader<'_>, blocks: &[u16]) -> Result<Blocks, Unavailable> {
    let locate = |&block: &u16| reader.line.shape.locate(block.into());
    let leaves: Option<SmallVec<[Leaf; 4]>> = blocks.iter().map(locate).collect();
    let leaves = leaves.expect("the blocks lie within the shape");

    let parts = leaves.chunk_by(|left, right| left.part == right.part);
    if parts.clone().count() == 1 {
        return within_part(reader, &leaves).await;
    }
    let parts = try_join_all(parts.map(|leaves| within_part(reader, leaves))).await?;
    Ok(Blocks {
        rounds: parts.iter().map(|part| part.rounds).max().unwrap_or(0),
        data: parts.into_iter().flat_map(|part| part.data).collect(),
    })
}

async fn within_part(reader: &Reader<'_>, leaves: &[Leaf]) -> Result<Blocks, Unavailable> {
    let part = reader.part(leaves[0].part);
    let mut wanted = Grid::default();
    for leaf in leaves {
        wanted[usize::from(leaf.column)].insert(leaf.row);
    }

    let mut gather = Gather::start(reader, part, Goal::Leaves(wanted));
    let mut checked = SmallVec::<[_; 1]>::new();
    while let Ok(served) = gather.next().await {
        let Served { column, rows, .. } = served;
        match part.check_leaves(column, rows, &served.proof, served.leaves.clone()) {
            Ok(consistent) => {
                checked.push(consistent);
                gather.accept(&served);
            }
            Err(why) => gather.reject(&served, why),
        }
        if gather.is_done() {
            return Ok(Blocks {
                rounds: gather.finish(&served),
                data: assemble(part, leaves, &checked),
            });
        }
    }
    if !gather.has_met_substitute() {
        return Err(Unavailable);
    }

    // Substitutes are needed to reach m columns, and can be checked only as whole columns.
    let rounds = gather.rounds() + 1;
    drop(gather);
    let pick = |whole: RecoveredPart| {
        let pick = |leaf: &Leaf| block_of(&whole.leaves(leaf.column), leaf.row);
        leaves.iter().map(pick).collect()
    };
    let data = Box::pin(from_images(reader, part, Goal::Part, |_| None, pick)).await?;
    Ok(Blocks { data, rounds })
}

/// The wanted leaves, each as it came or else decoded.
fn assemble(part: Part, leaves: &[Leaf], checked: &[CheckedLeaves]) -> Vec<Bytes> {
    let mut decoded: [Option<Bytes>; MAX_PART_ROWS] = Default::default();
    let block = |&Leaf { column, row, .. }: &Leaf| {
        let direct = checked.iter().find_map(|leaves| leaves.leaf(column, row));
        direct.unwrap_or_else(|| {
            let decode = || part.decode(row, checked).expect("m columns have the row");
            block_of(decoded[usize::from(row)].get_or_insert_with(decode), column)
        })
    };
    leaves.iter().map(block).collect()
}

/// What the member of this column must store of a part.
pub(crate) async fn image(
    reader: &Reader<'_>,
    part: u8,
    column: u8,
) -> Result<PartImage, Unavailable> {
    let part = reader.part(part);
    assert!(part.rows() > 0 && usize::from(column) < part.shape.code().width());

    let copy = |offer: &Offer| Some((offer.image_of(column)?.clone(), false));
    let make = |whole: RecoveredPart| whole.image(column);
    let (image, is_substitute) = from_images(reader, part, Goal::Image(column), copy, make).await?;
    if mutant!(no_substitute) && is_substitute {
        return Err(Unavailable);
    }
    Ok(image)
}

/// Gathers stored images until one of them gives the result, or all together give the whole part.
async fn from_images<T>(
    reader: &Reader<'_>,
    part: Part,
    goal: Goal,
    from_one: impl Fn(&Offer) -> Option<T>,
    from_whole: impl Fn(RecoveredPart) -> T,
) -> Result<T, Unavailable> {
    let mut gather = Gather::start(reader, part, goal);
    let mut offers = Vec::new();
    loop {
        let served = gather.next().await?;
        let image = PartImage {
            proof: served.proof.clone(),
            leaves: served.leaves.clone(),
        };
        let offer = match part.check_image(served.column, image) {
            Ok(offer) => offer,
            Err(why) => {
                gather.reject(&served, why);
                continue;
            }
        };
        match offer.is_substitute() {
            true => gather.reject(&served, Unusable::Substitute),
            false => gather.accept(&served),
        }

        let result = from_one(&offer);
        offers.push(offer);
        if let Some(result) = result.or_else(|| part.recover(&offers).map(&from_whole)) {
            gather.finish(&served);
            return Ok(result);
        }
    }
}

/// A slice would keep all the blocks in memory until the guest has taken its reply.
fn block_of(blocks: &[u8], index: u8) -> Bytes {
    let start = usize::from(index) * BLOCK_BYTES;
    Bytes::copy_from_slice(&blocks[start..start + BLOCK_BYTES])
}
