//! What a volume's servers have last said about whether its log is open.
//!
//! **Problem.** A holder's read needs members to say that the log is open, in answer to requests that were first
//! sent after the read arrived. Each request that is made only for that costs a wake-up at both ends.
//!
//! **Rule.** The answers to `Get`s and `Append`s say it as well as those to `Confirm`s, so all are noted here, with
//! their requests' ids. A request keeps its id when it is sent again, and ids rise. So a request whose id is above
//! a [`SendMark`] was first sent after that mark was taken.

use std::cell::RefCell;

use smallvec::SmallVec;
use stonework_map::{LogId, ServerId};
use stonework_mutant::mutant;
use stonework_wire::{Body, Reply};

use crate::Signal;

/// A moment in the order of a driver's requests: the highest id that had left the driver by then.
#[derive(Clone, Copy, Debug)]
pub struct SendMark(pub(crate) u64);

/// One server's yes to the latest request that has had one.
struct Yes {
    server: ServerId,
    request: u64,
    log: LogId,
    /// Whether a later answer has left the yes out. That only tells what to expect of the next.
    has_lapsed: bool,
}

/// What one session's servers have said. It does not know which of them are members.
#[derive(Default)]
pub struct Confirmations {
    yeses: RefCell<SmallVec<[Yes; 6]>>,
    changed: Signal,
}

impl Confirmations {
    pub(crate) fn note(&self, server: ServerId, (request, body): (u64, &Body), reply: &Reply) {
        let open_log = match (body, reply) {
            (Body::Confirm { log }, Reply::Done) => Some(*log),
            (Body::Append { header, .. }, Reply::Done) => Some(header.log),
            (Body::Get { .. }, Reply::Leaves { open_log, .. }) => *open_log,
            _ => return,
        };
        let yes = open_log.map(|log| Yes {
            server,
            request,
            log,
            has_lapsed: false,
        });
        let mut yeses = self.yeses.borrow_mut();
        match (yeses.iter_mut().find(|it| it.server == server), yes) {
            (Some(last), _) if last.request > request => return,
            (Some(last), Some(yes)) => *last = yes,
            (Some(last), None) => last.has_lapsed = true,
            (None, yes) => yeses.extend(yes),
        }
        self.changed.notify();
    }

    /// Whether the server has called this log open, in answer to a request that was first sent after the mark.
    pub fn has_confirmed(&self, server: ServerId, log: LogId, since: SendMark) -> bool {
        self.yeses.borrow().iter().any(|yes| {
            yes.server == server
                && (yes.log == log || mutant!(any_log_confirms))
                && (yes.request > since.0 || mutant!(earlier_requests_confirm))
        })
    }

    /// Whether the server called this log open when it last answered.
    pub fn is_confirming(&self, server: ServerId, log: LogId) -> bool {
        let yeses = self.yeses.borrow();
        (yeses.iter()).any(|yes| yes.server == server && yes.log == log && !yes.has_lapsed)
    }

    /// Is notified of each answer.
    pub fn changed(&self) -> &Signal {
        &self.changed
    }
}
