//! Notes on what is running out, while the admin still has time to act.

use stonework_control::{DatabaseSpace, Size, Status};

use super::views::Views;
use crate::quotas;

/// A limit gets a note once so much of it is used.
const WARNING_PERCENT: u128 = 90;

/// The database is small, so a large disk that it shares may be fuller than a small one. The alert
/// `StoneworkManagerDiskFilling` has the same rule.
const AMPLE_DATABASE_BYTES: u64 = 2 << 30;

impl Views<'_> {
    pub(super) fn shortages(&self) -> impl Iterator<Item = String> {
        let database = self.database_space.and_then(database_shortage);
        (database.into_iter().chain(self.overcommit_shortage()))
            .chain(self.gateway_shortages())
            .chain(self.log_shortages())
    }

    fn overcommit_shortage(&self) -> Option<String> {
        let percent = self.planner.percent_of_overcommit_limit(self.registry)?;
        (percent >= WARNING_PERCENT).then(|| {
            format!("the volumes' sizes are at {percent}% of what `max_provisioned_percent` allows; add servers, or raise it")
        })
    }

    fn gateway_shortages(&self) -> impl Iterator<Item = String> {
        self.registry.nodes.keys().filter_map(|node| {
            let limit = self.watchers.max_volumes(node)? as u64;
            let attached = self.registry.attachments_of(node).ok()?.len() as u64;
            is_nearly_used(attached, limit).then(|| {
                format!(
                    "{node} has {attached} volumes, and can serve {limit}; raise its `memory_bytes`"
                )
            })
        })
    }

    fn log_shortages(&self) -> impl Iterator<Item = String> {
        let registry = self.registry;
        let short = registry.servers.iter().filter(|&(&id, _)| {
            is_nearly_used(
                registry.logs_on(id).quota_bytes,
                quotas::usable_log_bytes(registry, id),
            )
        });
        short.map(|(_, it)| {
            format!(
                "{} {}; detach some, or add servers",
                it.name,
                Status::LOG_SHORTAGE
            )
        })
    }
}

fn is_nearly_used(used: u64, limit: u64) -> bool {
    used > 0 && u128::from(used) * 100 >= u128::from(limit) * WARNING_PERCENT
}

fn database_shortage(space: DatabaseSpace) -> Option<String> {
    let DatabaseSpace {
        is_etcd,
        free_bytes,
        capacity_bytes,
    } = space;
    let enough_bytes = AMPLE_DATABASE_BYTES.clamp(capacity_bytes / 100, capacity_bytes / 5);
    let [free, capacity] = [free_bytes, capacity_bytes].map(|it| Size(it).rounded());
    let (what, cure) = match is_etcd {
        true => ("etcd's quota", "compact and defragment etcd"),
        false => ("the manager's disk", "free some space there"),
    };
    (free_bytes < enough_bytes).then(|| {
        format!("{what} has only {free} of {capacity} left, and the manager stops when it is full; {cure}")
    })
}
