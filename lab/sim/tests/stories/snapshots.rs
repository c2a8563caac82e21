//! What snapshots take of the quota, and what their readers may see.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_sim::{Action, NodeId, Setup, Site, Story};
use stonework_volume::Tuning;

/// A holder with two snapshots, each of which has parts of its own.
fn with_two_snapshots(story: &mut Story) -> NodeId {
    let holder = story.takeover();
    for _ in 0..2 {
        story.write_large(holder);
        story.step(Action::Snapshot);
    }
    holder
}

#[test]
fn the_record_stops_counting_the_parts_of_a_deleted_snapshot() {
    Story::tell(|story| {
        with_two_snapshots(story);
        story.step(Action::Delete);
        story.step(Action::Notify);
        story.heartbeats(Story::ALL);
        let record = story.record();
        story.must_fit(record.held_parts(&record.shares[0]), story.stored_parts(0));
    });
}

#[test]
fn a_commit_lands_although_a_snapshot_goes_between_its_votes() {
    Story::tell(|story| {
        let holder = with_two_snapshots(story);
        story.write(holder, 0);
        let votes = story.delay(Site::Amend, [3, 4, 5], |story| story.commit(holder));
        story.step(Action::Delete);
        story.heartbeats(Story::ALL);
        let before = story.record().view.commit;
        story.go(votes);
        story.wait(5);
        assert!(
            story.record().view.commit > before,
            "a promise is broken: Stall: the commit does not land"
        );
    });
}

#[test]
fn a_snapshot_that_goes_under_its_reader_ends_the_read() {
    Story::tell(|story| {
        with_two_snapshots(story);
        let reads = story.delay(Site::Get, Story::ALL, |story| story.step(Action::Inspect));
        story.step(Action::Delete);
        story.heartbeats(Story::ALL);
        story.go(reads);
    });
}

#[test]
fn the_reader_of_a_snapshot_gets_nothing_that_was_written_later() {
    Story::tell(|story| {
        with_two_snapshots(story);
        story.world.pry(story.record().pins[0].id).unwrap();
    });
}

fn full_disks() -> Setup {
    Setup {
        blocks: 4096,
        quota_parts: 150,
        max_quota_parts: 150,
        ..Story::setup()
    }
}

/// Writes one part after the other until that is refused, and returns the number of blocks.
fn fill(story: &mut Story, writer: NodeId) -> u64 {
    let fits = |part: &u64| {
        let write = story.patch(writer, part * 512..(part + 1) * 512);
        story.must_end(write)
    };
    (0..64).take_while(fits).count() as u64 * 64
}

#[test]
fn what_was_written_since_a_snapshot_can_be_overwritten_on_full_disks() {
    let setup = Setup {
        quota_parts: 135,
        max_quota_parts: 135,
        ..full_disks()
    };
    Story::tell_with(setup, |story| {
        let holder = story.takeover();
        assert_eq!(fill(story, holder), 4096);
        story.step(Action::Snapshot);
        let mut blocks = fill(story, holder);
        while let write = story.write(holder, blocks)
            && story.must_end(write)
        {
            blocks += 1;
        }
        assert!((2048..4096).contains(&blocks));
        for number in 0..300 {
            let write = story.write(holder, number * 67 % blocks);
            story.must_end(write.clone());
            story.must_succeed(write);
        }
    });
}

/// Each snapshot keeps the pages that the next trim replaces, until there is no room for more.
fn trim_between_snapshots(story: &mut Story, writer: NodeId) {
    fill(story, writer);
    story.step(Action::Snapshot);
    fill(story, writer);
    for block in 0..40 {
        story.step(Action::Snapshot);
        let trim = story.trim(writer, block);
        story.must_end(trim);
    }
}

#[test]
fn a_holders_trim_that_snapshots_leave_no_room_for_fails() {
    Story::tell_with(full_disks(), |story| {
        let holder = story.takeover();
        trim_between_snapshots(story, holder);
    });
}

#[test]
fn a_sharers_trim_that_snapshots_leave_no_room_for_fails() {
    Story::tell_with(full_disks(), |story| {
        let [writer, _] = story.writers();
        trim_between_snapshots(story, writer);
    });
}

#[test]
fn a_volume_has_room_to_clean_once_the_snapshot_that_filled_it_goes() {
    let setup = Setup {
        quota_parts: 96,
        max_quota_parts: 96,
        ..full_disks()
    };
    Story::tell_with(setup, |story| {
        let holder = story.takeover();
        assert_eq!(fill(story, holder), 4096);
        story.step(Action::Snapshot);

        // Zeros in a part of a block write it anew, and are taken for as long as there is any room.
        let mut sectors = (0..4096).map(|number| number * 67 % 4096 * 8);
        while let Some(trim) = (sectors.by_ref().take(16))
            .map(|at| story.world.trim(holder, at..at + 1))
            .last()
            && story.must_end(trim)
        {}

        story.step(Action::Delete);
        story.step(Action::Notify);
        for block in 0..100 {
            let write = story.write(holder, block);
            story.must_end(write.clone());
            story.must_succeed(write);
        }
    });
}

const DATA_PARTS: u64 = 64;

/// Overwrites blocks all over a volume's data, takes a snapshot, and trims everything, so that the snapshot alone keeps parts.
fn assert_cheap_snapshot(overwrites: u64, size_parts: u64, tuning: Tuning) {
    // What a manager grants on roomy disks: twice what the volume needs.
    const QUOTA_PARTS: u64 = 186;
    let setup = Setup {
        blocks: size_parts * 64,
        tuning,
        quota_parts: QUOTA_PARTS,
        max_quota_parts: QUOTA_PARTS,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let holder = story.takeover();
        for part in 0..DATA_PARTS {
            let write = story.patch(holder, part * 512..(part + 1) * 512);
            assert!(story.must_end(write));
        }
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..overwrites {
            let first = rng.random_range(0..DATA_PARTS * 16) * 32;
            let write = story.patch(holder, first..first + 24);
            assert!(story.must_end(write));
        }
        story.take_snapshot();
        let trim = story.world.trim(holder, 0..DATA_PARTS * 512);
        assert!(story.must_end(trim));
        story.commit(holder);
        story.wait(60);
        story.commit(holder);
        story.heartbeats(Story::ALL);

        story.must_fit(story.stored_parts(0), 2 * DATA_PARTS);
    });
}

#[test]
fn a_snapshot_costs_at_most_twice_what_has_changed() {
    assert_cheap_snapshot(0, DATA_PARTS, Story::setup().tuning);
}

#[test]
fn a_snapshot_of_a_busy_volume_costs_at_most_twice_what_has_changed() {
    assert_cheap_snapshot(1500, DATA_PARTS, Story::setup().tuning);
}

/// Here every overwrite may have filled a hole, and no commit is due for its own sake.
#[test]
fn so_does_one_of_a_thin_volume_that_seldom_commits() {
    let tuning = Tuning {
        pack_blocks: 256,
        ..Tuning::default()
    };
    assert_cheap_snapshot(1500, 16 * DATA_PARTS, tuning);
}
