//! What the manager is told and asked about volumes' back-ups. It never sees the bucket, and only keeps notes
//! for the API, the metrics and the service that makes the back-ups.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stonework_map::{PinId, VolumeId};

use crate::message::AdminRequest;

/// Begins the names of the snapshots that back-ups take.
pub const BACKUP_SNAPSHOT_PREFIX: &str = "for-backup-";

/// Whether a back-up has taken a snapshot of this name, to read it and to compare the next one with.
pub fn is_backup_snapshot_name(name: &str) -> bool {
    (name.strip_prefix(BACKUP_SNAPSHOT_PREFIX))
        .is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// What is asked about back-ups.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum BackupRequest {
    Show {
        volume: String,
    },
    /// Asks the service for a back-up that has every write which is acknowledged by now.
    Ask {
        volume: String,
    },
    /// The volumes of which anything is noted.
    List {
        after: Option<VolumeId>,
        only_requested: bool,
    },
    Note {
        volume: VolumeId,
        news: BackupNews,
    },
}

impl From<BackupRequest> for AdminRequest {
    fn from(request: BackupRequest) -> Self {
        Self::Backups(request)
    }
}

/// What the maker of back-ups tells the manager.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BackupNews {
    /// The volume is to be backed up after every so many seconds, or only on request.
    Scheduled(Option<u64>),
    /// The bucket has a back-up of this snapshot.
    Done(PinId, LastBackup),
    /// A back-up or its pruning has failed, for this reason.
    Failed(String),
}

/// A volume's newest back-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LastBackup {
    /// Its number among those of the volume's name.
    pub number: u64,
    /// When its snapshot was taken, since 1970.
    pub taken_at_seconds: u64,
}

/// How a volume's back-ups stand.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BackupView {
    /// The volume's name.
    pub volume: String,
    /// The volume's id.
    pub id: VolumeId,
    /// The time between its scheduled back-ups.
    pub every_seconds: Option<u64>,
    /// The newest that the manager has heard of.
    pub last: Option<LastBackup>,
    /// Whether one has been asked for, and has not ended.
    pub requested: bool,
    /// Whether it has had none for twice its scheduled time.
    pub overdue: bool,
    /// Why the latest attempt has failed, if it has.
    pub failure: Option<String>,
}

/// How many volumes have back-ups in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct BackupCounts {
    pub scheduled: u64,
    pub overdue: u64,
    pub failed: u64,
}
