//! The bytes of a frame.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::VERSION;

/// Why a frame is not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadMessage {
    /// The other side runs another release.
    #[error("the message is in format {0}, and this program knows only format {VERSION}")]
    Version(u8),
    /// The bytes cannot be decoded.
    #[error("the message is malformed")]
    Malformed,
}

pub(crate) fn encode(message: &impl BorshSerialize, head: &mut Vec<u8>) {
    (VERSION, message)
        .serialize(head)
        .expect("writing to memory cannot fail");
}

/// The head, and the payload that follows it.
pub(crate) fn decode<T: BorshDeserialize>(frame: Bytes) -> Result<(T, Bytes), BadMessage> {
    let mut rest = match &frame[..] {
        [VERSION, rest @ ..] => rest,
        [version, ..] => return Err(BadMessage::Version(*version)),
        [] => return Err(BadMessage::Malformed),
    };
    let head = T::deserialize(&mut rest).map_err(|_| BadMessage::Malformed)?;
    Ok((head, frame.slice(frame.len() - rest.len()..)))
}
