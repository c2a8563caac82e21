//! What a server is asked.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_map::{
    CatalogChange, Certificate, Digest, Epoch, Generation, Grant, Group, GroupId, Incarnation,
    LogId, Proposal, Rows, SegmentId, Shape, Signed, Term, Volume, VolumeId,
};
use stonework_seal::EntrySeal;

use crate::{Ask, BadMessage, EntryHeader, EntryName, frame};

/// One request about one volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// Comes back in the response.
    pub id: u64,
    /// The volume.
    pub volume: VolumeId,
    /// The revision of the sender's record. A server with an older one answers
    /// [`Behind`](crate::Refusal::Behind).
    pub revision: u64,
    /// Records that the server may lack, which it takes before it looks at the rest.
    pub shown: Option<Box<Shown>>,
    /// Whether a guest waits for the answer.
    pub priority: Priority,
    /// What is asked.
    pub body: Body,
    /// The fragment of an `Append`, or the leaves of a `Put`.
    #[borsh(skip)]
    pub payload: Bytes,
}

/// The records that concern one server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shown {
    /// The volume's.
    pub volume: Signed<Volume>,
    /// Those of its groups that name the server.
    pub groups: Vec<Signed<Group>>,
    /// The sender's grant, if it has one.
    pub grant: Option<Signed<Grant>>,
}

/// Which requests go first, on a link and at a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Priority {
    /// A guest waits for it.
    Guest,
    /// It packs, cleans or rebuilds.
    Background,
}

/// What is asked, and by whom it may be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum Body {
    /// From anyone: only take the records that are shown. Answered by `Done`.
    Show,
    /// From the holder: store an entry's fragment. The data entries up to `drop_through` may go.
    /// Answered by `Done`, once it is durable.
    Append {
        header: EntryHeader,
        seal: EntrySeal,
        drop_through: u64,
    },
    /// From the holder: is the log still open? Answered by `Done`.
    Confirm { log: LogId },
    /// From the closer of a fenced log. Answered by `Entries`, once the fence is durable.
    List { log: LogId },
    /// From the closer of a fenced log. Answered by `Fragment`, `Replica` or `Denied`, once the fence
    /// is durable.
    Fetch { log: LogId, entry: EntryName },
    /// From the user: store a column. Answered by `Receipt`, once it is durable.
    Put {
        segment: SegmentId,
        epoch: Epoch,
        shape: Shape,
        evidence: Bytes,
    },
    /// From the user, the manager or a peer: the server's leaves in these rows. Answered by `Leaves`.
    Get {
        segment: SegmentId,
        part: u8,
        rows: Rows,
    },
    /// From the user, the manager or a peer: the server's whole column of a part, with its stored
    /// proof. Answered by `Leaves`.
    GetPart { segment: SegmentId, part: u8 },
    /// From the user, the manager or a peer: a node of a catalog. Answered by `Node`.
    GetNode { group: GroupId, node: Digest },
    /// From the user: apply a change to the last commit's catalog, and keep the result beside it.
    /// Each certificate is for the addition at that index. Answered by `Vote` or `Lacks`.
    Amend {
        change: Box<CatalogChange>,
        epoch: Epoch,
        certificates: Vec<(u32, Certificate)>,
    },
    /// From the manager: keep this. Answered by `Done`, once it and the shown record are durable.
    Propose(Box<Signed<Proposal>>),
    /// From a manager that has begun a term: refuse lower terms from now on, and give this one to no other
    /// process. Answered by `Newest`.
    Promise { term: Term, to: Incarnation },
    /// From a client with a grant, which may also read segments and catalogs.
    Shared { log: LogId, ask: Ask },
    /// From the user or a client with a grant, while no manager answers. Answered by `Records`.
    Records,
    /// From the steward, while it closes the log in this generation: drop these entries, and deny them
    /// from now on. Answered by `Done`, once that is durable.
    DropEntries {
        generation: Generation,
        entries: Vec<EntryName>,
    },
    /// From the steward, likewise: free the deposed holder's uncommitted segments on this group, except
    /// these ascending ones. Answered by `Done`.
    FreeLitter {
        generation: Generation,
        group: GroupId,
        kept: Vec<SegmentId>,
    },
    /// From a client with a grant: does the commit of this record have all that the member knows of? Answered
    /// by `Done`, if the member speaks for its log, and has no entry and no later record or proposal.
    Current { revision: u64 },
    /// From anyone, under the id of a request that has had no answer, and in place of its copy. It is dropped
    /// while that request is in progress on the same link, and otherwise refused as `Lost`.
    Reminder,
}

impl Body {
    /// The name in metrics.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Show | Self::Records | Self::Reminder => "show",
            Self::Append { .. } => "append",
            Self::Confirm { .. } | Self::Current { .. } => "confirm",
            Self::List { .. } | Self::DropEntries { .. } | Self::FreeLitter { .. } => "list",
            Self::Fetch { .. } => "fetch",
            Self::Put { .. } => "put",
            Self::Get { .. } => "get",
            Self::GetPart { .. } => "get_part",
            Self::GetNode { .. } => "get_node",
            Self::Amend { .. } => "amend",
            Self::Propose(_) => "propose",
            Self::Promise { .. } => "promise",
            Self::Shared { ask, .. } => match ask {
                Ask::Confirm => "confirm",
                Ask::Announce(_) => "announce",
                Ask::Store { .. } => "append",
                Ask::Highest { .. } => "highest",
                Ask::Fetch(_) => "fetch",
                Ask::Collect { .. } => "collect",
            },
        }
    }
}

impl Request {
    /// Appends the start of the frame to `head`, and returns the rest.
    pub fn encode(&self, head: &mut Vec<u8>) -> Bytes {
        self.encode_in(crate::VERSION, head)
    }

    /// The same, in the format that a link has agreed on.
    pub fn encode_in(&self, format: u8, head: &mut Vec<u8>) -> Bytes {
        frame::encode(format, self, head);
        self.payload.clone()
    }

    /// Parses a frame, which may be any bytes at all.
    pub fn decode(frame: Bytes) -> Result<Self, BadMessage> {
        let (request, payload) = frame::decode(frame)?;
        Ok(Self { payload, ..request })
    }
}
