//! The requests for links whose handshakes have yet to agree on a format, in which to encode them.

use rustc_hash::FxHashMap;
use stonework_net::LinkId;
use stonework_wire::Request;

/// A link drops any further ones, as a full queue would, and they are sent again.
const MAX_REQUESTS: usize = 256;

#[derive(Default)]
pub(crate) struct EarlyRequests(FxHashMap<LinkId, Vec<Request>>);

impl EarlyRequests {
    pub(crate) fn hold(&mut self, link: LinkId, request: &Request) {
        let held = self.0.entry(link).or_default();
        if held.len() < MAX_REQUESTS {
            held.push(request.clone());
        }
    }

    /// Takes those of a link that has come up, or has failed.
    pub(crate) fn take(&mut self, link: LinkId) -> Vec<Request> {
        self.0.remove(&link).unwrap_or_default()
    }
}
