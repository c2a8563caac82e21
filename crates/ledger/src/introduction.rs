//! Storing a volume's first record, which no proposal precedes.

use bytes::Bytes;
use stonework_task::Session;
use stonework_wire::{Body, Priority};

/// Ends once 2f+1 members of each of the volume's own groups have the session's records on their disks.
/// A restored manager then learns of the volume, and of all its groups.
pub async fn introduce(session: &Session) {
    let credentials = session.credentials();
    let own = (credentials.groups.iter()).filter(|it| credentials.volume.share(it.id).is_some());
    let rounds = own.map(|group| {
        let mut round = session.round(Priority::Guest);
        for seat in &group.members {
            round.send(seat.endpoint.server, Body::Show, Bytes::new());
        }
        (round, 2 * group.code.faults() + 1)
    });
    for (mut round, needed) in Vec::from_iter(rounds) {
        round.count_done(needed).await;
    }
}
