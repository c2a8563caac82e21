//! The responses to servers' reports: which commands each server is owed, and when it gets them.
//!
//! A server reports again as soon as it has a response, so the manager sets the pace by holding the
//! response. A server with news to hear gets it almost at once, one that is at work reports several
//! times a second, and an idle one once. However fast a liar reports on a link, it is sent commands
//! only once in each [`MIN_INTERVAL`].
//!
//! **Invariant.** A server's delta stream names every record of its groups that it may lack.

mod delta_stream;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::{
    HeartbeatReport, ManagerCommands, RecordId, Refusal, RefusalKind, Revocation,
};
use stonework_map::{Group, ServerId};

use self::delta_stream::DeltaStream;
use crate::liveness::{Liveness, ReportNews};
use crate::names;
use crate::registry::{RecordRef, Registry, next};

/// How long a response is held at most, how long at most while the server is at work, and how long
/// at least.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
const MIN_INTERVAL: Duration = Duration::from_millis(10);

/// Idle servers get their responses in bursts this far apart, since waking for each costs more than
/// responding to it.
const BURST_INTERVAL: Duration = Duration::from_millis(250);

/// Starting a delta stream costs too much to be done at a liar's pace.
const MIN_RESTART_INTERVAL: Duration = Duration::from_millis(100);

const MAX_ADDRESS_BYTES: usize = 260;

/// What one server is owed.
struct Session {
    stream: Option<DeltaStream>,
    /// Whether anything but its records has changed since its last response.
    has_new_commands: bool,
    /// The last sync check that it was told to make.
    sync_check: u64,
    /// The revision of the last revocation that it was sent on its present link.
    revoked_through: u64,
    responded_at: Instant,
    /// When it last had news or gave some. More news is likeliest soon after.
    active_at: Instant,
    /// When it was last sent, or has saved, a change that may have to be [confirmed](crate::confirmation).
    changed_at: Option<Instant>,
}

impl Session {
    fn new(now: Instant) -> Self {
        Self {
            stream: None,
            has_new_commands: true,
            sync_check: 0,
            revoked_through: 0,
            responded_at: now,
            active_at: now,
            changed_at: None,
        }
    }
}

pub(crate) struct Heartbeats {
    sessions: BTreeMap<ServerId, Session>,
    started_at: Instant,
}

impl Heartbeats {
    pub(crate) fn new(registry: &Registry, now: Instant) -> Self {
        Self {
            sessions: registry
                .servers
                .keys()
                .map(|&id| (id, Session::new(now)))
                .collect(),
            started_at: now,
        }
    }

    pub(crate) fn add_server(&mut self, server: ServerId, now: Instant) {
        self.sessions.insert(server, Session::new(now));
    }

    pub(crate) fn remove_server(&mut self, server: ServerId) {
        self.sessions.remove(&server);
    }

    pub(crate) fn responded_at(&self, server: ServerId) -> Instant {
        self.sessions[&server].responded_at
    }

    /// The earliest time at which the server may get its next response.
    pub(crate) fn earliest_response(&self, server: ServerId) -> Instant {
        self.responded_at(server) + MIN_INTERVAL
    }

    /// A server that has no stream yet gets every record when it reports.
    pub(crate) fn queue_record(&mut self, server: ServerId, record: RecordRef) {
        if let Some(stream) = self
            .sessions
            .get_mut(&server)
            .and_then(|session| session.stream.as_mut())
        {
            stream.insert(record);
        }
    }

    pub(crate) fn note_new_commands(&mut self, server: ServerId) {
        self.session(server).has_new_commands = true;
    }

    pub(crate) fn resend_revocations(&mut self) {
        self.sessions
            .values_mut()
            .for_each(|session| session.revoked_through = 0);
    }

    pub(crate) fn order_check(&mut self, server: ServerId, check: u64) {
        let session = self.session(server);
        session.sync_check = check;
        session.has_new_commands = true;
    }

    /// Returns when to respond to the report. A new stream takes its number from `last_nonce`.
    pub(crate) fn handle_report(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        server: ServerId,
        report: &HeartbeatReport,
        news: ReportNews,
        last_nonce: &mut u64,
    ) -> Instant {
        let now = liveness.now();
        let session = self.session(server);
        // A response is lost only together with its link.
        if news.has_new_link {
            session.revoked_through = 0;
        }
        session.has_new_commands |= news.has_new_link || news.has_come_up;
        if news.has_new_status {
            session.active_at = now;
        }
        if news.has_saved_more {
            session.changed_at = Some(now);
        }

        let has_resumed = session
            .stream
            .as_mut()
            .is_some_and(|stream| stream.resume(report.cursor));
        if has_resumed {
            return self.next_response(registry, liveness, server);
        }
        let records = records_for(registry, server, report.cursor.received_through);
        let old = session
            .stream
            .replace(DeltaStream::new(next(last_nonce), records));
        session.has_new_commands = true;
        if old.is_some() {
            session.responded_at + MIN_RESTART_INTERVAL
        } else {
            now
        }
    }

    fn next_response(&self, registry: &Registry, liveness: &Liveness, server: ServerId) -> Instant {
        let session = &self.sessions[&server];
        let has_records = session.stream.as_ref().is_some_and(|it| !it.is_empty());
        if session.has_new_commands || (has_records && !registry.meta.is_recovering) {
            return self.earliest_response(server);
        }

        let now = liveness.now();
        let is_idle = registry.servers[&server].scrubbed.0 == registry.meta.scrub
            && registry.shards_of(server).all(|group| {
                liveness[server].has_passed(group, session.sync_check)
                    && liveness[server].is_confirmed(group)
            });
        // A command may be waiting to hear that a fence is durable.
        let busy_since = liveness[server]
            .syncing_since
            .max((!is_idle).then_some(session.active_at));
        let busy = busy_since
            .map(|since| now + (now.duration_since(since) / 4).clamp(MIN_INTERVAL, BUSY_INTERVAL));
        // It must then say so again, once its peers have the change too. Each pause doubles the last.
        let confirming = (session.changed_at)
            .map(|at| session.responded_at.saturating_duration_since(at))
            .filter(|&age| age < IDLE_INTERVAL / 2)
            .map(|age| session.responded_at + age.max(MIN_INTERVAL));
        if let Some(due) = busy.into_iter().chain(confirming).min() {
            return due;
        }

        let due = now + IDLE_INTERVAL + BURST_INTERVAL / 4;
        let past_burst_ns =
            due.duration_since(self.started_at).as_nanos() % BURST_INTERVAL.as_nanos();
        due - Duration::from_nanos(past_burst_ns as u64)
    }

    /// The commands for a server whose report has been handled, with the next page of its records.
    ///
    /// In a recovery, `show_after` is the record after which the server is to go on showing its
    /// own.
    pub(crate) fn take_commands(
        &mut self,
        registry: &mut Registry,
        server: ServerId,
        show_after: Option<RecordId>,
        now: Instant,
    ) -> ManagerCommands {
        let session = self.session(server);
        let stream = session
            .stream
            .as_mut()
            .expect("a server that has reported has a stream");
        // A record that is sent now could replace one that the server has yet to show. And a
        // recovering manager may have been replaced by one that counts on the server's promise to take
        // no lost record.
        let (cursor, page) = match show_after.is_some() || registry.meta.is_recovering {
            true => stream.pause(),
            false => stream.next_page(registry.meta.last_revision),
        };

        let scrub = registry.meta.scrub;
        let mut commands = ManagerCommands {
            server,
            cursor,
            groups: Vec::new(),
            volumes: Vec::new(),
            revocations: registry.revocations_after(session.revoked_through),
            sync_check: session.sync_check,
            scrub: (registry.servers[&server].scrubbed.0 < scrub).then_some(scrub),
            rebuild_bytes_per_second: registry.meta.rebuild_bytes_per_second,
            revision_proof: registry.revision_proof(),
            recovery_cursor: show_after,
            is_recovering: registry.meta.is_recovering,
        };
        for record in page {
            match record {
                // Their next records are sent as soon as those are signed.
                RecordRef::Group(id) if registry.awaits_renewal(registry.group(*id)) => {}
                RecordRef::Volume(id) if registry.lost_values.contains_key(id) => {}
                RecordRef::Group(id) => commands.groups.push(registry.groups[id].record.clone()),
                RecordRef::Volume(id) => commands.volumes.push(registry.volumes[id].record.clone()),
            }
        }

        if session.has_new_commands || !commands.groups.is_empty() {
            session.active_at = now;
        }
        if !commands.volumes.is_empty() || !commands.revocations.is_empty() {
            session.changed_at = Some(now);
        }
        if let Some(last) = commands.revocations.last() {
            session.revoked_through = last.claim().revision;
        }
        session.has_new_commands = commands.revocations.len() == Revocation::PAGE;
        session.responded_at = now;
        commands
    }

    fn session(&mut self, server: ServerId) -> &mut Session {
        self.sessions
            .get_mut(&server)
            .expect("every registered server has a session")
    }
}

/// All the records that concern the server, but for the deletions that it has heard of.
fn records_for(
    registry: &Registry,
    server: ServerId,
    received_through: u64,
) -> BTreeSet<RecordRef> {
    // What the server heard before a recovery was of another history, and a group that has changed
    // may be new to it.
    let meta = &registry.meta;
    let is_our_history =
        !meta.is_recovering && (meta.resumed_at..=meta.last_revision).contains(&received_through);
    let heard_in = |group: &Group| {
        if is_our_history && group.revision <= received_through {
            received_through
        } else {
            0
        }
    };

    let groups = registry.servers[&server]
        .groups_ever
        .iter()
        .map(|&id| RecordRef::Group(id));
    let volumes = registry
        .groups_of(server)
        .flat_map(|group| registry.volumes_in(group.id).records(heard_in(group)));
    groups.chain(volumes).collect()
}

/// The address goes into signed records and logs, so it must be short and printable.
pub(crate) fn check_address(address: &str) -> Result<(), Refusal> {
    let has_port = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if has_port
        && address.len() <= MAX_ADDRESS_BYTES
        && address.bytes().all(|byte| byte.is_ascii_graphic())
    {
        return Ok(());
    }
    Err(Refusal::new(
        RefusalKind::Invalid,
        format!("{} is not an address", names::quoted(address)),
    )
    .hint("a server's address is host:port"))
}
