//! Whose word is enough to catch up on.
//!
//! **The problem.** A member is caught up when m peers are at or below its version, because the 2f
//! that may have missed a write and f liars are fewer than m. A peer answers before it has caught up
//! itself, or nobody could after a power cut. If its disk is old, that is one fault too many, and
//! reads should stall. But at 4+2 it makes up the m peers of a member that joins in a move, and then
//! catches up from that member in turn. A read would return an older value.
//!
//! **The rule.** Where 3f+1 servers are m, such a joining member needs m peers that have caught up
//! themselves, or else m+1 witnesses. The source that it replaces may be one of those. At every code,
//! a source that stands in counts as a peer that has caught up (see `stand_in`).
//!
//! Any m peers will also do if they are *quiet*: they have nothing higher pending either. A complete
//! version has had m+f tags, and the f that gave none and f+1 faults are fewer than m.
//!
//! A source that was still joining when it was replaced has what it has acknowledged itself, and may
//! lack all that is older. So it is a witness only together with the source before it, and so on
//! back to one that had joined. Such a *line* of sources counts as one witness.
//!
//! **Old answers.** A member may wait long for its last witness, and servers that lied at different
//! times must not add up meanwhile. So a peer's notice withdraws its page and its listings. A source
//! sends no notice, so it stands in only beside peers that have said nothing new since it answered.
//! A liar's news thus costs only its own part in that quorum.
//!
//! **The invariant.** With at most f+1 liars and old disks, of which at most f lie, one of the
//! witnesses has each complete version or a higher one, and lists it as committed or pending.

use stonework_map::{Position, ServerId};
use stonework_mutant::mutant;

use super::catch_up::CatchUp;
use super::membership::Membership;
use crate::Positions;

/// The rule for one member. In its sets of positions, the member's own stands for its line of
/// sources.
#[derive(Clone, Copy)]
pub(super) struct Witnesses {
    quorum: usize,
    position: Position,
    /// The member is joining, and replaces a source.
    pub has_source: bool,
    /// It has one, and m peers are not always enough.
    is_exposed: bool,
    /// The only source of the position, which may stand in for a peer. It does so also in the
    /// resyncs that are left when the member has finished joining.
    predecessor: Option<ServerId>,
    /// The peers that have said something new since that source last answered.
    pub after_source: Positions,
}

impl Witnesses {
    pub fn new(membership: &Membership, catch_up: &CatchUp) -> Self {
        let code = membership.code();
        let quorum = code.decision_quorum();
        let has_source = catch_up.is_joining() && sources_of(membership).next().is_some();
        Self {
            quorum: quorum - usize::from(mutant!(catches_up_from_too_few)),
            position: membership.position,
            has_source,
            is_exposed: has_source
                && 3 * code.faults() + 1 >= quorum
                && !mutant!(joiner_believes_old_disks),
            predecessor: membership.predecessor(),
            after_source: Positions::default(),
        }
    }

    /// The position that stands for the line of sources, if that counts at all.
    pub fn position_of_line(&self) -> Option<Position> {
        (self.has_source || self.predecessor.is_some()).then_some(self.position)
    }

    /// Whether the word of these `servers` is enough, given that some have `caught_up` themselves,
    /// and that some are `quiet`.
    pub fn are_enough(&self, servers: Positions, caught_up: Positions, quiet: Positions) -> bool {
        let source = Positions::only(self.position);
        let caught_up = servers & caught_up;
        let are_caught_up = (caught_up - source).len() >= self.quorum
            || self.predecessor.is_some() && (caught_up - self.after_source).len() >= self.quorum;
        let are_quiet =
            ((servers & quiet) - source).len() >= self.quorum && !mutant!(quiet_peers_are_too_few);
        let are_many = if self.is_exposed {
            servers.len() > self.quorum
        } else {
            (servers - source).len() >= self.quorum
        };
        are_many || are_quiet || are_caught_up
    }
}

/// The sources that have had the member's position, from the latest.
pub(super) fn sources_of(membership: &Membership) -> impl Iterator<Item = ServerId> {
    let sources = membership.group.sources.iter().rev();
    sources
        .filter(|shard| shard.position == membership.position)
        .map(|shard| shard.endpoint.server)
}

/// The line of sources, or none if one of them has yet to say whether it `had_joined`.
pub(super) fn line_of_sources(
    membership: &Membership,
    had_joined: impl Fn(ServerId) -> Option<bool>,
) -> Vec<ServerId> {
    let mut line = Vec::new();
    for source in sources_of(membership) {
        line.push(source);
        match had_joined(source) {
            Some(true) => return line,
            // A full record may have lost the source before this one.
            Some(false) if !membership.group.is_full() && !mutant!(no_line_of_sources) => {
                mutant!(line_omits_joiners => line.clear());
            }
            None if mutant!(line_omits_joiners) => line.clear(),
            _ => break,
        }
    }
    Vec::new()
}
