//! Crashes in the middle of a change of seats, a commit or a close.
//!
//! Each of these takes milliseconds, so a crash at a random moment seldom strikes one. These faults
//! provoke the step, watch the volume's record until it has begun, and then kill some of the nodes.
//! They destroy no data, and are over when they return.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use stonework_map::Credentials;

use super::{Fault, Nemesis, Undo, fault, storm, undo};
use crate::torture::clients::{ROAMING, WIDE};
use crate::torture::nodes::MANAGER;
use crate::torture::records::must_commit;
use crate::torture::relay::Cut;

/// The crash comes after this long even if the step has not been seen, as when the round has no
/// quorum.
const MAX_AMBUSH: Duration = Duration::from_secs(3);

/// The messages that are held back, so that a commit gets no further.
#[derive(Clone, Copy)]
enum Held {
    /// The members have voted, and the manager does not know.
    Petition,
    /// The members have stored the proposal, and the manager has not signed it.
    Acknowledgements,
    /// The commit has its record, and the holder does not know.
    Record,
}

pub(super) fn faults() -> Vec<Fault> {
    let commit = |name, held| fault(name, move |nemesis| amid_log_change(nemesis, held));
    vec![
        commit("amid-log-change", None),
        commit("amid-commit-voted", Some(Held::Petition)),
        commit("amid-commit-proposed", Some(Held::Acknowledgements)),
        commit("amid-commit-recorded", Some(Held::Record)),
        fault("amid-close", amid_close),
    ]
}

/// Kills a member of a log. The holder is then told to commit: for the seat if the member stays away and
/// another server can take it, and otherwise for the member's return.
fn amid_log_change(nemesis: &mut Nemesis, held: Option<Held>) -> Result<Undo> {
    let (volume, holder) = pick_volume(nemesis);
    let log = nemesis.credentials(volume)?.volume.log.clone();
    let running = nemesis.nodes.running();
    let mut members = nemesis.nodes.admin()?.list_servers()?;
    members.retain(|it| log.seat_of(it.id).is_some() && running.contains(&it.name));
    let member = members.choose(&mut nemesis.random);
    let start_member = nemesis.crash(vec![member.context("no member runs")?.name.clone()])?;
    let mut undos = vec![start_member];
    if running
        .iter()
        .filter(|it| nemesis.nodes.servers().contains(it))
        .count()
        <= log.members.len()
        || nemesis.random.random()
    {
        nemesis.heal(std::mem::take(&mut undos))?;
    }

    ambush(nemesis, volume, must_commit)?;
    let cuts: Vec<Cut> = match held {
        None => Vec::new(),
        Some(Held::Petition) => vec![(holder.into(), MANAGER.into())],
        Some(Held::Record) => vec![(MANAGER.into(), holder.into())],
        Some(Held::Acknowledgements) => (nemesis.nodes.servers().into_iter())
            .map(|server| (server, MANAGER.into()))
            .collect(),
    };
    let release = nemesis.cut(cuts)?;
    if held.is_some() {
        nemesis.sleep_ms(100..400);
    }

    let victims = pick_victims(nemesis, holder);
    let restart = nemesis.crash(victims)?;
    undos.extend([restart, release]);
    nemesis.heal(undos)?;
    recovered(nemesis)
}

/// Restarts a holder, which then closes its old log. Further crashes strike the closes that follow.
fn amid_close(nemesis: &mut Nemesis) -> Result<Undo> {
    let (volume, holder) = pick_volume(nemesis);
    let mut victims = vec![holder.to_owned()];
    nemesis.crash(victims.clone())?(nemesis)?;

    for _ in 0..3 {
        if victims.iter().any(|name| name == holder) {
            ambush(nemesis, volume, |it| it.volume.log.is_fenced)?;
            victims = pick_victims(nemesis, holder);
            nemesis.crash(victims.clone())?(nemesis)?;
        }
    }
    recovered(nemesis)
}

fn pick_volume(nemesis: &mut Nemesis) -> (&'static str, &'static str) {
    let volume = [ROAMING, WIDE][nemesis.random.random_range(0..2)];
    (volume, nemesis.clients.host_of(volume))
}

fn pick_victims(nemesis: &mut Nemesis, holder: &str) -> Vec<String> {
    match nemesis.random.random_range(0..5) {
        0 => vec![holder.into()],
        1 => vec![MANAGER.into()],
        2 => vec![holder.into(), MANAGER.into()],
        3 => storm::some_servers(nemesis),
        _ => nemesis.nodes.running(),
    }
}

/// Waits until the volume's credentials show that the step has begun, and then for 0.1 to 30 ms.
fn ambush(nemesis: &mut Nemesis, volume: &str, has_begun: fn(&Credentials) -> bool) -> Result<()> {
    let deadline = Instant::now() + MAX_AMBUSH;
    while !has_begun(&nemesis.credentials(volume)?) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    let milliseconds = 10_f64.powf(nemesis.random.random_range(-1.0..1.5));
    std::thread::sleep(Duration::from_secs_f64(milliseconds / 1e3));

    let outcome = match has_begun(&nemesis.credentials(volume)?) {
        true => "aimed faults that hit",
        false => "aimed faults that missed",
    };
    nemesis.tally(outcome, 1);
    Ok(())
}

/// The round's next fault may need the manager.
fn recovered(nemesis: &mut Nemesis) -> Result<Undo> {
    nemesis.nodes.wait_for_manager()?;
    undo(|_| Ok(()))
}
