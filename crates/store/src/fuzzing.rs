//! The fuzz target for the journal, whose pages a failing disk may have filled with anything.

use crate::journal::{Header, PAYLOAD_BYTES, Parser};

/// Gives the parser pages that have the right checksums. Each has a length, how much of that continues
/// an earlier record, and its payload from `bytes`. A page that continues more than it has is a bad one.
pub fn run(mut bytes: &[u8]) {
    let mut parser = Parser::keeping_values();
    let mut header = Header::default();
    while let [length, continued, rest @ ..] = bytes {
        let length = (usize::from(*length) * 17)
            .min(rest.len())
            .min(PAYLOAD_BYTES);
        (header.length, header.continued) = (length as u16, (*continued).into());

        let mut page = [0; stonework_map::BLOCK_BYTES];
        Header::payload_mut(&mut page)[..length].copy_from_slice(&rest[..length]);
        header.seal(&mut page);
        parser.feed(
            Header::parse(&page).map(|header| (header, &page[..])),
            &mut drop,
        );

        header.number += 1;
        bytes = &rest[length..];
    }
}
