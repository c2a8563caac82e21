//! The manager's way of saying no: a stable kind for programs, and a message and a hint for people.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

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
    /// There are too few servers or failure domains.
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
}

impl Refusal {
    /// A refusal without a hint.
    pub fn new(kind: RefusalKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
            hint: None,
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
