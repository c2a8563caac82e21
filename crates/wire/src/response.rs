//! What a server answers.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_map::{CatalogRoot, Digest, LogId, Pinned, Proposal, SeatSignature, Signed, Volume};
use stonework_seal::EntrySeal;

use crate::{BadMessage, EntryHeader, EntryName, Highest, Replica, Tag, frame};

/// The answer to one request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response {
    /// The request's id.
    pub id: u64,
    /// The answer.
    pub result: Result<Reply, Refusal>,
    /// The fragment, the leaves or the node.
    #[borsh(skip)]
    pub payload: Bytes,
}

/// What a server answers, if it does not refuse.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum Reply {
    /// Yes.
    Done,
    /// All the entries that the member holds, in ascending order.
    Entries(Vec<EntryName>),
    /// The entry, with the member's fragment as the payload.
    Fragment {
        header: EntryHeader,
        seal: EntrySeal,
    },
    /// The member does not hold the entry.
    Denied,
    /// The member has the column, under the descriptor with this digest.
    Receipt {
        descriptor: Digest,
        signature: SeatSignature,
    },
    /// The payload has the leaves, from the lowest row on. `open_log` is the log of which the member would have
    /// answered a `Confirm` with `Done`, when the request arrived.
    Leaves {
        proof: Bytes,
        open_log: Option<LogId>,
    },
    /// The payload is the node.
    Node,
    /// The member has stored the changed catalog.
    Vote {
        catalog: CatalogRoot,
        pinned: Pinned,
        signature: SeatSignature,
    },
    /// The member needs the certificates of the additions at these indexes.
    Lacks(Vec<u32>),
    /// The member's newest record and proposal.
    Newest {
        volume: Box<Signed<Volume>>,
        proposal: Option<Box<Signed<Proposal>>>,
        /// Whether it has the disk that it had when the record's log was made.
        is_witness: bool,
    },
    /// The highest number that had been announced for the blocks of an announcement, or 0.
    Number(u64),
    /// The member has the shared entry, or higher ones in its place. There is a tag for each member.
    Tags(Vec<Tag>),
    /// The highest entries and announcements of some blocks.
    Highest(Box<Highest>),
    /// A shared entry, with its fragments as the payload.
    Replica(Box<Replica>),
    /// The server's newest records of the volume and of its groups.
    Records(Box<crate::Shown>),
}

/// Why a server does not do as it is asked. A liar may say any of these, so to every quorum a
/// refusal is silence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// The server must be shown the sender's records.
    Behind,
    /// This record, which is newer than the sender's, does not allow the request.
    Superseded(Box<Signed<Volume>>),
    /// The server does not speak for this log, since it has restarted.
    NotAdmitted,
    /// The server does not have what is asked for, or cannot read it.
    Missing,
    /// The request would pass the volume's quota.
    OverQuota,
    /// The server has too much to do.
    Busy,
    /// The server has something else under that name, or has promised a higher term.
    Conflict,
    /// The sender has no right to this.
    Unauthorized,
    /// No correct sender would ask this.
    Invalid,
    /// The server has restarted since the shared log began, or an entry's number is beyond its clock. The next log
    /// will do.
    NeedsClose,
    /// The sender's key has been revoked.
    Revoked,
    /// The request of which the server is reminded is not in progress. Any answer to it has come before this one.
    Lost,
}

impl Response {
    /// Answers no request, since no caller uses its id. It shows that a link still works while the server is slow.
    pub fn sign_of_life() -> Self {
        Self {
            id: 0,
            result: Err(Refusal::Busy),
            payload: Bytes::new(),
        }
    }

    /// Appends the start of the frame to `head`, and returns the rest.
    pub fn encode(&self, head: &mut Vec<u8>) -> Bytes {
        frame::encode(self, head);
        self.payload.clone()
    }

    /// Parses a frame, which may be any bytes at all.
    pub fn decode(frame: Bytes) -> Result<Self, BadMessage> {
        let (response, payload) = frame::decode(frame)?;
        Ok(Self {
            payload,
            ..response
        })
    }
}
