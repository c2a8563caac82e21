//! Looking up lines.

use stonework_map::{CatalogRoot, Digest, Line, SegmentId};
use stonework_task::Unavailable;

use crate::Nodes;
use crate::node::Item;

/// The segment's line in the catalog with this root.
pub async fn find(
    nodes: &impl Nodes,
    root: CatalogRoot,
    segment: SegmentId,
) -> Result<Option<Line>, Unavailable> {
    if root == CatalogRoot::default() {
        return Ok(None);
    }
    let mut name = root.node;
    loop {
        let node = nodes.load(name).await?;
        match node.items[..node.rank(segment)].last() {
            Some(Item::Link(link)) => name = link.node,
            Some(Item::Line(line)) if line.segment == segment => return Ok(Some(*line)),
            _ => return Ok(None),
        }
    }
}

/// Whether the node with this name belongs to the catalog with this root, which is not empty.
pub async fn contains(
    nodes: &impl Nodes,
    root: CatalogRoot,
    wanted: Digest,
) -> Result<bool, Unavailable> {
    let first = nodes.load(wanted).await?.items[0].first();
    let mut name = root.node;
    while name != wanted {
        let node = nodes.load(name).await?;
        match node.items[..node.rank(first)].last() {
            Some(Item::Link(link)) => name = link.node,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// The next few lines above `after`, in order. There are none only at the end.
pub async fn lines(
    nodes: &impl Nodes,
    root: CatalogRoot,
    after: Option<SegmentId>,
) -> Result<Vec<Line>, Unavailable> {
    if root == CatalogRoot::default() {
        return Ok(Vec::new());
    }

    // The leaf in which `after` belongs may have nothing above it. The search then goes on in the
    // nearest subtree to the right.
    let (mut name, mut to_the_right) = (root.node, None);
    loop {
        let node = nodes.load(name).await?;
        let rank = after.map_or(0, |after| node.rank(after));
        let mut links = node.links().skip(rank.saturating_sub(1));
        if let Some(link) = links.next() {
            (name, to_the_right) = (link.node, links.next().or(to_the_right));
            continue;
        }

        let lines: Vec<_> = node.items[rank..].iter().filter_map(Item::line).collect();
        match to_the_right.take() {
            Some(link) if lines.is_empty() => name = link.node,
            _ => return Ok(lines),
        }
    }
}
