//! The manager's decisions, as a state machine: no sockets, no clock, no disk.
//!
//! [`Manager`] owns the parts and has no rules of its own but who may ask for what. It hands each
//! request to the part that has the rule, and then passes the registry's [`Event`]s on to the
//! others. No part calls the manager.
//!
//! | part | what it owns | stored |
//! |---|---|---|
//! | [`Registry`] | all that has been decided, and the key that signs it | yes |
//! | [`Liveness`], [`Watchers`] | which servers and nodes are up, and what they last said; the time | no |
//! | [`Heartbeats`] | what each server has yet to be told | no |
//! | [`Records`] | the petitions that wait, and the proposals that are on their way | no |
//! | [`Quotas`] | how the servers' space is promised | no |
//! | [`Upkeep`] | when a log is retired, and when the steward closes one | no |
//! | [`Planner`] | where shards go, and when a member is replaced | no |
//! | [`Recovery`] | relearning what an old copy of the state lacks | no |
//! | [`Claims`] | the attachments that hosts have claimed, until they can be judged | no |
//! | [`LongPolls`] | the requests that wait, and the responses that are ready | no |
//! | [`Suspects`], [`Loads`] | what nodes say of each other and of their traffic, for the admin | no |
//!
//! **Invariants.** Whenever a public method returns, every event has been passed on. A response or a
//! command to the steward leaves only together with the changes that it rests on
//! ([`Manager::take_outputs`]), so that the driver can commit those first.

use std::time::{Duration, Instant};

use stonework_control::message::{
    AdminRequest, NodeRequest, PETITION_WAIT, Reply, Request, Response, Stamp,
};
use stonework_control::{
    AttachmentId, Attachments, HeartbeatReport, Overview, Placement, Purpose, Refusal, RefusalKind,
    Role, Serving, SignedAttachment, TokenSecret,
};
use stonework_map::{NodeKey, Petition, PublicKey, ServerId, VolumeId};

use crate::audit::audit;
use crate::claims::{self, Claims};
use crate::confirmation::{self, Revoked};
use crate::database::Change;
use crate::heartbeats::{self, Heartbeats};
use crate::liveness::Liveness;
use crate::long_polls::{Link, LongPolls};
use crate::planner::Planner;
use crate::quotas::Quotas;
use crate::records::{Parts, Records, Sender, Stale, Ticket};
use crate::recovery::{self, Recovery};
use crate::registry::{Capacity, Event, Principal, Registry, State};
use crate::requests::idempotency::{self, Subject};
use crate::requests::{attachments, keys, nodes, servers, tokens, volumes};
use crate::settings::Settings;
use crate::status::{HealthReport, Loads, Suspects, Views};
use crate::steward::{StewardCommand, StewardReport};
use crate::upkeep::Upkeep;
use crate::watchers::Watchers;

/// How often the manager looks for servers that have fallen silent or have been down for too long.
const TICK: Duration = Duration::from_millis(500);

/// How often the servers' journal positions are stored. A disk that goes back by less is not noticed
/// by a manager that has restarted too.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// Any sharer may have the log closed. One that did so at once each time would keep the others from ever
/// writing, so they get this long to hear of a new log and use it.
const MIN_SHARED_LOG_LIFE: Duration = Duration::from_millis(50);

/// How long a doubted admin's request waits for the servers, which are usually on their way.
const DOUBT_WAIT: Duration = Duration::from_secs(3);

const MAX_WATCH_WAIT: Duration = Duration::from_secs(60);

/// No disk has more slots or bytes than this, and sums of such claims cannot overflow.
const MAX_SLOTS: u64 = 1 << 36;
const MAX_ROW_BYTES: u64 = 1 << 48;

/// A request whose response waits for news, or for its time.
enum Held {
    Heartbeat(ServerId),
    Watch(String),
    /// One that depends on who is up or on what they hold, before the servers have had time to
    /// report. Or a petition to close a shared log that has only just been made.
    Early(PublicKey, Request),
    /// One that rests on the right of an admin who may be revoked.
    Doubted(PublicKey, Request),
    /// One that has a ticket for the volume's next records.
    Record(VolumeId, Awaited),
}

/// What is answered once a volume's records are made.
enum Awaited {
    Petition {
        key: PublicKey,
        attachment: AttachmentId,
        is_refresh: bool,
    },
    Find {
        key: PublicKey,
        attachment: AttachmentId,
    },
    /// An admin's change, which stands even if its record is late.
    Change,
}

/// What a turn has brought. The rest may leave only once the changes are durable.
pub(crate) struct Outputs {
    pub(crate) changes: Vec<Change>,
    pub(crate) responses: Vec<(Link, Response)>,
    pub(crate) commands: Vec<StewardCommand>,
}

pub(crate) struct Manager {
    registry: Registry,
    liveness: Liveness,
    watchers: Watchers,
    heartbeats: Heartbeats,
    records: Records,
    quotas: Quotas,
    upkeep: Upkeep,
    planner: Planner,
    recovery: Recovery,
    claims: Claims,
    polls: LongPolls<Held>,
    suspects: Suspects,
    loads: Loads,
    commands: Vec<StewardCommand>,

    /// Since 1970.
    wall_clock: Duration,
    tick_at: Instant,
    save_at: Instant,
    /// The last scrub that a status has shown as over. Servers that were down may still make up for it.
    ended_scrub: u64,
}

impl Manager {
    /// `wall_clock` is the time since 1970.
    pub(crate) fn new(
        state: State,
        key: NodeKey,
        admins: &[PublicKey],
        settings: Settings,
        wall_clock: Duration,
        now: Instant,
    ) -> Self {
        let mut registry = Registry::new(state, key, admins);
        registry.begin_term(wall_clock.as_millis() as u64);
        let mut manager = Self {
            liveness: Liveness::new(&registry, now),
            watchers: Watchers::default(),
            heartbeats: Heartbeats::new(now),
            records: Records::default(),
            quotas: Quotas::new(&registry),
            upkeep: Upkeep::new(settings.holder_grace),
            planner: Planner::new(settings, now),
            recovery: Recovery::default(),
            claims: Claims::default(),
            polls: LongPolls::new(),
            suspects: Suspects::default(),
            loads: Loads::new(now),
            commands: Vec::new(),
            wall_clock,
            tick_at: now,
            save_at: now,
            ended_scrub: 0,
            registry,
        };
        manager.set_wall_clock(wall_clock);
        manager.dispatch_events();
        manager
    }

    pub(crate) fn registry(&self) -> &Registry {
        &self.registry
    }

    /// Says how long ago 1970 was. Only tokens and terms depend on it.
    pub(crate) fn set_wall_clock(&mut self, wall_clock: Duration) {
        self.wall_clock = wall_clock;
        self.recovery.wall_clock_ms = wall_clock.as_millis() as u64;
    }

    pub(crate) fn allow_for_takeover(&mut self, takeover: Duration) {
        self.liveness.allow_for_takeover(takeover);
    }

    /// Whether the link has a request that has had no response yet. It may not send another.
    pub(crate) fn owes(&self, link: Link) -> bool {
        self.polls.owes(link)
    }

    // Inputs.

    pub(crate) fn handle_request(
        &mut self,
        link: Link,
        key: PublicKey,
        request: Request,
        now: Instant,
    ) {
        self.liveness.set_time(now);
        self.polls.handle_request(link);
        if let Some(response) = self.route(link, key, request).transpose() {
            self.polls.respond(link, response);
        }
        self.dispatch_events();
    }

    pub(crate) fn handle_link_down(&mut self, link: Link, key: PublicKey, now: Instant) {
        self.liveness.set_time(now);
        if let Some(Held::Record(volume, _)) = self.polls.handle_link_down(link) {
            self.records.withdraw(volume, Sender::Link(link));
        }
        match self.registry.principal(&key) {
            Some(&Principal::Server(server)) => {
                self.liveness.handle_link_down(&self.registry, server, link)
            }
            Some(Principal::Node(node)) => self.watchers.handle_link_down(node, link),
            _ => {}
        }
    }

    pub(crate) fn handle_steward_report(&mut self, report: StewardReport, now: Instant) {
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
                    },
                );
            }
            StewardReport::Settled { volume, after } => self.upkeep.handle_settled(volume, after),
            StewardReport::Accusation(accusation) => {
                self.suspects
                    .handle_accusations(&self.registry, &self.liveness, key, &[accusation])
            }
        }
        self.dispatch_events();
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
    pub(crate) fn advance(&mut self, now: Instant) {
        self.liveness.set_time(now);
        self.records.begin_turn();
        let is_tick = self.tick_at <= now;
        if is_tick {
            self.tick();
        }
        if is_tick || self.planner.plan_at().is_some_and(|due| due <= now) {
            self.plan();
        }

        // A request that was held for the servers may call for a record, whose ticket is due at once.
        self.make_records();
        while let Some((link, held)) = self.polls.take_due(now) {
            let response = match held {
                Held::Heartbeat(server) => self.respond_to_report(server, link),
                Held::Watch(node) => self.respond_to_watch(&node),
                Held::Record(volume, awaited) => self.respond_after_record(link, volume, awaited),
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
    }

    // Outputs.

    /// When to call [`Manager::advance`] if nothing else happens.
    pub(crate) fn poll_timeout(&self) -> Instant {
        let next_turn = self.records.needs_turn().then(|| self.liveness.now());
        [
            self.polls.next_deadline(),
            self.planner.plan_at(),
            next_turn,
        ]
        .into_iter()
        .flatten()
        .fold(self.tick_at, Instant::min)
    }

    pub(crate) fn take_outputs(&mut self) -> Outputs {
        Outputs {
            changes: self.registry.take_changes(),
            responses: self.polls.take_responses(),
            commands: std::mem::take(&mut self.commands),
        }
    }

    /// It changes nothing, so it shows only what has been committed if it is taken between two
    /// turns.
    pub(crate) fn overview(&self) -> Overview {
        self.health().overview()
    }

    pub(crate) fn views(&self) -> Views<'_> {
        Views {
            registry: &self.registry,
            liveness: &self.liveness,
            watchers: &self.watchers,
            planner: &self.planner,
        }
    }

    fn health(&self) -> HealthReport<'_> {
        HealthReport::new(self.views(), &self.suspects, &self.loads)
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
                registry,
                liveness,
                quotas,
                upkeep,
                commands,
            },
        )
    }

    // Requests.

    /// Decides by the caller's role what a request may do. `Ok(None)` means that the request is
    /// held.
    fn route(
        &mut self,
        link: Link,
        key: PublicKey,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        if let Request::Heartbeat(report) = &request {
            // This is done for any key, since an old state may not know the server.
            let _ =
                (self.recovery).handle_shown(&mut self.registry, &mut self.records, &report.shown);
            recovery::enrol(&mut self.registry, key, report);
            self.dispatch_events();
        } else if self.check_undoubted(key, &request).is_err() {
            let until = self.liveness.now() + DOUBT_WAIT;
            self.polls.hold(link, until, Held::Doubted(key, request));
            return Ok(None);
        } else if !self.registry.is_current() {
            self.screen_in_recovery(key, &request)?;
        }

        match (self.registry.principal(&key).cloned(), request) {
            (Some(Principal::Server(server)), Request::Heartbeat(report)) => {
                self.handle_report(link, server, *report).map(|()| None)
            }
            (Some(Principal::Node(node)), Request::Node(request)) => {
                if let Some(until) = self.spares_log_until(&request) {
                    self.polls
                        .hold(link, until, Held::Early(key, Request::Node(request)));
                    return Ok(None);
                }
                self.handle_node_request(link, key, node, request)
            }
            (Some(Principal::Admin), request)
                if self.needs_all_reports(&request) || self.needs_limit(&request) =>
            {
                self.hold_for_servers(link, key, request);
                Ok(None)
            }
            (Some(Principal::Admin), Request::Admin(request)) => self.apply(key, request).map(Some),
            (Some(Principal::Admin), Request::Once(stamp, request)) => {
                match self.apply_once(key, stamp, request)? {
                    // The admin's next step may count on the record, such as an opening at the new size.
                    Reply::Volume(view) if self.registry.volumes[&view.id].is_ahead_of_record() => {
                        self.hold_for_record(
                            view.id,
                            Ticket::to_wait(Sender::Link(link), key),
                            link,
                            Awaited::Change,
                        );
                        Ok(None)
                    }
                    reply => Ok(Some(reply)),
                }
            }
            (_, Request::Vouch(admin)) if key == self.registry.meta.manager => {
                self.registry.vouch_for(&admin);
                audit!(WARN, %admin, "the manager's key has vouched for an admin");
                Ok(Some(Reply::Done))
            }
            (_, Request::Join { name, secret }) => self.join(key, &name, &secret).map(Some),
            (_, request) => self
                .registry
                .check_registered(&key)
                .and(Err(wrong_role(&key, &request))),
        }
    }

    /// Refuses the request of an admin who may be revoked, and the use of such an admin's token.
    fn check_undoubted(&self, key: PublicKey, request: &Request) -> Result<(), Refusal> {
        let admin = match request {
            Request::Admin(_) | Request::Once(..) => Some(key),
            Request::Join { name, secret } => {
                let token = self.registry.tokens.get(name);
                token
                    .filter(|it| it.hash == secret.hash())
                    .map(|it| it.issuer)
            }
            _ => None,
        };
        admin.map_or(Ok(()), |it| self.registry.check_undoubted(&it))
    }

    fn review_doubts(&mut self) {
        if self.registry.doubts_admins() {
            self.recovery
                .review_doubts(&mut self.registry, &self.liveness);
            if !self.registry.doubts_admins() {
                let is_doubted = |held: &Held| matches!(held, Held::Doubted(..));
                self.polls.expedite_all(self.liveness.now(), is_doubted);
            }
        }
    }

    /// Refuses what a manager could get wrong while its state is out of date.
    fn screen_in_recovery(&mut self, key: PublicKey, request: &Request) -> Result<(), Refusal> {
        let registry = &mut self.registry;
        match request {
            Request::Node(request) if registry.check_key_is_unused(&key).is_ok() => {
                if let NodeRequest::Claim(claims) = request {
                    claims
                        .iter()
                        .for_each(|it| _ = self.claims.submit(registry, key, it));
                }
                let message = "the manager is recovering, and does not know this node yet";
                Err(Refusal::new(RefusalKind::Forgotten, message))
            }
            Request::Admin(request) | Request::Once(_, request) => {
                if registry.is_admin(&key) && !registry.is_listed_as_admin(&key) {
                    let message =
                        "the manager is recovering, and obeys only the `admins` in its file";
                    return Err(Refusal::new(RefusalKind::Unauthorized, message)
                        .hint("use one of those, and join this admin again afterwards"));
                }
                let is_allowed =
                    !request.is_change() || matches!(request, AdminRequest::Resume { .. });
                if is_allowed {
                    Ok(())
                } else {
                    registry.check_current()
                }
            }
            Request::Node(NodeRequest::Find { .. } | NodeRequest::TakeOver { .. })
            | Request::Join { .. } => registry.check_current(),
            _ => Ok(()),
        }
    }

    /// Just after a start, placement would pass over servers that have yet to report, and the
    /// status would call them down. The end of a recovery would fence the hosts that have yet to call.
    fn needs_all_reports(&self, request: &Request) -> bool {
        use AdminRequest::{CreateVolume, PlaceVolume, Resume, Status};
        let (Request::Admin(request) | Request::Once(_, request)) = request else {
            return false;
        };
        match request {
            CreateVolume(_) | PlaceVolume(..) | Status { .. } => {
                self.liveness.expects_servers(&self.registry)
            }
            Resume { .. } => !self.registry.is_current() && self.liveness.is_in_grace_period(),
            _ => false,
        }
    }

    /// Just after a start, a takeover would be refused for a gateway that is about to name its limit.
    fn needs_limit(&self, request: &Request) -> bool {
        matches!(request, Request::Once(_, AdminRequest::Attach { node, .. }) if self.may_be_full(node))
    }

    /// Whether the manager has just started, and must hear from this gateway to know that it has room.
    fn may_be_full(&self, node: &str) -> bool {
        let attached = self.registry.attachments_of(node);
        self.liveness.is_in_grace_period()
            && attached.is_ok_and(|it| it.len() >= Attachments::MIN_SERVED)
            && self.registry.nodes[node].role == Role::Gateway
            && !self.watchers.has_watched(node)
    }

    /// The time for which this request must wait, if it would close a shared log too soon.
    fn spares_log_until(&self, request: &NodeRequest) -> Option<Instant> {
        let &NodeRequest::Petition {
            volume,
            petition: Petition::Retire(log),
            ..
        } = request
        else {
            return None;
        };
        let until = self.records.shared_at(volume)? + MIN_SHARED_LOG_LIFE;
        (self.registry.volume(volume).log.id == log && until > self.liveness.now()).then_some(until)
    }

    fn hold_for_servers(&mut self, link: Link, key: PublicKey, request: Request) {
        self.polls.hold(
            link,
            self.liveness.grace_period_end(),
            Held::Early(key, request),
        );
    }

    /// Has each request that is held for the servers looked at again.
    fn release_early_requests(&mut self) {
        self.polls
            .expedite_all(self.liveness.now(), |held| matches!(held, Held::Early(..)));
    }

    fn hold_for_record(&mut self, volume: VolumeId, ticket: Ticket, link: Link, awaited: Awaited) {
        self.records.submit(volume, ticket);
        let until = self.liveness.now() + PETITION_WAIT;
        self.polls.hold(link, until, Held::Record(volume, awaited));
    }

    fn respond_after_record(&mut self, link: Link, volume: VolumeId, awaited: Awaited) -> Response {
        let is_late = self.records.withdraw(volume, Sender::Link(link));
        match awaited {
            Awaited::Change => Ok(Reply::Volume(self.views().volume(volume))),
            Awaited::Petition {
                key,
                attachment,
                is_refresh,
            } => {
                self.check_attached(attachment, volume, &key)?;
                if is_late && !is_refresh || self.registry.volumes[&volume].needs_relearning {
                    let message = "the volume's next record waits for its servers, or for space";
                    return Err(Refusal::new(RefusalKind::Unavailable, message)
                        .hint("see `stonework status`"));
                }
                Ok(Reply::Credentials(
                    self.registry.credentials_of(attachment).signed().into(),
                ))
            }
            Awaited::Find { key, attachment } => {
                self.check_attached(attachment, volume, &key)?;
                Ok(Reply::Attachment(Box::new(SignedAttachment {
                    attachment: attachments::describe(&self.registry, attachment),
                    credentials: self.registry.credentials_of(attachment).signed(),
                })))
            }
        }
    }

    fn check_attached(
        &self,
        id: AttachmentId,
        volume: VolumeId,
        key: &PublicKey,
    ) -> Result<(), Refusal> {
        if self.registry.is_attached(id, volume, key) {
            return Ok(());
        }
        // A recovery that has begun meanwhile may yet find the attachment.
        self.registry.check_current()?;
        if claims::is_awaited(&self.registry, id, volume) {
            let message =
                "the manager's state is from a back-up or a copy, and lacks this attachment";
            return Err(Refusal::new(RefusalKind::Unavailable, message));
        }
        let message = format!(
            "the volume was detached from {}",
            self.registry.name_of(key)
        );
        Err(Refusal::new(RefusalKind::NotAttached, message))
    }

    fn handle_node_request(
        &mut self,
        link: Link,
        key: PublicKey,
        node: String,
        request: NodeRequest,
    ) -> Result<Option<Reply>, Refusal> {
        let (now, sender) = (self.liveness.now(), Sender::Link(link));
        let (volume, petition, awaited) = match request {
            NodeRequest::Find { volume } => {
                let (attachment, volume) = attachments::find(&self.registry, &node, &volume)?;
                (volume, None, Awaited::Find { key, attachment })
            }
            NodeRequest::Petition {
                attachment,
                volume,
                petition,
            } => {
                self.check_attached(attachment, volume, &key)?;
                if self.registry.holder(volume) == Some(&node) {
                    self.upkeep.note_word_from_holder(volume, now);
                }
                if let Petition::Share | Petition::Retire(_) | Petition::Rest = petition {
                    attachments::note_petition(&mut self.registry, attachment, &petition);
                    self.upkeep.review_now(volume);
                }
                let is_refresh = petition == Petition::Refresh;
                let petition = (!is_refresh).then_some((attachment, petition));
                (
                    volume,
                    petition,
                    Awaited::Petition {
                        key,
                        attachment,
                        is_refresh,
                    },
                )
            }
            NodeRequest::TakeOver { attachment, volume } => {
                self.check_attached(attachment, volume, &key)?;
                attachments::take_over(&mut self.registry, attachment)?;
                let is_refresh = false;
                (
                    volume,
                    None,
                    Awaited::Petition {
                        key,
                        attachment,
                        is_refresh,
                    },
                )
            }
            NodeRequest::Watch {
                seen,
                serving,
                max_volumes,
                wait_ms,
            } => {
                self.watchers.note_max_volumes(&node, max_volumes);
                return self
                    .handle_watch(link, node, seen, serving, wait_ms)
                    .map(|()| None);
            }
            NodeRequest::Claim(mut claims) => {
                claims.retain(|it| self.claims.submit(&mut self.registry, key, it));
                return Ok(Some(Reply::Kept(claims.iter().map(|it| it.id).collect())));
            }
            NodeRequest::Traffic(traffic) => {
                let interval =
                    self.loads
                        .handle_traffic(node, traffic, self.registry.nodes.len(), now);
                return Ok(Some(Reply::Number(interval.as_millis() as u64)));
            }
            NodeRequest::Accuse(accusations) => {
                self.suspects
                    .handle_accusations(&self.registry, &self.liveness, key, &accusations);
                return Ok(Some(Reply::Done));
            }
        };

        let ticket = match petition {
            Some((attachment, petition)) => Ticket {
                sender,
                key,
                attachment: Some(attachment),
                petition,
            },
            // An opening that followed the present generation would come to nothing.
            None if self.registry.volumes[&volume].needs_fence => Ticket::to_wait(sender, key),
            None => return self.respond_after_record(link, volume, awaited).map(Some),
        };
        self.hold_for_record(volume, ticket, link, awaited);
        Ok(None)
    }

    /// Holds the watch if the node has `seen` its attachments as they are.
    fn handle_watch(
        &mut self,
        link: Link,
        node: String,
        seen: u64,
        serving: Vec<Serving>,
        wait_ms: u32,
    ) -> Result<(), Refusal> {
        let is_unchanged = attachments::list(&self.registry, &node)?.digest == seen;
        let wait = if is_unchanged {
            Duration::from_millis(wait_ms.into()).min(MAX_WATCH_WAIT)
        } else {
            Duration::ZERO
        };
        let until = self.liveness.now() + wait;

        if self.may_be_full(&node) {
            self.release_early_requests();
        }
        self.watchers.handle_watch(
            &node,
            link,
            (self.liveness.now(), until),
            serving,
            self.registry.attachments_of(&node)?,
        );
        self.polls.hold(link, until, Held::Watch(node));
        Ok(())
    }

    fn respond_to_watch(&self, node: &str) -> Response {
        attachments::list(&self.registry, node).map(Reply::Attachments)
    }

    fn join(&mut self, key: PublicKey, name: &str, secret: &TokenSecret) -> Response {
        let mut joined = tokens::join(
            &mut self.registry,
            key,
            name,
            secret,
            self.wall_clock.as_secs(),
        )?;
        if self.registry.tokens[name].purpose == Purpose::NewKey {
            self.plan();
            joined.unconfirmed = self.revoked().check_old_keys(name).err();
        }
        Ok(Reply::Joined(joined))
    }

    /// Applies an admin's request unless its stamp shows that it has been applied or overtaken.
    fn apply_once(&mut self, admin: PublicKey, stamp: Stamp, request: AdminRequest) -> Response {
        let has_applied = self.registry.has_applied(stamp.key);
        if has_applied && let Some(subject) = idempotency::subject(&request) {
            return match subject {
                Subject::Volume(name) => self.show_volume(&name),
                // A recovery may have given the deletion up, and an older volume may have had the name.
                Subject::DeletedVolume(_) if stamp.seen_changes < self.registry.meta.resumed_at => {
                    Err(confirmation::unknown_outcome())
                }
                Subject::DeletedVolume(name) => {
                    volumes::last_deleted(&self.registry, &name).map(|id| Reply::Number(id.0))
                }
                Subject::Server(name) => self.show_server(&name),
                Subject::Nothing => Ok(Reply::Done),
            };
        }

        let targets = idempotency::targets(&self.registry, &request);
        idempotency::check_not_overtaken(&self.registry, stamp, &targets)?;
        if let AdminRequest::Resume { .. } = request {
            idempotency::check_may_resume(&self.registry, stamp)?;
        }
        // Its token may be spent by now, and must not be made anew.
        if has_applied && let AdminRequest::Invite(it) = &request {
            return tokens::invited_kind(&self.registry, &it.name, &it.purpose).map(Reply::Invited);
        }
        let number = self.registry.count_applied();
        let reply = self.apply(admin, request)?;
        if !has_applied && !targets.is_empty() {
            self.registry.note_applied(number, stamp.key, targets);
        }
        Ok(reply)
    }

    /// Applies an admin's request. The caller has checked the admin's role, and that the state is current.
    fn apply(&mut self, admin: PublicKey, request: AdminRequest) -> Response {
        use AdminRequest::*;
        let Self {
            registry,
            liveness,
            planner,
            quotas,
            ..
        } = self;
        let done = |()| Reply::Done;

        // The requests that change a volume all respond with the volume. The others return early.
        let volume = match request {
            CreateVolume(spec) => volumes::create(
                registry,
                liveness,
                planner,
                quotas,
                spec,
                Placement::default(),
            )?,
            PlaceVolume(spec, placement) => {
                volumes::create(registry, liveness, planner, quotas, spec, placement)?
            }
            ResizeVolume {
                name,
                size_bytes,
                force,
            } => volumes::resize(registry, liveness, planner, &name, size_bytes, force)?,
            LimitVolume { name, limits } => volumes::set_limits(registry, &name, limits)?,
            Attach {
                volume,
                node,
                access,
                force,
            } => {
                let kind = attachments::Kind::Plain(access);
                attachments::attach(registry, &self.watchers, &volume, node, kind, force)?
            }
            AttachStandby {
                volume,
                node,
                force,
            } => {
                let kind = attachments::Kind::Standby;
                attachments::attach(registry, &self.watchers, &volume, node, kind, force)?
            }
            Detach { volume, node } => attachments::detach(registry, &volume, node.as_deref())?,
            DeleteVolume { name, force } => {
                return volumes::delete(registry, admin, &name, force)
                    .map(|id| Reply::Number(id.0));
            }
            CheckDeletion(id) => {
                return confirmation::check_deletion(registry, liveness, id).map(done);
            }
            ShowVolume { name } => return self.show_volume(&name),
            ListVolumes { after } => return Ok(Reply::Volumes(self.views().volumes(after))),

            AddServer { name, key, domain } => return self.add_server(name, key, domain),
            DrainServer { name, drain } => return self.drain_server(&name, drain),
            RemoveServer { name, force } => return self.remove_server(&name, force),
            ListServers => return Ok(Reply::Servers(self.views().servers())),
            CanStop { servers, within_ms } => {
                return servers::blockers_of_stopping(registry, liveness, &servers, within_ms)
                    .map(Reply::Blockers);
            }

            AddNode { name, key, role } => return nodes::add(registry, name, key, role).map(done),
            RemoveNode {
                name,
                force,
                revoke: true,
            } => return nodes::remove_and_revoke(registry, admin, &name, force).map(done),
            RemoveNode { name, force, .. } => {
                return nodes::remove(registry, &name, force).map(done);
            }
            ListNodes { after } => return Ok(Reply::Nodes(self.views().nodes(after))),
            Invite(invitation) => {
                return tokens::invite(registry, admin, invitation, self.wall_clock.as_secs())
                    .map(Reply::Invited);
            }
            Revoke { who, force } => {
                keys::revoke(registry, liveness, admin, &who, force)?;
                self.plan();
                return Ok(Reply::Done);
            }
            CheckRevocation(key) => return self.revoked().check_key(&key).map(done),

            Status { sync_check: check } => return Ok(self.status(check)),
            Overview => return Ok(Reply::Overview(Box::new(self.overview()))),
            StartSyncCheck => return Ok(Reply::Number(self.start_sync_check())),
            CountChanges => return Ok(Reply::Number(registry.count_applied())),
            CheckChange(key) => return confirmation::check_change(registry, key).map(done),
            StartScrub => {
                let has_ended = registry.meta.scrub == self.ended_scrub;
                let scrub = registry.start_scrub(|server| !has_ended && liveness[server].is_up());
                return Ok(Reply::Number(scrub));
            }
            SetRebuildRate { bytes_per_second } => {
                return servers::set_rebuild_rate(registry, bytes_per_second).map(done);
            }
            Resume { force } => {
                return self
                    .recovery
                    .resume(registry, liveness, force)
                    .map(Reply::Recovered);
            }
            ConfirmName { name, id } => {
                return registry.confirm_name(&name, id).map(done);
            }
            Rename { old, new, domain } => {
                return recovery::rename(registry, &old, new, domain).map(done);
            }
        };
        self.dispatch_events();
        Ok(Reply::Volume(self.views().volume(volume)))
    }

    fn show_volume(&self, name: &str) -> Response {
        Ok(Reply::Volume(
            self.views().volume(self.registry.find_volume(name)?),
        ))
    }

    fn show_server(&self, name: &str) -> Response {
        Ok(Reply::Server(Box::new(
            self.views().server(self.registry.find_server(name)?),
        )))
    }

    fn add_server(&mut self, name: String, key: PublicKey, domain: String) -> Response {
        let id = servers::add(&mut self.registry, name, key, domain)?;
        self.dispatch_events();
        Ok(Reply::Server(Box::new(self.views().server(id))))
    }

    fn remove_server(&mut self, name: &str, force: bool) -> Response {
        let id = self.registry.find_server(name)?;
        if !force && self.registry.groups_of(id).next().is_none() {
            let behind = servers::nodes_with_old_records(
                &self.registry,
                &self.watchers,
                &mut self.upkeep,
                id,
            );
            if !behind.is_empty() {
                // Their next watches say what they have by then.
                behind.iter().for_each(|node| self.wake_node(node));
                return Err(servers::old_records(name, &behind));
            }
        }
        servers::remove(&mut self.registry, &self.liveness, name, force)?;
        self.upkeep.review_soon();
        self.plan();
        Ok(Reply::Done)
    }

    fn drain_server(&mut self, name: &str, is_draining: bool) -> Response {
        servers::set_draining(&mut self.registry, name, is_draining)?;
        self.plan();
        // The plan may have ended the removal of this very server.
        self.show_server(name)
    }

    fn status(&mut self, check: u64) -> Reply {
        if self.liveness.take_answered_check(&self.registry) {
            self.handle_answered_check();
        }
        // Between the end of one move and the start of the next, a drain would seem to be over.
        if self.planner.plan_at().is_some() {
            self.plan();
        }
        let status = self.health().status(check);
        if let Some(scrub) = &status.scrub
            && scrub.finished as usize + scrub.down.len() >= scrub.servers as usize
        {
            self.ended_scrub = scrub.number;
        }
        Reply::Status(Box::new(status))
    }

    /// An admin is about to be told that any 2f servers can be spared. That is false while a member lacks
    /// a segment that no commit has, so such a volume must commit first.
    fn handle_answered_check(&mut self) {
        for id in self.registry.kept_volumes().clone() {
            if (self.liveness).is_uneven(&self.registry, self.registry.volume(id)) {
                self.registry.expose(id);
                self.upkeep.review_now(id);
            }
        }
        self.planner.plan_soon(self.liveness.now());
    }

    /// From now on, members count as in sync only by later reports, of the present records.
    fn start_sync_check(&mut self) -> u64 {
        self.liveness.begin_check(&self.registry);
        self.handle_event(Event::CommandsChanged);
        self.registry.meta.term.0
    }

    // Servers' reports.

    /// Holds the report, unless it is refused.
    fn handle_report(
        &mut self,
        link: Link,
        server: ServerId,
        report: HeartbeatReport,
    ) -> Result<(), Refusal> {
        let now = self.liveness.now();
        heartbeats::check_address(&report.address)?;
        let responded_at = self.heartbeats.responded_at(server, link);
        let has_come_up = !self.liveness[server].is_up();
        let was_admitted = self.liveness[server].is_admitted();
        self.handle_stored_facts(server, &report)?;

        let before = self.registry.servers[&server].last_seat(server);
        let admission = self.registry.admit(server, &report.member);
        let entry = &self.registry.servers[&server];
        let has_restarted = before.start.0 > 0 && entry.standing.has_restarted_since(before);
        if has_restarted && entry.standing.has_forgotten(before) {
            tracing::warn!(
                server = entry.name,
                "a server is back with an empty or different disk"
            );
            self.liveness
                .note_disk_change(&mut self.registry, server, &report.member);
        }
        let entry = &self.registry.servers[&server];
        if has_come_up {
            tracing::info!(
                server = entry.name,
                address = report.address,
                "a server is up"
            );
        }
        self.suspects.handle_accusations(
            &self.registry,
            &self.liveness,
            entry.key,
            &report.accusations,
        );
        if has_restarted || has_come_up && self.liveness[server].has_reported() {
            self.liveness.note_return(server);
            self.registry.note_absence(server);
            for volume in self.registry.volumes_on(server) {
                self.liveness.require(self.registry.volume(volume));
            }
        }
        if report.scrub.finished {
            self.registry
                .note_scrubbed(server, report.scrub.number, report.scrub.damaged);
        }
        let was_awaited = self.recovery.awaits(&self.registry, server);
        let is_enrolled = (report.enrolment.as_ref())
            .is_some_and(|it| *it.claim() == self.registry.enrolment(server));
        self.recovery
            .handle_report(server, responded_at.is_none(), &report.shown);
        self.liveness
            .handle_report(&self.registry, server, link, report, responded_at);

        if was_awaited && !self.recovery.awaits(&self.registry, server) {
            let server = self.registry.server_name(server);
            tracing::info!(server, "a server has shown all its records");
            self.review_doubts();
        }
        if self.recovery.awaits(&self.registry, server) || self.liveness[server].is_newly_ahead() {
            self.heartbeats.note_new_commands(server);
        }
        let admission =
            admission.filter(|_| !self.liveness.awaits_former_disk(&self.registry, server));
        let until =
            self.heartbeats
                .handle_report(&self.registry, &self.liveness, server, link, admission);
        self.polls.hold(link, until, Held::Heartbeat(server));
        if !is_enrolled {
            self.heartbeats.queue_enrolment(server);
        }

        if self.quotas.release(&self.registry, &self.liveness, server) {
            self.records.unpark();
        }
        if self.liveness[server].is_admitted() && !was_admitted {
            self.upkeep.review_soon();
        }
        if has_come_up
            || self
                .registry
                .groups_of(server)
                .any(|it| it.former.is_some())
        {
            self.planner.plan_soon(now);
        }
        if has_come_up
            && self.liveness.is_in_grace_period()
            && !self.liveness.expects_servers(&self.registry)
        {
            self.release_early_requests();
        }
        Ok(())
    }

    /// Stores a new address or capacity, and refuses a server whose address or run changes too often.
    fn handle_stored_facts(
        &mut self,
        server: ServerId,
        report: &HeartbeatReport,
    ) -> Result<(), Refusal> {
        let entry = &self.registry.servers[&server];
        let capacity = Capacity {
            slots: report.usage.slots.min(MAX_SLOTS),
            row_bytes: report.usage.row_bytes.min(MAX_ROW_BYTES),
        };
        // A store that shares its file system has another capacity in each report.
        let differs = |old: u64, new: u64| old.abs_diff(new) > old / 128;
        let has_new_capacity = differs(entry.capacity.slots, capacity.slots)
            || differs(entry.capacity.row_bytes, capacity.row_bytes);
        let has_new_address = entry.address.as_ref() != Some(&report.address);
        let has_moved = has_new_address && entry.address.is_some();

        let mut standing = entry.standing;
        standing.handle_report(server, &report.member, self.registry.meta.term);
        let is_urgent = has_new_address || standing.has_restarted_since(entry.last_seat(server));
        if (is_urgent || has_new_capacity) && self.liveness.allow_change(server, has_moved) {
            self.registry.set_capacity(server, capacity);
            if has_new_address {
                self.registry.set_address(server, &report.address);
                self.planner.plan_soon(self.liveness.now());
            }
        } else if is_urgent {
            let message = "this server restarts or changes its address too often";
            return Err(Refusal::new(RefusalKind::Unavailable, message)
                .hint("run one process for each key"));
        }
        Ok(())
    }

    fn respond_to_report(&mut self, server: ServerId, link: Link) -> Response {
        if self.liveness.get(server).and_then(|server| server.link()) != Some(link) {
            let message = "this server was removed, or has reported on another connection";
            return Err(Refusal::new(RefusalKind::Unavailable, message));
        }
        let mut commands =
            self.heartbeats
                .take_commands(&self.registry, server, self.liveness.now());
        self.recovery
            .ask(&self.registry, &self.liveness, &mut commands);
        Ok(Reply::ManagerCommands(commands))
    }

    // Work that no request asks for.

    fn tick(&mut self) {
        let now = self.liveness.now();
        self.tick_at = now + TICK;
        self.liveness.notice_silence(&self.registry);
        self.liveness.review_blank_disks(&mut self.registry);
        self.notice_absent_nodes();
        self.review_doubts();
        self.records.check_more(&self.registry);
        self.loads.advance(now);
        for server in self.liveness.servers() {
            self.quotas.release(&self.registry, &self.liveness, server);
        }
        self.records.unpark();
        self.upkeep.review_soon();
        if self.save_at <= now {
            self.save_at = now + SAVE_INTERVAL;
            self.registry.save_standings();
        }
    }

    /// Takes each volume as far as it can go without an answer from the steward.
    fn make_records(&mut self) {
        // A petition may call for a review, and a review for a record.
        for _ in 0..2 {
            (self.quotas).review(&mut self.registry, self.liveness.now());
            self.upkeep.review(
                &mut self.registry,
                &self.liveness,
                &self.watchers,
                &self.quotas,
                &mut self.commands,
            );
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

    fn plan(&mut self) {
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

    // Events.

    /// Tells the other parts what has changed in the registry. Call it before any of them relies on
    /// the change.
    fn dispatch_events(&mut self) {
        for event in self.registry.take_events() {
            self.handle_event(event);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::RecordChanged(server, record) => {
                self.heartbeats.queue_record(server, record);
                self.wake_server(server);
            }
            Event::CommandsChanged => {
                for server in self.liveness.servers().collect::<Vec<_>>() {
                    self.heartbeats.note_new_commands(server);
                    self.wake_server(server);
                }
            }
            Event::RecordWanted(volume) => self.records.wake(volume),
            Event::AttachmentsChanged { node } => self.wake_node(&node),
            Event::Detached { node, attachment } => {
                self.watchers.forget_attachment(&node, attachment);
                self.wake_node(&node);
            }
            Event::ServerRegistered(server) => {
                self.liveness.add_server(server);
                self.heartbeats.remove_server(server);
            }
            Event::ServerKeyChanged(server) => self.liveness.mark_down(server),
            Event::ServerRelocated => {
                let volumes = self.records.under_way().chain(self.upkeep.settling());
                self.commands.extend(
                    volumes.map(|id| StewardCommand::Locate(self.registry.credentials(id))),
                );
            }
            Event::ServerRemoved(server, key) => {
                self.liveness.remove_server(server);
                self.heartbeats.remove_server(server);
                self.suspects.forget_accuser(&key);
                self.suspects.forget_suspect(&key);
            }
            Event::NodeKeyChanged { node } => {
                self.wake_node(&node);
                self.watchers.forget_watches(&node);
            }
            Event::NodeRenamed { old, new } => {
                self.wake_node(&old);
                self.watchers.rename_node(&old, new);
            }
            Event::NodeRemoved { node, key } => {
                self.wake_node(&node);
                self.watchers.remove_node(&node);
                self.suspects.forget_accuser(&key);
            }
            Event::KeyRetired(key) => self.suspects.forget_accuser(&key),
            Event::RevocationRelearned => self.heartbeats.resend_revocations(),
            Event::FoundStale => self.quotas = Quotas::new(&self.registry),
        }
    }

    /// Has the server's report, if one is held, responded to as soon as the server's pace allows.
    fn wake_server(&mut self, server: ServerId) {
        if let Some(link) = self.liveness.get(server).and_then(|server| server.link()) {
            self.polls
                .expedite(link, self.heartbeats.earliest_response(server));
        }
    }

    /// Has the node's watches responded to in this turn.
    fn wake_node(&mut self, node: &str) {
        for link in self.watchers.links(node) {
            self.polls.expedite(link, self.liveness.now());
        }
    }
}

fn wrong_role(key: &PublicKey, request: &Request) -> Refusal {
    let role = match request {
        Request::Heartbeat(_) => "a server",
        Request::Node(_) => "a gateway or a client",
        Request::Admin(_) | Request::Once(..) => "an admin",
        Request::Rows { .. } | Request::Vouch(_) => "the manager itself",
        Request::Join { .. } => "the bearer of a token",
    };
    Refusal::new(
        RefusalKind::Unauthorized,
        format!("only {role} may ask that, and the key {key} has another role"),
    )
    .hint("check which configuration file is in use")
}
