//! What a clone's host may read of its ancestors.
//!
//! The host shows only the clone's record, which has the hashes of the catalogs that the clone inherits.
//! An ancestor may belong to somebody else, who has since written other things. So the member serves a
//! part only if it is live in one of those catalogs, and a node only if it is one of theirs.

use std::rc::Rc;

use stonework_catalog::{contains, find};
use stonework_map::{CatalogRoot, Digest, SegmentId};
use stonework_mutant::mutant;
use stonework_wire::Refusal;

use crate::catalogs::Catalogs;

/// One catalog that a clone inherits, in the member's copy of the ancestor's nodes.
pub struct Inheritance {
    pub catalogs: Rc<Catalogs>,
    pub root: CatalogRoot,
}

impl Inheritance {
    pub async fn require_part(&self, segment: SegmentId, part: u8) -> Result<(), Refusal> {
        let line = find(&*self.catalogs, self.root, segment).await;
        let line = line.map_err(|_| Refusal::Missing)?;
        require(line.is_some_and(|line| line.live.iter().any(|live| live == part)))
    }

    pub async fn require_node(&self, name: Digest) -> Result<(), Refusal> {
        let found = contains(&*self.catalogs, self.root, name).await;
        require(found.map_err(|_| Refusal::Missing)?)
    }
}

fn require(is_inherited: bool) -> Result<(), Refusal> {
    match is_inherited || mutant!(serves_whole_ancestor) {
        true => Ok(()),
        false => Err(Refusal::Unauthorized),
    }
}
