//! Whether the clients of the shared volume may be waiting for the manager.
//!
//! Attached volumes work without the manager, with one documented exception. Sharers wait for
//! new grants once the steward has begun a close, which it may do at any moment to collect garbage.
//!
//! A stall is excused only on evidence of that. A dead manager cannot be asked, so the
//! evidence of a close is the line that the manager logs before it fences anybody. A close excuses
//! nothing once every sharer has had a trim served behind its fence, which takes a new grant.

use anyhow::{Result, ensure};
use stonework_lab_history::clock::monotonic_ns;

use crate::torture::clients::{Clients, SHARED};
use crate::torture::nodes::{MANAGER, Nodes};

/// What is known of the shared volume's generations, each named by how many closes came before it.
#[derive(Default)]
pub(super) struct Generations {
    /// Every sharer is known to have a grant for this generation, or for a later one.
    granted: usize,
    /// A generation, and a time after which no trim can have succeeded with an earlier one's grant.
    fenced: Option<(usize, u64)>,
}

impl Generations {
    /// Fails unless the log shows a close that has certainly happened, so that a reworded line is
    /// noticed at once.
    pub(super) fn expect_close(&self, nodes: &Nodes) -> Result<()> {
        ensure!(
            count_closes(nodes)? > self.granted,
            "the manager's log does not show the steward's close"
        );
        Ok(())
    }

    /// Waits for the sharers to get their grants, so that past closes excuse no later stall.
    pub(super) fn settle(&mut self, nodes: &Nodes, clients: &Clients) -> Result<()> {
        let current = count_closes(nodes)?;
        if current != self.granted {
            // Health is `ok` only after the close, and from then on no trim succeeds with an old
            // grant.
            nodes.wait_ok()?;
            let closed_ns = monotonic_ns();
            clients.wait_progress(nodes, |session| session.volume == SHARED)?;
            nodes.wait(|| Ok(clients.describe_ungranted(closed_ns)))?;
            self.granted = current;
        }
        Ok(())
    }

    /// Notes whether the newest close's fence holds. This waits for nothing, so that the manager's
    /// next fault can still come in the middle of a close.
    pub(super) fn observe_fence(&mut self, nodes: &Nodes) -> Result<()> {
        let current = count_closes(nodes)?;
        let holds = current != self.granted && nodes.admin()?.show_volume(SHARED)?.fence_holds;
        self.fenced = holds.then(|| (current, monotonic_ns()));
        Ok(())
    }

    /// Returns why the sharers may need the manager now, if they may.
    pub(super) fn excuse(&self, nodes: &Nodes, clients: &Clients) -> Result<Option<&'static str>> {
        let current = count_closes(nodes)?;
        let have_grants = current == self.granted
            || self.fenced.is_some_and(|(fenced, since_ns)| {
                fenced == current && clients.describe_ungranted(since_ns).is_none()
            });
        Ok((!have_grants).then_some("the steward has begun a close"))
    }
}

/// Counts the closes of the shared volume that the steward has begun, over all starts of the
/// manager.
fn count_closes(nodes: &Nodes) -> Result<usize> {
    let log = std::fs::read(nodes.node(MANAGER)?.log)?;
    Ok(String::from_utf8_lossy(&log)
        .matches(&format!(
            "the steward closes a generation volume=\"{SHARED}\""
        ))
        .count())
}
