//! The registry's tenants and API tokens.

use std::collections::{BTreeMap, BTreeSet};

use stonework_control::{Allowance, Refusal, Scope, Selection, TENANT_SEPARATOR, tenant_of};
use stonework_map::{Limits, VolumeId};
use stonework_mutant::mutant;

use super::{ApiTokenEntry, Registry, State};
use crate::names;

/// Begins the name under which a token acts, in the audit trail and as the maker of other tokens.
const TOKEN_ACTOR: &str = "api-token:";

impl ApiTokenEntry {
    /// The name of the token that made this one, unless an admin's key did.
    pub(crate) fn makers_name(&self) -> Option<&str> {
        self.view.made_by.strip_prefix(TOKEN_ACTOR)
    }

    /// A token that has another's name may be of another admin.
    pub(crate) fn is_made_by(&self, maker: &Self) -> bool {
        self.makers_name() == Some(&maker.view.name)
            && maker.view.scope == Scope::Admin
            && maker.rests_on.iter().all(|key| self.rests_on.contains(key))
    }
}

impl State {
    /// Makes the tenants' tokens as release 0.3.0 has, for a simulation.
    pub(crate) fn unlink_tokens(&mut self) {
        let made = self
            .api_tokens
            .iter()
            .filter(|(_, it)| it.makers_name().is_some());
        for hash in Vec::from_iter(made.map(|(&hash, _)| hash)) {
            self.api_tokens.edit(&hash).rests_on.clear();
        }
    }
}

impl Registry {
    pub(crate) fn allowance(&self, tenant: &str) -> Result<&Allowance, Refusal> {
        (self.tenants.get(tenant)).ok_or_else(|| names::not_found("tenant", tenant))
    }

    /// The rate limits of the tenant, if any, to whom a volume of this name belongs.
    pub(crate) fn tenants_limits(&self, volume: &str) -> Limits {
        let allowance = tenant_of(volume).and_then(|it| self.tenants.get(it));
        allowance.map(|it| it.limits).unwrap_or_default()
    }

    pub(crate) fn put_tenant(&mut self, name: String, allowance: Allowance) {
        self.state.tenants.insert(name, allowance);
    }

    pub(crate) fn remove_tenant(&mut self, name: &str) {
        self.state.tenants.remove(&name.to_owned());
    }

    /// The volumes of one tenant, or of the whole cluster, whose names follow `after`.
    pub(crate) fn volumes_of<'a>(
        &'a self,
        tenant: Option<&'a str>,
        after: Option<String>,
    ) -> impl Iterator<Item = VolumeId> + 'a {
        let before_all = tenant.map(|it| format!("{it}{TENANT_SEPARATOR}"));
        let range = names::after(after.max(before_all));
        (self.volume_names.range(range))
            .take_while(move |(name, _)| tenant.is_none() || tenant_of(name) == tenant)
            .map(|(_, &id)| id)
    }

    pub(crate) fn select<'a>(
        &'a self,
        Selection { tenant, host }: &'a Selection,
        after: Option<String>,
    ) -> impl Iterator<Item = VolumeId> + 'a {
        self.volumes_of(tenant.as_deref(), after)
            .filter(move |&id| {
                let is_at =
                    |host: &String| self.attached_to(id, None).any(|(_, it)| it.node == *host);
                host.as_ref().is_none_or(is_at)
            })
    }

    pub(crate) fn put_api_token(&mut self, hash: [u8; 32], token: ApiTokenEntry) {
        self.state.api_tokens.insert(hash, token);
    }

    /// Returns how many tokens it has removed.
    pub(crate) fn remove_api_tokens(
        &mut self,
        is_meant: impl Fn(&Self, &ApiTokenEntry) -> bool,
    ) -> usize {
        let meant = self.api_tokens.iter().filter(|(_, it)| is_meant(self, it));
        let hashes = Vec::from_iter(meant.map(|(&hash, _)| hash));
        for hash in &hashes {
            let token = self.state.api_tokens.remove(hash).expect("it was found");
            self.state.ended_api_tokens.insert(*hash, token.view.name);
        }
        hashes.len()
    }

    /// Whether the token has neither expired nor outlived a key that it rests on.
    pub(crate) fn is_valid(&self, token: &ApiTokenEntry, wall_clock_seconds: u64) -> bool {
        (token.view.expires_at_seconds).is_none_or(|end| wall_clock_seconds < end)
            && token.rests_on.iter().all(|key| self.is_registered(key))
    }

    /// The tokens that can make others, by their names.
    pub(crate) fn admins_tokens(&self) -> BTreeMap<&str, &ApiTokenEntry> {
        let admins = self
            .api_tokens
            .values()
            .filter(|it| it.view.scope == Scope::Admin);
        BTreeMap::from_iter(admins.map(|it| (it.view.name.as_str(), it)))
    }

    /// The tokens that an earlier release has let a token make, and that no revocation of an admin would end.
    pub(crate) fn untraced_tokens(&self) -> impl Iterator<Item = (&[u8; 32], &ApiTokenEntry)> {
        let makers = self.admins_tokens();
        self.api_tokens.iter().filter(move |(_, token)| {
            let hosts_keys = usize::from(matches!(token.view.scope, Scope::Host { .. }));
            let keys = token.rests_on.iter().filter(|&&it| it != self.meta.manager);
            let is_unlinked = |name| makers.get(name).is_none_or(|it| !token.is_made_by(it));
            token.makers_name().is_some_and(is_unlinked) && keys.count() == hosts_keys
        })
    }

    /// Lets each of those rest on its maker's key, if only one token has ever had the maker's name.
    pub(super) fn trace_tokens(&mut self) {
        mutant!(traces_no_tokens => return);
        let mut makers = self.admins_tokens();
        let ended = BTreeSet::from_iter(self.ended_api_tokens.values().map(String::as_str));
        makers.retain(|name, _| !ended.contains(name));
        let traced = Vec::from_iter(self.untraced_tokens().filter_map(|(&hash, token)| {
            Some((hash, makers.get(token.makers_name()?)?.rests_on.clone()))
        }));
        for (hash, keys) in traced {
            self.state.api_tokens.edit(&hash).rests_on.extend(keys);
        }
    }

    /// Whether a request has been applied whose key has the same upper half as this one.
    pub(crate) fn has_applied_like(&self, request: u128) -> bool {
        let lower_half = u128::from(u64::MAX);
        let alike = request & !lower_half..=request | lower_half;
        self.applied_requests.range(alike).next().is_some()
    }
}
