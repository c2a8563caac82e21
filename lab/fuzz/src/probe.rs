//! Fuzzes what an NBD server sends to the CSI driver.

use std::io::{self, Read, Write};

use stonework_nbd::Probe;
use stonework_nbd::wire::*;

/// A server that sends these bytes, whatever it is asked.
struct Recording<'a>(&'a [u8]);

impl Read for Recording<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Recording<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn run(input: &[u8]) {
    let _ = Probe::is_blank(Recording(input), "");
    let _ = Probe::open(Recording(input), "").and_then(|mut it| it.read(0, 8));
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|it| it.to_be_bytes()));
    let reply = |kind, data: &[u8]| {
        let header = words(&[OPT_GO, kind, data.len() as u32]);
        [&OPTION_REPLY_MAGIC.to_be_bytes(), &header[..], data].concat()
    };
    let greeting = &b"NBDMAGICIHAVEOPT\0\x01"[..];
    let ack = reply(REP_ACK, &[]);
    let info = reply(REP_INFO, &words(&[0, 0, 4096 << 16]));

    let header = u32::from(REPLY_FLAG_DONE) << 16 | u32::from(REPLY_TYPE_BLOCK_STATUS);
    let hole = words(&[
        STRUCTURED_REPLY_MAGIC,
        header,
        0,
        1,
        12,
        0,
        4096,
        STATE_ZERO,
    ]);
    let blank = [greeting, &ack, &ack, &info, &ack, &hole].concat();
    assert!(Probe::is_blank(Recording(&blank), "").unwrap());

    let data = words(&[SIMPLE_REPLY_MAGIC, 0, 0, 1, 7, 7]);
    vec![blank, [greeting, &info, &ack, &data].concat()]
}
