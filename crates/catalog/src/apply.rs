//! Applying a commit's change to a catalog.
//!
//! The members of a group vote on the hash of the result. So where nodes are split and merged is part
//! of the protocol, and a release that changes it cannot commit beside an older one.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use stonework_map::{CatalogChange, CatalogRoot, Digest, Line, Parts, SegmentId};
use stonework_task::Unavailable;

use crate::node::{Item, MAX_ITEMS};
use crate::{Node, Nodes};

/// A node that would have fewer items takes in a sibling's.
const MIN_ITEMS: usize = MAX_ITEMS / 4;

/// A source of nodes that also takes new ones.
pub trait NodeStore: Nodes {
    /// Keeps a node, and returns its name. Children are saved before their parents.
    fn save(&self, node: Node) -> impl Future<Output = Digest>;
}

/// Why a change has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotApplied {
    /// A node of the base could not be loaded.
    Unavailable,
    /// The change adds a segment twice, or one that the base has.
    Duplicate,
}

impl From<Unavailable> for NotApplied {
    fn from(_: Unavailable) -> Self {
        Self::Unavailable
    }
}

/// Saves the catalog that a change makes of `base`, and leaves `base` as it is. It rewrites only the
/// paths to the segments that the change names.
///
/// A line goes with its last live part. Dropping a part that is not live does nothing.
pub async fn apply(
    store: &impl NodeStore,
    base: CatalogRoot,
    change: &CatalogChange,
) -> Result<CatalogRoot, NotApplied> {
    let edits = edits_of(change)?;
    if edits.is_empty() {
        return Ok(base);
    }

    let mut writer = Writer {
        store,
        parts: base.parts,
    };
    let (mut level, mut items) = if base == CatalogRoot::default() {
        (0, writer.edit_lines(&[], &edits)?)
    } else {
        let top = store.load(base.node).await?;
        (top.level, writer.edit(&top, &edits).await?)
    };

    // A top node with one child is left out, and one with too many items gets a parent.
    while let [Item::Link(only)] = items[..] {
        (level, items) = (only.level, store.load(only.node).await?.items.clone());
    }
    loop {
        match writer.save(level, &items).await[..] {
            [] => {
                assert_eq!(writer.parts, 0);
                return Ok(CatalogRoot::default());
            }
            [Item::Link(top)] => {
                return Ok(CatalogRoot {
                    node: top.node,
                    parts: writer.parts,
                });
            }
            ref links => (level, items) = (level + 1, links.to_vec()),
        }
    }
}

/// What a change does to one segment.
#[derive(Default)]
struct Edit {
    segment: SegmentId,
    added: Option<Line>,
    dropped: Parts,
}

/// One edit for each segment that the change names, in order.
fn edits_of(change: &CatalogChange) -> Result<Vec<Edit>, NotApplied> {
    let mut edits: BTreeMap<SegmentId, Edit> = BTreeMap::new();
    for line in &change.adds {
        let edit = edits.entry(line.segment).or_default();
        if edit.added.replace(*line).is_some() {
            return Err(NotApplied::Duplicate);
        }
    }
    for &(segment, parts) in &change.drops {
        let edit = edits.entry(segment).or_default();
        edit.dropped = edit.dropped.union(parts);
    }
    let edits = edits.into_iter();
    Ok(edits
        .map(|(segment, edit)| Edit { segment, ..edit })
        .collect())
}

struct Writer<'a, S> {
    store: &'a S,
    /// The live parts of the catalog, with the edits so far.
    parts: u64,
}

impl<S: NodeStore> Writer<'_, S> {
    /// What becomes of a node's items. There may be any number of them.
    async fn edit(&mut self, node: &Node, edits: &[Edit]) -> Result<Vec<Item>, NotApplied> {
        if node.level == 0 {
            self.edit_lines(&node.items, edits)
        } else {
            Box::pin(self.edit_links(node, edits)).await
        }
    }

    fn edit_lines(&mut self, old: &[Item], edits: &[Edit]) -> Result<Vec<Item>, NotApplied> {
        let mut old = old.iter().copied().peekable();
        let mut new = Vec::new();
        for edit in edits {
            new.extend(std::iter::from_fn(|| {
                old.next_if(|item| item.first() < edit.segment)
            }));
            let present = old.next_if(|item| item.first() == edit.segment);
            let line = match (present.and_then(|item| item.line()), edit.added) {
                (Some(_), Some(_)) => return Err(NotApplied::Duplicate),
                (None, None) => continue,
                (Some(line), None) => line,
                (None, Some(line)) => {
                    self.parts += line.live.len() as u64;
                    line
                }
            };

            let live = line.live.without(edit.dropped);
            self.parts -= (line.live.len() - live.len()) as u64;
            if !live.is_empty() {
                new.push(Item::Line(Line { live, ..line }));
            }
        }
        new.extend(old);
        Ok(new)
    }

    async fn edit_links(&mut self, node: &Node, edits: &[Edit]) -> Result<Vec<Item>, NotApplied> {
        let (store, level) = (self.store, node.level - 1);
        let index_of = |edit: &Edit| node.rank(edit.segment).saturating_sub(1);
        let links: Vec<_> = node.links().collect();
        let loads = edits
            .chunk_by(|a, b| index_of(a) == index_of(b))
            .map(async |edits| {
                let index = index_of(&edits[0]);
                Ok::<_, Unavailable>((index, store.load(links[index].node).await?, edits))
            });
        let mut edited = try_join_all(loads).await?.into_iter().peekable();

        // The items of neighbouring children that change form one run, which is cut anew.
        let (mut new, mut run) = (Vec::new(), Vec::new());
        let is_short = |run: &[Item]| (1..MIN_ITEMS).contains(&run.len());
        for (index, link) in links.iter().enumerate() {
            if let Some((_, child, edits)) = edited.next_if(|edited| edited.0 == index) {
                run.extend(self.edit(&child, edits).await?);
            } else if is_short(&run) {
                run.extend(&store.load(link.node).await?.items);
            } else {
                new.extend(self.save(level, &std::mem::take(&mut run)).await);
                new.push(Item::Link(*link));
            }
        }
        if is_short(&run)
            && let Some(Item::Link(link)) = new.pop()
        {
            run.splice(..0, store.load(link.node).await?.items.iter().copied());
        }
        new.extend(self.save(level, &run).await);
        Ok(new)
    }

    /// Spreads the items evenly over the fewest nodes, and returns the links to those.
    async fn save(&self, level: u8, mut items: &[Item]) -> Vec<Item> {
        let mut links = Vec::new();
        for nodes_left in (1..=items.len().div_ceil(MAX_ITEMS)).rev() {
            let (taken, rest) = items.split_at(items.len().div_ceil(nodes_left));
            items = rest;
            let node = Node {
                level,
                items: taken.to_vec(),
            };
            let mut link = node.link(Digest::default());
            link.node = self.store.save(node).await;
            links.push(Item::Link(link));
        }
        links
    }
}
