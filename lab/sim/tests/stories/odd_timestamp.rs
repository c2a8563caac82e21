//! A lying sharer leaves a version at too few members to decode it, beside one faulty server and one
//! that restarts. No choice of timestamp may make the next holder wait for that version.

use stonework_lab_sim::story::{Access, Flaws, Group};

use crate::SECOND;

fn story(parity: u64) {
    let mut group = Group::new("4+2");
    let old = group.write();

    let mut rank = group.rank_in(1);
    rank.timestamp = rank.timestamp & !1 | parity;
    let flaws = Flaws {
        skipped: (3..6).collect(),
        ..Flaws::default()
    };
    group.lying_write(rank, flaws);

    // One server is faulty, and another restarts on its own disk.
    group.compromise(5);
    group.restart(3);
    group.wait_until_in_sync();

    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(holder),
        "five correct members are in sync, and the read has waited for ten minutes"
    );
    assert_eq!(group.read_as(holder), old);
}

#[test]
fn control_with_an_even_timestamp() {
    story(0);
}

#[test]
fn a_lying_sharer_cannot_stall_a_volume_whose_quick_writes_are_off() {
    story(1);
}
