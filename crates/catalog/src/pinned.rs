//! Counting the parts that pins keep.
//!
//! A segment's parts only die, so the oldest view that has a segment has all that any view has of it. Each
//! view therefore adds to the earlier ones just its parts above the previous view's mark. Links carry
//! counts, so that takes one path through its catalog, whatever the size.

use futures::future::try_join_all;
use stonework_map::{CatalogRoot, GroupId, Mark, Pin, Pinned};
use stonework_task::Unavailable;

use crate::Nodes;
use crate::node::{Item, parts_of};

/// What these pins keep on a group, beside a later commit that has this catalog there.
pub async fn count_pinned(
    nodes: &impl Nodes,
    pins: &[Pin],
    group: GroupId,
    catalog: CatalogRoot,
) -> Result<Pinned, Unavailable> {
    let roots = pins.iter().map(|pin| pin.view.catalog(group));
    let successors = roots.clone().chain([catalog]).skip(1);
    let inherited = (pins.iter().zip(successors))
        .map(|(pin, successor)| parts_through(nodes, successor, pin.view.mark));
    let mut inherited = try_join_all(inherited).await?;

    let live_parts = inherited.pop().unwrap_or(0);
    Ok(Pinned {
        pins: pins.len() as u32,
        parts: roots.map(|root| root.parts).sum::<u64>() - inherited.iter().sum::<u64>(),
        live_parts,
    })
}

/// The live parts of the segments up to this mark.
async fn parts_through(
    nodes: &impl Nodes,
    root: CatalogRoot,
    mark: Mark,
) -> Result<u64, Unavailable> {
    let (mut next, mut parts) = ((root.parts > 0).then_some(root.node), 0);
    while let Some(name) = next.take() {
        let node = nodes.load(name).await?;
        let rank = node.items.partition_point(|item| item.first().mark <= mark);
        parts += match &node.items[..rank] {
            [earlier @ .., Item::Link(last)] => {
                next = Some(last.node);
                parts_of(earlier)
            }
            lines => parts_of(lines),
        };
    }
    Ok(parts)
}
