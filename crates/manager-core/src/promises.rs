//! Notices that an earlier manager had a higher term, as it does if this one's clock is behind.
//!
//! Servers refuse the proposals of a term below the one that they have promised, and each report names that.
//! A liar could name any term, and so keep the manager recovering or use the terms up. So the manager believes
//! only what f+1 members of one group or log say, unless a server has the term's signed [trace](crate::registry).

use std::collections::BTreeMap;

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Code, ServerId, Term};

use crate::liveness::Liveness;
use crate::registry::{MAX_TERM, Registry, ServerEntry, log_members, members};

#[derive(Default)]
pub(crate) struct Promises {
    /// The terms that servers have promised, if they were above the manager's.
    higher: BTreeMap<ServerId, Term>,
    /// An admin has had the manager go on without the servers that are away.
    pub(crate) is_term_vouched_for: bool,
}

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
        self.higher.insert(server, promised);

        let groups = (registry.shards_of(server)).map(|it| self.attested(it.code, members(it)));
        let volumes = registry.logs_on(server).volumes.iter();
        let logs = (volumes.map(|&id| registry.volume(id)))
            .map(|it| self.attested(it.code, log_members(it)));
        let highest = groups.chain(logs).flatten().max();
        highest.filter(|&it| it > registry.meta.term)
    }

    fn attested(&self, code: Code, servers: impl Iterator<Item = ServerId>) -> Option<Term> {
        let mut terms = Vec::from_iter(servers.filter_map(|it| self.higher.get(&it).copied()));
        terms.sort_unstable();
        terms.into_iter().nth_back(code.faults())
    }

    /// Keeps a blank disk out until enough servers with disks have named their terms. A run that is admitted in
    /// too low a term seems older than the lost manager's logs, and would speak for them.
    ///
    /// Of 2f+1 members, f may have missed the last term and f may hide it. Any start may be on an old state.
    pub(crate) fn check_term_is_known(
        &self,
        registry: &Registry,
        liveness: &Liveness,
        server: ServerId,
    ) -> Result<(), Refusal> {
        let mut groups = Vec::from_iter(registry.shards_of(server));
        if groups.is_empty() {
            groups.extend(registry.all_groups());
        }
        let has_reported = |id: &ServerId| liveness[*id].has_reported();
        let is_known = if groups.is_empty() {
            // The first volume may have come after this state.
            // A new cluster may lose power before any disk has had its admission.
            let is_used = |it: &ServerEntry| {
                it.standing.has_used_a_disk()
                    || it.address.is_some() && registry.meta.resumed_at > 0
            };
            let used = (registry.servers.iter()).filter(|(_, it)| is_used(it));
            let used = Vec::from_iter(used.map(|(&id, _)| id));
            let heard = used.iter().copied().filter(has_reported).count();
            registry.is_current() && 2 * heard >= used.len()
        } else {
            (groups.iter())
                .any(|it| members(it).filter(has_reported).count() > 2 * it.code.faults())
        };
        if is_known || self.is_term_vouched_for {
            return Ok(());
        }
        let message = "since its start, the manager has heard too few servers to admit one with an empty disk";
        Err(Refusal::new(RefusalKind::Unavailable, message).hint(
            "check that the disks are mounted; if they are lost, check the manager's clock and run \
             `stonework manager resume --force --manager-key FILE`",
        ))
    }
}
