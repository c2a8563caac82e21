//! What the manager keeps of the volumes that one report lists.
//!
//! **Problem.** A server may have more volumes than one request can list, and a limit that followed from the state
//! would shut out the very reports that show an old state to be old.
//!
//! **Rule.** A report comes in pages, and counts only once all of them have come, in order and on one link. A manager
//! that went by some of them could take a clone that it has forgotten for gone, and free the clone's blocks.
//!
//! **Invariant.** However many pages a liar sends, it has one status for each volume of the state at most.

use rustc_hash::FxHashMap;
use stonework_control::{HeartbeatReport, Refusal, RefusalKind};
use stonework_map::{ServerId, ShareStatus, Term, VolumeId, VolumeStatus};
use stonework_mutant::mutant;

use crate::long_polls::Link;
use crate::registry::Registry;

/// The most volumes whose records a server is asked to show in one report.
const MAX_WANTED: usize = 16;

#[derive(Default)]
pub(crate) struct Listing {
    /// The statuses of the volumes that the state has.
    pub(crate) volumes: FxHashMap<VolumeId, VolumeStatus>,
    /// Some of the volumes of which the server claims newer records than the manager's.
    pub(crate) ahead_in: Vec<VolumeId>,
    /// Whether `volumes` lacks something that was listed, or any of that is news to the manager.
    pub(crate) has_news: bool,
    pub(crate) lacks_parts: bool,
}

impl Listing {
    fn add(&mut self, state: &Registry, mut status: VolumeStatus) {
        self.lacks_parts |= status.shares.iter().any(|it| it.lacking_parts > 0);

        let known = state.volumes.get(&status.volume).map(|entry| &entry.record);
        let has_new_epoch =
            |it: &ShareStatus| (state.groups.get(&it.group)).is_none_or(|own| own.epoch < it.epoch);
        let is_ahead = state.known_revision(status.volume) < status.revision
            || status.revision > 0 && status.shares.iter().any(has_new_epoch);
        if is_ahead && self.ahead_in.len() < MAX_WANTED {
            self.ahead_in.push(status.volume);
        }
        self.has_news |= is_ahead
            || known.is_none_or(|it| {
                status.revision > it.revision || status.shares.len() > it.shares.len()
            });
        if let Some(known) = known {
            status.shares.truncate(known.shares.len());
            status.shares.shrink_to_fit();
            self.volumes.insert(status.volume, status);
        }
    }
}

/// Where a report's next page must come. A new term forgets records that an earlier page was judged by.
type NextPage = (Link, Term, u32);

/// The reports of which some pages have come.
#[derive(Default)]
pub(crate) struct Listings(FxHashMap<ServerId, (NextPage, Listing)>);

impl Listings {
    /// Takes the volumes out of a page. Returns those of the whole report, if this page is its last.
    pub(crate) fn handle_page(
        &mut self,
        registry: &Registry,
        (server, link): (ServerId, Link),
        report: &mut HeartbeatReport,
    ) -> Result<Option<Listing>, Refusal> {
        let (term, number) = (registry.meta.term, report.page.number);
        let mut listing = match self.0.remove(&server) {
            _ if number == 0 || mutant!(forgets_earlier_pages) => Listing::default(),
            Some((next, listing)) if next == (link, term, number) => listing,
            _ if mutant!(takes_any_page) => Listing::default(),
            _ => {
                let message = "the manager lacks the earlier pages of this report";
                return Err(Refusal::new(RefusalKind::NotFound, message));
            }
        };
        for status in std::mem::take(&mut report.member.volumes) {
            listing.add(registry, status);
        }
        if !report.page.is_followed {
            return Ok(Some(listing));
        }
        let next = (link, term, number.wrapping_add(1));
        self.0.insert(server, (next, listing));
        Ok(None)
    }

    pub(crate) fn forget(&mut self, server: ServerId) {
        self.0.remove(&server);
    }
}
