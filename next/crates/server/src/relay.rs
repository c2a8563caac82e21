//! Standing in front of a server.
//!
//! A proxy that holds a server's own key may dial that server under it, and name in its first frame
//! the key of the caller that it speaks for. The link then counts as that caller's. This gives away
//! nothing, since whoever holds the key could already answer in the server's name. Under any other
//! key the frame is just a malformed request.

use stonework_map::PublicKey;

const PREFIX: &[u8] = b"stonework-relay/1 for ";

/// The first frame of a link that speaks for `caller`. It has no response.
pub fn encode(caller: &PublicKey) -> Vec<u8> {
    [PREFIX, &caller.0].concat()
}

/// The caller that a frame names, if it is such a frame.
pub fn decode(frame: &[u8]) -> Option<PublicKey> {
    frame.strip_prefix(PREFIX)?.try_into().ok().map(PublicKey)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_frame_is_pinned() {
        let frame = [&b"stonework-relay/1 for "[..], &[7; 32]].concat();
        assert_eq!(encode(&PublicKey([7; 32])), frame);
        assert_eq!(decode(&frame), Some(PublicKey([7; 32])));
    }
}
