//! Long writes take turns on full disks.
//!
//! **Problem.** A full member may have room for only one long write of a volume, and a Prepare cannot
//! be taken back. Two that are sent at once can each take that room at some members, before the
//! client has heard any refusal. Neither then gets m+f tags, and their holder has itself fenced.
//!
//! **Rule.** While more than f members of its group are full, a long write sends nothing until the
//! older long writes of its volume have their tags, or have failed. It does not wait for one that is
//! held up by anything but a lack of room.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use stonework_map::VolumeId;
use stonework_mutant::mutant;

use super::context::{CallContext, TaskId};
use crate::{Run, Time};

const MIN_LONG_WRITE_BYTES: usize = Run::MAX_BYTES / 4;

/// A write that waits for room, or for its turn, retransmits more often than this.
pub(super) const PLACE_LAPSES_AFTER: Duration = Duration::from_secs(2);

/// The long writes that take turns, each with the time at which it last kept its place.
pub(super) type Line = BTreeMap<(VolumeId, TaskId), Time>;

/// Whether a write of data to this run has to wait for its turn. Liars alone are too few for that.
pub(super) fn takes_turns(context: &mut CallContext, run: Run) -> bool {
    let is_long = usize::from(run.count) * context.volume.block_len() >= MIN_LONG_WRITE_BYTES;
    if !is_long || !context.shared.has_met_full_server || context.grant.is_steward {
        return false;
    }
    let everyone = context.everyone();
    let full = everyone.iter().filter(|&it| context.peer(it).is_full);
    full.count() > context.code().faults() && !mutant!(long_writes_go_together)
}

/// Joins the line or stays in it, and returns whether no older write is there.
pub(super) fn keep_place(context: &mut CallContext) -> bool {
    let (volume, now) = (context.volume.id, context.clock.now);
    let line = &mut context.shared.long_writes;
    line.retain(|_, kept_at| now <= *kept_at + PLACE_LAPSES_AFTER);
    line.insert((volume, context.task), now);
    let mut older = line.range((volume, 0)..(volume, context.task));
    older.next().is_none()
}

/// Leaves the line, and wakes the write that is then first.
pub(super) fn leave(context: &mut CallContext) {
    let volume = context.volume.id;
    let line = &mut context.shared.long_writes;
    line.remove(&(volume, context.task));
    if let Some((&(_, first), _)) = line.range((volume, 0)..=(volume, TaskId::MAX)).next() {
        let timer = Reverse((context.clock.now, first));
        context.shared.timers.push(timer);
    }
}
