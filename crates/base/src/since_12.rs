//! The fields that format 12 has added to messages.
//!
//! **Problem.** A message's bytes are its fields in order, so a peer that knows only format 11 cannot skip a new one.
//! And such a field may lie deep inside a message, where a second layout would need a copy of every type around it.
//!
//! **Rule.** A frame in format 11 leaves the field out, and its receiver finds the default there. So the default must
//! mean what release 0.3.0 does. The field says:
//!
//! ```text
//! #[borsh(serialize_with = "since_12::write", deserialize_with = "since_12::read")]
//! ```
//!
//! What is signed or stored must have the same bytes for every peer. So outside of [a frame](in_format) such a field
//! can be neither written nor read, and the first test that signs or stores one fails.

use std::cell::Cell;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

thread_local! {
    /// The format of the frame that this thread is encoding or decoding. Borsh passes no context to a field.
    static FORMAT: Cell<Option<u8>> = const { Cell::new(None) };
}

/// Runs the encoding or the decoding of one frame.
pub fn in_format<T>(format: u8, code: impl FnOnce() -> T) -> T {
    let outer = FORMAT.replace(Some(format));
    let result = code();
    FORMAT.set(outer);
    result
}

/// Writes the field, unless the frame is in format 11.
pub fn write(field: &impl BorshSerialize, writer: &mut impl Write) -> io::Result<()> {
    match is_in_frame()? {
        true => field.serialize(writer),
        false => Ok(()),
    }
}

/// Reads the field, or gives its default if the frame is in format 11.
pub fn read<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    match is_in_frame()? {
        true => T::deserialize_reader(reader),
        false => Ok(T::default()),
    }
}

fn is_in_frame() -> io::Result<bool> {
    let outside = || io::Error::other("only a message can have a field that format 12 has added");
    Ok(FORMAT.get().ok_or_else(outside)? >= 12)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    struct Message(
        u8,
        #[borsh(serialize_with = "write", deserialize_with = "read")] u8,
        u8,
    );

    #[test]
    fn an_added_field_is_only_in_frames_of_format_12() {
        let encode = || borsh::to_vec(&Message(1, 2, 3));
        let decode = |format, bytes| in_format(format, || borsh::from_slice(bytes)).ok();
        assert_eq!(in_format(11, encode).unwrap(), [1, 3]);
        assert_eq!(in_format(12, encode).unwrap(), [1, 2, 3]);
        assert_eq!(decode(11, &[1, 3]), Some(Message(1, 0, 3)));
        assert_eq!(decode(12, &[1, 2, 3]), Some(Message(1, 2, 3)));
        assert_eq!(decode(11, &[1, 2, 3]), None);

        assert!(encode().is_err() && borsh::from_slice::<Message>(&[1, 2, 3]).is_err());
    }
}
