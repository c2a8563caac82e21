//! Faults of the gateways and the manager, and takeovers.
//!
//! Neither counts among the f faults, so calls on attached volumes must go on without the manager,
//! and a new holder must serve while the old one is still dead, paused or cut off.

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use stonework_lab_history::clock::monotonic_ns;
use stonework_map::Access;

use super::{Fault, Nemesis, Undo, fault, undo};
use crate::torture::clients::{GATEWAYS, ROAMING, SHARED};
use crate::torture::nodes::MANAGER;

type NodeFault = fn(&mut Nemesis, String) -> Result<Undo>;

const NODE_FAULTS: [(&str, NodeFault); 4] = [
    ("kill", |nemesis, name| nemesis.crash(vec![name])),
    ("stop", Nemesis::terminate),
    ("pause", |nemesis, name| nemesis.pause(vec![name])),
    ("cut", |nemesis, name| {
        let (outward, inward) =
            [(true, true), (true, false), (false, true)][nemesis.random.random_range(0..3)];
        nemesis.partition(&[name], outward, inward)
    }),
];

pub(super) fn faults() -> Vec<Fault> {
    let mut faults = vec![fault("takeover-live", |nemesis| {
        take_over(nemesis, |_, _| undo(|_| Ok(())))
    })];
    faults.push(fault("takeover-ragged", |nemesis| {
        take_over(nemesis, cut_from_most_servers)
    }));
    for (name, node_fault) in NODE_FAULTS {
        faults.push(fault(format!("gateway-{name}"), move |nemesis| {
            let gateway = GATEWAYS[nemesis.random.random_range(0..GATEWAYS.len())];
            node_fault(nemesis, gateway.into())
        }));
        faults.push(fault(format!("manager-{name}"), move |nemesis| {
            do_without_manager(nemesis, node_fault)
        }));
        faults.push(fault(format!("takeover-{name}"), move |nemesis| {
            take_over(nemesis, node_fault)
        }));
    }
    faults
}

/// Leaves writes that are prepared everywhere and committed at too few servers for the next reader
/// to be sure to see.
fn cut_from_most_servers(nemesis: &mut Nemesis, gateway: String) -> Result<Undo> {
    let mut servers = nemesis.nodes.servers();
    servers.shuffle(&mut nemesis.random);
    let reached = servers.split_off(servers.len() - nemesis.tolerated_faults());
    nemesis
        .nodes
        .note(&format!("  let {gateway} reach only {reached:?}"));
    // Holding the answers back for a moment first gathers many writes at the end of their first
    // round.
    let hear = nemesis.cut(
        nemesis
            .nodes
            .servers()
            .into_iter()
            .map(|server| (server, gateway.clone()))
            .collect(),
    )?;
    nemesis.sleep_ms(50..100);
    let heal = nemesis.cut(
        servers
            .into_iter()
            .map(|server| (gateway.clone(), server))
            .collect(),
    )?;
    hear(nemesis)?;
    nemesis.sleep_ms(50..100);
    Ok(heal)
}

/// Breaks the manager. Attached volumes must keep working meanwhile, unless sharers need a new
/// generation.
fn do_without_manager(nemesis: &mut Nemesis, node_fault: NodeFault) -> Result<Undo> {
    let heal = node_fault(nemesis, MANAGER.into())?;
    let Nemesis {
        clients,
        nodes,
        generations,
        round,
        ..
    } = nemesis;
    if !round.may_stall {
        let now_ns = monotonic_ns();
        let mut excuse = None;
        let waited = nodes.wait(|| {
            excuse = generations.excuse(nodes, clients)?;
            Ok(clients.describe_stuck(now_ns, |session| {
                excuse.is_none() || session.volume != SHARED
            }))
        });
        waited.context("without the manager")?;
        excuse.inspect(|excuse| {
            nodes.note(&format!("  the sharers may wait for the manager: {excuse}"))
        });
    }
    Ok(heal)
}

/// Breaks the holder in mid-write, attaches its volume to the other gateway by force, and lets the
/// old holder come back only once the new one has served.
fn take_over(nemesis: &mut Nemesis, node_fault: NodeFault) -> Result<Undo> {
    let old = nemesis.clients.holder;
    let new = GATEWAYS[usize::from(old == GATEWAYS[0])];
    let heal = node_fault(nemesis, old.into())?;
    let began_ns = monotonic_ns();
    nemesis.nodes.note(&format!("  attach {ROAMING} to {new}"));
    nemesis
        .nodes
        .admin()?
        .attach(ROAMING, new, Access::Exclusive, true)?;
    nemesis.outages.taken_over(old, began_ns, monotonic_ns());
    nemesis.clients.holder = new;
    if !nemesis.round.may_stall {
        nemesis
            .clients
            .wait_progress(&nemesis.nodes, |session| session.volume == ROAMING)
            .context("after a takeover")?;
    }
    Ok(heal)
}
