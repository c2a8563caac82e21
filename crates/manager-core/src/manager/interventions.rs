//! What a simulator may have the manager do now, which the manager would otherwise do when it saw fit.

use std::time::Instant;

use stonework_map::{Code, GroupId, Position, PublicKey, ServerId, VolumeId};

use super::Manager;
use crate::long_polls::Link;
use crate::overrides::Overrides;

/// Each is a step that the manager takes by itself at other times, and keeps that step's conditions for
/// safety.
#[derive(Clone, Debug)]
pub enum Intervention {
    /// Register a server under this id, in a failure domain of its own.
    AddServer(ServerId, PublicKey),
    /// Make a group of these servers, which have reported.
    AddGroup(Code, Vec<ServerId>),
    /// Begin to give a seat to this server. During another replacement, the leaver must be gone for good.
    Replace(GroupId, Position, ServerId),
    /// Take the server to be down, and to have been given up by an admin.
    GiveUp(ServerId),
    /// Take these members of the log to be down, and have the volume salvaged without them.
    Salvage(VolumeId, Vec<ServerId>),
    /// Demand a new log.
    RetireLog(VolumeId),
    /// Demand a commit that gives up the seats of these members, whatever has been demanded before.
    Reseat(VolumeId, Vec<ServerId>),
    /// Send the steward, whatever the holder does, unless an admin's change has yet to be recorded.
    Settle(VolumeId),
    /// Look whether the volume needs a new log or the steward.
    Review(VolumeId),
    /// Look whether a replacement is done.
    Plan,
    /// Respond to the long poll on this link.
    Respond(Link),
    /// Store the servers' journal positions.
    SaveStandings,
}

impl Manager {
    pub(crate) fn set_overrides(&mut self, overrides: &Overrides) {
        self.registry.overrides.clone_from(overrides);
    }

    /// Returns whether the manager's state has allowed it.
    pub(crate) fn intervene(&mut self, intervention: Intervention, now: Instant) -> bool {
        self.liveness.set_time(now);
        let registry = &mut self.registry;
        let is_known = |id| {
            registry
                .volumes
                .get(&id)
                .is_some_and(|it| !it.needs_relearning && !it.is_deleted)
        };
        match intervention {
            Intervention::AddServer(id, key) => {
                let name = format!("s{id}");
                registry.add_server_as(id, name.clone(), key, name);
            }
            Intervention::AddGroup(code, servers) => _ = registry.create_group(code, &servers),
            Intervention::Replace(group, position, joiner) => {
                if !registry.is_current() {
                    return false;
                }
                // The planner does this before its moves, and a passive manager has none.
                self.liveness.thaw_groups(registry);
                if registry.is_frozen(group)
                    || registry.is_changing(group)
                    || !self.liveness.vouches_for(registry, registry.group(group))
                {
                    return false;
                }
                registry.replace_member(group, position, joiner);
            }
            Intervention::GiveUp(server) => {
                self.liveness.mark_down(server);
                registry.give_up_server(server);
            }
            Intervention::Salvage(id, servers) => {
                servers.iter().for_each(|&it| self.liveness.mark_down(it));
                let log = &registry.volume(id).log;
                let seats = servers.iter().filter_map(|&it| log.seat_of(it));
                let lost = seats.map(|(position, _)| position).collect();
                registry.want_salvage(id, lost);
            }
            Intervention::RetireLog(id) if is_known(id) => registry.want_new_log(id),
            Intervention::Reseat(id, leavers)
                if is_known(id) && registry.volume(id).user.is_some() =>
            {
                registry.want_repair(id, leavers)
            }
            Intervention::Settle(id)
                if is_known(id) && !registry.volumes[&id].is_ahead_of_record() =>
            {
                self.upkeep
                    .send_steward(registry, id, now, &mut self.commands);
            }
            Intervention::RetireLog(_) | Intervention::Reseat(..) | Intervention::Settle(_) => {
                return false;
            }
            Intervention::Review(id) => {
                self.upkeep.review_now(id);
                self.review_upkeep();
            }
            Intervention::Plan => {
                self.plan();
            }
            Intervention::Respond(link) => self.polls.expedite(link, now),
            Intervention::SaveStandings => registry.save_standings(),
        }
        self.dispatch_events();
        true
    }

    /// Something that the manager has begun or been asked for, and that would end if all were well.
    pub(crate) fn unfinished_work(&self) -> Option<String> {
        let registry = &self.registry;
        let of_volume = |id: &VolumeId| {
            let entry = &registry.volumes[id];
            let record = &entry.record;
            let tasks = [
                (registry.unchecked().contains(id), "the check"),
                (
                    entry.is_ahead_of_record() || !entry.proposed_space.is_empty(),
                    "a record",
                ),
                (record.log.is_fenced, "the close"),
                (!entry.wanted_snapshots.is_empty(), "a snapshot"),
                (
                    !entry.deleted_snapshots.is_empty(),
                    "the deletion of a snapshot",
                ),
                (record.is_overcounted(), "the count of the pins"),
                (record.is_flattening(), "the flattening"),
                (
                    self.upkeep.settling().any(|it| it == *id),
                    "the steward's work",
                ),
            ];
            let (_, task) = tasks.into_iter().find(|(is_due, _)| *is_due)?;
            Some(format!("{task} of volume {id}"))
        };
        let moving = registry
            .all_groups()
            .find(|it| it.former.is_some() || registry.is_changing(it.id));
        ((!registry.is_current()).then(|| "the recovery".into()))
            .or_else(|| registry.kept_volumes().iter().find_map(of_volume))
            .or_else(|| moving.map(|it| format!("the replacement in group {}", it.id)))
    }
}
