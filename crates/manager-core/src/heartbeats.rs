//! The responses to servers' reports: which commands each server is owed, and when it gets them.
//!
//! A server reports again as soon as it has a response, so the manager sets the pace by holding the
//! response. A server with news to hear gets it almost at once, and then reports often, since
//! somebody may be waiting to hear that it has acted. An idle one reports once a second. However fast
//! a liar reports on a link, it is sent commands only once in each [`MIN_INTERVAL`].
//!
//! A response is lost only together with its link. So each new link is sent every record that names
//! its server and may be of use to it, and then the changes.
//! Any other record, such as a deletion, is sent when a report
//! shows that the server has an older one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use stonework_control::{ManagerCommands, Refusal, RefusalKind, Revocation};
use stonework_map::{Admission, GroupId, ServerId, VolumeId};
use stonework_mutant::mutant;

use crate::liveness::Liveness;
use crate::long_polls::Link;
use crate::names;
use crate::registry::{RecordRef, Registry, members};
use crate::settings::Settings;

/// How long a response is held at most, and how long at least.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_INTERVAL: Duration = Duration::from_millis(10);

/// Each report costs the manager time, and more for each volume that it lists. So the least interval
/// grows by these, and the manager spends only a few percent on reports, however often records change.
/// Other commands are rare, and do not wait for that.
const INTERVAL_PER_SERVER: Duration = Duration::from_millis(1);
const INTERVAL_PER_VOLUME: Duration = Duration::from_micros(50);

/// Idle servers get their responses in bursts this far apart, since waking for each costs more than
/// responding to it.
const BURST_INTERVAL: Duration = Duration::from_millis(250);

/// Comparing a report with all the server's records costs too much to be done at a liar's pace.
const AUDIT_INTERVAL: Duration = Duration::from_millis(900);
/// In a large cluster it waits this long for each tick's worth of reviews that the volumes make. So all audits
/// together cost the same in a second, however many volumes there are.
const AUDIT_INTERVAL_PER_TICK: Duration = Duration::from_secs(2);

/// A response has about this many bytes of records at most.
const PAGE_BYTES: usize = 512 << 10;
/// One response to each server has about this many in all. A new leader owes every server all its records.
/// A server that waited too long for its page would dial again, and be owed them all once more.
const ALL_PAGES_BYTES: usize = 32 << 20;

const MAX_ADDRESS_BYTES: usize = 260;

/// How far a server has come with the records that it was owed when the link began.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Paging {
    /// It has just started, and its logs lack a member until it has them. So the pages follow without a pause.
    Urgent,
    Steady,
    Sent,
}

/// What one server is owed on one link.
struct Session {
    link: Link,
    unsent: BTreeSet<RecordRef>,
    /// The groups whose records were in its last response, and in those that it has reported after.
    sent_groups: BTreeSet<GroupId>,
    received_groups: BTreeSet<GroupId>,
    admission: Option<Admission>,
    paging: Paging,
    lacks_enrolment: bool,
    /// Whether anything but its records has changed since its last response.
    has_new_commands: bool,
    /// The revision of the last revocation that it was sent.
    revoked_through: u64,
    responded_at: Option<Instant>,
    /// When it last had news. Its own is likeliest soon after.
    active_at: Instant,
    audited_at: Instant,
    min_interval: Duration,
}

impl Session {
    fn interval(&self) -> Duration {
        match self.has_new_commands || self.admission.is_some() {
            true => MIN_INTERVAL,
            false => self.min_interval,
        }
    }
}

pub(crate) struct Heartbeats {
    sessions: BTreeMap<ServerId, Session>,
    audit_interval_per_volume: Duration,
    started_at: Instant,
}

impl Heartbeats {
    pub(crate) fn new(settings: &Settings, now: Instant) -> Self {
        Self {
            audit_interval_per_volume: AUDIT_INTERVAL_PER_TICK
                .div_f64(settings.reviews_per_tick as f64),
            sessions: BTreeMap::new(),
            started_at: now,
        }
    }

    pub(crate) fn remove_server(&mut self, server: ServerId) {
        self.sessions.remove(&server);
    }

    /// When the server's last report on this link was answered.
    pub(crate) fn responded_at(&self, server: ServerId, link: Link) -> Option<Instant> {
        self.sessions
            .get(&server)
            .filter(|it| it.link == link)?
            .responded_at
    }

    /// Whether the server has been sent, on its present link, all the revocations that the state has.
    pub(crate) fn has_sent_revocations(&self, registry: &Registry, server: ServerId) -> bool {
        let newest = registry
            .revocations
            .keys()
            .next_back()
            .copied()
            .unwrap_or(0);
        self.sessions
            .get(&server)
            .is_some_and(|it| it.revoked_through >= newest)
    }

    /// Whether the server has reported since it was sent a record of the group.
    pub(crate) fn has_group(&self, server: ServerId, group: GroupId) -> bool {
        (self.sessions.get(&server)).is_some_and(|it| it.received_groups.contains(&group))
    }

    /// Whether the server has been sent, on its present link, all the records that it was owed at first.
    pub(crate) fn has_sent_records(&self, server: ServerId) -> bool {
        (self.sessions.get(&server)).is_some_and(|it| it.paging == Paging::Sent)
    }

    /// The earliest time at which the server may get its next response.
    pub(crate) fn earliest_response(&self, server: ServerId) -> Instant {
        let session = self.sessions.get(&server);
        let earliest = session.and_then(|it| Some(it.responded_at? + it.interval()));
        earliest.unwrap_or(self.started_at)
    }

    /// A server that has no session yet gets every record when it reports.
    pub(crate) fn queue_record(&mut self, server: ServerId, record: RecordRef) {
        if let Some(session) = self.sessions.get_mut(&server) {
            session.unsent.insert(record);
        }
    }

    pub(crate) fn queue_enrolment(&mut self, server: ServerId) {
        if let Some(session) = self.sessions.get_mut(&server) {
            session.lacks_enrolment = true;
        }
    }

    pub(crate) fn note_new_commands(&mut self, server: ServerId) {
        if let Some(session) = self.sessions.get_mut(&server) {
            session.has_new_commands = true;
        }
    }

    pub(crate) fn resend_revocations(&mut self) {
        self.sessions
            .values_mut()
            .for_each(|session| session.revoked_through = 0);
    }

    /// Returns when to respond to the report, which `liveness` has taken, and which has `listed` so many volumes.
    pub(crate) fn handle_report(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        (server, link): (ServerId, Link),
        listed: usize,
        admission: Option<Admission>,
    ) -> Instant {
        let now = liveness.now();
        if self.sessions.get(&server).is_none_or(|it| it.link != link) {
            let groups = registry.servers[&server].groups_ever.iter().copied();
            let volumes = registry
                .records_for(server)
                .into_iter()
                .filter(|&id| !is_needless(registry, liveness, (server, id), admission.is_some()))
                .chain(outdated(registry, liveness, server));
            let session = Session {
                link,
                unsent: groups
                    .map(RecordRef::Group)
                    .chain(volumes.map(RecordRef::Volume))
                    .collect(),
                sent_groups: BTreeSet::new(),
                received_groups: BTreeSet::new(),
                admission: None,
                paging: match admission {
                    Some(_) => Paging::Urgent,
                    None => Paging::Steady,
                },
                lacks_enrolment: false,
                has_new_commands: true,
                revoked_through: 0,
                responded_at: None,
                active_at: now,
                audited_at: now,
                min_interval: MIN_INTERVAL,
            };
            self.sessions.insert(server, session);
        }

        let min_interval = (INTERVAL_PER_SERVER * registry.servers.len() as u32)
            .max(INTERVAL_PER_VOLUME * listed as u32)
            .clamp(MIN_INTERVAL, IDLE_INTERVAL);
        let audit_interval = self.audit_interval_per_volume * registry.kept_volumes().len() as u32;
        // A new leader's sessions all begin together. With one interval, all their audits would fall into one turn.
        let audit_interval = audit_interval * (64 - server.0 % 32) / 64;
        let session = self.sessions.get_mut(&server).expect("it was just made");
        session.admission = admission;
        session.min_interval = min_interval;
        session.received_groups.append(&mut session.sent_groups);
        if session.audited_at + AUDIT_INTERVAL.max(audit_interval) <= now {
            session.audited_at = now;
            let missing = (registry.volumes_on(server).into_iter()).filter(|&id| {
                liveness[server].volume(id).is_none() && is_member(registry, id, server)
            });
            let lacking = missing.chain(outdated(registry, liveness, server));
            session.unsent.extend(lacking.map(RecordRef::Volume));
            (session.unsent).extend(left_groups(registry, liveness, server).map(RecordRef::Group));
        }
        let has_records = session.unsent.iter().any(|&it| may_send(registry, it));
        if session.has_new_commands || has_records || session.admission.is_some() {
            return self.earliest_response(server);
        }

        let is_scrubbing = registry.servers[&server].scrubbed.0 < registry.meta.scrub;
        let longest = if is_scrubbing {
            BURST_INTERVAL
        } else {
            IDLE_INTERVAL
        };
        let pause = (now.duration_since(session.active_at) / 2)
            .min(longest)
            .max(min_interval);
        if pause < IDLE_INTERVAL {
            return now + pause;
        }
        let due = now + IDLE_INTERVAL + BURST_INTERVAL / 4;
        let past_burst_ns =
            due.duration_since(self.started_at).as_nanos() % BURST_INTERVAL.as_nanos();
        due - Duration::from_nanos(past_burst_ns as u64)
    }

    /// The commands for a server whose report has been handled, with the next page of its records.
    pub(crate) fn take_commands(
        &mut self,
        registry: &Registry,
        server: ServerId,
        now: Instant,
    ) -> ManagerCommands {
        let session = self
            .sessions
            .get_mut(&server)
            .expect("a server that has reported has a session");
        let scrub = registry.meta.scrub;
        let mut commands = ManagerCommands {
            server,
            admission: session.admission.take(),
            enrolment: std::mem::take(&mut session.lacks_enrolment)
                .then(|| registry.sign_enrolment(server).into()),
            revocations: registry.revocations_after(session.revoked_through),
            scrub: (registry.servers[&server].scrubbed.0 < scrub).then_some(scrub),
            rebuild_bytes_per_second: registry.meta.rebuild_bytes_per_second,
            ballots: registry.ballots_for(server),
            ..ManagerCommands::default()
        };

        let page_bytes = PAGE_BYTES.min(ALL_PAGES_BYTES / registry.servers.len());
        let page_bytes = registry.overrides.page_bytes.unwrap_or(page_bytes);
        let mut bytes = 0;
        for record in session.unsent.extract_if(.., |&it| may_send(registry, it)) {
            let length = match record {
                RecordRef::Group(id) => borsh::object_length(
                    commands
                        .groups
                        .push_mut(registry.groups[&id].signed().clone()),
                ),
                RecordRef::Volume(id) => borsh::object_length(
                    commands
                        .volumes
                        .push_mut(registry.volumes[&id].record.signed().clone()),
                ),
            };
            bytes += length.expect("a record has a length");
            if bytes >= page_bytes {
                break;
            }
        }

        session
            .sent_groups
            .extend(commands.groups.iter().map(|it| it.claim().id));
        if session.has_new_commands || bytes > 0 || commands.admission.is_some() {
            session.active_at = now;
        }
        if let Some(last) = commands.revocations.last() {
            session.revoked_through = last.claim().revision;
        }
        if bytes < page_bytes {
            session.paging = Paging::Sent;
        }
        session.has_new_commands =
            commands.revocations.len() == Revocation::PAGE || session.paging == Paging::Urgent;
        session.responded_at = Some(now);
        commands
    }
}

/// A server takes the manager's word that a record is the newest, and then speaks for its log.
fn may_send(registry: &Registry, record: RecordRef) -> bool {
    !matches!(record, RecordRef::Volume(id) if registry.volumes[&id].needs_relearning)
}

/// Whether the server has reported this very record, and needs no word on it: it is not in the log, or speaks for
/// that already and is not being admitted anew.
fn is_needless(
    registry: &Registry,
    liveness: &Liveness,
    (server, id): (ServerId, VolumeId),
    is_being_admitted: bool,
) -> bool {
    let (volume, status) = (registry.volume(id), liveness[server].volume(id));
    status.is_some_and(|it| {
        let speaks = it.log == Some(volume.log.id) && !is_being_admitted;
        it.revision == volume.revision && (speaks || volume.log.seat_of(server).is_none())
    })
}

/// The volumes of which the server has reported an older record than the manager's.
fn outdated(registry: &Registry, liveness: &Liveness, server: ServerId) -> Vec<VolumeId> {
    let statuses = liveness[server].volumes();
    let older = statuses.filter(|it| it.revision < registry.volume(it.volume).revision);
    older.map(|it| it.volume).collect()
}

/// The groups that the server reports a share of, and has left. A restored manager may not know that it was in them.
fn left_groups(
    registry: &Registry,
    liveness: &Liveness,
    server: ServerId,
) -> impl Iterator<Item = GroupId> {
    let ever = &registry.servers[&server].groups_ever;
    let shares = liveness[server].volumes().flat_map(|it| &it.shares);
    (shares.map(|it| it.group)).filter(|it| {
        !ever.contains(it) && registry.groups.contains_key(it) && !mutant!(forgets_leavers)
    })
}

/// Whether the server is in the volume's log or one of its groups, and not only as a former member.
fn is_member(registry: &Registry, id: VolumeId, server: ServerId) -> bool {
    let volume = registry.volume(id);
    let mut stores = volume
        .shares
        .iter()
        .flat_map(|it| members(registry.group(it.group)));
    volume.log.seat_of(server).is_some() || stores.any(|it| it == server)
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
