//! How the manager has a held log made whole again, while its guest goes on.
//!
//! A server that has been away may lack what no commit has yet, and one that is gone leaves the log without a spare
//! member. One commit mends both, but only if it began afterwards. So each commit names the [`Repair`] that its
//! sender knew when it took the mark.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ServerId, Term};

/// What the volume's next commit would mend.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repair {
    /// The manager's term. A commit that is on its way when a manager starts mends nothing for that one.
    pub term: Term,
    /// Rises whenever one of the volume's servers returns, and with each demand.
    pub number: u64,
    /// Whether the holder must commit now.
    pub is_due: bool,
    /// At most f members of the log, whose seats the manager may fill anew. From taking the mark until it has the
    /// commit's record, the holder counts only the other members.
    pub leavers: Vec<ServerId>,
}

impl Repair {
    /// This one, or a later one from an answer that has overtaken it.
    pub fn or_later(self, known: &Self) -> Self {
        match self.term == known.term && self.number < known.number {
            true => known.clone(),
            false => self,
        }
    }
}
