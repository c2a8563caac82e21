//! The way out for a volume whose log has lost too many members for a close.
//!
//! Only the writes since the last commit depend on the log. But nothing is read before a close, and a close
//! without a quorum may pass over an acknowledged write. So the manager waits until an admin accepts that
//! for this volume. The consent covers one log, and the members that do not speak for it at that moment.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{LostMembers, Position, ServerId, Volume, VolumeId};

use crate::audit::audit;
use crate::liveness::Liveness;
use crate::names;
use crate::registry::{Registry, log_members};

pub(crate) fn salvage(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &str,
    force: bool,
) -> Result<VolumeId, Refusal> {
    if liveness.expects_servers(registry) {
        let message = "the manager has just started, and servers may be on their way back";
        return Err(
            Refusal::new(RefusalKind::Unavailable, message).hint("try again in a few seconds")
        );
    }

    // A restored manager cannot relearn the volume from such a log either, so this does not wait for that.
    // A deletion needs the log too, and has taken the name away. Such a volume is meant only if no live one is lost.
    let urgency = |&id: &VolumeId| {
        let (entry, volume) = (&registry.volumes[&id], registry.volume(id));
        let is_lost = missing_members(registry, liveness, volume).len() > volume.code.faults();
        (is_lost, !entry.is_deleted)
    };
    let bearer = registry.bearers_of(name).max_by_key(urgency);
    let id = bearer.map_or_else(|| registry.find_volume(name), Ok)?;
    // Only the live volume's id can be confirmed. It got the name once the other's deletion was safe.
    registry.check_name_is_confirmed(registry.find_volume(name).unwrap_or(id))?;

    let volume = registry.volume(id);
    let missing = missing_members(registry, liveness, volume);
    if missing.len() <= volume.code.faults() {
        let message = format!("the log of {name} has enough servers, and needs no salvage");
        return Err(Refusal::new(RefusalKind::NotFound, message)
            .hint("if the volume does not open, see `stonework status`")
            .done_already());
    }

    let servers = Vec::from_iter(missing.iter().map(|it| registry.server_name(it.1)));
    let servers = names::list(servers.iter().map(String::as_str));
    // The fence would stop a holder's reads, and a closer would give writes up long before it could commit.
    // A volume that has yet to be relearned may have left the groups that the manager knows.
    let needs_relearning = registry.volumes[&id].needs_relearning;
    let mut groups = volume.shares.iter().map(|it| registry.group(it.group));
    let can_store = |group| liveness.can_write(group);
    if !volume.is_idle() && !needs_relearning && !groups.all(can_store) {
        let message = format!(
            "the log of {name} is missing {servers}, but too few servers are up to store what a salvage finds"
        );
        return Err(Refusal::new(RefusalKind::InUse, message).hint(
            "first start the servers that are down, or replace them; a disk that is kept out counts after `stonework server accept-disk`",
        ));
    }
    if !force {
        let risk = if needs_relearning {
            "without them, any write since the manager's back-up may be lost"
        } else if volume.is_idle() {
            "it holds no writes, so none can be lost"
        } else if missing.len() <= 2 * volume.code.faults() {
            "without them, a write since its last commit may be lost if another server has missed it or lies"
        } else {
            "without them, any write since its last commit may be lost"
        };
        let message = format!("the log of {name} is missing {servers}; {risk}");
        return Err(Refusal::new(RefusalKind::InUse, message)
            .hint("bring them back with their disks if you can, or use --force"));
    }

    audit!(WARN, volume = name, servers, "gave up members of a log");
    let lost = LostMembers::from_iter(missing.iter().map(|it| it.0));
    registry.want_salvage(id, lost);
    Ok(id)
}

fn missing_members(
    registry: &Registry,
    liveness: &Liveness,
    volume: &Volume,
) -> Vec<(Position, ServerId)> {
    let is_missing = |server| match volume.is_idle() {
        true => !liveness.helps_to_record(registry, server, volume),
        false => !liveness.speaks_for(registry, server, volume),
    };
    Vec::from_iter((0..).zip(log_members(volume)).filter(|it| is_missing(it.1)))
}
