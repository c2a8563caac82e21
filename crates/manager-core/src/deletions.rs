//! Relearns the deletions that the servers keep and the state lacks.
//!
//! **Problem.** A deleted volume's log is never replaced, so its members' disks go one by one. A manager on
//! an earlier state would then find nobody who knows of the deletion.
//!
//! **Rule.** The members of a volume's first group, whoever they are by now, keep its deletion for good. Each
//! report has a digest of the deletions that its server keeps. If that differs from the state's in a link's
//! first report, the manager [sends](crate::heartbeats) all of its own, and the server shows all of its own.

use std::collections::BTreeMap;

use stonework_control::{HeartbeatReport, SignedRecord};
use stonework_map::{ServerId, VolumeId};

use crate::registry::Registry;

/// The servers that have more deletions to show, and the last that each has shown.
#[derive(Default)]
pub(crate) struct Deletions(BTreeMap<ServerId, VolumeId>);

impl Deletions {
    /// Returns whether the server is to be sent the state's deletions.
    pub(crate) fn handle_report(
        &mut self,
        registry: &Registry,
        server: ServerId,
        is_new_link: bool,
        report: &HeartbeatReport,
    ) -> bool {
        let before = self.0.remove(&server);
        if is_new_link {
            let differs = report.member.deletions != registry.deletions_digest(server);
            self.0.extend(differs.then_some((server, VolumeId(0))));
            return differs;
        }

        let page = report.shown.iter().filter_map(|record| match record {
            SignedRecord::Deletion(signed) => Some(signed.claim().id),
            _ => None,
        });
        if let Some((before, last)) = before.zip(page.max())
            && last > before
        {
            self.0.insert(server, last);
        }
        false
    }

    /// The server's next report is to show the deletions that follow this one.
    pub(crate) fn wanted_after(&self, server: ServerId) -> Option<VolumeId> {
        self.0.get(&server).copied()
    }
}
