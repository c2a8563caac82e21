//! The check by which a reader of a held volume learns that a commit has all its writes.
//!
//! A reader cannot use the holder's log: its entries are unsigned, and a close may skip them. But it can ask whether
//! there are any. An acknowledged write is an entry at q members until they have a later record, and a later record
//! was a proposal at 2f+1 of them. Either way one correct member of any q knows, and refuses.

use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::Volume;
use stonework_mutant::mutant;
use stonework_task::Session;
use stonework_wire::{Body, Priority, Refusal, Reply};

/// Ends once the record's commit is known to have every write that was acknowledged, or read, before this call.
/// `on_doubt` is called when so many members have refused that this may never happen.
pub async fn confirm_current(session: &Session, volume: &Volume, on_doubt: impl Fn()) {
    let (code, revision) = (volume.code.log(), volume.revision);
    let mut round = session.round(Priority::Guest);
    for seat in &volume.log.members {
        round.send(seat.server, Body::Current { revision }, Bytes::new());
    }

    let mut missing = code.quorum() - usize::from(mutant!(few_current));
    let mut refusers = BTreeSet::new();
    while missing > 0 {
        let answer = round.next().await;
        match answer.result {
            Ok(Reply::Done) => missing -= 1,
            // The session now knows of a later record, which may be current.
            Err(Refusal::Superseded(_)) => {}
            _ => {
                refusers.insert(answer.server);
                if refusers.len() > code.faults() {
                    on_doubt();
                }
                round.reject();
            }
        }
    }
}
