//! A host that begins handshakes with a busy server, and ends none.
//!
//! The server's clock is simulated, so its turns are long however fast the machine is.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use socket2::{Domain, Socket, Type};
use stonework_base::{Endpoint, NodeKey, ServerId};

use crate::{Event, Links, Options, tls};

const PROTOCOL: &str = "test/1";
const TURN: Duration = Duration::from_millis(100);
const MAX_HANDSHAKES: usize = 160;

struct Siege {
    poll: Poll,
    server: Links,
    gateway: Links,
    endpoint: Endpoint,
    now: Instant,
    /// The attacker's sockets, and the ClientHello and unfinished record that it sends on each.
    sockets: VecDeque<TcpStream>,
    hello: Vec<u8>,
}

impl Siege {
    /// Plays an attack at the default size of a crowd, and at one that only fits into the table once.
    fn play(attack: impl Fn(Self)) {
        let options = Options::new(PROTOCOL, 1 << 20);
        for crowd_handshakes in [options.crowd_handshakes, 128] {
            attack(Self::with(Options {
                max_handshakes: MAX_HANDSHAKES,
                crowd_handshakes,
                ..options.clone()
            }));
        }
    }

    fn with(options: Options) -> Self {
        crate::raise_descriptor_limit().unwrap();
        let poll = Poll::new().unwrap();
        let key = |seed| NodeKey::from_seed([seed; 32]);
        let links = |seed| Links::new(poll.registry(), &key(seed), options.clone()).unwrap();
        let (mut server, gateway) = (links(1), links(2));
        let address = server.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();

        let config = tls::client_config(&key(3), &key(1).public(), PROTOCOL);
        let mut session = rustls::ClientConnection::new(config, tls::server_name()).unwrap();
        let mut hello = Vec::new();
        session.write_tls(&mut hello).unwrap();
        hello.extend([23, 3, 3, 0x3f, 0]);
        hello.resize(9000, 0);
        Self {
            poll,
            server,
            gateway,
            endpoint: Endpoint {
                server: ServerId(1),
                key: key(1).public(),
                address: address.to_string(),
            },
            now: Instant::now(),
            sockets: VecDeque::new(),
            hello,
        }
    }

    fn begin_handshakes(&mut self, source: Ipv4Addr, count: usize) {
        for _ in 0..count {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from((source, 0)).into()).unwrap();
            let address: SocketAddr = self.endpoint.address.parse().unwrap();
            socket
                .connect_timeout(&address.into(), Duration::from_secs(20))
                .expect("the flood has filled the backlog, which keeps everybody out");
            let mut socket = TcpStream::from(socket);
            _ = socket.write_all(&self.hello);
            self.sockets.push_back(socket);
        }
    }

    /// Returns whether the server has let a link in.
    fn turn(&mut self) -> bool {
        let mut events = Events::with_capacity(1024);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            _ = self.server.handle_event(event) || self.gateway.handle_event(event);
        }
        self.now = (self.now + TURN).max(Instant::now());
        while self.gateway.poll_event(self.now).is_some() {}
        self.gateway.flush(self.now);

        let mut is_up = false;
        while let Some(event) = self.server.poll_event(self.now) {
            is_up |= matches!(event, Event::Up { .. });
        }
        self.server.flush(self.now);
        is_up
    }

    /// The gateway dials once the attack is in full swing. The attack goes on until it is in.
    fn assert_gateway_gets_in(mut self, mut attack: impl FnMut(&mut Self)) {
        let is_in = (0..400).any(|turn| {
            attack(&mut self);
            if turn >= 40 {
                self.gateway.reach(&self.endpoint);
            }
            self.turn()
        });
        assert!(is_in, "the gateway was kept out");
    }
}

/// The flood comes from the gateway's own address, as fast as the server can answer it.
#[test]
fn half_made_handshakes_keep_no_gateway_out() {
    Siege::play(|siege| {
        siege.assert_gateway_gets_in(|siege| {
            siege.begin_handshakes(Ipv4Addr::LOCALHOST, 8);
            siege
                .sockets
                .drain(..siege.sockets.len().saturating_sub(3 * MAX_HANDSHAKES));
        });
    });
}

#[test]
fn a_host_that_floods_and_trickles_handshakes_keeps_no_other_host_out() {
    Siege::play(|siege| {
        siege.assert_gateway_gets_in(|siege| {
            siege.begin_handshakes(Ipv4Addr::new(127, 0, 0, 2), 40);
            siege
                .sockets
                .retain_mut(|socket| socket.write_all(&[0]).is_ok());
            siege.sockets.truncate(10 * MAX_HANDSHAKES);
        });
    });
}

/// No peer is ever silent for long, and at the larger size of a crowd no address gives way.
#[test]
fn many_hosts_that_trickle_a_few_handshakes_each_keep_no_gateway_out() {
    Siege::play(|mut siege| {
        siege.hello = vec![22, 3, 3, 0x3f, 0];
        let mut turn = 0;
        siege.assert_gateway_gets_in(|siege| {
            if turn < 40 {
                siege.begin_handshakes(Ipv4Addr::new(127, 0, 1, turn as u8 + 1), 20);
            }
            for socket in siege.sockets.iter_mut().skip(turn % 4).step_by(4) {
                _ = socket.write_all(&[0]);
            }
            turn += 1;
        });
    });
}

/// The flood is seven times as fast as the server can answer it.
#[test]
fn hosts_that_flood_from_32_addresses_keep_no_other_host_out() {
    let siege = Siege::with(Options {
        max_handshakes: 4 * MAX_HANDSHAKES,
        ..Options::new(PROTOCOL, 1 << 20)
    });
    let mut count = 0;
    siege.assert_gateway_gets_in(|siege| {
        for _ in 0..56 {
            siege.begin_handshakes(Ipv4Addr::new(127, 0, 1, (count % 32 + 1) as u8), 1);
            count += 1;
        }
        siege
            .sockets
            .retain(|socket| matches!(socket.take_error(), Ok(None)));
    });
}

/// The same flood, but no address has enough handshakes to give way.
#[test]
#[should_panic(expected = "the flood has filled the backlog")]
fn hosts_that_flood_from_256_addresses_keep_no_other_host_out() {
    let mut siege = Siege::with(Options {
        max_handshakes: 4 * MAX_HANDSHAKES,
        ..Options::new(PROTOCOL, 1 << 20)
    });
    let mut hosts = (0..=255).cycle();
    for _ in 0..1000 {
        for host in hosts.by_ref().take(56) {
            siege.begin_handshakes(Ipv4Addr::new(127, 1, host, 1), 1);
        }
        siege.turn();
        // A connection stays in the backlog when it is closed, and other tests need descriptors too.
        siege.sockets.clear();
    }
}
