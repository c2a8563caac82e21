//! Writes that wait while the store is congested.
//!
//! **Problem.** A store that takes writes faster than it can write them back runs out of journal or
//! of disk. Refusing the writes would give a guest an error for overwriting its own data. Ceasing
//! to read the socket would hold up the reads and commits on the same link.
//!
//! **Rule.** Each Prepare waits here, unanswered, and other requests pass it.
//!
//! - Callers are served in rotation, one write each, and each caller's writes in their order of
//!   arrival.
//! - A caller may occupy as much of the budget as is still free, so there is always room for
//!   another caller. A request beyond that is dropped, like one that the network loses, and its
//!   sender retransmits it after a timeout.
//! - A retransmission of a request that is waiting is dropped, since the original will be answered.
//! - The other members may complete a write without this one. Its Commit then waits behind the
//!   Prepare, or the member would rebuild from its peers a fragment that is already here. So do
//!   that link's reads of the same blocks, or the client would take this server for one that has
//!   forgotten a write.
//!
//! **Invariant.** To a caller, all of this looks like a network that delays or loses requests.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use stonework_map::{BlockId, Epoch, PublicKey};
use stonework_protocol::Run;
use stonework_protocol::wire::{RequestBody, RequestId};

use crate::job::Job;

/// A Prepare and its Commit have the same link, request id and epoch.
type WriteId = (u64, RequestId, Epoch);

/// The most requests that may wait behind one Prepare.
const MAX_FOLLOWERS: usize = 16;

fn write_id(job: &Job) -> WriteId {
    (job.caller.link, job.request.id, job.request.epoch)
}

/// The memory that a waiting job takes. A receive worker's proof holds a second copy of the pieces.
fn memory_bytes(job: &Job) -> usize {
    if job.checked.is_some() {
        2 * job.cost_bytes
    } else {
        job.cost_bytes
    }
}

/// One caller's waiting writes.
#[derive(Default)]
struct CallerQueue {
    order: VecDeque<WriteId>,
    bytes: usize,
}

/// The waiting writes of all callers. Callers choose the keys of these tables, so the tables use
/// keyed hashes, against which nobody can craft collisions.
pub(crate) struct WaitingWrites {
    /// What is left of the budget.
    free_bytes: usize,
    /// Each Prepare, followed by the requests that wait behind it.
    writes: HashMap<WriteId, Vec<Job>>,
    queues: HashMap<PublicKey, CallerQueue>,
    /// The callers that have a queue, the next to be served first.
    rotation: VecDeque<PublicKey>,
    /// The waiting writes whose Commit has come, by link and first block, each with its number of
    /// blocks.
    committed: BTreeMap<(u64, BlockId), (usize, WriteId)>,
}

impl WaitingWrites {
    pub(crate) fn new(budget_bytes: usize) -> Self {
        Self {
            free_bytes: budget_bytes,
            writes: HashMap::new(),
            queues: HashMap::new(),
            rotation: VecDeque::new(),
            committed: BTreeMap::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// Gives the job back if it may be served now. Otherwise the job waits, or has been dropped.
    pub(crate) fn admit(&mut self, job: Job, is_congested: bool) -> Option<Job> {
        if self.is_empty() && !is_congested {
            return Some(job);
        }

        let id = write_id(&job);
        match &job.request.body {
            RequestBody::Prepare { .. } => self.add_prepare(job),
            RequestBody::Commit { version, .. } if self.writes.contains_key(&id) => {
                let first = version.first;
                let blocks = version.digests.len();
                let is_waiting = self.add_follower(id, job);
                if is_waiting {
                    self.committed.insert((id.0, first), (blocks, id));
                }
            }
            RequestBody::Read { run, .. } | RequestBody::SparedRead { run, .. } => {
                match self.committed_write_over(job.caller.link, *run) {
                    Some(write) => drop(self.add_follower(write, job)),
                    None => return Some(job),
                }
            }
            _ => return Some(job),
        }
        None
    }

    /// Removes and returns the next write in the rotation, with the requests behind it. Links that
    /// are at their limit are passed over.
    pub(crate) fn release(&mut self, is_at_limit: impl Fn(u64) -> bool) -> Option<Vec<Job>> {
        let next = self
            .rotation
            .iter()
            .position(|key| !is_at_limit(self.queues[key].order[0].0))?;
        self.rotation.rotate_left(next);
        let key = self.rotation.pop_front()?;

        let queue = self
            .queues
            .get_mut(&key)
            .expect("a caller in the rotation has a queue");
        let id = queue.order.pop_front().expect("an empty queue is removed");
        let jobs = self
            .writes
            .remove(&id)
            .expect("a queued write is in the table");
        let bytes: usize = jobs.iter().map(memory_bytes).sum();
        queue.bytes -= bytes;
        self.free_bytes += bytes;

        if queue.order.is_empty() {
            self.queues.remove(&key);
        } else {
            self.rotation.push_back(key);
        }
        debug_assert_eq!(
            self.rotation.len(),
            self.queues.len(),
            "each caller with a queue gets its turn"
        );

        for job in &jobs {
            if let RequestBody::Commit { version, .. } = &job.request.body
                && self
                    .committed
                    .get(&(id.0, version.first))
                    .is_some_and(|(_, write)| *write == id)
            {
                self.committed.remove(&(id.0, version.first));
            }
        }
        Some(jobs)
    }

    fn add_prepare(&mut self, mut job: Job) {
        let id = write_id(&job);
        let key = job.caller.key;
        if self.writes.contains_key(&id) {
            return;
        }
        let has_room = self.reserve(&job);
        if !has_room {
            return;
        }

        // Small pieces are a slice of the link's receive buffer, and would keep all of it alive.
        if let (RequestBody::Prepare { pieces, .. }, None) = (&mut job.request.body, &job.checked) {
            *pieces = Bytes::copy_from_slice(pieces);
        }

        let queue = self
            .queues
            .get_mut(&key)
            .expect("a reservation makes the queue");
        if queue.order.is_empty() {
            self.rotation.push_back(key);
        }
        queue.order.push_back(id);
        self.writes.insert(id, vec![job]);
    }

    /// Makes a job wait behind a write. Returns false if the job was dropped instead.
    fn add_follower(&mut self, write: WriteId, job: Job) -> bool {
        let followers = &self.writes[&write][1..];
        let is_retransmitted = followers
            .iter()
            .any(|follower| write_id(follower) == write_id(&job));
        if is_retransmitted || followers.len() >= MAX_FOLLOWERS {
            return false;
        }
        let has_room = self.reserve(&job);
        if !has_room {
            return false;
        }

        self.writes
            .get_mut(&write)
            .expect("the write was just found")
            .push(job);
        true
    }

    /// Takes the job's memory from the budget. Returns false, and takes nothing, if the job's
    /// caller would then occupy more than was free.
    fn reserve(&mut self, job: &Job) -> bool {
        let key = job.caller.key;
        let bytes = memory_bytes(job);
        if self.queues.get(&key).map_or(0, |queue| queue.bytes) + bytes > self.free_bytes {
            return false;
        }

        self.free_bytes -= bytes;
        self.queues.entry(key).or_default().bytes += bytes;
        true
    }

    /// A waiting write of this link that the other members have committed, and that overlaps the
    /// run.
    fn committed_write_over(&self, link: u64, run: Run) -> Option<WriteId> {
        let extent = run.extent();
        let first = run.first.index;
        let end = BlockId {
            extent,
            index: first.saturating_add(run.count),
        };

        let mut starting_before_end = self.committed.range((link, extent.block(0))..(link, end));
        starting_before_end
            .rfind(|((_, start), (blocks, _))| {
                usize::from(start.index) + blocks > usize::from(first)
            })
            .map(|(_, (_, write))| *write)
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{ExtentId, GroupId, VolumeId};
    use stonework_protocol::member::Caller;
    use stonework_protocol::wire::Request;
    use stonework_protocol::{RunVersion, Secret, Version};

    use super::*;

    const COST_BYTES: usize = 1000;

    /// Two blocks, starting at `first`.
    fn version(first: u16) -> RunVersion {
        let Version {
            rank,
            digest,
            secret_hash,
        } = Version::UNWRITTEN;
        let first = ExtentId {
            volume: VolumeId(1),
            index: 0,
        }
        .block(first);
        RunVersion {
            first,
            rank,
            secret_hash,
            digests: (0..2).map(|_| digest).collect(),
        }
    }

    fn job(caller: u8, task: u64, body: RequestBody) -> Job {
        let request = Request {
            id: RequestId { task, step: 0 },
            group: GroupId(1),
            epoch: Epoch(1),
            grant: None,
            body,
        };
        let caller = Caller {
            key: PublicKey([caller; 32]),
            link: caller.into(),
        };
        Job {
            caller,
            request,
            checked: None,
            cost_bytes: COST_BYTES,
        }
    }

    fn prepare(caller: u8, task: u64, first: u16) -> Job {
        job(
            caller,
            task,
            RequestBody::Prepare {
                version: version(first),
                pieces: Bytes::new(),
                endorsements: Vec::new(),
            },
        )
    }

    fn commit(caller: u8, task: u64, first: u16) -> Job {
        job(
            caller,
            task,
            RequestBody::Commit {
                version: version(first),
                secret: Secret([0; 16]),
                tags: Default::default(),
            },
        )
    }

    fn read(caller: u8, task: u64, first: u16) -> Job {
        job(
            caller,
            task,
            RequestBody::Read {
                run: version(first).run(),
                with_pieces: true,
            },
        )
    }

    fn drain(waiting: &mut WaitingWrites) -> Vec<u64> {
        std::iter::from_fn(|| waiting.release(|_| false))
            .flatten()
            .map(|job| job.request.id.task)
            .collect()
    }

    #[test]
    fn only_a_waiting_writes_own_commit_and_later_reads_of_its_blocks_wait_behind_it() {
        let mut waiting = WaitingWrites::new(100 * COST_BYTES);
        assert!(waiting.admit(prepare(1, 1, 0), false).is_some());
        assert!(waiting.admit(prepare(1, 2, 4), true).is_none());
        assert!(waiting.admit(commit(1, 1, 0), true).is_some());
        assert!(waiting.admit(read(1, 3, 4), true).is_some());

        assert!(waiting.admit(commit(1, 2, 4), true).is_none());
        assert!(waiting.admit(read(1, 4, 5), true).is_none());
        for unaffected in [read(1, 5, 2), read(1, 6, 6), read(2, 7, 4)] {
            assert!(waiting.admit(unaffected, true).is_some());
        }

        for retransmitted in [prepare(1, 2, 4), commit(1, 2, 4), read(1, 4, 5)] {
            assert!(waiting.admit(retransmitted, true).is_none());
        }
        assert_eq!(drain(&mut waiting), [2, 2, 4]);
        assert!(
            waiting.committed.is_empty() && waiting.queues.is_empty() && waiting.writes.is_empty()
        );
    }

    #[test]
    fn a_flood_takes_half_of_the_budget_and_no_more_turns_than_another_caller() {
        let mut waiting = WaitingWrites::new(8 * COST_BYTES);
        for (caller, task) in (10..1000)
            .map(|task| (1, task))
            .chain([(2, 1), (2, 2), (3, 3)])
        {
            assert!(waiting.admit(prepare(caller, task, 0), true).is_none());
        }

        assert!(waiting.release(|_| true).is_none());
        assert_eq!(drain(&mut waiting), [10, 1, 3, 11, 2, 12, 13]);
        assert_eq!(waiting.free_bytes, 8 * COST_BYTES);
    }
}
