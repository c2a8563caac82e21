//! The servers' entries, and the commands that apply to all servers.

use std::collections::BTreeSet;

use stonework_control::Refusal;
use stonework_map::{Admission, Endpoint, MemberReport, PublicKey, ServerId, VolumeId};

use super::state::RetiredKey;
use super::{Capacity, Event, Intent, Principal, Registry, ServerEntry, ServerLogs, next};
use crate::audit::audit;
use crate::names;

impl Registry {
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
        let id = self.take_server_id();
        self.add_server_as(id, name, key, domain);
        id
    }

    pub(crate) fn add_server_as(
        &mut self,
        id: ServerId,
        name: String,
        key: PublicKey,
        domain: String,
    ) {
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
        let server = Some(id);
        if key == unusable_key(id) {
            self.refuse_key(key, RetiredKey { name, server });
        } else if self.principals.get(&key) == Some(&Principal::Server(id)) {
            self.retire_key(key, &name, server);
        }
        self.events.push(Event::ServerRemoved(id, key));
    }

    /// Whether a group or a log names the server, or a group is about to.
    pub(crate) fn is_named(&self, server: ServerId) -> bool {
        (self
            .state
            .groups_of(server)
            .chain(self.coming_groups(server)))
        .next()
        .is_some()
            || !self.logs_on(server).volumes.is_empty()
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

    /// Those, and the clones that read from one of the server's groups.
    pub(crate) fn records_for(&self, server: ServerId) -> BTreeSet<VolumeId> {
        let mut volumes = self.volumes_on(server);
        volumes.extend((self.state.groups_of(server)).flat_map(|it| &self.volumes_in(it.id).heirs));
        volumes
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

    pub(crate) fn set_domain(&mut self, id: ServerId, domain: String) {
        let number = next(&mut self.state.meta.last_number);
        let entry = self.state.servers.edit(&id);
        entry.domain = domain;
        entry.domain_revision = number.max(entry.domain_revision + 1);
        self.events.push(Event::CommandsChanged);
    }

    pub(crate) fn set_maintenance(&mut self, id: ServerId, until: Option<u64>) {
        self.state.servers.edit(&id).maintenance_until = until;
    }

    pub(crate) fn set_intent(&mut self, id: ServerId, intent: Intent) {
        let entry = self.state.servers.edit(&id);
        entry.intent = intent;
        entry.awaits_key &= intent != Intent::Abandon;
        entry.is_given_up &= intent == Intent::Abandon;
    }

    pub(crate) fn give_up_server(&mut self, id: ServerId) {
        self.state.servers.edit(&id).is_given_up = true;
        let volumes = self.logs_on(id).volumes.clone();
        (self.events).extend(volumes.into_iter().map(Event::RecordWanted));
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
        self.events.push(Event::ServerRelocated(id));
        for volume in self.logs_on(id).volumes.clone() {
            self.tell_attached(volume);
        }
    }

    pub(crate) fn set_changed_disk(&mut self, id: ServerId, is_marked: bool) {
        self.state.servers.edit(&id).has_changed_disk = is_marked;
    }

    pub(crate) fn set_capacity(&mut self, id: ServerId, capacity: Capacity) {
        // An absurd claim must not make the server's true size look like a loss ever after.
        let is_plausible = (self.servers.iter())
            .any(|(&other, it)| other != id && it.slots().unwrap_or(0) >= capacity.slots / 4);
        let entry = self.state.servers.edit(&id);
        entry.capacity = Some(capacity);
        if is_plausible || entry.peak_slots == 0 {
            entry.peak_slots = entry.peak_slots.max(capacity.slots);
        }
    }

    /// An admin keeps the server as it is, so its present size is believed.
    pub(crate) fn accept_capacity(&mut self, id: ServerId) {
        let entry = self.state.servers.edit(&id);
        entry.peak_slots = entry.slots().unwrap_or(0);
    }

    /// An admin has given the server so many slots.
    pub(crate) fn expect_slots(&mut self, id: ServerId, slots: u64) {
        self.state.servers.edit(&id).peak_slots = slots;
    }

    /// Takes a server's word on its run, and returns the admission that it calls for.
    pub(crate) fn admit(&mut self, id: ServerId, report: &MemberReport) -> Option<Admission> {
        let mut standing = self.state.servers[&id].standing.clone();
        let admission = standing.handle_report(id, report, self.state.meta.term);
        if standing.has_restarted_since(self.state.servers[&id].last_seat(id)) {
            let logs = self.logs_on(id).volumes.iter();
            let seats = logs.filter_map(|&it| Some(self.volume(it).log.seat_of(id)?.1));
            standing.prune(&Vec::from_iter(seats));
            self.state.servers.edit(&id).standing = standing;
            self.note_absence(id);
        } else if standing != self.state.servers[&id].standing {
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
        entry.awaits_key = false;

        if old == unusable_key(server) {
            self.principals.remove(&old);
            // No revocation tells an old copy of the state that the server is back.
            if self.is_current() {
                self.note_ended_consent(&format!("the revocation of {name}"));
            }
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

    /// The same until the server [shows](Self::restore_server_key) a key that a lost manager has given it,
    /// or an admin revokes or removes it.
    pub(crate) fn await_server_key(&mut self, server: ServerId) {
        self.revoke_server(server);
        self.state.servers.edit(&server).awaits_key = true;
    }

    pub(crate) fn restore_server_key(&mut self, server: ServerId, key: PublicKey) {
        audit!(
            WARN,
            server = self.server_name(server),
            "a server has shown its newer key"
        );
        self.change_server_key(server, key);
        // One that has no shard may have been removed for a reason.
        let has_shards = self.shards_of(server).next().is_some();
        self.set_intent(
            server,
            if has_shards {
                Intent::Keep
            } else {
                Intent::Drain
            },
        );
    }

    pub(crate) fn is_revoked(&self, server: ServerId) -> bool {
        self.state.servers[&server].key == unusable_key(server)
    }

    // Commands to all servers.

    /// Whoever waits for a scrub that is replaced is shown the outcome of the next. So only the findings
    /// that have been shown are forgotten.
    pub(crate) fn start_scrub(&mut self) -> u64 {
        let shown = self.state.shown_findings.remove(&());
        let shown = shown.filter(|it| it.0 == self.meta.scrub);
        for (id, damaged) in shown.into_iter().flat_map(|it| it.1) {
            if self.state.servers.contains_key(&id) {
                let found = &mut self.state.servers.edit(&id).scrubbed.1;
                *found = found.saturating_sub(damaged);
            }
        }

        self.events.push(Event::CommandsChanged);
        // A server does not repeat a scrub whose number it has had, so that must leap in each term.
        self.state.meta.scrub = next(&mut self.state.meta.last_number);
        self.state.meta.scrub
    }

    /// A status shows the findings as final, if the scrub has ended at every server that `is_awaited`.
    pub(crate) fn note_findings_shown(&mut self, is_awaited: impl Fn(ServerId) -> bool) {
        let (number, servers) = (self.meta.scrub, || self.state.servers.iter());
        let has_ended = servers().all(|(&id, it)| it.scrubbed.0 == number || !is_awaited(id));
        let findings = servers().map(|(&id, it)| (id, it.scrubbed.1));
        let shown = (number, Vec::from_iter(findings.filter(|it| it.1 > 0)));
        if has_ended && !shown.1.is_empty() && self.shown_findings.get(&()) != Some(&shown) {
            self.state.shown_findings.insert((), shown);
        }
    }

    pub(crate) fn set_rebuild_rate(&mut self, bytes_per_second: Option<u64>) {
        self.events.push(Event::CommandsChanged);
        self.state.meta.rebuild_bytes_per_second = bytes_per_second;
    }
}

/// The key of a revoked server. It is a hash, so nobody knows its private half.
pub(crate) fn unusable_key(server: ServerId) -> PublicKey {
    PublicKey(blake3::derive_key(
        "stonework 1 key of a revoked server",
        &server.0.to_le_bytes(),
    ))
}
