//! The manager's way of saying no: a stable kind for programs, and a message and a hint for people.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::Error;

/// Why the manager refuses, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalKind {
    /// The caller's key is not registered, or its role does not allow the call.
    Unauthorized,
    /// The request makes no sense, whatever the state of the cluster.
    Invalid,
    /// There is no such volume or node.
    NotFound,
    /// The name or the key is taken.
    Exists,
    /// The volume is attached, or the server holds data.
    InUse,
    /// The volume is not attached to the caller.
    NotAttached,
    /// There are too few servers or failure domains, or there is too little room.
    NoPlacement,
    /// The manager cannot do it now.
    Unavailable,
    /// This manager cannot reach its database, and has done nothing. From a client: none was found
    /// to lead in time.
    NotLeader,
    /// The manager has been restored, and does not know the caller's attachment. Ask again.
    Forgotten,
    /// This manager has done nothing, but it reaches the database: another leads, or one of them
    /// soon will.
    Standby,
    /// What the request concerns has changed since its sender looked, so nothing was done.
    Overtaken,
    /// The caller is a server that has been removed, and must destroy its key.
    Removed,
    /// A client may still take the server that is to be removed for a member. Ask again.
    OldRecords,
    /// The change is made, or the one that frees a name is, but too few servers have it on their
    /// disks. Ask again.
    Unconfirmed,
    /// The API token is valid, but does not allow this.
    Forbidden,
    /// The tenant would have more than it is allowed.
    OverQuota,
    /// The tenant makes changes faster than it is allowed. Ask again.
    TooFast,
    /// The API token has used this idempotency key for another request.
    KeyReused,
}

impl RefusalKind {
    /// The word that programs outside Stonework match on. It never changes, and kinds that call for
    /// the same reaction share one.
    pub fn code(self) -> &'static str {
        match self {
            Self::Unauthorized | Self::Removed => "unauthorized",
            Self::Invalid => "invalid",
            Self::NotFound => "not_found",
            Self::Exists => "exists",
            Self::InUse | Self::OldRecords => "in_use",
            Self::NotAttached => "not_attached",
            Self::NoPlacement => "no_room",
            Self::Unavailable | Self::NotLeader | Self::Forgotten | Self::Standby => "unavailable",
            Self::Overtaken => "conflict",
            Self::Unconfirmed => "unconfirmed",
            Self::Forbidden => "forbidden",
            Self::OverQuota => "over_quota",
            Self::TooFast => "too_fast",
            Self::KeyReused => "key_reused",
        }
    }
}

/// Tells apart the refusals of one kind that call for different reactions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// The volume or the snapshot is attached to these nodes.
    Attached(Vec<String>),
    /// These nodes write the volume.
    OtherWriter(Vec<String>),
    /// This node has the volume in another mode.
    OtherMode(String),
    /// A rollback of the volume waits for its servers.
    RollingBack,
    /// A snapshot of the volume is being taken.
    SnapshotPending,
    /// An import has left the volume half written.
    ImportUnfinished,
    /// The tenant has volumes.
    HasVolumes,
    /// The node has as many attachments as it can serve.
    HostLimit,
    /// The volume has as many attachments as one can.
    AttachmentLimit,
    /// The volume has as many snapshots as one can.
    SnapshotLimit,
    /// The manager has begun a flattening that must end first. Ask again.
    Flattening,
}

impl Cause {
    /// The word that programs outside Stonework match on. It never changes.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Attached(_) => "attached",
            Self::OtherWriter(_) => "other_writer",
            Self::OtherMode(_) => "other_mode",
            Self::RollingBack => "rolling_back",
            Self::SnapshotPending => "snapshot_pending",
            Self::ImportUnfinished => "import_unfinished",
            Self::HasVolumes => "has_volumes",
            Self::HostLimit => "host_limit",
            Self::AttachmentLimit => "attachment_limit",
            Self::SnapshotLimit => "snapshot_limit",
            Self::Flattening => "flattening",
        }
    }

    /// The nodes whose attachments are in the way.
    pub fn hosts(&self) -> &[String] {
        match self {
            Self::Attached(hosts) | Self::OtherWriter(hosts) => hosts,
            Self::OtherMode(host) => std::slice::from_ref(host),
            _ => &[],
        }
    }
}

/// Why the manager refuses, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// What kind of refusal this is, for programs to act on.
    pub kind: RefusalKind,
    /// What happened.
    pub message: String,
    /// What to do.
    pub hint: Option<String>,
    /// What the request asks for is true already, so a sender that repeats itself may go on.
    pub is_done_already: bool,
    /// What is in the way, if the kind leaves that open.
    pub cause: Option<Cause>,
}

impl Refusal {
    /// A refusal without a hint.
    pub fn new(kind: RefusalKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
            hint: None,
            is_done_already: false,
            cause: None,
        }
    }

    /// Says that what the request asks for is true already.
    pub fn done_already(self) -> Self {
        Self {
            is_done_already: true,
            ..self
        }
    }

    /// Adds what is in the way.
    pub fn because(self, cause: Cause) -> Self {
        Self {
            cause: Some(cause),
            ..self
        }
    }

    /// Adds what to do.
    pub fn hint(self, hint: impl Into<String>) -> Self {
        Self {
            hint: Some(hint.into()),
            ..self
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.message)?;
        self.hint
            .iter()
            .try_for_each(|hint| write!(f, "\nhint: {hint}"))
    }
}

impl std::error::Error for Refusal {}

/// Any error, as it is shown to programs in JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Failure {
    /// See [`Error::code`].
    pub code: &'static str,
    /// What happened.
    pub message: String,
    /// What to do.
    pub hint: Option<String>,
    /// See [`Refusal::is_done_already`].
    pub done_already: bool,
    /// See [`Cause::code`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<&'static str>,
    /// See [`Cause::hosts`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
}

impl Failure {
    /// `text` is a message, which may be followed by lines that begin with `hint: `.
    pub fn new(code: &'static str, text: &str) -> Self {
        let mut parts = text.split("\nhint: ").map(String::from);
        Self {
            code,
            message: parts.next().unwrap_or_default(),
            hint: parts.reduce(|first, next| format!("{first}; {next}")),
            done_already: false,
            cause: None,
            hosts: Vec::new(),
        }
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        Self {
            cause: error.refusal_cause().map(Cause::code),
            hosts: error.refusal_cause().map_or(&[][..], Cause::hosts).into(),
            done_already: matches!(error, Error::Refused(it) if it.is_done_already),
            ..Self::new(error.code(), &error.to_string())
        }
    }
}
