//! What a member says of each volume, kept so that a report costs no look at the volumes that have not changed.
//!
//! A server has thousands of volumes, of which a few change in a second. It reports as often as it has news, and
//! adds up its quotas five times a second. So whatever can change a volume's [`Summary`] marks the volume in
//! [`Stale`], and only those are looked at again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use stonework_map::{GroupId, VolumeId, VolumeStatus};

/// What a report, and the server's metrics, say of one volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reported {
    /// For the manager.
    pub status: VolumeStatus,
    /// The groups in which this server may lack writes that no commit has yet, and that so nothing rebuilds:
    /// since the volume's last commit it has joined the group, or has ceased to speak for the log.
    pub unsettled_groups: Vec<GroupId>,
}

/// The volumes of which something else is reported than the last time. `None` is nothing any more.
pub type Changes = BTreeMap<VolumeId, Option<Reported>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub reported: Option<Reported>,
    pub promised_parts: u64,
    pub promised_log_bytes: u64,
    /// The volumes whose shares here decide whether this one is reported.
    pub ancestors: Vec<VolumeId>,
    /// Whether its shared log has entries, which fall due with time alone.
    pub has_shared_entries: bool,
}

/// The volumes whose summaries may be out of date. Clones share them.
#[derive(Clone, Default)]
pub struct Stale(Rc<RefCell<BTreeSet<VolumeId>>>);

impl Stale {
    pub fn mark(&self, volume: VolumeId) {
        self.0.borrow_mut().insert(volume);
    }

    pub fn take(&self) -> BTreeSet<VolumeId> {
        self.0.take()
    }
}

/// Has a row only for a volume whose summary is not the default one.
#[derive(Default)]
pub struct Summaries {
    by_volume: BTreeMap<VolumeId, Summary>,
    /// The sums are wide enough never to overflow, and so can be taken apart again.
    promised_parts: u128,
    promised_log_bytes: u128,
    /// Each ancestor, with a volume that has it.
    heirs: BTreeSet<(VolumeId, VolumeId)>,
    with_shared_entries: BTreeSet<VolumeId>,
    unreported: BTreeSet<VolumeId>,
    /// How many have been worked out, for the metrics.
    pub count: u64,
}

impl Summaries {
    pub fn set(&mut self, volume: VolumeId, new: Summary) {
        self.count += 1;
        let old = self.by_volume.remove(&volume).unwrap_or_default();
        self.promised_parts -= u128::from(old.promised_parts);
        self.promised_parts += u128::from(new.promised_parts);
        self.promised_log_bytes -= u128::from(old.promised_log_bytes);
        self.promised_log_bytes += u128::from(new.promised_log_bytes);
        for &ancestor in &old.ancestors {
            self.heirs.remove(&(ancestor, volume));
        }
        (self.heirs).extend(new.ancestors.iter().map(|&it| (it, volume)));
        match new.has_shared_entries {
            true => self.with_shared_entries.insert(volume),
            false => self.with_shared_entries.remove(&volume),
        };
        if old.reported != new.reported {
            self.unreported.insert(volume);
        }
        if new != Summary::default() {
            self.by_volume.insert(volume, new);
        }
    }

    pub fn get(&self, volume: VolumeId) -> Summary {
        self.by_volume.get(&volume).cloned().unwrap_or_default()
    }

    pub fn promised(&self) -> (u64, u64) {
        let narrow = |sum| u64::try_from(sum).unwrap_or(u64::MAX);
        (narrow(self.promised_parts), narrow(self.promised_log_bytes))
    }

    pub fn heirs_of(&self, ancestor: VolumeId) -> impl Iterator<Item = VolumeId> {
        let range = (ancestor, VolumeId(0))..=(ancestor, VolumeId(u64::MAX));
        self.heirs.range(range).map(|&(_, heir)| heir)
    }

    pub fn with_shared_entries(&self) -> impl Iterator<Item = VolumeId> {
        self.with_shared_entries.iter().copied()
    }

    pub fn statuses(&self) -> impl Iterator<Item = &VolumeStatus> {
        (self.by_volume.values()).filter_map(|it| Some(&it.reported.as_ref()?.status))
    }

    pub fn take_changes(&mut self) -> Changes {
        let changed = std::mem::take(&mut self.unreported).into_iter();
        changed.map(|id| (id, self.get(id).reported)).collect()
    }
}
