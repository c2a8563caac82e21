//! Finding, for a closer, the committed versions that may not be complete.
//!
//! **The problem.** A close that hears only of pending versions must count on others to finish a
//! version that a few members have committed. Where m is 4f, moves and liars in turn can take those
//! others away, and a read then misses the version until a liar finishes it.
//!
//! **The rule.** In such a group, a member sends its first list of a generation only after a
//! *survey* of the volume. It asks for its peers' digests, and for their listings of each extent on
//! which m+f members do not agree. It lists each block that had a pending version when the survey
//! began, and each whose committed version m+f members do not reach soon. If those are too many, it
//! waits for its peers.
//!
//! **The invariant.** Each version of an older generation that the member had when its survey began
//! is in a block that it lists, or m correct members have committed that version or a higher one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stonework_map::{BlockId, Code, ExtentId, Generation, Position, Volume, VolumeId};
use stonework_mutant::mutant;

use super::context::MemberContext;
use super::digests::Digest;
use super::listing::{self, CheckedListing};
use super::membership::Membership;
use super::message::Caller;
use crate::storage::Storage;
use crate::wire::{
    DigestEntry, DigestKey, PAGE_ENTRIES, Request, RequestBody, RequestId, ResponseBody,
};
use crate::{IncarnationNotice, Positions, Time, Version};

/// Marks a survey's requests for digests, so that they displace no others, and its repeated requests
/// for a listing, so that a peer which is behind learns that a close waits for it.
pub(super) const STEP: u32 = 1;
/// How many extents of one volume are compared at a time.
const MAX_RUNNING: usize = 8;
/// How long a comparison waits for the last peers, and then between its requests.
const PATIENCE_TICKS: u32 = 3;
/// How often a comparison repeats a request that has no response. More would make a slow peer slower.
const RETRANSMIT_TICKS: u32 = 10 * PATIENCE_TICKS;
/// A survey for which no closer has asked in this time is forgotten.
const LIFETIME: Duration = Duration::from_secs(60);

pub(super) fn is_needed(code: Code) -> bool {
    !code.rules_out_write(2 * code.faults()) && !mutant!(lists_need_no_survey)
}

/// The extents that neither digests nor listings have dealt with so far.
#[derive(Default)]
struct Page {
    task: u64,
    ticks: u32,
    awaited: Positions,
    /// The member's digest of each, and the peers that have the same.
    extents: BTreeMap<ExtentId, (Option<Digest>, Positions)>,
}

impl Page {
    fn request<S: Storage>(
        &self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        let Some(first) = self.extents.keys().next() else {
            return;
        };
        let from = DigestKey {
            volume: first.volume,
            extent: Some(first.index),
        };
        let request = RequestBody::ListDigests {
            notice,
            from,
            is_routine: false,
        };
        let (task, step) = (self.task, STEP);
        for peer in self.awaited.iter() {
            let id = RequestId { task, step };
            membership.send_with_id(context, membership.server(peer), id, request.clone());
        }
    }

    /// The few peers, if any, for which the page has waited long enough.
    fn silent(&self, code: Code) -> Positions {
        if self.ticks >= PATIENCE_TICKS && self.awaited.len() <= code.faults() {
            self.awaited
        } else {
            Positions::default()
        }
    }

    fn handle_digests(&mut self, code: Code, peer: Position, entries: &[DigestEntry]) {
        self.awaited.remove(peer);
        for entry in entries.iter().take(PAGE_ENTRIES) {
            if let DigestEntry::Extent { extent, digest, .. } = entry
                && let Some((own, agreeing)) = self.extents.get_mut(extent)
                && own.is_some()
                && own == digest
            {
                agreeing.insert(peer);
            }
        }
        (self.extents).retain(|_, (_, agreeing)| !are_enough(*agreeing, code));
    }
}

/// The survey of one extent by listings.
struct Comparison {
    task: u64,
    ticks: u32,
    awaited: Positions,
    /// The member's versions that too few peers have reached so far, each with those peers.
    unsettled: Vec<(u16, Version, Positions)>,
}

impl Comparison {
    /// The peers that have yet to reach some of the versions.
    fn lacking(&self, membership: &Membership) -> Positions {
        let lacks = |&peer: &Position| self.unsettled.iter().any(|(.., it)| !it.contains(peer));
        membership.others().iter().filter(lacks).collect()
    }
}

struct Survey {
    generation: Generation,
    asked_at: Time,
    /// Where to look for the next extent, unless the last has been found.
    next: Option<u32>,
    page: Page,
    running: BTreeMap<ExtentId, Comparison>,
    was_pending: BTreeSet<BlockId>,
    unsettled: BTreeSet<BlockId>,
    /// The closer's latest request, which is served when the survey has ended.
    waiting: Option<(Caller, Request)>,
}

impl Survey {
    fn has_ended(&self) -> bool {
        self.next.is_none() && self.page.extents.is_empty() && self.running.is_empty()
    }

    /// Ends each comparison that has nothing left, or has waited enough and has little left.
    fn end_comparisons(&mut self, code: Code, max_unsettled: usize) {
        let silent = self.page.silent(code);
        mutant!(surveys_wait_for_each_extent => let silent = Positions::default());
        self.running.retain(|extent, it| {
            let may_list = ((it.awaited - silent).is_empty() || it.ticks >= PATIENCE_TICKS)
                && self.unsettled.len() + it.unsettled.len() <= max_unsettled;
            if may_list {
                let blocks = it.unsettled.iter().map(|&(index, ..)| extent.block(index));
                self.unsettled.extend(blocks);
            }
            !may_list && !it.unsettled.is_empty()
        });
    }

    /// Takes the member's next extents, and asks the peers for their digests of those.
    fn turn_page<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
        volume: VolumeId,
    ) {
        let mut extents = BTreeMap::new();
        while let Some(index) = self.next
            && extents.len() < PAGE_ENTRIES
        {
            let table = &context.version_table;
            let found = table.next_extent(ExtentId { volume, index });
            let found = found.filter(|it| it.volume == volume);
            self.next = found.and_then(|it| it.index.checked_add(1));
            if let Some(extent) = found.filter(|&it| context.blocks_in(it, membership.id()) > 0) {
                let summary = table.known_summary(extent, Duration::ZERO, context.clock.now);
                extents.insert(extent, (summary.map(|it| it.digest), Positions::default()));
            }
        }
        self.page = Page {
            task: context.new_task(membership.id()),
            ticks: 0,
            awaited: membership.others(),
            extents,
        };
        self.page.request(context, membership, notice);
    }

    /// Returns whether the survey waits for the store to read an extent.
    fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
        volume: VolumeId,
    ) -> bool {
        self.end_comparisons(membership.code(), context.settings.unsettled_blocks);
        while self.running.len() < MAX_RUNNING
            && let Some(&extent) = self.page.extents.keys().next()
            && (self.page.awaited.len() <= membership.code().faults()
                || self.page.ticks >= PATIENCE_TICKS)
        {
            if !context.version_table.storage.is_resident(extent) {
                return true;
            }
            self.page.extents.remove(&extent);
            let own = listing::list(context, membership.id(), None, extent).committed;
            let unsettled: Vec<_> = (own.into_iter())
                .filter(|(_, it)| it.version.rank.generation < self.generation)
                .map(|(index, it)| (index, it.version, Positions::default()))
                .collect();
            if !unsettled.is_empty() {
                let (task, awaited) = (context.new_task(membership.id()), membership.others());
                let request = RequestBody::ListVersions { notice, extent };
                membership.broadcast(context, awaited, task, &request);
                let comparison = Comparison {
                    task,
                    ticks: 0,
                    awaited,
                    unsettled,
                };
                self.running.insert(extent, comparison);
            }
        }
        if self.page.extents.is_empty() && self.next.is_some() {
            self.turn_page(context, membership, notice, volume);
        }
        false
    }
}

/// Whether so many `peers` and the member itself are m+f.
fn are_enough(peers: Positions, code: Code) -> bool {
    let quorum = code.durability_quorum();
    mutant!(surveys_settle_for_m => let quorum = code.decision_quorum());
    peers.len() + 1 >= quorum
}

/// The latest survey of each volume.
#[derive(Default)]
pub(super) struct Surveys(BTreeMap<VolumeId, Survey>);

impl Surveys {
    /// Begins a survey in the volume's generation, unless one has begun.
    pub fn begin<S: Storage>(&mut self, context: &MemberContext<S>, volume: &Volume) {
        let (generation, asked_at) = (volume.generation, context.clock.now);
        if let Some(survey) = (self.0.get_mut(&volume.id)).filter(|it| it.generation == generation)
        {
            survey.asked_at = asked_at;
            return;
        }
        let pending = context.version_table.pending.in_volume(volume.id);
        let pending = pending.filter(|(_, version, _)| !version.is_placeholder());
        let pending = pending.filter(|_| !mutant!(surveys_forget_what_was_pending));
        let survey = Survey {
            generation,
            asked_at,
            next: Some(0),
            page: Page::default(),
            running: BTreeMap::new(),
            was_pending: pending.map(|(block, ..)| block).collect(),
            unsettled: BTreeSet::new(),
            waiting: None,
        };
        self.0.insert(volume.id, survey);
    }

    /// Keeps a closer's request if the volume's survey is running, and otherwise gives it back.
    pub fn hold(&mut self, volume: VolumeId, caller: Caller, request: Request) -> Option<Request> {
        let Some(survey) = self.0.get_mut(&volume).filter(|it| !it.has_ended()) else {
            return Some(request);
        };
        survey.waiting = Some((caller, request));
        None
    }

    pub fn release(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        let ended = self.0.values_mut().filter(|it| it.has_ended());
        ended.filter_map(|it| it.waiting.take())
    }

    /// The blocks that the volume's survey adds to a list.
    pub fn found(&self, volume: VolumeId) -> impl Iterator<Item = BlockId> {
        let survey = self.0.get(&volume).into_iter();
        survey.flat_map(|it| it.was_pending.union(&it.unsettled).copied())
    }

    pub fn is_running(&self) -> bool {
        (self.0.values()).any(|it| !it.has_ended() || it.waiting.is_some())
    }

    /// Returns whether a survey waits for the store to read an extent.
    pub fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) -> bool {
        let mut awaits_disk = false;
        for (&volume, survey) in &mut self.0 {
            awaits_disk |= survey.work(context, membership, notice, volume);
        }
        awaits_disk
    }

    pub fn tick<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        self.0.retain(|id, survey| {
            let volume = context.volumes.get(id);
            volume.is_some_and(|it| !it.is_discarded() && it.generation == survey.generation)
                && context.clock.now < survey.asked_at + LIFETIME
        });
        for Survey { page, .. } in self.0.values_mut() {
            page.ticks = page.ticks.wrapping_add(1);
            if page.ticks.is_multiple_of(PATIENCE_TICKS) {
                page.request(context, membership, notice);
            }
        }
        for (&extent, comparison) in self.0.values_mut().flat_map(|it| &mut it.running) {
            comparison.ticks = comparison.ticks.saturating_add(1);
            if comparison.ticks.is_multiple_of(PATIENCE_TICKS) {
                let request = RequestBody::ListVersions { notice, extent };
                let (task, step) = (comparison.task, STEP);
                let mut peers = comparison.lacking(membership);
                if !comparison.ticks.is_multiple_of(RETRANSMIT_TICKS)
                    && !mutant!(surveys_flood_slow_peers)
                {
                    peers = peers - comparison.awaited;
                }
                comparison.awaited = comparison.awaited | peers;
                for peer in peers.iter() {
                    let (server, id) = (membership.server(peer), RequestId { task, step });
                    membership.send_with_id(context, server, id, request.clone());
                }
            }
        }
        self.work(context, membership, notice);
    }

    /// Forgets what these `peers` have said, because they have restarted or the epoch has ended.
    pub fn withdraw(&mut self, peers: Positions) {
        for (_, agreeing) in self
            .0
            .values_mut()
            .flat_map(|it| it.page.extents.values_mut())
        {
            *agreeing = *agreeing - peers;
        }
        for comparison in self.0.values_mut().flat_map(|it| it.running.values_mut()) {
            for (_, _, reached) in &mut comparison.unsettled {
                *reached = *reached - peers;
            }
        }
    }

    pub fn owns(&self, task: u64) -> bool {
        (self.0.values())
            .any(|it| it.page.task == task || it.running.values().any(|it| it.task == task))
    }

    pub fn handle_response<S: Storage>(
        &mut self,
        context: &MemberContext<S>,
        membership: &Membership,
        peer: Position,
        task: u64,
        response: ResponseBody,
    ) {
        let listing = match response {
            ResponseBody::Versions(listing) => *listing,
            ResponseBody::Digests { entries, .. } => {
                if let Some(survey) = self.0.values_mut().find(|it| it.page.task == task) {
                    (survey.page).handle_digests(membership.code(), peer, &entries);
                }
                return;
            }
            _ => return,
        };
        let mut running = self.0.values_mut().flat_map(|it| &mut it.running);
        let Some((&extent, comparison)) = running.find(|(_, it)| it.task == task) else {
            return;
        };
        let blocks = context.blocks_in(extent, membership.id());
        let Some(listing) = CheckedListing::new(listing, blocks) else {
            return;
        };
        comparison.awaited.remove(peer);
        comparison.unsettled.retain_mut(|(index, own, reached)| {
            if (listing.committed(*index)).is_some_and(|theirs| theirs.version >= *own) {
                reached.insert(peer);
            }
            !are_enough(*reached, membership.code())
        });
    }
}
