//! A standby must not read A, take over, and read B, if the holder that wrote B had died before the
//! first read (L26). So its read waits for the writes that are pending when it begins, and for
//! nothing else.

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Value};
use stonework_protocol::wire::RequestBody;
use stonework_protocol::{Positions, Run};

use crate::SECOND;

/// Returns A and B, and what the standby reads before and after its takeover.
fn story(holder_dies: bool) -> ([Value; 2], [Value; 2]) {
    let mut group = Group::with_two_blocks("4+2");
    let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
    let a = group.write_as(holder).unwrap();

    // The holder has sent its Commits, and they take a second to arrive.
    group.delay(SECOND, move |it| {
        it.requester.node == holder.node() && it.kind == Kind::Commit && it.is_request
    });
    let b = group.begin_write(holder);
    group.wait(SECOND / 100);
    if holder_dies {
        group.crash(holder);
    }

    let before = group.read_as(standby);
    group.wait(2 * SECOND);
    if !holder_dies {
        group.end(holder).unwrap();
    }
    group.begin_write_elsewhere(standby);
    group.answer_standby();
    group.end(standby).unwrap();
    ([a, b], [before, group.read_as(standby)])
}

/// A write that only these servers have, of the six.
fn prepare_only_at(group: &mut Group, servers: &[u8]) {
    let skipped = Positions::all(6) - servers.iter().copied().collect();
    let flaws = Flaws {
        skipped,
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(1), flaws);
}

#[test]
fn control_an_acknowledged_write_must_appear() {
    let ([_, b], read) = story(false);
    assert_eq!(read, [b, b]);
}

#[test]
fn a_dead_holders_write_does_not_appear_over_what_the_standby_has_read() {
    let (_, [before, after]) = story(true);
    assert_eq!(before, after, "the dead holder's write has appeared");
}

#[test]
fn if_the_commits_never_come_a_close_ends_the_read() {
    for by_steward in [false, true] {
        let mut group = Group::with_two_blocks("4+2");
        let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
        let a = group.write_as(holder).unwrap();

        group.lose(move |it| it.requester.node == holder.node() && it.kind == Kind::Commit);
        group.begin_write(holder);
        group.wait(SECOND / 100);
        group.crash(holder);
        assert_eq!(group.read(), a, "a plain reader waits for nothing");

        group.begin_read(standby);
        group.wait(10 * SECOND);
        assert!(group.is_waiting(standby));
        if by_steward {
            group.close_by_steward();
            group.renew_credentials(standby);
        } else {
            group.begin_write_elsewhere(standby);
            group.answer_standby();
        }
        group.end(standby).unwrap();
        assert_eq!(group.read_as(standby), a);
    }
}

/// Only m correct members have B, and the liars say that they have nothing pending.
#[test]
fn liars_cannot_hide_the_write_from_a_standby() {
    for (code, width, faults) in [("4+2", 6, 1), ("8+4", 12, 2)] {
        let mut group = Group::new(code);
        group.write();
        let (reader, first) = (group.ephemeral(Access::ReadOnly), group.block());
        let read = RequestBody::Read {
            run: Run { first, count: 1 },
            with_pieces: true,
        };
        let old = group.ask(&reader, 0, read);
        let flaws = Flaws {
            skipped: (width - faults as u8..width).collect(),
            ..Flaws::default()
        };
        let (version, b) = group.lying_write(group.rank_in(1), flaws);
        for liar in 0..faults {
            let old = old.clone();
            group.play(liar, move |request| vec![(request.id, old.clone())]);
        }

        let standby = group.attach_standby();
        group.begin_read(standby);
        group.wait(SECOND);
        assert!(group.is_waiting(standby));
        group.send_lying_commits(&version, &[faults, faults + 1, faults + 2]);
        assert_eq!(group.end_read(standby), b);
    }
}

#[test]
fn a_standby_does_not_wait_for_a_write_that_m_members_lack() {
    let mut group = Group::new("4+2");
    let a = group.write();
    prepare_only_at(&mut group, &[0, 1]);
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), a);
}

#[test]
fn a_standby_does_not_wait_for_a_later_write() {
    let mut group = Group::new("4+2");
    let standby = group.attach_standby();
    let (first, b) = group.lying_write(group.rank_in(1), Flaws::default());
    group.begin_read(standby);
    group.wait(SECOND);
    group.lying_write(group.rank_in(2), Flaws::default());
    group.send_lying_commits(&first, &[0, 1, 2, 3, 4, 5]);
    assert_eq!(group.end_read(standby), b);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn a_standby_does_not_wait_for_what_a_close_has_left() {
    let mut group = Group::new("4+2");
    let a = group.write();
    prepare_only_at(&mut group, &[0]);
    group.attach(Access::Exclusive);
    group.wait(SECOND);
    assert_eq!(group.pieces(0), 2);

    group.silence(4);
    group.silence(5);
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), a);
}

#[test]
fn a_standby_does_not_wait_for_a_write_that_is_lost() {
    let mut group = Group::new("4+2");
    let a = group.write();
    prepare_only_at(&mut group, &[0, 1]);
    group.silence(5);
    let standby = group.attach_standby();
    group.begin_read(standby);
    group.wait(SECOND);
    assert!(group.is_waiting(standby));

    group.swap_disk(0, None);
    assert_eq!(group.end_read(standby), a);
}

/// The price of L26. The standby cannot tell lost Commits from late ones.
#[test]
#[should_panic(expected = "the standby's read waits for the manager")]
fn a_standby_reads_the_block_of_a_dead_holders_write_without_the_manager() {
    let mut group = Group::new("4+2");
    let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
    group.lose(|it| it.kind == Kind::Commit);
    group.begin_write(holder);
    group.wait(SECOND / 100);
    group.crash(holder);

    group.begin_read(standby);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(standby),
        "the standby's read waits for the manager"
    );
}

/// Member 5 is dead, and the holder's Prepare has reached only member 0. Member 1 says that it has
/// the write too if it `lies`, but never reports it as abandoned. No steward comes for what only one
/// member reports.
fn read_beside_a_dead_member(lies: bool) {
    let mut group = Group::new("4+2");
    let a = group.write();
    prepare_only_at(&mut group, &[0]);
    if lies {
        let (reader, first) = (group.ephemeral(Access::ReadOnly), group.block());
        let read = RequestBody::Read {
            run: Run { first, count: 1 },
            with_pieces: false,
        };
        let with_pending = group.ask(&reader, 0, read);
        group.play(1, move |request| vec![(request.id, with_pending.clone())]);
    }
    group.silence(5);
    assert_eq!(group.read(), a, "a plain reader waits for nothing");

    let standby = group.attach_standby();
    group.begin_read(standby);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(standby),
        "the standby's read waits for its takeover"
    );
}

#[test]
fn control_beside_a_dead_member_alone() {
    read_beside_a_dead_member(false);
}

/// The price of L26.
#[test]
#[should_panic(expected = "the standby's read waits for its takeover")]
fn a_standby_reads_beside_a_dead_member_and_a_lying_one() {
    read_beside_a_dead_member(true);
}

/// N721: members 0 to 4 hold the block's first write. Servers with no room for a placeholder replace 0
/// and 1, member 4 lies, and the other two holders are slow. A hole is a read of zeros.
#[test]
fn a_standby_is_not_told_of_a_hole_where_members_have_inherited_the_writes_rank() {
    let mut group = Group::with_extents("4+2", 2);
    prepare_only_at(&mut group, &[0, 1, 2, 3, 4]);
    for (position, joiner) in [(0, 6), (1, 7)] {
        group.overfill(joiner);
        group.shard(position, joiner);
        assert_eq!(group.placeholders(joiner), 0);
    }

    let scan = RequestBody::Scan {
        volume: group.block().extent.volume,
        from: 1,
        until: 2,
    };
    let reader = group.ephemeral(Access::ReadOnly);
    let nothing = group.ask(&reader, 4, scan);
    group.play(4, move |request| match request.body {
        RequestBody::Scan { .. } => vec![(request.id, nothing.clone())],
        _ => Vec::new(),
    });
    group.delay(SECOND / 10, |it| (2..=3).contains(&it.server.0));

    let standby = group.attach_standby();
    assert!(!group.is_hole_for(standby), "the write may yet appear");
}

#[test]
fn at_8_2_a_standby_passes_over_a_closed_generations_leftover() {
    let mut group = Group::new("8+2");
    let a = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter(1..10),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(1), flaws);
    group.attach(Access::Exclusive);
    group.wait(SECOND);
    assert_eq!(group.pieces(0), 2);

    (8..10).for_each(|server| group.silence(server));
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), a);
}
