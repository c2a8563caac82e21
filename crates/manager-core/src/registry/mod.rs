//! All that the manager has decided: servers, nodes, groups, volumes and attachments, and the key
//! that signs them.
//!
//! Many requests change the same tables, and each change has consequences: an index to update, a
//! record to make, a server to tell. So anybody may read the [`State`], but only the methods of
//! [`Registry`] change it. They do not judge whether a change is wise, and know nothing of time or of
//! who is up. Each change leaves [`Event`]s, which the manager passes on to its other parts.
//!
//! **Invariants.**
//! - The indexes agree with the tables. They are not stored, and each start rebuilds them.
//! - No id is used twice, even after a restore from a back-up or a start on an old copy.

mod applied;
mod attachments;
mod backups;
mod barriers;
mod checksum;
mod clones;
mod commit_delay;
mod doubts;
mod events;
mod format;
#[cfg(test)]
mod format_tests;
mod frozen;
mod group_changes;
mod group_volumes;
mod groups;
mod images;
mod keys;
mod namesakes;
mod nodes;
mod relearning;
pub(crate) mod repairs;
mod servers;
mod snapshot_sets;
mod snapshots;
mod state;
mod tenancy;
mod terms;
mod trash;
mod volume_keys;
mod volumes;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Deref;

use rustc_hash::FxHashMap;
use stonework_control::{AttachmentId, Refusal, RefusalKind, Role};
use stonework_ledger::BarrierBook;
use stonework_map::{
    GroupId, Incarnation, NodeKey, PinId, PublicKey, Record, ServerId, Signed, Verified, Volume,
    VolumeId,
};

pub(crate) use self::attachments::MAX_ATTACHMENTS;
use self::attachments::VolumeAttachments;
pub(crate) use self::backups::BackupNotes;
pub(crate) use self::events::{Event, RecordRef};
pub(crate) use self::format::FormatState;
use self::group_changes::GroupChanges;
pub(crate) use self::group_volumes::{GroupVolumes, ServerLogs};
pub(crate) use self::images::draft_name;
pub(crate) use self::namesakes::provisional_node_name;
pub(crate) use self::nodes::most_used;
pub(crate) use self::state::{
    ApiTokenEntry, AttachmentEntry, Capacity, Intent, LOOKUPS, NodeEntry, ServerEntry, Target,
    TokenEntry, VolumeEntry, log_members, members, next, sources,
};
pub use self::state::{Meta, State};
pub(crate) use self::terms::{MAX_TERM, term_of};
pub(crate) use self::trash::Freed;
use crate::overrides::Overrides;
use crate::rows::Change;

/// Whose a key is. This decides which requests the key may make.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say all")]
pub enum Principal {
    Admin,
    Server(ServerId),
    Node(String),
}

impl Principal {
    fn of_node(name: &str, role: Role) -> Self {
        if role == Role::Admin {
            Self::Admin
        } else {
            Self::Node(name.into())
        }
    }
}

/// All that has been decided, and the key that signs it.
pub struct Registry {
    state: State,
    key: NodeKey,
    /// Tells this process from another that has drawn the same term.
    pub(crate) process: Incarnation,
    events: Vec<Event>,
    pub(crate) overrides: Overrides,

    principals: HashMap<PublicKey, Principal>,
    /// The last name of each node's key. An admin's principal has none, since it need not be a node.
    node_names: HashMap<PublicKey, String>,
    /// The `admins` of the manager's file, which is no part of any copy of the state.
    listed_admins: Vec<PublicKey>,
    /// The volumes that are not deleted.
    volume_names: BTreeMap<String, VolumeId>,
    /// The volumes whose records are not deletions.
    kept_volumes: BTreeSet<VolumeId>,
    /// Those of them that may be deleted or renamed only in the database.
    losing_names: BTreeSet<VolumeId>,
    /// Those of them that are in the trash.
    trash: BTreeSet<VolumeId>,
    /// Those that have just left it for a purge, and whose space is about to come back.
    purges: BTreeSet<VolumeId>,
    /// While this is false, no volume has a doubtful name.
    may_doubt_names: bool,
    /// The volumes that have, or have lately had, a snapshot which ends with its ephemeral client.
    with_temporary_snapshots: BTreeSet<VolumeId>,
    /// The volumes that have a record from before this term, and whose logs have not been asked since.
    unchecked: BTreeSet<VolumeId>,
    /// The volumes whose epochs of grants may be older than this term.
    inherited_epochs: BTreeSet<VolumeId>,
    group_volumes: FxHashMap<GroupId, GroupVolumes>,
    group_changes: GroupChanges,
    server_logs: FxHashMap<ServerId, ServerLogs>,
    volume_attachments: FxHashMap<VolumeId, VolumeAttachments>,
    /// It has an entry for every node.
    node_attachments: BTreeMap<String, BTreeSet<AttachmentId>>,
    applied_requests: BTreeSet<u128>,
    /// The servers whose journal positions have risen since they were last stored.
    unsaved_standings: BTreeSet<ServerId>,
    /// The volumes whose garbage is to be cleaned away. A new manager finds that out for itself.
    wanted_cleanings: BTreeSet<VolumeId>,
    loan_demands: BTreeMap<VolumeId, stonework_map::LoanDemand>,
    /// The members of each [set of snapshots](crate::snapshot_sets) that is being taken.
    open_sets: BTreeMap<PinId, Vec<(VolumeId, PinId)>>,
    /// The volumes that have a snapshot with the mark of such a set, and the sets among those that are whole.
    with_marks: BTreeSet<VolumeId>,
    whole_sets: BTreeSet<PinId>,
    /// The revisions that the readers of snapshots must have before a server is removed.
    awaited_revisions: BTreeMap<VolumeId, u64>,
    /// How many volumes inherit from each pin, if any do.
    heir_counts: BTreeMap<(VolumeId, PinId), usize>,
    /// The same for the clones that are not deleted, by their tenant or the empty name.
    tenants_heirs: BTreeMap<(VolumeId, String, PinId), u64>,
    /// The servers that have, in this term, reported no record that the state lacks.
    agreeing_servers: BTreeSet<ServerId>,
    /// The records that servers have shown in this term, and whose groups a recovery has done without.
    strays: BTreeMap<VolumeId, Verified<Volume>>,
    /// The volumes whose growth a recovery has found, and which may have been waiting for more groups.
    grown: BTreeSet<VolumeId>,
    /// See [`Self::set_entropy`].
    entropy: [u8; 32],
    /// The volumes whose readers have asked for a barrier in this term.
    barrier_books: FxHashMap<VolumeId, BarrierBook>,
    repair_books: FxHashMap<VolumeId, repairs::RepairBook>,
}

/// There is no `DerefMut`, so the tables can be read from outside and cannot be changed.
impl Deref for Registry {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Registry {
    pub(crate) fn new(
        mut state: State,
        key: NodeKey,
        process: Incarnation,
        admins: &[PublicKey],
    ) -> Self {
        // Another manager may have signed records since this one last asked the logs.
        if state.meta.is_recovering {
            state.begin_recovery();
            state.doubt_admins(admins);
        }

        let servers =
            (state.servers.iter()).map(|(&id, server)| (server.key, Principal::Server(id)));
        let nodes = (state.nodes.iter())
            .map(|(name, node)| (node.key, Principal::of_node(name, node.role)));
        let everyone = (admins.iter().map(|&key| (key, Principal::Admin)))
            .chain(servers)
            .chain(nodes);

        let mut registry = Self {
            events: Vec::new(),
            overrides: Overrides::default(),
            principals: everyone
                .filter(|(key, _)| !state.retired_keys.contains_key(key))
                .collect(),
            node_names: (state.nodes.iter())
                .map(|(name, node)| (node.key, name.clone()))
                .collect(),
            listed_admins: admins.to_vec(),
            volume_names: BTreeMap::new(),
            kept_volumes: BTreeSet::new(),
            losing_names: BTreeSet::new(),
            may_doubt_names: false,
            trash: BTreeSet::new(),
            purges: BTreeSet::new(),
            with_temporary_snapshots: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            inherited_epochs: BTreeSet::new(),
            group_volumes: (state.groups.keys())
                .map(|&id| (id, GroupVolumes::default()))
                .collect(),
            group_changes: GroupChanges::default(),
            server_logs: FxHashMap::default(),
            volume_attachments: FxHashMap::default(),
            node_attachments: (state.nodes.keys())
                .map(|name| (name.clone(), BTreeSet::new()))
                .collect(),
            applied_requests: (state.idempotency_keys.values())
                .map(|key| key.request)
                .collect(),
            wanted_cleanings: BTreeSet::new(),
            loan_demands: BTreeMap::new(),
            entropy: [0; 32],
            open_sets: BTreeMap::new(),
            with_marks: BTreeSet::new(),
            whole_sets: BTreeSet::new(),
            awaited_revisions: BTreeMap::new(),
            heir_counts: BTreeMap::new(),
            tenants_heirs: BTreeMap::new(),
            agreeing_servers: BTreeSet::new(),
            strays: BTreeMap::new(),
            grown: BTreeSet::new(),
            barrier_books: FxHashMap::default(),
            repair_books: FxHashMap::default(),
            unsaved_standings: BTreeSet::new(),
            state,
            key,
            process,
        };
        for id in Vec::from_iter(registry.state.volumes.keys().copied()) {
            registry.index_volume(id);
        }
        for id in Vec::from_iter(registry.state.attachments.keys().copied()) {
            registry.index_attachment(id);
        }
        registry.index_open_sets();
        registry
    }

    /// What has happened since the last call, in order.
    pub(crate) fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// The rows to commit.
    pub(crate) fn take_changes(&mut self) -> Vec<Change> {
        debug_assert!(
            self.events.is_empty(),
            "the rest of the manager has not followed every change"
        );
        debug_assert_eq!(self.group_volumes.len(), self.state.groups.len());
        debug_assert_eq!(self.node_attachments.len(), self.state.nodes.len());
        self.state.take_changes()
    }

    /// Whether the state is not known to be out of date.
    pub fn is_current(&self) -> bool {
        !self.state.meta.is_recovering
    }

    pub(crate) fn check_current(&self) -> Result<(), Refusal> {
        if self.is_current() {
            return Ok(());
        }
        let message = "the manager's state is from a back-up or an old copy, and it changes nothing \
                       while it recovers";
        Err(Refusal::new(RefusalKind::Unavailable, message).hint("run `stonework manager resume`"))
    }

    fn sign<T: Record>(&self, record: T) -> Verified<T> {
        let signed = Signed::new(record, &self.key).verified_before();
        signed.expect("the manager makes only well-formed records")
    }
}
