//! Every server keeps a signed record of each key that was revoked or changed, and gives them back in a recovery.
//!
//! A key that is relearned is refused at once. What it held is taken from it later, once the manager may sign.

use std::ops::Bound;

use stonework_control::Revocation;
use stonework_map::{PublicKey, ServerId, Signed};

use super::Manager;
use crate::state::{RetiredKey, next};

impl Manager {
    /// Refuses the key for good.
    pub(super) fn retire(&mut self, key: PublicKey, name: &str, server: Option<ServerId>) {
        if self.may_sign() && !self.state.retired_keys.contains_key(&key) {
            let revision = next(&mut self.state.meta.last_revision);
            let revocation = Revocation { revision, key, name: name.into(), server };
            self.state.revocations.insert(revision, Signed::new(revocation, &self.key));
            self.wake_servers();
        }
        self.refuse(key, RetiredKey { name: name.into(), server });
    }

    fn refuse(&mut self, key: PublicKey, owner: RetiredKey) {
        self.principals.remove(&key);
        self.suspects.forget_accuser(&key);
        self.state.retired_keys.insert(key, owner);
    }

    /// The next page for a server whose newest is of that revision.
    pub(super) fn revocations_after(&self, revision: u64) -> Vec<Signed<Revocation>> {
        let rest = self.state.revocations.range((Bound::Excluded(revision), Bound::Unbounded));
        rest.take(Revocation::PAGE).map(|(_, signed)| signed.clone()).collect()
    }

    pub(super) fn adopt_revocation(&mut self, signed: &Signed<Revocation>) {
        let Revocation { revision, key, name, server } = signed.claim().clone();
        tracing::warn!(name, %key, "relearned that a key was revoked or changed");
        self.state.revocations.insert(revision, signed.clone());
        self.refuse(key, RetiredKey { name, server });
        self.may_have_outlaws = true;
    }

    /// Revokes again whoever is still registered under a key that is refused, as soon as its groups have answered.
    pub(super) fn expel_outlaws(&mut self) {
        if !self.may_sign() || !std::mem::take(&mut self.may_have_outlaws) {
            return;
        }
        let is_refused = |key| self.state.retired_keys.contains_key(key);
        let nodes: Vec<_> =
            self.state.nodes.iter().filter(|(_, it)| is_refused(&it.key)).map(|it| it.0.clone()).collect();
        let servers: Vec<_> = self.state.servers.iter().filter(|(_, it)| is_refused(&it.key)).map(|it| *it.0).collect();
        for name in nodes {
            self.may_have_outlaws |= self.remove_node(&name, true).is_err();
        }
        for server in servers {
            // Each revocation makes a plan, which may forget others.
            if self.state.servers.contains_key(&server) {
                self.may_have_outlaws |= self.revoke_server(server, true).is_err();
            }
        }
    }
}
