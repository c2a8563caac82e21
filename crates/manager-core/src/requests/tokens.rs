//! One-time tokens, by which a key that the manager has never seen gets a name and a role.
//!
//! A new machine makes its own key, so that no private key is ever copied. An admin gives the
//! machine a secret, and gives the manager the secret's hash. The first key that shows the secret
//! is registered.
//!
//! **Invariant.** A token admits one key, before it expires, and only while the admin who made it
//! is still an admin.
//!
//! Tokens outlive the process, so they alone depend on the wall clock. Its time is in seconds
//! since 1970.

use stonework_control::{Invitation, Joined, Kind, Purpose, Refusal, RefusalKind, TokenSecret};
use stonework_map::PublicKey;

use super::{keys, nodes, servers};
use crate::audit::audit;
use crate::names;
use crate::registry::{Registry, TokenEntry};

const MAX_UNUSED_TOKENS: usize = 16384;
const MAX_LIFETIME_SECONDS: u64 = 30 * 24 * 60 * 60;

pub(crate) fn invite(
    registry: &mut Registry,
    issuer: PublicKey,
    invitation: Invitation,
    wall_clock_seconds: u64,
) -> Result<Kind, Refusal> {
    let Invitation {
        name,
        purpose,
        hash,
        lifetime_seconds,
    } = invitation;
    if !(1..=MAX_LIFETIME_SECONDS).contains(&lifetime_seconds) {
        return Err(Refusal::new(
            RefusalKind::Invalid,
            "a token lasts from a second to 30 days",
        )
        .hint("change --expires-in"));
    }
    let kind = invited_kind(registry, &name, &purpose)?;
    names::check(&kind.to_string(), &name)?;

    remove_spent_tokens(registry, wall_clock_seconds);
    if registry
        .tokens
        .values()
        .filter(|token| token.used_by.is_none())
        .count()
        >= MAX_UNUSED_TOKENS
    {
        let message = format!("{MAX_UNUSED_TOKENS} tokens are waiting to be used");
        return Err(
            Refusal::new(RefusalKind::Unavailable, message).hint("use some, or let them expire")
        );
    }

    audit!(INFO, name, ?purpose, lifetime_seconds, "made a token");
    // A request that comes a second time must not make its token good again.
    if registry
        .tokens
        .get(&name)
        .is_none_or(|token| token.hash != hash)
    {
        if (registry.tokens.get(&name)).is_some_and(|it| it.used_by.is_none()) {
            registry.note_ended_right(&format!("the token for {name}"));
        }
        let expires_at_seconds = wall_clock_seconds + lifetime_seconds;
        registry.put_token(
            name,
            TokenEntry {
                hash,
                purpose,
                issuer,
                expires_at_seconds,
                used_by: None,
            },
        );
    }
    Ok(kind)
}

/// What a token for this name and purpose admits.
pub(crate) fn invited_kind(
    registry: &Registry,
    name: &str,
    purpose: &Purpose,
) -> Result<Kind, Refusal> {
    Ok(match (purpose, registry.kind_of(name)) {
        (Purpose::NewKey, kind) => kind.ok_or_else(|| names::nobody_named(name))?,
        (_, Some(kind)) => {
            return Err(Refusal::new(
                RefusalKind::Exists,
                format!("there is already a {kind} named {name}"),
            )
            .hint(format!(
                "choose another name, or change its key with `stonework token new-key {name}`"
            )));
        }
        (Purpose::Server(domain), None) => {
            names::check("failure domain", domain).map(|()| Kind::Server)?
        }
        (Purpose::Node(role), None) => Kind::Node(*role),
    })
}

/// A token that was used stays for as long as its key does, so that a node that missed the response
/// can ask again.
fn remove_spent_tokens(registry: &mut Registry, wall_clock_seconds: u64) {
    let is_spent = |token: &TokenEntry| match &token.used_by {
        Some(key) => !registry.is_registered(key),
        None => !is_usable(registry, token, wall_clock_seconds),
    };
    let spent = registry
        .tokens
        .iter()
        .filter(|(_, token)| is_spent(token))
        .map(|(name, _)| name.clone());
    for name in spent.collect::<Vec<_>>() {
        registry.remove_token(&name);
    }
}

fn is_usable(registry: &Registry, token: &TokenEntry, wall_clock_seconds: u64) -> bool {
    token.used_by.is_none()
        && wall_clock_seconds < token.expires_at_seconds
        && registry.is_admin(&token.issuer)
}

/// The one request that an unknown key may make. Without the secret it learns nothing, not even
/// which names exist. The caller fills in whether the token's end is confirmed.
pub(crate) fn join(
    registry: &mut Registry,
    key: PublicKey,
    name: &str,
    secret: &TokenSecret,
    wall_clock_seconds: u64,
) -> Result<Joined, Refusal> {
    let refusal = || {
        Refusal::new(
            RefusalKind::Unauthorized,
            "the token has expired, has been used, or has been withdrawn",
        )
        .hint("make another with `stonework token`")
    };
    let token = registry
        .tokens
        .get(name)
        .filter(|token| token.hash == secret.hash())
        .ok_or_else(refusal)?;

    let is_repeated = token.used_by == Some(key) && registry.is_registered(&key);
    if !is_repeated {
        if !is_usable(registry, token, wall_clock_seconds) {
            return Err(refusal());
        }
        match token.purpose.clone() {
            Purpose::Server(domain) => {
                servers::add(registry, name.into(), key, domain).map(drop)?
            }
            Purpose::Node(role) => nodes::add(registry, name.into(), key, role)?,
            // `join` shows its machine's present key first, and would go on to overwrite it.
            Purpose::NewKey if registry.is_registered(&key) && registry.name_of(&key) != name => {
                let owner = registry.name_of(&key);
                let message = format!("the token is for {name}, and this key belongs to {owner}");
                return Err(Refusal::new(RefusalKind::InUse, message).hint(format!(
                    "use it on the machine of {name}, or in another --dir"
                )));
            }
            Purpose::NewKey => keys::change(registry, name, key)?,
        }
        registry.mark_token_used(name, key);
        registry.note_ended_right(&format!("the token for {name}"));
    }

    let server = registry.find_server(name).ok();
    let former = registry
        .retired_keys
        .iter()
        .filter(|(_, retired)| server.is_some() && retired.server == server);
    Ok(Joined {
        former_keys: former.map(|(&key, _)| key).collect(),
        unconfirmed: None,
    })
}
