//! A minimal NBD client, for checks of a server and for the CSI driver.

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

fn greet(stream: &mut (impl Read + Write)) -> io::Result<()> {
    let mut greeting = &receive::<18>(stream)?[..];
    expect(greeting.get_u64() == INIT_MAGIC && greeting.get_u64() == OPTION_MAGIC)?;
    stream.write_all(&u32::from(FLAG_FIXED_NEWSTYLE).to_be_bytes())
}

/// A string with its length before it.
fn counted(string: &[u8]) -> Vec<u8> {
    [&(string.len() as u32).to_be_bytes(), string].concat()
}

/// Sends an option, and returns what the replies say of the export.
fn negotiate(stream: &mut (impl Read + Write), option: u32, data: &[u8]) -> io::Result<Export> {
    let mut request = Vec::new();
    request.put_u64(OPTION_MAGIC);
    request.put_u32(option);
    request.put_slice(&counted(data));
    stream.write_all(&request)?;

    let mut export = Export::new(0);
    loop {
        let mut header = &receive::<20>(stream)?[..];
        let magic = header.get_u64();
        let _option = header.get_u32();
        let kind = header.get_u32();
        let length = header.get_u32();
        expect(magic == OPTION_REPLY_MAGIC && length <= MAX_OPTION_REPLY_BYTES)?;
        let mut data = vec![0; length as usize];
        stream.read_exact(&mut data)?;
        match kind {
            REP_ACK => return Ok(export),
            REP_INFO => learn(&mut export, &data)?,
            REP_META_CONTEXT => {}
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

impl<S: Read + Write> Probe<S> {
    /// Opens the export `name`. If the server refuses, this fails with its message, as `NotFound`.
    pub fn open(mut stream: S, name: &str) -> io::Result<Self> {
        greet(&mut stream)?;
        Self::go(stream, name)
    }

    fn go(mut stream: S, name: &str) -> io::Result<Self> {
        let mut data = counted(name.as_bytes());
        data.put_u16(1);
        data.put_u16(INFO_BLOCK_SIZE);
        Ok(Self {
            export: negotiate(&mut stream, OPT_GO, &data)?,
            stream,
            cookie: 0,
        })
    }

    /// Whether block status says that all of the export `name` reads as zeros. The question takes a
    /// connection of its own, because it changes the form of the replies to reads.
    pub fn is_blank(mut stream: S, name: &str) -> io::Result<bool> {
        greet(&mut stream)?;
        negotiate(&mut stream, OPT_STRUCTURED_REPLY, &[])?;
        let mut query = counted(name.as_bytes());
        query.put_u32(1);
        query.put_slice(&counted(BASE_ALLOCATION));
        negotiate(&mut stream, OPT_SET_META_CONTEXT, &query)?;
        let mut probe = Self::go(stream, name)?;

        let mut offset = 0;
        while offset < probe.export.size_bytes {
            let asked_bytes = (probe.export.size_bytes - offset).min(1 << 31) as u32;
            probe.send(CMD_BLOCK_STATUS, CMD_FLAG_REQ_ONE, offset, asked_bytes, &[])?;

            let mut header = &receive::<20>(&mut probe.stream)?[..];
            expect(header.get_u32() == STRUCTURED_REPLY_MAGIC)?;
            if (header.get_u16(), header.get_u16()) != (REPLY_FLAG_DONE, REPLY_TYPE_BLOCK_STATUS) {
                return Err(io::Error::other("the server gives no block status"));
            }
            expect(header.get_u64() == probe.cookie && header.get_u32() == 12)?;

            let mut extent = &receive::<12>(&mut probe.stream)?[..];
            let _context = extent.get_u32();
            let length_bytes = extent.get_u32();
            expect((1..=asked_bytes).contains(&length_bytes))?;
            if extent.get_u32() & STATE_ZERO == 0 {
                return Ok(false);
            }
            offset += u64::from(length_bytes);
        }
        Ok(true)
    }

    /// What the server said of the export.
    pub fn export(&self) -> Export {
        self.export.clone()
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

    fn send(
        &mut self,
        kind: u16,
        flags: u16,
        offset: u64,
        length_bytes: u32,
        payload: &[u8],
    ) -> io::Result<()> {
        self.cookie += 1;
        let mut request = Vec::new();
        request.put_u32(REQUEST_MAGIC);
        request.put_u16(flags);
        request.put_u16(kind);
        request.put_u64(self.cookie);
        request.put_u64(offset);
        request.put_u32(length_bytes);
        request.put_slice(payload);
        self.stream.write_all(&request)
    }

    fn call(
        &mut self,
        kind: u16,
        offset: u64,
        length_bytes: u32,
        payload: &[u8],
    ) -> io::Result<()> {
        self.send(kind, 0, offset, length_bytes, payload)?;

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
            let flags = info.try_get_u16()?;
            export.read_only = flags & FLAG_READ_ONLY != 0;
            export.multi_connection = flags & FLAG_CAN_MULTI_CONN != 0;
        }
        INFO_BLOCK_SIZE => {
            export.minimum_block_bytes = info.try_get_u32()?;
            export.preferred_block_bytes = info.try_get_u32()?;
        }
        _ => {}
    }
    Ok(())
}
