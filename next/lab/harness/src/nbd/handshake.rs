//! Fixed newstyle negotiation, with `NBD_OPT_GO` and nothing else.

use std::io::{Read, Write};

use anyhow::{Result, bail, ensure};
use socket2::Socket;

const FIXED_NEWSTYLE: u32 = 1;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const INFO_EXPORT: u64 = 0;
const INFO_BLOCK_SIZE: u64 = 3;
const MAX_REPLY_BYTES: u64 = 64 << 10;

/// What a server says of an export.
#[derive(Clone, Copy, Debug)]
pub struct Export {
    /// The export's size.
    pub size_bytes: u64,
    /// Requests must be aligned to this, which is at least 512.
    pub minimum_bytes: u32,
    /// The export's block size.
    pub preferred_bytes: u32,
    /// Whether the export takes trims and writes of zeros.
    pub can_zero: bool,
}

fn number(input: &mut impl Read, bytes: usize) -> Result<u64> {
    let mut buffer = [0; 8];
    input.read_exact(&mut buffer[8 - bytes..])?;
    Ok(u64::from_be_bytes(buffer))
}

pub(crate) fn negotiate(mut socket: &Socket, name: &str) -> Result<Export> {
    let mut greeting = [0; 18];
    socket.read_exact(&mut greeting)?;
    ensure!(
        greeting.starts_with(b"NBDMAGICIHAVEOPT"),
        "it is not a newstyle NBD server"
    );
    let name_bytes = name.len() as u32;
    let go: [&[u8]; 8] = [
        &FIXED_NEWSTYLE.to_be_bytes(),
        b"IHAVEOPT",
        &OPTION_GO.to_be_bytes(),
        &(name_bytes + 8).to_be_bytes(),
        &name_bytes.to_be_bytes(),
        name.as_bytes(),
        &1u16.to_be_bytes(),
        &(INFO_BLOCK_SIZE as u16).to_be_bytes(),
    ];
    socket.write_all(&go.concat())?;

    let mut export = Export {
        size_bytes: 0,
        minimum_bytes: 512,
        preferred_bytes: 4096,
        can_zero: false,
    };
    loop {
        socket.read_exact(&mut [0; 12])?;
        let kind = number(&mut socket, 4)? as u32;
        let length = number(&mut socket, 4)?;
        ensure!(length <= MAX_REPLY_BYTES, "the server's reply is too long");
        let mut body = vec![0; length as usize];
        socket.read_exact(&mut body)?;
        let body = &mut body.as_slice();
        match kind {
            REPLY_ACK => return Ok(export),
            REPLY_INFO => match number(body, 2)? {
                INFO_EXPORT => {
                    const TRIM_AND_WRITE_ZEROES: u64 = 1 << 5 | 1 << 6;
                    export.size_bytes = number(body, 8)?;
                    export.can_zero =
                        number(body, 2)? & TRIM_AND_WRITE_ZEROES == TRIM_AND_WRITE_ZEROES;
                }
                INFO_BLOCK_SIZE => {
                    export.minimum_bytes = (number(body, 4)? as u32).max(512);
                    export.preferred_bytes = (number(body, 4)? as u32).max(export.minimum_bytes);
                }
                _ => {}
            },
            _ => bail!(
                "the server refused ({kind:#x}): {}",
                String::from_utf8_lossy(body)
            ),
        }
    }
}
