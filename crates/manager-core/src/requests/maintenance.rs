//! Maintenance: the admin's word that some servers will be down for a while, and will come back.
//!
//! Replacing them would move their data for nothing, so the planner waits for them. That is all that
//! maintenance changes. The health shows them as down, and a group that loses a further member stops
//! waiting. Maintenance ends by itself, so that a server which is forgotten is replaced after all.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::ServerId;

use super::servers;
use crate::audit::audit;
use crate::liveness::Liveness;
use crate::registry::Registry;

const MAX_SECONDS: u64 = 7 * 24 * 60 * 60;

/// A time of 0 ends the maintenance.
pub(crate) fn set(
    registry: &mut Registry,
    liveness: &Liveness,
    names: &[String],
    seconds: u64,
    now_seconds: u64,
) -> Result<(), Refusal> {
    if seconds > MAX_SECONDS {
        return Err(
            Refusal::new(RefusalKind::Invalid, "maintenance lasts at most 7 days")
                .hint("drain servers that will be away for longer"),
        );
    }
    let ids = servers::find_all(registry, names)?;
    if seconds == 0 {
        ids.into_iter().for_each(|id| end(registry, id));
        return Ok(());
    }

    // A volume that is made or opened before the servers stop may get one member in each failure domain.
    let mut away = (registry.servers.iter())
        .filter(|(id, it)| ids.contains(id) || it.maintenance_until.is_some())
        .map(|(_, it)| it);
    let all = Vec::from_iter(away.clone().map(|it| it.name.clone()));
    if let Some(first) = away.next()
        && let Some(other) = away.find(|it| it.domain != first.domain)
    {
        let message = format!(
            "{} and {} are in different failure domains, and only one can be in maintenance",
            first.name, other.name
        );
        return Err(Refusal::new(RefusalKind::Invalid, message)
            .hint("end the maintenance of one before you start that of the other"));
    }
    servers::blockers_of_stopping(registry, liveness, &all, 0)?;

    for id in ids {
        registry.set_maintenance(id, Some(now_seconds + seconds));
        audit!(
            INFO,
            server = registry.server_name(id),
            seconds,
            "began a server's maintenance"
        );
    }
    Ok(())
}

pub(crate) fn expire(registry: &mut Registry, now_seconds: u64) {
    let servers = registry.servers.iter();
    let due = servers.filter(|(_, it)| it.maintenance_until.is_some_and(|it| it <= now_seconds));
    for id in Vec::from_iter(due.map(|(&id, _)| id)) {
        end(registry, id);
    }
}

fn end(registry: &mut Registry, id: ServerId) {
    if registry.is_in_maintenance(id) {
        registry.set_maintenance(id, None);
        audit!(
            INFO,
            server = registry.server_name(id),
            "ended a server's maintenance"
        );
    }
}
