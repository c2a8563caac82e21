//! What a server and the manager tell each other.
//!
//! A server loops: it sends a [`HeartbeatReport`], applies the [`ManagerCommands`] that come back,
//! and reports again at once. The manager sets the pace, by holding its response for about a second
//! unless it has something new to say, or is waiting for something from the server.
//!
//! The manager refuses the first report of a new run, and takes it when it is [sent again](Abridger::calls_for_whole)
//! on the same connection. That tells a live process from the late report of a dead one.
//!
//! Each new connection is sent every record that concerns the server, and after that the changes.
//! Likewise a report need list only the volumes whose status has changed since the last one.
//! A list that is too long for one request is sent in [pages](HeartbeatReport::into_pages).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{
    Accusation, Admission, BadRecord, Ballot, Group, MemberReport, Orders, PublicKey, ServerId,
    Signed, Volume, VolumeId, VolumeStatus,
};

use crate::{Enrolment, RefusalKind, Revocation};

/// How large a server's disk is, and how full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// What the store takes up.
    pub used_bytes: u64,
    /// How much the store could still grow by.
    pub free_bytes: u64,
    /// How many parts the store can hold in all. The volumes' quotas never add up to more.
    pub slots: u64,
    /// How many bytes of rows it can hold beside those parts, after its own overheads. The logs'
    /// quotas take at most three quarters, which leaves the rest to records and catalogs.
    pub row_bytes: u64,
}

/// How far the latest scrub that was ordered has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScrubProgress {
    /// The [`ManagerCommands::scrub`] that the server is carrying out, or 0 if this process has had
    /// none.
    pub number: u64,
    /// How far the scrub has come, in thousandths.
    pub progress_permille: u16,
    /// Whether the scrub has read everything.
    pub finished: bool,
    /// The parts and rows that were found damaged since the last ordered scrub, or the start.
    pub damaged: u64,
}

/// Something that the manager once signed, shown back to it. A liar can withhold such a record, but
/// cannot invent one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum SignedRecord {
    Group(Signed<Group>),
    Volume(Box<Signed<Volume>>),
    Revocation(Signed<Revocation>),
    /// One of a page of [deletions](ManagerCommands::wanted_deletions_after).
    Deletion(Box<Signed<Volume>>),
}

/// A server's word on itself, as of now.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatReport {
    /// The `host:port` at which others reach the server.
    pub address: String,
    /// The server's logs and segments.
    pub member: MemberReport,
    /// The server's disk.
    pub usage: Usage,
    /// The revision of the newest revocation, if the server has all of them on its disk, or else 0.
    pub revoked_through: u64,
    /// How far the server's scrub has come.
    pub scrub: ScrubProgress,
    /// The accusations made since the last report. The manager reads
    /// [`MAX_ACCUSATIONS`](crate::message::MAX_ACCUSATIONS).
    pub accusations: Vec<Accusation>,
    /// The records that the last commands [wanted](ManagerCommands::wanted), and the newest
    /// revocation. From these the manager can tell that its own state is out of date.
    pub shown: Vec<SignedRecord>,
    /// The last that the manager has sent.
    pub enrolment: Option<Signed<Enrolment>>,
    /// Set if the report has only the changes since the last one on this connection. It then leaves
    /// out each volume whose status is the same, and names here those that no longer have one. A manager
    /// that lacks the last report [refuses](Abridger::calls_for_whole) it.
    pub dropped_volumes: Option<Vec<VolumeId>>,
    /// Which of the report's volumes this request lists.
    pub page: ReportPage,
}

/// The place of a request among those of one report. The default is a report of one page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportPage {
    /// How many have gone before it on this connection. A manager that lacks one
    /// [refuses](Abridger::calls_for_whole) this.
    pub number: u32,
    /// Another follows. The manager answers at once, and with no commands.
    pub is_followed: bool,
}

impl HeartbeatReport {
    /// The bytes of statuses after which a page is full.
    pub const PAGE_BYTES: usize = 768 << 10;

    /// Copies of the report, each with the next of its volumes. They are to be sent in turn.
    pub fn into_pages(mut self, page_bytes: usize) -> Vec<Self> {
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for status in std::mem::take(&mut self.member.volumes) {
            if bytes >= page_bytes {
                let volumes = std::mem::take(&mut self.member.volumes);
                let full = pages.push_mut(self.clone());
                (full.member.volumes, full.page.is_followed) = (volumes, true);
                (self.page.number, bytes) = (self.page.number + 1, 0);
            }
            bytes += borsh::object_length(&status).expect("a status has a length");
            self.member.volumes.push(status);
        }
        pages.push(self);
        pages
    }
}

/// The manager's response to a [`HeartbeatReport`]. Applying it twice does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManagerCommands {
    /// The server's id.
    pub server: ServerId,
    /// See [`Orders::groups`].
    pub groups: Vec<Signed<Group>>,
    /// See [`Orders::volumes`].
    pub volumes: Vec<Signed<Volume>>,
    /// See [`Orders::admission`].
    pub admission: Option<Admission>,
    /// The throttle on rebuilding; `None` for no limit.
    pub rebuild_bytes_per_second: Option<u64>,
    /// The revocations that have not yet been sent on this link, for the server to keep.
    pub revocations: Vec<Signed<Revocation>>,
    /// A scrub to run now at full speed, unless this process has already begun the one of that
    /// number.
    pub scrub: Option<u64>,
    /// The server has reported a newer record of these volumes than the manager has. Its next
    /// report shows that record, after those of the volume's groups that it has.
    pub wanted: Vec<VolumeId>,
    /// The next report also shows a page of the revocations that follow this revision.
    pub wanted_revocations_after: Option<u64>,
    /// The next report also shows a page of its groups' deleted volumes that follow this one.
    pub wanted_deletions_after: Option<VolumeId>,
    /// For the server to keep, if its report had none or another.
    pub enrolment: Option<Box<Signed<Enrolment>>>,
    /// Whether the next report may have [only the changes](HeartbeatReport::dropped_volumes).
    pub takes_changes: bool,
    /// See [`Orders::ballots`].
    pub ballots: Vec<Ballot>,
}

/// Takes out of a server's reports what the manager has already.
///
/// Only a response shows that the manager has taken a report. So after any failure the next one is whole.
#[derive(Default)]
pub struct Abridger {
    last: Vec<VolumeStatus>,
    takes_changes: bool,
}

impl Abridger {
    /// What to send for this whole report.
    pub fn abridge(&mut self, mut report: HeartbeatReport) -> HeartbeatReport {
        let last = std::mem::replace(&mut self.last, report.member.volumes.clone());
        if std::mem::take(&mut self.takes_changes) {
            let mut last = BTreeMap::from_iter(last.iter().map(|it| (it.volume, it)));
            (report.member.volumes).retain(|it| last.remove(&it.volume) != Some(it));
            report.dropped_volumes = Some(last.into_keys().collect());
        }
        report
    }

    /// Whether the refusal only means that the whole report is wanted, which may be sent at once.
    pub fn calls_for_whole(refusal: RefusalKind) -> bool {
        matches!(refusal, RefusalKind::NotFound | RefusalKind::Forgotten)
    }

    /// Takes the response to the last report.
    pub fn handle_commands(&mut self, commands: &ManagerCommands) {
        self.takes_changes = commands.takes_changes;
    }
}

impl SignedRecord {
    /// Whether a report that shows these takes no further volume. Many pins make a record large.
    pub fn fill_a_report(shown: &[Self]) -> bool {
        borsh::object_length(shown).expect("records have a length") >= 1 << 20
    }
}

impl ManagerCommands {
    /// Whether the next report also shows the server's groups that have no volume. Those go with the first
    /// page of revocations, which every recovery asks for.
    pub fn wants_empty_groups(&self) -> bool {
        self.wanted_revocations_after == Some(0)
    }

    /// Takes out the member's part, and checks its signatures.
    pub fn take_orders(&mut self, manager: &PublicKey) -> Result<Orders, BadRecord> {
        let groups = self.groups.drain(..).map(|group| group.verify(manager));
        let volumes = self.volumes.drain(..).map(|volume| volume.verify(manager));
        let ballots = self.ballots.drain(..).map(|ballot| ballot.verify(manager));
        Ok(Orders {
            groups: groups.collect::<Result<_, _>>()?,
            volumes: volumes.collect::<Result<_, _>>()?,
            admission: self.admission.clone(),
            rebuild_bytes_per_second: self.rebuild_bytes_per_second,
            ballots: ballots.collect::<Result<_, _>>()?,
        })
    }
}
