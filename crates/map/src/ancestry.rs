//! What a clone inherits.
//!
//! A clone begins with the index of a snapshot, which points into the segments of the snapshot's volume
//! and of that volume's own ancestors. A pointer does not name its volume. But a clone's generations
//! begin above its snapshot's, so a segment's mark tells whose it is.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_mutant::mutant;

use crate::{CatalogRoot, GroupId, Mark, Pin, PinId, Volume, VolumeId};

/// Where a volume comes from. The default is that of a volume that is no clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ancestry {
    /// The oldest first. The list never changes, and counts only while some view
    /// [inherits](crate::View::inherits).
    pub ancestors: Vec<Ancestor>,
    /// Set while the volume's users should copy all that it inherits. The last commit's user says
    /// that no block below this one is inherited any more.
    pub flattened_blocks: Option<u64>,
}

impl Ancestry {
    /// A volume with so many ancestors is flattened before it gets a snapshot, so no clone of that has more.
    pub const MAX_DEPTH: usize = 16;

    /// The [`flattened_blocks`](crate::Commit::flattened_blocks) of a commit that inherits nothing.
    pub const FLAT: u64 = u64::MAX;
}

/// A pinned commit of another volume. Inherited pointers are judged by its catalogs, so nothing that the
/// other volume does later can change what a clone reads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ancestor {
    /// The other volume.
    pub volume: VolumeId,
    /// Its pin, which the manager keeps for as long as any volume inherits from it.
    pub pin: PinId,
    /// The pinned commit's mark.
    pub mark: Mark,
    /// The pinned commit's catalogs.
    pub catalogs: Vec<(GroupId, CatalogRoot)>,
}

impl Ancestor {
    /// The catalog on one group, unless it is empty.
    pub fn catalog(&self, group: GroupId) -> Option<CatalogRoot> {
        let found = self.catalogs.iter().find(|(id, _)| *id == group);
        found.map(|&(_, root)| root)
    }
}

impl Volume {
    /// The commits from which the last commit or a pinned one inherits, the oldest first.
    pub fn ancestors(&self) -> &[Ancestor] {
        let ancestors = &self.ancestry.ancestors;
        match !ancestors.is_empty() && self.views().any(|view| view.inherits) {
            true => ancestors,
            false => &[],
        }
    }

    /// The ancestor to which the segments with this mark belong, unless they are the volume's own.
    pub fn ancestor_at(&self, mark: Mark) -> Option<&Ancestor> {
        self.ancestors().iter().find(|it| mark <= it.mark)
    }

    /// The groups that store what the volume inherits. One may come up several times.
    pub fn inherited_groups(&self) -> impl Iterator<Item = GroupId> {
        let catalogs = self.ancestors().iter().flat_map(|it| &it.catalogs);
        catalogs.map(|&(group, _)| group)
    }

    /// The parts of the inherited catalogs, whether or not the volume still points into them.
    pub fn inherited_parts(&self) -> u64 {
        let catalogs = self.ancestors().iter().flat_map(|it| &it.catalogs);
        catalogs.map(|(_, root)| root.parts).sum()
    }

    /// Every group from which the volume is read, once: those of its shares, and then its ancestors'.
    pub fn groups(&self) -> Vec<GroupId> {
        let mut groups = Vec::from_iter(self.shares.iter().map(|share| share.group));
        for group in self.inherited_groups() {
            if !groups.contains(&group) {
                groups.push(group);
            }
        }
        groups
    }

    /// Whether the volume is deleted, but for pins that clones may inherit.
    pub fn is_remnant(&self) -> bool {
        self.name.is_empty() && !self.is_deleted
    }

    /// Whether a rollback has gone back to this pin past another. The pin must then stay, since the oldest
    /// view that can have a segment must have all that any view has of it.
    pub fn is_fork(&self, pin: &Pin) -> bool {
        let skipped = pin.view.commit + 1..pin.restored_at;
        self.pins.iter().any(|it| skipped.contains(&it.view.commit)) && !mutant!(drops_forks)
    }

    /// Whether the volume's users should copy all that it inherits.
    pub fn is_flattening(&self) -> bool {
        self.ancestry.flattened_blocks.is_some()
    }
}
