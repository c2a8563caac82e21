//! Which servers make a group, and which groups hold a volume.
//!
//! If each volume had groups of its own, a server's groups and peers would grow with the number of
//! volumes. So each code has a pool of groups that its volumes share, and the pool grows only while
//! n servers have shards to spare. A server's share follows its capacity, as far as the
//! [`SpaceModel`] believes that, and new volumes avoid servers that are too full.
//!
//! **Invariant.** The members of a group are in different failure domains, and a volume lists no
//! group twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::{Range, RangeInclusive};

use rustc_hash::FxHashMap;
use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Code, Group, GroupId, SLOT_BYTES, ServerId, VolumeId};

use crate::liveness::Liveness;
use crate::registry::{Intent, Registry, members};
use crate::space::{SpaceModel, USUAL_WEIGHT};
use crate::ties::placement_hash;
use crate::{names, quotas};

/// Up to this many servers, a host would have links to nearly all of them anyway. A larger cluster
/// is a *fleet*.
pub(super) const MAX_SMALL_CLUSTER: usize = 32;

/// In a fleet, a server of the usual size joins no new group once it has this many shards under one
/// code. Each shard of a dead server goes to another target, and so many targets rebuild it in an
/// hour.
pub(crate) const FLEET_SHARDS_PER_SERVER: usize = 24;

/// However small a server says that its disk is, it gets this many shards.
const MIN_SHARDS: usize = 4;

/// Each of a volume's groups costs every commit a round of votes. So a
/// volume has a group only for each so many bytes, or for each such fraction of a server.
const GROUP_BYTES: u64 = 8 << 30;
const SERVER_FRACTION: u64 = 8;

/// The first volumes are cut finer, while the pool grows. They then use every server, and a new server can
/// take a share of them.
const FIRST_GROUP_BYTES: u64 = 4 << 20;

/// The lengths of a large volume's list of groups in a small cluster.
const USUAL_GROUPS: usize = 8;
const MAX_GROUPS: usize = 16;

/// In a fleet a host keeps a link to every server of its volumes, and a server keeps the record of
/// every volume of its groups. So there a volume takes only as many groups as its size calls for,
/// within these bounds.
const FLEET_GROUPS: RangeInclusive<u64> = 2..=64;
const FLEET_GROUP_BYTES: u64 = 128 << 30;

/// A volume gets more groups while it would put more than one part in this many of a server's bytes
/// in each.
const FINEST_PARTS: u128 = 48;

/// A volume goes where its host's other volumes are only while those servers are within this many
/// percent of the mean.
const LEEWAY_PERCENT: u128 = 7;

/// What one server has to bear.
#[derive(Default)]
struct Burden {
    /// What has been promised of it to other volumes.
    promised_bytes: u128,
    /// Its shards under the volume's code.
    shards: usize,
    /// Whether it should shed shards.
    is_overfull: bool,
    /// How many of its shards this volume has so far.
    uses: usize,
}

/// A group that could take the volume.
struct Candidate {
    id: GroupId,
    /// What has been promised of it to other volumes.
    bytes: u128,
    /// Where [`Placer::seats`] has its members.
    seats: Range<usize>,
}

/// Chooses the groups of one volume that is new, or grows. Its figures are scaled to a server of the usual size.
/// They are not kept in vectors, since the ids of servers leap at each start.
pub(super) struct Placer<'a> {
    registry: &'a mut Registry,
    liveness: &'a Liveness,
    space: &'a SpaceModel,
    code: Code,
    burdens: FxHashMap<ServerId, Burden>,
    /// In the order of their ids. A fleet has thousands, which are ranked for each group that a volume gets.
    pool: Vec<Candidate>,
    seats: Vec<ServerId>,
    mean_bytes: u128,
    chosen: Vec<GroupId>,
}

impl<'a> Placer<'a> {
    pub(super) fn new(
        registry: &'a mut Registry,
        liveness: &'a Liveness,
        space: &'a SpaceModel,
        code: Code,
    ) -> Self {
        let servers = registry.servers.keys();
        let mut burdens: FxHashMap<_, _> = servers.map(|&it| (it, Burden::default())).collect();
        let (mut pool, mut seats) = (Vec::new(), Vec::new());
        let may_be_lost = registry.servers.values().any(|it| it.is_given_up);
        for (group, volumes) in registry.groups_with_volumes() {
            let is_lost = may_be_lost && liveness.is_lost(registry, group);
            let is_in_pool = group.code == code && !is_lost && takes_volumes(registry, group);
            if is_in_pool {
                let first = seats.len();
                seats.extend(members(group));
                pool.push(Candidate {
                    id: group.id,
                    bytes: volumes.bytes,
                    seats: first..seats.len(),
                });
            }
            for server in members(group) {
                let burden = burdens.entry(server).or_default();
                burden.promised_bytes += volumes.bytes;
                burden.shards += usize::from(is_in_pool);
            }
        }

        let total_weight = kept_servers(registry)
            .map(|server| space.weight(server))
            .sum::<usize>()
            .max(1);
        let all_bytes: u128 = burdens.values().map(|it| it.promised_bytes).sum();
        for (&server, burden) in &mut burdens {
            burden.promised_bytes *= USUAL_WEIGHT as u128;
            burden.promised_bytes /= space.weight(server) as u128;
            burden.is_overfull = space.overfill(server).is_some();
        }
        Self {
            registry,
            liveness,
            space,
            code,
            burdens,
            pool,
            seats,
            mean_bytes: all_bytes * USUAL_WEIGHT as u128 / total_weight as u128,
            chosen: Vec::new(),
        }
    }

    /// The groups to add to those that a volume has, for its new size. It gets no more than it needs.
    pub(super) fn extend(
        mut self,
        present: &[GroupId],
        size_bytes: u64,
        shards_per_server: usize,
    ) -> Result<Vec<GroupId>, Refusal> {
        present.iter().for_each(|&group| self.choose(group));
        let mut groups = self.place(size_bytes, Some(Vec::new()), shards_per_server)?;
        Ok(groups.split_off(present.len()))
    }

    /// In a fleet the `nearby` groups go first, since a host with few links puts more messages in
    /// each packet.
    pub(super) fn place(
        mut self,
        size_bytes: u64,
        nearby: Option<Vec<GroupId>>,
        shards_per_server: usize,
    ) -> Result<Vec<GroupId>, Refusal> {
        let servers = kept_servers(self.registry).count().max(1);
        let is_fleet = is_fleet(self.registry);
        let nearby = nearby.filter(|_| is_fleet);
        let max_shards = if is_fleet {
            FLEET_SHARDS_PER_SERVER
        } else {
            shards_per_server
        };

        let mean_bytes = nearby.is_none().then_some(self.mean_bytes);
        let length = list_length(self.code, size_bytes, servers, mean_bytes);
        let useful = self.useful_groups(size_bytes);
        let most = match self.chosen.is_empty() {
            true => *useful.end(),
            false => *useful.start(),
        };
        for index in self.chosen.len()..length.min(most) {
            let near = nearby.as_ref().and_then(|nearby| self.group_near(nearby));
            let group = near
                .or_else(|| self.create_group(max_shards))
                .or_else(|| self.lightest_group().filter(|_| index < *useful.start()));
            let Some(group) = group else { break };
            self.choose(group);
        }
        if self.chosen.is_empty() {
            Err(self.no_place())
        } else {
            Ok(self.chosen)
        }
    }

    /// See [`Planner::place_again`](super::Planner::place_again).
    pub(super) fn place_again(
        mut self,
        id: VolumeId,
        may_have_fewer: bool,
        nearby: &[GroupId],
        planned: &BTreeMap<VolumeId, Vec<GroupId>>,
    ) -> Option<Vec<GroupId>> {
        for (&other, groups) in planned {
            self.shift(other, groups);
        }
        self.shift(id, &[]);
        let volume = self.registry.volume(id);
        let mut length = volume.shares.len();
        if may_have_fewer {
            length = length.min(fleet_list_length(volume.size_bytes, Some(self.mean_bytes)));
        }
        for _ in 0..length {
            let group = self.group_near(nearby).or_else(|| self.lightest_group())?;
            self.choose(group);
        }
        Some(self.chosen)
    }

    /// Counts the volume as if it had these groups in place of those in its record.
    fn shift(&mut self, id: VolumeId, groups: &[GroupId]) {
        let volume = self.registry.volume(id);
        let bytes = u128::from(volume.size_bytes) / volume.shares.len() as u128;
        let left = volume.shares.iter().map(|it| (it.group, false));
        for (group, is_added) in groups.iter().map(|&it| (it, true)).chain(left) {
            for server in members(self.registry.group(group)) {
                let scaled = bytes * USUAL_WEIGHT as u128 / self.space.weight(server) as u128;
                let promised = &mut self.burdens.entry(server).or_default().promised_bytes;
                *promised = match is_added {
                    true => *promised + scaled,
                    false => promised.saturating_sub(scaled),
                };
            }
        }
    }

    fn choose(&mut self, group: GroupId) {
        for server in members(self.registry.group(group)) {
            self.burdens.entry(server).or_default().uses += self.space.shard_density(server, 1);
        }
        debug_assert!(!self.chosen.contains(&group));
        self.chosen.push(group);
    }

    /// How many groups the volume should have, and how many new ones it may.
    fn useful_groups(&self, size_bytes: u64) -> RangeInclusive<usize> {
        let capacities =
            kept_servers(self.registry).filter_map(|it| quotas::usable_parts(self.registry, it));
        let mut capacities = Vec::from_iter(capacities);
        capacities.sort_unstable();
        let median_parts = capacities.get(capacities.len() / 2).copied().unwrap_or(0);

        let fraction_bytes = median_parts * SLOT_BYTES / SERVER_FRACTION * self.code.data() as u64;
        let needed = size_bytes.div_ceil(GROUP_BYTES.min(fraction_bytes).max(1));
        let finest = size_bytes.div_ceil(FIRST_GROUP_BYTES).max(needed);
        needed as usize..=finest as usize
    }

    /// The first of a host's groups that has room, unless a server has fallen behind and needs the
    /// volume more.
    fn group_near(&self, nearby: &[GroupId]) -> Option<GroupId> {
        let leeway_bytes = self.mean_bytes * LEEWAY_PERCENT / 100;
        let has_room = |group: &&Group| {
            self.is_eligible(group)
                && (self.burdens_of(group)).all(|it| {
                    it.promised_bytes <= self.mean_bytes + leeway_bytes && !it.is_overfull
                })
                && self.is_spread(group)
                && self.liveness.can_write(group)
        };
        let near = nearby
            .iter()
            .map(|&id| self.registry.group(id))
            .find(has_room)?;

        let is_behind = |server: &&ServerId| {
            let burden = &self.burdens[server];
            burden.promised_bytes < self.mean_bytes - leeway_bytes && burden.uses == 0
        };
        let behind = self.registry.servers.keys().filter(is_behind);
        let needy = behind
            .flat_map(|&server| self.registry.shards_of(server))
            .filter(has_room);
        let promised =
            |it: &&Group| -> u128 { self.burdens_of(it).map(|it| it.promised_bytes).sum() };
        Some(needy.min_by_key(promised).unwrap_or(near).id)
    }

    /// Adds a group to the pool, if n servers in different failure domains have fewer shards than
    /// their share.
    fn create_group(&mut self, max_shards: usize) -> Option<GroupId> {
        // Every server gets a few shards, or one that claimed a tiny disk could keep a small
        // cluster to a single group.
        let has_shard_to_spare = |server, shards: usize| {
            let share = (max_shards * self.space.weight(server) / USUAL_WEIGHT)
                .max(max_shards.min(MIN_SHARDS));
            shards < share && (shards == 0 || self.space.overfill(server).is_none())
        };
        let spare = self.burdens.iter().filter(|&(&server, burden)| {
            has_shard_to_spare(server, burden.shards)
                && self.liveness.can_take_shard(self.registry, server)
        });
        let mut servers: Vec<_> = spare.map(|(&server, _)| server).collect();

        let id = self.registry.next_group_id();
        servers.sort_by_cached_key(|&server| {
            (
                self.space
                    .shard_density(server, self.burdens[&server].shards + 1),
                placement_hash(id, server),
            )
        });
        let width = self.code.width();
        let mut domains = BTreeSet::new();
        servers.retain(|server| {
            domains.len() < width && domains.insert(&self.registry.servers[server].domain)
        });
        if servers.len() < width {
            return None;
        }

        let id = self.registry.create_group(self.code, &servers);
        for server in servers {
            self.burdens.entry(server).or_default().shards += 1;
        }
        Some(id)
    }

    /// Of the groups that can take writes and have fewest members that are too full, the one whose
    /// members the volume uses least so far, and then hold least.
    fn lightest_group(&self) -> Option<GroupId> {
        let rank = |group: &Candidate| {
            let (mut overfull, mut overlap, mut bytes) = (0, 0, 0);
            for server in &self.seats[group.seats.clone()] {
                let burden = &self.burdens[server];
                overfull += usize::from(burden.is_overfull);
                overlap += burden.uses;
                // A group's own bytes count twice, so that groups stay alike, and with them the work of
                // a move.
                bytes += burden.promised_bytes + group.bytes;
            }
            Reverse((overfull, overlap, bytes, group.id))
        };
        let unused = self.pool.iter().filter(|it| !self.chosen.contains(&it.id));
        let mut heap = BinaryHeap::from_iter(unused.map(rank));

        let ranked = std::iter::from_fn(|| heap.pop());
        let ranked = ranked.map(|Reverse((.., id))| self.registry.group(id));
        let mut spread = ranked.filter(|it| self.is_spread(it)).peekable();
        let best = *spread.peek()?;
        // Only a resize lengthens a volume's list, so a passing outage must not cut it short.
        let writable = spread.find(|it| self.liveness.can_write(it));
        Some(writable.unwrap_or(best).id)
    }

    fn is_eligible(&self, group: &Group) -> bool {
        let is_in_pool = self
            .pool
            .binary_search_by_key(&group.id, |it| it.id)
            .is_ok();
        is_in_pool && !self.chosen.contains(&group.id)
    }

    fn is_spread(&self, group: &Group) -> bool {
        self.registry.two_in_one_domain(members(group)).is_none()
    }

    fn burdens_of(&self, group: &Group) -> impl Iterator<Item = &Burden> {
        members(group).map(|server| &self.burdens[&server])
    }

    fn no_place(&self) -> Refusal {
        let code = self.code;
        let domain = |server| &self.registry.servers[&server].domain;
        let registered = kept_servers(self.registry)
            .map(domain)
            .collect::<BTreeSet<_>>()
            .len();
        let needs = format!(
            "code {code} needs {} servers in different failure domains",
            code.width()
        );
        if registered >= code.width() {
            let able = kept_servers(self.registry)
                .filter(|&it| self.liveness.can_take_shard(self.registry, it));
            let able = able.map(domain).collect::<BTreeSet<_>>().len();
            let message = format!("{needs}, and only {able} are up and have room");
            return Refusal::new(RefusalKind::NoPlacement, message)
                .hint("`stonework server list` shows which are not");
        }

        let add = format!(
            "add {} in new domains",
            names::count(code.width() - registered, "server")
        );
        let smallest = Code::default();
        let hint = if registered >= smallest.width() {
            format!("{add}, or use --code {smallest}")
        } else {
            add
        };
        Refusal::new(
            RefusalKind::NoPlacement,
            format!("{needs}, and this cluster has {registered}"),
        )
        .hint(hint)
    }
}

fn takes_volumes(registry: &Registry, group: &Group) -> bool {
    !registry.is_narrowing(group)
        && (!registry.is_frozen(group.id) || stonework_mutant::mutant!(places_in_frozen_groups))
}

/// Every registered server's shards under `code`.
pub(super) fn count_shards(registry: &Registry, code: Code) -> BTreeMap<ServerId, usize> {
    let mut shards = FxHashMap::from_iter(registry.servers.keys().map(|&server| (server, 0)));
    let groups = registry.all_groups().filter(|group| group.code == code);
    for server in groups.flat_map(members) {
        *shards.entry(server).or_default() += 1;
    }
    BTreeMap::from_iter(shards)
}

pub(crate) fn is_fleet(registry: &Registry) -> bool {
    kept_servers(registry).count() > MAX_SMALL_CLUSTER
}

/// The servers that are neither being drained nor removed.
fn kept_servers(registry: &Registry) -> impl Iterator<Item = ServerId> {
    registry
        .servers
        .iter()
        .filter(|(_, server)| server.intent == Intent::Keep)
        .map(|(&id, _)| id)
}

/// How many groups a volume gets. In a small cluster, that is a number that gives every server as
/// many of its shards.
fn list_length(code: Code, size_bytes: u64, servers: usize, mean_bytes: Option<u128>) -> usize {
    if servers > MAX_SMALL_CLUSTER {
        return fleet_list_length(size_bytes, mean_bytes);
    }
    let even =
        (USUAL_GROUPS..=MAX_GROUPS).find(|length| (length * code.width()).is_multiple_of(servers));
    even.unwrap_or(USUAL_GROUPS)
}

/// `mean_bytes` is what has been promised of the mean server, unless the volume is to have as few as may be.
pub(super) fn fleet_list_length(size_bytes: u64, mean_bytes: Option<u128>) -> usize {
    // While there are few volumes, each is a large part of a server, and is cut finer so that
    // servers fill alike.
    let parts = |mean_bytes: u128| u128::from(size_bytes).div_ceil(mean_bytes / FINEST_PARTS + 1);
    let fine = mean_bytes.map_or(0, parts).min(USUAL_GROUPS as u128) as u64;
    let length = size_bytes.div_ceil(FLEET_GROUP_BYTES).max(fine);
    length.clamp(*FLEET_GROUPS.start(), *FLEET_GROUPS.end()) as usize
}
