//! What a volume's user asks of the manager.
//!
//! Every petition may be lost, repeated or late. So the answer is always the newest
//! [`Credentials`](crate::Credentials), from which the sender tells whether it had any effect.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Barrier, CatalogRoot, Certificate, Epoch, GroupId, Incarnation, LogId, Mark, PinId, Pinned,
    Repair, SharedRoom, Statement, VolumeId,
};

/// A request about one volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Petition {
    /// Changes nothing.
    Refresh,
    /// Makes the sender the user, in a new generation. It fences the log, unless the volume is idle.
    Open {
        /// Drawn anew for this opening.
        incarnation: Incarnation,
        /// The generation that the sender has seen. In any other the petition does nothing, so that
        /// a late one cannot depose a later user.
        after: crate::Generation,
    },
    /// Commits.
    Commit(Box<Commit>),
    /// Raises the quotas, as far as there is room.
    Room {
        /// The sum of the quotas that the sender needs for its new blocks, or for a close.
        quota_parts: u64,
        /// The sum at which cleaning would be cheap. It is granted only out of plenty. Without a need, the guest is in
        /// a burst, and may borrow what is kept free for that.
        wished_parts: u64,
    },
    /// The sender needs a shared log, which an idle volume gets at once. A sender that the record names as its
    /// user has given that opening up, so the steward should not wait for it.
    Share,
    /// Has the steward close this shared log, which lacks room, unless that has begun.
    Retire(LogId),
    /// Makes the sender the one process of its attachment. See [`Claim`](crate::Claim).
    Claim {
        /// Drawn anew by each process.
        incarnation: Incarnation,
        /// The number of the claim that the sender has seen. After any other the petition does nothing,
        /// so that a late one cannot stop a later process.
        after: u64,
    },
    /// The sender reads a held volume, and needs a commit that begins after this petition. The answer has its
    /// [barrier](crate::Barriers::newest).
    Barrier,
    /// Changes nothing. The sender reads this snapshot, and its node may have the volume open too.
    RefreshSnapshot(PinId),
    /// A [`Self::Claim`] whose record also [opens](Self::Open) the volume, if that is possible at once. Only the
    /// petition that makes the claim does so, and a late copy does nothing.
    ClaimAndOpen {
        /// That of the claim, and of the opening.
        incarnation: Incarnation,
        /// The number of the claim that the sender has seen.
        after: u64,
    },
}

/// Why a petition has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declined {
    /// No manager has answered. The petition may have taken effect, or may yet.
    Unreachable,
    /// A manager runs, and cannot judge the petition yet. That too may have taken effect, or may yet.
    Deferred,
    /// The sender's attachment has ended.
    Detached,
}

/// A user's request to make its index as of one mark the volume's contents.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// The number of the commit that this one follows.
    pub after: u64,
    /// The commit covers all that was begun below this mark.
    pub mark: Mark,
    /// See [`View::root`](crate::View::root).
    pub root: Vec<u8>,
    /// The catalogs that change.
    pub catalogs: Vec<VotedCatalog>,
    /// The epoch that the sender had of each group when it took the mark.
    pub epochs: Vec<(GroupId, Epoch)>,
    /// The pins that were demanded when the sender took the mark.
    pub pins: Vec<PinId>,
    /// What becomes of the log.
    pub afterwards: Afterwards,
    /// The acknowledged entries that the close has found missing, if the commit ends one.
    pub lost_entries: u64,
    /// No block below this one is inherited any more. See [`Ancestry`](crate::Ancestry).
    pub flattened_blocks: u64,
    /// The barrier that was demanded when the sender took the mark.
    pub barrier: Option<Barrier>,
    /// The repair that the sender knew when it took the mark.
    pub repair: Repair,
    /// What the sender says about its quotas.
    pub loan: Loan,
}

impl Commit {
    /// What the members must have signed for one of its catalogs.
    pub fn vote(&self, volume: VolumeId, voted: &VotedCatalog) -> Statement {
        Statement::Vote {
            volume,
            group: voted.group,
            after: self.after,
            mark: self.mark,
            catalog: voted.catalog,
            pinned: voted.pinned,
        }
    }
}

/// What a commit's sender gives back of its quotas, and what would make more of use to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loan {
    /// The parts by which each quota may fall. The sender has counted them as taken since it took the mark.
    pub returned: Vec<(GroupId, u64)>,
    /// A hint: the parts that the sender has copied for its guest's sake since its last commit.
    pub copied_parts: u64,
    /// A hint: the free parts with which the guest would outlast a manager's absence.
    pub ahead_parts: u64,
}

/// What becomes of the log and its user after a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Afterwards {
    /// The user goes on, in the same log unless that is fenced.
    Continue,
    /// The user goes on in a new log. Nobody fences the old one, so the user does not write from
    /// taking the mark, nor read from sending the commit, until it has a record with a later commit or
    /// generation.
    NewLog,
    /// The volume becomes idle. The user has stopped as it would for a new log.
    Release,
    /// The volume gets a shared log, and has no user. Only the steward asks for this.
    Share(SharedRoom),
}

/// A group's new catalog, and the members' votes for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotedCatalog {
    /// The group.
    pub group: GroupId,
    /// The catalog.
    pub catalog: CatalogRoot,
    /// What the pins keep beside it.
    pub pinned: Pinned,
    /// Signatures on the [`Statement::Vote`](crate::Statement::Vote).
    pub votes: Certificate,
}
