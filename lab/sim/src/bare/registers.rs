//! Sharers whose rounds have few members in common, while entries are collected and logs are closed.

use rand::Rng;
use stonework_map::ServerId;
use stonework_volume::Role;

use super::Run;
use crate::{Action, FalseWrite, Lie, NodeId, Site};

const AHEAD: u64 = FalseWrite::AHEAD;
const LEAP: u64 = FalseWrite::LEAP;

/// Like [`crate::Story::writers`], with liars among the log's members.
fn writers<const N: usize>(run: &mut Run) -> [NodeId; N] {
    let writers = run.story.writers();
    run.corrupt();
    writers
}

fn close(run: &mut Run) {
    run.story.step(Action::Reclose);
    run.story.step(Action::Notify);
}

/// Only a closer passes over an entry that a few members have, and no dead writer repeats it.
fn close_without(run: &mut Run, writer: NodeId) {
    run.story.world.kill(writer);
    run.miss(None, Site::List, Run::front);
    close(run);
    run.outwait();
}

fn collect(run: &mut Run) {
    run.outwait();
    run.story.step(Action::Tidy);
}

pub fn read_after_writes(run: &mut Run) {
    let [writer, others @ ..] = writers::<4>(run);
    if run.one_in(2) {
        run.change(writer);
    }
    let held = run.pick([Some(writer), None]);
    run.miss(held, Site::Append, Run::back);
    for _ in 0..run.pick([1, 3]) {
        run.story.write(writer, 0);
    }

    if run.one_in(3) {
        close_without(run, writer);
    }
    for host in others {
        let unheard = run.pick([Run::back, Run::front, Run::front, Run::some]);
        run.miss(host, Site::Name, unheard);
        match run.one_in(3) {
            true => run.change(host),
            false => _ = run.story.read(host, 0),
        }
        run.corrupt();
    }
}

/// The liars help one reader to find a write that has not ended, and hide it from the next.
pub fn read_during_a_write(run: &mut Run) {
    let [writer, first, second] = run.story.writers();
    let lie = run.pick([Lie::Corrupt, Lie::Corrupt, Lie::Boast]);
    run.corrupt_with(lie);
    run.change(writer);
    run.miss(None, Site::Append, Run::back);
    run.change(writer);
    run.miss(first, Site::Name, Run::back);
    run.story.read(first, 0);

    run.corrupt_with(Lie::Deny);
    if run.one_in(2) {
        close_without(run, writer);
    }
    run.miss(second, Site::Name, Run::front);
    run.story.read(second, 0);
}

/// The liars take part in a reader's write-back, and hide the entry from the next reader and the closer.
pub fn close_after_a_write_back(run: &mut Run) {
    let [writer, reader, second] = run.story.writers();
    run.corrupt_with(Lie::Corrupt);
    let reached = run.pick([3, 4, 4, 4, 5]);
    run.story.hold(Site::Append, run.line[reached..].concat());
    match run.one_in(2) {
        true => run.story.write(writer, 0),
        false => run.story.patch(writer, 0..1),
    };
    run.story.hold_for(reader, Site::Name, run.line[5].clone());
    run.story.read(reader, 0);

    run.corrupt_with(Lie::Deny);
    if run.one_in(2) {
        run.story.hold_for(second, Site::Name, run.line[3].clone());
        run.story.read(second, 0);
    }
    close_without(run, writer);
}

/// A reader or a closer is held up between its rounds, while what it has heard of is overwritten, and
/// some of the members drop it.
pub fn collect_under_a_round(run: &mut Run) {
    let [first, second, third, reader] = run.story.writers();
    let lie = run.pick([Lie::Deny, Lie::Deny, Lie::Corrupt, Lie::Corrupt, Lie::Boast]);
    run.corrupt_with(lie);
    run.story.hold_for(first, Site::Collect, run.all());
    let unreached = run.pick([5, 5, 6]);
    (run.story).hold_for(first, Site::Append, run.line[unreached..].concat());
    run.story.write(first, 0);
    let reached = run.line[..run.rng.random_range(1..5)].concat();
    (run.story).hold_for(second, Site::Append, run.all_but(&reached));
    run.story.write(second, 0);

    let mut pause = run.story.hold_for(reader, Site::Fetch, run.all());
    run.story.read(reader, 0);
    if run.one_in(2) {
        let fetches = pause;
        pause = run.story.hold_for(reader, Site::Name, run.all());
        run.story.go(fetches);
    }

    let count = run.pick([0, 0, 1, 2, 3, 4, 5, 5]);
    let keepers = run.sixths(count);
    run.story.hold_for(third, Site::Collect, keepers);
    run.change(third);
    run.story.write(third, 0);
    collect(run);
    run.story.go(pause);
    if run.one_in(3) {
        run.miss(None, Site::List, Run::some);
        close(run);
    }
    run.outwait();
}

/// A write is interrupted by a close, and its writer hears of that only after the volume has gone on,
/// perhaps through a time with a holder.
pub fn close_under_a_write(run: &mut Run) {
    let [writer, mut other] = writers(run);
    let unreached = run.line[run.rng.random_range(0..6)..].concat();
    run.delay(Site::Append, unreached, |run| run.change(writer));
    let news = run.story.hold_for(writer, Site::Learn, run.all());
    run.story.read(other, 0);
    if !run.one_in(3) {
        run.change(other);
    }

    if run.one_in(2) {
        close(run);
    } else {
        let holder = run.story.join(Role::Holder);
        run.story.read(holder, 0);
        [other] = run.story.writers();
    }
    run.outwait();
    run.story.go(news);
    run.story.step(Action::Notify);
    run.outwait();
    run.story.read(other, 0);
}

/// A sharer is told nothing of the next log, and then reaches only some of its old one.
pub fn go_on_in_a_closed_log(run: &mut Run) {
    run.keep_logs_from_the_group();
    let role = run.pick([Role::Reader, Role::Sharer]);
    let [old, _] = [(); 2].map(|()| run.story.join(role));
    run.story.ready(old);
    run.story.read(old, 0);
    run.corrupt();
    run.story.hold_for(old, Site::Learn, run.all());

    let stragglers = run.back();
    run.story.cut_off(stragglers.clone());
    run.story.place_logs_on(run.other_half());
    let new = run.story.world.join(Role::Sharer).expect("a manager is up");
    for _ in 0..run.rng.random_range(1..4) {
        run.story.step(Action::Reclose);
        run.story.write(new, 0);
        run.outwait();
    }

    run.maybe_isolate(stragglers);
    match role == Role::Sharer && run.one_in(2) {
        true => run.change(old),
        false => _ = run.story.read(old, 0),
    }
    run.outwait();
}

pub fn share_with_a_liar(run: &mut Run) {
    let [writer, reader] = writers(run);
    run.story.write(writer, 0);
    if run.one_in(3) {
        for server in run.sixths(1) {
            run.story.world.advance_clock(ServerId(server));
        }
    }

    let liar = run.story.join_lying(Role::Sharer);
    let count = run.pick([3, 4, 4, 5, 6, 6]);
    let reached = run.line[..count].concat();
    let junk = run.pick([0, 0, 1]);
    let junk = run.sixths(junk);
    let write = FalseWrite {
        junk: run.story.positions(junk),
        reaches: run.story.positions(reached.clone()),
        tags_reach: run.story.positions(reached),
        forges_tags: run.one_in(2),
        ..FalseWrite::new(
            0..8,
            run.pick([1, AHEAD, AHEAD, AHEAD, LEAP, LEAP, u64::MAX]),
        )
    };
    run.story.write_falsely(liar, write);
    collect(run);

    if run.one_in(2) {
        run.miss(None, Site::List, Run::front);
        close(run);
        run.outwait();
    }
    run.miss(reader, Site::Name, Run::front);
    run.story.read(reader, 0);
    for _ in 0..run.pick([0, 2]) {
        run.change(writer);
        run.story.read(reader, 0);
    }
}

/// A liar's number is so far ahead that a writer follows it only if it must.
pub fn write_after_a_leap(run: &mut Run) {
    let [writer, reader] = writers(run);
    run.miss(None, Site::Append, Run::back);
    let liar = run.story.join_lying(Role::Sharer);
    for server in run.line.concat() {
        run.story.world.advance_clock(ServerId(server));
    }
    let write = FalseWrite {
        reaches: run.story.positions(run.line.concat()),
        ..FalseWrite::new(0..8, LEAP)
    };
    run.story.write_falsely(liar, write);
    run.story.read(reader, 0);

    run.miss(writer, Site::Name, Run::front);
    run.story.write(writer, 0);
    run.story.read(reader, 0);
}

/// A sharer is powered off amid its changes. The liars hide those from the survivor, and then show them.
pub fn survive_a_sharer(run: &mut Run) {
    let [dead, survivor, other] = run.story.writers();
    run.change(dead);
    for _ in 0..run.pick([1, 1, 3]) {
        run.miss(dead, Site::Append, Run::back);
        run.change(dead);
    }
    // Whatever is not held up arrives before the death.
    run.outwait();
    run.story.power_off(dead);
    run.outwait();

    run.corrupt();
    let unheard = run.miss(survivor, Site::Answer, Run::front);
    match run.one_in(2) {
        true => run.change(survivor),
        false => _ = run.story.read(survivor, 0),
    }
    run.outwait();

    run.story.go(unheard);
    for server in run.line[0].clone() {
        run.story.world.reform(ServerId(server));
    }
    run.miss(other, Site::Name, Run::back);
    run.story.read(other, 0);
    close(run);
    run.outwait();
}
