//! The choices that a simulator may make in the manager's place.
//!
//! A scripted test must know which servers have a log, how large a quota is, and that nothing happens
//! between its steps. No promise rests on those choices, so a simulator may fix them, and the rules that
//! are under test stay the manager's own. A manager that serves a cluster has no overrides.

use stonework_map::{GroupId, Loan, LoanDemand, ServerId, Volume};

use crate::needs::charge;
use crate::registry::Registry;

/// The default overrides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Overrides {
    /// The groups of each new volume, which then gets no more as it grows.
    pub groups: Option<Vec<GroupId>>,
    /// Each log goes on the servers in the first of these lists, and of those on the ones in the second,
    /// and so on.
    pub log_servers: Vec<Vec<ServerId>>,
    /// The quota of each log that takes writes.
    pub log_quota_bytes: Option<u64>,
    /// The quotas on the groups.
    pub quota: Option<FixedQuota>,
    /// The bytes of records after which a response to a server is full.
    pub page_bytes: Option<usize>,
    /// The number of volumes by which the timers of commits are set.
    pub volumes: Option<usize>,
    /// The manager then misses no server, retires no log and sends no steward, until it is
    /// [told to](crate::Intervention).
    pub is_passive: bool,
}

/// A quota on each group that depends on no disk and no other volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FixedQuota {
    /// What a volume that has none gets without asking.
    pub first_parts: u64,
    /// Every wish is granted up to this.
    pub max_parts: u64,
    /// Whether the spare quota is taken back whenever a holder's log ends, and recalled with each fourth commit.
    /// Otherwise it never is.
    pub is_lowered: bool,
}

impl Overrides {
    /// Servers with lower ranks go first into a log.
    pub(crate) fn log_rank(&self, server: ServerId) -> Vec<bool> {
        let lists = self.log_servers.iter();
        lists.map(|it| !it.contains(&server)).collect()
    }
}

impl FixedQuota {
    /// Takes a commit that keeps its log, and meets no recall.
    pub(crate) fn handle_commit(self, registry: &mut Registry, next: &mut Volume, loan: &Loan) {
        if loan.copied_parts > 0 && registry.is_current() {
            self.grant(
                next,
                2 * charge(next) - next.pinned_parts().min(charge(next)),
            );
        }
        if self.is_lowered && next.view.commit.is_multiple_of(4) {
            registry.demand_of_loan(next.id, LoanDemand::Recall(0));
        }
    }

    pub(crate) fn grant(self, next: &mut Volume, wished_parts: u64) {
        let wished_parts = wished_parts.div_ceil(next.shares.len() as u64);
        for share in &mut next.shares {
            let present_parts = match share.quota_parts {
                0 => self.first_parts,
                parts => parts,
            };
            share.quota_parts = present_parts.max(wished_parts.min(self.max_parts));
        }
    }
}
