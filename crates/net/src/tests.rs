//! Links over loopback, against each other and against plain rustls.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll};
use stonework_base::{Endpoint, NodeKey, PublicKey, ServerId};

use crate::{Connection, Dropped, Error, Event, LinkId, Links, Options, Scratch, tls};

const PROTOCOL: &str = "test/1";
const TIMEOUT: Duration = Duration::from_secs(60);
const SIZES: [usize; 12] = [
    0,
    1,
    255,
    256,
    1200,
    8191,
    8192,
    16_384,
    16_385,
    70_000,
    300_000,
    1 << 20,
];

fn key(seed: u8) -> NodeKey {
    NodeKey::from_seed([seed; 32])
}

fn options() -> Options {
    Options {
        handshake_timeout: TIMEOUT,
        dead_timeout: TIMEOUT,
        ..Options::new(PROTOCOL, 1 << 20)
    }
}

fn pattern(bytes: usize) -> Bytes {
    (0..bytes)
        .map(|index| (index * 7 + index / 251 + bytes) as u8)
        .collect()
}

/// A caller and a server in one poll.
struct Pair {
    poll: Poll,
    caller: Links,
    server: Links,
    endpoint: Endpoint,
    at_caller: Vec<Event>,
    at_server: Vec<Event>,
    echo: bool,
}

impl Pair {
    fn new() -> Self {
        Self::with(options(), options())
    }

    fn with(caller: Options, server: Options) -> Self {
        let poll = Poll::new().unwrap();
        let caller = Links::new(poll.registry(), &key(1), caller).unwrap();
        let mut server = Links::new(poll.registry(), &key(2), server).unwrap();
        let address = server
            .listen(([127, 0, 0, 1], 0).into())
            .unwrap()
            .to_string();
        let endpoint = Endpoint {
            server: ServerId(2),
            key: key(2).public(),
            address,
        };
        Self {
            poll,
            caller,
            server,
            endpoint,
            at_caller: Vec::new(),
            at_server: Vec::new(),
            echo: true,
        }
    }

    fn send(&mut self, head: &[u8], tail: Bytes) -> Result<(), Dropped> {
        self.caller.send_to(&self.endpoint, head, tail)
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(64);
        let due = self
            .caller
            .poll_timeout()
            .into_iter()
            .chain(self.server.poll_timeout())
            .min();
        let wait = due.map_or(TIMEOUT, |due| due.saturating_duration_since(Instant::now()));
        self.poll
            .poll(&mut events, Some(wait.min(Duration::from_millis(5))))
            .unwrap();
        events.iter().for_each(|event| {
            assert!(self.caller.handle_event(event) ^ self.server.handle_event(event))
        });
        let now = Instant::now();
        self.at_caller
            .extend(std::iter::from_fn(|| self.caller.poll_event(now)));
        while let Some(event) = self.server.poll_event(now) {
            if let (Event::Frame { link, frame, .. }, true) = (&event, self.echo) {
                self.server.send(*link, &[], frame.clone()).unwrap();
            }
            self.at_server.push(event);
        }
        self.caller.flush(now);
        self.server.flush(now);
    }

    fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !done(self) {
            assert!(Instant::now() < deadline, "waited in vain");
            self.turn();
        }
    }

    fn accepted(&mut self) -> (LinkId, PublicKey) {
        let up = |event: &Event| {
            if let Event::Up { link, key, .. } = event {
                Some((*link, *key))
            } else {
                None
            }
        };
        self.run_until(|pair| pair.at_server.iter().any(|event| up(event).is_some()));
        self.at_server.iter().find_map(up).unwrap()
    }

    fn caller_error(&mut self) -> Error {
        self.run_until(|pair| matches!(pair.at_caller.last(), Some(Event::Down { .. })));
        let Some(Event::Down { error, .. }) = self.at_caller.pop() else {
            unreachable!()
        };
        error
    }

    fn assert_echoes(&mut self) {
        self.at_caller.clear();
        self.send(b"ping", Bytes::new()).unwrap();
        self.run_until(|pair| frames(&pair.at_caller) == [&b"ping"[..]]);
    }
}

fn frames(events: &[Event]) -> Vec<Bytes> {
    let frame = |event: &Event| {
        if let Event::Frame { frame, .. } = event {
            Some(frame.clone())
        } else {
            None
        }
    };
    events.iter().filter_map(frame).collect()
}

#[test]
fn frames_of_every_size_arrive_in_order_under_the_senders_key() {
    let mut pair = Pair::new();
    let mut sent = Vec::new();
    for head_bytes in [0, 3, 300, 20_000] {
        for frame in SIZES.map(pattern) {
            let cut = head_bytes.min(frame.len());
            pair.send(&frame[..cut], frame.slice(cut..)).unwrap();
            sent.push(frame);
        }
        pair.turn();
    }
    pair.run_until(|pair| frames(&pair.at_caller).len() == sent.len());
    assert!(frames(&pair.at_caller) == sent);
    assert_eq!(pair.accepted().1, key(1).public());
    assert_eq!(pair.send(b"x", pattern(1 << 20)), Err(Dropped::TooLong));
}

#[test]
fn links_that_a_bounded_flush_has_left_out_cause_another_turn_and_then_go_first() {
    let mut pair = Pair::new();
    let Endpoint { address, key, .. } = pair.endpoint.clone();
    let dialled = [(); 3].map(|()| pair.caller.connect(&address, &key));
    pair.run_until(|pair| pair.at_caller.len() == dialled.len());

    let (links, now) = (&mut pair.caller, Instant::now());
    for expected in [dialled, dialled].concat() {
        for link in dialled {
            links.send(link, b"column", Bytes::new()).unwrap();
        }
        links.flush_about(1, now);

        let is_written = |link: &LinkId| links.queued_bytes(*link) == 0;
        let written = Vec::from_iter(dialled.into_iter().filter(is_written));
        assert_eq!(written, [expected]);
        assert!(links.poll_timeout().is_some_and(|due| due <= now));
    }
}

#[test]
fn links_that_are_read_on_another_thread_deliver_every_frame_in_order_and_then_end() {
    let mut pair = Pair::new();
    let sent = SIZES.map(pattern);
    let dialled = [(); 3].map(|()| {
        pair.caller
            .connect(&pair.endpoint.address, &pair.endpoint.key)
    });
    pair.run_until(|pair| pair.at_server.len() == dialled.len());
    let up = |event: Event| {
        if let Event::Up { link, .. } = event {
            Some(link)
        } else {
            None
        }
    };
    let accepted: Vec<_> = pair.at_server.drain(..).filter_map(up).collect();
    for link in dialled {
        sent.iter()
            .for_each(|frame| pair.caller.send(link, &[], frame.clone()).unwrap());
    }
    for &link in &accepted {
        pair.server.allow_loans(link);
    }
    // The input piles up, as far as the sockets take it.
    (0..64).for_each(|_| pair.caller.flush(Instant::now()));
    let (mut borrowers, mut loans) = (Vec::new(), 0);
    let mut lend = |pair: &mut Pair| {
        // Each loan lasts a turn, in which the poll may report more input.
        for (link, borrower) in borrowers.drain(..) {
            let read_half = std::thread::JoinHandle::join(borrower).unwrap();
            pair.server.give_back(link, read_half);
            loans += 1;
        }
        while let Some((link, mut read_half)) = pair.server.poll_loan() {
            let fill = move || {
                read_half.fill(&mut Scratch::default());
                read_half
            };
            borrowers.push((link, std::thread::spawn(fill)));
        }
    };
    pair.run_until(|pair| {
        lend(pair);
        frames(&pair.at_caller).len() == dialled.len() * sent.len()
    });
    pair.caller.close_all();
    pair.run_until(|pair| {
        lend(pair);
        pair.server.count() == 0
    });

    for link in accepted {
        let own = pair.at_server.extract_if(
            ..,
            |event| matches!(event, Event::Frame { link: on, .. } if *on == link),
        );
        assert!(frames(&own.collect::<Vec<_>>()) == sent);
    }
    assert!(loans > 0);
}

#[test]
fn plain_rustls_can_dial_a_link() {
    let mut pair = Pair::new();
    let address = pair.endpoint.address.clone();
    let caller = std::thread::spawn(move || {
        let mut connection =
            Connection::connect(&address, &key(3), &key(2).public(), PROTOCOL, TIMEOUT).unwrap();
        for frame in SIZES.map(pattern) {
            connection.send(&frame).unwrap();
            assert!(connection.receive(1 << 20).unwrap() == frame);
        }
    });
    pair.run_until(|_| caller.is_finished());
    caller.join().unwrap();
}

#[test]
fn a_link_can_dial_plain_rustls_by_name() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pair = Pair::new();
    pair.endpoint.address = format!("localhost:{}", listener.local_addr().unwrap().port());
    std::thread::spawn(move || {
        let config = tls::server_config(&key(2), PROTOCOL);
        let mut connection =
            Connection::accept(listener.accept().unwrap().0, config, TIMEOUT).unwrap();
        assert_eq!(connection.peer(), key(1).public());
        while let Ok(frame) = connection.receive(1 << 20) {
            connection.send(&frame).unwrap();
        }
    });
    SIZES
        .iter()
        .for_each(|&bytes| pair.send(&[], pattern(bytes)).unwrap());
    pair.run_until(|pair| frames(&pair.at_caller).len() == SIZES.len());
    assert!(frames(&pair.at_caller) == SIZES.map(pattern));
}

#[test]
fn the_wrong_key_and_the_wrong_protocol_are_named() {
    let mut pair = Pair::new();
    pair.endpoint.key = key(9).public();
    pair.send(b"secret", Bytes::new()).unwrap();
    assert!(matches!(pair.caller_error(), Error::WrongKey));
    assert!(pair.at_server.is_empty());

    let mut pair = Pair::with(
        Options {
            protocol: "test/2",
            ..options()
        },
        options(),
    );
    pair.send(b"hello", Bytes::new()).unwrap();
    assert!(matches!(pair.caller_error(), Error::WrongProtocol));
    assert!(pair.at_server.is_empty());
}

#[test]
fn a_key_cannot_be_shown_without_its_secret() {
    let mut pair = Pair::new();
    let config = tls::Identity::impostor(&key(3), &key(1).public())
        .client_config(&key(2).public(), &[PROTOCOL]);
    let mut socket = TcpStream::connect(&pair.endpoint.address).unwrap();
    let impostor = std::thread::spawn(move || {
        let mut session = rustls::ClientConnection::new(config, tls::server_name()).unwrap();
        while session.complete_io(&mut socket).is_ok() {}
    });
    pair.run_until(|pair| impostor.is_finished() || !pair.at_server.is_empty());
    assert!(pair.at_server.is_empty());
}

#[test]
fn a_frame_over_the_limit_ends_the_link() {
    let mut pair = Pair::with(
        options(),
        Options {
            max_frame_bytes: 100,
            ..options()
        },
    );
    pair.send(&[0; 101], Bytes::new()).unwrap();
    pair.caller_error();
    assert!(matches!(
        pair.at_server[1],
        Event::Down {
            error: Error::FrameTooLong { bytes: 101, .. },
            ..
        }
    ));
}

#[test]
fn a_paused_link_fills_its_senders_queue_and_loses_nothing_that_was_taken() {
    let mut pair = Pair::with(
        Options {
            send_queue_bytes: 1 << 20,
            ..options()
        },
        options(),
    );
    pair.echo = false;
    pair.caller.reach(&pair.endpoint);
    let (link, _) = pair.accepted();
    pair.server.set_paused(link, true);
    let frame = pattern(100_000);
    let mut taken = 0;
    pair.run_until(|pair| {
        let outcome = pair.send(&[], frame.clone());
        taken += usize::from(outcome.is_ok());
        outcome == Err(Dropped::Full)
    });
    assert!(frames(&pair.at_server).is_empty());
    pair.server.set_paused(link, false);
    pair.run_until(|pair| frames(&pair.at_server).len() == taken);
    assert!(frames(&pair.at_server).iter().all(|got| *got == frame));
}

#[test]
fn a_link_gets_only_its_share_of_a_turn() {
    let mut pair = Pair::with(
        options(),
        Options {
            turn_frames: 10,
            ..options()
        },
    );
    (0..1000).for_each(|_| pair.send(b"x", Bytes::new()).unwrap());
    let mut seen = 0;
    pair.run_until(|pair| {
        let before = std::mem::replace(&mut seen, frames(&pair.at_server).len());
        assert!(seen - before <= 10);
        seen == 1000
    });
}

#[test]
fn a_server_in_demand_is_dialled_again_unasked() {
    let mut pair = Pair::new();
    pair.assert_echoes();
    pair.server.close_all();
    pair.caller_error();
    pair.at_caller.clear();
    pair.run_until(|pair| {
        pair.caller.reach(&pair.endpoint);
        matches!(
            pair.at_caller.last(),
            Some(Event::Up {
                server: Some(ServerId(2)),
                ..
            })
        )
    });
    pair.assert_echoes();
}

#[test]
fn idle_links_close() {
    let mut pair = Pair::with(
        Options {
            idle_timeout: Duration::from_millis(50),
            ..options()
        },
        options(),
    );
    pair.caller
        .connect(&pair.endpoint.address, &pair.endpoint.key);
    assert!(matches!(pair.caller_error(), Error::Idle));
    pair.run_until(|pair| pair.server.count() == 0);
}

#[test]
fn a_peer_that_never_answers_times_out() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pair = Pair::with(
        Options {
            handshake_timeout: Duration::from_millis(50),
            ..options()
        },
        options(),
    );
    pair.caller
        .connect(&silent.local_addr().unwrap().to_string(), &key(2).public());
    assert!(matches!(pair.caller_error(), Error::TimedOut));
    let address = silent.local_addr().unwrap().to_string();
    let outcome = Connection::connect(
        &address,
        &key(1),
        &key(2).public(),
        PROTOCOL,
        Duration::from_millis(50),
    );
    assert!(matches!(outcome, Err(Error::TimedOut)));
}

#[test]
fn garbage_and_silent_sockets_keep_nobody_out() {
    let mut pair = Pair::with(
        options(),
        Options {
            max_handshakes: 8,
            ..options()
        },
    );
    let garbage: [&[u8]; 5] = [
        b"",
        b"GET / HTTP/1.1\r\n\r\n",
        &[22, 3, 1, 255, 255],
        &[22, 3, 1, 0, 1, 1],
        &[23; 7000],
    ];
    let _held: Vec<_> = (garbage.iter().cycle().take(40))
        .map(|bytes| {
            let mut socket = TcpStream::connect(&pair.endpoint.address).unwrap();
            socket.write_all(bytes).unwrap();
            socket
        })
        .collect();
    pair.assert_echoes();
    assert!(pair.server.count() <= 9);
}

#[test]
fn only_handshakes_count_as_handshake_time() {
    let mut pair = Pair::new();
    pair.assert_echoes();
    assert!(!pair.server.take_handshake_time().is_zero());
    pair.assert_echoes();
    assert!(pair.server.take_handshake_time().is_zero());
}

#[test]
fn a_link_on_which_nothing_comes_back_is_dialled_again() {
    let mut pair = Pair::with(
        Options {
            silent_timeout: Duration::from_millis(300),
            ..options()
        },
        options(),
    );
    pair.assert_echoes();
    let (first, _) = pair.accepted();
    pair.server.set_paused(first, true);

    pair.at_caller.clear();
    pair.run_until(|pair| {
        let _ = pair.send(b"ping", Bytes::new());
        !frames(&pair.at_caller).is_empty()
    });
    assert!(matches!(
        pair.at_caller[..2],
        [
            Event::Down {
                error: Error::Silent,
                ..
            },
            Event::Up { .. }
        ]
    ));
}

#[test]
fn a_request_that_was_dropped_long_ago_does_not_cost_the_link() {
    let silent_timeout = Duration::from_millis(100);
    let mut pair = Pair::with(
        Options {
            silent_timeout,
            ..options()
        },
        options(),
    );
    pair.assert_echoes();
    pair.echo = false;
    pair.send(b"dropped", Bytes::new()).unwrap();

    let sent_at = Instant::now();
    pair.run_until(|pair| {
        frames(&pair.at_server).len() == 2 && sent_at.elapsed() > 2 * silent_timeout
    });
    pair.echo = true;
    pair.assert_echoes();
    assert_eq!(pair.at_caller.len(), 1);
}

#[test]
fn a_read_that_ends_no_frame_is_reported() {
    let reporting = Options {
        reports_partial_reads: true,
        ..options()
    };
    let mut pair = Pair::with(options(), reporting);
    pair.send(&[], pattern(1 << 20)).unwrap();
    pair.run_until(|pair| frames(&pair.at_server).len() == 1);
    let is_partial = |event: &&Event| matches!(event, Event::Partial { .. });
    assert!(pair.at_server.iter().filter(is_partial).count() >= 3);
}

#[test]
fn a_server_whose_frames_are_costly_to_handle_gets_a_short_share() {
    let mut pair = Pair::new();
    pair.assert_echoes();
    let (link, _) = pair.accepted();
    (0..20).for_each(|_| pair.server.send(link, b"unasked", Bytes::new()).unwrap());
    pair.server.flush(Instant::now());

    let (mut seen, mut events) = (0, Events::with_capacity(64));
    while seen < 20 {
        pair.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events
            .iter()
            .for_each(|event| _ = pair.caller.handle_event(event));
        let share = std::iter::from_fn(|| pair.caller.poll_event(Instant::now()))
            .inspect(|_| std::thread::sleep(Duration::from_millis(1)))
            .count();
        assert!(share <= 1);
        seen += share;
    }
}

#[test]
fn a_link_that_is_passed_on_keeps_the_frame_that_came_with_its_handshake() {
    let mut pair = Pair::new();
    pair.send(b"early", Bytes::new()).unwrap();
    let (link, _) = pair.accepted();
    let arrival = pair.server.pass_on(link).unwrap();
    assert_eq!(pair.server.count(), 0);

    pair.server = Links::new(pair.poll.registry(), &key(2), options()).unwrap();
    pair.server.take_in(arrival).unwrap();
    pair.run_until(|pair| frames(&pair.at_caller) == [&b"early"[..]]);
    pair.assert_echoes();
}
