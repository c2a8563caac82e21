//! The hosts' requests that a turn has had no time for.
//!
//! Thousands of hosts may ask at once. A turn that handled them all would keep the servers' reports waiting, and could
//! outlast the lease. So each turn reads every link, but has only so much time for hosts. Their other requests wait
//! here in order, one for each link.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::PublicKey;
use stonework_net::LinkId;

/// A key's share of a turn is a tenth of this, so one host cannot make the others wait.
const TURN_TIME: Duration = Duration::from_millis(100);

/// A longer request is handled at once, so that the line takes little memory.
const MAX_REQUEST_BYTES: usize = 16 << 10;

pub(crate) type Request = (LinkId, PublicKey, Bytes);

#[derive(Default)]
pub(crate) struct RequestLine {
    waiting: VecDeque<Request>,
    spent: Duration,
}

impl RequestLine {
    pub(crate) fn begin_turn(&mut self) {
        self.spent = Duration::ZERO;
    }

    /// A host's request has taken so long.
    pub(crate) fn charge(&mut self, time: Duration) {
        self.spent += time;
    }

    /// Returns whether the request is to wait.
    pub(crate) fn offer(&mut self, link: LinkId, key: PublicKey, frame: &[u8]) -> bool {
        let waits = self.spent >= TURN_TIME && frame.len() <= MAX_REQUEST_BYTES;
        if waits {
            // The frame may be a slice of a far larger buffer.
            (self.waiting).push_back((link, key, Bytes::copy_from_slice(frame)));
        }
        waits
    }

    /// The oldest request, if this turn has time for it.
    pub(crate) fn next(&mut self) -> Option<Request> {
        self.waiting.pop_front_if(|_| self.spent < TURN_TIME)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_wait_only_once_the_turns_time_is_spent_and_then_go_first_in_order() {
        let (mut line, key) = (RequestLine::default(), PublicKey([1; 32]));
        assert!(!line.offer(LinkId(1), key, b"at once"));

        line.charge(TURN_TIME);
        assert!(line.offer(LinkId(2), key, b"first") && line.offer(LinkId(3), key, b"second"));
        assert!(!line.offer(LinkId(4), key, &[0; MAX_REQUEST_BYTES + 1]));
        assert_eq!(line.next(), None);

        for link in [2, 3] {
            line.begin_turn();
            assert_eq!(line.next().map(|it| it.0), Some(LinkId(link)));
            line.charge(TURN_TIME);
            assert_eq!(line.next(), None);
        }
        assert!(line.is_empty());
    }
}
