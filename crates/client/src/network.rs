//! [`Disks`] over the network, inside the caller's event loop.
//!
//! `Disks` only produces and consumes messages. This module carries them over TLS links, dials a
//! server when there is first something to send to it, and tells `Disks` which links are down. Any
//! message may be dropped, because the protocol retransmits.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, LazyLock};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant, SystemTime};

use rustc_hash::FxHashMap;
use stonework_map::{NodeKey, PublicKey, ServerId};
use stonework_net::{self as net, LinkId, Links, Options};
use stonework_protocol::wire::{self, MAX_MESSAGE_BYTES, Message, PROTOCOL_NAME, Response};
use stonework_protocol::{Accusation, Clock, Misbehaviour, Suspect};

use crate::disk::{Attachment, Counters, Disks, Event, Request, RequestId};
use crate::reporter::Reporter;
use crate::stalled_links::StalledLinks;

/// All threads count time from one moment, since they share each volume's limits.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// One key's volumes and its links to their servers, on one thread.
///
/// Each turn of the loop polls until [`Network::poll_timeout`], passes the poll's events to
/// [`Network::handle_event`], starts the requests at hand, calls [`Network::turn`] once, and drains
/// [`Network::poll_event`]. At most [`WINDOW_BYTES`](crate::disk::WINDOW_BYTES) of each volume are
/// in flight; further requests wait here, and the caller bounds their number.
pub struct Network {
    disks: Disks,
    links: Links,
    stalled_links: StalledLinks,
    reporter: Option<Reporter>,
    origin: Instant,
    /// The servers that `disks` believes to be out of reach.
    down: BTreeSet<ServerId>,
    avoided: BTreeSet<ServerId>,
    /// A buffer for the encoded message, without its payload.
    head: Vec<u8>,
    /// For each server that this turn has had a message for, its link, or `None` if the turn's
    /// messages for that server are dropped.
    routes: FxHashMap<ServerId, Option<LinkId>>,
}

/// Lets another thread's [`Disks`] interrupt a poll.
pub fn poll_waker(waker: Arc<mio::Waker>) -> Waker {
    struct Interrupt(Arc<mio::Waker>);
    impl Wake for Interrupt {
        fn wake(self: Arc<Self>) {
            // The wake fails only if the poll is gone, and then nobody waits.
            let _ = self.0.wake();
        }
    }
    Arc::new(Interrupt(waker)).into()
}

impl Network {
    /// The sockets are registered in the poll of `registry`, under tokens whose highest bit is set.
    /// `waker` must cause a turn.
    pub fn new(
        registry: &mio::Registry,
        key: &NodeKey,
        reporter: Reporter,
        waker: Waker,
    ) -> io::Result<Self> {
        let network =
            Self::without_reporter(registry, key, reporter.manager().manager_key(), waker)?;
        Ok(Self {
            reporter: Some(reporter),
            ..network
        })
    }

    /// Like [`Network::new`], for a key from which the manager takes no accusations.
    pub fn without_reporter(
        registry: &mio::Registry,
        key: &NodeKey,
        manager: PublicKey,
        waker: Waker,
    ) -> io::Result<Self> {
        Ok(Self {
            disks: Disks::new(manager, rand::random(), waker),
            links: Links::new(
                registry,
                key,
                Options::new(PROTOCOL_NAME, MAX_MESSAGE_BYTES),
            )?,
            stalled_links: StalledLinks::default(),
            reporter: None,
            origin: *ORIGIN,
            down: BTreeSet::new(),
            avoided: BTreeSet::new(),
            head: Vec::new(),
            routes: FxHashMap::default(),
        })
    }

    /// Reads the clocks. One reading serves for all the requests that are started together.
    pub fn clock(&self) -> Clock {
        let wall = SystemTime::now()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        Clock {
            now: self.origin.elapsed(),
            wall_ns: wall.as_nanos() as u64,
        }
    }

    /// See [`Disks::set_wait_for_room`].
    pub fn set_wait_for_room(&mut self, wait: Duration) {
        self.disks.set_wait_for_room(wait);
    }

    /// See [`Disks::stop_waiting_for_room`].
    pub fn stop_waiting_for_room(&mut self, id: RequestId) {
        self.disks.stop_waiting_for_room(id);
    }

    /// See [`Disks::open`].
    pub fn open(&mut self, attachment: &Attachment) {
        self.disks.open(attachment, self.clock());
    }

    /// See [`Disks::start`].
    pub fn start(&mut self, attachment: &Attachment, request: Request, clock: Clock) -> RequestId {
        self.disks.start(attachment, request, clock)
    }

    /// Treats exactly these servers as unreachable from now on.
    pub fn avoid(&mut self, servers: BTreeSet<ServerId>) {
        let before = std::mem::replace(&mut self.avoided, servers);
        let clock = self.clock();
        for &server in self.avoided.difference(&before) {
            self.disks.handle_link_down(server, clock);
        }
        for &server in before
            .difference(&self.avoided)
            .filter(|server| !self.down.contains(server))
        {
            self.disks.handle_link_up(server, clock);
        }
    }

    /// Takes note of an event from the poll. Returns false if it is for some other socket.
    pub fn handle_event(&mut self, event: &mio::event::Event) -> bool {
        self.links.handle_event(event)
    }

    /// Takes what has arrived and advances every request, so that results need not wait for the
    /// rest of the turn.
    pub fn receive(&mut self) {
        self.handle_input();
    }

    fn handle_input(&mut self) -> Instant {
        let clock = self.clock();
        let now = self.origin + clock.now;
        while let Some(event) = self.links.poll_event(now) {
            self.handle_link_event(event, clock);
        }
        self.disks.advance(clock);
        now
    }

    /// Takes what has arrived, advances every request, and writes each socket once.
    pub fn turn(&mut self) {
        let now = self.handle_input();
        self.routes.clear();
        while let Some((server, request)) = self.disks.poll_request() {
            self.send(server, request, now);
        }
        self.links.flush(now);
    }

    /// The caller's turn began at `began`, and is over. See [`Disks::handle_turn`].
    pub fn end_turn(&mut self, began: Instant) {
        let now = Instant::now();
        self.disks.handle_turn(now - began, now - self.origin);
    }

    /// Queues a message, or drops it if its server is avoided, away or stalled.
    fn send(&mut self, server: ServerId, request: wire::Request, now: Instant) {
        let reach = || {
            if self.avoided.contains(&server) {
                return None;
            }
            let link = self.links.reach(self.disks.endpoint(server)?)?;
            self.stalled_links
                .has_room(&self.links, link, now)
                .then_some(link)
        };
        let route = *self.routes.entry(server).or_insert_with(reach);
        if let Some(link) = route {
            self.head.clear();
            let tail = request.encode(&mut self.head);
            let _ = self.links.send(link, &self.head, tail);
        }
    }

    /// The next event. Accusations go to the [`Reporter`] instead.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            match self.disks.poll_event()? {
                Event::Accused(accusation) => self.accuse(accusation),
                event => return Some(event),
            }
        }
    }

    /// When the next turn is due if the poll reports nothing. It may be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let disks = self
            .disks
            .poll_timeout()
            .and_then(|due| self.origin.checked_add(due));
        [disks, self.links.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// What has been done so far.
    pub fn counters(&self) -> Counters {
        self.disks.counters()
    }

    /// The number of this set of links, which each of its tokens contains.
    pub(crate) fn link_set_number(&self) -> usize {
        self.links.set_number()
    }

    fn handle_link_event(&mut self, event: net::Event, clock: Clock) {
        match event {
            net::Event::Frame {
                server: Some(server),
                frame,
                ..
            } if !self.avoided.contains(&server) => match Response::decode(frame) {
                Ok(response) => self.disks.handle_response(server, response, clock),
                Err(_) => self.accuse(malformed(server)),
            },
            // `disks` hears only of links that come back. Messages that were sent while a link was
            // first being made have waited in its queue, and need not be sent again.
            net::Event::Up {
                server: Some(server),
                ..
            } if self.down.contains(&server) => {
                self.down.remove(&server);
                tracing::debug!("server {server} is within reach again");
                if !self.avoided.contains(&server) {
                    self.disks.handle_link_up(server, clock);
                }
            }
            net::Event::Down {
                error: net::Error::Idle,
                ..
            } => {}
            // A silent link is dialled again, but its server does not count as down. Otherwise a
            // liar's silence would never be reported.
            net::Event::Down {
                server: Some(server),
                error: net::Error::Silent,
                ..
            } => {
                tracing::info!(
                    server_id = server.0,
                    "server {server} answers nothing, so it is dialled again"
                );
            }
            net::Event::Down {
                server: Some(server),
                error,
                ..
            } => {
                if matches!(error, net::Error::FrameTooLong { .. }) {
                    self.accuse(malformed(server));
                }
                let was_up = self.down.insert(server);
                if was_up && let Some(endpoint) = self.disks.endpoint(server) {
                    let address = &endpoint.address;
                    tracing::info!(
                        server_id = server.0,
                        address,
                        %error,
                        "server {server} is out of reach"
                    );
                }
                self.disks.handle_link_down(server, clock);
            }
            _ => {}
        }
    }

    fn accuse(&mut self, accusation: Accusation) {
        if let Suspect::Server(server) = accusation.suspect
            && let Some(endpoint) = self.disks.endpoint(server)
            && !self.avoided.contains(&server)
            && let Some(reporter) = &mut self.reporter
        {
            reporter.accuse(accusation, endpoint, Instant::now());
        }
    }
}

fn malformed(server: ServerId) -> Accusation {
    Accusation {
        suspect: Suspect::Server(server),
        misbehaviour: Misbehaviour::Malformed,
    }
}
