//! Volumes, servers and nodes as an admin sees them: what the registry has, joined with what they
//! have reported.

use stonework_control::{
    AttachmentId, AttachmentView, NodeView, ServerState, ServerView, VolumeView,
};
use stonework_map::{BLOCK_BYTES, ServerId, VolumeId};

use crate::liveness::Liveness;
use crate::planner::Planner;
use crate::registry::{AttachmentEntry, Intent, Registry};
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
    pub(crate) planner: &'a Planner,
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

    pub(crate) fn volume(&self, id: VolumeId) -> VolumeView {
        let entry = &self.registry.volumes[&id];
        let volume = &entry.record;
        let attached = self.registry.attached(id);
        VolumeView {
            name: entry.name.clone(),
            id,
            size_bytes: entry.size_bytes,
            block_bytes: volume.block_bytes,
            code: volume.code,
            generation: volume.generation.0,
            fence_holds: confirmation::fence_holds(self.registry, self.liveness, id),
            limits: entry.limits,
            groups: volume.shares.iter().map(|share| share.group).collect(),
            attachments: Vec::from_iter(attached.map(|(id, entry)| self.attachment(id, entry))),
        }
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
        }
    }

    pub(crate) fn servers(&self) -> Vec<ServerView> {
        self.registry
            .servers
            .keys()
            .map(|&id| self.server(id))
            .collect()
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
            full: quotas::is_full(self.registry, id),
            pending_versions: log_bytes.div_ceil(BLOCK_BYTES as u64),
            recent_versions: 0,
            rebuilt_bytes: heard.counters.rebuilt_bytes,
            damaged: heard.counters.damaged,
        }
    }

    pub(crate) fn nodes(&self, after: Option<String>) -> Vec<NodeView> {
        let page = self
            .registry
            .nodes
            .range(names::after(after))
            .take(MAX_PAGE_NODES);
        let views = page.map(|(name, node)| NodeView {
            name: name.clone(),
            role: node.role,
            key: node.key,
            up: self.watchers.is_up(name, self.liveness.now()),
            volumes: self
                .registry
                .attachments_of(name)
                .map_or(0, |attachments| attachments.len() as u32),
        });
        views.collect()
    }
}
