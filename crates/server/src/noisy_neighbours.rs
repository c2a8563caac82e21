//! Judges whether the server has room, and tells busy volumes their [window](FairShare) when it has
//! none.
//!
//! **Problem.** A quiet volume's write shares its sync, and the disk, with whatever a noisy volume
//! has sent. No order of serving prevents that, so the noisy volume must send less. A client that
//! will not do so is held to its key's share by [`crate::admission`].
//!
//! **Rule.** The server has no room when a long queue delays its requests, when it keeps leaving
//! requests untouched, or when its loop spends most of its time in long turns, during which new
//! requests wait unseen in their sockets. No window would shorten the syncs of a slow disk, so a
//! delay counts only if it is also twice what a write takes while the queue is short.

use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;
use stonework_map::VolumeId;
use stonework_net::LinkId;
use stonework_protocol::FairShare;
use stonework_protocol::wire::RequestBody;

use crate::job::{Job, StoreRead, store_read_of};

/// A queue is short if a server that works at this rate would serve it within the delay that is
/// allowed.
const MIN_BYTES_PER_SECOND: f64 = 128e6;
/// A server has no room if it leaves requests untouched for this share of a period.
const MAX_SATURATED_SHARE: f64 = 0.75;
/// A turn that takes longer than this is long. A request waits for the end of one turn, and its
/// response for one or two more.
const MAX_TURN: Duration = Duration::from_millis(1);
/// A read counts as this many bytes of work, and so does each of its blocks.
const READ_WORK_BYTES: usize = 1 << 10;

/// The requests that wait in the server.
#[derive(Clone, Copy)]
pub(crate) struct Queue {
    /// The charges for requests that have arrived and are not done.
    pub(crate) bytes: usize,
    /// Whether more requests wait untouched: in a socket whose key has used its share, or for a
    /// congested store.
    pub(crate) is_saturated: bool,
}

/// What happened in one period.
#[derive(Default)]
struct Period {
    /// The work for peers and unknown peers, and for requests that name no blocks.
    other_work: usize,
    arrived_bytes: usize,
    /// The queue's size, integrated over time.
    queued_byte_seconds: f64,
    saturated: Duration,
    in_long_turns: Duration,
    /// How many writes were timed until they were durable, and the sum of those times.
    syncs: u32,
    sync_time: Duration,
}

impl Period {
    fn had_short_queue(&self, length: Duration, max_delay: Duration) -> bool {
        self.queued_byte_seconds
            < MIN_BYTES_PER_SECOND * max_delay.as_secs_f64() * length.as_secs_f64()
    }

    fn had_room(&self, length: Duration, max_delay: Duration, usual_sync: Duration) -> bool {
        // By Little's law, the mean delay is the integral of the queue over the arrivals.
        let allowed = max_delay.max(2 * usual_sync);
        let was_prompt =
            self.queued_byte_seconds <= self.arrived_bytes as f64 * allowed.as_secs_f64();

        (was_prompt || self.had_short_queue(length, max_delay))
            && self.saturated <= length.mul_f64(MAX_SATURATED_SHARE)
            && self.in_long_turns <= length / 2
    }
}

pub(crate) struct NoisyNeighbourDetector {
    max_delay: Duration,
    /// A moving average of how long a write takes to be durable while the queue is short.
    usual_sync: Duration,
    period: Period,
    period_began: Instant,
    observed_at: Instant,
    /// Only authorized requests count for a volume, so nobody can make up entries.
    shares: FairShare,
    /// The links that have been told a volume's window in this period.
    told: FxHashSet<(LinkId, VolumeId)>,
}

impl NoisyNeighbourDetector {
    /// The server has no room when requests wait for longer than `max_delay`, on average.
    pub(crate) fn new(max_delay: Duration, now: Instant) -> Self {
        Self {
            max_delay,
            usual_sync: Duration::ZERO,
            period: Period::default(),
            period_began: now,
            observed_at: now,
            shares: FairShare::default(),
            told: FxHashSet::default(),
        }
    }

    /// Counts a request. Returns its volume and the window, if those are to be sent on the
    /// request's link.
    pub(crate) fn handle_request(
        &mut self,
        job: &Job,
        is_authorized: bool,
    ) -> Option<(VolumeId, u32)> {
        let run = store_read_of(&job.request.body)
            .and_then(StoreRead::run)
            .filter(|_| is_authorized && job.request.grant.is_some());

        // A read is charged as if it had the largest blocks that there are, so its charge says too
        // little about its work.
        let work = match job.request.body {
            RequestBody::Read { run, .. } | RequestBody::SparedRead { run, .. } => {
                READ_WORK_BYTES * (1 + usize::from(run.count))
            }
            _ => job.cost_bytes,
        };

        self.period.arrived_bytes += job.cost_bytes;
        self.count(
            LinkId(job.caller.link),
            run.map(|run| run.extent().volume),
            work,
        )
    }

    fn count(
        &mut self,
        link: LinkId,
        volume: Option<VolumeId>,
        work: usize,
    ) -> Option<(VolumeId, u32)> {
        let Some(volume) = volume else {
            self.period.other_work += work;
            return None;
        };
        self.shares.count(volume, work);

        let window_bytes = self.shares.window_bytes(volume)?;
        self.told
            .insert((link, volume))
            .then_some((volume, window_bytes))
    }

    /// Notes that a write has taken this long to become durable.
    pub(crate) fn handle_sync(&mut self, took: Duration) {
        self.period.syncs += 1;
        self.period.sync_time += took;
    }

    /// Notes that a turn of the server's loop has taken this long.
    pub(crate) fn handle_turn(&mut self, took: Duration) {
        if took > MAX_TURN {
            self.period.in_long_turns += took;
        }
    }

    /// Notes that the queue has been like this since the last call.
    pub(crate) fn observe(&mut self, queue: Queue, now: Instant) {
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.observed_at, now));
        self.period.queued_byte_seconds += queue.bytes as f64 * passed.as_secs_f64();
        if queue.is_saturated {
            self.period.saturated += passed;
        }

        if now >= self.period_began + FairShare::PERIOD {
            self.end_period(now);
        }
    }

    fn end_period(&mut self, now: Instant) {
        let length = now - std::mem::replace(&mut self.period_began, now);
        let period = std::mem::take(&mut self.period);

        if period.syncs > 0 && period.had_short_queue(length, self.max_delay) {
            self.usual_sync = (3 * self.usual_sync + period.sync_time / period.syncs) / 4;
        }

        self.shares.end_period(
            length,
            period.had_room(length, self.max_delay, self.usual_sync),
            period.other_work,
        );
        self.told.clear();
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashMap;

    use super::*;

    const PERIOD: Duration = FairShare::PERIOD;
    const MAX_DELAY: Duration = Duration::from_millis(2);
    const TICK: Duration = Duration::from_millis(1);

    /// A server that does a fixed amount of work in each tick, and volumes that keep to the windows
    /// that it tells them.
    struct Model {
        neighbour_detector: NoisyNeighbourDetector,
        bytes_per_tick: usize,
        /// The least that any request takes.
        sync_ticks: f64,
        /// What no window limits, such as a peer's requests.
        flood_bytes: usize,
        /// Each volume's last window, and when it was told.
        windows: FxHashMap<u64, (usize, Instant)>,
    }

    impl Model {
        fn new(bytes_per_tick: usize) -> Self {
            let neighbour_detector = NoisyNeighbourDetector::new(MAX_DELAY, Instant::now());
            Self {
                neighbour_detector,
                bytes_per_tick,
                sync_ticks: 1.0,
                flood_bytes: 0,
                windows: FxHashMap::default(),
            }
        }

        fn window(&self, volume: u64) -> Option<usize> {
            let is_fresh =
                |told_at: Instant| self.neighbour_detector.observed_at < told_at + 3 * PERIOD;
            self.windows
                .get(&volume)
                .filter(|(_, told_at)| is_fresh(*told_at))
                .map(|(bytes, _)| *bytes)
        }

        /// Each volume tries to keep so many bytes in flight. Returns the longest delay, in ticks.
        fn run(&mut self, ticks: u32, wanted_bytes: &[usize]) -> f64 {
            let mut max_delay = 0.0;
            for _ in 0..ticks {
                let limit = |(volume, &wanted): (u64, &usize)| {
                    self.window(volume)
                        .map_or(wanted, |window| window.min(wanted))
                };
                let in_flight: Vec<usize> = (0..).zip(wanted_bytes).map(limit).collect();
                let bytes = self.flood_bytes + in_flight.iter().sum::<usize>();
                let delay = (bytes as f64 / self.bytes_per_tick as f64).max(self.sync_ticks);
                max_delay = delay.max(max_delay);

                let now = self.neighbour_detector.observed_at + TICK;
                let senders = (0..)
                    .map(|id| Some(VolumeId(id)))
                    .zip(in_flight)
                    .chain([(None, self.flood_bytes)]);
                for (volume, bytes) in senders.filter(|(_, bytes)| *bytes > 0) {
                    let work = (bytes as f64 / delay) as usize;
                    self.neighbour_detector.period.arrived_bytes += work;
                    if let Some((volume, window)) =
                        self.neighbour_detector.count(LinkId(0), volume, work)
                    {
                        self.windows.insert(volume.0, (window as usize, now));
                    }
                }
                self.neighbour_detector.handle_sync(TICK.mul_f64(delay));
                self.neighbour_detector.observe(
                    Queue {
                        bytes,
                        is_saturated: false,
                    },
                    now,
                );
            }
            max_delay
        }
    }

    #[test]
    fn a_volume_is_not_limited_while_the_server_has_room_or_no_other_volume() {
        let mut model = Model::new(1 << 20);
        model.run(2000, &[32 << 20]);
        model.run(100, &[0]);
        model.run(2000, &[3 << 19, 4 << 10]);
        assert!(model.windows.is_empty());
    }

    #[test]
    fn a_slow_disk_with_a_short_queue_has_room() {
        let mut model = Model::new(10 << 10);
        assert!(model.run(2000, &[100 << 10, 4 << 10]) > 10.0);
        assert!(model.windows.is_empty());
    }

    #[test]
    fn a_disk_with_slow_syncs_has_room_for_a_burst_that_does_not_lengthen_them() {
        let mut model = Model {
            sync_ticks: 25.0,
            ..Model::new(1 << 20)
        };
        model.run(1000, &[4 << 10, 4 << 10]);
        model.run(2000, &[16 << 20, 4 << 10]);
        assert!(model.windows.is_empty());

        model.run(200, &[80 << 20, 4 << 10]);
        assert!(model.window(0).is_some());
    }

    #[test]
    fn noisy_volumes_share_a_full_server_equally_and_keep_it_busy_with_a_short_queue() {
        let mut model = Model::new(1 << 20);
        let wanted = [32 << 20, 12 << 20, 4 << 10];
        model.run(500, &wanted);
        for _ in 0..40 {
            let delay = model.run(50, &wanted);
            assert!(1.0 < delay && delay < 3.0, "{delay}");
            assert!(model.window(0).is_some() && model.window(0) == model.window(1));
        }
        assert_eq!(model.window(2), None);

        model.run(1000, &[1 << 20, 0, 4 << 10]);
        assert_eq!(model.window(0), None, "the server has room again");
    }

    #[test]
    fn a_flood_that_heeds_no_window_gets_no_smaller_volume_limited() {
        let mut model = Model {
            flood_bytes: 32 << 20,
            ..Model::new(1 << 20)
        };
        model.run(2000, &[4 << 20, 4 << 10]);
        assert!(model.windows.is_empty());

        model.run(200, &[32 << 20, 4 << 10]);
        assert!(
            !model.windows.is_empty(),
            "a volume as large as the flood is limited"
        );
    }

    #[test]
    fn long_turns_leave_no_room_although_no_queue_is_seen_between_them() {
        for (turn, is_limited) in [(MAX_TURN, false), (2 * MAX_TURN, true)] {
            let mut model = Model::new(1 << 30);
            for _ in 0..100 {
                model.neighbour_detector.handle_turn(turn);
                model.run(2, &[1 << 20, 4 << 10]);
            }
            assert_eq!(model.window(0).is_some(), is_limited);
        }
    }

    #[test]
    fn requests_that_wait_untouched_for_most_of_a_period_leave_no_room() {
        let period = |saturated| Period {
            saturated,
            ..Period::default()
        };
        assert!(period(PERIOD / 2).had_room(PERIOD, MAX_DELAY, Duration::ZERO));
        assert!(!period(PERIOD).had_room(PERIOD, MAX_DELAY, Duration::ZERO));
    }
}
