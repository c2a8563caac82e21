//! When a change is *confirmed*: it is in force at the servers, and not only in the manager's database.
//!
//! The servers go on by the old record until they hear of the new one. So a command that takes a right
//! away asks until its change is confirmed.
//!
//! **Rule.** 3f+1 members must say that they have the change on their disks. Then 2f+1 do have it, so
//! no quorum of the log can acknowledge a write without it, and a restored manager finds it.
//!
//! These are pure functions of the registry and of the servers' reports.

use stonework_control::{Refusal, RefusalKind, Revocation};
use stonework_map::{Code, PublicKey, ServerId, VolumeId};

use crate::heartbeats::Heartbeats;
use crate::liveness::{Liveness, ServerLiveness};
use crate::registry::{Principal, Registry, log_members, members};

fn has_quorum(
    liveness: &Liveness,
    code: Code,
    servers: impl Iterator<Item = ServerId>,
    has_it: impl Fn(ServerId, &ServerLiveness) -> bool,
) -> bool {
    let having = servers.filter(|&id| {
        liveness
            .get(id)
            .is_some_and(|it| it.is_up() && has_it(id, it))
    });
    having.count() > 3 * code.faults()
}

/// Whether no host whose attachment has ended can finish a write any more.
pub(crate) fn fence_holds(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    let entry = &registry.volumes[&id];
    let volume = &entry.record;
    let has_it = |_, server: &ServerLiveness| {
        server
            .volume(id)
            .is_some_and(|it| it.revision >= entry.fenced_at)
    };
    // An old copy of the state may lack an attachment, and would find nothing to fence.
    registry.is_current()
        && !registry.unchecked().contains(&id)
        && !entry.needs_fence
        && entry.wanted_rollback.is_none()
        && entry.ended_attachments.is_empty()
        && !entry.needs_new_epoch()
        && (volume.log.id.0 > entry.fenced_at
            || has_quorum(liveness, volume.code, log_members(volume), has_it))
}

/// Refuses unless the volume's record has its name. A record is signed only once the volume's log has
/// its proposal, so a restored manager finds it.
pub(crate) fn check_name(registry: &Registry, name: &str, id: VolumeId) -> Result<(), Refusal> {
    registry.check_current()?;
    if registry.find_volume(name) != Ok(id) {
        let message = format!(
            "the volume is not named {name} any more: the manager has lost the change, or another command has undone it"
        );
        return Err(
            Refusal::new(RefusalKind::Overtaken, message).hint("see `stonework volume list`")
        );
    }
    if registry.volumes[&id].is_being_renamed() || !registry.volume(id).is_live() {
        return Err(unconfirmed(&format!(
            "{name} has its new name, but too few servers have confirmed that, so the old one could be \
             back if the manager's database were lost now"
        )));
    }
    Ok(())
}

/// Refuses unless the volume's record has the size, the limits and the flattening that are wanted of it.
pub(crate) fn check_settings(registry: &Registry, name: &str, id: VolumeId) -> Result<(), Refusal> {
    check_name(registry, name, id)?;
    // A proposal that is under way may have settings that have since been taken back.
    let entry = &registry.volumes[&id];
    if entry.has_new_settings() || !entry.proposed_space.is_empty() {
        return Err(unconfirmed(&format!(
            "the change to {name} is made, but too few servers have confirmed it, so it could be undone \
             if the manager's database were lost now"
        )));
    }
    Ok(())
}

/// Refuses unless the volume is deleted for good.
pub(crate) fn check_deletion(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> Result<(), Refusal> {
    let entry = registry.volumes.get(&id).ok_or_else(unknown_outcome)?;
    let (name, volume) = (&entry.name, &entry.record);
    if entry.needs_relearning {
        return Err(unconfirmed(&format!(
            "the manager has lost track of the deletion of {name}, and its outcome is unknown until the \
             servers have answered"
        )));
    }
    if !entry.is_deleted {
        let message = "the deletion is not in force: the manager has lost it";
        return Err(Refusal::new(RefusalKind::Overtaken, message).hint("run the command again"));
    }

    // A server that has discarded a volume no longer reports it, but neither did it before it had one.
    let has_it = |_, server: &ServerLiveness| match server.volume(id) {
        Some(status) => status.revision >= volume.revision,
        None if !volume.is_deleted => false,
        None => (liveness.deleted_at(id)).is_none_or(|at| server.has_spoken_since(at)),
    };
    let is_recorded =
        !entry.awaits_purge() && entry.trashed_at_seconds == volume.trashed_at_seconds;
    if is_recorded && has_quorum(liveness, volume.code, log_members(volume), has_it) {
        return Ok(());
    }
    Err(unconfirmed(&format!(
        "{name} is deleted, but that is not safe yet: too few servers have confirmed it, so a host may \
         still use the volume, and it could be back if the manager's database were lost now"
    )))
}

/// The parts of the manager that say how far revocations have come.
#[derive(Clone, Copy)]
pub(crate) struct Revoked<'a> {
    pub(crate) registry: &'a Registry,
    pub(crate) liveness: &'a Liveness,
    pub(crate) heartbeats: &'a Heartbeats,
}

impl Revoked<'_> {
    /// Refuses if the state is from before the change with this idempotency key. Such a state would
    /// confirm the volume's record, or the revocations, from before the change.
    pub(crate) fn check_change(self, key: u128) -> Result<(), Refusal> {
        if !self.registry.has_applied(key) {
            return Err(lost("change"));
        }
        match self.registry.concerns_rights(key) {
            true => self.check_ended_rights(),
            false => Ok(()),
        }
    }

    /// Refuses unless no old state can bring back a right that has ended. Each has left a revocation or a
    /// trace, and the newest of those is enough to begin a recovery.
    pub(crate) fn check_ended_rights(self) -> Result<(), Refusal> {
        self.registry.check_current()?;
        if self.are_confirmed("", |_| true) {
            return Ok(());
        }
        Err(unconfirmed(
            "the change is made, but that is not safe yet: too few servers have confirmed it, so a token, \
             a key or a removal that it has ended would be in force again if the manager's disk were rolled back now",
        ))
    }

    /// Refuses unless the key is refused for good.
    pub(crate) fn check_key(self, key: &PublicKey) -> Result<(), Refusal> {
        let registry = self.registry;
        if !registry.is_current() {
            return Err(unconfirmed(
                "the manager is recovering, and has yet to relearn the revocation",
            ));
        }
        let is_signed = registry
            .revocations
            .values()
            .any(|it| it.claim().key == *key);
        let (name, server) = match (registry.retired_keys.get(key), registry.principal(key)) {
            (Some(retired), _) if is_signed => (&retired.name, retired.server),
            // A server that was revoked before is listed under a key that nobody has.
            (_, Some(&Principal::Server(id))) if registry.is_revoked(id) => {
                (&registry.servers[&id].name, Some(id))
            }
            _ => return Err(lost("revocation")),
        };
        self.check_revocations(name, |it| {
            it.key == *key || it.name == *name || (server.is_some() && it.server == server)
        })?;
        match server {
            Some(id) => self.check_no_old_key_has_a_seat(id),
            None => self.check_no_ended_grant_is_honoured(name),
        }
    }

    /// Another host could relay what the key signs, while a shared log honours its grant. The node's
    /// attachments have gone with it, so the manager cannot tell which of those logs matter.
    fn check_no_ended_grant_is_honoured(self, name: &str) -> Result<(), Refusal> {
        let registry = self.registry;
        let unfenced = registry.kept_volumes().iter().find(|&&id| {
            registry.volume(id).log.sharing.is_some() && !fence_holds(registry, self.liveness, id)
        });
        unfenced.map_or(Ok(()), |&id| Err(self.may_still_write(name, id)))
    }

    fn may_still_write(self, name: &str, volume: VolumeId) -> Refusal {
        unconfirmed(&format!(
            "an old key of {name} may still write {}, until enough servers of its log have the change",
            self.registry.volumes[&volume].name
        ))
    }

    /// Refuses unless the revocations of the name's keys are confirmed.
    pub(crate) fn check_old_keys(self, name: &str) -> Result<(), Refusal> {
        self.check_revocations(name, |it| it.name == name)?;
        self.check_no_old_key_has_a_grant(name)?;
        let server = self.registry.find_server(name);
        server.map_or(Ok(()), |id| self.check_no_old_key_has_a_seat(id))
    }

    /// Servers check a revocation only for their caller. The author of a shared entry has its right from a grant.
    fn check_no_old_key_has_a_grant(self, name: &str) -> Result<(), Refusal> {
        let registry = self.registry;
        let attachments = registry.attachments_of(name).into_iter().flatten();
        let unfenced = (attachments.map(|id| &registry.attachments[id]))
            .find(|it| it.access.may_write() && !fence_holds(registry, self.liveness, it.volume));
        match unfenced.filter(|_| registry.retired_keys.values().any(|it| it.name == name)) {
            None => Ok(()),
            Some(attachment) => Err(self.may_still_write(name, attachment.volume)),
        }
    }

    /// A member has its rights from the group's record alone, and a group changes one seat at a time.
    fn check_no_old_key_has_a_seat(self, server: ServerId) -> Result<(), Refusal> {
        let Some(entry) = self.registry.servers.get(&server) else {
            return Ok(());
        };
        let mut seats = self
            .registry
            .groups_of(server)
            .flat_map(|group| &group.members);
        if !seats.any(|it| it.endpoint.server == server && it.endpoint.key != entry.key) {
            return Ok(());
        }
        Err(unconfirmed(&format!(
            "an old key of {} is still a member of some groups, which must first end another replacement",
            entry.name
        )))
    }

    fn check_revocations(
        self,
        name: &str,
        is_meant: impl Fn(&Revocation) -> bool,
    ) -> Result<(), Refusal> {
        if self.are_confirmed(name, is_meant) {
            return Ok(());
        }
        Err(unconfirmed(&format!(
            "the manager refuses the old key of {name}, but that is not safe yet: too few servers have \
             confirmed it, so the key may still work there, and would be good again if the manager's \
             database were lost now"
        )))
    }

    /// Whether these revocations are confirmed in every group. A restore may have forgotten
    /// what their keys have held, so the manager cannot tell which groups matter.
    fn are_confirmed(self, name: &str, is_meant: impl Fn(&Revocation) -> bool) -> bool {
        let Self {
            registry,
            liveness,
            heartbeats,
        } = self;
        let Some((&revision, _)) = registry
            .revocations
            .iter()
            .rfind(|(_, it)| is_meant(it.claim()))
        else {
            return true;
        };
        let has_it = |id, server: &ServerLiveness| {
            server.revoked_through >= revision && heartbeats.has_sent_revocations(registry, id)
        };
        if registry.all_groups().next().is_none() {
            // A cluster that is being set up has no quorum, and no volume to guard. A server is stopped
            // for the change of its own key.
            let others =
                (registry.servers.iter()).filter(|(_, it)| it.address.is_some() && it.name != name);
            let (having, lacking): (Vec<_>, Vec<_>) =
                others.partition(|&(&id, _)| has_it(id, &liveness[id]));
            lacking.is_empty() || having.len() > lacking.len()
        } else {
            (registry.all_groups())
                .all(|group| has_quorum(liveness, group.code, members(group), has_it))
        }
    }
}

pub(crate) fn unknown_outcome() -> Refusal {
    let message = "the manager has lost track of the deletion, so its outcome is unknown";
    Refusal::new(RefusalKind::Overtaken, message).hint("see `stonework volume list`")
}

fn unconfirmed(message: &str) -> Refusal {
    Refusal::new(RefusalKind::Unconfirmed, message)
        .hint("see `stonework status`; each server confirms it as soon as it is back")
}

/// A server that is away may have the change, and nothing is signed that would refute it.
fn lost(change: &str) -> Refusal {
    let message = format!(
        "the manager has lost the {change}, so its outcome is unknown: it takes effect if a server has it"
    );
    Refusal::new(RefusalKind::Overtaken, message).hint("run the command again")
}
