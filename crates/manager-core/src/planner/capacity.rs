//! The manager's use of the [`SpaceModel`]: building it, warning of a lack of room, and limiting
//! overcommitment.

use std::collections::BTreeMap;

use stonework_control::{Refusal, RefusalKind, Size};
use stonework_map::{Code, Group, SLOT_BYTES, ServerId};

use crate::liveness::Liveness;
use crate::quotas;
use crate::registry::{Intent, Registry, members, sources};
use crate::space::{Claim, GroupFacts, MAX_FILL, Permille, ServerFacts, SpaceModel, WARNING_FILL};

/// Works the model out afresh. A shard counts with what its volumes need, and not with their quotas, since
/// the difference can be reclaimed.
pub(super) fn measure(registry: &Registry, liveness: &Liveness) -> SpaceModel {
    let claim = |&id: &ServerId| {
        let shards = registry.groups_of(id).map(|it| {
            (
                it.id,
                registry
                    .volumes_in(it.id)
                    .present_need_parts
                    .saturating_mul(SLOT_BYTES),
            )
        });
        Some(Claim {
            capacity_bytes: quotas::usable_parts(registry, id)? * SLOT_BYTES,
            is_full: quotas::is_full(registry, id),
            shard_bytes: shards.collect(),
        })
    };
    let claims = Vec::from_iter(registry.servers.keys().map(claim));
    let servers = registry
        .servers
        .iter()
        .zip(&claims)
        .map(|((&id, entry), claim)| ServerFacts {
            id,
            claim: claim.as_ref(),
            is_in_service: liveness[id].is_up() && entry.intent == Intent::Keep,
        });
    SpaceModel::new(&servers.collect::<Vec<_>>(), &group_facts(registry))
}

fn group_facts(registry: &Registry) -> Vec<GroupFacts> {
    let facts = |group: &Group| GroupFacts {
        id: group.id,
        faults: group.code.faults(),
        members: members(group).collect(),
        sources: sources(group).skip(group.members.len()).collect(),
    };
    registry.all_groups().map(facts).collect()
}

pub(super) fn fill_after_rebuild<'a>(
    registry: &'a Registry,
    space: &SpaceModel,
) -> Option<(&'a str, Permille)> {
    // A fleet has hundreds of shards to try on hundreds of servers, and numbers are quicker to
    // compare than names.
    let mut names: Vec<&str> = registry
        .servers
        .values()
        .map(|server| &*server.domain)
        .collect();
    names.sort_unstable();
    let number = |domain: &str| names.partition_point(|&name| name < domain);
    let domains: BTreeMap<ServerId, usize> = registry
        .servers
        .iter()
        .map(|(&id, server)| (id, number(&server.domain)))
        .collect();

    let (lost, fill) = space.fill_after_rebuild(&domains, &group_facts(registry))?;
    Some((names[lost], fill))
}

fn raw_bytes(code: Code, bytes: u128) -> u128 {
    bytes * code.width() as u128 / code.data() as u128
}

pub(super) fn promised_bytes(registry: &Registry) -> u128 {
    let groups = registry.groups_with_volumes();
    let all = groups.map(|(group, volumes)| raw_bytes(group.code, volumes.bytes));
    let trashed = registry.trash().iter().map(|&id| registry.volume(id));
    let trashed = trashed.map(|it| raw_bytes(it.code, it.size_bytes.into()));
    all.sum::<u128>().saturating_sub(trashed.sum())
}

pub(super) fn limit_bytes(registry: &Registry, space: &SpaceModel, limit_percent: u32) -> u128 {
    let servers = registry.servers.iter();
    let kept = servers.filter(|(_, it)| it.intent == Intent::Keep && it.address.is_some());
    space.trusted_capacity_bytes(kept.map(|(&id, _)| id)) * u128::from(limit_percent) / 100
}

pub(super) fn check_overcommit(
    registry: &Registry,
    space: &SpaceModel,
    limit_percent: u32,
    code: Code,
    added_bytes: u64,
) -> Result<(), Refusal> {
    let promised_bytes = promised_bytes(registry);
    let limit_bytes = limit_bytes(registry, space, limit_percent);
    if promised_bytes + raw_bytes(code, added_bytes.into()) <= limit_bytes {
        return Ok(());
    }

    let left_bytes =
        limit_bytes.saturating_sub(promised_bytes) * code.data() as u128 / code.width() as u128;
    let message = format!(
        "volumes may add up to {limit_percent}% of what the disks can hold, which leaves {} at \
         code {code}",
        Size(left_bytes as u64).rounded(),
    );
    Err(Refusal::new(RefusalKind::NoPlacement, message).hint(
        "add servers, delete volumes, or raise `max_provisioned_percent` in the \
             manager's configuration",
    ))
}

/// What `status` says of the room to rebuild a failure domain, if that is short.
pub(crate) fn rebuild_warning(domain: &str, fill: Permille) -> Option<String> {
    let trouble = if fill > MAX_FILL {
        format!("there is no room to rebuild {domain} if it is lost")
    } else if fill > WARNING_FILL {
        format!(
            "room to rebuild {domain} is running out: its loss would leave a server {}% full",
            fill / 10
        )
    } else {
        return None;
    };
    Some(format!("{trouble}; add servers, or trim or delete volumes"))
}
