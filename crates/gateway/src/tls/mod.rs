//! An NBD client's TLS session, which can [move to another process](crate::handover).
//!
//! rustls cannot save a session, or take one up. It gives out its present keys, but not the secrets from which
//! the next ones follow, nor a record that has arrived in part. So both are noted on their way in, and after
//! a move [`Records`] does what little TLS 1.3 has left to do once its handshake is over.

mod records;
#[cfg(test)]
mod tests;

use std::io::{self, IoSlice, Read, Write};
use std::sync::{Arc, OnceLock};

use rustls::{KeyLog, ProtocolVersion, ServerConfig, ServerConnection};

pub use self::records::SuspendedTls;
use self::records::{Input, Records, Secret, record_length};

/// The gateway's end of a session.
pub enum Tls {
    /// This process has made the handshake.
    Own(Box<OwnSession>),
    /// It has moved here.
    Inherited(Box<Records>),
}

pub struct OwnSession {
    connection: ServerConnection,
    secrets: Arc<FirstSecrets>,
    /// The bytes that rustls has of a record that has not all arrived.
    partial_record: Vec<u8>,
}

/// The secrets with which the two directions begin.
#[derive(Default)]
struct FirstSecrets {
    sending: OnceLock<Vec<u8>>,
    receiving: OnceLock<Vec<u8>>,
}

impl std::fmt::Debug for FirstSecrets {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("FirstSecrets")
    }
}

impl KeyLog for FirstSecrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let _ = match label {
            "SERVER_TRAFFIC_SECRET_0" => self.sending.set(secret.into()),
            "CLIENT_TRAFFIC_SECRET_0" => self.receiving.set(secret.into()),
            _ => Ok(()),
        };
    }
}

/// Keeps a copy of what is read.
struct Tee<'a, R>(&'a mut R, &'a mut Vec<u8>);

impl<R: Read> Read for Tee<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.extend_from_slice(&buffer[..count]);
        Ok(count)
    }
}

impl Tls {
    /// Begins a handshake.
    pub fn accept(config: &ServerConfig) -> io::Result<Self> {
        let (mut config, secrets) = (config.clone(), Arc::<FirstSecrets>::default());
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        Ok(Self::Own(Box::new(OwnSession {
            connection: ServerConnection::new(config.into()).map_err(io::Error::other)?,
            secrets,
            partial_record: Vec::new(),
        })))
    }

    /// Whether [`Self::read`] has something to tell.
    pub fn has_plaintext(&self) -> bool {
        match self {
            Self::Own(own) => !own.connection.wants_read(),
            Self::Inherited(records) => records.has_plaintext(),
        }
    }

    /// Fails with `WouldBlock` if more must be [received](Self::receive) first.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Own(own) => own.connection.reader().read(buffer),
            Self::Inherited(records) => records.read(buffer),
        }
    }

    /// Reads the socket once.
    pub fn receive(&mut self, socket: &mut impl Read) -> io::Result<()> {
        let own = match self {
            Self::Own(own) => &mut **own,
            Self::Inherited(records) => return records.receive(socket),
        };
        (own.connection).read_tls(&mut Tee(socket, &mut own.partial_record))?;
        let processed = own.connection.process_new_packets();
        processed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;

        let mut whole_bytes = 0;
        while let Some(length) = record_length(&own.partial_record[whole_bytes..]) {
            whole_bytes += length;
        }
        own.partial_record.drain(..whole_bytes);
        Ok(())
    }

    /// Encrypts some of the bytes. Even with none, it queues a change of key that the client has asked for.
    pub fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Self::Own(own) => own.connection.writer().write_vectored(slices),
            Self::Inherited(records) => records.write(slices),
        }
    }

    /// Sends all that is encrypted, or fails.
    pub fn send(&mut self, socket: &mut impl Write) -> io::Result<()> {
        match self {
            Self::Own(own) => {
                while own.connection.wants_write() {
                    own.connection.write_tls(socket)?;
                }
                Ok(())
            }
            Self::Inherited(records) => records.send(socket),
        }
    }

    /// Queues the word that nothing more follows.
    pub fn send_close_notify(&mut self) {
        match self {
            Self::Own(own) => own.connection.send_close_notify(),
            Self::Inherited(records) => records.send_close_notify(),
        }
    }

    /// Whether it may be [suspended](Self::suspend).
    pub fn can_move(&self) -> bool {
        !matches!(self, Self::Own(own) if own.connection.protocol_version() != Some(ProtocolVersion::TLSv1_3))
    }

    /// All that is encrypted must have been sent. `plaintext` has been read, and is to be read again.
    pub fn suspend(mut self, mut plaintext: Vec<u8>) -> io::Result<SuspendedTls> {
        let mut chunk = [0; 4096];
        let input = loop {
            match self.read(&mut chunk) {
                Ok(0) => break Input::Closed,
                Ok(count) => plaintext.extend_from_slice(&chunk[..count]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break Input::Open,
                Err(_) => break Input::Cut,
            }
        };
        let own = match self {
            Self::Own(own) => own,
            Self::Inherited(records) => return Ok(records.suspend(plaintext)),
        };

        let keys = own
            .connection
            .dangerous_extract_secrets()
            .map_err(io::Error::other)?;
        let first = |it: &OnceLock<Vec<u8>>| it.get().cloned().unwrap_or_default();
        Ok(SuspendedTls {
            sending: Secret::find(first(&own.secrets.sending), keys.tx)?,
            receiving: Secret::find(first(&own.secrets.receiving), keys.rx)?,
            partial_record: own.partial_record,
            plaintext,
            input,
        })
    }

    /// Goes on with a session, which no other process may use any more.
    pub fn resume(suspended: SuspendedTls) -> io::Result<Self> {
        Records::resume(suspended).map(|it| Self::Inherited(it.into()))
    }
}
