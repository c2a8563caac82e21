//! How a manager whose state is from a back-up, or is an old copy, catches up.
//!
//! An ordinary start trusts the database. But a server that reports a newer record than the manager's is
//! asked to show it, and one genuine record that the state lacks begins a recovery, as a restore does.
//!
//! A recovering manager makes no record of a volume until it has [relearned](stonework_ledger::relearn)
//! that volume from its log. It then serves the holder's commits, so that guests carry on. It relearns
//! data and never rights: tokens and the admins that joined by one are void, and an attachment lasts only
//! while the record bears it out (see [`crate::claims`]). All else waits for an admin to resume.
//!
//! **Invariant.** All that is shown bears the manager's own signature, so a liar can withhold records
//! but not invent any.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stonework_control::{
    HeartbeatReport, ManagerCommands, Recovered, Refusal, RefusalKind, Revocation, Role,
    SignedRecord,
};
use stonework_map::{BadRecord, PublicKey, ServerId, Term, Verified, Volume, VolumeId};

use crate::audit::audit;
use crate::deletions::Deletions;
use crate::heartbeats::check_address;
use crate::liveness::Liveness;
use crate::names::{self, UNNAMED};
use crate::new_volumes::is_unwritten;
use crate::promises::Promises;
use crate::records::Records;
use crate::registry::{Intent, Registry, term_of};
use crate::requests::volumes;

/// The longest list in a summary.
const MAX_LISTED: usize = 1000;

/// More than a correct server shows in one report.
const MAX_SHOWN: usize = 2048;

/// A recovering manager asks for so many volumes' records at a time.
const VOLUMES_PER_PAGE: usize = 16;

/// How far one server has shown its records.
#[derive(Default)]
struct Showing {
    /// It has been asked for the volumes up to this one.
    asked_through: VolumeId,
    /// The last few of those.
    page: Vec<VolumeId>,
    has_shown_volumes: bool,
    /// The last revocation of the pages that it has shown.
    revoked_through: u64,
    has_shown_revocations: bool,
    /// Its next report answers a request for records.
    is_asked: bool,
}

#[derive(Default)]
pub(crate) struct Recovery {
    showings: BTreeMap<ServerId, Showing>,
    pub(crate) promises: Promises,
    pub(crate) deletions: Deletions,
    /// The time since 1970, for the term that a recovery begins.
    pub(crate) wall_clock: Duration,
}

impl Recovery {
    /// Takes what is newer in the records that a report shows, up to the first forgery.
    pub(crate) fn handle_shown<'a>(
        &mut self,
        registry: &mut Registry,
        records: &mut Records,
        shown: impl Iterator<Item = &'a SignedRecord>,
    ) -> Result<(), BadRecord> {
        let manager = registry.meta.manager;
        for record in shown.take(MAX_SHOWN) {
            match record {
                SignedRecord::Group(signed) => {
                    let known = registry.groups.get(&signed.claim().id);
                    if known.is_none_or(|it| it.revision < signed.claim().revision) {
                        let group = signed.clone().verify(&manager)?;
                        self.note_stale(registry, records);
                        registry.adopt_group(group);
                        records.handle_relearned_group();
                        for stray in registry.take_strays_with_groups() {
                            self.handle_volume(registry, records, stray);
                        }
                    }
                }
                SignedRecord::Volume(signed) | SignedRecord::Deletion(signed) => {
                    let known = registry.volumes.get(&signed.claim().id);
                    if known.is_none_or(|it| it.record.revision < signed.claim().revision) {
                        self.handle_volume(registry, records, (**signed).clone().verify(&manager)?);
                    }
                }
                SignedRecord::Revocation(signed) => {
                    if !registry.revocations.contains_key(&signed.claim().revision) {
                        let revocation = signed.clone().verify(&manager)?;
                        self.handle_revocation(registry, records, &revocation);
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_revocation(
        &mut self,
        registry: &mut Registry,
        records: &mut Records,
        revocation: &Verified<Revocation>,
    ) {
        // A server that has missed the last recovery may bring one. Only a registered server's needs another.
        let unseats = revocation.server.is_some() && registry.is_registered(&revocation.key);
        let is_late = revocation.revision < registry.meta.resumed_at && !unseats;
        if term_of(revocation.revision) > registry.meta.term {
            self.outbid(registry, records, term_of(revocation.revision));
        } else if !is_late {
            self.note_stale(registry, records);
        }
        registry.adopt_revocation(revocation);
        let owner = registry
            .nodes
            .iter()
            .find(|(_, it)| it.key == revocation.key);
        if let Some((name, _)) = owner.filter(|_| registry.is_current()) {
            registry.remove_node(&name.clone());
        }
    }

    /// Takes a record if it is newer than the state's. While one of its groups is unknown it is left with
    /// its servers, who are asked for it again.
    pub(crate) fn handle_volume(
        &mut self,
        registry: &mut Registry,
        records: &mut Records,
        volume: Verified<Volume>,
    ) {
        let known = registry.volumes.get(&volume.id);
        if known.is_some_and(|it| it.record.revision >= volume.revision) {
            return;
        }
        let has_groups = registry.has_groups_of(&volume);
        let predates_recovery = volume.id.0 < registry.meta.resumed_at;
        // The last recovery has done without this volume. A liar could show it after each.
        if !has_groups && predates_recovery && registry.is_current() {
            return registry.note_stray(volume);
        }
        // A new volume's groups may have reached no server, and a recovery would wait for them in vain.
        let has_nothing_to_lose = volume.is_deleted || known.is_none() && is_unwritten(&volume);
        // A recovery that was ended by force still expects news of the volumes that had not answered. And none
        // hears of a volume that came and went, so only its log can tell what a record of that is worth.
        if !known.map_or(predates_recovery, |it| it.needs_relearning) {
            self.note_stale(registry, records);
        }
        if has_groups {
            records.start_again(volume.id);
            registry.adopt_volume(volume);
        } else if has_nothing_to_lose {
            registry.note_stray(volume);
        }
    }

    /// Begins a recovery, unless one is under way.
    pub(crate) fn note_stale(&mut self, registry: &mut Registry, records: &mut Records) {
        if registry.is_current() {
            self.begin(registry, records, registry.meta.term);
        }
    }

    /// A server says that it refuses the terms below this one.
    pub(crate) fn handle_promise(
        &mut self,
        registry: &mut Registry,
        records: &mut Records,
        server: ServerId,
        promised: Term,
    ) {
        if let Some(term) = self.promises.handle_report(registry, server, promised) {
            self.outbid(registry, records, term);
        }
    }

    fn outbid(&mut self, registry: &mut Registry, records: &mut Records, term: Term) {
        tracing::warn!(%term, "an earlier manager had a higher term, so this one's clock may be behind");
        self.begin(registry, records, term);
    }

    fn begin(&mut self, registry: &mut Registry, records: &mut Records, above: Term) {
        registry.note_stale(self.wall_clock, above);
        records.begin_term(registry.meta.manager);
        self.showings.clear();
        self.promises.is_term_vouched_for = false;
    }

    /// A registered server has reported, and has shown these records.
    pub(crate) fn handle_report(
        &mut self,
        server: ServerId,
        is_new_link: bool,
        shown: &[SignedRecord],
    ) {
        // It may have been with another manager meanwhile.
        if is_new_link {
            self.showings.remove(&server);
        }
        let Some(showing) = self.showings.get_mut(&server).filter(|it| it.is_asked) else {
            return;
        };
        let revocations = shown.iter().filter_map(|record| match record {
            SignedRecord::Revocation(signed) => Some(signed.claim().revision),
            _ => None,
        });
        let page = Vec::from_iter(revocations.take(Revocation::PAGE));
        showing.has_shown_revocations = page.len() < Revocation::PAGE;
        showing.revoked_through = page.into_iter().max().unwrap_or(showing.revoked_through);
        let is_shown = |id: &VolumeId| {
            shown
                .iter()
                .any(|it| matches!(it, SignedRecord::Volume(it) if it.claim().id == *id))
        };
        if SignedRecord::fill_a_report(shown)
            && let Some(left) = showing.page.iter().find(|id| !is_shown(id))
        {
            showing.asked_through = VolumeId(left.0 - 1);
        }
        showing.has_shown_volumes = showing.asked_through == VolumeId(u64::MAX);
    }

    /// Whether the server has more to show.
    pub(crate) fn awaits(&self, registry: &Registry, server: ServerId) -> bool {
        let is_done = |it: &Showing| it.has_shown_volumes && it.has_shown_revocations;
        (!registry.is_current() || registry.doubts_admins())
            && (!self.showings.get(&server).is_some_and(is_done)
                || self.deletions.wanted_after(server).is_some())
    }

    /// Whether the server is up, and has nothing left to show.
    pub(crate) fn has_heard(&self, registry: &Registry, liveness: &Liveness, id: ServerId) -> bool {
        liveness[id].is_up() && liveness[id].ahead_in.is_empty() && !self.awaits(registry, id)
    }

    /// Whether the state has every revocation that the server has. Each report names the newest, which is enough
    /// for a state that has never been restored.
    pub(crate) fn has_told_revocations(
        &self,
        registry: &Registry,
        liveness: &Liveness,
        id: ServerId,
    ) -> bool {
        let is_asked =
            !registry.is_current() || registry.doubts_admins() || registry.meta.resumed_at > 0;
        match is_asked {
            true => (self.showings.get(&id)).is_some_and(|it| it.has_shown_revocations),
            false => liveness.get(id).is_some_and(|it| it.has_reported()),
        }
    }

    /// Ends the doubt about the admins, if enough servers have been heard.
    pub(crate) fn review_doubts(&self, registry: &mut Registry, liveness: &Liveness) {
        let heard = liveness
            .servers()
            .filter(|&id| self.has_heard(registry, liveness, id));
        let heard = BTreeSet::from_iter(heard);
        registry.review_doubts(|id| heard.contains(&id));
    }

    /// Adds to a server's commands what it is to show. A report does not tell of every change to a
    /// group, so a recovering manager asks for each volume's records once.
    pub(crate) fn ask(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        commands: &mut ManagerCommands,
    ) {
        let heard = &liveness[commands.server];
        commands.wanted.clone_from(&heard.ahead_in);
        commands.wanted_deletions_after = self.deletions.wanted_after(commands.server);
        let is_awaited = self.awaits(registry, commands.server);
        let showing = self.showings.entry(commands.server).or_default();
        // The last recovery may have done without this server, and its newest revocation begins no other.
        if is_awaited || registry.meta.resumed_at > 0 && !showing.has_shown_revocations {
            showing.is_asked = true;
            commands.wanted_revocations_after = Some(showing.revoked_through);
        }
        if !is_awaited {
            return;
        }

        let rest = heard
            .volumes()
            .map(|it| it.volume)
            .filter(|&id| id > showing.asked_through);
        let mut page = Vec::from_iter(rest);
        page.sort_unstable();
        showing.asked_through = match page.len() > VOLUMES_PER_PAGE {
            true => page[VOLUMES_PER_PAGE - 1],
            false => VolumeId(u64::MAX),
        };
        page.truncate(VOLUMES_PER_PAGE);
        commands.wanted.extend(&page);
        showing.page = page;
    }

    /// The servers that a record names, and that have yet to show all of theirs.
    fn unheard(&self, registry: &Registry, liveness: &Liveness) -> Vec<String> {
        let is_heard = |id| self.has_heard(registry, liveness, id);
        let unheard = registry
            .servers
            .iter()
            .filter(|&(&id, _)| registry.is_named(id) && !is_heard(id));
        unheard
            .map(|(_, entry)| entry.name.clone())
            .take(MAX_LISTED)
            .collect()
    }

    /// Ends a recovery. With `force`, a volume whose log has not answered stays as it is until that does.
    pub(crate) fn resume(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        force: bool,
    ) -> Result<Recovered, Refusal> {
        let unheard_servers = self.unheard(registry, liveness);
        if !registry.is_current() {
            check_may_resume(registry, &unheard_servers, force)?;
            registry.end_recovery();
            withdraw_rights(registry);
            tracing::warn!(force, "the manager resumes");
        }
        self.promises.is_term_vouched_for |= force;

        fn unnamed<'a>(names: impl Iterator<Item = &'a String>) -> Vec<String> {
            names
                .filter(|name| name.starts_with(UNNAMED))
                .take(MAX_LISTED)
                .cloned()
                .collect()
        }
        Ok(Recovered {
            unnamed_volumes: unnamed(registry.volume_names().keys()),
            unnamed_servers: unnamed(registry.servers.values().map(|server| &server.name)),
            unnamed_nodes: unnamed(registry.nodes.keys()),
            unheard_servers,
        })
    }
}

fn check_may_resume(registry: &Registry, unheard: &[String], force: bool) -> Result<(), Refusal> {
    let refuse =
        |message: String, hint| Err(Refusal::new(RefusalKind::Unavailable, message).hint(hint));
    if registry.meta.is_blank {
        return refuse(
            "the manager's database was empty, and no server has reported to it".into(),
            "check `data_dir` and [etcd], or restore a back-up; only `stonework init` makes a new cluster",
        );
    }
    if force {
        return Ok(());
    }

    let entries = registry
        .kept_volumes()
        .iter()
        .map(|id| &registry.volumes[id]);
    let unlearned = names::list(
        entries
            .filter(|it| it.needs_relearning)
            .map(|it| it.name.as_str()),
    );
    if !unheard.is_empty() {
        let unheard = names::list(unheard.iter().map(String::as_str));
        let hint = match unlearned.is_empty() {
            true => {
                "start them; or use --force, since enough others have answered for every volume"
            }
            false => {
                "start them: too few have answered for some volumes, which not even --force can make usable"
            }
        };
        return refuse(
            format!("these servers have not shown their records yet: {unheard}"),
            hint,
        );
    }
    if !unlearned.is_empty() {
        let message = format!("too few servers have told what they know of {unlearned}");
        return refuse(
            message,
            "check that the manager's machine can reach the servers",
        );
    }
    Ok(())
}

/// Ends the rights that the state cannot vouch for.
fn withdraw_rights(registry: &mut Registry) {
    // An admin that has joined may have been removed since, which leaves no trace on the servers.
    let void = registry.nodes.iter().filter(|(_, node)| {
        !registry.is_registered(&node.key)
            || node.role == Role::Admin && !registry.is_listed_as_admin(&node.key)
    });
    for name in Vec::from_iter(void.map(|(name, _)| name.clone())) {
        registry.remove_node(&name);
    }

    for id in Vec::from_iter(registry.servers.keys().copied()) {
        let entry = &registry.servers[&id];
        let has_left = !entry.groups_ever.is_empty() && registry.shards_of(id).next().is_none();
        if !registry.is_registered(&entry.key) {
            match entry.intent {
                Intent::Abandon => registry.revoke_server(id),
                _ => registry.await_server_key(id),
            }
        } else if has_left && entry.intent == Intent::Keep {
            // It may have been removed for a reason, so it gets no shard until the admin says so.
            registry.set_intent(id, Intent::Drain);
        }
    }

    let steward = registry.meta.manager;
    for id in registry.kept_volumes().clone() {
        if registry.holder(id).is_none()
            && registry.volume(id).user.is_some_and(|it| it.key != steward)
        {
            registry.want_fence(id);
        }
    }
}

/// Registers a server that the state lacks, by the enrolment in its own report.
pub(crate) fn enrol(registry: &mut Registry, key: PublicKey, report: &HeartbeatReport) {
    if let Some(signed) = &report.enrolment
        && signed.claim().key == key
        && registry.lacks(signed.claim())
        && check_address(&report.address).is_ok()
        && let Ok(enrolment) = signed.clone().verify(&registry.meta.manager)
    {
        registry.adopt_enrolment(&enrolment, &report.address);
    }
}

/// Gives a name to a volume, a node or a server that a recovery found without one, and to a server
/// its failure domain.
pub(crate) fn rename(
    registry: &mut Registry,
    old: &str,
    name: String,
    domain: Option<String>,
) -> Result<(), Refusal> {
    if registry.volume_names().contains_key(old) && old.starts_with(UNNAMED) {
        return volumes::rename(registry, old, name).map(drop);
    }
    if !old.starts_with(UNNAMED) || name.starts_with(UNNAMED) {
        let message =
            format!("only names that begin with {UNNAMED} can be changed, and only to others");
        return Err(Refusal::new(RefusalKind::Invalid, message));
    }
    names::check("node", &name)?;
    if registry.kind_of(&name).is_some() {
        let refusal = Refusal::new(RefusalKind::Exists, format!("the name {name} is taken"));
        return Err(refusal
            .hint("if that is the same node under a key that it no longer has, revoke it first"));
    }

    if let Ok(id) = registry.find_server(old) {
        let known =
            Some(registry.servers[&id].domain.clone()).filter(|it| !it.starts_with(UNNAMED));
        let domain = domain.or(known).unwrap_or_else(|| name.clone());
        names::check("failure domain", &domain)?;
        registry.rename_server(id, name.clone(), registry.spell_domain(domain));
    } else if registry.nodes.contains_key(old) {
        registry.rename_node(old, name.clone());
    } else {
        return Err(names::not_found("node", old));
    }
    audit!(INFO, old, name, "renamed a node");
    Ok(())
}
