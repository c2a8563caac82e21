//! How a closer finds the seats that it does not know of.
//!
//! **Problem.** A notice may bear the receipt of a member that has joined its group since the closer's record of
//! that. The closer would take the notice for a liar's, and drop an acknowledged write. The manager may not know
//! of that member either: no log stores a group's record, and a manager on an old database relearns it only
//! from later reports.
//!
//! **Rule.** The closer then asks the manager, and m members of the group. Those that have signed were shown
//! the newer record, and any m members include a correct one of them.

use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::{Certified, Group, Petition};
use stonework_mutant::mutant;
use stonework_task::Session;
use stonework_wire::{Body, Priority};

use crate::petitions::forwarding::take_answer;
use crate::petitions::petitioner::Petitioner;

/// Ends once the session has a record of each group by which these segments can be judged.
pub async fn learn(session: &Session, manager: &Petitioner, segments: &[&Certified]) {
    let mut asked = BTreeSet::new();
    loop {
        let known = session.credentials();
        let is_behind = |group: &Group| {
            let mut own = (segments.iter()).filter(|it| it.line.segment.group == group.id);
            own.any(|it| it.certificate.is_ahead_of(group))
        };
        let mut behind = known.groups.iter().filter(|it| is_behind(it));
        let Some(group) = behind.find(|it| !asked.contains(&(it.id, it.epoch))) else {
            return;
        };
        asked.insert((group.id, group.epoch));
        mutant!(closes_with_old_group => return);

        manager.insist(Petition::Refresh).await;
        let is_same = |it: &Group| it.epoch == group.epoch;
        // A salvage may have fewer than m members to ask.
        if session
            .credentials()
            .group(group.id)
            .is_some_and(|it| is_same(it))
            && !session.volume().is_being_salvaged()
            && !mutant!(closes_with_restored_group)
        {
            ask_members(session, group).await;
        }
    }
}

async fn ask_members(session: &Session, group: &Group) {
    let mut round = session.round(Priority::Guest);
    for seat in &group.members {
        round.send(seat.endpoint.server, Body::Records, Bytes::new());
    }
    let mut answers = 0;
    while answers < group.code.data() {
        match take_answer(session, round.next().await) {
            true => answers += 1,
            false => round.reject(),
        }
    }
}
