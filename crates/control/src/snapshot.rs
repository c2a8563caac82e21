//! Snapshots, as an admin names and sees them. The names of the fields are those that `--json` prints.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::{PinId, PublicKey};

use crate::{AttachmentView, Refusal, RefusalKind};

/// `VOL@SNAP`. The manager judges the two names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotName {
    /// The volume's name.
    pub volume: String,
    /// The snapshot's name, among those of the volume.
    pub snapshot: String,
}

impl SnapshotName {
    /// Begins the name of the short-lived snapshot by which the HTTP API clones a volume.
    pub const FOR_CLONE_PREFIX: &str = "for-clone-";

    /// Begins the name of the ephemeral client of an import.
    pub const IMPORTER_PREFIX: &str = "import-";

    /// The snapshot that this ephemeral client takes before it writes, and the one that it takes if it has emptied
    /// the volume. It deletes them once it has written everything. While a volume has one, only an import may use it.
    pub fn of_unfinished_import(volume: &str, importer: &str) -> [Self; 2] {
        let digits = importer.trim_start_matches(Self::IMPORTER_PREFIX);
        let complement = !u32::from_str_radix(digits, 16).unwrap_or(0);
        let second = format!("{}{complement:08x}", Self::IMPORTER_PREFIX);
        [importer, &second].map(|it| Self {
            volume: volume.into(),
            snapshot: format!("unfinished-{it}"),
        })
    }

    /// Says that the snapshot is pending.
    pub fn not_taken_yet(&self) -> Refusal {
        let message = format!("{self} is not taken yet: it waits for the volume's host or servers");
        Refusal::new(RefusalKind::Unconfirmed, message).hint(format!(
  "see `stonework status`; it is taken as soon as it can be, unless you run `stonework snap rm {self}`"))
    }

    /// Says that the snapshot is being deleted.
    pub fn unconfirmed_deletion(&self) -> Refusal {
        let message = format!("{self} is deleted, but too few servers have confirmed that");
        Refusal::new(RefusalKind::Unconfirmed, message)
            .hint("see `stonework status`; each server confirms it as soon as it is back")
    }
}

impl FromStr for SnapshotName {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        match text.split_once('@') {
            Some((volume, snapshot)) if !volume.is_empty() && !snapshot.is_empty() => Ok(Self {
                volume: volume.into(),
                snapshot: snapshot.into(),
            }),
            _ => Err(
                Refusal::new(RefusalKind::Invalid, "that does not name a snapshot")
                    .hint("write VOLUME@SNAPSHOT, as in web1@monday"),
            ),
        }
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.volume, self.snapshot)
    }
}

const TEMPORARY_PREFIX: &str = "temporary-";
const TEMPORARY_DIGITS: usize = 16;

/// The manager keeps a snapshot of this name only while it has the ephemeral client with the key.
pub fn temporary_snapshot_name(key: &PublicKey) -> String {
    format!("{TEMPORARY_PREFIX}{}", &key.to_string()[..TEMPORARY_DIGITS])
}

/// Whether this is the [`temporary_snapshot_name`] of some key.
pub fn is_temporary_snapshot_name(name: &str) -> bool {
    name.strip_prefix(TEMPORARY_PREFIX).is_some_and(|digits| {
        digits.len() == TEMPORARY_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit())
    })
}

/// Whether this is the name of a snapshot [of an unfinished import](SnapshotName::of_unfinished_import).
pub fn is_unfinished_import(snapshot: &str) -> bool {
    (snapshot.strip_prefix("unfinished-import-"))
        .is_some_and(|it| it.len() == 8 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// What imports and exports have learned of a snapshot, by which a difference finds its start in another
/// volume. The manager only keeps it. If that forgets it, a difference is refused, and never misapplied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOrigin {
    /// What the snapshot is a copy of.
    pub source: SnapshotSource,
    /// The digest of its contents, once it has been exported as a raw image.
    pub contents: Option<[u8; 32]>,
}

/// What a snapshot is a copy of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotSource {
    /// No difference is known to have made it.
    #[default]
    Own,
    /// A difference has made it, which ends in the snapshot with this identity.
    CopyOf([u8; 32]),
    /// A difference has made it, which did not say where it comes from.
    Unknown,
}

/// How far a snapshot has come.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum SnapshotState {
    /// It has been asked for, and waits for a commit.
    Pending,
    /// It is taken, and a restored manager would find it.
    Ready,
    /// Its name is free, and a restored manager might find it again.
    Deleting,
}

impl fmt::Display for SnapshotState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Pending => "pending",
            Self::Ready => "ready",
            Self::Deleting => "deleting",
        })
    }
}

/// A snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SnapshotView {
    /// The volume's name.
    pub volume: String,
    /// The snapshot's name, among those of the volume.
    pub name: String,
    /// No other snapshot ever has this id.
    pub id: PinId,
    /// How far it has come.
    pub state: SnapshotState,
    /// The volume's size when it was taken.
    pub size_bytes: u64,
    /// When it was asked for, since 1970. It has every write that was acknowledged by then.
    pub taken_at_seconds: u64,
    /// Who may read it.
    pub attachments: Vec<AttachmentView>,
    /// The same for the snapshots of several volumes that were taken at one point.
    #[serde(default)]
    pub set: Option<PinId>,
    /// Where its contents come from.
    #[serde(skip)]
    pub origin: SnapshotOrigin,
}

impl SnapshotView {
    /// `VOL@SNAP`.
    pub fn full_name(&self) -> SnapshotName {
        SnapshotName {
            volume: self.volume.clone(),
            snapshot: self.name.clone(),
        }
    }
}
