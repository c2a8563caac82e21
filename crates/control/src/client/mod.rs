//! Typed, blocking calls to the manager.
//!
//! Of several managers only one leads, and the lead may change during a call. So a call tries each
//! address in turn, and may send its request more than once. A copy that its sender has given up on
//! may also arrive at any later time. So an admin's change first asks how far the manager has come,
//! and says that. The manager refuses it if what it concerns has changed since. A petition names the
//! state that it follows by itself.

mod backups;
mod cluster;
mod membership;
mod nodes;
mod volumes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use stonework_map::{BadRecord, Declined, NodeKey, PublicKey, Signed, WrongKey};
use stonework_net::{self as net, Connection};

use crate::handshakes::Handshakes;
use crate::message::{
    self, AdminRequest, BadMessage, NodeRequest, Reply, Request, Response, Stamp,
};
use crate::{
    Attachments, Greeting, ManagerAddress, Mismatch, Refusal, RefusalKind, Switch, Waiting,
};

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No response came. The call may or may not have taken effect.
    #[error(
        "cannot reach the manager at {address}: {reason}\n\
         hint: check that it runs, and its address and key"
    )]
    Unreachable {
        /// The last address tried.
        address: String,
        /// What went wrong there.
        reason: net::Error,
    },
    /// The manager refused the request.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The response is malformed, or of the wrong kind.
    #[error("cannot understand the manager: {0}")]
    Message(#[from] BadMessage),
    /// A record in the response failed its check.
    #[error("cannot believe the manager: {0}")]
    Record(#[from] BadRecord),
    /// The response lacks a key that the volume's record calls for.
    #[error("cannot believe the manager: {0}")]
    Key(#[from] WrongKey),
    /// The manager has done nothing, since it runs a release that cannot work with this one.
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
}

impl Error {
    /// Why the manager refused, if it did.
    pub fn refusal(&self) -> Option<RefusalKind> {
        if let Self::Refused(refusal) = self {
            Some(refusal.kind)
        } else {
            None
        }
    }

    /// What is in the way, if the manager has said that.
    pub fn refusal_cause(&self) -> Option<&crate::Cause> {
        match self {
            Self::Refused(refusal) => refusal.cause.as_ref(),
            _ => None,
        }
    }

    /// A [refusal's code](RefusalKind::code), or `unreachable` or `release_mismatch`, or else `failed`.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Refused(refusal) => refusal.kind.code(),
            Self::Unreachable { .. } => "unreachable",
            Self::Mismatch(_) => "release_mismatch",
            Self::Message(_) | Self::Record(_) | Self::Key(_) => "failed",
        }
    }

    /// What the failure of a [petition](ManagerClient::petition) means to its sender.
    pub fn declined(&self) -> Declined {
        match self.refusal() {
            Some(RefusalKind::NotAttached | RefusalKind::Unauthorized) => Declined::Detached,
            Some(RefusalKind::Unavailable) => Declined::Deferred,
            _ => Declined::Unreachable,
        }
    }
}

/// With several managers, one that takes longer than this for its response is passed over.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// While the managers that wait say that a leader is coming, the search may take this many
/// timeouts.
const MAX_TAKEOVERS: u32 = 8;

/// Takes the one kind of reply that a call can have.
macro_rules! reply {
    ($reply:expr, $kind:ident) => {
        match $reply? {
            Reply::$kind(value) => Ok(value),
            _ => Err(Error::Message(BadMessage::Malformed)),
        }
    };
}

use reply;

/// One connection to the manager, made at the first call and again after any failure.
///
/// A call finds the manager that leads, and waits while one is taking over. It does not wait for
/// managers that are all down: it fails, and the caller decides when to try again. A clone has a
/// connection of its own.
pub struct ManagerClient {
    key: NodeKey,
    manager: ManagerAddress,
    timeout: Duration,
    max_volumes: Option<u32>,
    link: Option<Connection>,
    /// The address that is being tried, or that the link goes to.
    preferred: usize,
    /// The last address that has answered this client or a clone, which a new link tries first.
    leader: Arc<AtomicUsize>,
    /// The idempotency key of the last change that it has sent.
    last_change: u128,
    /// See [`Self::keep_to`].
    subjects: BTreeMap<stonework_map::VolumeId, String>,
    /// What its last watch has returned, and the digest of the manager's own part of that.
    watched: (Attachments, u64),
    greeting: Greeting,
    /// The newest format that the last manager to answer knows too.
    format: u8,
    /// The switch in that manager's greeting.
    heard_switch: Option<Signed<Switch>>,
}

impl Clone for ManagerClient {
    fn clone(&self) -> Self {
        Self {
            key: self.key.clone(),
            manager: self.manager.clone(),
            link: None,
            leader: self.leader.clone(),
            watched: Default::default(),
            subjects: self.subjects.clone(),
            greeting: self.greeting.clone(),
            heard_switch: None,
            ..*self
        }
    }
}

impl ManagerClient {
    /// A client that shows `key`.
    pub fn new(key: NodeKey, manager: ManagerAddress) -> Self {
        Self {
            key,
            manager,
            timeout: Duration::from_secs(15),
            max_volumes: None,
            link: None,
            watched: Default::default(),
            preferred: 0,
            leader: Arc::default(),
            last_change: 0,
            subjects: BTreeMap::new(),
            greeting: Greeting::new(None),
            format: message::VERSION,
            heard_switch: None,
        }
    }

    /// Limits each attempt to connect, each wait for an answer, and the search for a leader after
    /// the last sign that one is coming. The default is 15 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Has each watch say that the node serves no more than so many of its attachments.
    pub fn with_max_volumes(self, count: usize) -> Self {
        Self {
            max_volumes: count.try_into().ok(),
            ..self
        }
    }

    /// For a server: shows the manager, with each request, that it has this switch on its disk.
    pub fn show_switch(&mut self, switch: Option<Signed<Switch>>) {
        self.greeting.switch = switch;
    }

    /// The last switch that the manager has told of.
    pub fn heard_switch(&self) -> Option<&Signed<Switch>> {
        self.heard_switch.as_ref()
    }

    /// The key that signs the map.
    pub fn manager_key(&self) -> PublicKey {
        self.manager.key
    }

    /// Whether the last call has left a connection open.
    pub fn is_connected(&self) -> bool {
        self.link.is_some()
    }

    /// Closes the connection, so that the next call makes a new one.
    pub fn disconnect(&mut self) {
        self.link = None;
    }

    /// Finds the manager that leads, and has it handle the request. `held` is how long it may
    /// rightly hold its response.
    fn call(&mut self, request: &Request, held: Duration) -> Result<Reply, Error> {
        let count = self.manager.addresses.len();
        let started = Instant::now();
        // When a manager last said that another leads or is about to.
        let mut promised_at = started;
        let mut handshakes = Handshakes::default();
        if self.link.is_none() {
            self.preferred = self.leader.load(Ordering::Relaxed);
        }
        let waiting = held.is_zero().then(|| {
            let addresses = self.manager.addresses.join(" or ");
            Waiting::because(format!("the manager at {addresses} has not answered"))
        });

        loop {
            let mut failure =
                self.unreachable(net::Error::Io(io::Error::other("no address is configured")));
            let (mut is_worth_retrying, mut mismatch) = (false, None);
            for _ in 0..count {
                match self.call_in_its_format(request, held, &mut handshakes) {
                    Err(Error::Refused(
                        refusal @ Refusal {
                            kind: RefusalKind::NotLeader | RefusalKind::Standby,
                            ..
                        },
                    )) => {
                        if refusal.kind == RefusalKind::Standby && count > 1 {
                            promised_at = Instant::now();
                        }
                        failure = Refusal {
                            kind: RefusalKind::NotLeader,
                            ..refusal
                        }
                        .into();
                        is_worth_retrying = true;
                    }
                    Err(error @ Error::Mismatch(_)) => mismatch = Some(error),
                    // A refusal tells the caller more than a manager that is down, so it is the
                    // failure that is kept.
                    Err(Error::Unreachable { reason, .. })
                        if matches!(failure, Error::Unreachable { .. }) =>
                    {
                        is_worth_retrying |= count > 1 && matches!(reason, net::Error::TimedOut);
                        failure = self.unreachable(reason);
                    }
                    Err(Error::Unreachable { .. }) => {}
                    result => {
                        self.leader.store(self.preferred, Ordering::Relaxed);
                        return result;
                    }
                }
                self.link = None;
                self.preferred = (self.preferred + 1) % count;
            }

            // A standby does not know of a switch, so its word that a leader is coming would hide the mismatch.
            mismatch.map_or(Ok(()), Err)?;
            let has_timed_out = promised_at.elapsed() >= self.timeout
                || started.elapsed() / MAX_TAKEOVERS >= self.timeout;
            if !is_worth_retrying || has_timed_out {
                return Err(failure);
            }
            waiting.iter().for_each(|it| it.update(&failure));
            // The random part keeps a whole fleet from calling a new leader at the same moment.
            let pause = started
                .elapsed()
                .clamp(Duration::from_millis(50), Duration::from_secs(1));
            std::thread::sleep(pause.mul_f64(rand::random_range(0.5..1.0)));
        }
    }

    /// A leader that lacks the request's format answers as if it did not lead. It must be asked again at once, since
    /// the next address may have a standby of a later release, whose answer would raise the format again.
    fn call_in_its_format(
        &mut self,
        request: &Request,
        held: Duration,
        handshakes: &mut Handshakes,
    ) -> Result<Reply, Error> {
        let tried = self.format;
        match self.call_preferred(request, held, handshakes) {
            Err(error)
                if error.refusal() == Some(RefusalKind::NotLeader) && self.format < tried =>
            {
                self.link = None;
                self.call_preferred(request, held, handshakes)
            }
            result => result,
        }
    }

    fn call_preferred(
        &mut self,
        request: &Request,
        held: Duration,
        handshakes: &mut Handshakes,
    ) -> Result<Reply, Error> {
        let frame = &message::encode_in(self.format, Some(&self.greeting), request);
        let is_alone = self.manager.addresses.len() == 1;
        let response_timeout = held.saturating_add(match is_alone {
            true => self.timeout,
            false => self.timeout.min(RESPONSE_TIMEOUT),
        });
        // A new leader has a whole fleet's handshakes to make. If their callers gave up soon and dialled
        // again, it would spend its time on those that nobody waits for.
        let handshake_timeout = self.timeout;

        // An idle connection may have outlived its manager, so its failure says nothing of the
        // manager that runs now.
        if let Some(mut link) = self.link.take() {
            match exchange(&mut link, frame, response_timeout) {
                Ok(response) => return self.handle_response(link, &response),
                Err(reason @ net::Error::TimedOut) => return Err(self.unreachable(reason)),
                Err(_) => {}
            }
        }

        let address = self.manager.addresses[self.preferred].clone();
        let key = self.key.clone();
        let peer = self.manager.key;
        let connect = move || {
            Connection::connect(&address, &key, &peer, message::PROTOCOL, handshake_timeout)
        };
        let link = if is_alone {
            connect()
        } else {
            handshakes.dial(self.preferred, connect)
        };
        let mut link = link.map_err(|reason| self.unreachable(reason))?;
        let response = exchange(&mut link, frame, response_timeout)
            .map_err(|reason| self.unreachable(reason))?;
        self.handle_response(link, &response)
    }

    fn handle_response(&mut self, link: Connection, frame: &[u8]) -> Result<Reply, Error> {
        let ((manager, greeting), caller) = (message::sender(frame)?, self.greeting.speaker());
        let format = manager.formats.agree(caller.formats);
        self.format = format.ok_or(Mismatch { manager, caller })?;
        self.heard_switch = greeting.and_then(|it| it.switch);
        let response: Response = match message::decode(frame) {
            // Only a manager that does not lead answers before it has read its caller's greeting.
            Err(BadMessage::Version(_)) => Err(Refusal::new(
                RefusalKind::Standby,
                "no manager was found that leads",
            )),
            decoded => decoded?,
        };

        // The manager reads only one request from a key that it did not know, so such a connection
        // is of no more use.
        let was_unknown = matches!(
            response,
            Ok(Reply::Joined(_))
                | Err(Refusal {
                    kind: RefusalKind::Unauthorized | RefusalKind::Exists | RefusalKind::Forgotten,
                    ..
                })
        );
        self.link = (!was_unknown).then_some(link);
        Ok(response?)
    }

    fn unreachable(&self, reason: net::Error) -> Error {
        Error::Unreachable {
            address: self
                .manager
                .addresses
                .get(self.preferred)
                .cloned()
                .unwrap_or_default(),
            reason,
        }
    }

    fn node(&mut self, request: NodeRequest) -> Result<Reply, Error> {
        self.call(&Request::Node(request), Duration::ZERO)
    }

    fn admin(&mut self, request: AdminRequest) -> Result<Reply, Error> {
        if !request.is_change() {
            return self.call(&Request::Admin(request), Duration::ZERO);
        }
        let stamp = self.stamp()?;
        self.call(&Request::Once(stamp, request), Duration::ZERO)
    }

    /// Makes a change that gives a volume a name. If another volume has just lost that name, its
    /// servers need a moment to confirm that.
    fn give_name(&mut self, request: AdminRequest) -> Result<Reply, Error> {
        let (request, started) = (Request::Once(self.stamp()?, request), Instant::now());
        let mut waiting = None;
        loop {
            match self.call(&request, Duration::ZERO) {
                Err(error)
                    if error.refusal() == Some(RefusalKind::Unconfirmed)
                        && started.elapsed() < self.timeout =>
                {
                    waiting.get_or_insert_with(|| Waiting::because(error));
                }
                result => return result,
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn stamp(&mut self) -> Result<Stamp, Error> {
        self.last_change = rand::random();
        let (key, seen_changes) = (self.last_change, self.count_changes()?);
        // The stamp guards against a renaming after this look.
        for name in self.subjects.clone().into_values() {
            self.show_volume(&name)?;
        }
        Ok(Stamp { key, seen_changes })
    }
}

fn exchange(link: &mut Connection, frame: &[u8], timeout: Duration) -> Result<Vec<u8>, net::Error> {
    link.set_timeout(timeout);
    link.send(frame)?;
    link.receive(message::MAX_RESPONSE_BYTES)
}

fn all_pages<T>(
    mut page_after: impl FnMut(Option<&T>) -> Result<Vec<T>, Error>,
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    loop {
        let page = page_after(all.last())?;
        if page.is_empty() {
            return Ok(all);
        }
        all.extend(page);
    }
}
