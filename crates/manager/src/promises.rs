//! Notices that an earlier manager had a higher term, as it does if this one's clock is behind.
//!
//! Servers refuse the proposals of a term below the one that they have promised, and each report names that.
//! A liar could name any term, and so keep the manager recovering or use the terms up. So the manager believes
//! only what f+1 members of one group or log say.

use std::collections::BTreeMap;

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Code, Group, ServerId, Term};

use crate::liveness::Liveness;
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

/// Keeps a blank disk out of a recovery until f+1 members of a group have named their terms. A run that is
/// admitted in too low a term seems older than the lost manager's logs, and would speak for them.
pub(crate) fn check_term_is_known(
    registry: &Registry,
    liveness: &Liveness,
    server: ServerId,
) -> Result<(), Refusal> {
    let mut groups = Vec::from_iter(registry.shards_of(server));
    if groups.is_empty() {
        groups.extend(registry.all_groups());
    }
    let has_told =
        |it: &&Group| members(it).filter(|&it| liveness[it].is_up()).count() > it.code.faults();
    if registry.is_current() || groups.is_empty() || groups.iter().any(has_told) {
        return Ok(());
    }
    let message =
        "the manager is recovering, and must hear from other servers before one with an empty disk";
    Err(Refusal::new(RefusalKind::Unavailable, message).hint("check that the disk is mounted"))
}
