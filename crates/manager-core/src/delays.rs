//! How much of the time that passes counts against a holder.
//!
//! **Problem.** A commit takes some tens of requests to servers and to the manager, one after another. If those are
//! slow, a correct holder misses any fixed deadline, and deposing it only adds a close to their load. Its own word
//! on that counts for nothing, since it may lie.
//!
//! **Rule.** Deadlines run at full speed while a request takes no longer than [`USUAL_DELAY`], and more slowly in
//! proportion beyond that. So a holder gets as many requests however slow they are. The delay is the manager's own
//! backlog, or what the quorums of the holder's log and groups must wait for: f members that lie about their
//! disks change nothing.
//!
//! A liar can itself overload the servers, so deadlines never quite stop.

use std::time::{Duration, Instant};

use stonework_map::{Code, ServerId, Volume};
use stonework_mutant::mutant;

use crate::liveness::Liveness;
use crate::registry::{Registry, log_members, members};

/// The shortest deadline of a holder that is in touch has room for forty such requests.
const USUAL_DELAY: Duration = Duration::from_millis(250);

const MAX_SLOWDOWN: f64 = 64.0;

/// A turn takes this long only if many nodes have work for it, or the database is slow.
const LONG_TURN: Duration = Duration::from_millis(50);

/// Tells for how long the manager has been behind. No request or connection has waited for it longer.
#[derive(Default)]
pub(crate) struct Backlog {
    /// That of the last turn.
    pub(crate) turn_time: Duration,
    since: Option<Instant>,
}

impl Backlog {
    pub(crate) fn end_turn(&mut self, has_line: bool, now: Instant) {
        let is_behind = has_line || self.turn_time >= LONG_TURN;
        self.since = is_behind.then(|| self.since.unwrap_or(now));
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.since.is_some()
    }

    fn delay(&self, now: Instant) -> Duration {
        self.turn_time + self.since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Tells a holder's deadlines by how much to put themselves off.
#[derive(Default)]
pub(crate) struct HoldersClock {
    read_at: Option<Instant>,
}

impl HoldersClock {
    /// The time since the last call that does not count. Slow disks do not explain why a holder is out of touch.
    pub(crate) fn take_excused(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        volume: &Volume,
        is_in_touch: bool,
    ) -> Duration {
        let now = liveness.now();
        let passed = now - self.read_at.replace(now).unwrap_or(now);
        let mut delay = liveness.backlog.delay(now);
        mutant!(backlog_deposes_holders => delay = Duration::ZERO);
        if is_in_touch && !mutant!(slow_servers_depose_holders) {
            let groups = (volume.shares.iter()).map(|it| members(registry.group(it.group)));
            let groups = groups.map(|it| quorums_delay(liveness, volume.code, it));
            let log = quorums_delay(liveness, volume.code, log_members(volume));
            delay = groups.fold(delay.max(log), Duration::max);
        }
        let slowdown = delay.div_duration_f64(USUAL_DELAY).min(MAX_SLOWDOWN);
        match slowdown > 1.0 {
            true => passed - passed.div_f64(slowdown),
            false => Duration::ZERO,
        }
    }
}

/// The delay within which all but f of these members answer.
fn quorums_delay(
    liveness: &Liveness,
    code: Code,
    members: impl Iterator<Item = ServerId>,
) -> Duration {
    let heard = members.map(|it| liveness.get(it).filter(|it| it.is_up()));
    let mut delays = Vec::from_iter(heard.map(|it| it.map_or(Duration::MAX, |it| it.delay)));
    delays.sort_unstable();
    let spared = code.faults() * usize::from(!mutant!(believes_one_slow_server));
    // With more than f members down no commit can be made, and no deadline runs.
    let delay = delays.into_iter().nth_back(spared);
    delay.filter(|&it| it < Duration::MAX).unwrap_or_default()
}
