//! Attaching volumes to nodes.
//!
//! Servers never ask the manager who may use a volume: they believe its record. An admin attaches a
//! volume to a node, which gives that node the right to petition for it. The end of an attachment has
//! the record fenced before any other petition is heard.

use std::hash::{DefaultHasher, Hash, Hasher};

use stonework_control::{Attachment, AttachmentId, Attachments, Refusal, RefusalKind, Role};
use stonework_map::{Access, VolumeId};

use crate::audit::audit;
use crate::names;
use crate::registry::{AttachmentEntry, Registry};
use crate::watchers::Watchers;

pub(crate) fn attach(
    registry: &mut Registry,
    watchers: &Watchers,
    name: &str,
    node: String,
    access: Access,
    force: bool,
) -> Result<VolumeId, Refusal> {
    let volume = registry.find_volume_to_change(name)?;
    let attached_to_node = registry.attachments_of(&node)?.len();
    if registry.nodes[&node].role == Role::Admin {
        let message =
            format!("{node} is an admin, and a volume is attached to a gateway or a client");
        return Err(Refusal::new(RefusalKind::Invalid, message)
            .hint("`stonework node list` shows their roles"));
    }
    match access {
        Access::Exclusive => {}
        Access::Shared => return Err(unsupported("shared attachments")),
        Access::ReadOnly => return Err(unsupported("read-only attachments")),
    }

    // With `force`, the writer that is to be fenced may be a guest on this very node. Only a new
    // attachment has an address that this guest does not know.
    match registry.attached(volume) {
        Some((_, holder)) if !force && holder == node => return Ok(volume),
        Some((_, holder)) if !force => {
            let message = format!("{name} is attached for writing to {holder}");
            return Err(Refusal::new(RefusalKind::InUse, message).hint(format!(
                "run `stonework volume detach {name} --node NODE` first, or take it over with --force"
            )));
        }
        Some((ended, _)) => check_will_serve(registry, watchers, &node, ended)?,
        None => {}
    }
    if attached_to_node >= Attachments::MAX {
        let message = format!("a node takes {} volumes", Attachments::MAX);
        return Err(Refusal::new(RefusalKind::InUse, message).hint("detach some first"));
    }

    registry.detach(volume);
    audit!(INFO, volume = name, node, ?access, "attached a volume");
    registry.attach(volume, node);
    Ok(volume)
}

pub(crate) fn unsupported(what: &str) -> Refusal {
    Refusal::new(
        RefusalKind::Invalid,
        format!("this release does not support {what}"),
    )
    .hint("attach the volume to one node, in the default exclusive mode")
}

/// A gateway at its limit leaves a further attachment waiting. That does no harm, unless the volume is
/// taken from a node that serves it. The limit is not stored, so a gateway that has yet to name it may
/// have the lowest.
fn check_will_serve(
    registry: &Registry,
    watchers: &Watchers,
    node: &str,
    ended: AttachmentId,
) -> Result<(), Refusal> {
    let ahead = registry
        .attachments_of(node)?
        .iter()
        .filter(|&&id| id != ended)
        .count();
    let may_have_limit = registry.nodes[node].role == Role::Gateway && !watchers.has_watched(node);
    match watchers.max_volumes(node) {
        None if may_have_limit && ahead >= Attachments::MIN_SERVED => {
            let message = format!(
                "{node} has {ahead} volumes, and has not told this manager how many it can serve"
            );
            Err(Refusal::new(RefusalKind::InUse, message)
                .hint("wait until `stonework node list` shows it as up, or name another node"))
        }
        Some(limit) if ahead >= limit => {
            let message = format!("{node} can serve only {limit} volumes, and has them");
            Err(Refusal::new(RefusalKind::InUse, message)
                .hint("detach one, raise the gateway's `memory_bytes`, or name another node"))
        }
        _ => Ok(()),
    }
}

pub(crate) fn detach(
    registry: &mut Registry,
    name: &str,
    node: Option<&str>,
) -> Result<VolumeId, Refusal> {
    let volume = registry.find_volume_to_change(name)?;
    if let Some(node) = node.filter(|&node| !registry.nodes.contains_key(node)) {
        return Err(names::not_found("node", node));
    }
    if registry
        .attached(volume)
        .is_some_and(|(_, holder)| node.is_none_or(|node| node == holder))
    {
        registry.detach(volume);
    }
    Ok(volume)
}

/// The node's attachment of the volume with this name, and that volume.
pub(crate) fn find(
    registry: &Registry,
    node: &str,
    name: &str,
) -> Result<(AttachmentId, VolumeId), Refusal> {
    // A node is not told whether a volume that is not its own exists.
    let own = registry.volume_names().get(name).and_then(|&volume| {
        let (id, holder) = registry.attached(volume)?;
        (holder == node).then_some((id, volume))
    });
    own.ok_or_else(|| {
        let message = format!(
            "no volume named {} is attached to {node}",
            names::quoted(name)
        );
        Refusal::new(RefusalKind::NotAttached, message)
            .hint("attach it with `stonework volume attach`")
    })
}

/// The response to a node's watch. Its digest is never 0, which a node sends when it has seen no
/// list yet.
pub(crate) fn list(registry: &Registry, node: &str) -> Result<Attachments, Refusal> {
    let list = Vec::from_iter(
        registry
            .attachments_of(node)?
            .iter()
            .map(|&id| describe(registry, id)),
    );
    let mut hasher = DefaultHasher::new();
    for it in &list {
        (it.id, &it.name, it.news, it.is_unopened).hash(&mut hasher);
    }
    Ok(Attachments {
        digest: hasher.finish() | 1,
        list,
    })
}

pub(crate) fn describe(registry: &Registry, id: AttachmentId) -> Attachment {
    let AttachmentEntry { volume, ref node } = registry.attachments[&id];
    let entry = &registry.volumes[&volume];
    Attachment {
        id,
        volume,
        name: entry.name.clone(),
        capability: registry.capability(id),
        access: Access::Exclusive,
        is_standby: false,
        news: registry.news(volume),
        is_unopened: entry.needs_fence || !entry.record.is_used_by(&registry.nodes[node].key),
    }
}
