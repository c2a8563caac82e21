//! Which group takes a new segment, and what the volume has left of its quotas.
//!
//! A member refuses a Put that would pass the quota, so the holder must never count less than the
//! members do. A segment counts from its start until the record has settled it, even if its Put was
//! given up, since members may have it by then. From there on it counts through the catalogs.
//!
//! A commit may return parts of the quotas. Those count as taken from before it is sent until it has landed, so
//! whatever is stored above it fits the lower quotas.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stonework_map::{GroupId, Mark, SegmentId, Share, Volume};
use stonework_mutant::mutant;
use stonework_task::Session;

pub(crate) struct Space {
    session: Session,
    pub account: Arc<Account>,
}

/// What all the threads share that store one generation's segments.
#[derive(Default)]
pub(crate) struct Account {
    counts: Mutex<Counts>,
    /// Whether a member has lately refused a Put for its quota.
    pub is_refused: AtomicBool,
}

impl Account {
    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
struct Counts {
    /// The revision of the record from which `room` follows.
    revision: u64,
    /// Each group's quota, less what it holds. It may be negative.
    room: Vec<(GroupId, i128)>,
    /// The parts of each segment that is not settled.
    unsettled: BTreeMap<SegmentId, u64>,
    /// The next counter of each mark that is not settled.
    counters: BTreeMap<Mark, u32>,
    /// The parts of the claims that no group has room for yet.
    waiting_parts: u64,
    /// The parts of each quota that the commit after this one returns.
    returned: (u64, Vec<(GroupId, u64)>),
}

impl Space {
    pub fn new(session: &Session, account: Arc<Account>) -> Self {
        Self {
            session: session.clone(),
            account,
        }
    }

    /// Takes the mark's next counter, and counts the parts.
    pub fn claim(self: &Rc<Self>, mark: Mark, parts: u64) -> Claim {
        let counter = {
            let mut counts = self.counts();
            counts.waiting_parts += parts;
            let next = counts.counters.entry(mark).or_default();
            std::mem::replace(next, *next + 1)
        };
        let mut claim = Claim {
            space: self.clone(),
            mark,
            counter,
            parts,
            segment: None,
        };
        claim.try_to_place();
        claim
    }

    pub fn adopt(&self, segment: SegmentId, parts: u64) {
        if !self.session.volume().is_settled(segment.mark) {
            self.counts().add(segment, parts);
        }
    }

    /// Counts the segment in the next group that may have room instead, and gives its id there.
    pub fn move_on(&self, segment: SegmentId) -> SegmentId {
        let mut counts = self.counts();
        let parts = counts.unsettled.get(&segment).copied().unwrap_or(0);
        let position = counts.room.iter().position(|&(id, _)| id == segment.group);
        let (earlier, later) = counts.room.split_at(position.map_or(0, |at| at + 1));
        let next = (later.iter().chain(earlier)).find(|&&(_, room)| room >= parts.into());
        let group = next.map_or(segment.group, |&(group, _)| group);
        let moved = SegmentId { group, ..segment };

        counts.add(segment, 0);
        counts.add(moved, parts);
        moved
    }

    /// Sets up to so many free parts aside for the next commit to return, in proportion to each group's room.
    pub fn set_aside(&self, parts: u64) {
        let parts = parts.min(self.free_parts());
        let (mut counts, volume) = (self.counts(), self.session.volume());
        assert!(
            counts.returned.1.is_empty(),
            "one commit is in flight at a time"
        );
        let (mut left, mut all): (i128, i128) =
            (parts.into(), counts.room.iter().map(|it| it.1.max(0)).sum());
        let mut returned = Vec::new();
        for &(group, room) in counts.room.iter().filter(|it| it.1 > 0) {
            let own = left * room / all;
            returned.push((group, own as u64));
            (left, all) = (left - own, all - room);
        }
        counts.returned = (volume.view.commit, returned);
        counts.recount(&volume);
    }

    pub fn returned(&self) -> Vec<(GroupId, u64)> {
        self.counts().returned.1.clone()
    }

    pub fn returned_parts(&self) -> u64 {
        self.counts().returned.1.iter().map(|it| it.1).sum()
    }

    pub fn free_parts(&self) -> u64 {
        let counts = self.counts();
        let room: i128 = counts.room.iter().map(|&(_, room)| room.max(0)).sum();
        (room - i128::from(counts.waiting_parts)).clamp(0, u64::MAX.into()) as u64
    }

    pub fn lacking_parts(&self) -> u64 {
        let counts = self.counts();
        let most_room = counts.room.iter().map(|&(_, room)| room).max();
        match counts.waiting_parts {
            0 => 0,
            waiting => {
                let lacking = (i128::from(waiting) - most_room.unwrap_or(0)).max(0);
                lacking as u64 * counts.room.len() as u64
            }
        }
    }

    /// The counts under the session's record, or under a newer one that another thread has.
    fn counts(&self) -> MutexGuard<'_, Counts> {
        let (mut counts, credentials) = (self.account.counts(), self.session.credentials());
        if counts.revision < credentials.volume.revision {
            counts.recount(&credentials.volume);
        }
        counts
    }
}

impl Counts {
    fn recount(&mut self, volume: &Volume) {
        self.revision = volume.revision;
        (self.unsettled).retain(|segment, _| !volume.is_settled(segment.mark));
        self.counters.retain(|&mark, _| !volume.is_settled(mark));

        if self.returned.0 != volume.view.commit {
            self.returned.1.clear();
        }

        let room = |share: &Share| {
            let returned = self
                .returned
                .1
                .iter()
                .filter(|it| it.0 == share.group && !mutant!(uses_returned_parts));
            let unsettled = self.unsettled.iter();
            let unsettled = unsettled.filter(|(segment, _)| segment.group == share.group);
            let held = unsettled
                .map(|(_, &parts)| parts)
                .chain(returned.map(|it| it.1))
                .chain([volume.held_parts(share)]);
            let held: i128 = held.map(i128::from).sum();
            (share.group, i128::from(share.quota_parts) - held)
        };
        self.room = volume.shares.iter().map(room).collect();
    }

    fn add(&mut self, segment: SegmentId, parts: u64) {
        let earlier = self.unsettled.insert(segment, parts).unwrap_or(0);
        if let Some((_, room)) = self.room.iter_mut().find(|(id, _)| *id == segment.group) {
            *room -= i128::from(parts) - i128::from(earlier);
        }
    }
}

/// A segment that is counted, and may still wait for room.
pub(crate) struct Claim {
    space: Rc<Space>,
    mark: Mark,
    counter: u32,
    parts: u64,
    segment: Option<SegmentId>,
}

impl Claim {
    /// The segment's id, once any group has room for it.
    pub async fn place(mut self) -> SegmentId {
        loop {
            if let Some(segment) = self.segment {
                return segment;
            }
            if !self.try_to_place() {
                self.space.session.changed().next().await;
            }
        }
    }

    fn try_to_place(&mut self) -> bool {
        let mut counts = self.space.counts();
        let roomiest = counts.room.iter().copied().max_by_key(|&(_, room)| room);
        let Some((group, _)) = roomiest.filter(|&(_, room)| room >= self.parts.into()) else {
            return false;
        };

        let segment = SegmentId {
            volume: self.space.session.credentials().volume.id,
            group,
            mark: self.mark,
            counter: self.counter,
        };
        counts.waiting_parts -= self.parts;
        counts.add(segment, self.parts);
        self.segment = Some(segment);
        true
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.segment.is_none() {
            self.space.account.counts().waiting_parts -= self.parts;
        }
    }
}
