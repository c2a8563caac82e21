//! What members have told this client, kept so that a later read can contradict it.
//!
//! **Problem.** A member that a read outvotes may be a liar. But a correct member misses writes when
//! it is full, congested or cut off, and whole writes may overtake a read that is delayed. So being
//! outvoted is no evidence of a lie, however often it happens.
//!
//! **Rule.** A member is accused only by a read that began *after* the member had spoken, since no
//! delay can then explain the contradiction.
//!
//! - It *forgot* if it had acknowledged a Commit, and now reports a lower version.
//! - It *invented* a version if it had reported that version as committed, and m members now report
//!   a lower one and hold nothing higher. A version is committed only once m+f members hold it, and
//!   any m of the members include a correct one of those.
//!
//! Only recent statements are kept. That may spare a liar, and never accuses a correct member.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use stonework_map::{BlockId, Epoch, Position, ServerId};

use super::reports::Vote;
use crate::{Positions, Rank, Run, RunVersion, SecretHash, Time, Version};

/// Each table has at most this many entries. A new entry replaces the one in its slot.
const SLOTS: u64 = 4096;

/// The members that have acknowledged one write in one epoch.
struct Acknowledgements {
    run: Run,
    rank: Rank,
    epoch: Epoch,
    members: Positions,
    last_at: Time,
}

/// A server's report of a committed version, of which m other members showed no trace.
struct Claim {
    block: BlockId,
    version: Version,
    server: ServerId,
    heard_at: Time,
}

#[derive(Default)]
pub(super) struct Testimony {
    /// By the slot of the write's secret hash.
    acknowledgements: FxHashMap<u64, Acknowledgements>,
    /// By the slot of the block.
    claims: FxHashMap<u64, Claim>,
}

impl Testimony {
    /// Notes all the `members` that have so far acknowledged a write.
    pub fn note_acknowledgements(
        &mut self,
        version: &RunVersion,
        epoch: Epoch,
        members: Positions,
        now: Time,
    ) {
        let acknowledgements = Acknowledgements {
            run: version.run(),
            rank: version.rank,
            epoch,
            members,
            last_at: now,
        };
        self.acknowledgements
            .insert(slot_of_write(version.secret_hash), acknowledgements);
    }

    /// Whether `member` had acknowledged this rank of the block before `time`.
    pub fn had_acknowledged(
        &self,
        (member, epoch): (Position, Epoch),
        block: BlockId,
        version: &Version,
        time: Time,
    ) -> bool {
        let write = self
            .acknowledgements
            .get(&slot_of_write(version.secret_hash));
        write.is_some_and(|write| {
            (write.rank, write.epoch, write.run.extent()) == (version.rank, epoch, block.extent)
                && write.run.indices().contains(&block.index)
                && write.members.contains(member)
                && write.last_at < time
        })
    }

    pub fn note_claim(&mut self, server: ServerId, block: BlockId, version: Version, now: Time) {
        let claim = Claim {
            block,
            version,
            server,
            heard_at: now,
        };
        self.claims.insert(slot_of_block(block), claim);
    }

    /// Settles the claim about a block with the vote of a read that `began` later. Returns the
    /// server whose claim that refutes.
    pub fn refute_claim(&mut self, block: BlockId, vote: &Vote, began: Time) -> Option<ServerId> {
        let slot = slot_of_block(block);
        self.claims
            .get(&slot)
            .filter(|claim| claim.block == block && claim.heard_at < began)?;
        let claim = self.claims.remove(&slot)?;
        (vote.committed.version < claim.version && !vote.has_pending).then_some(claim.server)
    }
}

fn slot_of_write(secret_hash: SecretHash) -> u64 {
    FxBuildHasher.hash_one(secret_hash) % SLOTS
}

fn slot_of_block(block: BlockId) -> u64 {
    FxBuildHasher.hash_one(block) % SLOTS
}
