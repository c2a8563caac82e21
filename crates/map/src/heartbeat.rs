//! The protocol's part of what a server and the manager tell each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Ballot, Epoch, Group, GroupId, GroupProposal, Incarnation, LogId, LogSeat, Runs, ServerId,
    Signed, Start, Term, Verified, VerifiedBallot, Volume, VolumeId,
};

/// The manager's word that one run of a server may speak for logs.
///
/// A server that starts may have an old or empty disk, and so may have forgotten an entry or a
/// fence. It therefore says nothing about any log until it is admitted. From then on it speaks for
/// the seats that it was given during this run. It speaks for an older seat only if it has the disk
/// that it had when it took that seat, that disk has not gone back, and the manager has sent it a
/// record with that log during this run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The run that is admitted.
    pub incarnation: Incarnation,
    /// The server's id.
    pub server: ServerId,
    /// The number of this run.
    pub start: Start,
    /// The runs in whose logs no other disk has spoken for the server.
    pub sound_runs: Runs,
    /// The server's position goes on from above this.
    pub position: u64,
    /// The server takes no proposal of a lower term.
    pub term: Term,
}

impl Admission {
    /// Whether the server speaks for a log in which it has this seat.
    pub fn covers(&self, seat: LogSeat, is_from_the_manager: bool) -> bool {
        use stonework_mutant::mutant;
        let is_sound = self.sound_runs.contains(seat.start) || mutant!(admit_all);
        let is_present = is_from_the_manager || mutant!(admit_retired_logs);
        seat.start >= self.start || is_sound && is_present
    }
}

/// A server's word on its logs and its segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberReport {
    /// Drawn when the process started.
    pub incarnation: Incarnation,
    /// Whether this run has had its [`Admission`].
    pub is_admitted: bool,
    /// Rises with the changes that are durable. It stands still while the server is not admitted,
    /// across restarts too, so that an old disk cannot catch up. It is 0 after a loss of rows.
    pub position: u64,
    /// What all the admissions of this disk have in common. It tells one disk from another.
    pub sound_runs: Runs,
    /// The server takes no proposal of a lower term.
    pub promised: Term,
    /// The [digest](crate::DeletedVolumes::digest) of the deletions that it keeps for its groups.
    pub deletions: u64,
    /// Each volume whose newest record here names this server, in its log or in a group.
    pub volumes: Vec<VolumeStatus>,
    /// What the server has done since it started.
    pub counters: MemberCounters,
    /// Its answers to the ballots of the last orders, once they are durable.
    pub ballots: Vec<Ballot>,
    /// The proposals that follow its groups' records, so that any manager finishes what another has begun.
    pub group_proposals: Vec<Signed<GroupProposal>>,
    /// How long the requests of commits and closes have lately waited for its disk.
    pub delay_ms: u32,
}

/// What a server has of one volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeStatus {
    /// The volume.
    pub volume: VolumeId,
    /// The revision of the server's record.
    pub revision: u64,
    /// The log of that record, if the server is a member and speaks for it.
    pub log: Option<LogId>,
    /// What the log's entries take of its quota here.
    pub log_bytes: u64,
    /// Each of the volume's groups of which the server is a member.
    pub shares: Vec<ShareStatus>,
}

/// What a member has of one volume's segments on one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareStatus {
    /// The group.
    pub group: GroupId,
    /// The epoch of the server's record of the group.
    pub epoch: Epoch,
    /// The last revision of the volume of whose catalogs the member was found to lack nothing, or 0
    /// if there is none in this run, or since the member found damage.
    pub whole_at: u64,
    /// The parts that the member knows that it must rebuild.
    pub lacking_parts: u64,
    /// The parts that the member stores.
    pub stored_parts: u64,
}

/// What a member has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberCounters {
    /// The parts that were rebuilt from peers.
    pub rebuilt_parts: u64,
    /// The bytes of those parts.
    pub rebuilt_bytes: u64,
    /// The parts and rows that were found damaged.
    pub damaged: u64,
}

/// What a member takes from the manager's response to a heartbeat, on its own link to the manager.
/// Applying it twice does no harm.
#[derive(Clone, Debug, Default)]
pub struct Orders {
    /// Records of groups, which are applied first.
    pub groups: Vec<Verified<Group>>,
    /// Records of volumes, each of which was the newest at some time during this run.
    pub volumes: Vec<Verified<Volume>>,
    /// The answer to a report that was not admitted.
    pub admission: Option<Admission>,
    /// The throttle on rebuilding; `None` for no limit.
    pub rebuild_bytes_per_second: Option<u64>,
    /// The ballots that the member has yet to answer.
    pub ballots: Vec<VerifiedBallot>,
}
