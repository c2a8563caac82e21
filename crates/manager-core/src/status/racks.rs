//! What the status says of work in the racks: servers that have been moved, and those in maintenance.

use std::collections::BTreeMap;

use super::views::Views;
use crate::names;
use crate::registry::members;

impl Views<'_> {
    /// A reason for each two servers that share both a failure domain and a group.
    pub(super) fn crowded_domains(&self) -> impl Iterator<Item = String> {
        let registry = self.registry;
        let mut counts = BTreeMap::<_, usize>::new();
        for pair in (registry.all_groups()).filter_map(|it| registry.two_in_one_domain(members(it)))
        {
            *counts.entry(pair).or_default() += 1;
        }
        counts.into_iter().map(|(pair, count)| {
            let [a, b] = pair.map(|it| &registry.servers[&it]);
            format!(
                "{} and {} are both in {}, whose loss would take two members from {}",
                a.name,
                b.name,
                a.domain,
                names::count(count, "group")
            )
        })
    }

    pub(super) fn maintenance(&self) -> Option<String> {
        let servers = self.registry.servers.values();
        let until = servers
            .clone()
            .filter_map(|it| it.maintenance_until)
            .max()?;
        let maintained = servers.filter(|it| it.maintenance_until.is_some());
        let minutes = until.saturating_sub(self.wall_clock.as_secs()).div_ceil(60);
        Some(format!(
            "in maintenance for up to {}: {}",
            names::count(minutes as usize, "more minute"),
            names::list(maintained.map(|it| it.name.as_str()))
        ))
    }
}
