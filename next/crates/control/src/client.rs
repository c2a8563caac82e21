//! Typed, blocking calls to the manager.
//!
//! Of several managers only one leads, and the lead may change during a call. So a call tries each
//! address in turn, and may send its request more than once. A copy that its sender has given up on
//! may also arrive at any later time. So an admin's change first asks how far the manager has come,
//! and says that. The manager refuses it if what it concerns has changed since. A petition names the
//! state that it follows by itself.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use stonework_map::{
    Access, Accusation, BadRecord, Credentials, Declined, Limits, NodeKey, Petition, PublicKey,
    VolumeId,
};
use stonework_net::{self as net, Connection};

use crate::handshakes::Handshakes;
use crate::message::{
    self, AdminRequest, BadMessage, MAX_ACCUSATIONS, NodeRequest, Reply, Request, Response, Stamp,
};
use crate::{
    Attachment, AttachmentId, Attachments, FoundAttachment, Health, HeartbeatReport, Invitation,
    Joined, ManagerAddress, ManagerCommands, NodeView, Overview, Placement, Purpose, Recovered,
    Refusal, RefusalKind, Role, ServerView, Serving, Status, Token, TokenSecret, Traffic,
    VolumeSpec, VolumeView,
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

    /// What the failure of a [petition](ManagerClient::petition) means to its sender.
    pub fn declined(&self) -> Declined {
        match self.refusal() {
            Some(RefusalKind::NotAttached | RefusalKind::Unauthorized) => Declined::Detached,
            _ => Declined::Unreachable,
        }
    }
}

/// With several managers, one that takes longer than this for its handshake or its response is
/// passed over.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// While the managers that wait say that a leader is coming, the search may take this many
/// timeouts.
const MAX_TAKEOVERS: u32 = 8;

/// So many claims fit into the request of a node that the manager does not know.
const CLAIMS_PER_REQUEST: usize = 128;

/// Takes the one kind of reply that a call can have.
macro_rules! reply {
    ($reply:expr, $kind:ident) => {
        match $reply? {
            Reply::$kind(value) => Ok(value),
            _ => Err(Error::Message(BadMessage::Malformed)),
        }
    };
}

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
    /// The address to try first, which is the last that worked.
    preferred: usize,
    /// The idempotency key of the last change that it has sent.
    last_change: u128,
    /// What its last watch has returned, and the digest of the manager's own part of that.
    watched: (Attachments, u64),
}

impl Clone for ManagerClient {
    fn clone(&self) -> Self {
        Self {
            key: self.key.clone(),
            manager: self.manager.clone(),
            link: None,
            watched: Default::default(),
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
            last_change: 0,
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

    /// The key that signs the map.
    pub fn manager_key(&self) -> PublicKey {
        self.manager.key
    }

    /// Closes the connection, so that the next call makes a new one.
    pub fn disconnect(&mut self) {
        self.link = None;
    }

    /// Finds the manager that leads, and has it handle the request. `held` is how long it may
    /// rightly hold its response.
    fn call(&mut self, request: &Request, held: Duration) -> Result<Reply, Error> {
        let frame = message::encode(request);
        let count = self.manager.addresses.len();
        let started = Instant::now();
        // When a manager last said that another leads or is about to.
        let mut promised_at = started;
        let mut handshakes = Handshakes::default();

        loop {
            let mut failure =
                self.unreachable(net::Error::Io(io::Error::other("no address is configured")));
            let mut is_worth_retrying = false;
            for _ in 0..count {
                match self.call_preferred(&frame, held, &mut handshakes) {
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
                    // A refusal tells the caller more than a manager that is down, so it is the
                    // failure that is kept.
                    Err(Error::Unreachable { reason, .. }) if failure.refusal().is_none() => {
                        is_worth_retrying |= count > 1 && matches!(reason, net::Error::TimedOut);
                        failure = self.unreachable(reason);
                    }
                    Err(Error::Unreachable { .. }) => {}
                    result => return result,
                }
                self.link = None;
                self.preferred = (self.preferred + 1) % count;
            }

            let has_timed_out = promised_at.elapsed() >= self.timeout
                || started.elapsed() / MAX_TAKEOVERS >= self.timeout;
            if !is_worth_retrying || has_timed_out {
                return Err(failure);
            }
            // The random part keeps a whole fleet from calling a new leader at the same moment.
            let pause = started
                .elapsed()
                .clamp(Duration::from_millis(50), Duration::from_secs(1));
            std::thread::sleep(pause.mul_f64(rand::random_range(0.5..1.0)));
        }
    }

    fn call_preferred(
        &mut self,
        frame: &[u8],
        held: Duration,
        handshakes: &mut Handshakes,
    ) -> Result<Reply, Error> {
        let is_alone = self.manager.addresses.len() == 1;
        let within = |limit| {
            if is_alone {
                self.timeout
            } else {
                self.timeout.min(limit)
            }
        };
        let handshake_timeout = within(HANDSHAKE_TIMEOUT);
        let response_timeout = within(RESPONSE_TIMEOUT).saturating_add(held);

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
        let response: Response = message::decode(frame)?;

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
        loop {
            match self.call(&request, Duration::ZERO) {
                Err(error)
                    if error.refusal() == Some(RefusalKind::Unconfirmed)
                        && started.elapsed() < self.timeout => {}
                result => return result,
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn stamp(&mut self) -> Result<Stamp, Error> {
        self.last_change = rand::random();
        Ok(Stamp {
            key: self.last_change,
            seen_changes: reply!(self.admin(AdminRequest::CountChanges), Number)?,
        })
    }
}

/// For servers.
impl ManagerClient {
    /// Reports, and waits about a second at most for commands. Call it again at once, on the same
    /// client: a server counts as down when its connection closes, or when it has been silent for a
    /// few seconds.
    pub fn heartbeat(&mut self, mut report: HeartbeatReport) -> Result<ManagerCommands, Error> {
        report.accusations.truncate(MAX_ACCUSATIONS);
        reply!(
            self.call(
                &Request::Heartbeat(Box::new(report)),
                Duration::from_secs(1)
            ),
            ManagerCommands
        )
    }
}

/// For gateways and library clients.
impl ManagerClient {
    /// Says which volumes this node serves, and returns its attachments as soon as their digest
    /// differs from `seen`, which is 0 in the first call. Otherwise it returns after `wait`, or
    /// after a minute if that is sooner.
    ///
    /// A restored manager may lack an attachment that the last call has returned. That is then claimed,
    /// and stays on the list until the manager says that it has ended.
    pub fn watch(
        &mut self,
        seen: u64,
        serving: &[Serving],
        wait: Duration,
    ) -> Result<Attachments, Error> {
        let wait_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
        let (last, managers_digest) = &self.watched;
        let request = Request::Node(NodeRequest::Watch {
            seen: if seen == last.digest {
                *managers_digest
            } else {
                seen
            },
            serving: serving.to_vec(),
            max_volumes: self.max_volumes,
            wait_ms,
        });
        let reply = self.call(&request, Duration::from_millis(wait_ms.into()));
        if reply
            .as_ref()
            .is_err_and(|it| it.refusal() == Some(RefusalKind::Forgotten))
        {
            self.claim(&self.watched.0.list.clone())?;
        }
        let mut listed = reply!(reply, Attachments)?;

        let is_standby: HashMap<_, _> = listed
            .list
            .iter()
            .map(|it| (it.id, it.is_standby))
            .collect();
        let is_lost = |it: &&Attachment| {
            is_standby
                .get(&it.id)
                .is_none_or(|&now| now && !it.is_standby)
        };
        let lost = Vec::from_iter(self.watched.0.list.iter().filter(is_lost).cloned());
        let kept = self.claim(&lost)?;

        let managers_digest = listed.digest;
        for attachment in lost.into_iter().filter(|it| kept.contains(&it.id)) {
            listed.digest ^= attachment.id.0 << 1;
            listed.list.retain(|it| it.id != attachment.id);
            listed.list.push(attachment);
        }
        listed.list.sort_by_key(|it| it.id);
        self.watched = (listed.clone(), managers_digest);
        Ok(listed)
    }

    /// Shows the manager attachments that it may have forgotten. Returns those that are valid, or that it
    /// cannot judge yet.
    pub fn claim(&mut self, attachments: &[Attachment]) -> Result<Vec<AttachmentId>, Error> {
        let mut kept = Vec::new();
        for claims in attachments.chunks(CLAIMS_PER_REQUEST) {
            kept.extend(reply!(self.node(NodeRequest::Claim(claims.into())), Kept)?);
        }
        Ok(kept)
    }

    /// This node's attachment of the volume with this name. It changes nothing: to open the volume
    /// is a petition.
    pub fn find(&mut self, volume: &str) -> Result<FoundAttachment, Error> {
        let volume = volume.into();
        let found = reply!(self.node(NodeRequest::Find { volume }), Attachment)?;
        Ok(FoundAttachment {
            attachment: found.attachment,
            credentials: found.credentials.verify(&self.manager.key)?,
        })
    }

    /// Sends a petition, and returns the newest credentials once the manager has acted on it. That
    /// takes milliseconds. While too few members of the volume's log answer, the call fails after
    /// [`PETITION_WAIT`](message::PETITION_WAIT). See [`Error::declined`].
    pub fn petition(
        &mut self,
        attachment: AttachmentId,
        volume: VolumeId,
        petition: Petition,
    ) -> Result<Credentials, Error> {
        let request = Request::Node(NodeRequest::Petition {
            attachment,
            volume,
            petition,
        });
        let signed = reply!(self.call(&request, message::PETITION_WAIT), Credentials)?;
        Ok(signed.verify(&self.manager.key)?)
    }

    /// Makes a standby the volume's only writer. The credentials have the old one fenced. Repeating it
    /// changes nothing.
    pub fn take_over(
        &mut self,
        attachment: AttachmentId,
        volume: VolumeId,
    ) -> Result<Credentials, Error> {
        let request = Request::Node(NodeRequest::TakeOver { attachment, volume });
        let signed = reply!(self.call(&request, message::PETITION_WAIT), Credentials)?;
        Ok(signed.verify(&self.manager.key)?)
    }

    /// Tells the manager of this gateway's work. Returns how soon it would like to hear again.
    pub fn report_traffic(&mut self, traffic: Traffic) -> Result<Duration, Error> {
        reply!(self.node(NodeRequest::Traffic(Box::new(traffic))), Number)
            .map(Duration::from_millis)
    }

    /// Tells the manager what this node saw others do wrong.
    pub fn accuse(&mut self, accusations: &[Accusation]) -> Result<(), Error> {
        self.node(NodeRequest::Accuse(
            accusations.iter().take(MAX_ACCUSATIONS).copied().collect(),
        ))
        .map(drop)
    }
}

/// For admins: volumes.
impl ManagerClient {
    /// Creates a volume, which takes no space until it is written.
    pub fn create_volume(&mut self, spec: VolumeSpec) -> Result<VolumeView, Error> {
        reply!(self.give_name(AdminRequest::CreateVolume(spec)), Volume)
    }

    /// Creates a volume, with preferences for the choice of its groups.
    pub fn place_volume(
        &mut self,
        spec: VolumeSpec,
        placement: Placement,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.give_name(AdminRequest::PlaceVolume(spec, placement)),
            Volume
        )
    }

    /// Every volume, by name.
    pub fn list_volumes(&mut self) -> Result<Vec<VolumeView>, Error> {
        all_pages(|last: Option<&VolumeView>| {
            reply!(
                self.admin(AdminRequest::ListVolumes {
                    after: last.map(|view| view.name.clone())
                }),
                Volumes
            )
        })
    }

    /// One volume.
    pub fn show_volume(&mut self, name: &str) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::ShowVolume { name: name.into() }),
            Volume
        )
    }

    /// Grows a volume. If it is on only some of the servers, and they lack the room, that takes
    /// `force`.
    pub fn resize_volume(
        &mut self,
        name: &str,
        size_bytes: u64,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::ResizeVolume {
                name: name.into(),
                size_bytes,
                force
            }),
            Volume
        )
    }

    /// Replaces a volume's rate limits. Gateways apply them at once, and library clients within two
    /// minutes.
    pub fn limit_volume(&mut self, name: &str, limits: Limits) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::LimitVolume {
                name: name.into(),
                limits
            }),
            Volume
        )
    }

    /// Begins to destroy a volume and its data, and returns its id. One that is attached takes
    /// `force`. Until [`Self::check_deletion`] succeeds, hosts may still use the volume, and a loss of
    /// the manager's database may bring it back.
    pub fn delete_volume(&mut self, name: &str, force: bool) -> Result<VolumeId, Error> {
        let name = name.into();
        reply!(
            self.admin(AdminRequest::DeleteVolume { name, force }),
            Number
        )
        .map(VolumeId)
    }

    /// Succeeds if the volume is gone for good. The refusal is [`RefusalKind::Unconfirmed`] while too
    /// few servers know of that.
    pub fn check_deletion(&mut self, volume: VolumeId) -> Result<(), Error> {
        self.admin(AdminRequest::CheckDeletion(volume)).map(drop)
    }

    /// Destroys a volume, attached or not, if `is_meant` is true of it and no other admin changes it
    /// meanwhile. Returns whether it did.
    pub fn delete_volume_if(
        &mut self,
        name: &str,
        is_meant: impl FnOnce(&VolumeView) -> bool,
    ) -> Result<bool, Error> {
        let stamp = self.stamp()?;
        if !is_meant(&self.show_volume(name)?) {
            return Ok(false);
        }
        let request = AdminRequest::DeleteVolume {
            name: name.into(),
            force: true,
        };
        self.call(&Request::Once(stamp, request), Duration::ZERO)?;
        Ok(true)
    }

    /// Lets a node open a volume. Repeating it without `force` changes nothing. `force` revokes the
    /// writers that are in the way, and the node's own attachment, unless that is a standby which
    /// takes over or a reader which stays one. A change of mode needs it.
    pub fn attach(
        &mut self,
        volume: &str,
        node: &str,
        access: Access,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::Attach {
                volume: volume.into(),
                node: node.into(),
                access,
                force
            }),
            Volume
        )
    }

    /// Lets a node read a volume beside its exclusive holder, and take it over. `force` revokes
    /// another standby, or shared writers. Repeating it changes nothing.
    pub fn attach_standby(
        &mut self,
        volume: &str,
        node: &str,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::AttachStandby {
                volume: volume.into(),
                node: node.into(),
                force
            }),
            Volume
        )
    }

    /// Revokes one node's attachment, or all of them.
    pub fn detach(&mut self, volume: &str, node: Option<&str>) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::Detach {
                volume: volume.into(),
                node: node.map(Into::into)
            }),
            Volume
        )
    }
}

/// For admins: nodes.
impl ManagerClient {
    /// Registers a server, which takes its share once it reports. Repeating it changes nothing.
    pub fn add_server(
        &mut self,
        name: &str,
        key: PublicKey,
        domain: &str,
    ) -> Result<ServerView, Error> {
        reply!(
            self.admin(AdminRequest::AddServer {
                name: name.into(),
                key,
                domain: domain.into()
            }),
            Server
        )
        .map(|view| *view)
    }

    /// Every server, in the order in which they were added.
    pub fn list_servers(&mut self) -> Result<Vec<ServerView>, Error> {
        reply!(self.admin(AdminRequest::ListServers), Servers)
    }

    /// Begins to move a server's groups to others; or, if `drain` is false, lets it take its share
    /// again.
    pub fn drain_server(&mut self, name: &str, drain: bool) -> Result<ServerView, Error> {
        reply!(
            self.admin(AdminRequest::DrainServer {
                name: name.into(),
                drain
            }),
            Server
        )
        .map(|view| *view)
    }

    /// Why these servers should not be stopped together now. If it is empty, their groups can do
    /// without them. A report counts only if it was made `within` that time.
    pub fn blockers_to_stopping(
        &mut self,
        servers: &[String],
        within: Duration,
    ) -> Result<Vec<String>, Error> {
        let within_ms = within.as_millis().try_into().unwrap_or(u32::MAX);
        reply!(
            self.admin(AdminRequest::CanStop {
                servers: servers.to_vec(),
                within_ms
            }),
            Blockers
        )
    }

    /// Forgets a server that holds nothing. With `force`, one that still does is given up for dead:
    /// it is replaced without a grace period, and forgotten once that is done. Without `force`, the
    /// refusal is [`RefusalKind::OldRecords`] until every client has heard that the server has left.
    pub fn remove_server(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveServer {
            name: name.into(),
            force,
        })
        .map(drop)
    }

    /// Registers a gateway or a library client. Repeating it changes nothing.
    pub fn add_node(&mut self, name: &str, key: PublicKey, role: Role) -> Result<(), Error> {
        self.admin(AdminRequest::AddNode {
            name: name.into(),
            key,
            role,
        })
        .map(drop)
    }

    /// Every gateway and library client, by name.
    pub fn list_nodes(&mut self) -> Result<Vec<NodeView>, Error> {
        all_pages(|last: Option<&NodeView>| {
            reply!(
                self.admin(AdminRequest::ListNodes {
                    after: last.map(|view| view.name.clone())
                }),
                Nodes
            )
        })
    }

    /// Forgets a gateway or a library client. One with attachments takes `force`, which revokes
    /// them.
    pub fn remove_node(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveNode {
            name: name.into(),
            force,
            revoke: false,
        })
        .map(drop)
    }

    /// The same, and revokes the key in that change, unless it is an admin's. That is safe once
    /// [`Self::check_revocation`] succeeds.
    pub fn remove_and_revoke_node(&mut self, name: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::RemoveNode {
            name: name.into(),
            force,
            revoke: true,
        })
        .map(drop)
    }
}

/// Tokens and keys.
impl ManagerClient {
    /// For admins: makes a token, in place of any that the name has. The manager is told only its
    /// hash.
    pub fn make_token(
        &mut self,
        name: &str,
        purpose: Purpose,
        lifetime: Duration,
    ) -> Result<Token, Error> {
        let secret = TokenSecret(rand::random());
        let is_for_new_key = purpose == Purpose::NewKey;
        let invitation = Invitation {
            name: name.into(),
            purpose,
            hash: secret.hash(),
            lifetime_seconds: lifetime.as_secs(),
        };
        let kind = reply!(self.admin(AdminRequest::Invite(invitation)), Invited)?;
        Ok(Token {
            name: name.into(),
            kind,
            is_for_new_key,
            manager: self.manager.clone(),
            secret,
        })
    }

    /// Registers this client's key by a token. Repeating it changes nothing, and no other key can
    /// use the token again.
    pub fn join(&mut self, token: &Token) -> Result<Joined, Error> {
        let request = Request::Join {
            name: token.name.clone(),
            secret: token.secret.clone(),
        };
        reply!(self.call(&request, Duration::ZERO), Joined)
    }

    /// For admins: ends every right of a node's key, for good, and withdraws the name's token.
    /// `who` is a name or a key. A server without which some group could not take writes needs
    /// `force`. The servers refuse the key once [`Self::check_revocation`] succeeds.
    pub fn revoke(&mut self, who: &str, force: bool) -> Result<(), Error> {
        self.admin(AdminRequest::Revoke {
            who: who.into(),
            force,
        })
        .map(drop)
    }

    /// For admins: succeeds if the key is refused for good. The refusal is
    /// [`RefusalKind::Unconfirmed`] while too few servers know of that.
    pub fn check_revocation(&mut self, key: PublicKey) -> Result<(), Error> {
        self.admin(AdminRequest::CheckRevocation(key)).map(drop)
    }
}

/// Back-ups and recovery.
impl ManagerClient {
    /// For the manager's own key: every row of its database, as of one moment.
    pub fn rows(&mut self) -> Result<Vec<message::Row>, Error> {
        let mut from = 0;
        all_pages(|_| {
            reply!(self.call(&Request::Rows { from }, Duration::ZERO), Rows)
                .inspect(|page| from += page.len() as u32)
        })
    }

    /// For the manager's own key: has the manager obey this admin, and no other, until most servers
    /// have reported. That lasts until the manager stops.
    pub fn vouch_for(&mut self, admin: PublicKey) -> Result<(), Error> {
        self.call(&Request::Vouch(admin), Duration::ZERO).map(drop)
    }

    /// For admins: ends a recovery. While servers have yet to show their records, that takes
    /// `force`.
    pub fn resume(&mut self, force: bool) -> Result<Recovered, Error> {
        reply!(self.admin(AdminRequest::Resume { force }), Recovered)
    }

    /// For admins: succeeds if the name means this volume.
    pub fn confirm_name(&mut self, name: &str, id: VolumeId) -> Result<(), Error> {
        let name = name.into();
        self.admin(AdminRequest::ConfirmName { name, id }).map(drop)
    }

    /// For admins: names a volume, a node or a server that a recovery found without a name, or a
    /// volume that an upgrade has finished.
    pub fn rename(&mut self, old: &str, new: &str, domain: Option<&str>) -> Result<(), Error> {
        self.give_name(AdminRequest::Rename {
            old: old.into(),
            new: new.into(),
            domain: domain.map(Into::into),
        })
        .map(drop)
    }
}

/// For admins: the cluster.
impl ManagerClient {
    /// Succeeds if the manager's state has the last change that this client has made. That of a
    /// manager on an old copy does not.
    pub fn check_last_change(&mut self) -> Result<(), Error> {
        self.admin(AdminRequest::CheckChange(self.last_change))
            .map(drop)
    }

    /// The cluster, by the latest reports.
    pub fn status(&mut self) -> Result<Status, Error> {
        self.status_since(0)
    }

    /// The status, every server, and the gateways' work.
    pub fn overview(&mut self) -> Result<Overview, Error> {
        reply!(self.admin(AdminRequest::Overview), Overview).map(|overview| *overview)
    }

    /// Starts a sync check, in which every server compares all that it holds with its peers.
    /// Returns the check's number.
    pub fn start_sync_check(&mut self) -> Result<u64, Error> {
        reply!(self.admin(AdminRequest::StartSyncCheck), Number)
    }

    /// The cluster, where a member counts as in sync only if it has passed that check or a later
    /// one.
    pub fn status_since(&mut self, check: u64) -> Result<Status, Error> {
        reply!(
            self.admin(AdminRequest::Status { sync_check: check }),
            Status
        )
        .map(|status| *status)
    }

    /// Starts a sync check, and waits until all members have passed it, through any restart of the
    /// manager. Each status on the way goes to `progress`. Returns the last status, which is not
    /// `ok` if the time ran out.
    pub fn wait_ok(
        &mut self,
        timeout: Duration,
        mut progress: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        let started = Instant::now();
        let mut check = None;
        loop {
            let status = check
                .map_or_else(|| self.start_sync_check(), Ok)
                .and_then(|number| {
                    check = Some(number);
                    self.status_since(number)
                });
            match status {
                _ if started.elapsed() >= timeout => return status,
                Ok(status) if status.health != Health::Ok => progress(&status),
                Err(
                    Error::Unreachable { .. }
                    | Error::Refused(Refusal {
                        kind: RefusalKind::NotLeader,
                        ..
                    }),
                ) => {}
                _ => return status,
            }
            std::thread::sleep(
                (started.elapsed() / 8)
                    .clamp(Duration::from_millis(20), Duration::from_millis(250)),
            );
        }
    }

    /// Has every server read and check all that it holds now. Returns the number that
    /// [`Status::scrub`] will show.
    pub fn start_scrub(&mut self) -> Result<u64, Error> {
        reply!(self.admin(AdminRequest::StartScrub), Number)
    }

    /// Sets the throttle on each server's rebuilding; `None` for no limit.
    pub fn set_rebuild_rate(&mut self, bytes_per_second: Option<u64>) -> Result<(), Error> {
        self.admin(AdminRequest::SetRebuildRate { bytes_per_second })
            .map(drop)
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
