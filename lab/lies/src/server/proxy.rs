//! The proxy's sockets: one loop, and for each caller's link one relay link to the server.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use mio::{Events, Poll};
use rustc_hash::{FxHashMap, FxHashSet};
use stonework_map::{NodeKey, PublicKey};
use stonework_net::{Connection, Event, LinkId, Links, Options};
use stonework_wire::{MAX_MESSAGE_BYTES, PROTOCOL_NAME};

use super::Mode;
use super::liar::{Conversation, Liar, Output};

/// Followed by a mode's name, from the holder of the server's own key. The proxy sends it back once
/// the mode has taken effect.
const MODE_PREFIX: &[u8] = b"stonework-lab lie ";
/// One side of a pair is not read while the other has this much unsent, so each feels the other's
/// back-pressure.
const PAUSE_BYTES: usize = 4 << 20;
/// Answers are not stalled while this much is held.
const MAX_HELD_BYTES: usize = 256 << 20;
const SHUTDOWN_CHECK: Duration = Duration::from_millis(200);

/// Changes the mode of the proxy at `address`, and returns once it has taken effect.
pub fn tell(key: &NodeKey, address: SocketAddr, mode: Mode) -> Result<()> {
    let order = [MODE_PREFIX, mode.to_string().as_bytes()].concat();
    let link = Connection::connect(
        &address.to_string(),
        key,
        &key.public(),
        PROTOCOL_NAME,
        Duration::from_secs(30),
    );
    let echo = link.and_then(|mut link| link.send(&order).and_then(|()| link.receive(order.len())));
    let echo = echo.with_context(|| format!("no proxy answers at {address}"))?;
    ensure!(echo == order, "what answers at {address} is not a proxy");
    Ok(())
}

struct Caller {
    relay: LinkId,
    conversation: Conversation,
}

/// A proxy that is listening.
pub struct Proxy {
    poll: Poll,
    links: Links,
    key: PublicKey,
    upstream: String,
    liar: Liar,
    callers: FxHashMap<LinkId, Caller>,
    /// The caller's link for each relay link.
    relays: FxHashMap<LinkId, LinkId>,
    /// Each a link that is not read, and the link whose queue is the reason.
    paused: FxHashSet<(LinkId, LinkId)>,
    /// Stalled answers, by when they are due and then by their order.
    held: BTreeMap<(Instant, u64), (LinkId, Bytes)>,
    held_count: u64,
    held_bytes: usize,
}

impl Proxy {
    /// Listens at `listen` as the server that holds `key` and listens at `upstream`.
    pub fn new(key: NodeKey, listen: SocketAddr, upstream: String, mode: Mode) -> Result<Self> {
        stonework_net::raise_descriptor_limit().context("cannot raise the limit on open files")?;
        let poll = Poll::new()?;
        // It must be able to send frames that are too long for everyone else.
        let options = Options {
            max_frame_bytes: 2 * MAX_MESSAGE_BYTES,
            ..crate::link_options()
        };
        let mut links = Links::new(poll.registry(), &key, options)?;
        links
            .listen(listen)
            .with_context(|| format!("cannot listen on {listen}; is the server still there?"))?;
        eprintln!("listening on {listen}, in front of {upstream}: {mode}");
        Ok(Self {
            poll,
            links,
            key: key.public(),
            upstream,
            liar: Liar::new(key, mode, rand::random()),
            callers: FxHashMap::default(),
            relays: FxHashMap::default(),
            paused: FxHashSet::default(),
            held: BTreeMap::new(),
            held_count: 0,
            held_bytes: 0,
        })
    }

    /// Serves until `shutdown` is set.
    pub fn run(mut self, shutdown: &AtomicBool) -> Result<()> {
        let (mut events, started) = (Events::with_capacity(1024), Instant::now());
        while !shutdown.load(Ordering::Relaxed) {
            let due = self
                .links
                .poll_timeout()
                .into_iter()
                .chain(self.held.keys().next().map(|(due, _)| *due))
                .min();
            let wait = due.map_or(SHUTDOWN_CHECK, |due| {
                due.saturating_duration_since(Instant::now())
            });
            match self.poll.poll(&mut events, Some(wait.min(SHUTDOWN_CHECK))) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => events
                    .iter()
                    .for_each(|event| _ = self.links.handle_event(event)),
            }
            let now = Instant::now();
            self.liar.set_time(now - started);
            while let Some(event) = self.links.poll_event(now) {
                match event {
                    Event::Up { .. } => {}
                    Event::Frame {
                        link, key, frame, ..
                    } => self.handle_frame(link, key, frame, now),
                    Event::Down { link, .. } => self.close_pair(link),
                    Event::Partial { .. } => {}
                }
            }
            while let Some(lie) = self.liar.poll_news() {
                eprintln!("{lie}");
            }
            self.release(now);
            self.links.flush(now);
            self.resume();
        }
        Ok(())
    }

    fn handle_frame(&mut self, link: LinkId, key: PublicKey, frame: Bytes, now: Instant) {
        if key == self.key && frame.starts_with(MODE_PREFIX) {
            return self.switch_mode(link, frame);
        }
        let relayed_for = self.relays.get(&link).copied();
        let near = relayed_for.unwrap_or(link);
        let caller = self.callers.entry(near).or_insert_with(|| {
            let relay = self.links.connect(&self.upstream, &self.key);
            _ = self
                .links
                .send(relay, &stonework_server::relay::encode(&key), Bytes::new());
            self.relays.insert(relay, near);
            Caller {
                relay,
                conversation: Conversation::new(key),
            }
        });
        let output = match relayed_for {
            Some(_) => self.liar.handle_response(&mut caller.conversation, frame),
            None => self.liar.handle_request(&mut caller.conversation, frame),
        };
        let relay = caller.relay;
        match output {
            Output::Nothing => {}
            Output::ToServer(frame) => self.send(link, relay, frame),
            Output::ToCaller(frame) => self.send(link, near, frame),
            Output::Later(_, frame) if self.held_bytes >= MAX_HELD_BYTES => {
                self.send(link, near, frame)
            }
            Output::Later(delay, frame) => {
                self.held_count += 1;
                self.held_bytes += frame.len();
                // A copy, since the frame would keep the whole of its receive buffer.
                self.held.insert(
                    (now + delay, self.held_count),
                    (near, Bytes::copy_from_slice(&frame)),
                );
            }
        }
    }

    fn switch_mode(&mut self, link: LinkId, order: Bytes) {
        let Ok(mode) = Mode::from_str(&String::from_utf8_lossy(&order[MODE_PREFIX.len()..]), false)
        else {
            return self.links.close(link);
        };
        eprintln!("now: {mode}");
        self.liar.set_mode(mode);
        if let Some(&(last, _)) = self.held.keys().next_back() {
            self.release(last);
        }
        _ = self.links.send(link, &[], order);
    }

    fn send(&mut self, from: LinkId, to: LinkId, frame: Bytes) {
        // A link that is down has its event on the way.
        _ = self.links.send(to, &[], frame);
        if self.links.queued_bytes(to) >= PAUSE_BYTES && self.paused.insert((from, to)) {
            self.links.set_paused(from, true);
        }
    }

    fn resume(&mut self) {
        self.paused.retain(|&(from, to)| {
            let is_full = self.links.queued_bytes(to) >= PAUSE_BYTES;
            if !is_full {
                self.links.set_paused(from, false);
            }
            is_full
        });
    }

    fn release(&mut self, until: Instant) {
        while let Some(entry) = self
            .held
            .first_entry()
            .filter(|entry| entry.key().0 <= until)
        {
            let (link, frame) = entry.remove();
            self.held_bytes -= frame.len();
            _ = self.links.send(link, &[], frame);
        }
    }

    fn close_pair(&mut self, link: LinkId) {
        let near = self.relays.get(&link).copied().unwrap_or(link);
        if let Some(caller) = self.callers.remove(&near) {
            self.relays.remove(&caller.relay);
            self.links.close(caller.relay);
            self.links.close(near);
        }
    }
}
