//! A source that stands in for its successor, so that a move costs the group no vote.
//!
//! **The problem.** A move takes the vote of a healthy member at once, and its successor gets one
//! only when it has heard m peers. If 2f other members stop answering in between, m − 1 are left.
//! The group then serves nothing, although m correct servers are up with all its data.
//!
//! **The rule.** A source that had caught up when it was replaced, and has not restarted since,
//! counts as one of the m servers from which its successor takes its first incarnation and catches
//! up. The other m − 1 must have caught up too. The source does so only for the very next member in
//! its position, and only while that member is in its first incarnation.
//!
//! **Why that is safe.** A complete version was acknowledged by m of n servers, which are the
//! successor's peers and either the source or the successor. A member in its first incarnation has
//! lost nothing, so it has any version that it acknowledged. For any other, the 2f that did not and
//! f liars are fewer than m.
//!
//! **A missed Commit.** If it is the group's only source, and not dormant, it also counts among the
//! 3f+1 whose word makes the successor adopt a version. That holds only for a block that the
//! successor has never reported, so the position is still counted only once.
//!
//! **Unfinished writes.** A close need not hear the source, and counts on its successor to overlook
//! fewer than 2f peers. So the source does not stand in for a block in which it has a higher version
//! pending, unless the successor holds that version too, and knows of no later generation. The
//! successor then lists it to any closer (`Resync::left_at_source`).

use stonework_map::{Epoch, Group, GroupId, Position, PublicKey};
use stonework_mutant::mutant;

use super::rejoin::FIRST_INCARNATION;
use super::replica::GroupReplica;
use crate::{IncarnationNotice, Start};

/// What a source remembers in order to stand in. It is not on disk, since any start may be from an
/// old one.
pub(super) struct StandIn {
    position: Position,
    /// The successor's key, and the epoch in which it took the position.
    successor: (PublicKey, Epoch),
    /// The latest notice that the successor has sent.
    notice: IncarnationNotice,
    /// The members' starts, which the successor must learn as it would from a peer (see `starts`).
    starts: Vec<Start>,
}

impl StandIn {
    /// Returns `None` unless the member that the new record has `replaced` may stand in.
    pub fn new(replaced: &GroupReplica, new: &Group) -> Option<Self> {
        let membership = replaced.membership();
        let position = membership.position;
        let successor = new.members.get(usize::from(position))?;
        let is_next = membership.group.epoch.0.checked_add(1) == Some(successor.since.0);
        let has_caught_up = replaced.catch_up().covers_all() || mutant!(any_source_stands_in);
        (is_next && has_caught_up && !mutant!(no_stand_in)).then(|| Self {
            position,
            successor: (successor.endpoint.key, successor.since),
            notice: IncarnationNotice::default(),
            starts: replaced.rejoin().starts().latest().to_vec(),
        })
    }

    /// Whether a later record still has the same successor.
    pub fn holds_in(&self, group: &Group) -> bool {
        let member = group.members.get(usize::from(self.position));
        member.is_some_and(|member| (member.endpoint.key, member.since) == self.successor)
    }

    /// Forgets the starts of the servers that have been replaced, its own among them.
    pub fn forget_replaced(mut self, group: &Group) -> Self {
        for (member, start) in group.members.iter().zip(&mut self.starts) {
            if member.since >= self.successor.1 {
                *start = Start::default();
            }
        }
        self
    }

    pub fn starts(&self) -> &[Start] {
        &self.starts
    }

    /// Records the notice in a request from the member at `peer`. If the source stands in for that
    /// member, returns the notice that it then has on record.
    pub fn handle_notice(
        &mut self,
        group: GroupId,
        peer: Position,
        notice: IncarnationNotice,
    ) -> Option<IncarnationNotice> {
        if peer != self.position {
            return None;
        }
        if notice.incarnation > self.notice.incarnation
            && notice.is_signed_by(&self.successor.0, group)
        {
            self.notice = notice;
        }
        (self.notice.incarnation <= FIRST_INCARNATION).then_some(self.notice)
    }
}
