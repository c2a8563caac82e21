//! How the registry takes in what a [recovery](crate::recovery) finds. The callers have checked that each
//! record bears the manager's signature, and is newer than the state's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stonework_control::{Enrolment, Revocation};
use stonework_map::{Endpoint, Group, Seat, ServerId, Signed, Term, Verified, Volume, VolumeId};

use super::namesakes::provisional_server_name;
use super::{Event, Intent, Principal, Registry, ServerEntry, VolumeEntry};
use crate::names::{UNNAMED, UNNAMED_VOLUME};

impl Registry {
    /// A record has shown that the state is an old copy. The proposals of this term followed old
    /// records, so another term begins.
    pub(crate) fn note_stale(&mut self, wall_clock: Duration, known: Term) {
        tracing::error!("the manager's state is an old copy, so it recovers; see docs/MANAGER.md");
        self.state.begin_recovery();
        self.state.doubt_admins(&self.listed_admins);
        self.begin_term(wall_clock, known);
        self.events
            .extend([Event::FoundStale, Event::CommandsChanged]);
        self.want_all();
    }

    /// The key is refused at once. What the key held is taken from it when the recovery ends.
    pub(crate) fn adopt_revocation(&mut self, revocation: &Verified<Revocation>) {
        self.keep_revocation(revocation);
        if revocation.is_trace() {
            return;
        }
        tracing::warn!(name = revocation.name, key = %revocation.key, "relearned that a key was revoked or changed");
        self.settle_server_name(&revocation.name);
        self.settle_node_name(&revocation.name);
        self.events.push(Event::RevocationRelearned);
    }

    pub(crate) fn adopt_group(&mut self, record: Verified<Group>) {
        for (_, seat) in record.sources() {
            self.adopt_server(&seat.endpoint);
            let entry = self.state.servers.edit(&seat.endpoint.server);
            if entry.groups_ever.is_empty() && entry.intent == Intent::Drain {
                entry.intent = Intent::Keep;
            }
        }
        let id = record.id;
        self.put_group(record);
        self.freeze_adopted(id);
    }

    /// Registers the servers of a record that an earlier manager has proposed. One may have joined the cluster
    /// since this state was copied, or have been removed while nobody showed the proposal.
    pub(super) fn adopt_strangers(&mut self, record: &Group) {
        for (_, Seat { endpoint, .. }) in record.sources() {
            if !self.servers.contains_key(&endpoint.server) {
                self.adopt_server(endpoint);
                let intent = match self.is_registered(&endpoint.key) {
                    true => Intent::Keep,
                    false => Intent::Abandon,
                };
                self.state.servers.edit(&endpoint.server).intent = intent;
            }
        }
    }

    /// What the server keeps, so that a manager which lacks it knows it again.
    pub(crate) fn enrolment(&self, server: ServerId) -> Enrolment {
        let entry = &self.servers[&server];
        Enrolment {
            server,
            key: entry.key,
            name: entry.name.clone(),
            domain: entry.domain.clone(),
            domain_revision: entry.domain_revision,
        }
    }

    pub(crate) fn sign_enrolment(&self, server: ServerId) -> Signed<Enrolment> {
        Signed::new(self.enrolment(server), &self.key)
    }

    /// Whether the enrolment tells of a server, a key, a name or a domain that the state lacks.
    pub(crate) fn lacks(&self, enrolment: &Enrolment) -> bool {
        let is_unused = self.check_key_is_unused(&enrolment.key).is_ok();
        match self.servers.get(&enrolment.server) {
            None => is_unused,
            Some(known) if known.key == enrolment.key => {
                known.domain.starts_with(UNNAMED) && !enrolment.domain.starts_with(UNNAMED)
                    || known.domain_revision < enrolment.domain_revision
            }
            Some(known) => is_unused && (known.awaits_key || !self.is_registered(&known.key)),
        }
    }

    pub(crate) fn adopt_enrolment(&mut self, enrolment: &Verified<Enrolment>, address: &str) {
        let Enrolment {
            server,
            key,
            name,
            domain,
            domain_revision,
        } = (**enrolment).clone();
        if self.servers.get(&server).is_some_and(|it| it.awaits_key) {
            self.restore_server_key(server, key);
        }
        let address = address.into();
        self.adopt_server(&Endpoint {
            server,
            key,
            address,
        });

        let domain = self.spell_domain(domain);
        if self.servers[&server].name.starts_with(UNNAMED) {
            let provisional = match name.starts_with(UNNAMED) {
                true => name.clone(),
                false => provisional_server_name(server, &name),
            };
            self.rename_server(server, provisional, domain.clone());
        }
        let prefix = provisional_server_name(server, "");
        self.settle_server_name(name.strip_prefix(&prefix).unwrap_or(&name));
        if self.servers[&server].domain_revision < domain_revision {
            let entry = self.state.servers.edit(&server);
            (entry.domain, entry.domain_revision) = (domain, domain_revision);
        }
    }

    /// Registers a server that is unknown, or gives it this key in place of one that is retired.
    fn adopt_server(&mut self, endpoint: &Endpoint) {
        let Endpoint {
            server: id, key, ..
        } = *endpoint;
        let is_unused = self.check_key_is_unused(&key).is_ok();
        match self.state.servers.get(&id) {
            Some(known) if is_unused && !self.is_registered(&known.key) => {
                self.state.servers.edit(&id).key = key;
            }
            Some(_) => return,
            None => {
                let (name, domain) = (
                    format!("{UNNAMED}server-{id}"),
                    format!("{UNNAMED}domain-{id}"),
                );
                let mut entry = ServerEntry::new(name, key, domain, self.state.meta.scrub);
                entry.address = Some(endpoint.address.clone());
                // It may have been removed for a reason, unless a group turns out to have it.
                entry.intent = Intent::Drain;
                self.state.servers.insert(id, entry);
                self.state.meta.is_blank = false;
            }
        }
        if is_unused {
            self.principals.insert(key, Principal::Server(id));
        }
        self.events
            .extend([Event::ServerRegistered(id), Event::ServerRelocated(id)]);
    }

    pub(crate) fn has_groups_of(&self, volume: &Volume) -> bool {
        (volume.groups().iter()).all(|it| self.groups.contains_key(it))
    }

    /// Takes a record whose groups are known, in place of the state's. Of all that was wanted, only the
    /// ends of attachments stay, and the consent to salvage a log.
    pub(crate) fn adopt_volume(&mut self, record: Verified<Volume>) {
        let id = record.id;
        let old = self.state.volumes.get(&id);
        // A new name is in the next record but one at the latest. If that is gone, it was changed back.
        let keeps_name = |old: &&VolumeEntry| {
            old.record.name == record.name
                && !(old.is_being_renamed() && record.revision > old.record.revision + 1)
        };
        let name = match old.filter(keeps_name) {
            Some(old) if !old.is_deleted => old.name.clone(),
            _ if record.name.is_empty() => {
                old.map_or(format!("{UNNAMED_VOLUME}{id}"), |it| it.name.clone())
            }
            _ if !record.is_live() => record.name.clone(),
            _ if self
                .volume_names
                .get(&record.name)
                .is_none_or(|&it| it == id) =>
            {
                record.name.clone()
            }
            _ => format!("{UNNAMED_VOLUME}{id}"),
        };
        let mut entry = VolumeEntry::new(name, record.clone());
        if let Some(mut old) = old.cloned() {
            if old.record.size_bytes < record.size_bytes || !old.wanted_groups.is_empty() {
                self.grown.insert(id);
            }
            entry.needs_fence = old.needs_fence && old.record.generation == record.generation;
            entry.salvaged_log = old.salvaged_log;
            old.note_grants(&record);
            entry.ended_attachments = old.ended_attachments;
        }
        if old.is_none() && !record.is_deleted && self.predates_checked_term(id) {
            // No term of this state has checked that volume's log.
            self.state.meta.checked_term = Default::default();
        }
        entry.needs_relearning = !record.is_deleted;
        // The state does not know which servers have returned since this log was made.
        entry.exposed_log =
            Some(record.log.id).filter(|_| !stonework_mutant::mutant!(adopts_unexposed));
        entry.has_unknown_grants = self.is_current();
        let old = self.state.volumes.get(&id);
        entry.has_doubtful_name =
            old.is_none_or(|old| old.has_doubtful_name || old.name != entry.name);

        let had_wishes = |old: &&VolumeEntry| {
            old.wanted_rollback.is_some()
                || !old.wanted_snapshots.is_empty()
                || !old.deleted_snapshots.is_empty()
        };
        if let Some(old) = old.filter(had_wishes)
            && !stonework_mutant::mutant!(confirms_dropped_wishes)
        {
            self.disown_requests(&old.name.clone());
        }
        self.forget_ended_attachments(&record);
        self.put_volume(entry);
        match record.is_deleted {
            true => self.note_checked(id),
            false => drop(self.unchecked.insert(id)),
        }
        self.events.push(Event::RecordWanted(id));
    }

    /// A proposal that a lost manager may have signed has been stored again in this term.
    pub(crate) fn adopt_proposal(&mut self, volume: Volume) {
        self.adopt_volume(self.sign(volume));
    }

    pub(crate) fn take_grown(&mut self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.grown)
    }

    /// The volumes of which this term may make no record yet.
    pub(crate) fn unchecked(&self) -> &BTreeSet<VolumeId> {
        &self.unchecked
    }

    /// The volume's log knows of no later record, and will take none from an earlier term.
    pub(crate) fn note_checked(&mut self, id: VolumeId) {
        if self.unchecked.remove(&id) && self.volumes[&id].is_retiring() {
            self.tell_attached(id);
        }
        if self.volumes[&id].needs_relearning {
            self.want(id).needs_relearning = false;
            self.relearn_takeover(id);
            self.delete_abandoned_snapshots_of(id);
        }
        self.review_checks();
    }

    /// A recovery may yet find further volumes.
    fn review_checks(&mut self) {
        if self.unchecked.is_empty() && self.is_current() {
            self.state.meta.checked_term = self.meta.term;
        }
    }

    pub(crate) fn end_recovery(&mut self) {
        assert!(self.state.meta.is_recovering);
        let meta = &mut self.state.meta;
        meta.resumed_at = meta.first_number;
        meta.is_recovering = false;

        self.settle_names();
        if !stonework_mutant::mutant!(keeps_abandoned_snapshots) {
            self.delete_abandoned_snapshots();
        }
        self.doubt_claims();
        self.state.doubt_volumes();
        self.may_doubt_names = true;
        self.review_checks();
        self.want_all();
    }

    /// Gives each name to the one volume that bears it. A name that two bear means neither.
    fn settle_names(&mut self) {
        let mut bearers = BTreeMap::<String, Vec<VolumeId>>::new();
        for &id in self.volume_names.values() {
            let name = self.volumes[&id].claimed_name();
            bearers.entry(name.into()).or_default().push(id);
        }
        for (name, ids) in bearers {
            for &id in &ids {
                let name = match ids.len() {
                    1 => name.clone(),
                    _ => format!("{UNNAMED_VOLUME}{id}"),
                };
                if self.volumes[&id].name != name {
                    self.rename_volume(id, name);
                }
            }
        }
    }

    fn want_all(&mut self) {
        let kept = self.kept_volumes.iter().copied();
        self.events.extend(kept.map(Event::RecordWanted));
    }
}
