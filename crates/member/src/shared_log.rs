//! A member's side of a shared log: its announcements, its rows, its tags, and each client's share of its quota.
//!
//! [`Log`](crate::log::Log) has checked that the caller has a grant, that the log is open, and that
//! the member speaks for it.
//!
//! Only the entries are on the disk. A member that has restarted has forgotten what was announced, so it refuses the
//! log's clients, and serves only its closer.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::join_all;
use stonework_log::Tops;
use stonework_log::replica::{self, TagKey, shared_charge, unit_sectors, whole_units};
use stonework_map::{Misbehaviour, Position, PublicKey, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_storage::{Change, Key, Storage};
use stonework_task::Time;
use stonework_wire::{
    Announcement, Ask, EntryHeader, EntryName, Finished, Highest, Named, Refusal, Replica, Reply,
    Tag,
};
use subtle::ConstantTimeEq;

use crate::announcements::Announcements;
use crate::call::Call;
use crate::host::Host;
use crate::log::name_of;
use crate::registers::{Charge, Held, Registers};
use crate::responses::Answer;
use crate::rows::{self, Table};
use crate::shapes::Shapes;

/// An entry becomes a floor this long after its tags have come, unless its room is needed sooner. A
/// reader of a hot sector can then fetch the entry that it has just been told of.
const GRACE: Duration = Duration::from_secs(1);

/// The year 2262.
const NO_CLOCK_SHOWS_NS: u64 = 1 << 63;

pub struct SharedLog {
    volume: VolumeId,
    registers: Registers,
    /// Each sector's highest name, whether it was announced or stored.
    announced: Tops<Named>,
    announcements: Announcements,
    shapes: Shapes,
    /// The entries that were on the disk at the start, with their bytes. It is `None` if the log has begun since.
    loaded: Option<BTreeMap<EntryName, u64>>,
    /// The entries that have had q tags, each with the time at which it becomes a floor.
    proven: VecDeque<(Time, Named)>,
    /// What this member shares with the one at each position.
    tag_keys: OnceCell<Vec<TagKey>>,
}

impl SharedLog {
    pub fn new(record: &Volume) -> Self {
        // Even a log that is full of the smallest entries has fewer shapes.
        let max_shapes = 2 * record.log.quota_bytes / EntryHeader::OVERHEAD_BYTES;
        Self {
            volume: record.id,
            registers: Registers::default(),
            announced: Tops::default(),
            announcements: Announcements::new(unit_sectors(record)),
            shapes: Shapes::new(unit_sectors(record), max_shapes as usize),
            loaded: None,
            proven: VecDeque::new(),
            tag_keys: OnceCell::new(),
        }
    }

    /// The record's log, with the entries that are on the disk.
    pub fn load(record: &Volume, storage: &dyn Storage) -> Self {
        let rows = storage.keys(Table::Shared.range(record.id, 0..=u64::MAX), usize::MAX);
        let entries = (rows.into_iter()).map(|(key, bytes)| (name_of(key), u64::from(bytes)));
        Self {
            loaded: Some(entries.collect()),
            ..Self::new(record)
        }
    }

    /// Removes all the rows of a volume's shared log.
    pub fn forget(volume: VolumeId) -> [Change; 2] {
        [Table::Shared, Table::Floor].map(|table| Change::Remove(table.range(volume, 0..=u64::MAX)))
    }

    pub fn names(&self) -> impl Iterator<Item = &EntryName> {
        let loaded = self.loaded.iter().flat_map(BTreeMap::keys);
        self.registers.names().chain(loaded)
    }

    pub fn used_bytes(&self) -> u64 {
        let loaded = self.loaded.iter().flat_map(BTreeMap::values);
        self.registers.used_bytes() + loaded.sum::<u64>()
    }

    /// The row of an entry that is held.
    pub fn key_of(&self, name: &EntryName) -> Option<Key> {
        let is_loaded = self.loaded.as_ref().is_some_and(|it| it.contains_key(name));
        (is_loaded || self.registers.get(name).is_some()).then(|| self.key(Table::Shared, name))
    }

    /// Answers a client, as the member at `position`.
    pub fn answer(
        &mut self,
        host: &Host,
        call: &Call,
        position: Position,
        (ask, payload): (Ask, Bytes),
    ) -> Result<Answer, Refusal> {
        if ask != Ask::Confirm && self.may_have_forgotten(host, &call.volume, position) {
            return Err(Refusal::NeedsClose);
        }
        self.collect_due(host);

        match ask {
            Ask::Confirm => Ok(Answer::Now(Reply::Done)),
            Ask::Announce(announcement) => self.announce(host, call, announcement),
            Ask::Store {
                replica,
                is_write_back,
            } => self.store(host, call, position, (*replica, payload), is_write_back),
            Ask::Highest {
                sectors,
                wants_data,
            } => self.highest(host, call, sectors, wants_data),
            Ask::Fetch(named) => Ok(match self.holds(&named) {
                true => self.replica(host, &named.name),
                false => Answer::Now(Reply::Denied),
            }),
            Ask::Collect { tags, finished } => {
                let width = call.volume.log.members.len();
                call.require_well_formed(
                    tags.len() <= Ask::MAX_COLLECTED
                        && tags.iter().all(|(_, tags)| tags.len() <= width)
                        && finished.except.len() <= Finished::MAX_EXCEPTIONS,
                )?;
                self.finish(call.caller, finished);
                for (name, tags) in tags {
                    self.take_tags(host, call, position, name, &tags);
                }
                Ok(Answer::Now(Reply::Done))
            }
        }
    }

    /// Makes the floors whose grace has passed.
    pub fn collect_due(&mut self, host: &Host) {
        self.collect(host, host.context.now());
    }

    /// The log's record may not have reached the disk before the restart, and a manager of a lower term may have
    /// admitted this run so that the log looks new. So neither test would do alone.
    fn may_have_forgotten(&self, host: &Host, record: &Volume, position: Position) -> bool {
        let seat = record.log.members[usize::from(position)];
        (self.loaded.is_some() || !host.standing.is_of_this_run(seat))
            && record.log.quota_bytes > 0
            && !mutant!(restarted_member_answers)
    }

    fn holds(&self, named: &Named) -> bool {
        (self.registers.get(&named.name)).is_some_and(|held| held.sectors == named.sectors)
    }

    /// The answer is for whole blocks. A write of other sectors could otherwise take a lower number, and
    /// appear beneath one that has been read without it.
    fn announce(
        &mut self,
        host: &Host,
        call: &Call,
        announcement: Announcement,
    ) -> Result<Answer, Refusal> {
        let (record, named, author) = (&*call.volume, announcement.named, call.caller);
        if !host.grants.let_write(author, record.id) && !mutant!(readers_announce) {
            return Err(call.convict(Misbehaviour::Unauthorized));
        }
        let rival = self.announcements.rival_of(author, &announcement);
        call.require_well_formed(
            replica::is_well_formed(&named) && rival.is_none_or(|it| it.sectors == named.sectors),
        )?;
        check_number(host, call, named.name.number)?;

        let blocks = whole_units(&named.sectors.range(), unit_sectors(record));
        mutant!(numbers_by_sector => let blocks = named.sectors.range());
        let numbers = self.announced.runs(blocks).map(|(_, it)| it.name.number);
        let answer = Answer::Now(Reply::Number(numbers.max().unwrap_or(0)));

        let is_outdated = rival >= Some(named)
            || self.holds(&named)
            || self.announcements.is_late(author, &announcement);
        if is_outdated || mutant!(announcement_not_kept) {
            return Ok(answer);
        }
        let bytes = shared_charge(record, named.sectors, 1);
        let charge = Charge { bytes, author };
        if rival.is_none() && !mutant!(free_announcements) {
            let has_room = self.make_room(host, record, charge, false);
            self.require_room(has_room, &named)?;
        }
        self.registers.take_room(charge);
        if let Some(replaced) = self.announcements.open(announcement, charge) {
            self.registers.free_room(replaced);
        }
        self.raise(named);
        Ok(answer)
    }

    fn raise(&mut self, named: Named) {
        let is_written = |sectors| self.announced.runs(sectors).next().is_some();
        self.shapes.note(&named.sectors.range(), is_written);
        self.announced.raise(named.sectors.range(), named);
    }

    fn finish(&mut self, client: PublicKey, finished: Finished) {
        for (named, charge) in self.announcements.close_finished(client, finished) {
            self.registers.free_room(charge);
            self.registers.miss(named, charge);
        }
    }

    fn store(
        &mut self,
        host: &Host,
        call: &Call,
        position: Position,
        (replica, fragments): (Replica, Bytes),
        is_write_back: bool,
    ) -> Result<Answer, Refusal> {
        let record = &*call.volume;
        let named = replica::named(&replica).filter(|_| replica.header.log == record.log.id);
        let named = named.ok_or_else(|| call.convict(Misbehaviour::Malformed))?;
        let Named { name, sectors } = named;
        check_number(host, call, name.number)?;

        if !self.holds(&named) {
            let held = Held {
                sectors,
                charge: Charge {
                    bytes: shared_charge(record, sectors, replica.positions.len()),
                    author: replica.author.grant.claim().key,
                },
                fragments_bytes: fragments.len(),
                awaits_tags: self
                    .registers
                    .highest()
                    .runs(sectors.range())
                    .next()
                    .is_some(),
            };
            let covers =
                |it: Charge| it.author == held.charge.author && it.bytes >= held.charge.bytes;
            let is_announced = self.announcements.charges_of(named).any(covers);
            if !is_announced {
                let has_room = self.make_room(host, record, held.charge, is_write_back);
                self.require_room(has_room || self.registers.is_superseded(&named), &named)?;
            }

            let is_superseded = self.registers.is_superseded(&named);
            // Nothing is kept of such an entry, and its writer could close the announcement in any case.
            if !(is_superseded && is_announced && call.caller == held.charge.author) {
                check(host, call, position, &replica, name, &fragments)?;
            }
            for charge in self.announcements.close_stored(named) {
                self.registers.free_room(charge);
            }
            if !mutant!(store_announces_nothing) {
                self.raise(named);
            }
            if !is_superseded {
                self.registers.insert(name, held);
                let head = rows::encode(&replica);
                let row = Change::Put(self.key(Table::Shared, &name), head, fragments);
                host.storage.apply(vec![row]);
            }
        }

        let keys = (0..).zip(self.tag_keys(host, record));
        let tags = keys.map(|(to, key)| key.tag(record, position, to, name));
        Ok(Answer::OnceDurable(Reply::Tags(tags.collect())))
    }

    /// Says whether the log has room, if need be without the entries that await their grace.
    fn make_room(
        &mut self,
        host: &Host,
        record: &Volume,
        charge: Charge,
        is_write_back: bool,
    ) -> bool {
        if !self.has_room(record, charge, is_write_back) {
            self.collect(host, Time::MAX);
        }
        self.has_room(record, charge, is_write_back)
    }

    fn require_room(&self, has_room: bool, named: &Named) -> Result<(), Refusal> {
        let fits = has_room && self.shapes.has_room_for(&named.sectors.range());
        fits.then_some(()).ok_or(Refusal::OverQuota)
    }

    /// A writer may take only as much as it leaves free. So a hoarder gets half of the room at most, and
    /// nobody needs to know how many writers there are.
    ///
    /// The members may have given their room to different entries, and a read must not wait for a close.
    /// So a write-back may take any room that is left, up to half of the log for one author.
    fn has_room(&self, record: &Volume, charge: Charge, is_write_back: bool) -> bool {
        let (quota, used) = (
            record.log.quota_bytes,
            self.registers.used_bytes() + charge.bytes,
        );
        let share = self.registers.used_by(&charge.author) * u64::from(!mutant!(no_shares));
        match is_write_back && !mutant!(no_room_for_write_backs) {
            true => used <= quota && share <= quota / 2,
            false => used + share <= replica::writers_bytes(quota),
        }
    }

    fn highest(
        &self,
        host: &Host,
        call: &Call,
        sectors: Range<u64>,
        wants_data: bool,
    ) -> Result<Answer, Refusal> {
        call.require_well_formed(!sectors.is_empty() && sectors.end <= replica::MAX_SECTORS)?;
        let mut highest = Box::new(self.survey(&sectors, unit_sectors(&call.volume)));
        if highest.named.is_empty() {
            return Ok(Answer::Now(Reply::Highest(highest)));
        }

        let mut budget = Ask::max_enclosed_bytes(sectors.end - sectors.start);
        let wanted = highest.named.iter().filter(|Named { sectors: own, .. }| {
            wants_data && own.start < sectors.end && sectors.start < own.end
        });
        let affordable = wanted.map_while(|one| {
            let bytes = self.registers.get(&one.name)?.fragments_bytes + size_of::<Replica>();
            budget = budget.checked_sub(bytes)?;
            Some(read_row(&*host.storage, self.key(Table::Shared, &one.name)))
        });
        let reads = join_all(affordable);

        // A reader that hears a quorum name an entry does not write it back, so no crash may undo it.
        let durable = (!mutant!(names_unsynced)).then(|| host.storage.sync());
        Ok(Answer::after(async move {
            let (rows, _) = futures::join!(reads, futures::future::OptionFuture::from(durable));
            let (enclosed, mut fragments): (_, Vec<_>) = rows.into_iter().flatten().unzip();
            highest.enclosed = enclosed;
            let payload = match fragments.len() {
                1 => fragments.remove(0),
                _ => fragments.concat().into(),
            };
            Ok((Reply::Highest(highest), payload))
        }))
    }

    /// What the member knows of the blocks that these sectors touch, or of as many of them as one answer holds.
    fn survey(&self, sectors: &Range<u64>, unit: u64) -> Highest {
        let Range { start, mut end } = whole_units(sectors, unit);
        let mut stop_at = |sector: Option<u64>| {
            end = sector.map_or(end, |it| end.min(it - it % unit));
            start..end
        };
        let surplus = |tops: &Tops<Named>, blocks| {
            tops.runs(blocks)
                .nth(Ask::MAX_RUNS)
                .map(|(run, _)| run.start)
        };

        let blocks = stop_at(None);
        let blocks = stop_at(surplus(&self.announced, blocks));
        let blocks = stop_at(surplus(self.registers.highest(), blocks));
        let mut open = self.announcements.open_runs(&blocks);
        let mut rough = (self.shapes).rough(
            &(sectors.start..sectors.end.min(blocks.end)),
            Ask::MAX_RUNS + 1,
        );
        stop_at(open.get(Ask::MAX_RUNS).map(|run| run.start));
        let blocks = stop_at(rough.get(Ask::MAX_RUNS).copied());
        open.truncate(Ask::MAX_RUNS);
        rough.truncate(Ask::MAX_RUNS);

        let names =
            |tops: &Tops<Named>| BTreeSet::from_iter(tops.runs(blocks.clone()).map(|it| *it.1));
        let (named, announced) = (names(self.registers.highest()), names(&self.announced));
        Highest {
            end: blocks.end,
            announced: announced.difference(&named).copied().collect(),
            named: named.into_iter().collect(),
            rough,
            open,
            enclosed: Vec::new(),
        }
    }

    /// Serves an entry that is held, once all that the member has stored is durable.
    fn replica(&self, host: &Host, name: &EntryName) -> Answer {
        let row = read_row(&*host.storage, self.key(Table::Shared, name));
        let durable = host.storage.sync();
        Answer::after(async move {
            let (row, ()) = futures::join!(row, durable);
            let (replica, fragments) = row.ok_or(Refusal::Missing)?;
            Ok((Reply::Replica(Box::new(replica)), fragments))
        })
    }

    /// Only an entry that the member holds can become a floor. It would otherwise drop the old entries,
    /// and name nothing in their place.
    fn take_tags(
        &mut self,
        host: &Host,
        call: &Call,
        own: Position,
        name: EntryName,
        tags: &[(Position, Tag)],
    ) {
        let Some(&held) = self.registers.get(&name).filter(|held| held.awaits_tags) else {
            return;
        };
        let record = &*call.volume;
        let is_valid = |&&(from, tag): &&(Position, Tag)| {
            let key = self.tag_keys(host, record).get(usize::from(from));
            key.is_some_and(|key| tag.ct_eq(&key.tag(record, from, own, name)).into())
                || mutant!(unchecked_tags)
        };
        let signers: BTreeSet<_> = tags.iter().filter(is_valid).map(|(from, _)| from).collect();

        // Lying members can have spoiled f of the tags, and a change of this member's key all of them.
        let false_tags = tags.len() - signers.len();
        if false_tags > record.code.faults() && signers.len() > 1 {
            call.convict(Misbehaviour::ForgedTags);
        }

        if signers.len() >= record.code.log().quorum() - usize::from(mutant!(few_tags)) {
            self.registers.note_tags(&name);
            let sectors = held.sectors;
            (self.proven).push_back((host.context.now() + GRACE, Named { name, sectors }));
        }
    }

    fn collect(&mut self, host: &Host, until: Time) {
        let mut batch = Vec::new();
        while let Some((_, floor)) = self.proven.pop_front_if(|(due, _)| *due <= until) {
            if self.holds(&floor) {
                let dropped = self.registers.raise_floor(floor).into_iter();
                batch.extend(dropped.map(|name| rows::remove(self.key(Table::Shared, &name))));
            }
        }
        if !batch.is_empty() {
            host.storage.apply(batch);
        }
    }

    fn tag_keys(&self, host: &Host, record: &Volume) -> &[TagKey] {
        self.tag_keys.get_or_init(|| {
            let keys = record.log.sharing.iter().flat_map(|sharing| &sharing.keys);
            keys.map(|key| TagKey::new(&host.key, key)).collect()
        })
    }

    fn key(&self, table: Table, name: &EntryName) -> Key {
        table.hashed_key(self.volume, name.number, name.digest)
    }
}

/// A liar could otherwise take the highest number there is, and nobody could write after it.
fn check_number(host: &Host, call: &Call, number: u64) -> Result<(), Refusal> {
    let is_unchecked = number <= replica::MAX_UNCHECKED_NUMBER && !mutant!(checks_every_number);
    if is_unchecked
        || u128::from(number) <= host.context.wall_clock().as_nanos()
        || mutant!(no_clock)
    {
        return Ok(());
    }
    // A correct writer's is at most a little above what some correct member's clock has shown.
    if number > NO_CLOCK_SHOWS_NS {
        call.convict(Misbehaviour::Unauthorized);
    }
    Err(Refusal::NeedsClose)
}

/// Checks the writer's signature even if the writer itself sends the entry, or no reader could write it back.
fn check(
    host: &Host,
    call: &Call,
    position: Position,
    replica: &Replica,
    name: EntryName,
    fragments: &Bytes,
) -> Result<(), Refusal> {
    let (record, manager) = (&*call.volume, host.context.manager_key());
    let is_granted = host
        .grants
        .take(record, &replica.author.grant, &manager)
        .is_ok();
    if !is_granted || !replica::is_authored(record, &replica.author, name) {
        return Err(call.convict(Misbehaviour::Unauthorized));
    }
    let checked = replica::check_fragments(record.code.log(), position, replica, fragments.clone());
    checked
        .map(drop)
        .map_err(|_| call.convict(Misbehaviour::InconsistentWrite))
}

/// An entry's replica and its fragments.
fn read_row(
    storage: &dyn Storage,
    key: Key,
) -> impl Future<Output = Option<(Replica, Bytes)>> + use<> {
    let row = storage.read_row(key);
    async move {
        let row = row.await.ok()?;
        let mut fragments = &row[..];
        let replica = BorshDeserialize::deserialize(&mut fragments).ok()?;
        Some((replica, row.slice_ref(fragments)))
    }
}
