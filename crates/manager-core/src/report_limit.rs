//! The limit that the length of a server's report sets to the number of its volumes.

use std::collections::BTreeSet;

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{GroupId, ServerId};

use crate::registry::{Registry, members};

/// What a volume and each of its shares take in a server's report, and what all volumes may. The rest of a
/// report's length is for the shards that the server takes over, and the records that a recovery asks for.
const REPORTED_VOLUME_BYTES: usize = 37;
const REPORTED_SHARE_BYTES: usize = 32;
const MAX_REPORTED_BYTES: usize = stonework_control::message::MAX_REPORT_BYTES / 4;

/// Refuses one more volume that is read from these groups, if a member could not report many more. A server
/// whose report is too long counts as down.
pub(crate) fn check_reports_have_room(
    registry: &Registry,
    groups: impl Iterator<Item = GroupId>,
) -> Result<(), Refusal> {
    let is_crowded = |server: &ServerId| {
        let (mut shares, mut others) = (0, registry.logs_on(*server).volumes.len());
        for volumes in registry
            .groups_of(*server)
            .map(|it| registry.volumes_in(it.id))
        {
            shares += volumes.live.len();
            others += volumes.heirs.len();
        }
        let volumes = (shares + others).min(registry.kept_volumes().len());
        volumes * REPORTED_VOLUME_BYTES + shares * REPORTED_SHARE_BYTES >= MAX_REPORTED_BYTES
    };
    let servers = BTreeSet::from_iter(groups.flat_map(|it| members(registry.group(it))));
    let Some(server) = servers.into_iter().find(is_crowded) else {
        return Ok(());
    };
    let message = format!(
        "{} has as many volumes and clones as a server can",
        registry.server_name(server)
    );
    Err(Refusal::new(RefusalKind::NoPlacement, message).hint("delete some, or add servers"))
}
