//! Managers make records that few servers store, and are restored from a copy that lacks them.

use rand::Rng;

use super::Run;
use crate::{Action, Site};

pub fn restore_between_records(run: &mut Run) {
    use Action::*;
    if run.one_in(3) {
        run.keep_logs_from_the_group();
    }
    let holder = run.story.takeover();
    run.change(holder);
    if run.one_in(6) {
        run.story.step(Release);
    }
    run.story.step(Backup);
    let has_liars = run.one_in(2);
    if has_liars {
        run.corrupt();
    }

    for _ in 0..run.rng.random_range(1..4) {
        let action = run.pick([Grow, Grow, Detach, Takeover, Commit]);
        let (site, reached) = (Site::Propose, run.pick([0, 1, 1, 1, 2, 2, 3, 3, 4, 6]));
        let unreached = run.line[reached..].concat();
        let late = match action != Commit && !run.one_in(4) {
            true => run.story.delay_record(action, unreached),
            false => run.delay(site, unreached, |run| run.story.step(action)),
        };
        run.maybe(Kill);
        for _ in 0..run.rng.random_range(1..3) {
            let unheard = if has_liars {
                run.front()
            } else {
                run.sixths(1)
            };
            restore_without(run, unheard);
        }
        if run.one_in(4) {
            run.maybe(Detach);
            run.story.go(late);
        }
    }
    run.corrupt();
    run.story.step(Takeover);
    run.outwait();
    run.story.step(Read);
}

/// One restored manager may find a commit that few members have stored, and the next may miss those.
pub fn restore_twice_after_a_commit(run: &mut Run) {
    let holder = run.story.takeover();
    run.story.write(holder, 0);
    run.story.step(Action::Backup);
    let reached = run.pick([1, 1, 1, 2]);
    let unreached = run.line[reached..].concat();
    run.delay(Site::Propose, unreached, |run| run.story.commit(holder));
    run.story.step(Action::Kill);

    for unheard in [run.sixths(1), run.line[0].clone()] {
        restore_without(run, unheard);
    }
    run.story.step(Action::Takeover);
}

/// The restored manager may get the answers of its first round, and then reach nobody.
fn restore_without(run: &mut Run, unheard: Vec<u32>) {
    let answers = run.delay(Site::Answer, run.all(), |run| {
        run.delay(Site::Promise, unheard, |run| {
            run.story.step(Action::Restore)
        });
    });
    if run.one_in(2) {
        run.story.cut_off(run.all());
    }
    run.story.go(answers);
    run.story.cut_off([]);
}
