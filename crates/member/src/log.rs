//! A member's side of one volume's log.
//!
//! The member holds entries only of the log that its newest record names, and drops them in the batch
//! that stores a record with another, or without its seat. So it can deny an entry of that log, and of no other.
//!
//! Rot in the journal can undo that batch's removals, and a row's key does not name its log. The row's header does, so
//! a damaged start drops the entries of other logs, and a closer that asks for one is told that there is none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use async_lock::Semaphore;
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::{StreamExt, future, stream};
use stonework_log::charge;
use stonework_map::{LogCode, LogId, Misbehaviour, Position, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_storage::{Change, Key, Storage};
use stonework_wire::{Ask, EntryHeader, EntryKind, EntryName, Refusal, Reply};

use crate::call::Call;
use crate::host::Host;
use crate::responses::Answer;
use crate::rows::{self, Table};
use crate::shared_log::SharedLog;

/// A small request has a large answer, so only so many of each are in progress for one log.
const MAX_LISTS: usize = 1;
const MAX_FETCHES: usize = 64;

const ALL: RangeInclusive<u64> = 0..=u64::MAX;

/// The entries of one kind, each with its charge.
struct Entries {
    table: Table,
    charges: BTreeMap<EntryName, u64>,
    used_bytes: u64,
}

impl Entries {
    fn new(table: Table) -> Self {
        Self {
            table,
            charges: BTreeMap::new(),
            used_bytes: 0,
        }
    }

    fn insert(&mut self, name: EntryName, charge: u64) {
        self.used_bytes += charge;
        self.used_bytes -= self.charges.insert(name, charge).unwrap_or(0);
    }

    fn drop_through(&mut self, volume: VolumeId, number: u64, batch: &mut Vec<Change>) {
        let before = self.charges.len();
        while let Some(oldest) = self.charges.first_entry()
            && oldest.key().number <= number
        {
            self.used_bytes -= oldest.remove();
        }
        if self.charges.len() < before {
            batch.push(Change::Remove(self.table.range(volume, 0..=number)));
        }
    }
}

pub struct Log {
    volume: VolumeId,
    id: LogId,
    /// Whether the manager itself has sent a record with this log during this run.
    is_from_the_manager: bool,
    data: Entries,
    notices: Entries,
    /// A shared log has only these entries, and any other log has none of them.
    shared: SharedLog,
    /// The holder has let the data entries up to here go.
    dropped_through: u64,
    /// The entries whose rows cannot be read. They are still listed, and never denied.
    damaged: BTreeSet<EntryName>,
    lists: Arc<Semaphore>,
    fetches: Arc<Semaphore>,
}

impl Log {
    /// The record's log, with no entries.
    pub fn new(record: &Volume) -> Self {
        Self {
            volume: record.id,
            id: record.log.id,
            is_from_the_manager: false,
            data: Entries::new(Table::Data),
            notices: Entries::new(Table::Notice),
            shared: SharedLog::new(record),
            dropped_through: 0,
            damaged: BTreeSet::new(),
            lists: Arc::new(Semaphore::new(MAX_LISTS)),
            fetches: Arc::new(Semaphore::new(MAX_FETCHES)),
        }
    }

    /// The record's log, with the entries that are on the disk.
    pub fn load(record: &Volume, storage: &dyn Storage) -> Self {
        let mut log = Self::new(record);
        if record.log.sharing.is_some() {
            log.shared = SharedLog::load(record, storage);
        }
        for entries in [&mut log.data, &mut log.notices] {
            let rows = storage.keys(entries.table.range(record.id, ALL), usize::MAX);
            if rows.is_empty() {
                continue;
            }
            let head_bytes = head_bytes(record.code.log());
            for (key, row_bytes) in rows {
                let fragment_bytes = u64::from(row_bytes).saturating_sub(head_bytes);
                entries.insert(name_of(key), fragment_bytes + EntryHeader::OVERHEAD_BYTES);
            }
        }
        log
    }

    /// Removes the entries on the disk that belong to another log than the record's. A row that cannot be read stays,
    /// since it may have an acknowledged write.
    pub async fn leftovers(record: &Volume, storage: &dyn Storage) -> Vec<Change> {
        let tables = [Table::Data, Table::Notice, Table::Shared].into_iter();
        let keys = tables.flat_map(|table| storage.keys(table.range(record.id, ALL), usize::MAX));
        let judge = |(key, _)| async move {
            let row = storage.read_row(key).await.ok()?;
            is_of_another_log(&row, record.log.id).then(|| rows::remove(key))
        };
        let removals = stream::iter(keys).map(judge).buffered(MAX_FETCHES);
        removals.filter_map(future::ready).collect().await
    }

    /// Removes the entries of a volume whose record is lost, for nothing tells of which log they are.
    pub fn forget(volume: VolumeId) -> impl Iterator<Item = Change> {
        let own =
            [Table::Data, Table::Notice].map(|table| Change::Remove(table.range(volume, ALL)));
        own.into_iter().chain(SharedLog::forget(volume))
    }

    /// Drops what a newer record has made obsolete. The changes must be stored with that record.
    pub fn follow(&mut self, host: &Host, record: &Volume) -> Vec<Change> {
        let has_ended = record.log.id != self.id || record.is_deleted;
        let has_left = (host.standing.server()).is_some_and(|it| record.log.seat_of(it).is_none());
        let covered = if has_ended || has_left && !mutant!(leaver_keeps_entries) {
            u64::MAX
        } else {
            record.mark.number
        };

        let mut batch = Vec::new();
        self.data.drop_through(self.volume, covered, &mut batch);
        self.notices.drop_through(self.volume, covered, &mut batch);
        if has_ended {
            if self.shared.names().next().is_some() {
                batch.extend(SharedLog::forget(self.volume));
            }
            *self = Self::new(record);
        }
        batch
    }

    /// Notes that the manager has sent a record that names this log.
    pub fn vouch(&mut self, id: LogId) {
        self.is_from_the_manager |= id == self.id;
    }

    pub fn note_damage(&mut self, key: Key) {
        self.damaged.insert(name_of(key));
    }

    pub fn used_bytes(&self) -> u64 {
        self.data.used_bytes + self.notices.used_bytes + self.shared.used_bytes()
    }

    /// Drops the shared entries that are due, for a log that nobody asks anything.
    pub fn collect_due(&mut self, host: &Host) {
        self.shared.collect_due(host);
    }

    /// Whether the member speaks for the log, and can read all that it holds of it.
    pub fn is_sound(&self, host: &Host, record: &Volume) -> bool {
        self.seat(host, record, false).is_ok()
            && !record.is_deleted
            && self.damaged.iter().all(|name| self.key_of(name).is_none())
    }

    pub fn append(
        &mut self,
        host: &Host,
        call: &Call,
        (header, seal, fragment): (EntryHeader, EntrySeal, Bytes),
        drop_through: u64,
    ) -> Result<Answer, Refusal> {
        let (record, code) = (&*call.volume, call.volume.code.log());
        if !(mutant!(appends_past_fence) && header.log == self.id) {
            self.require_holder(call, header.log)?;
        }
        let position = self.seat(host, record, mutant!(admit_late_acks))?;

        let charge_bytes = fragment.len() as u64 + EntryHeader::OVERHEAD_BYTES;
        call.require_well_formed(charge_bytes <= charge(code, EntryHeader::MAX_PAYLOAD_BYTES))?;
        call.require_well_formed(!matches!(header.kind, EntryKind::Shared(_)))?;
        if seal.check(code, position, fragment.clone()).is_err() {
            // The fragment may be for a position that the member had earlier. It then precedes the commit that changed
            // the seat. The request's revision does not tell, since a repeat has its sender's newest.
            call.require(header.number > record.mark.number || mutant!(convicts_late_entries))?;
            return Err(call.convict(Misbehaviour::InconsistentWrite));
        }

        let mut batch = Vec::new();
        self.dropped_through = self.dropped_through.max(drop_through);
        self.data
            .drop_through(self.volume, drop_through, &mut batch);
        mutant!(drops_notices => self.notices.drop_through(self.volume, drop_through, &mut batch));

        let name = header.name(&seal);
        let is_obsolete = name.number <= record.mark.number
            || header.kind == EntryKind::Data && name.number <= self.dropped_through;
        let fits = is_obsolete
            || self.used_bytes() + charge_bytes <= record.log.quota_bytes
            || self.key_of(&name).is_some();

        // A repeat is written again. That makes it wait for the disk like the first, and mends its row.
        if fits && !is_obsolete {
            let entries = match header.kind {
                EntryKind::Data => &mut self.data,
                _ => &mut self.notices,
            };
            entries.insert(name, charge_bytes);
            self.damaged.remove(&name);
            let key = (entries.table).hashed_key(self.volume, name.number, name.digest);
            batch.push(Change::Put(key, rows::encode(&(header, seal)), fragment));
        }
        if !batch.is_empty() {
            host.storage.apply(batch);
        }
        if !fits {
            return Err(Refusal::OverQuota);
        }
        mutant!(acks_unsynced => return Ok(Answer::Now(Reply::Done)));
        Ok(Answer::OnceDurable(Reply::Done))
    }

    /// A yes need not wait for the disk, since a crash can only take the member back to an earlier
    /// record, and no fence that it has acknowledged is lost in one.
    pub fn confirm(&self, host: &Host, call: &Call, id: LogId) -> Result<Answer, Refusal> {
        self.require_holder(call, id)?;
        self.seat(host, &call.volume, mutant!(admit_late_confirmations))?;
        Ok(Answer::Now(Reply::Done))
    }

    /// The log, if [`Self::confirm`] would say yes to this caller. It accuses nobody.
    pub fn open_for(&self, host: &Host, call: &Call) -> Option<LogId> {
        let confirms = || self.confirm(host, call, self.id).is_ok() || mutant!(every_get_confirms);
        (call.volume.is_used_by(&call.caller) && confirms()).then_some(self.id)
    }

    /// Tells a reader that the commit of this record has all that the member knows of. A member that does not speak
    /// for the log may have forgotten an entry or a proposal. A yes need not wait for the disk, since all that the
    /// member has acknowledged is in its memory.
    pub fn confirm_current(
        &self,
        host: &Host,
        call: &Call,
        revision: u64,
    ) -> Result<Answer, Refusal> {
        let record = &*call.volume;
        let is_newest = record.revision == revision || mutant!(current_ignores_records);
        call.require(is_newest && record.log.sharing.is_none() && !record.is_deleted)?;
        self.seat(host, record, mutant!(current_unseated))?;

        let has_entries = self.used_bytes() > 0 && !mutant!(current_ignores_entries);
        mutant!(current_ignores_notices => let has_entries = has_entries && self.data.used_bytes > 0);
        let has_proposal =
            host.records.proposal(self.volume).is_some() && !mutant!(current_ignores_proposals);
        match has_entries || has_proposal {
            true => Err(Refusal::Conflict),
            false => Ok(Answer::Now(Reply::Done)),
        }
    }

    /// Answers a client of a shared log. `is_granted` is what to say if the caller has no grant.
    pub fn ask(
        &mut self,
        host: &Host,
        call: &Call,
        (id, ask, payload): (LogId, Ask, Bytes),
        is_granted: Result<(), Refusal>,
    ) -> Result<Answer, Refusal> {
        let is_excused = mutant!(fenced_answers) && matches!(ask, Ask::Highest { .. });
        call.require(id == self.id && (call.volume.is_shared() || is_excused))?;
        is_granted?;
        let position = self.seat(host, &call.volume, false)?;
        self.shared.answer(host, call, position, (ask, payload))
    }

    pub fn list(&self, host: &Host, call: &Call, id: LogId) -> Result<Answer, Refusal> {
        self.require_closer(call, id)?;
        if let Err(refusal) = self.seat(host, &call.volume, mutant!(admit_late_denials)) {
            // The list may lack entries. So it is given only to a closer that knows the member as lost, and
            // therefore counts it in no quorum.
            let log = &call.volume.log;
            let seat = host.standing.server().and_then(|it| log.seat_of(it));
            if !seat.is_some_and(|(position, _)| log.lost_members.contains(position)) {
                return Err(refusal);
            }
            call.require(call.revision == call.volume.revision)?;
        }
        let permit = self.lists.try_acquire_arc().ok_or(Refusal::Busy)?;

        let both = self.data.charges.keys().chain(self.notices.charges.keys());
        let mut names: Vec<_> = both.chain(self.shared.names()).copied().collect();
        names.sort();
        let fence = host.storage.sync();
        Ok(Answer::after(async move {
            fence.await;
            drop(permit);
            Ok((Reply::Entries(names), Bytes::new()))
        }))
    }

    /// A fragment checks itself, so it is served even by a member that may have forgotten others.
    pub fn fetch(
        &self,
        host: &Host,
        call: &Call,
        id: LogId,
        name: EntryName,
    ) -> Result<Answer, Refusal> {
        self.require_closer(call, id)?;
        let may_deny = self.seat(host, &call.volume, mutant!(admit_late_denials));
        let Some(key) = self.key_of(&name) else {
            return may_deny.map(|_| Answer::OnceDurable(Reply::Denied));
        };
        let is_shared = call.volume.log.sharing.is_some();
        let permit = (!is_shared).then(|| self.fetches.try_acquire_arc().ok_or(Refusal::Busy));
        let permit = permit.transpose()?;

        let (fence, row) = (host.storage.sync(), host.storage.read_row(key));
        Ok(Answer::after(async move {
            let ((), row) = futures::join!(fence, row);
            drop(permit);
            let row = row.map_err(|_| Refusal::Missing)?;
            if is_of_another_log(&row, id) && !mutant!(serves_leftovers) {
                return may_deny.map(|_| (Reply::Denied, Bytes::new()));
            }
            let mut fragment = &row[..];
            let reply = match is_shared {
                true => BorshDeserialize::deserialize(&mut fragment).map(Reply::Replica),
                false => BorshDeserialize::deserialize(&mut fragment)
                    .map(|(header, seal)| Reply::Fragment { header, seal }),
            };
            Ok((
                reply.map_err(|_| Refusal::Missing)?,
                row.slice_ref(fragment),
            ))
        }))
    }

    /// Drops the entries that the steward has passed over, so that no later closer counts them.
    pub fn drop_entries(
        &mut self,
        host: &Host,
        call: &Call,
        names: &[EntryName],
    ) -> Result<Answer, Refusal> {
        self.seat(host, &call.volume, false)?;
        let mut batch = Vec::new();
        for entries in [&mut self.data, &mut self.notices] {
            for name in names {
                if let Some(charge) = entries.charges.remove(name) {
                    entries.used_bytes -= charge;
                    let key = (entries.table).hashed_key(self.volume, name.number, name.digest);
                    batch.push(rows::remove(key));
                }
            }
        }
        if !batch.is_empty() {
            host.storage.apply(batch);
        }
        Ok(Answer::OnceDurable(Reply::Done))
    }

    /// A log that is not fenced has had only one user.
    fn require_holder(&self, call: &Call, id: LogId) -> Result<(), Refusal> {
        call.require(id == self.id && !call.volume.log.is_fenced)?;
        call.require_user(true)
    }

    fn require_closer(&self, call: &Call, id: LogId) -> Result<(), Refusal> {
        call.require(id == self.id && call.volume.log.is_fenced)?;
        call.require_user(false)
    }

    /// The member's position, if it speaks for the log.
    fn seat(&self, host: &Host, record: &Volume, is_excused: bool) -> Result<Position, Refusal> {
        assert_eq!((record.id, record.log.id), (self.volume, self.id));
        let seat = (host.standing.server()).and_then(|server| record.log.seat_of(server));
        seat.filter(|&(_, seat)| host.standing.covers(seat, self.is_from_the_manager) || is_excused)
            .map(|(position, _)| position)
            .ok_or(Refusal::NotAdmitted)
    }

    /// The row of an entry that is held.
    fn key_of(&self, name: &EntryName) -> Option<Key> {
        let mut kinds = [&self.data, &self.notices].into_iter();
        let Some(entries) = kinds.find(|entries| entries.charges.contains_key(name)) else {
            return self.shared.key_of(name);
        };
        Some((entries.table).hashed_key(self.volume, name.number, name.digest))
    }
}

pub fn name_of(key: Key) -> EntryName {
    EntryName {
        number: key.number,
        digest: key.digest,
    }
}

/// The row of every kind of entry begins with its header.
fn is_of_another_log(mut row: &[u8], log: LogId) -> bool {
    EntryHeader::deserialize(&mut row).is_ok_and(|header| header.log != log)
}

/// The bytes before the fragment in an entry's row, which depend only on the code.
fn head_bytes(code: LogCode) -> u64 {
    let header = EntryHeader {
        log: LogId::default(),
        number: 0,
        kind: EntryKind::Data,
    };
    rows::encode(&(header, EntrySeal::new(code, &[]).0)).len() as u64
}
