//! Which logs a server may speak for after a start. [`Admission`] has the reasons.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Admission, Incarnation, LogSeat, MemberReport, ServerId, Start, Term};
use stonework_mutant::mutant;

/// A disk that is behind goes on from this far above the last heartbeat. The disk that it replaces had come
/// further than that heartbeat said, and would otherwise look sound if it came back.
const POSITION_LEAP: u64 = 1 << 32;

/// Leaves room to count on from whatever a liar reports.
const MAX_POSITION: u64 = u64::MAX / 2;

/// What the manager keeps of one server's runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    incarnation: Incarnation,
    start: Start,
    sound_since: Start,
    /// What the last heartbeat of an admitted run said. It need be saved only now and then.
    position: u64,
}

impl Standing {
    /// Takes a server's report. If that calls for an admission, the manager must save this standing before
    /// it sends the admission, or makes a log with the server.
    pub fn handle_report(
        &mut self,
        server: ServerId,
        report: &MemberReport,
        term: Term,
    ) -> Option<Admission> {
        if report.is_admitted && report.incarnation == self.incarnation {
            self.position = self.position.max(report.position.min(MAX_POSITION));
            return None;
        }

        if report.incarnation != self.incarnation {
            self.start = Start(self.latest(term).0 + 1);
            self.incarnation = report.incarnation;
            if report.position < self.position || report.position == 0 {
                self.sound_since = self.start;
                if !mutant!(admit_former_disk) {
                    self.position = (self.position + POSITION_LEAP).min(MAX_POSITION);
                }
            } else if mutant!(admit_forgets_refusal) {
                self.sound_since = Start(0);
            }
        }
        let Self {
            incarnation,
            start,
            sound_since,
            position,
        } = *self;
        Some(Admission {
            incarnation,
            server,
            start,
            sound_since,
            position,
            term,
        })
    }

    /// The server's seat in a new log.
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

    /// Whether the server has started since it took this seat, so that the log should be retired soon.
    pub fn has_restarted_since(&self, seat: LogSeat) -> bool {
        seat.start < self.start
    }

    /// Whether the server may have forgotten what it stored in this seat, and so says nothing about the log.
    pub fn has_forgotten(&self, seat: LogSeat) -> bool {
        seat.start < self.sound_since
    }
}
