//! Bounds the data that is kept for servers which read slowly.
//!
//! A write goes on without its slowest members, and their columns pile up. Bytes on a link cannot be
//! taken back, so a link is given only a little at a time, and further requests wait here. Those that a
//! task still awaits are in that task's budget, and always stay. The others are dropped once they take too
//! much, and their servers rebuild what they have missed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use stonework_net::{LinkId, Links};

/// A link that has this much unsent is given no further frame.
const LINK_BYTES: usize = 512 << 10;

/// Frames beyond this for one link are lost, as on a congested network.
const MAX_WAITING_BYTES: usize = 32 << 20;

/// What the frames that nobody awaits may take in all, and how often they are counted.
const MAX_UNAWAITED_BYTES: usize = 32 << 20;
const RECOUNT_BYTES: usize = 4 << 20;

struct Frame {
    request: u64,
    head: Vec<u8>,
    tail: Bytes,
}

impl Frame {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.head.len() + self.tail.len()
    }
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Overflow {
    queues: BTreeMap<LinkId, Queue>,
    uncounted_bytes: usize,
    /// In place of [`MAX_UNAWAITED_BYTES`].
    pub max_unawaited_bytes: Option<usize>,
}

impl Overflow {
    /// Gives the frame of this request to the link, now or later.
    pub(crate) fn send(
        &mut self,
        links: &mut Links,
        link: LinkId,
        request: u64,
        (head, tail): (&[u8], Bytes),
    ) {
        if links.queued_bytes(link) < LINK_BYTES && !self.queues.contains_key(&link) {
            _ = links.send(link, head, tail);
            return;
        }
        let (queue, head) = (self.queues.entry(link).or_default(), head.to_vec());
        if queue.bytes < MAX_WAITING_BYTES {
            let frame = Frame {
                request,
                head,
                tail,
            };
            queue.bytes += frame.bytes();
            self.uncounted_bytes += frame.bytes();
            queue.frames.push_back(frame);
        }
    }

    /// Writes sockets as [`Links::flush_about`] does. A link that still has frames here then has others
    /// unsent, and so causes another turn.
    pub(crate) fn flush(
        &mut self,
        links: &mut Links,
        is_awaited: impl Fn(u64) -> bool,
        bytes: usize,
        now: Instant,
    ) {
        links.flush_about(bytes, now);
        self.feed(links);
        if self.uncounted_bytes >= RECOUNT_BYTES {
            self.uncounted_bytes = 0;
            self.shed(is_awaited);
        }
    }

    fn feed(&mut self, links: &mut Links) {
        self.queues.retain(|&link, queue| {
            while links.queued_bytes(link) < LINK_BYTES
                && let Some(frame) = queue.frames.pop_front()
            {
                queue.bytes -= frame.bytes();
                _ = links.send(link, &frame.head, frame.tail);
            }
            !queue.frames.is_empty()
        });
    }

    /// The links that are furthest behind lose their frames, so a slow liar costs a correct server none.
    fn shed(&mut self, is_awaited: impl Fn(u64) -> bool) {
        let mut queues = Vec::from_iter(self.queues.values_mut().map(|queue| {
            let unawaited = queue.frames.iter().filter(|it| !is_awaited(it.request));
            (unawaited.map(Frame::bytes).sum::<usize>(), queue)
        }));
        queues.sort_by_key(|&(bytes, _)| bytes);

        let mut total_bytes = 0;
        for (bytes, queue) in queues {
            total_bytes += bytes;
            if total_bytes > self.max_unawaited_bytes.unwrap_or(MAX_UNAWAITED_BYTES) {
                queue.frames.retain(|it| is_awaited(it.request));
                queue.bytes -= bytes;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use stonework_map::NodeKey;
    use stonework_net::Options;

    use super::*;

    const WORKER_BYTES: usize = 96 << 20;

    /// Links to a listener that never reads, and that listener.
    fn slow_links<const N: usize>(poll: &mio::Poll) -> (Links, [LinkId; N], TcpListener) {
        let key = NodeKey::from_seed([1; 32]);
        let slow = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = slow.local_addr().unwrap().to_string();
        let mut links = Links::new(poll.registry(), &key, Options::new("test", 2 << 20)).unwrap();
        let all = [(); N].map(|()| links.connect(&address, &key.public()));
        (links, all, slow)
    }

    /// An open bug. What has been given to a link is bounded only for that link.
    #[test]
    #[should_panic(expected = "slow links hold more than a worker's memory")]
    fn a_hundred_slow_links_stay_within_a_workers_memory() {
        let poll = mio::Poll::new().unwrap();
        let (mut links, all, _slow) = slow_links::<100>(&poll);
        let (mut overflow, tail) = (Overflow::default(), Bytes::from(vec![0; 1 << 20]));
        for (request, link) in (0..).zip(all) {
            overflow.send(&mut links, link, request, (&[], tail.clone()));
            overflow.flush(&mut links, |_| false, usize::MAX, Instant::now());
        }
        let bytes: usize = all.iter().map(|&link| links.queued_bytes(link)).sum();
        assert!(
            bytes <= WORKER_BYTES,
            "slow links hold more than a worker's memory"
        );
    }

    #[test]
    fn links_that_are_slow_stay_within_a_workers_memory_and_lose_nothing_that_is_awaited() {
        let poll = mio::Poll::new().unwrap();
        let (links, all, _slow) = &mut slow_links::<8>(&poll);
        let all = *all;

        let (mut overflow, awaited) = (Overflow::default(), 2);
        for request in 0..16 {
            for link in all {
                overflow.send(links, link, request, (&[], vec![0; 1 << 20].into()));
            }
            overflow.flush(
                links,
                |request| request == awaited,
                usize::MAX,
                Instant::now(),
            );

            let bytes = |link| {
                links.queued_bytes(link) + overflow.queues.get(&link).map_or(0, |it| it.bytes)
            };
            assert!(all.map(bytes).iter().sum::<usize>() <= WORKER_BYTES);
        }
        assert!(
            all.iter()
                .all(|link| overflow.queues[link].frames[0].request == awaited)
        );
    }
}
