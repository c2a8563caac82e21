//! A volume's segments on one group, as a Merkle tree that every member keeps.
#![allow(unused_variables)]

use stonework_map::{
    CatalogChange, CatalogRoot, Certificate, GroupId, Line, SegmentId, VotedCatalog,
};
use stonework_task::{Session, Unavailable};

/// The nodes that one thread keeps in memory, for all its volumes. Cheap to clone.
#[derive(Clone)]
pub struct NodeCache {}

impl NodeCache {
    /// A cache that takes at most about this much memory.
    pub fn new(bytes: usize) -> Self {
        unimplemented!()
    }
}

/// A client's way to one volume's catalogs. Cheap to clone.
#[derive(Clone)]
pub struct Catalogs {}

impl Catalogs {
    /// Fetches nodes from the members of the session's groups.
    pub fn new(session: &Session, cache: &NodeCache) -> Self {
        unimplemented!()
    }

    /// The segment's line in the catalog with this root, which is on the segment's group.
    pub async fn find(
        &self,
        root: CatalogRoot,
        segment: SegmentId,
    ) -> Result<Option<Line>, Unavailable> {
        unimplemented!()
    }

    /// The next few lines above `after`, in order. There are none only at the end.
    pub async fn lines(
        &self,
        group: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Result<Vec<Line>, Unavailable> {
        unimplemented!()
    }

    /// Asks the group's members to apply the change, until n − f have voted alike. `certificates` has
    /// one for each addition.
    ///
    /// A member keeps only the first change that it is asked for, until the volume has another commit
    /// or generation. So the caller may repeat a change, but never replace it.
    pub async fn amend(
        &self,
        change: &CatalogChange,
        certificates: &[Certificate],
    ) -> VotedCatalog {
        unimplemented!()
    }
}
