//! The requests that their links cannot take yet.
//!
//! **Problem.** A write goes on without its slowest members, and their columns pile up. Bytes on a link cannot be
//! taken back, so a link is given only a little at a time. It is given nothing before it has agreed on a format.
//!
//! **Rule.** Further requests wait here, the oldest first. Those that a task still awaits are in that task's budget,
//! and always stay, each once however often it is sent. The others are dropped once they take too much, and their
//! servers rebuild what they have missed.

use std::collections::BTreeMap;
use std::time::Instant;

use stonework_net::{LinkId, Links};
use stonework_wire::{Body, Request};

use crate::stalled::StalledLinks;

/// A link that has this much unsent is given no further frame.
const LINK_BYTES: usize = 512 << 10;

/// What the requests that nobody awaits may take in all.
const MAX_UNAWAITED_BYTES: usize = 32 << 20;

/// They are counted whenever so much more has been sent. A count looks at all that waits, so it also
/// waits for this fraction of that.
const RECOUNT_BYTES: usize = 4 << 20;
const RECOUNT_FRACTION: usize = 16;

struct Waiting {
    request: Box<Request>,
    bytes: usize,
}

/// One link's requests, by their ids.
type Queue = BTreeMap<u64, Waiting>;

#[derive(Default)]
pub(crate) struct Overflow {
    /// None of these is empty between two turns.
    queues: BTreeMap<LinkId, Queue>,
    stalled: StalledLinks,
    /// A buffer for the encoded request, without its payload.
    head: Vec<u8>,
    /// What waited after the last count, and what has been sent since.
    counted_bytes: usize,
    uncounted_bytes: usize,
    /// In place of [`MAX_UNAWAITED_BYTES`].
    pub max_unawaited_bytes: Option<usize>,
}

impl Overflow {
    /// Gives the request to the link, now or later.
    pub(crate) fn send(&mut self, links: &mut Links, link: LinkId, request: Request, now: Instant) {
        self.uncounted_bytes += request.payload.len();
        if !self.queues.contains_key(&link) && self.give(links, link, &request, now) {
            return;
        }

        // Whatever waits under its id has yet to be answered, and will tell as much as a reminder.
        let queue = self.queues.entry(link).or_default();
        if request.body == Body::Reminder && queue.contains_key(&request.id) {
            return;
        }
        self.head.clear();
        let payload = request.encode(&mut self.head);
        let overhead_bytes = size_of::<Request>() + self.head.len();
        self.uncounted_bytes += overhead_bytes;
        let (bytes, request) = (overhead_bytes + payload.len(), Box::new(request));
        queue.insert(request.id, Waiting { request, bytes });
    }

    /// Drops the requests of a link that has ended.
    pub(crate) fn forget(&mut self, link: LinkId) {
        self.queues.remove(&link);
    }

    /// Writes sockets as [`Links::flush_about`] does. A link that still has requests here then has others
    /// unsent or is not yet up, and so causes another turn.
    pub(crate) fn flush(
        &mut self,
        links: &mut Links,
        is_awaited: impl Fn(u64) -> bool,
        bytes: usize,
        now: Instant,
    ) {
        links.flush_about(bytes, now);
        if self.uncounted_bytes >= RECOUNT_BYTES.max(self.counted_bytes / RECOUNT_FRACTION) {
            self.shed(is_awaited);
        }

        let mut queues = std::mem::take(&mut self.queues);
        queues.retain(|&link, queue| {
            while let Some(next) = queue.first_entry()
                && self.give(links, link, &next.get().request, now)
            {
                next.remove();
            }
            !queue.is_empty()
        });
        self.queues = queues;
    }

    /// Returns false if the link can take nothing now.
    fn give(&mut self, links: &mut Links, link: LinkId, request: &Request, now: Instant) -> bool {
        let Some(format) = links.format(link) else {
            return false;
        };
        if links.queued_bytes(link) >= LINK_BYTES || !self.stalled.has_room(links, link, now) {
            return false;
        }
        self.head.clear();
        let tail = request.encode_in(format, &mut self.head);
        // A link with room refuses a frame only if it has ended, and an event then says so.
        _ = links.send(link, &self.head, tail);
        true
    }

    /// The links that are furthest behind lose their requests, so a slow liar costs a correct server none.
    fn shed(&mut self, is_awaited: impl Fn(u64) -> bool) {
        let mut queues = Vec::from_iter(self.queues.values_mut().map(|queue| {
            let unawaited = queue.iter().filter(|&(&id, _)| !is_awaited(id));
            (unawaited.map(|(_, it)| it.bytes).sum::<usize>(), queue)
        }));
        queues.sort_by_key(|&(bytes, _)| bytes);

        let mut total_bytes = 0;
        (self.counted_bytes, self.uncounted_bytes) = (0, 0);
        for (bytes, queue) in queues {
            total_bytes += bytes;
            if total_bytes > self.max_unawaited_bytes.unwrap_or(MAX_UNAWAITED_BYTES) {
                queue.retain(|&id, _| is_awaited(id));
            }
            self.counted_bytes += queue.values().map(|it| it.bytes).sum::<usize>();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use bytes::Bytes;
    use stonework_map::{NodeKey, VolumeId};
    use stonework_net::Options;
    use stonework_wire::{PROTOCOL_NAME, Priority};

    use super::*;

    const WORKER_BYTES: usize = 96 << 20;

    /// Links to a listener that never reads, and that listener.
    fn slow_links<const N: usize>(poll: &mio::Poll) -> (Links, [LinkId; N], TcpListener) {
        let key = NodeKey::from_seed([1; 32]);
        let slow = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = slow.local_addr().unwrap().to_string();
        let mut links =
            Links::new(poll.registry(), &key, Options::new(PROTOCOL_NAME, 2 << 20)).unwrap();
        let all = [(); N].map(|()| links.connect(&address, &key.public()));
        (links, all, slow)
    }

    fn request(id: u64, body: Body, payload: Bytes) -> Request {
        Request {
            id,
            volume: VolumeId(1),
            revision: 1,
            shown: None,
            priority: Priority::Guest,
            body,
            payload,
        }
    }

    /// An open bug. What has been given to a link is bounded only for that link.
    #[test]
    #[should_panic(expected = "slow links hold more than a worker's memory")]
    fn a_hundred_slow_links_stay_within_a_workers_memory() {
        let poll = mio::Poll::new().unwrap();
        let (mut links, all, _slow) = slow_links::<100>(&poll);
        let (mut overflow, tail) = (Overflow::default(), Bytes::from(vec![0; 1 << 20]));
        for (id, link) in (0..).zip(all) {
            overflow.send(
                &mut links,
                link,
                request(id, Body::Show, tail.clone()),
                Instant::now(),
            );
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
        for id in 0..16 {
            for link in all {
                let request = request(id, Body::Show, vec![0; 1 << 20].into());
                overflow.send(links, link, request, Instant::now());
            }
            overflow.flush(
                links,
                |request| request == awaited,
                usize::MAX,
                Instant::now(),
            );

            let bytes = |link| {
                let waiting = overflow
                    .queues
                    .get(&link)
                    .into_iter()
                    .flat_map(Queue::values);
                links.queued_bytes(link) + waiting.map(|it| it.bytes).sum::<usize>()
            };
            assert!(all.map(bytes).iter().sum::<usize>() <= WORKER_BYTES);
        }
        assert!(
            all.iter()
                .all(|link| overflow.queues[link].keys().next() == Some(&awaited))
        );
    }

    /// A liar that reads nothing can still refuse each request, again and again.
    #[test]
    fn a_request_waits_once_however_often_it_is_sent_and_no_reminder_takes_its_place() {
        let poll = mio::Poll::new().unwrap();
        let (mut links, [link], _slow) = slow_links::<1>(&poll);
        let mut overflow = Overflow::default();
        let mut send = |id, body, bytes| {
            let request = request(id, body, vec![0; bytes].into());
            overflow.send(&mut links, link, request, Instant::now());
        };
        send(1, Body::Show, LINK_BYTES);
        for _ in 0..10 {
            send(1, Body::Reminder, 0);
            for body in [Body::Reminder, Body::Show, Body::Reminder] {
                send(2, body, 0);
            }
        }
        let bodies = overflow.queues[&link].values().map(|it| &it.request.body);
        assert!(bodies.eq(&[Body::Reminder, Body::Show]));
    }
}
