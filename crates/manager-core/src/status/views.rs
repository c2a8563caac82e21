//! Volumes, servers and nodes as an admin sees them: what the registry has, joined with what they
//! have reported.

use std::time::Duration;

use stonework_control::{
    AttachmentId, AttachmentView, DatabaseSpace, NodeView, Refusal, Selection, ServerState,
    ServerView, SnapshotState, SnapshotView, VolumeIo, VolumeLoad, VolumeView,
};
use stonework_map::{BLOCK_BYTES, PinId, ServerId, VolumeId};

use super::loads::Loads;
use super::parallel;
use super::usage::billed_usage;
use crate::liveness::Liveness;
use crate::planner::Planner;
use crate::registry::{AttachmentEntry, Intent, Registry};
use crate::releases::Releases;
use crate::watchers::Watchers;
use crate::{confirmation, names, quotas};

/// A page of the list of volumes ends once it has this many volumes and attachments.
const MAX_PAGE_ROWS: usize = 1024;
const MAX_PAGE_NODES: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) struct Views<'a> {
    pub(crate) registry: &'a Registry,
    pub(crate) liveness: &'a Liveness,
    pub(crate) watchers: &'a Watchers,
    pub(crate) releases: &'a Releases,
    pub(crate) planner: &'a Planner,
    /// Since 1970.
    pub(crate) wall_clock: Duration,
    pub(crate) database_space: Option<DatabaseSpace>,
    pub(crate) loads: &'a Loads,
}

impl Views<'_> {
    pub(crate) fn volumes(&self, after: Option<String>) -> Vec<VolumeView> {
        let mut rows = 0;
        let views = self
            .registry
            .volume_names()
            .range(names::after(after))
            .map(|(_, &id)| self.volume(id));
        let page = views.take_while(|view| {
            let fits = rows < MAX_PAGE_ROWS;
            rows += 1 + view.attachments.len();
            fits
        });
        page.collect()
    }

    pub(crate) fn select(
        &self,
        selection: &Selection,
        after: Option<String>,
        limit: u32,
    ) -> Vec<VolumeView> {
        let selected = self.registry.select(selection, after);
        let page = selected.take(MAX_PAGE_ROWS.min(limit as usize));
        page.map(|id| self.volume(id)).collect()
    }

    pub(crate) fn volume(&self, id: VolumeId) -> VolumeView {
        self.subject(id, None)
    }

    /// A volume, or one of its snapshots as if that were a volume.
    pub(crate) fn subject(&self, id: VolumeId, snapshot: Option<PinId>) -> VolumeView {
        let entry = &self.registry.volumes[&id];
        let volume = &entry.record;
        let attached = self.registry.attached_to(id, snapshot);
        let pin = snapshot.and_then(|it| volume.snapshot(it));
        VolumeView {
            name: self.registry.subject_name(id, snapshot),
            id,
            size_bytes: pin.map_or(entry.size_bytes, |it| it.size_bytes),
            block_bytes: volume.block_bytes,
            code: volume.code,
            generation: volume.generation.0,
            fence_holds: confirmation::fence_holds(self.registry, self.liveness, id),
            limits: entry.limits,
            parent: super::parent_of(self.registry, id, pin.map_or(&volume.view, |it| &it.view)),
            encrypted: volume.is_encrypted(),
            groups: volume.shares.iter().map(|share| share.group).collect(),
            attachments: Vec::from_iter(attached.map(|(id, entry)| self.attachment(id, entry))),
            usage: billed_usage(self.registry, id),
            io_per_second: self.io_per_second(id),
        }
    }

    /// What each volume uses, by name.
    pub(super) fn volume_loads(&self) -> Vec<VolumeLoad> {
        let load = |&(name, &id): &(&String, &VolumeId)| {
            let entry = &self.registry.volumes[&id];
            VolumeLoad {
                name: name.clone(),
                size_bytes: entry.size_bytes,
                usage: billed_usage(self.registry, id),
                io_per_second: self.io_per_second(id),
            }
        };
        parallel::map(
            self.registry,
            &Vec::from_iter(self.registry.volume_names()),
            load,
        )
    }

    fn io_per_second(&self, volume: VolumeId) -> VolumeIo {
        let attached = self.registry.all_attached(volume);
        self.loads
            .io_per_second(attached.map(|(id, entry)| (id, &*entry.node)))
    }

    pub(crate) fn snapshots(&self, volume: VolumeId) -> Vec<SnapshotView> {
        let entry = &self.registry.volumes[&volume];
        let view = |id, name: &String, taken_at_seconds| {
            let (pin, attached) = (
                entry.record.snapshot(id),
                self.registry.attached_to(volume, Some(id)),
            );
            SnapshotView {
                volume: entry.name.clone(),
                name: name.clone(),
                id,
                state: match pin {
                    _ if entry.deleted_snapshots.contains(&id) => SnapshotState::Deleting,
                    Some(pin) if pin.open_set.is_none() => SnapshotState::Ready,
                    _ => SnapshotState::Pending,
                },
                size_bytes: pin.map_or(entry.size_bytes, |it| it.size_bytes),
                taken_at_seconds,
                attachments: attached.map(|(id, it)| self.attachment(id, it)).collect(),
                set: self.registry.snapshot_sets.get(&(volume, id)).copied(),
                origin: (self.registry.origins.get(&(volume, id)).copied()).unwrap_or_default(),
            }
        };
        let taken = (entry.record.snapshots()).map(|it| view(it.id, &it.name, it.taken_at_seconds));
        let wanted = entry.wanted_snapshots.iter();
        (taken.chain(wanted.map(|it| view(it.id, &it.name, it.asked_at_seconds)))).collect()
    }

    fn attachment(&self, id: AttachmentId, entry: &AttachmentEntry) -> AttachmentView {
        let node = &entry.node;
        let serving = self.watchers.serving(node, id, self.liveness.now());
        AttachmentView {
            node: node.into(),
            access: entry.access,
            standby: entry.is_standby,
            serving: serving.is_some(),
            uri: serving.cloned().flatten(),
            shut_out: (self.watchers.shut_out(node, id, self.liveness.now())).cloned(),
        }
    }

    pub(crate) fn servers(&self) -> Vec<ServerView> {
        let servers = Vec::from_iter(self.registry.servers.keys().copied());
        parallel::map(self.registry, &servers, |&id| self.server(id))
    }

    pub(crate) fn server(&self, id: ServerId) -> ServerView {
        let entry = &self.registry.servers[&id];
        let heard = &self.liveness[id];
        let named_in = self.registry.groups_of(id).count() as u32;
        let groups = self.registry.shards_of(id).count() as u32;
        let log_bytes = heard
            .volumes()
            .map(|it| it.log_bytes)
            .fold(0, u64::saturating_add);
        ServerView {
            name: entry.name.clone(),
            id,
            key: entry.key,
            domain: entry.domain.clone(),
            maintenance_seconds: (entry.maintenance_until)
                .map(|it| it.saturating_sub(self.wall_clock.as_secs())),
            address: entry.address.clone(),
            state: match entry.intent {
                Intent::Keep => ServerState::Active,
                // An old copy of the state may not know what the server holds.
                _ if self.registry.is_named(id) || !self.registry.is_current() => {
                    ServerState::Draining
                }
                _ => ServerState::Drained,
            },
            up: heard.is_up(),
            groups,
            in_sync_groups: self
                .registry
                .shards_of(id)
                .filter(|group| self.liveness.is_in_sync(self.registry, id, group))
                .count() as u32,
            source_groups: named_in - groups,
            blocked: self.planner.blocked_reason(id).cloned(),
            used_bytes: heard.usage.used_bytes,
            free_bytes: heard.usage.free_bytes,
            full: quotas::refuses_blocks(self.registry, id),
            pending_versions: log_bytes.div_ceil(BLOCK_BYTES as u64),
            recent_versions: 0,
            rebuilt_bytes: heard.counters.rebuilt_bytes,
            damaged: heard.counters.damaged,
            release: self.releases.release_of(&entry.key),
            mismatched: self.liveness.is_mismatched(id),
            run: (heard.is_admitted()).then(|| format!("{:x}", entry.standing.incarnation().0)),
        }
    }

    pub(crate) fn nodes(&self, after: Option<String>) -> Vec<NodeView> {
        let page = self
            .registry
            .nodes
            .range(names::after(after))
            .take(MAX_PAGE_NODES);
        page.flat_map(|(name, _)| self.node(name)).collect()
    }

    pub(crate) fn node(&self, name: &str) -> Result<NodeView, Refusal> {
        let volumes = self.registry.attachments_of(name)?.len() as u32;
        let node = &self.registry.nodes[name];
        Ok(NodeView {
            name: name.into(),
            role: node.role,
            key: node.key,
            up: self.watchers.is_up(name, self.liveness.now()),
            volumes,
            release: self.releases.release_of(&node.key),
            mismatched: self.releases.is_mismatched(&node.key, self.liveness.now()),
        })
    }
}
