//! Faults of the manager, and which calls must end without it.
//!
//! Attached volumes work while no manager runs, with two exceptions. A close or a change of logs
//! that has begun waits for a manager, and so do writes once the log or the quota is used up.
//!
//! The first is excused only on evidence, and a dead manager gives none. So the manager is cut off
//! a moment before its fault, and asked then. It cannot begin anything afterwards. A holder that
//! was told to leave its log is excused only if its host too says that a change has begun.
//!
//! The second is excused only for the writes of the busy shared volume, which fill its log several
//! times a second. A read waits for the unfinished writes of its blocks. So reads of that volume's
//! other blocks must end, and so must a few writes and reads of the calm one.

use anyhow::{Context, Result};
use stonework_map::LogId;

use super::host::{NODE_FAULTS, NodeFault};
use super::{Fault, Nemesis, Undo, fault};
use crate::torture::clients::{CALM, SHARED, VOLUMES};
use crate::torture::nodes::MANAGER;
use crate::torture::records::is_retiring;

pub(super) fn faults() -> [Fault; NODE_FAULTS.len()] {
    NODE_FAULTS.map(|(name, node_fault)| {
        fault(format!("manager-{name}"), move |nemesis| {
            do_without_manager(nemesis, node_fault).context("without the manager")
        })
    })
}

fn do_without_manager(nemesis: &mut Nemesis, node_fault: NodeFault) -> Result<Undo> {
    if nemesis.round.may_stall {
        return node_fault(nemesis, MANAGER.into());
    }

    // A client that is served between two looks at one open log has been told of that log.
    let before = open_logs(nemesis)?;
    nemesis.clients.wait_progress(&nemesis.nodes, |_| true)?;
    nemesis.clients.use_calm_volume(&nemesis.nodes)?;
    let reconnect = nemesis.partition(&[MANAGER.into()], true, true)?;
    let after = open_logs(nemesis)?;
    let heal = node_fault(nemesis, MANAGER.into())?;
    let reconnect = match nemesis.nodes.running().iter().any(|name| name == MANAGER) {
        // A manager that is only deaf can still fence a log, so it stays cut off for the check.
        true => Some(reconnect),
        false => reconnect(nemesis).map(|()| None)?,
    };

    let Nemesis { clients, nodes, .. } = nemesis;
    let mut working = 0;
    for ((volume, before), after) in VOLUMES.into_iter().zip(before).zip(after) {
        let is_same = before.id.is_some() && before.id == after.id;
        let is_steady = is_same && !before.is_retiring && !after.is_retiring;
        let has_worked = match volume {
            _ if after.id.is_none() => Ok(false),
            SHARED | CALM if !is_same => Ok(false),
            SHARED => clients.read_quiet_blocks(nodes).map(|()| true),
            CALM => clients.use_calm_volume(nodes).map(|()| true),
            _ => clients.wait_progress_unless(
                nodes,
                |session| session.volume == volume,
                || !is_steady && clients.is_host_changing_logs(nodes, volume),
            ),
        };
        match has_worked? {
            true => working += 1,
            false => nodes.note(&format!("  {volume} may wait: its log is being replaced")),
        }
    }
    nemesis.tally("volumes that worked without the manager", working);
    nemesis.tally(
        "volumes that might have waited for it",
        VOLUMES.len() as u32 - working,
    );
    nemesis.heal(Vec::from_iter(reconnect))?;
    Ok(heal)
}

/// What the manager says of a volume's log.
struct OpenLog {
    /// `None` if the log is being closed, or the volume is idle.
    id: Option<LogId>,
    is_retiring: bool,
}

fn open_logs(nemesis: &mut Nemesis) -> Result<Vec<OpenLog>> {
    let open_log = |volume| {
        let credentials = nemesis.credentials(volume)?;
        let log = &credentials.volume.log;
        let is_open = !log.is_fenced && !credentials.volume.is_idle();
        Ok(OpenLog {
            id: is_open.then_some(log.id),
            is_retiring: is_retiring(&credentials),
        })
    };
    VOLUMES.into_iter().map(open_log).collect()
}
