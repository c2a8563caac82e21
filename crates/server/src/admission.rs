//! Admission control: whose links are read, and how fast.
//!
//! **Problem.** Any caller may be hostile, and can send requests faster than the server can serve
//! them. It must neither exhaust the server's memory nor starve other callers, however many links
//! or keys it makes.
//!
//! **Rule.** A link that has had enough is *paused*: its socket is not read, so a flood waits in
//! its sender's memory and not in the server's. There are two limits.
//!
//! - **Memory.** A link is *charged* for each request, from its arrival until the member has
//!   answered it. It is also charged for each response until the kernel
//!   takes it. A link is paused while its charges are at its limit.
//! - **Time.** Each key has a *share* of every turn, however many links it has. Once the key has
//!   used its share, its links are *deferred* to the next turn.
//!
//! Keys cost nothing to make. So all *unknown peers*, whose keys no record here names, count as one
//! key for both limits. A link stops being one of them as soon as it has shown such a record.
//!
//! **Invariant.** Every charge ends, because the member answers every request.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_map::{BLOCK_BYTES, PublicKey, SLOT_BYTES};
use stonework_net::{LinkId, Links};
use stonework_wire::{Ask, Body, MAX_MESSAGE_BYTES, Named};

use crate::config::{Limits, seconds};

/// A key's share of a turn: the time that the member may spend on its requests, and the bytes that
/// they may cost. Encrypting that many bytes takes about as long again.
const TURN_TIME: Duration = Duration::from_micros(500);
const TURN_BYTES: usize = 2 << 20;
/// A link's limit while all links together, or all links of its key, are over their limit.
const OVERLOADED_LINK_BYTES: usize = 64 << 10;
/// A stalled link with fewer unread bytes than this has probably lost its peer, and is no flood.
const FLOOD_BYTES: usize = 1 << 20;

/// An unknown peer's longest frame, which has room for any column with its records.
const UNKNOWN_PEER_FRAME_BYTES: usize = 2 << 20;
const MAX_LONG_FRAMES_PER_KEY: usize = 8;

/// The memory or the work that a request may cause, in bytes.
pub(crate) fn cost_bytes(body: &Body, frame_bytes: usize) -> usize {
    const SMALL_BYTES: usize = 1 << 10;

    let caused = match body {
        Body::Show
        | Body::Append { .. }
        | Body::Confirm { .. }
        | Body::Current { .. }
        | Body::Reminder
        | Body::Put { .. } => SMALL_BYTES,
        // All the leaves between the first and the last are read.
        Body::Get { rows, .. } => {
            let (first, last) = (rows.iter().next(), rows.iter().last());
            (usize::from(last.unwrap_or(0) - first.unwrap_or(0)) + 2) * BLOCK_BYTES
        }
        Body::GetPart { .. }
        | Body::GetNode { .. }
        | Body::Propose(_)
        | Body::Promise { .. }
        | Body::DropEntries { .. }
        | Body::FreeLitter { .. }
        | Body::Records => SLOT_BYTES as usize,
        Body::Shared { ask, .. } => match ask {
            Ask::Confirm | Ask::Announce(_) | Ask::Store { .. } | Ask::Collect { .. } => {
                SMALL_BYTES
            }
            Ask::Highest { sectors, .. } => {
                let sectors = sectors
                    .end
                    .saturating_sub(sectors.start)
                    .min(Ask::MAX_RUNS as u64);
                Ask::max_enclosed_bytes(sectors) + 2 * sectors as usize * size_of::<Named>()
            }
            Ask::Fetch(_) => SLOT_BYTES as usize,
        },
        Body::Fetch { .. } => 700 << 10,
        Body::List { .. } | Body::Amend { .. } => MAX_MESSAGE_BYTES / 2,
    };
    frame_bytes + caused
}

/// What all the links of one key use together, or those of all unknown peers.
#[derive(Default)]
struct KeyUsage {
    /// The sum of their charges.
    bytes: Cell<usize>,
    turn_usage: Cell<TurnUsage>,
}

impl KeyUsage {
    /// What has been used in this turn. The usage of an earlier turn counts as none.
    fn in_turn(&self, turn: u64) -> TurnUsage {
        Some(self.turn_usage.get())
            .filter(|turn_usage| turn_usage.turn == turn)
            .unwrap_or_default()
    }
}

/// What a key has used in one turn.
#[derive(Clone, Copy, Default)]
struct TurnUsage {
    turn: u64,
    time: Duration,
    bytes: usize,
}

impl TurnUsage {
    fn is_used_up(&self) -> bool {
        self.time >= TURN_TIME || self.bytes >= TURN_BYTES
    }
}

/// A link whose key the member did not know when last asked.
struct UnknownPeer {
    came_at: Instant,
    /// The address that the link comes from, which is unknown if it comes through a relay.
    source: Option<IpAddr>,
}

/// One link's charges.
struct LinkAccount {
    key: PublicKey,
    /// The charges for its requests that have not been answered.
    request_bytes: usize,
    /// The size of the responses in the link's queue, as last seen.
    response_bytes: usize,
    key_usage: Rc<KeyUsage>,
    /// Whether the link's charges are at its limit.
    paused: bool,
    /// Whether the link is in [`AdmissionControl::watched`].
    watched: bool,
}

impl LinkAccount {
    fn set_bytes(&mut self, request_bytes: usize, response_bytes: usize) {
        self.key_usage.bytes.update(|bytes| {
            bytes + request_bytes + response_bytes - self.request_bytes - self.response_bytes
        });
        self.request_bytes = request_bytes;
        self.response_bytes = response_bytes;
    }

    /// A key may take a quarter of the total before its own links get the lower limit. So a key
    /// that opens many links slows itself down long before it slows other keys.
    fn is_at_limit(&self, limits: &Limits, total_bytes: usize) -> bool {
        let is_overloaded = total_bytes >= limits.total_bytes
            || self.key_usage.bytes.get() >= limits.total_bytes / 4;
        let limit = if is_overloaded {
            OVERLOADED_LINK_BYTES.min(limits.link_bytes)
        } else {
            limits.link_bytes
        };
        self.request_bytes + self.response_bytes >= limit
    }
}

pub(crate) struct AdmissionControl {
    limits: Limits,
    accounts: FxHashMap<LinkId, LinkAccount>,
    /// Each key's links, oldest first.
    by_key: HashMap<PublicKey, VecDeque<LinkId>>,
    /// The links of unknown peers, oldest first.
    unknown_peers: BTreeMap<LinkId, UnknownPeer>,
    all_unknown_peers: Rc<KeyUsage>,
    /// The links that [`AdmissionControl::settle`] has to look at: those that were active in this
    /// turn, are paused, or have responses queued.
    watched: Vec<LinkId>,
    /// The sum of all charges.
    total_bytes: usize,
    /// The links whose key has used its share of this turn, in the order in which they will resume.
    deferred: Vec<LinkId>,
    turn: u64,
}

impl AdmissionControl {
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            limits,
            accounts: FxHashMap::default(),
            by_key: HashMap::new(),
            unknown_peers: BTreeMap::new(),
            all_unknown_peers: Rc::default(),
            watched: Vec::new(),
            total_bytes: 0,
            deferred: Vec::new(),
            turn: 0,
        }
    }

    /// Opens an account for a link, and closes any link that must make way for it. `knows` says
    /// whether a record here names a key.
    pub(crate) fn admit(
        &mut self,
        (link, key): (LinkId, PublicKey),
        source: Option<IpAddr>,
        links: &mut Links,
        knows: impl Fn(&PublicKey) -> bool,
        now: Instant,
    ) {
        let key_usage = if knows(&key) {
            self.usage_of_key(&key)
        } else {
            links.limit_frames(link, UNKNOWN_PEER_FRAME_BYTES);
            self.unknown_peers.insert(
                link,
                UnknownPeer {
                    came_at: now,
                    source,
                },
            );
            self.all_unknown_peers.clone()
        };

        // A key must not get a fresh share by opening a new link.
        if key_usage.in_turn(self.turn).is_used_up() {
            links.set_paused(link, true);
            self.deferred.push(link);
        }

        let own = self.by_key.entry(key).or_default();

        let account = LinkAccount {
            key,
            request_bytes: 0,
            response_bytes: 0,
            key_usage,
            paused: false,
            watched: false,
        };
        self.accounts.insert(link, account);
        own.push_back(link);
        if own.len() > self.limits.links_per_key {
            let oldest = own[0];
            self.close(oldest, links);
        }

        if self.unknown_peers.len() > self.limits.strangers
            && let Some(link) = self.unknown_peer_to_evict()
        {
            self.close_if_unknown(link, links, knows);
        }
    }

    /// The oldest link of the address that has the most, so that one machine cannot push out
    /// another machine's new links.
    fn unknown_peer_to_evict(&self) -> Option<LinkId> {
        let mut counts = HashMap::<_, usize>::new();
        self.unknown_peers
            .values()
            .for_each(|unknown_peer| *counts.entry(unknown_peer.source).or_default() += 1);
        let max_count = counts.values().max()?;
        self.unknown_peers
            .iter()
            .find(|(_, unknown_peer)| counts[&unknown_peer.source] == *max_count)
            .map(|(&link, _)| link)
    }

    /// The usage that a known key's links share, which is new if it has no such link yet.
    fn usage_of_key(&self, key: &PublicKey) -> Rc<KeyUsage> {
        let sibling = self
            .by_key
            .get(key)
            .into_iter()
            .flatten()
            .find(|link| !self.unknown_peers.contains_key(link));
        sibling.map_or_else(Rc::default, |link| self.accounts[link].key_usage.clone())
    }

    /// The key that a link speaks for, once it is admitted.
    pub(crate) fn key(&self, link: LinkId) -> Option<PublicKey> {
        self.accounts.get(&link).map(|account| account.key)
    }

    /// Whether no record here names the link's key. If the key has become
    /// known, this also moves the link's charges from the unknown peers to that key.
    pub(crate) fn is_unknown_peer(
        &mut self,
        link: LinkId,
        links: &mut Links,
        knows: impl FnOnce(&PublicKey) -> bool,
    ) -> bool {
        if !self.unknown_peers.contains_key(&link) {
            return false;
        }
        let key = self.accounts[&link].key;
        if !knows(&key) {
            return true;
        }

        let key_usage = self.usage_of_key(&key);
        self.unknown_peers.remove(&link);
        links.limit_frames(link, MAX_MESSAGE_BYTES);
        let account = self
            .accounts
            .get_mut(&link)
            .expect("every unknown peer has an account");
        let bytes = account.request_bytes + account.response_bytes;
        account.key_usage.bytes.update(|sum| sum - bytes);
        key_usage.bytes.update(|sum| sum + bytes);
        account.key_usage = key_usage;
        false
    }

    pub(crate) fn close(&mut self, link: LinkId, links: &mut Links) {
        links.close(link);
        self.unknown_peers.remove(&link);
        let Some(mut account) = self.accounts.remove(&link) else {
            return;
        };

        // The link's requests stay in the total until they end. Otherwise a caller could shed its
        // charges by connecting again.
        self.total_bytes -= account.response_bytes;
        account.set_bytes(0, 0);

        let own = self.by_key.entry(account.key).or_default();
        own.retain(|&other| other != link);
        if own.is_empty() {
            self.by_key.remove(&account.key);
        }
    }

    /// A frame is charged only once it has wholly come. So this closes a link that is in the middle of one
    /// that is longer than any column, if too many of its key's are.
    pub(crate) fn limit_long_frames(&mut self, link: LinkId, links: &mut Links) {
        let is_long = |link: &&LinkId| links.reserved_bytes(**link) > UNKNOWN_PEER_FRAME_BYTES;
        if is_long(&&link)
            && let Some(key) = self.key(link)
            && self.by_key[&key].iter().filter(is_long).count() > MAX_LONG_FRAMES_PER_KEY
        {
            self.close(link, links);
        }
    }

    pub(crate) fn close_links_of(&mut self, key: &PublicKey, links: &mut Links) {
        while let Some(&link) = self.by_key.get(key).and_then(VecDeque::front) {
            self.close(link, links);
        }
    }

    /// Charges for a request that has arrived. [`discharge`](Self::discharge) must follow.
    pub(crate) fn charge(&mut self, link: LinkId, bytes: usize, links: &mut Links) {
        self.total_bytes += bytes;
        let limits = self.limits;
        let total_bytes = self.total_bytes;
        let Some(account) = self.watch(link) else {
            return;
        };
        account.set_bytes(account.request_bytes + bytes, account.response_bytes);
        if account.is_at_limit(&limits, total_bytes) {
            account.paused = true;
            links.set_paused(link, true);
        }
    }

    /// Ends the charge for a request. Its response, which is about to be queued, is charged instead.
    pub(crate) fn discharge(&mut self, link: LinkId, bytes: usize) {
        self.total_bytes -= bytes;
        if let Some(account) = self.watch(link) {
            account.set_bytes(account.request_bytes - bytes, account.response_bytes);
        }
    }

    /// Counts work against the share of a link's key, and defers all of the key's links if that
    /// uses the share up.
    pub(crate) fn spend(&mut self, link: LinkId, time: Duration, bytes: usize, links: &mut Links) {
        let Some(LinkAccount { key, key_usage, .. }) = self.accounts.get(&link) else {
            return;
        };

        let before = key_usage.in_turn(self.turn);
        let turn_usage = TurnUsage {
            turn: self.turn,
            time: before.time + time,
            bytes: before.bytes + bytes,
        };
        key_usage.turn_usage.set(turn_usage);

        if turn_usage.is_used_up() && !before.is_used_up() {
            // The key's next link goes first in the next turn, so that none of them starves.
            let first = self.deferred.len();
            if self.unknown_peers.contains_key(&link) {
                self.deferred.extend(self.unknown_peers.keys());
            } else {
                self.deferred.extend(&self.by_key[key]);
            }

            let own = &mut self.deferred[first..];
            let after = own
                .iter()
                .position(|&other| other == link)
                .map_or(0, |index| index + 1);
            own.rotate_left(after);
            own.iter().for_each(|&link| links.set_paused(link, true));
        }
    }

    /// Ends a turn, after the links have been flushed. It resumes the links that may be read again.
    pub(crate) fn settle(&mut self, links: &mut Links) {
        self.turn += 1;
        for link in self.deferred.drain(..) {
            links.set_paused(
                link,
                self.accounts
                    .get(&link)
                    .is_some_and(|account| account.paused),
            );
        }

        // Responses are charged for as long as they are in their link's queue.
        self.watched.retain(|&link| {
            let Some(account) = self.accounts.get_mut(&link) else {
                return false;
            };
            let response_bytes = links.queued_bytes(link);
            self.total_bytes = self.total_bytes + response_bytes - account.response_bytes;
            account.set_bytes(account.request_bytes, response_bytes);

            let paused = account.is_at_limit(&self.limits, self.total_bytes);
            if account.paused != paused {
                account.paused = paused;
                links.set_paused(link, paused);
            }
            account.watched = paused || response_bytes > 0;
            account.watched
        });
    }

    /// Closes the links of unknown peers whose time is up.
    pub(crate) fn close_expired_unknown_peers(
        &mut self,
        links: &mut Links,
        knows: impl Fn(&PublicKey) -> bool,
        now: Instant,
    ) {
        let max_stay = seconds(self.limits.stranger_seconds);
        while let Some((&link, unknown_peer)) = self.unknown_peers.first_key_value()
            && now.duration_since(unknown_peer.came_at) >= max_stay
        {
            self.close_if_unknown(link, links, &knows);
        }
    }

    /// Closes the links whose peers have stopped reading. Returns the keys of those that left a
    /// flood of responses unread.
    pub(crate) fn close_slow_consumers(
        &mut self,
        links: &mut Links,
        now: Instant,
    ) -> Vec<PublicKey> {
        let timeout = seconds(self.limits.unread_seconds);
        let mut flooders = Vec::new();
        for link in self.watched.clone() {
            if links
                .stalled_since(link)
                .is_some_and(|since| now.duration_since(since) >= timeout)
            {
                let flooded = |account: &&LinkAccount| {
                    account.paused || account.response_bytes >= FLOOD_BYTES
                };
                flooders.extend(
                    self.accounts
                        .get(&link)
                        .filter(flooded)
                        .map(|account| account.key),
                );
                self.close(link, links);
            }
        }
        flooders
    }

    fn close_if_unknown(
        &mut self,
        link: LinkId,
        links: &mut Links,
        knows: impl Fn(&PublicKey) -> bool,
    ) {
        if self.is_unknown_peer(link, links, knows) {
            self.close(link, links);
        }
    }

    fn watch(&mut self, link: LinkId) -> Option<&mut LinkAccount> {
        let account = self.accounts.get_mut(&link)?;
        if !account.watched {
            account.watched = true;
            self.watched.push(link);
        }
        Some(account)
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::NodeKey;
    use stonework_net::Options;

    use super::*;

    const REQUEST_BYTES: usize = 256 << 10;

    fn links(poll: &mio::Poll) -> Links {
        let key = NodeKey::from_seed([0; 32]);
        Links::new(poll.registry(), &key, Options::new("test", 1)).unwrap()
    }

    /// Sends requests on a link, one in each turn and none of them answered, until it is no longer
    /// read.
    fn flood(admission: &mut AdmissionControl, links: &mut Links, link: u64, key: u8) -> usize {
        let link = LinkId(link);
        admission.admit(
            (link, PublicKey([key; 32])),
            None,
            links,
            |_| true,
            Instant::now(),
        );
        while !admission.accounts[&link].paused {
            admission.charge(link, REQUEST_BYTES, links);
            admission.settle(links);
        }
        admission.accounts[&link].request_bytes
    }

    #[test]
    fn all_the_links_of_a_key_share_a_turn_and_go_first_by_turns() {
        let poll = mio::Poll::new().unwrap();
        let links = &mut links(&poll);
        let mut admission = AdmissionControl::new(Limits::default());
        for (link, key) in [(0, 1), (1, 1), (2, 1), (3, 2)] {
            admission.admit(
                (LinkId(link), PublicKey([key; 32])),
                None,
                links,
                |_| true,
                Instant::now(),
            );
        }
        [0, 3, 1]
            .into_iter()
            .for_each(|link| admission.spend(LinkId(link), TURN_TIME / 2, 0, links));
        assert_eq!(admission.deferred, [2, 0, 1].map(LinkId));
        admission.settle(links);
        admission.spend(LinkId(3), TURN_TIME / 2, 0, links);
        assert_eq!(admission.deferred, []);
    }

    #[test]
    fn all_unknown_peers_have_one_share_and_one_budget_until_they_show_a_record() {
        let poll = mio::Poll::new().unwrap();
        let links = &mut links(&poll);
        let mut admission = AdmissionControl::new(Limits::default());
        for key in 0..4 {
            admission.admit(
                (LinkId(key.into()), PublicKey([key; 32])),
                None,
                links,
                |_| false,
                Instant::now(),
            );
            admission.charge(LinkId(key.into()), REQUEST_BYTES, links);
        }
        assert!(!admission.is_unknown_peer(LinkId(3), links, |_| true));
        assert_eq!(admission.all_unknown_peers.bytes.get(), 3 * REQUEST_BYTES);

        [0, 3, 1]
            .into_iter()
            .for_each(|link| admission.spend(LinkId(link), TURN_TIME / 2, 0, links));
        admission.admit(
            (LinkId(4), PublicKey([4; 32])),
            None,
            links,
            |_| false,
            Instant::now(),
        );
        assert_eq!(admission.deferred, [2, 0, 1, 4].map(LinkId));
    }

    #[test]
    fn the_unknown_peers_of_one_address_push_out_only_each_other() {
        let poll = mio::Poll::new().unwrap();
        let links = &mut links(&poll);
        let mut admission = AdmissionControl::new(Limits {
            strangers: 4,
            ..Limits::default()
        });
        for key in 0..100 {
            let source = Some([10, 0, 0, key.min(1)].into());
            admission.admit(
                (LinkId(key.into()), PublicKey([key; 32])),
                source,
                links,
                |_| false,
                Instant::now(),
            );
        }
        assert_eq!(
            Vec::from_iter(admission.unknown_peers.into_keys()),
            [0, 97, 98, 99].map(LinkId)
        );
    }

    #[test]
    fn a_flood_on_many_links_slows_only_its_own_key_and_its_charges_end_with_the_answers() {
        let poll = mio::Poll::new().unwrap();
        let limits = Limits::default();
        let links = &mut links(&poll);
        let mut admission = AdmissionControl::new(limits);
        let mut charges: Vec<_> = (0..100)
            .map(|link| flood(&mut admission, links, link, 1))
            .collect();
        let taken: usize = charges.iter().sum();
        assert!(taken <= limits.total_bytes / 4 + 100 * REQUEST_BYTES);
        assert_eq!(flood(&mut admission, links, 100, 2), limits.link_bytes);

        (0..50).for_each(|link| admission.close(LinkId(link), links));
        assert_eq!(admission.total_bytes, taken + limits.link_bytes);
        charges.push(limits.link_bytes);
        for (link, bytes) in (0..).zip(charges) {
            admission.discharge(LinkId(link), bytes);
        }
        admission.settle(links);
        assert_eq!(admission.total_bytes, 0);
        assert!(
            admission
                .accounts
                .values()
                .all(|account| !account.paused && account.key_usage.bytes.get() == 0)
        );
    }
}
