//! Storing a segment, until n − f members have signed for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use stonework_map::{
    Certificate, Certified, Group, Line, Misbehaviour, Parts, Position, SeatSignature, SegmentId,
    Shape, Statement,
};
use stonework_mutant::mutant;
use stonework_seal::Column;
use stonework_task::{Session, first};
use stonework_wire::{Body, Priority, Refusal, Reply};

use crate::Contents;
use crate::peers::Peers;
use crate::space::Space;

/// Gives `None` if a closer finds the group full, and has others to try.
pub(crate) async fn put(
    session: &Session,
    peers: &Peers,
    space: &Space,
    segment: SegmentId,
    shape: Shape,
    contents: Arc<Contents>,
    priority: Priority,
) -> Option<Certified> {
    let seal = move || contents.seal(segment, shape);
    let sealed = session.context().compute(seal).await;
    let mut put = Put {
        session,
        space,
        priority,
        line: Line {
            segment,
            descriptor: sealed.descriptor,
            shape,
            live: Parts::first(shape.parts()),
        },
        columns: sealed.columns,
        receipts: Vec::new(),
    };

    // A replaced member's receipt stops counting with the first commit that names the new epoch. So
    // a certificate is of the seats in the record that the session has when the Put ends.
    let present = || session.credentials().group(segment.group).cloned();
    loop {
        session.changed().until(|| present().is_some()).await;
        let group = present().expect("it has just been there");
        let is_replaced = || present().is_none_or(|new| new.revision != group.revision);
        let replaced = session.changed().until(is_replaced).map(|()| Some(()));
        first(replaced, put.send_to(&group)).await?;
        if !is_replaced() {
            let signer =
                |it: &SeatSignature| group.members[usize::from(it.position)].endpoint.server;
            peers.note_receipts(
                put.line.descriptor,
                put.receipts.iter().map(signer).collect(),
            );
            return Some(Certified {
                line: put.line,
                certificate: Certificate(put.receipts),
            });
        }
    }
}

struct Put<'a> {
    session: &'a Session,
    space: &'a Space,
    priority: Priority,
    line: Line,
    columns: Vec<Column>,
    /// Verified, and each of another position.
    receipts: Vec<SeatSignature>,
}

impl Put<'_> {
    /// Ends once it has receipts from n − f seats of this record, or with `None` as [`put`] does.
    async fn send_to(&mut self, group: &Group) -> Option<()> {
        let (statement, context) = (Statement::receipt(&self.line), self.session.context());
        let seat_at = |position: Position| &group.members[usize::from(position)];
        let is_valid =
            |position, receipt: &_| statement.is_signed_by(position, seat_at(position), receipt);
        (self.receipts).retain(|receipt| is_valid(receipt.position, receipt));

        let has_signed = |position| {
            self.receipts
                .iter()
                .any(|receipt| receipt.position == position)
        };
        let positions = 0..group.members.len() as Position;
        let asked: Vec<_> = positions
            .filter(|&position| !has_signed(position))
            .collect();
        let mut round = self.session.round(self.priority);
        for &position in &asked {
            let column = self.line.segment.column_at(position, group.code);
            let Column { evidence, leaves } = self.columns[usize::from(column)].clone();
            let body = Body::Put {
                segment: self.line.segment,
                epoch: group.epoch,
                shape: self.line.shape,
                evidence,
            };
            round.send(seat_at(position).endpoint.server, body, leaves);
        }

        let volume = self.session.volume();
        let (may_move, mut full) = (
            volume.log.is_fenced && volume.shares.len() > 1,
            BTreeSet::new(),
        );
        let mut liars = BTreeSet::new();
        while self.receipts.len() < group.code.quorum() - usize::from(mutant!(few_receipts)) {
            let answer = round.next().await;
            let position = asked[answer.index];
            match answer.result {
                Ok(Reply::Receipt { signature, .. }) if is_valid(position, &signature) => {
                    self.receipts.push(signature);
                }
                // The server may have taken a seat anew, in a record that is still on its way here.
                Ok(Reply::Receipt { signature, .. }) if signature.since > group.epoch => {}
                Ok(reply) => {
                    let misbehaviour = match reply {
                        Reply::Receipt { .. } => Misbehaviour::Forgery,
                        _ => Misbehaviour::Malformed,
                    };
                    if liars.insert(position) {
                        context.accuse(answer.server, misbehaviour);
                    }
                    round.reject();
                }
                Err(Refusal::OverQuota) => {
                    self.space.account.is_refused.store(true, Ordering::Relaxed);
                    full.extend(may_move.then_some(position));
                }
                Err(_) => {}
            }
            if full.len() > group.code.faults() {
                return None;
            }
        }
        Some(())
    }
}
