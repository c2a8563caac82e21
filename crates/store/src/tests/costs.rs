//! How many disk operations the common requests take.

use stonework_map::Rows;

use super::*;
use crate::io::Task;

#[test]
fn small_batches_of_one_turn_share_one_write_of_one_page() {
    let rig = Rig::new();
    rig.settle();
    let before = rig.traffic();
    rig.apply(vec![put(1, noise(1, 1800))]);
    rig.commit(vec![put(2, noise(2, 1800))]);
    let after = rig.traffic();
    assert_eq!(
        (
            after.writes - before.writes,
            after.written_bytes - before.written_bytes
        ),
        (1, 4096)
    );
}

#[test]
fn a_batch_does_not_wait_for_parts() {
    let rig = Rig::new();
    rig.settle();
    let _write = rig.write_parts(
        segment(1),
        DESCRIPTOR,
        COLUMN,
        images(segment(1), Parts::first(4)),
    );
    rig.apply(vec![put(1, noise(1, 100))]);
    rig.turn();
    while rig
        .disk
        .step_if(|task| matches!(task, Task::Transfer(write) if write.is_urgent))
    {
        rig.turn();
    }
    assert_eq!(
        (rig.position(), rig.piece(segment(1)).unwrap().held),
        (1, Parts(0))
    );
}

#[test]
fn a_column_is_one_write_and_one_record_and_a_leaf_is_one_read() {
    let rig = Rig::new();
    rig.settle();
    let before = rig.traffic();
    rig.write(1, 5).unwrap();
    assert_eq!(rig.traffic().writes - before.writes, 2);

    let reads_of_a_leaf = |rig: &Rig| {
        let before = rig.traffic();
        rig.block_on(rig.read_part(segment(1), 2, Some(Rows(1 << 12))))
            .unwrap()
            .unwrap();
        (
            rig.traffic().reads - before.reads,
            rig.traffic().read_bytes - before.read_bytes,
        )
    };
    assert_eq!(reads_of_a_leaf(&rig), (1, 4096));
    let rig = rig.restart();
    assert_eq!(reads_of_a_leaf(&rig), (2, 8192));
    assert_eq!(reads_of_a_leaf(&rig), (1, 4096));
}

#[test]
fn a_lone_column_and_a_guests_are_durable_without_a_sync_and_others_share_one() {
    let syncs_for = |columns: u64, is_guests: bool| {
        let rig = Rig::new();
        rig.settle();
        let write = |id| match (is_guests, images(id, Parts::first(1))) {
            (true, parts) => rig.write_parts(id, DESCRIPTOR, COLUMN, parts),
            (false, parts) => rig.write_parts_in_background(id, DESCRIPTOR, COLUMN, parts),
        };
        let _writes = Vec::from_iter((0..columns).map(segment).map(write));
        let mut syncs = 0;
        loop {
            rig.turn();
            if rig.disk.step_if(|task| matches!(task, Task::Transfer(_))) {
                while rig.disk.step_if(|task| matches!(task, Task::Transfer(_))) {}
            } else if rig.disk.step() {
                syncs += 1;
            } else {
                break;
            }
        }
        assert_eq!(rig.crash(true).check_parts() as u64, columns);
        syncs
    };
    assert_eq!((syncs_for(1, false), syncs_for(3, true)), (0, 0));
    assert!((1..=2).contains(&syncs_for(3, false)));
}

#[test]
fn a_guests_column_and_the_background_each_pass_the_others_queue() {
    for is_guests in [true, false] {
        let rig = Rig::new();
        rig.promise(400, 0);
        rig.settle();
        let write = |is_guests, id| match (is_guests, images(id, Parts::first(2))) {
            (true, parts) => rig.write_parts(id, DESCRIPTOR, COLUMN, parts),
            (false, parts) => rig.write_parts_in_background(id, DESCRIPTOR, COLUMN, parts),
        };
        let _queue = Vec::from_iter((1..=100).map(|number| write(!is_guests, segment(number))));
        rig.turn();

        let _late = write(is_guests, segment(0));
        let is_held = |number| !rig.piece(segment(number)).unwrap().held.is_empty();
        while !is_held(0) {
            rig.disk.step_in_order();
            rig.turn();
        }
        assert!((1..=100).filter(|&number| is_held(number)).count() < 40);
    }
}

#[test]
fn a_quiet_volumes_read_passes_most_of_a_stream() {
    let rig = Rig::new();
    let (loud, quiet) = (segment(1), segment(2));
    for id in [loud, quiet] {
        let write = rig.write_parts(id, DESCRIPTOR, COLUMN, images(id, Parts::first(1)));
        rig.block_on(write).unwrap().unwrap();
    }
    rig.settle();

    // The second time, the volumes have changed roles.
    for (loud, quiet) in [(loud, quiet), (quiet, loud)] {
        let read = |id, rows| rig.read_part(id, 0, Some(Rows::first(rows)));
        let stream = Vec::from_iter((0..100).map(|_| read(loud, 16)));
        rig.turn();

        let (mut late, mut transfers) = (read(quiet, 1), 0);
        while futures::FutureExt::now_or_never(&mut late).is_none() {
            rig.disk.step_in_order();
            rig.turn();
            transfers += 1;
        }
        assert!(transfers <= 10, "it took {transfers} transfers");
        for read in stream {
            rig.block_on(read).unwrap().unwrap();
        }
    }
}

#[test]
fn the_journals_cleaner_does_not_read_the_dead_entries_around_a_live_row() {
    let rig = Rig::new();
    rig.settle();
    let before = rig.traffic();
    for lasting in 1..=100 {
        rig.commit(vec![put(lasting, noise(lasting, 100))]);
        (0..4).for_each(|seed| rig.commit(vec![put(0, noise(seed, 15_000))]));
    }
    rig.settle();

    let after = rig.traffic();
    let read_bytes = after.read_bytes - before.read_bytes;
    let written_bytes = after.written_bytes - before.written_bytes;
    assert!(
        (1..written_bytes / 8).contains(&read_bytes),
        "{read_bytes} of {written_bytes}"
    );
    assert!((1..=100).all(|lasting| rig.row(lasting) == Ok(noise(lasting, 100))));
}
