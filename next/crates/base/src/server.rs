//! How a server is named and reached.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PublicKey, number};

number! {
    /// Names a server. Never reused.
    ServerId(u32)
}

/// How to reach a server, and know that it is that server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endpoint {
    /// The server's id.
    pub server: ServerId,
    /// The key that the server must prove in its TLS handshake.
    pub key: PublicKey,
    /// `host:port`.
    pub address: String,
}
