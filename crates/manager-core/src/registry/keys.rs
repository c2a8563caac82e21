//! Whose each key is, which keys are refused for good, and the tokens with which new ones join.

use std::ops::Bound;

use stonework_control::{Kind, Refusal, RefusalKind, Revocation};
use stonework_map::{PublicKey, ServerId, Signed, Verified};

use super::state::RetiredKey;
use super::{Event, Principal, Registry, TokenEntry, next};

impl Registry {
    /// Whose the key is.
    pub fn principal(&self, key: &PublicKey) -> Option<&Principal> {
        self.principals.get(key)
    }

    /// Whether the key is anybody's.
    pub fn is_registered(&self, key: &PublicKey) -> bool {
        self.principals.contains_key(key)
    }

    /// Whether the key is an admin's.
    pub fn is_admin(&self, key: &PublicKey) -> bool {
        self.principals.get(key) == Some(&Principal::Admin)
    }

    pub(crate) fn admins(&self) -> impl Iterator<Item = PublicKey> {
        (self.principals.keys().copied()).filter(|it| self.is_admin(it))
    }

    pub(crate) fn is_listed_as_admin(&self, key: &PublicKey) -> bool {
        self.listed_admins.contains(key)
    }

    /// Refuses a key that nobody registered.
    pub(crate) fn check_registered(&self, key: &PublicKey) -> Result<(), Refusal> {
        if self.is_registered(key) {
            return Ok(());
        }
        if let Some(retired) = self.state.retired_keys.get(key) {
            if (retired.server).is_some_and(|id| !self.state.servers.contains_key(&id)) {
                let message = format!("{} has been removed, and its key revoked", retired.name);
                return Err(Refusal::new(RefusalKind::Removed, message).hint("stop the server"));
            }
            let message = format!(
                "this key of {} has been revoked, or changed for another",
                retired.name
            );
            return Err(Refusal::new(RefusalKind::Unauthorized, message)
                .hint("if it was changed, restart the node"));
        }
        Err(Refusal::new(
            RefusalKind::Unauthorized,
            format!("the manager does not know the key {key}"),
        )
        .hint("make a token with `stonework token`, and run `stonework join` on this machine"))
    }

    pub(crate) fn check_key_is_unused(&self, key: &PublicKey) -> Result<(), Refusal> {
        if let Some(retired) = self.state.retired_keys.get(key) {
            let message = format!(
                "that key was {}'s, and has been revoked or changed for good",
                retired.name
            );
            return Err(Refusal::new(RefusalKind::Exists, message)
                .hint("delete its file, so that a new one is made"));
        }
        if self.is_registered(key) || *key == self.key.public() {
            let message = format!("that key is already in use by {}", self.name_of(key));
            return Err(Refusal::new(RefusalKind::Exists, message).hint(
                "give each node a key of its own; `stonework join` makes one in another --dir",
            ));
        }
        Ok(())
    }

    /// The key's owner, for a message or a log.
    pub(crate) fn name_of(&self, key: &PublicKey) -> String {
        match self.principals.get(key) {
            Some(Principal::Server(id)) => self.state.servers[id].name.clone(),
            Some(Principal::Node(name)) => name.clone(),
            Some(Principal::Admin) => {
                let named = self.node_names.get(key).cloned();
                named.unwrap_or_else(|| format!("the admin {key}"))
            }
            None if *key == self.key.public() => "the manager".into(),
            None => self
                .state
                .retired_keys
                .get(key)
                // A key that was revoked while it had no owner is its own name.
                .filter(|it| it.name != key.to_string())
                .map_or_else(|| key.to_string(), |it| format!("{} (old key)", it.name)),
        }
    }

    /// What is registered under the name, if anything.
    pub(crate) fn kind_of(&self, name: &str) -> Option<Kind> {
        let node = self.state.nodes.get(name).map(|node| Kind::Node(node.role));
        node.or_else(|| self.find_server(name).ok().map(|_| Kind::Server))
    }

    /// Refuses the key for good. Every server keeps a signed record of that, and gives it back in a
    /// recovery. A key that is retired already gets another record: the first may have been relearned,
    /// and then a server that has a later revocation need not have it.
    pub(crate) fn retire_key(&mut self, key: PublicKey, name: &str, server: Option<ServerId>) {
        assert!(self.is_current());
        let (revision, name) = (next(&mut self.state.meta.last_number), name.to_owned());
        self.keep_revocation(&self.sign(Revocation {
            revision,
            key,
            name,
            server,
        }));
    }

    /// A right has ended that no key's revocation tells of. The servers get its trace, so
    /// that a snapshot from before finds itself out of date. Its recovery then voids every such right.
    pub(crate) fn note_ended_right(&mut self, right: &str) {
        assert!(self.is_current());
        self.leave_trace(right);
    }

    /// The same for an admin's consent to do without servers.
    pub(crate) fn note_ended_consent(&mut self, consent: &str) {
        stonework_mutant::mutant!(consent_ends_without_trace => return);
        self.note_ended_right(consent);
    }

    pub(super) fn leave_trace(&mut self, right: &str) {
        let revision = next(&mut self.state.meta.last_number);
        self.keep_revocation(&self.sign(Revocation::trace(revision, right)));
    }

    pub(super) fn keep_revocation(&mut self, revocation: &Verified<Revocation>) {
        let Revocation {
            revision,
            key,
            name,
            server,
        } = (**revocation).clone();
        self.state
            .revocations
            .insert(revision, revocation.signed().clone());
        if !revocation.is_trace() {
            self.refuse_key(key, RetiredKey { name, server });
        }
        self.events.push(Event::CommandsChanged);
    }

    pub(super) fn refuse_key(&mut self, key: PublicKey, owner: RetiredKey) {
        self.principals.remove(&key);
        self.state.retired_keys.insert(key, owner);
        self.events.push(Event::KeyRetired(key));
    }

    /// The next page for a server whose newest revocation has this revision.
    pub(crate) fn revocations_after(&self, revision: u64) -> Vec<Signed<Revocation>> {
        let rest = self
            .state
            .revocations
            .range((Bound::Excluded(revision), Bound::Unbounded));
        let newest = self.state.revocations.keys().next_back();
        rest.filter(|&(revision, it)| Some(revision) == newest || !it.claim().is_trace())
            .take(Revocation::PAGE)
            .map(|(_, signed)| signed.clone())
            .collect()
    }

    pub(crate) fn put_token(&mut self, name: String, token: TokenEntry) {
        self.state.tokens.insert(name, token);
    }

    pub(crate) fn mark_token_used(&mut self, name: &str, key: PublicKey) {
        self.state.tokens.edit(&name.to_owned()).used_by = Some(key);
    }

    pub(crate) fn remove_token(&mut self, name: &str) {
        self.state.tokens.remove(&name.to_owned());
    }
}
