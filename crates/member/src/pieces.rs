//! Storing and serving a share's columns.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use stonework_map::{Epoch, LogId, Misbehaviour, Parts, Rows, SegmentId, Shape, Statement, Volume};
use stonework_mutant::mutant;
use stonework_seal::{Column, prove};
use stonework_wire::{Priority, Refusal, Reply};

use crate::call::{Call, Outcome};
use crate::host::Host;
use crate::inherited::Inheritance;
use crate::place::{Place, Seated};
use crate::responses::Answer;

/// What a `Put` asks for.
pub struct Put {
    pub segment: SegmentId,
    pub epoch: Epoch,
    pub shape: Shape,
    pub column: Column,
}

impl Put {
    /// The checks that need only the volume's record.
    pub fn authorize(&self, call: &Call) -> Result<(), Refusal> {
        let (record, mark) = (&call.volume, self.segment.mark);
        call.require_well_formed(
            self.segment.volume == record.id && self.shape.code() == record.code,
        )?;
        call.require_user(mark.generation >= record.generation)?;

        // A later generation's ids are the next holder's.
        if !mutant!(puts_any_generation) {
            if mark.generation > record.generation {
                return Err(call.convict(Misbehaviour::Unauthorized));
            }
            call.require(mark.generation == record.generation)?;
        }
        call.require(!record.is_settled(mark))
    }
}

pub struct Pieces {
    place: Rc<Place>,
    /// The segments that a Put or a rebuild is writing. Nothing else changes their pieces meanwhile.
    claimed: RefCell<BTreeSet<SegmentId>>,
    /// The segments whose pieces have changed behind reconciliation's back.
    unreconciled: RefCell<BTreeSet<SegmentId>>,
}

/// The sole right to change one piece.
pub struct Claim(Rc<Pieces>, SegmentId);

impl Drop for Claim {
    fn drop(&mut self) {
        let Self(pieces, segment) = self;
        pieces.claimed.borrow_mut().remove(segment);

        // Reconciliation passes a claimed piece by, and the record may have changed meanwhile.
        let seated = pieces.place.seated();
        if seated.is_none_or(|seated| seated.volume.is_settled(segment.mark)) {
            pieces.mark_unreconciled(*segment);
        }
    }
}

impl Pieces {
    pub fn new(place: &Rc<Place>) -> Rc<Self> {
        Rc::new(Self {
            place: place.clone(),
            claimed: RefCell::default(),
            unreconciled: RefCell::default(),
        })
    }

    pub fn claim(self: &Rc<Self>, segment: SegmentId) -> Option<Claim> {
        let is_free = self.claimed.borrow_mut().insert(segment);
        is_free.then(|| Claim(self.clone(), segment))
    }

    pub fn is_claimed(&self, segment: SegmentId) -> bool {
        self.claimed.borrow().contains(&segment)
    }

    pub fn lowest_claimed(&self) -> Option<SegmentId> {
        self.claimed.borrow().first().copied()
    }

    pub fn mark_unreconciled(&self, segment: SegmentId) {
        self.unreconciled.borrow_mut().insert(segment);
        self.place.changed.notify();
    }

    pub fn next_unreconciled(&self) -> Option<SegmentId> {
        self.unreconciled.borrow().first().copied()
    }

    pub fn mark_reconciled(&self, segment: SegmentId) {
        self.unreconciled.borrow_mut().remove(&segment);
    }

    /// Checks and stores a column, and signs for it. `tidied` ends when the newest record has freed all
    /// that it can, and says whether it came to that in time.
    pub async fn put(
        &self,
        call: Call,
        seated: Seated,
        put: Put,
        tidied: impl AsyncFn() -> bool,
    ) -> Outcome {
        let (host, Put { segment, shape, .. }) = (&self.place.host, &put);
        let (segment, shape, column) = (*segment, *shape, seated.column(*segment));
        assert!(self.is_claimed(segment));
        let records = host.storage.sync();
        if let Err(refusal) = self.find_room(segment, shape, &tidied).await {
            // A holder keeps count of its room. A closer cannot, since it does not know what was left behind.
            // Nor does anybody know of a disk that is smaller than its quotas.
            let is_excused = call.volume.log.is_fenced
                || call.is_managers()
                || host.storage.is_overflowing(shape.parts() as u64);
            if refusal == Refusal::OverQuota && !is_excused {
                call.convict(Misbehaviour::OverQuota);
            }
            return Err(refusal);
        }

        let (key, (position, seat)) = (host.key.clone(), seated.seat());
        let since = seat.since;
        let check = host.context.compute(move || {
            let checked = put.column.check(&segment.name(), shape, column).ok()?;
            let receipt = Statement::Receipt {
                segment,
                descriptor: checked.descriptor,
                shape,
            };
            Some((checked, receipt.sign(&key, position, since)))
        });
        let Some((checked, signature)) = check.await else {
            return Err(call.convict(Misbehaviour::InconsistentWrite));
        };
        let descriptor = checked.descriptor;

        // The first descriptor stays, or a later Put could take away what a certificate vouches for.
        mutant!(put_overwrites => self.place.free_parts(segment, Parts::first(Parts::MAX)));
        match host.storage.piece(segment) {
            Some(piece) if piece.descriptor != descriptor => {
                call.convict(Misbehaviour::InconsistentWrite);
                return Err(Refusal::Conflict);
            }
            Some(piece) if piece.column != column => return Err(Refusal::Conflict),
            _ => {}
        }

        let lacking = self.find_room(segment, shape, &tidied).await?;
        if !lacking.is_empty() {
            let parts = (0..).zip(checked.parts);
            let parts = parts.filter(|&(part, _)| lacking.contains(part)).collect();
            let written = self.place.write_parts(segment, (descriptor, column), parts);
            if !mutant!(receipts_unsynced) {
                written.await.map_err(|_| Refusal::OverQuota)?;
            }
        }
        records.await;

        let receipt = Reply::Receipt {
            descriptor,
            signature,
        };
        Ok((receipt, Bytes::new()))
    }

    /// Frees the segments that the holder of this record's fenced log has not committed, except `kept`.
    /// No entry that names one can count any more, so it does not matter if the record changes meanwhile.
    pub async fn free_litter(&self, record: &Volume, kept: &[SegmentId]) -> Outcome {
        let host = &self.place.host;
        let mut after = self.place.end_of(record.mark);

        // A crash must not take back the fence, and leave the holder's segments freed.
        host.storage.sync().await;
        while let Some(&(segment, piece)) = self.place.pieces_above(after, 1).first()
            && segment.mark.generation == record.mark.generation
        {
            let is_kept = kept.binary_search(&segment).is_ok() && !mutant!(frees_noticed);
            if !is_kept && !self.is_claimed(segment) {
                self.place.free_parts(segment, piece.held);
            }
            after = segment;
            host.prompt_pace.spend(1).await;
        }
        Ok((Reply::Done, Bytes::new()))
    }

    /// The parts of the segment that are not held, if the quota has room for them now.
    ///
    /// A holder counts a part as free once it has the record that frees it, and may have no other room
    /// to go on with. So a Put is refused only after that record has had its effect here.
    async fn find_room(
        &self,
        segment: SegmentId,
        shape: Shape,
        tidied: &impl AsyncFn() -> bool,
    ) -> Result<Parts, Refusal> {
        let place = &self.place;
        let room = || {
            let piece = place.host.storage.piece(segment);
            let held = piece.map(|piece| piece.held).unwrap_or_default();
            let lacking = Parts::first(shape.parts()).without(held);
            let (record, parts) = (
                place.host.records.volume(place.volume)?,
                lacking.len() as u64,
            );
            // Groups write past a small disk. If another member then dies, no close ends without this one.
            let is_for_closers = place.host.storage.is_overflowing(parts);
            let fits = place.stored_parts() + parts <= record.share(place.group)?.quota_parts
                && (record.log.is_fenced || !is_for_closers);
            (fits || lacking.is_empty()).then_some(lacking)
        };

        if let Some(lacking) = room() {
            return Ok(lacking);
        }
        let refusal = if tidied().await {
            Refusal::OverQuota
        } else {
            Refusal::Busy
        };
        room().ok_or(refusal)
    }
}

/// What a `Get` or a `GetPart` asks for, and what the member knew when it arrived.
pub struct Get {
    pub segment: SegmentId,
    pub part: u8,
    pub rows: Option<Rows>,
    pub priority: Priority,
    pub inheritance: Option<Inheritance>,
    pub open_log: Option<LogId>,
}

impl Get {
    /// Serves some rows of a part with their proof, or the whole part with its stored proof. Whatever piece
    /// the member has is served, since the reader checks it against the catalog.
    pub fn serve(self, host: &Host, call: Call) -> Result<Answer, Refusal> {
        let (segment, part, rows, open_log) = (self.segment, self.part, self.rows, self.open_log);
        call.require_well_formed(
            usize::from(part) < Parts::MAX && rows.is_none_or(|rows| !rows.is_empty()),
        )?;
        let read = match self.priority {
            Priority::Guest => host.storage.read_part(segment, part, rows),
            Priority::Background => host.storage.read_part_in_background(segment, part, rows),
        };
        Ok(Answer::after(async move {
            if let Some(inheritance) = self.inheritance {
                inheritance.require_part(segment, part).await?;
            }
            let leaves = read.await.ok().and_then(|image| {
                let proof = match rows {
                    Some(rows) => prove(&image.proof, rows)?,
                    None => image.proof,
                };
                Some((Reply::Leaves { proof, open_log }, image.leaves))
            });
            leaves.ok_or_else(|| call.superseded_or(Refusal::Missing))
        }))
    }
}
