//! The requests that have been read and not yet answered.
//!
//! **Problem.** A caller cannot tell a slow disk from a lost request or a dead link. So it sends copies, and
//! then dials again, and either would have the disk do the same work twice.
//!
//! **Rule.** The copy of a request in progress is dropped. A link whose requests take long is sent a
//! [sign of life](stonework_wire::Response::sign_of_life) every few seconds.

use std::collections::{BTreeSet, HashMap, hash_map};
use std::time::{Duration, Instant};

use stonework_net::LinkId;

/// A link gets its first sign within two of these, which is less than callers bear of silence.
const SIGN_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct InProgress {
    /// Each request's link and id, and whether it was here at the last look.
    requests: HashMap<(LinkId, u64), bool>,
    next_look: Option<Instant>,
}

impl InProgress {
    /// Returns false for a copy.
    pub(crate) fn begin(&mut self, link: LinkId, id: u64) -> bool {
        match self.requests.entry((link, id)) {
            hash_map::Entry::Occupied(_) => false,
            hash_map::Entry::Vacant(entry) => {
                entry.insert(false);
                true
            }
        }
    }

    pub(crate) fn end(&mut self, link: LinkId, id: u64) {
        self.requests.remove(&(link, id));
    }

    /// The links that are due a sign of life.
    pub(crate) fn take_waiting_links(&mut self, now: Instant) -> BTreeSet<LinkId> {
        if self.next_look.is_some_and(|due| now < due) {
            return BTreeSet::new();
        }
        self.next_look = Some(now + SIGN_INTERVAL);
        let requests = self.requests.iter_mut();
        requests
            .filter_map(|(&(link, _), was_here)| std::mem::replace(was_here, true).then_some(link))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_dropped_only_while_its_request_is_in_progress_on_the_same_link() {
        let mut requests = InProgress::default();
        assert!(requests.begin(LinkId(1), 7));
        assert!(!requests.begin(LinkId(1), 7));
        assert!(requests.begin(LinkId(2), 7));
        requests.end(LinkId(1), 7);
        assert!(requests.begin(LinkId(1), 7));
    }

    #[test]
    fn only_a_link_whose_request_takes_long_is_sent_signs_of_life() {
        let (mut requests, start) = (InProgress::default(), Instant::now());
        requests.begin(LinkId(1), 0);
        for second in 0..10 {
            requests.begin(LinkId(2), second);
            let links = requests.take_waiting_links(start + Duration::from_secs(second));
            let expected = (second > 0 && second % 2 == 0).then_some(LinkId(1));
            assert_eq!(links, BTreeSet::from_iter(expected));
            requests.end(LinkId(2), second);
        }
    }
}
