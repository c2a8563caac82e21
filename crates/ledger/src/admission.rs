//! Which logs a server may speak for after a start. [`Admission`] has the reasons.
//!
//! Only the disk that a server had when it took a seat ever speaks for that seat. So a disk that was away
//! for a while has missed nothing that the server has acknowledged in its logs, and speaks for them again.
//! Each disk counts its positions in a range of its own, by which it is known when it comes back.
//!
//! A restored manager lacks the disks that came after its back-up, and may give their ranges to others. So a
//! disk also reports the runs that it was admitted for, which begin where its own tenures do.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Admission, Incarnation, LogSeat, MemberReport, Runs, ServerId, Start, Term};
use stonework_mutant::mutant;

/// A disk that is behind goes on from this far above the last heartbeat. The disk that it replaces had come
/// further than that heartbeat said, and would otherwise look sound if it came back.
const POSITION_LEAP: u64 = 1 << 32;

/// Leaves room to count on from whatever a liar reports.
const MAX_POSITION: u64 = u64::MAX / 2;

/// Bounds what a liar can make the manager store.
const MAX_TENURES: usize = 16;

/// What the manager keeps of one server's runs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    incarnation: Incarnation,
    start: Start,
    /// In order, and never empty. The last is that of the latest run.
    tenures: Vec<Tenure>,
}

/// Some runs in a row on one disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Tenure {
    runs: Range<Start>,
    /// What the disk's last heartbeat in an admitted run said. It need be saved only now and then.
    position: u64,
    /// Where the disk was told to go on when it last came back, until a heartbeat shows that it has.
    offered_position: u64,
    /// Whether the latest run has this disk.
    is_present: bool,
}

impl Tenure {
    fn new(start: Start, position: u64) -> Self {
        Self {
            runs: start..Runs::END,
            position,
            offered_position: position,
            is_present: true,
        }
    }

    /// Whether the disk with these runs was admitted for this tenure.
    fn is_of(&self, disk: &Runs) -> bool {
        disk.ranges().iter().any(|it| it.start == self.runs.start) || mutant!(admit_former_disk)
    }

    /// This tenure, cut where a lost manager has admitted the reporting disk for tenures of its own.
    fn split_for(self, report: &MemberReport) -> Vec<Self> {
        let own = report.sound_runs.ranges().iter().take(MAX_TENURES);
        let own = own.filter(|it| self.runs.contains(&it.start));
        if report.position < self.position || own.clone().all(|it| it.start == self.runs.start) {
            return vec![self];
        }

        let mut cuts = BTreeSet::from([self.runs.start, self.runs.end]);
        cuts.extend((own.flat_map(|it| [it.start, it.end])).filter(|it| self.runs.contains(it)));
        let piece = |(&start, &end)| {
            let taken = Self::new(start, report.position.min(MAX_POSITION));
            let is_taken = taken.is_of(&report.sound_runs);
            Self {
                runs: start..end,
                is_present: self.is_present && is_taken,
                ..if is_taken { taken } else { self.clone() }
            }
        };
        cuts.iter().zip(cuts.iter().skip(1)).map(piece).collect()
    }
}

impl Default for Standing {
    fn default() -> Self {
        Self {
            incarnation: Incarnation::default(),
            start: Start(0),
            tenures: vec![Tenure::new(Start(0), 0)],
        }
    }
}

impl Standing {
    /// That of the latest run.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Whether the report is of another run than the latest. The caller must then make sure that it is
    /// of a later one, before it is [handled](Self::handle_report).
    pub fn is_new_run(&self, report: &MemberReport) -> bool {
        report.incarnation != self.incarnation
    }

    /// Whether the report is of a new run on another disk than that of the latest run, or on an older copy of it.
    pub fn is_other_disk(&self, report: &MemberReport) -> bool {
        if !self.is_new_run(report) {
            return false;
        }
        // A recovery may have found the server, and then only its first disk has the first range of positions.
        if self.start == Start(0) {
            return report.position / POSITION_LEAP != 1;
        }
        let mut next = self.clone();
        next.handle_report(ServerId::default(), report, Term(0));
        !next.sound_runs().any(|runs| runs.contains(&self.start))
    }

    /// Takes a server's report. If that calls for an admission, the manager must save this standing before
    /// it sends the admission, or makes a log with the server.
    pub fn handle_report(
        &mut self,
        server: ServerId,
        report: &MemberReport,
        term: Term,
    ) -> Option<Admission> {
        if self.is_new_run(report) {
            self.start = Start(self.latest(term).0 + 1);
            self.incarnation = report.incarnation;
            let known = std::mem::take(&mut self.tenures).into_iter();
            let known_count = known.len();
            self.tenures = known.flat_map(|it| it.split_for(report)).collect();
            if self.tenures.len() > known_count {
                // The lost manager has judged which of its earlier runs the disk keeps.
                (self.tenures.iter_mut())
                    .for_each(|it| it.is_present = it.is_of(&report.sound_runs));
            }
            let is_last = (self.tenures.last()).is_some_and(|it| it.is_of(&report.sound_runs));
            if !is_last || report.position < self.position() || report.position == 0 {
                self.change_disk(report);
            } else if mutant!(admit_forgets_refusal) {
                self.tenures = vec![Tenure::new(Start(0), self.position())];
            }
        } else if report.is_admitted {
            let position = self.position().max(report.position.min(MAX_POSITION));
            let present = self.tenures.iter_mut().filter(|it| it.is_present);
            present.for_each(|it| (it.position, it.offered_position) = (position, position));
            return None;
        }

        Some(Admission {
            incarnation: self.incarnation,
            server,
            start: self.start,
            sound_runs: self.sound_runs().cloned().collect(),
            position: self.position(),
            term,
        })
    }

    /// The latest run has begun on a disk which is not that of the run before.
    fn change_disk(&mut self, report: &MemberReport) {
        let position = report.position;
        let leapt = (self.position() + POSITION_LEAP).min(MAX_POSITION);
        mutant!(admit_former_disk => let leapt = self.position());
        for tenure in &mut self.tenures {
            let is_reached = |&from: &u64| (from.max(1)..from + POSITION_LEAP).contains(&position);
            let reached = [tenure.offered_position, tenure.position]
                .into_iter()
                .find(is_reached)
                .filter(|_| tenure.is_of(&report.sound_runs));
            if let Some(reached) = reached {
                (tenure.position, tenure.offered_position) = (reached, leapt);
            }
            tenure.is_present = reached.is_some();
            tenure.runs.end = tenure.runs.end.min(self.start);
        }
        self.tenures.push(Tenure::new(self.start, leapt));
    }

    /// Forgets earlier disks if there are too many, and first those that have none of the server's
    /// `seats` in today's logs.
    pub fn prune(&mut self, seats: &[LogSeat]) {
        while self.tenures.len() > MAX_TENURES {
            let is_unused = |it: &Tenure| !seats.iter().any(|seat| it.runs.contains(&seat.start));
            let unused = self.tenures[..MAX_TENURES].iter().position(is_unused);
            self.tenures.remove(unused.unwrap_or(0));
        }
    }

    /// Whether an admitted run has reported. Until then, the position has only leapt.
    pub fn has_used_a_disk(&self) -> bool {
        !self.position().is_multiple_of(POSITION_LEAP)
    }

    fn position(&self) -> u64 {
        self.tenures.last().map_or(0, |it| it.position)
    }

    fn sound_runs(&self) -> impl Iterator<Item = &Range<Start>> {
        (self.tenures.iter().filter(|it| it.is_present)).map(|it| &it.runs)
    }

    /// The server's seat in a new log, or in place of a leaver.
    pub fn seat(&self, server: ServerId, term: Term) -> LogSeat {
        let start = self.latest(term);
        mutant!(seats_from_backup => let start = self.start);
        LogSeat { server, start }
    }

    /// A number that no admitted run is above. This standing may be from a back-up, and so miss runs
    /// that were admitted in earlier terms.
    fn latest(&self, term: Term) -> Start {
        self.start.max(Start::beginning_of(term))
    }

    /// Whether the server has started since it took this seat.
    pub fn has_restarted_since(&self, seat: LogSeat) -> bool {
        seat.start < self.start
    }

    /// Whether the server may have forgotten what it stored in this seat, and so says nothing about the log.
    pub fn has_forgotten(&self, seat: LogSeat) -> bool {
        !self.sound_runs().any(|runs| runs.contains(&seat.start))
    }
}
