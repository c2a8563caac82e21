//! The manager's process: the state machine and the steward as they ship, and the links that reach them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use stonework_control::message::{NodeRequest, Reply, Request, Response};
use stonework_control::{AttachmentId, Error};
use stonework_manager_core::{
    DatabaseCopy, FixedQuota, Intervention, Link, Overrides, Provenance, Simulated,
    SimulatedSettings, Steward, StewardCommand, StewardReport,
};
use stonework_map::{Credentials, Petition, PublicKey, ServerId, Term, VolumeId};
use stonework_task::{Driver, PetitionId, Time};
use stonework_volume::Resources;

use crate::attachments::Attachments;
use crate::network::{Event, Network};
use crate::world::Role;
use crate::{Judge, NodeId, Setup, World, keys};

/// How long a holder may be silent or deaf before the steward deposes it.
pub(crate) const HOLDER_GRACE: Duration = Duration::from_secs(180);

/// How long a manager takes to start. Its term is the time, which must not be its predecessor's.
const START_TIME: Duration = Duration::from_millis(100);

/// A term is a millisecond of the clock, which two managers must not share. So each moves the clock on.
const TERM_SPACING: Duration = Duration::from_millis(5);

/// A manager takes a longer step of its clock for a pause of its own.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(500);

/// What outlives the managers' processes.
pub(crate) struct Managers {
    /// The one that calls reach, unless none is up.
    pub leader: Option<NodeId>,
    /// The last leader's database, while none is up.
    database: DatabaseCopy,
    pub backup: DatabaseCopy,
    /// It never runs, and lends the others its key and its settings.
    model: Simulated,
    /// What the managers' clock showed, or would have, when the run began.
    origin: Rc<Cell<Instant>>,
    /// What that clock showed when the newest manager started.
    last_start: Instant,
    overrides: Overrides,
    last_link: Link,
}

impl Managers {
    pub fn new(setup: &Setup) -> Self {
        let origin = Instant::now();
        let model = Simulated::new(keys::manager().clone(), settings(setup), origin);
        let quota = FixedQuota {
            first_parts: setup.quota_parts,
            max_parts: setup.max_quota_parts,
            is_lowered: setup.lowers_quotas,
        };
        let is_fixed = setup.control != Control::None;
        Self {
            leader: None,
            database: model.copy(),
            backup: model.copy(),
            model,
            origin: Rc::new(origin.into()),
            last_start: origin,
            overrides: Overrides {
                groups: None,
                log_servers: vec![Vec::new(); 2 * usize::from(is_fixed)],
                log_quota_bytes: is_fixed.then_some(setup.log_quota_bytes),
                quota: is_fixed.then_some(quota),
                page_bytes: None,
                volumes: None,
                is_passive: setup.control == Control::Steps,
            },
            last_link: 0,
        }
    }

    pub fn new_link(&mut self) -> Link {
        self.last_link += 1;
        self.last_link
    }
}

fn settings(setup: &Setup) -> SimulatedSettings {
    let is_free = setup.control == Control::None;
    SimulatedSettings {
        grace: Duration::from_secs(if is_free { 5 } else { 40 }),
        holder_grace: HOLDER_GRACE,
        trash: Duration::ZERO,
        shards_per_server: setup.groups,
        reviews_per_tick: 1024,
        moves_per_server: 2 * usize::from(is_free),
    }
}

/// How much of the manager's behaviour a run decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Servers report, hosts hear news and the manager acts unasked only at a step that says so. The run also
    /// makes the choices of [`Control::Choices`].
    Steps,
    /// All that happens by itself, but the run places the logs and sets the quotas.
    Choices,
    /// The manager also places the logs, sets the quotas by the servers' disks, and moves shards.
    None,
}

/// Who waits on a link.
pub(crate) enum Waiter {
    Report(ServerId, NodeId),
    Watch(NodeId),
    Petition(Petitioner),
}

/// What a petition's verdict depends on.
pub(crate) struct Petitioner {
    node: NodeId,
    id: PetitionId,
    is_refresh: bool,
    /// A passive manager still does for a sharer what that asks of the steward.
    review: Option<VolumeId>,
}

/// One run of a manager.
pub(crate) struct Manager {
    pub core: Simulated,
    steward: Steward,
    origin: Rc<Cell<Instant>>,
    time: Time,
    term: Term,
    waiters: BTreeMap<Link, Waiter>,
    responses: Vec<(Link, Response)>,
    /// The revision of each volume that the judge has been shown.
    shown: BTreeMap<VolumeId, u64>,
    judge: Rc<RefCell<Judge>>,
    attachments: Rc<RefCell<Attachments>>,
    /// Whether another manager has taken its place, which it does not know.
    is_deposed: bool,
    /// The volume to which the steward is sent as soon as the manager allows that.
    pub to_settle: Option<VolumeId>,
}

impl Manager {
    fn now(&self) -> Instant {
        self.origin.get() + self.time
    }

    pub fn set_time(&mut self, time: Time) {
        self.time = time;
    }

    pub fn poll_timeout(&self) -> Time {
        (self.core.poll_timeout()).saturating_duration_since(self.origin.get())
    }

    /// Takes a request, whose response will cross the network.
    pub fn handle_request(&mut self, link: Link, key: PublicKey, request: Request, waiter: Waiter) {
        self.waiters.insert(link, waiter);
        self.core.handle_request(link, key, request, self.now());
    }

    pub fn handle_link_down(&mut self, link: Link, key: PublicKey) {
        self.waiters.remove(&link);
        self.core.handle_link_down(link, key, self.now());
    }

    /// Has a request answered in no time, even if it is a long poll. One that must wait is given up.
    pub fn ask(&mut self, link: Link, key: PublicKey, request: Request) -> Option<Response> {
        self.core.handle_request(link, key, request, self.now());
        self.intervene(Intervention::Respond(link));
        let response = self.responses.extract_if(.., |it| it.0 == link).next();
        if response.is_none() {
            self.handle_link_down(link, key);
        }
        Some(response?.1)
    }

    pub fn intervene(&mut self, intervention: Intervention) -> bool {
        let is_done = self.core.intervene(intervention, self.now());
        self.advance();
        is_done
    }

    fn advance(&mut self) {
        self.responses.extend(self.core.advance(self.now()));
        if std::mem::replace(&mut self.term, self.core.term()) != self.term {
            self.origin.update(|it| it + TERM_SPACING);
        }

        let judge = &mut *self.judge.borrow_mut();
        self.core.groups().for_each(|it| judge.handle_group(it));
        for record in self.core.records() {
            if self.shown.insert(record.id, record.revision) != Some(record.revision) {
                judge.handle_record(record);
            }
        }
        if !self.is_deposed && !self.core.is_recovering() {
            (self.attachments.borrow_mut()).note_present(|id| self.core.has_attachment(id));
        }
    }

    /// Ends a turn of the process, whose driver has run.
    pub fn drain(&mut self, node: NodeId, driver: &Driver, network: &mut Network) {
        while let Some(report) = self.steward.poll_report(driver) {
            self.core.handle_steward_report(report, self.now());
        }
        self.advance();
        if let Some(volume) = self.to_settle
            && self.intervene(Intervention::Settle(volume))
        {
            self.to_settle = None;
        }
        while !self.responses.is_empty() {
            for (link, response) in std::mem::take(&mut self.responses) {
                if let Some(waiter) = self.waiters.remove(&link) {
                    let event = self.answer(waiter, link, response);
                    network.send(self.time, event);
                }
            }
        }

        let commands = self.core.take_steward_commands();
        if !commands.is_empty() {
            network.schedule(self.time, Event::Timer(node));
        }
        for command in commands {
            // The steward's thread may be as slow as a host.
            if let StewardCommand::Verdict(id, credentials) = command {
                let verdict = Event::Verdict {
                    to: node,
                    id,
                    verdict: Ok(credentials),
                    is_refresh: false,
                };
                network.send(self.time, verdict);
            } else {
                self.steward.handle_command(driver, command);
            }
        }
    }

    fn answer(&mut self, waiter: Waiter, link: Link, response: Response) -> Event {
        match waiter {
            Waiter::Report(server, to) => Event::Orders {
                server,
                to,
                link,
                response: response.into(),
            },
            Waiter::Watch(to) => Event::News {
                to,
                link,
                response: response.into(),
            },
            Waiter::Petition(petitioner) => {
                if let Some(volume) = petitioner.review {
                    self.intervene(Intervention::Review(volume));
                }
                let verdict = match response {
                    Ok(Reply::Credentials(signed)) => {
                        let credentials = signed.verify(&keys::manager().public());
                        Ok(credentials.expect("the manager has signed them"))
                    }
                    Ok(reply) => panic!("a petition is answered with {reply:?}"),
                    Err(refusal) => Err(Error::from(refusal).declined()),
                };
                Event::Verdict {
                    to: petitioner.node,
                    id: petitioner.id,
                    verdict,
                    is_refresh: petitioner.is_refresh,
                }
            }
        }
    }
}

impl World {
    /// The leader's state machine, to look at.
    pub(crate) fn manager(&self) -> Option<&Simulated> {
        match &self.nodes[&self.managers.leader?].role {
            Role::Manager(manager) => Some(&manager.core),
            _ => unreachable!("the leader is a manager"),
        }
    }

    /// Gives the leader some input, if there is one.
    pub(crate) fn with_manager<T>(&mut self, input: impl FnOnce(&mut Manager) -> T) -> Option<T> {
        self.with_manager_at(self.managers.leader?, input)
    }

    pub(crate) fn with_manager_at<T>(
        &mut self,
        node: NodeId,
        input: impl FnOnce(&mut Manager) -> T,
    ) -> Option<T> {
        self.turn(node, |node| match &mut node.role {
            Role::Manager(manager) => input(manager),
            _ => panic!("the node is no manager"),
        })
    }

    /// `None` unless a manager is up, and its state allows it.
    pub(crate) fn intervene(&mut self, intervention: Intervention) -> Option<()> {
        (self.with_manager(|manager| manager.intervene(intervention))?).then_some(())
    }

    /// The leader's credentials of the volume, unless it has yet to relearn them.
    pub(crate) fn credentials(&self) -> Option<Credentials> {
        self.manager()?.credentials(self.volume())
    }

    pub(crate) fn override_with(&mut self, change: impl FnOnce(&mut Overrides)) {
        change(&mut self.managers.overrides);
        let overrides = self.managers.overrides.clone();
        self.with_manager(|manager| manager.core.set_overrides(&overrides));
    }

    /// Every later log is on these servers, and on liars if those are too few.
    pub(crate) fn place_logs_on(&mut self, servers: Vec<ServerId>) {
        self.override_with(|it| {
            it.log_servers
                .first_mut()
                .map_or((), |first| *first = servers)
        });
    }

    /// The liars follow the volume into every log, unless the manager places those.
    pub(crate) fn seat_the_liars(&mut self) {
        let liars = Vec::from_iter(self.liars.borrow().iter().copied());
        self.override_with(|it| it.log_servers.last_mut().map_or((), |last| *last = liars));
    }

    /// Lets time pass for the managers alone, so that a step need not wait out one of their timers.
    pub(crate) fn hurry_the_manager(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f32(MAX_CLOCK_STEP).ceil() as u32 {
            self.managers.origin.update(|it| it + MAX_CLOCK_STEP);
            self.with_manager(Manager::advance);
        }
    }

    /// Starts a manager on the last one's database, unless one is up.
    pub(crate) fn start_manager(&mut self) {
        if self.managers.leader.is_none() {
            self.start_manager_on(self.managers.database.clone(), Provenance::Snapshot);
        }
    }

    /// Starts a manager on the database of the last back-up. The one before goes on running, but only its
    /// steward reaches anybody.
    pub fn restore_manager(&mut self, provenance: Provenance) {
        self.note(|| format!("-- a manager starts on a {provenance:?}"));
        self.hang_up_all();
        self.with_manager(|manager| manager.is_deposed = true);
        self.start_manager_on(self.managers.backup.clone(), provenance);
    }

    /// Like [`World::restore_manager`], on a machine whose clock shows what the last manager's did at its start.
    pub fn restore_twin_manager(&mut self, provenance: Provenance) {
        let origin = self.managers.origin.get();
        (self.managers.origin).set(self.managers.last_start - self.now - START_TIME);
        self.restore_manager(provenance);
        self.managers.origin.set(origin);
    }

    /// From now on, calls reach this manager, which has been running beside the leader. Returns the leader.
    pub fn switch_to_manager(&mut self, manager: NodeId) -> NodeId {
        self.hang_up_all();
        self.with_manager(|it| it.is_deposed = true);
        let last = self.managers.leader.replace(manager);
        self.with_manager(|it| it.is_deposed = false);
        last.expect("a manager is up")
    }

    /// The manager that calls reach.
    pub fn leader(&self) -> NodeId {
        self.managers.leader.expect("a manager is up")
    }

    pub(crate) fn stop_manager(&mut self) {
        // A manager that restarts can otherwise miss that a disk has gone back a little.
        if self.setup.loses_logs {
            self.intervene(Intervention::SaveStandings);
        }
        self.managers.database = self.copy_database();
        if let Some(leader) = self.managers.leader.take() {
            self.nodes.remove(&leader);
        }
    }

    pub(crate) fn copy_database(&self) -> DatabaseCopy {
        (self.manager()).map_or_else(|| self.managers.database.clone(), Simulated::copy)
    }

    pub(crate) fn start_first_manager(&mut self) {
        let origin = self.managers.origin.get();
        self.run_manager(Simulated::new(
            keys::manager().clone(),
            settings(&self.setup),
            origin,
        ));
    }

    fn start_manager_on(&mut self, database: DatabaseCopy, provenance: Provenance) {
        self.managers.origin.update(|it| it + START_TIME);
        let now = self.managers.origin.get() + self.now;
        self.managers.last_start = now;
        self.run_manager(self.managers.model.successor(database, provenance, now));
        self.managers.origin.update(|it| it + TERM_SPACING);
        self.find_the_manager();
    }

    fn run_manager(&mut self, mut core: Simulated) {
        core.set_overrides(&self.managers.overrides);
        let (setup, time, origin) = (self.setup, self.now, self.managers.origin.clone());
        let (judge, attachments) = (self.judge.clone(), self.attachments.clone());
        let leader = self.start_node(keys::manager().public(), None, |driver| {
            let resources = Resources::new(driver.context(), setup.memory_bytes);
            Role::Manager(Box::new(Manager {
                term: core.term(),
                core,
                steward: Steward::new(setup.tuning, resources),
                origin,
                time,
                waiters: BTreeMap::new(),
                responses: Vec::new(),
                shown: BTreeMap::new(),
                judge,
                attachments,
                is_deposed: false,
                to_settle: None,
            }))
        });
        self.managers.leader = Some(leader);
    }

    /// A host's petition goes on a link of its own to the manager that led when it was sent, and a steward's to
    /// its own manager.
    pub(crate) fn deliver_petition(
        &mut self,
        (node, key, attachment): (NodeId, PublicKey, Option<AttachmentId>),
        to: Option<NodeId>,
        id: PetitionId,
        volume: VolumeId,
        petition: Petition,
    ) {
        self.judge.borrow_mut().handle_petition(node, &petition);
        let Some(attachment) = attachment else {
            let report = StewardReport::Petition(id, volume, petition);
            self.with_manager_at(node, |it| it.core.handle_steward_report(report, it.now()));
            return;
        };
        if to != self.managers.leader {
            return;
        }

        let is_for_steward = matches!(petition, Petition::Share | Petition::Retire(_));
        let waiter = Waiter::Petition(Petitioner {
            node,
            id,
            is_refresh: matches!(petition, Petition::Refresh | Petition::RefreshSnapshot(_)),
            review: (is_for_steward && self.managers.overrides.is_passive).then_some(volume),
        });
        let request = Request::Node(NodeRequest::Petition {
            attachment,
            volume,
            petition,
        });
        let link = self.managers.new_link();
        self.with_manager(|manager| manager.handle_request(link, key, request, waiter));
    }
}
