//! Keeps the credentials of the library's open volumes up to date.
//!
//! **Problem.** A gateway learns of changes from a long poll at the manager. The library may host
//! thousands of nodes, and a long poll for each would take a thread apiece.
//!
//! **Rule.** One thread renews a volume's credentials when a server says that its grant is revoked,
//! when a request is overdue, when there is something to report, and otherwise about once a minute.
//!
//! **Invariant.** The thread keeps no volume open. It forgets a volume that has been dropped or
//! ended.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use stonework_control::{self as control, ManagerClient, OpenAttachment, RefusalKind};
use stonework_map::VolumeId;

use crate::disk::{Attachment, Error};
use crate::mutex::lock;

const RENEW_INTERVAL: Duration = Duration::from_secs(60);

/// The pause between attempts while requests wait for a grant, or a report has not been heard. Most
/// closes take milliseconds.
const MIN_RETRY_PAUSE: Duration = Duration::from_millis(10);
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The interval while a holder is closing its generation. If such a holder is silent for long, the
/// manager takes it for dead.
const RENEW_WHILE_CLOSING_INTERVAL: Duration = Duration::from_secs(5);

/// A node's connection to the manager. It stays open between calls, because in a large fleet a
/// handshake for each call would take all of the manager's time. A call that finds the connection
/// in use makes another, and does not wait.
pub(crate) struct ManagerConnection {
    /// Only ever cloned, to make a connection.
    pub manager: ManagerClient,
    idle: Mutex<Option<ManagerClient>>,
}

impl ManagerConnection {
    pub fn new(manager: ManagerClient) -> Self {
        Self {
            manager,
            idle: Mutex::default(),
        }
    }

    pub fn call<T>(&self, call: impl FnOnce(&mut ManagerClient) -> T) -> T {
        let mut manager = lock(&self.idle)
            .take()
            .unwrap_or_else(|| self.manager.clone());
        let result = call(&mut manager);
        *lock(&self.idle) = Some(manager);
        result
    }
}

/// An attachment, with all that is needed to renew its credentials.
pub(crate) struct ManagedAttachment {
    pub attachment: Attachment,
    pub connection: Arc<ManagerConnection>,
    /// The manager's last response.
    pub opened: Mutex<OpenAttachment>,
}

impl ManagedAttachment {
    /// Fetches the newest records, or ends the attachment if it has been revoked.
    pub fn renew(&self) -> Result<(), control::Error> {
        let mut opened = lock(&self.opened);
        self.connection
            .call(|manager| crate::renewal::renew(&self.attachment, &mut opened, manager))
            .inspect_err(|error| {
                if let Some(
                    RefusalKind::NotAttached | RefusalKind::NotFound | RefusalKind::Unauthorized,
                ) = error.refusal()
                {
                    self.attachment.end(Error::Fenced);
                }
            })
    }

    /// How long it may be until the next renewal, if nothing is stalled.
    fn interval(&self) -> Duration {
        if self.attachment.owes_close(&lock(&self.opened)) {
            RENEW_WHILE_CLOSING_INTERVAL
        } else {
            RENEW_INTERVAL
        }
    }
}

/// Names a node within its runtime.
pub(crate) type NodeId = usize;

type VolumeKey = (NodeId, VolumeId);

enum RefreshCommand {
    Add(VolumeKey, Weak<ManagedAttachment>),
    Hurry(VolumeKey),
}

/// The thread that renews credentials. It gets a command for each open, revocation and stall.
#[derive(Clone)]
pub(crate) struct GrantRefresher(Sender<RefreshCommand>);

impl GrantRefresher {
    pub fn start() -> io::Result<Self> {
        let (commands, inbox) = mpsc::channel();
        std::thread::Builder::new()
            .name("grant-refresher".into())
            .spawn(move || run(&inbox))?;
        Ok(Self(commands))
    }

    pub fn add(&self, node: NodeId, managed: &Arc<ManagedAttachment>) {
        let _ = self.0.send(RefreshCommand::Add(
            (node, managed.attachment.volume()),
            Arc::downgrade(managed),
        ));
    }

    /// Has the volume's credentials renewed now, and again after a short pause if that fails.
    pub fn hurry(&self, node: NodeId, volume: VolumeId) {
        let _ = self.0.send(RefreshCommand::Hurry((node, volume)));
    }
}

struct ScheduledRenewal {
    managed: Weak<ManagedAttachment>,
    due: Instant,
    stalled_since: Option<Instant>,
}

fn run(inbox: &Receiver<RefreshCommand>) {
    let mut schedule: BTreeMap<VolumeKey, ScheduledRenewal> = BTreeMap::new();
    loop {
        let next = schedule
            .iter()
            .min_by_key(|(_, renewal)| renewal.due)
            .map(|(&key, renewal)| (key, renewal.due));
        let wait = next.map_or(RENEW_INTERVAL, |(_, due)| {
            due.saturating_duration_since(Instant::now())
        });

        match inbox.recv_timeout(wait) {
            Ok(RefreshCommand::Add(key, managed)) => {
                // Volumes that were opened together must not all come back together.
                let interval = managed
                    .upgrade()
                    .map_or(RENEW_INTERVAL, |managed| managed.interval());
                let due = Instant::now() + interval.mul_f64(0.5 + rand::random::<f64>());
                schedule.insert(
                    key,
                    ScheduledRenewal {
                        managed,
                        due,
                        stalled_since: None,
                    },
                );
            }
            Ok(RefreshCommand::Hurry(key)) => {
                if let Some(renewal) = schedule.get_mut(&key) {
                    renewal.due = Instant::now();
                    renewal.stalled_since.get_or_insert(renewal.due);
                }
            }
            Err(RecvTimeoutError::Timeout) => {
                if let Some((key, _)) = next
                    && let Some(renewal) = schedule.remove(&key).and_then(renew)
                {
                    schedule.insert(key, renewal);
                }
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Makes one attempt and schedules the next, unless the volume is no longer open.
fn renew(renewal: ScheduledRenewal) -> Option<ScheduledRenewal> {
    let managed = renewal
        .managed
        .upgrade()
        .filter(|managed| managed.attachment.ended().is_none())?;
    let revision = lock(&managed.opened).revision;
    let failed = managed
        .renew()
        .inspect_err(|error| tracing::debug!("cannot renew a volume's credentials: {error}"))
        .is_err();
    // The removal of a server may be waiting for the word that new records have arrived.
    let opened = lock(&managed.opened);
    let has_report = managed.attachment.has_report(&opened) || opened.revision != revision;
    drop(opened);

    let stalled_since = if has_report {
        renewal.stalled_since.or(Some(renewal.due))
    } else {
        renewal.stalled_since.filter(|_| failed)
    };
    let pause = match stalled_since {
        Some(since) => (since.elapsed() / 2).clamp(MIN_RETRY_PAUSE, MAX_RETRY_PAUSE),
        // Volumes whose generations were closed together must not all come back together.
        None => managed
            .interval()
            .mul_f64(0.75 + rand::random::<f64>() / 2.0),
    };
    Some(ScheduledRenewal {
        due: Instant::now() + pause,
        stalled_since,
        ..renewal
    })
}
