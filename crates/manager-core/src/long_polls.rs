//! Requests whose responses wait, for news or for a deadline.
//!
//! The manager never calls a node. To hear of a change at once, a node sends a request that the
//! manager holds until there is news. A link has one request at a time, so the number of links
//! bounds all that is kept here.
//!
//! **Invariant.** Each held request has exactly one deadline, which can be brought forward and
//! never put off.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Instant;

use stonework_control::message::Response;

/// Whatever the driver needs to find a connection again. Never reused.
pub type Link = u64;

/// `T` is what the manager must remember of a held request in order to respond to it later.
pub(crate) struct LongPolls<T> {
    held: HashMap<Link, (Instant, T)>,
    deadlines: BTreeSet<(Instant, Link)>,
    responses: Vec<(Link, Response)>,
    /// The links that have a request whose response the driver has not yet taken.
    owed: HashSet<Link>,
}

impl<T> LongPolls<T> {
    pub(crate) fn new() -> Self {
        Self {
            held: HashMap::new(),
            deadlines: BTreeSet::new(),
            responses: Vec::new(),
            owed: HashSet::new(),
        }
    }

    /// A request has arrived. The caller must go on to hold it or respond to it.
    pub(crate) fn handle_request(&mut self, link: Link) {
        self.owed.insert(link);
    }

    /// Returns the request that was held.
    pub(crate) fn handle_link_down(&mut self, link: Link) -> Option<T> {
        self.owed.remove(&link);
        self.release(link)
    }

    pub(crate) fn owes(&self, link: Link) -> bool {
        self.owed.contains(&link)
    }

    pub(crate) fn hold(&mut self, link: Link, until: Instant, request: T) {
        self.release(link);
        self.held.insert(link, (until, request));
        self.deadlines.insert((until, link));
        debug_assert_eq!(self.held.len(), self.deadlines.len());
    }

    pub(crate) fn held_mut(&mut self, link: Link) -> Option<&mut T> {
        self.held.get_mut(&link).map(|(_, request)| request)
    }

    /// Brings the deadline of the link's request forward to `until`, if a request is held and is
    /// due later.
    pub(crate) fn expedite(&mut self, link: Link, until: Instant) {
        if let Some((due, _)) = self.held.get_mut(&link)
            && until < *due
        {
            self.deadlines.remove(&(*due, link));
            self.deadlines.insert((until, link));
            *due = until;
        }
    }

    /// The same for each held request that `is_meant` picks.
    pub(crate) fn expedite_all(&mut self, until: Instant, is_meant: impl Fn(&T) -> bool) {
        let meant = self
            .held
            .iter()
            .filter(|(_, (_, request))| is_meant(request));
        for link in meant.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.expedite(link, until);
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(due, _)| due)
    }

    /// Removes the request that has been due for longest. The caller must hold it again or respond
    /// to it.
    pub(crate) fn take_due(&mut self, now: Instant) -> Option<(Link, T)> {
        let &(_, link) = self.deadlines.first().filter(|&&(due, _)| due <= now)?;
        Some((
            link,
            self.release(link)
                .expect("every deadline belongs to a held request"),
        ))
    }

    pub(crate) fn respond(&mut self, link: Link, response: Response) {
        self.responses.push((link, response));
    }

    pub(crate) fn take_responses(&mut self) -> Vec<(Link, Response)> {
        for (link, _) in &self.responses {
            self.owed.remove(link);
        }
        std::mem::take(&mut self.responses)
    }

    /// Removes the link's request. The caller must hold it again or respond to it.
    pub(crate) fn release(&mut self, link: Link) -> Option<T> {
        let (due, request) = self.held.remove(&link)?;
        self.deadlines.remove(&(due, link));
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stonework_control::message::Reply;

    use super::*;

    #[test]
    fn a_deadline_can_be_brought_forward_but_not_put_off() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut polls = LongPolls::new();
        polls.hold(1, at(10), "first");
        polls.hold(2, at(20), "second");

        polls.expedite(1, at(30));
        polls.expedite_all(at(5), |&request| request == "second");

        assert_eq!(polls.take_due(at(4)), None);
        assert_eq!(polls.take_due(at(10)), Some((2, "second")));
        assert_eq!(polls.take_due(at(10)), Some((1, "first")));
        assert_eq!(polls.next_deadline(), None);
    }

    #[test]
    fn a_link_is_owed_until_its_response_is_taken_or_it_closes() {
        let mut polls = LongPolls::new();
        polls.handle_request(1);
        polls.respond(1, Ok(Reply::Done));
        polls.handle_request(2);
        polls.hold(2, Instant::now(), ());
        assert!(polls.owes(1) && polls.owes(2));

        assert_eq!(polls.take_responses().len(), 1);
        polls.handle_link_down(2);
        assert!(!polls.owes(1) && !polls.owes(2) && polls.next_deadline().is_none());
    }
}
