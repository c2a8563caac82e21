//! Keeps a manager from obeying a revoked admin just after its start.
//!
//! **Problem.** A snapshot of the manager's disk or of etcd looks exactly like a restart. It may lack a
//! revocation, which only the servers then know of.
//!
//! **Rule.** After every start, the state's admins and their tokens change nothing and see no volume until m
//! members of most groups have reported. Each report shows the server's newest revocation, and one that the
//! state lacks begins a [recovery](crate::recovery). The manager's key may vouch for an admin before that,
//! but for no token.
//!
//! Those admins are still told the health and the servers' states, which they need to bring the servers back.

use std::collections::BTreeSet;

use stonework_control::message::AdminRequest;
use stonework_control::{Refusal, RefusalKind};
use stonework_map::{PublicKey, ServerId};

use crate::liveness::Liveness;
use crate::registry::{Registry, members};

#[derive(Default)]
pub(crate) struct Probation {
    admins: BTreeSet<PublicKey>,
    /// The hashes of the state's tokens. Each may have ended by itself, so nobody can vouch for it.
    tokens: BTreeSet<[u8; 32]>,
    /// The members of each group at the start, and how many must report. Later groups prove nothing.
    witnesses: Vec<(Vec<ServerId>, usize)>,
}

impl Probation {
    pub(crate) fn new(registry: &Registry) -> Self {
        let groups = registry.all_groups();
        let mut witnesses =
            Vec::from_iter(groups.map(|it| (members(it).collect(), it.code.data())));
        if witnesses.is_empty() {
            // Before the first group, a revocation is confirmed by most of the servers.
            let known = (registry.servers.iter()).filter(|(_, it)| it.address.is_some());
            let known = Vec::from_iter(known.map(|(&id, _)| id));
            if known.is_empty() {
                return Self::default();
            }
            let needed = known.len().div_ceil(2);
            witnesses.push((known, needed));
        }
        // The manager's own key cannot be revoked.
        let admins = registry.admins().filter(|&it| it != registry.meta.manager);
        Self {
            admins: admins.collect(),
            tokens: (registry.tokens.values().map(|it| it.hash))
                .chain(registry.api_tokens.keys().copied())
                .collect(),
            witnesses,
        }
    }

    /// Whether an admin on probation may ask this.
    pub(crate) fn allows(request: &AdminRequest) -> bool {
        use AdminRequest::*;
        matches!(
            request,
            Status { .. }
                | StartSyncCheck
                | ListServers
                | CanStop { .. }
                | CountChanges
                | CheckChange(_)
                | CheckDeletion(_)
                | CheckRevocation(_)
        )
    }

    pub(crate) fn check(&self, admin: &PublicKey) -> Result<(), Refusal> {
        refuse_if(self.admins.contains(admin))
    }

    pub(crate) fn check_token(&self, hash: &[u8; 32]) -> Result<(), Refusal> {
        refuse_if(self.tokens.contains(hash))
            .map_err(|it| it.hint("start the servers, or have an admin make a new token"))
    }

    pub(crate) fn vouch_for(&mut self, admin: &PublicKey) {
        self.admins.remove(admin);
    }

    /// Returns whether the probation has just ended. A recovery has stricter doubts of its own.
    pub(crate) fn review(&mut self, registry: &Registry, liveness: &Liveness) -> bool {
        if self.admins.is_empty() && self.tokens.is_empty() {
            return false;
        }
        // Only an admin who is beyond doubt can have removed a server.
        let is_heard = |id: &&ServerId| liveness.get(**id).is_none_or(|it| it.has_reported());
        let heard = (self.witnesses.iter())
            .filter(|(servers, needed)| servers.iter().filter(is_heard).count() >= *needed);
        let is_over = !registry.is_current() || 2 * heard.count() > self.witnesses.len();
        if is_over {
            *self = Self::default();
        }
        is_over
    }
}

fn refuse_if(is_on_probation: bool) -> Result<(), Refusal> {
    if !is_on_probation {
        return Ok(());
    }
    let message = "too few servers have reported since the manager's start to tell whether its state is the newest";
    Err(Refusal::new(RefusalKind::Unavailable, message)
        .hint("start the servers, or run `stonework manager resume --manager-key FILE`"))
}
