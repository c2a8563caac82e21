//! Changing and revoking keys. A key that has been retired is never taken again.
//!
//! Servers ask nobody whether a key is good: they believe the signed records. So a key is retired by signing anew every
//! record that gives it a right, in a way that voids the older one: a new epoch for a seat, a new fence for a grant.

use stonework_control::message::{Reply, Response};
use stonework_control::{Kind, Refusal, RefusalKind};
use stonework_map::{PublicKey, ServerId};

use super::placement::members;
use super::{Manager, Principal, names};
use crate::state::Intent;

impl Manager {
    /// Whether the key may do anything.
    pub(crate) fn is_admin(&self, key: &PublicKey) -> bool {
        self.principals.get(key) == Some(&Principal::Admin)
    }

    pub(super) fn kind_of(&self, name: &str) -> Option<Kind> {
        let node = self.state.nodes.get(name).map(|node| Kind::Node(node.role));
        node.or_else(|| self.find_server(name).ok().map(|_| Kind::Server))
    }

    /// The node keeps its name, and its seats or its attachments.
    pub(super) fn change_key(&mut self, name: &str, key: PublicKey) -> Response {
        self.check_key_is_unused(&key)?;
        if let Ok(server) = self.find_server(name) {
            self.check_groups_are_vouched_for(server)?;
            self.change_server_key(server, key);
        } else {
            let node = self.state.nodes.get(name).ok_or_else(|| names::nobody_named(name))?.clone();
            self.check_may_fence_off(name)?;
            self.retire(node.key, name, None);
            self.state.nodes.edit(&name.to_owned()).key = key;
            self.principals.insert(key, Principal::of_node(name, node.role));
            for id in self.watchers[name].attachments.clone() {
                self.void_grant(id);
            }
            self.drop_watches(name);
        }
        tracing::info!(name, %key, "changed a key");
        Ok(Reply::Done)
    }

    /// To its peers this is a member that restarts, in an epoch in which nothing that the old key said counts.
    fn change_server_key(&mut self, server: ServerId, key: PublicKey) {
        let entry = self.state.servers.edit(&server);
        entry.key_revision = self.state.meta.last_revision;
        let (old, name) = (std::mem::replace(&mut entry.key, key), entry.name.clone());
        if old == self.nobodys_key(server) {
            self.principals.remove(&old);
        } else {
            self.retire(old, &name, Some(server));
        }
        self.principals.insert(key, Principal::Server(server));
        let now = self.now;
        self.presence(server).go_down(now);
        for id in self.state.groups_of(server).map(|group| group.id).collect::<Vec<_>>() {
            let epoch = self.state.group(id).position_of(server).map(|_| self.next_epoch(id));
            self.revise_group(id, |group| {
                group.epoch = epoch.unwrap_or(group.epoch);
                let seats = group.members.iter_mut().chain(&mut group.sources);
                seats.filter(|seat| seat.endpoint.server == server).for_each(|seat| seat.endpoint.key = key);
            });
        }
    }

    /// `who` is a name, or the key of an admin that only the configuration lists.
    pub(super) fn revoke_key(&mut self, admin: PublicKey, who: &str, force: bool) -> Response {
        let key = who.parse::<PublicKey>().ok().filter(|key| self.principals.contains_key(key));
        let name = key.map_or_else(|| who.to_owned(), |key| self.name_of(&key));
        let node_key = self.state.nodes.get(&name).map(|node| node.key);
        if key.or(node_key) == Some(admin) {
            return Err(Refusal::new(
                RefusalKind::Invalid,
                "an admin cannot revoke itself, so that one is always left",
            )
            .hint("join another with `stonework token admin NAME`, and revoke this one from there"));
        }
        if let Ok(server) = self.find_server(&name) {
            self.revoke_server(server, force)?;
        } else if let Some(key) = node_key {
            if !force {
                self.check_may_fence_off(&name).map_err(|it| it.hint("bring them back first, or use --force"))?;
            }
            self.forget_node(&name);
            self.retire(key, &name, None);
        } else if let Some(key) = key {
            self.retire(key, &name, None);
        } else if !self.state.tokens.contains_key(&name) {
            return Err(names::nobody_named(who));
        }
        self.state.tokens.remove(&name);
        tracing::warn!(who, by = self.name_of(&admin), "revoked a key");
        Ok(Reply::Done)
    }

    /// Replacing it may take hours, or wait for an heir. Until then its seats go to a key that nobody has.
    pub(super) fn revoke_server(&mut self, server: ServerId, force: bool) -> Result<(), Refusal> {
        if self.is_revoked(server) {
            return Ok(());
        }
        let short = self.state.seats_of(server).find(|group| {
            let others = members(group).filter(|&other| other != server && self.servers[&other].is_up());
            others.count() < group.code.data() + group.code.faults()
        });
        if let Some(group) = short.filter(|_| !force) {
            let name = &self.state.servers[&server].name;
            let message = format!("without {name}, too few members of group {} are up to take a write", group.id);
            return Err(Refusal::new(RefusalKind::InUse, message).hint("bring the others back first, or use --force"));
        }
        self.check_groups_are_vouched_for(server)?;
        self.change_server_key(server, self.nobodys_key(server));
        self.state.servers.edit(&server).intent = Intent::Abandon;
        self.plan();
        Ok(())
    }

    pub(super) fn is_revoked(&self, server: ServerId) -> bool {
        self.state.servers[&server].key == self.nobodys_key(server)
    }

    /// A hash, so that nobody knows its private half.
    fn nobodys_key(&self, server: ServerId) -> PublicKey {
        PublicKey(blake3::derive_key("stonework 1 key of a revoked server", &server.0.to_le_bytes()))
    }
}
