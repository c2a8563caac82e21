//! What a connection and its driver say to each other.

use std::ops::Range;

use bytes::Bytes;

/// The most that one read or write may carry.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

/// Whether clients may, or must, upgrade to TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TlsPolicy {
    /// The driver has no certificate.
    Off,
    /// The client chooses.
    Optional,
    /// Nothing is revealed before the upgrade.
    Required,
}

/// A block device, as clients see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    /// The size of the device.
    pub size_bytes: u64,
    /// Whether to refuse every request that would change the device.
    pub read_only: bool,
    /// Whether a client is told that it may use several connections at once. A flush on one must
    /// then cover the writes that were acknowledged on all.
    pub multi_connection: bool,
    /// Offsets and lengths that are not multiples of this are refused. A power of two, at most 64
    /// KiB.
    pub minimum_block_bytes: u32,
    /// The smallest request that is served efficiently.
    pub preferred_block_bytes: u32,
    /// The bitmaps that a client can select.
    pub dirty_bitmaps: Vec<DirtyBitmap>,
}

/// Tells which parts of an export have changed since some earlier time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirtyBitmap {
    /// Clients know the bitmap as the metadata context `qemu:dirty-bitmap:NAME`.
    pub name: String,
    /// What the driver knows the bitmap by.
    pub id: u64,
}

impl Export {
    /// A writable device with sectors of 512 bytes.
    pub fn new(size_bytes: u64) -> Self {
        Self {
            size_bytes,
            read_only: false,
            multi_connection: true,
            minimum_block_bytes: 512,
            preferred_block_bytes: 4096,
            dirty_bitmaps: Vec::new(),
        }
    }
}

/// Something that the driver must do.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// Call [`handle_list`](crate::Connection::handle_list). No other event comes until then.
    List,
    /// Call [`handle_lookup`](crate::Connection::handle_lookup), now or later. No other event comes
    /// until then.
    Lookup {
        /// The export's name. The empty name asks for a default.
        name: String,
        /// Whether the client opens the export if it is found. If not, the client only wants its
        /// description.
        opening: bool,
    },
    /// Send all queued output in the clear, reading nothing meanwhile. Then put TLS under both
    /// directions.
    StartTls,
    /// Carry out the command, and reply with its ticket.
    Request {
        /// What the reply needs.
        ticket: Ticket,
        /// What to do.
        command: Command,
    },
    /// A write that the driver has no room for. Take all its data with
    /// [`take_payload`](crate::Connection::take_payload), and then reply with its ticket. No other
    /// event comes until the data has been taken.
    LongWrite {
        /// What the reply needs.
        ticket: Ticket,
        /// The bytes of the export that it replaces.
        bytes: Range<u64>,
    },
    /// Finish the requests in hand, send all output, and close. This is the last event.
    Disconnect,
}

/// A request that is aligned, not empty, inside the export and permitted on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Answer with [`reply_read`](crate::Connection::reply_read).
    Read {
        /// The first byte.
        offset: u64,
        /// At most [`MAX_PAYLOAD_BYTES`].
        length_bytes: u32,
    },
    /// Answer with [`reply_done`](crate::Connection::reply_done).
    Write {
        /// The first byte.
        offset: u64,
        /// At most [`MAX_PAYLOAD_BYTES`]. It shares the buffer that it was read into.
        data: Bytes,
    },
    /// Answer with [`reply_done`](crate::Connection::reply_done) once every acknowledged write is
    /// durable.
    Flush,
    /// The range is no longer needed. Answer with [`reply_done`](crate::Connection::reply_done).
    Trim {
        /// The first byte.
        offset: u64,
        /// Up to 4 GiB.
        length_bytes: u32,
    },
    /// Make the range read as zeros, no slower than a write would. Answer with
    /// [`reply_done`](crate::Connection::reply_done).
    WriteZeroes {
        /// The first byte.
        offset: u64,
        /// Up to 4 GiB.
        length_bytes: u32,
        /// Whether the range must be allocated afterwards, as after a write.
        no_hole: bool,
    },
    /// Answer with [`reply_status`](crate::Connection::reply_status), for the range or any first
    /// part of it.
    BlockStatus {
        /// The first byte.
        offset: u64,
        /// Up to 4 GiB.
        length_bytes: u32,
    },
    /// The same, from a client that has selected a bitmap. Answer with
    /// [`reply_dirty_status`](crate::Connection::reply_dirty_status).
    DirtyStatus {
        /// The first byte.
        offset: u64,
        /// Up to 4 GiB.
        length_bytes: u32,
        /// A [`DirtyBitmap::id`].
        bitmap: u64,
        /// Whether the client also wants holes told from data.
        with_allocation: bool,
    },
}

/// The right to reply to one request, once. Any write, trim or zeroing may have asked for FUA, so
/// it must be durable before the reply.
#[derive(Debug, PartialEq, Eq)]
#[must_use = "the client waits for a reply"]
pub struct Ticket {
    pub(crate) flags: u16,
    pub(crate) kind: u16,
    pub(crate) cookie: u64,
    pub(crate) offset: u64,
    pub(crate) length_bytes: u32,
}

impl Ticket {
    /// Appends the request as its client sent it. Only a write's `data` is part of that.
    pub fn put_request(&self, data: &[u8], output: &mut Vec<u8>) {
        output.extend(crate::wire::REQUEST_MAGIC.to_be_bytes());
        output.extend([self.flags, self.kind].map(u16::to_be_bytes).as_flattened());
        output.extend(
            [self.cookie, self.offset]
                .map(u64::to_be_bytes)
                .as_flattened(),
        );
        output.extend(self.length_bytes.to_be_bytes());
        if self.kind == crate::wire::CMD_WRITE {
            output.extend(data);
        }
    }
}

/// A stretch of an export that is all data or all hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// A multiple of the export's minimum block size.
    pub length_bytes: u64,
    /// If false, the extent takes no space and reads as zeros. If true, no write to it may fail
    /// with [`Failure::NoSpace`].
    pub allocated: bool,
}

/// Why a request failed, as the client's `errno`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Failure {
    /// `EPERM`.
    NotPermitted = 1,
    /// `EIO`.
    Io = 5,
    /// `EINVAL`.
    Invalid = 22,
    /// `ENOSPC`.
    NoSpace = 28,
    /// `EOVERFLOW`.
    Overflow = 75,
    /// `ENOTSUP`.
    NotSupported = 95,
    /// `ESHUTDOWN`.
    ShuttingDown = 108,
}

/// Something that the client did which the protocol has no reply for. The driver closes the
/// connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// The client's first bytes are not the flags of fixed newstyle negotiation.
    #[error("the client does not speak fixed newstyle NBD (its flags are {0:#x})")]
    Flags(u32),
    /// A message does not begin as it must, so the next cannot be found.
    #[error("the client sent something that is not an NBD message")]
    Magic,
    /// Bytes followed the request for TLS, which someone in the middle may have added.
    #[error("the client sent more in the clear after it asked for TLS")]
    PlaintextAfterStartTls,
    /// The client named an export that it cannot have, with `NBD_OPT_EXPORT_NAME`, for which there
    /// is no error reply.
    #[error("the client cannot have the export that it named: {0}")]
    ExportRefused(String),
}

/// What came of one attempt to parse.
pub(crate) enum Step {
    /// Nothing can happen until more bytes or the driver's answer come.
    Wait,
    /// A message was dealt with, and another may follow.
    Again,
    Emit(Event),
}
