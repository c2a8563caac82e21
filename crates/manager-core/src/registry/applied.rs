//! The log of the admins' latest changes, by which a request that is sent again acts only once.

use super::state::IdempotencyKey;
use super::{Registry, Target};
use crate::names;

/// Far more requests than can be applied while one caller looks for the leader.
const MAX_IDEMPOTENCY_KEYS: u64 = 32_768;

impl IdempotencyKey {
    fn ids(&self) -> impl Iterator<Item = u64> {
        self.targets.iter().filter_map(|it| match it {
            Target::Id(id) => Some(*id),
            _ => None,
        })
    }
}

impl Registry {
    pub(crate) fn has_applied(&self, request: u128) -> bool {
        self.applied_requests.contains(&request)
    }

    /// The [ids](crate::requests::idempotency::ids) to which this request was applied.
    pub(crate) fn applied_to(&self, request: u128) -> Vec<u64> {
        let mut applied = self.state.idempotency_keys.values();
        let key = applied.rfind(|it| it.request == request);
        key.into_iter().flat_map(IdempotencyKey::ids).collect()
    }

    /// Whether this request was applied to a node, a server, a tenant or a token.
    pub(crate) fn concerns_rights(&self, request: u128) -> bool {
        let mut applied = self.state.idempotency_keys.values();
        let key = applied.rfind(|it| it.request == request);
        (key.into_iter().flat_map(|it| &it.targets))
            .any(|it| matches!(it, Target::Node(_) | Target::Tenancy(_)))
    }

    /// How many of the admins' changes have ever been applied, which is the number of the next. Each
    /// term makes it leap over the numbers that may have been lost.
    pub(crate) fn count_applied(&self) -> u64 {
        let last = self.state.idempotency_keys.iter().next_back();
        let next = last.map_or(0, |(last, _)| last + 1);
        next.max(self.state.meta.first_number)
    }

    /// `number` is the count from before the request was applied. The key is committed together
    /// with the request's changes.
    pub(crate) fn note_applied(&mut self, number: u64, request: u128, targets: Vec<Target>) {
        let keys = &mut self.state.idempotency_keys;
        keys.insert(number, IdempotencyKey { request, targets });
        self.applied_requests.insert(request);

        if keys.len() as u64 > MAX_IDEMPOTENCY_KEYS
            && let Some(&first) = keys.keys().next()
            && let Some(oldest) = keys.remove(&first)
        {
            self.applied_requests.remove(&oldest.request);
        }
    }

    /// Whoever has asked for a change of this volume or its snapshots is told from now on that the outcome
    /// is unknown.
    pub(super) fn disown_requests(&mut self, volume: &str) {
        let is_meant =
            |it: &Target| matches!(it, Target::Volume(name) if names::volume_of(name) == volume);
        let keys = &mut self.state.idempotency_keys;
        let meant = keys
            .iter()
            .filter(|(_, it)| it.targets.iter().any(is_meant));
        for number in Vec::from_iter(meant.map(|(&number, _)| number)) {
            let request = std::mem::take(&mut keys.edit(&number).request);
            self.applied_requests.remove(&request);
        }
    }
}
