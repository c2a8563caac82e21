//! A holder's log is closed by servers that have seen as little of it as can be.

use rand::Rng;
use stonework_map::ServerId;

use super::Run;
use crate::{Action, NodeId, Site};

fn write_without_the_back(run: &mut Run, holder: NodeId) {
    run.miss(holder, Site::Append, Run::back);
    for _ in 0..run.pick([1, 2, 6]) {
        run.change(holder);
    }
    run.maybe(Action::Read);
}

fn close_without(run: &mut Run, unheard: Vec<u32>) {
    match run.pick([Some(Site::List), Some(Site::Fetch), None]) {
        Some(site) => _ = run.story.hold(site, unheard),
        None => run.story.cut_off(unheard),
    }
    let closer = run.story.takeover();
    run.outwait();
    run.story.read(closer, 0);
}

pub fn close_after_writes(run: &mut Run) {
    let holder = run.story.takeover();
    run.corrupt();
    write_without_the_back(run, holder);
    let unheard = run.front();
    close_without(run, unheard);
}

/// An admin gives up 2f members, which is safe only if nobody lies.
pub fn close_without_lost_members(run: &mut Run) {
    run.keep_logs_from_the_group();
    let holder = run.story.takeover();
    write_without_the_back(run, holder);
    run.story.world.kill(holder);

    let lost = run.sixths(2);
    run.story.cut_off(lost.clone());
    run.story.place_logs_on(run.other_half());
    run.story.takeover();
    let site = run.pick([Site::List, Site::Fetch]);
    run.miss(None, site, Run::some);
    run.story.give_up(lost);
    (0..3).for_each(|_| run.outwait());
}

/// Beside the liars, other members go back to a copy of their logs, which the manager can notice.
pub fn close_after_an_old_disk(run: &mut Run) {
    run.story.world.setup.loses_logs = true;
    let forgetful = run.line[1].clone();
    run.story.restart(forgetful.clone());
    let mut late = Some(run.delay(Site::Orders, Vec::new(), |run| {
        run.story.step(Action::Admit)
    }));
    run.story.step(Action::Admit);

    let holder = run.story.takeover();
    run.story.step(Action::Backup);
    run.corrupt();
    write_without_the_back(run, holder);
    run.story.step(Action::Tidy);
    for server in forgetful.iter().copied().map(ServerId) {
        let is_emptied = !run.story.world.machine(server).is_image_behind || run.one_in(8);
        run.story.world.lose_rows(server, is_emptied);
    }

    for _ in 0..run.pick([0, 1, 1, 2, 3]) {
        for _ in 0..run.pick([0, 1, 1, 16]) {
            run.story.restart(forgetful.clone());
        }
        run.story.then(());
        if let Some(late) = late.take_if(|_| run.one_in(2)) {
            run.story.go(late);
        }
        for _ in 0..run.rng.random_range(1..3) {
            run.story.heartbeats(forgetful.clone());
        }
    }
    close_without(run, run.line[2].clone());
}

/// The last sixth leaves while the holder writes, and the closer hears the joiners in its place.
pub fn change_seats_under_writes(run: &mut Run) {
    let holder = run.story.takeover();
    run.change(holder);
    run.corrupt();
    let leavers = run.line[5].clone();
    run.line[5] = run.other_half()[..leavers.len()].to_vec();
    run.story.place_logs_on(run.line.concat());

    let site = run.pick([Site::Amend, Site::Submit, Site::Submit, Site::Propose]);
    let commit = run.story.hold(site, run.all());
    run.story.reseat(leavers);
    match run.rng.random_range(0..4) {
        0 => {
            run.story.step(Action::Grow);
            run.story.step(Action::Notify);
        }
        1 => run.story.reseat(run.line[4].clone()),
        _ => {}
    }
    let unreached = [run.line[4].clone(), run.back()].concat();
    run.story.hold_for(holder, Site::Append, unreached);
    run.change(holder);
    run.maybe(Action::Kill);
    run.story.go(commit);
    let unheard = run.front();
    close_without(run, unheard);
}

/// The second sixth loses writes unnoticed while a commit is on its way. The first lies if the manager then calls the
/// volume whole.
pub fn lie_after_a_slip(run: &mut Run) {
    run.story.world.setup.loses_logs = true;
    let (holder, forgetful) = (run.story.takeover(), run.line[1].clone());
    let report = |run: &mut Run| (0..2).for_each(|_| run.story.heartbeats(forgetful.clone()));
    run.story.write(holder, 1);
    if run.one_in(2) {
        run.story.restart(forgetful.clone());
    }
    report(run);
    let request = run.pick([Action::Commit, Action::Notify]);
    let commit = run.delay(Site::Submit, Vec::new(), |run| run.story.step(request));

    run.story.step(Action::Backup);
    write_without_the_back(run, holder);
    run.story.roll_back(forgetful.clone());
    report(run);
    run.story.go(commit);
    match run.one_in(2) {
        true => run.story.step(Action::Notify),
        false => run.story.review(),
    }
    run.story.world.kill(holder);
    if !run.story.is_exposed() {
        run.corrupt();
    }
    close_without(run, run.line[2].clone());
}

/// A write is interrupted by a close, and its host stays attached, so its holder may come back.
pub fn reopen_under_a_write(run: &mut Run) {
    let holder = run.story.takeover();
    run.corrupt();
    let (site, unreached) = (run.pick([Site::Append, Site::Answer]), run.back());
    run.delay(site, unreached, |run| run.change(holder));

    let closer = run.pick([Action::Reopen, Action::Reopen, Action::Reclose]);
    for action in [closer, Action::Read, Action::Write] {
        run.story.step(action);
    }
    run.outwait();
}

/// A holder is told nothing of its successors, and then reaches only some of its old log.
pub fn go_on_after_being_deposed(run: &mut Run) {
    run.keep_logs_from_the_group();
    run.story.step(Action::Backup);
    let old = run.story.takeover();
    run.maybe(Action::Backup);
    run.change(old);
    run.corrupt();

    run.story.place_logs_on(run.other_half());
    let request = run.pick([Action::Move, Action::Commit, Action::Read, Action::Read]);
    let petition = run.delay(Site::Submit, Vec::new(), |run| run.story.step(request));
    run.story.hold_for(old, Site::Learn, run.all());
    run.story.go(petition);

    let stragglers = run.back();
    run.story.cut_off(stragglers.clone());
    if run.one_in(3) {
        run.story.lying_holder();
    }
    let new = run.story.takeover();
    let write = run.story.write(new, 0);
    if !write.is_done() {
        run.outwait();
    }

    // What a member forgets of a closed log does no harm, even if the manager cannot notice it.
    let mut reached = stragglers;
    if write.is_done() && run.one_in(2) {
        run.story.world.setup.loses_logs = true;
        let forgetful = run.line[1..run.rng.random_range(2..=6)].concat();
        run.story.roll_back(forgetful.clone());
        run.maybe(Action::Admit);
        reached.extend(forgetful);
    }
    run.story.hold(Site::Propose, run.all());
    run.maybe_isolate(reached);
    match run.one_in(2) {
        true => _ = run.story.read(old, 0),
        false => run.change(old),
    }
    run.outwait();
}
