//! The requests that wait for the disk to have room for them, and whose turn is next.
//!
//! **Problem.** One busy or hostile host could fill the queues of the disk and the workers, and every
//! other tenant would wait behind it. So could packs, cleaning and rebuilds. And a journal that is given
//! batches faster than it can take them grows without bound.
//!
//! **Rule.** Guests' reads of parts, their writes of parts, and background work each have a *window* of
//! bytes in progress. A key may take only as much of a window as it leaves free, so a quiet host seldom
//! waits here at all. Requests that add many rows wait while the store is congested. Whatever waits is
//! served by keys in turn, and each key's volumes take turns too.
//!
//! **Invariant.** What is in progress waits for no peer without a time limit, since that peer's own
//! requests might be waiting here.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashMap;
use stonework_map::{PublicKey, VolumeId};
use stonework_member::ReplyTo;
use stonework_wire::{Ask, Body, Priority, Request};

use crate::config::Limits;

/// Half of this, which a lone key gets, is enough to keep the workers and the disk busy.
const WINDOW_BYTES: usize = 16 << 20;

/// A request that has been charged for.
pub(crate) struct Job {
    pub reply_to: ReplyTo,
    pub caller: PublicKey,
    pub request: Request,
    pub cost_bytes: usize,
}

/// What a request may have to wait for, in the order in which a turn releases them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Rows,
    Reads,
    Writes,
    Background,
}

impl Class {
    const ALL: [Self; 4] = [Self::Rows, Self::Reads, Self::Writes, Self::Background];

    fn of(request: &Request) -> Option<Self> {
        let of_a_guest = match &request.body {
            Body::Append { .. }
            | Body::Amend { .. }
            | Body::Shared {
                ask: Ask::Store { .. },
                ..
            } => {
                return Some(Self::Rows);
            }
            Body::Get { .. } | Body::GetPart { .. } => Self::Reads,
            Body::Put { .. } => Self::Writes,
            _ => return None,
        };
        Some(match request.priority {
            Priority::Guest => of_a_guest,
            Priority::Background => Self::Background,
        })
    }
}

/// A request's part of a window, which goes back to [`Backlog::finish`] when it is answered.
pub(crate) struct Pass {
    class: Class,
    caller: PublicKey,
    bytes: usize,
}

pub(crate) enum Verdict {
    Serve(Job, Option<Pass>),
    Waits,
    Refuse(Job),
}

/// One key's waiting requests of one class.
#[derive(Default)]
struct Queue {
    /// None of these is empty.
    volumes: BTreeMap<VolumeId, VecDeque<Job>>,
    last_served: VolumeId,
    bytes: usize,
}

impl Queue {
    fn pop(&mut self) -> Option<Job> {
        self.last_served = in_turn(&self.volumes, self.last_served).next()?;
        let jobs = self.volumes.get_mut(&self.last_served)?;
        let job = jobs.pop_front()?;
        if jobs.is_empty() {
            self.volumes.remove(&self.last_served);
        }
        self.bytes -= job.cost_bytes;
        Some(job)
    }
}

/// The requests of one class.
struct Lane {
    /// None of these is empty.
    waiting: BTreeMap<PublicKey, Queue>,
    last_served: PublicKey,
    /// What each key has of the window, and the sum of that.
    taken: FxHashMap<PublicKey, usize>,
    taken_bytes: usize,
}

impl Lane {
    fn new() -> Self {
        Self {
            waiting: BTreeMap::new(),
            last_served: PublicKey([0; 32]),
            taken: FxHashMap::default(),
            taken_bytes: 0,
        }
    }

    fn has_room_for(&self, key: &PublicKey) -> bool {
        self.taken_bytes + self.taken.get(key).unwrap_or(&0) < WINDOW_BYTES
    }

    fn next_key(&self) -> Option<PublicKey> {
        if self.taken_bytes >= WINDOW_BYTES {
            return None;
        }
        in_turn(&self.waiting, self.last_served).find(|key| self.has_room_for(key))
    }

    fn pop(&mut self, key: PublicKey) -> Option<Job> {
        self.last_served = key;
        let queue = self.waiting.get_mut(&key)?;
        let job = queue.pop();
        if queue.volumes.is_empty() {
            self.waiting.remove(&key);
        }
        job
    }
}

/// All the keys, from the one after `last` round to `last`.
fn in_turn<K: Ord + Copy, V>(map: &BTreeMap<K, V>, last: K) -> impl Iterator<Item = K> {
    let later = map.range((Excluded(last), Unbounded));
    later.chain(map.range(..=last)).map(|(&key, _)| key)
}

pub(crate) struct Backlog {
    /// By [`Class`].
    lanes: [Lane; 4],
    waiting_bytes: usize,
    limits: Limits,
}

impl Backlog {
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            lanes: Class::ALL.map(|_| Lane::new()),
            waiting_bytes: 0,
            limits,
        }
    }

    pub(crate) fn admit(&mut self, job: Job, is_congested: impl Fn() -> bool) -> Verdict {
        let Some(class) = Class::of(&job.request) else {
            return Verdict::Serve(job, None);
        };
        let lane = &mut self.lanes[class as usize];
        let own = lane.waiting.get(&job.caller);
        let may_begin = match class {
            Class::Reads | Class::Writes if !self.limits.ease_loud_volumes => {
                return Verdict::Serve(job, None);
            }
            Class::Reads | Class::Writes => {
                own.is_none() && lane.has_room_for(&job.caller) && lane.next_key().is_none()
            }
            Class::Rows => lane.waiting.is_empty() && !is_congested(),
            // It begins after the turn's other requests.
            Class::Background => false,
        };
        if may_begin {
            let pass = self.begin(class, &job);
            return Verdict::Serve(job, pass);
        }

        let is_over = |own: &Queue| {
            self.waiting_bytes + own.bytes + job.cost_bytes > self.limits.waiting_write_bytes
        };
        if own.is_some_and(is_over) {
            return Verdict::Refuse(job);
        }
        let queue = lane.waiting.entry(job.caller).or_default();
        self.waiting_bytes += job.cost_bytes;
        queue.bytes += job.cost_bytes;
        queue
            .volumes
            .entry(job.request.volume)
            .or_default()
            .push_back(job);
        Verdict::Waits
    }

    pub(crate) fn can_release(&self, is_congested: impl Fn() -> bool) -> bool {
        self.next(is_congested).is_some()
    }

    /// The next request whose wait is over.
    pub(crate) fn release(
        &mut self,
        is_congested: impl Fn() -> bool,
    ) -> Option<(Job, Option<Pass>)> {
        let (class, key) = self.next(is_congested)?;
        let job = self.lanes[class as usize]
            .pop(key)
            .expect("no queue is empty");
        self.waiting_bytes -= job.cost_bytes;
        let pass = self.begin(class, &job);
        Some((job, pass))
    }

    pub(crate) fn finish(
        &mut self,
        Pass {
            class,
            caller,
            bytes,
        }: Pass,
    ) {
        let lane = &mut self.lanes[class as usize];
        let taken = lane.taken.get_mut(&caller).expect("a pass is counted");
        *taken -= bytes;
        lane.taken_bytes -= bytes;
        if *taken == 0 {
            lane.taken.remove(&caller);
        }
    }

    fn next(&self, is_congested: impl Fn() -> bool) -> Option<(Class, PublicKey)> {
        let lanes = Class::ALL.into_iter().zip(&self.lanes);
        let mut ready = lanes.filter_map(|(class, lane)| Some((class, lane.next_key()?)));
        ready.find(|&(class, _)| class != Class::Rows || !is_congested())
    }

    fn begin(&mut self, class: Class, job: &Job) -> Option<Pass> {
        let (lane, caller, bytes) = (&mut self.lanes[class as usize], job.caller, job.cost_bytes);
        (class != Class::Rows).then(|| {
            *lane.taken.entry(caller).or_default() += bytes;
            lane.taken_bytes += bytes;
            Pass {
                class,
                caller,
                bytes,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{CatalogChange, SegmentId};

    use super::*;

    const COST_BYTES: usize = WINDOW_BYTES / 4;

    /// Its `reply_to` is the volume, whose tens are the caller.
    fn job(volume: u64, priority: Priority, body: Body) -> Job {
        let request = Request {
            id: 0,
            volume: VolumeId(volume),
            revision: 1,
            shown: None,
            priority,
            body,
            payload: Default::default(),
        };
        Job {
            reply_to: volume,
            caller: PublicKey([volume as u8 / 10; 32]),
            request,
            cost_bytes: COST_BYTES,
        }
    }

    fn read(volume: u64, priority: Priority) -> Job {
        let segment = SegmentId::default();
        job(volume, priority, Body::GetPart { segment, part: 0 })
    }

    fn rows(volume: u64) -> Job {
        let (group, after, mark, adds, drops, epoch, certificates) = Default::default();
        let change = Box::new(CatalogChange {
            group,
            after,
            mark,
            adds,
            drops,
        });
        job(
            volume,
            Priority::Guest,
            Body::Amend {
                change,
                epoch,
                certificates,
            },
        )
    }

    fn waits(backlog: &mut Backlog, job: Job, is_congested: bool) {
        assert!(matches!(
            backlog.admit(job, || is_congested),
            Verdict::Waits
        ));
    }

    fn begins(backlog: &mut Backlog, job: Job) -> Option<Pass> {
        match backlog.admit(job, || false) {
            Verdict::Serve(_, pass) => pass,
            _ => panic!("the request does not begin"),
        }
    }

    fn released(backlog: &mut Backlog, is_congested: bool) -> Vec<ReplyTo> {
        std::iter::from_fn(|| backlog.release(|| is_congested))
            .map(|(job, _)| job.reply_to)
            .collect()
    }

    #[test]
    fn background_work_goes_a_little_at_a_time_and_holds_up_nothing_else() {
        let backlog = &mut Backlog::new(Limits {
            waiting_write_bytes: 8 * COST_BYTES,
            ..Limits::default()
        });
        (1..5).for_each(|volume| waits(backlog, read(volume, Priority::Background), false));
        let one_too_many = backlog.admit(read(5, Priority::Background), || false);
        assert!(matches!(one_too_many, Verdict::Refuse(_)));
        begins(backlog, rows(1));
        begins(backlog, read(1, Priority::Guest));

        let (_, pass) = backlog.release(|| false).unwrap();
        assert_eq!(released(backlog, false), [2]);
        backlog.finish(pass.unwrap());
        assert_eq!(released(backlog, false), [3]);
    }

    #[test]
    fn rows_wait_while_the_store_is_congested_and_then_hosts_and_their_volumes_take_turns() {
        let backlog = &mut Backlog::new(Limits::default());
        waits(backlog, rows(11), true);
        for volume in [11, 11, 12, 13, 21, 21] {
            waits(backlog, rows(volume), false);
        }
        begins(backlog, job(11, Priority::Guest, Body::Show));
        assert_eq!(released(backlog, true), []);
        assert_eq!(released(backlog, false), [11, 21, 12, 21, 13, 11, 11]);
    }

    #[test]
    fn a_host_whose_requests_never_end_leaves_room_for_the_others() {
        let backlog = &mut Backlog::new(Limits::default());
        let passes = [(); 2].map(|()| begins(backlog, read(11, Priority::Guest)));
        for volume in [12, 12, 12, 13] {
            waits(backlog, read(volume, Priority::Guest), false);
        }
        for _ in 0..3 {
            let pass = begins(backlog, read(21, Priority::Guest));
            backlog.finish(pass.unwrap());
            assert_eq!(released(backlog, false), []);
        }

        passes
            .into_iter()
            .for_each(|pass| backlog.finish(pass.unwrap()));
        assert_eq!(released(backlog, false), [12, 13]);
    }

    #[test]
    fn no_guest_waits_for_a_window_if_loud_volumes_are_not_eased() {
        let backlog = &mut Backlog::new(Limits {
            ease_loud_volumes: false,
            ..Limits::default()
        });
        (0..10).for_each(|_| assert!(begins(backlog, read(11, Priority::Guest)).is_none()));
    }
}
