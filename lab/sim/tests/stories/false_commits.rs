//! Liars say that they have committed a version, and are correct again before others lie (N1376). Where m is 4f, a write
//! therefore waits for one more commit. It must still end beside f faulty servers.

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Host, Kind, Node, Value};
use stonework_protocol::Positions;
use stonework_protocol::wire::{Request, RequestBody, ResponseBody};

use crate::SECOND;
use crate::half_committed::is_a_hosts_read;
use crate::skipped_rewrites::{is_a_comparison, report_of};

fn m_and_f(group: &Group) -> (u32, u32) {
    let code = group.record().code;
    (code.data() as u32, code.faults() as u32)
}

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

/// A change reaches m-f members, and f more acknowledge it falsely. If it still waits, it reaches f others. Then f of
/// the first report the old value, and the reader hears the rest of those last.
fn read_after_false_acknowledgements(code: &str, begin: fn(&mut Group, Host)) {
    prepare_to_read_after_false_acknowledgements(code, begin).read();
}

fn prepare_to_read_after_false_acknowledgements(code: &str, begin: fn(&mut Group, Host)) -> Group {
    let mut group = Group::new(code);
    let (m, f) = m_and_f(&group);
    group.write();
    group.wait(SECOND);
    let stale = Vec::from_iter((0..f).map(|server| report_of(&mut group, server)));
    let writer = group.attach(Access::Shared);
    lose_commits_from(&mut group, m - f);
    begin(&mut group, writer);
    group.wait(SECOND);

    for liar in m - f..m {
        let ResponseBody::Reports { incarnations, .. } = report_of(&mut group, liar) else {
            panic!("server {liar} has not reported");
        };
        let lie = ResponseBody::Committed { incarnations };
        let script = move |request: &Request| match request.body {
            RequestBody::Commit { .. } => vec![(request.id, lie.clone())],
            _ => Vec::new(),
        };
        lose_commits_from(&mut group, liar + 1);
        group.play_briefly(liar, script, |group| group.wait(5 * SECOND));
    }
    assert_ne!(group.committed(m - 1), group.committed(0));
    lose_commits_from(&mut group, m + f);
    group.end(writer).unwrap();

    report(&mut group, 0, stale);
    group.delay(SECOND, move |it| {
        is_a_hosts_read(it) && (f..m - f).contains(&it.server.0)
    });
    group
}

#[test]
fn a_read_after_false_acknowledgements_is_right_once_commits_get_through() {
    for code in ["4+2", "8+2", "8+4", "16+4"] {
        for begin in [
            |group: &mut Group, writer| _ = group.begin_write(writer),
            Group::begin_trim,
        ] {
            let mut group = prepare_to_read_after_false_acknowledgements(code, begin);
            let reader = group.attach(Access::ReadOnly);
            group.begin_read(reader);
            group.wait(10 * SECOND);
            group.heal();
            group.end_read(reader);
        }
    }
}

/// The last 2f servers are dead. Only the holder knows that its write has had 4f+1 commits.
#[test]
fn m_reports_are_enough_for_what_cannot_rest_on_a_false_commit() {
    for code in ["4+2", "8+2", "8+4", "16+4"] {
        for is_written in [false, true] {
            let mut group = Group::new(code);
            let (m, f) = m_and_f(&group);
            let holder = group.attach(Access::Exclusive);
            let value = is_written.then(|| group.write_as(holder).unwrap());
            group.wait(SECOND);
            (m..m + 2 * f).for_each(|server| group.silence(server));
            assert_eq!(
                group.read_as(holder),
                value.unwrap_or(Value::Zeros),
                "{code}"
            );
        }
    }
}

#[test]
fn they_are_not_for_a_holders_write_that_has_not_succeeded() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    lose_commits_from(&mut group, 4);
    group.begin_write(holder);
    group.wait(SECOND);
    group.begin_read(holder);
    group.wait(5 * SECOND);
    assert_eq!(group.open_calls(holder), 2);
    group.heal();
    group.end(holder).unwrap();
}

/// Four members say that a dead writer's trim is committed, and one of them may be lying.
#[test]
fn nor_to_call_a_trimmed_block_a_hole() {
    for extents in [1, 3] {
        let mut group = Group::with_extents("4+2", extents);
        group.write();
        group.wait(SECOND);
        let (writer, reader) = (group.attach(Access::Shared), group.attach(Access::Shared));
        lose_commits_from(&mut group, 4);
        group.begin_trim(writer);
        group.wait(SECOND);
        group.crash(writer);
        assert!(!group.is_hole_for(reader), "{extents} extents");
    }
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn no_read_misses_a_falsely_acknowledged_write_or_trim_at_any_code() {
    for code in ["4+2", "8+2", "8+4", "16+4"] {
        read_after_false_acknowledgements(code, |group, writer| _ = group.begin_write(writer));
        read_after_false_acknowledgements(code, Group::begin_trim);
    }
}

#[test]
fn a_write_waits_for_more_than_m_commits_only_where_m_is_4f() {
    for (code, commits) in [("4+2", 5), ("8+2", 8), ("8+4", 9), ("16+4", 16)] {
        let mut group = Group::new(code);
        let writer = group.attach(Access::Exclusive);
        lose_commits_from(&mut group, commits - 1);
        group.begin_write(writer);
        group.wait(5 * SECOND);
        assert!(group.is_waiting(writer), "{code}");
        lose_commits_from(&mut group, commits);
        group.end(writer).unwrap();
    }
}

/// A dead writer's Commit has reached servers 0 to 2, and server 3 tells a reader that it has committed too. It is then
/// correct again, and server 2 reports the old value to the next reader.
fn read_twice_beside_liars_in_turn(first_read: fn(&mut Group) -> Value, meanwhile: fn(&mut Group)) {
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
    assert_eq!(group.play_briefly(3, script, first_read), value);
    group.heal();
    group.lose(is_a_comparison);
    meanwhile(&mut group);

    report(&mut group, 2, vec![stale]);
    group.delay(SECOND, |it| is_a_hosts_read(it) && it.server.0 < 2);
    assert!(group.read() == value, "a later read has returned less");
}

/// The first reader cannot tell this from a run in which servers 4 and 5 are dead.
#[test]
fn a_value_stays_that_was_read_on_a_former_liars_word() {
    read_twice_beside_liars_in_turn(Group::read, |_| {});
}

#[test]
fn it_does_whoever_has_read_it() {
    fn read(group: &mut Group, access: Option<Access>) -> Value {
        let host = match access {
            Some(access) => group.attach(access),
            None => group.attach_standby(),
        };
        group.read_as(host)
    }
    read_twice_beside_liars_in_turn(|it| read(it, Some(Access::Shared)), |_| {});
    read_twice_beside_liars_in_turn(|it| read(it, Some(Access::Exclusive)), |_| {});
    read_twice_beside_liars_in_turn(|it| read(it, None), |_| {});
}

#[test]
fn it_does_after_a_sync_check() {
    read_twice_beside_liars_in_turn(Group::read, |group| {
        group.heal();
        group.wait_until_in_sync();
    });
}

/// What happens to one member, before a write or between its rounds.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    MissedPrepare,
    Full,
    Crowded,
    Restart,
    Move,
    Fence,
}

/// What the last f servers do.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    DieBetweenRounds,
    /// Their tags are good for all but the member of the mishap, and they acknowledge nothing.
    ForgeOneTag,
    ForgeAllTags,
}

fn forge_tags(group: &mut Group, liars: &[u32], victims: std::ops::Range<usize>) {
    let first = liars[0];
    let scripts = Vec::from_iter(liars.iter().map(|&it| group.empty_tags(it, 0).0));
    group.play_each(liars, move |liar, request| {
        let mut responses = scripts[(liar - first) as usize](request);
        if let [(_, ResponseBody::Tags { macs, .. })] = &mut responses[..] {
            let forge = |(to, &mac)| match victims.contains(&to) {
                true => Default::default(),
                false => mac,
            };
            *macs = macs.iter().enumerate().map(forge).collect();
        }
        responses
    });
}

pub fn is_between_0_and_1(it: &Envelope) -> bool {
    matches!(it.requester.node, Node::Server(peer) if peer.0 + it.server.0 == 1)
}

fn is_a_commit(it: &Envelope) -> bool {
    it.kind == Kind::Commit
}

fn write_beside(code: &str, access: Access, fault: Fault, mishap: Mishap) {
    let mut group = Group::with_spares(code, 1);
    let (m, f) = m_and_f(&group);
    let faulty = Vec::from_iter(m + f..m + 2 * f);
    group.write();
    let writer = group.attach(access);
    group.wait(5 * SECOND);
    match fault {
        Fault::DieBetweenRounds => {}
        Fault::ForgeOneTag => forge_tags(&mut group, &faulty, 0..1),
        Fault::ForgeAllTags => forge_tags(&mut group, &faulty, 0..usize::MAX),
    }
    match mishap {
        Mishap::MissedPrepare => group.lose(|it| it.kind == Kind::Prepare && it.server.0 == 0),
        Mishap::Full => group.set_full(0, true),
        Mishap::Crowded => {
            group.crowd(0, 0);
            group.use_up_loans(0);
        }
        _ => {}
    }

    group.lose(is_a_commit);
    let value = group.begin_write(writer);
    group.wait(SECOND);
    group.heal();
    if fault == Fault::DieBetweenRounds {
        faulty.iter().for_each(|&server| group.silence(server));
    }
    match mishap {
        Mishap::Restart => group.restart(0),
        Mishap::Move => group.begin_move(0, m + 2 * f),
        Mishap::Fence => {
            group.fence_sparing(&[writer]);
            group.close_by_steward();
            group.renew_credentials(writer);
        }
        _ => {}
    }
    // A member that lacks both room and a good tag adopts the version in its next cycle of anti-entropy.
    let must_adopt =
        fault == Fault::ForgeOneTag && [Mishap::Full, Mishap::Crowded].contains(&mishap);
    group.wait(if must_adopt { 180 } else { 30 } * SECOND);
    let case = format!("{code}, {access:?}, {fault:?}, {mishap:?}");
    assert!(!group.is_waiting(writer), "{case}");
    group.end(writer).unwrap();
    assert_eq!(group.read_as(writer), value, "{case}");
}

#[test]
fn a_write_ends_beside_f_faulty_servers_whatever_happens_to_another() {
    use Mishap::*;
    let faults = [
        Fault::DieBetweenRounds,
        Fault::ForgeOneTag,
        Fault::ForgeAllTags,
    ];
    for code in ["4+2", "8+4"] {
        for access in [Access::Shared, Access::Exclusive] {
            for fault in faults {
                for mishap in [None, MissedPrepare, Full, Crowded, Restart, Move, Fence] {
                    // A fence ends a holder's calls. Without room at server 0, no m+f good tags exist.
                    let is_fenced = mishap == Fence && access == Access::Exclusive;
                    let lacks_tags =
                        fault == Fault::ForgeAllTags && [Full, Crowded].contains(&mishap);
                    if !is_fenced && !lacks_tags {
                        write_beside(code, access, fault, mishap);
                    }
                }
            }
        }
    }
}

/// Members 0 and 1 cannot reach each other, and member 5 dies. So each needs the other's tag.
#[test]
fn a_write_ends_beside_a_dead_member_and_two_that_have_not_heard_each_other() {
    let starts: [fn(&mut Group); 4] = [
        |group| group.restart(0),
        |group| group.swap_disk(0, None),
        |group| (0..2).for_each(|server| group.restart(server)),
        |group| {
            group.restart(0);
            group.wait(10 * SECOND);
            group.begin_move(3, 6);
        },
    ];
    for (case, start) in starts.into_iter().enumerate() {
        let mut group = Group::with_spares("4+2", 1);
        let writer = group.attach(Access::Exclusive);
        group.wait(20 * SECOND);
        group.lose(is_between_0_and_1);
        start(&mut group);
        group.wait(10 * SECOND);
        group.silence(5);
        group.begin_write(writer);
        group.wait(30 * SECOND);
        assert!(!group.is_waiting(writer), "case {case}");
    }
}

/// Member 1 gives a tag, and may lose its disk. Member 0 then gets a disk from before that, and cannot ask member 1.
#[test]
fn an_old_disk_takes_no_withdrawn_tag_of_a_peer_that_it_cannot_reach() {
    for is_withdrawn in [false, true] {
        let mut group = Group::new("4+2");
        group.wait(20 * SECOND);
        let copy = group.snapshot(0);
        let flaws = Flaws {
            skipped: Positions::only(0),
            ..Flaws::default()
        };
        let (dead, _) = group.lying_write(group.rank_in(1), flaws);
        if is_withdrawn {
            group.swap_disk(1, None);
            group.wait_until_in_sync();
        }
        group.lose(is_between_0_and_1);
        group.swap_disk(0, Some(copy));
        group.wait(10 * SECOND);
        let answer = group.lying_commit(&dead, 0);
        let is_committed = matches!(answer, ResponseBody::Committed { .. });
        assert_eq!(is_committed, !is_withdrawn, "{answer:?}");
    }
}
