//! Keeping tenants and API tokens. What a token may do is judged in [`crate::rights`].

use std::collections::BTreeSet;

use stonework_control::message::{Reply, Response};
use stonework_control::{
    ApiTokenView, Cause, Refusal, RefusalKind, Scope, TenancyRequest, TenantView, tenant_of,
};
use stonework_map::PublicKey;
use stonework_mutant::mutant;

use super::images;
use crate::audit::{self, audit};
use crate::names;
use crate::registry::{ApiTokenEntry, Registry, VolumeEntry};
use crate::status::billed_usage;

const MAX_API_TOKENS: usize = 65_536;
const MAX_LIFETIME_SECONDS: u64 = 100 * 366 * 24 * 60 * 60;
/// It is more than a page of the HTTP API has, which therefore knows whether another follows.
const MAX_PAGE_ROWS: usize = 128;
/// Follows the maker's name in the list, if the manager cannot tell which admin is behind that.
const UNTRACED: &str = " (untraced)";

/// Applies a request that concerns only the registry.
pub(crate) fn apply(
    registry: &mut Registry,
    admin: PublicKey,
    request: TenancyRequest,
    wall_clock_seconds: u64,
) -> Response {
    use TenancyRequest::*;
    match request {
        SetTenant { name, allowance } => {
            names::check_tenant(&name)?;
            super::volumes::check_limits(allowance.limits)?;
            for host in &allowance.hosts {
                names::check("node", host)?;
            }
            audit!(INFO, tenant = name, ?allowance, "set a tenant's allowance");
            // A snapshot of the state must not purge the tenant's trash by the lower limit.
            if (registry.tenants.get(&name))
                .is_some_and(|it| it.max_volumes < allowance.max_volumes)
            {
                registry.note_ended_right(&format!("the former limit of {name}"));
            }
            registry.put_tenant(name, allowance);
        }
        RemoveTenant { name } => remove_tenant(registry, &name)?,
        ShowTenant { name } => return view(registry, &name).map(|it| Reply::Tenants(vec![it])),
        ListTenants { after } => {
            let page = registry.tenants.range(names::after(after));
            let views = page.take(MAX_PAGE_ROWS).map(|(it, _)| view(registry, it));
            return views.collect::<Result<_, _>>().map(Reply::Tenants);
        }

        CreateToken {
            name,
            scope,
            hash,
            lifetime_seconds,
        } => {
            if lifetime_seconds.is_some_and(|it| !(1..=MAX_LIFETIME_SECONDS).contains(&it)) {
                let message = "a token lasts from a second to 100 years, or until it is revoked";
                return Err(Refusal::new(RefusalKind::Invalid, message));
            }
            registry.remove_api_tokens(|registry, it| !registry.is_valid(it, wall_clock_seconds));
            let view = ApiTokenView {
                name,
                scope,
                made_by: audit::actor(),
                expires_at_seconds: lifetime_seconds.map(|it| wall_clock_seconds + it),
            };
            create_token(registry, admin, hash, view)?;
        }
        RevokeToken { name } => revoke_token(registry, &name)?,
        Publish(name) => images::set_public(registry, &name, true)?,
        Unpublish(name) => images::set_public(registry, &name, false)?,
        ListImages { after } => return Ok(Reply::Images(images::list(registry, after))),
        ShowToken { hash } => {
            let view = registry.api_tokens.get(&hash).map(|it| it.view.clone());
            return Ok(Reply::ApiTokens(Vec::from_iter(view)));
        }
        ListTokens { after } => {
            let mut views = Vec::from_iter(
                (registry.api_tokens.values())
                    .filter(|it| Some(&it.view.name) > after.as_ref())
                    .filter(|it| registry.is_valid(it, wall_clock_seconds))
                    .map(|it| &it.view),
            );
            views.sort_unstable_by_key(|it| &it.name);
            let untraced =
                BTreeSet::from_iter(registry.untraced_tokens().map(|it| &it.1.view.name));
            let page = views.into_iter().take(MAX_PAGE_ROWS).map(|view| {
                let mark = if untraced.contains(&view.name) {
                    UNTRACED
                } else {
                    ""
                };
                let made_by = format!("{}{mark}", view.made_by);
                ApiTokenView {
                    made_by,
                    ..view.clone()
                }
            });
            return Ok(Reply::ApiTokens(page.collect()));
        }
    }
    Ok(Reply::Done)
}

/// The next tenant of the name must inherit neither volumes nor tokens.
fn remove_tenant(registry: &mut Registry, name: &str) -> Result<(), Refusal> {
    registry.allowance(name)?;
    if registry.volumes_of(Some(name), None).next().is_some() {
        let refusal = Refusal::new(RefusalKind::InUse, format!("{name} still has volumes"));
        return Err(refusal
            .because(Cause::HasVolumes)
            .hint("delete or rename them first"));
    }
    super::trash::purge_all_of(registry, name)?;

    let scope = Scope::Tenant {
        tenant: name.into(),
    };
    let tokens = registry.remove_api_tokens(|_, it| it.view.scope == scope);
    if tokens > 0 {
        registry.note_ended_right(&format!("the API tokens of {name}"));
    }
    registry.remove_tenant(name);
    audit!(INFO, tenant = name, tokens, "removed a tenant");
    Ok(())
}

/// The tokens that it has made end with it, or a thief would only have to make one.
fn revoke_token(registry: &mut Registry, name: &str) -> Result<(), Refusal> {
    let token = registry.api_tokens.values().find(|it| it.view.name == name);
    // A mistyped name must not pass for a token that is revoked.
    let token = token
        .cloned()
        .ok_or_else(|| names::not_found("api-token", name))?;
    let count = registry.remove_api_tokens(|_, it| {
        it.view.name == name || it.is_made_by(&token) && !mutant!(token_outlives_maker)
    });
    registry.note_ended_right(&format!("the API token {name}"));
    audit!(
        WARN,
        token = name,
        with_others = count - 1,
        "revoked an API token"
    );
    Ok(())
}

/// What the status says of the tokens that the admin must decide on.
pub(crate) fn note(registry: &Registry, wall_clock_seconds: u64) -> Option<String> {
    let untraced = registry.untraced_tokens().map(|(_, it)| it);
    let valid = untraced.filter(|it| registry.is_valid(it, wall_clock_seconds));
    let names = names::list(BTreeSet::from_iter(valid.map(|it| it.view.name.as_str())));
    (!names.is_empty()).then(|| {
        format!(
            "these API tokens would outlive any admin's key, since their makers have ended: {names}; revoke or \
             replace those that `stonework api-token list` shows as untraced"
        )
    })
}

fn create_token(
    registry: &mut Registry,
    admin: PublicKey,
    hash: [u8; 32],
    view: ApiTokenView,
) -> Result<(), Refusal> {
    let rests_on = Vec::from_iter(registry.is_admin(&admin).then_some(admin));
    let mut token = ApiTokenEntry { view, rests_on };
    // The admin of a token's request is the manager itself.
    if let Some(name) = token
        .makers_name()
        .filter(|_| !mutant!(token_rests_on_no_key))
    {
        let maker = registry.admins_tokens().remove(name);
        let maker = maker.ok_or_else(|| names::not_found("api-token", name))?;
        let ends = [maker, &token].map(|it| it.view.expires_at_seconds);
        token.view.expires_at_seconds = ends.into_iter().flatten().min();
        token.rests_on.clone_from(&maker.rests_on);
    }

    let ApiTokenEntry { view, rests_on } = &mut token;
    let ApiTokenView { name, scope, .. } = &*view;
    names::check("token", name)?;
    match scope {
        Scope::Admin => {}
        Scope::Tenant { tenant } => _ = registry.allowance(tenant)?,
        Scope::Host { host } => {
            let node = registry.nodes.get(host);
            rests_on.push(node.ok_or_else(|| names::not_found("node", host))?.key);
        }
    }

    if registry.ended_api_tokens.contains_key(&hash) && !mutant!(revives_tokens) {
        let message = "this request has made a token before, which has ended since";
        return Err(Refusal::new(RefusalKind::Overtaken, message)
            .hint("send it with a new idempotency key, to get a new secret"));
    }
    let mut tokens = registry.api_tokens.iter();
    if tokens.any(|(other, it)| it.view.name == *name || *other == hash) {
        let message = format!("an API token named {name} already exists");
        return Err(Refusal::new(RefusalKind::Exists, message)
            .hint("choose another name, or revoke that token"));
    }
    if registry.api_tokens.len() >= MAX_API_TOKENS {
        let message = format!("there are {MAX_API_TOKENS} API tokens");
        return Err(Refusal::new(RefusalKind::OverQuota, message).hint("revoke some"));
    }

    audit!(INFO, token = name, %scope, view.expires_at_seconds, "made an API token");
    registry.put_api_token(hash, token);
    Ok(())
}

fn view(registry: &Registry, name: &str) -> Result<TenantView, Refusal> {
    let (charged_bytes, volumes) = charge(registry, name, None);
    let own = registry.volumes_of(Some(name), None);
    Ok(TenantView {
        name: name.into(),
        allowance: registry.allowance(name)?.clone(),
        charged_bytes,
        volumes,
        usage: own.map(|id| billed_usage(registry, id)).sum(),
    })
}

/// The bytes and the volumes that count against a tenant's allowance, also with one more volume.
///
/// Nothing stops a guest from overwriting all of its volume, so a snapshot or a clone counts in full. So
/// does a snapshot that the tenant has deleted, for as long as its own clones or snapshots need it. The
/// charge must not show what another tenant's clone needs.
pub(crate) fn charge(registry: &Registry, name: &str, added: Option<&VolumeEntry>) -> (u64, u64) {
    let own = Vec::from_iter(
        registry
            .volumes_of(Some(name), None)
            .map(|id| &registry.volumes[&id])
            .chain(added),
    );

    let is_chosen = |snapshot: &str| {
        !snapshot.is_empty() && !stonework_control::is_backup_snapshot_name(snapshot)
    };
    let ancestors = own.iter().flat_map(|it| it.record.ancestors());
    let inherited = BTreeSet::from_iter(ancestors.map(|it| (it.volume, it.pin)));
    let sources = inherited.iter().map(|&(volume, _)| volume);
    let pinned = BTreeSet::from_iter(sources.chain(own.iter().map(|it| it.record.id)))
        .into_iter()
        .filter_map(|id| registry.volumes.get(&id))
        .filter(|it| tenant_of(&it.name) == Some(name))
        .flat_map(|it| it.record.pins.iter().map(|pin| (&it.record, pin)))
        .filter(|(volume, pin)| {
            let is_trashed = registry.trash().contains(&volume.id)
                && added.is_none_or(|it| it.record.id != volume.id);
            inherited.contains(&(volume.id, pin.id))
                || !is_trashed && (is_chosen(&pin.name) || volume.is_fork(pin))
        })
        .map(|(_, pin)| pin.size_bytes);
    let unpinned = own
        .iter()
        .map(|it| it.size_bytes.saturating_mul(copies(it)));

    let bytes = pinned.chain(unpinned).fold(0, u64::saturating_add);
    (bytes, own.len() as u64)
}

/// How often a volume's present size counts: a pending snapshot gets the size that it has when it is taken.
pub(crate) fn copies(volume: &VolumeEntry) -> u64 {
    1 + volume.wanted_snapshots.len() as u64
}
