//! Collecting the members' votes for a changed catalog.

use std::collections::VecDeque;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{
    CatalogChange, CatalogRoot, Certificate, Group, Misbehaviour, Pinned, Position, SeatSignature,
    Statement, VotedCatalog,
};
use stonework_task::{Answer, Round, Session, Time, first};
use stonework_wire::{Body, Priority, Reply};

/// A member that says that it lacks certificates after it has been sent them all is asked again after this long.
/// It may have stopped lying, and the ballot may need it.
const LIARS_PAUSE: Duration = Duration::from_secs(15);

/// Holds one ballot for each epoch of the group and each set of pins, until one has n − f equal votes.
pub(crate) async fn amend(
    session: &Session,
    change: &CatalogChange,
    certificates: &[Certificate],
) -> VotedCatalog {
    assert_eq!(change.adds.len(), certificates.len());
    let known_group = || session.credentials().group(change.group).cloned();
    loop {
        let (group, pins) = (known_group(), session.volume().pins.len());
        let ballot = async {
            let Some(group) = &group else {
                return pending().await;
            };
            let ballot = Ballot {
                session,
                group,
                change,
                certificates,
                round: session.round(Priority::Guest),
                asked: Vec::new(),
                paused: VecDeque::new(),
            };
            Some(ballot.hold().await)
        };
        let replacement = async {
            let epoch = group.as_ref().map(|group| group.epoch);
            let has_changed = || {
                known_group().map(|group| group.epoch) != epoch
                    || session.volume().pins.len() != pins
                        && !stonework_mutant::mutant!(keeps_ballot_across_pins)
            };
            session.changed().until(has_changed).await;
            None
        };
        if let Some(voted) = first(replacement, ballot).await {
            return voted;
        }
    }
}

/// The certificates that go with a request. Most members hold every addition and need none. A member
/// gets at most these three requests in each [`LIARS_PAUSE`].
#[derive(Clone, Copy)]
enum Enclosed {
    None,
    Lacking,
    All,
}

struct Ballot<'a> {
    session: &'a Session,
    group: &'a Group,
    change: &'a CatalogChange,
    certificates: &'a [Certificate],
    round: Round,
    /// One for each of the round's requests.
    asked: Vec<(Position, Enclosed)>,
    /// The members that are to be asked again, and when.
    paused: VecDeque<(Time, Position)>,
}

impl Ballot<'_> {
    async fn next_answer(&mut self) -> Answer {
        let context = self.session.context();
        while let Some(&(due, position)) = self.paused.front() {
            let left = due.saturating_sub(context.now());
            if let Some(answer) = context.timeout(left, self.round.next()).await {
                return answer;
            }
            self.paused.pop_front();
            self.ask(position, Enclosed::None, 0..0);
        }
        self.round.next().await
    }

    async fn hold(mut self) -> VotedCatalog {
        for position in 0..self.group.members.len() as Position {
            self.ask(position, Enclosed::None, 0..0);
        }

        let all = 0..self.certificates.len() as u32;
        let mut votes: Vec<((CatalogRoot, Pinned), SeatSignature)> = Vec::new();
        let mut true_result = None;
        loop {
            let answer = self.next_answer().await;
            let (position, enclosed) = self.asked[answer.index];
            let Ok(reply) = answer.result else { continue };
            let context = self.session.context();

            match (reply, enclosed) {
                (Reply::Lacks(indexes), Enclosed::None)
                    if indexes.is_sorted_by(|a, b| a < b)
                        && indexes.iter().all(|index| all.contains(index)) =>
                {
                    self.ask(position, Enclosed::Lacking, indexes);
                }
                (Reply::Lacks(_), Enclosed::Lacking) => {
                    self.ask(position, Enclosed::All, all.clone());
                }
                (Reply::Lacks(_), Enclosed::All) => {
                    (self.paused).push_back((context.now() + LIARS_PAUSE, position));
                    context.accuse(answer.server, Misbehaviour::Malformed);
                }
                (
                    Reply::Vote {
                        catalog,
                        pinned,
                        signature,
                    },
                    _,
                ) => {
                    let result = (catalog, pinned);
                    // A member may know a later epoch, in which it has another seat or another key.
                    if !self.is_genuine(position, result, &signature)
                        || true_result.is_some_and(|known| known != result)
                    {
                        self.round.reject();
                        continue;
                    }
                    votes.push((result, signature));
                    let alike = votes.iter().filter(|vote| vote.0 == result);
                    let alike: Vec<_> = alike.map(|vote| vote.1).collect();
                    if alike.len() >= self.group.code.quorum() {
                        return VotedCatalog {
                            group: self.group.id,
                            catalog,
                            pinned,
                            votes: Certificate(alike),
                        };
                    }

                    // More than f equal votes show the others to be false, and those may yet be needed.
                    if alike.len() > self.group.code.faults()
                        && !stonework_mutant::mutant!(keeps_false_votes)
                    {
                        true_result = Some(result);
                        for (_, false_vote) in votes.extract_if(.., |vote| vote.0 != result) {
                            self.ask(false_vote.position, Enclosed::None, 0..0);
                        }
                    }
                }
                _ => {
                    context.accuse(answer.server, Misbehaviour::Malformed);
                    self.round.reject();
                }
            }
        }
    }

    fn ask(
        &mut self,
        position: Position,
        enclosed: Enclosed,
        indexes: impl IntoIterator<Item = u32>,
    ) {
        let certificate = |index: u32| (index, self.certificates[index as usize].clone());
        let body = Body::Amend {
            change: Box::new(self.change.clone()),
            epoch: self.group.epoch,
            certificates: indexes.into_iter().map(certificate).collect(),
        };
        let server = self.group.members[usize::from(position)].endpoint.server;
        self.round.send(server, body, Bytes::new());
        self.asked.push((position, enclosed));
    }

    fn is_genuine(
        &self,
        position: Position,
        (catalog, pinned): (CatalogRoot, Pinned),
        signature: &SeatSignature,
    ) -> bool {
        let vote = Statement::Vote {
            volume: self.session.volume().id,
            group: self.group.id,
            after: self.change.after,
            mark: self.change.mark,
            catalog,
            pinned,
        };
        let seat = &self.group.members[usize::from(position)];
        vote.is_signed_by(position, seat, signature)
    }
}
