//! Where a volume's next log goes, how large it is, and who takes the seats that a commit gives up.
//!
//! No entry is ever copied to a new member, so a log goes on the t best servers of the moment. A host
//! sends fewer packets if all its volumes have their logs on the same servers. A cluster of exactly t
//! servers has no choice, and must go on while f are down, so a server that is down is the last choice
//! and no obstacle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_ledger::Standing;
use stonework_ledger::next::{self, LogPlan};
use stonework_map::{Log, LogSeat, LostMembers, Position, PublicKey, ServerId, Volume};
use stonework_mutant::mutant;

use crate::liveness::Liveness;
use crate::quotas::{self, Quotas};
use crate::registry::{Intent, Registry, log_members, members};
use crate::small_disks::{is_undersized, is_undersized_for_logs};
use crate::ties::placement_hash;

/// A log's quota is at most this fraction of its volume, but no volume is too small for a mebibyte.
const VOLUME_FRACTION: u64 = 16;
const SMALL_VOLUME_QUOTA_BYTES: u64 = 1 << 20;

/// A log is larger if that gives each of its writers room for two small entries. It would otherwise be full
/// of writes in flight, and be closed again and again.
const WRITER_QUOTA_BYTES: u64 = 8 << 10;

/// A server's first logs leave room for this many.
const MIN_SHARES: u64 = 4;

/// No log grows into this fraction of a server's room.
const KEPT_FRACTION: u64 = 4;

/// How many of a host's other volumes are looked at for the servers that it uses.
const MAX_NEIGHBOURS: usize = 16;

/// How many servers that neither the volume nor its host uses are tried before all are.
const STRANGERS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct LogPlacer<'a> {
    pub(crate) registry: &'a Registry,
    pub(crate) liveness: &'a Liveness,
    pub(crate) quotas: &'a Quotas,
}

impl LogPlacer<'_> {
    /// A log that no writer will have, and that so takes no space. It only stores proposals.
    pub(crate) fn idle_plan(&self, volume: &Volume) -> LogPlan {
        self.plan_on(&self.choose(volume, false), 0)
    }

    /// A log for a writer, or `None` if its servers lack the room.
    pub(crate) fn plan(&self, volume: &Volume) -> Option<LogPlan> {
        let servers = self.choose(volume, true);
        let quota_bytes = self.quota_on(volume, &servers);
        let is_fixed = self.registry.overrides.log_quota_bytes.is_some();
        (quota_bytes >= min_quota_bytes(volume) || is_fixed)
            .then(|| self.plan_on(&servers, quota_bytes))
    }

    /// The log that a commit leaves to its writer. No commit waits for room: the old log's is there.
    pub(crate) fn successor(&self, volume: &Volume) -> LogPlan {
        self.plan(volume).unwrap_or_else(|| {
            let servers = Vec::from_iter(log_members(volume));
            self.plan_on(
                &servers,
                volume.log.quota_bytes.min(min_quota_bytes(volume)),
            )
        })
    }

    fn plan_on(&self, servers: &[ServerId], quota_bytes: u64) -> LogPlan {
        LogPlan {
            members: servers.iter().map(|&it| self.seat(it)).collect(),
            quota_bytes,
            keys: (servers.iter().map(|it| self.registry.servers.get(it)))
                .map(|entry| entry.map_or(PublicKey([0; 32]), |it| it.key))
                .collect(),
        }
    }

    fn seat(&self, server: ServerId) -> LogSeat {
        let (entry, unknown) = (self.registry.servers.get(&server), Standing::default());
        (entry.map_or(&unknown, |it| &it.standing)).seat(server, self.registry.meta.term)
    }

    fn choose(&self, volume: &Volume, needs_room: bool) -> Vec<ServerId> {
        self.choose_beside(volume, u64::from(needs_room) * min_quota_bytes(volume), &[])
    }

    /// What speaks against the server as a member that needs so much room, the gravest first.
    fn drawbacks(&self, volume: &Volume, server: ServerId, room_bytes: u64) -> [bool; 5] {
        let (intent, liveness) = (self.registry.servers[&server].intent, self.liveness);
        [
            intent == Intent::Abandon,
            !liveness.is_probably_up(server),
            room_bytes > 0 && self.room_on(volume, server) < room_bytes,
            intent != Intent::Keep,
            liveness.is_slow_for(server, volume),
        ]
    }

    /// Whether nothing speaks against these joiners, and the log then has no two members in one failure domain.
    fn are_fit(
        &self,
        volume: &Volume,
        room_bytes: u64,
        stayers: &[ServerId],
        joiners: &[ServerId],
    ) -> bool {
        let all = stayers.iter().chain(joiners).copied();
        joiners
            .iter()
            .all(|&it| !self.drawbacks(volume, it, room_bytes).contains(&true))
            && !joiners
                .iter()
                .any(self.surplus_of_changed_disks(volume, stayers))
            && self.registry.two_in_one_domain(all).is_none()
    }

    /// Is shown joiners in turn, and tells those whose [changed disks](crate::changed_disks) would be more than f in the
    /// log. The servers of a log need not share a group, and their true disks would never speak for these seats.
    fn surplus_of_changed_disks(
        &self,
        volume: &Volume,
        stayers: &[ServerId],
    ) -> impl FnMut(&ServerId) -> bool {
        let servers = &self.registry.servers;
        let is_marked = |id: &ServerId| servers.get(id).is_some_and(|it| it.has_changed_disk);
        let mut count = stayers.iter().filter(|it| is_marked(it)).count();
        let faults = volume.code.faults();
        move |server| {
            count += usize::from(is_marked(server));
            is_marked(server) && count > faults && !mutant!(logs_take_changed_disks)
        }
    }

    /// The best servers for the seats that `stayers` leave free.
    fn choose_beside(
        &self,
        volume: &Volume,
        room_bytes: u64,
        stayers: &[ServerId],
    ) -> Vec<ServerId> {
        let Self {
            registry, liveness, ..
        } = *self;
        if !registry.overrides.log_servers.is_empty() {
            return self.choose_as_told(volume, stayers);
        }
        let mut nearness = BTreeMap::<ServerId, usize>::new();
        // A volume counts for its first host alone. A shared one would otherwise draw the logs of all its
        // hosts to the same servers.
        let host_of = |it: &Volume| registry.attached(it.id).next().map(|(_, it)| &it.node);
        let host = host_of(volume);
        let neighbours = (host.and_then(|it| registry.attachments_of(it).ok()))
            .into_iter()
            .flatten()
            .map(|id| registry.volume(registry.attachments[id].volume))
            .filter(|it| host_of(it) == host);
        for other in neighbours.filter(|it| !it.is_idle()).take(MAX_NEIGHBOURS) {
            log_members(other).for_each(|server| *nearness.entry(server).or_default() += 1);
        }
        let stores = BTreeSet::from_iter(
            volume
                .shares
                .iter()
                .flat_map(|it| members(registry.group(it.group))),
        );

        let drawbacks = |server| self.drawbacks(volume, server, room_bytes);
        let width = volume.code.log().width() - stayers.len();
        let best_of = |mut servers: Vec<ServerId>| {
            servers.retain(|it| {
                !stayers.contains(it)
                    && (registry.servers.get(it)).is_some_and(|it| it.address.is_some())
            });
            servers.sort_by_cached_key(|&server| {
                (
                    drawbacks(server),
                    Reverse((nearness.get(&server).copied(), stores.contains(&server))),
                    registry.logs_on(server).volumes.len(),
                    placement_hash(volume.id, server),
                )
            });
            let mut is_surplus = self.surplus_of_changed_disks(volume, stayers);
            let surplus = Vec::from_iter(servers.extract_if(.., |it| is_surplus(it)));
            servers.extend(surplus);

            // A group has at least t members, so there are enough servers, even if an admin has since said
            // that two of them share a failure domain.
            let taken = stayers.iter().filter_map(|it| registry.servers.get(it));
            let mut domains = BTreeSet::from_iter(taken.map(|it| &it.domain));
            let (spread, rest): (Vec<_>, Vec<_>) =
                (servers.into_iter()).partition(|it| domains.insert(&registry.servers[it].domain));
            Vec::from_iter(spread.into_iter().chain(rest).take(width))
        };

        // Ranking a whole fleet for each log of a dead rack would take the manager seconds. So it tries the
        // familiar servers, then a few strangers beside them, and only then all.
        let familiar = BTreeSet::from_iter(nearness.keys().chain(&stores).copied());
        let first =
            placement_hash(volume.id, ServerId::default()) as usize % registry.servers.len();
        let is_ideal = |chosen: &Vec<ServerId>| {
            chosen.len() == width && self.are_fit(volume, room_bytes, stayers, chosen)
        };
        let with_strangers = |count| {
            let all = registry.servers.keys().copied();
            let in_turn = all.clone().skip(first).chain(all.take(first));
            let strangers =
                in_turn.filter(|&it| !familiar.contains(&it) && liveness.is_probably_up(it));
            best_of(
                familiar
                    .iter()
                    .copied()
                    .chain(strangers.take(count))
                    .collect(),
            )
        };
        let ideal = [0, STRANGERS]
            .into_iter()
            .map(with_strangers)
            .find(is_ideal);
        ideal.unwrap_or_else(|| best_of(registry.servers.keys().copied().collect()))
    }

    fn choose_as_told(&self, volume: &Volume, stayers: &[ServerId]) -> Vec<ServerId> {
        let mut servers = Vec::from_iter(self.registry.servers.keys().copied());
        servers.retain(|it| !stayers.contains(it));
        servers.sort_by_cached_key(|&it| {
            let rank = self.registry.overrides.log_rank(it);
            (
                rank,
                !self.liveness.is_probably_up(it),
                placement_hash(volume.revision, it),
            )
        });
        servers.truncate(volume.code.log().width() - stayers.len());
        servers
    }

    /// What the server could give to the volume's next log, which replaces any that it has there.
    fn room_on(&self, volume: &Volume, server: ServerId) -> u64 {
        let own_bytes = volume
            .log
            .seat_of(server)
            .map_or(0, |_| volume.log.quota_bytes);
        self.quotas.promises.free_log_bytes(self.registry, server) + own_bytes
    }

    /// A log gets less than its equal share, and a part of what is left, so that further volumes can be
    /// opened before this one has to shrink. Its holder may refuse to, so the last of a server's room is
    /// only for logs of the least size.
    fn quota_on(&self, volume: &Volume, servers: &[ServerId]) -> u64 {
        if let Some(quota_bytes) = self.registry.overrides.log_quota_bytes {
            return quota_bytes;
        }
        let at = |&server: &ServerId| {
            let room_bytes = self.room_on(volume, server);
            if room_bytes < min_quota_bytes(volume) && is_undersized_for_logs(self.registry, server)
            {
                return min_quota_bytes(volume);
            }
            let kept_bytes = quotas::usable_log_bytes(self.registry, server) / KEPT_FRACTION;
            let modest_bytes = (self.equal_share(server) / 3 * 2)
                .min(room_bytes / 4 + volume.log.quota_bytes)
                .min(room_bytes.saturating_sub(kept_bytes));
            modest_bytes.max(min_quota_bytes(volume)).min(room_bytes)
        };
        let writers = self.registry.count_writers(volume.id) as u64;
        let wanted_bytes = (volume.size_bytes / VOLUME_FRACTION)
            .max(writers * WRITER_QUOTA_BYTES * volume.unit_blocks())
            .clamp(SMALL_VOLUME_QUOTA_BYTES, Log::MAX_QUOTA_BYTES);
        servers.iter().map(at).fold(wanted_bytes, u64::min)
    }

    fn equal_share(&self, server: ServerId) -> u64 {
        let logs = self.registry.logs_on(server).volumes.len() as u64;
        quotas::usable_log_bytes(self.registry, server) / logs.max(MIN_SHARES)
    }

    fn registered_members(&self, volume: &Volume) -> impl Iterator<Item = ServerId> {
        log_members(volume).filter(|it| self.registry.servers.contains_key(it))
    }

    /// Whether the log has more than its equal share of a member that is short of room.
    pub(crate) fn is_too_large(&self, volume: &Volume) -> bool {
        self.registered_members(volume).any(|server| {
            let usable_bytes = quotas::usable_log_bytes(self.registry, server);
            volume.log.quota_bytes > self.equal_share(server).max(min_quota_bytes(volume))
                && self.registry.logs_on(server).quota_bytes > usable_bytes / 2
        })
    }

    /// Whether a new log on the same servers would be several times as large.
    pub(crate) fn is_too_small(&self, volume: &Volume) -> bool {
        let is_small = |server| volume.log.quota_bytes < self.equal_share(server) / 4;
        volume.user.is_some()
            && volume.log.quota_bytes < volume.size_bytes / VOLUME_FRACTION / 4
            && self.registered_members(volume).all(is_small)
            && volume.log.quota_bytes
                < self.quota_on(volume, &Vec::from_iter(self.registered_members(volume))) / 4
    }

    /// Whether a member has lost its disk. In a shared log with room a restart is as bad, since the announcements were
    /// only in memory.
    pub(crate) fn has_stale_seat(&self, volume: &Volume) -> bool {
        let has_announcements = volume.is_shared() && volume.log.quota_bytes > 0;
        volume.log.members.iter().any(|&seat| {
            self.registry.servers.get(&seat.server).is_some_and(|it| {
                it.standing.has_forgotten(seat)
                    || (has_announcements || mutant!(restarts_retire_logs) && !volume.is_idle())
                        && it.standing.has_restarted_since(seat)
            })
        })
    }

    /// Whether a member says that it does not speak for the log, as one does that has found an entry damaged.
    pub(crate) fn has_mute_member(&self, volume: &Volume) -> bool {
        let mut members = (0..).zip(log_members(volume));
        !volume.is_idle() && members.any(|(position, it)| self.is_mute(volume, position, it))
    }

    fn is_mute(&self, volume: &Volume, position: Position, server: ServerId) -> bool {
        (self.liveness.get(server)).is_some_and(|it| {
            it.is_mute_in(volume, position) && (it.has_its_records || mutant!(mute_before_pages))
        })
    }

    /// The members that the holder should give up with one commit, if that leaves a whole log.
    ///
    /// The log has no spare member during that commit. So slow members go only while all the others speak.
    pub(crate) fn leavers(&self, volume: &Volume, patience: Duration) -> Option<Vec<ServerId>> {
        let is_lost = |&(position, seat): &(Position, &LogSeat)| {
            self.is_unfit(seat.server, patience)
                || self.registry.servers[&seat.server]
                    .standing
                    .has_forgotten(*seat)
                || self.is_mute(volume, position, seat.server)
        };
        let lost = (0..).zip(&volume.log.members).filter(is_lost);
        let mut leavers = Vec::from_iter(lost.map(|(_, seat)| seat.server));
        let slow = log_members(volume).filter(|&it| self.liveness.is_slow_for(it, volume));
        if leavers.is_empty() && self.speakers(volume) == volume.log.members.len() {
            leavers.extend(slow.take(volume.code.faults()));
        }
        let is_possible = leavers.len() <= volume.code.faults()
            && volume.log.lost_members.count() == 0
            && self.joiners(volume, &leavers).is_some();
        is_possible.then_some(leavers)
    }

    /// The seats that take the places of these members, if there is a fit server for each. A member that has only lost
    /// its disk is one.
    pub(crate) fn joiners(
        &self,
        volume: &Volume,
        leavers: &[ServerId],
    ) -> Option<Vec<(Position, LogSeat)>> {
        if leavers.is_empty() {
            return None;
        }
        let stayers = Vec::from_iter(log_members(volume).filter(|it| !leavers.contains(it)));
        let room_bytes = match self.registry.overrides.log_quota_bytes {
            Some(_) => 0,
            None => volume.log.quota_bytes,
        };
        let joiners = self.choose_beside(volume, room_bytes, &stayers);
        let positions = (0..)
            .zip(log_members(volume))
            .filter(|it| leavers.contains(&it.1));
        (joiners.len() == leavers.len() && self.are_fit(volume, room_bytes, &stayers, &joiners))
            .then(|| {
                positions
                    .zip(joiners)
                    .map(|((position, _), it)| (position, self.seat(it)))
                    .collect()
            })
    }

    /// The flaps of the least steady of the volume's servers that have come back since this moment.
    pub(crate) fn flaps(&self, volume: &Volume, since: Option<Instant>) -> u32 {
        let stores = volume
            .shares
            .iter()
            .flat_map(|it| members(self.registry.group(it.group)));
        let servers = stores.chain(self.registered_members(volume));
        servers
            .filter(|&it| self.liveness[it].returned_at() >= since)
            .map(|it| self.liveness[it].flaps(self.liveness.now()))
            .max()
            .unwrap_or(0)
    }

    /// Whether a member is to leave, or has been down for this long, and another server can take its place.
    pub(crate) fn has_replaceable_member(&self, volume: &Volume, patience: Duration) -> bool {
        let is_unfit = |&server: &ServerId| self.is_unfit(server, patience);
        let unfit = log_members(volume).filter(is_unfit).count();
        unfit > 0
            && self.can_be_left(volume)
            && self
                .choose(volume, !volume.is_idle())
                .into_iter()
                .filter(is_unfit)
                .count()
                < unfit
    }

    /// Whether two members are in one failure domain, and a new log would be on running servers that are not.
    pub(crate) fn can_be_spread(&self, volume: &Volume) -> bool {
        let registry = self.registry;
        if registry.two_in_one_domain(log_members(volume)).is_none() {
            return false;
        }
        let chosen = self.choose(volume, !volume.is_idle());
        chosen.iter().all(|&it| self.liveness[it].is_up())
            && registry.two_in_one_domain(chosen.into_iter()).is_none()
            && (volume.is_idle() || self.plan(volume).is_some())
    }

    /// Whether a commit with a new log would go through now. A holder stops reading while it tries, so it
    /// must not be told to unless that is so.
    pub(crate) fn can_be_replaced(&self, volume: &Volume) -> bool {
        let is_ready = |&server: &ServerId| {
            self.liveness.get(server).is_some_and(|it| it.is_up())
                && (self.liveness[server].is_admitted() || !volume.is_idle())
        };
        let code = volume.code.log();
        self.can_be_left(volume)
            && (volume.is_idle() || self.can_commit(volume))
            && self
                .choose(volume, !volume.is_idle())
                .into_iter()
                .filter(is_ready)
                .count()
                >= code.quorum()
    }

    /// The part of that which is quick to tell: whether enough of the volume's present servers are up.
    pub(crate) fn can_be_left(&self, volume: &Volume) -> bool {
        let is_up = |&server: &ServerId| self.liveness.get(server).is_some_and(|it| it.is_up());
        log_members(volume).filter(is_up).count() >= self.proposal_quorum(volume)
            && (volume.is_idle() || self.can_store(volume))
    }

    /// [`Volume::proposal_quorum`], unless an admin has given up so many members that it could never be reached.
    pub(crate) fn proposal_quorum(&self, volume: &Volume) -> usize {
        let members = self.registered_members(volume);
        let given_up = members.filter(|it| self.registry.servers[it].is_given_up);
        let code = volume.code.log();
        let is_beyond_reach = code.width() - given_up.count() < code.survivors();
        match is_beyond_reach && self.may_trust_consent(volume, code.witnesses()) {
            true => code.witnesses(),
            false => volume.proposal_quorum(),
        }
    }

    /// A snapshot of the manager's disk may have a consent that has ended since. That end has left a trace, which
    /// each server's first report shows. So a consent counts only once as many members have reported as it leaves
    /// to make a quorum.
    fn may_trust_consent(&self, volume: &Volume, quorum: usize) -> bool {
        let members = log_members(volume).filter_map(|it| self.liveness.get(it));
        members.filter(|it| it.has_reported()).count() >= quorum
            || stonework_mutant::mutant!(consent_needs_no_report)
    }

    /// Whether enough servers are up for a close.
    pub(crate) fn can_be_closed(&self, volume: &Volume) -> bool {
        self.speakers(volume) >= volume.closing_quorum() && self.can_store(volume)
    }

    /// The record that changes which members a close does without, or has that close begin again, if one is due.
    ///
    /// A closer decides long before it commits, and what it has given up may be on a server that has come back
    /// since. It has used its generation's marks by then, so the steward gets the volume in a new one.
    pub(crate) fn without_lost_members(&self, volume: &Volume) -> Option<Volume> {
        let changed = self.change_of_lost_members(volume);
        let has_decided =
            volume.log.is_fenced && volume.user.is_some() && volume.log.lost_members.count() > 0;
        if !has_decided || changed.is_none() && !self.liveness.has_return_in_generation(volume) {
            return changed;
        }
        let next = changed.unwrap_or_else(|| next::copy(volume));
        Some(next::restart_close(next, self.registry.meta.manager))
    }

    /// Without some members, one liar could hide an acknowledged write. So it takes an admin's consent for each of
    /// them. That a member seems to have forgotten the log is no proof of a fault, since its disk may come back.
    /// If the admin calls it off and a quorum is back, the record names none again.
    fn change_of_lost_members(&self, volume: &Volume) -> Option<Volume> {
        let lost = (0..).zip(&volume.log.members).filter(|&(position, seat)| {
            self.registry
                .servers
                .get(&seat.server)
                .is_some_and(|entry| {
                    entry.is_given_up
                        && (volume.log.lost_members.contains(position)
                            || !self.liveness.is_probably_up(seat.server)
                            || entry.standing.has_forgotten(*seat))
                })
        });
        let lost = LostMembers::from_iter(lost.map(|(position, _)| position));

        // Beyond 2f, writes may be lost though nobody lies, and that takes consent for the volume itself.
        let code = volume.code.log();
        let counts = code.faults() + 1..=2 * code.faults();
        let given_up = Some(lost).filter(|_| counts.contains(&lost.count()));
        let has_quorum = || self.liveness.has_log_quorum(self.registry, volume);
        let salvaged = (self.registry.volumes[&volume.id].salvaged_log)
            .filter(|&(log, _)| log == volume.log.id && !has_quorum());
        let consented = salvaged.map(|(_, lost)| lost.salvaged()).or(given_up);
        match consented.filter(|it| self.may_trust_consent(volume, it.quorum(code))) {
            Some(lost) => next::give_up_members(volume, lost),
            None => next::give_up_members(volume, LostMembers::default()).filter(|_| has_quorum()),
        }
    }

    /// Whether the server is to leave, or has been down for this long.
    fn is_unfit(&self, server: ServerId, patience: Duration) -> bool {
        self.registry.servers.get(&server).is_none_or(|entry| {
            entry.intent != Intent::Keep
                || !self.liveness.is_probably_up(server)
                    && self.liveness[server].down_since + patience <= self.liveness.now()
        })
    }

    /// How many members are up and speak for the log.
    pub(crate) fn speakers(&self, volume: &Volume) -> usize {
        self.liveness.speakers(self.registry, volume)
    }

    /// A full server that its groups write past keeps the rest of its disk for closers.
    fn can_commit(&self, volume: &Volume) -> bool {
        let has_room = |&it: &ServerId| {
            self.liveness[it].is_up()
                && !(is_undersized(self.registry, it)
                    && self.quotas.promises.free_parts(self.registry, it) == 0)
        };
        let mut groups = volume.shares.iter().map(|it| self.registry.group(it.group));
        volume.is_shared()
            || groups.all(|group| members(group).filter(has_room).count() >= group.code.quorum())
    }

    fn can_store(&self, volume: &Volume) -> bool {
        let mut groups = volume.shares.iter().map(|it| self.registry.group(it.group));
        groups.all(|group| self.liveness.can_write(group))
    }
}

/// The least quota with which a holder can work. An entry takes about a third of its size at each member,
/// so this holds one of a whole unit, and the notice of its pack.
fn min_quota_bytes(volume: &Volume) -> u64 {
    u64::from(volume.block_bytes).max(32 << 10)
}
