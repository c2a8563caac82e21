//! Faults of the gateways and the manager, and takeovers.
//!
//! Neither counts among the f faults, so calls on attached volumes must go on without the manager,
//! and a new holder must serve while the old one is still dead, paused or cut off.

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use stonework_lab_history::clock::monotonic_ns;
use stonework_map::Access;

use super::{Fault, Nemesis, Undo, fault, manager, undo};
use crate::torture::clients::{GATEWAYS, ROAMING, WIDE};

pub(super) type NodeFault = fn(&mut Nemesis, String) -> Result<Undo>;

pub(super) const NODE_FAULTS: [(&str, NodeFault); 4] = [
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
        faults.push(fault(format!("takeover-{name}"), move |nemesis| {
            take_over(nemesis, node_fault)
        }));
    }
    faults.push(fault("reader", visit_by_a_reader));
    faults.extend(manager::faults());
    faults
}

/// Leaves unacknowledged entries in the log, some at every member and some at too few to count.
fn cut_from_most_servers(nemesis: &mut Nemesis, gateway: String) -> Result<Undo> {
    let mut servers = nemesis.nodes.servers();
    servers.shuffle(&mut nemesis.random);
    let reached = servers.split_off(servers.len() - nemesis.tolerated_faults());
    nemesis
        .nodes
        .note(&format!("  let {gateway} reach only {reached:?}"));
    // Holding the answers back for a moment first gathers the entries that every member has.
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

/// Has a reader beside a holder for a while, which follows its commits.
fn visit_by_a_reader(nemesis: &mut Nemesis) -> Result<Undo> {
    let Nemesis {
        clients,
        nodes,
        round,
        ..
    } = nemesis;
    let reader = clients.attach_reader(nodes, WIDE)?;
    if !round.may_stall {
        clients.read_through(nodes, WIDE, &reader)?;
    }
    undo(move |nemesis| {
        drop(reader);
        nemesis.clients.detach_reader(&nemesis.nodes, WIDE)
    })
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
