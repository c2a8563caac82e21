//! The tables of all that the manager must not forget, and their stored format.
//!
//! The whole state is held in memory. A change that was made there and not committed would be lost
//! at the next start, after nodes had acted on it. So a [`Table`] cannot be changed without noting
//! which rows are dirty.
//!
//! A row's key is one byte that names its table, then the entry's key in Borsh. Its value is the
//! entry in Borsh, so the order of the fields and variants in this file is part of the format.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::io;
use std::ops::{Deref, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{
    Allowance, ApiTokenView, AttachmentId, FIRST_FORMAT, FORMATS, Purpose, Revocation, Role,
};
use stonework_ledger::Standing;
use stonework_map::{
    Access, Group, GroupId, Limits, LogId, LogSeat, LostMembers, PinId, PublicKey, Record,
    ServerId, Signed, Term, Verified, Volume, VolumeId,
};
use stonework_mutant::mutant;

use super::FormatState;
use super::checksum::{self, Checksum};
use super::servers::unusable_key;
use crate::audit::UnloggedAct;
use crate::domains;
use crate::hashed_map::HashedMap;
use crate::names::UNNAMED;
use crate::rows::{Change, LoadError, Row};

/// The key of the row of [`Meta`]. Each format of the rows has its own, so that a release refuses
/// the others.
const META_KEY: &[u8] = b"meta 9";

/// Every release looks for this row before any other, so its bytes never change.
pub(super) const FORMAT: u8 = b'%';
const VOLUMES: u8 = b'v';
const UNLOGGED_ACTS: u8 = b'u';

const DEFAULT_REBUILD_BYTES_PER_SECOND: u64 = 64 << 20;

/// The counters, which only rise, and the commands that apply to all servers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Meta {
    pub(crate) manager: PublicKey,
    pub(crate) last_server: u32,
    pub(crate) last_group: u32,
    /// Volumes, attachments, revocations and scrubs take their numbers from this one counter.
    pub(crate) last_number: u64,
    /// The number of the last scrub that an admin started.
    pub(crate) scrub: u64,
    pub(crate) rebuild_bytes_per_second: Option<u64>,
    /// Rises at every start, election and recovery.
    pub(crate) term: Term,
    /// Where `last_number` leapt to when the term began.
    pub(crate) first_number: u64,
    /// The state is known to be out of date.
    pub(crate) is_recovering: bool,
    /// The database was empty, and not that of a new cluster, and no server has been found since.
    pub is_blank: bool,
    /// Where `last_number` leapt to when the last recovery ended.
    pub(crate) resumed_at: u64,
    /// The last term that has checked every log. No proposal of an earlier term has been signed, unless
    /// the state has its record.
    pub(crate) checked_term: Term,
    /// The birth time of the file by which a data directory is told from a copy of it.
    pub origin: Option<u128>,
    pub(crate) doubts: Doubts,
}

/// The rights that a copy of the state may have outlived. See [`super::doubts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Doubts {
    /// The admins whose revocations the state may lack.
    pub(crate) admins: BTreeSet<PublicKey>,
    /// The groups that were founded since, whose members need not have those revocations either.
    pub(crate) later_groups: BTreeSet<GroupId>,
}

/// See [`super::frozen`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Freeze {
    Frozen,
    Retired,
}

/// A record that this manager has signed or verified. The database's checksum stands in for the
/// signature's check when it is read back.
#[derive(Clone, Debug)]
pub(crate) struct Stored<T>(pub(crate) Verified<T>);

impl<T> Deref for Stored<T> {
    type Target = Verified<T>;

    fn deref(&self) -> &Verified<T> {
        &self.0
    }
}

impl<T: Record> BorshSerialize for Stored<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.signed().serialize(writer)
    }
}

impl<T: Record> BorshDeserialize for Stored<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let record = Signed::deserialize_reader(reader)?.verified_before();
        record.map(Self).map_err(io::Error::other)
    }
}

/// What a server last said that its disk can hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Capacity {
    pub(crate) slots: u64,
    pub(crate) row_bytes: u64,
}

/// A row has zeros for a capacity that is unknown.
fn write_capacity(value: &Option<Capacity>, writer: &mut impl io::Write) -> io::Result<()> {
    value.unwrap_or_default().serialize(writer)
}

fn read_capacity(reader: &mut impl io::Read) -> io::Result<Option<Capacity>> {
    let capacity = Capacity::deserialize_reader(reader)?;
    Ok(Some(capacity).filter(|&it| it != Capacity::default()))
}

/// What the admin wants of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Intent {
    Keep,
    /// Move its shards away, without ever leaving a group short of a member.
    Drain,
    /// Replace it as if it were dead, and then forget it.
    Abandon,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ServerEntry {
    pub(crate) name: String,
    pub(crate) key: PublicKey,
    pub(crate) domain: String,
    /// Rises when an admin corrects the domain.
    pub(crate) domain_revision: u64,
    pub(crate) intent: Intent,
    /// An admin has removed it by force, and so lets closes do without what it has stored.
    pub(crate) is_given_up: bool,
    /// A recovery knows only a retired key of it. The server may yet show a newer one.
    pub(crate) awaits_key: bool,
    /// When its [maintenance](crate::requests::maintenance) ends, in seconds since 1970.
    pub(crate) maintenance_until: Option<u64>,
    /// As last reported.
    pub(crate) address: Option<String>,
    /// Counts the changes of its address or key.
    pub(crate) relocations: u64,
    /// Unknown until it has reported, also if a recovery has found the server in a group's record.
    #[borsh(serialize_with = "write_capacity", deserialize_with = "read_capacity")]
    pub(crate) capacity: Option<Capacity>,
    /// The slots that an admin last stated or accepted for it, or the most that it has claimed since.
    pub(crate) peak_slots: u64,
    pub(crate) standing: Standing,
    /// Every group that has ever named the server, which may come back on a disk of any age and
    /// must hear that it has left.
    pub(crate) groups_ever: BTreeSet<GroupId>,
    /// The number up to which it owes no scrub, and the damage that it has reported at the end of the
    /// current scrub and of those that this has replaced.
    pub(crate) scrubbed: (u64, u64),
    /// It is [marked](crate::changed_disks), since its disk may be standing in for another.
    pub(crate) has_changed_disk: bool,
}

impl ServerEntry {
    /// A server that has yet to report. It need not make the scrub that is under way, since it
    /// holds nothing.
    pub(super) fn new(name: String, key: PublicKey, domain: String, scrub: u64) -> Self {
        Self {
            name,
            key,
            domain,
            domain_revision: 0,
            intent: Intent::Keep,
            is_given_up: false,
            awaits_key: false,
            maintenance_until: None,
            address: None,
            relocations: 0,
            capacity: None,
            peak_slots: 0,
            standing: Standing::default(),
            groups_ever: BTreeSet::new(),
            scrubbed: (scrub, 0),
            has_changed_disk: false,
        }
    }

    pub(crate) fn slots(&self) -> Option<u64> {
        self.capacity.map(|it| it.slots)
    }

    /// A seat of its last admitted run, against which a later standing shows what has happened since.
    pub(crate) fn last_seat(&self, id: ServerId) -> LogSeat {
        self.standing.seat(id, Term(0))
    }
}

/// A gateway, a library client or an admin.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeEntry {
    pub(crate) key: PublicKey,
    pub(crate) role: Role,
}

/// A volume's record, and what is wanted of its next ones.
///
/// A record takes a round of the volume's log to make, and that may have to wait. So an admin's
/// request changes only the wishes here, at once and durably. A deleted volume keeps its entry for
/// good, for the servers that come back on old disks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct VolumeEntry {
    pub(crate) name: String,
    pub(crate) record: Stored<Volume>,
    pub(crate) size_bytes: u64,
    pub(crate) limits: Limits,
    pub(crate) is_deleted: bool,
    /// The attachments that have ended, and whose grants the record does not void yet.
    pub(crate) ended_attachments: Vec<AttachmentId>,
    /// A lost manager may have given out grants of the record's epoch.
    pub(crate) has_unknown_grants: bool,
    /// An admin has attached or detached the volume since, without knowing of those.
    pub(crate) must_void_unknown_grants: bool,
    /// A lost manager may have given the name to another volume, and no admin has confirmed it since.
    pub(crate) has_doubtful_name: bool,
    /// A writer's attachment has ended, and no record has deposed it yet.
    pub(crate) needs_fence: bool,
    /// The revision of the last such record that fenced a log, or of one that voided a grant, or 0.
    pub(crate) fenced_at: u64,
    /// A server has been away while the volume had this log, and may lack entries or segments that
    /// nothing rebuilds until they are [committed](super::repairs).
    pub(crate) exposed_log: Option<LogId>,
    /// The log that the holder is told to leave.
    pub(crate) retiring_log: Option<LogId>,
    /// The log that an admin [lets end](crate::requests::salvage) without these members.
    pub(crate) salvaged_log: Option<(LogId, LostMembers)>,
    /// The most that any proposal of the next record takes beyond this one, at each server.
    pub(crate) proposed_space: BTreeMap<ServerId, crate::needs::Space>,
    /// The log may know of later records. None is made until it has been asked.
    pub(crate) needs_relearning: bool,
    /// The snapshots that the record lacks, the oldest first.
    pub(crate) wanted_snapshots: Vec<WantedSnapshot>,
    /// The snapshots that an admin has deleted, and that the record or a proposal may still have.
    pub(crate) deleted_snapshots: Vec<PinId>,
    /// The pin to which an admin has rolled the volume back, until a record has done that.
    pub(crate) wanted_rollback: Option<PinId>,
    /// Whether an admin wants the volume flattened, until a record says the same.
    pub(crate) wanted_flattening: Option<bool>,
    /// The groups that a resize has given the volume, until a record [has them](crate::spreading).
    pub(crate) wanted_groups: Vec<GroupId>,
    /// See [`stonework_control::Attachment::reconnect_below_bytes`].
    pub(crate) reconnect_below_bytes: u64,
    /// Set if the deleted volume is to stay in the [trash](crate::trash). It ends the row, and takes no byte unless it
    /// is set, as in the rows of earlier releases.
    #[borsh(serialize_with = "write_last", deserialize_with = "read_last")]
    pub(crate) trashed_at_seconds: Option<u64>,
}

fn write_last(value: &Option<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    value.iter().try_for_each(|it| it.serialize(writer))
}

fn read_last(reader: &mut impl io::Read) -> io::Result<Option<u64>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty())
        .then(|| borsh::from_slice(&rest))
        .transpose()
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct WantedSnapshot {
    pub(crate) id: PinId,
    pub(crate) name: String,
    /// Since 1970.
    pub(crate) asked_at_seconds: u64,
}

impl VolumeEntry {
    /// An entry of which nothing is wanted but what the record says.
    pub(super) fn new(name: String, record: Verified<Volume>) -> Self {
        Self {
            name,
            size_bytes: record.size_bytes,
            limits: record.limits,
            is_deleted: !record.is_live(),
            trashed_at_seconds: record.trashed_at_seconds,
            ended_attachments: Vec::new(),
            has_unknown_grants: false,
            must_void_unknown_grants: false,
            has_doubtful_name: false,
            needs_fence: false,
            fenced_at: 0,
            exposed_log: None,
            retiring_log: None,
            salvaged_log: None,
            proposed_space: BTreeMap::new(),
            needs_relearning: false,
            wanted_snapshots: Vec::new(),
            deleted_snapshots: Vec::new(),
            wanted_rollback: None,
            wanted_flattening: None,
            wanted_groups: Vec::new(),
            reconnect_below_bytes: 0,
            record: Stored(record),
        }
    }

    /// Whether an admin has made a change that the record lacks.
    pub(crate) fn is_ahead_of_record(&self) -> bool {
        let record = &self.record;
        !record.is_deleted
            && (self.needs_deletion()
                || self.trashed_at_seconds != record.trashed_at_seconds
                || self.wanted_rollback.is_some()
                || self.needs_fence
                || !self.ended_attachments.is_empty()
                || self.needs_new_epoch()
                || self.is_being_renamed()
                || self.has_new_settings())
    }

    /// Whether the record lacks the wanted size, limits or flattening.
    pub(crate) fn has_new_settings(&self) -> bool {
        self.wanted_flattening.is_some()
            || (self.size_bytes, self.limits) != (self.record.size_bytes, self.record.limits)
    }

    /// Whether the volume is deleted only in the database, with or without the trash.
    pub(crate) fn awaits_deletion(&self) -> bool {
        self.is_deleted && self.record.is_live()
    }

    /// Whether the volume's contents are to go, and its record still has them.
    pub(crate) fn awaits_purge(&self) -> bool {
        let is_purged = self.is_deleted && self.trashed_at_seconds.is_none();
        is_purged && !self.record.is_deleted && !self.record.is_remnant()
    }

    /// Whether that is so, or the volume is a remnant that has lost its last pin.
    pub(crate) fn needs_deletion(&self) -> bool {
        self.awaits_purge() || self.record.is_remnant() && self.record.pins.is_empty()
    }

    /// Forgets the rollback, the flattening and the groups that the next record has.
    pub(super) fn note_contents(&mut self, next: &Volume) {
        let is_new = next.view.commit > self.record.view.commit;
        let restored = next
            .pins
            .iter()
            .find(|it| is_new && it.restored_at == next.view.commit);
        (self.wanted_rollback).take_if(|id| {
            next.is_deleted || next.is_remnant() || restored.is_some_and(|it| it.id == *id)
        });
        (self.wanted_flattening).take_if(|it| *it == next.is_flattening() || !next.view.inherits);
        (self.wanted_groups).retain(|&it| next.share(it).is_none() && !self.is_deleted);
    }

    /// The groups that take the volume's new segments, or soon will.
    pub(crate) fn placed_groups(&self) -> Vec<GroupId> {
        let present = self.record.shares.iter().map(|it| it.group);
        present.chain(self.wanted_groups.iter().copied()).collect()
    }

    pub(crate) fn is_being_renamed(&self) -> bool {
        self.claimed_name() != self.record.name
    }

    /// The volume's name, even if a recovery has withheld it because another volume has it too.
    pub(crate) fn claimed_name(&self) -> &str {
        match self.name.starts_with(UNNAMED) || self.record.is_remnant() {
            true => &self.record.name,
            false => &self.name,
        }
    }

    /// Whether a grant that nobody knows of could be used.
    pub(crate) fn needs_new_epoch(&self) -> bool {
        self.has_unknown_grants
            && (self.must_void_unknown_grants || self.record.log.sharing.is_some())
    }

    /// Forgets the grants that the next record voids.
    pub(super) fn note_grants(&mut self, next: &Volume) {
        let is_same_epoch = next.grants.epoch == self.record.grants.epoch && !next.is_deleted;
        self.has_unknown_grants &= is_same_epoch;
        self.must_void_unknown_grants &= is_same_epoch;
        (self.ended_attachments).retain(|id| is_same_epoch && !next.grants.fenced.contains(id));
    }

    /// Forgets the wishes about snapshots that the next record fulfils.
    pub(super) fn note_snapshots(&mut self, next: &Volume) {
        let is_taken = |id: &PinId| next.snapshot(*id).is_some();
        (self.wanted_snapshots)
            .retain(|it| !is_taken(&it.id) && !self.deleted_snapshots.contains(&it.id));
        self.deleted_snapshots.retain(is_taken);
    }

    /// Whether an admin has deleted a snapshot that the record still has.
    pub(crate) fn is_deleting_snapshots(&self) -> bool {
        let is_taken = |&id: &PinId| self.record.snapshot(id).is_some();
        self.deleted_snapshots.iter().any(is_taken) && !self.record.is_deleted
    }

    /// The pins that are yet to be made.
    pub(crate) fn demanded_pins(&self) -> impl Iterator<Item = PinId> {
        let wanted = self.wanted_snapshots.iter().map(|it| it.id);
        wanted.filter(|id| !self.deleted_snapshots.contains(id) && !self.is_deleted)
    }

    /// Whether the wishes explain how the snapshots of a proposal differ from the record's.
    pub(crate) fn explains_snapshots(&self, next: &Volume) -> bool {
        let is_wanted = |id| self.wanted_snapshots.iter().any(|it| it.id == id);
        // A rollback goes before the deletion of its snapshot.
        let is_deleted = |id| {
            self.is_deleted
                || self.deleted_snapshots.contains(&id) && self.wanted_rollback != Some(id)
        };
        (next.snapshots()).all(|it| self.record.snapshot(it.id).is_some() || is_wanted(it.id))
            && (self.record.snapshots())
                .all(|it| next.snapshot(it.id).is_some() || is_deleted(it.id))
    }

    /// Whether the wishes explain that a proposal is in the trash, or is not. A purge may have overtaken the
    /// deletion.
    pub(crate) fn explains_trash(&self, next: &Volume) -> bool {
        [self.record.trashed_at_seconds, self.trashed_at_seconds].contains(&next.trashed_at_seconds)
            || self.awaits_purge()
    }

    /// Whether some of the volume's latest writes may have less than their full redundancy.
    pub(crate) fn is_exposed(&self) -> bool {
        !self.record.is_idle() && self.exposed_log == Some(self.record.log.id)
    }

    /// Whether the holder has been told to leave the present log.
    pub(crate) fn is_retiring(&self) -> bool {
        self.retiring_log == Some(self.record.log.id)
    }
}

/// A node's right to use a volume.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct AttachmentEntry {
    pub(crate) volume: VolumeId,
    /// Set if the right is only to read this snapshot.
    pub(crate) snapshot: Option<PinId>,
    pub(crate) node: String,
    pub(crate) access: Access,
    /// It only reads for now, and may take the volume over.
    pub(crate) is_standby: bool,
    /// Nothing reads this. It only keeps its place in the row.
    pub(crate) is_in_use: bool,
    pub(crate) claim: stonework_map::Claim,
}

impl AttachmentEntry {
    pub(crate) fn new(volume: VolumeId, node: String, access: Access) -> Self {
        Self {
            volume,
            snapshot: None,
            node,
            access,
            is_standby: false,
            is_in_use: true,
            claim: Default::default(),
        }
    }

    pub(crate) fn of_snapshot(volume: VolumeId, id: PinId, node: String) -> Self {
        Self {
            snapshot: Some(id),
            is_in_use: false,
            ..Self::new(volume, node, Access::ReadOnly)
        }
    }

    pub(crate) fn standby(volume: VolumeId, node: String) -> Self {
        Self {
            is_standby: true,
            is_in_use: false,
            ..Self::new(volume, node, Access::ReadOnly)
        }
    }
}

/// Shows that an admin's request has been applied.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdempotencyKey {
    pub(crate) request: u128,
    pub(crate) targets: Vec<Target>,
}

/// Something that an admin's request changes, or that its meaning depends on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Target {
    /// A volume with all its snapshots, or one snapshot; and all their attachments.
    Volume(String),
    Attachment {
        volume: String,
        node: String,
    },
    /// A node or a server, with its attachments, its key and its token.
    Node(String),
    RebuildRate,
    Everything,
    /// A tenant or an API token.
    Tenancy(String),
    /// The volume or attachment to which a request was applied, whatever has its name by now.
    Id(u64),
}

/// The latest token for a name.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TokenEntry {
    /// The hash of its secret, so that a copy of the database lets nobody in.
    pub(crate) hash: [u8; 32],
    pub(crate) purpose: Purpose,
    pub(crate) issuer: PublicKey,
    /// Since 1970.
    pub(crate) expires_at_seconds: u64,
    pub(crate) used_by: Option<PublicKey>,
}

/// An API token. Its row's key is the hash of its secret.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ApiTokenEntry {
    pub(crate) view: ApiTokenView,
    /// The token ends with any of these keys: that of the admin who made it, and that of its host.
    pub(crate) rests_on: Vec<PublicKey>,
}

/// Whose a key was, until it was changed or revoked.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetiredKey {
    pub(crate) name: String,
    pub(crate) server: Option<ServerId>,
}

thread_local! {
    /// Every look at a volume, a group or a node begins with one. So tests count a manager's work by these.
    pub(crate) static LOOKUPS: Cell<u64> = const { Cell::new(0) };
}

/// A map that cannot be changed without the change being noted.
pub(crate) struct Table<K, V> {
    tag: u8,
    entries: HashedMap<K, V>,
    dirty: BTreeSet<K>,
}

impl<K, V> Deref for Table<K, V> {
    type Target = HashedMap<K, V>;

    fn deref(&self) -> &Self::Target {
        LOOKUPS.with(|it| it.update(|count| count.wrapping_add(1)));
        &self.entries
    }
}

impl<
    K: Ord + Hash + Clone + BorshSerialize + BorshDeserialize,
    V: BorshSerialize + BorshDeserialize,
> Table<K, V>
{
    fn load(tag: u8, rows: &[Row]) -> Result<Self, LoadError> {
        let entries = rows
            .iter()
            .filter_map(|(key, value)| Some((key.strip_prefix(&[tag])?, value)))
            .map(|(key, value)| Ok((decode(key)?, decode(value)?)))
            .collect::<Result<_, LoadError>>()?;
        Ok(Self {
            tag,
            entries,
            dirty: BTreeSet::new(),
        })
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        self.dirty.insert(key.clone());
        self.entries.insert(key, value);
    }

    pub(super) fn remove(&mut self, key: &K) -> Option<V> {
        self.dirty.insert(key.clone());
        self.entries.remove(key)
    }

    /// Removes those of the entries in the range that are not to be kept.
    pub(super) fn retain_in(&mut self, range: RangeInclusive<K>, is_kept: impl Fn(&K) -> bool) {
        let keys = self.entries.range(range).map(|(key, _)| key);
        for key in Vec::from_iter(keys.filter(|it| !is_kept(it)).cloned()) {
            self.remove(&key);
        }
    }

    /// The entry, which must exist.
    pub(super) fn edit(&mut self, key: &K) -> &mut V {
        self.dirty.insert(key.clone());
        self.entries
            .get_mut(key)
            .expect("only entries that were just found are edited")
    }

    /// The entry, for a change that need not be stored until its next [`Self::edit`].
    pub(super) fn edit_in_memory(&mut self, key: &K) -> &mut V {
        self.entries
            .get_mut(key)
            .expect("only entries that were just found are edited")
    }

    fn take_changes(&mut self, changes: &mut Vec<Change>) {
        for key in std::mem::take(&mut self.dirty) {
            changes.push((
                encode(&(self.tag, &key)),
                self.entries.get(&key).map(encode),
            ));
        }
    }
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, LoadError> {
    borsh::from_slice(bytes).map_err(|_| LoadError::Format)
}

/// All that the manager stores.
pub struct State {
    /// What belongs to no table.
    pub meta: Meta,
    committed_meta: Option<Meta>,
    checksum: Checksum,
    pub(super) format: Table<(), FormatState>,
    pub(crate) servers: Table<ServerId, ServerEntry>,
    pub(crate) nodes: Table<String, NodeEntry>,
    pub(crate) groups: Table<GroupId, Stored<Group>>,
    pub(crate) volumes: Table<VolumeId, VolumeEntry>,
    pub(crate) attachments: Table<AttachmentId, AttachmentEntry>,
    /// The keys of the latest requests, numbered in order.
    pub(crate) idempotency_keys: Table<u64, IdempotencyKey>,
    pub(crate) tokens: Table<String, TokenEntry>,
    pub(crate) tenants: Table<String, Allowance>,
    pub(crate) api_tokens: Table<[u8; 32], ApiTokenEntry>,
    /// The names of the API tokens that have ended, by their hashes. A secret can follow from an idempotency
    /// key, and must not come back when that is used again.
    pub(crate) ended_api_tokens: Table<[u8; 32], String>,
    pub(crate) retired_keys: Table<PublicKey, RetiredKey>,
    /// A signed record of each retired key, for the servers to keep, by revision.
    pub(crate) revocations: Table<u64, Signed<Revocation>>,
    /// The latest terms in a row that have kept [`Volume::proposal_quorum`]: the first, and the last. Earlier
    /// releases took fewer members, and leave this row alone.
    pub(crate) strict_terms: Table<(), (Term, Term)>,
    /// A scrub's number, and the findings with which a status has shown it as over. Servers that were down may
    /// add more. Earlier releases leave this row alone.
    pub(crate) shown_findings: Table<(), (u64, Vec<(ServerId, u64)>)>,
    /// What was done to the state while no manager ran, in order. Earlier releases leave these rows alone.
    pub(crate) unlogged_acts: Table<u64, UnloggedAct>,
    /// What imports and exports have noted of snapshots. Earlier releases leave these rows alone.
    pub(crate) origins: Table<(VolumeId, PinId), stonework_control::SnapshotOrigin>,
    /// The [set](crate::snapshot_sets) of each snapshot that has one, which is named by its first.
    pub(crate) snapshot_sets: Table<(VolumeId, PinId), PinId>,
    /// The snapshots that any tenant may clone.
    pub(crate) images: Table<(VolumeId, PinId), ()>,
    /// The pin that has [each one's copy](crate::requests::image_copies). Earlier releases leave these rows alone.
    pub(crate) image_copies: Table<(VolumeId, PinId), (VolumeId, PinId)>,
    /// Only of volumes that are not purged.
    pub(crate) backups: Table<VolumeId, super::backups::BackupNotes>,
    /// The groups whose records [may be old](super::frozen).
    pub(crate) frozen_groups: Table<GroupId, Freeze>,
    /// The servers that have come with blank disks while any group was frozen.
    pub(crate) blank_arrivals: Table<ServerId, ()>,
}

impl State {
    /// The state of a cluster whose manager's key has signed nothing yet.
    pub fn of_new_cluster(manager: PublicKey) -> Self {
        let mut state = Self::load(&[], manager).expect("there are no rows to be wrong");
        state.meta.is_recovering = false;
        state.meta.is_blank = false;
        if FORMATS.newest > FIRST_FORMAT {
            (state.format).insert((), FormatState::Confirmed(FORMATS.newest));
        }
        state
    }

    /// Reads the rows. Without any, the state has been lost, and must be recovered.
    pub fn load(rows: &[Row], manager: PublicKey) -> Result<Self, LoadError> {
        // A release with another format may have another checksum too, so the format comes first.
        let format = Table::<(), FormatState>::load(FORMAT, rows)?;
        if let Some(later) = format.values().find(|it| it.required() > FORMATS.newest) {
            return Err(LoadError::LaterFormat(later.required()));
        }
        let meta_row = rows.iter().find(|(key, _)| key == META_KEY);
        if meta_row.is_none() && !rows.is_empty() {
            return Err(LoadError::Format);
        }
        let checksum = Checksum::verify(rows)?;
        let committed_meta: Option<Meta> = meta_row.map(|(_, value)| decode(value)).transpose()?;
        let meta = committed_meta.clone().unwrap_or(Meta {
            manager,
            last_server: 0,
            last_group: 0,
            last_number: 0,
            scrub: 0,
            rebuild_bytes_per_second: Some(DEFAULT_REBUILD_BYTES_PER_SECOND),
            term: Term(0),
            first_number: 0,
            is_recovering: true,
            is_blank: true,
            resumed_at: 0,
            checked_term: Term(0),
            origin: None,
            doubts: Doubts::default(),
        });
        if meta.manager != manager {
            return Err(LoadError::OtherKey(meta.manager));
        }
        Ok(Self {
            meta,
            committed_meta,
            checksum,
            format,
            servers: Table::load(b's', rows)?,
            nodes: Table::load(b'n', rows)?,
            groups: Table::load(b'g', rows)?,
            volumes: Table::load(VOLUMES, rows)?,
            attachments: Table::load(b'a', rows)?,
            idempotency_keys: Table::load(b'o', rows)?,
            tokens: Table::load(b't', rows)?,
            tenants: Table::load(b'T', rows)?,
            api_tokens: Table::load(b'A', rows)?,
            ended_api_tokens: Table::load(b'E', rows)?,
            retired_keys: Table::load(b'r', rows)?,
            revocations: Table::load(b'x', rows)?,
            strict_terms: Table::load(b'q', rows)?,
            shown_findings: Table::load(b'f', rows)?,
            unlogged_acts: Table::load(UNLOGGED_ACTS, rows)?,
            origins: Table::load(b'O', rows)?,
            images: Table::load(b'P', rows)?,
            image_copies: Table::load(b'C', rows)?,
            backups: Table::load(b'K', rows)?,
            snapshot_sets: Table::load(b'S', rows)?,
            frozen_groups: Table::load(b'F', rows)?,
            blank_arrivals: Table::load(b'B', rows)?,
        })
    }

    /// What has changed since the last call.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut changes = Vec::new();
        self.format.take_changes(&mut changes);
        self.servers.take_changes(&mut changes);
        self.nodes.take_changes(&mut changes);
        self.groups.take_changes(&mut changes);
        self.volumes.take_changes(&mut changes);
        self.attachments.take_changes(&mut changes);
        self.idempotency_keys.take_changes(&mut changes);
        self.tokens.take_changes(&mut changes);
        self.tenants.take_changes(&mut changes);
        self.api_tokens.take_changes(&mut changes);
        self.ended_api_tokens.take_changes(&mut changes);
        self.retired_keys.take_changes(&mut changes);
        self.revocations.take_changes(&mut changes);
        self.strict_terms.take_changes(&mut changes);
        self.shown_findings.take_changes(&mut changes);
        self.unlogged_acts.take_changes(&mut changes);
        self.origins.take_changes(&mut changes);
        self.images.take_changes(&mut changes);
        self.image_copies.take_changes(&mut changes);
        self.backups.take_changes(&mut changes);
        self.snapshot_sets.take_changes(&mut changes);
        self.frozen_groups.take_changes(&mut changes);
        self.blank_arrivals.take_changes(&mut changes);

        if self.committed_meta.as_ref() != Some(&self.meta) {
            changes.push((META_KEY.to_vec(), Some(encode(&self.meta))));
            self.committed_meta = Some(self.meta.clone());
        }
        self.checksum.cover(&mut changes);
        changes
    }

    /// How many volumes' entries are among those.
    pub(crate) fn count_changed_volumes(&self) -> usize {
        self.volumes.dirty.len()
    }

    /// Whether the changes are to volumes' entries alone. Those of an admin include an idempotency key.
    pub fn are_only_records(changes: &[Change]) -> bool {
        changes
            .iter()
            .all(|(key, _)| key[0] == VOLUMES || key == checksum::KEY)
    }

    /// Whether the two databases differ at most in their unlogged acts.
    pub fn are_alike(first: &[Row], second: &[Row]) -> bool {
        let matters = |(key, _): &&Row| key.first() != Some(&UNLOGGED_ACTS) && key != checksum::KEY;
        (first.iter().filter(matters)).eq(second.iter().filter(matters))
    }

    /// Leaves a line of the audit trail for the next manager to write.
    pub fn note_act(&mut self, act: UnloggedAct) {
        let number = self.unlogged_acts.len() as u64;
        self.unlogged_acts.insert(number, act);
    }

    /// Writes those lines, and forgets them.
    pub fn log_acts(&mut self) {
        for number in Vec::from_iter(self.unlogged_acts.keys().copied()) {
            (self.unlogged_acts.remove(&number).iter()).for_each(UnloggedAct::log);
        }
    }

    /// The state is from a back-up or an old copy.
    pub fn begin_recovery(&mut self) {
        self.meta.is_recovering = true;
        self.void_tokens();
        self.void_consents();
        for id in Vec::from_iter(self.all_groups().map(|it| it.id)) {
            self.frozen_groups.insert(id, Freeze::Frozen);
        }
        let kept = self.volumes.iter().filter(|(_, it)| !it.record.is_deleted);
        for id in kept.map(|(&id, _)| id).collect::<Vec<_>>() {
            let entry = self.volumes.edit(&id);
            entry.needs_relearning = true;
            // The unknown attachments have until the recovery's end to be claimed.
            entry.has_unknown_grants &= entry.must_void_unknown_grants;
        }
    }

    /// The state is a copy, which may or may not be the newest. `listed` are the admins of the manager's file.
    pub fn doubt(&mut self, listed: &[PublicKey]) {
        self.void_tokens();
        self.void_consents();
        // The removal of an admin that has joined leaves no trace on the servers.
        let joined = (self.nodes.iter())
            .filter(|(_, it)| it.role == Role::Admin && !listed.contains(&it.key));
        for name in Vec::from_iter(joined.map(|(name, _)| name.clone())) {
            self.nodes.remove(&name);
        }
        self.doubt_admins(listed);
        if !self.meta.is_recovering {
            self.doubt_volumes();
        }
    }

    /// Any token may have been used or withdrawn since this state was copied, and any image.
    fn void_tokens(&mut self) {
        for image in Vec::from_iter(self.images.keys().copied()) {
            self.images.remove(&image);
        }
        for name in self.tokens.keys().cloned().collect::<Vec<_>>() {
            self.tokens.remove(&name);
        }
        mutant!(keeps_api_tokens => return);
        for hash in Vec::from_iter(self.api_tokens.keys().copied()) {
            self.api_tokens.remove(&hash);
        }
    }

    /// Any consent to do without a server may have been withdrawn since this state was copied. A removal goes on
    /// as a drain, which loses nothing, unless the server is revoked. That one may have got a new key since.
    fn void_consents(&mut self) {
        mutant!(consent_outlasts_restore => return);
        let leavers = (self.servers.iter()).filter(|(_, it)| it.intent == Intent::Abandon);
        for id in Vec::from_iter(leavers.map(|(&id, _)| id)) {
            let entry = self.servers.edit(&id);
            entry.is_given_up = false;
            match entry.key == unusable_key(id) {
                true => entry.awaits_key = true,
                false => entry.intent = Intent::Drain,
            }
        }
        let salvaged = (self.volumes.iter()).filter(|(_, it)| it.salvaged_log.is_some());
        for id in Vec::from_iter(salvaged.map(|(&id, _)| id)) {
            self.volumes.edit(&id).salvaged_log = None;
        }
    }

    pub(super) fn doubt_admins(&mut self, listed: &[PublicKey]) {
        let joined = self.nodes.values().filter(|it| it.role == Role::Admin);
        let admins = joined.map(|it| &it.key).chain(listed);
        self.meta.doubts.admins.extend(admins);
    }

    pub(super) fn doubt_volumes(&mut self) {
        let kept = self.volumes.iter().filter(|(_, it)| !it.record.is_deleted);
        for id in Vec::from_iter(kept.map(|(&id, _)| id)) {
            let entry = self.volumes.edit(&id);
            entry.has_unknown_grants = true;
            entry.has_doubtful_name = true;
        }
    }

    /// How many servers the cluster has.
    pub fn count_servers(&self) -> usize {
        self.servers.len()
    }

    /// How many volumes it has, not counting deleted ones.
    pub fn count_volumes(&self) -> usize {
        self.volumes
            .keys()
            .filter(|&&id| !self.is_deleted(id))
            .count()
    }

    /// Whether the volume is deleted, or is about to be.
    pub(crate) fn is_deleted(&self, id: VolumeId) -> bool {
        self.volumes[&id].is_deleted
    }

    pub(crate) fn group(&self, id: GroupId) -> &Group {
        &self.groups[&id]
    }

    pub(crate) fn is_retired(&self, group: GroupId) -> bool {
        self.frozen_groups.get(&group) == Some(&Freeze::Retired)
    }

    /// Those that are not retired.
    pub(crate) fn all_groups(&self) -> impl Iterator<Item = &Group> + Clone {
        let groups = self.groups.values().map(|record| &***record);
        groups.filter(|it| !self.is_retired(it.id))
    }

    pub(crate) fn volume(&self, id: VolumeId) -> &Volume {
        &self.volumes[&id].record
    }

    /// The groups that name the server now, as a member or the former one.
    pub(crate) fn groups_of(&self, server: ServerId) -> impl Iterator<Item = &Group> {
        let groups = self.servers[&server]
            .groups_ever
            .iter()
            .map(|&id| self.group(id));
        groups.filter(move |group| {
            sources(group).any(|it| it == server) && !self.is_retired(group.id)
        })
    }

    /// The groups that the server is a member of.
    pub(crate) fn shards_of(&self, server: ServerId) -> impl Iterator<Item = &Group> {
        self.groups_of(server)
            .filter(move |group| members(group).any(|it| it == server))
    }

    /// The spelling that the cluster already has for this failure domain, if any.
    pub(crate) fn spell_domain(&self, typed: String) -> String {
        let identity = domains::identity(&typed);
        let mut known = self.servers.values().map(|server| &server.domain);
        let same = known.find(|domain| domains::identity(domain) == identity);
        same.cloned().unwrap_or(typed)
    }

    /// Two of these servers that are in one failure domain, the one that has come there last first. The
    /// planner makes no such group or log, but it may learn only later where the members are.
    pub(crate) fn two_in_one_domain(
        &self,
        mut servers: impl Iterator<Item = ServerId>,
    ) -> Option<[ServerId; 2]> {
        let mut seen = BTreeMap::new();
        let mut pair =
            servers.find_map(|id| Some([seen.insert(&self.servers.get(&id)?.domain, id)?, id]))?;
        pair.sort_by_key(|id| Reverse((self.servers[id].domain_revision, *id)));
        Some(pair)
    }

    pub(crate) fn is_in_maintenance(&self, server: ServerId) -> bool {
        (self.servers.get(&server)).is_some_and(|it| it.maintenance_until.is_some())
    }

    /// The failure domains of the group's other members, which the leaver's replacement must not be
    /// in.
    pub(crate) fn domains_without(&self, group: &Group, leaver: ServerId) -> Vec<&String> {
        let others = group
            .members
            .iter()
            .map(|shard| shard.endpoint.server)
            .filter(|&server| server != leaver);
        others.map(|server| &self.servers[&server].domain).collect()
    }
}

/// Takes a counter's next value.
pub(crate) fn next<T: Copy + std::ops::AddAssign + From<u8>>(counter: &mut T) -> T {
    *counter += T::from(1);
    *counter
}

/// The servers that are members of the group, in the order of their positions.
pub(crate) fn members(group: &Group) -> impl Iterator<Item = ServerId> + '_ {
    group.members.iter().map(|seat| seat.endpoint.server)
}

/// The members, and then the former one, unless that is a member under another key.
pub(crate) fn sources(group: &Group) -> impl Iterator<Item = ServerId> + '_ {
    let former = group.former.as_ref().map(|it| it.seat.endpoint.server);
    members(group).chain(former.filter(|&former| members(group).all(|it| it != former)))
}

/// The servers that are members of the volume's log. After a restore, some may not be registered.
pub(crate) fn log_members(volume: &Volume) -> impl Iterator<Item = ServerId> + '_ {
    volume.log.members.iter().map(|seat| seat.server)
}
