//! How much a volume may borrow beyond its charge.
//!
//! What the charges leave of a server is its *pool*. A loan holds garbage, which makes each of the cleaner's
//! copies gain more, and it holds free room, in which a guest outlasts a burst or the manager's absence. The
//! volumes together copy least if each has spare space in proportion to its copies.
//!
//! So a volume earns *credit* by copying, and all credits fade as others earn theirs. The memory is measured in
//! copies and not in time, because that is what moving a loan costs: its last borrower must clean it out. A loan
//! thus moves only once its next borrower has copied about as much for the lack of it, at any size and any rate.
//!
//! A volume's *fair* loan is its credit, and its share by data of the rest of the pool. It may borrow more while
//! that is free and nobody lacks theirs. A holder can lie about its copies. So no credit exceeds the volume's
//! charge, which the members' votes bound, and an eighth of the pool is always shared by data.
//!
//! Free room holds no garbage, and few guests burst at once. So the volumes of a server have one *reserve* in common,
//! which is as large as the bursts that it has lately been asked for.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_map::{GroupId, ServerId, Share, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::{Tuning, excess_garbage_parts, least_quota_parts, quota_parts};

use super::disks::{Purpose, is_binding, usable_parts};
use super::promises::{Promises, raise_within};
use crate::needs::{Needs, charge, parts_for};
use crate::planner::placement::is_fleet;
use crate::registry::{Registry, members};

/// The holders on one server are given room for at least this many bytes of writes between them, ahead
/// of their need, so that their guests do not notice a manager's restart.
const MIN_AHEAD_BYTES: u64 = 512 << 20;

/// A large disk gives this fraction of itself instead, but no holder gets more than these bytes.
const AHEAD_FRACTION: u64 = 256;
const MAX_AHEAD_BYTES: u64 = 8 << 30;

/// Servers allocate what they promise, so however fast a guest writes, it gets at most this fraction of a disk.
const MAX_AHEAD_FRACTION: u64 = 32;

/// No holder gets less, or the first writes of a whole fleet would wait for the manager, one after another.
pub(super) const FIRST_WRITES_BYTES: u64 = 2 << 20;

/// A volume earns the credit for one part by copying so many.
const COPIES_PER_CREDIT: f64 = 2.0;

/// This fraction of a pool is shared by data, whatever the credits are.
const BY_DATA_FRACTION: u64 = 8;

/// So much of a pool is kept free at least and at most, so that new blocks and bursts need not wait for a recall.
const MIN_RESERVE_FRACTION: u64 = 16;
const MAX_RESERVE_FRACTION: u64 = 4;

/// A reserve is kept for a burst's like for this long.
const BURST_MEMORY: Duration = Duration::from_secs(60);

/// A volume may keep the reserve for this long, so that it is not told to clean amid its burst.
const BURST_TIME: Duration = Duration::from_secs(2);

/// A server is contested for this long after a borrower has found too little on it.
const CONTEST_TIME: Duration = Duration::from_secs(2);

/// No loan is moved for fewer parts.
pub(super) const TRIFLE_PARTS: u64 = 4;

/// Why a volume wishes for a loan, which decides whether it gets more than is fair.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wish {
    /// It gets no more.
    Ahead,
    /// It gets half of what is free beyond the reserve, unless others lack their share.
    Copies,
    /// It gets half of what is free, and nearly all if it has had to copy.
    Burst,
}

/// One server's pool, and the sums over those that share it.
struct Pool {
    lendable_parts: u64,
    reserved_parts: u64,
    /// What of the reserve no burst gets.
    last_parts: u64,
    charged_parts: u64,
    credit: f64,
    shares_in_use: u64,
}

/// A volume's credit, which its groups have in equal shares.
struct Credit {
    groups: Vec<GroupId>,
    each: f64,
}

pub(super) struct Loans {
    credits: BTreeMap<VolumeId, Credit>,
    group_credits: BTreeMap<GroupId, f64>,
    /// What stands for one part in those two. Raising it lets all credits fade without visiting them.
    unit: f64,
    /// Until when each server is contested, and the parts that were last missed on it.
    contests: BTreeMap<ServerId, (Instant, u64)>,
    /// The most that a burst has lately asked of each server, and until when that counts.
    bursts: BTreeMap<ServerId, (Instant, u64)>,
    /// Until when each of these volumes is in a burst.
    bursting: BTreeMap<VolumeId, Instant>,
}

impl Loans {
    /// The last manager's credits are lost. A loan that holds garbage had been earned, and stays.
    pub(super) fn new(registry: &Registry) -> Self {
        let mut loans = Self {
            credits: BTreeMap::new(),
            group_credits: BTreeMap::new(),
            unit: 1.0,
            contests: BTreeMap::new(),
            bursts: BTreeMap::new(),
            bursting: BTreeMap::new(),
        };
        let volumes = (registry.kept_volumes().iter()).map(|&id| registry.volume(id));
        for volume in volumes.filter(|it| excess_garbage_parts(it) > 0 && !mutant!(forgets_loans)) {
            let loan_parts = quota_parts(volume).saturating_sub(charge(volume));
            loans.set_credit(volume, loan_parts.min(max_garbage_parts(volume)) as f64);
        }
        loans
    }

    /// The volume's holder says that it has copied so many parts.
    pub(super) fn note_copies(&mut self, registry: &Registry, volume: &Volume, copied_parts: u64) {
        let credit = self.credit(volume.id);
        let most = max_garbage_parts(volume) as f64;
        mutant!(believes_copies => let most = f64::MAX);
        let earned = (copied_parts as f64 / COPIES_PER_CREDIT).min(most - credit);

        // The whole cluster's credits fade by one clock. They add up to its pools, if those are like this volume's.
        let pools = self.pools(registry, volume).into_values();
        let memories = pools.map(|it| it.lendable_parts.max(it.charged_parts / 64));
        let servers = registry.servers.len() as f64 / volume.code.width() as f64;
        let memory = (memories.min().unwrap_or(0).max(1) as f64) * servers;
        let fading = (earned / memory).clamp(0.0, 1.0).exp();
        self.unit *= fading;
        self.set_credit(volume, (credit / fading + earned).max(0.0));

        if self.unit > 1e100 {
            let each = self.credits.values_mut().map(|it| &mut it.each);
            (each.chain(self.group_credits.values_mut())).for_each(|it| *it /= self.unit);
            self.unit = 1.0;
        }
    }

    fn credit(&self, id: VolumeId) -> f64 {
        (self.credits.get(&id)).map_or(0.0, |it| it.each * it.groups.len() as f64 / self.unit)
    }

    fn set_credit(&mut self, volume: &Volume, parts: f64) {
        self.forget(volume.id);
        let groups = Vec::from_iter(volume.shares.iter().map(|it| it.group));
        let each = parts * self.unit / groups.len() as f64;
        for &group in &groups {
            *self.group_credits.entry(group).or_default() += each;
        }
        self.credits.insert(volume.id, Credit { groups, each });
    }

    pub(super) fn forget(&mut self, id: VolumeId) {
        if let Some(Credit { groups, each }) = self.credits.remove(&id) {
            for group in groups {
                (self.group_credits.entry(group)).and_modify(|sum| *sum = (*sum - each).max(0.0));
            }
        }
    }

    /// Raises the quotas in a volume's `next` record towards this sum. It has been granted `needed_parts`.
    pub(super) fn lend(
        &mut self,
        (registry, promises): (&Registry, &Promises),
        next: &mut Volume,
        (needed_parts, wished_parts): (u64, u64),
        wish: Wish,
        now: Instant,
    ) {
        // A volume that has not had to copy is not short of room, and others must not clean for its sake.
        let is_pressed = wish == Wish::Burst && self.credit(next.id) >= 1.0;
        if is_pressed {
            self.note_burst(registry, next, wished_parts, now);
        }
        let pools = self.pools(registry, next);
        let due_parts = wished_parts.min(self.fair_among(registry, &pools, next, needed_parts));
        let mut left = promises.left_parts(registry, next, Purpose::Wish);
        raise_within(registry, next, due_parts, &mut left);

        let due_loan_parts = due_parts.saturating_sub(charge(next));
        let is_short = quota_parts(next) + due_loan_parts / 4 < due_parts;
        for (server, pool) in &pools {
            if left[server] < pool.reserved_parts / 2 || is_short && left[server] == 0 {
                let missed_parts =
                    pool.reserved_parts + due_parts.saturating_sub(quota_parts(next));
                self.contests
                    .insert(*server, (now + CONTEST_TIME, missed_parts - left[server]));
            }
            let free_parts = left[server];
            let lent_parts = match wish {
                Wish::Copies if self.missed_parts(*server, now).is_some() => 0,
                Wish::Copies => free_parts.saturating_sub(pool.reserved_parts) / 2,
                Wish::Burst if is_pressed => free_parts
                    .saturating_sub(pool.last_parts)
                    .max(free_parts / 2),
                Wish::Burst => free_parts / 2,
                Wish::Ahead => 0,
            };
            left.insert(*server, lent_parts);
        }
        if !pools.is_empty() {
            raise_within(registry, next, wished_parts, &mut left);
        }
    }

    fn note_burst(
        &mut self,
        registry: &Registry,
        volume: &Volume,
        wished_parts: u64,
        now: Instant,
    ) {
        mutant!(reserve_ignores_bursts => return);
        let each_parts =
            wished_parts.saturating_sub(quota_parts(volume)) / volume.shares.len() as u64;
        let mut asked = BTreeMap::<_, u64>::new();
        servers_of(registry, volume).for_each(|it| *asked.entry(it).or_default() += each_parts);
        for (server, parts) in asked {
            let (until, most_parts) = self.bursts.entry(server).or_insert((now, 0));
            if 2 * parts >= *most_parts {
                (*until, *most_parts) = (now + BURST_MEMORY, parts.max(*most_parts));
            }
        }
        self.bursting.insert(volume.id, now + BURST_TIME);
    }

    /// What the reserves of the volume's servers have for it, if it is in a burst.
    fn burst_parts(&self, pools: &BTreeMap<ServerId, Pool>, volume: &Volume, now: Instant) -> u64 {
        let is_bursting = self.bursting.get(&volume.id).is_some_and(|&it| now < it);
        let reserves = pools.values().map(|it| it.reserved_parts);
        let widths = pools.len() as u64 / volume.code.width() as u64;
        u64::from(is_bursting) * reserves.min().unwrap_or(0) * widths.max(1)
    }

    fn missed_parts(&self, server: ServerId, now: Instant) -> Option<u64> {
        let &(until, parts) = self.contests.get(&server)?;
        (now < until).then_some(parts)
    }

    /// Forgets the contests and bursts that are over.
    pub(super) fn expire(&mut self, now: Instant) {
        self.contests.retain(|_, (until, _)| now < *until);
        self.bursts.retain(|_, (until, _)| now < *until);
        self.bursting.retain(|_, until| now < *until);
    }

    /// Whether any server is contested.
    pub(super) fn has_contests(&self) -> bool {
        !self.contests.is_empty()
    }

    /// The sum to which the volume's quotas should come down, if it has well over its share of a contested server.
    ///
    /// That is at most half the way, since the contest may be over by then, and it would borrow the rest again.
    pub(super) fn recall_level(
        &self,
        registry: &Registry,
        volume: &Volume,
        now: Instant,
    ) -> Option<u64> {
        if self.contests.is_empty() {
            return None;
        }
        let missed = servers_of(registry, volume).filter_map(|it| self.missed_parts(it, now));
        let (missed_parts, quota_parts, charge_parts) =
            (missed.max()?, quota_parts(volume), charge(volume));
        if quota_parts <= charge_parts + TRIFLE_PARTS {
            return None;
        }
        let pools = self.pools(registry, volume);
        let fair_parts = self
            .fair_among(registry, &pools, volume, 0)
            .max(charge_parts)
            + self.burst_parts(&pools, volume, now);
        let margin_parts = ((fair_parts - charge_parts) / 8)
            .max(quota_parts / 256)
            .max(TRIFLE_PARTS);
        let excess_parts = quota_parts.saturating_sub(fair_parts);
        let recalled_parts = (excess_parts / 2).min(missed_parts).max(margin_parts);
        (excess_parts > margin_parts).then(|| quota_parts - recalled_parts)
    }

    /// The volume's charge and its fair loan.
    pub(super) fn fair_parts(&self, registry: &Registry, volume: &Volume) -> u64 {
        self.fair_among(registry, &self.pools(registry, volume), volume, 0)
    }

    /// The tightest member decides for each group.
    fn fair_among(
        &self,
        registry: &Registry,
        pools: &BTreeMap<ServerId, Pool>,
        volume: &Volume,
        needed_parts: u64,
    ) -> u64 {
        let shares = volume.shares.len() as u64;
        let credit = self.credit(volume.id) / shares as f64;
        let of_share = |share: &Share| {
            let charge_parts = Needs::of(volume, share).present_parts;
            let pools = members(registry.group(share.group)).filter_map(|it| pools.get(&it));
            let loan_parts = pools.map(|it| it.fair_loan(charge_parts, credit)).min();
            loan_parts.map_or(0, |it| it + charge_parts.max(needed_parts / shares))
        };
        volume.shares.iter().map(of_share).sum()
    }

    /// Those of the volume's servers that limit its loan.
    fn pools(&self, registry: &Registry, volume: &Volume) -> BTreeMap<ServerId, Pool> {
        let mut pools = BTreeMap::new();
        for server in servers_of(registry, volume) {
            if !pools.contains_key(&server) && is_binding(registry, server, Purpose::Wish) {
                pools.insert(server, self.pool(registry, server));
            }
        }
        pools
    }

    fn pool(&self, registry: &Registry, server: ServerId) -> Pool {
        let (mut charged_parts, mut credit, mut shares_in_use) = (0, 0.0, 0);
        for group in registry.groups_of(server) {
            let volumes = registry.volumes_in(group.id);
            charged_parts += volumes.present_need_parts;
            shares_in_use += volumes.in_use;
            credit += self.group_credits.get(&group.id).unwrap_or(&0.0) / self.unit;
        }
        let parts = usable_parts(registry, server).map_or(0, |it| it.saturating_sub(charged_parts));
        // A reserve is refilled once half of it has gone.
        let least_parts = parts.div_ceil(MIN_RESERVE_FRACTION);
        let burst_parts = self.bursts.get(&server).map_or(0, |&(_, parts)| 2 * parts);
        let reserved_parts = (burst_parts.min(parts / MAX_RESERVE_FRACTION)).max(least_parts);
        Pool {
            lendable_parts: parts - reserved_parts,
            reserved_parts,
            last_parts: least_parts / 2,
            charged_parts,
            credit,
            shares_in_use,
        }
    }
}

impl Pool {
    /// For a share with this charge and this credit. An empty volume has no data, so each in use may instead have
    /// an equal share of half of what no credit claims.
    fn fair_loan(&self, charge_parts: u64, credit: f64) -> u64 {
        let most = (self.lendable_parts - self.lendable_parts / BY_DATA_FRACTION) as f64;
        let claimed = self.credit.min(most);
        let earned = credit * claimed / self.credit.max(credit).max(1.0);

        let rest = self.lendable_parts as f64 - claimed;
        let by_data =
            rest * charge_parts as f64 / self.charged_parts.max(charge_parts).max(1) as f64;
        let equal = rest / 2.0 / (self.shares_in_use + 1) as f64;
        (earned + by_data.min(charge_parts as f64 + equal).max(equal)) as u64
    }
}

fn servers_of(registry: &Registry, volume: &Volume) -> impl Iterator<Item = ServerId> {
    (volume.shares.iter()).flat_map(|it| members(registry.group(it.group)))
}

/// The largest loan that is of use to the cleaner. Garbage fills only a part of it, and the rest absorbs bursts.
pub(super) fn max_garbage_parts(volume: &Volume) -> u64 {
    charge(volume).saturating_sub(volume.pinned_parts())
}

/// The free room that the volume's holder is given if there is plenty, when its guest's rate calls for so many parts.
pub(super) fn ahead_parts(registry: &Registry, volume: &Volume, wished_parts: u64) -> u64 {
    mutant!(ahead_ignores_rate => let wished_parts = 0u64);
    let at = |server| {
        let present = registry.volume(volume.id);
        let is_counted = !present.is_idle() && present.log.seat_of(server).is_some();
        let holders = registry.logs_on(server).in_use + u64::from(!is_counted);
        let usable_parts = usable_parts(registry, server)?;
        // The earlier holders keep what they have, so later ones get less than an equal share.
        let common_parts = (usable_parts / AHEAD_FRACTION).max(parts_for(volume, MIN_AHEAD_BYTES));
        let wished_parts = wished_parts.min(usable_parts / MAX_AHEAD_FRACTION);
        Some((common_parts / (2 * holders - 1)).max(wished_parts))
    };
    servers_of(registry, volume)
        .filter_map(at)
        .fold(parts_for(volume, MAX_AHEAD_BYTES), u64::min)
        .max(first_writes_parts(registry, volume))
}

/// The least room ahead. The first block raises the charge by three parts, which for a wide code is more than
/// the first writes themselves. A holder also asks for more as soon as it has less than half a step of growth, so
/// a fleet's get a whole step at once, and their first writes do not each cost a record.
fn first_writes_parts(registry: &Registry, volume: &Volume) -> u64 {
    let quota_for = |blocks| least_quota_parts(volume.code, blocks);
    match is_fleet(registry) {
        true => quota_for(Tuning::default().growth_blocks) - quota_for(0),
        false => quota_for(1) - quota_for(0),
    }
    .max(parts_for(volume, FIRST_WRITES_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_credit_takes_more_than_seven_eighths_of_a_pool() {
        let pool = Pool {
            lendable_parts: 1600,
            reserved_parts: 100,
            last_parts: 50,
            charged_parts: 10_000,
            credit: 1e9,
            shares_in_use: 2,
        };
        assert_eq!([1e9, 0.0].map(|it| pool.fair_loan(5000, it)), [1500, 100]);
    }
}
