//! The manager's decisions, as a state machine: no sockets, no clock, no disk.
//!
//! [`Manager`] owns the parts and has no rules of its own but who may ask for what. It hands each
//! request to the part that has the rule, and then passes the registry's [events](crate::registry::Event) on to the
//! others. No part calls the manager.
//!
//! | part | what it owns | stored |
//! |---|---|---|
//! | [`Registry`] | all that has been decided, and the key that signs it | yes |
//! | [`Liveness`], [`Watchers`] | which servers and nodes are up, and what they last said; the time | no |
//! | [`Releases`] | which release each node runs | no |
//! | [`ReportLine`] | the whole reports that wait for a later turn | no |
//! | [`Listings`] | the reports of which only some pages have come | no |
//! | [`Heartbeats`] | what each server has yet to be told | no |
//! | [`Records`] | the petitions that wait, and the proposals that are on their way | no |
//! | [`VoteChecks`] | the commits whose signatures are being checked | no |
//! | [`Quotas`] | how the servers' space is promised | no |
//! | [`Upkeep`] | when a log is retired, and when the steward closes one | no |
//! | [`SnapshotSets`] | how long the volumes of a set of snapshots have been held | no |
//! | [`Trash`] | how long each deleted volume has been in the trash | no |
//! | [`Planner`] | where shards go, and when a member is replaced | no |
//! | [`Recovery`] | relearning what an old copy of the state lacks | no |
//! | [`Probation`] | the admins that wait for the servers' first reports | no |
//! | [`Claims`] | the attachments that hosts have claimed, until they can be judged | no |
//! | [`LongPolls`] | the requests that wait, and the responses that are ready | no |
//! | [`Rights`] | what the bearers of API tokens may ask and see | no |
//! | [`Suspects`], [`Loads`] | what nodes say of each other and of their traffic, for the admin | no |
//!
//! **Invariants.** Whenever a public method returns, every event has been passed on. A response or a
//! command to the steward leaves only together with the changes that it rests on
//! ([`Manager::take_outputs`]), so that the driver can commit those first.

mod admins;
mod events;
mod greetings;
mod hosts;
mod interventions;
mod reports;
mod routing;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_control::message::{Reply, Request, Response};
use stonework_control::{
    AttachmentId, DatabaseSpace, HeartbeatReport, Overview, Refusal, RefusalKind, Role,
};
use stonework_map::{GoodSignatures, Incarnation, NodeKey, PinId, PublicKey, ServerId, VolumeId};

pub use self::interventions::Intervention;
use crate::ballots;
use crate::changed_disks;
use crate::claims::Claims;
use crate::confirmation::Revoked;
use crate::heartbeats::Heartbeats;
use crate::listing::Listings;
use crate::liveness::Liveness;
use crate::long_polls::{Link, LongPolls};
use crate::overviews::Overviews;
use crate::planner::Planner;
use crate::probation::Probation;
use crate::quotas::Quotas;
use crate::records::{Parts, Records, Sender, Stale, Ticket};
use crate::recovery::Recovery;
use crate::registry::{Principal, Registry, State};
use crate::releases::Releases;
use crate::report_line::ReportLine;
use crate::requests::clones::Placing;
use crate::requests::{image_copies, keys, maintenance};
use crate::rights::Rights;
use crate::rows::Change;
use crate::settings::Settings;
use crate::snapshot_sets::SnapshotSets;
use crate::status::{HealthReport, Loads, Suspects, Views};
use crate::steward::{StewardCommand, StewardReport};
use crate::trash::Trash;
use crate::upkeep::Upkeep;
use crate::vote_checks::{CheckId, VoteCheck, VoteChecks};
use crate::watchers::Watchers;

/// How often the manager looks for servers that have fallen silent or have been down for too long.
const TICK: Duration = Duration::from_millis(500);

/// How often the servers' journal positions are stored. A disk that goes back by less is not noticed
/// by a manager that has restarted too.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// A request whose response waits for news, or for its time.
enum Held {
    Heartbeat(ServerId),
    /// One that stands in the [`ReportLine`].
    Report(PublicKey, Box<HeartbeatReport>),
    Watch(String),
    /// One that depends on who is up or on what they hold, before the servers have had time to
    /// report. Or a petition to close a shared log that has only just been made.
    Early(PublicKey, Request),
    /// One that rests on the right of an admin who may be revoked.
    Doubted(PublicKey, Request),
    /// One that has a ticket for the volume's next records.
    Record(VolumeId, Awaited),
    /// A commit that gets such a ticket once its votes are checked.
    Votes(CheckId, VolumeId, Awaited),
}

/// What is answered once a volume's records are made.
#[derive(Clone, Copy)]
enum Awaited {
    Petition {
        key: PublicKey,
        attachment: AttachmentId,
        is_refresh: bool,
        /// For a commit, the revision that the volume had when it came.
        commit_at: Option<u64>,
    },
    Find {
        key: PublicKey,
        attachment: AttachmentId,
    },
    /// An admin's change, which stands even if its record is late.
    Change(Option<PinId>),
}

/// What a turn has brought. The rest may leave only once the changes are durable.
pub struct Outputs {
    /// For the database.
    pub changes: Vec<Change>,
    /// For the links.
    pub responses: Vec<(Link, Response)>,
    /// For the steward.
    pub commands: Vec<StewardCommand>,
}

/// All of the manager's parts.
pub struct Manager {
    registry: Registry,
    liveness: Liveness,
    watchers: Watchers,
    releases: Releases,
    report_line: ReportLine,
    listings: Listings,
    heartbeats: Heartbeats,
    records: Records,
    vote_checks: VoteChecks,
    quotas: Quotas,
    upkeep: Upkeep,
    snapshot_sets: SnapshotSets,
    trash: Trash,
    planner: Planner,
    recovery: Recovery,
    probation: Probation,
    claims: Claims,
    polls: LongPolls<Held>,
    rights: Rights,
    suspects: Suspects,
    loads: Loads,
    overviews: Overviews,
    commands: Vec<StewardCommand>,
    /// The digest of the list that each node was last sent, unless its attachments have had news since. A node
    /// watches again at once, and its list need not be made again for that.
    listed: BTreeMap<String, u64>,

    /// Since 1970.
    wall_clock: Duration,
    database_space: Option<DatabaseSpace>,
    tick_at: Instant,
    save_at: Instant,
}

impl Manager {
    /// `process` is drawn by chance, and `wall_clock` is the time since 1970.
    pub fn new(
        state: State,
        key: NodeKey,
        process: Incarnation,
        admins: &[PublicKey],
        settings: Settings,
        wall_clock: Duration,
        now: Instant,
    ) -> Self {
        let mut registry = Registry::new(state, key, process, admins);
        registry.begin_term(wall_clock, Default::default());
        let mut manager = Self {
            liveness: Liveness::new(&registry, now),
            watchers: Watchers::default(),
            releases: Releases::new(&registry),
            report_line: ReportLine::new(&settings),
            listings: Listings::default(),
            heartbeats: Heartbeats::new(&settings, now),
            records: Records::default(),
            vote_checks: VoteChecks::default(),
            quotas: Quotas::new(&registry),
            upkeep: Upkeep::new(&settings, &registry),
            snapshot_sets: SnapshotSets::default(),
            trash: Trash::new(settings.trash),
            overviews: Overviews::new(&settings),
            planner: Planner::new(settings, now),
            recovery: Recovery::default(),
            probation: Probation::new(&registry),
            claims: Claims::default(),
            polls: LongPolls::new(),
            rights: Rights::default(),
            suspects: Suspects::default(),
            loads: Loads::new(now),
            commands: Vec::new(),
            listed: BTreeMap::new(),
            wall_clock,
            database_space: None,
            tick_at: now,
            save_at: now,
            registry,
        };
        manager.set_wall_clock(wall_clock);
        manager.dispatch_events();
        manager
    }

    /// All that has been decided.
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Gives the random bytes from which the keys of new volumes are drawn.
    pub fn set_entropy(&mut self, entropy: [u8; 32]) {
        self.registry.set_entropy(entropy);
    }

    /// Says how long ago 1970 was. Only tokens, terms, maintenance and the dates that are shown depend on it.
    pub fn set_wall_clock(&mut self, wall_clock: Duration) {
        self.wall_clock = wall_clock;
        self.recovery.wall_clock = wall_clock;
    }

    /// Says how much room the database has, for the status.
    pub fn set_database_space(&mut self, space: Option<DatabaseSpace>) {
        self.database_space = space;
    }

    /// Says how long a leader may be silent before another manager takes over.
    pub fn allow_for_takeover(&mut self, takeover: Duration) {
        self.liveness.allow_for_takeover(takeover);
    }

    /// Says how long the driver's last turn took, for which all that arrived meanwhile has had to wait.
    pub fn set_turn_time(&mut self, time: Duration) {
        self.liveness.note_turn(time);
    }

    /// Whether the link has a request that has had no response yet. It may not send another.
    pub fn owes(&self, link: Link) -> bool {
        self.polls.owes(link)
    }

    // Inputs.

    /// Takes a request on a link that is owed no response.
    pub fn handle_request(&mut self, link: Link, key: PublicKey, request: Request, now: Instant) {
        self.liveness.set_time(now);
        self.polls.handle_request(link);
        match request {
            Request::Heartbeat(report) => self.offer_report(link, key, report),
            request => self.take_request(link, key, request),
        }
    }

    fn take_request(&mut self, link: Link, key: PublicKey, request: Request) {
        if let Some(response) = self.route(link, key, request).transpose() {
            self.polls.respond(link, response);
        }
        self.dispatch_events();
    }

    /// The link has closed.
    pub fn handle_link_down(&mut self, link: Link, key: PublicKey, now: Instant) {
        self.liveness.set_time(now);
        self.rights.forget(link);
        self.releases.handle_link_down(link);
        match self.polls.handle_link_down(link) {
            Some(Held::Record(volume, _)) => _ = self.records.withdraw(volume, Sender::Link(link)),
            Some(Held::Report(..)) => self.report_line.leave(link),
            _ => {}
        }
        match self.registry.principal(&key) {
            Some(&Principal::Server(server)) => {
                self.liveness.handle_link_down(&self.registry, server, link)
            }
            Some(Principal::Node(node)) => self.watchers.handle_link_down(node, link, now),
            _ => {}
        }
    }

    /// Takes what the steward has to tell.
    pub fn handle_steward_report(&mut self, report: StewardReport, now: Instant) {
        self.liveness.set_time(now);
        let (own_term, key) = (self.registry.meta.term, self.registry.meta.manager);
        match report {
            StewardReport::Stored { term, .. } | StewardReport::Relearned { term, .. }
                if term != own_term => {}
            StewardReport::Stored {
                volume, revision, ..
            } => {
                let (records, mut parts) = self.records();
                records.handle_stored(&mut parts, volume, revision);
                self.claims.review(&mut self.registry, volume);
            }
            StewardReport::Relearned {
                volume,
                revision,
                found,
                ..
            } => {
                let (records, mut parts) = self.records();
                if let Err(Stale) = records.handle_relearned(&mut parts, volume, revision, found) {
                    self.recovery
                        .note_stale(&mut self.registry, &mut self.records);
                }
                self.claims.review(&mut self.registry, volume);
            }
            StewardReport::Introduced(volume) => {
                self.records.introductions.note_done(volume);
                self.records.unpark();
                self.release_early_requests();
            }
            StewardReport::Outdated(volume) => {
                self.recovery
                    .handle_volume(&mut self.registry, &mut self.records, volume)
            }
            StewardReport::Petition(id, volume, petition) => {
                let sender = Sender::Steward(id);
                self.records.submit(
                    volume,
                    Ticket {
                        sender,
                        key,
                        attachment: None,
                        petition,
                        votes: GoodSignatures::default(),
                    },
                );
            }
            StewardReport::Progress { volume, after } => {
                (self.upkeep).handle_progress(volume, after, self.liveness.now())
            }
            StewardReport::Settled { volume, after } => {
                self.upkeep
                    .handle_settled(volume, after, self.liveness.now())
            }
            StewardReport::Accusation(accusation) => {
                self.suspects
                    .handle_accusations(&self.registry, &self.liveness, key, &[accusation])
            }
        }
        self.dispatch_events();
    }

    /// Takes back a check that has been run. Its commit is dropped if the sender waits no longer.
    pub fn handle_vote_check(&mut self, check: VoteCheck) {
        self.vote_checks.end(&check);
        if let Sender::Link(link) = check.ticket.sender
            && let Some(held) = self.polls.held_mut(link)
            && let Held::Votes(id, _, awaited) = *held
            && id == check.id
        {
            *held = Held::Record(check.volume(), awaited);
            self.records.submit(check.volume(), check.ticket);
        }
    }

    /// Does what joining with a token for a change of key does, without the token.
    pub(crate) fn change_key(&mut self, name: &str, key: PublicKey, now: Instant) -> Response {
        self.liveness.set_time(now);
        self.registry.check_current()?;
        keys::change(&mut self.registry, name, key)?;
        self.plan();
        Ok(Reply::Done)
    }

    /// Does the work that is due.
    pub fn advance(&mut self, now: Instant) {
        self.liveness.set_time(now);
        self.records.begin_turn();
        self.take_waiting_reports();
        let is_tick = self.tick_at <= now;
        if is_tick {
            self.tick();
        }
        if (self.planner).is_due(now, is_tick, !self.report_line.is_empty()) {
            self.plan();
        }

        // A request that was held for the servers may call for a record, whose ticket is due at once.
        self.make_records();
        while let Some((link, held)) = self.polls.take_due(now) {
            let response = match held {
                Held::Heartbeat(server) => self.respond_to_report(server, link),
                Held::Report(..) => self.refuse_waiting_report(link),
                Held::Watch(node) => self.respond_to_watch(&node),
                Held::Record(volume, awaited) => self.respond_after_record(link, volume, awaited),
                Held::Votes(_, volume, awaited) => {
                    self.note_lateness(volume, awaited);
                    let message = "the manager is overloaded";
                    Err(Refusal::new(RefusalKind::Unavailable, message)
                        .hint("give its machine more cores"))
                }
                Held::Doubted(key, ref request)
                    if let Err(refusal) = self.check_undoubted(key, request) =>
                {
                    Err(refusal)
                }
                Held::Early(key, request) | Held::Doubted(key, request) => {
                    self.handle_request(link, key, request, now);
                    self.make_records();
                    continue;
                }
            };
            self.polls.respond(link, response);
        }
        (self.liveness.backlog).end_turn(self.records.has_line(), now);
        self.report_line.end_turn();
    }

    // Outputs.

    /// When to call [`Manager::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Instant {
        let has_work = self.records.needs_turn() || !self.report_line.is_empty();
        let next_turn = has_work.then(|| self.liveness.now());
        [
            self.polls.next_deadline(),
            self.planner.plan_at(),
            next_turn,
        ]
        .into_iter()
        .flatten()
        .fold(self.tick_at, Instant::min)
    }

    /// The driver runs each and [hands it back](Self::handle_vote_check). They wait for no commit to the
    /// database, since they tell nobody anything.
    pub fn take_vote_checks(&mut self) -> Vec<VoteCheck> {
        self.vote_checks.take_due()
    }

    /// Ends a turn.
    pub fn take_outputs(&mut self) -> Outputs {
        let responses = self.polls.take_responses().into_iter();
        Outputs {
            changes: self.registry.take_changes(),
            responses: Vec::from_iter(responses.map(|(to, it)| (to, self.rights.screen(to, it)))),
            commands: std::mem::take(&mut self.commands),
        }
    }

    /// In a fleet it may be a few seconds old. Between two turns it shows only what has been committed, and volumes' records that
    /// their logs have stored as proposals.
    pub fn overview(&mut self) -> Overview {
        let (volumes, now) = (self.registry.kept_volumes().len(), self.liveness.now());
        self.overviews.recent(now).unwrap_or_else(|| {
            let overview = self.health(false).overview();
            self.overviews.keep(&overview, volumes, now);
            overview
        })
    }

    pub(crate) fn views(&self) -> Views<'_> {
        Views {
            registry: &self.registry,
            liveness: &self.liveness,
            watchers: &self.watchers,
            releases: &self.releases,
            planner: &self.planner,
            wall_clock: self.wall_clock,
            database_space: self.database_space,
            loads: &self.loads,
        }
    }

    fn health(&self, is_for_check: bool) -> HealthReport<'_> {
        HealthReport::new(self.views(), &self.records, &self.suspects, is_for_check)
    }

    fn revoked(&self) -> Revoked<'_> {
        Revoked {
            registry: &self.registry,
            liveness: &self.liveness,
            heartbeats: &self.heartbeats,
        }
    }

    fn records(&mut self) -> (&mut Records, Parts<'_>) {
        let Self {
            registry,
            liveness,
            quotas,
            upkeep,
            commands,
            ..
        } = self;
        (
            &mut self.records,
            Parts {
                heartbeats: &self.heartbeats,
                registry,
                liveness,
                quotas,
                upkeep,
                commands,
            },
        )
    }

    // Work that no request asks for.

    fn tick(&mut self) {
        let now = self.liveness.now();
        self.tick_at = now + TICK;
        if !self.registry.overrides.is_passive {
            self.liveness.notice_silence(&self.registry);
        }
        changed_disks::review(&mut self.registry, &self.liveness);
        maintenance::expire(&mut self.registry, self.wall_clock.as_secs());
        self.releases.review(&mut self.registry);
        self.notice_absent_nodes();
        self.review_doubts();
        self.records.check_more(&self.registry);
        self.loads.advance(now);
        for server in self.liveness.servers() {
            self.quotas
                .promises
                .release(&self.registry, &self.liveness, server);
        }
        self.review_trash();
        let placing = &mut Placing {
            liveness: &self.liveness,
            planner: &mut self.planner,
            quotas: &self.quotas,
        };
        image_copies::review(&mut self.registry, placing, self.wall_clock.as_secs());
        self.records.unpark();
        self.upkeep.review_more(&self.registry, &self.liveness);
        if self.save_at <= now {
            self.save_at = now + SAVE_INTERVAL;
            self.registry.save_standings();
        }
    }

    /// Takes each volume as far as it can go without an answer from the steward.
    fn make_records(&mut self) {
        // A petition may call for a review, and a review for a record.
        for _ in 0..2 {
            if (self.snapshot_sets).review(
                &mut self.registry,
                &mut self.upkeep,
                self.liveness.now(),
            ) {
                self.records.unpark();
            }
            self.quotas.review(&mut self.registry, &self.liveness);
            if !self.registry.overrides.is_passive {
                self.review_upkeep();
            }
            self.dispatch_events();
            let (records, mut parts) = self.records();
            records.advance(&mut parts);
        }

        for (sender, volume) in self.records.take_answered() {
            match sender {
                Sender::Link(link) => self.polls.expedite(link, self.liveness.now()),
                Sender::Steward(id) => self.commands.push(StewardCommand::Verdict(
                    id,
                    self.registry.credentials(volume),
                )),
            }
        }
    }

    fn review_trash(&mut self) {
        let (records, now) = (&self.records, self.liveness.now());
        self.registry
            .review_purges(|id| records.has_stalled(id, now));
        let (parts, starved) = (
            (&mut self.registry, &self.liveness),
            self.quotas.take_starved(),
        );
        (self.trash).review(parts, starved, self.wall_clock.as_secs());
    }

    fn review_upkeep(&mut self) {
        self.upkeep.review(
            &mut self.registry,
            &self.liveness,
            &self.watchers,
            &self.quotas,
            &mut self.commands,
        );
    }

    fn plan(&mut self) {
        self.dispatch_events();
        ballots::finish_changes(&mut self.registry, &self.liveness);
        self.dispatch_events();
        self.planner.plan(
            &mut self.registry,
            &self.liveness,
            &mut self.quotas,
            &mut self.upkeep,
        );
        self.dispatch_events();
    }

    fn notice_absent_nodes(&mut self) {
        // A recovering manager accepts no watches, so it misses nobody.
        let is_listening = self.registry.is_current() && !self.liveness.is_in_grace_period();
        let now = self.liveness.now();
        // A manager that often pauses must still come to miss a gateway.
        if is_listening || !self.registry.is_current() {
            self.watchers.set_listening(is_listening, now);
        }
        let ephemeral = self
            .registry
            .nodes
            .iter()
            .filter(|(_, node)| node.role == Role::Ephemeral);
        let absent =
            ephemeral.filter(|(name, _)| self.watchers.review_absence(name, is_listening, now));

        for name in absent.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.registry.remove_node(&name);
        }
        self.dispatch_events();
    }
}
