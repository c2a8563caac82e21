//! A driver's requests against a server on the loopback interface.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_links::ServerLinks;
use stonework_map::*;
use stonework_net::{Event, LinkId, Links, Options};
use stonework_task::{Driver, Session};
use stonework_wire::*;

const SERVER: ServerId = ServerId(1);

struct Rig {
    poll: mio::Poll,
    driver: Driver,
    links: ServerLinks,
    server: Links,
    session: Session,
    /// The link of each request that the server has had.
    arrivals: Vec<LinkId>,
    is_lying: bool,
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
            is_lying: false,
        }
    }

    fn ask(&mut self, priority: Priority) {
        let mut round = self.session.round(priority);
        round.send(SERVER, Body::Show, Bytes::new());
        let task = (self.driver.context()).spawn(async move { round.count_done(1).await });
        self.run_until(|_| task.is_finished());
    }

    fn run_until(&mut self, mut condition: impl FnMut(&Driver) -> bool) {
        let mut events = mio::Events::with_capacity(16);
        while !condition(&self.driver) {
            self.poll
                .poll(&mut events, Some(Duration::from_millis(1)))
                .unwrap();
            for event in &events {
                assert!(self.links.handle_event(event) || self.server.handle_event(event));
            }
            let now = Instant::now();
            self.links.receive(&self.driver, now);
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
            self.arrivals.push(link);
            let mut head = if self.is_lying {
                vec![0xff]
            } else {
                Vec::new()
            };
            let response = Response {
                id: Request::decode(frame).unwrap().id,
                result: Ok(Reply::Done),
                payload: Bytes::new(),
            };
            let tail = response.encode(&mut head);
            self.server.send(link, &head, tail).unwrap();
        }
        self.server.flush(now);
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
fn a_server_that_hangs_up_is_down_until_it_is_dialled_again() {
    let mut rig = Rig::new();
    rig.ask(Priority::Guest);
    rig.server.close_all();
    rig.run_until(|driver| driver.context().is_down(SERVER));
    rig.ask(Priority::Guest);
    assert!(!rig.driver.context().is_down(SERVER));
}

#[test]
fn a_malformed_response_is_accused() {
    let mut rig = Rig::new();
    rig.is_lying = true;
    let mut round = rig.session.round(Priority::Guest);
    round.send(SERVER, Body::Show, Bytes::new());
    let mut accusation = None;
    rig.run_until(|driver| {
        accusation = driver.poll_accusation();
        accusation.is_some()
    });
    assert_eq!(accusation.unwrap().misbehaviour, Misbehaviour::Malformed);
}
