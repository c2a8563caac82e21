//! What an admin is told when a restored manager resumes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// What a recovery has found that the admin must look at. Long lists are cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Recovered {
    /// Volumes whose names are lost.
    pub unnamed_volumes: Vec<String>,
    /// Servers whose names and failure domains are lost.
    pub unnamed_servers: Vec<String>,
    /// Gateways and library clients whose names are lost.
    pub unnamed_nodes: Vec<String>,
    /// Servers that have not yet shown their records.
    pub unheard_servers: Vec<String>,
}
