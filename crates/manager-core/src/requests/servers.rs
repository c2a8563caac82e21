//! Registering, draining and removing servers.
//!
//! A server's shards take hours to move, so these requests only record what the admin wants of the
//! server, its [`Intent`]. The [planner](crate::planner) then makes the moves, and forgets a
//! removed server once no group or log names it.

use std::collections::BTreeSet;
use std::time::Duration;

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Code, PublicKey, ServerId};

use super::nodes::check_unused;
use crate::audit::audit;
use crate::liveness::Liveness;
use crate::names;
use crate::quotas::is_outgrown;
use crate::registry::{Intent, Registry, ServerEntry, VolumeEntry, log_members, members};
use crate::upkeep::Upkeep;
use crate::watchers::Watchers;

/// The list of so many servers still fits in one response.
const MAX_SERVERS: usize = 4096;

pub(crate) fn add(
    registry: &mut Registry,
    name: String,
    key: PublicKey,
    domain: String,
) -> Result<ServerId, Refusal> {
    names::check("server", &name)?;
    names::check("failure domain", &domain)?;
    let domain = registry.spell_domain(domain);
    let is_same =
        |id: &ServerId| registry.servers[id].key == key && registry.servers[id].domain == domain;
    if let Some(id) = registry.find_server(&name).ok().filter(is_same) {
        return Ok(id);
    }

    check_unused(registry, &name, &key)?;
    if registry.servers.len() >= MAX_SERVERS {
        return Err(Refusal::new(
            RefusalKind::Invalid,
            format!("a cluster has at most {MAX_SERVERS} servers"),
        ));
    }
    Ok(registry.add_server(name, key, domain))
}

pub(crate) fn find_all(
    registry: &Registry,
    names: &[String],
) -> Result<BTreeSet<ServerId>, Refusal> {
    names.iter().map(|it| registry.find_server(it)).collect()
}

/// The servers of a machine move in one change, so that no plan counts on a domain that is half moved.
pub(crate) fn set_domain(
    registry: &mut Registry,
    names: &[String],
    domain: String,
) -> Result<(), Refusal> {
    names::check("failure domain", &domain)?;
    let domain = registry.spell_domain(domain);
    for id in find_all(registry, names)? {
        let ServerEntry {
            name, domain: old, ..
        } = &registry.servers[&id];
        if *old != domain {
            audit!(INFO, server = name, old, domain, "moved a server");
            registry.set_domain(id, domain.clone());
        }
    }
    Ok(())
}

/// Starts a drain, or calls off a drain or a removal.
pub(crate) fn set_draining(
    registry: &mut Registry,
    name: &str,
    is_draining: bool,
) -> Result<(), Refusal> {
    let id = registry.find_server(name)?;
    if !is_draining {
        audit!(INFO, server = name, "put a server back in service");
        if registry.servers[&id].intent == Intent::Abandon {
            registry.note_ended_consent(&format!("the removal of {name}"));
        }
        registry.set_intent(id, Intent::Keep);
        registry.accept_capacity(id);
        return Ok(());
    }

    check_replaceable(registry, id)?;
    if registry.servers[&id].intent != Intent::Abandon {
        audit!(INFO, server = name, "began to drain a server");
        registry.set_intent(id, Intent::Drain);
    }
    Ok(())
}

pub(crate) fn remove(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &str,
    force: bool,
) -> Result<(), Refusal> {
    let id = registry.find_server(name)?;
    let groups = registry.groups_of(id).count();
    if groups > 0 && !force {
        let message = format!(
            "{name} still holds data for {}",
            names::count(groups, "group")
        );
        return Err(Refusal::new(RefusalKind::InUse, message).hint(format!(
            "run `stonework server drain {name}` first, or use --force if it is gone for good"
        )));
    }

    let mut logs = registry
        .logs_on(id)
        .volumes
        .iter()
        .map(|it| &registry.volumes[it]);
    if let Some(entry) = logs.find(|it| !it.record.is_idle())
        && !force
        && !liveness[id].is_up()
    {
        let message = format!("{name} may still hold the latest writes to {}", entry.name);
        return Err(Refusal::new(RefusalKind::InUse, message)
            .hint("start it, or use --force if it is gone for good"));
    }

    check_replaceable(registry, id)?;
    audit!(INFO, server = name, force, "began to remove a server");
    registry.set_intent(id, Intent::Abandon);
    if force {
        registry.give_up_server(id);
    }
    Ok(())
}

/// The nodes that may still take the server for a member. A client believes the members in its records,
/// whoever has their keys by now, so a server is not removed before they have newer ones.
pub(crate) fn nodes_with_old_records(
    registry: &mut Registry,
    watchers: &Watchers,
    upkeep: &mut Upkeep,
    leaver: ServerId,
) -> BTreeSet<String> {
    let groups = registry.servers[&leaver].groups_ever.iter();
    let groups = groups.map(|&it| registry.volumes_in(it));
    let volumes = BTreeSet::from_iter(groups.clone().flat_map(|it| it.readers()));

    let (mut behind, mut awaited) = (BTreeSet::new(), Vec::new());
    for volume in volumes.into_iter().map(|it| registry.volume(it)) {
        let mut needed = upkeep.answered_at(volume).max(volume.log.last_seated_at());
        if groups.clone().any(|it| it.heirs.contains(&volume.id))
            && registry.all_attached(volume.id).next().is_some()
        {
            needed = needed.max(upkeep.inherited_at(registry, volume));
        }
        let attached = registry.all_attached(volume.id);
        let late = attached.filter(|(id, it)| !watchers.has_heard(&it.node, *id, needed));
        for (_, attachment) in late {
            behind.insert(attachment.node.clone());
            awaited.push((volume.id, needed));
        }
    }
    for (id, revision) in awaited {
        registry.await_revision(id, revision);
    }
    behind
}

pub(crate) fn old_records(leaver: &str, nodes: &BTreeSet<String>) -> Refusal {
    let nodes = names::list(nodes.iter().map(String::as_str));
    let message = format!("{nodes} may still take {leaver} for a member");
    Refusal::new(RefusalKind::OldRecords, message)
        .hint("detach the volumes of a host or a program that is not running, or use --force")
}

/// Refuses to move a server's shards if one of them could never go to any registered server.
fn check_replaceable(registry: &Registry, leaver: ServerId) -> Result<(), Refusal> {
    let kept = || {
        registry
            .servers
            .iter()
            .filter(|&(&id, server)| id != leaver && server.intent == Intent::Keep)
    };
    let Some(stuck) = registry.shards_of(leaver).find(|group| {
        let taken = registry.domains_without(group, leaver);
        kept().all(|(_, server)| taken.contains(&&server.domain)) && !registry.can_narrow(group)
    }) else {
        return Ok(());
    };

    let ServerEntry { name, domain, .. } = &registry.servers[&leaver];
    let message = format!(
        "no server can take the place of {name} in group {}: code {} needs {} different failure \
         domains",
        stuck.id,
        stuck.code,
        stuck.code.width(),
    );
    let mut volumes = registry.volumes_in(stuck.id).live.iter();
    let hint = match volumes.any(|id| registry.trash().contains(id)) {
        true => ", or purge the volumes of that code in `stonework trash list`",
        false => "",
    };
    Err(Refusal::new(RefusalKind::NoPlacement, message)
        .hint(format!("add a server in {domain} or in a new domain{hint}")))
}

/// Why these servers cannot be stopped yet. They can once all the other members of their groups and
/// logs are in sync and have room, by reports made `within_ms`, if those members are enough for a write.
pub(crate) fn blockers_of_stopping(
    registry: &Registry,
    liveness: &Liveness,
    names: &[String],
    within_ms: u32,
) -> Result<Vec<String>, Refusal> {
    let now = liveness.now();
    let since = now
        .checked_sub(Duration::from_millis(within_ms.into()))
        .unwrap_or(now);
    let stopping = find_all(registry, names)?;

    let mut blockers = BTreeSet::new();
    if !registry.is_current() {
        blockers.insert("the manager may not know all of their groups yet".into());
    }
    let mut check =
        |what: String, code: Code, members: Vec<ServerId>, is_sound: &dyn Fn(ServerId) -> bool| {
            let (leaving, staying): (Vec<_>, Vec<_>) =
                members.iter().partition(|it| stopping.contains(it));
            if leaving.len() > code.faults() {
                let message = format!(
                    "{} of them are in {what}, and code {code} can spare {}",
                    leaving.len(),
                    code.faults()
                );
                return Err(Refusal::new(RefusalKind::Invalid, message)
                    .hint("stop one failure domain at a time"));
            }
            for member in staying {
                let trouble = match liveness.get(member) {
                    _ if registry.is_in_maintenance(member) => "is in maintenance",
                    _ if is_outgrown(registry, member) => "has a full disk",
                    Some(server) if server.is_up() && !is_sound(member) => "is not yet in sync",
                    Some(server) if server.is_up() && server.has_spoken_since(since) => continue,
                    Some(server) if server.is_up() => "has not just reported",
                    Some(_) if liveness.is_mismatched(member) => {
                        "runs a release that does not match the manager's"
                    }
                    _ => "is down",
                };
                blockers.insert(format!("{} {trouble}", registry.server_name(member)));
            }
            Ok(())
        };

    for group in stopping
        .iter()
        .flat_map(|&server| registry.groups_of(server))
    {
        let is_whole = |member| {
            liveness.is_whole(registry, member, group)
                && !registry.servers[&member].has_changed_disk
        };
        check(
            format!("group {}", group.id),
            group.code,
            members(group).collect(),
            &is_whole,
        )?;
    }
    let volumes = BTreeSet::from_iter(stopping.iter().flat_map(|&it| registry.volumes_on(it)));
    let entries = || {
        volumes
            .iter()
            .map(|id| &registry.volumes[id])
            .filter(|it| !it.record.is_idle())
    };
    for VolumeEntry { name, record, .. } in entries() {
        if log_members(record).any(|it| stopping.contains(&it)) {
            let speaks = |member| liveness.speaks_for(registry, member, record);
            check(
                format!("the log of {name}"),
                record.code,
                log_members(record).collect(),
                &speaks,
            )?;
        }
    }

    let exposed = names::list(
        entries()
            .filter(|it| it.is_exposed())
            .map(|it| it.name.as_str()),
    );
    if !exposed.is_empty() {
        blockers.insert(format!(
            "the latest writes to {exposed} are not yet on every server"
        ));
    }
    Ok(blockers.into_iter().collect())
}

pub(crate) fn set_rebuild_rate(
    registry: &mut Registry,
    bytes_per_second: Option<u64>,
) -> Result<(), Refusal> {
    if bytes_per_second == Some(0) {
        return Err(Refusal::new(
            RefusalKind::Invalid,
            "at a rate of 0 nothing would ever be repaired",
        )
        .hint("give a rate such as 1M, or `off` for no limit"));
    }
    audit!(INFO, bytes_per_second, "set the throttle on rebuilding");
    registry.set_rebuild_rate(bytes_per_second);
    Ok(())
}
