//! The loans that go back although nobody needs them.
//!
//! Servers allocate what they promise. So a volume whose guest has trimmed half its data gives that space back,
//! and so does an idle volume with much garbage. Both first get some time in which to need it again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_map::{Volume, VolumeId};
use stonework_volume::{cleanable_parts, quota_parts};

use super::stored_parts;
use crate::liveness::Liveness;
use crate::needs::{held_parts, settled_quota_parts, size_parts};
use crate::registry::Registry;

const TRIMMED_PATIENCE: Duration = Duration::from_secs(5);
const IDLE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Surpluses {
    /// The most that each volume has needed or stored since its quotas last fell.
    peaks: BTreeMap<VolumeId, u64>,
    /// The volumes that need less than half of that, each with the time of its last commit.
    trimmed_at: BTreeMap<VolumeId, Instant>,
    /// The idle volumes of which a quarter is garbage, and since when that is known.
    idle_since: BTreeMap<VolumeId, Option<Instant>>,
}

impl Surpluses {
    /// Takes a commit's record, before it is proposed.
    pub(super) fn handle_commit(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        next: &Volume,
    ) {
        let settled_parts = settled_quota_parts(next);
        let peak_parts = self.peaks.entry(next.id).or_default();
        *peak_parts = settled_parts
            .max(stored_parts(registry, liveness, next).min(size_parts(next)))
            .max(*peak_parts);
        match settled_parts <= *peak_parts / 2 {
            true => self.trimmed_at.insert(next.id, liveness.now()),
            false => self.trimmed_at.remove(&next.id),
        };
    }

    pub(super) fn handle_record(&mut self, new: &Volume) {
        if new.is_idle() || new.is_deleted {
            self.forget_peak(new.id);
        }
        if new.is_idle() && !new.is_deleted && cleanable_parts(new) > quota_parts(new) / 4 {
            self.idle_since.entry(new.id).or_default();
        } else {
            self.idle_since.remove(&new.id);
        }
    }

    pub(super) fn is_trimmed(&self, volume: VolumeId) -> bool {
        self.trimmed_at.contains_key(&volume)
    }

    /// Whether the volume is trimmed, and has been quiet since.
    pub(super) fn is_due(&self, registry: &Registry, liveness: &Liveness, volume: &Volume) -> bool {
        (self.trimmed_at.get(&volume.id)).is_some_and(|&at| at + TRIMMED_PATIENCE <= liveness.now())
            && stored_parts(registry, liveness, volume) <= held_parts(volume)
    }

    pub(super) fn trimmed(&self) -> impl Iterator<Item = VolumeId> {
        self.trimmed_at.keys().copied()
    }

    /// The volume's quotas fall.
    pub(super) fn forget_peak(&mut self, volume: VolumeId) {
        self.peaks.remove(&volume);
        self.trimmed_at.remove(&volume);
    }

    /// The idle volumes that the steward should clean now.
    pub(super) fn take_idle(&mut self, now: Instant) -> Vec<VolumeId> {
        let is_due =
            |_: &_, since: &mut Option<Instant>| *since.get_or_insert(now) + IDLE_PATIENCE <= now;
        Vec::from_iter(self.idle_since.extract_if(.., is_due).map(|(id, _)| id))
    }
}
