//! Servers that are added, drained, or lost for good.
//!
//! A joining member is not faulty, so calls must end beside it and the round's f faults. The round
//! waits for every move to end.

use std::time::Duration;

use anyhow::Result;
use stonework_control::ServerState;

use super::{Fault, Nemesis, Undo, fault, undo};

/// The cluster has this many servers more than a group, at most.
const MAX_SPARES: usize = 4;
/// The manager has this long to begin any further move, which must not fall into a round that does
/// not expect it.
const SETTLE_TIME: Duration = Duration::from_secs(2);

pub(super) fn faults() -> Vec<Fault> {
    vec![fault("member-add", add), fault("member-drain", drain)]
}

fn spares(nemesis: &Nemesis) -> usize {
    nemesis.nodes.servers().len() - nemesis.nodes.testbed.cluster.settings().code.width()
}

/// Has the round wait until the manager has begun every move.
fn expect_moves(nemesis: &mut Nemesis) {
    nemesis.round.follow_ups.push(Box::new(|_| {
        std::thread::sleep(SETTLE_TIME);
        Ok(())
    }));
}

fn add(nemesis: &mut Nemesis) -> Result<Undo> {
    nemesis.nodes.add_server()?;
    if spares(nemesis) > MAX_SPARES {
        return drain(nemesis);
    }
    expect_moves(nemesis);
    undo(|_| Ok(()))
}

/// Makes sure that the groups of all the servers that may leave in one round have somewhere to go.
fn make_room(nemesis: &mut Nemesis) -> Result<()> {
    while spares(nemesis) <= nemesis.tolerated_faults() {
        nemesis.nodes.add_server()?;
        expect_moves(nemesis);
    }
    Ok(())
}

fn drain(nemesis: &mut Nemesis) -> Result<Undo> {
    make_room(nemesis)?;
    let server = nemesis.pick_server()?;
    nemesis.nodes.note(&format!("  drain {server}"));
    nemesis.nodes.admin()?.drain_server(&server, true)?;
    nemesis.round.follow_ups.push(Box::new(move |nemesis| {
        nemesis.nodes.wait_with_admin(|admin| {
            let unfinished = admin
                .list_servers()?
                .into_iter()
                .find(|it| it.name == server && it.state != ServerState::Drained);
            Ok(unfinished.map(|it| format!("{server} is still {}: {:?}", it.state, it.blocked)))
        })?;
        // The clients are left to find the new members by themselves.
        nemesis.nodes.admin()?.remove_server(&server, true)?;
        nemesis.nodes.stop(&server)?;
        nemesis.nodes.forget(&server)
    }));
    expect_moves(nemesis);
    undo(|_| Ok(()))
}

/// Destroys a server with its disk, and tells the manager to give it up.
pub(super) fn replace(nemesis: &mut Nemesis) -> Result<Undo> {
    make_room(nemesis)?;
    let server = nemesis.pick_server()?;
    nemesis.kill(std::slice::from_ref(&server))?;
    nemesis.nodes.forget(&server)?;
    nemesis.nodes.admin()?.remove_server(&server, true)?;
    expect_moves(nemesis);
    undo(|_| Ok(()))
}
