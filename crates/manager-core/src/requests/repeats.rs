//! What an admin is told who asks for the removal of something that is gone.
//!
//! A program that has lost the answer to a command runs the command again, and takes "done already"
//! for the success that it missed. That success would have meant that the servers have
//! [confirmed](crate::confirmation) the removal, so "done already" must wait for the same. A name that
//! has never been removed is probably mistyped, and must not pass for done.

use stonework_control::message::AdminRequest;
use stonework_control::{Refusal, RefusalKind, TenancyRequest};

use super::idempotency;
use crate::confirmation::{Revoked, check_deletion, check_name};
use crate::names;
use crate::registry::{Registry, Target, log_members};

/// Refuses a request to remove what is not there.
pub(crate) fn check_not_gone(revoked: Revoked, request: &AdminRequest) -> Result<(), Refusal> {
    let Revoked {
        registry, liveness, ..
    } = revoked;
    // A key that was revoked while it had no owner is its own name, and can be revoked again.
    let has_left = |name: &String| {
        let mut retired = registry.retired_keys.iter();
        registry.kind_of(name).is_none()
            && retired.any(|(key, it)| it.name == *name && key.to_string() != *name)
    };
    let last_change_of = |name: &String| {
        let target = Target::Volume(name.clone());
        let mut changes = registry.idempotency_keys.values().map(|it| &it.targets[..]);
        changes.rfind(|it| it.contains(&target)).unwrap_or_default()
    };
    let new_name_of = |name| match last_change_of(name) {
        [Target::Volume(old), Target::Volume(new), ..] if old == name => Some(new),
        _ => None,
    };
    let has_existed = || {
        let targets = idempotency::targets(registry, request);
        (registry.idempotency_keys.values()).any(|it| it.targets == targets)
    };
    let gone = match request {
        AdminRequest::DeleteVolume { name, .. } | AdminRequest::PurgeVolume { name, .. }
            if let Err(gone) = registry.find_volume(name) =>
        {
            let bearers = (registry.volumes.iter()).filter(|(_, it)| it.name == *name);
            let bearers = Vec::from_iter(bearers.map(|(&id, _)| id));
            if bearers.is_empty() || new_name_of(name).is_some() {
                return Err(gone);
            }
            if let AdminRequest::PurgeVolume { .. } = request {
                super::trash::check_name_is_not_trashed(registry, name)?;
            }
            // Any of them may be meant. Servers that have been removed since can confirm nothing any more.
            for id in bearers {
                if log_members(registry.volume(id)).all(|it| registry.servers.contains_key(&it)) {
                    check_deletion(registry, liveness, id)?;
                }
            }
            gone
        }
        AdminRequest::DeleteSnapshot { name, .. } => {
            let volume = registry.find_volume_to_change(&name.volume)?;
            if registry.snapshot_named(volume, &name.snapshot).is_some() {
                return Ok(());
            }
            // An old copy of the state may lack the snapshot.
            if registry.unchecked().contains(&volume)
                || (registry.volume(volume).snapshots()).any(|it| it.name == name.snapshot)
            {
                return Err(name.unconfirmed_deletion());
            }
            names::no_snapshot(name)
        }
        AdminRequest::RemoveServer { name, .. }
            if let Err(gone) = registry.find_server(name)
                && has_left(name) =>
        {
            check_last_key_is_known(registry, name)?;
            gone
        }
        AdminRequest::RemoveNode { name, .. }
            if let Err(gone) = registry.attachments_of(name)
                && has_left(name) =>
        {
            check_last_key_is_known(registry, name)?;
            revoked.check_old_keys(name)?;
            gone
        }
        // That the new name exists is not enough, since the old one may be mistyped.
        AdminRequest::RenameVolume { old, new }
            if let (Err(gone), Ok(id)) = (registry.find_volume(old), registry.find_volume(new))
                && new_name_of(old) == Some(new) =>
        {
            check_name(registry, new, id)?;
            gone
        }
        AdminRequest::Revoke { who, .. } if has_left(who) && !registry.tokens.contains_key(who) => {
            check_last_key_is_known(registry, who)?;
            revoked.check_old_keys(who)?;
            names::nobody_named(who)
        }
        AdminRequest::Tenancy(TenancyRequest::RemoveTenant { name })
            if let Err(gone) = registry.allowance(name)
                && has_existed() =>
        {
            gone
        }
        AdminRequest::Tenancy(TenancyRequest::RevokeToken { name })
            if (registry.api_tokens.values()).all(|it| it.view.name != *name)
                && registry.ended_api_tokens.values().any(|it| it == name) =>
        {
            names::not_found("api-token", name)
        }
        _ => return Ok(()),
    };
    if request.ends_a_right() {
        revoked.check_ended_rights()?;
    }
    Err(gone.done_already())
}

/// A revocation does not say whether its key was changed for another. A lost manager may have given the node a
/// key that this one has never seen, and that key is still good.
fn check_last_key_is_known(registry: &Registry, name: &str) -> Result<(), Refusal> {
    let revocations = || registry.revocations.values().map(|it| it.claim());
    let last_key = revocations().rfind(|it| it.name == name).map(|it| it.key);
    // A recovery signs the revocation of a server's key again.
    let first = revocations().find(|it| Some(it.key) == last_key);
    if first.is_none_or(|it| it.revision > registry.meta.resumed_at) {
        return Ok(());
    }
    let message = format!(
        "the last known key of {name} was retired before a restore, and {name} may have a newer one"
    );
    Err(Refusal::new(RefusalKind::NotFound, message)
        .hint("if it has, run `stonework revoke KEY` with that public key"))
}
