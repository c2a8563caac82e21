//! When to dial a server.
//!
//! A server that comes back should be found within moments, but thousands of hosts that have lost
//! it must not swamp it with handshakes. So a failed link is dialled again after a pause that
//! doubles and has a random part, and only for as long as frames are meant for that server.
//!
//! The invariant: a set has at most one link to each server.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use stonework_base::{Endpoint, ServerId};

use crate::link_table::LinkId;

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// With many servers away, each is dialled less often, so that a host dials about once in this time
/// over all of them.
const REDIAL_INTERVAL: Duration = Duration::from_millis(40);
/// A link that lasted this long does not count as a failed attempt.
const STABLE_AFTER: Duration = Duration::from_secs(1);
/// A server is redialled for this long after the last frame that was meant for it.
const REDIAL_FOR: Duration = Duration::from_secs(10);

struct Peer {
    endpoint: Endpoint,
    state: State,
    /// When a frame was last meant for the server.
    wanted_at: Instant,
    /// How many attempts in a row have failed.
    failures: u32,
    /// How many of its links in a row were closed for their silence, with no frame coming in
    /// between.
    silences: u32,
}

#[derive(Clone, Copy)]
enum State {
    Free,
    Dialled(LinkId, Instant),
    BackingOff(Instant),
}

/// The servers that frames have been meant for.
pub(crate) struct Peers {
    peers: BTreeMap<ServerId, Peer>,
    redials: BTreeSet<(Instant, ServerId)>,
    max_backoff: Duration,
}

impl Peers {
    pub(crate) fn new(max_backoff: Duration) -> Self {
        Self {
            peers: BTreeMap::new(),
            redials: BTreeSet::new(),
            max_backoff,
        }
    }

    /// Notes that a frame is meant for the server, and says how to reach it.
    pub(crate) fn want(&mut self, endpoint: &Endpoint, now: Instant) -> Route {
        let fresh = || Peer {
            endpoint: endpoint.clone(),
            state: State::Free,
            wanted_at: now,
            failures: 0,
            silences: 0,
        };
        let peer = self.peers.entry(endpoint.server).or_insert_with(fresh);
        peer.wanted_at = now;

        // A new address or key makes the old link and its back-off meaningless.
        if peer.endpoint != *endpoint {
            match std::mem::replace(peer, fresh()).state {
                State::Dialled(link, _) => {
                    return Route::Dial {
                        outdated: Some(link),
                    };
                }
                State::BackingOff(until) => drop(self.redials.remove(&(until, endpoint.server))),
                State::Free => {}
            }
        }
        match peer.state {
            State::Free => Route::Dial { outdated: None },
            State::Dialled(link, _) => Route::Link {
                link,
                silences: peer.silences,
            },
            State::BackingOff(_) => Route::Away,
        }
    }

    /// Notes an attempt, and returns how many have failed before it.
    pub(crate) fn dialled(&mut self, server: ServerId, link: LinkId, now: Instant) -> usize {
        let Some(peer) = self.peers.get_mut(&server) else {
            return 0;
        };
        peer.state = State::Dialled(link, now);
        peer.failures as usize
    }

    /// Notes that a link to the server has ended, and schedules the next attempt.
    pub(crate) fn ended(&mut self, server: ServerId, link: LinkId, was_up: bool, now: Instant) {
        let Some(peer) = self.peers.get_mut(&server) else {
            return;
        };
        let State::Dialled(current, since) = peer.state else {
            return;
        };
        if current != link {
            return;
        }

        let was_stable = was_up && now.duration_since(since) >= STABLE_AFTER;
        peer.failures = if was_stable {
            0
        } else {
            peer.failures.saturating_add(1)
        };

        let max_backoff = self
            .max_backoff
            .max(REDIAL_INTERVAL * self.redials.len() as u32);
        let backoff = (FIRST_BACKOFF * (1 << peer.failures.min(16))).min(max_backoff);
        // Thousands of hosts lose a server at one moment, and must not all come back at another.
        let spread = RandomState::new().hash_one(link) % 512;
        let until = now + backoff * (512 + spread as u32) / 1024;
        peer.state = State::BackingOff(until);
        self.redials.insert((until, server));
    }

    /// Notes that the server's link is about to be closed for its silence.
    pub(crate) fn fell_silent(&mut self, server: ServerId, had_spoken: bool) {
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.silences = if had_spoken {
                1
            } else {
                peer.silences.saturating_add(1)
            };
        }
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.redials.first().map(|(until, _)| *until)
    }

    /// The next server to dial again.
    pub(crate) fn pop_due(&mut self, now: Instant) -> Option<Endpoint> {
        while self.next_due()? <= now {
            let (_, server) = self.redials.pop_first()?;
            match self.peers.get(&server) {
                Some(peer) if now.duration_since(peer.wanted_at) < REDIAL_FOR => {
                    return Some(peer.endpoint.clone());
                }
                _ => drop(self.peers.remove(&server)),
            }
        }
        None
    }
}

/// How to reach a server now.
pub(crate) enum Route {
    Link { link: LinkId, silences: u32 },
    Dial { outdated: Option<LinkId> },
    Away,
}
