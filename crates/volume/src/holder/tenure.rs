//! One generation of a holder, from the end of its close until it is deposed.

use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stonework_map::{Afterwards, Commit};
use stonework_mutant::mutant;
use stonework_task::{Signal, Time, first};

use crate::committing::commit::Committer;
use crate::holder::backlog::Piece;
use crate::holder::log_change::LogChange;
use crate::holder::shared::Shared;
use crate::holder::throttle::Throttle;
use crate::reading::reader::Reader;
use crate::space::quota::{Moment, Verdict};
use crate::space::{Effort, Space};
use crate::writing::writer::Writer;
use crate::{Error, Progress};

/// A recheck that takes longer than this fraction of its interval gives way to a commit.
const RECHECK_FRACTION: u32 = 12;

/// Runs one generation's writes, commits and petitions for room, side by side.
pub struct Tenure {
    shared: Rc<Shared>,
    committer: Committer,
    writer: RefCell<Writer>,
    space: RefCell<Space>,
    throttle: RefCell<Throttle>,
    log_change: LogChange,
    /// Is notified when changes have begun, or have come further.
    progress: Signal,
    /// Is notified when the manager has answered about room, or a commit has landed.
    decided: Signal,
    /// The number of the last commit, and the highest number that a caller wants committed.
    committed: Cell<u64>,
    wanted: Cell<u64>,
    began_commit_at: Cell<Option<Time>>,
}

impl Tenure {
    /// For the holder of the committer's generation, whose log is open. It never ends if that holder
    /// has been deposed.
    pub async fn new(shared: &Rc<Shared>, committer: Committer) -> Self {
        let usage = committer.index.usage().await;
        if !shared.manager.is_current(committer.generation) {
            return pending().await;
        }

        let writer = Writer::new(&committer.segments);
        Self {
            shared: shared.clone(),
            space: Space::new(&committer, usage).into(),
            throttle: Throttle::new(shared).into(),
            log_change: LogChange::new(shared, writer.log()),
            progress: Signal::default(),
            decided: Signal::default(),
            committed: Cell::new(writer.book().last_number()),
            wanted: Cell::new(0),
            began_commit_at: Cell::new(None),
            writer: writer.into(),
            committer,
        }
    }

    /// Whether no later generation is known.
    pub fn is_current(&self) -> bool {
        self.shared.manager.is_current(self.committer.generation)
    }

    /// Whether a request may begin.
    pub fn may_serve(&self) -> bool {
        self.is_current() && self.log_change.may_read()
    }

    pub fn is_changing_seats(&self) -> bool {
        self.log_change.has_leavers()
    }

    /// Whether the generation has ended with the holder's own release.
    pub fn is_released(&self) -> bool {
        self.log_change.is_released()
    }

    /// Gives the changes that are not acknowledged back to the backlog. The tenure must not run again.
    pub fn abandon(&self) {
        let (newest, tickets) = self.writer.borrow_mut().abandon();
        self.shared.backlog.borrow_mut().repeat(newest, tickets);
    }

    /// The blocks whose newest change is not acknowledged, trimmed ones included.
    pub fn unacknowledged_blocks(&self) -> u64 {
        self.writer.borrow().buffer().unacknowledged().blocks()
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader {
            shared: &self.shared,
            committer: &self.committer,
            writer: &self.writer,
            progress: &self.progress,
        }
    }

    /// The result of a read, once it is known that nobody had taken the volume when the read arrived.
    pub async fn checked<T>(&self, read: impl Future<Output = T>) -> T {
        if mutant!(no_fence_check) {
            return read.await;
        }
        let check = self.log_change.check_fence();
        let result = read.await;
        check.await;
        result
    }

    /// Whether a write of so many blocks may be queued as if all of them were holes.
    pub fn has_plenty_for(&self, blocks: u64) -> bool {
        let queued = self.shared.backlog.borrow().new_blocks();
        self.space.borrow().quota.has_plenty_for(queued + blocks)
    }

    /// Waits until a write may be queued, which must then happen at once. Gives at least the number
    /// of its blocks that are holes.
    pub async fn make_room(&self, blocks: Range<u64>, request: &Progress) -> Result<u64, Error> {
        if self.has_plenty_for(blocks.end - blocks.start) {
            return Ok(blocks.end - blocks.start);
        }

        let arrival = self.space.borrow_mut().quota.moment();
        loop {
            let holes = self.reader().count_holes(blocks.clone()).await;
            self.space
                .borrow_mut()
                .quota
                .note_lookup(blocks.end - blocks.start, holes);
            let new_blocks = (holes + self.trimmed_blocks(&blocks)).min(blocks.end - blocks.start);
            if holes == 0 {
                return Ok(new_blocks);
            }
            let queued = self.shared.backlog.borrow().new_blocks();
            let verdict = self.space.borrow_mut().quota.judge(queued + holes, arrival);
            self.progress.notify();
            match verdict {
                Verdict::Yes => return Ok(new_blocks),
                Verdict::Wait => {
                    let news = first(self.decided.next(), self.shared.session().changed().next());
                    request.unless_withdrawn(news).await?;
                }
                Verdict::Full => return Err(Error::Full),
            }
        }
    }

    /// The same for a trim, which writes anew each unit that it covers in part. That takes new space if the
    /// unit is pinned or inherited. It also gives the units that find none.
    pub async fn make_room_for_trim(
        &self,
        pieces: &[Piece],
        request: &Progress,
    ) -> (u64, Vec<Range<u64>>) {
        let has_pins = self.shared.session().volume().kept_through().is_some();
        let edges = pieces.iter().filter_map(Piece::edge);
        let (mut new_blocks, mut refused) = (0, Vec::new());
        for edge in edges.filter(|it| has_pins && !it.is_hole() && !mutant!(free_partial_trims)) {
            match self.make_room(edge.blocks(), request).await {
                Ok(blocks) => new_blocks += blocks,
                Err(_) => refused.push(edge.blocks()),
            }
        }
        (new_blocks, refused)
    }

    /// At least the number of these blocks that trims are about to make holes. A write behind those keeps
    /// their room, which must then not be given to other new blocks as well.
    fn trimmed_blocks(&self, blocks: &Range<u64>) -> u64 {
        let writer = self.writer.borrow();
        let begun = writer.buffer().unacknowledged().overlapping(blocks);
        let begun: u64 = begun.map(|extent| extent.zeros_in(blocks)).sum();
        begun + self.shared.backlog.borrow().trimmed_blocks(blocks)
    }

    /// Begins a pack, unless nothing may begin.
    pub fn pack(&self) {
        if self.log_change.may_write() {
            self.throttle.borrow().pack(&mut self.writer.borrow_mut());
            self.shared.work.notify();
        }
    }

    /// Ends once all that has begun so far is committed.
    pub async fn commit_all(&self) {
        let number = self.writer.borrow().book().last_number();
        self.wanted.update(|wanted| wanted.max(number));
        self.progress.notify();
        self.decided.until(|| self.committed.get() >= number).await;
    }

    /// Does the generation's work, until it is dropped.
    pub async fn run<Never>(&self) -> Never {
        let chores = first(self.ask_for_room(), self.recheck());
        first(self.write(), first(self.commit(), chores)).await
    }

    async fn write<Never>(&self) -> Never {
        let (shared, context) = (&self.shared, self.shared.context());
        let (mut reviewed, mut reviewed_at) = (None, 0);
        self.refill_edges().await;
        loop {
            context.quiet().await;
            let log = self.writer.borrow().log().id;
            let kept_through = shared.session().credentials().volume.kept_through();
            let terms = (log, kept_through, self.space.borrow().quota.returns());
            if reviewed.replace(terms) != Some(terms) {
                self.review_backlog().await;
                reviewed_at = self.space.borrow_mut().quota.moment();
                continue;
            }
            self.judge_held_writes(reviewed_at);
            let news = first(shared.work.next(), shared.session().changed().next());
            let woken = first(self.withdraw_held_write(), news);

            let due = self.log_change.may_write().then(|| {
                let (writer, space) = (&mut self.writer.borrow_mut(), &mut self.space.borrow_mut());
                self.throttle.borrow_mut().advance(writer, space)
            });
            self.progress.notify();

            let answered = poll_fn(|task| self.writer.borrow_mut().poll(task));
            first(answered, first(woken, self.sleep_until(due.flatten()))).await;
        }
    }

    /// A unit that a liar has left invalid cannot be read, and keeps the contents of the repeated write.
    async fn refill_edges(&self) {
        let (edges, reader) = (self.shared.backlog.borrow().outdated_edges(), self.reader());
        join_all(edges.iter().map(|it| it.fill(reader.newest(it.blocks())))).await;
    }

    /// Since the queued writes were judged, the quota may have fallen, or a pin may have taken
    /// their blocks. Nothing begins until those that fill holes are known, since a repeated write must not
    /// be overtaken.
    async fn review_backlog(&self) {
        let backlog = &self.shared.backlog;
        backlog.borrow_mut().release();
        let (reader, written) = (self.reader(), backlog.borrow().written_blocks());
        let new_blocks = match self.shared.session().volume().pins.is_empty() {
            true => backlog.borrow().new_blocks(),
            false => written.iter().map(|run| run.end - run.start).sum(),
        };
        if self.space.borrow().quota.has_room_for(new_blocks) {
            return;
        }
        let holes = join_all(written.into_iter().map(|blocks| reader.holes(blocks))).await;
        backlog.borrow_mut().hold(holes);
    }

    /// The verdict may have to wait for a manager, or for other volumes, so overwrites go on meanwhile.
    fn judge_held_writes(&self, arrival: Moment) {
        let mut backlog = self.shared.backlog.borrow_mut();
        if backlog.is_holding() {
            match self
                .space
                .borrow_mut()
                .quota
                .judge(backlog.new_blocks(), arrival)
            {
                Verdict::Yes => backlog.release(),
                Verdict::Wait => {}
                Verdict::Full => backlog.refuse(),
            }
        }
    }

    /// Ends once a held write has been withdrawn. The next connection waits for that of a client that has gone.
    async fn withdraw_held_write(&self) {
        let requests = self.shared.backlog.borrow().held_requests();
        let mut waits = FuturesUnordered::from_iter(requests.iter().map(async |request| {
            _ = request.unless_withdrawn(pending::<()>()).await;
            request
        }));
        match waits.next().await {
            Some(request) => self.shared.backlog.borrow_mut().withdraw(request),
            None => return pending().await,
        }
        while let Some(Some(request)) = waits.next().now_or_never() {
            self.shared.backlog.borrow_mut().withdraw(request);
        }
    }

    async fn sleep_until(&self, due: Option<Time>) {
        match due {
            Some(due) => self.shared.context().sleep_until(due).await,
            None => pending().await,
        }
    }

    async fn commit<Never>(&self) -> Never {
        loop {
            match self.next_commit() {
                Ok((afterwards, effort)) => self.commit_once(afterwards, effort).await,
                Err(due) => first(self.progress.next(), self.sleep_until(due)).await,
            }
        }
    }

    /// The commit that is due, or else when one will be.
    fn next_commit(&self) -> Result<(Afterwards, Effort), Option<Time>> {
        let (credentials, writer) = (self.shared.session().credentials(), self.writer.borrow());
        let (volume, demands) = (&credentials.volume, &credentials.demands);
        if self.shared.may_release.get() {
            return Ok((Afterwards::Release, Effort::Drop));
        }
        if let Some(afterwards) = self.log_change.demanded(writer.log()) {
            return Ok((afterwards, Effort::None));
        }

        if credentials.lacks_pins() {
            return Ok((Afterwards::Continue, Effort::None));
        }

        let is_demanded = volume.is_overcounted()
            || (volume.shares.iter()).any(|share| {
                (credentials.group(share.group)).is_some_and(|group| group.epoch > share.epoch)
            });
        // Every commit names the barrier. So a cleaning that is due goes first, or readers could starve it.
        let own = (self.throttle.borrow()).commit_due(&writer, &self.space.borrow());
        let for_readers = (demands.barriers.demanded()).map(|_| (self.barrier_due(), Effort::Drop));
        let dues = own.into_iter().chain(for_readers);
        match dues.min_by_key(|&(due, _)| due.max(self.shared.now())) {
            Some((due, effort)) if due <= self.shared.now() => Ok((Afterwards::Continue, effort)),
            _ if is_demanded || self.wanted.get() > self.committed.get() => {
                Ok((Afterwards::Continue, Effort::Drop))
            }
            later if volume.is_flattening() => {
                let again = self.shared.now() + self.shared.tuning().patience;
                let due = later.map_or(again, |(due, _)| due.min(again));
                self.next_copying(&writer).ok_or(Some(due))
            }
            later => (self.next_copying(&writer)).ok_or(later.map(|(due, _)| due)),
        }
    }

    /// Each commit stores a part or two, however little has changed, so readers get only a few in a second.
    fn barrier_due(&self) -> Time {
        let interval = self.shared.tuning().barrier_interval;
        let last = self.began_commit_at.get();
        (last.filter(|_| !mutant!(commits_for_every_read)))
            .map_or(self.shared.now(), |it| it + interval)
    }

    fn next_copying(&self, writer: &Writer) -> Option<(Afterwards, Effort)> {
        let (queued, mut space) = (
            self.shared.backlog.borrow().new_blocks(),
            self.space.borrow_mut(),
        );
        let had_wanted_room = space.quota.wants_room();
        let blocks = space.plan_copies(&writer.load(), queued, 0);
        if space.quota.wants_room() && !had_wanted_room {
            self.progress.notify();
        }
        (blocks > 0).then_some((Afterwards::Continue, Effort::Copy(blocks)))
    }

    async fn commit_once(&self, afterwards: Afterwards, effort: Effort) {
        let (shared, committer) = (&self.shared, &self.committer);
        let _busy = shared.watchdog.begin();

        let (number, cleaning) = {
            let (writer, throttle) = (
                &mut self.writer.borrow_mut(),
                &mut self.throttle.borrow_mut(),
            );
            throttle.pack(writer);
            throttle.note_commit();
            let cleaning = self.space.borrow_mut().begin_commit(&writer.load(), effort);
            (writer.freeze(), cleaning)
        };
        let mut draft = committer.draft(number, afterwards);
        self.began_commit_at.set(Some(shared.now()));
        self.log_change.begin(&draft, &mut self.writer.borrow_mut());
        shared.work.notify();

        let prepare = async {
            let is_stored = || self.writer.borrow().is_stored_below(number);
            self.progress.until(is_stored).await;
            let mut changes = self.writer.borrow().changes_below(number);
            changes.copied_blocks = effort.copied_blocks();
            committer
                .index
                .prepare_aside(draft.mark, changes, cleaning)
                .await
        };
        let prepared = first(prepare, committer.ask_for_lacking_room()).await;
        draft.loan = self.space.borrow().quota.report(prepared.copied_blocks);
        self.space
            .borrow_mut()
            .note_prepared(&prepared, &self.writer.borrow().load());
        shared.work.notify();

        let adds = prepared
            .catalogs
            .iter()
            .flat_map(|(change, _)| &change.adds);
        let own = adds.filter(|line| line.segment.mark == draft.mark);
        let parts: usize = own.map(|line| line.shape.parts()).sum();
        shared.count(|counters| counters.copied_blocks += prepared.copied_blocks);

        let before_petition = async |commit: &mut Commit| {
            self.log_change.before_petition(commit, &self.writer).await;
            self.writer.borrow_mut().note_petition(number);
        };
        committer.land(draft, prepared, before_petition).await;
        shared.count(|counters| {
            counters.commits += 1;
            counters.commit_parts += parts as u64;
            counters.cleanings += u64::from(effort == Effort::Clean);
            self.log_change.count(counters);
        });
        if !self.is_current() {
            return pending().await;
        }
        self.log_change.end(number, &mut self.writer.borrow_mut());

        let usage = committer.index.usage().await;
        (self.space.borrow_mut()).end_commit(&self.writer.borrow().load(), usage);
        self.throttle.borrow_mut().forget_shortage();
        self.committed.set(number);
        self.decided.notify();
        shared.work.notify();
    }

    /// Has the uncommitted changes [rechecked](crate::holder::recheck) for as long as their commit is put off.
    async fn recheck<Never>(&self) -> Never {
        let (context, interval) = (self.shared.context(), self.shared.tuning().commit_after);
        let since = || self.writer.borrow().load().active.since;
        loop {
            let is_put_off = || {
                self.shared
                    .session()
                    .credentials()
                    .demands
                    .commit_delay_seconds
                    > 0
            };
            self.shared.session().changed().until(is_put_off).await;
            self.progress.until(|| since().is_some()).await;
            let oldest = since();
            let rechecks = async {
                let mut due = oldest.expect("there is a change") + interval;
                loop {
                    context.sleep_until(due).await;
                    due = context.now() + interval;
                    let attempt = self.recheck_once();
                    if context.timeout(interval / RECHECK_FRACTION, attempt).await != Some(true) {
                        self.commit_all().await;
                    }
                }
            };
            let began_commit_at = self.began_commit_at.get();
            let has_commit_begun =
                || since() != oldest || self.began_commit_at.get() != began_commit_at;
            first(self.progress.until(has_commit_begun), rechecks).await;
        }
    }

    /// Whether a commit can wait for another interval.
    async fn recheck_once(&self) -> bool {
        mutant!(no_recheck => return true);
        let earlier = self.writer.borrow().book().last_number();
        self.pack();
        let (packed, logged_blocks) = {
            let writer = self.writer.borrow();
            (writer.book().last_number(), writer.load().logged_blocks)
        };
        let is_acknowledged = || self.writer.borrow().book().acknowledged_below() > packed;
        self.progress.until(is_acknowledged).await;

        let recheck = self.writer.borrow().recheck(earlier);
        match recheck {
            Some(recheck) => recheck.await && logged_blocks == 0,
            None => false,
        }
    }

    async fn ask_for_room<Never>(&self) -> Never {
        let mut backoff = self.shared.manager.backoff();
        loop {
            self.progress
                .until(|| self.space.borrow().quota.wants_room())
                .await;
            let asking = self.space.borrow_mut().quota.take_petition();
            let is_answered = self.shared.manager.ask(asking.petition()).await;
            let is_granted = is_answered && self.space.borrow_mut().note_answer(asking);
            self.decided.notify();
            self.shared.work.notify();

            if is_answered {
                backoff = self.shared.manager.backoff();
            }
            if !is_granted {
                backoff.pause().await;
            }
        }
    }
}
