//! When a deleted volume is purged.
//!
//! A deletion puts a volume into the *trash*. Its record says so, and is otherwise that of a detached volume: it
//! has its key, its contents and its snapshots, and is closed, repaired and moved as any other. So a restored manager
//! relearns the trash with the records. Only a *purge* makes the record that lets the servers discard the volume.
//!
//! **Rules.** The trash must never cost anybody a write. So volumes are purged before their time from servers that are
//! nearly full, or that lack room for a need which no loan can meet. Each purge takes a [proof](crate::destruction).
//! Whoever has filled the trash makes room first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use stonework_control::tenant_of;
use stonework_map::{Group, ServerId, VolumeId};
use stonework_mutant::mutant;

use crate::audit::audit;
use crate::destruction::{Proof, destroy};
use crate::liveness::Liveness;
use crate::quotas;
use crate::registry::{Freed, Registry, members};
use crate::requests::tenancy;

/// When this process first saw a volume in the trash.
#[derive(Clone, Copy)]
struct Arrival {
    /// It tells one stay in the trash from the next.
    trashed_at_seconds: Option<u64>,
    at: Instant,
    /// Since 1970.
    at_seconds: u64,
}

/// The wall clock may have been wrong at the deletion, or be wrong now. So a volume's time counts only while one
/// manager runs, and begins again with the next.
pub(crate) struct Trash {
    pub(crate) keep_time: Duration,
    arrivals: BTreeMap<VolumeId, Arrival>,
}

impl Trash {
    pub(crate) fn new(keep_time: Duration) -> Self {
        Self {
            keep_time,
            arrivals: BTreeMap::new(),
        }
    }

    /// Purges the volumes whose time is up, and those whose space is needed. `starved` are the servers that lack room
    /// for a need.
    pub(crate) fn review(
        &mut self,
        (registry, liveness): (&mut Registry, &Liveness),
        starved: BTreeSet<ServerId>,
        now_seconds: u64,
    ) {
        self.note_arrivals(registry, liveness.now(), now_seconds);
        let is_due = |&id: &VolumeId| {
            let deleted_at = registry.volumes[&id].trashed_at_seconds.unwrap_or(0);
            liveness.now() - self.arrivals[&id].at >= self.keep_time
                || mutant!(trash_trusts_clock)
                    && deleted_at + self.keep_time.as_secs() <= now_seconds
        };
        for id in Vec::from_iter(registry.purgeable().filter(is_due)) {
            destroy(registry, Proof::TimeIsUp(id));
        }
        if registry.trash().is_empty() {
            return;
        }

        for id in lost_volumes(registry, liveness) {
            destroy(registry, Proof::DataIsLost(id));
        }
        for server in Vec::from_iter(registry.servers.keys().copied()) {
            let (excess_parts, is_starved) = (
                agreed_excess_parts(registry, liveness, server),
                starved.contains(&server),
            );
            if excess_parts > 0 || is_starved {
                make_room(registry, server, excess_parts.max(1), is_starved);
            }
        }
    }

    fn note_arrivals(&mut self, registry: &Registry, at: Instant, at_seconds: u64) {
        let trashed_at = |id: &VolumeId| registry.volumes[id].trashed_at_seconds;
        (self.arrivals).retain(|id, it| it.trashed_at_seconds == trashed_at(id));
        for id in registry.trash() {
            self.arrivals.entry(*id).or_insert_with(|| Arrival {
                trashed_at_seconds: trashed_at(id),
                at,
                at_seconds,
            });
        }
    }

    /// When the volume's time will be up, if this manager runs until then.
    pub(crate) fn purge_at_seconds(&self, id: VolumeId, now_seconds: u64) -> u64 {
        let arrival = self.arrivals.get(&id);
        (arrival.map_or(now_seconds, |it| it.at_seconds)).saturating_add(self.keep_time.as_secs())
    }
}

/// The volumes that cannot be read without servers which are given up and down. Those cannot be removed while their
/// groups have a volume.
fn lost_volumes(registry: &Registry, liveness: &Liveness) -> BTreeSet<VolumeId> {
    // Until the others have reported, the consent may be one that a snapshot of the state has brought back.
    let others = (registry.servers.iter()).filter(|(_, it)| !it.is_given_up);
    let (heard, unheard): (Vec<_>, Vec<_>) = others.partition(|it| liveness[*it.0].has_reported());
    let is_lost = |it: &&Group| heard.len() > unheard.len() && liveness.is_lost(registry, it);
    let groups = registry.all_groups().filter(is_lost);
    BTreeSet::from_iter(groups.flat_map(|it| registry.volumes_in(it.id).readers()))
}

/// By how much the server is nearly full, if more than f members of one of its groups have told this manager the same.
fn agreed_excess_parts(registry: &Registry, liveness: &Liveness, server: ServerId) -> u64 {
    let is_nearly_full =
        |&it: &ServerId| liveness[it].has_reported() && quotas::is_nearly_full(registry, it);
    let is_agreed = |group: &Group| {
        members(group).filter(is_nearly_full).count() > group.code.faults()
            || mutant!(one_server_fills_the_disks)
    };
    match is_nearly_full(&server) && registry.groups_of(server).any(is_agreed) {
        true => quotas::excess_parts(registry, server),
        false => 0,
    }
}

/// What one tenant, or the admins, have in the trash.
#[derive(Default)]
struct Pile {
    /// The volumes whose purge would free space on the server, the oldest first, and the sum of that.
    volumes: VecDeque<(VolumeId, u64)>,
    parts: u64,
    /// By how much the tenant would pass its quota if its trash counted.
    beyond_quota_bytes: u64,
}

fn make_room(registry: &mut Registry, server: ServerId, wanted_parts: u64, is_starved: bool) {
    let coming = (registry.purges()).filter_map(|id| registry.freed_by_purge(id, server));
    let mut freed_parts: u64 = coming.map(|it| it.parts).sum();

    // A volume whose clones keep most of its data frees little, so it goes last, and only for a write.
    for is_inherited in [false].into_iter().chain(is_starved.then_some(true)) {
        let mut piles = piles(registry, server, is_inherited);
        while freed_parts < wanted_parts
            && let Some(pile) = (piles.iter_mut().filter(|it| !it.volumes.is_empty()))
                .max_by_key(|it| (it.beyond_quota_bytes > 0, it.parts))
            && let Some((id, parts)) = pile.volumes.pop_front()
        {
            let size_bytes = registry.volumes[&id].size_bytes;
            pile.beyond_quota_bytes = pile.beyond_quota_bytes.saturating_sub(size_bytes);
            pile.parts -= parts;
            freed_parts += parts;
            destroy(registry, Proof::SpaceIsNeeded(id));
        }
    }
}

fn piles(registry: &Registry, server: ServerId, is_inherited: bool) -> Vec<Pile> {
    let mut piles = BTreeMap::<Option<&str>, Pile>::new();
    for id in oldest_first(registry, registry.purgeable()) {
        let entry = &registry.volumes[&id];
        let pile = piles.entry(tenant_of(&entry.name)).or_default();
        pile.beyond_quota_bytes = pile.beyond_quota_bytes.saturating_add(entry.size_bytes);
        let freed = registry.freed_by_purge(id, server);
        if let Some(Freed { parts, .. }) = freed.filter(|it| it.is_inherited == is_inherited) {
            pile.volumes.push_back((id, parts));
            pile.parts += parts;
        }
    }

    piles.retain(|_, it| !it.volumes.is_empty());
    for (tenant, pile) in &mut piles {
        let allowance = tenant.and_then(|it| Some((it, registry.tenants.get(it)?)));
        let left_bytes = allowance.map_or(u64::MAX, |(name, it)| {
            (it.quota_bytes).saturating_sub(tenancy::charge(registry, name, None).0)
        });
        pile.beyond_quota_bytes = pile.beyond_quota_bytes.saturating_sub(left_bytes);
    }
    piles.into_values().collect()
}

pub(crate) fn oldest_first(
    registry: &Registry,
    ids: impl Iterator<Item = VolumeId>,
) -> Vec<VolumeId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_by_key(|id| registry.volumes[id].trashed_at_seconds);
    ids
}

/// For a purge that somebody has asked for, or that has its [`Proof`].
pub(crate) fn purge(registry: &mut Registry, id: VolumeId, reason: &str) {
    let volume = &registry.volumes[&id].name;
    audit!(
        INFO,
        volume,
        volume_id = id.0,
        reason,
        "purged a volume from the trash"
    );
    registry.want_purge(id);
}
