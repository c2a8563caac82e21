//! Copies that are made ahead of the commit that takes them in.

use std::time::Duration;

use super::cleaning::{aged, is_compact};
use super::rig::{Edit, Rig, Setup};
use crate::Cleaning;

const AHEAD: Cleaning = Cleaning {
    wanted_parts: u64::MAX,
    allowed_parts: 0,
    ahead_parts: 64,
    recount: false,
    is_gentle: false,
};

const LAST: Cleaning = Cleaning {
    ahead_parts: 0,
    ..AHEAD
};

/// A volume whose last commit has begun to copy for the next.
fn copying() -> Rig {
    let mut rig = aged(Setup::of(1 << 14));
    rig.commit(&[], AHEAD);
    assert_eq!(rig.ahead_parts, 64);
    rig
}

#[test]
fn the_next_lot_is_copied_while_no_commit_is_prepared() {
    let mut rig = copying();
    let before = rig.servers.used_parts();
    rig.sleep(Duration::from_secs(1));
    let copied = rig.servers.counts.get().parts_put;
    rig.commit(&[], LAST);

    assert_eq!(rig.servers.counts.get().parts_put, copied + 1);
    assert!(rig.servers.used_parts() < before - 32);
    rig.check();
    rig.check_commits();
}

#[test]
fn lots_that_follow_each_other_clean_a_volume() {
    let mut rig = copying();
    while rig.ahead_parts > 0 {
        rig.commit(&[], AHEAD);
    }
    assert!(is_compact(&rig));
    rig.check();
}

#[test]
fn a_copy_does_not_bring_back_a_block_that_has_changed_since_its_lookup() {
    let mut rig = copying();
    for _ in 0..4 {
        let mut edits = rig.scattered(2000, 0..12_000);
        edits.push(Edit::Trim(12_000..14_000));
        rig.commit(&edits, AHEAD);
        rig.check();
    }
}

#[test]
fn a_lot_is_forgotten_with_the_commit_that_has_looked_it_up() {
    let mut rig = aged(Setup::of(1 << 14));
    let model = rig.model.clone();
    let edits = rig.scattered(4000, 0..1 << 14);
    let changes = rig.pack(&edits);
    rig.prepare(changes, AHEAD);
    rig.model = model;

    rig.commit(&[], LAST);
    rig.check();
}

#[test]
fn copies_of_what_has_been_pinned_since_are_passed_over() {
    let mut rig = copying();
    let lines = rig.servers.all_lines();
    rig.pin();
    rig.commit(&[], LAST);
    assert_eq!(rig.servers.all_lines(), lines);
}

#[test]
fn a_commit_that_must_be_quick_cuts_the_lot_short() {
    let [whole, cut_short] = [LAST, Cleaning::default()].map(|cleaning| {
        let mut rig = aged(Setup::of(1 << 15));
        let large = Cleaning {
            ahead_parts: 256,
            is_gentle: true,
            ..AHEAD
        };
        let before = rig.servers.counts.get().parts_put;
        rig.commit(&[], large);
        rig.commit(&[], cleaning);
        rig.check();
        rig.servers.counts.get().parts_put - before
    });
    assert!(cut_short < whole / 4, "{cut_short} of {whole}");
}

#[test]
fn victims_stay_if_their_lot_could_not_be_read() {
    let mut rig = copying();
    for _ in 0..20 {
        rig.servers.failing_one_in.set(Some(3));
        rig.commit(&[], AHEAD);
    }
    rig.servers.failing_one_in.set(None);
    rig.check();
}
