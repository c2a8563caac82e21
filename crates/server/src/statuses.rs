//! What the server has reported of each volume.
//!
//! The loop learns from the member only what has changed, and that is all that most reports send. A new link to
//! the manager needs every volume, and so do the metrics. Both are other threads' work, and read them here.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use stonework_control::HeartbeatReport;
use stonework_map::VolumeId;
use stonework_member::{Changes, Reported};

/// Those of one run of the member. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Statuses(Arc<RwLock<BTreeMap<VolumeId, Reported>>>);

impl Statuses {
    /// Keeps the changes, and puts them into the report.
    pub(crate) fn apply(&self, changes: Changes, report: &mut HeartbeatReport) {
        let mut all = self.0.write().expect("no thread panics");
        let dropped = report.dropped_volumes.insert(Vec::new());
        for (id, reported) in changes {
            match reported {
                Some(reported) => {
                    report.member.volumes.push(reported.status.clone());
                    all.insert(id, reported);
                }
                None => dropped.extend(all.remove(&id).map(|_| id)),
            }
        }
    }

    /// A copy, so that the loop never waits for what is done with it.
    pub(crate) fn all(&self) -> Vec<Reported> {
        Vec::from_iter(self.0.read().expect("no thread panics").values().cloned())
    }

    /// The last report, with every volume.
    pub(crate) fn complete(&self, mut report: HeartbeatReport) -> HeartbeatReport {
        report.member.volumes = self.all().into_iter().map(|it| it.status).collect();
        report.dropped_volumes = None;
        report
    }
}
