//! The format in which the cluster stores its data.
//!
//! A switch has two steps. The manager first signs a [`Switch`], and from then on talks to no node that lacks
//! the new format. Once every server has that on its disk, the switch is *confirmed*, and only then may
//! anything be written in the new format.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_control::{FIRST_FORMAT, FORMATS, Switch};
use stonework_map::Signed;

use super::{Registry, State};

/// A cluster that has never been switched has no such row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FormatState {
    SwitchingTo(u8),
    Confirmed(u8),
}

impl FormatState {
    /// The format that every node must know.
    pub(crate) fn required(self) -> u8 {
        let (Self::SwitchingTo(format) | Self::Confirmed(format)) = self;
        format
    }
}

impl State {
    /// The key of the row that has the format.
    pub const FORMAT_KEY: &[u8] = &[super::state::FORMAT];

    /// The format that every node must know, by that row alone. No checksum covers this.
    pub fn required_format(row: &[u8]) -> Option<u8> {
        borsh::from_slice(row).ok().map(FormatState::required)
    }

    pub(crate) fn format_state(&self) -> FormatState {
        let state = self.format.get(&()).copied();
        state.unwrap_or(FormatState::Confirmed(FIRST_FORMAT))
    }

    /// The format in which to store and sign.
    pub fn format(&self) -> u8 {
        let format = match self.format_state() {
            FormatState::SwitchingTo(format) => format - 1,
            FormatState::Confirmed(format) => format,
        };
        format.max(FORMATS.oldest)
    }
}

impl Registry {
    /// Begins the switch to a format, unless the cluster has come that far. Returns whether it has begun.
    pub(crate) fn require_format(&mut self, format: u8) -> bool {
        let is_new = format > self.format_state().required();
        if is_new {
            (self.state.format).insert((), FormatState::SwitchingTo(format));
        }
        is_new
    }

    pub(crate) fn confirm_format(&mut self) {
        let confirmed = FormatState::Confirmed(self.format_state().required());
        self.state.format.insert((), confirmed);
    }

    pub(crate) fn sign_switch(&self) -> Option<Signed<Switch>> {
        let format = self.format_state().required();
        (format > FIRST_FORMAT).then(|| Signed::new(Switch { format }, &self.key))
    }
}
