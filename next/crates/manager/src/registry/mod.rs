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

mod attachments;
mod checksum;
mod doubts;
mod events;
#[cfg(test)]
mod format_tests;
mod group_volumes;
mod relearning;
mod state;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::{Bound, Deref};

use stonework_control::{AttachmentId, Kind, Refusal, RefusalKind, Revocation, Role};
use stonework_map::{
    Admission, Code, Credentials, Demands, Endpoint, Epoch, Group, GroupId, Limits, MemberReport,
    NodeKey, Position, Proposal, PublicKey, Record, Seat, ServerId, Signed, Term, Verified, Volume,
    VolumeId,
};

pub(crate) use self::attachments::MAX_ATTACHMENTS;
use self::attachments::VolumeAttachments;
pub(crate) use self::events::{Event, RecordRef};
pub(crate) use self::group_volumes::{GroupVolumes, ServerLogs};
pub(crate) use self::state::{
    AttachmentEntry, Capacity, Intent, NodeEntry, ServerEntry, State, Target, TokenEntry,
    VolumeEntry, log_members, members, next, sources,
};
use self::state::{IdempotencyKey, RetiredKey, Stored};
use crate::audit::audit;
use crate::database::Change;
use crate::names;

/// Far more requests than can be applied while one caller looks for the leader.
const MAX_IDEMPOTENCY_KEYS: u64 = 32_768;

/// The key of a log entry that only moves the count of changes on.
const NO_REQUEST: u128 = u128::MAX;

/// A term is a time in milliseconds, and its numbers begin at this multiple of it. That is more than a
/// manager can use in the time, and stays within the integers that JSON keeps exact.
const NUMBERS_PER_TERM: u64 = 1024;

/// Whose a key is. This decides which requests the key may make.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Principal {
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

pub(crate) struct Registry {
    state: State,
    key: NodeKey,
    events: Vec<Event>,

    principals: HashMap<PublicKey, Principal>,
    /// The `admins` of the manager's file, which is no part of any copy of the state.
    listed_admins: Vec<PublicKey>,
    /// The volumes that are not deleted.
    volume_names: BTreeMap<String, VolumeId>,
    /// The volumes whose records are not deletions.
    kept_volumes: BTreeSet<VolumeId>,
    /// The volumes that have a record from before this term, and whose logs have not been asked since.
    unchecked: BTreeSet<VolumeId>,
    group_volumes: BTreeMap<GroupId, GroupVolumes>,
    server_logs: BTreeMap<ServerId, ServerLogs>,
    volume_attachments: BTreeMap<VolumeId, VolumeAttachments>,
    /// It has an entry for every node.
    node_attachments: BTreeMap<String, BTreeSet<AttachmentId>>,
    applied_requests: HashSet<u128>,
    /// The servers whose journal positions have risen since they were last stored.
    unsaved_standings: BTreeSet<ServerId>,
    /// The volumes whose garbage is to be cleaned away. A new manager finds that out for itself.
    wanted_cleanings: BTreeSet<VolumeId>,
}

/// There is no `DerefMut`, so the tables can be read from outside and cannot be changed.
impl Deref for Registry {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl Registry {
    pub(crate) fn new(mut state: State, key: NodeKey, admins: &[PublicKey]) -> Self {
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
            principals: everyone
                .filter(|(key, _)| !state.retired_keys.contains_key(key))
                .collect(),
            listed_admins: admins.to_vec(),
            volume_names: BTreeMap::new(),
            kept_volumes: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            group_volumes: (state.groups.keys())
                .map(|&id| (id, GroupVolumes::default()))
                .collect(),
            server_logs: BTreeMap::new(),
            volume_attachments: BTreeMap::new(),
            node_attachments: (state.nodes.keys())
                .map(|name| (name.clone(), BTreeSet::new()))
                .collect(),
            applied_requests: (state.idempotency_keys.values())
                .map(|key| key.request)
                .collect(),
            wanted_cleanings: BTreeSet::new(),
            unsaved_standings: BTreeSet::new(),
            state,
            key,
        };
        for id in Vec::from_iter(registry.state.volumes.keys().copied()) {
            registry.index_volume(id);
        }
        for id in Vec::from_iter(registry.state.attachments.keys().copied()) {
            registry.index_attachment(id);
        }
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

    // Terms and signing.

    /// A manager cannot tell its database from an old copy, and then the copy's own counter would give
    /// a term again. So the term also follows the wall clock. The other numbers leap with it, except in
    /// a new cluster, which has no past.
    pub(crate) fn begin_term(&mut self, wall_clock_ms: u64) {
        let meta = &self.state.meta;
        let has_past = meta.term > Term(0) || meta.is_recovering;
        let term = Term((meta.term.0 + 1).max(wall_clock_ms));
        if has_past {
            // This empty change keeps the last count in the log, so that a request which was stamped
            // with it is not taken for one of a lost history.
            let count = self.count_applied();
            self.note_applied(count, NO_REQUEST, Vec::new());
            let meta = &mut self.state.meta;
            meta.last_number = (meta.last_number.max(count) + 1).max(term.0 * NUMBERS_PER_TERM);
            meta.first_number = meta.last_number;
        }
        self.state.meta.term = term;
        self.unchecked.clone_from(&self.kept_volumes);
    }

    /// Whether the state is not known to be out of date.
    pub(crate) fn is_current(&self) -> bool {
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

    // Keys.

    pub(crate) fn principal(&self, key: &PublicKey) -> Option<&Principal> {
        self.principals.get(key)
    }

    pub(crate) fn is_registered(&self, key: &PublicKey) -> bool {
        self.principals.contains_key(key)
    }

    pub(crate) fn is_admin(&self, key: &PublicKey) -> bool {
        self.principals.get(key) == Some(&Principal::Admin)
    }

    pub(crate) fn is_listed_as_admin(&self, key: &PublicKey) -> bool {
        self.listed_admins.contains(key)
    }

    /// Refuses a key that nobody registered.
    pub(crate) fn check_registered(&self, key: &PublicKey) -> Result<(), Refusal> {
        if self.is_registered(key) {
            return Ok(());
        }
        if let Some(retired) = self.state.retired_keys.get(key) {
            if (retired.server).is_some_and(|id| !self.state.servers.contains_key(&id)) {
                let message = format!("{} has been removed, and its key revoked", retired.name);
                return Err(Refusal::new(RefusalKind::Removed, message).hint("stop the server"));
            }
            let message = format!(
                "this key of {} has been revoked, or changed for another",
                retired.name
            );
            return Err(Refusal::new(RefusalKind::Unauthorized, message)
                .hint("if it was changed, restart the node"));
        }
        Err(Refusal::new(
            RefusalKind::Unauthorized,
            format!("the manager does not know the key {key}"),
        )
        .hint("make a token with `stonework token`, and run `stonework join` on this machine"))
    }

    pub(crate) fn check_key_is_unused(&self, key: &PublicKey) -> Result<(), Refusal> {
        if let Some(retired) = self.state.retired_keys.get(key) {
            let message = format!(
                "that key was {}'s, and has been revoked or changed for good",
                retired.name
            );
            return Err(Refusal::new(RefusalKind::Exists, message)
                .hint("delete its file, so that a new one is made"));
        }
        if self.is_registered(key) || *key == self.key.public() {
            let message = format!("that key is already in use by {}", self.name_of(key));
            return Err(Refusal::new(RefusalKind::Exists, message).hint(
                "give each node a key of its own; `stonework join` makes one in another --dir",
            ));
        }
        Ok(())
    }

    /// The key's owner, for a message or a log.
    pub(crate) fn name_of(&self, key: &PublicKey) -> String {
        match self.principals.get(key) {
            Some(Principal::Server(id)) => self.state.servers[id].name.clone(),
            Some(Principal::Node(name)) => name.clone(),
            Some(Principal::Admin) => {
                let named = self.state.nodes.iter().find(|(_, node)| node.key == *key);
                named.map_or_else(|| "an admin".into(), |(name, _)| name.clone())
            }
            None if *key == self.key.public() => "the manager".into(),
            None => self
                .state
                .retired_keys
                .get(key)
                // A key that was revoked while it had no owner is its own name.
                .filter(|it| it.name != key.to_string())
                .map_or_else(|| key.to_string(), |it| format!("{} (old key)", it.name)),
        }
    }

    /// What is registered under the name, if anything.
    pub(crate) fn kind_of(&self, name: &str) -> Option<Kind> {
        let node = self.state.nodes.get(name).map(|node| Kind::Node(node.role));
        node.or_else(|| self.find_server(name).ok().map(|_| Kind::Server))
    }

    /// Refuses the key for good. Every server keeps a signed record of that, and gives it back in a
    /// recovery. A key that is retired already gets another record: the first may have been relearned,
    /// and then a server that has a later revocation need not have it.
    pub(crate) fn retire_key(&mut self, key: PublicKey, name: &str, server: Option<ServerId>) {
        assert!(self.is_current());
        let (revision, name) = (next(&mut self.state.meta.last_number), name.to_owned());
        self.keep_revocation(&self.sign(Revocation {
            revision,
            key,
            name,
            server,
        }));
    }

    fn keep_revocation(&mut self, revocation: &Verified<Revocation>) {
        let Revocation {
            revision,
            key,
            name,
            server,
        } = (**revocation).clone();
        self.state
            .revocations
            .insert(revision, revocation.signed().clone());
        self.refuse_key(key, RetiredKey { name, server });
        self.events.push(Event::CommandsChanged);
    }

    fn refuse_key(&mut self, key: PublicKey, owner: RetiredKey) {
        self.principals.remove(&key);
        self.state.retired_keys.insert(key, owner);
        self.events.push(Event::KeyRetired(key));
    }

    /// The next page for a server whose newest revocation has this revision.
    pub(crate) fn revocations_after(&self, revision: u64) -> Vec<Signed<Revocation>> {
        let rest = self
            .state
            .revocations
            .range((Bound::Excluded(revision), Bound::Unbounded));
        rest.take(Revocation::PAGE)
            .map(|(_, signed)| signed.clone())
            .collect()
    }

    pub(crate) fn put_token(&mut self, name: String, token: TokenEntry) {
        self.state.tokens.insert(name, token);
    }

    pub(crate) fn mark_token_used(&mut self, name: &str, key: PublicKey) {
        self.state.tokens.edit(&name.to_owned()).used_by = Some(key);
    }

    pub(crate) fn remove_token(&mut self, name: &str) {
        self.state.tokens.remove(&name.to_owned());
    }

    // Idempotency keys.

    pub(crate) fn has_applied(&self, request: u128) -> bool {
        self.applied_requests.contains(&request)
    }

    /// How many of the admins' changes have ever been applied, which is the number of the next. Each
    /// term makes it leap over the numbers that may have been lost.
    pub(crate) fn count_applied(&self) -> u64 {
        let last = self.state.idempotency_keys.last_key_value();
        let next = last.map_or(0, |(last, _)| last + 1);
        next.max(self.state.meta.first_number)
    }

    /// `number` is the count from before the request was applied. The key is committed together
    /// with the request's changes.
    pub(crate) fn note_applied(&mut self, number: u64, request: u128, targets: Vec<Target>) {
        let keys = &mut self.state.idempotency_keys;
        keys.insert(number, IdempotencyKey { request, targets });
        self.applied_requests.insert(request);

        if keys.len() as u64 > MAX_IDEMPOTENCY_KEYS
            && let Some(&first) = keys.keys().next()
            && let Some(oldest) = keys.remove(&first)
        {
            self.applied_requests.remove(&oldest.request);
        }
    }

    // Commands to all servers.

    /// Whoever waits for a scrub that is replaced is shown the outcome of the next. So the findings are
    /// kept, unless the last scrub has ended at every server that `is_awaited`.
    pub(crate) fn start_scrub(&mut self, is_awaited: impl Fn(ServerId) -> bool) -> u64 {
        let (servers, last) = (&self.state.servers, self.state.meta.scrub);
        if (servers.iter()).all(|(&id, it)| it.scrubbed.0 == last || !is_awaited(id)) {
            let damaged = servers.iter().filter(|(_, it)| it.scrubbed.1 > 0);
            for id in damaged.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.state.servers.edit(&id).scrubbed.1 = 0;
            }
        }

        self.events.push(Event::CommandsChanged);
        // A server does not repeat a scrub whose number it has had, so that must leap in each term.
        self.state.meta.scrub = next(&mut self.state.meta.last_number);
        self.state.meta.scrub
    }

    pub(crate) fn set_rebuild_rate(&mut self, bytes_per_second: Option<u64>) {
        self.events.push(Event::CommandsChanged);
        self.state.meta.rebuild_bytes_per_second = bytes_per_second;
    }

    // Servers.

    pub(crate) fn find_server(&self, name: &str) -> Result<ServerId, Refusal> {
        let found = self
            .state
            .servers
            .iter()
            .find(|(_, server)| server.name == name);
        found
            .map(|(&id, _)| id)
            .ok_or_else(|| names::not_found("server", name))
    }

    pub(crate) fn add_server(&mut self, name: String, key: PublicKey, domain: String) -> ServerId {
        let id = ServerId(next(&mut self.state.meta.last_server));
        audit!(
            INFO,
            server = name,
            server_id = id.0,
            domain,
            "added a server"
        );
        self.state.servers.insert(
            id,
            ServerEntry::new(name, key, domain, self.state.meta.scrub),
        );
        self.principals.insert(key, Principal::Server(id));
        self.events.push(Event::ServerRegistered(id));
        id
    }

    /// Refuses the server's key for good, and the server destroys it when it hears of that.
    pub(crate) fn remove_server(&mut self, id: ServerId) {
        assert!(!self.is_named(id), "a record still names the server");
        let ServerEntry { name, key, .. } = self
            .state
            .servers
            .remove(&id)
            .expect("only registered servers are removed");
        audit!(INFO, server = name, "removed a server");

        self.state.tokens.remove(&name);
        self.unsaved_standings.remove(&id);
        if self.principals.get(&key) == Some(&Principal::Server(id)) {
            let server = Some(id);
            self.refuse_key(key, RetiredKey { name, server });
        }
        self.events.push(Event::ServerRemoved(id, key));
    }

    /// Whether a group or a log names the server.
    pub(crate) fn is_named(&self, server: ServerId) -> bool {
        self.state.groups_of(server).next().is_some() || !self.logs_on(server).volumes.is_empty()
    }

    pub(crate) fn logs_on(&self, server: ServerId) -> &ServerLogs {
        static NONE: ServerLogs = ServerLogs {
            volumes: BTreeSet::new(),
            quota_bytes: 0,
            in_use: 0,
        };
        self.server_logs.get(&server).unwrap_or(&NONE)
    }

    /// The volumes whose records name the server, by a group or by the log.
    pub(crate) fn volumes_on(&self, server: ServerId) -> BTreeSet<VolumeId> {
        let stored =
            (self.state.groups_of(server)).flat_map(|group| &self.volumes_in(group.id).live);
        stored
            .chain(&self.logs_on(server).volumes)
            .copied()
            .collect()
    }

    /// After a restore, a log may name a server that is not registered.
    pub(crate) fn server_name(&self, server: ServerId) -> String {
        let entry = self.state.servers.get(&server);
        entry.map_or_else(
            || format!("the unknown server {server}"),
            |it| it.name.clone(),
        )
    }

    /// How to reach a server, if it has ever reported.
    pub(crate) fn endpoint(&self, server: ServerId) -> Option<Endpoint> {
        let entry = self.state.servers.get(&server)?;
        Some(Endpoint {
            server,
            key: entry.key,
            address: entry.address.clone()?,
        })
    }

    pub(crate) fn rename_server(&mut self, id: ServerId, name: String, domain: String) {
        let entry = self.state.servers.edit(&id);
        entry.name = name;
        entry.domain = domain;
        self.events.push(Event::CommandsChanged);
    }

    pub(crate) fn set_intent(&mut self, id: ServerId, intent: Intent) {
        self.state.servers.edit(&id).intent = intent;
    }

    pub(crate) fn set_address(&mut self, id: ServerId, address: &str) {
        let old = self.state.servers.edit(&id).address.replace(address.into());
        if old.is_some() {
            self.note_relocation(id);
        }
    }

    /// Groups get a new address or key from the planner. Logs get it with their credentials.
    fn note_relocation(&mut self, id: ServerId) {
        self.state.servers.edit(&id).relocations += 1;
        self.events.push(Event::ServerRelocated);
        for volume in self.logs_on(id).volumes.clone() {
            self.tell_attached(volume);
        }
    }

    pub(crate) fn set_blank_disk(&mut self, id: ServerId, is_blank: bool) {
        self.state.servers.edit(&id).has_blank_disk = is_blank;
    }

    pub(crate) fn set_capacity(&mut self, id: ServerId, capacity: Capacity) {
        self.state.servers.edit(&id).capacity = capacity;
    }

    /// Takes a server's word on its run, and returns the admission that it calls for.
    pub(crate) fn admit(&mut self, id: ServerId, report: &MemberReport) -> Option<Admission> {
        let before = self.state.servers[&id].standing;
        let mut standing = before;
        let admission = standing.handle_report(id, report, self.state.meta.term);
        if standing.has_restarted_since(self.state.servers[&id].last_seat(id)) {
            self.state.servers.edit(&id).standing = standing;
            self.note_absence(id);
        } else if standing != before {
            self.state.servers.edit_in_memory(&id).standing = standing;
            self.unsaved_standings.insert(id);
        }
        admission
    }

    /// Stores the journal positions, which rise too often to be stored each time.
    pub(crate) fn save_standings(&mut self) {
        for id in std::mem::take(&mut self.unsaved_standings) {
            self.state.servers.edit(&id);
        }
    }

    /// The server is back, and may have missed or lost some of its volumes' uncommitted writes.
    pub(crate) fn note_absence(&mut self, server: ServerId) {
        for id in self.volumes_on(server) {
            self.expose(id);
        }
    }

    /// Notes that a server may lack some of the volume's latest writes.
    pub(crate) fn expose(&mut self, id: VolumeId) {
        let entry = &self.state.volumes[&id];
        if !entry.record.is_idle() && !entry.is_exposed() {
            let log = entry.record.log.id;
            self.state.volumes.edit(&id).exposed_log = Some(log);
        }
    }

    /// Records the first report that the server has finished the current scrub, and the first that it
    /// has finished a replaced one. It ignores any other, so a liar cannot keep the database busy.
    pub(crate) fn note_scrubbed(&mut self, id: ServerId, scrub: u64, damaged: u64) {
        let current = self.state.meta.scrub;
        let (finished, earlier) = self.state.servers[&id].scrubbed;
        if finished < scrub && scrub <= current {
            self.state.servers.edit(&id).scrubbed =
                (scrub.max(current - 1), earlier.saturating_add(damaged));
        }
    }

    /// In each of its groups, the planner then has the new key replace the old one as a member.
    pub(crate) fn change_server_key(&mut self, server: ServerId, key: PublicKey) {
        let entry = self.state.servers.edit(&server);
        let old = std::mem::replace(&mut entry.key, key);
        let name = entry.name.clone();

        if old == unusable_key(server) {
            self.principals.remove(&old);
        } else {
            self.retire_key(old, &name, Some(server));
        }
        self.principals.insert(key, Principal::Server(server));
        self.events.push(Event::ServerKeyChanged(server));
        self.note_relocation(server);
    }

    /// Replacing the server may take hours, or wait for a target. Until then its shards belong to a
    /// key that nobody has.
    pub(crate) fn revoke_server(&mut self, server: ServerId) {
        self.change_server_key(server, unusable_key(server));
        self.set_intent(server, Intent::Abandon);
    }

    pub(crate) fn is_revoked(&self, server: ServerId) -> bool {
        self.state.servers[&server].key == unusable_key(server)
    }

    // Gateways, library clients and admins.

    /// The node's attachments, or a refusal if there is no such node.
    pub(crate) fn attachments_of(&self, node: &str) -> Result<&BTreeSet<AttachmentId>, Refusal> {
        self.node_attachments
            .get(node)
            .ok_or_else(|| names::not_found("node", node))
    }

    /// The groups of the volumes that are attached to a node, those with most of the volumes first.
    pub(crate) fn groups_used_by(&self, node: &str) -> Result<Vec<GroupId>, Refusal> {
        let volumes = self
            .attachments_of(node)?
            .iter()
            .map(|id| self.state.volume(self.state.attachments[id].volume));
        let mut counts = BTreeMap::<GroupId, usize>::new();
        volumes
            .flat_map(|volume| &volume.shares)
            .for_each(|share| *counts.entry(share.group).or_default() += 1);

        let mut groups: Vec<_> = counts.keys().copied().collect();
        groups.sort_by_key(|group| std::cmp::Reverse(counts[group]));
        Ok(groups)
    }

    pub(crate) fn add_node(&mut self, name: String, key: PublicKey, role: Role) {
        self.principals.insert(key, Principal::of_node(&name, role));
        self.node_attachments.entry(name.clone()).or_default();
        self.state.nodes.insert(name, NodeEntry { key, role });
    }

    /// Ends the node's attachments too.
    pub(crate) fn remove_node(&mut self, name: &str) {
        for id in self.node_attachments[name].clone() {
            self.detach(id);
        }
        self.node_attachments.remove(name);
        self.remove_token(name);

        let node = self
            .state
            .nodes
            .remove(&name.to_owned())
            .expect("the index has only registered nodes");
        self.principals.remove(&node.key);
        self.events.push(Event::NodeRemoved {
            node: name.into(),
            key: node.key,
        });
        audit!(INFO, node = name, "removed a node");
    }

    pub(crate) fn rename_node(&mut self, old: &str, new: String) {
        let node = self
            .state
            .nodes
            .remove(&old.to_owned())
            .expect("only registered nodes are renamed");
        let attachments = self.node_attachments.remove(old).unwrap_or_default();
        for id in &attachments {
            self.state.attachments.edit(id).node = new.clone();
        }

        self.node_attachments.insert(new.clone(), attachments);
        // The key may have been revoked, and then it has no entry.
        if let Some(Principal::Node(name)) = self.principals.get_mut(&node.key) {
            name.clone_from(&new);
        }
        self.state.nodes.insert(new.clone(), node);
        self.events.push(Event::NodeRenamed {
            old: old.into(),
            new,
        });
    }

    /// The node keeps its attachments, and must open them again.
    pub(crate) fn change_node_key(&mut self, name: &str, key: PublicKey) {
        let NodeEntry { key: old, role } = self.state.nodes[name];
        self.retire_key(old, name, None);
        self.add_node(name.into(), key, role);

        for id in self.node_attachments[name].clone() {
            self.want_fence(self.state.attachments[&id].volume);
        }
        self.events
            .push(Event::NodeKeyChanged { node: name.into() });
    }

    // Groups.

    pub(crate) fn volumes_in(&self, group: GroupId) -> &GroupVolumes {
        &self.group_volumes[&group]
    }

    /// Each group with its volumes, which is quicker than looking them up one by one.
    pub(crate) fn groups_with_volumes(&self) -> impl Iterator<Item = (&Group, &GroupVolumes)> {
        self.state.all_groups().zip(self.group_volumes.values())
    }

    pub(crate) fn next_group_id(&self) -> GroupId {
        GroupId(self.state.meta.last_group + 1)
    }

    /// The servers take the positions in the order given.
    pub(crate) fn create_group(&mut self, code: Code, servers: &[ServerId]) -> GroupId {
        let (id, epoch) = (GroupId(next(&mut self.state.meta.last_group)), Epoch(1));
        let seat = |&server| Seat {
            endpoint: self
                .endpoint(server)
                .expect("only servers that are up get seats"),
            since: epoch,
        };
        let members = servers.iter().map(seat).collect();
        if self.doubts_admins() {
            self.state.meta.doubts.later_groups.insert(id);
        }
        self.sign_group(Group {
            id,
            revision: 1,
            epoch,
            code,
            members,
            abandoned: Vec::new(),
            former: None,
        });
        id
    }

    /// Gives a position to `joiner`, under its present key. The group must have no former member.
    pub(crate) fn replace_member(&mut self, id: GroupId, position: Position, joiner: ServerId) {
        let joiner = self.endpoint(joiner).expect("a joiner has reported");
        let group = self.state.group(id);
        let next = match group.former {
            None => stonework_ledger::replace_member(group, position, joiner),
            Some(_) => stonework_ledger::abandon_member(group, position, joiner),
        };
        self.sign_group(next.expect("the record has room for the leaver"));
    }

    /// The former member deletes its parts when it hears of this.
    pub(crate) fn dismiss_former(&mut self, id: GroupId) {
        let old = self.state.group(id);
        self.sign_group(Group {
            revision: old.revision + 1,
            abandoned: Vec::new(),
            former: None,
            ..old.clone()
        });
    }

    /// Whether the group's record lacks a server's latest address.
    pub(crate) fn has_old_address(&self, group: &Group) -> bool {
        group.sources().any(|(_, seat)| {
            let latest = &self.state.servers[&seat.endpoint.server].address;
            latest
                .as_ref()
                .is_some_and(|it| *it != seat.endpoint.address)
        })
    }

    pub(crate) fn update_addresses(&mut self, id: GroupId) {
        let mut group = self.state.group(id).clone();
        group.revision += 1;
        let former = group.former.iter_mut().map(|former| &mut former.seat);
        for Seat { endpoint, .. } in group.members.iter_mut().chain(former) {
            if let Some(address) = &self.state.servers[&endpoint.server].address {
                endpoint.address.clone_from(address);
            }
        }
        self.sign_group(group);
    }

    fn sign_group(&mut self, mut group: Group) {
        assert!(self.is_current());
        // A lost manager may have signed the next few revisions.
        group.revision = group.revision.max(self.state.meta.resumed_at);
        self.put_group(self.sign(group));
    }

    /// Stores a group's record, and has it sent to whoever this one or the last names.
    fn put_group(&mut self, record: Verified<Group>) {
        let id = record.id;
        let before = Vec::from_iter(
            self.state
                .groups
                .get(&id)
                .into_iter()
                .flat_map(|it| sources(it)),
        );
        let volumes = self.group_volumes.entry(id).or_default().live.clone();
        for server in sources(&record).filter(|server| !before.contains(server)) {
            self.state.servers.edit(&server).groups_ever.insert(id);
            let records = volumes
                .iter()
                .copied()
                .map(RecordRef::Volume)
                .chain([RecordRef::Group(id)]);
            self.events
                .extend(records.map(|record| Event::RecordChanged(server, record)));
        }
        self.events.extend(
            before
                .iter()
                .map(|&server| Event::RecordChanged(server, RecordRef::Group(id))),
        );

        self.state.groups.insert(id, Stored(record));
        for volume in volumes {
            self.tell_attached(volume);
            self.events.push(Event::RecordWanted(volume));
        }
    }

    // Volumes.

    pub(crate) fn volume_names(&self) -> &BTreeMap<String, VolumeId> {
        &self.volume_names
    }

    pub(crate) fn find_volume(&self, name: &str) -> Result<VolumeId, Refusal> {
        self.volume_names
            .get(name)
            .copied()
            .ok_or_else(|| names::not_found("volume", name))
    }

    /// The same, for a change. What is wanted of an old record could undo a later one.
    pub(crate) fn find_volume_to_change(&self, name: &str) -> Result<VolumeId, Refusal> {
        let id = self.find_volume(name)?;
        self.check_relearned(id)?;
        self.check_name_is_confirmed(id)?;
        Ok(id)
    }

    pub(crate) fn check_relearned(&self, id: VolumeId) -> Result<(), Refusal> {
        let VolumeEntry {
            name,
            needs_relearning,
            ..
        } = &self.state.volumes[&id];
        if !needs_relearning {
            return Ok(());
        }
        let message =
            format!("since the restore, too few servers have told what they know of {name}");
        Err(Refusal::new(RefusalKind::Unavailable, message).hint("start the servers that are down"))
    }

    /// Refuses a name whose last volume is deleted only in the database. A restore would give the name
    /// back to that volume.
    pub(crate) fn check_name_is_released(&self, name: &str) -> Result<(), Refusal> {
        let mut entries = self.kept_volumes.iter().map(|id| &self.state.volumes[id]);
        if !entries.any(|it| it.is_deleted && it.name == name) {
            return Ok(());
        }
        let message = format!(
            "the name {name} is not free yet: too few servers have confirmed the deletion of its last volume"
        );
        Err(Refusal::new(RefusalKind::Unconfirmed, message)
            .hint("start the servers that are down, or choose another name"))
    }

    pub(crate) fn kept_volumes(&self) -> &BTreeSet<VolumeId> {
        &self.kept_volumes
    }

    /// The volume's newest records, and what is demanded of its holder.
    pub(crate) fn credentials(&self, id: VolumeId) -> Credentials {
        let entry = &self.state.volumes[&id];
        let groups = entry
            .record
            .shares
            .iter()
            .map(|share| self.state.groups[&share.group].0.clone());
        Credentials {
            volume: entry.record.0.clone(),
            groups: groups.collect(),
            log_endpoints: log_members(&entry.record)
                .filter_map(|it| self.endpoint(it))
                .collect(),
            demands: Demands {
                claim: Default::default(),
                clean: self.is_cleaning_wanted(id),
                retire: entry.retiring_log.filter(|_| entry.is_retiring()),
                pins: Vec::new(),
                mode: self.stewards_mode(id),
            },
            grant: None,
        }
    }

    /// Changes whenever the holder needs new credentials that its own commits would not bring.
    pub(crate) fn news(&self, id: VolumeId) -> u64 {
        let entry = &self.state.volumes[&id];
        let volume = &entry.record;
        let groups = Vec::from_iter(
            volume
                .shares
                .iter()
                .map(|it| self.state.group(it.group).revision),
        );
        let servers = log_members(volume).filter_map(|it| self.state.servers.get(&it));
        let relocations: u64 = servers.map(|it| it.relocations).sum();
        let news = (
            volume.generation,
            volume.size_bytes,
            volume.limits,
            (entry.retiring_log, self.is_cleaning_wanted(id)),
            self.mode(id),
            volume.grants.epoch,
            groups,
            relocations,
        );
        let hash = blake3::hash(&borsh::to_vec(&news).expect("writing to memory cannot fail"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Whether one of the volume's groups has an epoch that its record does not name yet.
    pub(crate) fn has_old_epoch(&self, volume: &Volume) -> bool {
        volume
            .shares
            .iter()
            .any(|share| share.epoch < self.state.group(share.group).epoch)
    }

    pub(crate) fn next_volume_id(&mut self) -> VolumeId {
        VolumeId(next(&mut self.state.meta.last_number))
    }

    /// A first record has no earlier log to be proposed to, and its id has never been used.
    pub(crate) fn create_volume(&mut self, name: String, volume: Volume) {
        assert!(self.is_current() && volume.revision == 1);
        assert!(
            !self.volume_names.contains_key(&name) && !self.state.volumes.contains_key(&volume.id)
        );
        self.put_volume(VolumeEntry::new(name, self.sign(volume)));
    }

    pub(crate) fn want_size(&mut self, id: VolumeId, size_bytes: u64) {
        self.want(id).size_bytes = size_bytes;
    }

    pub(crate) fn want_limits(&mut self, id: VolumeId, limits: Limits) {
        self.want(id).limits = limits;
    }

    pub(crate) fn want_fence(&mut self, id: VolumeId) {
        self.want(id).needs_fence = true;
    }

    /// Takes away the volume's name and its attachments at once.
    pub(crate) fn want_deletion(&mut self, id: VolumeId) {
        for attachment in Vec::from_iter(self.attached(id).map(|(it, _)| it)) {
            self.detach(attachment);
        }
        self.volume_names.remove(&self.state.volumes[&id].name);
        self.want(id).is_deleted = true;
    }

    /// Tells the holder to leave the present log. An idle volume just gets a new one.
    pub(crate) fn want_new_log(&mut self, id: VolumeId) {
        if !self.state.volumes[&id].is_retiring() {
            let entry = self.want(id);
            entry.retiring_log = Some(entry.record.log.id);
            self.tell_attached(id);
        }
    }

    /// Has the volume looked at for a record that follows from no change to its entry.
    pub(crate) fn want_record(&mut self, id: VolumeId) {
        self.events.push(Event::RecordWanted(id));
    }

    /// Tells the holders of these volumes to clean, and no others.
    pub(crate) fn want_cleanings(&mut self, volumes: BTreeSet<VolumeId>) {
        let changed = &volumes ^ &self.wanted_cleanings;
        self.wanted_cleanings = volumes;
        changed.into_iter().for_each(|id| self.tell_attached(id));
    }

    pub(crate) fn is_cleaning_wanted(&self, id: VolumeId) -> bool {
        self.wanted_cleanings.contains(&id)
    }

    /// Notes what a proposal takes, which is stored before any server hears of the proposal.
    pub(crate) fn set_proposed_space(
        &mut self,
        id: VolumeId,
        spaces: BTreeMap<ServerId, crate::quotas::Space>,
    ) {
        self.state.volumes.edit(&id).proposed_space = spaces;
    }

    fn want(&mut self, id: VolumeId) -> &mut VolumeEntry {
        self.events.push(Event::RecordWanted(id));
        self.state.volumes.edit(&id)
    }

    /// The proposal, in this term, of the record that is to follow a volume's.
    pub(crate) fn sign_proposal(&self, volume: Volume) -> Signed<Proposal> {
        assert_eq!(volume.revision, self.state.volume(volume.id).revision + 1);
        let term = self.state.meta.term;
        self.sign(Proposal { term, volume }).signed().clone()
    }

    /// Signs a volume's next record, which enough members of its log have stored as a proposal.
    /// `is_fence` says that it was made for [`VolumeEntry::needs_fence`].
    pub(crate) fn sign_volume(&mut self, volume: Volume, is_fence: bool) {
        let mut entry = self.state.volumes[&volume.id].clone();
        assert_eq!(volume.revision, entry.record.revision + 1);
        if is_fence {
            entry.needs_fence = false;
            entry.fenced_at = if volume.log.is_fenced {
                volume.revision
            } else {
                0
            };
        }
        let unvoided = entry.ended_attachments.len();
        entry.note_grants(&volume);
        if !is_fence
            && (entry.ended_attachments.len() < unvoided
                || volume.grants.epoch != entry.record.grants.epoch)
        {
            entry.fenced_at = volume.revision;
        }
        entry.proposed_space.clear();
        entry.record = Stored(self.sign(volume));
        self.put_volume(entry);
    }

    pub(crate) fn rename_volume(&mut self, id: VolumeId, name: String) {
        let entry = self.state.volumes[&id].clone();
        self.put_volume(VolumeEntry {
            name,
            has_doubtful_name: false,
            ..entry
        });
        self.events.push(Event::RecordWanted(id));
        self.tell_attached(id);
    }

    /// Stores a volume's entry in place of any that it has, and has its record sent to whoever this
    /// one or the last names.
    fn put_volume(&mut self, entry: VolumeEntry) {
        let (id, record) = (entry.record.id, entry.record.clone());
        let mut servers = BTreeSet::from_iter(log_members(&record));
        servers.extend(
            record
                .shares
                .iter()
                .flat_map(|it| sources(self.state.group(it.group))),
        );
        let mut old_news = None;
        if let Some(old) = self.state.volumes.get(&id) {
            servers.extend(log_members(&old.record));
            old_news = Some(self.news(id));
            self.unindex_volume(id);
        }

        self.state.volumes.insert(id, entry);
        self.index_volume(id);
        self.events.extend(
            servers
                .iter()
                .map(|&it| Event::RecordChanged(it, RecordRef::Volume(id))),
        );
        if old_news != Some(self.news(id)) {
            self.tell_attached(id);
        }
    }

    fn index_volume(&mut self, id: VolumeId) {
        let entry = &self.state.volumes[&id];
        let volume: &Volume = &entry.record;
        if !entry.is_deleted {
            self.volume_names.insert(entry.name.clone(), id);
        }
        if !volume.is_deleted {
            self.kept_volumes.insert(id);
            for share in &volume.shares {
                self.group_volumes
                    .entry(share.group)
                    .or_default()
                    .insert(volume, share);
            }
            for server in log_members(volume) {
                self.server_logs.entry(server).or_default().insert(volume);
            }
        }
    }

    fn unindex_volume(&mut self, id: VolumeId) {
        let entry = &self.state.volumes[&id];
        let volume: &Volume = &entry.record;
        if !entry.is_deleted {
            self.volume_names.remove(&entry.name);
        }
        if self.kept_volumes.remove(&id) {
            for share in &volume.shares {
                self.group_volumes
                    .entry(share.group)
                    .or_default()
                    .remove(volume, share);
            }
            for server in log_members(volume) {
                self.server_logs.entry(server).or_default().remove(volume);
            }
        }
    }
}

/// The key of a revoked server. It is a hash, so nobody knows its private half.
pub(crate) fn unusable_key(server: ServerId) -> PublicKey {
    PublicKey(blake3::derive_key(
        "stonework 1 key of a revoked server",
        &server.0.to_le_bytes(),
    ))
}
