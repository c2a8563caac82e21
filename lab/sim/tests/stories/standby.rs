//! A standby is a reader, and then a closer. From its takeover on, no block changes under it.

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Host, Kind};

use crate::SECOND;

/// The standby writes elsewhere, and the manager gives it the volume.
fn take_over(group: &mut Group, standby: Host) {
    group.begin_write_elsewhere(standby);
    group.answer_standby();
    group.end(standby).unwrap();
}

#[test]
fn a_dead_write_does_not_surface_over_what_a_standby_read_before_it_took_over() {
    let mut group = Group::with_two_blocks("4+2");
    let old = group.write();
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), old);
    let (dead, _) = group.lying_write(group.rank_in(1), Flaws::default());
    group.begin_read(standby);
    take_over(&mut group, standby);
    let reader = group.ephemeral(Access::ReadOnly);
    (0..6).for_each(|server| _ = group.commit_as(&reader, &dead, server));
    assert_eq!([group.read_as(standby), group.read()], [old, old]);
}

#[test]
fn a_half_committed_write_is_decided_by_the_takeover() {
    for committers in [[0, 1], [2, 3], [4, 5]] {
        let mut group = Group::with_two_blocks("4+2");
        let old = group.write();
        let dead = group.start_write().commit_only_at(committers).crash();
        let standby = group.attach_standby();
        // The others answer first, and are enough for any other reader.
        let is_late = move |message: &Envelope| {
            message.kind == Kind::Read && committers.contains(&message.server.0)
        };
        group.delay(SECOND / 200, is_late);
        assert!([old, dead].contains(&group.read_as(standby)));
        take_over(&mut group, standby);
        let value = group.read_as(standby);
        group.wait_until_in_sync();
        assert!((0..6).all(|server| group.committed(server) == group.committed(0)));
        assert_eq!([group.read_as(standby), group.read()], [value, value]);
    }
}

#[test]
fn a_standby_that_reads_an_unfinished_write_does_not_disturb_its_writer() {
    let mut group = Group::with_two_blocks("4+2");
    let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
    group.lose(|message| message.kind == Kind::Commit);
    let new = group.begin_write(holder);
    group.wait(SECOND / 10);
    group.begin_read(standby);
    group.wait(SECOND / 10);
    group.answer_standby();
    group.heal();
    group.end(holder).unwrap();
    assert_eq!(group.end_read(standby), new);
    assert_eq!(group.read_as(standby), new);
    take_over(&mut group, standby);
    assert!(group.write_as(holder).is_err());
    assert_eq!(group.read_as(standby), new);
}

#[test]
fn a_first_write_waits_until_the_holder_is_fenced() {
    let mut group = Group::with_two_blocks("4+2");
    let standby = group.attach_standby();
    group.begin_write(standby);
    group.wait(SECOND);
    assert!(group.is_waiting(standby));
    group.lose(|message| message.kind == Kind::ListPending && message.server.0 < 2);
    group.answer_standby();
    group.wait(SECOND);
    assert_eq!(group.pieces(5), 0);
    group.heal();
    group.end(standby).unwrap();
}

#[test]
fn a_read_that_outlasts_the_takeover_does_not_rest_on_what_it_heard_before() {
    let mut group = Group::with_two_blocks("4+2");
    let old = group.write();
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), old);
    // Every member finds the block settled, and its answer is still on its way when the holder dies
    // in a write.
    group.delay(SECOND / 10, |message| {
        message.kind == Kind::Read && !message.is_request
    });
    group.begin_read(standby);
    group.wait(SECOND / 50);
    let (dead, _) = group.lying_write(group.rank_in(1), Flaws::default());
    group.begin_write_elsewhere(standby);
    group.answer_standby();
    group.wait(SECOND / 50);
    assert!(group.is_waiting(standby));
    group.end(standby).unwrap();
    let reader = group.ephemeral(Access::ReadOnly);
    (0..6).for_each(|server| _ = group.commit_as(&reader, &dead, server));
    assert_eq!(group.read_as(standby), old);
}
