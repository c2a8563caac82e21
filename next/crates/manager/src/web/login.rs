//! Who may see the page.
//!
//! Anybody who reaches the port can guess passwords, and each guess costs the manager an Argon2
//! hash. So after a wrong password no other is checked for a while. A browser that has logged in
//! has a cookie, which spares it those pauses.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use argon2::{Argon2, PasswordHash, PasswordHasher, PasswordVerifier};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

/// The pause after a wrong password. It bounds both the rate of guesses and the hashing that anyone
/// without a login can cause.
const PAUSE_AFTER_GUESS: Duration = Duration::from_millis(500);

/// A user's name, a colon, and an Argon2 hash of the password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Login {
    user: String,
    hash: String,
}

impl Login {
    /// Hashes the password, with a fresh salt.
    pub fn new(user: &str, password: &str) -> Self {
        let hash = Argon2::default()
            .hash_password_with_salt(password.as_bytes(), &rand::random::<[u8; 16]>());
        Self {
            user: user.into(),
            hash: hash.expect("the default parameters are valid").to_string(),
        }
    }

    /// Whether an `Authorization` header has this name and password.
    fn is_in(&self, header: &[u8]) -> bool {
        let decoded = header
            .strip_prefix(b"Basic ")
            .and_then(|encoded| BASE64_STANDARD.decode(encoded).ok());
        let text = decoded
            .and_then(|bytes| String::from_utf8(bytes).ok())
            .unwrap_or_default();
        let (Some((user, password)), Ok(hash)) =
            (text.split_once(':'), PasswordHash::new(&self.hash))
        else {
            return false;
        };
        Argon2::default()
            .verify_password(password.as_bytes(), &hash)
            .is_ok()
            && user == self.user
    }
}

impl TryFrom<String> for Login {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parts = text
            .split_once(':')
            .filter(|(_, hash)| hash.starts_with("$argon2"));
        let parts = parts
            .filter(|(_, hash)| PasswordHash::new(hash).is_ok_and(|parsed| parsed.hash.is_some()));
        let (user, hash) = parts
            .ok_or("give the line that `stonework login NAME` prints, never the password itself")?;
        Ok(Self {
            user: user.into(),
            hash: hash.into(),
        })
    }
}

impl From<Login> for String {
    fn from(Login { user, hash }: Login) -> Self {
        format!("{user}:{hash}")
    }
}

pub(super) struct Authenticator {
    login: Login,
    /// The cookie of those who have got in. It opens nothing, and only spares them the pauses.
    ticket: String,
    memory: Mutex<Memory>,
}

struct Memory {
    /// A hash of the header that was last right, which every request repeats. It is compared in
    /// constant time.
    right: Option<blake3::Hash>,
    paused_until: Instant,
}

impl Authenticator {
    pub(super) fn new(login: Login) -> Self {
        let ticket = format!("stonework={:032x}", rand::random::<u128>());
        Self {
            login,
            ticket,
            memory: Mutex::new(Memory {
                right: None,
                paused_until: Instant::now(),
            }),
        }
    }

    /// The `Set-Cookie` header for whoever was admitted.
    pub(super) fn cookie(&self) -> String {
        format!("{}; HttpOnly; SameSite=Strict", self.ticket)
    }

    /// None during the pause after a wrong password. Without the ticket the right one waits too, or
    /// that would give it away.
    pub(super) fn admits(&self, header: &[u8], cookies: &str) -> Option<bool> {
        let ticket = blake3::hash(self.ticket.as_bytes());
        let has_ticket = cookies
            .split(';')
            .any(|cookie| blake3::hash(cookie.trim().as_bytes()) == ticket);
        let (mut memory, shown) = (self.memory.lock().ok()?, blake3::hash(header));
        let is_known = memory.right == Some(shown);
        if Instant::now() < memory.paused_until && !(has_ticket && is_known) {
            return None;
        }
        let is_right = is_known || self.login.is_in(header);
        if is_right {
            memory.right = Some(shown);
        } else {
            memory.paused_until = Instant::now() + PAUSE_AFTER_GUESS;
            tracing::warn!("somebody gave the web page a wrong name or password");
        }
        Some(is_right)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn during_a_pause_a_stranger_cannot_tell_the_right_password_from_a_wrong_one() {
        let authenticator = Authenticator::new(Login::new("ann", "right"));
        let [right, wrong] =
            ["ann:right", "ann:wrong"].map(|it| format!("Basic {}", BASE64_STANDARD.encode(it)));
        let (right, wrong, cookies) = (
            right.as_bytes(),
            wrong.as_bytes(),
            format!("a=b; {}", authenticator.ticket),
        );
        assert_eq!(
            [
                authenticator.admits(right, ""),
                authenticator.admits(wrong, &cookies)
            ],
            [Some(true), Some(false)]
        );
        authenticator.memory.lock().unwrap().paused_until += Duration::from_secs(3600);
        assert_eq!(
            [
                authenticator.admits(right, ""),
                authenticator.admits(wrong, ""),
                authenticator.admits(wrong, &cookies)
            ],
            [None; 3]
        );
        assert_eq!(authenticator.admits(right, &cookies), Some(true));
    }
}
