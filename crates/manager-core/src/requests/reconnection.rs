//! Making a volume's NBD clients connect again, which is the only way to tell them a new size.
//!
//! A gateway cannot tell a client that will come back from one that will lose its disk, so this happens only
//! when an admin asks. The request is kept as a size and not as an event. So repeating it does nothing, and a
//! client that knows the size is never disturbed.

use std::time::Instant;

use stonework_control::{Refusal, RefusalKind, Role};
use stonework_map::VolumeId;

use crate::audit::audit;
use crate::names;
use crate::registry::Registry;
use crate::watchers::Watchers;

pub(crate) fn ask(registry: &mut Registry, name: &str) -> Result<VolumeId, Refusal> {
    let id = registry.find_volume_to_change(name)?;
    let entry = &registry.volumes[&id];
    if entry.reconnect_below_bytes < entry.size_bytes {
        audit!(INFO, volume = name, "had a volume's clients reconnect");
        registry.want_reconnection(id);
    }
    Ok(id)
}

/// Refuses until no gateway that may be up tells a new client an older size. One that seems down may only be cut off
/// from the manager. So `at_every_gateway` it refuses until none at all does that, or keeps a client that is to reconnect.
pub(crate) fn check(
    registry: &Registry,
    watchers: &Watchers,
    id: VolumeId,
    at_every_gateway: bool,
    now: Instant,
) -> Result<(), Refusal> {
    let entry = &registry.volumes[&id];
    let is_late = |node: &str, attachment| {
        (at_every_gateway || watchers.may_be_up(node, now))
            && !watchers.serves_size(node, attachment, entry.size_bytes)
            || at_every_gateway
                && !watchers.reconnects_below(node, attachment, entry.reconnect_below_bytes)
    };
    let late = registry.attached(id).filter(|(attachment, it)| {
        registry.nodes[&it.node].role == Role::Gateway && is_late(&it.node, *attachment)
    });
    let late = names::list(late.map(|(_, it)| it.node.as_str()));
    if late.is_empty() {
        return Ok(());
    }
    let message = format!("the new size of {} has yet to reach {late}", entry.name);
    Err(Refusal::new(RefusalKind::Unconfirmed, message).hint("see `stonework status`"))
}
