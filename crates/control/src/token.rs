//! The one-time token with which a machine joins a cluster, or a node changes its key.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::PublicKey;

use crate::{ManagerAddress, Refusal, Role};

const PREFIX: &str = "stonework";
const FORMAT: &str = "1";

/// The checksum distinguishes a mistake in copying the token from a manager that has the wrong key.
const CHECKSUM_BYTES: usize = 4;

/// Every kind of node but the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The machine keeps fragments on one disk.
    Server,
    /// A gateway, a library client or an admin.
    Node(Role),
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Server => f.pad("server"),
            // A token's text includes its kind, so this word is part of the token's format.
            Self::Node(Role::Ephemeral) => f.pad("visitor"),
            Self::Node(role) => role.fmt(f),
        }
    }
}

/// What a token lets its bearer become. The admin decides all of it, so that no server picks its
/// own failure domain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A new server in this failure domain.
    Server(String),
    /// A new gateway, client or admin.
    Node(Role),
    /// The node that has the name now, under another key.
    NewKey,
}

/// What the manager is told of a token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invitation {
    /// The node's name. A name has one token at a time.
    pub name: String,
    /// What the token is for.
    pub purpose: Purpose,
    /// The [`TokenSecret::hash`].
    pub hash: [u8; 32],
    /// How long it can be used, by the manager's clock.
    pub lifetime_seconds: u64,
}

/// What the manager tells the node that used a token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Joined {
    /// The keys that a server has had, by which it knows its own disk.
    pub former_keys: Vec<PublicKey>,
    /// Why the token, or after a change of key the old key, is not yet safely refused. Ask again.
    pub unconfirmed: Option<Refusal>,
}

/// The part of a token that the manager sees only when it is used, and never stores.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenSecret(pub [u8; 16]);

impl TokenSecret {
    /// The manager keeps only this hash, so that a copy of its database lets nobody in.
    pub fn hash(&self) -> [u8; 32] {
        blake3::derive_key("stonework 1 token", &self.0)
    }
}

impl fmt::Debug for TokenSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("TokenSecret(…)")
    }
}

/// All that a machine needs to find the manager, know it, and be let in. It is written
/// `stonework.1.ROLE.BASE64`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    /// The node's name.
    pub name: String,
    /// The node's role.
    pub kind: Kind,
    /// Whether the node exists already, and is to change its key.
    pub is_for_new_key: bool,
    /// The manager to which the token is shown.
    pub manager: ManagerAddress,
    /// The secret that the bearer shows to the manager.
    pub secret: TokenSecret,
}

/// Why some text is not a token.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    /// Another release made it.
    #[error(
        "the token is in format {0:?}, and this program knows only format {FORMAT}\n\
         hint: use the same release"
    )]
    Format(String),
    /// The text is something else, or only a part.
    #[error(
        "that is not a whole token\n\
         hint: copy all that `stonework token` printed, from `{PREFIX}.` on"
    )]
    Malformed,
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    blake3::hash(body).as_bytes().as_chunks().0[0]
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut body = borsh::to_vec(self).expect("writing to memory cannot fail");
        body.extend(checksum(&body));
        write!(
            f,
            "{PREFIX}.{FORMAT}.{}.{}",
            self.kind,
            URL_SAFE_NO_PAD.encode(body)
        )
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let (kind, body) = match text.trim().split('.').collect::<Vec<_>>()[..] {
            [PREFIX, FORMAT, kind, body] => (
                kind,
                URL_SAFE_NO_PAD
                    .decode(body)
                    .map_err(|_| BadToken::Malformed)?,
            ),
            [PREFIX, format, _, ..] if format != FORMAT => {
                return Err(BadToken::Format(format.into()));
            }
            _ => return Err(BadToken::Malformed),
        };
        let (body, _) = body
            .split_last_chunk()
            .filter(|(body, sum)| checksum(body) == **sum)
            .ok_or(BadToken::Malformed)?;
        // The name becomes part of a file's name, and a person trusts the role that the text shows.
        let is_plain = |name: &str| {
            !name.contains('/') && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        };
        let token = borsh::from_slice::<Self>(body).ok();
        token
            .filter(|token| token.kind.to_string() == kind && is_plain(&token.name))
            .ok_or(BadToken::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_read_whole_or_not_at_all() {
        let manager = ManagerAddress {
            addresses: vec!["manager:7400".into()],
            key: PublicKey([7; 32]),
        };
        let token = Token {
            name: "s1".into(),
            kind: Kind::Server,
            is_for_new_key: false,
            manager,
            secret: TokenSecret([1; 16]),
        };
        let text = token.to_string();
        assert_eq!(format!(" {text}\n").parse(), Ok(token.clone()));
        assert!((0..text.len()).all(|end| text[..end].parse::<Token>().is_err()));
        assert_eq!(
            text.replace(".server.", ".admin.").parse::<Token>(),
            Err(BadToken::Malformed)
        );
        assert_eq!(
            text.replace(".1.", ".2.").parse::<Token>(),
            Err(BadToken::Format("2".into()))
        );
        assert!(
            Token {
                name: "../x".into(),
                ..token
            }
            .to_string()
            .parse::<Token>()
            .is_err()
        );
    }
}
