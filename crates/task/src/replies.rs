//! What a server's latest replies say about the requests that it has not answered.

use std::time::Duration;

use crate::Time;

/// Two of these are shorter than the wait before a resend, so a lost request waits no longer for them.
const SPAN: Duration = Duration::from_millis(450);

/// A server counts as answering for this long after a reply. That is longer than a read takes to give up and
/// begin again, so the late replies to one attempt keep the next one waiting.
const SILENCE: Duration = Duration::from_secs(7);

/// One server's latest replies.
pub(crate) struct Replies {
    since: Time,
    /// The lowest id that was answered in the span before `since`, and in the one after.
    lowest: [u64; 2],
}

impl Replies {
    pub fn new(id: u64, now: Time) -> Self {
        Self {
            since: now,
            lowest: [id; 2],
        }
    }

    pub fn note(&mut self, id: u64, now: Time) {
        if now >= self.since + 2 * SPAN {
            *self = Self::new(id, now);
        } else if now >= self.since + SPAN {
            (self.since, self.lowest) = (self.since + SPAN, [self.lowest[1], id]);
        } else {
            self.lowest[1] = self.lowest[1].min(id);
        }
    }

    /// Whether the server is still at requests that came before this one.
    pub fn are_before(&self, id: u64, now: Time) -> bool {
        let lowest = &self.lowest[usize::from(now >= self.since + SPAN)..];
        now < self.since + 2 * SPAN && lowest.iter().any(|&answered| answered < id)
    }

    pub fn are_recent(&self, now: Time) -> bool {
        now < self.since + SILENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_queued_only_while_earlier_ones_are_answered() {
        let at = Duration::from_millis;
        let mut replies = Replies::new(0, at(0));
        for step in 1..50 {
            replies.note(step, at(100 * step));
            replies.note(1000 + step, at(100 * step));
            assert!(replies.are_before(500, at(100 * step + 99)));
        }
        for step in 50..60 {
            replies.note(1000 + step, at(100 * step));
        }
        assert!(!replies.are_before(500, at(5900)));
        assert!(replies.are_recent(at(8000)) && !replies.are_before(2000, at(8000)));
        assert!(!replies.are_recent(at(13_000)));
    }
}
