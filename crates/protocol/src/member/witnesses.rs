//! Whose word is enough to catch up on.
//!
//! **The problem.** A member is caught up when m peers are at or below its version, because the 2f
//! that may have missed a write and f liars are fewer than m. A peer answers before it has caught up
//! itself, or nobody could after a power cut. If its disk is old, that is one fault too many, and
//! reads should stall. But at 4+2 it makes up the m peers of a member that joins in a move, and then
//! catches up from that member in turn. A read would return an older value.
//!
//! **The rule.** Where 3f+1 servers are m, such a joining member needs m peers that have caught up
//! themselves, or else m+1 witnesses. The source that it replaces may be one of those, unless that
//! source was still joining when it was replaced. At every code, a source that stands in counts as
//! a peer that has caught up (see `stand_in`).
//!
//! **The invariant.** With at most f+1 liars and old disks, of which at most f lie, one of the
//! witnesses has each complete version or a higher one.

use stonework_map::{Position, ServerId};
use stonework_mutant::mutant;

use super::catch_up::CatchUp;
use super::membership::Membership;
use crate::Positions;

/// The rule for one member. In its sets of positions, the member's own stands for its source.
#[derive(Clone, Copy)]
pub(super) struct Witnesses {
    quorum: usize,
    position: Position,
    /// The source that the member replaces, while the member is joining.
    pub source: Option<ServerId>,
    /// It has one, and m peers are not always enough.
    pub is_exposed: bool,
    /// The only source of the position, which may stand in for a peer. It does so also in the
    /// resyncs that are left when the member has finished joining.
    predecessor: Option<ServerId>,
}

impl Witnesses {
    pub fn new(membership: &Membership, catch_up: &CatchUp) -> Self {
        let code = membership.code();
        let quorum = code.decision_quorum();
        let mut sources = membership.group.sources.iter();
        let source =
            sources.rfind(|shard| catch_up.is_joining() && shard.position == membership.position);
        Self {
            quorum: quorum - usize::from(mutant!(catches_up_from_too_few)),
            position: membership.position,
            source: source.map(|shard| shard.endpoint.server),
            is_exposed: source.is_some()
                && 3 * code.faults() + 1 >= quorum
                && !mutant!(joiner_believes_old_disks),
            predecessor: membership.predecessor(),
        }
    }

    /// The position that stands for a server which is no peer, if it is the source.
    pub fn position_of_source(&self, server: ServerId) -> Option<Position> {
        (self.source.or(self.predecessor) == Some(server)).then_some(self.position)
    }

    /// Whether the word of these `servers` is enough, given that some have `caught_up` themselves.
    pub fn are_enough(&self, servers: Positions, caught_up: Positions) -> bool {
        let source = Positions::only(self.position);
        let mut caught_up = servers & caught_up;
        if self.predecessor.is_none() {
            caught_up = caught_up - source;
        }
        let are_many = if self.is_exposed {
            servers.len() > self.quorum
        } else {
            (servers - source).len() >= self.quorum
        };
        are_many || caught_up.len() >= self.quorum
    }
}
