//! A whole cluster on one thread, in which messages take no time unless they are made [late]. Every record
//! that the manager signs is checked against the rules.

mod hard_disk;
mod late;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request, Response, Stamp};
use stonework_control::*;
pub use stonework_manager_core::Provenance;
use stonework_manager_core::{DatabaseCopy, Simulated, SimulatedSettings, Steward};
use stonework_map::*;
use stonework_member::Member;
use stonework_segment::{Peers, Segments};
use stonework_storage::Memory;
use stonework_task::{Driver, PetitionId, Session, Task};
use stonework_volume::{self as volume, Handle, Holder, Resources, Tuning};
use stonework_wire::Priority;

pub const SECOND: Duration = Duration::from_secs(1);
pub const GRACE: Duration = Duration::from_secs(60);
pub const HOLDER_GRACE: Duration = Duration::from_secs(180);
pub const MIB: u64 = 1 << 20;

/// Whatever takes longer than this has stalled.
const PATIENCE: Duration = Duration::from_secs(600);

/// So few that the reports of any test with some volumes have several pages.
pub const REPORT_PAGE_BYTES: usize = 1024;

/// The gateways.
pub const A: usize = 0;
pub const B: usize = 1;
const HOST_NAMES: [&str; 2] = ["a", "b"];

pub fn key(name: &str) -> NodeKey {
    NodeKey::from_seed(*blake3::hash(name.as_bytes()).as_bytes())
}

/// The sender of a request to a server.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Caller {
    Steward,
    Host(usize),
    Server(usize),
}

/// What waits on a link to the manager.
enum Waiter {
    Heartbeat(usize),
    Watch(usize),
    /// With the list that has lacked the claimed attachments, if there was one.
    Claim(usize, Option<Attachments>),
    Petition(usize, PetitionId),
    Refresh(usize, VolumeId),
    Test,
}

pub struct Server {
    pub key: NodeKey,
    pub disk: Rc<Memory>,
    pub usage: Usage,
    pub address: String,
    /// It answers the manager's heartbeats, and nothing else.
    pub is_deaf: bool,
    /// It never says that it has all the parts of a later revision than this.
    pub whole_at_most: u64,
    /// It shows a volume's record without those of its groups.
    pub hides_groups: bool,
    /// What it changes in each report, given the age of the world.
    pub lie: fn(&mut MemberReport, Duration),
    /// It may lie about its size, so it may be promised more than it says it has.
    pub is_faulty: bool,
    /// How long its disk takes to make anything durable.
    pub disk_delay: Duration,
    pub hard_disk: hard_disk::HardDisk,
    pub revocations: Revocations,
    held_requests: Option<Vec<stonework_wire::Request>>,
    durable_at: Option<Instant>,
    enrolment: Option<Signed<Enrolment>>,
    id: ServerId,
    domain: String,
    run: Option<(Driver, Member)>,
    link: Option<u64>,
    report_at: Option<Instant>,
    last: ManagerCommands,
    abridger: Abridger,
    unsent_pages: std::vec::IntoIter<HeartbeatReport>,
    /// Its last report, before that was abridged.
    pub report: HeartbeatReport,
    /// How many statuses of volumes it has sent.
    pub sent_statuses: usize,
    /// How many volumes' records the manager has sent it.
    pub received_records: usize,
}

pub struct Host {
    /// It reaches the servers, but not the manager.
    pub is_cut_off: bool,
    /// It does not run, and the servers' answers to it are lost.
    pub is_paused: bool,
    /// It stays in touch, but does not tell its holders what it hears.
    pub is_deaf: bool,
    /// How long its requests take to reach a server.
    pub latency: Duration,
    pub in_transit: VecDeque<(Instant, Option<Endpoint>, stonework_wire::Request)>,
    pub watch_responses: usize,
    /// How often its volumes have asked for news: the manager, and a server.
    pub refreshes: usize,
    pub records_requests: usize,
    holders: BTreeMap<VolumeId, (AttachmentId, Holder)>,
    handles: BTreeMap<VolumeId, (AttachmentId, Handle)>,
    readers: BTreeMap<PinId, (AttachmentId, Handle)>,
    resources: Resources,
    driver: Driver,
    link: Option<u64>,
    pub watch_at: Option<Instant>,
    /// Any other digest makes it refresh its credentials.
    pub seen: u64,
    /// What it claims from each new manager.
    attachments: Vec<Attachment>,
}

pub struct World {
    pub now: Instant,
    pub manager: Simulated,
    /// The database from before the cluster's first change.
    pub first_copy: DatabaseCopy,
    pub servers: Vec<Server>,
    pub hosts: Vec<Host>,
    /// The one host that may be accused with certain evidence.
    pub liar: Option<PublicKey>,
    /// Each record that any manager has signed.
    pub records: BTreeMap<(VolumeId, u64), Verified<Volume>>,
    steward: (Driver, Steward),
    origin: Instant,
    usage: Usage,
    counter: u64,
    waiters: BTreeMap<u64, Waiter>,
    answers: BTreeMap<u64, Response>,
    callers: BTreeMap<u64, Caller>,
}

impl World {
    /// Servers `s0`, `s1`, ... in racks of their own, with room to spare.
    pub fn new(servers: usize) -> Self {
        Self::with_disks(servers, 1 << 20, 1 << 30)
    }

    pub fn with_disks(servers: usize, slots: u64, row_bytes: u64) -> Self {
        Self::with_reviews(servers, slots, row_bytes, 1024)
    }

    pub fn with_reviews(
        servers: usize,
        slots: u64,
        row_bytes: u64,
        reviews_per_tick: usize,
    ) -> Self {
        let now = Instant::now();
        let settings = SimulatedSettings {
            grace: GRACE,
            holder_grace: HOLDER_GRACE,
            trash: Duration::ZERO,
            shards_per_server: 12,
            reviews_per_tick,
            moves_per_server: 2,
        };
        let manager = Simulated::new(key("manager"), settings, now);
        let mut world = Self {
            now,
            first_copy: manager.copy(),
            manager,
            servers: Vec::new(),
            hosts: Vec::new(),
            liar: None,
            records: BTreeMap::new(),
            steward: (
                Driver::new(key("manager").public(), [0; 32]),
                Steward::default(),
            ),
            origin: now,
            usage: Usage {
                slots,
                row_bytes,
                ..Usage::default()
            },
            counter: 0,
            waiters: BTreeMap::new(),
            answers: BTreeMap::new(),
            callers: BTreeMap::new(),
        };
        (0..servers).for_each(|index| world.add_server(&format!("rack-{index}")));
        world.add_hosts();
        for _ in HOST_NAMES {
            let host = world.new_host();
            world.hosts.push(host);
        }
        world.run(5 * SECOND);
        world
    }

    /// A world has no trash unless it is given one.
    pub fn with_trash(mut self, time: Duration) -> Self {
        self.manager.set_trash_time(time);
        self.restart_manager();
        self.run(10 * SECOND);
        self
    }

    /// With the volume `v` of 4 MiB, which `a` holds, and whose first block is full of ones.
    pub fn with_volume(servers: usize) -> Self {
        let mut world = Self::new(servers);
        world.create_on(A, "v", 4 * MIB);
        world.write(A, "v", 0, 4096, 1).unwrap();
        world
    }

    /// Registers the hosts that the manager lacks.
    pub fn add_hosts(&mut self) {
        for name in HOST_NAMES {
            let (key, role) = (key(name).public(), Role::Gateway);
            self.admin(AdminRequest::AddNode {
                name: name.into(),
                key,
                role,
            })
            .unwrap();
        }
    }

    fn new_driver(&mut self) -> Driver {
        self.counter += 1;
        let driver = Driver::new(
            key("manager").public(),
            *blake3::hash(&self.counter.to_le_bytes()).as_bytes(),
        );
        driver.set_time(self.now - self.origin);
        driver
    }

    fn new_host(&mut self) -> Host {
        let driver = self.new_driver();
        Host {
            is_cut_off: false,
            is_paused: false,
            is_deaf: false,
            latency: Duration::ZERO,
            in_transit: VecDeque::new(),
            watch_responses: 0,
            refreshes: 0,
            records_requests: 0,
            holders: BTreeMap::new(),
            handles: BTreeMap::new(),
            readers: BTreeMap::new(),
            resources: Resources::new(driver.context(), 256 << 20),
            driver,
            link: None,
            watch_at: Some(self.now),
            seen: 0,
            attachments: Vec::new(),
        }
    }

    // Servers.

    pub fn add_server(&mut self, domain: &str) {
        self.add_server_named(&format!("s{}", self.servers.len()), domain);
    }

    /// Its key and its address still follow from its index.
    pub fn add_server_named(&mut self, given_name: &str, domain: &str) {
        let name = format!("s{}", self.servers.len());
        let (key, domain) = (key(&name), domain.to_owned());
        let added = self.admin(AdminRequest::AddServer {
            name: given_name.into(),
            key: key.public(),
            domain,
        });
        let Ok(Reply::Server(view)) = added else {
            panic!("{added:?}")
        };
        self.servers.push(Server {
            key,
            disk: Rc::default(),
            usage: self.usage,
            address: format!("{name}:1"),
            is_deaf: false,
            hides_groups: false,
            whole_at_most: u64::MAX,
            lie: |_, _| {},
            is_faulty: false,
            disk_delay: Duration::ZERO,
            hard_disk: Default::default(),
            revocations: Revocations::default(),
            held_requests: None,
            durable_at: None,
            enrolment: None,
            id: view.id,
            domain: view.domain,
            run: None,
            link: None,
            report_at: None,
            last: ManagerCommands::default(),
            abridger: Abridger::default(),
            unsent_pages: Default::default(),
            report: HeartbeatReport::default(),
            sent_statuses: 0,
            received_records: 0,
        });
        self.start(self.servers.len() - 1);
    }

    pub fn start(&mut self, index: usize) {
        let driver = self.new_driver();
        let server = &mut self.servers[index];
        let member = Member::new(&driver, server.key.clone(), server.disk.clone());
        server.run = Some((driver, member));
        server.report_at = Some(self.now);
        server.last = ManagerCommands::default();
        let id = server.id;
        self.drivers()
            .for_each(|(_, driver)| driver.handle_link_up(id));
    }

    pub fn kill(&mut self, index: usize) {
        let server = &mut self.servers[index];
        (server.run, server.report_at, server.durable_at) = (None, None, None);
        server.disk = server.disk.after_crash(0).into();
        let (id, key) = (server.id, server.key.public());
        if let Some(link) = server.link.take() {
            self.waiters.remove(&link);
            self.manager.handle_link_down(link, key, self.now);
        }
        self.drivers()
            .for_each(|(_, driver)| driver.handle_link_down(id));
    }

    pub fn restart(&mut self, index: usize) {
        self.kill(index);
        self.start(index);
    }

    /// Restarts a server on an empty disk.
    pub fn wipe(&mut self, index: usize) {
        self.kill(index);
        self.servers[index].disk = Rc::default();
        self.start(index);
    }

    /// Keeps a server that has just started from the manager for this long.
    pub fn delay_first_report(&mut self, index: usize, duration: Duration) {
        self.servers[index].report_at = Some(self.now + duration);
    }

    /// Says that the former disks are lost of all servers that run and are kept out.
    pub fn accept_disks(&mut self) {
        self.run(SECOND);
        let indexes = 0..self.servers.len();
        let waiting = indexes.filter(|&it| self.servers[it].run.is_some() && !self.is_admitted(it));
        let names = waiting.map(|it| format!("s{it}")).collect();
        self.admin(AdminRequest::AcceptDisks { names }).unwrap();
        self.run(SECOND);
    }

    pub fn is_admitted(&self, index: usize) -> bool {
        let run = self.servers[index].run.as_ref();
        run.and_then(|it| it.1.report())
            .is_some_and(|it| it.is_admitted)
    }

    /// Keeps every server from the manager for this long. The steward still reaches them.
    pub fn hold_heartbeats(&mut self, duration: Duration) {
        self.waiters
            .retain(|_, it| !matches!(it, Waiter::Heartbeat(_)));
        for server in &mut self.servers {
            if let Some(link) = server.link.take() {
                self.manager
                    .handle_link_down(link, server.key.public(), self.now);
            }
            server.report_at = Some(self.now + duration);
        }
    }

    /// Loses the responses to all reports. The manager counts the servers as up, until they dial again.
    pub fn delay_heartbeats(&mut self, duration: Duration) {
        self.waiters
            .retain(|_, it| !matches!(it, Waiter::Heartbeat(_)));
        for server in &mut self.servers {
            (server.link, server.report_at) = (None, Some(self.now + duration));
        }
    }

    /// How often the server has looked at a volume for a report, since the last call.
    pub fn take_volume_reviews(&self, index: usize) -> u64 {
        let (_, member) = self.servers[index].run.as_ref().unwrap();
        member.take_volume_reviews()
    }

    pub fn stored_parts(&self, index: usize) -> u64 {
        let report = self.servers[index]
            .run
            .as_ref()
            .unwrap()
            .1
            .report()
            .unwrap();
        report
            .volumes
            .iter()
            .flat_map(|it| &it.shares)
            .map(|it| it.stored_parts)
            .sum()
    }

    /// The sum of the quotas of the server's shares.
    pub fn promised_parts(&self, index: usize) -> u64 {
        self.shares_at(index)
            .map(|(_, share)| share.quota_parts)
            .sum()
    }

    /// Whether the server has every committed part of its shares.
    pub fn is_whole(&self, index: usize) -> bool {
        let report = self.servers[index].run.as_ref().unwrap().1.report();
        self.shares_at(index).all(|(volume, share)| {
            let mut statuses = report
                .iter()
                .flat_map(|it| &it.volumes)
                .filter(|it| it.volume == volume.id)
                .flat_map(|it| &it.shares);
            statuses.any(|it| it.group == share.group && it.whole_at >= volume.revision)
        })
    }

    fn shares_at(&self, index: usize) -> impl Iterator<Item = (Verified<Volume>, Share)> {
        let id = self.servers[index].id;
        let kept = self.manager.volumes().filter(|it| !it.volume.is_deleted);
        kept.flat_map(move |Credentials { volume, groups, .. }| {
            let groups = groups
                .into_iter()
                .filter(move |it| it.members.iter().any(|seat| seat.endpoint.server == id));
            groups.filter_map(move |group| Some((volume.clone(), *volume.share(group.id)?)))
        })
    }

    /// The state of each volume, for the message of a failure.
    pub fn describe(&self) -> String {
        let line = |Credentials {
                        volume,
                        groups,
                        demands,
                        ..
                    }| {
            let share = |(share, group): (&Share, &Verified<Group>)| {
                let parts = volume.view.catalog(share.group).parts;
                let members = Vec::from_iter(
                    group
                        .members
                        .iter()
                        .map(|it| self.index_of(it.endpoint.server)),
                );
                format!(
                    "{parts}/{} {:?} on {members:?}",
                    share.quota_parts, share.pinned
                )
            };
            let live_parts = volume::live_parts(&volume);
            format!(
                "{} MiB, revision {}, idle {}, shared {}, fenced {}, {live_parts} live parts need {}, {demands:?}, {}\n",
                volume.size_bytes / MIB,
                volume.revision,
                volume.is_idle(),
                volume.log.sharing.is_some(),
                volume.log.is_fenced,
                volume::working_quota_parts(&volume, live_parts * 64),
                Vec::from_iter(volume.shares.iter().zip(&groups).map(share)).join(", "),
            )
        };
        let kept = self.manager.volumes().filter(|it| !it.volume.is_deleted);
        let servers = (self.servers.iter().enumerate())
            .map(|(index, it)| (self.promised_parts(index), it.usage.slots, it.is_faulty));
        format!(
            "{}promised, slots, faulty: {:?}",
            String::from_iter(kept.map(line)),
            Vec::from_iter(servers)
        )
    }

    fn index_of(&self, server: ServerId) -> usize {
        self.servers.iter().position(|it| it.id == server).unwrap()
    }

    /// The indexes of the members of the volume's log.
    pub fn log_of(&mut self, name: &str) -> BTreeSet<usize> {
        self.record(name)
            .log
            .members
            .iter()
            .map(|seat| self.index_of(seat.server))
            .collect()
    }

    /// The indexes of the members of the volume's first group.
    pub fn group_of(&mut self, name: &str) -> Vec<usize> {
        let group = self.credentials(name).groups.remove(0);
        group
            .members
            .iter()
            .map(|seat| self.index_of(seat.endpoint.server))
            .collect()
    }

    // The manager.

    pub fn restart_manager(&mut self) {
        self.start_manager_on(self.manager.copy(), Provenance::Snapshot);
    }

    pub fn start_manager_on(&mut self, copy: DatabaseCopy, provenance: Provenance) {
        self.now += SECOND;
        self.manager.start_on(copy, provenance, self.now);
        self.steward = (self.new_driver(), Steward::default());
        self.callers.retain(|_, it| *it != Caller::Steward);
        for waiter in std::mem::take(&mut self.waiters).into_values() {
            if let Waiter::Petition(host, id) = waiter {
                self.hosts[host]
                    .driver
                    .handle_verdict(id, Err(Declined::Unreachable));
            }
        }
        for server in &mut self.servers {
            (server.link, server.report_at) = (None, server.run.as_ref().map(|_| self.now));
        }
        for host in &mut self.hosts {
            (host.link, host.watch_at) = (None, Some(self.now));
        }
    }

    fn send(&mut self, link: Option<u64>, key: PublicKey, request: Request, waiter: Waiter) -> u64 {
        self.counter += 1;
        let link = link.unwrap_or(self.counter);
        self.waiters.insert(link, waiter);
        self.manager.handle_request(link, key, request, self.now);
        link
    }

    /// Sends a request under the key of this name, and waits for the response.
    pub fn call(&mut self, caller: &str, request: Request) -> Result<Reply, RefusalKind> {
        let link = self.post(caller, request.clone());
        let answer = self.answer(link);
        // As a server does with the first report of a run.
        if matches!(&request, Request::Heartbeat(it) if it.dropped_volumes.is_none())
            && matches!(answer, Err(RefusalKind::NotFound))
        {
            self.post_on(link, caller, request);
            return self.answer(link);
        }
        answer
    }

    /// The same, but returns at once with the link on which the [answer](Self::answer) will come.
    pub fn post(&mut self, caller: &str, request: Request) -> u64 {
        self.send(None, key(caller).public(), request, Waiter::Test)
    }

    /// The same on a link whose last request has been answered.
    pub fn post_on(&mut self, link: u64, caller: &str, request: Request) {
        self.send(Some(link), key(caller).public(), request, Waiter::Test);
    }

    pub fn answer(&mut self, link: u64) -> Result<Reply, RefusalKind> {
        self.response(link).map_err(|it| it.kind)
    }

    pub fn response(&mut self, link: u64) -> Response {
        self.run_until(|world| world.answers.contains_key(&link));
        let answer = self.answers.remove(&link).unwrap();
        answer.inspect_err(|it| println!("refused: {it}"))
    }

    /// A change as an admin's client would send it now.
    pub fn stamped(&mut self, request: AdminRequest) -> Request {
        let Ok(Reply::Number(seen_changes)) = self.admin(AdminRequest::CountChanges) else {
            panic!()
        };
        Request::Once(
            Stamp {
                key: self.counter.into(),
                seen_changes,
            },
            request,
        )
    }

    pub fn admin(&mut self, request: AdminRequest) -> Result<Reply, RefusalKind> {
        let request = if request.is_change() {
            self.stamped(request)
        } else {
            Request::Admin(request)
        };
        self.call("manager", request)
    }

    /// Ends a recovery, and confirms every name.
    pub fn resume(&mut self, force: bool) -> Result<Reply, RefusalKind> {
        let recovered = self.admin(AdminRequest::Resume { force })?;
        let Reply::Volumes(views) = self.admin(AdminRequest::ListVolumes { after: None })? else {
            panic!()
        };
        for VolumeView { name, id, .. } in views {
            self.admin(AdminRequest::ConfirmName { name, id })?;
        }
        Ok(recovered)
    }

    /// Has the manager's key vouch for an admin.
    pub fn vouch_for(&mut self, admin: &str) {
        self.call("manager", Request::Vouch(key(admin).public()))
            .unwrap();
    }

    pub fn status(&mut self) -> Status {
        self.status_since(0)
    }

    pub fn status_since(&mut self, sync_check: u64) -> Status {
        let Ok(Reply::Status(status)) = self.admin(AdminRequest::Status { sync_check }) else {
            panic!()
        };
        *status
    }

    /// Does what `status --wait-ok` does, and returns how long it took.
    pub fn wait_ok(&mut self) -> Duration {
        let check = self.start_check();
        self.await_check(check)
    }

    pub fn start_check(&mut self) -> u64 {
        let Ok(Reply::Number(check)) = self.admin(AdminRequest::StartSyncCheck) else {
            panic!()
        };
        check
    }

    pub fn await_check(&mut self, check: u64) -> Duration {
        let started = self.now;
        while let status = self.status_since(check)
            && status.health != Health::Ok
        {
            assert!(self.now < started + PATIENCE, "{:?}", status.reasons);
            self.run(SECOND / 10);
        }
        self.now - started
    }

    pub fn server_views(&mut self) -> Vec<ServerView> {
        let Ok(Reply::Servers(views)) = self.admin(AdminRequest::ListServers) else {
            panic!()
        };
        views
    }

    // Volumes.

    pub fn create(&mut self, name: &str, size_bytes: u64) -> Result<Reply, RefusalKind> {
        self.create_with(name, size_bytes, 4096)
    }

    pub fn create_with(
        &mut self,
        name: &str,
        size_bytes: u64,
        block_bytes: u32,
    ) -> Result<Reply, RefusalKind> {
        self.admin(AdminRequest::CreateVolume(VolumeSpec {
            name: name.into(),
            size_bytes,
            block_bytes,
            code: Code::default(),
        }))
    }

    pub fn attach(&mut self, host: usize, name: &str, force: bool) -> Result<Reply, RefusalKind> {
        self.admin(attach(name, HOST_NAMES[host], force))
    }

    pub fn detach(&mut self, name: &str) {
        self.admin(AdminRequest::Detach {
            volume: name.into(),
            node: None,
        })
        .unwrap();
    }

    pub fn create_on(&mut self, host: usize, name: &str, size_bytes: u64) {
        self.create(name, size_bytes).unwrap();
        self.attach(host, name, false).unwrap();
        self.open(host, name);
    }

    pub fn view(&mut self, name: &str) -> VolumeView {
        let shown = self.admin(AdminRequest::ShowVolume { name: name.into() });
        let Ok(Reply::Volume(view)) = shown else {
            panic!("{shown:?}")
        };
        view
    }

    pub fn credentials(&mut self, name: &str) -> Credentials {
        let id = self.view(name).id;
        self.manager
            .volumes()
            .find(|it| it.volume.id == id)
            .unwrap()
    }

    pub fn record(&mut self, name: &str) -> Verified<Volume> {
        self.credentials(name).volume
    }

    pub fn quota_parts(&mut self, name: &str) -> u64 {
        self.record(name)
            .shares
            .iter()
            .map(|it| it.quota_parts)
            .sum()
    }

    // Hosts.

    pub fn find(&mut self, host: usize, name: &str) -> Result<SignedAttachment, RefusalKind> {
        match self.call(
            HOST_NAMES[host],
            Request::Node(NodeRequest::Find {
                volume: name.into(),
            }),
        )? {
            Reply::Attachment(found) => Ok(*found),
            reply => panic!("{reply:?}"),
        }
    }

    /// Sends a petition that no holder has made.
    pub fn petition(
        &mut self,
        host: usize,
        attachment: &Attachment,
        petition: Petition,
    ) -> Result<Volume, RefusalKind> {
        let request = NodeRequest::Petition {
            attachment: attachment.id,
            volume: attachment.volume,
            petition,
        };
        match self.call(HOST_NAMES[host], Request::Node(request))? {
            Reply::Credentials(credentials) => Ok(credentials.volume.claim().clone()),
            reply => panic!("{reply:?}"),
        }
    }

    /// Starts a holder, and waits until it has the volume open.
    pub fn open(&mut self, index: usize, name: &str) {
        self.start_holder(index, name);
        let task = self.begin(index, name, Holder::ready);
        self.wait_for(task).unwrap();
    }

    pub fn start_holder(&mut self, index: usize, name: &str) {
        let SignedAttachment {
            attachment,
            credentials,
        } = self.find(index, name).unwrap();
        let credentials = credentials.verify(&key("manager").public()).unwrap();
        let host = &mut self.hosts[index];
        let holder = Holder::start(
            &host.resources,
            Tuning::default(),
            key(HOST_NAMES[index]).public(),
            credentials,
        );
        host.handles.remove(&attachment.volume);
        host.holders
            .insert(attachment.volume, (attachment.id, holder));
    }

    /// Attaches the volume for one of several writers, and starts a handle.
    pub fn share(&mut self, index: usize, name: &str) {
        self.start_handle(index, name, Access::Shared, volume::Role::Sharer);
    }

    /// The same for the only writer.
    pub fn hold(&mut self, index: usize, name: &str) {
        self.start_handle(index, name, Access::Exclusive, volume::Role::Holder);
    }

    /// The same for a reader.
    pub fn open_reader(&mut self, index: usize, name: &str) {
        self.start_handle(index, name, Access::ReadOnly, volume::Role::Reader);
    }

    fn start_handle(&mut self, index: usize, name: &str, access: Access, role: volume::Role) {
        let (volume, node) = (name.into(), HOST_NAMES[index].into());
        let force = false;
        (self.admin(AdminRequest::Attach {
            volume,
            node,
            access,
            force,
        }))
        .unwrap();

        let found = self.find(index, name).unwrap();
        let credentials = found.credentials.verify(&key("manager").public()).unwrap();
        let (host, key) = (&mut self.hosts[index], key(HOST_NAMES[index]).into());
        let handle = Handle::start(&host.resources, Tuning::default(), key, role, credentials);
        host.holders.remove(&found.attachment.volume);
        host.handles
            .insert(found.attachment.volume, (found.attachment.id, handle));
    }

    /// Waits until the host's handle is ready, as a gateway does before it serves the volume.
    pub fn await_handle(&mut self, index: usize, name: &str) {
        let id = self.view(name).id;
        let host = &self.hosts[index];
        let ready = host.driver.context().spawn(host.handles[&id].1.ready());
        self.wait_for(ready).unwrap();
    }

    /// Gives a request to the host's handle or holder of the volume.
    pub fn request(
        &mut self,
        host: usize,
        name: &str,
        request: volume::Request,
    ) -> Task<Result<volume::Reply, volume::Error>> {
        self.attempt(host, name, request, volume::Progress::default())
    }

    /// The same, for a request that may be tried again.
    pub fn attempt(
        &mut self,
        host: usize,
        name: &str,
        request: volume::Request,
        progress: volume::Progress,
    ) -> Task<Result<volume::Reply, volume::Error>> {
        let id = self.view(name).id;
        let (host, context) = (&self.hosts[host], self.hosts[host].driver.context());
        match host.handles.get(&id) {
            Some((_, handle)) => context.spawn(handle.attempt(request, progress)),
            None => context.spawn(host.holders[&id].1.attempt(request, progress)),
        }
    }

    /// Ends the host's process. The next one opens nothing, and stays out of touch.
    pub fn kill_host(&mut self, index: usize) {
        if let Some(link) = self.hosts[index].link {
            self.manager
                .handle_link_down(link, key(HOST_NAMES[index]).public(), self.now);
        }
        self.waiters.retain(|_, it| !matches!(*it, Waiter::Watch(host) | Waiter::Petition(host, _) if host == index));
        self.hosts[index] = Host {
            is_cut_off: true,
            ..self.new_host()
        };
    }

    /// Has the host's holder of the volume begin something.
    pub fn begin<F: Future + 'static>(
        &mut self,
        host: usize,
        name: &str,
        work: impl FnOnce(&Holder) -> F,
    ) -> Task<F::Output> {
        let id = self.view(name).id;
        let host = &self.hosts[host];
        host.driver.context().spawn(work(&host.holders[&id].1))
    }

    /// A session of the host's attachment, for requests that no correct host sends.
    pub fn session(&mut self, host: usize, name: &str) -> Session {
        let signed = self.find(host, name).unwrap().credentials;
        let credentials = signed.verify(&key("manager").public()).unwrap();
        Session::new(self.hosts[host].driver.context(), credentials)
    }

    /// Has the host fill its volume's quota with segments that nothing names.
    pub fn litter(&mut self, host: usize, name: &str) {
        self.litter_from(host, name, 1 << 32);
    }

    /// Litters from this number on. The last segment is stored only by the members that still have room.
    pub fn litter_from(&mut self, host: usize, name: &str, number: u64) {
        let credentials = self.credentials(name);
        let mark = Mark {
            generation: credentials.volume.generation,
            number,
        };
        let context = self.hosts[host].driver.context().clone();
        let segments = Segments::new(&Session::new(&context, credentials), &Peers::new(&context));
        let task = context.spawn(async move {
            for number in mark.number.. {
                let put = segments.put(
                    Mark { number, ..mark },
                    vec![vec![9; 4096].into()],
                    Priority::Guest,
                );
                if segments
                    .session()
                    .context()
                    .timeout(SECOND, put)
                    .await
                    .is_none()
                {
                    return;
                }
            }
        });
        self.wait_for(task);
    }

    #[track_caller]
    pub fn wait_for<T>(&mut self, task: Task<T>) -> T {
        self.run_until(|_| task.is_finished());
        task.now_or_never().unwrap()
    }

    pub fn write(
        &mut self,
        host: usize,
        name: &str,
        offset: u64,
        length: u64,
        byte: u8,
    ) -> Result<(), volume::Error> {
        let data = vec![byte; length as usize].into();
        let task = self.begin(host, name, |it| {
            it.call(volume::Request::Write { offset, data })
        });
        self.wait_for(task).map(drop)
    }

    /// Writes the first so many mebibytes, one by one.
    pub fn fill(
        &mut self,
        host: usize,
        name: &str,
        mebibytes: u64,
        byte: u8,
    ) -> Result<(), volume::Error> {
        (0..mebibytes).try_for_each(|index| self.write(host, name, index * MIB, MIB, byte))
    }

    /// The byte that the block at this offset is full of.
    pub fn read(&mut self, host: usize, name: &str, offset: u64) -> Result<u8, volume::Error> {
        let task = self.begin(host, name, |it| {
            it.call(volume::Request::Read {
                offset,
                length: 4096,
            })
        });
        let volume::Reply::Read { data, .. } = self.wait_for(task)? else {
            panic!()
        };
        let data = data.into_bytes();
        assert!(data.iter().all(|&it| it == data[0]));
        Ok(data[0])
    }

    pub fn commit(&mut self, host: usize, name: &str) {
        let task = self.begin(host, name, Holder::commit);
        self.wait_for(task).unwrap();
    }

    // Snapshots.

    pub fn snapshots(&mut self, volume: &str) -> Vec<(String, SnapshotState)> {
        let listed = self.admin(AdminRequest::ListSnapshots {
            volume: volume.into(),
        });
        let Ok(Reply::Snapshots(views)) = listed else {
            panic!("{listed:?}")
        };
        views.into_iter().map(|it| (it.name, it.state)).collect()
    }

    /// Waits until none of the volume's snapshots is pending or being deleted, and returns how long that took.
    #[track_caller]
    pub fn await_snapshots(&mut self, name: &str) -> Duration {
        let (started, volume) = (self.now, name.split('@').next().unwrap());
        self.run_until(|world| {
            world
                .snapshots(volume)
                .iter()
                .all(|it| it.1 == SnapshotState::Ready)
        });
        self.now - started
    }

    /// Takes `VOL@SNAP`, and returns how long that took.
    #[track_caller]
    pub fn snap(&mut self, name: &str) -> Duration {
        self.admin(create_snapshot(name)).unwrap();
        self.await_snapshots(name)
    }

    #[track_caller]
    pub fn unsnap(&mut self, name: &str) {
        self.admin(delete_snapshot(name, true)).unwrap();
        self.await_snapshots(name);
    }

    /// Attaches `VOL@SNAP` and starts a handle, unless that is done.
    pub fn open_snapshot(&mut self, index: usize, name: &str) -> PinId {
        let (volume, node) = (name.into(), HOST_NAMES[index].into());
        let (access, force) = (Access::ReadOnly, false);
        (self.admin(AdminRequest::Attach {
            volume,
            node,
            access,
            force,
        }))
        .unwrap();

        let SignedAttachment {
            attachment,
            credentials,
        } = self.find(index, name).unwrap();
        let (host, id) = (&mut self.hosts[index], attachment.snapshot.unwrap());
        if host.readers.get(&id).is_none_or(|it| it.0 != attachment.id) {
            let credentials = credentials.verify(&key("manager").public()).unwrap();
            let (key, role) = (key(HOST_NAMES[index]).into(), volume::Role::Snapshot(id));
            let handle = Handle::start(&host.resources, Tuning::default(), key, role, credentials);
            host.readers.insert(id, (attachment.id, handle));
        }
        id
    }

    pub fn request_of_snapshot(
        &mut self,
        host: usize,
        id: PinId,
        request: volume::Request,
    ) -> Task<Result<volume::Reply, volume::Error>> {
        let host = &self.hosts[host];
        host.driver
            .context()
            .spawn(host.readers[&id].1.call(request))
    }

    // Time.

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.settle();
            self.now = self.next_due().min(end);
        }
        self.settle();
    }

    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let end = self.now + PATIENCE;
        self.settle();
        while !condition(self) {
            assert!(self.now < end, "stalled\n{}", self.describe());
            self.now = self.next_due();
            self.settle();
        }
    }

    fn next_due(&self) -> Instant {
        let drivers = self
            .drivers()
            .filter_map(|(_, it)| it.poll_timeout())
            .map(|it| self.origin + it);
        let reports =
            (self.servers.iter()).flat_map(|it| it.report_at.into_iter().chain(it.durable_at));
        let watches = self
            .hosts
            .iter()
            .filter(|it| !it.is_cut_off)
            .filter_map(|it| it.watch_at);
        let arrivals = (self.hosts.iter()).filter_map(|it| Some(it.in_transit.front()?.0));
        let reads = (self.servers.iter()).filter_map(|it| it.hard_disk.next_due());
        let due = drivers
            .chain(reads)
            .chain(arrivals)
            .chain(reports)
            .chain(watches)
            .fold(self.manager.poll_timeout(), Instant::min);
        due.max(self.now + Duration::from_millis(1))
    }

    fn drivers(&self) -> impl Iterator<Item = (Caller, &Driver)> {
        let hosts = self
            .hosts
            .iter()
            .enumerate()
            .filter(|(_, it)| !it.is_paused)
            .map(|(index, it)| (Caller::Host(index), &it.driver));
        let servers = self.servers.iter().enumerate();
        let servers =
            servers.filter_map(|(index, it)| Some((Caller::Server(index), &it.run.as_ref()?.0)));
        [(Caller::Steward, &self.steward.0)]
            .into_iter()
            .chain(hosts)
            .chain(servers)
    }

    /// Delivers messages until there are none.
    fn settle(&mut self) {
        loop {
            let before = self.counter;
            let has_responded = self.turn_servers() | self.turn_manager();
            (0..self.hosts.len()).for_each(|index| self.turn_host(index));
            if !has_responded && self.counter == before {
                return;
            }
        }
    }

    fn turn_servers(&mut self) -> bool {
        let mut requests = Vec::new();
        for (caller, driver) in self.drivers() {
            driver.set_time(self.now - self.origin);
            driver.run();
            while let Some((server, request)) = driver.poll_request() {
                requests.push((
                    caller,
                    driver.endpoint(server).map(|it| it.clone()),
                    request,
                ));
            }
            while !matches!(caller, Caller::Steward)
                && let Some(accusation) = driver.poll_accusation()
            {
                let is_true = Some(accusation.suspect) == self.liar.map(Suspect::Caller);
                assert!(
                    is_true || !accusation.misbehaviour.is_certain(),
                    "{accusation:?}"
                );
            }
        }
        for (index, host) in self.hosts.iter_mut().enumerate() {
            let (caller, due) = (Caller::Host(index), self.now + host.latency);
            let slow = requests.extract_if(.., |it| it.0 == caller && due > self.now);
            (host.in_transit).extend(slow.map(|(_, to, request)| (due, to, request)));
            while let Some((_, to, request)) = host.in_transit.pop_front_if(|it| it.0 <= self.now) {
                requests.push((caller, to, request));
            }
        }
        for (caller, endpoint, request) in requests {
            if let (Caller::Host(index), stonework_wire::Body::Records) = (caller, &request.body) {
                self.hosts[index].records_requests += 1;
            }
            let key = match caller {
                Caller::Steward => key("manager").public(),
                Caller::Host(index) => key(HOST_NAMES[index]).public(),
                Caller::Server(index) => self.servers[index].key.public(),
            };
            let is_meant = |it: &&mut Server| {
                endpoint
                    .as_ref()
                    .is_some_and(|to| to.address == it.address && to.key == it.key.public())
            };
            if let Some(Server {
                run: Some((_, member)),
                is_deaf: false,
                held_requests,
                hard_disk,
                ..
            }) = self.servers.iter_mut().find(is_meant)
            {
                if let (Caller::Steward, Some(held)) = (caller, held_requests) {
                    held.push(request);
                    continue;
                }
                self.counter += 1;
                self.callers.insert(self.counter, caller);
                if let Some((to, key, request)) =
                    hard_disk.admit((self.counter, key, request), self.now)
                {
                    member.handle_request(to, key, request);
                }
            }
        }

        let mut is_busy = false;
        for index in 0..self.servers.len() {
            let server = &mut self.servers[index];
            while let Some((to, key, request)) = server.hard_disk.release(self.now) {
                if let Some((_, member)) = &server.run {
                    member.handle_request(to, key, request);
                }
            }
            let is_due = server.disk_delay.is_zero()
                || server.durable_at.take_if(|at| *at <= self.now).is_some();
            let Server {
                run: Some((driver, member)),
                disk,
                id,
                ..
            } = &self.servers[index]
            else {
                continue;
            };
            driver.run();
            if is_due {
                is_busy |= disk.is_busy();
                disk.finish();
            }
            driver.run();
            while let Some((reply_to, response)) = member.poll_response() {
                is_busy = true;
                let caller = self.callers.remove(&reply_to);
                if let Some((_, driver)) = self.drivers().find(|(it, _)| Some(*it) == caller) {
                    driver.handle_response(*id, response);
                }
            }
            if disk.is_busy() {
                let server = &mut self.servers[index];
                match server.disk_delay {
                    Duration::ZERO => is_busy = true,
                    delay => _ = server.durable_at.get_or_insert(self.now + delay),
                }
            }
            self.report(index);
        }
        is_busy
    }

    fn report(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let Some((_, member)) = server
            .run
            .as_ref()
            .filter(|_| server.report_at.is_some_and(|at| at <= self.now))
        else {
            return;
        };
        let Some(mut own) = member.report() else {
            return;
        };
        let shares = own.volumes.iter_mut().flat_map(|it| &mut it.shares);
        shares.for_each(|it| it.whole_at = it.whole_at.min(server.whole_at_most));
        (server.lie)(&mut own, self.now - self.origin);
        let mut report = HeartbeatReport {
            address: server.address.clone(),
            enrolment: server.enrolment.clone(),
            member: own,
            usage: server.usage,
            scrub: ScrubProgress {
                number: server.last.scrub.unwrap_or(0),
                progress_permille: 1000,
                finished: true,
                damaged: 1,
            },
            ..HeartbeatReport::default()
        };
        let deletions = member.deletions(server.last.wanted_deletions_after);
        report.shown.extend(deletions.map(SignedRecord::Deletion));
        if server.last.wants_empty_groups() {
            (report.shown).extend(member.empty_groups().into_iter().map(SignedRecord::Group));
        }
        for records in server
            .last
            .wanted
            .iter()
            .filter_map(|&id| member.records(id))
        {
            report
                .shown
                .extend(records.groups.into_iter().map(SignedRecord::Group));
            report
                .shown
                .push(SignedRecord::Volume(records.volume.into()));
            assert!(message::encode(&report).len() <= message::MAX_REPORT_BYTES);
            if SignedRecord::fill_a_report(&report.shown) {
                break;
            }
        }
        (report.shown).retain(|it| !(server.hides_groups && matches!(it, SignedRecord::Group(_))));
        server
            .revocations
            .show_in(&mut report, server.last.wanted_revocations_after);
        server.report_at = None;
        server.report = report.clone();
        let report = server.abridger.abridge(report);
        server.sent_statuses += report.member.volumes.len();
        server.unsent_pages = report.into_pages(REPORT_PAGE_BYTES).into_iter();
        self.send_page(index);
    }

    fn send_page(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let report = server.unsent_pages.next().unwrap();
        let (link, key) = (server.link, server.key.public());
        let link = self.send(
            link,
            key,
            Request::Heartbeat(report.into()),
            Waiter::Heartbeat(index),
        );
        self.servers[index].link = Some(link);
    }

    fn turn_host(&mut self, index: usize) {
        let key = key(HOST_NAMES[index]).public();
        while let Some((id, volume, petition)) = self.hosts[index].driver.poll_petition() {
            self.hosts[index].refreshes += usize::from(petition == Petition::Refresh);
            let host = &self.hosts[index];
            if host.is_cut_off {
                self.counter += 1;
                host.driver.handle_verdict(id, Err(Declined::Unreachable));
                continue;
            }
            let request = NodeRequest::Petition {
                attachment: match petition {
                    Petition::RefreshSnapshot(id) => host.readers[&id].0,
                    _ => (host.handles.get(&volume))
                        .map_or_else(|| host.holders[&volume].0, |it| it.0),
                },
                volume,
                petition,
            };
            self.send(
                None,
                key,
                Request::Node(request),
                Waiter::Petition(index, id),
            );
        }

        let host = &mut self.hosts[index];
        if !host.is_cut_off && host.watch_at.take_if(|at| *at <= self.now).is_some() {
            let held = host
                .holders
                .values()
                .map(|(id, it)| (*id, it.credentials()));
            let shared = (host.handles.values().chain(host.readers.values()))
                .map(|(id, it)| (*id, it.credentials()));
            let serving = held.chain(shared).map(|(attachment, credentials)| Serving {
                shut_out: None,
                attachment,
                volume: credentials.volume.id,
                revision: credentials.volume.revision,
                size_bytes: 0,
                reconnects_below_bytes: 0,
                uri: None,
            });
            let request = NodeRequest::Watch {
                seen: host.seen,
                serving: serving.collect(),
                max_volumes: Some(2048),
                wait_ms: 3000,
            };
            let link = host.link;
            self.hosts[index].link =
                Some(self.send(link, key, Request::Node(request), Waiter::Watch(index)));
        }
    }

    fn turn_manager(&mut self) -> bool {
        let (driver, steward) = &mut self.steward;
        while let Some(report) = steward.poll_report(driver) {
            self.manager.handle_steward_report(report, self.now);
        }
        let responses = self.manager.advance(self.now);
        let commands = self.manager.take_steward_commands();
        let is_busy = !responses.is_empty() || !commands.is_empty();
        commands
            .into_iter()
            .for_each(|command| steward.handle_command(driver, command));
        if is_busy {
            self.check_records();
        }

        for (link, response) in responses {
            match self.waiters.remove(&link) {
                Some(Waiter::Heartbeat(index)) => self.handle_commands(index, response),
                Some(Waiter::Watch(index)) => self.handle_watch(index, response),
                Some(Waiter::Claim(index, Some(mut listed)))
                    if let Ok(Reply::Kept(kept)) = &response =>
                {
                    let own = self.hosts[index].attachments.iter();
                    listed
                        .list
                        .extend(own.filter(|it| kept.contains(&it.id)).cloned());
                    self.handle_attachments(index, Ok(Reply::Attachments(listed)));
                }
                Some(Waiter::Claim(index, _)) => self.handle_attachments(index, response),
                Some(Waiter::Petition(index, id)) => {
                    let verdict = match response {
                        Ok(Reply::Credentials(signed)) => {
                            Ok(signed.verify(&key("manager").public()).unwrap())
                        }
                        response => Err(Error::from(response.unwrap_err()).declined()),
                    };
                    self.hosts[index].driver.handle_verdict(id, verdict);
                }
                Some(Waiter::Refresh(index, volume)) => {
                    if let Ok(Reply::Credentials(signed)) = response
                        && let Some((_, handle)) = self.hosts[index].handles.get(&volume)
                    {
                        handle.update(signed.verify(&key("manager").public()).unwrap());
                    }
                }
                Some(Waiter::Test) => drop(self.answers.insert(link, response)),
                None => {}
            }
        }
        is_busy
    }

    fn handle_commands(&mut self, index: usize, response: Response) {
        if response == Ok(Reply::Done) {
            return self.send_page(index);
        }
        let server = &mut self.servers[index];
        let Ok(Reply::ManagerCommands(mut commands)) = response else {
            let is_forgotten = response.is_err_and(|it| Abridger::calls_for_whole(it.kind));
            server.report_at = Some(self.now + SECOND / 10 * u32::from(!is_forgotten));
            return;
        };
        server.abridger.handle_commands(&commands);
        assert!(
            !commands.takes_changes
                || self.manager.reported(commands.server) == server.report.member.volumes,
            "a promise is broken: Wrong: the manager goes by what a server has not reported"
        );
        server.received_records += commands.volumes.len();
        let orders = commands.take_orders(&key("manager").public()).unwrap();
        server.run.as_ref().unwrap().1.handle_orders(orders);
        for revocation in commands.revocations.drain(..) {
            server
                .revocations
                .insert(revocation.verified_before().unwrap());
        }
        if let Some(enrolment) = commands.enrolment.take() {
            server.enrolment = Some(*enrolment);
        }
        (server.last, server.report_at) = (commands, Some(self.now));
    }

    /// Claims what the manager's list lacks, as `ManagerClient::watch` does.
    fn handle_watch(&mut self, index: usize, response: Response) {
        let listed = match &response {
            Ok(Reply::Attachments(listed)) => Some(listed.clone()),
            _ => None,
        };
        let mut lost = self.hosts[index].attachments.clone();
        lost.retain(|own| {
            listed
                .iter()
                .flat_map(|it| &it.list)
                .all(|it| it.id != own.id)
        });
        if lost.is_empty() || self.hosts[index].is_cut_off {
            return self.handle_attachments(index, response);
        }
        let (key, claim) = (key(HOST_NAMES[index]).public(), NodeRequest::Claim(lost));
        self.send(
            None,
            key,
            Request::Node(claim),
            Waiter::Claim(index, listed),
        );
    }

    fn handle_attachments(&mut self, index: usize, response: Response) {
        let host = &mut self.hosts[index];
        host.watch_responses += 1;
        let Ok(Reply::Attachments(attachments)) = response else {
            host.watch_at = Some(self.now + SECOND / 10);
            return;
        };
        host.watch_at = Some(self.now);
        if !host.is_cut_off {
            host.driver.handle_watch(self.now - self.origin);
        }
        host.attachments.clone_from(&attachments.list);
        if std::mem::replace(&mut host.seen, attachments.digest) == attachments.digest
            || host.is_deaf
            || host.is_cut_off
        {
            return;
        }
        for credentials in self.manager.volumes() {
            match host.holders.get(&credentials.volume.id) {
                Some((id, holder)) if attachments.list.iter().any(|it| it.id == *id) => {
                    holder.update(credentials)
                }
                Some((_, holder)) => holder.end(volume::Error::Fenced),
                None => {}
            }
        }
        for (volume, attachment) in Vec::from_iter(host.handles.iter().map(|(&id, it)| (id, it.0)))
        {
            let request = NodeRequest::Petition {
                attachment,
                volume,
                petition: Petition::Refresh,
            };
            let (key, waiter) = (
                key(HOST_NAMES[index]).public(),
                Waiter::Refresh(index, volume),
            );
            self.send(None, key, Request::Node(request), waiter);
        }
    }

    fn check_records(&mut self) {
        let mut has_news = false;
        for Credentials { volume, .. } in self.manager.volumes() {
            match self
                .records
                .insert((volume.id, volume.revision), volume.clone())
            {
                Some(earlier) => assert_eq!(earlier, volume, "two records under one revision"),
                None => {
                    has_news = true;
                    self.check_record(&volume);
                }
            }
        }
        if has_news {
            self.check_promises();
        }
    }

    fn check_record(&self, volume: &Volume) {
        let domains = volume
            .log
            .members
            .iter()
            .map(|it| &self.servers[self.index_of(it.server)].domain);
        assert_eq!(
            BTreeSet::from_iter(domains).len(),
            volume.code.log().width()
        );
        assert!(
            volume
                .shares
                .iter()
                .all(|it| volume.held_parts(it) <= it.quota_parts),
            "a record keeps more than its quota"
        );
        if let Some(before) = self.records.get(&(volume.id, volume.revision - 1))
            && (before.log.id, before.view.commit) == (volume.log.id, volume.view.commit)
        {
            let mut shares = before.shares.iter().zip(&volume.shares);
            assert!(
                shares.all(|(old, new)| old.quota_parts <= new.quota_parts),
                "a quota fell without a commit or a new log"
            );
        }
    }

    fn check_promises(&self) {
        let mut promised = BTreeMap::<ServerId, (u64, u64)>::new();
        for credentials in self.manager.volumes().filter(|it| !it.volume.is_deleted) {
            let volume = &credentials.volume;
            for share in &volume.shares {
                for seat in &credentials.group(share.group).unwrap().members {
                    promised.entry(seat.endpoint.server).or_default().0 += share.quota_parts;
                }
            }
            for seat in &volume.log.members {
                promised.entry(seat.server).or_default().1 += volume.log.quota_bytes;
            }
        }
        for (server, (parts, log_bytes)) in promised {
            let Server {
                usage, is_faulty, ..
            } = self.servers[self.index_of(server)];
            assert!(
                is_faulty || parts <= usage.slots && log_bytes <= usage.row_bytes / 4 * 3,
                "more is promised than there is"
            );
        }
    }
}

pub fn attach(volume: &str, node: &str, force: bool) -> AdminRequest {
    AdminRequest::Attach {
        volume: volume.into(),
        node: node.into(),
        access: Access::Exclusive,
        force,
    }
}

pub fn create_snapshot(name: &str) -> AdminRequest {
    AdminRequest::CreateSnapshot(name.parse().unwrap())
}

pub fn delete_snapshot(name: &str, force: bool) -> AdminRequest {
    let name = name.parse().unwrap();
    AdminRequest::DeleteSnapshot { name, force }
}

/// The seeds that this variable of the environment names, or else a few.
pub fn seeds(variable: &str) -> Range<u64> {
    let seeds = std::env::var(variable).unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("seeds are like 0..8");
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn play_seeds(seeds: Range<u64>, play: fn(u64)) {
    let fails = |&seed: &u64| {
        let outcome = catch_unwind(|| play(seed));
        outcome
            .inspect_err(|_| println!("that was seed {seed}"))
            .is_err()
    };
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0; 0]);
}
