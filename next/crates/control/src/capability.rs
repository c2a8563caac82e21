//! The secret by which an NBD client opens an attachment.
//!
//! **Problem.** A volume's name is easy to guess, and outlives its attachments and even the volume.
//! A gateway that took it as proof would serve a neighbour's guest, and a fenced guest that was
//! still dialling when the volume came back.
//!
//! **Rule.** The manager derives a secret from its own key and the ids of the volume and the
//! attachment, and tells only the attached node. Nothing is stored, so no failover, restore or
//! change of the node's key can lose it.
//!
//! **Invariant.** An attachment's id is never reused, even after a restore, and so its capability
//! never is.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{NodeKey, VolumeId};

use crate::AttachmentId;

/// The right to use one attachment through its gateway. It has no `Display`, and its `Debug` hides
/// it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capability([u8; 16]);

impl Capability {
    /// The hex digits in a [`label`](Self::label).
    pub const LABEL_DIGITS: usize = 12;

    /// The capability of an attachment, which only the manager can compute.
    pub fn derive(manager: &NodeKey, volume: VolumeId, attachment: AttachmentId) -> Self {
        let material = [
            &manager.seed()[..],
            &volume.0.to_le_bytes(),
            &attachment.0.to_le_bytes(),
        ]
        .concat();
        let hash = blake3::derive_key("stonework 1 attachment capability", &material);
        Self(std::array::from_fn(|index| hash[index]))
    }

    /// The secret, as a client presents it.
    pub fn export_name(&self) -> String {
        hex::encode(self.0)
    }

    /// A name for the attachment that reveals nothing. Any user can read the paths of a machine's
    /// sockets.
    pub fn label(&self) -> String {
        hex::encode(
            &blake3::derive_key("stonework 1 attachment label", &self.0)[..Self::LABEL_DIGITS / 2],
        )
    }
}

impl fmt::Debug for Capability {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Capability({})", self.label())
    }
}
