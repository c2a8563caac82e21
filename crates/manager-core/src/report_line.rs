//! The whole reports that wait for a later turn.
//!
//! **Problem.** A server's first report on a link costs the manager work for each of its thousands of volumes, and
//! after a restart a row of the database for each that it exposes. After a power cut all servers report at once. A turn
//! that took them all would outlast the lease, and the patience of the servers themselves.
//!
//! **Rule.** A turn takes whole reports until they have listed so many volumes, and the others wait in order. A report
//! that lists only changes never waits. One that has waited so long that its server is about to hang up is refused, and
//! comes again on the same link.
//!
//! **Invariant.** A server has one place in the line at most.

use std::collections::VecDeque;
use std::time::Duration;

use stonework_map::ServerId;
use stonework_mutant::mutant;

use crate::long_polls::Link;
use crate::settings::Settings;

/// A server waits 6 s for its answer, which leaves only once the turn's changes are durable.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(3);

/// A turn takes so many listed volumes for each review of a tick, which is about 20 of a fleet's servers.
const VOLUMES_PER_REVIEW: usize = 64;

/// Storing a row takes as long as so many listed volumes.
const VOLUMES_PER_ROW: usize = 32;

pub(crate) struct ReportLine {
    waiting: VecDeque<(ServerId, Link)>,
    turn_volumes: usize,
    left_volumes: usize,
}

impl ReportLine {
    pub(crate) fn new(settings: &Settings) -> Self {
        let turn_volumes = settings.reviews_per_tick * VOLUMES_PER_REVIEW;
        Self {
            waiting: VecDeque::new(),
            turn_volumes,
            left_volumes: turn_volumes,
        }
    }

    /// Whether a report that comes now has to wait.
    pub(crate) fn is_in_the_way(&self) -> bool {
        (self.left_volumes == 0 || !self.is_empty()) && !mutant!(takes_all_reports_at_once)
    }

    /// Returns the link of the server's earlier report, which has lost its place to this one.
    pub(crate) fn join(&mut self, server: ServerId, link: Link) -> Option<Link> {
        match self.waiting.iter_mut().find(|it| it.0 == server) {
            Some(place) => Some(std::mem::replace(&mut place.1, link)),
            None => {
                self.waiting.push_back((server, link));
                None
            }
        }
    }

    pub(crate) fn leave(&mut self, link: Link) {
        self.waiting.retain(|it| it.1 != link);
    }

    /// The link whose report is next, if this turn has room for it.
    pub(crate) fn next(&mut self) -> Option<Link> {
        Some(self.waiting.pop_front_if(|_| self.left_volumes > 0)?.1)
    }

    /// A report has listed so many volumes, and changed so many rows.
    pub(crate) fn charge(&mut self, volumes: usize, rows: usize) {
        self.left_volumes = (self.left_volumes).saturating_sub(volumes + rows * VOLUMES_PER_ROW);
    }

    pub(crate) fn end_turn(&mut self) {
        self.left_volumes = self.turn_volumes;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}
