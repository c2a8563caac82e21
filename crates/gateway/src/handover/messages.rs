//! What a gateway and its successor tell each other. They may be of neighbouring releases, so these bytes belong
//! to the [format](stonework_control::FORMATS), and those of a [`Message::Hello`] and a refusal never change.

use std::os::fd::OwnedFd;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{AttachmentId, Formats};
use stonework_map::PublicKey;
use stonework_nbd::{Suspended, SuspendedDoubt};

use crate::config::Config;
use crate::disconnects::SuspendedGuard;
use crate::socket::SuspendedSocket;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    /// The successor's first message.
    Hello(Hello),
    /// From the predecessor, this ends the successor. From that, it answers a `Prepare`.
    Refused(String),
    /// The predecessor agrees, in this format. The descriptors are its [`Door`](super::door::Door), and then what its
    /// listener has lent.
    Welcome(u8),
    /// The successor is to get all that it needs to open this attachment.
    Prepare(AttachmentId),
    Prepared,
    /// One of the connections of the next `Volume` or `Late`, with its socket.
    Connection(Box<MovingState>),
    /// The prepared attachment is released. The descriptor is its own socket, if it has one.
    Volume,
    /// The successor has touched none of that volume's connections before this message, and the predecessor touches
    /// none after it.
    Taken,
    /// The connections have opened this attachment after it had moved.
    Late(AttachmentId),
    /// The successor accepts connections and opens attachments from now on.
    Done,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    pub formats: Formats,
    pub key: PublicKey,
    pub max_volumes: u64,
    /// The settings that name what both processes share, each with its value.
    pub settings: Vec<(String, String)>,
}

impl Hello {
    pub fn new(config: &Config, key: PublicKey, max_volumes: usize) -> Self {
        let path = |path: Option<&std::path::Path>| {
            format!("{:?}", path.and_then(|it| std::path::absolute(it).ok()))
        };
        let settings = [
            ("listen", format!("{:?}", config.listen)),
            ("unix_socket", path(config.unix_socket.as_deref())),
            ("socket_dir", path(config.socket_dir())),
            ("metrics", format!("{:?}", config.metrics)),
        ];
        Self {
            formats: stonework_control::FORMATS,
            key,
            max_volumes: max_volumes as u64,
            settings: settings.map(|(name, value)| (name.into(), value)).into(),
        }
    }
}

/// A connection between two processes.
pub(crate) struct Moving {
    pub stream: OwnedFd,
    pub state: MovingState,
    /// How much of the next reply has been sent as probes. Only a [parked](super::parking) connection can owe a reply.
    pub ahead_bytes: usize,
}

/// It has no `Debug`, since it may hold a guest's data and the keys of TLS.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MovingState {
    pub socket: SuspendedSocket,
    /// Whether the client came by its attachment's own socket.
    pub has_own_socket: bool,
    /// The size that the client was told.
    pub size_bytes: u64,
    pub nbd: MovingNbd,
    pub guard: SuspendedGuard,
    pub is_sole_writer: bool,
    pub is_guest: bool,
    pub doubt: Option<MovingDoubt>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MovingNbd(bool, bool, Option<u64>, Vec<u8>);

impl From<Suspended> for MovingNbd {
    fn from(it: Suspended) -> Self {
        Self(it.is_structured, it.has_allocation, it.bitmap, it.input)
    }
}

impl From<MovingNbd> for Suspended {
    fn from(MovingNbd(is_structured, has_allocation, bitmap, input): MovingNbd) -> Self {
        Self {
            is_structured,
            has_allocation,
            bitmap,
            input,
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct MovingDoubt(u32, Option<u64>, bool);

impl From<SuspendedDoubt> for MovingDoubt {
    fn from(it: SuspendedDoubt) -> Self {
        Self(it.slot as u32, it.unread_until, it.is_winding_down)
    }
}

impl From<MovingDoubt> for SuspendedDoubt {
    fn from(MovingDoubt(slot, unread_until, is_winding_down): MovingDoubt) -> Self {
        Self {
            slot: slot as usize,
            unread_until,
            is_winding_down,
        }
    }
}
