//! A driver's requests against a server on the loopback interface.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_links::ServerLinks;
use stonework_map::*;
use stonework_net::{Event, LinkId, Links, Options};
use stonework_task::{Driver, Session, Task};
use stonework_wire::*;

const SERVER: ServerId = ServerId(1);
const PATIENCE: Duration = Duration::from_secs(60);

struct Rig {
    poll: mio::Poll,
    driver: Driver,
    links: ServerLinks,
    server: Links,
    session: Session,
    /// The link of each request that the server has had.
    arrivals: Vec<LinkId>,
    /// The bodies of those requests.
    bodies: Vec<Body>,
    conduct: Conduct,
    /// The requests that a slow server has in progress.
    in_progress: Vec<(LinkId, u64)>,
    /// What the driver's clock is ahead of the links'.
    skipped: Duration,
    /// What the links' clock is ahead of the true one.
    links_skipped: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Prompt,
    Slow,
    Deaf,
    DeafOn(LinkId),
    Garbling,
}

impl Rig {
    fn new() -> Self {
        let (poll, key) = (mio::Poll::new().unwrap(), NodeKey::from_seed([1; 32]));
        let options = Options::new(PROTOCOL_NAME, MAX_MESSAGE_BYTES);
        let mut server = Links::new(poll.registry(), &key, options).unwrap();
        let address = server.listen(([127, 0, 0, 1], 0).into()).unwrap();
        let driver = Driver::new(key.public(), [0; 32]);
        Self {
            links: ServerLinks::new(poll.registry(), &key, Instant::now()).unwrap(),
            session: Session::new(driver.context(), credentials(&key, address)),
            poll,
            driver,
            server,
            arrivals: Vec::new(),
            bodies: Vec::new(),
            conduct: Conduct::Prompt,
            in_progress: Vec::new(),
            skipped: Duration::ZERO,
            links_skipped: Duration::ZERO,
        }
    }

    /// The driver's clock stands still, so a request that is lost in silence is never sent again.
    fn without_timers() -> Self {
        let (mut rig, key) = (Self::new(), NodeKey::from_seed([1; 32]));
        let origin = Instant::now() + Duration::from_secs(86_400);
        rig.links = ServerLinks::new(rig.poll.registry(), &key, origin).unwrap();
        rig
    }

    fn begin(&self, priority: Priority) -> Task<()> {
        self.begin_with(priority, 1 << 20)
    }

    fn begin_with(&self, priority: Priority, payload_bytes: usize) -> Task<()> {
        let mut round = self.session.round(priority);
        round.send(SERVER, Body::Show, vec![0; payload_bytes].into());
        (self.driver.context()).spawn(async move { round.count_done(1).await })
    }

    fn ask(&mut self, priority: Priority) {
        let task = self.begin(priority);
        self.run_until(|_| task.is_finished());
    }

    /// Has the driver's time pass until the server has had one more frame.
    fn outwait(&mut self) {
        let earlier = self.bodies.len();
        self.skipped += Duration::from_secs(4);
        self.run_until(|rig| rig.bodies.len() > earlier);
    }

    fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let mut events = mio::Events::with_capacity(16);
        let deadline = Instant::now() + PATIENCE;
        while !condition(self) {
            assert!(Instant::now() < deadline, "a request is lost");
            self.poll
                .poll(&mut events, Some(Duration::from_millis(1)))
                .unwrap();
            for event in &events {
                assert!(self.links.handle_event(event) || self.server.handle_event(event));
            }
            let now = Instant::now() + self.links_skipped;
            self.links.receive(&self.driver, now);
            self.driver.set_time(self.links.time_at(now) + self.skipped);
            self.driver.run();
            self.links.send(&self.driver, now);
            self.serve(now);
        }
    }

    fn serve(&mut self, now: Instant) {
        while let Some(event) = self.server.poll_event(now) {
            let Event::Frame { link, frame, .. } = event else {
                continue;
            };
            let Request { id, body, .. } = Request::decode(frame).unwrap();
            self.arrivals.push(link);
            self.bodies.push(body.clone());
            match (self.conduct, body) {
                (Conduct::Deaf, _) => {}
                (Conduct::DeafOn(deaf), _) if deaf == link => {}
                _ if self.in_progress.contains(&(link, id)) => {}
                (_, Body::Reminder) => self.respond(link, id, Err(Refusal::Lost)),
                (Conduct::Slow, _) => self.in_progress.push((link, id)),
                _ => self.respond(link, id, Ok(Reply::Done)),
            }
        }
        self.server.flush(now);
    }

    fn respond(&mut self, link: LinkId, id: u64, result: Result<Reply, Refusal>) {
        let mut head = Vec::from_iter((self.conduct == Conduct::Garbling).then_some(0xff));
        let response = Response {
            id,
            result,
            payload: Bytes::new(),
        };
        let tail = response.encode(&mut head);
        self.server.send(link, &head, tail).unwrap();
    }

    /// How often the server has had a request in full.
    fn copies(&self) -> usize {
        self.bodies.iter().filter(|it| **it == Body::Show).count()
    }
}

fn credentials(key: &NodeKey, address: SocketAddr) -> Credentials {
    let seat = LogSeat {
        server: SERVER,
        start: Start(1),
    };
    let volume = Volume {
        id: VolumeId(1),
        revision: 1,
        size_bytes: 4096,
        block_bytes: 4096,
        code: Code::default(),
        limits: Limits::default(),
        generation: Generation(1),
        user: None,
        last_writer: Incarnation(0),
        log: Log {
            id: LogId(1),
            members: vec![seat; 6],
            quota_bytes: 0,
            is_fenced: false,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: None,
        },
        mark: Mark::default(),
        view: View::default(),
        pins: Vec::new(),
        shares: vec![Share {
            group: GroupId(1),
            epoch: Epoch(1),
            quota_parts: 0,
            pinned: Default::default(),
        }],
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        grants: Default::default(),
        name: "v".into(),
        keys: Vec::new(),
    };
    Credentials {
        volume: Signed::new(volume, key).verified_before().unwrap(),
        groups: Vec::new(),
        endpoints: vec![Endpoint {
            server: SERVER,
            key: key.public(),
            address: address.to_string(),
        }],
        demands: Demands::default(),
        grant: None,
        keys: Vec::new(),
    }
}

#[test]
fn background_requests_have_a_link_of_their_own() {
    let mut rig = Rig::new();
    let links = [Priority::Guest, Priority::Background, Priority::Guest].map(|priority| {
        rig.ask(priority);
        *rig.arrivals.last().unwrap()
    });
    assert!(links[0] == links[2] && links[0] != links[1]);
}

#[test]
fn a_trickle_of_background_requests_and_their_reminders_need_no_second_link() {
    let mut rig = Rig::new();
    rig.ask(Priority::Guest);
    rig.conduct = Conduct::Slow;
    let _small = rig.begin_with(Priority::Background, 4096);
    rig.run_until(|rig| rig.copies() == 2);
    rig.outwait();
    assert_eq!(rig.bodies[2], Body::Reminder);
    assert!(rig.arrivals.iter().all(|it| *it == rig.arrivals[0]));

    let _many = [(); 64].map(|()| rig.begin_with(Priority::Background, 4096));
    rig.run_until(|rig| rig.copies() == 66);
    let apart = rig.arrivals.iter().filter(|it| **it != rig.arrivals[0]);
    assert!(apart.count() >= 48);
}

#[test]
fn a_server_that_hangs_up_is_down_until_it_is_dialled_again() {
    let mut rig = Rig::new();
    rig.ask(Priority::Guest);
    rig.server.close_all();
    rig.run_until(|rig| rig.driver.context().is_down(SERVER));
    rig.ask(Priority::Guest);
    assert!(!rig.driver.context().is_down(SERVER));
}

#[test]
fn a_malformed_response_is_accused() {
    let mut rig = Rig::new();
    rig.conduct = Conduct::Garbling;
    let mut round = rig.session.round(Priority::Guest);
    round.send(SERVER, Body::Show, Bytes::new());
    let mut accusation = None;
    rig.run_until(|rig| {
        accusation = rig.driver.poll_accusation();
        accusation.is_some()
    });
    assert_eq!(accusation.unwrap().misbehaviour, Misbehaviour::Malformed);
}

/// The answers on the other link overtake the request, as a guest's Appends do a pack.
#[test]
fn a_request_that_only_waits_crosses_the_network_once() {
    let mut rig = Rig::new();
    rig.conduct = Conduct::Slow;
    let pack = rig.begin(Priority::Background);
    rig.run_until(|rig| rig.copies() == 1);

    rig.conduct = Conduct::Prompt;
    for guests in 1..=3 {
        rig.ask(Priority::Guest);
        rig.outwait();
        assert_eq!(rig.copies(), 1 + guests);
    }
    let (link, id) = rig.in_progress.remove(0);
    rig.respond(link, id, Ok(Reply::Done));
    rig.run_until(|_| pack.is_finished());
}

#[test]
fn a_request_that_is_lost_is_sent_again_once_however_many_reminders_are_answered() {
    let mut rig = Rig::new();
    rig.conduct = Conduct::Slow;
    let task = rig.begin(Priority::Guest);
    rig.run_until(|rig| rig.copies() == 1);
    rig.outwait();

    let (link, id) = rig.in_progress.remove(0);
    (0..3).for_each(|_| rig.respond(link, id, Err(Refusal::Lost)));
    rig.run_until(|rig| rig.copies() == 2);
    rig.outwait();
    rig.respond(link, id, Ok(Reply::Done));
    rig.run_until(|_| task.is_finished());
    assert_eq!(rig.copies(), 2);
}

#[test]
fn a_request_that_a_link_has_swallowed_or_taken_with_it_is_sent_again() {
    for hangs_up in [false, true] {
        let mut rig = Rig::new();
        rig.conduct = Conduct::Deaf;
        let task = rig.begin(Priority::Guest);
        rig.run_until(|rig| rig.copies() == 1);

        rig.conduct = Conduct::Prompt;
        match hangs_up {
            true => rig.server.close_all(),
            false => rig.outwait(),
        }
        rig.run_until(|_| task.is_finished());
        assert_eq!(rig.copies(), 2);
    }
}

#[test]
fn no_awaited_request_is_dropped_however_many_wait_for_a_link() {
    for is_up in [false, true] {
        let mut rig = Rig::without_timers();
        if is_up {
            rig.ask(Priority::Guest);
        }
        let sizes = [1 << 20; 80].into_iter().chain([0; 1000]);
        let tasks = Vec::from_iter(sizes.map(|bytes| rig.begin_with(Priority::Guest, bytes)));
        rig.run_until(|_| tasks.iter().all(Task::is_finished));
        assert_eq!(rig.bodies.len(), tasks.len() + usize::from(is_up));
    }
}

#[test]
fn the_requests_of_a_silent_link_are_sent_again_as_soon_as_it_is_replaced() {
    for priority in [Priority::Guest, Priority::Background] {
        let mut rig = Rig::without_timers();
        rig.ask(priority);
        let silent = rig.arrivals[0];
        rig.conduct = Conduct::DeafOn(silent);

        let mut tasks = Vec::new();
        while rig.arrivals.last() == Some(&silent) {
            rig.links_skipped += Duration::from_secs(1);
            let earlier = rig.bodies.len();
            tasks.push(rig.begin(priority));
            rig.run_until(|rig| rig.bodies.len() > earlier);
        }
        rig.run_until(|_| tasks.iter().all(Task::is_finished));
        assert!(tasks.len() > 1 && !rig.driver.context().is_down(SERVER));
    }
}
