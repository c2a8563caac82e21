//! Who gets a name that two servers, or two nodes, bear after a restore.
//!
//! **Problem.** A lost manager may have given a name to another key, and the new owner may call before any
//! server has shown the revocation of the old one.
//!
//! **Rule.** The newcomer gets a *provisional* name, which ends with the one that it claims. Names are
//! settled anew whenever a claim or a revocation is relearned, so the order of those does not matter.

use stonework_map::{PublicKey, ServerId};

use super::Registry;
use crate::names::UNNAMED;

pub(super) fn provisional_server_name(id: ServerId, claimed: &str) -> String {
    format!("{UNNAMED}server-{id}-{claimed}")
}

pub(crate) fn provisional_node_name(key: PublicKey, claimed: &str) -> String {
    format!("{UNNAMED}node-{:.16}-{claimed}", key.to_string())
}

impl Registry {
    /// Gives the name to the one server that claims it with a good key. If two do, it means neither.
    pub(super) fn settle_server_name(&mut self, name: &str) {
        let claimants = (self.servers.iter())
            .filter(|&(&id, it)| it.name == name || it.name == provisional_server_name(id, name))
            .map(|(&id, it)| (id, self.is_registered(&it.key) && !self.is_revoked(id)));
        let claimants = Vec::from_iter(claimants);
        let good_keys = claimants.iter().filter(|it| it.1).count();
        if good_keys == 0 || self.nodes.contains_key(name) {
            return;
        }

        for (id, has_good_key) in claimants {
            let name = match has_good_key && good_keys == 1 {
                true => name.into(),
                false => provisional_server_name(id, name),
            };
            self.rename_server(id, name, self.servers[&id].domain.clone());
        }
    }

    /// If the key of the node with this name is retired, a node that claims the name succeeds it.
    pub(super) fn settle_node_name(&mut self, name: &str) {
        let is_vacant = (self.nodes.get(name)).is_some_and(|it| !self.is_registered(&it.key));
        let successor = self.nodes.iter().find(|(own, it)| {
            is_vacant
                && own.starts_with(UNNAMED)
                && **own == provisional_node_name(it.key, name)
                && self.is_registered(&it.key)
        });
        if let Some((own, _)) = successor {
            self.rename_node(&own.clone(), name.into());
        }
    }
}
