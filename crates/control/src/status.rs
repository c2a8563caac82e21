//! The state of the cluster as an admin sees it. The names of the fields are those that `--json`
//! prints.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::{GroupId, Misbehaviour};

/// The cluster in one word.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    /// Every member of every group is up, caught up, holds all its fragments and has no known
    /// damage.
    Ok,
    /// Every volume works, with less redundancy than it should have.
    Degraded,
    /// Some group has too few members to take a write.
    Unavailable,
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Ok => "ok",
            Self::Degraded => "degraded",
            Self::Unavailable => "unavailable",
        })
    }
}

/// The cluster, by the servers' latest reports. Long lists are cut short.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    /// In one word.
    pub health: Health,
    /// Why that is not `ok`.
    pub reasons: Vec<String>,
    /// What the admin should know, though no data is short of redundancy because of it.
    pub notes: Vec<String>,
    /// The volumes in groups that are not `ok`, the unavailable ones first.
    pub volumes_affected: Vec<String>,
    /// How many those are, listed or not.
    pub volumes_affected_count: u64,
    /// How many of them cannot be written.
    pub volumes_unavailable_count: u64,
    /// How many volumes there are.
    pub volumes: u64,
    /// How many groups there are.
    pub groups: u32,
    /// How many of them are `ok`.
    pub groups_ok: u32,
    /// How far the members that are not in sync have come on average, in thousandths.
    pub progress_permille: u16,
    /// The replacements under way.
    pub moves: Vec<MoveView>,
    /// How many servers there are, and how many are up.
    pub servers: ServerCounts,
    /// The space on the servers' disks.
    pub space: Space,
    /// Who has been accused: first by several nodes and then by one, the gravest first.
    pub suspects: Vec<SuspectView>,
    /// The latest scrub that was ordered.
    pub scrub: Option<ScrubView>,
    /// The throttle on each server's rebuilding; `None` for no limit.
    pub rebuild_bytes_per_second: Option<u64>,
    /// The releases that run, and the format.
    pub releases: crate::ReleaseStatus,
}

/// A joining member that is taking over a shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MoveView {
    /// The group.
    pub group: GroupId,
    /// The server that left.
    pub from: String,
    /// The joining member.
    pub to: String,
    /// How far it has come, in thousandths.
    pub progress_permille: u16,
}

/// How many servers there are.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ServerCounts {
    /// All that are registered.
    pub total: u32,
    /// The servers that are reporting.
    pub up: u32,
    /// The servers whose groups are being moved to others.
    pub draining: u32,
}

/// The space on the servers that are up.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Space {
    /// What the servers' stores take up.
    pub used_bytes: u64,
    /// How much the stores could still grow by.
    pub free_bytes: u64,
    /// The sizes of all volumes, written or not.
    pub provisioned_bytes: u64,
    /// How full the fullest server would be once the failure domain that holds most was lost and
    /// rebuilt, in thousandths of what it can hold. A rebuild stops at 950. It is 0 if there are
    /// too few domains to rebuild any.
    pub fill_after_rebuild_permille: u64,
    /// The volumes in the trash.
    #[serde(default)]
    pub trashed_volumes: u64,
    /// What they and their snapshots store, without parity.
    #[serde(default)]
    pub trashed_bytes: u64,
}

/// One misbehaviour that nodes say one suspect committed. It is their word only, and nothing is
/// done on its strength.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SuspectView {
    /// The suspect's name, or its key if it is not registered.
    pub name: String,
    /// What the suspect is said to have done.
    pub misbehaviour: String,
    /// The same in one word, as metrics have it.
    pub kind: String,
    /// How much it means.
    pub weight: Confidence,
    /// Some of the distinct nodes that say so.
    pub accusers: Vec<String>,
    /// How many those are, listed or not.
    pub accuser_count: u32,
    /// How often they have said so.
    pub count: u64,
    /// When one last did.
    pub seconds_ago: u64,
}

/// What follows from an accusation.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Confidence {
    /// The suspect is slow or out of reach, as a correct node may be.
    Slow,
    /// The suspect is probably faulty, though there is an innocent explanation.
    Likely,
    /// No correct node does that, so the suspect is faulty, or else all its accusers are.
    Certain,
}

impl Confidence {
    /// How much an accusation of this kind shows.
    pub fn of(misbehaviour: Misbehaviour) -> Self {
        match misbehaviour {
            // Delay and silence can cause each of these, and are no evidence of a lie.
            Misbehaviour::Silent
            | Misbehaviour::Slow
            | Misbehaviour::Outvoted
            | Misbehaviour::Flooding => Self::Slow,
            _ if misbehaviour.is_certain() => Self::Certain,
            _ => Self::Likely,
        }
    }

    /// The word for it in the output and the metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Likely => "likely",
            Self::Certain => "certain",
        }
    }
}

/// A scrub of every server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ScrubView {
    /// Counts the scrubs that were ordered.
    pub number: u64,
    /// The servers that were told to scrub.
    pub servers: u32,
    /// The servers that have finished.
    pub finished: u32,
    /// The servers that have not finished and are down. They scrub when they return.
    pub down: Vec<String>,
    /// How far they have come on average, in thousandths.
    pub progress_permille: u16,
    /// The pieces and records that they have found damaged since their last ordered scrub.
    pub damaged: u64,
}

impl Status {
    /// What a note says of a server on which volumes may have to wait before they open.
    pub const LOG_SHORTAGE: &str = "has little room for the logs of further volumes";
}
