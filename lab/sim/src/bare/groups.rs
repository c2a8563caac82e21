//! Several managers give a group's seats away, and each hears only some of the members.

use rand::Rng;
use rand::seq::IndexedRandom;
use stonework_manager_core::Provenance;

use super::Run;
use crate::{Action, Site};

pub fn race_for_seats(run: &mut Run) {
    use Action::*;
    run.story.takeover();
    for action in [Large, Tidy, Backup] {
        run.story.step(action);
    }
    if run.one_in(2) {
        run.corrupt();
    }
    // The checks of the log would tell the members of each new term before any ballot does.
    if run.one_in(2) {
        run.story.hold(Site::Promise, run.all());
    }

    let mut managers = vec![run.story.world.leader()];
    for _ in 0..run.rng.random_range(2..9) {
        begin_replacing(run);
        exchange_ballots(run);
        if run.one_in(4) {
            let action = run.pick([Large, Notify, Tidy, Backup]);
            run.story.step(action);
        }
        if managers.len() > 1 && run.one_in(2) {
            let next = managers.choose(&mut run.rng).expect("there are some");
            run.story.world.switch_to_manager(*next);
        } else if run.one_in(2) {
            restore(run);
            managers.push(run.story.world.leader());
        }
    }
}

fn begin_replacing(run: &mut Run) {
    let group = run.story.group().clone();
    let position = run.rng.random_range(0..group.code.width());
    let spares = run.all_but(&Vec::from_iter(
        (group.members.iter()).map(|it| it.endpoint.server.0),
    ));
    let joiner = spares.choose(&mut run.rng).expect("half are spare");
    if group.former.is_none() {
        run.story.begin_replacing(position as u8, *joiner);
    }
}

/// Some members stay out, and some may get no ballot or lose their power before they have stored one.
fn exchange_ballots(run: &mut Run) {
    let count = run.pick([0, 1, 2, 2, 2, 3]);
    let absent = run.sixths(count);
    let mut present = run.all_but(&absent);
    let turn = run.rng.random_range(0..present.len());
    present.rotate_left(turn);

    let times = run.rng.random_range(0..4);
    run.story.ballots(times, present.clone());
    let unlucky = run.some();
    match run.rng.random_range(0..4) {
        0 => {
            let lost = run.story.hold(Site::Orders, unlucky);
            run.story.ballots(2, present);
            run.story.lose(lost);
        }
        1 => {
            run.story.stall_disks(unlucky.clone());
            run.story.ballots(2, present);
            run.story.restart(unlucky);
        }
        _ => run.story.ballots(1, present),
    }
}

fn restore(run: &mut Run) {
    let count = run.pick([0, 1, 2, 2, 2, 3]);
    let unheard = run.sixths(count);
    let reports = run.story.hold(Site::Report, unheard);
    let provenance = run.pick([
        Provenance::Snapshot,
        Provenance::Snapshot,
        Provenance::Backup,
    ]);
    match run.one_in(3) {
        true => run.story.world.restore_twin_manager(provenance),
        false => run.story.world.restore_manager(provenance),
    }
    run.story.then(());
    run.story.lose(reports);
}
