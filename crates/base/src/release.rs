//! This program's release, and the formats that it knows.
//!
//! One number, the *format*, covers both protocols and all that is stored. A release that changes any of
//! those raises it, and knows the one before too. So neighbouring releases always have a format in common.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// What this release knows. CONTRIBUTING.md says when the numbers change.
pub const FORMATS: Formats = Formats {
    oldest: 11,
    newest: 12,
};

/// The formats in which a node can talk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the names say all")]
pub struct Formats {
    pub oldest: u8,
    pub newest: u8,
}

impl Formats {
    /// Whether the format is one of these.
    pub fn contains(self, format: u8) -> bool {
        (self.oldest..=self.newest).contains(&format)
    }

    /// The newest format that both know, if there is any.
    pub fn agree(self, other: Self) -> Option<u8> {
        let newest = self.newest.min(other.newest);
        (self.contains(newest) && other.contains(newest)).then_some(newest)
    }
}

/// A release's number, such as 0.3.0. It is not text, since a liar's would reach logs and terminals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Release(pub [u16; 3]);

impl Release {
    /// This program's.
    pub const THIS: Self = Self([
        number(env!("CARGO_PKG_VERSION_MAJOR")),
        number(env!("CARGO_PKG_VERSION_MINOR")),
        number(env!("CARGO_PKG_VERSION_PATCH")),
    ]);
}

const fn number(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the version is too large"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_neighbours_agree_and_on_the_newest_format_that_both_know() {
        let formats = |oldest, newest| Formats { oldest, newest };
        assert_eq!(formats(11, 11).agree(formats(11, 12)), Some(11));
        assert_eq!(formats(12, 13).agree(formats(11, 12)), Some(12));
        assert_eq!(formats(11, 12).agree(formats(11, 12)), Some(12));
        assert_eq!(formats(11, 11).agree(formats(12, 13)), None);
        assert_eq!(formats(12, 11).agree(formats(11, 12)), None);
    }
}
