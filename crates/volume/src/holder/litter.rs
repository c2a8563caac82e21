//! Freeing a deposed holder's *litter*: its uncommitted segments that no applied notice names.
//!
//! The close's commit frees those anyway, but that commit may need their room. Freeing them earlier has
//! one danger. A notice that was never acknowledged may count for the next closer although it did not
//! for this one, and its certificate would then vouch for a segment that is gone. So a quorum of the log
//! first drops every entry that this closer has not applied. Only the steward is trusted with either step.

use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::SegmentId;
use stonework_mutant::mutant;
use stonework_wire::{Body, EntryName, Priority};

use crate::committing::commit::Committer;
use crate::writing::buffer::Layer;

/// The log gets so many times the usual patience to drop its entries, before the closer tries a loan.
const DROP_PATIENCES: u32 = 10;

/// What one close has decided about a holder's log.
pub struct Litter {
    unapplied: Vec<EntryName>,
    kept: BTreeSet<SegmentId>,
}

impl Litter {
    /// `layer` has the entries that were applied, and `unapplied` names the others that a member listed.
    pub fn new(unapplied: BTreeSet<EntryName>, layer: &Layer) -> Self {
        Self {
            unapplied: unapplied.into_iter().collect(),
            kept: layer.segments.values().map(|it| it.line.segment).collect(),
        }
    }

    /// Has the litter freed by those members that answer soon.
    pub async fn free(&self, committer: &Committer) {
        let (session, generation) = (committer.session(), committer.generation);
        let (context, patience) = (session.context(), committer.manager.tuning().patience);
        let dropped = stonework_log::drop_entries(session, generation, &self.unapplied);
        if !mutant!(frees_before_dropping)
            && context
                .timeout(DROP_PATIENCES * patience, dropped)
                .await
                .is_none()
        {
            return;
        }

        let (mut round, mut members) = (session.round(Priority::Guest), 0);
        for group in &session.credentials().groups {
            let kept = self.kept.iter().filter(|it| it.group == group.id);
            let body = Body::FreeLitter {
                generation,
                group: group.id,
                kept: kept.copied().collect(),
            };
            for seat in &group.members {
                round.send(seat.endpoint.server, body.clone(), Bytes::new());
                members += 1;
            }
        }
        context.timeout(patience, round.count_done(members)).await;
    }
}
