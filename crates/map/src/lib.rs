//! The records that the manager signs, and the changes that may be asked of them.
//!
//! The manager is never on the data path, and clients and servers must go on while it is away. So
//! all that it decides is put into signed records, which anyone may pass on and anyone can check. A
//! [`Group`] says which servers hold some segments. A [`Volume`] says who may write, where the log
//! is, and what the last commit was. Only a volume's record frees space.
//!
//! A liar can replay an old record, but cannot forge one. Records therefore carry a revision, and a
//! node keeps the highest that it has seen.

mod ancestry;
mod ballot;
mod barrier;
mod catalog;
mod certificate;
mod credentials;
mod deleted;
mod encryption;
mod group;
mod heartbeat;
mod ids;
mod limits;
mod petition;
mod pin;
mod repair;
mod runs;
mod sharing;
mod volume;
mod volume_format;

pub use ancestry::{Ancestor, Ancestry};
pub use ballot::{Ballot, GroupProposal, VerifiedBallot};
pub use barrier::{Barrier, Barriers};
pub use catalog::{CatalogChange, CatalogRoot, Line};
pub use certificate::{Certificate, Certified, GoodSignatures, SeatSignature, Statement};
pub use credentials::{Credentials, Demands, LoanDemand, SignedCredentials};
pub use deleted::DeletedVolumes;
pub use encryption::{Keyring, WrappedKey, WrongKey};
pub use group::{Former, Group, Seat};
pub use heartbeat::{Admission, MemberCounters, MemberReport, Orders, ShareStatus, VolumeStatus};
pub use ids::{
    AttachmentId, DiskId, Epoch, Generation, GroupId, Incarnation, LogId, Mark, PinId, SegmentId,
    Start, Term, VolumeId,
};
pub use limits::{Burst, Limits};
pub use petition::{Afterwards, Commit, Declined, Loan, Petition, VotedCatalog};
pub use pin::{OpenSet, Pin, Pinned};
pub use repair::Repair;
pub use runs::Runs;
pub use sharing::{Claim, Grant, Grants, Mode, SECTOR_BYTES, SharedRoom, Sharing};
pub use stonework_base::{
    Accusation, BadKey, BadRecord, Endpoint, Misbehaviour, NodeKey, PublicKey, Record, ServerId,
    Signed, Suspect, Verified,
};
pub use stonework_cipher::{Cipher, Grain, Key};
pub use stonework_seal::{
    BLOCK_BYTES, Code, Digest, LogCode, MAX_PART_ROWS, MAX_SEGMENT_BLOCKS, Parts, Position, Rows,
    Shape,
};
pub use volume::{
    Access, Log, LogSeat, LostMembers, Proposal, Reseating, Share, User, View, Volume,
};

/// What one part takes on each member's disk, however few rows it has. Quotas count parts.
pub const SLOT_BYTES: u64 = ((MAX_PART_ROWS + 1) * BLOCK_BYTES) as u64;
