//! What the manager and a group's members tell each other before the group's next record is signed.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadRecord, Group, Incarnation, PublicKey, Record, Signed, Term, Verified};

/// A group's next record, which nobody may act on. Members keep it for a restored manager to find.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupProposal {
    /// The term of the manager that proposes it. One term has one proposal after a revision.
    pub term: Term,
    /// The revision of the record that it follows. A group's revisions leap after a restore.
    pub after: u64,
    /// The record.
    pub group: Group,
}

impl Record for GroupProposal {
    const DOMAIN: &'static str = "stonework 1 group proposal";

    fn is_well_formed(&self) -> bool {
        self.group.is_well_formed() && self.after < self.group.revision
    }
}

/// The manager's question to a member of a group, or that member's answer.
///
/// The question asks the member to promise the term to the process, and to store the record and the proposal.
/// The answer says that it has given the promise, and has this record and this proposal on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The manager's term.
    pub term: Term,
    /// Tells that manager from another that has drawn the same term.
    pub process: Incarnation,
    /// The sender's newest record of the group.
    pub record: Signed<Group>,
    /// The sender's proposal for the record after that.
    pub proposal: Option<Signed<GroupProposal>>,
}

/// A [`Ballot`] whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are a ballot's")]
pub struct VerifiedBallot {
    pub term: Term,
    pub process: Incarnation,
    pub record: Verified<Group>,
    pub proposal: Option<Verified<GroupProposal>>,
}

impl Ballot {
    /// A heartbeat's message has at most so many ballots, and a report as many proposals beside them.
    pub const PAGE: usize = 16;

    /// Checks the signatures and the forms.
    pub fn verify(self, manager: &PublicKey) -> Result<VerifiedBallot, BadRecord> {
        Ok(VerifiedBallot {
            term: self.term,
            process: self.process,
            record: self.record.verify(manager)?,
            proposal: self.proposal.map(|it| it.verify(manager)).transpose()?,
        })
    }
}
