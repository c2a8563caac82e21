//! What a server keeps so that a manager which has lost its database knows it again.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{PublicKey, Record, ServerId};

/// The manager's word that a server has joined the cluster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// The server's id.
    pub server: ServerId,
    /// Its key, which may have been revoked since.
    pub key: PublicKey,
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub domain: String,
    /// Rises when an admin corrects the domain, so that a restored manager can tell which is newer.
    pub domain_revision: u64,
}

impl Record for Enrolment {
    const DOMAIN: &'static str = "stonework 1 enrolment";

    fn is_well_formed(&self) -> bool {
        true
    }
}
