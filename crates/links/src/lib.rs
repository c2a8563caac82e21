//! Carries a [`Driver`]'s requests to servers over TLS links, inside the caller's event loop.
//!
//! A server is dialled when there is first something to send to it, and the driver is told which
//! servers are out of reach.
//!
//! **Invariant.** A request that a task awaits is lost only with its link, or while its server has none. When that
//! link has a successor, the driver is told, and asks the server about all its requests at once.
//!
//! A megabyte of columns ahead of it on a link would delay a small write by milliseconds. So each
//! server has two links: one for `Put`s and background requests, and one for all else. The first is dialled
//! only for more than a trickle.
//!
//! A request without an answer is seldom lost. Mostly it or its answer is in a queue, and copies would fill an
//! overloaded network until nothing else got through. So a small *reminder* goes in place of each copy, on the
//! same link. A link keeps its order both ways, so the server can tell whether the request is really lost.

mod overflow;
mod stalled;
mod trickle;

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use stonework_map::{Misbehaviour, NodeKey, ServerId};
use stonework_net::{Error, Event, LinkId, Links, Options};
use stonework_task::Driver;
use stonework_wire::{
    Body, EARLIER_PROTOCOL_NAME, MAX_MESSAGE_BYTES, PROTOCOL_NAME, Priority, Request, Response,
};

use crate::overflow::Overflow;
use crate::trickle::Trickle;

/// Reads go round a server that is down, so nothing else may ever find out that it is back. Each such
/// server is dialled once in this time.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

/// The indexes of the two lanes.
const URGENT: usize = 0;
const BULK: usize = 1;

/// A guest's request takes several turns, and waits in each while the thread encrypts, decrypts and checks
/// bulk data. So the bulk lane moves only about this much each way in a turn, and the rest causes the next.
const BULK_TURN_BYTES: usize = 64 << 10;

/// One driver's links. A turn of the caller's loop is:
///
/// 1. poll until [`ServerLinks::poll_timeout`], and pass each event to [`ServerLinks::handle_event`];
/// 2. [`ServerLinks::receive`], which sets the driver's time, and then any other input;
/// 3. [`Driver::run`];
/// 4. [`ServerLinks::send`], and then the driver's other `poll_*`.
pub struct ServerLinks {
    lanes: [Lane; 2],
    trickle: Trickle,
    /// The requests that have not taken their usual lane. A reminder must follow its request on the same link.
    detours: FxHashSet<u64>,
    /// The moment at which the driver's time is zero.
    origin: Instant,
    /// The servers whose last link has failed.
    down: BTreeSet<ServerId>,
    avoided: BTreeSet<ServerId>,
    /// When the next of those that are down is dialled, and the last that was.
    probe_at: Instant,
    probed: ServerId,
    sent: u64,
    /// The highest id so far. The driver's ids rise, so a request with a higher one is new.
    highest_id: u64,
    /// What the bulk lane has given to the driver in this turn.
    bulk_received_bytes: usize,
    bulk_turn_bytes: usize,
}

/// At most one link to each server.
struct Lane {
    links: Links,
    overflow: Overflow,
    /// The servers whose link has ended, and has no successor yet.
    interrupted: FxHashSet<ServerId>,
    /// Where this turn's requests for each server go. There is no link while the lane waits to dial it again.
    routes: FxHashMap<ServerId, Option<LinkId>>,
}

impl ServerLinks {
    /// The sockets are registered in the poll of `registry`, under tokens whose highest bit is set.
    /// The driver's time counts from `origin`.
    pub fn new(registry: &mio::Registry, key: &NodeKey, origin: Instant) -> io::Result<Self> {
        let lane = || {
            let options = Options {
                earlier_protocol: EARLIER_PROTOCOL_NAME,
                ..Options::new(PROTOCOL_NAME, MAX_MESSAGE_BYTES)
            };
            io::Result::Ok(Lane {
                links: Links::new(registry, key, options)?,
                overflow: Overflow::default(),
                interrupted: FxHashSet::default(),
                routes: FxHashMap::default(),
            })
        };
        Ok(Self {
            lanes: [lane()?, lane()?],
            trickle: Trickle::default(),
            detours: FxHashSet::default(),
            origin,
            down: BTreeSet::new(),
            avoided: BTreeSet::new(),
            probe_at: origin,
            probed: ServerId::default(),
            sent: 0,
            highest_id: 0,
            bulk_received_bytes: 0,
            bulk_turn_bytes: BULK_TURN_BYTES,
        })
    }

    /// Has each lane keep only so much for slow servers of what no task waits for.
    pub fn keep_at_most(&mut self, bytes: usize) {
        (self.lanes.iter_mut()).for_each(|lane| lane.overflow.max_unawaited_bytes = Some(bytes));
    }

    /// Has the bulk lane move more in a turn, which suits a thread that puts no requests in order.
    pub fn take_long_turns(&mut self) {
        self.bulk_turn_bytes = 8 * BULK_TURN_BYTES;
    }

    /// Takes note of an event from the poll. Returns false if it is for some other socket.
    pub fn handle_event(&mut self, event: &mio::event::Event) -> bool {
        (self.lanes.iter_mut()).any(|lane| lane.links.handle_event(event))
    }

    /// The [`Links::set_number_of`] that this value's tokens have.
    pub fn set_numbers(&self) -> [usize; 2] {
        self.lanes.each_ref().map(|lane| lane.links.set_number())
    }

    /// Sets the driver's time, and gives it what has arrived.
    pub fn receive(&mut self, driver: &Driver, now: Instant) {
        driver.set_time(self.time_at(now));
        while let Some(event) = self.lanes[URGENT].links.poll_event(now) {
            self.handle_link_event(driver, URGENT, event);
        }
        while self.bulk_received_bytes < self.bulk_turn_bytes
            && let Some(event) = self.lanes[BULK].links.poll_event(now)
        {
            if let Event::Frame { frame, .. } = &event {
                self.bulk_received_bytes += frame.len();
            }
            self.handle_link_event(driver, BULK, event);
        }
    }

    /// Takes all the driver's requests, and writes each socket at most once.
    pub fn send(&mut self, driver: &Driver, now: Instant) {
        if self.trickle.advance(now) {
            self.detours.retain(|&id| driver.is_awaited(id));
        }
        let mut is_busy = false;
        while let Some((server, request)) = driver.poll_request() {
            is_busy = true;
            self.sent += 1;
            if !self.avoided.contains(&server) {
                self.queue(driver, server, request, now);
            }
        }
        if is_busy && self.probe_at <= now {
            self.probe(driver, now);
        }

        self.bulk_received_bytes = 0;
        for (lane, bytes) in self
            .lanes
            .iter_mut()
            .zip([usize::MAX, self.bulk_turn_bytes])
        {
            lane.routes.clear();
            lane.overflow
                .flush(&mut lane.links, |id| driver.is_awaited(id), bytes, now);
        }
    }

    /// How many requests the driver has had for servers so far.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// When the next turn of the links or the driver is due, if the poll reports nothing. It may be in
    /// the past.
    pub fn poll_timeout(&self, driver: &Driver) -> Option<Instant> {
        let tasks = (driver.poll_timeout()).and_then(|due| self.instant_at(due));
        let links = self.lanes.iter().map(|lane| lane.links.poll_timeout());
        links.chain([tasks]).flatten().min()
    }

    /// The moment at which the driver's clock shows this time, if it ever does.
    pub fn instant_at(&self, time: Duration) -> Option<Instant> {
        self.origin.checked_add(time)
    }

    /// What the driver's clock shows at this moment.
    pub fn time_at(&self, moment: Instant) -> Duration {
        moment.saturating_duration_since(self.origin)
    }

    /// Treats exactly these servers as unreachable from now on.
    pub fn avoid(&mut self, driver: &Driver, servers: BTreeSet<ServerId>) {
        let before = std::mem::replace(&mut self.avoided, servers);
        for &server in self.avoided.difference(&before) {
            driver.handle_link_down(server);
        }
        for &server in before.difference(&self.avoided) {
            if !self.down.contains(&server) {
                driver.handle_link_up(server);
            }
        }
    }

    /// Dials one server that is down. After a power cut all of them are, and a fleet's hosts would otherwise
    /// make all their handshakes in the moment in which the guests need the servers most.
    fn probe(&mut self, driver: &Driver, now: Instant) {
        let absent = || self.down.difference(&self.avoided).copied();
        let next = absent().find(|&it| it > self.probed).or(absent().next());
        self.probe_at = now + PROBE_INTERVAL / absent().count().max(1) as u32;
        if let Some(server) = next {
            self.probed = server;
            self.lanes[URGENT].route(driver, server);
        }
    }

    fn queue(&mut self, driver: &Driver, server: ServerId, mut request: Request, now: Instant) {
        let is_bulk =
            request.priority == Priority::Background || matches!(request.body, Body::Put { .. });
        let (id, is_new) = (request.id, request.id > self.highest_id);
        let prefers_detour = match is_new {
            true => is_bulk && self.trickle.takes(server, &request),
            false => self.detours.contains(&id),
        };
        if !is_new && driver.is_repeat(id) {
            (request.body, request.payload) = (Body::Reminder, Bytes::new());
        }
        self.highest_id = self.highest_id.max(id);

        // The two lanes find a server that has come back at different moments. Until both have, the
        // first carries everything.
        for is_detour in [prefers_detour, !prefers_detour] {
            let lane = &mut self.lanes[if is_bulk != is_detour { BULK } else { URGENT }];
            if let Some(link) = lane.route(driver, server) {
                if is_detour {
                    self.detours.insert(id);
                } else if prefers_detour {
                    self.detours.remove(&id);
                }
                return lane.overflow.send(&mut lane.links, link, request, now);
            }
        }
    }

    fn handle_link_event(&mut self, driver: &Driver, lane: usize, event: Event) {
        let lane = &mut self.lanes[lane];
        match event {
            Event::Frame {
                server: Some(server),
                frame,
                ..
            } if !self.avoided.contains(&server) => {
                // One lane may have failed while the other goes on.
                self.mark_up(driver, server, false);
                match Response::decode(frame) {
                    Ok(response) => driver.handle_response(server, response),
                    Err(_) => driver.context().accuse(server, Misbehaviour::Malformed),
                }
            }
            Event::Up {
                server: Some(server),
                ..
            } => {
                let is_successor = lane.interrupted.remove(&server);
                self.mark_up(driver, server, is_successor);
            }
            Event::Down {
                link,
                server: Some(server),
                error,
            } => {
                lane.overflow.forget(link);
                lane.interrupted.insert(server);
                self.handle_failure(driver, server, &error);
            }
            _ => {}
        }
    }

    /// The driver hears only of links that follow others. Requests that were sent while a link was first
    /// being made have waited in its queue, and need not be sent again.
    fn mark_up(&mut self, driver: &Driver, server: ServerId, is_successor: bool) {
        let was_down = self.down.remove(&server);
        if (was_down || is_successor) && !self.avoided.contains(&server) {
            tracing::debug!("server {server} is within reach again");
            driver.handle_link_up(server);
        }
    }

    fn handle_failure(&mut self, driver: &Driver, server: ServerId, error: &Error) {
        match error {
            Error::Idle => return,
            // A server that merely says nothing does not count as down. Otherwise a liar's silence
            // would never be reported.
            Error::Silent => {
                tracing::info!(
                    server_id = server.0,
                    "server {server} answers nothing, so it is dialled again"
                );
                return;
            }
            Error::FrameTooLong { .. } => driver.context().accuse(server, Misbehaviour::Malformed),
            _ => {}
        }

        if self.down.insert(server)
            && let Some(endpoint) = driver.endpoint(server)
        {
            let address = &endpoint.address;
            tracing::info!(server_id = server.0, address, %error, "server {server} is out of reach");
        }
        driver.handle_link_down(server);
    }
}

impl Lane {
    fn route(&mut self, driver: &Driver, server: ServerId) -> Option<LinkId> {
        let reach = || self.links.reach(&*driver.endpoint(server)?);
        *self.routes.entry(server).or_insert_with(reach)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_that_are_down_are_probed_one_at_a_time_and_each_once_in_the_interval() {
        let (poll, key) = (mio::Poll::new().unwrap(), NodeKey::from_seed([1; 32]));
        let (driver, start) = (Driver::new(key.public(), [0; 32]), Instant::now());
        let mut links = ServerLinks::new(poll.registry(), &key, start).unwrap();
        links.down.extend((1..=6).map(ServerId));
        links.avoided.insert(ServerId(3));

        let mut probed = Vec::new();
        while links.probe_at < start + 2 * PROBE_INTERVAL {
            links.probe(&driver, links.probe_at);
            probed.push(links.probed.0);
        }
        assert_eq!(probed, [1, 2, 4, 5, 6, 1, 2, 4, 5, 6]);
    }
}
