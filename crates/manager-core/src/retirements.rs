//! Which of the logs that should be repaired or retired are seen to now.
//!
//! **Problem.** A dead rack calls for commits in a fifth of a fleet. Until the manager has signed one, its log has no
//! spare member, or if the holder leaves the log, its guest pauses. If all those holders were told at once, each would
//! wait for the whole queue.
//!
//! **Rule.** The logs wait here instead, where no guest notices, and only a *window* of demands is outstanding.
//! The most [urgent](Urgency) go first, and among equals the hosts take turns.
//!
//! A dead or lying holder must not keep the others waiting. So a demand holds its place for only a second, and
//! one host gets only half of the places. A host that is out of touch, or has let a demand become overdue, gets
//! none: such hosts share a fixed number of demands in each tick, which starts their deadlines.
//!
//! Nothing here is stored, and nothing here decides what is read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_map::{PublicKey, VolumeId};
use stonework_mutant::mutant;

const MIN_WINDOW: usize = 8;
pub(crate) const MAX_WINDOW: usize = 512;

/// A commit works on a dozen servers and its host, and guests' requests queue behind that work at the busiest of them,
/// which the quickest demand does not show. So the window has at most one place for so many servers.
const SERVERS_PER_PLACE: usize = 4;

/// The window stops growing when demands take this much longer than they did, beyond half as long again.
const MAX_QUEUEING: Duration = Duration::from_millis(25);

/// A demand that is this old is overdue.
const TURN: Duration = Duration::from_secs(1);

/// The steward closes no more than so many logs at once, should these hosts not come back.
const SLOW_DEMANDS_PER_TICK: usize = 32;

/// The most urgent is the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Another volume's writes wait for the space. Only a few volumes of a server are pressed at a time.
    Pressed,
    /// So many members speak for the log.
    Held(usize),
    /// The same for a log that has no entries.
    Idle(usize),
}

/// A log that should be repaired or retired.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub(crate) urgency: Urgency,
    /// The holder, unless the volume is idle.
    pub(crate) host: Option<PublicKey>,
    pub(crate) is_in_touch: bool,
}

/// A place in a line. The fields are in the order of their weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    urgency: Urgency,
    /// How many of the host's logs were waiting when this one came.
    ahead: usize,
    volume: VolumeId,
    host: Option<PublicKey>,
}

struct Demand {
    host: Option<PublicKey>,
    made_at: Instant,
}

#[derive(Default, PartialEq, Eq)]
struct HostCounts {
    waiting: usize,
    places: usize,
    overdue: usize,
}

/// How many demands may be outstanding.
///
/// A queue anywhere on the way of a commit delays every demand, while a slow or lying holder delays only its
/// own. So the window goes by the quickest demand of each round, and compares that with the quickest so far.
struct Window {
    size: usize,
    quickest: Duration,
    quickest_in_round: Duration,
    met_in_round: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: MIN_WINDOW,
            quickest: Duration::MAX,
            quickest_in_round: Duration::MAX,
            met_in_round: 0,
        }
    }
}

impl Window {
    fn note_met(&mut self, took: Duration, max_size: usize) {
        self.quickest = self.quickest.min(took);
        self.quickest_in_round = self.quickest_in_round.min(took);
        self.met_in_round += 1;
        if self.met_in_round < self.size {
            return;
        }
        let has_queue = self.quickest_in_round > self.quickest * 3 / 2 + MAX_QUEUEING;
        let size = match has_queue {
            true => self.size * 2 / 3,
            false => self.size * 3 / 2,
        };
        *self = Self {
            size: size.min(max_size).clamp(MIN_WINDOW, MAX_WINDOW),
            quickest: self.quickest,
            ..Self::default()
        };
    }
}

#[derive(Default)]
pub(crate) struct Retirements {
    /// Each of these is in one of the two lines.
    waiting: BTreeMap<VolumeId, Waiting>,
    line: BTreeSet<Waiting>,
    slow_line: BTreeSet<Waiting>,
    places: BTreeMap<VolumeId, Demand>,
    overdue: BTreeMap<VolumeId, Demand>,
    hosts: BTreeMap<Option<PublicKey>, HostCounts>,
    window: Window,
    servers: usize,
    slow_demands_in_tick: usize,
    /// Since nothing last waited: the demands that were made, and the most that had a place at once.
    demands: usize,
    most_places: usize,
}

impl Retirements {
    pub(crate) fn is_waiting(&self, volume: VolumeId) -> bool {
        self.waiting.contains_key(&volume)
    }

    /// Puts the log in its line, or moves it to where it now belongs.
    pub(crate) fn enqueue(&mut self, volume: VolumeId, candidate: Candidate) {
        let (earlier, host) = (self.dequeue(volume), candidate.host);
        let is_slow = self.is_slow(candidate);
        let counts = self.hosts.entry(host).or_default();
        let waiting = Waiting {
            urgency: candidate.urgency,
            ahead: earlier.map_or(counts.waiting, |it| it.ahead),
            volume,
            host,
        };
        counts.waiting += 1;
        self.waiting.insert(volume, waiting);
        match is_slow {
            true => self.slow_line.insert(waiting),
            false => self.line.insert(waiting),
        };
    }

    /// The log whose turn it is. The caller then calls [`Self::demand`] or [`Self::forget`].
    pub(crate) fn next(&self) -> Option<VolumeId> {
        let slow = || self.slow_line.first().filter(|_| self.has_slow_demand());
        let prompt = || self.line.iter().find(|it| self.has_place_for(it.host));
        let next = (self.has_place_for(None).then(prompt).flatten()).or_else(slow);
        next.map(|it| it.volume)
    }

    /// Whether the demand is made now. If the host has changed since the log came, the log may wait again.
    pub(crate) fn demand(&mut self, volume: VolumeId, candidate: Candidate, now: Instant) -> bool {
        let host = candidate.host;
        if self.is_slow(candidate) && self.has_slow_demand() {
            self.forget(volume);
            self.slow_demands_in_tick += 1;
        } else if !self.is_slow(candidate) && self.has_place_for(host) {
            self.forget(volume);
            self.places.insert(volume, Demand { host, made_at: now });
            self.count(host, |it| it.places += 1);
            self.most_places = self.most_places.max(self.places.len());
        } else {
            self.enqueue(volume, candidate);
            return false;
        }
        self.demands += 1;
        true
    }

    /// The volume has a new log, or the commit that was demanded.
    pub(crate) fn handle_met(&mut self, volume: VolumeId, now: Instant) {
        let demand = self.places.get(&volume).or(self.overdue.get(&volume));
        // An idle volume's record needs no commit, and so says nothing of how long one takes.
        if let Some(demand) = demand.filter(|it| it.host.is_some()) {
            (self.window).note_met(now - demand.made_at, self.servers / SERVERS_PER_PLACE);
        }
        self.forget(volume);
    }

    /// Nothing is wanted of the volume any more.
    pub(crate) fn forget(&mut self, volume: VolumeId) {
        self.dequeue(volume);
        if let Some(demand) = self.places.remove(&volume) {
            self.count(demand.host, |it| it.places -= 1);
        }
        if let Some(demand) = self.overdue.remove(&volume) {
            self.count(demand.host, |it| it.overdue -= 1);
        }
    }

    pub(crate) fn tick(&mut self, now: Instant, servers: usize) {
        self.servers = servers;
        self.slow_demands_in_tick = 0;
        let is_overdue = |_: &VolumeId, it: &mut Demand| {
            it.made_at + TURN <= now && !mutant!(deaf_holders_keep_places)
        };
        for (volume, demand) in Vec::from_iter(self.places.extract_if(.., is_overdue)) {
            self.count(demand.host, |it| {
                it.places -= 1;
                it.overdue += 1;
            });
            self.overdue.insert(volume, demand);
        }
        if self.waiting.is_empty() && self.places.is_empty() {
            let logs = std::mem::take(&mut self.demands);
            let at_a_time = std::mem::take(&mut self.most_places);
            if logs > MIN_WINDOW {
                tracing::info!(
                    logs,
                    at_a_time,
                    "has had a series of logs repaired or replaced"
                );
            }
            self.window = Window::default();
        }
    }

    fn is_slow(&self, candidate: Candidate) -> bool {
        let is_late = || (self.hosts.get(&candidate.host)).is_some_and(|it| it.overdue > 0);
        candidate.host.is_some() && (!candidate.is_in_touch || is_late())
    }

    fn has_slow_demand(&self) -> bool {
        self.slow_demands_in_tick < SLOW_DEMANDS_PER_TICK
    }

    fn has_place_for(&self, host: Option<PublicKey>) -> bool {
        let own = host.and(self.hosts.get(&host)).map_or(0, |it| it.places);
        self.places.len() < self.window.size && own < self.window.size / 2
            || mutant!(demands_all_at_once)
    }

    fn dequeue(&mut self, volume: VolumeId) -> Option<Waiting> {
        let waiting = self.waiting.remove(&volume)?;
        let was_in_line = self.line.remove(&waiting) || self.slow_line.remove(&waiting);
        assert!(was_in_line);
        self.count(waiting.host, |it| it.waiting -= 1);
        Some(waiting)
    }

    fn count(&mut self, host: Option<PublicKey>, change: impl FnOnce(&mut HostCounts)) {
        let counts = self.hosts.entry(host).or_default();
        change(counts);
        if *counts == HostCounts::default() {
            self.hosts.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn candidate(host: u8, speakers: usize) -> Candidate {
        Candidate {
            urgency: Urgency::Held(speakers),
            host: Some(PublicKey([host; 32])),
            is_in_touch: true,
        }
    }

    /// Plays volumes of these hosts against a manager that signs one record in each millisecond. A host takes
    /// `delay` to petition. Gives when each volume had its log, and the longest that a petition waited.
    fn play(hosts: &[u8], delay: fn(u8) -> u32) -> (BTreeMap<usize, u32>, u32) {
        let (start, mut retirements) = (Instant::now(), Retirements::default());
        for (index, &host) in hosts.iter().enumerate() {
            retirements.enqueue(VolumeId(index as u64), candidate(host, 5));
        }
        let (mut on_the_way, mut queue) = (BTreeSet::new(), VecDeque::new());
        let (mut done_at, mut longest) = (BTreeMap::new(), 0);
        for time in 0..60_000 {
            let now = start + MILLISECOND * time;
            if time % 500 == 0 {
                retirements.tick(now, 2000);
            }
            while let Some(volume) = retirements.next() {
                let host = hosts[volume.0 as usize];
                if retirements.demand(volume, candidate(host, 5), now) {
                    on_the_way.insert((time + delay(host), volume));
                }
            }
            queue.extend(on_the_way.extract_if(..(time + 1, VolumeId(0)), |_| true));
            if let Some((arrived_at, volume)) = queue.pop_front() {
                retirements.handle_met(volume, now);
                done_at.insert(volume.0 as usize, time);
                longest = longest.max(time - arrived_at);
            }
        }
        (done_at, longest)
    }

    #[test]
    fn the_window_grows_until_the_manager_is_busy_and_no_further() {
        let hosts = Vec::from_iter((0..8000).map(|it| (it % 250) as u8));
        let (done_at, longest) = play(&hosts, |_| 100);
        assert_eq!(done_at.len(), hosts.len());
        assert!(done_at.values().all(|&it| it < 10_000));
        assert!(longest < 300, "{longest}");
    }

    #[test]
    fn the_window_has_at_most_one_place_for_four_servers() {
        let (now, mut retirements) = (Instant::now(), Retirements::default());
        retirements.tick(now, 48);
        (0..1000).for_each(|it| retirements.enqueue(VolumeId(it), candidate(it as u8, 5)));
        while retirements.is_waiting(VolumeId(999)) {
            while let Some(volume) = retirements.next() {
                assert!(retirements.demand(volume, candidate(volume.0 as u8, 5), now));
            }
            let oldest = *retirements.places.keys().next().unwrap();
            retirements.handle_met(oldest, now);
        }
        assert_eq!(retirements.most_places, 12);
    }

    #[test]
    fn liars_that_answer_just_in_time_or_never_keep_nobody_waiting() {
        let liars = (0..4).flat_map(|host| [host; 2000]);
        let hosts = Vec::from_iter(liars.chain((0..800).map(|it| 4 + (it % 100) as u8)));
        let (done_at, _) = play(&hosts, |host| match host {
            0 | 1 => 990,
            2 | 3 => 100_000,
            _ => 20,
        });
        assert!((8000..8800).all(|it| done_at[&it] < 5000));
    }

    #[test]
    fn one_host_leaves_half_of_the_places_to_less_urgent_logs() {
        let (now, mut retirements) = (Instant::now(), Retirements::default());
        let candidate_of = |it: VolumeId| match it.0 {
            0..100 => candidate(1, 6),
            _ => candidate(2, 5),
        };
        (0..200).for_each(|it| retirements.enqueue(VolumeId(it), candidate_of(VolumeId(it))));
        let mut demanded = Vec::new();
        while let Some(volume) = retirements.next() {
            assert!(retirements.demand(volume, candidate_of(volume), now));
            demanded.push(volume.0);
        }
        assert_eq!(demanded, [100, 101, 102, 103, 0, 1, 2, 3]);
    }
}
