//! What the manager has decided about torture's volumes.
//!
//! Faults are aimed by this, and a stall without the manager is excused only on its evidence. The
//! manager shows a volume's record only to the nodes that it is attached to, so this borrows their
//! keys. Its calls change nothing, and pass by every relay.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::Result;
use stonework_control::{ManagerClient, load_key};
use stonework_map::Credentials;

use crate::torture::nodes::{MANAGER, Nodes};

#[derive(Default)]
pub(crate) struct Records {
    connections: HashMap<&'static str, ManagerClient>,
}

impl Records {
    /// Returns the newest credentials of a volume that is attached to `host`.
    pub(crate) fn fetch(
        &mut self,
        nodes: &Nodes,
        host: &'static str,
        volume: &str,
    ) -> Result<Credentials> {
        let manager = match self.connections.entry(host) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let key_file =
                    (nodes.node(MANAGER)?.key_file).with_file_name(format!("{host}.key"));
                let address = nodes.testbed.cluster.manager_address()?;
                entry.insert(ManagerClient::new(load_key(&key_file)?, address))
            }
        };

        let mut found = None;
        nodes.wait(|| {
            let answer = found.insert(manager.find(volume));
            Ok(answer.as_ref().err().map(|error| error.to_string()))
        })?;
        Ok(found.expect("the wait has ended")?.credentials)
    }
}

/// Whether the manager has told the holder to leave its log or some of its seats, and has not yet recorded that it has.
pub(crate) fn is_retiring(credentials: &Credentials) -> bool {
    let demands = &credentials.demands;
    demands.retire == Some(credentials.volume.log.id) || !demands.repair.leavers.is_empty()
}

/// Whether that is so, or the holder has been told to commit after a server's return.
pub(crate) fn must_commit(credentials: &Credentials) -> bool {
    is_retiring(credentials) || credentials.demands.repair.is_due
}
