//! Making tags for the other members, and checking the tags that a Commit brings from them.
//!
//! A member must not commit a version that cannot be read back. So a Commit needs tags from m+f
//! members, of which at least m are correct and hold the version durably. A tag counts only in the
//! epoch in which it was given, and only until its giver takes a new incarnation. A liar could name
//! an incarnation that is still to come, so a tag must name a start that is known to have happened.

use std::sync::Arc;

use stonework_mutant::mutant;

use super::context::MemberContext;
use super::membership::Membership;
use super::message::{Rejection, Served};
use super::rejoin::Rejoin;
use crate::storage::Storage;
use crate::tag::{Mac, PairKeys, Subject, Tag};
use crate::wire::Refusal;
use crate::{Misbehaviour, Positions, RunVersion, Start};

/// The keys that this member shares with each member of a group, itself included.
pub(super) struct TagKeys(Vec<Arc<PairKeys>>);

impl TagKeys {
    pub fn new<S: Storage>(context: &mut MemberContext<S>, membership: &Membership) -> Self {
        let members = membership.group.members.iter();
        Self(
            members
                .map(|shard| context.pair_keys(&shard.endpoint.key))
                .collect(),
        )
    }

    /// One MAC of the version for each member.
    pub fn macs<T: FromIterator<Mac>>(
        &self,
        membership: &Membership,
        version: &RunVersion,
        start: Start,
    ) -> T {
        let subject = Subject::new(membership.id(), membership.group.epoch, version);
        self.0
            .iter()
            .map(|keys| keys.give(&subject, start))
            .collect()
    }

    /// Succeeds if a `quorum` of distinct members have given valid tags for the version.
    pub fn check(
        &self,
        membership: &Membership,
        rejoin: &Rejoin,
        version: &RunVersion,
        tags: &[Tag],
        quorum: usize,
    ) -> Served {
        let code = membership.code();
        let subject = Subject::new(membership.id(), membership.group.epoch, version);

        let [mut valid, mut forged, mut outdated] = [Positions::default(); 3];
        for tag in tags.iter().take(code.width()) {
            let keys = self
                .0
                .get(usize::from(tag.from))
                .ok_or(Misbehaviour::Malformed)?;
            let givers = match keys.accepts(&subject, tag) {
                true if rejoin.believes(tag.from, tag.start) => &mut valid,
                true => &mut outdated,
                false => &mut forged,
            };
            givers.insert(tag.from);
            if valid.len() + usize::from(mutant!(small_hold)) >= quorum {
                return Ok(());
            }
        }

        // A client cannot check tags, so up to f forged ones may be the work of lying servers.
        let misbehaviour =
            (forged.len() >= code.one_correct_quorum()).then_some(Misbehaviour::ForgedTags);
        Err(Rejection(
            Refusal::TooFewTags { forged, outdated },
            misbehaviour,
        ))
    }
}
