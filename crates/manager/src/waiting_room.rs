//! The callers that a manager keeps while it is about to take over.
//!
//! When a leader dies, a whole fleet dials the others. If those turned it away, it would dial again twice a second,
//! and the new leader would begin behind thousands of handshakes that nobody waits for any more. So each caller
//! makes its handshake once, before the takeover, and its request is the new leader's first work.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use stonework_map::PublicKey;
use stonework_net::LinkId;

use crate::idle_links::max_links;

/// A caller gives a manager 5 s for its answer.
const MAX_WAIT: Duration = Duration::from_secs(4);

pub(crate) type Caller = (LinkId, PublicKey, SocketAddr);

#[derive(Default)]
pub(crate) struct WaitingRoom {
    callers: BTreeMap<LinkId, (PublicKey, SocketAddr)>,
    /// When this manager expects to lead.
    takeover_at: Option<Instant>,
}

impl WaitingRoom {
    /// Returns the callers that wait in vain, since the leader is back or has another successor.
    pub(crate) fn expect_takeover(&mut self, at: Option<Instant>) -> Vec<Caller> {
        match std::mem::replace(&mut self.takeover_at, at) == at {
            true => Vec::new(),
            false => self.take_all(),
        }
    }

    /// Returns whether the caller is to wait.
    pub(crate) fn offer(&mut self, (link, key, address): Caller, now: Instant) -> bool {
        let is_near = self.takeover_at.is_some_and(|at| at <= now + MAX_WAIT);
        let may_wait = is_near && (self.callers.len() as u64) < max_links();
        if may_wait {
            self.callers.insert(link, (key, address));
        }
        may_wait
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        self.callers.remove(&link);
    }

    fn take_all(&mut self) -> Vec<Caller> {
        let callers = std::mem::take(&mut self.callers).into_iter();
        Vec::from_iter(callers.map(|(link, (key, address))| (link, key, address)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_waits_only_for_a_takeover_that_is_near_and_still_expected() {
        let (mut room, now) = (WaitingRoom::default(), Instant::now());
        let caller = (LinkId(1), PublicKey([1; 32]), ([127, 0, 0, 1], 1).into());
        assert!(!room.offer(caller, now));

        let takeover_at = Some(now + 2 * MAX_WAIT);
        room.expect_takeover(takeover_at);
        assert!(!room.offer(caller, now));
        assert!(room.offer(caller, now + MAX_WAIT));

        assert_eq!(room.expect_takeover(takeover_at), []);
        assert_eq!(room.expect_takeover(None), [caller]);
    }
}
