//! One plan: which members must leave their groups, and which servers take their shards.
//!
//! A plan first ends the moves that are done, and undoes those that have failed. It then replaces the
//! members that must go, from the most urgent [`Cause`], and last makes the moves that only even out
//! fills and counts. Each move counts at once, so that the next one is chosen with it in view. But its record
//! waits for the members' [ballots](crate::ballots), and until then no plan touches that group again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_ledger::{is_reinstating, may_dismiss_former};
use stonework_map::{Code, Group, GroupId, Position, SLOT_BYTES, ServerId};

use super::capacity;
use super::joiners::{Copying, Joiners};
use super::placement::count_shards;
use crate::liveness::Liveness;
use crate::names;
use crate::quotas::{Quotas, usable_parts};
use crate::registry::{Intent, Registry, ServerEntry, members, sources};
use crate::settings::Settings;
use crate::space::{Permille, SpaceModel};
use crate::ties::placement_hash;
use crate::upkeep::Upkeep;

/// A liar could keep data moving by changing the size that it claims. So a server that has lost a shard
/// for its fill or after shrinking, or has failed to copy one, gets none for the sake of balance for this long.
const RELIEF_TIME: Duration = Duration::from_secs(3600);

/// Why a member is to leave, from the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Dead,
    /// The server has another key than the seat's.
    OldKey,
    /// It has failed to copy its shard.
    Stalled,
    Drain,
    /// Another member is in its failure domain.
    SharedDomain,
    /// Its disk has this fill, which is too high.
    Overfull(Permille),
    Rebalance,
}

/// What is remembered from one plan to the next.
pub(super) struct Memory {
    /// When too many servers were last down for any to be replaced.
    outage_at: Instant,
    joiners: Joiners,
    /// The joiner that each group has given up, with no former member to take the seat back.
    stalled: BTreeMap<GroupId, ServerId>,
    /// When each server last lost a shard for its fill, or after shrinking.
    relieved_at: BTreeMap<ServerId, Instant>,
    /// Why each server that should leave cannot.
    pub(super) blocked: BTreeMap<ServerId, String>,
}

impl Memory {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            outage_at: now,
            joiners: Joiners::default(),
            stalled: BTreeMap::new(),
            relieved_at: BTreeMap::new(),
            blocked: BTreeMap::new(),
        }
    }

    /// Servers come back one by one after an outage, so each gets its whole grace after that.
    pub(super) fn grace_left(
        &self,
        liveness: &Liveness,
        grace: Duration,
        server: ServerId,
    ) -> Duration {
        let since = liveness[server].absent_since().max(self.outage_at);
        grace.saturating_sub(liveness.now().saturating_duration_since(since))
    }
}

pub(super) struct Plan<'a> {
    pub(super) registry: &'a mut Registry,
    pub(super) liveness: &'a Liveness,
    pub(super) quotas: &'a mut Quotas,
    pub(super) upkeep: &'a mut Upkeep,
    pub(super) settings: &'a Settings,
    pub(super) space: &'a mut SpaceModel,
    pub(super) memory: &'a mut Memory,
}

/// The counts that one plan keeps up to date.
struct Loads {
    shards: BTreeMap<Code, BTreeMap<ServerId, usize>>,
    /// In how many groups each server is a joiner with parts to fetch. A move that only waits for a commit
    /// does not count, since that commit may wait for a move in another group.
    joining: BTreeMap<ServerId, usize>,
    /// The servers that may be given a shard.
    candidates: Vec<ServerId>,
    /// The lowest density that one more shard would give a candidate, if it is known since the last move.
    lowest_density: BTreeMap<Code, usize>,
}

impl Plan<'_> {
    pub(super) fn run(mut self) {
        let is_outage = too_many_down(self.registry, self.liveness, self.settings).is_some();
        if is_outage {
            self.memory.outage_at = self.liveness.now();
        }
        self.memory.blocked.clear();
        self.quotas.withhold_spare_space(false);

        self.review_frozen_groups();
        // Vouching looks at each volume of a group, so it is left until there is something to do.
        let vouched = self
            .registry
            .all_groups()
            .filter(|it| !self.registry.is_changing(it.id) && self.is_unsettled(it, is_outage))
            .filter(|it| self.liveness.vouches_for(self.registry, it));
        let mut groups = Vec::from_iter(vouched.map(|group| group.id));
        let mut copying = BTreeMap::new();
        for &id in &groups {
            if self.registry.has_old_address(self.registry.group(id)) {
                self.registry.update_addresses(id);
            } else {
                copying.extend(self.review_move(id).map(|joiner| (id, joiner)));
            }
        }
        let registry = &*self.registry;
        (self.memory.joiners)
            .keep_clocks(|id| copying.contains_key(id) || registry.is_changing(*id));
        self.remove_abandoned_servers();

        *self.space = capacity::measure(self.registry, self.liveness);
        let mut loads = self.loads();
        for id in Vec::from_iter(self.registry.changing_groups()) {
            self.count_move(&mut loads, id);
        }
        groups.retain(|&id| !self.registry.is_changing(id));
        for &id in &groups {
            if copying.get(&id).is_some_and(|&it| self.is_overdue(id, it))
                || self.has_dead_joiner(id)
            {
                self.give_up_joiner(&mut loads, id);
            }
        }
        groups.retain(|&id| !self.registry.is_changing(id));
        for &id in &groups {
            self.narrow_if_stuck(&loads, id, is_outage);
        }
        let leavers = groups.iter().flat_map(|&id| self.leavers(id, is_outage));
        for (cause, id, position) in BTreeSet::from_iter(leavers) {
            if !self.registry.is_changing(id) {
                self.replace_leaver(&mut loads, cause, id, position);
            }
        }

        // A server that has yet to report to this process would be passed over, and the moves then undone.
        if !self.liveness.expects_servers(self.registry) {
            for id in Vec::from_iter(self.registry.all_groups().map(|it| it.id)) {
                self.even_out(&mut loads, id);
            }
        }
    }

    /// Whether the group may need another record, and not only for the sake of balance.
    fn is_unsettled(&self, group: &Group, is_outage: bool) -> bool {
        group.former.is_some()
            || self.memory.stalled.contains_key(&group.id)
            || self.registry.has_old_address(group)
            || !self.leavers(group.id, is_outage).is_empty()
    }

    /// A [frozen](crate::registry) group cannot move. So an empty one ends, in place of a move that an admin asks for.
    fn review_frozen_groups(&mut self) {
        self.liveness.thaw_groups(self.registry);
        let registry = &*self.registry;
        let is_in_the_way = |&id: &GroupId| {
            let must_leave = |(_, seat): (_, &stonework_map::Seat)| {
                let entry = &registry.servers[&seat.endpoint.server];
                entry.intent != Intent::Keep || entry.key != seat.endpoint.key
            };
            registry.volumes_in(id).readers().next().is_none()
                && registry.group(id).sources().any(must_leave)
                && !self.liveness.expects_servers(registry)
        };
        for id in Vec::from_iter(registry.awaiting_thaw().filter(is_in_the_way)) {
            self.registry.retire_group(id);
        }
    }

    fn is_dead(&self, server: ServerId) -> bool {
        let has_run_out = || {
            self.memory
                .grace_left(self.liveness, self.settings.grace, server)
                .is_zero()
        };
        self.registry.servers[&server].intent == Intent::Abandon
            || !self.liveness.is_probably_up(server)
                && !self.liveness.is_mismatched(server)
                && has_run_out()
    }

    /// Ends the group's move if it is done. Returns the joiner if time counts against that: it lacks
    /// something, and has the sources for it.
    fn review_move(&mut self, id: GroupId) -> Option<ServerId> {
        let (registry, liveness) = (&*self.registry, self.liveness);
        let group = registry.group(id);
        let lags = |&server: &ServerId| {
            members(group).any(|it| it == server) && !liveness.is_whole(registry, server, group)
        };
        if !self.memory.stalled.get(&id).is_none_or(lags) {
            self.memory.stalled.remove(&id);
        }

        let joiner = joiner(group)?;
        let has_joined = registry.volumes_in(id).live.iter().all(|&volume| {
            let answered_at = self.upkeep.answered_at(registry.volume(volume));
            (liveness[joiner].share(volume, id))
                .is_some_and(|it| it.epoch == group.epoch && it.whole_at >= answered_at)
        });
        if !has_joined {
            let up = sources(group).filter(|&it| it != joiner && liveness[it].is_up());
            let can_copy = up.count() >= group.code.data() && !liveness.is_in_grace_period();
            return can_copy.then_some(joiner);
        }

        let has_succeeded = !is_reinstating(group);
        if self.try_dismiss_former(id) && has_succeeded {
            self.memory.joiners.note_success(id, joiner);
        }
        None
    }

    /// Whether n − f members are whole.
    fn can_spare_former(&mut self, id: GroupId) -> bool {
        let group = self.registry.group(id);
        self.registry.volumes_in(id).live.iter().all(|&volume| {
            let status = |server: ServerId| self.liveness[server].share(volume, id);
            let volume = self.registry.volume(volume);
            may_dismiss_former(group, volume, self.upkeep.answered_at(volume), status)
        })
    }

    /// Dismisses the former member if that is safe.
    fn try_dismiss_former(&mut self, id: GroupId) -> bool {
        let is_safe = self.can_spare_former(id);
        if is_safe {
            self.registry.dismiss_former(id);
        }
        is_safe
    }

    fn is_overdue(&mut self, id: GroupId, server: ServerId) -> bool {
        let registry = &*self.registry;
        let held_parts = |group: &Group| -> u64 {
            let volumes = registry.volumes_in(group.id).live.iter();
            (volumes.map(|&it| registry.volume(it)))
                .filter_map(|it| Some(it.held_parts(it.share(group.id)?)))
                .sum()
        };
        let joined = registry
            .shards_of(server)
            .filter(|it| joiner(it) == Some(server));
        let copying = Copying {
            joiner: server,
            shard_bytes: joined
                .map(held_parts)
                .sum::<u64>()
                .saturating_mul(SLOT_BYTES),
            rebuilt_parts: self.liveness[server].counters.rebuilt_parts,
            throttle: registry.meta.rebuild_bytes_per_second,
        };
        let patience = self.settings.grace.saturating_add(self.settings.stall);
        (self.memory.joiners).is_overdue(id, copying, patience, self.liveness.now())
    }

    fn has_dead_joiner(&self, id: GroupId) -> bool {
        joiner(self.registry.group(id)).is_some_and(|it| self.is_dead(it))
    }

    /// Gives the seat of a dead or overdue joiner back to the former member, from which the shard can move again.
    /// A former member goes instead only if it has no copy to lose: it was given up and is down, or was itself given
    /// up as a joiner, or is the joiner under an old key.
    fn give_up_joiner(&mut self, loads: &mut Loads, id: GroupId) {
        let group = self.registry.group(id).clone();
        let (Some(former), Some(joiner)) = (&group.former, joiner(&group)) else {
            return;
        };
        let (position, former) = (former.position, former.seat.endpoint.server);
        let is_removed = |server| self.registry.servers[&server].intent == Intent::Abandon;
        let is_off = !is_removed(joiner) && !self.liveness[joiner].is_up();
        let has_copy = former != joiner
            && !is_reinstating(&group)
            && (self.liveness.is_probably_up(former) || !self.may_lose_copy(former));
        if is_off && self.is_dead(joiner) && is_reinstating(&group) {
            self.try_dismiss_former(id);
            return;
        }
        let is_awaited = || awaits_maintenance(self.registry, self.liveness, &group, joiner);
        if is_off && (self.liveness.is_mismatched(joiner) || is_awaited()) {
            return self.memory.joiners.keep_clocks(|&it| it != id);
        }

        let is_serving = has_copy && !self.is_dead(former);
        let target = match is_serving {
            true => None,
            false => self
                .find_target(loads, Cause::Stalled, &group, joiner)
                .ok()
                .flatten(),
        };

        // An overdue joiner may only be slow. So its copy is not thrown away unless the shard has a better place,
        // or a more urgent move waits for this one.
        let is_of_use = match is_serving {
            true => self.has_better_place(loads, &group, former, joiner),
            false => target.is_some() || self.is_dead(joiner),
        };
        if !is_of_use && !self.holds_up_other_moves(&group, joiner) {
            let reason = format!(
                "{} is not getting its shard of group {id} copied, and no other server could take \
                 that; repair it, or add a server",
                self.registry.servers[&joiner].name
            );
            self.memory.blocked.entry(former).or_insert(reason);
        } else if !has_copy {
            if self.try_dismiss_former(id) {
                (self.memory.joiners).note_failure(id, joiner, self.liveness.now());
                self.memory.stalled.insert(id, joiner);
            }
        } else if group.abandoned.len() < Group::MAX_ABANDONED
            // A dead leaver may only be switched off. It takes no writes, so the others must do without both.
            && (self.liveness[former].is_up() || !is_serving && self.can_spare_former(id))
        {
            (self.memory.joiners).note_failure(id, joiner, self.liveness.now());
            self.make_move(loads, Cause::Stalled, &group, position, former);
        }
    }

    /// Whether the former member could keep the shard, or another server than the joiner could take it.
    fn has_better_place(
        &self,
        loads: &Loads,
        group: &Group,
        former: ServerId,
        joiner: ServerId,
    ) -> bool {
        let registry = &*self.registry;
        // The quotas of a group that is moving can outgrow its former member.
        let promised =
            (registry.groups_of(former)).map(|it| registry.volumes_in(it.id).quota_parts);
        let can_keep = (registry.servers[&former].intent == Intent::Keep || self.is_dead(joiner))
            && usable_parts(registry, former).is_none_or(|it| promised.sum::<u64>() <= it);
        let bytes = self.space.shard_bytes(group.id);
        let others = self.eligible(loads, group, joiner, loads.candidates.iter().copied());
        can_keep || (others.into_iter()).any(|it| it != former && self.space.has_room(it, bytes))
    }

    fn holds_up_other_moves(&self, group: &Group, joiner: ServerId) -> bool {
        let has_old_key = (group.sources())
            .any(|(_, it)| self.registry.servers[&it.endpoint.server].key != it.endpoint.key);
        has_old_key || members(group).any(|it| it != joiner && self.is_dead(it))
    }

    /// A code that no volume has must not keep a server in a cluster that has become too small for it.
    fn narrow_if_stuck(&mut self, loads: &Loads, id: GroupId, is_outage: bool) {
        let group = self.registry.group(id);
        let leavers = self.leavers(id, is_outage);
        let has_no_target = |&(_, _, position): &(Cause, GroupId, Position)| {
            let leaver = group.members[usize::from(position)].endpoint.server;
            (self.eligible(loads, group, leaver, loads.candidates.iter().copied())).is_empty()
        };
        if group.former.is_some()
            || leavers.is_empty()
            || !self.registry.can_narrow(group)
            || !leavers.iter().any(has_no_target)
        {
            return;
        }

        let mut seats = Vec::from_iter((0..).zip(&group.members));
        seats.sort_by_key(|&(position, seat)| {
            let is_leaving = leavers.iter().any(|it| it.2 == position);
            (is_leaving, !self.liveness[seat.endpoint.server].is_up())
        });
        let seats = seats.into_iter().map(|(_, seat)| seat.clone()).collect();
        tracing::info!(group = id.0, "narrowing a group whose code no volume has");
        self.registry.narrow_group(id, seats);
    }

    fn remove_abandoned_servers(&mut self) {
        let servers = self.registry.servers.iter();
        let gone = servers
            .filter(|&(&id, it)| it.intent == Intent::Abandon && !self.registry.is_named(id));
        for id in Vec::from_iter(gone.map(|(&id, _)| id)) {
            self.registry.remove_server(id);
        }
    }

    fn loads(&self) -> Loads {
        let codes = BTreeSet::from_iter(self.registry.all_groups().map(|group| group.code));
        let mut joining = BTreeMap::new();
        for group in self.registry.all_groups() {
            let is_copying = |&it: &ServerId| !self.liveness.is_whole(self.registry, it, group);
            if let Some(server) = joiner(group).filter(is_copying) {
                *joining.entry(server).or_default() += 1;
            }
        }
        let servers = self.registry.servers.keys().copied();
        Loads {
            shards: codes
                .into_iter()
                .map(|code| (code, count_shards(self.registry, code)))
                .collect(),
            joining,
            lowest_density: BTreeMap::new(),
            candidates: servers
                .filter(|&it| self.liveness.can_take_shard(self.registry, it))
                .collect(),
        }
    }

    fn leavers(&self, id: GroupId, is_outage: bool) -> Vec<(Cause, GroupId, Position)> {
        let group = self.registry.group(id);
        let crowded = self.registry.two_in_one_domain(members(group));
        let is_awaited = |server| awaits_maintenance(self.registry, self.liveness, group, server);
        let seats = (0..).zip(&group.members);
        let leavers = seats.filter_map(|(position, seat)| {
            let server = seat.endpoint.server;
            let entry = &self.registry.servers[&server];
            let cause = match entry.intent {
                Intent::Abandon => Cause::Dead,
                _ if !is_outage && self.is_dead(server) && !is_awaited(server) => Cause::Dead,
                _ if entry.key != seat.endpoint.key => Cause::OldKey,
                _ if self.memory.stalled.get(&id) == Some(&server) => Cause::Stalled,
                Intent::Drain => Cause::Drain,
                Intent::Keep if crowded.is_some_and(|[last, _]| last == server) => {
                    Cause::SharedDomain
                }
                Intent::Keep => return None,
            };
            Some((cause, id, position))
        });
        leavers.collect()
    }

    fn replace_leaver(&mut self, loads: &mut Loads, cause: Cause, id: GroupId, position: Position) {
        let group = self.registry.group(id).clone();
        let endpoint = &group.members[usize::from(position)].endpoint;
        let leaver = endpoint.server;
        let entry = &self.registry.servers[&leaver];
        let has_old_key = entry.key != endpoint.key;
        if group.former.is_some() && !self.is_expendable(&group, leaver) {
            // An old key must not wait, since the replacement may need its server. That stays a member, even if it is
            // revoked, so it keeps its parts. The receipts of its old seat count as long as the former member's.
            if has_old_key && group.abandoned.len() < Group::MAX_ABANDONED {
                stonework_mutant::mutant!(new_key_waits_for_move => return);
                self.make_move(loads, Cause::OldKey, &group, position, leaver);
            } else if entry.intent == Intent::Abandon && !entry.is_given_up {
                let reason = format!(
                    "its shard waits until group {id} has ended another replacement, since it may \
                     have the last copy of a write; wait for that, or give its data up with \
                     `stonework server remove {} --force`",
                    entry.name
                );
                self.memory.blocked.entry(leaver).or_insert(reason);
            } else if cause == Cause::Dead && !self.liveness.can_write(&group) {
                let reason = format!(
                    "too few members of group {id} are up to end another replacement; bring them \
                     back, or give up on them with `stonework server remove --force`"
                );
                self.memory.blocked.entry(leaver).or_insert(reason);
            }
            return;
        }

        let target = match cause {
            Cause::OldKey => Ok(None),
            _ => self.find_target(loads, cause, &group, leaver),
        };
        let target = target.unwrap_or_else(|reason| {
            self.memory.blocked.entry(leaver).or_insert(reason);
            None
        });
        // An old key must lose its seat even if its server cannot.
        if let Some(target) = target.or(has_old_key.then_some(leaver)) {
            self.make_move(loads, cause, &group, position, target);
        }
    }

    /// Whether the member may be replaced without staying as a place to fetch from. It would discard its
    /// parts if it came back, so the others must have enough.
    fn is_expendable(&self, group: &Group, member: ServerId) -> bool {
        let whole = members(group).filter(|&it| self.liveness.is_whole(self.registry, it, group));
        self.may_lose_copy(member)
            && !self.liveness.is_probably_up(member)
            && whole.count() >= group.code.data()
            && group.abandoned.len() < Group::MAX_ABANDONED
    }

    /// A server that is only revoked, by an admin or by a recovery, may return with a new key. It may then have the
    /// last column that an uncommitted write needs, which no report tells.
    fn may_lose_copy(&self, server: ServerId) -> bool {
        let entry = &self.registry.servers[&server];
        entry.is_given_up
            || entry.intent == Intent::Abandon && stonework_mutant::mutant!(revoked_is_given_up)
    }

    /// `None` if the move must only wait for others, or for space that is on its way.
    fn find_target(
        &mut self,
        loads: &Loads,
        cause: Cause,
        group: &Group,
        leaver: ServerId,
    ) -> Result<Option<ServerId>, String> {
        let (registry, liveness) = (&*self.registry, self.liveness);
        let lagging =
            members(group).filter(|&it| it != leaver && !liveness.is_whole(registry, it, group));
        let lagging = Vec::from_iter(lagging);
        if let Cause::Drain | Cause::SharedDomain = cause {
            let down = lagging.iter().filter(|&&it| !liveness.is_probably_up(it));
            let down = names::list(down.map(|it| registry.servers[it].name.as_str()));
            if !down.is_empty() {
                return Err(format!(
                    "group {} cannot spare it while {down} is down",
                    group.id
                ));
            }
            // A liar may never say that it is whole. The leaver stays until n − f members are.
            if lagging.len() > group.code.faults() {
                return Ok(None);
            }
        }

        let mut eligible = self.eligible(loads, group, leaver, loads.candidates.iter().copied());
        if eligible.is_empty() {
            return Err(format!(
                "no server that is up is in a failure domain that group {} lacks",
                group.id
            ));
        }

        // A server that has failed as a joiner is tried again only after all the others.
        let would_fit = |&it: &ServerId| self.space.has_room(it, self.space.shard_bytes(group.id));
        let failed_at = |it: &ServerId| self.memory.joiners.failed_at(*it);
        eligible.retain(would_fit);
        let earliest = eligible.iter().map(failed_at).min();
        eligible.retain(|it| Some(failed_at(it)) == earliest);
        if eligible.iter().any(|&it| self.has_room(group, it)) {
            // A joiner takes writes at once, so a group that has no quorum does not wait for its turn.
            let is_free = |it| self.is_free(loads, it) || !liveness.can_write(group);
            return Ok((eligible.into_iter()).find(|&it| self.has_room(group, it) && is_free(it)));
        }

        // The quotas may have more than their data needs.
        if let Some(&target) = eligible.first() {
            self.quotas.withhold_spare_space(true);
            // That f servers have no room may be a lie, and is no reason to purge anything.
            if self.quotas.reclaim(registry, &[target, leaver], None)
                || eligible.len() > group.code.faults()
                    && self.quotas.call_on_trash(registry, target)
            {
                return Ok(None);
            }
        }
        let hint = match registry.trash().is_empty() {
            true => "",
            false => "; a purge of the trash may make some",
        };
        Err(format!(
            "no server that could take its shard of group {} is up and has room{hint}",
            group.id
        ))
    }

    /// Those of the servers that may take the leaver's place, the best first.
    fn eligible(
        &self,
        loads: &Loads,
        group: &Group,
        leaver: ServerId,
        servers: impl Iterator<Item = ServerId>,
    ) -> Vec<ServerId> {
        let taken = self.registry.domains_without(group, leaver);
        // A server holds one column of a segment, so the former member can take only its own seat.
        let former = group
            .former
            .as_ref()
            .filter(|_| joiner(group) != Some(leaver));
        let is_eligible = |&it: &ServerId| {
            it != leaver
                && former.is_none_or(|former| former.seat.endpoint.server != it)
                && !taken.contains(&&self.registry.servers[&it].domain)
        };
        let mut eligible = Vec::from_iter(servers.filter(is_eligible));
        let bytes = self.space.shard_bytes(group.id);
        eligible.sort_by_cached_key(|&it| {
            (
                self.space.excess_with(it, bytes),
                self.density(loads, group, it, 1),
                placement_hash(group.id, it),
            )
        });
        eligible
    }

    fn density(&self, loads: &Loads, group: &Group, server: ServerId, added: usize) -> usize {
        self.space
            .shard_density(server, loads.shards[&group.code][&server] + added)
    }

    fn has_room(&self, group: &Group, server: ServerId) -> bool {
        self.space
            .has_room(server, self.space.shard_bytes(group.id))
            && self.quotas.promises.free_parts(self.registry, server)
                >= self.registry.volumes_in(group.id).quota_parts
    }

    fn is_free(&self, loads: &Loads, server: ServerId) -> bool {
        loads.joining.get(&server).copied().unwrap_or(0) < self.settings.moves_per_server
    }

    /// Moves the shard of the group's fullest or most loaded member, if another server is much less so.
    fn even_out(&mut self, loads: &mut Loads, id: GroupId) {
        let group = self.registry.groups[&id].clone();
        if group.former.is_some() || self.registry.is_changing(id) {
            return;
        }
        let bytes = self.space.shard_bytes(id);
        let mut seats = Vec::from_iter((0..).zip(members(&group)));
        seats.sort_by_key(|&(_, it)| {
            std::cmp::Reverse((self.space.overfill(it), self.density(loads, &group, it, 0)))
        });

        let densities = loads
            .candidates
            .iter()
            .map(|&it| self.density(loads, &group, it, 1));
        let known = loads.lowest_density.get(&group.code).copied();
        let lowest = known.or_else(|| densities.min()).unwrap_or(usize::MAX);
        loads.lowest_density.insert(group.code, lowest);
        for (position, leaver) in seats {
            let (fill, density) = (
                self.space.overfill(leaver),
                self.density(loads, &group, leaver, 0),
            );
            if fill.is_none() && density <= lowest {
                return;
            }
            let is_better = |&it: &ServerId| match fill {
                Some(fill) => bytes > 0 && self.space.can_relieve(it, bytes, fill),
                None => {
                    self.density(loads, &group, it, 1) < density
                        && self.space.excess_with(it, bytes) == 0
                }
            };
            let better = loads.candidates.iter().copied().filter(is_better);
            let better = better.filter(|&it| !self.registry.is_in_maintenance(it));
            let better = better.filter(|&it| !self.is_resting(it, id));
            let mut eligible = self.eligible(loads, &group, leaver, better).into_iter();
            if let Some(target) =
                eligible.find(|&it| self.is_free(loads, it) && self.has_room(&group, it))
                && self.may_even_out(&group, fill.map(|_| leaver))
                && self.has_heard_since_arrival(&group, target)
                && self.liveness.vouches_for(self.registry, &group)
            {
                let cause = fill.map_or(Cause::Rebalance, Cause::Overfull);
                return self.make_move(loads, cause, &group, position, target);
            }
        }
    }

    /// A move for balance alone waits until all members are whole. An overfull leaver may have had no room
    /// for some of its shard, and must not wait for the f that may lie.
    fn may_even_out(&self, group: &Group, overfull: Option<ServerId>) -> bool {
        let lagging = members(group).filter(|&it| {
            Some(it) != overfull && !self.liveness.is_whole(self.registry, it, group)
        });
        let lagging = Vec::from_iter(lagging);
        lagging.len() <= overfull.map_or(0, |_| group.code.faults())
            && lagging.iter().all(|&it| self.liveness[it].is_up())
    }

    fn is_resting(&self, server: ServerId, group: GroupId) -> bool {
        let (joiners, now) = (&self.memory.joiners, self.liveness.now());
        (self.memory.relieved_at.get(&server)).is_some_and(|&at| now - at < RELIEF_TIME)
            || (joiners.failed_at(server))
                .is_some_and(|at| now - at < RELIEF_TIME * joiners.backoff(group))
    }

    /// A new server often comes because another has just failed, which takes seconds to show. A move that
    /// could have waited would then have taken the only spare.
    fn has_heard_since_arrival(&self, group: &Group, target: ServerId) -> bool {
        let arrived_at = self.liveness[target].up_since;
        members(group).all(|it| self.liveness[it].has_spoken_since(arrived_at))
    }

    fn make_move(
        &mut self,
        loads: &mut Loads,
        cause: Cause,
        group: &Group,
        position: Position,
        target: ServerId,
    ) {
        let leaver = group.members[usize::from(position)].endpoint.server;
        let name = |server| &self.registry.servers[&server].name;
        tracing::info!(
            group = group.id.0,
            from = name(leaver),
            to = name(target),
            ?cause,
            "replacing a member"
        );

        let entry = &self.registry.servers[&leaver];
        let has_shrunk = entry.slots().is_some_and(|it| it < entry.peak_slots);
        if matches!(cause, Cause::Overfull(_)) || cause == Cause::Rebalance && has_shrunk {
            self.memory.relieved_at.insert(leaver, self.liveness.now());
        }
        self.registry.replace_member(group.id, position, target);
        self.count_move(loads, group.id);
    }

    /// Adds a move whose record has yet to be signed.
    fn count_move(&mut self, loads: &mut Loads, id: GroupId) {
        if let Some((leaver, target)) = self.registry.coming_move(id) {
            self.space.apply_move(id, leaver, target);
            loads.lowest_density.clear();
            *loads.joining.entry(target).or_default() += 1;
            let shards = loads
                .shards
                .entry(self.registry.group(id).code)
                .or_default();
            shards.entry(leaver).and_modify(|count| *count -= 1);
            shards.entry(target).and_modify(|count| *count += 1);
        }
    }
}

/// The member that has replaced the former one, while there is a former one.
pub(crate) fn joiner(group: &Group) -> Option<ServerId> {
    let position = usize::from(group.former.as_ref()?.position);
    Some(group.members[position].endpoint.server)
}

/// Whether the group waits for a member beyond its grace period. It does for one in maintenance, but not
/// while the admin's reckoning is upset by a further member that is down or has lost data.
pub(crate) fn awaits_maintenance(
    registry: &Registry,
    liveness: &Liveness,
    group: &Group,
    member: ServerId,
) -> bool {
    let lacks_data = |it: ServerId| {
        liveness[it].disk_changed_at.is_some() && !liveness.is_whole(registry, it, group)
    };
    let absent = || members(group).filter(|&it| !liveness.is_probably_up(it) || lacks_data(it));
    registry.is_in_maintenance(member)
        && absent().all(|it| registry.is_in_maintenance(it))
        && absent().count() <= group.code.faults()
}

/// How many members are down and how many may be, if that is too many for any to be replaced. Those in
/// maintenance are no sign of an outage, and must not keep a dead one from being replaced.
pub(super) fn too_many_down(
    registry: &Registry,
    liveness: &Liveness,
    settings: &Settings,
) -> Option<(usize, usize)> {
    let is_down = |&(&id, entry): &(&ServerId, &ServerEntry)| {
        entry.intent != Intent::Abandon
            && entry.maintenance_until.is_none()
            && !liveness.is_probably_up(id)
            && registry.shards_of(id).next().is_some()
    };
    let down = registry.servers.iter().filter(is_down).count();
    let limit = settings
        .max_down
        .unwrap_or((registry.servers.len() / 20).max(2));
    (down > limit).then_some((down, limit))
}
