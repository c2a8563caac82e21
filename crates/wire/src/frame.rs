//! The bytes of a frame.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use stonework_base::FORMATS;
use stonework_base::since_12::in_format;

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

pub(crate) fn encode(format: u8, message: &impl BorshSerialize, head: &mut Vec<u8>) {
    debug_assert!(FORMATS.contains(format));
    in_format(format, || (format, message).serialize(head)).expect("writing to memory cannot fail");
}

/// The head, and the payload that follows it.
pub(crate) fn decode<T: BorshDeserialize>(frame: Bytes) -> Result<(T, Bytes), BadMessage> {
    let (format, mut rest) = match &frame[..] {
        [format, rest @ ..] if FORMATS.contains(*format) => (*format, rest),
        [version, ..] => return Err(BadMessage::Version(*version)),
        [] => return Err(BadMessage::Malformed),
    };
    let head =
        in_format(format, || T::deserialize(&mut rest)).map_err(|_| BadMessage::Malformed)?;
    Ok((head, frame.slice(frame.len() - rest.len()..)))
}

#[test]
fn the_protocols_names_have_the_formats_that_the_release_knows() {
    let name = |format| format!("stonework-data/{format}");
    let earlier = (FORMATS.oldest < VERSION).then(|| name(FORMATS.oldest));
    assert_eq!(crate::PROTOCOL_NAME, name(VERSION));
    assert_eq!(crate::EARLIER_PROTOCOL_NAME, earlier.as_deref());
}
