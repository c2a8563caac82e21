//! Bringing one extent's committed versions up to those of the peers. Pieces follow later, by a pull.
//!
//! A block is caught up once m other members, having seen this member's Void, report versions at or below its own. It
//! moves up to a version that f+1 of them report, and otherwise finishes the versions that they report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use smallvec::SmallVec;
use stonework_map::{BlockId, ExtentId, MAX_BLOCKS_IN_EXTENT, Position, Volume};

use super::common::Common;
use super::place::Place;
use super::promise;
use super::strips::Strips;
use crate::storage::Storage;
use crate::wire::{Ask, Listing, RequestId};
use crate::{BlockSet, Offence, Opened, Positions, Version};

/// The most mends at a time in one group: for the survey, and in all, counting those that clients wait for.
const MOST_IN_BACKGROUND: usize = 2;
const MOST_RUNNING: usize = 16;
/// A mend that is stuck this long goes to the back of the queue.
const MOST_TICKS: u32 = 30;
/// How long one catching up waits, in all, for peers that could refute rumours. After that it believes them.
const RUMOUR_TICKS: u32 = 200;
/// A mend's cost to the throttle: a little for each block, whose record every member must read, and for each that is
/// listed about what one member sends of it.
const LOOKED_UP_BYTES: usize = 16;
const LISTED_BYTES: usize = 64;

/// A listing that is in order and inside its volume.
struct View {
    listing: Listing,
    /// For each block, one more than its place in `listing.committed`; zero if it is unwritten.
    places: Vec<u16>,
}

impl View {
    fn new(listing: Listing, blocks: u16) -> Option<Self> {
        fn is_sound<T>(list: &[(u16, T)], blocks: u16) -> bool {
            list.is_sorted_by(|left, right| left.0 < right.0) && list.last().is_none_or(|last| last.0 < blocks)
        }
        (is_sound(&listing.committed, blocks) && is_sound(&listing.unsettled, blocks)).then_some(())?;
        let mut places = vec![0; MAX_BLOCKS_IN_EXTENT];
        (1..).zip(&listing.committed).for_each(|(place, (index, _))| places[usize::from(*index)] = place);
        Some(Self { listing, places })
    }

    /// The blocks of which it says anything but that they are unwritten.
    fn mentioned(&self) -> BlockSet {
        let Listing { committed, unsettled, lost, .. } = &self.listing;
        *lost | committed.iter().map(|(index, _)| *index).chain(unsettled.iter().map(|(index, _)| *index)).collect()
    }

    /// `None` if the member says nothing of the block.
    fn committed(&self, index: u16) -> Option<&Opened> {
        let place = usize::from(self.places[usize::from(index)]).checked_sub(1);
        let committed = place.map_or(&Opened::UNWRITTEN, |place| &self.listing.committed[place].1);
        (!self.listing.lost.contains(index)).then_some(committed)
    }

    /// The highest version that the member has committed, holds or has swept.
    fn highest(&self, index: u16) -> Option<Version> {
        let unsettled = self.listing.unsettled.binary_search_by_key(&index, |(index, _)| *index).ok();
        Some(self.committed(index)?.version).max(unsettled.map(|at| self.listing.unsettled[at].1))
    }
}

struct Mend {
    task: u64,
    strips: Strips,
    /// The blocks that are not known to be up to date.
    open: BlockSet,
    /// Those of them that are, but for a flag that only f peers have given, while too few others have spoken.
    rumoured: BlockSet,
    /// Each peer's first listing, and its latest. The first sets the bar, so that busy writers cannot keep raising it.
    views: BTreeMap<Position, (View, Option<View>)>,
    /// While a handover is owed: this member's versions when it asked. Later ones are not its to hand over.
    to_hand_over: Vec<Version>,
    has_news: bool,
    /// Those that have not answered since they were last asked.
    awaited: Positions,
    ticks: u32,
}

impl Mend {
    fn latest(&self) -> impl Iterator<Item = (Position, &View)> {
        self.views.iter().map(|(member, (first, latest))| (*member, latest.as_ref().unwrap_or(first)))
    }

    /// What each peer first said of a block, leaving out a listing that said nothing of it.
    fn first(&self, index: u16) -> impl Iterator<Item = &View> {
        let speaks = move |view: &&View| view.committed(index).is_some();
        self.views
            .values()
            .filter_map(move |(first, latest)| Some(first).filter(speaks).or(latest.as_ref().filter(speaks)))
    }
}

#[derive(Default)]
pub(super) struct Mends {
    running: BTreeMap<ExtentId, Mend>,
    queue: VecDeque<ExtentId>,
    /// What is in the queue and still wanted.
    queued: BTreeSet<ExtentId>,
    /// Those whose listings have come since the last tick.
    heard: Positions,
    /// The ticks of this catching up in which a mend was stuck on a rumour.
    rumour_ticks: u32,
}

impl Mends {
    pub fn want(&mut self, extent: ExtentId) {
        if self.queued.insert(extent) {
            self.queue.push_back(extent);
        }
    }

    /// Forgets what has been heard of the extent, and queues it.
    pub fn restart(&mut self, extent: ExtentId) {
        self.running.remove(&extent);
        self.want(extent);
    }

    pub fn start_over(&mut self) {
        std::mem::take(&mut self.running).into_keys().for_each(|extent| self.want(extent));
    }

    pub fn len(&self) -> usize {
        self.running.len() + self.queued.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A mend that has waited a tick is stuck on its peers, and leaves its turn to another.
    pub fn has_backlog(&self) -> bool {
        let fresh = self.running.values().filter(|mend| mend.ticks < 2).count();
        !self.queued.is_empty() && fresh < MOST_IN_BACKGROUND && self.running.len() < MOST_RUNNING / 2
    }
}

impl Place {
    /// A client waits for blocks of this extent, so it goes first.
    pub fn mend_now<S: Storage>(&mut self, common: &mut Common<S>, extent: ExtentId) {
        let has_room = self.mends.running.len() < MOST_RUNNING && !self.mends.running.contains_key(&extent);
        if has_room && self.greeting.is_speaking() && self.progress.take_early(extent) {
            self.begin_mend(common, extent);
        }
    }

    fn begin_mend<S: Storage>(&mut self, common: &mut Common<S>, extent: ExtentId) {
        let task = common.new_task(self.group.id);
        self.mends.queued.remove(&extent);
        let (views, to_hand_over) = (BTreeMap::new(), self.versions_to_hand_over(common, extent));
        let blocks = common.volume_of(extent, self.group.id).map_or(0, |volume| volume.blocks_in(extent.index));
        let strips = Strips::new(&mut common.holdings, extent, blocks);
        let mend = Mend {
            task,
            strips,
            open: BlockSet::ALL,
            rumoured: BlockSet::default(),
            views,
            to_hand_over,
            has_news: false,
            awaited: self.others(),
            ticks: 0,
        };
        self.mends.running.insert(extent, mend);
        self.ask_for_listings(common, extent, self.others());
    }

    fn ask_for_listings<S: Storage>(&self, common: &mut Common<S>, extent: ExtentId, members: Positions) {
        if let (Some(notice), Some(mend)) = (self.greeting.notice(), self.mends.running.get(&extent)) {
            let list = Ask::List { notice, extent, known: mend.strips.digests.clone() };
            self.ask(common, members, RequestId { task: mend.task, step: 0 }, &list);
        }
    }

    pub fn take_listing<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        from: Position,
        task: u64,
        mut listing: Listing,
    ) {
        let peers = self.others().len();
        self.mends.heard.insert(from);
        let Some((&extent, mend)) = self.mends.running.iter_mut().find(|(_, mend)| mend.task == task) else { return };
        if let Some(volume) = &listing.volume
            && (volume.claim().id != extent.volume || common.learn_signed_volume(volume).is_err())
        {
            return self.accuse(common, from, Offence::Forgery);
        }
        let listed_bytes = listing.committed.len() * LISTED_BYTES;
        mend.strips.restore(&mut listing);
        let volume = common.volumes.get(&extent.volume).filter(|volume| volume.group_of(extent.index) == self.group.id);
        let Some(view) = View::new(listing, volume.map_or(0, |volume| volume.blocks_in(extent.index))) else {
            return self.accuse(common, from, Offence::Malformed);
        };
        match mend.views.get_mut(&from) {
            Some((_, latest)) => *latest = Some(view),
            None => {
                common.spend(listed_bytes / peers);
                mend.views.insert(from, (view, None));
            }
        }
        mend.awaited.remove(from);
        mend.has_news = true;
    }

    pub fn tick_mends<S: Storage>(&mut self, common: &mut Common<S>) {
        let (mut again, others) = (Vec::new(), self.others());
        let heard = std::mem::take(&mut self.mends.heard);
        if self.progress.is_complete() {
            self.mends.rumour_ticks = 0;
        } else if self.mends.running.values().any(|mend| mend.ticks > 0 && !mend.rumoured.is_empty()) {
            self.mends.rumour_ticks += 1;
        }
        for (&extent, mend) in &mut self.mends.running {
            mend.ticks += 1;
            mend.has_news = true;
            if mend.ticks.is_multiple_of(3) {
                // A peer that is working through its questions is slow, and more of them would make it slower.
                let members = others - (mend.awaited & heard);
                mend.awaited = others;
                again.push((extent, members, mend.ticks >= MOST_TICKS));
            }
        }
        for (extent, members, is_stuck) in again {
            if is_stuck { self.mends.restart(extent) } else { self.ask_for_listings(common, extent, members) }
        }
    }

    /// Weighs the listings of one mend that has news, and begins the next if there is room.
    pub fn mend<S: Storage>(&mut self, common: &mut Common<S>) {
        let quorum = self.code().data();
        let is_ripe = |mend: &Mend| mend.has_news && mend.views.len() >= quorum;
        let ripe = self.mends.running.extract_if(.., |_, mend| is_ripe(mend)).next();
        if let Some((extent, mut mend)) = ripe {
            mend.has_news = false;
            self.weigh_listings(common, extent, &mut mend);
            // Records that were lost just now need a new term, and listings that come after it.
            if !common.holdings.newly_lost.contains(&extent) {
                self.progress.catch_up(extent, mend.open, mend.rumoured);
            }
            if !mend.open.is_empty() {
                self.mends.running.insert(extent, mend);
            }
            self.is_stirred = true;
        }
        while self.mends.has_backlog()
            && !common.is_throttled()
            && let Some(extent) = self.mends.queue.pop_front_if(|extent| {
                !self.mends.queued.contains(extent) || common.holdings.storage.is_at_hand(*extent)
            })
        {
            if self.mends.queued.contains(&extent) {
                let blocks = common.volume_of(extent, self.group.id).map_or(0, |volume| volume.blocks_in(extent.index));
                common.spend(usize::from(blocks) * LOOKED_UP_BYTES);
                self.begin_mend(common, extent);
            }
        }
    }

    fn weigh_listings<S: Storage>(&mut self, common: &mut Common<S>, extent: ExtentId, mend: &mut Mend) {
        let Some(volume) = common.volume_of(extent, self.group.id).cloned() else {
            mend.open = BlockSet::default();
            return;
        };
        let (behind, blocks) = (self.progress.behind(extent), volume.blocks_in(extent.index));
        // A block that is unwritten here and in every listing is in order, and most of a young extent's are.
        let lost = common.holdings.lost.get(&extent).copied().unwrap_or_default();
        let views = mend.views.values().flat_map(|(first, latest)| std::iter::once(first).chain(latest));
        mend.open =
            mend.open & views.fold(common.holdings.storage.occupied(extent) | lost, |set, it| set | it.mentioned());
        mend.rumoured = BlockSet::default();
        for block in mend.open.iter().map(|index| extent.block(index)) {
            let is_done = block.index >= blocks
                || self.weigh_block(common, &volume, block, mend).is_some_and(|own| {
                    !behind.contains(block.index) || self.weigh_flags(common, &volume, block, &own, mend)
                });
            if is_done && !common.holdings.newly_lost.contains(&extent) {
                common.holdings.note_found(block);
                mend.open.remove(block.index);
            }
        }
    }

    /// Moves the block up as far as the listings allow, and returns its version if that is far enough.
    fn weigh_block<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        volume: &Volume,
        block: BlockId,
        mend: &Mend,
    ) -> Option<Version> {
        let (index, quorum) = (block.index, self.code().data());
        let latest: SmallVec<[_; 12]> =
            mend.latest().filter_map(|(member, view)| Some((member, view.committed(index)?))).collect();
        let own = self.follow(common, volume, block, &latest);
        let is_below = |view: &&View| view.committed(index).is_some_and(|committed| committed.version <= own);
        if mend.first(index).filter(is_below).count() < quorum {
            // Writers usually finish their own writes within a tick.
            let higher = latest.iter().filter(|(_, opened)| mend.ticks > 0 && opened.version > own);
            higher.for_each(|(member, opened)| _ = self.finish(common, block, opened, *member));
            return None;
        }
        let is_owed = own != Version::UNWRITTEN && mend.to_hand_over.get(usize::from(index)) == Some(&own);
        if is_owed && !self.is_shared(latest.iter().filter(|(_, opened)| opened.version >= own).count()) {
            let is_seen_to = match self.is_shared(latest.len()) {
                true => self.has_heard_enough(mend) && self.hand_over(common, block),
                false => {
                    self.handover.has_gaps = !self.handover.may_wait(mend.ticks);
                    self.handover.has_gaps
                }
            };
            if !is_seen_to {
                return None;
            }
        }
        Some(own)
    }

    fn has_heard_enough(&self, mend: &Mend) -> bool {
        mend.ticks > 0 || mend.views.len() == self.others().len()
    }

    /// An old disk may have forgotten that it held a higher version, and handed it on. So the block takes over its peers'
    /// flag, up to where m of them rule that out, and their promise. False if it is too early to tell.
    fn weigh_flags<S: Storage>(
        &self,
        common: &mut Common<S>,
        volume: &Volume,
        block: BlockId,
        own: &Version,
        mend: &mut Mend,
    ) -> bool {
        let (quorum, faults) = (self.code().data(), self.code().faults());
        let mut marks: SmallVec<[_; 12]> =
            mend.first(block.index).filter_map(|view| view.highest(block.index)).collect();
        marks.sort_unstable();
        let (bound, seconded) = (marks[quorum - 1], marks[marks.len() - 1 - faults]);
        if bound <= *own || !self.has_heard_enough(mend) {
            return bound <= *own;
        }
        // A flag spreads to whoever restarts, and never goes until a write does away with it. One that only liars may have
        // given is not kept while the other peers may yet refute it.
        let is_rumour = bound > seconded && self.mends.rumour_ticks < RUMOUR_TICKS;
        let height = if is_rumour { seconded } else { bound };
        if height > *own {
            common
                .holdings
                .mark_unsettled(block, promise::relearn(self.code(), &marks, height, own, volume.generation));
        }
        if is_rumour {
            mend.rumoured.insert(block.index);
        }
        !is_rumour
    }

    /// Commits the highest version that f+1 peers report as committed, so a correct one. Returns the block's own.
    pub fn follow<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        volume: &Volume,
        block: BlockId,
        reports: &[(Position, &Opened)],
    ) -> Version {
        let (record, faults) = (common.holdings.record_or_blank(block), self.code().faults());
        let mut highest = &record.committed;
        for &(_, opened) in reports {
            if opened.version > highest.version && reports.iter().filter(|(_, other)| *other == opened).count() > faults
            {
                highest = opened;
            }
        }
        let piece_len = self.code().piece_len(volume.block_len());
        let is_held = match highest.version > record.committed.version {
            true => common.holdings.commit(block, highest, &record, piece_len, common.clock.now),
            false => record.held,
        };
        if !is_held {
            self.pulls.want(block.extent);
        }
        highest.version
    }
}
