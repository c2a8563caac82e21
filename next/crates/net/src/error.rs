//! What goes wrong with a connection.

use std::io;

use rustls::{AlertDescription, CertificateError};

/// Why a connection ended, or never began.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The other end closed it.
    #[error("the peer closed the connection")]
    Closed,
    /// This end closed it because it was idle.
    #[error("the connection was idle")]
    Idle,
    /// This end closed it because nothing came back on it, and is dialling again.
    #[error("the peer answered nothing on this connection")]
    Silent,
    /// The other end took too long.
    #[error("the peer did not answer in time")]
    TimedOut,
    /// The other end is not who the caller expects.
    #[error(
        "the peer showed another key than the expected one; check its address, and the key that is \
         given for it"
    )]
    WrongKey,
    /// The two ends name different protocols.
    #[error(
        "the peer speaks another protocol or version; check the port, and that both run compatible \
         releases"
    )]
    WrongProtocol,
    /// A frame is over the limit.
    #[error("a frame of {bytes} bytes is over the limit of {limit}")]
    FrameTooLong {
        /// The frame's length.
        bytes: usize,
        /// The limit.
        limit: usize,
    },
    /// The other end causes work that no frame needs.
    #[error("the peer sends many tiny pieces that bring no message")]
    Wasteful,
    /// The other end does not speak TLS as it should.
    #[error("the peer does not speak Stonework's TLS: {0}")]
    Tls(rustls::Error),
    /// The network failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<rustls::Error> for Error {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Self::WrongProtocol
            }
            rustls::Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure) => {
                Self::WrongKey
            }
            error => Self::Tls(error),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(tls) => tls.into(),
            Err(error) => match error.kind() {
                io::ErrorKind::UnexpectedEof => Self::Closed,
                io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock => Self::TimedOut,
                _ => Self::Io(error),
            },
        }
    }
}

/// Why a frame will not be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Dropped {
    /// The link is closed, or the server is between two attempts to reach it.
    #[error("the link is down")]
    Down,
    /// The peer is not reading fast enough.
    #[error("the link's queue is full")]
    Full,
    /// The frame is over [`Options::max_frame_bytes`](crate::Options::max_frame_bytes).
    #[error("the frame is too long")]
    TooLong,
}
