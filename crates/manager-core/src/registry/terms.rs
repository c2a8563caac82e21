//! Terms, and the ids that each term gives out.
//!
//! A manager cannot tell its database from an old copy, whose counters would give out terms and ids again.
//! So no term goes on from the counters of the last.
//!
//! - A term follows the wall clock. If that is behind, the term leaps by chance, so that two managers on one
//!   copy get different ones.
//! - The numbers of volumes, attachments and revocations begin at a multiple of the term.
//! - Each term leaves a [trace](stonework_control::Revocation::trace) on the servers. Its number is signed, so one
//!   server can prove to a manager on an older state that the term has been used.
//! - The ids of groups and servers are too short for that. Each term counts them from a place that it draws
//!   by chance. Two terms that give out k ids between them have one in common with a chance of k in 2^31.

use std::time::Duration;

use stonework_map::{GroupId, ServerId, Term, VolumeId};

use super::Registry;

/// The key of a log entry that only moves the count of changes on.
const NO_REQUEST: u128 = u128::MAX;

/// A term is a time in milliseconds, and its numbers begin at this multiple of it. That is more than a
/// manager can use in the time.
const NUMBERS_PER_TERM: u64 = 1024;

/// Up to this term, the numbers stay within the integers that JSON keeps exact.
pub(crate) const MAX_TERM: Term = Term((1 << 53) / NUMBERS_PER_TERM);

const MAX_TERM_LEAP: u32 = 1 << 20;

/// The term that gave out this number, or a slightly higher one.
pub(crate) fn term_of(number: u64) -> Term {
    Term(number / NUMBERS_PER_TERM)
}

impl Registry {
    /// Begins a term above the state's and above `known`. `wall_clock` is the time since 1970.
    pub(crate) fn begin_term(&mut self, wall_clock: Duration, known: Term) {
        let meta = &self.state.meta;
        let has_past = meta.term > Term(0) || meta.is_recovering;
        let (last, clock_ms) = (meta.term.max(known).0, wall_clock.as_millis() as u64);
        let term = Term(match clock_ms < last {
            true => last + 1 + u64::from(draw(wall_clock.as_nanos()) % MAX_TERM_LEAP),
            false => clock_ms.max(last + 1),
        });
        if has_past {
            // This empty change keeps the last count in the log, so that a request which was stamped
            // with it is not taken for one of a lost history.
            let count = self.count_applied();
            self.note_applied(count, NO_REQUEST, Vec::new());
            let meta = &mut self.state.meta;
            meta.last_number = (meta.last_number.max(count) + 1).max(term.0 * NUMBERS_PER_TERM);
            meta.first_number = meta.last_number;
            meta.last_group = draw(term.0.into());
            meta.last_server = meta.last_group;
            self.leave_trace("the manager's last term");
        }
        let strict = self
            .strict_terms
            .get(&())
            .filter(|it| it.1 == self.meta.term);
        let first = strict.map_or(term, |it| it.0);
        self.state.strict_terms.insert((), (first, term));
        self.state.meta.term = term;
        self.unchecked.clone_from(&self.kept_volumes);
        self.inherited_epochs.clone_from(&self.kept_volumes);
        self.agreeing_servers.clear();
        self.barrier_books.clear();
        self.group_changes = Default::default();
        self.strays.retain(|_, it| it.is_deleted);
        // The last term may have been an earlier release's.
        self.trace_tokens();
    }

    /// Whether an earlier release may have signed the volume's next record. It has not if this one has made
    /// the log, or has checked it since.
    pub(crate) fn may_have_legacy_successor(&self, id: VolumeId) -> bool {
        let latest = self.volume(id).log.term().max(self.meta.checked_term);
        self.strict_terms.get(&()).is_none_or(|it| latest < it.0)
    }

    /// Whether the volume may have been made before the last term that has checked every log.
    pub(super) fn predates_checked_term(&self, id: VolumeId) -> bool {
        id.0 < self.meta.checked_term.0 * NUMBERS_PER_TERM
    }

    pub(crate) fn next_group_id(&self) -> GroupId {
        let mut ids = (self.meta.last_group + 1..).map(GroupId);
        ids.find(|id| !self.groups.contains_key(id))
            .expect("half of all ids lie ahead")
    }

    pub(super) fn take_server_id(&mut self) -> ServerId {
        let is_unused = |&id: &ServerId| {
            !self.servers.contains_key(&id)
                && self.retired_keys.values().all(|it| it.server != Some(id))
        };
        let mut ids = (self.meta.last_server + 1..).map(ServerId);
        let id = ids.find(is_unused).expect("half of all ids lie ahead");
        self.state.meta.last_server = id.0;
        id
    }
}

/// 31 bits that look random. A simulation must be able to repeat them.
fn draw(seed: u128) -> u32 {
    let hash = blake3::hash(&seed.to_le_bytes());
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 1
}
