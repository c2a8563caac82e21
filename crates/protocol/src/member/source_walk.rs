//! Going through all the extents of one source, one at a time and under the rebuild throttle.
//!
//! A source takes no writes. So the walk can stay at an extent, and ask for its listing again and
//! again, until the member has got as far as its caller demands.

use std::collections::VecDeque;

use stonework_map::{ExtentId, ServerId};

use super::context::MemberContext;
use super::listing::CheckedListing;
use super::membership::Membership;
use crate::IncarnationNotice;
use crate::storage::Storage;
use crate::wire::{DigestEntry, DigestKey, PAGE_ENTRIES, RequestBody, ResponseBody};

/// The pause before a request is sent again, because it got no response or one that is not enough.
const RETRY_TICKS: u32 = 5;
/// What one extent costs the rebuild throttle.
const BYTES_PER_EXTENT: usize = 24 << 10;

pub(super) struct SourceWalk {
    pub source: ServerId,
    /// That of the request that awaits its response.
    task: Option<u64>,
    ticks: u32,
    /// What is left of the source's last page of extents.
    extents: VecDeque<ExtentId>,
    /// Where its next page begins, unless that was the last.
    next_page: Option<DigestKey>,
}

impl SourceWalk {
    pub fn new(source: ServerId) -> Self {
        Self {
            source,
            task: None,
            ticks: 0,
            extents: VecDeque::new(),
            next_page: Some(DigestKey::default()),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.extents.is_empty() && self.next_page.is_none()
    }

    /// Whether a response is to the request that is awaited.
    pub fn owns(&self, from: ServerId, task: u64) -> bool {
        (self.source, self.task) == (from, Some(task))
    }

    pub fn tick(&mut self) {
        self.ticks = self.ticks.saturating_add(1);
    }

    /// Sends the next request, or the last one again, if that is due.
    pub fn work<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        notice: IncarnationNotice,
    ) {
        if self.task.is_some() && self.ticks < RETRY_TICKS || context.is_throttled() {
            return;
        }

        let request = match (self.extents.front(), self.next_page) {
            (Some(&extent), _) if !context.version_table.storage.is_resident(extent) => return,
            (Some(&extent), _) => RequestBody::ListVersions { notice, extent },
            (None, Some(from)) => RequestBody::ListDigests {
                notice,
                from,
                is_routine: false,
            },
            (None, None) => return,
        };
        context.charge_for_rebuild(BYTES_PER_EXTENT);
        let task = *(self.task).get_or_insert_with(|| context.new_task(membership.id()));
        self.ticks = 0;
        membership.send(context, self.source, task, request);
    }

    /// Takes a page of the source's extents, or a listing. The walk goes on to the next extent if
    /// the listing `is_covered`, or its volume is deleted.
    pub fn handle_response<S: Storage>(
        &mut self,
        context: &mut MemberContext<S>,
        membership: &Membership,
        response: ResponseBody,
        is_covered: impl FnOnce(&mut MemberContext<S>, ExtentId, &CheckedListing) -> bool,
    ) {
        match (response, self.extents.front()) {
            (ResponseBody::Digests { entries, .. }, None) => self.handle_page(&entries),
            (ResponseBody::Versions(listing), Some(&extent)) => {
                let volume = context.volumes.get(&extent.volume);
                let is_deleted = volume.is_some_and(|volume| volume.is_discarded());
                let blocks = context.blocks_in(extent, membership.id());
                if is_deleted
                    || CheckedListing::new(*listing, blocks)
                        .is_some_and(|listing| is_covered(context, extent, &listing))
                {
                    self.extents.pop_front();
                    self.task = None;
                }
            }
            _ => {}
        }
    }

    fn handle_page(&mut self, entries: &[DigestEntry]) {
        let extent = |entry: &DigestEntry| match entry {
            DigestEntry::Extent { extent, .. } => Some(*extent),
            DigestEntry::Volume(_) => None,
        };
        let page = entries.iter().take(PAGE_ENTRIES);
        self.extents = page.filter_map(extent).collect();
        // The next page begins with this one's last entry, which is merely compared twice.
        self.next_page = entries.get(PAGE_ENTRIES - 1).map(DigestEntry::key);
        self.task = None;
    }
}
