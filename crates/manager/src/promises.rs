//! Notices that an earlier manager had a higher term, as it does if this one's clock is behind.
//!
//! Servers refuse the proposals of a term below the one that they have promised, and each report names that.
//! A liar could name any term, and so keep the manager recovering or use the terms up. So the manager believes
//! only what f+1 members of one group or log say.

use std::collections::BTreeMap;

use stonework_map::{Code, ServerId, Term};

use crate::registry::{MAX_TERM, Registry, log_members, members};

/// The terms that servers have promised, if they were above the manager's.
#[derive(Default)]
pub(crate) struct Promises(BTreeMap<ServerId, Term>);

impl Promises {
    /// Returns a term above the manager's, if a correct server has promised at least that.
    pub(crate) fn handle_report(
        &mut self,
        registry: &Registry,
        server: ServerId,
        promised: Term,
    ) -> Option<Term> {
        if promised <= registry.meta.term || promised > MAX_TERM {
            return None;
        }
        self.0.insert(server, promised);

        let groups = (registry.shards_of(server)).map(|it| self.attested(it.code, members(it)));
        let volumes = registry.logs_on(server).volumes.iter();
        let logs = (volumes.map(|&id| registry.volume(id)))
            .map(|it| self.attested(it.code, log_members(it)));
        let highest = groups.chain(logs).flatten().max();
        highest.filter(|&it| it > registry.meta.term)
    }

    fn attested(&self, code: Code, servers: impl Iterator<Item = ServerId>) -> Option<Term> {
        let mut terms = Vec::from_iter(servers.filter_map(|it| self.0.get(&it).copied()));
        terms.sort_unstable();
        terms.into_iter().nth_back(code.faults())
    }
}
