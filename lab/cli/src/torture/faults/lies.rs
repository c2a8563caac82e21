//! Byzantine servers and clients. The lies themselves are in `stonework-lab-lies`.
//!
//! A lying server counts as one of the f. A lying client counts as none, and colludes with the
//! round's lying servers. Each value that it may have written goes into the history, so that
//! readers may see it but must agree on it.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use stonework_control::{HeartbeatReport, VolumeSpec};
use stonework_lab_harness::HOT_SPOT_BYTES;
use stonework_lab_harness::nbd::{Command, Request};
use stonework_lab_lies::{client, server};

use super::{Fault, Nemesis, Undo, disk, fault, undo};
use crate::torture::clients::SHARED;
use crate::torture::load::Caller;

const ATTACK_DURATION: Duration = Duration::from_secs(2);

pub(super) fn server_faults() -> Vec<Fault> {
    let lies = server::Mode::LIES
        .map(|mode| fault(format!("lie-{mode}"), move |nemesis| lie(nemesis, mode)));
    lies.into_iter()
        .chain([
            fault("lie-and-rollback", lie_and_roll_back),
            fault("reports-flattering", |nemesis| {
                report_falsely(nemesis, flatter)
            }),
            fault("reports-wild", |nemesis| report_falsely(nemesis, scramble)),
        ])
        .collect()
}

pub(super) fn client_faults() -> Vec<Fault> {
    client::Mode::all()
        .map(|mode| {
            fault(format!("client-{mode}"), move |nemesis| {
                attack(nemesis, mode)
            })
        })
        .collect()
}

fn lie(nemesis: &mut Nemesis, mode: server::Mode) -> Result<Undo> {
    let liar = nemesis.pick_server()?;
    nemesis.nodes.set_mode(&liar, mode)?;
    nemesis.round.liars.push(liar.clone());
    undo(move |nemesis| nemesis.nodes.set_mode(&liar, server::Mode::Honest))
}

fn report_falsely(nemesis: &mut Nemesis, falsify: fn(&mut HeartbeatReport)) -> Result<Undo> {
    let liar = nemesis.pick_server()?;
    nemesis.nodes.falsify_reports(&liar, falsify)?;
    nemesis.nodes.set_mode(&liar, server::Mode::Forget)?;
    nemesis.round.liars.push(liar.clone());
    undo(move |nemesis| {
        nemesis.nodes.set_mode(&liar, server::Mode::Honest)?;
        nemesis.nodes.restore_reports(&liar)
    })
}

/// Claims to lack nothing.
fn flatter(report: &mut HeartbeatReport) {
    for volume in &mut report.member.volumes {
        for share in &mut volume.shares {
            (share.whole_at, share.lacking_parts) = (volume.revision, 0);
        }
    }
}

/// Makes half of the numbers as small or as large as they can be.
fn scramble(report: &mut HeartbeatReport) {
    let member = &mut report.member;
    let mut numbers = vec![
        &mut member.position,
        &mut member.counters.rebuilt_bytes,
        &mut member.counters.damaged,
    ];
    for volume in &mut member.volumes {
        numbers.extend([&mut volume.revision, &mut volume.log_bytes]);
        for share in &mut volume.shares {
            numbers.extend([
                &mut share.whole_at,
                &mut share.lacking_parts,
                &mut share.stored_parts,
            ]);
        }
    }
    for number in numbers.into_iter().filter(|_| rand::random()) {
        *number = if rand::random() { 0 } else { u64::MAX };
    }
}

/// Injects one fault more than f. The liar keeps what it is sent, so everything can be read again
/// once it is honest.
fn lie_and_roll_back(nemesis: &mut Nemesis) -> Result<Undo> {
    let mut modes = server::Mode::LIES.to_vec();
    modes.retain(|mode| !mode.drops_writes());
    let mode = modes
        .choose(&mut nemesis.random)
        .copied()
        .unwrap_or(server::Mode::Stale);
    nemesis.round.may_stall = true;
    let heal = lie(nemesis, mode)?;
    disk::roll_back(nemesis).map(|_| heal)
}

/// Injects the worst case that must still give no wrong answer: writes reach only m+f servers, f of
/// which drop them, and then one more is rolled back. Blocks may be lost, so no round can follow
/// this one.
pub(crate) fn exceed_the_bound(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.begin_round("last stand: forgetful liars, a cut and a rollback");
    let mut absent = Vec::new();
    for _ in 0..nemesis.tolerated_faults() {
        absent.push(nemesis.pick_server()?);
        drop(lie(nemesis, server::Mode::Forget)?);
    }
    let heal = nemesis.partition(&absent, true, true)?;
    nemesis.copied = None;
    drop(disk::roll_back(nemesis)?);
    for liar in nemesis.round.liars.clone() {
        let mode = [
            server::Mode::Forget,
            server::Mode::Stale,
            server::Mode::Zeros,
        ][nemesis.random.random_range(0..3)];
        nemesis.nodes.set_mode(&liar, mode)?;
    }
    heal(nemesis)?;
    nemesis.sleep_ms(1500..2500);
    nemesis.nodes.check()
}

/// Attacks a block that the correct clients are using, in league with the servers that are lying.
/// A lying holder gets a volume of its own, and the correct clients are its neighbours.
fn attack(nemesis: &mut Nemesis, mode: client::Mode) -> Result<Undo> {
    let cluster = &nemesis.nodes.testbed.cluster;
    let block_bytes = cluster.settings().block_bytes;
    let reach = if nemesis.random.random() { 3 } else { 48 };
    let block = HOT_SPOT_BYTES / block_bytes - reach + nemesis.random.random_range(0..2 * reach);
    let mut volume = SHARED.to_owned();
    if mode.is_holder() {
        volume = format!("{mode}-{:08x}", nemesis.random.random::<u32>());
        nemesis.nodes.admin()?.create_volume(VolumeSpec {
            name: volume.clone(),
            size_bytes: 2 * HOT_SPOT_BYTES,
            block_bytes: block_bytes as u32,
            code: cluster.settings().code,
        })?;
    }
    let mut caller = Caller::new(&nemesis.clients.recorder, &volume);
    caller.connected(block_bytes as u32);
    let request = Request {
        command: Command::Write,
        offset: block * block_bytes,
        length: block_bytes as u32,
    };
    let calls = [caller.begin(request), caller.begin(request)];
    let values = calls.map(|call| {
        let mut value = vec![0; block_bytes as usize];
        caller.fill(call, &mut value);
        value
    });
    let league = nemesis.round.liars.clone();
    let seed = nemesis.random.random();
    nemesis.nodes.note(&format!(
        "  attack block {block} as client {:#x}, in league with {league:?}",
        caller.client
    ));
    let plan = client::Plan {
        mode,
        volume,
        block,
        values,
        league,
        duration: ATTACK_DURATION,
        seed,
    };
    let report = client::attack(&client::Target::of(cluster)?, &plan)?;
    nemesis.nodes.note(&format!(
        "  {} requests, answered {:?}",
        report.requests, report.answers
    ));
    // Any other value that a reader sees is one that nobody wrote.
    report
        .may_have_written
        .iter()
        .try_for_each(|value| caller.may_have_written(calls[0], value))?;
    ensure!(
        report.breaches.is_empty(),
        "correct servers agreed to {}",
        report.breaches.join("; ")
    );
    if mode.is_holder() {
        // Its volume stays for as long as the round's faults, so that the steward has to deal with it.
        return undo(move |nemesis| {
            (nemesis.nodes)
                .wait_with_admin(|admin| admin.purge_volume(&plan.volume, true).map(|_| None))
        });
    }
    undo(|_| Ok(()))
}
