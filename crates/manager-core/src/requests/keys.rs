//! Changing and revoking keys.
//!
//! Servers ask nobody whether a key is good: they believe the signed records. So a key is retired
//! by a new record wherever one gives it a right: a new epoch for a seat, a fence for a volume. Servers
//! also keep the revocation itself, and so refuse a key that a restore has made the manager forget.
//!
//! **Invariant.** A key that has been retired is never accepted again.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{PublicKey, ServerId};

use crate::audit::audit;
use crate::liveness::Liveness;
use crate::names;
use crate::quotas::is_outgrown;
use crate::registry::{Intent, Registry, members};

/// The node or server keeps its name, and its attachments or its shards.
pub(crate) fn change(registry: &mut Registry, name: &str, key: PublicKey) -> Result<(), Refusal> {
    registry.check_key_is_unused(&key)?;
    if let Ok(server) = registry.find_server(name) {
        registry.change_server_key(server, key);
    } else if registry.nodes.contains_key(name) {
        registry.change_node_key(name, key);
    } else {
        return Err(names::nobody_named(name));
    }
    audit!(INFO, name, %key, "changed a key");
    Ok(())
}

/// `who` is the name of a server, a node or a token, or any key. A key need not be registered, since
/// a restore may have forgotten a node that still holds a volume.
pub(crate) fn revoke(
    registry: &mut Registry,
    liveness: &Liveness,
    admin: PublicKey,
    who: &str,
    force: bool,
) -> Result<(), Refusal> {
    let key = who.parse::<PublicKey>().ok();
    if key == Some(registry.meta.manager) {
        return Err(
            Refusal::new(RefusalKind::Invalid, "that is the manager's own key")
                .hint("it cannot be revoked; see \"Keys\" in docs/INSTALL.md"),
        );
    }
    let registered = key.filter(|key| registry.is_registered(key));
    let name = registered.map_or_else(|| who.to_owned(), |key| registry.name_of(&key));
    let node_key = registry.nodes.get(&name).map(|node| node.key);
    if key.or(node_key) == Some(admin) {
        return Err(Refusal::new(
            RefusalKind::Invalid,
            "an admin cannot revoke itself, so that one is always left",
        )
        .hint("join another with `stonework token admin NAME`, and revoke this one from there"));
    }

    if let Ok(server) = registry.find_server(&name) {
        revoke_server(registry, liveness, server, force)?;
    } else if let Some(key) = node_key {
        registry.remove_node(&name);
        registry.retire_key(key, &name, None);
    } else if let Some(key) = key {
        let retired = registry.retired_keys.get(&key).cloned();
        let (name, server) = retired.map_or((name.clone(), None), |it| (it.name, it.server));
        registry.retire_key(key, &name, server);
    } else if registry.tokens.contains_key(&name) {
        registry.note_ended_right(&format!("the token for {name}"));
    } else {
        return Err(names::nobody_named(who));
    }

    registry.remove_token(&name);
    audit!(WARN, who, "revoked a key");
    Ok(())
}

pub(crate) fn revoke_server(
    registry: &mut Registry,
    liveness: &Liveness,
    server: ServerId,
    force: bool,
) -> Result<(), Refusal> {
    if registry.is_revoked(server) {
        // That makes a recovery's revocation final.
        registry.set_intent(server, Intent::Abandon);
        return Ok(());
    }

    let short = registry.shards_of(server).find(|group| {
        let can_write = |it| liveness[it].is_up() && !is_outgrown(registry, it);
        let others = members(group).filter(|&other| other != server && can_write(other));
        others.count() < group.code.quorum()
    });
    if let Some(group) = short.filter(|_| !force) {
        let name = &registry.servers[&server].name;
        let message = format!(
            "without {name}, too few members of group {} are up and have room to take a write",
            group.id
        );
        return Err(Refusal::new(RefusalKind::InUse, message)
            .hint("bring the others back first, or use --force"));
    }

    registry.revoke_server(server);
    Ok(())
}
