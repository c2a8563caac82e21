//! Bounds the data that is queued for servers which have stalled.
//!
//! Writes go on without a server that has stalled, while its part of each write piles up on its link.
//! Every link has a limit of its own, but a whole rack can stall at once. So all stalled links share
//! one allowance. Once that is used up they are given no more frames, and their requests wait where
//! they can still be taken back. A link that has not stalled is never held back.

use std::time::{Duration, Instant};

use stonework_net::{LinkId, Links};

const STALLED_AFTER: Duration = Duration::from_millis(250);
const MAX_STALLED_BYTES: usize = 32 << 20;

/// The links that were found stalled when there was something to send.
#[derive(Default)]
pub(crate) struct StalledLinks(Vec<LinkId>);

impl StalledLinks {
    /// Whether the link may be given further frames.
    pub(crate) fn has_room(&mut self, links: &Links, link: LinkId, now: Instant) -> bool {
        let is_stalled = |link| {
            links
                .stalled_since(link)
                .is_some_and(|since| since + STALLED_AFTER <= now)
        };
        if !is_stalled(link) {
            return true;
        }

        self.0.retain(|&other| other != link && is_stalled(other));
        self.0.push(link);
        let queued_bytes: usize = self.0.iter().map(|&link| links.queued_bytes(link)).sum();
        queued_bytes < MAX_STALLED_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use stonework_map::{Endpoint, NodeKey, ServerId};
    use stonework_net::Options;

    use super::*;

    #[test]
    fn links_that_stall_share_one_allowance_and_leave_the_others_alone() {
        let poll = mio::Poll::new().unwrap();
        let key = NodeKey::from_seed([1; 32]);
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut links = Links::new(poll.registry(), &key, Options::new("test", 2 << 20)).unwrap();
        let endpoint = |id| Endpoint {
            server: ServerId(id),
            key: key.public(),
            address: silent.local_addr().unwrap().to_string(),
        };
        let all: Vec<_> = (1..=8)
            .map(|id| links.reach(&endpoint(id)).unwrap())
            .collect();

        let mut stalled = StalledLinks::default();
        let later = Instant::now() + STALLED_AFTER;
        for &link in all[1..].iter().cycle().take(200) {
            if stalled.has_room(&links, link, later) {
                links.send(link, &[], vec![0; 1 << 20].into()).unwrap();
            }
        }
        assert_eq!(
            all.iter()
                .map(|&link| links.queued_bytes(link))
                .sum::<usize>()
                >> 20,
            MAX_STALLED_BYTES >> 20
        );
        assert!(stalled.has_room(&links, all[0], later - STALLED_AFTER));
    }
}
