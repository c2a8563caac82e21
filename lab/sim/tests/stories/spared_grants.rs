//! Readers and sharers go on under spared grants, while a close is stuck (H17) or the manager is dead
//! (H25). Nothing that they see or write is undone by the close.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind, Value};
use stonework_protocol::wire::{Refusal, RequestBody, ResponseBody};
use stonework_protocol::{Positions, Run};

use crate::SECOND;

/// Waits for the steward, and then gives the host its new grant.
fn end_close(group: &mut Group, steward: Host, host: Host) {
    group.heal();
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(steward));
    group.renew_credentials(host);
}

/// A sharer writes, and the fence comes between the two rounds.
fn interrupt_write(group: &mut Group, sharer: Host, spared: &[Host]) -> Value {
    group.lose(move |it| it.requester.node == sharer.node() && it.kind == Kind::Commit);
    let value = group.begin_write(sharer);
    group.wait(SECOND / 100);
    group.fence_sparing(spared);
    value
}

fn read_while_the_close_is_stuck(codes: &[(&str, std::ops::Range<u32>)]) {
    for (code, silent) in codes.iter().cloned() {
        let mut group = Group::new(code);
        let value = group.write();
        let reader = group.attach(Access::ReadOnly);
        silent.for_each(|server| group.silence(server));
        group.fence_sparing(&[reader]);
        let steward = group.start_steward();
        group.begin_read(reader);
        group.wait(30 * SECOND);
        assert!(!group.is_waiting(reader), "the read waits for the close");
        assert_eq!(group.end_read(reader), value);
        assert!(!group.has_closed_generation(steward));
    }
}

#[test]
fn m_members_serve_a_spared_reader_while_the_close_is_stuck() {
    read_while_the_close_is_stuck(&[("8+2", 8..10), ("16+4", 16..20), ("8+4", 9..12)]);
}

/// The price of N643: where m is 4f, an early read takes m+1 members.
#[test]
#[should_panic(expected = "the read waits for the close")]
fn m_members_serve_a_spared_reader_where_m_is_4f() {
    read_while_the_close_is_stuck(&[("4+2", 4..6)]);
}

#[test]
#[should_panic(expected = "the read waits for the close")]
fn m_members_serve_a_spared_reader_at_8_4() {
    read_while_the_close_is_stuck(&[("8+4", 8..12)]);
}

#[test]
fn spared_sharers_read_and_write_through_generations_that_nobody_closes() {
    let mut group = Group::new("4+2");
    let sharers = [group.attach(Access::Shared), group.attach(Access::Shared)];
    group.skew(sharers[0], 100);
    for _ in 0..3 {
        group.fence_sparing(&sharers);
        for [writer, reader] in [sharers, [sharers[1], sharers[0]]] {
            let value = group.write_as(writer).unwrap();
            assert_eq!(group.read_as(reader), value);
        }
    }
}

/// Server 5 hears of the fence only from the sharer, whose first Authorizes are lost.
#[test]
fn a_member_that_lacks_the_sparing_record_does_not_accuse_the_sharer() {
    let mut group = Group::new("4+2");
    let sharer = group.attach(Access::Shared);
    group.write_as(sharer).unwrap();
    group.lose(|it| it.server.0 == 5 && it.kind == Kind::Authorize);
    group.fence_sparing_at(&[sharer], 0..5);
    group.write_as(sharer).unwrap();
    group.wait(SECOND);
}

#[test]
fn a_sharer_that_the_next_record_does_not_spare_neither_reads_nor_writes() {
    let mut group = Group::new("4+2");
    let sharers = [group.attach(Access::Shared), group.attach(Access::Shared)];
    group.fence_sparing(&sharers);
    for sharer in sharers {
        group.write_as(sharer).unwrap();
    }

    group.fence_sparing(&[]);
    group.begin_read(sharers[0]);
    group.begin_write(sharers[1]);
    group.wait(60 * SECOND);
    assert!(sharers.iter().all(|&sharer| group.is_waiting(sharer)));
}

#[test]
fn a_spared_reader_waits_for_the_close_of_a_block_with_an_unfinished_write() {
    let mut group = Group::new("4+2");
    let old = group.write();
    let reader = group.attach(Access::ReadOnly);
    group.lying_write(group.rank_in(1), Flaws::default());
    group.fence_sparing(&[reader]);
    group.begin_read(reader);
    group.wait(60 * SECOND);
    assert!(group.is_waiting(reader));

    // The rewrite is enough, even if no new grant comes.
    group.start_steward();
    assert_eq!(group.end_read(reader), old);
}

/// The steward has read A, and its rewrite is on its way when a liar finishes B.
#[test]
fn a_spared_reader_sees_no_write_that_the_steward_undoes() {
    let mut group = Group::new("4+2");
    let old = group.write();
    let reader = group.attach(Access::ReadOnly);
    let (dead, _) = group.lying_write(group.rank_in(1), Flaws::default());
    group.fence_sparing(&[reader]);

    // The steward's first read only shows that the block can be read.
    let steward = group.start_steward();
    let reads = Rc::new(Cell::new((None, 0)));
    group.lose(move |it| {
        let is_stewards = it.requester.node == steward.node() && it.is_request;
        let (last_task, count) = reads.get();
        if is_stewards && it.kind == Kind::Read && last_task != Some(it.task) {
            reads.set((Some(it.task), count + 1));
        }
        is_stewards && it.kind == Kind::Prepare && count >= 2
    });
    group.wait(SECOND);
    let finisher = group.ephemeral(Access::ReadOnly);
    (0..6).for_each(|server| _ = group.commit_as(&finisher, &dead, server));

    group.begin_read(reader);
    group.wait(10 * SECOND);
    end_close(&mut group, steward, reader);
    assert_eq!([group.end_read(reader), group.read_as(reader)], [old, old]);
}

#[test]
fn a_stewards_rewrite_does_not_undo_a_spared_sharers_write() {
    let mut group = Group::new("4+2");
    group.write();
    let sharer = group.attach(Access::Shared);
    group.lying_write(group.rank_in(1), Flaws::default());
    group.fence_sparing(&[sharer]);
    let steward = group.start_steward();
    group.lose(move |it| it.requester.node == steward.node() && it.kind == Kind::Commit);
    group.wait(SECOND);

    let value = group.write_as(sharer).unwrap();
    assert_eq!(group.read_as(sharer), value);
    end_close(&mut group, steward, sharer);
    assert_eq!(group.read_as(sharer), value);
}

#[test]
fn a_spared_sharer_finishes_the_write_that_the_fence_has_interrupted() {
    let mut group = Group::new("4+2");
    let sharer = group.attach(Access::Shared);
    let value = interrupt_write(&mut group, sharer, &[sharer]);
    group.heal();
    group.end(sharer).unwrap();
    assert_eq!(group.read_as(sharer), value);
}

/// The steward has read A before the sharer's Commits arrive.
#[test]
fn an_interrupted_write_is_not_acknowledged_while_the_steward_may_undo_it() {
    let mut group = Group::new("4+2");
    group.write();
    let sharer = group.attach(Access::Shared);
    let value = interrupt_write(&mut group, sharer, &[sharer]);
    let steward = group.start_steward();
    group.lose(move |it| it.requester.node == steward.node() && it.kind == Kind::Commit);
    group.wait(SECOND / 10);

    group.heal();
    group.lose(move |it| it.requester.node == steward.node() && it.kind == Kind::Commit);
    group.wait(10 * SECOND);
    assert!(group.is_waiting(sharer));
    end_close(&mut group, steward, sharer);
    group.end(sharer).unwrap();
    assert_eq!(group.read_as(sharer), value);
}

/// A sharer's Prepare has reached servers 0 to 2 when it is detached. Servers 0 to 3 confirm that,
/// but 0 lies, and hides the write. The reader reads, and then the Prepare reaches 4 and 5.
fn detach_at_four(group: &mut Group, reader: Host, detached: Host) {
    let (asker, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let old = group.ask(&asker, 0, read);
    group.lose(move |it| it.requester.node == detached.node() && it.server.0 > 2);
    group.begin_write(detached);
    group.wait(SECOND / 100);
    group.play(0, move |request| match request.body {
        RequestBody::Authorize(_) => vec![(request.id, ResponseBody::Authorized)],
        RequestBody::SparedRead { .. } => vec![(request.id, old.clone())],
        _ => Vec::new(),
    });
    group.fence_sparing_at(&[reader], 1..4);
    group.begin_read(reader);
    group.wait(5 * SECOND);

    group.heal();
    group.wait(5 * SECOND);
    group.crash(detached);
    group.promise(0);
    let steward = group.start_steward();
    end_close(group, steward, reader);
    let before = group.end_read(reader);
    assert_eq!(
        group.read_as(reader),
        before,
        "the detached sharer's write has appeared"
    );
}

/// The reader knows only the record before, which spares the sharer too.
#[test]
fn a_detached_sharers_write_does_not_appear_over_what_a_spared_reader_has_read() {
    let mut group = Group::new("4+2");
    let [reader, detached] = [Access::ReadOnly, Access::Shared].map(|it| group.attach(it));
    group.fence_sparing(&[reader, detached]);
    let value = group.write_as(detached).unwrap();
    assert_eq!(group.read_as(reader), value);
    detach_at_four(&mut group, reader, detached);
}

#[test]
fn nor_if_members_leave_the_sparing_record_to_the_manager() {
    let mut group = Group::new("4+2");
    let [reader, detached] = [Access::ReadOnly, Access::Shared].map(|it| group.attach(it));
    let value = group.write_as(detached).unwrap();
    assert_eq!(group.read_as(reader), value);
    group.promise(1000);
    detach_at_four(&mut group, reader, detached);
}

/// The reader knows only the record before, for as long as the refusals are lost.
#[test]
fn no_member_in_a_later_generation_serves_a_spared_read() {
    let mut group = Group::new("4+2");
    let (value, reader) = (group.write(), group.attach(Access::ReadOnly));
    group.fence_sparing(&[reader]);
    assert_eq!(group.read_as(reader), value);

    group.fence_sparing(&[reader]);
    group.lose(|it| it.kind == Kind::Refusal);
    group.begin_read(reader);
    group.wait(5 * SECOND);
    assert!(group.is_waiting(reader));
    group.heal();
    assert_eq!(group.end_read(reader), value);
}

#[test]
fn no_member_in_an_earlier_generation_serves_a_spared_read() {
    let mut group = Group::new("4+2");
    let (value, reader) = (group.write(), group.attach(Access::ReadOnly));
    assert_eq!(group.read_as(reader), value);

    group.promise(1000);
    group.fence_sparing_at(&[reader], 0..3);
    group.begin_read(reader);
    group.wait(5 * SECOND);
    assert!(group.is_waiting(reader));
    group.promise(0);
    assert_eq!(group.end_read(reader), value);
}

#[test]
fn liars_that_plead_a_quota_do_not_make_a_spared_write_wait_for_the_manager() {
    for (code, faults) in [("4+2", 1), ("8+4", 2)] {
        let mut group = Group::new(code);
        let sharer = group.attach(Access::Shared);
        for liar in 0..faults {
            group.play(liar, |request| {
                vec![(request.id, ResponseBody::Refused(Refusal::OverQuota))]
            });
        }
        group.fence_sparing_at(&[sharer], faults..6 * faults);
        group.write_as(sharer).unwrap();
    }
}

/// What is left of H25: the detached sharer was writing this very block.
#[test]
#[should_panic(expected = "the read waits for the manager")]
fn a_block_with_a_detached_sharers_unfinished_write_is_read_without_the_manager() {
    let mut group = Group::new("4+2");
    group.write();
    let [sharer, detached] = [group.attach(Access::Shared), group.attach(Access::Shared)];
    interrupt_write(&mut group, detached, &[sharer]);
    group.crash(detached);
    group.begin_read(sharer);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(sharer), "the read waits for the manager");
}

/// What is left of H25: a trim begins with a probe, which a spared grant does not allow.
#[test]
#[should_panic(expected = "the trim waits for the manager")]
fn a_spared_sharer_trims_without_the_manager() {
    let mut group = Group::new("4+2");
    let sharer = group.attach(Access::Shared);
    group.fence_sparing(&[sharer]);
    group.write_as(sharer).unwrap();
    group.begin_trim(sharer);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(sharer), "the trim waits for the manager");
}

/// What is left of H25: the steward has claimed the block, and died with the manager.
#[test]
#[should_panic(expected = "the write waits for the manager")]
fn an_interrupted_write_ends_beside_a_dead_stewards_claim() {
    let mut group = Group::new("4+2");
    let sharer = group.attach(Access::Shared);
    interrupt_write(&mut group, sharer, &[sharer]);
    let steward = group.start_steward();
    group.lose(move |it| it.requester.node == steward.node() && it.kind == Kind::Commit);
    group.wait(SECOND / 10);
    group.crash(steward);
    group.heal();
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(sharer), "the write waits for the manager");
}

/// What is left of H25: the block changes between each read and its check.
#[test]
#[should_panic(expected = "the read waits for a pause in the writes")]
fn a_spared_reader_reads_a_block_that_is_written_all_the_time() {
    let mut group = Group::new("4+2");
    let [reader, sharer] = [Access::ReadOnly, Access::Shared].map(|it| group.attach(it));
    group.fence_sparing(&[reader, sharer]);
    group.write_as(sharer).unwrap();
    group.delay(SECOND / 20, move |it| it.requester.node == reader.node());
    group.begin_read(reader);
    for _ in 0..300 {
        group.write_as(sharer).unwrap();
        group.wait(SECOND / 10);
    }
    assert!(
        !group.is_waiting(reader),
        "the read waits for a pause in the writes"
    );
}

/// What is left of H17.
#[test]
#[should_panic(expected = "the read waits for the close")]
fn a_block_with_an_unfinished_write_is_read_while_the_close_is_stuck() {
    let mut group = Group::new("4+2");
    group.write();
    let reader = group.attach(Access::ReadOnly);
    group.lying_write(group.rank_in(1), Flaws::default());
    (4..6).for_each(|server| group.silence(server));
    group.fence_sparing(&[reader]);
    group.start_steward();
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(reader), "the read waits for the close");
}

/// What is left of H17: the steward has claimed a block that only a liar has listed while member 5
/// was away. That member takes no Prepare, so the claim needs a tag that the liar does not give.
#[test]
#[should_panic(expected = "the read waits for the steward's claim")]
fn a_block_that_only_a_liar_has_listed_is_read_while_the_close_is_stuck() {
    let mut group = Group::new("4+2");
    group.write();
    let reader = group.attach(Access::ReadOnly);
    // Member 4 plays the liar: it alone has a pending version, and it takes no Prepare afterwards.
    let flaws = Flaws {
        skipped: Positions::all(6) - Positions::only(4),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(1), flaws);
    group.lose(|it| it.server.0 == 4 && it.kind == Kind::Prepare);
    group.fence_sparing(&[reader]);
    group.read_as(reader);

    group.silence(5);
    group.start_steward();
    group.wait(10 * SECOND);
    group.heal();
    group.lose(|it| it.server.0 >= 4 && it.kind == Kind::Prepare);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(reader),
        "the read waits for the steward's claim"
    );
}

/// Nobody closes the generation, and a member is dead. So many others have been replaced.
fn read_beside_sources(sources: u8) {
    let mut group = Group::new("4+2");
    group.write();
    for position in 0..sources {
        group.shard(position, 6 + u32::from(position));
    }
    let reader = group.attach(Access::ReadOnly);
    group.silence(5);
    group.fence_sparing(&[reader]);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(reader), "the read waits for the close");
}

#[test]
fn control_without_sources() {
    read_beside_sources(0);
}

/// What is left of H17: an early read takes every source for a holder of a dead write.
#[test]
#[should_panic(expected = "the read waits for the close")]
fn a_spared_reader_reads_beside_a_dead_member_and_two_sources() {
    read_beside_sources(2);
}

/// What is left of H17: a spared grant allows no search for holes.
#[test]
#[should_panic(expected = "the block status waits for the close")]
fn a_spared_reader_gets_a_block_status_while_the_close_is_stuck() {
    let mut group = Group::new("4+2");
    group.write();
    let reader = group.attach(Access::ReadOnly);
    group.fence_sparing(&[reader]);
    group.read_as(reader);
    group.begin_status(reader);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(reader),
        "the block status waits for the close"
    );
}

/// N600: the fence was lost with its manager. The next one has heard only the volume's other groups,
/// which the fence had not reached, and signs a record that moves none.
#[test]
fn a_spared_write_hides_no_later_one_though_the_manager_has_lost_the_fence() {
    for code in ["4+2", "8+4"] {
        let mut group = Group::new(code);
        let sharers = [group.attach(Access::Shared), group.attach(Access::Shared)];
        group.fence_sparing(&sharers);
        group.write_as(sharers[0]).unwrap();

        for server in 0..group.record().code.width() as u32 {
            group.tell_of_volume(server, 1, |it| {
                it.generation.0 -= 1;
                it.read_generation.0 -= 1;
                it.spared.clear();
            });
        }
        let value = group.write_as(sharers[1]).unwrap();
        assert_eq!(group.read_as(sharers[1]), value);
    }
}
