//! How full each server is, and what follows from that. These are pure functions over plain data.
//!
//! Volumes are thin and disks differ, so counting shards does not keep a disk from filling. Only
//! a server knows the size of its disk, and any of them may lie. So that figure is believed only as
//! far as a lie would harm nobody else:
//!
//! - A server's own capacity is believed when that costs it shards, or lets it take one that nobody
//!   else has room for.
//! - To be given a larger share, or to count as the cluster's reserve, it is believed only up to
//!   what others have too.
//!
//! A *fill* is data over the capacity for data, so a server refuses new blocks at 1000 permille.
//! The invariant is that no move takes its target beyond [`MAX_FILL`].

mod dry_run;
mod fill;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stonework_map::{GroupId, ServerId};

use self::dry_run::{LostShard, Target, fullest_target};
use self::fill::fill;
pub(crate) use self::fill::{FULL, Permille};

/// No replacement takes a server beyond this, even if a group must then stay short of a member.
pub(crate) const MAX_FILL: Permille = 950;
/// A server beyond this sheds shards, and none is taken beyond it for the sake of balance.
const MAX_BALANCED_FILL: Permille = 900;
/// A rebuild that would take a server beyond this is worth a warning, while there is still time to
/// add servers.
pub(crate) const WARNING_FILL: Permille = 850;
/// Below this, differences in fill are not worth a move.
const MIN_UNEVEN_FILL: Permille = 550;
/// A server this far above the mean sheds shards. One that is half as far above gets none to even
/// out their numbers, so the two kinds of move cannot undo each other.
const LEEWAY: Permille = 100;
/// A move for the sake of fill must leave its target this much emptier than the leaver was.
const MIN_GAIN: Permille = 20;

/// The weight of a server of the median capacity. Weights are coarse, so that disks of about one
/// size count as equal.
pub(crate) const USUAL_WEIGHT: usize = 8;
/// A capacity is believed up to this many times the median.
const MAX_CAPACITY_RATIO: u64 = 4;

/// What a server says of its disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Claim {
    pub capacity_bytes: u64,
    pub is_full: bool,
    pub shard_bytes: BTreeMap<GroupId, u64>,
}

/// A registered server.
pub(crate) struct ServerFacts<'a> {
    pub id: ServerId,
    /// Its latest claim, unless it has never made one.
    pub claim: Option<&'a Claim>,
    /// It is up, and is not to leave.
    pub is_in_service: bool,
}

/// A group, as far as space is concerned.
pub(crate) struct GroupFacts {
    pub id: GroupId,
    pub faults: usize,
    pub members: Vec<ServerId>,
    pub sources: Vec<ServerId>,
}

#[derive(Clone, Debug)]
struct Disk {
    claimed_bytes: u64,
    /// The part of the claimed capacity that other servers' claims make plausible.
    trusted_bytes: u64,
    weight: usize,
    is_full: bool,
    is_in_service: bool,
    is_source: bool,
    /// What the server will hold once the moves under way have ended.
    assigned_bytes: u64,
    /// What it holds as a source.
    source_bytes: u64,
    /// What it must have room for until those moves have ended.
    peak_bytes: u64,
}

impl Disk {
    fn become_source(&mut self, bytes: u64) {
        self.is_source = true;
        self.source_bytes = self.source_bytes.saturating_add(bytes);
    }
}

/// The cluster's space at one moment.
#[derive(Default)]
pub(crate) struct SpaceModel {
    disks: BTreeMap<ServerId, Disk>,
    shard_bytes: BTreeMap<GroupId, u64>,
    /// A server beyond this fill sheds shards.
    shedding_fill: Permille,
}

impl SpaceModel {
    pub fn new(servers: &[ServerFacts], groups: &[GroupFacts]) -> Self {
        let claims: BTreeMap<_, _> = servers
            .iter()
            .filter_map(|server| Some((server.id, server.claim?)))
            .collect();
        let claimed =
            |server: &ServerId, group| claims.get(server)?.shard_bytes.get(&group).copied();
        let mut model = Self {
            disks: weigh(servers),
            ..Self::default()
        };

        for server in servers {
            let held = server
                .claim
                .into_iter()
                .flat_map(|claim| claim.shard_bytes.values());
            model.disk(server.id).peak_bytes = held.copied().fold(0, u64::saturating_add);
        }
        for group in groups {
            let sizes = group
                .members
                .iter()
                .filter_map(|member| claimed(member, group.id));
            let bytes = agreed_bytes(sizes.collect(), group.faults);
            model.shard_bytes.insert(group.id, bytes);

            for member in &group.members {
                let lacking_bytes = bytes.saturating_sub(claimed(member, group.id).unwrap_or(0));
                let disk = model.disk(*member);
                disk.assigned_bytes = disk.assigned_bytes.saturating_add(bytes);
                disk.peak_bytes = disk.peak_bytes.saturating_add(lacking_bytes);
            }
            group
                .sources
                .iter()
                .for_each(|&source| model.disk(source).become_source(bytes));
        }

        let in_service = || model.disks.values().filter(|disk| disk.is_in_service);
        let assigned_bytes = in_service()
            .map(|disk| disk.assigned_bytes)
            .fold(0, u64::saturating_add);
        let mean = fill(
            assigned_bytes,
            in_service()
                .map(|disk| disk.trusted_bytes)
                .fold(0, u64::saturating_add),
        );
        model.shedding_fill = mean
            .saturating_add(LEEWAY)
            .clamp(MIN_UNEVEN_FILL, MAX_BALANCED_FILL);
        model
    }

    fn disk(&mut self, server: ServerId) -> &mut Disk {
        self.disks
            .get_mut(&server)
            .expect("groups name only registered servers")
    }

    /// Takes note of a move that has just been made.
    pub fn apply_move(&mut self, group: GroupId, from: ServerId, to: ServerId) {
        let bytes = self.shard_bytes(group);
        let leaver = self.disk(from);
        leaver.assigned_bytes = leaver.assigned_bytes.saturating_sub(bytes);
        leaver.become_source(bytes);

        let target = self.disk(to);
        target.assigned_bytes = target.assigned_bytes.saturating_add(bytes);
        target.peak_bytes = target.peak_bytes.saturating_add(bytes);
    }

    /// What each member of the group holds for it.
    pub fn shard_bytes(&self, group: GroupId) -> u64 {
        self.shard_bytes.get(&group).copied().unwrap_or(0)
    }

    /// A server's share of the shards is in proportion to this.
    pub fn weight(&self, server: ServerId) -> usize {
        self.disks
            .get(&server)
            .map_or(USUAL_WEIGHT, |disk| disk.weight)
    }

    /// Orders servers by their shards for each unit of capacity.
    pub fn shard_density(&self, server: ServerId, shards: usize) -> usize {
        (shards << 20) / self.weight(server)
    }

    /// The capacity of the servers together, but for what only a few of them claim.
    pub fn trusted_capacity_bytes(&self, servers: impl Iterator<Item = ServerId>) -> u128 {
        servers
            .filter_map(|server| self.disks.get(&server))
            .map(|disk| u128::from(disk.trusted_bytes))
            .sum()
    }

    /// Whether the server can replace a member, whose shard has so many bytes.
    pub fn has_room(&self, server: ServerId, bytes: u64) -> bool {
        self.claimed_fill_with(server, bytes) <= MAX_FILL
    }

    /// How far such a shard would take the server above the fill that is fair. Shards go first
    /// where this is 0.
    pub fn excess_with(&self, server: ServerId, bytes: u64) -> Permille {
        self.trusted_fill_with(server, bytes)
            .saturating_sub(self.shedding_fill - LEEWAY / 2)
    }

    /// The server's fill, if that is so high that it should shed a shard.
    pub fn overfill(&self, server: ServerId) -> Option<Permille> {
        let disk = self.disks.get(&server)?;
        let assigned = fill(disk.assigned_bytes, disk.claimed_bytes);

        // A disk may be full of something else. It then sheds one shard at a time, since only the
        // end of a move frees any.
        let fill = if disk.is_full && !disk.is_source {
            assigned.max(FULL)
        } else {
            assigned
        };
        (fill > self.shedding_fill).then_some(fill)
    }

    /// Whether the server should take a shard of so many bytes from one that has this fill.
    pub fn can_relieve(&self, server: ServerId, bytes: u64, leaver_fill: Permille) -> bool {
        let claimed = self.claimed_fill_with(server, bytes);
        let believed = if leaver_fill > MAX_BALANCED_FILL {
            claimed
        } else {
            self.trusted_fill_with(server, bytes)
        };
        claimed <= MAX_BALANCED_FILL && believed.saturating_add(MIN_GAIN) <= leaver_fill
    }

    /// The server's fill once it has such a shard, by the plausible part of its claimed capacity.
    pub fn trusted_fill_with(&self, server: ServerId, bytes: u64) -> Permille {
        let disk = &self.disks[&server];
        fill(disk.peak_bytes.saturating_add(bytes), disk.trusted_bytes)
    }

    fn claimed_fill_with(&self, server: ServerId, bytes: u64) -> Permille {
        let disk = &self.disks[&server];
        fill(disk.peak_bytes.saturating_add(bytes), disk.claimed_bytes)
    }

    /// The failure domain that holds most, and how full the fullest target would be once that was
    /// rebuilt.
    ///
    /// A shard is left out if no other domain could take it. That is a lack of domains, and not of
    /// room.
    pub fn fill_after_rebuild<D: Ord + Copy>(
        &self,
        domains: &BTreeMap<ServerId, D>,
        groups: &[GroupFacts],
    ) -> Option<(D, Permille)> {
        let disks = || {
            domains
                .iter()
                .filter_map(|(server, &domain)| Some((domain, self.disks.get(server)?)))
        };
        let mut domain_bytes = BTreeMap::<D, u128>::new();
        disks().for_each(|(domain, disk)| {
            *domain_bytes.entry(domain).or_default() += u128::from(disk.assigned_bytes)
        });
        let (lost, _) = domain_bytes
            .into_iter()
            .max_by_key(|&(domain, bytes)| (bytes, Reverse(domain)))?;

        let survivors: Vec<_> = disks()
            .filter(|&(domain, disk)| domain != lost && disk.is_in_service)
            .collect();
        let lost_shard = |group: &GroupFacts| {
            let taken: Vec<_> = group.members.iter().map(|member| domains[member]).collect();
            let eligible =
                (0..survivors.len()).filter(|&index| !taken.contains(&survivors[index].0));
            taken.contains(&lost).then(|| LostShard {
                bytes: self.shard_bytes(group.id),
                eligible: eligible.collect(),
            })
        };
        let target = |(_, disk): &(D, &Disk)| Target {
            bytes: disk.assigned_bytes,
            capacity_bytes: disk.trusted_bytes,
        };

        let fullest = fullest_target(
            survivors.iter().map(target).collect(),
            groups.iter().filter_map(lost_shard).collect(),
        );
        Some((lost, fullest?))
    }
}

/// Each server's disk, as yet without shards.
fn weigh(servers: &[ServerFacts]) -> BTreeMap<ServerId, Disk> {
    let claims = servers
        .iter()
        .filter(|server| server.is_in_service)
        .filter_map(|server| server.claim);
    let mut capacities: Vec<_> = claims.map(|claim| claim.capacity_bytes).collect();
    capacities.sort_unstable_by_key(|&bytes| Reverse(bytes));
    let median = capacities.get(capacities.len() / 2).copied().unwrap_or(0);

    // One liar cannot raise the second largest claim, and it takes half of the servers to raise the
    // median.
    let second_largest = capacities.get(1).copied().unwrap_or(median);
    let max_trusted_bytes = second_largest.min(median.saturating_mul(MAX_CAPACITY_RATIO));

    let disk = |server: &ServerFacts| {
        let claimed_bytes = server.claim.map_or(median, |claim| claim.capacity_bytes);
        let trusted_bytes = claimed_bytes.min(max_trusted_bytes);
        let rounded = (u128::from(trusted_bytes) * USUAL_WEIGHT as u128 + u128::from(median / 2))
            .checked_div(median.into());
        Disk {
            claimed_bytes,
            trusted_bytes,
            weight: rounded.map_or(USUAL_WEIGHT, |weight| weight.max(1) as usize),
            is_full: server.claim.is_some_and(|claim| claim.is_full),
            is_in_service: server.is_in_service,
            is_source: false,
            assigned_bytes: 0,
            source_bytes: 0,
            peak_bytes: 0,
        }
    };
    servers
        .iter()
        .map(|server| (server.id, disk(server)))
        .collect()
}

/// The (f+1)-th largest claim. Liars cannot raise it above every correct one, and members that lack
/// data do not lower it.
fn agreed_bytes(mut claims: Vec<u64>, faults: usize) -> u64 {
    claims.sort_unstable_by_key(|&bytes| Reverse(bytes));
    claims.get(faults).copied().unwrap_or(0)
}
