//! What all of a server's groups share: its versions, its keys, the volumes' records, the
//! throttles, and the queues through which every message leaves.
//!
//! **The invariant.** Nothing is said before it is durable. Each message is queued with the latest
//! change to the store that it depends on, and that is never earlier than the latest change to the
//! metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stonework_map::{
    BadRecord, ExtentId, Group, GroupId, NodeKey, Position, PublicKey, ServerId, Shard, Signed,
    Verified, Volume, VolumeId,
};
use stonework_mutant::mutant;
use stonework_seal::Layout;

use super::digest_throttle::DigestThrottle;
use super::message::{Loopback, OWN_LINK, Output, ReplyTo};
use super::metadata::{self, Key};
use super::outbox::Outbox;
use super::quota::{Load, Payer};
use super::relay::{Relay, Withheld};
use super::settings::Settings;
use super::version_table::VersionTable;
use crate::storage::{PendingRequest, PendingRoom, Sequence, Storage};
use crate::tag::PairKeys;
use crate::wire::{Refusal, Request, Response, ResponseBody};
use crate::{Accusation, Clock, Misbehaviour, Rank, Suspect, Time, TokenBucket};

/// How far a rebuild may run ahead of its throttle, to make up for timers that fire late.
const REBUILD_BURST: Duration = Duration::from_millis(5);

type Volumes = FxHashMap<VolumeId, Verified<Volume>>;

fn is_in_group(volumes: &Volumes, extent: ExtentId, group: GroupId) -> bool {
    volumes
        .get(&extent.volume)
        .is_some_and(|volume| volume.group_of(extent.index) == group)
}

/// The group for which [`MemberContext::new_task`] made a task.
pub(super) fn group_of_task(task: u64) -> GroupId {
    GroupId((task >> 32) as u32)
}

pub(super) struct MemberContext<S> {
    pub version_table: VersionTable<S>,
    pub key: NodeKey,
    pub public_key: PublicKey,
    pub manager: PublicKey,
    pub settings: Settings,
    pub clock: Clock,
    pub relay: Relay,
    /// The newest record of each volume. Only [`Self::index_volume`] changes this field and the
    /// next two.
    pub volumes: Volumes,
    /// The volume whose record has the highest revision.
    newest_volume: Option<Verified<Volume>>,
    volumes_by_group: BTreeSet<(GroupId, VolumeId)>,
    /// Where to go on looking for data to discard, if there may be any.
    pub discard_from: Option<ExtentId>,
    /// See [`Self::trust_extent`].
    trusted_extents: BTreeSet<ExtentId>,
    /// The latest change to the metadata, apart from the peers' notices. Every message waits for
    /// it.
    last_metadata: Sequence,
    rebuild_throttle: TokenBucket,
    pub digest_throttle: DigestThrottle,
    /// When a client may next have an extent resynced that is not known to differ, in any group.
    pub next_early_resync_at: Time,
    outputs: Outbox<Output>,
    loopback: Outbox<Loopback>,
    pair_keys: BTreeMap<PublicKey, Arc<PairKeys>>,
    /// It starts at random, so that a response to a request from before a restart matches no task.
    last_task: u32,
}

impl<S: Storage> MemberContext<S> {
    pub fn new(
        version_table: VersionTable<S>,
        key: NodeKey,
        manager: PublicKey,
        settings: Settings,
        trusted_extents: Vec<ExtentId>,
        seed: [u8; 32],
        clock: Clock,
    ) -> Self {
        Self {
            version_table,
            public_key: key.public(),
            key,
            manager,
            settings,
            clock,
            relay: Relay::default(),
            volumes: Volumes::default(),
            newest_volume: None,
            volumes_by_group: BTreeSet::new(),
            discard_from: Some(ExtentId::default()),
            trusted_extents: trusted_extents.into_iter().collect(),
            last_metadata: 0,
            rebuild_throttle: TokenBucket::new(REBUILD_BURST),
            digest_throttle: DigestThrottle::default(),
            next_early_resync_at: Time::ZERO,
            outputs: Outbox::new(),
            loopback: Outbox::new(),
            pair_keys: BTreeMap::new(),
            last_task: u32::from_le_bytes([seed[0], seed[1], seed[2], seed[3]]),
        }
    }

    /// This server's shard among `shards`. A record from before a change of key names the former
    /// key.
    pub fn own_shard<'a>(&self, shards: impl IntoIterator<Item = &'a Shard>) -> Option<&'a Shard> {
        shards
            .into_iter()
            .find(|shard| self.key.is_or_was(&shard.endpoint.key))
    }

    pub fn pair_keys(&mut self, peer: &PublicKey) -> Arc<PairKeys> {
        self.pair_keys
            .entry(*peer)
            .or_insert_with(|| Arc::new(PairKeys::new(&self.key, peer)))
            .clone()
    }

    /// A new id for requests to peers. It names the group, so that a response finds its replica.
    pub fn new_task(&mut self, group: GroupId) -> u64 {
        self.last_task = self.last_task.wrapping_add(1);
        u64::from(group.0) << 32 | u64::from(self.last_task)
    }

    /// A factor from 1 to 1.25 that differs between servers, for spreading their timers.
    pub fn jitter(&self) -> f64 {
        1.0 + f64::from(self.last_task % 64) / 256.0
    }

    // Messages.

    /// Responds once every change so far is durable.
    pub fn reply(&mut self, to: ReplyTo, body: ResponseBody) {
        self.reply_after(self.version_table.storage.written(), to, body);
    }

    /// Responds once the change that the response `depends_on` is durable.
    #[inline]
    pub fn reply_after(&mut self, depends_on: Sequence, to: ReplyTo, body: ResponseBody) {
        mutant!(answers_before_sync => let depends_on = self.last_metadata);
        let depends_on = depends_on.max(self.last_metadata);
        let response = Response {
            id: to.id,
            epoch: to.epoch,
            is_full: self.version_table.storage.is_full(),
            body,
        };
        match to.caller.link {
            OWN_LINK => self.loopback.push(depends_on, Loopback::Response(response)),
            link => self
                .outputs
                .push(depends_on, Output::Respond(link, response)),
        }
    }

    pub fn send_request(&mut self, peer: ServerId, request: Request) {
        self.outputs
            .push(self.last_metadata, Output::Request(peer, request));
    }

    pub fn send_to_self(&mut self, request: Request) {
        self.loopback.push(0, Loopback::Request(request));
    }

    pub fn accuse(&mut self, suspect: Suspect, misbehaviour: Misbehaviour) {
        self.outputs.push(
            0,
            Output::Accused(Accusation {
                suspect,
                misbehaviour,
            }),
        );
    }

    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop(self.version_table.storage.durable())
    }

    pub fn poll_loopback(&mut self) -> Option<Loopback> {
        self.loopback.pop(self.version_table.storage.durable())
    }

    pub fn has_loopback(&self) -> bool {
        self.loopback.is_ready(self.version_table.storage.durable())
    }

    // Metadata.

    /// Changes the metadata. Every later message waits until the change is durable.
    pub fn set_metadata(&mut self, key: &Key, value: &impl borsh::BorshSerialize) {
        metadata::set(&mut self.version_table.storage, key, value);
        self.last_metadata = self.version_table.storage.written();
    }

    /// Records that an extent of a stale disk has been compared with the peers', before the member
    /// promises to hold anything in it.
    ///
    /// The disk stays stale until the whole group has been compared. If the server restarts before
    /// then, it must not quarantine this extent's versions again: it has given tags for them, and
    /// may be one of the m correct servers that hold them.
    pub fn trust_extent(&mut self, extent: ExtentId) {
        let is_news = self.trusted_extents.insert(extent);
        if is_news {
            self.set_metadata(&Key::Trusted(extent), &());
        }
    }

    pub fn is_trusted(&self, extent: ExtentId) -> bool {
        self.trusted_extents.contains(&extent)
    }

    /// Forgets which extents are trusted in a group whose disk has become stale, or has ceased to
    /// be.
    pub fn forget_trusted_extents(&mut self, group: GroupId) {
        let is_in_group = |extent: &ExtentId| is_in_group(&self.volumes, *extent, group);
        for extent in self.trusted_extents.extract_if(.., is_in_group) {
            metadata::remove(&mut self.version_table.storage, &Key::Trusted(extent));
        }
    }

    // Volumes.

    /// Learns a volume's record from anyone, if it is newer than the known one. Returns false if
    /// the record is withheld, and then nothing that came with it may count.
    pub fn learn_signed_volume(&mut self, volume: &Signed<Volume>) -> Result<bool, BadRecord> {
        let claim = volume.claim();
        if !self.is_news(claim) {
            return Ok(true);
        }
        // A volume's first record replaces nothing, and an empty disk needs it to catch up.
        if self.volumes.contains_key(&claim.id) && !self.relay.accepts(claim.revision) {
            self.relay
                .withhold(Withheld::Volume(volume.clone()), &self.manager)?;
            return Ok(false);
        }
        let volume = volume.clone().verify(&self.manager)?;
        if self.show_if_undone(&volume) {
            return Ok(false);
        }
        self.learn_volume(volume);
        Ok(true)
    }

    /// A volume's size and fences only rise, so a later record with a lower one was signed by a manager
    /// that lacks the known record. Returns whether that is so, and then has that shown to the manager.
    pub fn show_if_undone(&mut self, later: &Volume) -> bool {
        mutant!(volumes_shrink => return false);
        let known = self.volumes.get(&later.id);
        let lowers_fence = |known: &Volume| {
            mutant!(fences_fall => return false);
            known.generation > later.generation || known.read_generation > later.read_generation
        };
        known
            .filter(|known| known.size_bytes > later.size_bytes || lowers_fence(known))
            .filter(|_| !later.deleted)
            .map(|known| self.relay.show(Withheld::Volume(known.signed().clone())))
            .is_some()
    }

    pub fn learn_volume(&mut self, volume: Verified<Volume>) {
        if self.is_news(&volume) {
            self.set_metadata(&Key::Volume(volume.id), volume.signed());
            self.index_volume(volume);
        }
    }

    fn is_news(&self, volume: &Volume) -> bool {
        self.volumes
            .get(&volume.id)
            .is_none_or(|known| known.revision < volume.revision)
    }

    /// Makes a record that is in the metadata the volume's current one.
    pub fn index_volume(&mut self, volume: Verified<Volume>) {
        self.volumes_by_group
            .extend(volume.groups.iter().map(|&group| (group, volume.id)));
        if volume.is_discarded() || mutant!(deletions_discard_at_once) {
            self.discard_from = Some(ExtentId::default());
        }
        if self
            .newest_volume()
            .is_none_or(|newest| newest.revision < volume.revision)
        {
            self.newest_volume = Some(volume.clone());
        }
        self.volumes.insert(volume.id, volume);
    }

    pub fn newest_volume(&self) -> Option<&Verified<Volume>> {
        self.newest_volume.as_ref()
    }

    /// The first volume at or after `from` that uses the group.
    pub fn next_volume_in(&self, group: GroupId, from: VolumeId) -> Option<VolumeId> {
        let mut volumes = self
            .volumes_by_group
            .range((group, from)..=(group, VolumeId(u64::MAX)));
        volumes.next().map(|&(_, volume)| volume)
    }

    /// The extent's volume, if it is not discarded and `group` holds that extent of it.
    pub fn volume_of(&self, extent: ExtentId, group: GroupId) -> Option<&Verified<Volume>> {
        self.volumes
            .get(&extent.volume)
            .filter(|volume| !volume.is_discarded() && volume.group_of(extent.index) == group)
    }

    /// How many blocks the extent has, or zero if it has no volume in the sense of
    /// [`Self::volume_of`].
    pub fn blocks_in(&self, extent: ExtentId, group: GroupId) -> u16 {
        self.volume_of(extent, group)
            .map_or(0, |volume| volume.blocks_in(extent.index))
    }

    /// Inherits a rank that f+1 servers have inherited, unless its generation has ended.
    ///
    /// A rank of a later generation may have taken the place of one that is still needed here. It
    /// counts as the highest of the known generation, whose writers will soon be fenced. One of an
    /// older generation is kept only by a [successor](super::membership::Membership::is_successor).
    pub fn inherit(&mut self, volume: VolumeId, rank: Rank, is_successor: bool) {
        let Some(generation) = self.volumes.get(&volume).map(|known| known.generation) else {
            return;
        };
        if rank.generation >= generation || is_successor {
            let highest = Rank {
                generation,
                timestamp: u64::MAX,
            };
            let table = &mut self.version_table;
            (table.inherited).raise(&mut table.storage, volume, rank.min(highest));
        }
    }

    // All the data of one group.

    pub fn quarantine_pending(&mut self, group: GroupId) {
        self.version_table
            .quarantine_pending(|extent| is_in_group(&self.volumes, extent, group));
    }

    pub fn drop_quarantined(&mut self, group: GroupId) {
        self.version_table
            .drop_quarantined(|extent| is_in_group(&self.volumes, extent, group));
    }

    /// If the server is a source of the group, takes its pending versions there out of their volumes'
    /// budgets (see `quota`).
    pub fn relieve_volumes_at_source(&mut self, group: &Group) {
        if self.own_shard(&group.sources).is_some() && !mutant!(sources_use_up_budgets) {
            (self.version_table.pending)
                .relieve_volumes(|extent| is_in_group(&self.volumes, extent, group.id));
        }
    }

    /// Discards at once all that the server holds in a group. Pieces of an earlier position would
    /// otherwise pass for those of a new shard.
    pub fn discard_group(&mut self, group: GroupId) {
        let mut from = ExtentId::default();
        while let Some(extent) = self.version_table.next_extent(from) {
            from = ExtentId {
                index: extent.index + 1,
                ..extent
            };
            if self.volume_of(extent, group).is_some() {
                self.version_table.discard(extent);
            }
        }

        // Only the store knows of the piece that a lost record named.
        for piece in self.version_table.storage.noncurrent_pieces() {
            if self.volume_of(piece.block.extent, group).is_some() {
                self.version_table
                    .storage
                    .remove_piece(piece.block, &piece.version);
            }
        }
    }

    /// Drops the group's pending pieces that do not belong to `position`. A crash can bring back
    /// the pieces of an earlier shard.
    pub fn drop_misplaced_pieces(&mut self, group: GroupId, position: Position) {
        let pending: Vec<_> = self
            .version_table
            .pending
            .iter()
            .map(|(block, version, _)| (block, version))
            .collect();
        let mut piece = Vec::new();
        for (block, version) in pending {
            let volume = self
                .volume_of(block.extent, group)
                .filter(|_| !version.is_empty());
            let Some(layout) =
                volume.and_then(|volume| Layout::new(volume.code, volume.block_len()))
            else {
                continue;
            };

            piece.clear();
            let is_held = self
                .version_table
                .storage
                .read_piece(block, &version, &mut piece);
            if is_held && !layout.fits(position, &piece) {
                self.version_table.forget(block, version);
            }
        }
    }

    // Limits.

    /// Whether the quotas let `payer` take on a further `load` of pending versions.
    pub fn can_afford(&self, payer: &Payer, volume: VolumeId, rank: Rank, load: Load) -> bool {
        let quotas = self.version_table.pending.quotas();
        payer.can_afford(quotas, volume, rank.generation, load, &self.settings)
    }

    /// Checks that the disk has room for more pending versions. The steward is never refused, since
    /// its rewrites are what makes room when the writers do not.
    ///
    /// Neither refusal says that the disk is full, because a writer that hears that gives up.
    /// This one waits, and in the end asks for the steward if its volume has anything to collect.
    pub fn check_room_for_pending(
        &mut self,
        payer: &Payer,
        request: PendingRequest,
    ) -> Result<(), Refusal> {
        if payer.is_steward {
            return Ok(());
        }
        let storage = &mut self.version_table.storage;
        match storage.room_for_pending(request) {
            PendingRoom::Enough => Ok(()),
            PendingRoom::Overdrawn => Err(Refusal::OverQuota),
            PendingRoom::Crowded { by_volume } => Err(Refusal::Crowded { by_volume }),
        }
    }

    /// Whether background repair must wait, for the rebuild throttle or for the store.
    pub fn is_throttled(&self) -> bool {
        let is_over_rate = self.settings.rebuild_bytes_per_second.is_some()
            && self.rebuild_ready_at() > self.clock.now;
        is_over_rate || self.version_table.storage.is_far_behind()
    }

    pub fn rebuild_ready_at(&self) -> Time {
        self.rebuild_throttle.ready_at()
    }

    /// Counts background repair against the rebuild throttle.
    pub fn charge_for_rebuild(&mut self, bytes: usize) {
        if let Some(rate) = self.settings.rebuild_bytes_per_second {
            let cost = Duration::from_secs_f64(bytes as f64 / rate.max(1024) as f64);
            self.rebuild_throttle.charge(cost, self.clock.now);
        }
    }

    /// Counts the reading of an extent's records against the digest throttle.
    pub fn charge_for_digest(&mut self, extent: ExtentId) {
        let blocks = self.version_table.storage.occupied(extent).len();
        self.digest_throttle
            .charge(blocks, &self.settings, self.clock.now);
    }
}
