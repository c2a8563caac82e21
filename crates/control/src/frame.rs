//! The bytes of a frame: a zero and a [`Greeting`], then one byte of format, and the message in Borsh.
//!
//! No format is 0, so a frame without a greeting can be told, and its format named.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_base::since_12::in_format;
use stonework_base::{FORMATS, Formats};

use crate::message::VERSION;
use crate::{Greeting, Speaker};

const GREETING: u8 = 0;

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

/// The frame for a request or a response, in the newest format and without a greeting.
pub fn encode(message: &impl BorshSerialize) -> Vec<u8> {
    encode_in(VERSION, None, message)
}

/// The frame for a request or a response, in a format that this release knows.
pub fn encode_in(
    format: u8,
    greeting: Option<&Greeting>,
    message: &impl BorshSerialize,
) -> Vec<u8> {
    debug_assert!(FORMATS.contains(format));
    let mut frame = Vec::new();
    let greeted = greeting.map_or(Ok(()), |it| (GREETING, it).serialize(&mut frame));
    let written =
        greeted.and_then(|()| in_format(format, || (format, message).serialize(&mut frame)));
    written.expect("writing to memory cannot fail");
    frame
}

/// Who has sent a frame, whatever its format, and its greeting.
pub fn sender(frame: &[u8]) -> Result<(Speaker, Option<Greeting>), BadMessage> {
    let (greeting, format, _) = split(frame)?;
    let nameless = Speaker {
        release: None,
        formats: Formats {
            oldest: format,
            newest: format,
        },
    };
    Ok((
        greeting.as_ref().map_or(nameless, Greeting::speaker),
        greeting,
    ))
}

/// The request or response in a frame. It allocates no more than a small multiple of the frame's length.
pub fn decode<T: BorshDeserialize>(frame: &[u8]) -> Result<T, BadMessage> {
    let (_, format, body) = split(frame)?;
    if !FORMATS.contains(format) {
        return Err(BadMessage::Version(format));
    }
    in_format(format, || borsh::from_slice(body)).map_err(|_| BadMessage::Malformed)
}

fn split(mut frame: &[u8]) -> Result<(Option<Greeting>, u8, &[u8]), BadMessage> {
    let mut greeting = None;
    if let [GREETING, rest @ ..] = frame {
        frame = rest;
        greeting = Some(Greeting::deserialize(&mut frame).map_err(|_| BadMessage::Malformed)?);
    }
    let (&format, body) = frame.split_first().ok_or(BadMessage::Malformed)?;
    Ok((greeting, format, body))
}

#[cfg(test)]
mod tests {
    use stonework_base::{NodeKey, Release, Signed};

    use super::*;
    use crate::Switch;

    /// Every release must read these bytes, so this test never changes.
    #[test]
    fn the_greeting_of_any_release_is_understood() {
        let switch = Signed::new(Switch { format: 200 }, &NodeKey::from_seed([1; 32]));
        let signature = &borsh::to_vec(&switch).unwrap()[2..];
        let head = [0, 7, 0, 1, 0, 2, 0, 199, 200, 1, 1, 200];
        let frame = [&head[..], signature, &[200, 9, 9]].concat();

        let (speaker, greeting) = sender(&frame).unwrap();
        assert_eq!(speaker.to_string(), "release 7.1.2 (format 200)");
        assert_eq!(speaker.release, Some(Release([7, 1, 2])));
        assert_eq!(greeting.unwrap().switch, Some(switch));
        assert_eq!(decode::<u8>(&frame), Err(BadMessage::Version(200)));
        for length in 0..frame.len() - 2 {
            assert_eq!(sender(&frame[..length]), Err(BadMessage::Malformed));
        }

        let (speaker, _) = sender(&[10, 2]).unwrap();
        assert_eq!(speaker.to_string(), "a release before 0.3.0 (format 10)");
    }
}
