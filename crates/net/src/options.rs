//! The limits of a set of links.

use std::time::Duration;

/// The limits of a set of [`Links`](crate::Links).
#[derive(Clone, Debug)]
pub struct Options {
    /// Names the protocol, and after a slash its format, if it has one.
    pub protocol: &'static str,
    /// The same for the format before, which a link takes if one of its ends knows no other.
    pub earlier_protocol: Option<&'static str>,
    /// A link that announces a longer frame is closed.
    pub max_frame_bytes: usize,
    /// Frames for a link that has this much unsent are dropped.
    pub send_queue_bytes: usize,
    /// The most frames that one link delivers in one turn.
    pub turn_frames: usize,
    /// Whether to send [`Event::Partial`](crate::Event::Partial).
    pub reports_partial_reads: bool,
    /// The most handshake steps in one turn. Each costs as much as a hundred small frames.
    pub turn_handshakes: usize,
    /// No link is accepted while there are this many, so that the process keeps descriptors for its
    /// other needs.
    pub max_links: usize,
    /// The most accepted links that may be in their handshakes at once.
    pub max_handshakes: usize,
    /// An address with more handshakes than this is a *crowd*, and gives way when there is no room.
    pub crowd_handshakes: usize,
    /// The time allowed for finding the address, connecting and making the handshake. It is long,
    /// because a server that gave up on half-done handshakes under load would get them all again,
    /// and never catch up. `dead_timeout` finds a peer that is not there.
    pub handshake_timeout: Duration,
    /// A dialled link is closed after this long without a frame either way, and an accepted one
    /// after twice as long.
    pub idle_timeout: Duration,
    /// A silent link is sent a keepalive after this long. A fleet has a million links, most of them
    /// silent, and a retransmitted request finds a dead peer sooner.
    pub probe_after: Duration,
    /// A link is closed when its peer has taken none of its bytes, or answered no keepalive, for
    /// this long.
    pub dead_timeout: Duration,
    /// A link to a server is dialled again when frames have been meant for it for this long and
    /// none has come back, unless its bytes are still moving. The kernel sees nothing wrong with a
    /// connection that only trickles, or that one end has stopped serving.
    pub silent_timeout: Duration,
    /// The longest pause before a server is dialled again, while only a few are away.
    pub max_backoff: Duration,
}

impl Options {
    /// The names to offer in a handshake, the preferred one first.
    pub(crate) fn protocols(&self) -> Vec<&'static str> {
        Vec::from_iter([self.protocol].into_iter().chain(self.earlier_protocol))
    }

    /// The format that every link will have, if there is no choice.
    pub(crate) fn only_format(&self) -> Option<u8> {
        crate::tls::format_of(self.protocol.as_bytes()).filter(|_| self.earlier_protocol.is_none())
    }

    /// Limits that suit the data path.
    pub fn new(protocol: &'static str, max_frame_bytes: usize) -> Self {
        Self {
            protocol,
            earlier_protocol: None,
            max_frame_bytes,
            send_queue_bytes: 32 << 20,
            turn_frames: 256,
            reports_partial_reads: false,
            turn_handshakes: 8,
            max_links: 1 << 20,
            max_handshakes: 4096,
            crowd_handshakes: 16,
            handshake_timeout: Duration::from_secs(60),
            idle_timeout: Duration::from_secs(300),
            probe_after: Duration::from_secs(120),
            dead_timeout: Duration::from_secs(15),
            silent_timeout: Duration::from_secs(6),
            max_backoff: Duration::from_millis(500),
        }
    }
}
