//! Making a share's pieces agree with the volume's record. It is all that a server does by itself.
//!
//! **Which catalog decides.** A part must stay while the last commit or any pin has it live. A segment
//! can be added only by the first commit whose mark is at or above its own, and from then on its parts
//! only die. So the oldest of the record's views whose mark is at or above the segment's has every part
//! live that any view has, and one look into its catalog decides, however many pins there are. A settled
//! segment that is above all views was passed over.
//!
//! **When.** After each record, only the segments are looked at that the record has settled, or whose
//! deciding line it has changed. A scan of everything follows a start, and recurs.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Bound::Unbounded;
use std::rc::Rc;
use std::time::Duration;

use stonework_catalog::{Diff, find, lines};
use stonework_map::{
    CatalogRoot, Generation, Line, Mark, Parts, Position, SegmentId, ShareStatus, Verified, View,
    Volume,
};
use stonework_mutant::mutant;
use stonework_storage::Key;
use stonework_task::{Signal, Time, Unavailable, first};

use crate::catalogs::Catalogs;
use crate::pace::{Backoff, Pace};
use crate::pieces::Pieces;
use crate::place::{Duty, Place, Seated};
use crate::rebuild::{Lack, Rebuilder};
use crate::rows;
use crate::vote::Voter;

/// A scan of everything begins between one and two of these after the last.
const SCAN_INTERVAL: Duration = Duration::from_secs(1800);

/// The pieces that are listed at a time.
const PAGE: usize = 64;

/// How long a Put waits for space to be freed.
const MAX_TIDY_WAIT: Duration = Duration::from_secs(1);

/// The record with which the pieces agree, and how far that has been made sure of.
struct Progress {
    record: Verified<Volume>,
    /// The member's position, unless it was the former member.
    position: Option<Position>,
    /// A scan of everything is under way, and goes on above this.
    scan: Option<SegmentId>,
    /// When the next scan begins. It is `None` until the first has ended.
    next_scan: Option<Time>,
}

pub struct Reconciler {
    place: Rc<Place>,
    pieces: Rc<Pieces>,
    catalogs: Rc<Catalogs>,
    voter: Rc<Voter>,
    rebuilder: Rebuilder,
    /// The newest revision that has freed all that it can.
    tidied_at: Cell<u64>,
    tidied: Signal,
    /// The last revision of which the member lacked nothing, and the position for which that held.
    whole_at: Cell<(u64, Position)>,
    must_sweep: Cell<bool>,
}

impl Reconciler {
    pub fn new(
        place: &Rc<Place>,
        pieces: &Rc<Pieces>,
        catalogs: &Rc<Catalogs>,
        voter: &Rc<Voter>,
    ) -> Self {
        for segment in place.host.damaged.load(place.volume, place.group) {
            pieces.mark_unreconciled(segment);
        }
        Self {
            place: place.clone(),
            pieces: pieces.clone(),
            catalogs: catalogs.clone(),
            voter: voter.clone(),
            rebuilder: Rebuilder::new(place, pieces),
            tidied_at: Cell::default(),
            tidied: Signal::default(),
            whole_at: Cell::default(),
            must_sweep: Cell::default(),
        }
    }

    /// Ends only when the share has been discarded.
    pub async fn run(&self) {
        first(self.reconcile(), self.rebuilder.run()).await;
    }

    /// Waits a while for the newest record to free all that it can, and says whether it has.
    pub async fn until_tidy(&self) -> bool {
        let host = &self.place.host;
        let is_tidy = || self.tidied_at.get() == host.records.revision(self.place.volume);
        let tidied = host
            .context
            .timeout(MAX_TIDY_WAIT, self.tidied.until(is_tidy));
        tidied.await.is_some()
    }

    pub fn handle_damaged_part(&self, segment: SegmentId, part: u8) {
        self.place.host.damaged.insert(segment, part);
        self.set_whole_at(Default::default());
        self.pieces.mark_unreconciled(segment);
    }

    /// Gives up a vote or a node. The next sweep fetches the node again, if any catalog needs it.
    pub fn handle_damaged_row(&self, key: Key) {
        self.place.host.storage.apply(vec![rows::remove(key)]);
        self.set_whole_at(Default::default());
        self.must_sweep.set(true);
        self.place.changed.notify();
    }

    /// What to tell the manager, if the server is a member or the former one.
    pub fn status(&self) -> Option<ShareStatus> {
        let seated = self.place.seated()?;
        let (whole_at, position) = self.whole_at.get();
        let is_for_this_seat = seated.present_position() == Some(position);
        Some(ShareStatus {
            group: self.place.group,
            epoch: seated.group.epoch,
            whole_at: if is_for_this_seat && !self.place.host.storage.is_in_doubt() {
                whole_at
            } else {
                0
            },
            lacking_parts: self.rebuilder.lacking_parts(),
            stored_parts: self.place.stored_parts(),
        })
    }

    fn set_whole_at(&self, whole_at: (u64, Position)) {
        self.whole_at.set(whole_at);
        self.place.note_change();
    }

    async fn reconcile(&self) {
        let context = &self.place.host.context;
        let (mut progress, mut backoff) = (None, Backoff::default());
        loop {
            let changed = self.place.changed.next();
            let wait = match self.place.duty() {
                Duty::Unknown => SCAN_INTERVAL,
                Duty::Discard if !self.may_discard() => backoff.next_wait(),
                Duty::Discard => {
                    progress = None;
                    if self.discard().await {
                        return;
                    }
                    SCAN_INTERVAL
                }
                Duty::Keep(seated) => match self.step(&seated, &mut progress).await {
                    Ok(wait) => {
                        backoff = Backoff::default();
                        wait
                    }
                    Err(Unavailable) => backoff.next_wait(),
                },
            };
            context.timeout(wait, changed).await;
        }
    }

    /// Catches up with the records, and then does a little of a scan, so that a record never waits for a
    /// whole one. Returns how long the next step may wait if nothing changes.
    async fn step(
        &self,
        seated: &Seated,
        progress: &mut Option<Progress>,
    ) -> Result<Duration, Unavailable> {
        let (host, record) = (&self.place.host, &seated.volume);
        let progress = self.catch_up(seated, progress).await?;

        while let Some(segment) = self.pieces.next_unreconciled() {
            self.check(seated, segment).await?;
            self.pieces.mark_reconciled(segment);
            host.prompt_pace.spend(1).await;
        }

        if progress.scan.is_none() && progress.next_scan <= Some(host.context.now()) {
            progress.scan = Some(self.place.end_of(Mark::default()));
        }
        if let Some(after) = progress.scan {
            let pace = match progress.next_scan {
                None => &host.start_pace,
                Some(_) => &host.idle_pace,
            };
            progress.scan = self.scan_page(seated, after, pace).await?;
            if progress.scan.is_none() {
                let interval = SCAN_INTERVAL.mul_f64(1.0 + host.context.random::<f64>());
                progress.next_scan = Some(host.context.now() + interval);
                self.must_sweep.set(true);
            }
        }
        let Some(next_scan) = progress.next_scan else {
            return Ok(Duration::ZERO);
        };
        self.tidied_at.set(record.revision);
        self.tidied.notify();

        if self.must_sweep.take() {
            let swept = self.sweep(record).await;
            swept.inspect_err(|_| self.must_sweep.set(true))?;
        }

        let is_being_written = |segment: SegmentId| segment.mark <= record.view.mark;
        if let Some(position) = progress.position
            && self.rebuilder.lacking_parts() == 0
            && !self.pieces.lowest_claimed().is_some_and(is_being_written)
            && self.pieces.next_unreconciled().is_none()
            && !self.must_sweep.get()
        {
            self.set_whole_at((record.revision, position));
        }
        Ok(next_scan.saturating_sub(host.context.now()))
    }

    /// Looks at every segment whose fate differs between the last record and this one. If there is no last
    /// one to go by, it leaves all to the first scan.
    async fn catch_up<'a>(
        &self,
        seated: &Seated,
        progress: &'a mut Option<Progress>,
    ) -> Result<&'a mut Progress, Unavailable> {
        let (record, position) = (&seated.volume, seated.present_position());
        // A former member that takes its seat back has missed the segments in between.
        if progress.take_if(|it| it.position != position).is_some() {
            self.set_whole_at(Default::default());
        }
        let is_current = |progress: &Progress| progress.record.revision == record.revision;

        if !progress.as_ref().is_some_and(is_current) {
            if progress.is_none() {
                self.rebuilder.clear();
            }

            // A crash must not take back the record by which a part was freed.
            self.place.host.storage.sync().await;
            self.free_void(seated).await?;
            for root in self.roots(record) {
                self.catalogs.complete(root).await?;
            }

            // After a failure the next step starts afresh, for peers may have dropped the older catalogs.
            if let Some(mut last) = progress.take() {
                self.compare(&last.record, seated).await?;
                last.record = record.clone();
                *progress = Some(last);
            }
            (self.must_sweep).update(|must| must || self.catalogs.is_worth_sweeping());
        }
        Ok(progress.get_or_insert_with(|| Progress {
            record: record.clone(),
            position,
            scan: None,
            next_scan: None,
        }))
    }

    /// Frees the segments of closers that were replaced. That needs no catalog, and the next closer may
    /// need the room.
    async fn free_void(&self, seated: &Seated) -> Result<(), Unavailable> {
        let record = &seated.volume;
        let mut after = self.place.end_of(last_mark_of(record.mark.generation));
        loop {
            let mut page = self.place.pieces_above(after, PAGE);
            page.retain(|(segment, _)| record.is_void(segment.mark));
            for &(segment, _) in &page {
                self.check(seated, segment).await?;
                after = segment;
            }
            if page.len() < PAGE {
                return Ok(());
            }
            self.place.host.prompt_pace.spend(PAGE).await;
        }
    }

    async fn compare(&self, last: &Volume, seated: &Seated) -> Result<(), Unavailable> {
        let (pace, group) = (&self.place.host.prompt_pace, self.place.group);
        let mut compared = BTreeSet::new();
        let views = last
            .views()
            .filter(|view| view.commit == last.view.commit || !mutant!(lazy_delete));
        for view in views.filter(|view| compared.insert(view.commit)) {
            let roots = [
                view.catalog(group),
                self.deciding_root(&seated.volume, view.mark),
            ];
            let mut diff = Diff::new(&*self.catalogs, roots).await?;
            while let Some(segment) = diff.next().await?
                && segment.mark <= view.mark
            {
                self.check(seated, segment).await?;
                self.catalogs.note_churn(1);
                pace.spend(1).await;
            }
        }

        let mut scan = Some(self.place.end_of(last.view.mark));
        while let Some(after) = scan {
            scan = self.scan_page(seated, after, pace).await?;
        }
        Ok(())
    }

    /// Looks at the next few segments that are stored or wanted. Returns the last, unless none is left.
    async fn scan_page(
        &self,
        seated: &Seated,
        after: SegmentId,
        pace: &Pace,
    ) -> Result<Option<SegmentId>, Unavailable> {
        let wanted = self.wanted_above(&seated.volume, after).await?;
        let stored = self.place.pieces_above(after, PAGE);
        let ends = [
            wanted.last().map(|line| line.segment),
            stored.get(PAGE - 1).map(|&(segment, _)| segment),
        ];
        let end = ends.into_iter().flatten().min();

        let both = (wanted.iter().map(|line| line.segment)).chain(stored.iter().map(|row| row.0));
        let page: BTreeSet<_> = both.filter(|&id| end.is_none_or(|end| id <= end)).collect();
        for &segment in &page {
            self.check(seated, segment).await?;
        }
        pace.spend(page.len()).await;
        Ok(end)
    }

    /// The next few deciding lines above `after`. There are none only at the end.
    async fn wanted_above(
        &self,
        record: &Volume,
        mut after: SegmentId,
    ) -> Result<Vec<Line>, Unavailable> {
        let mut views: Vec<_> = record.views().collect();
        views.sort_by_key(|view| view.mark);
        for view in views {
            let end = self.place.end_of(view.mark);
            if after < end {
                let root = view.catalog(self.place.group);
                let wanted = lines(&*self.catalogs, root, Some(after)).await?;
                if !wanted.is_empty() {
                    return Ok(wanted);
                }
                after = end;
            }
        }
        Ok(Vec::new())
    }

    /// Frees what is dead of one segment, and tells the rebuilder what is lacking.
    async fn check(&self, seated: &Seated, segment: SegmentId) -> Result<(), Unavailable> {
        if !seated.volume.is_settled(segment.mark) {
            return Ok(());
        }
        let root = self.deciding_root(&seated.volume, segment.mark);
        let line = find(&*self.catalogs, root, segment).await?;

        // The segment comes up again when the claim ends. So a Put that is still arriving is not rebuilt.
        if self.pieces.is_claimed(segment) {
            return Ok(());
        }

        let (storage, column) = (&self.place.host.storage, seated.column(segment));
        let mut lacking = line.map(|line| line.live).unwrap_or_default();
        if let Some(piece) = storage.piece(segment) {
            let is_genuine = |line: &Line| {
                (line.descriptor, column) == (piece.descriptor, piece.column)
                    || mutant!(rival_is_held)
            };
            let kept: Parts = line
                .filter(is_genuine)
                .map_or_else(Parts::default, |line| line.live);
            let dead = piece.held.without(kept);
            if !dead.is_empty() {
                self.place.free_parts(segment, dead);
            }
            lacking = lacking.without(piece.held.without(dead));
        }

        let line = line.filter(|_| seated.present_position().is_some());
        let wanted = line.map_or_else(Parts::default, |_| lacking);
        self.place.host.damaged.retain(segment, wanted);
        let lack = line.map(|line| Lack {
            line: Line {
                live: lacking,
                ..line
            },
            column,
        });
        self.rebuilder.set(segment, lack);
        Ok(())
    }

    /// The catalog that says which parts are wanted of a settled segment with this mark.
    fn deciding_root(&self, record: &Volume, mark: Mark) -> CatalogRoot {
        let later = record.views().filter(|view| view.mark >= mark);
        let oldest: Option<&View> = later.min_by_key(|view| view.mark);
        oldest.map_or_else(CatalogRoot::default, |view| view.catalog(self.place.group))
    }

    fn roots<'a>(&'a self, record: &'a Volume) -> impl Iterator<Item = CatalogRoot> + 'a {
        record.views().map(|view| view.catalog(self.place.group))
    }

    /// Collects the nodes of no catalog that is needed: those of the newest record, of a vote that it has
    /// not decided, and of the record from which the next comparison starts.
    async fn sweep(&self, reconciled: &Volume) -> Result<(), Unavailable> {
        let turn = self.catalogs.turn().await;
        let newest = self.place.seated().ok_or(Unavailable)?.volume;
        let voted = self.voter.undecided_catalog(&turn, &newest).await;
        let roots = self.roots(reconciled).chain(self.roots(&newest));
        let roots: Vec<_> = roots.chain(voted).collect();
        self.catalogs.sweep(&turn, &roots).await
    }

    /// A disk that has lost rows may have records from before it got its pieces. Newer ones come with the
    /// admission, and only a deletion is final.
    fn may_discard(&self) -> bool {
        let host = &self.place.host;
        let is_deleted = (host.records.volume(self.place.volume)).is_some_and(|it| it.is_deleted);
        is_deleted || host.standing.is_admitted() || mutant!(discards_unadmitted)
    }

    /// Says whether all is gone. It stops short if a piece is claimed, or if the share is wanted again.
    async fn discard(&self) -> bool {
        let host = &self.place.host;
        self.rebuilder.clear();
        self.set_whole_at(Default::default());
        host.storage.sync().await;

        let turn = self.catalogs.turn().await;
        while matches!(self.place.duty(), Duty::Discard) && self.pieces.lowest_claimed().is_none() {
            let page = (self.place).pieces_above(self.place.end_of(Mark::default()), PAGE);
            if page.is_empty() {
                let is_own = |&segment: &SegmentId| self.place.owns(segment);
                for segment in host.damaged.segments(Unbounded, is_own, usize::MAX) {
                    host.damaged.retain(segment, Parts::default());
                }
                let batch = vec![self.catalogs.discard(&turn), self.voter.discard(&turn)];
                host.storage.apply(batch);
                return true;
            }
            for &(segment, piece) in &page {
                self.place.free_parts(segment, piece.held);
            }
            host.prompt_pace.spend(page.len()).await;
        }
        false
    }
}

fn last_mark_of(generation: Generation) -> Mark {
    Mark {
        generation,
        number: u64::MAX,
    }
}
