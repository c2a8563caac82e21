//! The simulated network. It never forges a sender, but may lose, delay, reorder and repeat any
//! message, and may be partitioned.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{PublicKey, ServerId};
use stonework_protocol::wire::{Message, RequestBody, ResponseBody};

use crate::plan::Plan;
use crate::rng::SimRng;

/// Anything that sends or receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// Correct or lying.
    Server(ServerId),
    /// One life of a correct client.
    Host(usize),
    /// The lying client.
    LyingWriter,
}

impl fmt::Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Server(server) => write!(out, "server {server}"),
            Self::Host(host) => write!(out, "host {host}"),
            Self::LyingWriter => write!(out, "lying writer"),
        }
    }
}

/// What a request asks, or what was asked of a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "they are the kinds of `Ask`")]
pub enum Kind {
    Authorize,
    Prepare,
    Commit,
    Vouch,
    Read,
    Fetch,
    Scan,
    ListPending,
    ListAbandoned,
    AnnounceIncarnation,
    ListDigests,
    ListVersions,
    /// Of a refusal, whatever was asked.
    Refusal,
}

impl Kind {
    pub(crate) fn of_request(body: &RequestBody) -> Self {
        match body {
            RequestBody::Authorize(_) => Self::Authorize,
            RequestBody::Prepare { .. } => Self::Prepare,
            RequestBody::Commit { .. } => Self::Commit,
            RequestBody::Vouch { .. } => Self::Vouch,
            RequestBody::Read { .. } | RequestBody::SparedRead { .. } => Self::Read,
            RequestBody::Fetch { .. } => Self::Fetch,
            RequestBody::Scan { .. } => Self::Scan,
            RequestBody::ListPending { .. } => Self::ListPending,
            RequestBody::ListAbandoned { .. } => Self::ListAbandoned,
            RequestBody::AnnounceIncarnation { .. } => Self::AnnounceIncarnation,
            RequestBody::ListDigests { .. } => Self::ListDigests,
            RequestBody::ListVersions { .. } => Self::ListVersions,
        }
    }

    pub(crate) fn of_response(answer: &ResponseBody) -> Self {
        match answer {
            ResponseBody::Authorized | ResponseBody::SlowDown { .. } => Self::Authorize,
            ResponseBody::Tags { .. } => Self::Prepare,
            ResponseBody::Committed { .. } => Self::Commit,
            ResponseBody::Reports { .. } => Self::Read,
            ResponseBody::Fetched { .. } => Self::Fetch,
            ResponseBody::Scanned { .. } => Self::Scan,
            ResponseBody::Pending { .. } => Self::ListPending,
            ResponseBody::IncarnationRecorded { .. } => Self::AnnounceIncarnation,
            ResponseBody::Digests { .. } => Self::ListDigests,
            ResponseBody::Versions(_) => Self::ListVersions,
            ResponseBody::Refused(_) => Self::Refusal,
        }
    }
}

/// One life of a node, which is what an answer is addressed to: links to a restarted process are
/// new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub node: Node,
    pub life: u32,
}

impl Link {
    pub fn number(self) -> u64 {
        let (kind, index) = match self.node {
            Node::Server(server) => (0, server.0.into()),
            Node::Host(host) => (1, host as u64),
            Node::LyingWriter => (2, 0),
        };
        u64::from(self.life) << 32 | index << 2 | kind
    }

    pub fn from_number(number: u64) -> Self {
        let index = number as u32 >> 2;
        let node = [
            Node::Server(ServerId(index)),
            Node::Host(index as usize),
            Node::LyingWriter,
        ][number as usize & 3];
        Self {
            node,
            life: (number >> 32) as u32,
        }
    }
}

/// What can be told of a message without opening it.
#[derive(Clone, Copy, Debug)]
pub struct Envelope {
    /// Who sent the request.
    pub requester: Link,
    /// Who was asked.
    pub server: ServerId,
    /// Or else it is the response.
    pub is_request: bool,
    /// What it is about.
    pub kind: Kind,
    /// The requester's task, which is one operation of a call.
    pub task: u64,
    /// The key that the requester takes for the server's. A request reaches no process with another.
    pub(crate) expected_key: Option<PublicKey>,
    /// How often the answering server had lost its disk.
    pub(crate) disk_losses: u32,
}

impl Envelope {
    fn ends(&self) -> (Node, Node) {
        let (requester, server) = (self.requester.node, Node::Server(self.server));
        if self.is_request {
            (requester, server)
        } else {
            (server, requester)
        }
    }
}

#[derive(Clone)]
pub struct Packet {
    pub envelope: Envelope,
    pub frame: Bytes,
}

pub fn frame(message: impl Message) -> Bytes {
    let mut frame = Vec::with_capacity(256);
    let pieces = message.encode(&mut frame);
    frame.extend_from_slice(&pieces);
    frame.into()
}

/// Loses what one side sends to the other, and unless it is one-way what comes back.
pub struct Partition {
    pub side: Vec<Node>,
    pub loses_outgoing: bool,
    pub loses_incoming: bool,
}

pub struct Network {
    rng: SimRng,
    /// Decides which links are slow.
    pub delay_seed: u64,
    pub is_calm: bool,
    pub partition: Option<Partition>,
}

impl Network {
    pub fn new(mut rng: SimRng) -> Self {
        Self {
            delay_seed: u64::from_le_bytes(rng.bytes()),
            rng,
            is_calm: true,
            partition: None,
        }
    }

    /// How long each copy of a message takes. The liars' own links are as good as they could wish.
    pub fn delays(
        &mut self,
        plan: &Plan,
        envelope: &Envelope,
        has_liar: bool,
    ) -> [Option<Duration>; 2] {
        if self.is_calm {
            return [Some(plan.unit / 2), None];
        }
        if has_liar {
            return [Some(self.rng.wait(plan.unit / 2)), None];
        }
        let (from, to) = envelope.ends();
        let is_cut = self.partition.as_ref().is_some_and(|cut| {
            match (cut.side.contains(&from), cut.side.contains(&to)) {
                (true, false) => cut.loses_outgoing,
                (false, true) => cut.loses_incoming,
                _ => false,
            }
        });
        if is_cut || self.rng.chance(plan.loss) {
            return [None, None];
        }
        // Each of a host's calls draws its own delays, so that a retry is no quicker than what it
        // repeats.
        let call = matches!(envelope.requester.node, Node::Host(_)).then_some(envelope.task);
        let mut hasher = DefaultHasher::new();
        (
            self.delay_seed,
            from,
            to,
            envelope.kind,
            envelope.is_request,
            call,
        )
            .hash(&mut hasher);
        let slowness = plan.slowness[hasher.finish() as usize % plan.slowness.len()];
        // Records mostly arrive before the requests that rest on them, as they do on a real link.
        let is_prompt = envelope.kind == Kind::Authorize && self.rng.chance(0.7);
        let delay = if is_prompt {
            Duration::ZERO
        } else {
            self.rng.wait(plan.unit * slowness)
        };
        [
            Some(delay),
            self.rng
                .chance(plan.duplication)
                .then(|| self.rng.wait(plan.unit * 50)),
        ]
    }
}
