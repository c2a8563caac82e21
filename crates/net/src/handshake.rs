//! The TLS handshake of a link, which works on buffers and does no I/O.
//!
//! Anyone can start a handshake, so its size is bounded. When it ends, rustls hands over the keys,
//! and `record.rs` does the rest.

use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, InvalidMessage, ServerConfig};
use stonework_base::PublicKey;

use crate::random::seed_this_thread;
use crate::record::{Schedule, Session, complete_record_len};
use crate::{Error, tls};

/// A correct peer sends well under a tenth of this.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub(crate) struct Handshake {
    side: Side,
    /// The bytes at the start of the input that rustls has been given, and still needs.
    given_bytes: usize,
    total_bytes: usize,
}

/// What one call to rustls came to.
enum HandshakeProgress {
    Again,
    Waiting,
}

impl Handshake {
    pub(crate) fn client(config: Arc<ClientConfig>) -> Self {
        seed_this_thread();
        let side = UnbufferedClientConnection::new(config, tls::server_name())
            .expect("the configuration is fixed");
        Self {
            side: Side::Client(side),
            given_bytes: 0,
            total_bytes: 0,
        }
    }

    pub(crate) fn server(config: Arc<ServerConfig>) -> Self {
        seed_this_thread();
        let side = UnbufferedServerConnection::new(config).expect("the configuration is fixed");
        Self {
            side: Side::Server(side),
            given_bytes: 0,
            total_bytes: 0,
        }
    }

    /// Consumes `input` and appends to `output`, and returns whether the handshake is over. After
    /// an error, `output` has the alert for the peer. rustls is given one record at a time, so that
    /// the records which follow the handshake stay in `input`.
    pub(crate) fn advance(
        &mut self,
        input: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        loop {
            match self.call(input, output) {
                Ok(HandshakeProgress::Again) => continue,
                Ok(HandshakeProgress::Waiting) if !self.state().is_handshaking() => {
                    return Ok(true);
                }
                Ok(HandshakeProgress::Waiting) => {}
                Err(error) => {
                    while self.state().wants_write() && self.call(input, output).is_ok() {}
                    return Err(error);
                }
            }

            let Some(record_bytes) = complete_record_len(&input[self.given_bytes..])? else {
                return Ok(false);
            };
            self.given_bytes += record_bytes;
            self.total_bytes += record_bytes;
            if self.total_bytes > MAX_HANDSHAKE_BYTES {
                return Err(rustls::Error::from(InvalidMessage::HandshakePayloadTooLarge).into());
            }
        }
    }

    /// The format that the two ends have agreed on.
    pub(crate) fn format(&self) -> Option<u8> {
        tls::format_of(self.state().alpn_protocol()?)
    }

    pub(crate) fn finish(self) -> Result<(PublicKey, Session), Error> {
        let key = tls::peer_key(self.state())?;
        let session = match self.side {
            Side::Client(side) => {
                let (secrets, schedule) = side.dangerous_into_kernel_connection()?;
                Session::new(secrets, Schedule::Client(schedule))
            }
            Side::Server(side) => {
                let (secrets, schedule) = side.dangerous_into_kernel_connection()?;
                Session::new(secrets, Schedule::Server(schedule))
            }
        };
        Ok((key, session?))
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Client(side) => side,
            Side::Server(side) => side,
        }
    }

    fn call(
        &mut self,
        input: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> Result<HandshakeProgress, Error> {
        let given = &mut input[..self.given_bytes];
        let (discard, progress) = match &mut self.side {
            Side::Client(side) => handle_status(side.process_tls_records(given), output),
            Side::Server(side) => handle_status(side.process_tls_records(given), output),
        };
        input.drain(..discard);
        self.given_bytes -= discard;
        progress
    }
}

fn handle_status<Data>(
    status: UnbufferedStatus<Data>,
    output: &mut Vec<u8>,
) -> (usize, Result<HandshakeProgress, Error>) {
    let progress = status
        .state
        .map_err(Error::from)
        .and_then(|state| match state {
            ConnectionState::EncodeTlsData(mut data) => {
                let start = output.len();
                while let Err(EncodeError::InsufficientSize(size)) =
                    data.encode(&mut output[start..])
                {
                    output.resize(start + size.required_size, 0);
                }
                Ok(HandshakeProgress::Again)
            }
            ConnectionState::TransmitTlsData(data) => {
                data.done();
                Ok(HandshakeProgress::Again)
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                Ok(HandshakeProgress::Waiting)
            }
            _ => Err(Error::Closed),
        });
    (status.discard, progress)
}
