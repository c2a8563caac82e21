//! Messages that arrive late, even after their senders have died.

use stonework_control::HeartbeatReport;
use stonework_control::message::Request;
use stonework_map::{Proposal, Signed};
use stonework_wire::{Body, Priority};

use super::{Waiter, World, key};

impl World {
    /// The server gets no request of any steward, until [`Self::deliver_late_requests`].
    pub fn hold_stewards_requests(&mut self, index: usize) {
        self.servers[index].held_requests.get_or_insert_default();
    }

    /// Nobody gets the answers. A steward that still wants one asks again.
    pub fn deliver_late_requests(&mut self, index: usize) {
        let server = &mut self.servers[index];
        for request in server.held_requests.take().into_iter().flatten() {
            if let Some((_, member)) = &server.run {
                self.counter += 1;
                member.handle_request(self.counter, key("manager").public(), request);
            }
        }
        self.steward.0.handle_link_down(server.id);
        self.steward.0.handle_link_up(server.id);
    }

    /// Hands the server a proposal of a dead manager.
    pub fn deliver_proposal(&mut self, index: usize, proposal: Signed<Proposal>) {
        let next = &proposal.claim().volume;
        let request = stonework_wire::Request {
            id: 0,
            volume: next.id,
            revision: next.revision - 1,
            shown: None,
            priority: Priority::Guest,
            body: Body::Propose(proposal.into()),
            payload: Default::default(),
        };
        self.servers[index].held_requests = Some(vec![request]);
        self.deliver_late_requests(index);
        self.settle();
    }

    /// Hands the manager a report that the server has made earlier, on a link that then closes.
    pub fn deliver_late_report(&mut self, index: usize, report: HeartbeatReport) {
        let key = self.servers[index].key.public();
        let link = self.send(None, key, Request::Heartbeat(report.into()), Waiter::Test);
        self.waiters.remove(&link);
        self.manager.handle_link_down(link, key, self.now);
    }
}
