//! Registering and removing gateways, library clients and admins.
//!
//! **Invariant.** A key has one role, so that no server's key is ever given a volume. A name belongs
//! to one node or server, so that a line in a log means one machine.

use stonework_control::{Refusal, RefusalKind, Role};
use stonework_map::PublicKey;

use crate::audit::audit;
use crate::names;
use crate::registry::Registry;

pub(crate) fn add(
    registry: &mut Registry,
    name: String,
    key: PublicKey,
    role: Role,
) -> Result<(), Refusal> {
    names::check("node", &name)?;
    if registry
        .nodes
        .get(&name)
        .is_some_and(|node| node.key == key && node.role == role)
    {
        return Ok(());
    }

    check_unused(registry, &name, &key)?;
    audit!(INFO, node = name, %role, "added a node");
    registry.add_node(name, key, role);
    Ok(())
}

pub(crate) fn remove(registry: &mut Registry, name: &str, force: bool) -> Result<(), Refusal> {
    let attachments = registry.attachments_of(name)?;
    if !force && !attachments.is_empty() {
        let message = format!(
            "{name} has {} attached",
            names::count(attachments.len(), "volume")
        );
        return Err(
            Refusal::new(RefusalKind::InUse, message).hint("detach them first, or use --force")
        );
    }

    if registry.nodes[name].role == Role::Admin {
        registry.note_ended_right(&format!("the admin {name}"));
    }
    registry.remove_node(name);
    Ok(())
}

/// An admin holds no volume, and may be removing itself, so its key is not revoked.
pub(crate) fn remove_and_revoke(
    registry: &mut Registry,
    name: &str,
    force: bool,
) -> Result<(), Refusal> {
    let host = registry.nodes.get(name).filter(|it| it.role != Role::Admin);
    let key = host.map(|it| it.key);
    remove(registry, name, force)?;
    if let Some(key) = key {
        registry.retire_key(key, name, None);
        audit!(WARN, who = name, "revoked a key");
    }
    Ok(())
}

pub(super) fn check_unused(
    registry: &Registry,
    name: &str,
    key: &PublicKey,
) -> Result<(), Refusal> {
    if registry.kind_of(name).is_some() {
        let message = format!("{name} is already registered, with another key, role or domain");
        return Err(Refusal::new(RefusalKind::Exists, message)
            .hint("choose another name, or remove that one"));
    }
    registry.check_key_is_unused(key)
}
