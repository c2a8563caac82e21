//! Faults beyond f that destroy nothing. Calls may stall until they end, and must never be answered
//! wrongly.

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Fault, Nemesis, Undo, fault, undo};

pub(super) fn faults() -> Vec<Fault> {
    vec![
        fault("storm-kill-everything", |nemesis| {
            nemesis.crash(nemesis.nodes.running())
        }),
        fault("storm-kill-servers", |nemesis| {
            let servers = some_servers(nemesis);
            nemesis.crash(servers)
        }),
        fault("storm-pause-servers", |nemesis| {
            let servers = some_servers(nemesis);
            nemesis.pause(servers)
        }),
        fault("storm-restarts", |nemesis| restarts(nemesis, some_servers)),
        fault("storm-restarts-of-any", |nemesis| {
            restarts(nemesis, some_nodes)
        }),
        fault("storm-pause-any", |nemesis| {
            let nodes = some_nodes(nemesis);
            nemesis.pause(nodes)
        }),
        fault("storm-split", |nemesis| split(nemesis, true)),
        fault("storm-split-one-way", |nemesis| split(nemesis, false)),
    ]
}

pub(super) fn some_servers(nemesis: &mut Nemesis) -> Vec<String> {
    let servers = nemesis.nodes.servers();
    let mut running = nemesis.nodes.running();
    running.retain(|name| servers.contains(name));
    some_of(nemesis, running)
}

fn some_nodes(nemesis: &mut Nemesis) -> Vec<String> {
    some_of(nemesis, nemesis.nodes.running())
}

fn some_of(nemesis: &mut Nemesis, mut running: Vec<String>) -> Vec<String> {
    running.shuffle(&mut nemesis.random);
    running.truncate(nemesis.random.random_range(1..=running.len()));
    running
}

/// Kills nodes again while they are still catching up from the last time.
fn restarts(nemesis: &mut Nemesis, pick: fn(&mut Nemesis) -> Vec<String>) -> Result<Undo> {
    for _ in 0..4 {
        let victims = pick(nemesis);
        nemesis.crash(victims)?(nemesis)?;
        nemesis.sleep_ms(0..400);
    }
    undo(|_| Ok(()))
}

fn split(nemesis: &mut Nemesis, both_ways: bool) -> Result<Undo> {
    let mut side = nemesis.nodes.everyone();
    side.shuffle(&mut nemesis.random);
    side.truncate(nemesis.random.random_range(2..side.len() - 1));
    nemesis.partition(&side, true, both_ways)
}
