//! What the manager wants of volumes that nobody has asked about: when a log is repaired or retired, and when the
//! steward closes one.
//!
//! Nothing rebuilds an entry, or a segment that no commit has. So after any trouble the holder is told to commit. That
//! commit gives up the seats of up to f members while the guest goes on, and leaves the whole log only if that is too
//! few. A server that keeps restarting must not keep a holder committing, so these demands come at doubling intervals,
//! unless an admin is waiting. Only [a few](crate::retirements) are outstanding at a time.
//!
//! The steward closes the logs that no holder will: a shared one, that of a detached volume,
//! and that of a holder
//! which is silent, or deaf to a demand. Time counts against a holder only from the demand, while a close
//! could succeed, while the manager answers its commits in time, and [more slowly](crate::delays) under load.
//! A correct holder loses only time by it, since it opens the volume again.
//!
//! A close that is interrupted begins again from nothing, and on slow disks it can outlast any fixed limit.
//! So the steward's limits count from its last progress, and all closers' limits double with each of its
//! attempts that stalls. A holder's word on its own progress counts for nothing, since it may lie.
//!
//! A review of a whole fleet at once would hold up every petition, and so would the commits that it can call
//! for. So a tick reviews only some of the volumes, in turn, and as many of those that are *awaited*: somebody
//! may be waiting for them. The time between two reviews never counts against a holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::{AttachmentId, Role};
use stonework_map::{Barrier, Epoch, Generation, GroupId, Mode, PinId, ServerId, Volume, VolumeId};
use stonework_mutant::mutant;

use crate::delays::HoldersClock;
use crate::exposures::Exposures;
use crate::liveness::Liveness;
use crate::logs::LogPlacer;
use crate::quotas::{self, Quotas};
use crate::registry::{Intent, Registry};
use crate::retirements::{Candidate, MAX_WINDOW, Retirements, Urgency};
use crate::rota::Rota;
use crate::settings::Settings;
use crate::steward::StewardCommand;
use crate::watchers::Watchers;

/// How long a log's member may be down before the log moves, if there is a holder and if there is none.
const MEMBER_PATIENCE: Duration = Duration::from_secs(2);
const IDLE_MEMBER_PATIENCE: Duration = Duration::from_secs(30);

/// The pause between two demands doubles each time that one server is the cause again.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// How long a node that is out of touch gets to meet a demand, and any node to open a fenced volume.
const SILENT_PATIENCE: Duration = Duration::from_secs(10);

/// How long a holder that is in touch gets while others wait: readers for its commit, or volumes for space.
const URGENT_PATIENCE: Duration = Duration::from_secs(30);

/// How long a snapshot waits for a holder's commit, if the holder is in touch and if it is not.
const PIN_PATIENCE: Duration = Duration::from_secs(10);
const ABSENT_PIN_PATIENCE: Duration = Duration::from_millis(250);

/// A holder that the steward has deposed must leave the volume to it, until it has made no progress for this long.
const STEWARDS_TURN: Duration = Duration::from_secs(30);

/// The steward's work begins again, behind that on other volumes, if it has made no progress for this long.
const LONGEST_STALL: Duration = Duration::from_secs(120);

/// How often the closers' limits double. A close that can never end must still give up its place.
const MAX_DOUBLINGS: u32 = 5;

/// A shared log is closed once it has had entries for this long, since no holder commits them.
const MAX_SHARED_LOG_AGE: Duration = Duration::from_secs(30);

/// The steward closes so many logs at once, which bounds its memory.
const MAX_CLOSES: usize = 32;

/// Sharers pause during a close, and closes share the steward's thread. So a shared log that still works waits while
/// so many closes are younger than this. Older ones wait for slow disks, and must not hold the others up.
const MAX_YOUNG_CLOSES: usize = 4;
const YOUNG_CLOSE_AGE: Duration = Duration::from_millis(250);

/// It flattens a volume only while it has less other work than this, so that closes never wait for that.
const MAX_FLATTENINGS: usize = 4;

/// A flattening that has come no further, for lack of room or of servers, is tried again after this long.
const FLATTENING_PAUSE: Duration = Duration::from_secs(5);

/// While the manager is behind, a tick reviews so many times fewer volumes. A fleet's reviews could otherwise take as long
/// as the time between two ticks, and fill every turn.
const FEWER_REVIEWS_WHEN_BEHIND: usize = 4;

/// A look for litter is half of a review's cost. So if the volumes are reviewed in turn, only one review in so many has it.
const REVIEWS_PER_LOOK_FOR_LITTER: u64 = 4;

/// What the manager demands of a volume, and why.
struct Need {
    reason: Reason,
    remedy: Remedy,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// The log's size or age, the volume's quotas, or the groups from which the volume inherits.
    Housekeeping,
    /// One of the volume's servers has been away, is slow, or is to leave.
    Trouble,
    MuteMember,
}

enum Remedy {
    /// A commit that keeps the log, and gives up the seats of these members.
    Repair(Vec<ServerId>),
    NewLog,
}

/// What a holder may still owe after it has got a new log.
#[derive(Clone, Copy)]
enum Debt {
    /// A commit that names this barrier.
    Barrier(Barrier),
    /// A commit that names a later epoch of the group than this.
    Epoch(GroupId, Epoch),
}

impl Debt {
    fn first(registry: &Registry, volume: &Volume) -> Option<Self> {
        let epochs = (volume.shares.iter()).map(|it| Self::Epoch(it.group, it.epoch));
        let barrier = registry.awaited_barrier(volume.id).map(Self::Barrier);
        let mut debts = barrier.into_iter().chain(epochs);
        debts.find(|it| it.is_owed(registry, volume))
    }

    fn is_owed(self, registry: &Registry, volume: &Volume) -> bool {
        !self.is_paid_by(volume)
            && match self {
                Self::Barrier(barrier) => registry.awaited_barrier(volume.id) == Some(barrier),
                Self::Epoch(group, epoch) => epoch < registry.group(group).epoch,
            }
    }

    fn is_paid_by(self, volume: &Volume) -> bool {
        match self {
            Self::Barrier(_) => false,
            Self::Epoch(group, epoch) => volume.share(group).is_none_or(|it| it.epoch > epoch),
        }
    }
}

/// What is remembered of a volume that is not idle, or has lately had a demand.
#[derive(Default)]
struct Watch {
    clock: HoldersClock,
    /// Since when its holder has been found out of touch.
    silent_since: Option<Instant>,
    /// Since when a commit has been due, and could have been made.
    owing_since: Option<Instant>,
    /// One debt, and since when. A liar may renew its log in a loop, and never pay it.
    debt: Option<(Debt, Instant)>,
    /// The oldest pin that is due, and since when. A liar may commit in a loop, and never name it.
    owed_pin: Option<(PinId, Instant)>,
    /// Its closer needs more room than any but the steward gets.
    needs_steward: bool,
    /// How often the steward's work has stalled and been given up since the last commit.
    stalls: u32,
    /// Since when a member has said that the holder stores more than its quota.
    littered_since: Option<Instant>,
    reviews: u64,
    /// When trouble last led to a demand.
    demanded_at: Option<Instant>,
    /// How many of its logs in a row have soon had a mute member.
    mute_logs: u32,
    /// When its shared log was first seen to have entries.
    written_at: Option<Instant>,
    /// How far its flattening had come when the steward was last sent, and when that was.
    flattened: Option<(Option<u64>, Instant)>,
}

impl Watch {
    /// By what the closers' limits are multiplied.
    fn stretch(&self) -> u32 {
        1 << self.stalls.min(MAX_DOUBLINGS)
    }

    /// The holder's time starts anew, should it get the volume back from a steward that is stuck.
    fn note_stall(&mut self) {
        self.stalls = self.stalls.saturating_add(1);
        self.restart_deadlines();
    }

    fn put_off_deadlines(&mut self, by: Duration) {
        let debts = (self.debt.iter_mut().map(|it| &mut it.1))
            .chain(self.owed_pin.iter_mut().map(|it| &mut it.1));
        let starts = self.silent_since.iter_mut().chain(&mut self.owing_since);
        starts.chain(debts).for_each(|since| *since += by);
    }

    fn restart_deadlines(&mut self) {
        (self.owing_since, self.debt, self.owed_pin) = (None, None, None);
    }
}

struct Settling {
    /// The generation that the steward's follows.
    after: Generation,
    began_at: Instant,
    progressed_at: Instant,
    stretch: u32,
    has_committed: bool,
    /// Whether the holder has failed to do what the steward now does.
    is_for_holder: bool,
}

impl Settling {
    fn has_stalled(&self, limit: Duration, now: Instant) -> bool {
        now >= self.progressed_at + self.stretch * limit
    }
}

pub(crate) struct Upkeep {
    holder_grace: Duration,
    watches: BTreeMap<VolumeId, Watch>,
    settling: BTreeMap<VolumeId, Settling>,
    /// The shared logs that wait until the steward is less busy.
    put_off_closes: BTreeSet<VolumeId>,
    retirements: Retirements,
    exposures: Exposures,
    /// The volumes that should not wait for the next review of all.
    due: BTreeSet<VolumeId>,
    is_review_due: bool,
    reviews_per_tick: usize,
    all_rota: Rota,
    awaited: BTreeSet<VolumeId>,
    awaited_rota: Rota,
    /// The volumes that have sharers' logs. Their guests wait for the steward after any trouble, so they have a rota of
    /// their own.
    shared: BTreeSet<VolumeId>,
    shared_rota: Rota,
    /// The volume whose close began last.
    last_settled: VolumeId,
    /// The epochs that each volume named when it was last looked at, and the first revision seen with them.
    answered_at: BTreeMap<VolumeId, (Vec<Epoch>, u64)>,
    /// The same for the groups from which each clone inherits, with the first revision that was signed later.
    inherited_at: BTreeMap<VolumeId, (Vec<Epoch>, u64)>,
}

impl Upkeep {
    pub(crate) fn new(settings: &Settings, registry: &Registry) -> Self {
        let is_shared = |&id: &VolumeId| has_sharers_log(registry.volume(id));
        Self {
            holder_grace: settings.holder_grace,
            watches: BTreeMap::new(),
            settling: BTreeMap::new(),
            put_off_closes: BTreeSet::new(),
            retirements: Retirements::default(),
            exposures: Exposures::default(),
            due: BTreeSet::new(),
            is_review_due: false,
            reviews_per_tick: settings.reviews_per_tick,
            all_rota: Rota::default(),
            awaited_rota: Rota::default(),
            awaited: BTreeSet::new(),
            shared: (registry.kept_volumes().iter().copied())
                .filter(is_shared)
                .collect(),
            shared_rota: Rota::default(),
            last_settled: VolumeId::default(),
            answered_at: BTreeMap::new(),
            inherited_at: BTreeMap::new(),
        }
    }

    /// Has the next few volumes reviewed in this turn, and those that are awaited.
    pub(crate) fn review_more(&mut self, registry: &Registry, liveness: &Liveness) {
        let fewer = self.reviews_per_tick.div_ceil(FEWER_REVIEWS_WHEN_BEHIND);
        let count = match liveness.backlog.is_behind() && !mutant!(reviews_fill_turns) {
            true => fewer,
            false => self.reviews_per_tick,
        };
        (self.retirements).tick(liveness.now(), registry.servers.len());
        self.awaited.extend(self.exposures.take_due(liveness.now()));
        let next = (self.all_rota).next(registry.kept_volumes(), count);
        self.due.extend(next);
        for (&server, entry) in registry.servers.iter() {
            if !liveness.is_probably_up(server) || entry.intent != Intent::Keep {
                self.attend_to(registry.logs_on(server).volumes.iter().copied());
            }
        }
        let awaited = (self.awaited_rota).next(&self.awaited, count);
        self.due.extend(awaited);
        if !mutant!(sharers_wait_their_turn) {
            self.due.extend(self.shared_rota.next(&self.shared, fewer));
        }
        self.review_soon();
    }

    /// Counts these volumes as awaited until their next review.
    pub(crate) fn attend_to(&mut self, volumes: impl IntoIterator<Item = VolumeId>) {
        mutant!(reviews_only_in_turn => return);
        self.awaited.extend(volumes);
    }

    /// Has every volume reviewed in this turn, or if they are many, a few that are awaited.
    pub(crate) fn review_soon(&mut self) {
        self.is_review_due = true;
    }

    /// Has this volume reviewed in this turn.
    pub(crate) fn review_now(&mut self, volume: VolumeId) {
        self.due.insert(volume);
    }

    /// An admin waits for these volumes, if they are exposed.
    pub(crate) fn hurry_exposures(&mut self, volumes: impl IntoIterator<Item = VolumeId>) {
        let waiting = volumes.into_iter().filter(|&it| self.exposures.hurry(it));
        self.awaited.extend(waiting);
    }

    pub(crate) fn hurry_all_exposures(&mut self) {
        self.hurry_exposures(Vec::from_iter(self.exposures.waiting()));
    }

    pub(crate) fn handle_end_of_exposure(&mut self, volume: VolumeId) {
        self.exposures.forget(volume);
    }

    /// The holder has made the commit that was demanded.
    pub(crate) fn handle_repair(&mut self, volume: VolumeId, now: Instant) {
        self.retirements.handle_met(volume, now);
        self.watch(volume).owing_since = None;
    }

    pub(crate) fn note_word_from_holder(&mut self, volume: VolumeId) {
        self.watch(volume).silent_since = None;
    }

    /// The holder's commit has waited for the manager in vain, behind nothing of its own.
    pub(crate) fn excuse_holder(&mut self, volume: VolumeId) {
        mutant!(load_deposes_holders => return);
        self.watch(volume).restart_deadlines();
    }

    /// The volume's closer cannot finish, so the steward is to take its place at once.
    pub(crate) fn call_steward(&mut self, volume: VolumeId) {
        self.watch(volume).needs_steward = true;
        self.due.insert(volume);
    }

    pub(crate) fn handle_record(&mut self, old: &Volume, new: &Volume, now: Instant) {
        if old.log.id != new.log.id {
            self.retirements.handle_met(new.id, now);
        }
        match has_sharers_log(new) {
            true => self.shared.insert(new.id),
            false => self.shared.remove(&new.id),
        };
        if new.is_deleted {
            self.retirements.forget(new.id);
            self.answered_at.remove(&new.id);
            self.inherited_at.remove(&new.id);
            self.watches.remove(&new.id);
        }
        if old.log.id != new.log.id
            && let Some(watch) = self.watches.get_mut(&new.id)
        {
            watch.owing_since = None;
            watch.debt.take_if(|it| it.0.is_paid_by(new));
            watch.written_at = None;
            watch.needs_steward = false;
        }
        if old.view.commit != new.view.commit {
            self.watches.entry(new.id).and_modify(|it| it.stalls = 0);
            if let Some(settling) = self.settling.get_mut(&new.id) {
                settling.has_committed = true;
            }
        }
        if new.user.is_none() {
            self.due.insert(new.id);
        } else if new.log.is_fenced || new.is_overcounted() {
            self.attend_to([new.id]);
        }
    }

    /// The revision of a record from which on the volume has named its groups' epochs as it does now.
    pub(crate) fn answered_at(&mut self, volume: &Volume) -> u64 {
        let epochs = Vec::from_iter(volume.shares.iter().map(|it| it.epoch));
        let seen = self.answered_at.entry(volume.id).or_default();
        if seen.0 != epochs {
            *seen = (epochs, volume.revision);
        }
        seen.1
    }

    /// The revision from which on a clone's records have come with today's epochs of the groups from which it
    /// inherits. A move there calls for no record of the clone, so this has its log retired to get one.
    pub(crate) fn inherited_at(&mut self, registry: &Registry, volume: &Volume) -> u64 {
        let catalogs = volume.ancestors().iter().flat_map(|it| &it.catalogs);
        let epochs = Vec::from_iter(catalogs.map(|(group, _)| registry.group(*group).epoch));
        let seen = self.inherited_at.entry(volume.id).or_default();
        if seen.0 != epochs {
            *seen = (epochs, volume.revision + 1);
            self.due.insert(volume.id);
        }
        seen.1
    }

    /// The steward has got on with the work that began after this generation.
    pub(crate) fn handle_progress(&mut self, volume: VolumeId, after: Generation, now: Instant) {
        if let Some(settling) = self
            .settling
            .get_mut(&volume)
            .filter(|it| it.after == after)
        {
            settling.progressed_at = now;
        }
    }

    /// The steward has ended the work that began after this generation.
    pub(crate) fn handle_settled(&mut self, volume: VolumeId, after: Generation, now: Instant) {
        if self.is_settling(volume, after) {
            self.end_settling(volume, now);
            // Others may be waiting for its place.
            self.is_review_due |= self.settling.len() + 1 == MAX_CLOSES;
        }
    }

    fn is_steward_busy(&self, now: Instant) -> bool {
        let young = (self.settling.values()).filter(|it| now < it.began_at + YOUNG_CLOSE_AGE);
        young.count() >= MAX_YOUNG_CLOSES && !mutant!(closes_all_at_once)
    }

    /// Only a stall earns the closers more time. A liar can interrupt a steward that has not stalled.
    fn end_settling(&mut self, id: VolumeId, now: Instant) {
        (self.due).extend(self.put_off_closes.iter().take(MAX_YOUNG_CLOSES));
        if (self.settling.remove(&id))
            .is_some_and(|it| !it.has_committed && it.has_stalled(STEWARDS_TURN, now))
        {
            self.watch(id).note_stall();
        }
    }

    /// Whether the steward has been told to open the volume after this generation.
    pub(crate) fn is_settling(&self, volume: VolumeId, after: Generation) -> bool {
        self.settling
            .get(&volume)
            .is_some_and(|it| it.after == after)
    }

    /// The volumes that the steward is working on.
    pub(crate) fn settling(&self) -> impl Iterator<Item = VolumeId> {
        self.settling.keys().copied()
    }

    /// A deaf holder that opened the volume again at once could put its commit off for ever.
    pub(crate) fn is_reserved_for_steward(&self, volume: &Volume, now: Instant) -> bool {
        let settling = self.settling.get(&volume.id).filter(|_| !volume.is_idle());
        settling.is_some_and(|it| it.is_for_holder && !it.has_stalled(STEWARDS_TURN, now))
    }

    pub(crate) fn review(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        watchers: &Watchers,
        quotas: &Quotas,
        commands: &mut Vec<StewardCommand>,
    ) {
        let mut due = std::mem::take(&mut self.due);
        if std::mem::take(&mut self.is_review_due) {
            self.awaited.extend(quotas.pressed());
            // This follows each close, so it looks at little more than the steward could take on.
            let count = self.reviews_per_tick.min(2 * MAX_CLOSES);
            due.extend(self.awaited_rota.next(&self.awaited, count));
            due.extend(self.settling());
            if registry.kept_volumes().len() <= self.reviews_per_tick {
                due.extend(registry.kept_volumes());
            }
        }

        // The volumes take turns at the steward, or a few that are closed in a loop would have it for ever.
        let (earlier, later): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|&id| id <= self.last_settled);
        for id in later.into_iter().chain(earlier) {
            let entry = &registry.volumes[&id];
            let is_gone = entry.record.is_deleted || entry.needs_deletion();
            self.put_off_closes.remove(&id);
            if is_gone && self.settling.remove(&id).is_some() {
                commands.push(StewardCommand::StopSettling(id));
            }
            match entry.is_exposed() {
                true => self.exposures.note(id, liveness.now()),
                false => self.exposures.forget(id),
            }
            if !is_gone && (is_awaited(registry, id) || self.exposures.is_due(id)) {
                self.attend_to([id]);
            } else {
                self.awaited.remove(&id);
            }
            if entry.salvaged_log.is_some()
                && liveness.has_log_quorum(registry, &entry.record)
                && !mutant!(consent_sleeps)
            {
                registry.forget_salvage(id);
            }
            if !may_be_kept_up(registry, id) {
                continue;
            }
            if !registry.volumes[&id].wanted_groups.is_empty() {
                registry.want_record(id);
            }
            #[cfg(mutants)]
            crate::exposures::believe_hearsay(registry, liveness, id);
            let placer = LogPlacer {
                registry,
                liveness,
                quotas,
            };
            self.review_closer(placer, watchers, id, commands);
            if placer.without_lost_members(registry.volume(id)).is_some() {
                registry.want_record(id);
            } else if self.retirements.is_waiting(id) {
                (self.retirements).enqueue(id, candidate(placer, watchers, id));
            } else if !has_demand(registry, id) {
                // A recovery may have replaced the log of which something was demanded.
                self.retirements.forget(id);
                match self.need(placer, id) {
                    // Sharers go on until the steward begins, and its closes have limits of their own.
                    Some(need) if registry.volume(id).log.sharing.is_some() => {
                        if need.reason != Reason::Housekeeping
                            && self.is_steward_busy(liveness.now())
                        {
                            self.put_off_closes.insert(id);
                            continue;
                        }
                        self.demand(registry, id, need, liveness.now());
                        let placer = LogPlacer {
                            registry,
                            liveness,
                            quotas,
                        };
                        self.review_closer(placer, watchers, id, commands);
                    }
                    Some(_) => (self.retirements).enqueue(id, candidate(placer, watchers, id)),
                    None => {}
                }
            }
        }
        self.make_demands(registry, liveness, watchers, quotas);
    }

    /// Makes the demands whose turn it is, if they are still called for.
    fn make_demands(
        &mut self,
        registry: &mut Registry,
        liveness: &Liveness,
        watchers: &Watchers,
        quotas: &Quotas,
    ) {
        for _ in 0..MAX_WINDOW {
            let (Some(id), now) = (self.retirements.next(), liveness.now()) else {
                return;
            };
            let placer = LogPlacer {
                registry,
                liveness,
                quotas,
            };
            let is_ready = may_be_kept_up(registry, id)
                && placer.without_lost_members(registry.volume(id)).is_none();
            let Some(need) = is_ready.then(|| self.need(placer, id)).flatten() else {
                self.retirements.forget(id);
                continue;
            };
            if (self.retirements).demand(id, candidate(placer, watchers, id), now) {
                self.demand(registry, id, need, now);
            }
        }
    }

    fn demand(&mut self, registry: &mut Registry, id: VolumeId, need: Need, now: Instant) {
        if need.reason != Reason::Housekeeping {
            let watch = self.watch(id);
            watch.demanded_at = Some(now);
            watch.mute_logs =
                (watch.mute_logs).saturating_add((need.reason == Reason::MuteMember).into());
        }
        match need.remedy {
            Remedy::Repair(leavers) => registry.want_repair(id, leavers),
            Remedy::NewLog => registry.want_new_log(id),
        }
    }

    fn watch(&mut self, volume: VolumeId) -> &mut Watch {
        self.watches.entry(volume).or_default()
    }

    fn need(&mut self, placer: LogPlacer, id: VolumeId) -> Option<Need> {
        let (volume, now) = (placer.registry.volume(id), placer.liveness.now());
        if has_demand(placer.registry, id)
            || volume.log.is_fenced
            || placer.liveness.expects_servers(placer.registry)
        {
            return None;
        }
        if placer
            .quotas
            .is_shrinking(placer.registry, placer.liveness, volume)
            || placer.is_too_large(volume)
            || self.is_old_shared_log(placer, volume)
            || (self.inherited_at.get(&id)).is_some_and(|it| it.1 > volume.revision)
        {
            let (reason, remedy) = (Reason::Housekeeping, Remedy::NewLog);
            return (placer.can_be_replaced(volume)).then_some(Need { reason, remedy });
        }

        // The search for a remedy is costly, and in an outage none could be applied.
        if !placer.can_be_left(volume) {
            return None;
        }
        let need = self.trouble(placer, volume)?;
        let watch = self.watch(id);
        let age = watch.demanded_at.map_or(Duration::MAX, |at| now - at);
        if age > 2 * LONGEST_PAUSE {
            watch.mute_logs = 0;
        }
        let doublings = match need.reason {
            Reason::MuteMember => watch.mute_logs,
            _ => placer.flaps(volume, watch.demanded_at).saturating_sub(1),
        };
        let pause = (FIRST_PAUSE * (1 << doublings.min(16))).min(LONGEST_PAUSE);
        let is_due = age >= pause || placer.liveness.is_checked_since(watch.demanded_at);
        (is_due && placer.can_be_replaced(volume)).then_some(need)
    }

    /// What the volume's servers call for. Only a host's commit can repair a log.
    fn trouble(&self, placer: LogPlacer, volume: &Volume) -> Option<Need> {
        let registry = placer.registry;
        let patience = match volume.is_idle() {
            true => IDLE_MEMBER_PATIENCE,
            false => MEMBER_PATIENCE,
        };
        let is_held = volume.user.is_some() && !volume.is_used_by(&registry.meta.manager);
        let leavers = is_held.then(|| placer.leavers(volume, patience)).flatten();
        let is_slow = |&it: &ServerId| placer.liveness.is_slow_for(it, volume);

        let is_misplaced = placer.can_be_spread(volume) || placer.is_too_small(volume);
        let lacks_member = placer.has_stale_seat(volume)
            || placer.has_replaceable_member(volume, patience)
            || leavers.iter().flatten().any(is_slow);
        let has_mute_member = placer.has_mute_member(volume);
        let is_exposed =
            registry.volumes[&volume.id].is_exposed() && self.exposures.is_due(volume.id);

        let reason = match is_misplaced || lacks_member || is_exposed {
            true => Reason::Trouble,
            false => has_mute_member.then_some(Reason::MuteMember)?,
        };
        let remedy = match leavers {
            _ if is_misplaced || !is_held => Remedy::NewLog,
            // No record can be made yet, and the log would have no spare member meanwhile.
            _ if registry.unchecked().contains(&volume.id) => return None,
            Some(leavers) if !mutant!(leavers_retire_logs) => Remedy::Repair(leavers),
            _ if lacks_member || has_mute_member => Remedy::NewLog,
            _ => Remedy::Repair(Vec::new()),
        };
        Some(Need { reason, remedy })
    }

    /// One member's word will do, since a dead writer may have reached only one. So a liar can cause a close,
    /// but no more often than a busy sharer does.
    fn is_old_shared_log(&mut self, placer: LogPlacer, volume: &Volume) -> bool {
        let has_entries = |seat: &stonework_map::LogSeat| {
            let heard = placer.liveness.get(seat.server);
            let status = heard.and_then(|it| it.volume(volume.id));
            status.is_some_and(|it| it.log == Some(volume.log.id) && it.log_bytes > 0)
        };
        let (log, now) = (&volume.log, placer.liveness.now());
        volume.is_shared()
            && log.quota_bytes > 0
            && log.members.iter().any(has_entries)
            && now - *self.watch(volume.id).written_at.get_or_insert(now) >= MAX_SHARED_LOG_AGE
    }

    fn review_closer(
        &mut self,
        placer: LogPlacer,
        watchers: &Watchers,
        id: VolumeId,
        commands: &mut Vec<StewardCommand>,
    ) {
        let (registry, now) = (placer.registry, placer.liveness.now());
        let volume = registry.volume(id);
        let steward = registry.meta.manager;
        if let Some(settling) = self.settling.get(&id) {
            let is_stewards = volume.generation == settling.after || volume.is_used_by(&steward);
            if is_stewards && !settling.has_stalled(LONGEST_STALL, now) {
                return;
            }
            self.end_settling(id, now);
            commands.push(StewardCommand::StopSettling(id));
        }
        let should_flatten = self.should_flatten(volume, now);
        if volume.is_idle()
            && !should_flatten
            && !registry.is_cleaning_wanted(id)
            && !volume.is_overcounted()
        {
            return;
        }

        let is_sole = registry.mode(id) == Mode::Sole;
        let entry = &registry.volumes[&id];
        let is_outdated = entry.is_retiring()
            || should_flatten
            || registry.has_old_epoch(volume)
            || volume.is_overcounted()
            || entry.demanded_pins().next().is_some() && volume.log.quota_bytes > 0;
        // An exclusive writer reads the log that readers have left, until it can close that itself.
        if volume.is_shared() && (!is_sole || registry.holder(id).is_some()) && !is_outdated {
            return;
        }

        // A sharer learns from the steward's close what has become of its writes.
        let is_abandoned = volume.is_idle()
            || volume.is_used_by(&steward)
            || registry.holder(id).is_none()
            || volume.user.is_none() && volume.log.sharing.is_some()
            || !is_sole;
        let is_due = is_abandoned || self.has_holder_failed(placer, watchers, id);
        if !is_due || !placer.can_be_closed(volume) || self.settling.len() >= MAX_CLOSES {
            return;
        }
        if !is_abandoned && volume.user.is_some() {
            tracing::warn!(
                volume = registry.volumes[&id].name,
                "the steward deposes a holder that is silent, or does not commit"
            );
        }
        if should_flatten {
            self.watch(id).flattened = Some((volume.ancestry.flattened_blocks, now));
        }
        self.begin_settling(registry, id, !is_abandoned, now, commands);
    }

    /// Sends the steward unless it is at work, without the patience that a holder is owed.
    pub(crate) fn send_steward(
        &mut self,
        registry: &Registry,
        id: VolumeId,
        now: Instant,
        commands: &mut Vec<StewardCommand>,
    ) {
        let volume = registry.volume(id);
        let is_at_work = |it: &Settling| {
            it.after == volume.generation || volume.is_used_by(&registry.meta.manager)
        };
        if !self.settling.get(&id).is_some_and(is_at_work) {
            self.begin_settling(registry, id, false, now, commands);
        }
    }

    fn begin_settling(
        &mut self,
        registry: &Registry,
        id: VolumeId,
        is_for_holder: bool,
        now: Instant,
        commands: &mut Vec<StewardCommand>,
    ) {
        let settling = Settling {
            after: registry.volume(id).generation,
            began_at: now,
            progressed_at: now,
            stretch: self.watches.get(&id).map_or(1, Watch::stretch),
            has_committed: false,
            is_for_holder,
        };
        self.settling.insert(id, settling);
        self.last_settled = id;
        let credentials = registry.with_keys(registry.credentials(id));
        commands.push(StewardCommand::Settle(credentials));
    }

    fn should_flatten(&self, volume: &Volume, now: Instant) -> bool {
        let is_stuck = || {
            let last = self.watches.get(&volume.id).and_then(|it| it.flattened);
            last.is_some_and(|(blocks, at)| {
                blocks == volume.ancestry.flattened_blocks && now < at + FLATTENING_PAUSE
            })
        };
        volume.is_flattening() && self.settling.len() < MAX_FLATTENINGS && !is_stuck()
    }

    fn has_holder_failed(&mut self, placer: LogPlacer, watchers: &Watchers, id: VolumeId) -> bool {
        let (registry, now) = (placer.registry, placer.liveness.now());
        let entry = &registry.volumes[&id];
        let volume: &Volume = &entry.record;
        let is_in_touch = registry.holder(id).is_some_and(|node| {
            let mut own = registry.attached(id).filter(|(_, it)| it.node == node);
            // An earlier manager may have heard it served. A program opens its volumes only when it wants to.
            let may_have_served = |it: AttachmentId| {
                it.0 <= registry.meta.first_number && registry.nodes[node].role == Role::Gateway
            };
            // A closer does not serve the volume yet.
            let has_ceased = !volume.log.is_fenced
                && own.any(|(it, _)| {
                    watchers.has_ceased_serving(node, it, now)
                        || may_have_served(it) && watchers.has_long_left_out(node, it, now)
                });
            watchers.is_up(node, now) && !has_ceased
        });
        // A manager that has just started or woken has not given the holder its chance.
        let is_excused = placer.liveness.is_in_grace_period() || !placer.can_be_closed(volume);
        let is_owing = owes_commit(registry, id);
        let are_in_turn = registry.kept_volumes().len() > self.reviews_per_tick;

        let grace = self.holder_grace;
        let watch = self.watch(id);
        watch.reviews += 1;
        let is_drawn =
            (id.0.wrapping_add(watch.reviews)).is_multiple_of(REVIEWS_PER_LOOK_FOR_LITTER);
        let is_littered = (!are_in_turn || is_drawn || watch.littered_since.is_some())
            && quotas::is_littered(registry, placer.liveness, volume);
        let excused = (watch.clock).take_excused(registry, placer.liveness, volume, is_in_touch);
        watch.put_off_deadlines(excused);
        let is_silent = !is_in_touch && !is_excused;
        watch.silent_since = is_silent.then(|| watch.silent_since.unwrap_or(now));
        watch.owing_since = (is_owing && !is_excused).then(|| watch.owing_since.unwrap_or(now));
        let unpaid = watch.debt.filter(|it| it.0.is_owed(registry, volume));
        let debt = unpaid.or_else(|| Some((Debt::first(registry, volume)?, now)));
        watch.debt = debt.filter(|_| !is_excused);

        watch.littered_since = is_littered.then(|| watch.littered_since.unwrap_or(now));
        // The member may be the liar, so a holder is deposed on its word only once in a long while.
        watch.needs_steward |= (watch.littered_since)
            .take_if(|since| now - *since > grace)
            .is_some();

        let pin = entry.demanded_pins().next().filter(|_| !is_excused);
        watch.owed_pin = pin.map(|id| watch.owed_pin.filter(|it| it.0 == id).unwrap_or((id, now)));
        let pin_patience = match is_in_touch && volume.user.is_some() {
            true => watch.stretch() * PIN_PATIENCE,
            false => ABSENT_PIN_PATIENCE,
        };
        let is_pin_overdue = (watch.owed_pin).is_some_and(|(_, since)| now - since > pin_patience);

        let silence = now - watch.silent_since.unwrap_or(now);
        let is_absent = silence >= SILENT_PATIENCE || volume.user.is_none();
        let patience = if is_absent {
            SILENT_PATIENCE.min(grace)
        } else if registry.awaited_barrier(id).is_some() || placer.quotas.is_pressed(id) {
            watch.stretch() * URGENT_PATIENCE.min(grace)
        } else {
            grace.saturating_mul(watch.stretch())
        };
        !is_excused
            && (watch.needs_steward
                || is_pin_overdue
                || silence > grace
                || watch.debt.is_some_and(|(_, since)| now - since > patience)
                || watch
                    .owing_since
                    .is_some_and(|since| now - since > patience))
    }
}

/// A recovering manager may lack a volume's attachments, so it only gives sharers their next log.
fn may_be_kept_up(registry: &Registry, id: VolumeId) -> bool {
    let entry = &registry.volumes[&id];
    let has_sharers = entry.record.log.sharing.is_some() && registry.writers(id).next().is_some();
    let is_gone = entry.record.is_deleted || entry.needs_deletion();
    (registry.is_current() || has_sharers)
        && !(is_gone || entry.needs_relearning || entry.needs_fence)
}

fn candidate(placer: LogPlacer, watchers: &Watchers, id: VolumeId) -> Candidate {
    let (volume, now) = (placer.registry.volume(id), placer.liveness.now());
    let speakers = match mutant!(demands_in_any_order) {
        true => 0,
        false => placer.speakers(volume),
    };
    Candidate {
        urgency: match volume.is_idle() {
            _ if placer.quotas.is_pressed(id) => Urgency::Pressed,
            true => Urgency::Idle(speakers),
            false => Urgency::Held(speakers),
        },
        host: volume.user.map(|it| it.key),
        is_in_touch: (placer.registry.holder(id)).is_some_and(|it| watchers.is_up(it, now)),
    }
}

fn has_sharers_log(volume: &Volume) -> bool {
    volume.log.sharing.is_some() && !volume.is_deleted
}

fn has_demand(registry: &Registry, id: VolumeId) -> bool {
    registry.volumes[&id].is_retiring() || registry.due_repair(id).is_some()
}

/// Whether the volume's holder, if it has one, must commit.
fn owes_commit(registry: &Registry, id: VolumeId) -> bool {
    let volume = registry.volume(id);
    has_demand(registry, id)
        || volume.log.is_fenced
        || registry.has_old_epoch(volume)
        || volume.is_overcounted()
}

/// Whether a guest or an admin may be waiting for the volume's next record, or soon will.
fn is_awaited(registry: &Registry, id: VolumeId) -> bool {
    let (entry, volume) = (&registry.volumes[&id], registry.volume(id));
    let is_wanted = || registry.mode(id) != Mode::Sole || registry.awaited_barrier(id).is_some();
    let needs_commit = || volume.user.is_none() || owes_commit(registry, id) || is_wanted();
    !volume.is_idle() && needs_commit()
        || volume.is_flattening()
        || volume.is_overcounted()
        || entry.demanded_pins().next().is_some()
        || !entry.wanted_groups.is_empty()
}
