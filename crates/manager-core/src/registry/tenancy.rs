//! The registry's tenants, API tokens and public images.

use stonework_control::{Allowance, Refusal, Selection, TENANT_SEPARATOR, tenant_of};
use stonework_map::{Limits, PinId, VolumeId};

use super::{ApiTokenEntry, Registry, VolumeEntry};
use crate::names;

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

    /// A row outlasts the deletion of its snapshot until the record has that.
    pub(crate) fn is_public(&self, (volume, pin): (VolumeId, PinId)) -> bool {
        let is_kept = |it: &VolumeEntry| !it.is_deleted && !it.deleted_snapshots.contains(&pin);
        self.images.contains_key(&(volume, pin)) && is_kept(&self.volumes[&volume])
    }

    pub(crate) fn set_public(&mut self, snapshot: (VolumeId, PinId), is_public: bool) {
        match is_public {
            true => self.state.images.insert(snapshot, ()),
            false => _ = self.state.images.remove(&snapshot),
        }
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

    /// Whether a request has been applied whose key has the same upper half as this one.
    pub(crate) fn has_applied_like(&self, request: u128) -> bool {
        let lower_half = u128::from(u64::MAX);
        let alike = request & !lower_half..=request | lower_half;
        self.applied_requests.range(alike).next().is_some()
    }
}
