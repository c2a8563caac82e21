//! A member's side of a shared log: its rows, its tags, and each client's share of its quota.
//!
//! [`Log`](crate::log::Log) has checked that the caller has a grant, that the log is open, and that
//! the member speaks for it.

use std::cell::OnceCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use stonework_log::replica::{self, TagKey, shared_charge};
use stonework_map::{Misbehaviour, Position, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_storage::{Change, Key, Storage};
use stonework_task::Time;
use stonework_wire::{Ask, Author, EntryName, Named, Refusal, Replica, Reply, Tag};
use subtle::ConstantTimeEq;

use crate::call::Call;
use crate::host::Host;
use crate::log::name_of;
use crate::registers::{Held, Registers};
use crate::responses::Answer;
use crate::rows::{self, Table};

/// An entry becomes a floor this long after its tags have come, unless its room is needed sooner. A
/// reader of a hot sector can then fetch the entry that it has just been told of.
const GRACE: Duration = Duration::from_secs(1);

/// The year 2262.
const NO_CLOCK_SHOWS_NS: u64 = 1 << 63;

/// The rows that a starting server reads side by side.
const LOAD_WINDOW: usize = 64;

pub struct SharedLog {
    volume: VolumeId,
    registers: Registers,
    /// The entry with the highest timestamp, and its writer.
    latest: Option<(EntryName, Author)>,
    /// The entries whose rows could not be read at the start. Nothing tells which sectors they have, so
    /// the member says nothing more to clients. A closer is told of them, and gets no denial.
    unreadable: BTreeSet<EntryName>,
    /// The entries that have had q tags, each with the time at which it becomes a floor.
    proven: VecDeque<(Time, Named)>,
    /// What this member shares with the one at each position.
    tag_keys: OnceCell<Vec<TagKey>>,
}

impl SharedLog {
    pub fn new(volume: VolumeId) -> Self {
        Self {
            volume,
            registers: Registers::default(),
            latest: None,
            unreadable: BTreeSet::new(),
            proven: VecDeque::new(),
            tag_keys: OnceCell::new(),
        }
    }

    /// Reads the entries that are on the disk, for only their rows tell their sectors.
    pub async fn load(record: &Volume, storage: &dyn Storage) -> Self {
        let mut log = Self::new(record.id);
        let keys = |table: Table| storage.keys(table.range(record.id, 0..=u64::MAX), usize::MAX);
        let read = async |(key, _)| (key, read_row(storage, key).await);
        let mut entries = stream::iter(keys(Table::Shared))
            .map(read)
            .buffered(LOAD_WINDOW);

        while let Some((key, row)) = entries.next().await {
            let held = row.and_then(|(replica, fragments)| {
                let sectors = replica::named(&replica)?.sectors;
                log.note_time(name_of(key), &replica.author);
                Some(Held {
                    sectors,
                    charge: shared_charge(record, sectors, replica.positions.len()),
                    fragments_bytes: fragments.len(),
                    author: replica.author.grant.claim().key,
                    awaits_tags: true,
                })
            });
            match held {
                Some(held) => log.registers.insert(name_of(key), held),
                None => _ = log.unreadable.insert(name_of(key)),
            }
        }

        for (key, _) in keys(Table::Floor)
            .into_iter()
            .filter(|_| !mutant!(forgets_floors))
        {
            let name = name_of(key);
            if let Some(&Held { sectors, .. }) = log.registers.get(&name) {
                log.registers.raise_floor(Named { name, sectors });
            }
        }
        log
    }

    /// Removes all the rows of a volume's shared log.
    pub fn forget(volume: VolumeId) -> [Change; 2] {
        [Table::Shared, Table::Floor].map(|table| Change::Remove(table.range(volume, 0..=u64::MAX)))
    }

    pub fn names(&self) -> impl Iterator<Item = &EntryName> {
        self.registers.names().chain(&self.unreadable)
    }

    pub fn used_bytes(&self) -> u64 {
        self.registers.used_bytes()
    }

    pub fn is_readable(&self) -> bool {
        self.unreadable.is_empty()
    }

    pub fn has_floors(&self) -> bool {
        self.registers.has_floors()
    }

    /// The row of an entry that is held.
    pub fn key_of(&self, name: &EntryName) -> Option<Key> {
        let is_held = self.registers.get(name).is_some() || self.unreadable.contains(name);
        is_held.then(|| self.key(Table::Shared, name))
    }

    /// Answers a client, as the member at `position`.
    pub fn answer(
        &mut self,
        host: &Host,
        call: &Call,
        position: Position,
        (ask, payload): (Ask, Bytes),
    ) -> Result<Answer, Refusal> {
        if !self.is_readable() {
            return Err(Refusal::Missing);
        }
        self.collect_due(host);

        match ask {
            Ask::Time => Ok(Answer::Now(match self.latest.clone() {
                Some((name, author)) => {
                    Reply::Time(name.number, Some((name.digest, author).into()))
                }
                None => Reply::Time(0, None),
            })),
            Ask::Store {
                replica,
                is_write_back,
            } => self.store(host, call, position, (*replica, payload), is_write_back),
            Ask::Highest {
                sectors,
                below,
                wants_data,
            } => self.highest(host, call, sectors, below, wants_data),
            Ask::Fetch(named) => self.fetch(host, named),
            Ask::Collect(entries) => {
                let width = call.volume.log.members.len();
                call.require_well_formed(
                    entries.len() <= Ask::MAX_COLLECTED
                        && entries.iter().all(|(_, tags)| tags.len() <= width),
                )?;
                for (name, tags) in entries {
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

        // A liar could otherwise take the highest timestamp there is, and nobody could write after it.
        if u128::from(name.number) > host.wall_clock().as_nanos() && !mutant!(no_clock) {
            // A correct writer's is at most a little above what some correct member's clock has shown.
            if name.number > NO_CLOCK_SHOWS_NS {
                call.convict(Misbehaviour::Unauthorized);
            }
            return Err(Refusal::Busy);
        }

        if self.registers.get(&name).is_none() && !self.registers.is_superseded(&named) {
            let held = Held {
                sectors,
                charge: shared_charge(record, sectors, replica.positions.len()),
                fragments_bytes: fragments.len(),
                author: replica.author.grant.claim().key,
                awaits_tags: self.registers.has_entries_on(sectors.range()),
            };
            if !self.has_room(record, &held, is_write_back) {
                self.collect(host, Time::MAX);
            }
            if !self.registers.is_superseded(&named) {
                if !self.has_room(record, &held, is_write_back) {
                    return Err(Refusal::OverQuota);
                }
                check(host, call, position, &replica, name, &fragments)?;
                self.registers.insert(name, held);
                self.note_time(name, &replica.author);
                let head = rows::encode(&replica);
                let row = Change::Put(self.key(Table::Shared, &name), head, fragments);
                host.storage.apply(vec![row]);
            }
        }

        let keys = (0..).zip(self.tag_keys(host, record));
        let tags = keys.map(|(to, key)| key.tag(record, position, to, name));
        Ok(Answer::OnceDurable(Reply::Tags(tags.collect())))
    }

    fn note_time(&mut self, name: EntryName, author: &Author) {
        if self
            .latest
            .as_ref()
            .is_none_or(|(latest, _)| *latest < name)
        {
            self.latest = Some((name, author.clone()));
        }
    }

    /// A writer may take only as much as it leaves free. So a hoarder gets half of the room at most, and
    /// nobody needs to know how many writers there are.
    ///
    /// The members may have given their room to different entries, and a read must not wait for a close.
    /// So a write-back may take any room that is left, up to half of the log for one author.
    fn has_room(&self, record: &Volume, held: &Held, is_write_back: bool) -> bool {
        let (quota, used) = (
            record.log.quota_bytes,
            self.registers.used_bytes() + held.charge,
        );
        let share = self.registers.used_by(&held.author) * u64::from(!mutant!(no_shares));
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
        below: Option<Named>,
        wants_data: bool,
    ) -> Result<Answer, Refusal> {
        call.require_well_formed(!sectors.is_empty())?;
        let mut budget = Ask::max_enclosed_bytes(sectors.end - sectors.start);
        let (named, end) = match below {
            None => self.registers.highest(sectors),
            Some(bound) => {
                (self.registers.highest_below(sectors, &bound)).ok_or(Refusal::Collected)?
            }
        };
        if named.is_empty() {
            let enclosed = Vec::new();
            return Ok(Answer::Now(Reply::Highest {
                named,
                end,
                enclosed,
            }));
        }

        let wanted = named.iter().filter(|one| wants_data || one.sectors.is_trim);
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
            let rows = rows.into_iter().flatten();
            let (enclosed, mut fragments): (_, Vec<_>) = rows.unzip();
            let payload = match fragments.len() {
                1 => fragments.remove(0),
                _ => fragments.concat().into(),
            };
            Ok((
                Reply::Highest {
                    named,
                    end,
                    enclosed,
                },
                payload,
            ))
        }))
    }

    /// A denial tells a reader that the member has never held the entry, which it cannot know of one that
    /// it would have dropped.
    fn fetch(&self, host: &Host, named: Named) -> Result<Answer, Refusal> {
        let held = self.registers.get(&named.name);
        if held.is_some_and(|held| held.sectors == named.sectors) {
            Ok(self.replica(host, &named.name))
        } else if self.registers.is_superseded(&named) && !mutant!(denies_superseded) {
            Err(Refusal::Collected)
        } else {
            Ok(Answer::Now(Reply::Denied))
        }
    }

    /// Serves an entry that is held, once all that the member has stored is durable.
    pub fn replica(&self, host: &Host, name: &EntryName) -> Answer {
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

    /// A floor is stored in one batch with the drops that it allows, so a restart keeps both or neither.
    fn collect(&mut self, host: &Host, until: Time) {
        let mut batch = Vec::new();
        while let Some((_, floor)) = self.proven.pop_front_if(|(due, _)| *due <= until) {
            if self.registers.get(&floor.name).is_some() {
                batch.push(rows::put(self.key(Table::Floor, &floor.name), &()));
                for name in self.registers.raise_floor(floor) {
                    let tables = [Table::Shared, Table::Floor];
                    batch.extend(tables.map(|table| rows::remove(self.key(table, &name))));
                }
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
