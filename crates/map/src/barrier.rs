//! How a reader has a holder commit.
//!
//! Only the holder knows its writes until they are committed. So a reader that needs them asks the manager for a
//! *barrier*, and the holder names that in the next commit that it begins. Such a commit has every write that was
//! acknowledged before the reader asked.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Term;

/// One demand for a commit. No two managers have one term, so a commit that is on its way when a manager starts
/// can name none of that one's barriers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Barrier {
    /// The term of the manager that demands it.
    pub term: Term,
    /// Counts the volume's barriers in that term, from 1.
    pub number: u64,
}

/// How far a volume's barriers have come in one term. They are demanded and passed one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Barriers {
    /// The manager's term.
    pub term: Term,
    /// The number of the last one that a reader has been given.
    pub asked: u64,
    /// The number of the last one that a signed commit names.
    pub passed: u64,
}

impl Barriers {
    /// The barrier that the holder's next commit is to name.
    pub fn demanded(self) -> Option<Barrier> {
        self.waiting(self.passed.saturating_add(1))
    }

    /// The barrier for which a reader waits if these come with the answer to its petition.
    pub fn newest(self) -> Option<Barrier> {
        self.waiting(self.asked)
    }

    /// Whether the record that has come with these has a commit that began after the barrier was asked for.
    pub fn has_passed(self, barrier: Barrier) -> bool {
        self.term == barrier.term && self.passed >= barrier.number
    }

    /// These barriers, or whatever is later in an answer that has overtaken them.
    pub fn or_later(self, known: Self) -> Self {
        match self.term == known.term {
            true => Self {
                asked: self.asked.max(known.asked),
                passed: self.passed.max(known.passed),
                ..self
            },
            false => self,
        }
    }

    fn waiting(self, number: u64) -> Option<Barrier> {
        let term = self.term;
        (self.asked > self.passed).then_some(Barrier { term, number })
    }
}
