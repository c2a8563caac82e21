//! Stops the reads of a holder that a salvage may have left behind.
//!
//! **Problem.** A salvage closes a log without its lost members. If 2f+1 of those are only cut off, together with the
//! holder, they go on passing its fence checks after another host has written.
//!
//! **Rule.** A read also needs 4f members to have known of no fence within the last few seconds. A salvage without more
//! than 2f members waits for longer than that, after the others have stored the fence. That covers fewer than 4f lost
//! members. No rule can cover more, since a holder must read beside 2f dead servers and no manager.
//!
//! This rests on the rates of two clocks, and nothing within the fault bound rests on it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{LogId, Volume};
use stonework_mutant::mutant;
use stonework_task::{Session, Time};
use stonework_wire::{Body, Priority, Refusal, Reply};

const LEASE: Duration = Duration::from_secs(4);
const SALVAGE_DELAY: Duration = Duration::from_secs(6);

/// For how long a holder need not ask 4f members.
pub(crate) struct Lease {
    ends: Cell<Time>,
}

impl Lease {
    /// For a log whose record has just come from the manager.
    pub fn new(session: &Session) -> Self {
        let ends = (session.context().now() + LEASE).into();
        Self { ends }
    }

    /// Ends at once while the lease runs, and otherwise when it has been extended.
    pub async fn require(&self, session: &Session, log: LogId) {
        let began = session.context().now();
        if began < self.ends.get() || mutant!(reads_in_isolation) {
            return;
        }
        // Members that are giving their seats up are asked too, since they are not among the 2f dead.
        let (volume, mut round) = (session.volume(), session.round(Priority::Guest));
        for seat in &volume.log.members {
            round.send(seat.server, Body::Confirm { log }, Bytes::new());
        }

        // A member that has stored a fence says so, even if it does not speak for the log.
        let mut unfenced = BTreeSet::new();
        while unfenced.len() < volume.code.log().survivors() {
            let answer = round.next().await;
            match answer.result {
                Ok(Reply::Done) | Err(Refusal::NotAdmitted) => _ = unfenced.insert(answer.index),
                _ => round.reject(),
            }
        }
        self.ends.update(|ends| ends.max(began + LEASE));
    }
}

/// For a closer whose quorum has stored the fence. Ends once no lease of the former holder can be running.
pub(crate) async fn outlast_lease(session: &Session, volume: &Volume) {
    let may_be_passed = volume.log.lost_members.count() >= volume.code.log().witnesses();
    if may_be_passed && !mutant!(salvages_within_lease) {
        session.context().sleep(SALVAGE_DELAY).await;
    }
}
