//! A member's vote on the catalog that a commit makes.
//!
//! The manager signs a catalog that it has never seen, on the word of n − f members. So each member
//! checks that every addition is stored and may still be added, and keeps the result until a record
//! has decided. It votes once for each commit and generation: if a later vote could replace an earlier
//! one, a lying user could have a catalog signed that nobody keeps.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use async_lock::{Semaphore, SemaphoreGuardArc};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_catalog::{NotApplied, apply, count_pinned};
use stonework_map::{
    CatalogChange, CatalogRoot, Certificate, Digest, Epoch, Generation, Line, Misbehaviour, Parts,
    Statement, Volume,
};
use stonework_mutant::mutant;
use stonework_storage::{Change, Key};
use stonework_wire::{Refusal, Reply};

use crate::call::{Call, Outcome};
use crate::catalogs::{Catalogs, Turn};
use crate::place::{Place, Seated};
use crate::rows::{self, Table};

/// The certificates that are checked in one job, which takes about a millisecond.
const CERTIFICATES_PER_JOB: usize = 4;

/// What an `Amend` asks for.
pub struct Amend {
    pub change: Box<CatalogChange>,
    pub epoch: Epoch,
    pub certificates: Vec<(u32, Certificate)>,
}

impl Amend {
    /// The checks that need only the volume's record.
    pub fn authorize(&self, call: &Call) -> Result<(), Refusal> {
        let (record, change) = (&*call.volume, &*self.change);
        call.require_user(change.mark.generation >= record.generation)?;
        call.require(is_next(record, change.after, change.mark.generation))?;

        // A segment that a record has passed over may have been freed already.
        let is_addable = |line: &Line| {
            let (segment, mark) = (line.segment, line.segment.mark);
            (segment.volume, segment.group) == (record.id, change.group)
                && (mark > record.mark || mutant!(readds_passed))
                && (!record.is_void(mark) || mutant!(readds_void))
                && (mark <= change.mark || mutant!(adds_ahead))
                && line.shape.code() == record.code
                && line.shape.is_named_by(&line.descriptor)
                && (line.live.without(Parts::first(line.shape.parts()))).is_empty()
        };
        call.require_well_formed(
            change.mark > record.mark
                && change.adds.len() <= CatalogChange::MAX_ADDS
                && change.drops.len() <= CatalogChange::MAX_DROPS
                && change.adds.is_sorted_by(|a, b| a.segment < b.segment)
                && change.adds.iter().all(is_addable),
        )
    }
}

/// Whether a commit that follows this one, in this generation, can still be signed.
fn is_next(record: &Volume, after: u64, generation: Generation) -> bool {
    (after, generation) == (record.view.commit, record.generation)
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    after: u64,
    generation: Generation,
    /// The hash of the change.
    change: Digest,
    catalog: CatalogRoot,
}

pub struct Voter {
    place: Rc<Place>,
    catalogs: Rc<Catalogs>,
    /// A change can cost a second of work, so only one is in progress.
    amends: Arc<Semaphore>,
}

impl Voter {
    pub fn new(place: &Rc<Place>, catalogs: &Rc<Catalogs>) -> Rc<Self> {
        Rc::new(Self {
            place: place.clone(),
            catalogs: catalogs.clone(),
            amends: Arc::new(Semaphore::new(1)),
        })
    }

    /// The right to call [`Voter::amend`], unless that is in progress.
    pub fn permit(&self) -> Option<SemaphoreGuardArc> {
        self.amends.try_acquire_arc()
    }

    pub async fn amend(&self, call: Call, seated: Seated, amend: Amend) -> Outcome {
        let (host, change) = (&self.place.host, &*amend.change);
        let (after, generation) = (change.after, change.mark.generation);
        let digest = Digest(blake3::hash(&rows::encode(change)).into());
        let still_wanted = || {
            let seated = self.place.seated();
            let is_wanted = seated.is_some_and(|now| is_next(&now.volume, after, generation));
            is_wanted.then_some(()).ok_or(Refusal::Conflict)
        };

        let turn = self.catalogs.turn().await;
        still_wanted()?;
        let catalog = match self.undecided(&turn, &call.volume).await {
            Some(row) if row.change == digest => row.catalog,
            Some(_) if !mutant!(votes_again) => return Err(Refusal::Conflict),
            _ => {
                let lacking = self.check_additions(&seated, &amend).await?;
                if !lacking.is_empty() {
                    return Ok((Reply::Lacks(lacking), Bytes::new()));
                }
                let catalog = self.apply(&call, change).await?;
                still_wanted()?;
                let row = Row {
                    after,
                    generation,
                    change: digest,
                    catalog,
                };
                host.storage.apply(vec![rows::put(self.key(), &row)]);
                catalog
            }
        };
        let pinned = count_pinned(&*self.catalogs, &call.volume.pins, change.group, catalog);
        let pinned = pinned.await.map_err(|_| Refusal::Missing)?;
        drop(turn);

        let durable = host.storage.sync();
        let vote = Statement::Vote {
            volume: self.place.volume,
            group: self.place.group,
            after,
            mark: change.mark,
            catalog,
            pinned,
        };
        let (position, seat) = seated.seat();
        let signature = vote.sign(&host.key, position, seat.since);
        if !mutant!(votes_unsynced) {
            durable.await;
        }
        Ok((
            Reply::Vote {
                catalog,
                pinned,
                signature,
            },
            Bytes::new(),
        ))
    }

    /// The catalog that the member has voted for, unless this record has decided its fate.
    pub async fn undecided_catalog(&self, turn: &Turn<'_>, record: &Volume) -> Option<CatalogRoot> {
        Some(self.undecided(turn, record).await?.catalog)
    }

    /// Removes the vote.
    pub fn discard(&self, _: &Turn<'_>) -> Change {
        rows::remove(self.key())
    }

    async fn undecided(&self, _: &Turn<'_>, record: &Volume) -> Option<Row> {
        let row = rows::read::<Row>(&*self.place.host.storage, self.key()).await;
        (row.ok()).filter(|row| is_next(record, row.after, row.generation))
    }

    /// The indexes of the additions for which the member has neither the piece nor a certificate.
    ///
    /// If n − f members vote, either a correct one has seen a certificate, or all the correct ones have
    /// the piece, which is all that a certificate says.
    async fn check_additions(&self, seated: &Seated, amend: &Amend) -> Result<Vec<u32>, Refusal> {
        let host = &self.place.host;
        let is_held = |line: &Line| {
            host.storage.piece(line.segment).is_some_and(|piece| {
                (piece.descriptor, piece.column) == (line.descriptor, seated.column(line.segment))
                    && line.live.without(piece.held).is_empty()
            })
        };
        let enclosed = amend.certificates.iter().take(amend.change.adds.len());
        let enclosed: BTreeMap<_, _> = enclosed.map(|(index, shown)| (index, shown)).collect();

        let (mut lacking, mut claims) = (Vec::new(), Vec::new());
        for (index, line) in (0..).zip(&amend.change.adds) {
            match enclosed.get(&index) {
                _ if is_held(line) || mutant!(uncertified_adds) => {}
                Some(&certificate) => claims.push((Statement::receipt(line), certificate)),
                None => lacking.push(index),
            }
        }
        if !lacking.is_empty() {
            return Ok(lacking);
        }

        for claims in claims.chunks(CERTIFICATES_PER_JOB) {
            let claims: Vec<_> = claims
                .iter()
                .map(|claim| (claim.0, claim.1.clone()))
                .collect();
            let (group, volume) = (seated.group.clone(), seated.volume.clone());
            let job = host.context.compute(move || {
                let mut claims = claims.into_iter();
                claims.find(|(receipt, certificate)| {
                    !certificate.proves(receipt, &group, &volume)
                        || mutant!(waits_for_any_seat) && certificate.is_ahead_of(&group)
                })
            });
            match job.await {
                Some((_, failed)) if failed.is_ahead_of(&seated.group) => {
                    return Err(Refusal::Behind);
                }
                Some(_) => return Err(Refusal::Invalid),
                None => {}
            }
        }
        Ok(Vec::new())
    }

    async fn apply(&self, call: &Call, change: &CatalogChange) -> Result<CatalogRoot, Refusal> {
        let base = call.volume.view.catalog(self.place.group);
        let applied = async {
            self.catalogs.complete(base).await?;
            apply(&*self.catalogs, base, change).await
        };
        applied.await.map_err(|failure| match failure {
            NotApplied::Unavailable => Refusal::Missing,
            NotApplied::Duplicate => call.convict(Misbehaviour::Malformed),
        })
    }

    fn key(&self) -> Key {
        Table::Vote.key(self.place.volume, self.place.group.0.into())
    }
}
