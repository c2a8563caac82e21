//! One volume on one group, a spare server, and a test in the manager's place.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use stonework_catalog::{Catalogs, NodeCache};
use stonework_map::*;
use stonework_member::Member;
use stonework_seal::{EntrySeal, SealedSegment};
use stonework_storage::{Key, Memory, Storage};
use stonework_task::{Driver, Session, Time};
use stonework_wire::*;

pub const VOLUME: VolumeId = VolumeId(7);
pub const GROUP: GroupId = GroupId(3);
pub const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];
pub const SPARE: usize = 6;

/// The seeds of keys. A server's is its index.
pub const MANAGER: u8 = 100;
pub const HOLDER: u8 = 101;
pub const OTHER: u8 = 102;

/// The numbers of some tables on a member's disk.
pub const RECORDS: u8 = 3;
pub const DATA_ENTRIES: u8 = 5;
pub const NODES: u8 = 8;

pub fn key(seed: u8) -> NodeKey {
    NodeKey::from_seed([seed; 32])
}

pub fn sign<T: Record>(record: T) -> Verified<T> {
    let signed = Signed::new(record, &key(MANAGER));
    signed.verified_before().unwrap()
}

pub fn seat(server: usize, since: u32) -> Seat {
    let endpoint = Endpoint {
        server: ServerId(server as u32),
        key: key(server as u8).public(),
        address: String::new(),
    };
    Seat {
        endpoint,
        since: Epoch(since),
    }
}

pub struct Server {
    pub driver: Driver,
    pub member: Member,
    pub disk: Rc<Memory>,
    /// It gets no requests and no orders.
    pub is_cut_off: bool,
    /// Nothing becomes durable.
    pub is_stalled: bool,
    pub lie: Option<fn(&mut Response)>,
    /// The labels of the requests that it got.
    pub heard: Vec<&'static str>,
}

impl Server {
    fn start(index: usize, disk: Memory, run: u8) -> Self {
        let mut seed = [run; 32];
        seed[0] = index as u8;
        let (driver, disk) = (Driver::new(key(MANAGER).public(), seed), Rc::new(disk));
        Self {
            member: Member::new(&driver, key(index as u8), disk.clone()),
            driver,
            disk,
            is_cut_off: false,
            is_stalled: false,
            lie: None,
            heard: Vec::new(),
        }
    }
}

/// A sealed segment, with the receipts that it has got.
pub struct Segment {
    pub line: Line,
    sealed: SealedSegment,
    pub certificate: Certificate,
}

impl Segment {
    pub fn id(&self) -> SegmentId {
        self.line.segment
    }

    /// The Put for the member at this position.
    pub fn put(&self, position: usize, epoch: Epoch) -> (Body, Bytes) {
        let column = self.id().column_at(position as u8, self.line.shape.code());
        let column = self.sealed.columns[usize::from(column)].clone();
        let body = Body::Put {
            segment: self.id(),
            epoch,
            shape: self.line.shape,
            evidence: column.evidence,
        };
        (body, column.leaves)
    }
}

/// Where a response goes, if not to a server.
const TO_CLIENT: u64 = 98;
const TO_TEST: u64 = 99;

pub struct Rig {
    pub servers: Vec<Server>,
    pub volume: Volume,
    pub group: Group,
    pub now: Time,
    pub accusations: Vec<Accusation>,
    pub session: Session,
    pub catalogs: Catalogs,
    client: Driver,
    responses: BTreeMap<u64, Response>,
    last_id: u64,
    runs: u8,
}

impl Rig {
    /// The holder has generation 1 and log 1, and all servers are admitted.
    pub fn new() -> Self {
        Self::with_code(Code::default())
    }

    /// The same on a group that may have more than six. The spare server is the last.
    pub fn with_code(code: Code) -> Self {
        let group = Group {
            id: GROUP,
            revision: 1,
            epoch: Epoch(1),
            code,
            members: (0..code.width()).map(|server| seat(server, 1)).collect(),
            abandoned: Vec::new(),
            former: None,
        };
        let volume = first_record(code);
        let client = Driver::new(key(MANAGER).public(), [9; 32]);
        let session = Session::new(client.context(), credentials(&volume, &group));
        let servers = (0..=code.width()).map(|index| Server::start(index, Memory::default(), 0));
        let mut rig = Self {
            servers: servers.collect(),
            volume,
            group,
            now: Time::ZERO,
            accusations: Vec::new(),
            catalogs: Catalogs::new(&session, &NodeCache::new(1 << 20)),
            session,
            client,
            responses: BTreeMap::new(),
            last_id: 0,
            runs: 0,
        };
        rig.send_records();
        (0..=code.width()).for_each(|server| rig.admit(server, 1, 1));
        rig
    }

    pub fn admission(&self, server: usize, start: u64, sound_since: u64) -> Admission {
        Admission {
            incarnation: self.report(server).incarnation,
            server: ServerId(server as u32),
            start: Start(start),
            sound_runs: stonework_map::Runs::since(Start(sound_since)),
            position: 0,
            term: Term(1),
        }
    }

    pub fn admit(&mut self, server: usize, start: u64, sound_since: u64) {
        let admission = Some(self.admission(server, start, sound_since));
        self.order(server, |orders| orders.admission = admission);
    }

    pub fn order(&mut self, server: usize, fill: impl FnOnce(&mut Orders)) {
        let mut orders = Orders::default();
        fill(&mut orders);
        self.servers[server].member.handle_orders(orders);
        self.settle();
    }

    /// Starts a server again, on what a power cut leaves of its disk.
    pub fn restart(&mut self, server: usize) {
        self.restart_on(server, self.servers[server].disk.after_crash(0));
    }

    /// The same, and the new run is admitted to all that the last had.
    pub fn restart_admitted(&mut self, server: usize) {
        self.restart(server);
        self.admit(server, 2, 1);
    }

    pub fn restart_on(&mut self, server: usize, disk: Memory) {
        self.runs += 1;
        self.servers[server] = Server::start(server, disk, self.runs);
        self.settle();
    }

    /// Signs the next record, and sends it to all.
    pub fn publish(&mut self, change: impl FnOnce(&mut Volume)) {
        self.volume.revision += 1;
        change(&mut self.volume);
        self.send_records();
    }

    pub fn send_records(&mut self) {
        let credentials = credentials(&self.volume, &self.group);
        for server in self.servers.iter().filter(|server| !server.is_cut_off) {
            server.member.handle_orders(Orders {
                groups: credentials.groups.clone(),
                volumes: vec![credentials.volume.clone()],
                ..Orders::default()
            });
        }
        self.session.update(credentials);
        self.settle();
    }

    /// Fences the log, and gives the next generation to this closer.
    pub fn fence(&mut self, closer: u8) {
        self.publish(|volume| {
            volume.generation = Generation(volume.revision);
            volume.user = Some(user(closer));
            volume.log.is_fenced = true;
        });
    }

    /// Gives a position to the spare server, in the test's record only.
    pub fn replace(&mut self, position: usize) {
        (self.group.revision, self.group.epoch) = (self.group.revision + 1, Epoch(2));
        let spare = seat(self.servers.len() - 1, 2);
        let seat = std::mem::replace(&mut self.group.members[position], spare);
        let position = position as u8;
        self.group.former = Some(Former { position, seat });
    }

    pub fn mark(&self, number: u64) -> Mark {
        let generation = self.volume.generation;
        Mark { generation, number }
    }

    pub fn request(&mut self, (body, payload): (Body, Bytes)) -> Request {
        self.last_id += 1;
        Request {
            id: self.last_id,
            volume: VOLUME,
            revision: self.volume.revision,
            shown: None,
            priority: Priority::Guest,
            body,
            payload,
        }
    }

    pub fn shown(&self) -> Option<Box<Shown>> {
        Some(Box::new(Shown {
            volume: sign(self.volume.clone()).signed().clone(),
            groups: vec![sign(self.group.clone()).signed().clone()],
            grant: None,
        }))
    }

    /// Hands a request over, and lets nothing run.
    pub fn send(&mut self, server: usize, caller: u8, request: Request) -> u64 {
        let (id, member) = (request.id, &self.servers[server].member);
        member.handle_request(TO_TEST, key(caller).public(), request);
        id
    }

    pub fn response(&mut self, id: u64) -> Option<Response> {
        self.settle();
        self.responses.remove(&id)
    }

    pub fn exchange(&mut self, server: usize, caller: u8, request: Request) -> Response {
        let id = self.send(server, caller, request);
        self.response(id).expect("the server answers")
    }

    pub fn ask_with(
        &mut self,
        server: usize,
        caller: u8,
        message: (Body, Bytes),
    ) -> Result<Reply, Refusal> {
        let request = self.request(message);
        self.exchange(server, caller, request).result
    }

    pub fn ask(&mut self, server: usize, caller: u8, body: Body) -> Result<Reply, Refusal> {
        self.ask_with(server, caller, (body, Bytes::new()))
    }

    /// The Append of an entry of 3,000 bytes for server 0, and the entry's name.
    pub fn entry(&self, number: u64, kind: EntryKind, drop_through: u64) -> (Append, EntryName) {
        let payload: Vec<_> = (number..number + 3000).map(|at| (at % 251) as u8).collect();
        let (seal, fragments) = EntrySeal::new(Code::default().log(), &[&payload]);
        let log = self.volume.log.id;
        let header = EntryHeader { log, number, kind };
        let name = header.name(&seal);
        let body = Body::Append {
            header,
            seal,
            drop_through,
        };
        ((body, fragments[0].clone()), name)
    }

    /// A segment with parts of one row, whose bytes are all `filling`.
    pub fn seal(&self, number: u64, parts: usize, filling: u8) -> Segment {
        let shape = Shape::new(Code::default(), 1, 4 * parts).unwrap();
        let data = Bytes::from(vec![filling; shape.blocks() * BLOCK_BYTES]);
        self.seal_with(number, shape, |id| {
            SealedSegment::new(&id.name(), shape, &[data])
        })
    }

    pub fn seal_with(
        &self,
        number: u64,
        shape: Shape,
        seal: impl FnOnce(SegmentId) -> SealedSegment,
    ) -> Segment {
        let segment = SegmentId {
            volume: VOLUME,
            group: GROUP,
            mark: self.mark(number),
            counter: 0,
        };
        let sealed = seal(segment);
        let line = Line {
            segment,
            descriptor: sealed.descriptor,
            shape,
            live: Parts::first(shape.parts()),
        };
        Segment {
            line,
            sealed,
            certificate: Certificate::default(),
        }
    }

    /// Seals a segment, and has the holder put it at these positions.
    pub fn store(&mut self, number: u64, parts: usize, positions: &[usize]) -> Segment {
        let mut segment = self.seal(number, parts, number as u8);
        for &position in positions {
            let server = self.group.members[position].endpoint.server.0 as usize;
            match self.ask_with(server, HOLDER, segment.put(position, self.group.epoch)) {
                Ok(Reply::Receipt { signature, .. }) => segment.certificate.0.push(signature),
                other => panic!("the Put is answered with {other:?}"),
            }
        }
        segment
    }

    pub fn change(&self, number: u64, adds: &[&Segment], drops: &[Drop]) -> CatalogChange {
        CatalogChange {
            group: GROUP,
            after: self.volume.view.commit,
            mark: self.mark(number),
            adds: adds.iter().map(|segment| segment.line).collect(),
            drops: drops.into(),
        }
    }

    /// Starts to collect the votes, with the client's code.
    pub fn start_vote(
        &self,
        change: &CatalogChange,
        adds: &[&Segment],
    ) -> stonework_task::Task<VotedCatalog> {
        let (catalogs, change) = (self.catalogs.clone(), change.clone());
        let certificates: Vec<_> = adds.iter().map(|add| add.certificate.clone()).collect();
        self.spawn(async move { catalogs.amend(&change, &certificates).await })
    }

    pub fn vote(&mut self, change: &CatalogChange, adds: &[&Segment]) -> CatalogRoot {
        let task = self.start_vote(change, adds);
        let voted = self.finish(task);
        let vote = Statement::Vote {
            volume: VOLUME,
            group: GROUP,
            after: change.after,
            mark: change.mark,
            catalog: voted.catalog,
            pinned: voted.pinned,
        };
        assert!(voted.votes.proves(&vote, &self.group, &self.volume));
        voted.catalog
    }

    /// Makes the record of a commit, and sends it to nobody.
    pub fn sign_commit(&mut self, mark: Mark, catalog: CatalogRoot) {
        let volume = &mut self.volume;
        (volume.revision, volume.mark) = (volume.revision + 1, mark);
        (volume.view.commit, volume.view.mark) = (volume.view.commit + 1, mark);
        volume.view.catalogs = Vec::from_iter((catalog.parts > 0).then_some((GROUP, catalog)));
    }

    pub fn commit(&mut self, number: u64, adds: &[&Segment], drops: &[Drop]) {
        let change = self.change(number, adds, drops);
        let catalog = self.vote(&change, adds);
        self.sign_commit(change.mark, catalog);
        self.send_records();
    }

    pub fn pin(&mut self, id: u64) {
        self.publish(|volume| {
            let (id, view) = (PinId(id), volume.view.clone());
            volume.pins.push(Pin {
                id,
                name: id.to_string(),
                view,
                ..Pin::default()
            });
        });
    }

    pub fn unpin(&mut self, id: u64) {
        self.publish(|volume| volume.pins.retain(|pin| pin.id != PinId(id)));
    }

    pub fn spawn<T: 'static>(
        &self,
        future: impl Future<Output = T> + 'static,
    ) -> stonework_task::Task<T> {
        self.client.context().spawn(future)
    }

    /// Lets time pass until one of the client's tasks has ended.
    pub fn finish<T>(&mut self, task: stonework_task::Task<T>) -> T {
        let deadline = self.now + Duration::from_secs(60);
        self.settle();
        while !task.is_finished() {
            assert!(self.advance(deadline), "the client's task never ends");
        }
        task.now_or_never().unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        self.settle();
        while self.advance(deadline) {}
        self.now = deadline;
    }

    pub fn next_timer(&self) -> Option<Time> {
        let drivers = self.servers.iter().map(|server| &server.driver);
        let timers = drivers.chain([&self.client]).map(Driver::poll_timeout);
        timers.flatten().min()
    }

    fn advance(&mut self, deadline: Time) -> bool {
        let Some(due) = self.next_timer().filter(|&due| due <= deadline) else {
            return false;
        };
        self.now = self.now.max(due);
        self.settle();
        true
    }

    /// Carries messages and finishes writes until none is left. No time passes.
    pub fn settle(&mut self) {
        // Damage is noticed at the end of a turn, so a quiet turn is followed by one more.
        while self.turn() || self.turn() {}
    }

    fn turn(&mut self) -> bool {
        let (mut requests, mut responses, mut has_synced) = (Vec::new(), Vec::new(), false);
        let drivers = (0..).zip(self.servers.iter().map(|server| &server.driver));
        for (from, driver) in drivers.chain([(TO_CLIENT, &self.client)]) {
            driver.set_time(self.now);
            driver.run();
            requests.extend(std::iter::from_fn(|| Some((from, driver.poll_request()?))));
            (self.accusations).extend(std::iter::from_fn(|| driver.poll_accusation()));
        }
        for (from, server) in (0..).zip(&self.servers) {
            while let Some((to, mut response)) = server.member.poll_response() {
                server.lie.inspect(|lie| lie(&mut response));
                responses.push((ServerId(from), to, response));
            }
            if server.disk.is_busy() && !server.is_stalled {
                server.disk.finish();
                has_synced = true;
            }
        }

        let has_moved = has_synced || !requests.is_empty() || !responses.is_empty();
        for (from, (to, request)) in requests {
            let caller = if from == TO_CLIENT {
                HOLDER
            } else {
                from as u8
            };
            let server = &mut self.servers[to.0 as usize];
            if !server.is_cut_off {
                server.heard.push(request.body.label());
                (server.member).handle_request(from, key(caller).public(), request);
            }
        }
        for (from, to, response) in responses {
            match to {
                TO_TEST => assert!(self.responses.insert(response.id, response).is_none()),
                TO_CLIENT => self.client.handle_response(from, response),
                _ => (self.servers[to as usize].driver).handle_response(from, response),
            }
        }
        has_moved
    }

    pub fn report(&self, server: usize) -> MemberReport {
        self.servers[server].member.report().unwrap()
    }

    pub fn status(&self, server: usize) -> VolumeStatus {
        self.report(server).volumes.remove(0)
    }

    pub fn is_whole(&self, server: usize) -> bool {
        let share = self.status(server).shares[0];
        (share.whole_at, share.lacking_parts) == (self.volume.revision, 0)
    }

    pub fn held(&self, server: usize, segment: &Segment) -> Vec<u8> {
        let piece = self.servers[server].disk.piece(segment.id());
        piece.iter().flat_map(|piece| piece.held.iter()).collect()
    }

    /// The keys of one of the volume's tables.
    pub fn rows(&self, server: usize, table: u8) -> Vec<Key> {
        let start_of = |table| Key {
            volume: VOLUME,
            table,
            ..Key::default()
        };
        let rows = (self.servers[server].disk).keys(start_of(table)..=start_of(255), usize::MAX);
        let keys = rows.into_iter().map(|(key, _)| key);
        keys.filter(|key| key.table == table).collect()
    }

    pub fn heard(&self, label: &str) -> usize {
        let all = self.servers.iter().flat_map(|server| &server.heard);
        all.filter(|heard| **heard == label).count()
    }

    /// What this caller has been accused of since the last call. Nobody else may have been.
    pub fn charges(&mut self, caller: u8) -> Vec<Misbehaviour> {
        let accusations = self.accusations.drain(..).inspect(|accusation| {
            assert_eq!(accusation.suspect, Suspect::Caller(key(caller).public()));
        });
        accusations
            .map(|accusation| accusation.misbehaviour)
            .collect()
    }
}

pub type Append = (Body, Bytes);
pub type Drop = (SegmentId, Parts);

pub fn dropping(segment: &Segment, parts: impl IntoIterator<Item = u8>) -> Drop {
    (segment.id(), parts.into_iter().collect())
}

pub fn is_superseded(result: &Result<Reply, Refusal>) -> bool {
    matches!(result, Err(Refusal::Superseded(_)))
}

fn user(seed: u8) -> User {
    User {
        key: key(seed).public(),
        incarnation: Incarnation(seed.into()),
    }
}

fn credentials(volume: &Volume, group: &Group) -> Credentials {
    Credentials {
        volume: sign(volume.clone()),
        groups: vec![sign(group.clone())],
        endpoints: Vec::new(),
        demands: Demands::default(),
        grant: None,
        keys: Vec::new(),
    }
}

fn first_record(code: Code) -> Volume {
    let seats = (0..code.log().width()).map(|server| LogSeat {
        server: ServerId(server as u32),
        start: Start(1),
    });
    Volume {
        id: VOLUME,
        revision: 1,
        size_bytes: 1 << 30,
        block_bytes: 4096,
        code,
        limits: Limits::default(),
        generation: Generation(1),
        user: Some(user(HOLDER)),
        last_writer: Incarnation::default(),
        log: Log {
            id: LogId(1),
            members: seats.collect(),
            quota_bytes: 1 << 20,
            is_fenced: false,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: None,
        },
        mark: Mark {
            generation: Generation(1),
            number: 0,
        },
        view: View::default(),
        pins: Vec::new(),
        shares: vec![Share {
            group: GROUP,
            epoch: Epoch(1),
            quota_parts: 10_000,
            pinned: Default::default(),
        }],
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        grants: Default::default(),
        name: "v".into(),
        keys: Vec::new(),
    }
}
