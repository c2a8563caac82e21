//! The cluster's health by the latest reports, with its reasons in words.
//!
//! A group or a log is *unavailable* if too few members can take a write, and *degraded* if it has less
//! than its full redundancy or is being changed. So `ok` means that the next fault can be survived. A
//! volume is as healthy as the worst of its groups and its log, and unavailable if no group takes its new
//! blocks.
//!
//! The servers' reports cannot show every reason for which a guest waits. So a volume is also
//! unavailable, whatever its groups say, while its users are seen to be stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stonework_control::{
    Health, MoveView, Overview, Role, ScrubView, SelectedHealth, Selection, ServerCounts, Space,
    Status,
};
use stonework_map::{Group, GroupId, ServerId, VolumeId};

use super::available::available;
use super::loads::Loads;
use super::parallel;
use super::suspects::Suspects;
use super::usage;
use super::views::Views;
use crate::changed_disks;
use crate::liveness::{Liveness, ServerLiveness};
use crate::planner::{awaits_maintenance, joiner, rebuild_warning};
use crate::records::Records;
use crate::registry::{Intent, Registry, log_members, members};
use crate::requests::{backups, image_copies, tenancy};
use crate::{names, quotas, small_disks};

/// The progress is that of so many lagging shards at most. After a power cut all of a fleet's lag, and a look at each
/// of their volumes would hold the loop until another manager took over.
const MAX_MEASURED_SHARDS: usize = 256;

/// The longest list in a status.
const MAX_LISTED: usize = 1000;
const NEW_DISK_NOTED_FOR: Duration = Duration::from_secs(10 * 60);

/// Reads the parts of the manager, and changes none.
pub(crate) struct HealthReport<'a> {
    registry: &'a Registry,
    liveness: &'a Liveness,
    views: Views<'a>,
    records: &'a Records,
    suspects: &'a Suspects,
    loads: &'a Loads,
    /// Whether this is for an admin who waits for the servers to be in sync.
    is_for_check: bool,
    /// The members that are not [whole](Liveness::is_whole), which is costly to find out.
    lagging: BTreeSet<(ServerId, GroupId)>,
}

impl<'a> HealthReport<'a> {
    pub(crate) fn new(
        views: Views<'a>,
        records: &'a Records,
        suspects: &'a Suspects,
        is_for_check: bool,
    ) -> Self {
        let Views {
            registry, liveness, ..
        } = views;
        let is_whole = match is_for_check {
            true => Liveness::has_passed_check,
            false => Liveness::is_whole,
        };
        let lagging = parallel::map(registry, &Vec::from_iter(liveness.servers()), |&server| {
            let groups = registry.shards_of(server);
            let lagging = groups.filter(|it| !is_whole(liveness, registry, server, it));
            Vec::from_iter(lagging.map(|it| (server, it.id)))
        });
        Self {
            is_for_check,
            lagging: lagging.into_iter().flatten().collect(),
            registry: views.registry,
            liveness: views.liveness,
            views,
            records,
            suspects,
            loads: views.loads,
        }
    }

    /// The cluster at a glance, for `top`, the web page and the metrics.
    pub(crate) fn overview(&self) -> Overview {
        let gateways = || {
            self.registry
                .nodes
                .iter()
                .filter(|(_, node)| node.role == Role::Gateway)
        };
        let gateways_up =
            gateways().filter(|(name, _)| self.views.watchers.is_up(name, self.liveness.now()));
        let volumes = self.views.volume_loads();
        Overview {
            status: self.status(),
            servers: self.views.servers(),
            gateways: gateways().count() as u32,
            gateways_up: gateways_up.count() as u32,
            database_space: self.views.database_space,
            held_volumes: self.registry.open_sets().values().flatten().count() as u64,
            images: self.registry.images.len() as u64,
            backups: backups::counts(self.registry, self.views.wall_clock.as_secs()),
            volumes_with_losses: self.losses().count() as u64,
            busiest: self.loads.busiest(),
            history: self.loads.history(),
            // Deleted volumes count for as long as their clones keep them.
            usage: (self.registry.kept_volumes().iter())
                .map(|&id| usage::usage_of(self.registry.volume(id)))
                .sum(),
            available: available(self.registry, &self.views.planner.settings),
            busiest_volumes: usage::busiest(&volumes),
            largest_volumes: usage::largest(&volumes),
            volumes,
        }
    }

    pub(crate) fn status(&self) -> Status {
        self.status_of(&Selection::default())
    }

    pub(crate) fn select(&self, selection: &Selection) -> SelectedHealth {
        let status = self.status_of(selection);
        let mut unavailable_volumes = status.volumes_affected;
        let count = (status.volumes_unavailable_count as usize).min(unavailable_volumes.len());
        let degraded_volumes = unavailable_volumes.split_off(count);
        let (health, reasons) = match (count, degraded_volumes.len()) {
            _ if *selection == Selection::default() => (status.health, status.reasons),
            (0, 0) => (Health::Ok, Vec::new()),
            (0, _) => (Health::Degraded, Vec::new()),
            _ => (Health::Unavailable, Vec::new()),
        };
        SelectedHealth {
            health,
            unavailable_volumes,
            degraded_volumes,
            reasons,
        }
    }

    /// The whole cluster's status, except that only the selected volumes and their logs are judged.
    fn status_of(&self, selection: &Selection) -> Status {
        let selected = BTreeSet::from_iter(self.registry.select(selection, None));
        let troubles = parallel::map(self.registry, &Vec::from_iter(&selected), |&&id| {
            Some((id, self.log_trouble(id)?))
        });
        let troubles = Vec::from_iter(troubles.into_iter().flatten());
        let unsound = BTreeSet::from_iter(troubles.iter().map(|&(id, _)| id));
        let full = self
            .liveness
            .servers()
            .filter(|&it| quotas::refuses_blocks(self.registry, it));
        let full = BTreeSet::from_iter(full);
        let groups = self.registry.all_groups();
        let healths = Vec::from_iter(
            groups.map(|group| (group.id, self.group_health(group, &full, &unsound))),
        );
        let unwritable = self
            .registry
            .all_groups()
            .filter(|it| !self.liveness.can_write(it))
            .count();

        let mut affected = BTreeMap::new();
        let mut affect = |volume, health: Health| {
            let worst = affected.entry(volume).or_insert(health);
            *worst = health.max(*worst);
        };
        for &(group, health) in healths.iter().filter(|(_, health)| *health != Health::Ok) {
            (self.registry.volumes_in(group).readers()).for_each(|volume| affect(volume, health));
        }
        let mut troubled_logs = BTreeMap::<_, Vec<_>>::new();
        for (volume, (health, trouble)) in troubles {
            affect(volume, health);
            let name = self.registry.volumes[&volume].name.as_str();
            troubled_logs.entry(trouble).or_default().push(name);
        }
        let troubled_trash = self.registry.trash().iter();
        let troubled_trash =
            troubled_trash.filter(|id| affected.get(id) == Some(&Health::Unavailable));
        let troubled_trash = names::list(troubled_trash.map(|id| &*self.registry.volumes[id].name));
        affected.retain(|&volume, _| !self.registry.is_deleted(volume));
        for (&volume, health) in &mut affected {
            if quotas::is_out_of_room(self.registry, self.registry.volume(volume), &full) {
                *health = Health::Unavailable;
            }
        }

        // Whoever waits for a check asks about the servers, and must not wait for a host that may
        // be switched off.
        let (mut stuck, mut silent) = (self.stuck_volumes(), self.volumes_of_silent_gateways());
        silent.extend(self.volumes_with_shut_out_clients());
        if !self.is_for_check {
            stuck.append(&mut silent);
        }
        let all_stuck = stuck.iter().flat_map(|(volumes, _)| volumes);
        affected.extend(all_stuck.map(|&volume| (volume, Health::Unavailable)));
        affected.retain(|volume, _| selected.contains(volume));
        let with = |health| {
            affected
                .iter()
                .filter(move |(_, worst)| **worst == health)
                .map(|(volume, _)| volume)
        };
        let listed = with(Health::Unavailable)
            .chain(with(Health::Degraded))
            .take(MAX_LISTED);
        let groups_with = |wanted| {
            healths
                .iter()
                .filter(|(_, health)| *health == wanted)
                .count()
        };

        let (mut reasons, mut notes) = self.explain(unwritable);
        reasons.splice(..0, self.unreadable_groups());
        let (releases, now) = (self.views.releases, self.liveness.now());
        let mismatches = releases.reasons(self.registry, now);
        let has_mismatch = !mismatches.is_empty();
        reasons.splice(..0, mismatches);
        notes.extend(releases.note(self.registry));
        notes.extend(tenancy::note(
            self.registry,
            self.views.wall_clock.as_secs(),
        ));
        notes.extend(image_copies::note(self.registry));
        reasons.extend(self.views.crowded_domains());
        reasons.extend(
            troubled_logs
                .into_iter()
                .map(|(trouble, names)| format!("{trouble} {}", names::list(names))),
        );
        notes.extend(silent.into_iter().take(MAX_LISTED).map(|(_, note)| note));
        reasons.extend(stuck.into_iter().map(|(_, reason)| reason));

        let servers = self.registry.servers.iter();
        let awaited = servers
            .filter(|&(&id, _)| self.is_for_check && self.liveness.owes_check(self.registry, id));
        let awaited = names::list(awaited.map(|(_, entry)| entry.name.as_str()));
        if !awaited.is_empty() {
            reasons.push(format!("{awaited} must report again"));
        }
        let has_no_servers = self.registry.servers.is_empty();
        if has_no_servers {
            reasons
                .push("there are no servers; let some join with `stonework token server`".into());
        }
        reasons.truncate(MAX_LISTED);
        let rebuild = self.views.planner.fill_after_rebuild(self.registry);
        notes.splice(
            0..0,
            rebuild.and_then(|(domain, fill)| rebuild_warning(domain, fill)),
        );
        notes.splice(..0, self.views.shortages().take(MAX_LISTED));
        notes.extend(self.views.maintenance());
        notes.extend(backups::trouble(
            self.registry,
            self.views.wall_clock.as_secs(),
        ));
        let (suspects, remarks) = self.suspects.summary(self.registry, self.liveness.now());
        notes.extend(remarks);
        notes.splice(..0, self.losses());
        let entries = self
            .registry
            .kept_volumes()
            .iter()
            .map(|id| &self.registry.volumes[id]);
        notes.extend(entries.filter(|it| it.awaits_deletion()).take(MAX_LISTED).map(|it| {
            format!("the deletion of {} waits for its servers, and its hosts are not fenced yet", it.name)
        }));
        notes.extend(self.lost_logs_of_deleted_volumes());
        if !troubled_trash.is_empty() {
            notes.push(format!(
                "servers are missing for {troubled_trash} in the trash; if they are gone for good, run `stonework trash purge` with their ids"
            ));
        }
        let names = self.registry.volume_names().iter();
        let doubtful = names.filter(|&(_, &id)| self.registry.doubts_name(id));
        let doubtful = names::list(doubtful.map(|(name, _)| name.as_str()));
        if !doubtful.is_empty() {
            notes.push(format!(
                "these names wait for `stonework manager confirm`: {doubtful}"
            ));
        }

        Status {
            health: healths
                .iter()
                .map(|&(_, health)| health)
                .chain(affected.values().copied())
                .chain(
                    self.registry
                        .check_current()
                        .err()
                        .map(|_| Health::Degraded),
                )
                .chain(
                    (has_mismatch || has_no_servers || !awaited.is_empty())
                        .then_some(Health::Degraded),
                )
                .max()
                .unwrap_or(Health::Ok),
            reasons,
            notes,
            volumes_affected: listed
                .map(|volume| self.registry.volumes[volume].name.clone())
                .collect(),
            volumes_affected_count: affected.len() as u64,
            volumes_unavailable_count: with(Health::Unavailable).count() as u64,
            volumes: self.registry.volume_names().len() as u64,
            groups: healths.len() as u32,
            groups_ok: groups_with(Health::Ok) as u32,
            progress_permille: self.progress_permille(),
            moves: self.moves(),
            servers: self.server_counts(),
            space: self.space(rebuild.map_or(0, |(_, fill)| fill)),
            suspects,
            scrub: self.scrub_view(),
            rebuild_bytes_per_second: self.registry.meta.rebuild_bytes_per_second,
            releases: releases.status(self.registry, now),
        }
    }

    /// No list has the name of a deleted volume, and its salvage needs that.
    fn lost_logs_of_deleted_volumes(&self) -> impl Iterator<Item = String> {
        let deleted =
            (self.registry.kept_volumes().iter()).filter(|&&it| self.registry.is_deleted(it));
        let explain = |&id: &VolumeId| {
            let (health, trouble) = self.members_trouble(id)?;
            let name = &self.registry.volumes[&id].name;
            (health == Health::Unavailable).then(|| format!("{trouble} {name}, which is deleted"))
        };
        deleted.filter_map(explain).take(MAX_LISTED)
    }

    /// A note on each volume that has lost acknowledged writes. It stays for the life of the volume.
    fn losses(&self) -> impl Iterator<Item = String> {
        let explain = |(name, &id)| {
            let entries = self.registry.volume(id).view.lost_entries;
            (entries > 0).then(|| {
                format!(
                    "{name} HAS LOST acknowledged writes: its logs lacked {entries} of their entries, so \
                     too many servers have failed, or a host lies; check its file system, or restore it"
                )
            })
        };
        (self.registry.volume_names().iter())
            .filter_map(explain)
            .take(MAX_LISTED)
    }

    fn is_whole(&self, server: ServerId, group: &Group) -> bool {
        !self.lagging.contains(&(server, group.id))
    }

    /// `unsound` are the volumes whose logs are in trouble, and `full` the servers that have no room.
    fn group_health(
        &self,
        group: &Group,
        full: &BTreeSet<ServerId>,
        unsound: &BTreeSet<VolumeId>,
    ) -> Health {
        let is_sound = |server| {
            self.is_whole(server, group)
                && !full.contains(&server)
                && !self.registry.servers[&server].has_changed_disk
        };
        let has_sound_logs = || {
            let mut volumes = self.registry.volumes_in(group.id).live.iter();
            volumes.all(|id| !unsound.contains(id))
        };
        if !self.liveness.can_write(group) || self.has_lost_data(group) {
            Health::Unavailable
        } else if !self.registry.is_moving(group)
            && members(group).all(is_sound)
            && self.registry.two_in_one_domain(members(group)).is_none()
            && has_sound_logs()
        {
            Health::Ok
        } else {
            Health::Degraded
        }
    }

    /// Whether fewer than m members have the disks that they had, while the others lack parts or are kept out.
    fn has_lost_data(&self, group: &Group) -> bool {
        let is_emptied = |&server: &ServerId| {
            let heard = &self.liveness[server];
            let mut shares = heard.volumes().flat_map(|it| &it.shares);
            heard.disk_changed_at.is_some()
                && shares.any(|it| it.group == group.id && it.lacking_parts > 0)
                || self.liveness.is_kept_out(server)
        };
        members(group).filter(is_emptied).count() > 2 * group.code.faults()
    }

    /// What is wrong with the volume's log, in words that its name completes.
    fn log_trouble(&self, id: VolumeId) -> Option<(Health, &'static str)> {
        let troubles = [self.members_trouble(id), self.stewards_trouble(id)];
        let (health, trouble) = troubles.into_iter().flatten().max_by_key(|it| it.0)?;
        // The other words would advise giving up servers that have all their data.
        let members = || log_members(self.registry.volume(id));
        let is_mismatched = |it| self.liveness.get(it).is_some() && self.liveness.is_mismatched(it);
        let trouble = if members().any(is_mismatched) {
            "servers of another release are missing from the log of"
        } else if members().any(|it| self.liveness.is_kept_out(it)) {
            "servers whose disks are kept out are missing from the log of"
        } else {
            trouble
        };
        Some((health, trouble))
    }

    /// Servers that report may yet be out of the steward's reach, or refuse its term. A volume that is
    /// open then works until it needs a record.
    fn stewards_trouble(&self, id: VolumeId) -> Option<(Health, &'static str)> {
        let volume = self.registry.volume(id);
        let health = match volume.is_idle() || volume.log.is_fenced {
            true => Health::Unavailable,
            false => Health::Degraded,
        };
        let trouble = "the manager cannot reach enough servers, or its clock was behind an earlier \
                       manager's when it started, so it can record no change to";
        let up = log_members(volume)
            .filter(|&it| self.liveness.helps_to_record(self.registry, it, volume));
        (self.records.has_stalled(id, self.liveness.now())
            && up.count() >= volume.code.log().quorum())
        .then_some((health, trouble))
    }

    fn members_trouble(&self, id: VolumeId) -> Option<(Health, &'static str)> {
        let entry = &self.registry.volumes[&id];
        let volume = &entry.record;
        let code = volume.code.log();
        if entry.needs_relearning {
            return Some((
                Health::Degraded,
                "the manager has yet to relearn the records of",
            ));
        }
        if volume.is_idle() {
            let up = log_members(volume)
                .filter(|&it| self.liveness.is_probably_up(it))
                .count();
            if up < volume.proposal_quorum() {
                let trouble = "too few servers are up to record a change to";
                return Some((Health::Unavailable, trouble));
            }
            let helps = |&it: &ServerId| self.liveness.helps_to_record(self.registry, it, volume);
            if log_members(volume).filter(helps).count() < up.min(3 * code.faults() + 1) {
                let trouble = "until they are back with their disks, or given up with `stonework volume \
                               salvage`, too few servers know the records of";
                return Some((Health::Unavailable, trouble));
            }
            let trouble = "several servers are missing from the log of";
            return (up < code.quorum()).then_some((Health::Degraded, trouble));
        }

        let speakers = log_members(volume)
            .filter(|&it| self.liveness.speaks_for(self.registry, it, volume))
            .count();
        if speakers < code.quorum() {
            Some((
                Health::Unavailable,
                "until they are back with their disks, or given up with `stonework server remove \
                 --force` or `stonework volume salvage`, too few servers can take a write in the log of",
            ))
        } else if speakers < code.width() {
            Some((Health::Degraded, "a server is missing from the log of"))
        } else if (self.registry.two_in_one_domain(log_members(volume))).is_some() {
            Some((
                Health::Degraded,
                "one failure domain has two servers in the log of",
            ))
        } else if entry.is_exposed() {
            Some((Health::Degraded, "a server may lack the latest writes to"))
        } else {
            None
        }
    }

    /// The volumes whose users have long been waiting, in sets that each have a reason to show.
    ///
    /// A gateway does not say in which volume its request hangs, so all of its volumes count. It may
    /// also lie, which raises a false alarm under its own name, and moves nothing.
    fn stuck_volumes(&self) -> Vec<(Vec<VolumeId>, String)> {
        let (registry, watchers) = (self.registry, self.views.watchers);
        let hung = self.loads.hung().filter_map(|(node, seconds)| {
            let attachments = registry.attachments_of(node).ok()?.iter();
            let volumes = attachments.map(|id| registry.attachments[id].volume);
            let reason = format!("{node} says that a guest's request has waited {seconds} s");
            (volumes.len() > 0).then(|| (volumes.collect(), reason))
        });

        // A program that uses the library opens its volumes only when it wants to.
        let unserved = watchers.unserved(self.liveness.now());
        let unserved = unserved.filter_map(|(node, id, time)| {
            let attachment = registry.attachments.get(&id);
            let volume = attachment
                .filter(|it| !it.is_standby || watchers.has_served(node, id))?
                .volume;
            let (name, seconds) = (&registry.volumes[&volume].name, time.as_secs());
            let reason = format!("{node} is up, but has not served {name} for {seconds} s");
            (registry.nodes.get(node)?.role == Role::Gateway).then(|| (vec![volume], reason))
        });

        hung.chain(unserved).collect()
    }

    /// The shared volumes whose gateways refuse a client, each with what to do about it.
    fn volumes_with_shut_out_clients(&self) -> Vec<(Vec<VolumeId>, String)> {
        let (registry, now) = (self.registry, self.liveness.now());
        let attachments = registry.attachments.iter();
        let shared = attachments.filter(|(_, it)| it.access == stonework_map::Access::Shared);
        let explained = shared.filter_map(|(&id, it)| {
            let shut_out = self.views.watchers.shut_out(&it.node, id, now)?;
            let name = &registry.volumes[&it.volume].name;
            Some((vec![it.volume], shut_out.explain(name, &it.node)))
        });
        explained.collect()
    }

    /// The volumes whose guests may be waiting with nobody to say so, in sets that each have a
    /// reason to show.
    fn volumes_of_silent_gateways(&self) -> Vec<(Vec<VolumeId>, String)> {
        let registry = self.registry;
        let explain = |node: &String| {
            let time = self.views.watchers.silence(node, self.liveness.now())?;
            let attachments = registry.attachments_of(node).ok()?.iter();
            // No guest has the URI of an attachment that has never been served. The manager knows that only
            // of those that it has made in this term.
            let used = attachments.filter(|&&id| {
                id.0 <= registry.meta.first_number || self.views.watchers.has_served(node, id)
            });
            let volumes = Vec::from_iter(used.map(|id| registry.attachments[id].volume));
            let key = &registry.nodes[node].key;
            let reason = match self.views.releases.is_mismatched(key, self.liveness.now()) {
                true => format!("{node} runs another release, so its guests may hang"),
                false => format!(
                    "{node} has been silent for {} s, so its guests may hang; detach its volumes if it is switched off",
                    time.as_secs()
                ),
            };
            (!volumes.is_empty()).then_some((volumes, reason))
        };
        // A manager that was paused has yet to read the watches, and one that may not sign takes none.
        let is_listening = registry.is_current() && !self.liveness.is_in_grace_period();
        let nodes = registry.nodes.iter();
        nodes
            .filter(|(_, node)| is_listening && node.role == Role::Gateway)
            .filter_map(|(name, _)| explain(name))
            .collect()
    }

    /// A reason to show for each group in which reads seem to hang for want of data.
    ///
    /// Neither sign would do alone. After a restart of many servers, few are in sync and yet all
    /// have their data. And a gateway's request may hang on that host's own network, or be a lie.
    fn unreadable_groups(&self) -> Vec<String> {
        let waiting = self
            .loads
            .hung()
            .filter_map(|(node, _)| self.registry.groups_used_by(node).ok());
        let explain = |id: GroupId| {
            let group = self.registry.group(id);
            let needed = group.code.data();
            let (whole, lacking): (Vec<_>, Vec<_>) =
                members(group).partition(|&it| self.is_whole(it, group));
            let lacking = names::list(
                lacking
                    .iter()
                    .map(|it| self.registry.servers[it].name.as_str()),
            );
            (whole.len() < needed).then(|| format!("reads may hang in group {id}: they need {needed} members, and {lacking} may lack data; wipe nothing"))
        };
        let emptied = self
            .registry
            .all_groups()
            .filter(|it| self.has_lost_data(it));
        BTreeSet::from_iter(waiting.flatten().chain(emptied.map(|it| it.id)))
            .into_iter()
            .filter_map(explain)
            .collect()
    }

    /// The reasons why the cluster is not ok, and notes on troubles that do not bear on its health.
    fn explain(&self, unavailable: usize) -> (Vec<String>, Vec<String>) {
        let mut reasons = Vec::new();
        let mut notes = Vec::new();
        reasons.extend(
            self.registry
                .check_current()
                .err()
                .map(|it| format!("{}; {}", it.message, it.hint.unwrap_or_default())),
        );
        if unavailable > 0 {
            reasons.push(format!(
                "too few members can take a write in {}",
                names::count(unavailable, "group")
            ));
        }
        let too_many_down = self
            .views
            .planner
            .too_many_down(self.registry, self.liveness);
        let runs = |it| self.liveness.is_mismatched(it) || self.liveness.is_kept_out(it);
        if let Some((down, limit)) = too_many_down.filter(|_| !self.liveness.servers().any(runs)) {
            reasons.push(format!(
                "{down} servers are down, over the limit of {limit}, so none is being replaced; bring them back, or \
                 give up on some with `stonework server remove --force`"
            ));
        }
        for (&id, entry) in self.registry.servers.iter() {
            let name = &entry.name;
            let is_member = self.registry.shards_of(id).next().is_some();
            if let Some(trouble) = self.trouble(id, is_member && too_many_down.is_none()) {
                if is_member { &mut reasons } else { &mut notes }.push(format!("{name} {trouble}"));
            }
            if quotas::is_nearly_full(self.registry, id)
                && !quotas::refuses_blocks(self.registry, id)
            {
                notes.push(format!(
                    "{name} has a nearly full disk; trim or delete volumes, or add servers"
                ));
            }
            if quotas::is_nearly_full(self.registry, id)
                && small_disks::is_believed_smaller(self.registry, id)
            {
                notes.push(format!(
                    "{name} says that it is much smaller than the other servers, and limits its groups; if it was \
                     given more, state that with `stonework server set-size`"
                ));
            }
            if small_disks::awaits_acceptance(self.registry, id) {
                notes.push(format!(
                    "{name} claims a smaller disk than it had or was stated to have, and its groups may outgrow it; if that is \
                     meant, accept its size with `stonework server drain {name} --cancel`"
                ));
            }
            notes.extend(self.disk_note(id).map(|it| format!("{name} {it}")));
            if let Some(reason) = self.views.planner.blocked_reason(id) {
                notes.push(format!("{name} cannot be replaced yet: {reason}"));
            }
        }
        let moving = self
            .registry
            .all_groups()
            .filter(|group| self.registry.is_moving(group))
            .count();
        if moving > 0 {
            reasons.push(format!(
                "a member is being replaced in {}",
                names::count(moving, "group")
            ));
        }
        reasons.truncate(MAX_LISTED);
        notes.truncate(MAX_LISTED);
        (reasons, notes)
    }

    fn trouble(&self, server: ServerId, replaceable: bool) -> Option<String> {
        let entry = &self.registry.servers[&server];
        let heard = &self.liveness[server];
        if self.registry.is_revoked(server) {
            return Some("has been revoked".into());
        }
        if self.liveness.is_mismatched(server) {
            return None;
        }
        if self.liveness.is_kept_out(server) {
            let disk = match self.liveness.is_kept_out_blank(server) {
                true => "a blank disk",
                false => "an old or unknown disk",
            };
            let advice = changed_disks::advice(&entry.name);
            return Some(format!(
                "has {disk} that is kept out, since too many others have changed or are missing; {advice}"
            ));
        }
        if entry.address.is_none() {
            return Some("has never reported".into());
        }
        if !heard.is_up() {
            let down = format!(
                "has been down for {} s",
                (self.liveness.now() - heard.down_since).as_secs()
            );
            let awaits = |group| awaits_maintenance(self.registry, self.liveness, group, server);
            if entry.maintenance_until.is_some() && entry.intent != Intent::Abandon {
                return Some(match self.registry.shards_of(server).all(awaits) {
                    true => format!("{down}, for maintenance"),
                    false => format!(
                        "{down}, and may be replaced despite its maintenance, since a further server has failed"
                    ),
                });
            }
            let left = self
                .views
                .planner
                .grace_left(self.liveness, server)
                .as_secs();
            let waiting = replaceable && left > 0 && entry.intent == Intent::Keep;
            return Some(if waiting {
                format!("{down}, and will be replaced in {left} s")
            } else {
                down
            });
        }
        if quotas::refuses_blocks(self.registry, server) {
            let is_for_admin =
                quotas::is_outgrown(self.registry, server) && self.registry.has_trash_on(server);
            let advice = match is_for_admin {
                true => {
                    "the trash has some of its space, and is not purged on so small a server's word; \
                     see `stonework trash list`, and run `stonework trash purge`"
                }
                false => "trim or delete volumes, or add servers",
            };
            return Some(format!("has a full disk and refuses new blocks; {advice}"));
        }
        if !heard.is_admitted() {
            return Some("is starting".into());
        }
        let groups = self.registry.shards_of(server);
        let lagging = groups.filter(|it| !self.is_whole(server, it)).count();
        let mut shares = heard.volumes().flat_map(|it| &it.shares);
        let doing = match shares.any(|it| it.lacking_parts > 0) {
            true => "is rebuilding",
            false => "is comparing its data with the catalogs",
        };
        let waiting = "has changed its disk, and counts as faulty until it has the latest writes and all members of its \
                       groups have reported";
        (lagging > 0)
            .then(|| format!("{doing} in {}", names::count(lagging, "group")))
            .or(entry.has_changed_disk.then(|| waiting.into()))
    }

    /// Whether the server's former disk may still be put back, in words that follow its name.
    fn disk_note(&self, server: ServerId) -> Option<&'static str> {
        let changed_at = self.liveness[server].disk_changed_at;
        let is_recent = changed_at.is_some_and(|at| self.liveness.now() - at < NEW_DISK_NOTED_FOR);
        if self.registry.servers[&server].has_changed_disk || self.liveness.is_kept_out(server) {
            return Some(
                "is back with an empty or different disk; if that was not meant, check its mount",
            );
        }
        is_recent.then_some(
            "is back with an empty or different disk, which now counts as its own; any other is outdated, so change \
             mounts for one server at a time, each after `stonework status --wait-ok`",
        )
    }

    fn progress_permille(&self) -> u16 {
        let groups = self.registry.all_groups();
        let shards = groups.flat_map(|group| members(group).map(move |server| (group, server)));
        let lagging = shards.filter(|&(group, server)| !self.is_whole(server, group));
        let sample = lagging.step_by(self.lagging.len().div_ceil(MAX_MEASURED_SHARDS).max(1));
        mean_permille(sample.map(|(group, server)| self.member_permille(group, server)))
    }

    /// How much of the group's committed parts the member has, with those that only snapshots keep.
    fn member_permille(&self, group: &Group, server: ServerId) -> u16 {
        let (mut held, mut all) = (0, 0);
        for &id in &self.registry.volumes_in(group.id).live {
            let volume = self.registry.volume(id);
            let parts = volume.share(group.id).map_or(0, |it| volume.held_parts(it));
            let status = self.liveness[server].share(id, group.id);
            held += u128::from(status.map_or(0, |it| {
                it.stored_parts.min(parts.saturating_sub(it.lacking_parts))
            }));
            all += u128::from(parts);
        }
        (held * 1000).checked_div(all).unwrap_or(1000) as u16
    }

    fn moves(&self) -> Vec<MoveView> {
        let moves = self.registry.all_groups().filter_map(|group| {
            let (from, to) = (group.former.as_ref()?.seat.endpoint.server, joiner(group)?);
            Some(MoveView {
                group: group.id,
                from: self.registry.server_name(from),
                to: self.registry.server_name(to),
                progress_permille: self.member_permille(group, to),
            })
        });
        moves.take(MAX_LISTED).collect()
    }

    fn up_servers(&self) -> impl Iterator<Item = &ServerLiveness> {
        self.liveness
            .servers()
            .map(|server| &self.liveness[server])
            .filter(|server| server.is_up())
    }

    fn server_counts(&self) -> ServerCounts {
        let leaving = self
            .registry
            .servers
            .iter()
            .filter(|(_, server)| server.intent != Intent::Keep);
        ServerCounts {
            total: self.registry.servers.len() as u32,
            up: self.up_servers().count() as u32,
            draining: leaving
                .filter(|&(&id, _)| self.registry.is_named(id))
                .count() as u32,
        }
    }

    fn space(&self, fill_after_rebuild_permille: u64) -> Space {
        let usages = || self.up_servers().map(|heard| heard.usage);
        let volumes = self
            .registry
            .volume_names()
            .values()
            .map(|&id| self.registry.volume(id));
        let trashed = self.registry.trash().iter();
        let trashed = trashed.map(|&id| super::trashed_bytes(self.registry.volume(id)));
        Space {
            fill_after_rebuild_permille,
            trashed_volumes: self.registry.trash().len() as u64,
            trashed_bytes: trashed.fold(0, u64::saturating_add),
            used_bytes: usages()
                .map(|usage| usage.used_bytes)
                .fold(0, u64::saturating_add),
            free_bytes: usages()
                .map(|usage| usage.free_bytes)
                .fold(0, u64::saturating_add),
            provisioned_bytes: volumes
                .map(|volume| volume.size_bytes)
                .fold(0, u64::saturating_add),
        }
    }

    fn scrub_view(&self) -> Option<ScrubView> {
        let number = Some(self.registry.meta.scrub).filter(|&number| number > 0)?;
        let mut finished = 0;
        let mut damaged = 0u64;
        let mut down = BTreeSet::new();
        let mut progress = Vec::new();
        for (id, entry) in self.registry.servers.iter() {
            let heard = &self.liveness[*id];
            damaged = damaged.saturating_add(entry.scrubbed.1);
            if entry.scrubbed.0 == number {
                finished += 1;
                progress.push(1000);
            } else if !heard.is_up() {
                down.insert(entry.name.clone());
            } else if heard.scrub.number == number {
                damaged = damaged.saturating_add(heard.scrub.damaged);
                progress.push(heard.scrub.progress_permille.min(1000));
            } else {
                progress.push(0);
            }
        }

        let servers = self.registry.servers.len() as u32;
        let progress_permille = mean_permille(progress.into_iter());
        Some(ScrubView {
            number,
            servers,
            finished,
            down: down.into_iter().collect(),
            progress_permille,
            damaged,
        })
    }
}

/// Where there is nothing to do, all of it is done.
fn mean_permille(values: impl Iterator<Item = u16>) -> u16 {
    let (sum, count) = values.fold((0, 0), |(sum, count), value| {
        (sum + u64::from(value), count + 1)
    });
    sum.checked_div(count).map_or(1000, |mean| mean as u16)
}
