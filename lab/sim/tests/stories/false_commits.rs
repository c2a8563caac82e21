//! A liar says that it has committed a version, and is correct again before another lies (N1376).

use stonework_lab_sim::story::{Flaws, Group, Kind};
use stonework_protocol::wire::{Request, RequestBody, ResponseBody};

use crate::SECOND;
use crate::half_committed::is_a_hosts_read;
use crate::skipped_rewrites::{is_a_comparison, report_of};

fn lose_commits_from(group: &mut Group, first: u32) {
    group.heal();
    group.lose(move |it| it.kind == Kind::Commit && it.server.0 >= first || is_a_comparison(it));
}

/// The liars answer each Read with their `reports`, from the first liar on.
fn report(group: &mut Group, first_liar: u32, reports: Vec<ResponseBody>) {
    let liars = Vec::from_iter((first_liar..).take(reports.len()));
    group.play_each(&liars, move |liar, request| match request.body {
        RequestBody::Read { .. } => {
            vec![(request.id, reports[(liar - first_liar) as usize].clone())]
        }
        _ => Vec::new(),
    });
}

/// A dead writer's Commit has reached servers 0 to 2, and server 3 tells a reader that it has committed too. It is then
/// correct again, and server 2 reports the old value to the next reader.
fn read_twice_beside_liars_in_turn(meanwhile: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let stale = report_of(&mut group, 2);
    lose_commits_from(&mut group, 3);
    let (dead, value) = group.lying_write(group.rank_in(1), Flaws::default());
    (0..3).for_each(|server| _ = group.lying_commit(&dead, server));
    let mut claim = report_of(&mut group, 0);
    if let ResponseBody::Reports { pieces, .. } = &mut claim {
        *pieces = group.piece(&dead, 3);
    }

    group.heal();
    group.lose(|it| is_a_hosts_read(it) && it.server.0 > 3 || is_a_comparison(it));
    let script = move |request: &Request| match request.body {
        RequestBody::Read { .. } => vec![(request.id, claim.clone())],
        _ => Vec::new(),
    };
    assert_eq!(group.play_briefly(3, script, Group::read), value);
    group.heal();
    group.lose(is_a_comparison);
    meanwhile(&mut group);

    report(&mut group, 2, vec![stale]);
    group.delay(SECOND, |it| is_a_hosts_read(it) && it.server.0 < 2);
    assert!(group.read() == value, "a later read has returned less");
}

/// A known issue, N1376. The first reader cannot tell this from a run in which servers 4 and 5 are dead.
#[test]
#[should_panic(expected = "a later read has returned less")]
fn a_value_stays_that_was_read_on_a_former_liars_word() {
    read_twice_beside_liars_in_turn(|_| {});
}

#[test]
fn it_does_after_a_sync_check() {
    read_twice_beside_liars_in_turn(|group| {
        group.heal();
        group.wait_until_in_sync();
    });
}
