//! Why a gateway does not start, or stops.

use std::io;

use stonework_control::KeyFileError;

/// Why a gateway does not start, or stops.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The gateway cannot listen on the address for its metrics.
    #[error(transparent)]
    Metrics(#[from] stonework_observe::http::Error),
    /// The token for its metrics cannot be used.
    #[error(transparent)]
    MetricsToken(#[from] stonework_observe::TokenError),
    /// A value in the configuration makes no sense.
    #[error("the gateway's configuration is not valid: {0}")]
    Config(&'static str),
    /// The node's key cannot be read.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// A certificate or its key cannot be used.
    #[error("{0}\nhint: check the [tls] table; each file must be PEM")]
    Tls(#[from] stonework_net::pem::Unusable),
    /// The port or the socket's path is taken, or not ours to take.
    #[error(
        "cannot listen on {address}: {reason}\n\
         hint: stop whatever uses it, or choose another `{field}`"
    )]
    Listen {
        /// The address or the path.
        address: String,
        /// The field of the configuration that names it.
        field: &'static str,
        /// What the system said.
        reason: io::Error,
    },
    /// The gateway that runs has not handed over.
    #[error(
        "cannot take over from another gateway: {0}\n\
         hint: a gateway that runs goes on; stop it, if need be, and start this one without --take-over"
    )]
    TakeOver(io::Error),
    /// The gateway has handed everything over, and its successor has died at that very moment.
    #[error(
        "the successor has ended as it took over\nhint: its log says why; start the gateway again"
    )]
    SuccessorEnded,
    /// The system has no thread or descriptor to spare.
    #[error("cannot run the gateway: {0}")]
    System(#[from] io::Error),
    /// One of the gateway's threads has failed.
    #[error("a thread of the gateway has stopped\nhint: the log says why; start the gateway again")]
    Crashed,
}
