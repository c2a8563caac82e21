//! Which servers are up, and what each last said of itself.
//!
//! Silence may be the manager's own fault: it has just started, or it was paused. So after either
//! there is a *grace period*, in which no server is declared down for its silence. A report is a
//! server's word on itself and may be a lie, so it is kept apart from every other server's, and
//! what it can cost the manager is rate-limited.
//!
//! **Invariants.** Every registered server has an entry, and one that is down has no status in any
//! volume. Nothing here is stored: the servers tell the next manager again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_control::message::MAX_ACCUSATIONS;
use stonework_control::{HeartbeatReport, ScrubProgress, Usage};
use stonework_map::{
    Accusation, Generation, Group, GroupId, Incarnation, LogSeat, MemberCounters, MemberReport,
    Misbehaviour, Position, PublicKey, ServerId, ShareStatus, Start, Suspect, Volume, VolumeId,
    VolumeStatus,
};
use stonework_mutant::mutant;

use crate::changed_disks;
use crate::delays::Backlog;
use crate::hashed_map::HashedMap;
use crate::listing::Listing;
use crate::long_polls::Link;
use crate::names::UNNAMED;
use crate::registry::{Intent, Registry, State, log_members, members};
use crate::report_line;

/// A server that has said nothing for this long is down. It is also the length of the grace period.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(4);

/// If a leader was replaced sooner than this after it fell silent, the servers that still wait for it
/// could miss a grace period of the usual length.
const TAKEOVER_FOR_USUAL_GRACE: Duration = Duration::from_secs(5);

/// The servers reach a new manager among all the other nodes. The first grace period is a second longer for
/// each so many of those.
const NODES_PER_SECOND: u64 = 400;

/// A gap this long between two turns means that the manager was paused, and so heard nothing.
const MIN_PAUSE: Duration = Duration::from_secs(2);

/// A report and its answer take a few turns. What a turn takes beyond this does not count as a server's silence.
const USUAL_TURN: Duration = Duration::from_millis(500);

/// A new run, address or capacity is stored, which costs too much to be done at a liar's pace.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_millis(250);

/// A new address also wakes every host of the server's groups. So after a burst a server gets one
/// in each interval.
const ADDRESS_INTERVAL: Duration = Duration::from_secs(30);
const ADDRESS_BURST: u32 = 10;

/// A server that comes back more often than this is flapping. Each such span forgives one return.
const FLAPPING_TIME: Duration = Duration::from_secs(10);
const MAX_FLAPS: u32 = 8;

/// How long the accusations may keep coming that a server has earned while it lacked parts.
const EXCUSE_TIME: Duration = Duration::from_secs(10);

/// For how long a host's logs avoid a server that it has called slow.
const COMPLAINT_TIME: Duration = Duration::from_secs(10 * 60);

/// A run whose [changed disk](crate::changed_disks) is kept out.
struct KeptOut {
    incarnation: Incarnation,
    is_blank: bool,
    /// When its last report was refused.
    called_at: Instant,
    is_accepted: bool,
}

/// What this process has heard from one server.
pub(crate) struct ServerLiveness {
    /// The link of its last report, while it is up.
    link: Option<Link>,
    /// The last link on which an unknown run has reported.
    challenged_link: Option<Link>,
    /// From when its silence counts, if it has reported.
    reported_at: Option<Instant>,
    /// Whether one of its reports has had to wait, before any had been taken.
    has_waited: bool,
    /// Its last report was made after this moment, since the report followed a response that was
    /// sent then.
    spoke_after: Option<Instant>,
    /// When a report last changed what is stored of it.
    changed_at: Option<Instant>,
    /// When its changes of address so far would have ended, at exactly the allowed rate.
    addresses_paid_until: Instant,
    /// When it last started on a disk that was behind.
    pub(crate) disk_changed_at: Option<Instant>,
    /// Its last run, if that has been kept out.
    kept_out: Option<KeptOut>,
    pub(crate) down_since: Instant,
    pub(crate) up_since: Instant,
    /// When it last called in a [release](crate::releases) that cannot report to this manager.
    mismatched_at: Option<Instant>,
    /// When it last said that it was starting, or that it lacked or had rebuilt parts.
    lacked_at: Option<Instant>,
    /// Whether it lacked parts at its last report.
    is_lacking: bool,
    /// When it last came back, and how often it has come back soon after the time before.
    returns: Option<(Instant, u32)>,
    is_admitted: bool,
    /// Whether its last report followed the last page of its records. A server that has started does not speak for a
    /// log before it has had that page.
    pub(crate) has_its_records: bool,
    /// When each host last called it slow.
    slow_for: BTreeMap<PublicKey, Instant>,
    volumes: FxHashMap<VolumeId, VolumeStatus>,
    /// Whether `volumes` is all that it has reported, and none of that is news to the manager.
    takes_changes: bool,
    /// Some of the volumes of which it claims newer records than the manager's.
    pub(crate) ahead_in: Vec<VolumeId>,
    is_newly_ahead: bool,
    /// The revision of the newest revocation that it has on its disk.
    pub(crate) revoked_through: u64,
    /// How long it says that commits wait for its disk.
    pub(crate) delay: Duration,
    pub(crate) usage: Usage,
    pub(crate) counters: MemberCounters,
    pub(crate) scrub: ScrubProgress,
}

impl ServerLiveness {
    fn new(now: Instant) -> Self {
        Self {
            link: None,
            challenged_link: None,
            reported_at: None,
            has_waited: false,
            spoke_after: None,
            changed_at: None,
            addresses_paid_until: now,
            disk_changed_at: None,
            kept_out: None,
            down_since: now,
            up_since: now,
            mismatched_at: None,
            lacked_at: None,
            is_lacking: false,
            returns: None,
            is_admitted: false,
            has_its_records: false,
            slow_for: BTreeMap::new(),
            volumes: FxHashMap::default(),
            takes_changes: false,
            ahead_in: Vec::new(),
            is_newly_ahead: false,
            revoked_through: 0,
            delay: Duration::ZERO,
            usage: Usage::default(),
            counters: MemberCounters::default(),
            scrub: ScrubProgress::default(),
        }
    }

    pub(crate) fn link(&self) -> Option<Link> {
        self.link
    }

    pub(crate) fn is_up(&self) -> bool {
        self.link.is_some()
    }

    /// Whether a report on this link may leave out the volumes that have not changed.
    pub(crate) fn takes_changes(&self, link: Link) -> bool {
        let is_same_link = self.link == Some(link) || mutant!(takes_changes_on_any_link);
        is_same_link && (self.takes_changes || mutant!(takes_changes_to_news))
    }

    pub(crate) fn has_reported(&self) -> bool {
        self.reported_at.is_some()
    }

    fn is_unheard(&self) -> bool {
        !self.has_reported() && !self.has_kept_out_disk()
    }

    /// Whether its last run has been kept out, even if that has ended.
    pub(crate) fn has_kept_out_disk(&self) -> bool {
        self.kept_out.is_some()
    }

    /// Whether an admin has accepted the disk of the reporting run.
    pub(crate) fn has_accepted_disk(&self, report: &MemberReport) -> bool {
        let kept_out = self.kept_out.as_ref();
        kept_out.is_some_and(|it| it.is_accepted && it.incarnation == report.incarnation)
    }

    /// When it last gave a sign of life, if it is down.
    pub(crate) fn absent_since(&self) -> Instant {
        (self.kept_out.as_ref()).map_or(self.down_since, |it| it.called_at.max(self.down_since))
    }

    /// Whether it is up, and says that it has had its admission.
    pub(crate) fn is_admitted(&self) -> bool {
        self.is_up() && self.is_admitted
    }

    /// Whether its last report was made after the moment, and did not merely arrive after it.
    pub(crate) fn has_spoken_since(&self, moment: Instant) -> bool {
        self.spoke_after > Some(moment)
    }

    /// Whether its last report is the first to claim newer records. A liar that keeps doing so is asked
    /// for them at the usual pace.
    pub(crate) fn is_newly_ahead(&self) -> bool {
        self.is_newly_ahead
    }

    pub(crate) fn returned_at(&self) -> Option<Instant> {
        self.returns.map(|(at, _)| at)
    }

    /// How many times in a row it has restarted or come back, each soon after the last.
    pub(crate) fn flaps(&self, now: Instant) -> u32 {
        self.returns.map_or(0, |(at, count)| {
            count.saturating_sub((now - at).div_duration_f32(FLAPPING_TIME) as u32)
        })
    }

    pub(crate) fn volume(&self, id: VolumeId) -> Option<&VolumeStatus> {
        self.volumes.get(&id)
    }

    pub(crate) fn volumes(&self) -> impl ExactSizeIterator<Item = &VolumeStatus> {
        self.volumes.values()
    }

    pub(crate) fn share(&self, volume: VolumeId, group: GroupId) -> Option<ShareStatus> {
        let mut shares = self.volume(volume)?.shares.iter();
        shares.find(|share| share.group == group).copied()
    }

    /// Whether it has had the record that gave it this position in the volume's log, and yet says that it does not
    /// speak for the log.
    pub(crate) fn is_mute_in(&self, volume: &Volume, position: Position) -> bool {
        let (log, status) = (
            &volume.log,
            self.volume(volume.id).filter(|_| self.is_admitted),
        );
        status.is_some_and(|it| it.revision >= log.seated_at(position) && it.log != Some(log.id))
    }

    fn go_down(&mut self, now: Instant) {
        self.link = None;
        self.down_since = now;
        self.volumes = FxHashMap::default();
        self.ahead_in.clear();
        self.slow_for.clear();
        self.revoked_through = 0;
    }
}

pub(crate) struct Liveness {
    servers: HashedMap<ServerId, ServerLiveness>,
    /// A member is *whole* in a volume if it lacks nothing of this revision or a later one. It cannot
    /// be the newest, which no member has caught up with while a holder commits or a shared log is closed
    /// again and again. So it rises only at a check, and when a member may have missed writes.
    required_revisions: FxHashMap<VolumeId, u64>,
    /// For the volumes whose logs have lost members, the generation in which one of their servers last came back.
    returned_in: FxHashMap<VolumeId, Generation>,
    /// When this process signed each deletion.
    deleted_at: FxHashMap<VolumeId, Instant>,
    now: Instant,
    grace_period_end: Instant,
    pub(crate) backlog: Backlog,
    /// When an admin last began to wait for the servers to be in sync.
    checked_at: Option<Instant>,
    /// Whether some server has yet to answer that check.
    is_checking: bool,
}

impl Index<ServerId> for Liveness {
    type Output = ServerLiveness;

    fn index(&self, server: ServerId) -> &ServerLiveness {
        self.servers
            .get(&server)
            .expect("every registered server has an entry")
    }
}

impl Liveness {
    pub(crate) fn new(registry: &Registry, now: Instant) -> Self {
        let servers = registry
            .servers
            .keys()
            .map(|&id| (id, ServerLiveness::new(now)));
        let mut liveness = Self {
            servers: servers.collect(),
            required_revisions: FxHashMap::default(),
            returned_in: FxHashMap::default(),
            deleted_at: FxHashMap::default(),
            now,
            grace_period_end: now
                + MAX_SILENCE
                + Duration::from_secs(registry.nodes.len() as u64 / NODES_PER_SECOND),
            backlog: Backlog::default(),
            checked_at: None,
            is_checking: false,
        };
        liveness.require_all(registry);
        liveness.note_return_to(registry, registry.kept_volumes());
        liveness
    }

    /// The time of the current turn.
    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        if now.duration_since(self.now) >= MIN_PAUSE {
            self.grace_period_end = self.grace_period_end.max(now + MAX_SILENCE);
        }
        self.now = now;
    }

    /// The driver's last turn has taken so long.
    pub(crate) fn note_turn(&mut self, time: Duration) {
        self.backlog.turn_time = time;
        if time > USUAL_TURN && !mutant!(long_turns_silence_servers) {
            let excess = time - USUAL_TURN;
            (self.servers).change_each(|it| it.reported_at = it.reported_at.map(|at| at + excess));
        }
    }

    /// The server's report [waits](crate::report_line) for the manager, so the server is not silent, and need not be replaced.
    pub(crate) fn note_waiting_report(&mut self, id: ServerId) {
        mutant!(waiting_is_silence => return);
        let (now, server) = (self.now, self.server_mut(id));
        server.down_since = now + report_line::MAX_WAIT;
        server.has_waited |= !server.has_reported();
        server.reported_at = server.reported_at.map(|_| now + report_line::MAX_WAIT);
    }

    /// Prolongs the first grace period, if the last leader may have been silent for only `takeover`.
    pub(crate) fn allow_for_takeover(&mut self, takeover: Duration) {
        self.grace_period_end += TAKEOVER_FOR_USUAL_GRACE.saturating_sub(takeover);
    }

    pub(crate) fn grace_period_end(&self) -> Instant {
        self.grace_period_end
    }

    pub(crate) fn is_in_grace_period(&self) -> bool {
        self.now < self.grace_period_end
    }

    pub(crate) fn get(&self, server: ServerId) -> Option<&ServerLiveness> {
        self.servers.get(&server)
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.servers.keys().copied()
    }

    /// Whether a server that has been up before may only be on its way back to a manager that has
    /// just started.
    pub(crate) fn expects_servers(&self, state: &State) -> bool {
        let mut known = state
            .servers
            .iter()
            .filter(|(_, entry)| entry.address.is_some());
        self.is_in_grace_period() && known.any(|(&id, _)| self[id].is_unheard())
    }

    /// Whether the server is registered, and is up or may be on its way back.
    pub(crate) fn is_probably_up(&self, server: ServerId) -> bool {
        self.get(server)
            .is_some_and(|it| it.is_up() || self.is_in_grace_period() && it.is_unheard())
    }

    /// Whether a member of the volume's log counts towards its next record. Any disk stores a proposal, but
    /// only the seat's own can tell a new term that there was none before.
    pub(crate) fn helps_to_record(
        &self,
        registry: &Registry,
        server: ServerId,
        volume: &Volume,
    ) -> bool {
        let has_disk = |(_, seat)| !registry.servers[&server].standing.has_forgotten(seat);
        self.is_probably_up(server)
            && (!registry.unchecked().contains(&volume.id)
                || volume.log.seat_of(server).is_some_and(has_disk))
    }

    /// Whether the server may be given a shard now.
    pub(crate) fn can_take_shard(&self, state: &Registry, server: ServerId) -> bool {
        let entry = &state.servers[&server];
        // A server that a recovery found has no failure domain until an admin names one.
        let has_domain = !entry.domain.starts_with(UNNAMED);
        self[server].is_up()
            && entry.intent == Intent::Keep
            && has_domain
            && !changed_disks::bars_new_shards(state, server)
    }

    /// Whether an admin has given the server up, and it is down.
    fn is_gone(&self, state: &State, server: ServerId) -> bool {
        state.servers[&server].is_given_up && !self.is_probably_up(server)
    }

    /// Whether fewer than m members are left, so that the group can be repaired only once it has no volumes.
    pub(crate) fn is_lost(&self, state: &State, group: &Group) -> bool {
        let left = members(group).filter(|&it| !self.is_gone(state, it));
        left.count() < group.code.data()
    }

    /// Whether n − f members are up.
    pub(crate) fn can_write(&self, group: &Group) -> bool {
        members(group)
            .filter(|&server| self[server].is_up())
            .count()
            >= group.code.quorum()
    }

    /// Whether m members have reported, and have nothing newer than the state. Only then are they asked for
    /// [ballots](crate::ballots).
    ///
    /// A blank disk has nothing newer either, though its server may have left the group long ago. So unless the
    /// logs of the group's volumes have told which epoch those name, 2f+1 of the m must remember the group.
    ///
    /// A group without volumes has nothing to lose. Unless it is frozen, it may do with fewer if an admin has
    /// given up all the others.
    pub(crate) fn vouches_for(&self, registry: &Registry, group: &Group) -> bool {
        self.some_vouch_for(registry, group, |_| true)
    }

    /// The same of the members that pass the test.
    pub(crate) fn some_vouch_for(
        &self,
        registry: &Registry,
        group: &Group,
        counts: impl Fn(ServerId) -> bool,
    ) -> bool {
        let volumes = &registry.volumes_in(group.id).live;
        let is_checked = !volumes.is_empty() && registry.unchecked().is_disjoint(volumes);
        let agrees =
            |&it: &ServerId| self[it].is_up() && self[it].ahead_in.is_empty() && counts(it);
        let agreeing = || members(group).filter(agrees);
        let remembering = agreeing().filter(|&it| self.remembers(registry, it, group));
        let mut shares = volumes
            .iter()
            .filter_map(|&id| registry.volume(id).share(group.id));
        let gone = members(group).filter(|&it| self.is_gone(registry, it));
        let remembering = remembering.count();
        let is_vouched = agreeing().count() + usize::from(mutant!(few_vouchers))
            >= group.code.data()
            && (is_checked || remembering > 2 * group.code.faults());
        let is_empty = volumes.is_empty() && !registry.is_frozen(group.id);
        (is_vouched || is_empty && remembering + gone.count() == group.code.width())
            && shares.all(|it| it.epoch <= group.epoch)
    }

    /// Whether the record names a later epoch of a group than the state has, and the members may yet show that.
    /// A writer with the old record would count the receipt of a member that has left, and no closer does.
    ///
    /// If m members have nothing newer, that record was lost with its manager before it reached them.
    pub(crate) fn may_lack_named_epoch(&self, registry: &Registry, volume: &Volume) -> bool {
        volume.shares.iter().any(|share| {
            let group = registry.group(share.group);
            let agrees = |&it: &ServerId| self[it].is_up() && self[it].ahead_in.is_empty();
            share.epoch > group.epoch && members(group).filter(agrees).count() < group.code.data()
        })
    }

    /// Whether the member has had its disk since the logs of the group's volumes were made, or has their data.
    fn remembers(&self, registry: &Registry, server: ServerId, group: &Group) -> bool {
        let volumes = &registry.volumes_in(group.id).live;
        let has_kept_disk = |&id: &VolumeId| {
            let log = &registry.volume(id).log;
            let start = Start::beginning_of(log.term());
            let seat = (log.seat_of(server)).map_or(LogSeat { server, start }, |it| it.1);
            !registry.servers[&server].standing.has_forgotten(seat)
        };
        let has_data = |&id: &VolumeId| registry.volume(id).view.catalog(group.id).parts > 0;
        !registry.has_come_blank(server, group.id) && volumes.iter().all(has_kept_disk)
            || volumes.iter().any(has_data) && self.is_whole(registry, server, group)
    }

    /// From now on, members count as whole in the volume only if they lack nothing of this record.
    pub(crate) fn require(&mut self, volume: &Volume) {
        self.required_revisions.insert(volume.id, volume.revision);
    }

    /// Whether the log has lost members, and one of the volume's servers may have come back in this generation.
    pub(crate) fn has_return_in_generation(&self, volume: &Volume) -> bool {
        self.returned_in.get(&volume.id) == Some(&volume.generation)
    }

    fn note_return_to(&mut self, registry: &Registry, volumes: &BTreeSet<VolumeId>) {
        let volumes = volumes.iter().map(|&id| registry.volume(id));
        let lossy = volumes.filter(|it| it.log.lost_members.count() > 0);
        (self.returned_in).extend(lossy.map(|it| (it.id, it.generation)));
    }

    pub(crate) fn note_deletion(&mut self, volume: VolumeId) {
        self.deleted_at.insert(volume, self.now);
    }

    /// A report from before this moment says nothing of the volume's deletion.
    pub(crate) fn deleted_at(&self, volume: VolumeId) -> Option<Instant> {
        self.deleted_at.get(&volume).copied()
    }

    /// A server may have died, or found damage, since its last report. Whoever waits for a check must
    /// hear from each again.
    pub(crate) fn begin_check(&mut self) {
        self.checked_at = Some(self.now);
        self.is_checking = true;
    }

    /// Is true once for each check, when every server that is up has answered it. Members must then
    /// catch up with the records of this moment, and the caller sees to the writes that those lack.
    pub(crate) fn take_answered_check(&mut self, registry: &Registry) -> bool {
        let is_answered =
            self.is_checking && !self.servers().any(|it| self.owes_check(registry, it));
        if is_answered {
            self.is_checking = false;
            self.require_all(registry);
        }
        is_answered
    }

    /// Whether an admin has begun to wait for the servers after this moment, or without one, in this process.
    pub(crate) fn is_checked_since(&self, moment: Option<Instant>) -> bool {
        self.checked_at > moment
    }

    /// Whether the server is up and in use, and has yet to report after a response that was sent since the
    /// last check began.
    pub(crate) fn owes_check(&self, registry: &Registry, server: ServerId) -> bool {
        self[server].is_up()
            && registry.is_named(server)
            && self[server].spoke_after < self.checked_at
    }

    fn require_all(&mut self, registry: &Registry) {
        let volumes = registry.kept_volumes().iter();
        self.required_revisions = volumes
            .map(|&id| (id, registry.volume(id).revision))
            .collect();
    }

    /// Whether the member is up, and says that it lacks no committed part of the group's volumes.
    pub(crate) fn is_whole(&self, registry: &Registry, server: ServerId, group: &Group) -> bool {
        self.has_caught_up(registry, server, group, |it| it.lacking_parts == 0)
    }

    /// The same, but for what has been written since the last check began. On a busy cluster some member is
    /// always fetching a part that came late.
    pub(crate) fn has_passed_check(
        &self,
        registry: &Registry,
        server: ServerId,
        group: &Group,
    ) -> bool {
        self.has_caught_up(registry, server, group, |_| true)
    }

    fn has_caught_up(
        &self,
        registry: &Registry,
        server: ServerId,
        group: &Group,
        is_enough: impl Fn(ShareStatus) -> bool,
    ) -> bool {
        let heard = &self[server];
        let is_whole_in = |&id: &VolumeId| {
            let is_empty = || {
                registry
                    .volume(id)
                    .views()
                    .all(|it| it.catalog(group.id).parts == 0)
            };
            let required = self.required_revisions.get(&id).copied().unwrap_or(1);
            heard.share(id, group.id).is_some_and(|it| {
                it.epoch == group.epoch && it.whole_at >= required && is_enough(it)
            }) || is_empty()
        };
        heard.is_admitted() && registry.volumes_in(group.id).live.iter().all(is_whole_in)
    }

    /// Whether the member is whole, and has the latest writes too.
    pub(crate) fn is_in_sync(&self, registry: &Registry, server: ServerId, group: &Group) -> bool {
        self.is_whole(registry, server, group) && self.has_latest_writes(registry, server, group)
    }

    /// The same, by the test of [a check](Self::has_passed_check), which a busy cluster can pass.
    pub(crate) fn has_been_rebuilt(
        &self,
        registry: &Registry,
        server: ServerId,
        group: &Group,
    ) -> bool {
        self.has_passed_check(registry, server, group)
            && self.has_latest_writes(registry, server, group)
    }

    /// Whether the member cannot have lost or missed what no commit has yet. Nothing rebuilds
    /// that, so a server that has been away counts as faulty until the volumes have committed. So
    /// does a joiner until its move has ended, which takes a commit of each volume.
    fn has_latest_writes(&self, registry: &Registry, server: ServerId, group: &Group) -> bool {
        let is_joining = (group.former.iter().chain(&group.abandoned))
            .any(|it| group.members[usize::from(it.position)].endpoint.server == server);
        let may_lack_writes = |id: &VolumeId| {
            let entry = &registry.volumes[id];
            let is_in_log = !entry.record.is_idle() && entry.record.log.seat_of(server).is_some();
            is_in_log && !self.speaks_for(registry, server, &entry.record)
                || entry.is_exposed() && self[server].returns.is_some()
                || is_joining && !entry.record.is_idle()
        };
        !(registry.volumes_in(group.id).live.iter()).any(may_lack_writes)
    }

    /// Whether the server is up, and speaks for the volume's log.
    pub(crate) fn speaks_for(&self, state: &State, server: ServerId, volume: &Volume) -> bool {
        volume.log.seat_of(server).is_some_and(|(position, seat)| {
            (self.get(server))
                .is_some_and(|it| it.is_admitted() && !it.is_mute_in(volume, position))
                && !state.servers[&server].standing.has_forgotten(seat)
        })
    }

    /// How many members are up and speak for the log.
    pub(crate) fn speakers(&self, state: &State, volume: &Volume) -> usize {
        log_members(volume)
            .filter(|&it| self.speaks_for(state, it, volume))
            .count()
    }

    pub(crate) fn has_log_quorum(&self, state: &State, volume: &Volume) -> bool {
        self.speakers(state, volume) >= volume.code.log().quorum()
    }

    /// Notes the servers that a host calls slow, and returns whether there are any. Its word moves only its own logs.
    /// A server that has just come back was slow for a reason that has passed.
    pub(crate) fn note_complaints(&mut self, host: PublicKey, accusations: &[Accusation]) -> bool {
        let (now, mut has_any) = (self.now, false);
        for accusation in accusations.iter().take(MAX_ACCUSATIONS) {
            if let (Suspect::Server(id), Misbehaviour::Slow) =
                (accusation.suspect, accusation.misbehaviour)
                && let Some(server) = self.servers.get_mut(&id)
                && server.is_up()
                && server.up_since + EXCUSE_TIME <= now
            {
                server.slow_for.insert(host, now);
                has_any = true;
            }
        }
        has_any
    }

    /// Whether the volume's holder has lately called the server slow.
    pub(crate) fn is_slow_for(&self, server: ServerId, volume: &Volume) -> bool {
        let complained_at = volume
            .user
            .and_then(|it| self.get(server)?.slow_for.get(&it.key));
        complained_at.is_some_and(|&at| self.now < at + COMPLAINT_TIME)
    }

    pub(crate) fn forget_complaints(&mut self, host: &PublicKey) {
        (self.servers).change_each(|it| _ = it.slow_for.remove(host));
    }

    /// See [`ServerLiveness::has_its_records`].
    pub(crate) fn note_records_received(&mut self, server: ServerId, has_all: bool) {
        self.server_mut(server).has_its_records = has_all;
    }

    /// Whether the members of one of the volume's groups store different numbers of its parts. One has
    /// then missed a segment, and does not know that before a commit.
    pub(crate) fn is_uneven(&self, state: &State, volume: &Volume) -> bool {
        volume.shares.iter().any(|share| {
            let statuses = members(state.group(share.group))
                .filter_map(|it| self[it].share(volume.id, share.group));
            let mut counts = statuses.map(|it| it.stored_parts);
            counts
                .next()
                .is_some_and(|first| counts.any(|it| it != first))
        })
    }

    /// Whether a server is accused only of lacking what it has itself said that it lacks.
    pub(crate) fn excuses(&self, accusation: &Accusation) -> bool {
        let Suspect::Server(server) = accusation.suspect else {
            return false;
        };
        self.get(server).is_some_and(|server| {
            let has_lacked = server
                .lacked_at
                .is_some_and(|at| self.now < at + EXCUSE_TIME);
            let has_lost = server.disk_changed_at.is_some() || server.counters.damaged > 0;
            match accusation.misbehaviour {
                Misbehaviour::Outvoted => !server.is_admitted() || has_lacked,
                Misbehaviour::Forgot => !server.is_admitted() || has_lacked && has_lost,
                _ => false,
            }
        })
    }

    /// Forgets all that was heard under this id.
    pub(crate) fn add_server(&mut self, server: ServerId) {
        self.servers.insert(server, ServerLiveness::new(self.now));
    }

    pub(crate) fn remove_server(&mut self, server: ServerId) {
        self.servers.remove(&server);
    }

    pub(crate) fn mark_down(&mut self, server: ServerId) {
        let now = self.now;
        self.server_mut(server).go_down(now);
    }

    /// The server is alive, so the time for which it may be down begins anew.
    pub(crate) fn note_mismatch(&mut self, id: ServerId) {
        let (now, server) = (self.now, self.server_mut(id));
        server.mismatched_at = Some(now);
        server.down_since = now;
    }

    /// Whether the server runs, and would be up but for its release.
    pub(crate) fn is_mismatched(&self, id: ServerId) -> bool {
        let is_recent = |at| self.now < at + MAX_SILENCE;
        !self[id].is_up() && self[id].mismatched_at.is_some_and(is_recent)
    }

    /// Notes a report of an unknown run, and returns whether the last such report came on this link too.
    pub(crate) fn challenge(&mut self, server: ServerId, link: Link) -> bool {
        self.server_mut(server).challenged_link.replace(link) == Some(link)
    }

    /// Whether a report may change what is stored of its server now. If so, the change counts against
    /// the server's limits.
    pub(crate) fn allow_change(&mut self, id: ServerId, has_moved: bool) -> bool {
        let now = self.now;
        let server = self.server_mut(id);
        if server
            .changed_at
            .is_some_and(|at| now < at + MIN_CHANGE_INTERVAL)
        {
            return false;
        }
        if has_moved {
            let paid_until = server.addresses_paid_until.max(now) + ADDRESS_INTERVAL;
            if paid_until > now + ADDRESS_INTERVAL * ADDRESS_BURST {
                return false;
            }
            server.addresses_paid_until = paid_until;
        }
        server.changed_at = Some(now);
        true
    }

    pub(crate) fn note_return(&mut self, id: ServerId) {
        let (now, flaps) = (self.now, self[id].flaps(self.now));
        self.server_mut(id).returns = Some((now, (flaps + 1).min(MAX_FLAPS)));
    }

    /// The reporting run is kept out, so its server is down. Returns whether that is news.
    pub(crate) fn keep_out(&mut self, id: ServerId, report: &MemberReport) -> bool {
        let (now, server) = (self.now, self.server_mut(id));
        if server.is_up() {
            server.go_down(now);
        }
        let last = server.kept_out.replace(KeptOut {
            incarnation: report.incarnation,
            is_blank: report.position == 0,
            called_at: now,
            is_accepted: false,
        });
        last.is_none_or(|it| it.incarnation != report.incarnation)
    }

    /// Whether the server runs, and would be up but for its disk.
    pub(crate) fn is_kept_out(&self, id: ServerId) -> bool {
        let kept_out = self.get(id).and_then(|it| it.kept_out.as_ref());
        kept_out.is_some_and(|it| self.now < it.called_at + MAX_SILENCE)
    }

    /// The same, and that disk is empty or has lost rows.
    pub(crate) fn is_kept_out_blank(&self, id: ServerId) -> bool {
        self.is_kept_out(id) && self[id].kept_out.as_ref().is_some_and(|it| it.is_blank)
    }

    pub(crate) fn accept_disk(&mut self, id: ServerId) {
        if let Some(kept_out) = &mut self.server_mut(id).kept_out {
            kept_out.is_accepted = true;
        }
    }

    pub(crate) fn let_in(&mut self, id: ServerId, has_changed_disk: bool) {
        let (now, server) = (self.now, self.server_mut(id));
        server.kept_out = None;
        if has_changed_disk {
            server.disk_changed_at = Some(now);
        }
    }

    /// Thaws the frozen groups for which their members vouch.
    pub(crate) fn thaw_groups(&self, registry: &mut Registry) {
        registry.thaw(|registry, id| self.vouches_for(registry, registry.group(id)));
    }

    /// Keeps what the report says of volumes that exist. `responded_at` is when the previous report on
    /// this link was answered.
    pub(crate) fn handle_report(
        &mut self,
        state: &Registry,
        id: ServerId,
        link: Link,
        (report, listing): (HeartbeatReport, Listing),
        responded_at: Option<Instant>,
    ) {
        if self[id].link != Some(link) {
            self.note_return_to(state, &state.volumes_on(id));
        }
        let now = self.now;
        // Others are likely to be waiting still. Each server can prolong the grace period only once.
        if std::mem::take(&mut self.server_mut(id).has_waited) && self.is_in_grace_period() {
            self.grace_period_end = self.grace_period_end.max(now + MAX_SILENCE);
        }
        let server = self.server_mut(id);
        let was_ahead_in = std::mem::replace(&mut server.ahead_in, listing.ahead_in);
        if let Some(dropped) = &report.dropped_volumes {
            let dropped = dropped.iter().filter(|_| !mutant!(keeps_dropped_volumes));
            dropped.for_each(|it| _ = server.volumes.remove(it));
            server.volumes.extend(listing.volumes);
        } else {
            server.volumes = listing.volumes;
        }
        server.takes_changes = !listing.has_news;
        let lacks_parts = |it: &VolumeStatus| it.shares.iter().any(|it| it.lacking_parts > 0);
        // This spares most reports a look at the volumes that they leave out.
        let may_lack_parts = server.is_lacking || listing.lacks_parts;

        server.is_newly_ahead = !server.ahead_in.is_empty() && server.ahead_in != was_ahead_in;
        server.is_lacking = may_lack_parts && server.volumes().any(lacks_parts);
        let has_rebuilt = server.has_reported() && report.member.counters != server.counters;
        if server.is_lacking || has_rebuilt || !report.member.is_admitted {
            server.lacked_at = Some(now);
        }
        if server.link.replace(link).is_none() {
            server.up_since = now;
        }
        server.reported_at = Some(now);
        server.spoke_after = responded_at;
        server.is_admitted = report.member.is_admitted;
        server.revoked_through = report.revoked_through;
        server.delay = Duration::from_millis(report.member.delay_ms.into());
        server.usage = report.usage;
        server.counters = report.member.counters;
        server.scrub = report.scrub;
    }

    pub(crate) fn handle_link_down(&mut self, state: &State, server: ServerId, link: Link) {
        if self[server].link == Some(link) {
            tracing::warn!(
                server = state.servers[&server].name,
                "a server is down: its connection closed"
            );
            self.mark_down(server);
        }
    }

    /// Declares the servers down that have stopped reporting.
    pub(crate) fn notice_silence(&mut self, state: &State) {
        debug_assert!(self.servers.keys().eq(state.servers.keys()));
        if self.is_in_grace_period() {
            return;
        }
        let is_silent = |&id: &ServerId| {
            self[id].is_up()
                && (self[id].reported_at).is_some_and(|at| at + MAX_SILENCE <= self.now)
        };
        for id in Vec::from_iter(self.servers().filter(is_silent)) {
            tracing::warn!(
                server = state.servers[&id].name,
                "a server is down: it has stopped reporting"
            );
            self.mark_down(id);
        }
    }

    fn server_mut(&mut self, server: ServerId) -> &mut ServerLiveness {
        self.servers
            .get_mut(&server)
            .expect("every registered server has an entry")
    }
}
