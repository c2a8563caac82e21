//! Requests that wait for the disk, so that the thread need not.
//!
//! **Problem.** The member reads the store synchronously, so one request that missed the cache
//! would stall all others. But if that request waits while later ones go on, a Commit could
//! overtake its Prepare.
//!
//! **Rule.** A request whose data is not in memory waits here until the store's read-ahead has
//! ended. Later requests pass it, unless they come from the same link and conflict with it.
//!
//! **Invariant.** Two requests of one link that share a block, and are not both reads, reach the
//! member in the order in which they came here.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashMap;
use stonework_map::ExtentId;
use stonework_net::LinkId;
use stonework_protocol::wire::RequestBody;

use crate::job::{Job, StoreRead, store_read_of};

/// Only requests of the same link and extent can conflict, so each such pair has its own queue.
type QueueKey = (LinkId, ExtentId);

/// A request passes no more than this many others. Beyond that the queue is served in order, so
/// that a flood causes no long searches.
const MAX_OVERTAKEN: usize = 32;

/// The blocks of its extent that a request is about, and whether it only reads them.
#[derive(Clone)]
struct BlockAccess {
    blocks: Range<usize>,
    only_reads: bool,
}

impl BlockAccess {
    fn of(body: &RequestBody, read: StoreRead) -> Self {
        let (first, count) = read
            .run()
            .map_or((0, u16::MAX), |run| (run.first.index, run.count));
        let blocks = usize::from(first)..usize::from(first) + usize::from(count);
        Self {
            blocks,
            only_reads: matches!(
                body,
                RequestBody::Read { .. }
                    | RequestBody::SparedRead { .. }
                    | RequestBody::Fetch { .. }
                    | RequestBody::ListVersions { .. }
            ),
        }
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        !(self.only_reads && other.only_reads)
            && self.blocks.start < other.blocks.end
            && other.blocks.start < self.blocks.end
    }
}

struct WaitingJob {
    job: Job,
    access: BlockAccess,
    /// The token of the job's read-ahead. A job that is held back by another has none yet, because
    /// what a read-ahead brings is sure to stay in memory for only one turn.
    token: Option<u64>,
}

/// The requests that wait for the disk. Their links are charged for them, which bounds their
/// number.
#[derive(Default)]
pub(crate) struct IoWaitQueue {
    /// Callers choose the extents, so the hash is a keyed one.
    queues: HashMap<QueueKey, VecDeque<WaitingJob>>,
    /// For each read-ahead in flight, the queue of its job.
    fetching: FxHashMap<u64, QueueKey>,
    /// The last token that has been used.
    tokens: u64,
}

/// Whether a request that comes after the first `ahead` jobs of a queue must wait for one of them.
fn is_held_back(queue: &VecDeque<WaitingJob>, ahead: usize, access: &BlockAccess) -> bool {
    ahead > MAX_OVERTAKEN
        || queue
            .range(..ahead)
            .any(|waiting| waiting.access.conflicts_with(access))
}

impl IoWaitQueue {
    /// Gives the job back if it can run now, and otherwise keeps it. `read_ahead` is
    /// [`StoreRead::read_ahead`], or a test's fake.
    pub(crate) fn admit(
        &mut self,
        job: Job,
        read_ahead: impl FnOnce(StoreRead, u64) -> bool,
    ) -> Option<Job> {
        let Some(read) = store_read_of(&job.request.body) else {
            return Some(job);
        };
        let key = (LinkId(job.caller.link), read.extent());
        let access = BlockAccess::of(&job.request.body, read);
        let ahead = if self.queues.is_empty() {
            None
        } else {
            self.queues.get(&key)
        };

        let mut token = None;
        if !ahead.is_some_and(|ahead| is_held_back(ahead, ahead.len(), &access)) {
            self.tokens += 1;
            if read_ahead(read, self.tokens) {
                return Some(job);
            }
            token = Some(self.tokens);
            self.fetching.insert(self.tokens, key);
        }

        self.queues
            .entry(key)
            .or_default()
            .push_back(WaitingJob { job, access, token });
        None
    }

    /// Returns, in order, the jobs that can run now that the read-ahead `token` has ended. Jobs
    /// that were held back start their own read-aheads.
    pub(crate) fn release(
        &mut self,
        token: u64,
        mut read_ahead: impl FnMut(StoreRead, u64) -> bool,
    ) -> Vec<Job> {
        let Some(key) = self.fetching.remove(&token) else {
            return Vec::new();
        };
        let Entry::Occupied(mut entry) = self.queues.entry(key) else {
            return Vec::new();
        };

        let mut free = Vec::new();
        let mut at = 0;
        let queue = entry.get_mut();
        while at < queue.len() && at <= MAX_OVERTAKEN {
            let mut is_free = queue[at].token == Some(token);
            if queue[at].token.is_none() && !is_held_back(queue, at, &queue[at].access) {
                self.tokens += 1;
                is_free = store_read_of(&queue[at].job.request.body)
                    .is_none_or(|read| read_ahead(read, self.tokens));
                if !is_free {
                    queue[at].token = Some(self.tokens);
                    self.fetching.insert(self.tokens, key);
                }
            }

            if is_free {
                free.extend(queue.remove(at).map(|waiting| waiting.job));
            } else {
                at += 1;
            }
        }

        debug_assert!(
            queue.front().is_none_or(|first| first.token.is_some()),
            "the first job of a queue waits only for the disk"
        );

        if queue.is_empty() {
            entry.remove();
        }
        free
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{Epoch, GroupId, PublicKey, VolumeId};
    use stonework_protocol::member::Caller;
    use stonework_protocol::wire::{Request, RequestId};
    use stonework_protocol::{RunVersion, Secret, Version};

    use super::*;

    /// A read of `blocks`, or else a Vouch for them.
    fn job(task: u64, link: u64, blocks: Range<u16>, is_read: bool) -> Job {
        let first = ExtentId {
            volume: VolumeId(1),
            index: 0,
        }
        .block(blocks.start);
        let Version {
            rank,
            digest,
            secret_hash,
        } = Version::UNWRITTEN;
        let version = RunVersion {
            first,
            rank,
            secret_hash,
            digests: blocks.map(|_| digest).collect(),
        };
        let body = match is_read {
            true => RequestBody::Read {
                run: version.run(),
                with_pieces: true,
            },
            false => RequestBody::Vouch {
                version,
                secret: Secret([0; 16]),
            },
        };
        let request = Request {
            id: RequestId { task, step: 0 },
            group: GroupId(1),
            epoch: Epoch(1),
            grant: None,
            body,
        };
        Job {
            caller: Caller {
                key: PublicKey([0; 32]),
                link,
            },
            request,
            checked: None,
            cost_bytes: 0,
        }
    }

    fn tasks(jobs: Vec<Job>) -> Vec<u64> {
        jobs.iter().map(|job| job.request.id.task).collect()
    }

    #[test]
    fn a_request_waits_only_behind_those_of_its_own_link_that_it_conflicts_with() {
        let mut io_wait = IoWaitQueue::default();
        let hit = |_: StoreRead, _| true;
        let miss = |_: StoreRead, _| false;
        let unasked = |_: StoreRead, _| unreachable!();
        assert!(io_wait.admit(job(1, 7, 0..4, true), miss).is_none());
        assert!(io_wait.admit(job(2, 7, 0..4, true), hit).is_some());
        assert!(io_wait.admit(job(3, 7, 4..8, false), hit).is_some());
        assert!(io_wait.admit(job(4, 8, 0..4, false), hit).is_some());
        assert!(io_wait.admit(job(5, 7, 3..5, false), unasked).is_none());
        assert!(io_wait.admit(job(6, 7, 4..5, true), unasked).is_none());

        assert_eq!(tasks(io_wait.release(1, miss)), [1]);
        assert_eq!(tasks(io_wait.release(io_wait.tokens, hit)), [5, 6]);
        assert!(io_wait.queues.is_empty() && io_wait.fetching.is_empty());
    }

    #[test]
    fn a_long_queue_keeps_conflicts_in_order_however_its_fetches_end() {
        let mut io_wait = IoWaitQueue::default();
        let mut served = Vec::new();
        let first = |task: u64| (task * 7 % 20) as u16;
        let is_read = |task: u64| !task.is_multiple_of(3);
        for task in 0..500 {
            assert!(
                io_wait
                    .admit(
                        job(task, 7, first(task)..first(task) + 3, is_read(task)),
                        |_, _| false
                    )
                    .is_none()
            );
        }
        while let Some(&token) = io_wait.fetching.keys().next() {
            served.extend(tasks(io_wait.release(token, |_, token| token % 2 == 0)));
        }
        assert!(served.len() == 500 && io_wait.queues.is_empty());
        for (at, &task) in served.iter().enumerate() {
            let conflicts = |&&other: &&u64| {
                first(task).abs_diff(first(other)) < 3 && !(is_read(task) && is_read(other))
            };
            assert!(
                served[..at]
                    .iter()
                    .filter(conflicts)
                    .all(|&earlier| earlier < task),
                "{task} was overtaken"
            );
        }
    }
}
