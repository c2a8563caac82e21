//! Disks that hang, or cannot read their slots, and then recover.

use futures::FutureExt;
use stonework_map::SLOT_BYTES;

use super::*;
use crate::io::PAGE_BYTES;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_disk_that_ends_no_write_has_an_outage_until_it_does() {
    let rig = Rig::new();
    rig.pass(100);
    rig.apply(vec![put(1, noise(1, 100))]);
    rig.turn();
    rig.tick(3600 * SECOND);
    assert_eq!(rig.outage(), None, "the process was only paused");

    (0..20).for_each(|_| rig.tick(SECOND));
    assert!(rig.outage().is_some());
    rig.pass(2);
    assert_eq!((rig.outage(), rig.row(1)), (None, Ok(noise(1, 100))));
}

#[test]
fn a_long_backlog_on_a_slow_disk_is_no_outage() {
    let rig = Rig::new();
    (0..100).for_each(|number| rig.write(number, 1).unwrap());
    rig.settle();
    let reads = (0..1000).map(|number| rig.read_part(segment(number % 100), 0, None));
    let mut last = Vec::from_iter(reads).pop().unwrap();

    // The disk ends what it has been given once a second.
    let mut seconds = 0;
    while (&mut last).now_or_never().is_none() {
        rig.turn();
        rig.tick(SECOND);
        assert_eq!(rig.outage(), None);
        while rig.disk.step() {}
        seconds += 1;
    }
    assert!(seconds > 40, "the backlog lasted only {seconds} s");
}

#[test]
fn nor_is_a_long_queue_of_guests_reads() {
    let rig = Rig::new();
    (0..60).for_each(|number| rig.write(number, 1).unwrap());
    rig.settle();
    let rows = Some(stonework_map::Rows::first(1));
    let reads = Vec::from_iter((0..60).map(|number| rig.read_part(segment(number), 0, rows)));

    for _ in 0..reads.len() - 1 {
        rig.turn();
        rig.tick(SECOND);
        assert_eq!(rig.outage(), None);
        rig.disk.step_in_order();
    }
}

#[test]
fn unreadable_slots_are_an_outage_that_loses_nothing_and_that_no_scrub_passes_over() {
    let rig = Rig::new();
    (0..4).for_each(|number| rig.write(number, 4).unwrap());
    let slot_pages = SLOT_BYTES / PAGE_BYTES as u64;
    rig.disk.state().file(SLOTS).unreadable =
        (0..u64::from(TINY.file_slots) * slot_pages).collect();
    rig.start_scrub();
    rig.pass(3);
    assert!(rig.outage().is_some() && rig.scrub_progress().running);
    assert_eq!(rig.damage(), []);

    rig.disk.state().file(SLOTS).unreadable = [1].into();
    rig.pass(3);
    assert!(rig.outage().is_none() && !rig.scrub_progress().running);
    assert_eq!((rig.damage().len(), rig.check_parts()), (1, 15));
}

#[test]
fn a_store_that_has_failed_has_an_outage_until_it_can_write_a_slot() {
    let rig = Rig::new();
    rig.write(1, 4).unwrap();
    rig.disk.state().fails_writes_of_slots = true;
    let rig = rig.crash(false);
    rig.put_on_probation();
    assert!(rig.outage().is_some());
    rig.pass(30);
    assert!(rig.outage().is_some());
    assert_eq!(rig.check_parts(), 4);

    rig.disk.state().fails_writes_of_slots = false;
    rig.pass(2);
    assert_eq!((rig.outage(), rig.check_parts()), (None, 4));
    assert_eq!(rig.usage().used_slots, 4);
}

const FLAKINESSES: [f64; 5] = [0.05, 0.3, 0.5, 0.8, 0.95];

/// The last of its 40 parts are only announced.
fn rig_with_rows_and_parts() -> Rig {
    let rig = Rig::new();
    (0..20).for_each(|number| rig.commit(vec![put(number, noise(number, 5000))]));
    (0..10).for_each(|number| rig.write(number, 4).unwrap());
    rig
}

fn assert_nothing_is_lost(disk: &FakeDisk) {
    disk.crash(false);
    disk.state().flakiness = 0.0;
    let rig = Rig::open(disk.clone(), Options::default()).unwrap();
    assert!(!rig.has_lost_rows() && rig.rows().values().all(Result::is_ok));
    assert_eq!((rig.rows().len(), rig.check_parts()), (20, 40));
}

#[test]
fn reads_that_fail_at_random_cost_no_part() {
    for flakiness in FLAKINESSES {
        let rig = rig_with_rows_and_parts();
        rig.disk.state().flakiness = flakiness;
        (0..400).for_each(|count| _ = rig.part(count % 10, (count / 10 % 4) as u8));
        rig.disk.state().flakiness = 0.0;
        rig.pass(2);
        assert_eq!((rig.outage(), rig.damage()), (None, Vec::new()));
        assert_nothing_is_lost(&rig.disk);
    }
}

#[test]
fn reads_that_fail_at_random_cost_no_row() {
    for flakiness in FLAKINESSES {
        let mut rig = rig_with_rows_and_parts();
        for number in 0..100 {
            rig.disk.state().flakiness = flakiness;
            let read = rig.block_on(rig.read_row(key(number % 20)));
            rig.disk.state().flakiness = 0.0;
            match read {
                Ok(value) => assert!(value == Ok(noise(number % 20, 5000))),
                Err(_) => rig = rig.crash(false),
            }
        }
        assert_nothing_is_lost(&rig.disk);
    }
}

#[test]
fn a_start_whose_reads_fail_at_random_is_refused_or_has_everything() {
    for flakiness in FLAKINESSES {
        let disk = rig_with_rows_and_parts().disk.clone();
        for _ in 0..30 {
            disk.crash(false);
            disk.state().flakiness = flakiness;
            if let Ok(rig) = Rig::open(disk.clone(), Options::default()) {
                disk.state().flakiness = 0.0;
                assert!(!rig.has_lost_rows());
                assert_eq!((rig.rows().len(), rig.check_parts()), (20, 40));
            }
        }
        assert_nothing_is_lost(&disk);
    }
}

#[test]
fn an_outage_that_ends_at_any_read_of_a_start_is_never_taken_for_damage() {
    use crate::io::{Buffer, Durability, Files, PAGE_BYTES, read_at_start};
    let disk = rig_with_rows_and_parts().disk.clone();
    let file = disk.open("slots-0", Durability::OnSync).unwrap();
    let mut whole = Buffer::zeroed(4 * PAGE_BYTES);
    assert!(!read_at_start(&*file, &mut whole, 0).unwrap());
    for failing_reads in 1..20 {
        disk.state().failing_reads = failing_reads;
        let mut pages = Buffer::zeroed(4 * PAGE_BYTES);
        if let Ok(is_damaged) = read_at_start(&*file, &mut pages, 0) {
            assert!(!is_damaged && pages[..] == whole[..], "{failing_reads}");
        }
    }
}
