//! The scrub, which finds rot before a second fault does.
//!
//! **Problem.** Data that nobody reads can rot unnoticed. The group then has less redundancy than
//! it believes, and the next fault may be one too many.
//!
//! **Rule.** A *pass* reads and checks every slot and every spilled piece. The journal and the
//! catalog hold nothing that is not also in memory, so a pass replaces them instead of reading
//! them. In the background a pass is spread over the scrub interval, and on request it goes at full
//! speed. So it does once the store keeps finding losses. Each of those costs the member an
//! incarnation, and it would not get in sync for as long as reads found them one by one.
//!
//! **Invariant.** When a pass has ended, all that the store depends on has been either checked or
//! written afresh during that pass. The exception is a pass that losses have begun, which replaces
//! nothing if the file system has no room for a new catalog.

use std::io;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use stonework_map::ExtentId;

use crate::catalog::Catalog;
use crate::format::{FrameNumber, PieceKey};
use crate::io::{Durability, Files, is_out_of_space};
use crate::options::ScrubProgress;
use crate::reader::{ReadSet, Reader, Requester};
use crate::state::{CacheMode, State};
use crate::write_back::WriteBack;

/// How many extents a pass at full speed reads at a time.
const FETCHES_AT_FULL_SPEED: usize = 4;
const MAX_STEPS_PER_TURN: usize = 64;
const SPILLED_PIECES_PER_STEP: usize = 256;
/// After this many losses, a pass at full speed looks for the rest. One bad page seldom makes as many.
const LOSSES_BEFORE_FULL_SPEED: u64 = 10;

/// An empty file that exists from a start on damaged files until the end of the pass that follows.
/// New writes soon hide a gap in the journal or a short file, so a second start could not tell.
pub(crate) const DAMAGED: &str = "damaged";

/// Creates an empty file such as [`DAMAGED`] durably. A file system that is too full for that must
/// not keep the store from starting.
pub(crate) fn mark(files: &dyn Files, name: &str) -> io::Result<()> {
    let created = files.open(name, Durability::OnSync);
    match created.and_then(|_| files.sync()) {
        Err(error) if is_out_of_space(&error) => Ok(()),
        result => result,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum ScrubStage {
    /// The pass waits for the write-backs in flight, and then opens the files afresh by their
    /// names. It would otherwise not notice a file that has been deleted or replaced.
    Reopening,
    /// The pass checks the extents from this bound on.
    Extents(Bound<ExtentId>),
    /// The pass checks the spilled pieces from this bound on.
    Spilled(Bound<PieceKey>),
    /// The pass waits for the journal's tail to reach this frame, and for a new edition of the
    /// catalog.
    Replacing(FrameNumber),
}

pub(crate) struct Scrubber {
    period: Duration,
    stage: ScrubStage,
    /// When the next step in the background is due.
    due_at: Option<Instant>,
    extents_done: usize,
    passes: u64,
    /// Passes go at full speed until there have been this many.
    wanted_passes: u64,
    /// Whether the files were found damaged at the start, and no pass has read them all since.
    suspects_damage: bool,
    /// Whether the pass has begun only because the store kept finding losses.
    is_for_losses: bool,
}

impl Scrubber {
    pub fn new(period: Duration, from: ExtentId) -> Self {
        let stage = ScrubStage::Extents(Included(from));
        Self {
            period,
            stage,
            due_at: None,
            extents_done: 0,
            passes: 0,
            wanted_passes: 0,
            suspects_damage: false,
            is_for_losses: false,
        }
    }

    /// Where a pass would go on after a restart.
    pub fn position(&self) -> ExtentId {
        match self.stage {
            ScrubStage::Extents(Included(extent) | Excluded(extent)) => extent,
            _ => ExtentId::default(),
        }
    }

    /// Begins a pass afresh, at full speed. Returns what the number of passes will be at its end.
    pub fn request(&mut self) -> u64 {
        self.stage = ScrubStage::Reopening;
        self.extents_done = 0;
        self.is_for_losses = false;
        self.wanted_passes = self.passes + 1;
        self.wanted_passes
    }

    /// Begins the pass that finds out what damaged files have lost.
    pub fn request_for_damage(&mut self) {
        self.suspects_damage = true;
        self.request();
    }

    /// Begins a pass if the store keeps finding losses.
    pub fn request_for_losses(&mut self, state: &State) {
        if state.losses >= LOSSES_BEFORE_FULL_SPEED && !self.is_urgent() {
            tracing::warn!("the store keeps finding damage, so it scrubs at full speed");
            self.request();
            self.is_for_losses = true;
        }
    }

    pub fn suspects_damage(&self) -> bool {
        self.suspects_damage
    }

    pub fn is_urgent(&self) -> bool {
        self.passes < self.wanted_passes
    }

    /// Whether no write-back may start, because the files are about to be reopened. A write to a
    /// deleted file could otherwise end after the pass had checked the file that replaces it.
    pub fn holds_write_back(&self) -> bool {
        self.stage == ScrubStage::Reopening
    }

    /// The journal should give up the frames before this one.
    pub fn wanted_tail(&self) -> FrameNumber {
        if let ScrubStage::Replacing(frame) = self.stage {
            frame
        } else {
            0
        }
    }

    pub fn progress(&self, state: &State) -> ScrubProgress {
        let permille =
            (self.extents_done * 1000 / state.table.extent_count().max(1)).min(999) as u16;
        ScrubProgress {
            passes: self.passes,
            running: self.is_urgent(),
            permille,
        }
    }

    /// Takes the steps that are due. Returns when to call it again, or `None` if it waits for the
    /// disk.
    pub fn advance(
        &mut self,
        state: &mut State,
        reader: &mut Reader,
        write_back: &WriteBack,
        catalog: &mut Catalog,
        has_room_for_catalog: bool,
        now: Instant,
    ) -> Option<Instant> {
        let pause = self.period.div_f64(state.table.extent_count() as f64 + 1.0);
        for _ in 0..MAX_STEPS_PER_TURN {
            let max_fetches = if self.is_urgent() {
                FETCHES_AT_FULL_SPEED
            } else {
                1
            };
            self.stage = match self.stage {
                ScrubStage::Reopening if !write_back.is_idle() => return None,
                ScrubStage::Reopening => {
                    let reopened = state
                        .allocator
                        .reopen(&state.disk)
                        .and_then(|()| state.stamps.scrub(&state.allocator))
                        .and_then(|()| state.journal.reopen(&state.disk))
                        .and_then(|()| state.double_write.reopen(&state.disk));
                    reopened.unwrap_or_else(|error| state.disk.fail(&error));
                    ScrubStage::Extents(Unbounded)
                }
                ScrubStage::Extents(_) | ScrubStage::Spilled(_)
                    if reader.scrub_fetches() >= max_fetches =>
                {
                    return None;
                }
                ScrubStage::Extents(from) => {
                    // The pause shrinks as the store gains extents, so a step that was planned
                    // under a longer pause is brought forward.
                    let due_at = self
                        .due_at
                        .map_or(now + pause, |due_at| due_at.min(now + pause));
                    if now < due_at && !self.is_urgent() {
                        self.due_at = Some(due_at);
                        return Some(due_at);
                    }
                    self.due_at = Some(due_at.min(now) + pause);
                    self.check_extent(state, reader, from)
                }
                ScrubStage::Spilled(from) => match check_spilled(state, reader, from) {
                    Some(last) => ScrubStage::Spilled(Excluded(last)),
                    None if reader.scrub_fetches() > 0 => return None,
                    // A new edition that the file system refuses would stop all writers.
                    None if self.is_for_losses && !has_room_for_catalog => ScrubStage::Replacing(0),
                    None => {
                        self.suspects_damage = false;
                        catalog.renew();
                        ScrubStage::Replacing(state.journal.end())
                    }
                },
                ScrubStage::Replacing(frame)
                    if catalog.is_renewing() || state.journal.tail() < frame =>
                {
                    return None;
                }
                ScrubStage::Replacing(_) => {
                    // By now the member has heard of every loss. If a crash undoes the removal,
                    // that only costs another pass.
                    if self.is_urgent() {
                        let removed = state.disk.files.remove(DAMAGED);
                        removed.unwrap_or_else(|error| state.disk.fail(&error));
                    }
                    state.losses = 0;
                    self.is_for_losses = false;
                    self.passes += 1;
                    self.extents_done = 0;
                    ScrubStage::Reopening
                }
            };
        }
        Some(now)
    }

    /// Starts the check of the next extent, and returns the stage that follows.
    fn check_extent(
        &mut self,
        state: &mut State,
        reader: &mut Reader,
        from: Bound<ExtentId>,
    ) -> ScrubStage {
        let Some(extent) = state.table.next_extent(from) else {
            return ScrubStage::Spilled(Unbounded);
        };
        reader.fetch(
            state,
            ReadSet::extent(extent, CacheMode::Nothing),
            Requester::Scrub,
        );
        self.extents_done += 1;
        ScrubStage::Extents(Excluded(extent))
    }
}

/// Starts the check of the next few spilled pieces, and returns the last of them.
fn check_spilled(
    state: &mut State,
    reader: &mut Reader,
    from: Bound<PieceKey>,
) -> Option<PieceKey> {
    let spilled: Vec<_> = state
        .table
        .spilled_from(from)
        .take(SPILLED_PIECES_PER_STEP)
        .collect();
    let last = spilled.last()?.0;

    let wanted = ReadSet {
        cells: SmallVec::new(),
        cache_mode: CacheMode::Nothing,
        spilled,
    };
    reader.fetch(state, wanted, Requester::Scrub);
    Some(last)
}
