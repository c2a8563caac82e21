//! When a change is *confirmed*: it is in force at the servers, and no manager on an old copy can
//! undo it.
//!
//! The manager responds to a change as soon as its own database has it. The servers go on serving
//! by the old record until they hear of the new one, and if the database is lost meanwhile, so is
//! the change. So a command that takes a right away asks until its change is confirmed.
//!
//! **Rule.** 3f+1 members of a group must say that they have the change on their disks. Then 2f+1
//! do have it, and any m members include one of those. A Commit and a read need m members, and so
//! does a later manager before it signs. A joiner does not count, since a client or a manager with
//! an old record of the group would not ask it.
//!
//! They must have it *at one moment*, or servers that are faulty in turn would add up to more than f:
//! one may say so, lose its disk, and catch up before any other has the change. So each must say it
//! both before and after that moment, on one link. Whoever catches up later hears one of the 2f+1.
//!
//! These are pure functions of the registry and of the servers' reports.

use std::time::Instant;

use stonework_control::{Refusal, RefusalKind, Revocation};
use stonework_map::{Group, GroupId, PublicKey, ServerId, VolumeId};

use crate::liveness::{Liveness, ServerLiveness};
use crate::registry::{Principal, Registry, ServerEntry, members, unusable_key};
use crate::staleness;

/// Whether enough members of the group have had a change at one moment. `since` tells from when on a
/// server has said that it has it.
pub(crate) fn has_quorum(
    registry: &Registry,
    liveness: &Liveness,
    group: GroupId,
    since: impl Fn(&ServerLiveness) -> Option<Instant>,
) -> bool {
    let entry = &registry.groups[&group];
    let group = entry.record.claim();
    let settled = members(group).filter(|server| !entry.joiners.contains(server));
    let having: Vec<_> = settled
        .filter_map(|it| Some((&liveness[it], since(&liveness[it])?)))
        .collect();
    having.iter().any(|&(_, moment)| {
        let witnesses = (having.iter())
            .filter(|(server, since)| *since <= moment && server.has_answered_call(moment));
        witnesses.count() > 3 * group.code.faults()
    })
}

/// The revision that a server must report for the manager to know that it has the volume's record.
/// It is `None` while the manager may not be sending that record.
pub(crate) fn awaited_revision(registry: &Registry, id: VolumeId) -> Option<u64> {
    // What a server has received in an earlier term may be of another history.
    let revision = registry.volume(id).revision.max(registry.meta.term);
    (registry.may_sign() && !registry.lost_values.contains_key(&id)).then_some(revision)
}

/// Whether the volume's newest record is confirmed in all its groups.
pub(crate) fn is_confirmed(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    awaited_revision(registry, id).is_some_and(|it| is_durable_through(registry, liveness, id, it))
}

/// The same, but for the records of repeated openings. A host can have those signed faster than the
/// servers confirm them, and must not thereby hold up a command against another host.
pub(crate) fn fence_holds(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    let revision = registry.fence_revision(id).max(registry.meta.term);
    awaited_revision(registry, id).is_some() && is_durable_through(registry, liveness, id, revision)
}

fn is_durable_through(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
    revision: u64,
) -> bool {
    let mut groups = registry.volume(id).groups.iter();
    groups.all(|&group| has_quorum(registry, liveness, group, |it| it.durable_since(revision)))
}

/// Refuses if the state is from before the change with this idempotency key. Such a state would
/// confirm the volume's record from before the change.
pub(crate) fn check_change(registry: &Registry, key: u128) -> Result<(), Refusal> {
    let is_kept = registry.has_applied(key);
    is_kept.then_some(()).ok_or_else(|| lost("change"))
}

/// Whether a deleted volume that had this name may yet come back.
pub(crate) fn has_unconfirmed_deletion(
    registry: &Registry,
    liveness: &Liveness,
    name: &str,
) -> bool {
    let is_named = |id: &&VolumeId| {
        registry.volumes[id].name == name || registry.volume(**id).naming.is_of(name)
    };
    let mut kept = registry.kept_volumes().iter().filter(is_named);
    registry.deletions.keys().any(|id| is_named(&id))
        || kept.any(|&id| registry.volume(id).deleted && !is_confirmed(registry, liveness, id))
}

/// Refuses unless the volume is deleted for good, and so is any other that had its name.
pub(crate) fn check_deletion(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> Result<(), Refusal> {
    let Some(entry) = registry.volumes.get(&id) else {
        return Err(unknown_outcome());
    };
    if !registry.is_deleted(id) {
        // Until a live record of this term is confirmed, a deletion that the state lacks may yet be obeyed.
        if registry.volume(id).revision >= registry.meta.term
            && is_confirmed(registry, liveness, id)
            && staleness::check_volume(registry, liveness, id).is_ok()
        {
            let message = "the deletion is not in force: the manager has lost it";
            return Err(Refusal::new(RefusalKind::Overtaken, message).hint("run the command again"));
        }
        return Err(unconfirmed(&format!(
            "the manager has lost track of the deletion of {}, and its outcome is unknown until it \
             has recovered and the servers have reported",
            entry.name
        )));
    }
    if is_confirmed(registry, liveness, id)
        && !has_unconfirmed_deletion(registry, liveness, &entry.name)
    {
        return Ok(());
    }
    Err(unconfirmed(&format!(
        "{} is deleted, but that is not safe yet: too few servers have confirmed it, so a host may \
         still use the volume, and it would be back if the manager's database were lost now",
        entry.name
    )))
}

/// Refuses unless the key is refused for good.
pub(crate) fn check_revocation(
    registry: &Registry,
    liveness: &Liveness,
    key: &PublicKey,
) -> Result<(), Refusal> {
    let (name, server) = match (registry.retired_keys.get(key), registry.principal(key)) {
        (Some(retired), _) => (&retired.name, retired.server),
        // A server that was revoked before is listed under a key that nobody has.
        (_, Some(&Principal::Server(id))) if registry.is_revoked(id) => {
            (&registry.servers[&id].name, Some(id))
        }
        _ => return Err(lost("revocation")),
    };
    // A recovery retires a server's old key on the word of a group's record, under the name in its state.
    let is_signed = match server.filter(|&id| unusable_key(id) == *key) {
        Some(id) => registry.unsigned_old_keys(id).is_empty(),
        None => (registry.revocations.values()).any(|it| it.claim().key == *key),
    };
    if !is_signed {
        return Err(match registry.may_sign() {
            true => lost("revocation"),
            false => {
                unconfirmed("the manager is recovering, and has yet to relearn the revocation")
            }
        });
    }
    // The manager may never have known the revoked key. Only the groups' records then shut it out.
    let is_shut_out = |group: &Group| {
        let revision = group.revision.max(registry.meta.term);
        registry.may_sign()
            && !registry.awaits_renewal(group)
            && has_quorum(registry, liveness, group.id, |it| {
                it.durable_since(revision)
            })
    };
    if let Some(id) = server.filter(|&id| unusable_key(id) == *key)
        && registry.servers.contains_key(&id)
        && !registry.groups_of(id).all(is_shut_out)
    {
        return Err(unconfirmed_revocation(name));
    }
    check_revocations(registry, liveness, name, |it| {
        it.key == *key || it.name == *name || (server.is_some() && it.server == server)
    })?;
    server.map_or(Ok(()), |id| check_no_old_key_is_member(registry, id))
}

/// Refuses unless the revocations of the name's keys are confirmed.
pub(crate) fn check_old_keys(
    registry: &Registry,
    liveness: &Liveness,
    name: &str,
) -> Result<(), Refusal> {
    check_revocations(registry, liveness, name, |it| it.name == name)?;
    let server = registry.find_server(name);
    server.map_or(Ok(()), |id| check_no_old_key_is_member(registry, id))
}

/// A member has its rights from the group's record alone, and a recovery may find a server's new key
/// in only some of its groups. The manager cannot give that key to the others, since the key that it
/// has for the server may as well be the older one.
fn check_no_old_key_is_member(registry: &Registry, server: ServerId) -> Result<(), Refusal> {
    let Some(ServerEntry { name, .. }) = registry.servers.get(&server) else {
        return Ok(());
    };
    let is_old = |key| key != unusable_key(server) && registry.retired_keys.contains_key(&key);
    let mut endpoints = (registry.groups_of(server).flat_map(Group::shards)).map(|it| &it.endpoint);
    if !endpoints.any(|it| it.server == server && is_old(it.key)) {
        return Ok(());
    }
    let message = format!(
        "an old key of {name} is still a member of some groups: a recovery has found only a part of \
         the change"
    );
    Err(
        Refusal::new(RefusalKind::Unconfirmed, message).hint(format!(
            "if that lasts, give {name} another new key, or run `stonework revoke {name}`"
        )),
    )
}

/// Refuses unless these revocations are confirmed in every group. A restore may have forgotten some
/// of their keys' grants, so the manager cannot tell which groups matter.
fn check_revocations(
    registry: &Registry,
    liveness: &Liveness,
    name: &str,
    is_meant: impl Fn(&Revocation) -> bool,
) -> Result<(), Refusal> {
    let mut revocations = registry.revocations.iter();
    let Some((&revision, _)) = revocations.rfind(|(_, it)| is_meant(it.claim())) else {
        return Ok(());
    };
    let since = |server: &ServerLiveness| {
        server.revoked_since(revision).filter(|_| {
            server.has_promised(registry.meta.term)
                && (liveness.relearned_at.max(server.paged_at))
                    .is_none_or(|moment| server.has_spoken_since(moment))
        })
    };
    let is_confirmed = if registry.groups.is_empty() {
        // A cluster that is being set up has no quorum, and no grant to refuse. A server is stopped
        // for the change of its own key.
        let others = (registry.servers.iter())
            .filter(|(_, entry)| entry.address.is_some() && entry.name != name);
        let (having, lacking): (Vec<_>, Vec<_>) =
            others.partition(|&(&id, _)| since(&liveness[id]).is_some());
        lacking.is_empty() || having.len() > lacking.len()
    } else {
        let mut groups = registry.groups.keys();
        groups.all(|&group| has_quorum(registry, liveness, group, since))
    };
    // A recovery leaves no trace on the servers, by which a copy would notice that it lacks what was relearned.
    if is_confirmed && registry.may_sign() {
        return Ok(());
    }
    Err(unconfirmed_revocation(name))
}

fn unconfirmed_revocation(name: &str) -> Refusal {
    unconfirmed(&format!(
        "the manager refuses the old key of {name}, but that is not safe yet: too few servers have \
         confirmed it, so the key may still work there, and would be good again if the manager's \
         database were lost now"
    ))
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

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::registry::tests::with_volume;

    #[test]
    fn a_second_revocation_of_a_server_waits_for_the_first() {
        let (mut registry, ..) = with_volume();
        let liveness = Liveness::new(&registry, Instant::now());
        registry.revoke_server(ServerId(1));
        let listed = registry.servers[&ServerId(1)].key;
        let refusal = check_revocation(&registry, &liveness, &listed).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Unconfirmed);
    }
}
