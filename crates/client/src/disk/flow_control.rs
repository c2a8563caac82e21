//! Keeps a volume to a [window](FairShare) while its servers, or the threads that serve it, are
//! overloaded.
//!
//! **Problem.** A noisy volume fills a server's queue, and the other volumes wait behind it. Only
//! the volume's own client can send less. But a lying server must not be able to slow a volume
//! down.
//!
//! **Rule.** An overloaded server names a window in a *hint*. The client keeps to the narrowest
//! window that f+1 members of one group have lately asked for, and has no such limit once they stop
//! asking. A thread of the client is a queue too, and names a window in the same way when its turns
//! grow long.
//!
//! **Invariant.** The window is never narrower than what the client itself, or some correct server,
//! has asked for.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use smallvec::SmallVec;
use stonework_map::{Credentials, Group, ServerId, VolumeId};
use stonework_protocol::{FairShare, Run, Time};

/// A run of the usual size would fill much of a window up to this, so the runs are then cut short.
const NARROW_WINDOW_BYTES: usize = 2 << 20;
const SHORT_RUN_BYTES: u64 = 128 << 10;
/// What a write and a read count for beyond their data.
const WRITE_LOAD: usize = 6 << 10;
const READ_LOAD: usize = 2 << 10;
/// How long a hint counts. An overloaded server repeats its hint three times within this time.
const HINT_LIFETIME: Duration = Duration::from_millis(150);

/// A thread is overloaded if it spends most of a period in longer turns than this. The limit is low
/// because each request waits for several turns.
const MAX_TURN: Duration = Duration::from_millis(1);

/// What a subrequest with `bytes` of data counts for in a flow window.
pub(super) fn load_of(bytes: usize, may_write: bool) -> usize {
    bytes + if may_write { WRITE_LOAD } else { READ_LOAD }
}

/// The window of one volume, which all its threads share. No answer depends on the window, so the
/// threads need not agree on it at every moment.
#[derive(Default)]
pub(super) struct FlowWindow {
    /// The load that may be in flight, on all threads together. Each thread may always have one
    /// subrequest.
    window_bytes: AtomicUsize,
    /// When the window lapses, in nanoseconds.
    until_ns: AtomicU64,
    /// The load of the subrequests in flight that began while there was a window.
    load: AtomicUsize,
}

impl FlowWindow {
    pub fn set_window(&self, window_bytes: usize, now: Time) {
        // A wider window may be another group's. It counts once the narrower one has not been
        // repeated for a while.
        if self
            .window_bytes(now + HINT_LIFETIME * 3 / 4)
            .is_none_or(|present| window_bytes <= present)
        {
            self.window_bytes.store(window_bytes, Relaxed);
            self.until_ns
                .store((now + HINT_LIFETIME).as_nanos() as u64, Relaxed);
        }
    }

    fn window_bytes(&self, now: Time) -> Option<usize> {
        (self.until_ns.load(Relaxed) > now.as_nanos() as u64)
            .then(|| self.window_bytes.load(Relaxed))
    }

    /// When the window lapses, unless it is set again.
    pub fn until(&self) -> Time {
        Time::from_nanos(self.until_ns.load(Relaxed))
    }

    pub fn is_narrow(&self, now: Time) -> bool {
        self.window_bytes(now)
            .is_some_and(|bytes| bytes <= NARROW_WINDOW_BYTES)
    }

    /// The size of the runs into which a request is split now.
    pub fn max_run_bytes(&self, now: Time) -> u64 {
        if self.is_narrow(now) {
            SHORT_RUN_BYTES
        } else {
            Run::MAX_BYTES as u64
        }
    }

    /// Whether another subrequest may start, or `None` if there is no window.
    pub fn has_room(&self, now: Time) -> Option<bool> {
        Some(self.window_bytes(now)? > self.load.load(Relaxed))
    }

    pub fn add(&self, load: usize) {
        self.load.fetch_add(load, Relaxed);
    }

    pub fn remove(&self, load: usize) {
        if load > 0 {
            let before = self.load.fetch_sub(load, Relaxed);
            debug_assert!(before >= load, "more load was removed than added");
        }
    }
}

struct WindowHint {
    server: ServerId,
    window_bytes: u32,
    at: Time,
}

/// The windows that servers have lately asked one thread to keep a volume to. Each member has at
/// most one.
#[derive(Default)]
pub(super) struct WindowHints(Vec<WindowHint>);

impl WindowHints {
    /// Records a server's hint. Returns the window, if f+1 members of one of that server's groups
    /// have asked for one.
    pub fn handle_hint(
        &mut self,
        server: ServerId,
        window_bytes: u32,
        credentials: &Credentials,
        now: Time,
    ) -> Option<usize> {
        let mut groups = credentials
            .groups
            .iter()
            .filter(|group| group.position_of(server).is_some())
            .peekable();
        self.0
            .retain(|hint| hint.server != server && now < hint.at + HINT_LIFETIME);
        self.0.extend(groups.peek().map(|_| WindowHint {
            server,
            window_bytes,
            at: now,
        }));

        groups
            .filter_map(|group| self.window_of(group))
            .min()
            .map(|bytes| bytes.max(FairShare::MIN_WINDOW_BYTES) as usize)
    }

    /// The (f+1)-th narrowest window among the hints of the group's members. At most f of them lie,
    /// so a correct member has asked for that window or for a narrower one.
    fn window_of(&self, group: &Group) -> Option<u32> {
        let of_members = self
            .0
            .iter()
            .filter(|hint| group.position_of(hint.server).is_some());
        let mut windows: SmallVec<[u32; 12]> = of_members.map(|hint| hint.window_bytes).collect();
        windows.sort_unstable();
        windows.get(group.code.faults()).copied()
    }
}

/// How one thread is shared among its volumes.
#[derive(Default)]
pub(super) struct ThreadShares {
    shares: FairShare,
    period_began: Time,
    time_in_long_turns: Duration,
}

impl ThreadShares {
    pub fn count(&mut self, volume: VolumeId, load: usize) {
        self.shares.count(volume, load);
    }

    /// Returns the windows, if the turn has ended a period.
    pub fn handle_turn(
        &mut self,
        took: Duration,
        now: Time,
    ) -> Option<impl Iterator<Item = (VolumeId, u32)>> {
        if took > MAX_TURN {
            self.time_in_long_turns += took;
        }
        let length = now.saturating_sub(self.period_began);
        if length < FairShare::PERIOD {
            return None;
        }

        let has_room = self.time_in_long_turns <= length / 2;
        self.shares.end_period(length, has_room, 0);
        self.time_in_long_turns = Duration::ZERO;
        self.period_began = now;
        Some(self.shares.windows())
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::Access;

    use super::*;
    use crate::disk::fixtures::credentials;

    #[test]
    fn f_liars_can_neither_set_a_window_nor_narrow_it() {
        let credentials = credentials(Access::ReadOnly);
        let mut hints = WindowHints::default();
        let mut hint = |position: usize, window_bytes, second| {
            let server = credentials.groups[0].members[position].endpoint.server;
            hints.handle_hint(server, window_bytes, &credentials, Time::from_secs(second))
        };

        assert_eq!(hint(0, 0, 0), None);
        assert_eq!(hint(0, 0, 0), None);
        assert_eq!(hint(1, 4 << 20, 0), Some(4 << 20));
        assert_eq!(hint(2, 1 << 20, 0), Some(1 << 20));
        assert_eq!(hint(0, 0, 1), None);
    }

    /// The windows after a second of turns without a pause, in each of which the volumes have had
    /// these loads.
    fn windows_after(turn: Duration, loads: &[usize]) -> Vec<(VolumeId, u32)> {
        let mut thread = ThreadShares::default();
        let mut now = Time::ZERO;
        let mut windows = Vec::new();
        while now < Duration::from_secs(1) {
            (0..)
                .zip(loads)
                .for_each(|(volume, &load)| thread.count(VolumeId(volume), load));
            now += turn;
            windows = thread
                .handle_turn(turn, now)
                .map_or(windows, Iterator::collect);
        }
        windows
    }

    #[test]
    fn a_thread_limits_a_noisy_volume_only_if_its_turns_are_long_and_there_is_a_neighbour() {
        assert_eq!(windows_after(MAX_TURN / 2, &[1 << 20, 4 << 10]), []);
        assert_eq!(windows_after(MAX_TURN * 3, &[1 << 20]), []);
        assert_eq!(
            windows_after(MAX_TURN * 3, &[1 << 20, 4 << 10]),
            [(VolumeId(0), FairShare::MIN_WINDOW_BYTES)]
        );
    }
}
