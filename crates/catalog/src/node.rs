//! The nodes of a catalog, and their bytes.

use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Digest, Line, SegmentId};
use stonework_task::Unavailable;

/// The most items in a node, which then has about 2.5 KiB. A commit drops parts all over a catalog,
/// and rewrites a node for each, so nodes are small.
pub(crate) const MAX_ITEMS: usize = 32;

/// A leaf has lines, and a branch has links to nodes of the next lower level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Node {
    /// Leaves have level 0.
    pub(crate) level: u8,
    /// At least one, in ascending order.
    pub(crate) items: Vec<Item>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Line(Line),
    Link(Link),
}

/// A branch's reference to one of its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The lowest segment under the child.
    pub first: SegmentId,
    /// The child's level, which is 0 for a leaf.
    pub level: u8,
    /// The child's name.
    pub node: Digest,
    /// The live parts under the child.
    pub parts: u64,
}

/// Where the nodes of one group's catalogs come from.
pub trait Nodes {
    /// The node that has this name.
    fn load(&self, name: Digest) -> impl Future<Output = Result<Rc<Node>, Unavailable>>;
}

impl Item {
    pub fn first(&self) -> SegmentId {
        match self {
            Self::Line(line) => line.segment,
            Self::Link(link) => link.first,
        }
    }

    pub fn line(&self) -> Option<Line> {
        match self {
            Self::Line(line) => Some(*line),
            Self::Link(_) => None,
        }
    }

    pub fn link(&self) -> Option<Link> {
        match self {
            Self::Line(_) => None,
            Self::Link(link) => Some(*link),
        }
    }
}

/// The live parts under these items.
pub(crate) fn parts_of(items: &[Item]) -> u64 {
    let parts = items.iter().map(|item| match item {
        Item::Line(line) => line.live.len() as u64,
        Item::Link(link) => link.parts,
    });
    parts.sum()
}

impl Node {
    /// No node is longer.
    pub const MAX_BYTES: usize = 4096;

    /// The name of the node that has these bytes.
    pub fn name_of(bytes: &[u8]) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"stonework 1 catalog node\0").update(bytes);
        Digest(hasher.finalize().into())
    }

    /// The node's bytes.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }

    /// Parses any bytes at all.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        if bytes.len() > Self::MAX_BYTES {
            return None;
        }
        let (level, items): (u8, Vec<Item>) = borsh::from_slice(bytes).ok()?;
        let fits = |item: &Item| item.link().map(|link| link.level) == level.checked_sub(1);
        let is_well_formed = (1..=MAX_ITEMS).contains(&items.len())
            && items.iter().all(fits)
            && items.is_sorted_by(|a, b| a.first() < b.first());
        is_well_formed.then_some(Self { level, items })
    }

    /// The node with this name, if these are its bytes.
    pub fn check(name: Digest, bytes: &[u8]) -> Option<Self> {
        Self::parse(bytes).filter(|_| Self::name_of(bytes) == name)
    }

    /// The children, of which a leaf has none.
    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.items.iter().filter_map(Item::link)
    }

    /// A link to this node, which has this name.
    pub(crate) fn link(&self, name: Digest) -> Link {
        Link {
            first: self.items[0].first(),
            level: self.level,
            node: name,
            parts: parts_of(&self.items),
        }
    }

    /// The number of items that begin at or below the segment.
    pub(crate) fn rank(&self, segment: SegmentId) -> usize {
        self.items.partition_point(|item| item.first() <= segment)
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.items.capacity() * size_of::<Item>()
    }
}
