//! What a member keeps in place of the placeholders for which it has no room.
//!
//! **The problem.** A placeholder needs room on the disk and in the volume's budget. A member that
//! went without would be one more that has missed a dead sharer's write, and a later write could
//! fall below that one. A member that stayed behind instead would stop the trims and the moves that
//! bring room.
//!
//! **The rule.** The member keeps the highest such rank of each volume in its metadata, for which
//! there is always room. This *inherited rank* counts as a placeholder in every block of the volume,
//! for every client but the holder, and for peers that catch up.
//! Those in turn inherit the highest rank that
//! f+1 servers have inherited. In a later generation a close has come first, and the rank counts only
//! while the member's position has a source, as a sign of an older write that may be half committed.
//!
//! **The invariant.** A correct member's inherited rank never falls, and a correct member has had a
//! version of at least that rank.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use stonework_map::{Code, Volume, VolumeId};
use stonework_mutant::mutant;

use super::metadata::{self, Key};
use crate::Rank;
use crate::storage::Storage;

/// The highest rank that f+1 of the servers have reached, and so a correct one.
pub(super) fn reached_by_one_correct(ranks: impl Iterator<Item = Rank>, code: Code) -> Rank {
    let mut ranks: SmallVec<[Rank; 16]> = ranks.collect();
    ranks.sort_unstable();
    let liars = code.faults();
    mutant!(one_peer_makes_a_placeholder => let liars = 0);
    ranks.into_iter().nth_back(liars).unwrap_or_default()
}

pub(super) struct InheritedRanks(BTreeMap<VolumeId, Rank>);

impl InheritedRanks {
    pub fn new(saved: BTreeMap<VolumeId, Rank>) -> Self {
        mutant!(inherited_ranks_are_forgotten => return Self(BTreeMap::new()));
        Self(saved)
    }

    /// The volume's inherited rank, of whatever generation, or else the lowest rank.
    pub fn get(&self, volume: VolumeId) -> Rank {
        self.0.get(&volume).copied().unwrap_or_default()
    }

    /// The volume's inherited rank, unless its generation has ended.
    pub fn in_force(&self, volume: &Volume) -> Option<Rank> {
        let rank = self.0.get(&volume.id).copied();
        rank.filter(|rank| rank.generation == volume.generation)
    }

    /// Raises the volume's inherited rank to `rank`, if that is higher.
    pub fn raise(&mut self, storage: &mut impl Storage, volume: VolumeId, rank: Rank) {
        if rank > self.get(volume) && !mutant!(no_inherited_ranks) {
            self.0.insert(volume, rank);
            metadata::set(storage, &Key::Inherited(volume), &rank);
        }
    }
}
