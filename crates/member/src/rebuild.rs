//! Making the parts that a member lacks from those of its peers.
//!
//! It does not matter why a part is lacking: rot, an old or empty disk, a missed Put and a new seat are
//! all alike. Reconciliation finds the parts, and never waits for this work, which may be throttled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Unbounded};
use std::rc::Rc;

use futures::future::join_all;
use stonework_map::{BLOCK_BYTES, Line, Parts, SegmentId};
use stonework_mutant::mutant;
use stonework_seal::PartImage;
use stonework_task::Signal;
use stonework_wire::Priority;

use crate::pace::Backoff;
use crate::pieces::Pieces;
use crate::place::{Place, Seated};

/// One share's segments that are rebuilt side by side. It is below the server's limit, so that a share
/// whose peers are silent does not hold up the others.
const WINDOW: usize = 4;

/// A column that is wanted.
#[derive(Clone, Copy)]
pub struct Lack {
    /// The segment, with only the lacking parts live.
    pub line: Line,
    pub column: u8,
}

pub struct Rebuilder {
    place: Rc<Place>,
    pieces: Rc<Pieces>,
    lacks: RefCell<BTreeMap<SegmentId, Lack>>,
    lacking_parts: Cell<u64>,
    added: Signal,
}

impl Rebuilder {
    pub fn new(place: &Rc<Place>, pieces: &Rc<Pieces>) -> Self {
        Self {
            place: place.clone(),
            pieces: pieces.clone(),
            lacks: RefCell::default(),
            lacking_parts: Cell::default(),
            added: Signal::default(),
        }
    }

    /// Says what is lacking of a segment, in place of what was said before.
    pub fn set(&self, segment: SegmentId, lack: Option<Lack>) {
        let parts = |lack: Option<Lack>| lack.map_or(0, |lack| lack.line.live.len() as u64);
        let mut lacks = self.lacks.borrow_mut();
        let before = match lack.filter(|lack| !lack.line.live.is_empty()) {
            Some(lack) => {
                self.added.notify();
                lacks.insert(segment, lack)
            }
            None => lacks.remove(&segment),
        };
        (self.lacking_parts).update(|sum| sum + parts(lack) - parts(before));
        if parts(lack) != parts(before) {
            self.place.note_change();
        }
    }

    pub fn clear(&self) {
        self.lacks.take();
        self.lacking_parts.set(0);
        self.place.note_change();
    }

    pub fn lacking_parts(&self) -> u64 {
        self.lacking_parts.get()
    }

    /// Goes round the lacking segments for ever, so that one which cannot be had does not stop the rest.
    pub async fn run(&self) {
        let (mut after, mut backoff) = (Unbounded, Backoff::default());
        loop {
            self.added.until(|| self.lacking_parts() > 0).await;
            let window = self.window(after);
            after = window.last().map_or(Unbounded, |&last| Excluded(last));

            let outcomes = join_all(window.iter().map(|&segment| self.rebuild(segment))).await;
            if outcomes.iter().any(Option::is_some) {
                backoff = Backoff::default();
            } else if !window.is_empty() {
                self.place.host.context.sleep(backoff.next_wait()).await;
            }
        }
    }

    /// The next few lacking segments. A full disk has room only for damaged parts, which must not wait for
    /// an attempt at each of the others.
    fn window(&self, after: Bound<SegmentId>) -> Vec<SegmentId> {
        let (host, lacks) = (&self.place.host, self.lacks.borrow());
        let damaged = |after| {
            let is_lacking = |segment: &SegmentId| lacks.contains_key(segment);
            host.damaged.segments(after, is_lacking, WINDOW)
        };
        if host
            .storage
            .is_overflowing(Parts::MAX as u64 + host.damaged.count())
            && !damaged(Unbounded).is_empty()
        {
            return damaged(after);
        }
        let next = lacks.range((after, Unbounded)).take(WINDOW);
        next.map(|(&segment, _)| segment).collect()
    }

    /// `None` means that the segment lacks as much as before.
    async fn rebuild(&self, segment: SegmentId) -> Option<()> {
        let host = &self.place.host;
        let _permit = host.rebuilds.acquire().await;
        let Some(Lack { line, .. }) = self.lack(segment) else {
            return Some(());
        };
        if !self.has_room_for(segment, line.live.len()) {
            return None;
        }
        let rows = line.live.iter().map(|part| line.shape.rows_in(part));
        let bytes = rows.sum::<usize>() * BLOCK_BYTES;
        host.throttle.admit(bytes as u64).await;

        // Parts may die at every wait.
        let Some(Lack { line, column }) = self.lack(segment) else {
            return Some(());
        };
        let (peers, _) = self.place.peers()?;
        let rebuilds = line.live.iter().map(async |part| {
            let image = peers.rebuild(&line, part, column).await.ok()?;
            Some((part, image))
        });
        let images = join_all(rebuilds).await.into_iter().flatten().collect();
        self.store(segment, column, images).await
    }

    async fn store(
        &self,
        segment: SegmentId,
        column: u8,
        mut images: Vec<(u8, PartImage)>,
    ) -> Option<()> {
        let host = &self.place.host;
        let Some(lack) = self.lack(segment).filter(|lack| lack.column == column) else {
            return Some(());
        };
        images.retain(|&(part, _)| lack.line.live.contains(part));
        if images.is_empty() || !self.has_room_for(segment, images.len()) {
            return None;
        }
        let parts: Parts = images.iter().map(|&(part, _)| part).collect();
        let bytes: usize = images.iter().map(|(_, image)| image.leaves.len()).sum();

        // When the claim ends, reconciliation looks at the segment again.
        let _claim = self.pieces.claim(segment)?;
        let descriptor = lack.line.descriptor;
        let written =
            (self.place).write_parts(segment, (descriptor, column), images, Priority::Background);
        written.await.ok()?;

        (host.damaged).retain(segment, host.damaged.of(segment).without(parts));
        let whole_lack = self.lacks.borrow().get(&segment).copied();
        if let Some(mut lack) = whole_lack {
            lack.line.live = lack.line.live.without(parts);
            self.set(segment, Some(lack));
        }
        let mut counters = host.counters.borrow_mut();
        counters.rebuilt_parts += parts.len() as u64;
        counters.rebuilt_bytes += bytes as u64;
        Some(())
    }

    /// A correct holder leaves room for all that it has committed. A liar can fill the quota with other
    /// segments first, and its rebuild must not then take what is promised to other volumes.
    fn has_room_for(&self, segment: SegmentId, parts: usize) -> bool {
        let (host, parts) = (&self.place.host, parts as u64);
        if host.damaged.of(segment).is_empty()
            && host.storage.is_overflowing(parts + host.damaged.count())
        {
            return false;
        }
        let Some(Seated { volume, .. }) = self.place.seated() else {
            return false;
        };
        let quota = volume
            .share(self.place.group)
            .map_or(0, |it| it.quota_parts);
        let committed = volume
            .views()
            .map(|view| view.catalog(self.place.group).parts);
        self.place.stored_parts() + parts <= quota.max(committed.sum())
            || mutant!(rebuilds_past_quota)
    }

    /// What to rebuild next of a segment: its damaged parts, or else all that it lacks.
    fn lack(&self, segment: SegmentId) -> Option<Lack> {
        let mut lack = *self.lacks.borrow().get(&segment)?;
        let damaged = Parts(self.place.host.damaged.of(segment).0 & lack.line.live.0);
        if !damaged.is_empty() {
            lack.line.live = damaged;
        }
        Some(lack)
    }
}
