//! Whom a read asks, and how long it waits before it asks others.
//!
//! Going round a server takes m requests in place of one. That hides a server that stalls, but on a
//! busy cluster, where every server is late at times, it would multiply the load. Four rules keep the
//! two apart.
//!
//! - A read's **patience** is what the median server needs, so it grows when all are slow, and no
//!   minority can stretch it.
//! - **Hedges** have a budget, which ordinary requests earn.
//! - A read that has waited long is hedged only if m other servers are **prompter**, which they are not
//!   when all have long queues.
//! - A server is **avoided** only when it is late far more often than the median server.
//!   Probes that no guest waits for then find out when it is well again. It is also avoided while it
//!   [has paused](Context::has_paused) altogether.
//!
//! A server that answers at once, but refuses what others then supply, costs a second round too. It may
//! be rebuilding or lying, and is avoided for a moment whenever it has done so a few times.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use stonework_map::{Digest, Misbehaviour, ServerId};
use stonework_mutant::mutant;
use stonework_task::{Context, Round, Session, Time};
use stonework_wire::{Body, Priority, Refusal};

/// The patience until a server has answered, and its bounds.
const FIRST_PATIENCE: Duration = Duration::from_millis(20);
const MIN_PATIENCE: Duration = Duration::from_micros(100);
const MAX_PATIENCE: Duration = Duration::from_secs(60);

/// The budget is in credits. An ordinary request earns one, and a hedge's request costs this many.
const HEDGE_CREDITS: i64 = 8;
const MAX_CREDITS: i64 = 512 * HEDGE_CREDITS;
/// Time earns credits too, so that a light load can hedge every read.
const CREDIT_INTERVAL: Duration = Duration::from_micros(500);

/// A timely answer takes one off a server's lateness, and a late one adds up to this. So where others
/// are never late, lateness builds up in a server that is late more than once in 17 times, and three
/// times in a row have it avoided.
const MAX_LATENESS_STEP: f32 = 16.0;
const AVOIDED_LATENESS: f32 = 40.0;
const MAX_LATENESS: f32 = 96.0;

/// Where all servers are often late, a server must be this many times as often late as the median one.
const OUTLIER_FACTOR: f32 = 4.0;

/// The answers over which a server's share of late ones is averaged.
const LATE_SHARE_WINDOW: f32 = 128.0;

/// How long a server is avoided after a false answer.
const DISTRUST: Duration = Duration::from_secs(60);

/// A refusal outweighs so many true answers, and three refusals in a row have a server avoided.
const REFUSAL_WEIGHT: u32 = 16;
const AVOIDED_REFUSALS: u32 = 40;
const REFUSER_DISTRUST: Duration = Duration::from_secs(1);

/// The signers of so many of the latest segments are remembered.
const MAX_RECEIPTS: usize = 4096;

/// A request has stalled if it has no answer this long after a hedge has ended its read. A server is accused
/// after so many stalls, each within so long of the last.
const STALL: Duration = Duration::from_millis(200);
const ACCUSATION_STALLS: u64 = 4;
const MAX_STALL_GAP: Duration = Duration::from_secs(20);

const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A server is accused once every probe has been late for this long, and so many have.
const ACCUSATION_DELAY: Duration = Duration::from_secs(3);
const ACCUSATION_PROBES: u32 = 3;

/// Reads whose times are comparable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Small,
    Medium,
    Large,
    Background,
}

const CLASSES: usize = Class::Background as usize + 1;

impl Class {
    pub fn of(priority: Priority, blocks: usize) -> Self {
        match (priority, blocks) {
            (Priority::Background, _) => Self::Background,
            (Priority::Guest, ..=4) => Self::Small,
            (Priority::Guest, ..=64) => Self::Medium,
            (Priority::Guest, _) => Self::Large,
        }
    }

    pub fn priority(self) -> Priority {
        match self {
            Self::Background => Priority::Background,
            _ => Priority::Guest,
        }
    }
}

/// How gladly a server is asked, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Good,
    Late,
    Distrusted,
    Down,
}

/// What one thread knows of how quickly each server answers, for all its volumes. Cheap to clone.
#[derive(Clone)]
pub struct Peers {
    context: Context,
    state: Rc<RefCell<State>>,
    /// One thread may read what another has stored.
    pub(crate) receipts: Receipts,
}

/// The servers that have signed for each of the latest descriptors.
pub(crate) type Receipts = Arc<Mutex<VecDeque<(Digest, Vec<ServerId>)>>>;

struct State {
    servers: FxHashMap<ServerId, Peer>,
    patience: [Patience; CLASSES],
    /// What a late answer adds to a server's lateness.
    lateness_step: f32,
    /// It may be negative, since a hedge is paid for after it has been sent.
    credits: i64,
    credited_at: Time,
}

#[derive(Clone, Copy)]
struct Patience {
    duration: Duration,
    /// The answers until it is worked out again, which takes a look at every server.
    answers_left: usize,
}

#[derive(Default)]
struct Peer {
    round_trips: [Option<RoundTrip>; CLASSES],
    /// A moving average of whether its answers outlast the patience.
    late_share: f32,
    lateness: f32,
    /// When its lateness last rose for a read.
    late_at: Time,
    /// Rises with each refusal of what others had, and falls with each true answer.
    refusals: u32,
    refused_at: Time,
    stalls: u64,
    stalled_at: Time,
    distrusted_until: Time,
    next_probe: Time,
    /// Since when every probe has been late, and how many have.
    late_probes: Option<(Time, u32)>,
}

/// A moving mean and mean deviation, as TCP keeps them.
#[derive(Clone, Copy)]
struct RoundTrip {
    mean_ns: u64,
    deviation_ns: u64,
    /// The last two samples, and when the later one was taken.
    latest: [Duration; 2],
    sampled_at: Time,
}

impl RoundTrip {
    fn with(earlier: Option<Self>, sample: Duration, now: Time) -> Self {
        let sample_ns = sample.min(MAX_PATIENCE).as_nanos() as u64;
        let first = Self {
            mean_ns: sample_ns,
            deviation_ns: sample_ns / 2,
            latest: [sample; 2],
            sampled_at: now,
        };
        earlier.map_or(first, |earlier| Self {
            mean_ns: (15 * earlier.mean_ns + sample_ns) / 16,
            deviation_ns: (15 * earlier.deviation_ns + sample_ns.abs_diff(earlier.mean_ns)) / 16,
            latest: [earlier.latest[1], sample],
            sampled_at: now,
        })
    }

    fn patience(self) -> Duration {
        let slack_ns = (4 * self.deviation_ns).max(self.mean_ns / 4);
        Duration::from_nanos(self.mean_ns + slack_ns).clamp(MIN_PATIENCE, MAX_PATIENCE)
    }
}

impl Peer {
    fn recent_stalls(&self, now: Time) -> u64 {
        if now < self.stalled_at + MAX_STALL_GAP {
            self.stalls
        } else {
            0
        }
    }

    fn count(&mut self, is_late: bool) {
        self.late_share += (f32::from(is_late) - self.late_share) / LATE_SHARE_WINDOW;
    }

    /// One pause makes many requests late, and counts once.
    fn note_late(&mut self, wait: Range<Time>, step: f32) {
        if wait.start >= self.late_at {
            self.late_at = wait.end;
            self.add_lateness(step);
        }
    }

    fn add_lateness(&mut self, change: f32) {
        self.lateness = (self.lateness + change).clamp(0.0, MAX_LATENESS);
    }
}

/// The time beyond which an answer counts against its server.
pub(crate) fn limit(patience: Duration) -> Duration {
    patience * 4 / 3
}

/// The middle one of at least one value.
fn median<T: Copy>(values: impl Iterator<Item = T>, order: impl Fn(&T, &T) -> Ordering) -> T {
    let mut values: Vec<_> = values.collect();
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(middle, order).1
}

impl Peers {
    /// Knows nothing yet.
    pub fn new(context: &Context) -> Self {
        let patience = Patience {
            duration: FIRST_PATIENCE,
            answers_left: 0,
        };
        let state = State {
            servers: FxHashMap::default(),
            patience: [patience; CLASSES],
            lateness_step: MAX_LATENESS_STEP,
            credits: MAX_CREDITS,
            credited_at: context.now(),
        };
        Self {
            context: context.clone(),
            state: Rc::new(state.into()),
            receipts: Receipts::default(),
        }
    }

    pub(crate) fn standing(&self, server: ServerId) -> Standing {
        match self.state.borrow().servers.get(&server) {
            _ if self.context.is_down(server) => Standing::Down,
            Some(peer) if peer.distrusted_until > self.context.now() => Standing::Distrusted,
            Some(peer) if peer.lateness >= AVOIDED_LATENESS => Standing::Late,
            _ if self.context.has_paused(server) && !mutant!(asks_paused_servers) => Standing::Late,
            _ => Standing::Good,
        }
    }

    /// How long an answer may take before it is worth asking others.
    pub(crate) fn patience(&self, class: Class) -> Duration {
        self.state.borrow().patience[class as usize].duration
    }

    /// Whether the server would probably answer clearly sooner than one that has been silent for this long.
    pub(crate) fn is_prompter(&self, server: ServerId, class: Class, silence: Duration) -> bool {
        let state = self.state.borrow();
        let round_trip = (state.servers.get(&server)).and_then(|it| it.round_trips[class as usize]);
        let round_trip = round_trip.filter(|it| self.context.now() < it.sampled_at + MAX_PATIENCE);
        let lately = round_trip.map_or(Duration::ZERO, |it| it.latest[0].min(it.latest[1]));
        limit(lately.max(self.context.longest_read(server, class.priority()))) < silence
    }

    /// Whether the budget allows a hedge. Half of it is kept for requests that are past the [`limit`].
    /// Otherwise a server could use it up by answering a little late, at no cost to its standing, and
    /// then stall.
    pub(crate) fn may_hedge(&self, is_past_limit: bool) -> bool {
        let (mut state, now) = (self.state.borrow_mut(), self.context.now());
        let earned = (now - state.credited_at).div_duration_f64(CREDIT_INTERVAL) as i64;
        if earned > 0 {
            state.credits = state.credits.saturating_add(earned).min(MAX_CREDITS);
            state.credited_at = now;
        }
        state.credits > if is_past_limit { 0 } else { MAX_CREDITS / 2 }
    }

    pub(crate) fn note_requests(&self, count: usize, are_hedges: bool) {
        let change = count as i64 * if are_hedges { -HEDGE_CREDITS } else { 1 };
        let credits = &mut self.state.borrow_mut().credits;
        *credits = (*credits + change).clamp(-MAX_CREDITS, MAX_CREDITS);
    }

    /// The server has given a true answer to a request that was sent then.
    pub(crate) fn note_answer(&self, server: ServerId, class: Class, sent: Time) {
        let (state, class) = (&mut *self.state.borrow_mut(), class as usize);
        let (patience, elapsed) = (&mut state.patience[class], self.context.now() - sent);
        let peer = state.servers.entry(server).or_default();
        peer.round_trips[class] = Some(RoundTrip::with(
            peer.round_trips[class],
            elapsed,
            sent + elapsed,
        ));
        peer.count(elapsed > patience.duration);
        peer.refusals = peer.refusals.saturating_sub(1);
        if elapsed <= patience.duration {
            peer.add_lateness(-1.0);
            peer.late_probes = None;
        } else if elapsed > limit(patience.duration) {
            peer.note_late(sent..self.context.now(), state.lateness_step);
        }

        if let Some(answers_left) = patience.answers_left.checked_sub(1) {
            patience.answers_left = answers_left;
            return;
        }
        let peers = state.servers.values();
        let round_trips = peers.clone().filter_map(|peer| peer.round_trips[class]);
        patience.duration = median(round_trips.map(RoundTrip::patience), Duration::cmp);
        patience.answers_left = state.servers.len();
        let late_share = median(peers.map(|peer| peer.late_share), f32::total_cmp);
        state.lateness_step = 1.0 / (1.0 / MAX_LATENESS_STEP + OUTLIER_FACTOR * late_share);
    }

    /// A hedge has ended a read while this server had not answered the request that was sent then.
    pub(crate) fn note_beaten(&self, server: ServerId, sent: Time) {
        let step = self.state.borrow().lateness_step;
        self.with_peer(server, |peer| {
            peer.count(true);
            peer.note_late(sent..self.context.now(), step);
        });
    }

    /// The server has given an answer that no correct one gives.
    pub(crate) fn note_lie(&self, server: ServerId, lie: Misbehaviour) {
        self.context.accuse(server, lie);
        let until = self.context.now() + DISTRUST;
        self.with_peer(server, |peer| peer.distrusted_until = until);
    }

    pub(crate) fn note_receipts(&self, descriptor: Digest, signers: Vec<ServerId>) {
        let mut receipts = self.receipts.lock().unwrap_or_else(PoisonError::into_inner);
        receipts.truncate(MAX_RECEIPTS - 1);
        receipts.push_front((descriptor, signers));
    }

    pub(crate) fn has_signed(&self, server: ServerId, descriptor: Digest) -> bool {
        let receipts = self.receipts.lock().unwrap_or_else(PoisonError::into_inner);
        (receipts.iter())
            .any(|(signed, signers)| *signed == descriptor && signers.contains(&server))
    }

    /// Others have supplied a part that this member refused, in answer to a request that was sent then.
    /// Returns whether that has it avoided.
    pub(crate) fn note_refusal(&self, server: ServerId, sent: Time) -> bool {
        let now = self.context.now();
        self.with_peer(server, |peer| {
            // One large read meets one missing segment many times, and counts once.
            if sent >= peer.refused_at {
                (peer.refusals, peer.refused_at) = (peer.refusals + REFUSAL_WEIGHT, now);
            }
            if peer.refusals < AVOIDED_REFUSALS {
                return false;
            }
            peer.refusals = 0;
            peer.distrusted_until = peer.distrusted_until.max(now + REFUSER_DISTRUST);
            true
        })
    }

    /// Goes on waiting for these requests of the round, which hedges have beaten. A server that stalls only
    /// a few requests is not worth avoiding, so no probe would ever name it.
    pub(crate) fn watch_for_stalls(&self, mut round: Round, mut beaten: Vec<(usize, ServerId)>) {
        let (peers, beaten_at) = (self.clone(), self.context.now());
        let watch = async move {
            let answers = async {
                while !beaten.is_empty() {
                    let answer = round.next().await;
                    beaten.retain(|&(index, _)| index != answer.index);
                }
            };
            peers.context.timeout(STALL, answers).await;
            (beaten.into_iter()).for_each(|(_, server)| peers.note_stall(server, beaten_at));
        };
        self.context.spawn(watch).detach();
    }

    fn note_stall(&self, server: ServerId, since: Time) {
        let now = self.context.now();
        let stalls = self.with_peer(server, |peer| {
            // One pause stalls many requests, and counts once.
            if since >= peer.stalled_at {
                (peer.stalls, peer.stalled_at) = (peer.recent_stalls(now) + 1, now);
            }
            peer.stalls
        });
        let usual = median(
            self.state
                .borrow()
                .servers
                .values()
                .map(|it| it.recent_stalls(now)),
            u64::cmp,
        );
        if stalls >= ACCUSATION_STALLS + OUTLIER_FACTOR as u64 * usual {
            self.context.accuse(server, Misbehaviour::Slow);
        }
    }

    /// Sends a late server the request that a read has spared it, unless it has just had a probe.
    pub(crate) fn probe(&self, session: &Session, server: ServerId, class: Class, body: Body) {
        let sent = self.context.now();
        if self.with_peer(server, |peer| peer.next_probe > sent) {
            return;
        }
        let timeout = limit(self.patience(class)).max(MIN_PROBE_TIMEOUT);
        self.with_peer(server, |peer| peer.next_probe = sent + 2 * timeout);

        let mut round = session.round(class.priority());
        round.send(server, body, Bytes::new());
        let peers = self.clone();
        let probe = async move {
            let answer = async { while round.next().await.result == Err(Refusal::Busy) {} };
            let answer = peers.context.timeout(timeout, answer).await;
            peers.end_probe(server, class, sent, answer.is_some());
        };
        self.context.spawn(probe).detach();
    }

    fn end_probe(&self, server: ServerId, class: Class, sent: Time, has_answered: bool) {
        let (now, patience) = (self.context.now(), self.patience(class));
        let step = self.state.borrow().lateness_step;
        self.with_peer(server, |peer| {
            let is_timely = has_answered && now - sent <= limit(patience);
            peer.count(!is_timely);
            peer.add_lateness(if is_timely { -1.0 } else { step });
            peer.next_probe = sent + patience;

            let (since, count) = peer.late_probes.take().unwrap_or((sent, 0));
            if is_timely {
                return;
            }
            if now - since < ACCUSATION_DELAY || count + 1 < ACCUSATION_PROBES {
                peer.late_probes = Some((since, count + 1));
            } else if has_answered {
                self.context.accuse(server, Misbehaviour::Slow);
            } else {
                self.context.accuse(server, Misbehaviour::Silent);
            }
        });
    }

    fn with_peer<T>(&self, server: ServerId, look: impl FnOnce(&mut Peer) -> T) -> T {
        look(self.state.borrow_mut().servers.entry(server).or_default())
    }
}
