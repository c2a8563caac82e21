//! The trash, where a deleted volume waits with its snapshots until it is purged. Several there may have had one
//! name, so requests go by id. The names of the fields are those that `--json` prints.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stonework_map::VolumeId;

use crate::message::AdminRequest;

/// What is asked about the trash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum TrashRequest {
    List {
        tenant: Option<String>,
        after: Option<VolumeId>,
    },
    Show(VolumeId),
    Restore {
        id: VolumeId,
        name: String,
    },
    Purge(VolumeId),
}

impl From<TrashRequest> for AdminRequest {
    fn from(request: TrashRequest) -> Self {
        Self::Trash(request)
    }
}

/// A volume in the trash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TrashView {
    /// The name that it had.
    pub name: String,
    /// Its id, which it keeps if it is restored.
    pub id: VolumeId,
    /// Its size, written or not.
    pub size_bytes: u64,
    /// What it and its snapshots store, without parity.
    pub stored_bytes: u64,
    /// How many snapshots it has.
    pub snapshots: u32,
    /// Since 1970.
    pub deleted_at_seconds: u64,
    /// When it is purged, unless its space is needed sooner.
    pub purge_at_seconds: u64,
}
