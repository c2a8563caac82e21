//! How records survive the loss of the manager's database.
//!
//! A manager that is restored from a back-up must not sign a second record under a revision that its
//! predecessor has used. So a record is signed only once 2f+1 members of the log of the record before it
//! have stored it as a proposal. A restored manager asks q members of that log, and one correct member is
//! in both sets. A log without room takes 4f for both, so that a detached volume can be read beside 2f dead
//! servers even after a manager's start.
//!
//! A back-up may be so old that its log has long been left, and its members have had new disks since. Such a
//! disk knows of no later record. So 3f+1 of the answers must come from *witnesses*, which have the disks that
//! they had when the log was made. One of those has stored any proposal that was signed.

use std::collections::BTreeSet;

use bytes::Bytes;
use stonework_map::{Incarnation, LostMembers, Position, Proposal, Signed, Term, Verified, Volume};
use stonework_mutant::mutant;
use stonework_task::{Round, Session};
use stonework_wire::{Body, Priority, Reply};

/// Ends once the proposal, which follows the session's record, may be signed as a record.
///
/// The manager must make no other proposal for this revision in this term. So no record can lower
/// the [`Volume::closing_quorum`] while this waits, and the caller passes the one that holds by now.
pub async fn propose(session: &Session, proposal: Signed<Proposal>, closing_quorum: usize) {
    let (before, next) = (session.volume(), &proposal.claim().volume);
    assert_eq!(next.revision, before.revision + 1);
    mutant!(fence_unstored => if next.log.is_fenced { return });
    mutant!(detached_has_no_log => if before.is_idle() { return });

    // A lying closer may never have shown the fence to the log, and the deposed holder would then go on
    // reading. The q members learn of the fence here at the latest.
    let needed = if crate::next::ends_close(&before, next) && !mutant!(trusts_closer_to_fence) {
        closing_quorum
    } else {
        closing_quorum.min(before.proposal_quorum())
    };
    ask_log(session, Body::Propose(Box::new(proposal)))
        .count_done(needed)
        .await;
}

/// What the members of one log know that the manager does not.
#[derive(Debug)]
pub enum Relearned {
    /// The manager takes this record, and asks its log.
    Record(Verified<Volume>),
    /// This may have been signed. The manager proposes it again in its own term, signs it, and asks its
    /// log.
    Proposal(Box<Proposal>),
    /// The session's record is the newest, and no earlier manager can sign another.
    Nothing,
}

/// Asks q members of the log of the session's record, who from then on refuse lower terms, and give this
/// one to no process but `to`.
/// `lost` are the members that are lost by now, which no record may have been able to say.
/// `legacy` says that the next record may have been signed by a release in which 2f+1 members sufficed for any log.
pub async fn relearn(
    session: &Session,
    term: Term,
    to: Incarnation,
    lost: LostMembers,
    legacy: bool,
) -> Relearned {
    let (known, manager) = (session.volume(), session.context().manager_key());
    let mut round = ask_log(session, Body::Promise { term, to });
    mutant!(relearns_from_group => round = {
        let mut round = session.round(Priority::Guest);
        for seat in &session.credentials().groups[0].members {
            round.send(seat.endpoint.server, Body::Promise { term, to }, Bytes::new());
        }
        round
    });
    let mut highest: Option<Verified<Proposal>> = None;

    let code = known.code.log();
    let most = match known.log.quota_bytes == 0 && !legacy {
        true => code.survivors() - usize::from(mutant!(few_idle_relearned)),
        false => code.quorum(),
    };
    let quorum = lost.quorum(code).min(most) - usize::from(mutant!(few_relearned));
    let (mut answers, mut witnesses) = (BTreeSet::new(), 0);
    while answers.len() < quorum || witnesses < quorum.min(3 * code.faults() + 1) {
        let answer = round.next().await;
        let Ok(Reply::Newest {
            volume,
            proposal,
            is_witness,
        }) = answer.result
        else {
            round.reject();
            continue;
        };
        if !lost.contains(answer.index as Position) {
            answers.insert(answer.index);
        }
        match is_witness || mutant!(relearns_from_group) {
            true => witnesses += 1,
            // Its former disk may be put back.
            false => round.reject(),
        }

        let claim = volume.claim();
        if claim.id == known.id
            && claim.revision > known.revision
            && let Ok(newer) = volume.verify(&manager)
        {
            return Relearned::Record(newer);
        }
        let found =
            (proposal.and_then(|proposal| proposal.verify(&manager).ok())).filter(|found| {
                (found.volume.id, found.volume.revision) == (known.id, known.revision + 1)
            });
        highest = highest.into_iter().chain(found).max_by_key(|found| {
            (
                mutant!(lowest_proposal).then_some(!found.term.0),
                found.term,
            )
        });
    }
    mutant!(ignores_proposals => highest = None);
    highest.map_or(Relearned::Nothing, |found| {
        Relearned::Proposal((*found).clone().into())
    })
}

fn ask_log(session: &Session, body: Body) -> Round {
    let mut round = session.round(Priority::Guest);
    for seat in &session.volume().log.members {
        round.send(seat.server, body.clone(), Bytes::new());
    }
    round
}
