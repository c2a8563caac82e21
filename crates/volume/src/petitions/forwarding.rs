//! Finding a volume's new servers while no manager answers.
//!
//! A client that has missed some replacements knows only servers that have left. Those keep the last
//! records that they saw, which name their successors, and which the manager has signed.

use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::{BadRecord, Credentials, Misbehaviour, Mode, PublicKey, Volume};
use stonework_task::{Answer, Session};
use stonework_wire::{Body, Priority, Reply, Shown};

/// Asks each known server once for its records, and takes the newer ones, until it is dropped.
pub async fn ask_servers<Never>(session: &Session) -> Never {
    let known = session.credentials();
    let seats = known.groups.iter().flat_map(|group| group.sources());
    let mut round = session.round(Priority::Guest);
    for server in BTreeSet::from_iter(seats.map(|(_, seat)| seat.endpoint.server)) {
        round.send(server, Body::Records, Bytes::new());
    }

    loop {
        take_answer(session, round.next().await);
    }
}

/// Takes the newer records in a server's answer, and returns whether it had any records.
pub fn take_answer(session: &Session, answer: Answer) -> bool {
    let (context, Ok(Reply::Records(shown))) = (session.context(), answer.result) else {
        return false;
    };
    let merged = merge(&session.credentials(), *shown, &context.manager_key());
    match &merged {
        Ok(merged) => session.update_records(merged),
        Err(_) => context.accuse(answer.server, Misbehaviour::Forgery),
    }
    merged.is_ok()
}

fn merge(own: &Credentials, shown: Shown, manager: &PublicKey) -> Result<Credentials, BadRecord> {
    let mut merged = own.clone();
    for group in shown.groups {
        let claim = group.claim();
        let mut known = merged.groups.iter_mut();
        if let Some(older) = known.find(|it| it.id == claim.id && it.revision < claim.revision) {
            *older = group.verify(manager)?;
        }
    }

    // A holder or a closer must learn of its records from the manager, which adds its demands and the
    // newest records of all groups. A sharer only goes on to the next shared log, under the same grant.
    let is_sharer = own.demands.mode != Mode::Sole || own.volume.log.sharing.is_some();
    if is_sharer && shown.volume.claim().revision > own.volume.revision {
        let volume = shown.volume.verify(manager)?;
        if volume.is_shared() && may_read(own, &volume) {
            merged.volume = volume;
        }
    }
    Ok(merged)
}

/// Whether these credentials have all that it takes to read the volume by a later record.
pub fn may_read(own: &Credentials, later: &Volume) -> bool {
    let is_granted = (own.grant.as_ref()).is_some_and(|grant| later.honours(grant));
    is_granted && later.shares.iter().all(|it| own.group(it.group).is_some())
}
