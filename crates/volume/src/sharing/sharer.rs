//! One client of a shared volume: its reads and writes on one log, and its way to the next log.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all, maybe_done, try_join_all};
use stonework_index::{Fate, Stamp};
use stonework_log::replica::BLOCK_SECTORS;
use stonework_log::{Lookout, SharedLog};
use stonework_map::{BLOCK_BYTES, Grain, Grant, LogId, NodeKey, Petition, SECTOR_BYTES, Signed};
use stonework_mutant::mutant;
use stonework_task::{Mutex, Session, Signal, Window, first};
use stonework_wire::{Ask, Sectors};

use super::overlay::{Overlay, edges, filled, sectors_of, touched};
use super::seniority::{Rank, Seniority};
use crate::committing::commit::Committer;
use crate::holder::watchdog::Watchdog;
use crate::petitions::petitioner::Petitioner;
use crate::reading::reader::{load_committed, locate_committed, reply_of, spans_of};
use crate::request::blocks_of;
use crate::space::charge::quota_parts;
use crate::space::garbage::live_blocks;
use crate::writing::extents::{Extent, Extents, Place};
use crate::{Counters, Error, Progress, Reply, Request, Resources};

/// The most sectors of which one question to the log is sure to tell.
const READ_SECTORS: u64 = Ask::MAX_RUNS as u64;

/// The most blocks that one block status covers.
const STATUS_BLOCKS: u64 = 1 << 20;

/// The most entries that one write has in flight.
const MAX_ENTRIES: u64 = 64;

/// A write or a trim, or what is left of one.
#[derive(Clone)]
pub struct Change {
    pub sectors: Range<u64>,
    /// `None` for a trim.
    pub data: Option<Bytes>,
}

impl Change {
    fn clip(&self, sectors: Range<u64>) -> Self {
        let offset = |sector: u64| (sector - self.sectors.start) as usize * SECTOR_BYTES;
        let bytes = offset(sectors.start)..offset(sectors.end);
        let data = self.data.as_ref().map(|data| data.slice(bytes));
        Self { sectors, data }
    }
}

pub struct Sharer {
    /// Only reads segments and the index.
    committer: Committer,
    key: Arc<NodeKey>,
    answers: Window,
    log: RefCell<Option<SharedLog>>,
    /// The blocks that this client has trimmed in the log, and what is notified of more.
    trimmed_blocks: Cell<u64>,
    trimmed: Signal,
    /// The petitions for room that have been sent, and the number of the last that was answered. One at a time
    /// serves all the changes that wait.
    petitions: Cell<u64>,
    answered_petition: Mutex<u64>,
    pub seniority: Seniority,
    counters: RefCell<Counters>,
}

/// What a log has for a change.
enum Room {
    Enough,
    /// A change that may fail does so only after a close that began later than its request, since an earlier
    /// one may have missed a trim or new servers.
    Lacking {
        may_fail: bool,
    },
    /// The change is a trim of holes, and took effect when they were read.
    Needless,
}

impl Sharer {
    pub fn new(manager: &Petitioner, resources: &Resources, key: Arc<NodeKey>) -> Self {
        Self {
            committer: Committer::new(manager, resources),
            key,
            answers: resources.answers.clone(),
            log: RefCell::new(None),
            trimmed_blocks: Cell::new(0),
            trimmed: Signal::default(),
            petitions: Cell::new(0),
            answered_petition: Mutex::new(0),
            seniority: Seniority::default(),
            counters: RefCell::default(),
        }
    }

    /// The log on which requests may begin. The session's signal is notified when there is a new one.
    pub fn log(&self) -> Option<SharedLog> {
        self.log.borrow().clone().filter(|log| self.is_open(log))
    }

    /// A holder's counters, with those of shared mode.
    pub fn add_counters(&self, held: Counters) -> Counters {
        let own = self.counters.borrow();
        Counters {
            shared_logs: own.shared_logs,
            shared_entries: own.shared_entries,
            repeated_entries: own.repeated_entries,
            full_writes: held.full_writes + own.full_writes,
            ..held
        }
    }

    /// Finds one open log after the other, until it is dropped. It asks the manager only while the
    /// watchdog knows of requests that wait.
    pub async fn run<Never>(&self, watchdog: &Watchdog) -> Never {
        let manager = &self.committer.manager;
        let mut futile_closes = manager.backoff();
        loop {
            let is_usable = || {
                let (volume, newest) = (self.session().volume(), self.session().newest());
                let credentials = self.session().credentials();
                newest.is_shared()
                    && volume.log.id == newest.log.id
                    && (credentials.grant.as_ref()).is_some_and(|grant| newest.honours(grant))
            };
            let ask = async {
                let mut backoff = manager.backoff();
                loop {
                    watchdog.busy().await;
                    manager.ask(Petition::Share).await;
                    backoff.pause().await;
                }
            };
            first(self.changed().until(is_usable), ask).await;

            let log = SharedLog::within(self.session(), &self.answers);
            let last = self.log.replace(Some(log.clone()));
            last.as_ref().inspect(|last| log.follow(last));
            self.trimmed_blocks.set(0);
            self.counters.borrow_mut().shared_logs += 1;
            self.changed().notify();

            // Closes that bring no room follow each other ever more slowly.
            if log.entry_sectors() > 0 {
                futile_closes = manager.backoff();
            }
            let retire = async {
                first(log.until_close_is_needed(), self.has_trimmed_much(&log)).await;
                if log.entry_sectors() == 0 {
                    futile_closes.pause().await;
                }
                let mut backoff = manager.backoff();
                loop {
                    _ = manager.send(Petition::Retire(log.volume().log.id)).await;
                    backoff.pause().await;
                }
            };
            first(self.closed(&log), retire).await;
        }
    }

    /// Ends when a holder would commit for its trims. Only a close gives their space back, and other
    /// volumes' writes do not wait until the log is old.
    async fn has_trimmed_much(&self, log: &SharedLog) {
        let tuning = self.committer.manager.tuning();
        let live_blocks = live_blocks(log.volume());
        let is_much = || {
            tuning.is_much(self.trimmed_blocks.get().min(live_blocks), live_blocks)
                && !mutant!(sharers_keep_trimmed_space)
        };
        self.trimmed.until(is_much).await;
        self.session()
            .context()
            .sleep(tuning.commit_when_idle)
            .await;
    }

    /// Has the log closed, and ends when that has begun.
    pub async fn retire(&self, log: &SharedLog) {
        log.ask_for_close();
        self.closed(log).await;
    }

    /// The outcome of a read or a status of a range that is not empty, unless it must be tried again.
    pub async fn look(
        &self,
        log: &SharedLog,
        request: &Request,
        lookout: &Lookout,
    ) -> Option<Result<Reply, Error>> {
        if lookout.is_older_than(log) {
            return Box::pin(self.look_at_commits(request)).await;
        }
        let look = async {
            lookout.enter(log).await;
            let bytes = request.bytes();
            if let Request::Status { .. } = request {
                let found = self.locate(log, status_blocks(&bytes), Some(lookout)).await;
                return Ok(spans_of(found, bytes));
            }
            read_in_lots(bytes, |lot| self.load(log, lot, Some(lookout))).await
        };
        self.while_open(log, look).await
    }

    /// No close interrupts this. It gives up once a holder has the volume, since only the commit of a shared log is
    /// known to be that log's initial value.
    async fn look_at_commits(&self, request: &Request) -> Option<Result<Reply, Error>> {
        let look = async {
            let bytes = request.bytes();
            if let Request::Status { .. } = request {
                let found = locate_committed(&self.committer, status_blocks(&bytes)).await;
                return Ok(spans_of(found, bytes));
            }
            read_in_lots(bytes, |lot| load_committed(&self.committer, touched(&lot))).await
        };
        let is_held = || self.session().volume().log.sharing.is_none();
        first(self.changed().until(is_held).map(|()| None), look.map(Some)).await
    }

    /// The outcome of a look at the log, unless the log is found closed first. The index shows the
    /// session's newest commit, which is the log's initial value only until then.
    async fn while_open<T>(&self, log: &SharedLog, look: impl Future<Output = T>) -> Option<T> {
        let outcome = first(look.map(Some), self.closed(log).map(|()| None)).await;
        outcome.filter(|_| self.is_open(log))
    }

    /// Does what it can of a change in this log, and returns what is left to do. `retired` is the first
    /// log that the request has wanted closed for lack of room. That one may have been opened again instead.
    pub async fn change(
        &self,
        log: &SharedLog,
        change: Change,
        retired: &mut Option<LogId>,
        rank: &Rank<'_>,
        progress: &Progress,
    ) -> Result<Vec<Change>, Error> {
        if let units @ [_, _, ..] = &*cut_costly_trim(log, &change) {
            return Ok(units.to_vec());
        }

        // Readers wait for whatever has been announced, so the room comes first.
        let finds_room = async {
            let room = self.finds_room(log, &change).await;
            if let Ok(Room::Lacking { .. }) = room {
                log.reach_quorum().await;
            }
            room
        };
        let Some(finds_room) = progress
            .between_effects(self.while_open(log, finds_room))
            .await?
        else {
            return Ok(vec![change]);
        };
        match finds_room? {
            Room::Enough => {}
            Room::Needless => return Ok(Vec::new()),
            Room::Lacking { may_fail } => {
                rank.give_way();
                let id = log.volume().log.id;
                if *retired.get_or_insert(id) != id && may_fail {
                    self.await_spare_space(log, progress).await?;
                }
                progress.between_effects(self.retire(log)).await?;
                return Ok(vec![change]);
            }
        }
        let Some(grant) = self.session().credentials().grant.clone() else {
            return Err(Error::Fenced);
        };

        let (pieces, rest) = cut(log, &change);
        let append = |piece| self.append(log, grant.signed(), piece, progress);
        let outcomes = join_all(pieces.into_iter().map(append)).await;
        if change.data.is_none() {
            let blocks = filled(&change.sectors).count() as u64;
            self.trimmed_blocks.update(|sum| sum.saturating_add(blocks));
            self.trimmed.notify();
        }
        let left: Vec<_> = outcomes.into_iter().collect::<Result<_, _>>()?;
        if left.iter().any(Option::is_some) {
            rank.note_setback();
        }
        Ok(left.into_iter().flatten().chain(rest).collect())
    }

    /// Writes one entry, and returns its change if a close has left that undone.
    ///
    /// A survivor may go on as soon as this entry's client has died. It is sure to hear of the entry only if q members
    /// knew the name by then. So the gate, which says whether the client lives, comes after the announcement.
    async fn append(
        &self,
        log: &SharedLog,
        grant: &Signed<Grant>,
        piece: Change,
        progress: &Progress,
    ) -> Result<Option<Change>, Error> {
        let sectors = Sectors {
            start: piece.sectors.start,
            end: piece.sectors.end,
            is_trim: piece.data.is_none(),
        };
        let data = piece.data.clone().unwrap_or_default();
        let data =
            (self.session().own_cipher().encryptor(Grain::Sector)).apply(sectors.start, data);
        mutant!(gate_before_announcement => progress.pass_gate()?);
        let announce = self.while_open(log, log.announce(sectors, &data));
        let Some(entry) = progress.unless_abandoned(announce.map(Ok)).await? else {
            return Ok(Some(piece));
        };
        if !mutant!(gate_before_announcement) {
            progress.pass_gate()?;
        }

        self.counters.borrow_mut().shared_entries += 1;
        let stamp = Stamp {
            log: log.volume().log.id,
            time: entry.number(),
        };
        let stored = entry.store((&self.key, grant)).map(|()| true);
        match first(stored, self.closed(log).map(|()| false)).await {
            true => Ok(None),
            false => self.left_by_close(piece, stamp).await,
        }
    }

    /// The change of an entry that was given up, if the close of its log has dropped it. It is then repeated whole,
    /// which keeps its blocks atomic.
    async fn left_by_close(&self, piece: Change, stamp: Stamp) -> Result<Option<Change>, Error> {
        let has_ended = || self.session().volume().log.id > stamp.log;
        self.changed().until(has_ended).await;

        // Only another process can have discarded the stamps, by taking the volume from this one.
        let fate = self
            .committer
            .index
            .fate(piece.sectors.clone(), stamp)
            .await;
        mutant!(always_retries => let fate = fate.map(|_| Fate::Dropped));
        mutant!(never_retries => let fate = fate.map(|_| Fate::Done));
        match fate.ok_or(Error::Fenced)? {
            Fate::Done => Ok(None),
            Fate::Unknown => Err(Error::InDoubt),
            Fate::Dropped => {
                self.counters.borrow_mut().repeated_entries += 1;
                Ok(Some(piece))
            }
        }
    }

    /// Fails as full unless another close is worth its while. Nobody can read during a close, so none waits
    /// for the space that other volumes can spare. A change waits for that here, while the log is open.
    async fn await_spare_space(&self, log: &SharedLog, progress: &Progress) -> Result<(), Error> {
        let answer = self.while_open(log, self.gets_more_quota(log));
        match progress.unless_withdrawn(answer).await {
            Ok(Some(false)) | Err(Error::Full) => {}
            outcome => return outcome.map(drop),
        }
        self.counters.borrow_mut().full_writes += 1;
        Err(Error::Full)
    }

    /// Whether the quota has risen in this log, at the latest by a petition that is sent from now on.
    async fn gets_more_quota(&self, log: &SharedLog) -> bool {
        let needed = quota_parts(log.volume()) + 1;
        let has_risen = || quota_parts(&self.session().volume()) >= needed;
        let arrival = self.petitions.get();
        let mut answered = self.answered_petition.lock().await;
        if *answered <= arrival && !has_risen() {
            self.petitions.update(|count| count + 1);
            // The next close asks for as much as the volume needs.
            let petition = Petition::Room {
                quota_parts: needed,
                wished_parts: needed,
            };
            self.committer.manager.insist(petition).await;
            *answered = self.petitions.get();
        }
        has_risen()
    }

    /// Whether the change may go into this log.
    async fn finds_room(&self, log: &SharedLog, change: &Change) -> Result<Room, Error> {
        for block in edges(&change.sectors) {
            let found = locate_committed(&self.committer, block..block + 1).await;
            if found.iter().any(|extent| extent.place == Place::Invalid) {
                self.load(log, sectors_of(&(block..block + 1)), None)
                    .await?;
            }
        }

        let mut blocks = touched(&change.sectors);
        let is_kept = |extent: &Extent| extent.place.is_kept(log.volume());
        let copies_kept_unit = !cut_costly_trim(log, change).is_empty()
            && self
                .locate(log, blocks.clone(), None)
                .await
                .iter()
                .any(is_kept);
        let (has_room, is_trim) = (log.entry_sectors() > 0, change.data.is_none());
        if has_room && takes_new_blocks(log) {
            return Ok(Room::Enough);
        }

        // No close can win back the room that pins have taken.
        let has_pins = log.volume().kept_through().is_some() && !mutant!(sharer_waits_behind_pins);
        let lacking = |may_fail| Ok(Room::Lacking { may_fail });

        // A trim of holes gets no entry here. In a full cluster an empty volume's log has no room at all, and
        // any other has no room for more stamps than its data can bring.
        while !blocks.is_empty() {
            for extent in self.locate(log, blocks.clone(), None).await {
                // An invalid or a kept block of the last commit frees no space, but a trim still changes it.
                let is_new = extent.place == Place::Invalid && extent.number == 0
                    || extent.place.is_kept(log.volume());
                match (extent.place == Place::Zeros || is_new && !is_trim, is_trim) {
                    (true, false) => return lacking(true),
                    (false, true) if has_room && !copies_kept_unit => return Ok(Room::Enough),
                    (false, true) => return lacking(has_pins),
                    _ => blocks.start = extent.blocks.end,
                }
            }
        }
        Ok(match (has_room, is_trim) {
            (_, true) => Room::Needless,
            (true, false) => Room::Enough,
            (false, false) => lacking(has_pins)?,
        })
    }

    /// Reads at most [`READ_SECTORS`]. It gives the blocks that they touch, of which only those sectors mean anything,
    /// and the round trips. The last commit is read beside the log, since most blocks have no entry.
    async fn load(
        &self,
        log: &SharedLog,
        sectors: Range<u64>,
        lookout: Option<&Lookout>,
    ) -> Result<(Vec<Bytes>, u32), Error> {
        let blocks = touched(&sectors);
        let mut committed = pin!(maybe_done(load_committed(&self.committer, blocks.clone())));
        let meanwhile = committed.as_mut().then(|()| pending());
        let reading = first(log.read(sectors.clone(), true, lookout), meanwhile).await;
        assert_eq!(reading.end, sectors.end);

        let is_unchanged = reading.runs.is_empty();
        // The commit's servers may be silent, and must then hold up only reads that have entries in hand.
        let room = reading.room.filter(|_| !is_unchanged);
        let overlay = Overlay::new(self.session(), reading.runs);
        let offset = |block: u64| (block - blocks.start) as usize * BLOCK_BYTES;
        let (mut contents, mut rounds) = (Vec::new(), reading.rounds);

        if overlay.uncovered(&blocks).next().is_some() {
            committed.as_mut().await;
            match committed.take_output().expect("it has ended") {
                Ok((items, own)) if is_unchanged => return Ok((items, own.max(rounds))),
                Ok((items, own)) => (contents, rounds) = (items.concat(), own.max(rounds)),
                // An invalid block stays so until all its sectors are written, also those that were not asked for.
                Err(_) if sectors != sectors_of(&blocks) => {
                    drop((room, overlay));
                    return Box::pin(self.load(log, sectors_of(&blocks), lookout)).await;
                }
                // The invalid blocks may be among those that have been overwritten.
                Err(_) => {
                    contents.resize(offset(blocks.end), 0);
                    for run in overlay.uncovered(&blocks) {
                        let (items, _) = load_committed(&self.committer, run.clone()).await?;
                        contents[offset(run.start)..offset(run.end)]
                            .copy_from_slice(&items.concat());
                    }
                }
            }
        }
        contents.resize(offset(blocks.end), 0);
        overlay.paint(&blocks, &mut contents);
        Ok((vec![contents.into()], rounds))
    }

    /// Which blocks are holes, without a gap from the first one on, and for at least that one. Any other
    /// place only says that a block may hold data.
    async fn locate(
        &self,
        log: &SharedLog,
        blocks: Range<u64>,
        lookout: Option<&Lookout>,
    ) -> Extents {
        let committed = locate_committed(&self.committer, blocks.clone());
        let names = (log.read(sectors_of(&blocks), false, lookout)).map(|it| (it.end, it.runs));
        let ((end, runs), mut found) = join(names, committed).await;

        let end = (blocks.start + found.blocks()).min(end / BLOCK_SECTORS);
        for (run, _) in runs {
            let (changed, place) = match run.is_trim {
                true => (filled(&run.range()), Place::Zeros),
                false => (touched(&run.range()), Place::Invalid),
            };
            let blocks = changed.start.max(blocks.start)..changed.end.min(end);
            if !blocks.is_empty() {
                found.insert(Extent {
                    blocks,
                    number: 1,
                    place,
                });
            }
        }
        found.remove_through(&(end..u64::MAX), u64::MAX);
        found
    }

    /// A fenced log without room may be opened again under its id. [`Self::run`] then makes a new handle on it, and
    /// would not hear a request that asked the earlier one for a close.
    fn is_open(&self, log: &SharedLog) -> bool {
        let newest = self.session().newest();
        let is_latest = self.log.borrow().as_ref().is_some_and(|it| it.is(log));
        is_latest && newest.log.id == log.volume().log.id && !newest.log.is_fenced
    }

    async fn closed(&self, log: &SharedLog) {
        self.changed().until(|| !self.is_open(log)).await;
    }

    fn session(&self) -> &Session {
        self.committer.session()
    }

    fn changed(&self) -> &Signal {
        self.session().changed()
    }
}

/// Reads a range that is not empty. `load` gives the blocks that some sectors touch, and the round trips.
async fn read_in_lots<Load: Future<Output = Result<(Vec<Bytes>, u32), Error>>>(
    bytes: Range<u64>,
    load: impl Fn(Range<u64>) -> Load,
) -> Result<Reply, Error> {
    let sectors = bytes.start / SECTOR_BYTES as u64..bytes.end.div_ceil(SECTOR_BYTES as u64);
    // No cut falls within a block of the size that the volume reads atomically.
    let lots = sectors.start / READ_SECTORS..sectors.end.div_ceil(READ_SECTORS);
    let within =
        |lot: u64| sectors.start.max(lot * READ_SECTORS)..sectors.end.min((lot + 1) * READ_SECTORS);
    let loads = lots.map(within).map(load);
    let (items, rounds): (Vec<_>, Vec<_>) = try_join_all(loads).await?.into_iter().unzip();
    let rounds = rounds.into_iter().max().unwrap_or(0);
    Ok(reply_of(bytes, items.concat(), rounds))
}

/// The blocks that a block status of these bytes covers at most.
fn status_blocks(bytes: &Range<u64>) -> Range<u64> {
    let blocks = blocks_of(bytes);
    blocks.start..blocks.end.min(blocks.start + STATUS_BLOCKS)
}

fn takes_new_blocks(log: &SharedLog) -> bool {
    (log.volume().log.sharing.as_ref()).is_some_and(|it| it.takes_new_blocks)
}

/// The close stores zeros where a trim covers a unit only in part, which takes new space if the unit is pinned
/// or inherited. If this log may have to refuse that, these are the trim's whole units and then its edges.
fn cut_costly_trim(log: &SharedLog, change: &Change) -> Vec<Change> {
    let Range { start, end } = change.sectors;
    let unit = log.volume().unit_blocks() * BLOCK_SECTORS;
    if change.data.is_some()
        || (start | end).is_multiple_of(unit)
        || log.volume().kept_through().is_none()
        || takes_new_blocks(log)
        || mutant!(sharers_free_partial_trims)
    {
        return Vec::new();
    }
    let head_end = start.next_multiple_of(unit).min(end);
    let tail_start = (end - end % unit).max(head_end);
    let runs = [head_end..tail_start, start..head_end, tail_start..end];
    let runs = runs.into_iter().filter(|run| !run.is_empty());
    runs.map(|run| change.clip(run)).collect()
}

/// The entries that go into the log side by side, and the rest of the change. They end at multiples of
/// their size, so that each block is written by one, and a later write of that size replaces one whole.
fn cut(log: &SharedLog, change: &Change) -> (Vec<Change>, Option<Change>) {
    let (step, Range { mut start, end }) = (log.entry_sectors(), change.sectors.clone());
    if change.data.is_none() {
        // A trim is charged for each unit that it covers in part, and a small log may have room for only one.
        let (unit, middle) = (
            log.volume().unit_blocks() * BLOCK_SECTORS,
            start.next_multiple_of(step),
        );
        let has_two_edges = start < middle && middle < end && !end.is_multiple_of(unit);
        return match step == unit && has_two_edges && !mutant!(uncut_trims) {
            true => (
                vec![change.clip(start..middle)],
                Some(change.clip(middle..end)),
            ),
            false => (vec![change.clone()], None),
        };
    }
    let count =
        (log.volume().log.quota_bytes / 2 / (step * SECTOR_BYTES as u64)).clamp(1, MAX_ENTRIES);

    let mut pieces = Vec::new();
    while start < end && (pieces.len() as u64) < count {
        let next = (start + 1).next_multiple_of(step).min(end);
        pieces.push(change.clip(start..next));
        start = next;
    }
    (pieces, (start < end).then(|| change.clip(start..end)))
}
