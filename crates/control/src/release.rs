//! What the manager and its callers say of their releases, and what follows if those have no format in common.
//!
//! The bytes of a [`Greeting`] never change, so any two releases can name each other.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_base::{FORMATS, Formats, Record, Release, Signed};

/// The format of every cluster that has never been switched.
pub const FIRST_FORMAT: u8 = 11;

/// The manager's word that the cluster has left all formats before this one, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Switch {
    /// The format that every node must now know.
    pub format: u8,
}

impl Record for Switch {
    const DOMAIN: &'static str = "stonework 1 switch of format";

    fn is_well_formed(&self) -> bool {
        true
    }
}

/// What precedes each request to the manager, and each response.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// The sender's release.
    pub release: Release,
    /// The formats which that release knows.
    pub known: Formats,
    /// The last switch, from the manager or from a server that has it on its disk.
    pub switch: Option<Signed<Switch>>,
}

impl Greeting {
    /// This program's.
    pub fn new(switch: Option<Signed<Switch>>) -> Self {
        Self {
            release: Release::THIS,
            known: FORMATS,
            switch,
        }
    }

    /// The format of the switch, which has not been verified.
    pub fn switched_to(&self) -> u8 {
        (self.switch.as_ref()).map_or(FIRST_FORMAT, |it| it.claim().format)
    }

    /// Who has sent this.
    pub fn speaker(&self) -> Speaker {
        Speaker {
            release: Some(self.release),
            formats: Formats {
                oldest: self.known.oldest.max(self.switched_to()),
                newest: self.known.newest,
            },
        }
    }
}

/// The sender of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Speaker {
    /// None if it sends no greeting, as the releases before 0.3.0 do not.
    pub release: Option<Release>,
    /// The formats in which it will talk.
    pub formats: Formats,
}

impl Speaker {
    /// Its release, for a list.
    pub fn release_name(&self) -> Option<String> {
        let is_early = self.formats.newest < FIRST_FORMAT;
        (self.release.map(|it| it.to_string())).or(is_early.then(|| "<0.3.0".into()))
    }
}

impl fmt::Display for Speaker {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.release {
            Some(release) => write!(f, "release {release}")?,
            None if self.formats.newest < FIRST_FORMAT => write!(f, "a release before 0.3.0")?,
            None => write!(f, "an unknown release")?,
        }
        match self.formats {
            Formats { oldest, newest } if oldest < newest => {
                write!(f, " (formats {oldest} and {newest})")
            }
            Formats { newest, .. } => write!(f, " (format {newest})"),
        }
    }
}

/// The manager and a caller have no format in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the releases do not match: the manager runs {manager}, and this program is {caller}\n\
     hint: install the manager's release here, or upgrade the manager; see docs/UPGRADING.md"
)]
#[allow(missing_docs, reason = "the names say all")]
pub struct Mismatch {
    pub manager: Speaker,
    pub caller: Speaker,
}

/// The cluster's releases and its format.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ReleaseStatus {
    /// The release of the manager that leads.
    pub manager: String,
    /// The format in which data is stored.
    pub format: u8,
    /// The newest format that the manager knows.
    pub newest_format: u8,
    /// The servers and hosts that have last named another release than the manager's.
    pub nodes_on_other_releases: u32,
    /// Those of them that run, and have no format in common with the manager.
    pub mismatched_nodes: u32,
}
