//! A minimal NBD client, which is just enough to tell whether a server works.

use std::io::{self, Read, Write};

use bytes::{Buf, BufMut};

use crate::wire::*;
use crate::{Export, MAX_PAYLOAD_BYTES};

const MAX_OPTION_REPLY_BYTES: u32 = 64 << 10;

/// A blocking client with one request in hand at a time. A request that the server refuses fails
/// with that `errno`.
pub struct Probe<S> {
    stream: S,
    export: Export,
    cookie: u64,
}

fn receive<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn expect(condition: bool) -> io::Result<()> {
    condition
        .then_some(())
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the server does not speak NBD"))
}

impl<S: Read + Write> Probe<S> {
    /// Opens the export `name`. If the server refuses, this fails with its message, as `NotFound`.
    pub fn open(mut stream: S, name: &str) -> io::Result<Self> {
        let mut greeting = &receive::<18>(&mut stream)?[..];
        expect(greeting.get_u64() == INIT_MAGIC && greeting.get_u64() == OPTION_MAGIC)?;
        let mut option = Vec::new();
        option.put_u32(FLAG_FIXED_NEWSTYLE.into());
        option.put_u64(OPTION_MAGIC);
        option.put_u32(OPT_GO);
        option.put_u32(name.len() as u32 + 8);
        option.put_u32(name.len() as u32);
        option.put_slice(name.as_bytes());
        option.put_u16(1);
        option.put_u16(INFO_BLOCK_SIZE);
        stream.write_all(&option)?;

        let mut export = Export::new(0);
        loop {
            let mut header = &receive::<20>(&mut stream)?[..];
            let magic = header.get_u64();
            let _option = header.get_u32();
            let kind = header.get_u32();
            let length = header.get_u32();
            expect(magic == OPTION_REPLY_MAGIC && length <= MAX_OPTION_REPLY_BYTES)?;
            let mut data = vec![0; length as usize];
            stream.read_exact(&mut data)?;
            match kind {
                REP_ACK => {
                    return Ok(Self {
                        stream,
                        export,
                        cookie: 0,
                    });
                }
                REP_INFO => learn(&mut export, &data)?,
                REP_ERR_TLS_REQD => {
                    return Err(io::Error::new(
                        io::ErrorKind::PermissionDenied,
                        "TLS is required",
                    ));
                }
                _ => {
                    return Err(io::Error::new(
                        io::ErrorKind::NotFound,
                        String::from_utf8_lossy(&data),
                    ));
                }
            }
        }
    }

    /// What the server said of the export.
    pub fn export(&self) -> Export {
        self.export
    }

    /// Reads up to 32 MiB.
    pub fn read(&mut self, offset: u64, length_bytes: u32) -> io::Result<Vec<u8>> {
        self.call(CMD_READ, offset, length_bytes, &[])?;
        let mut data = vec![0; length_bytes.min(MAX_PAYLOAD_BYTES) as usize];
        self.stream.read_exact(&mut data).map(|()| data)
    }

    /// Writes up to 32 MiB.
    pub fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.call(CMD_WRITE, offset, data.len() as u32, data)
    }

    /// Gives up a range.
    pub fn trim(&mut self, offset: u64, length_bytes: u32) -> io::Result<()> {
        self.call(CMD_TRIM, offset, length_bytes, &[])
    }

    /// Makes a range read as zeros.
    pub fn write_zeroes(&mut self, offset: u64, length_bytes: u32) -> io::Result<()> {
        self.call(CMD_WRITE_ZEROES, offset, length_bytes, &[])
    }

    /// Makes all acknowledged writes durable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.call(CMD_FLUSH, 0, 0, &[])
    }

    fn call(
        &mut self,
        kind: u16,
        offset: u64,
        length_bytes: u32,
        payload: &[u8],
    ) -> io::Result<()> {
        self.cookie += 1;
        let mut request = Vec::new();
        request.put_u32(REQUEST_MAGIC);
        request.put_u16(0);
        request.put_u16(kind);
        request.put_u64(self.cookie);
        request.put_u64(offset);
        request.put_u32(length_bytes);
        request.put_slice(payload);
        self.stream.write_all(&request)?;

        let mut reply = &receive::<16>(&mut self.stream)?[..];
        let magic = reply.get_u32();
        let error = reply.get_i32();
        let cookie = reply.get_u64();
        expect(magic == SIMPLE_REPLY_MAGIC && cookie == self.cookie)?;
        if error == 0 {
            Ok(())
        } else {
            Err(io::Error::from_raw_os_error(error))
        }
    }
}

fn learn(export: &mut Export, mut info: &[u8]) -> Result<(), bytes::TryGetError> {
    match info.try_get_u16()? {
        INFO_EXPORT => {
            export.size_bytes = info.try_get_u64()?;
            export.read_only = info.try_get_u16()? & FLAG_READ_ONLY != 0;
        }
        INFO_BLOCK_SIZE => {
            export.minimum_block_bytes = info.try_get_u32()?;
            export.preferred_block_bytes = info.try_get_u32()?;
        }
        _ => {}
    }
    Ok(())
}
