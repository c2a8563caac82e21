//! Late commits, cleaning and snapshots.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_sim::{Action, HoldId, Lie, NodeId, Setup, Site, Story};

#[test]
fn a_commit_that_arrives_after_the_next_one_does_nothing() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let first = story.delay(Site::Submit, [], |story| story.commit(holder));
        story.wait(3);

        story.write(holder, 0);
        story.commit(holder);
        story.heartbeats(Story::ALL);
        story.go(first);
        assert_eq!(story.record().view.commit, 2);
    });
}

#[test]
fn a_deposed_holders_commit_does_not_end_the_close() {
    Story::tell(|story| {
        let old = story.takeover();
        story.write(old, 0);
        let late = story.delay(Site::Submit, [], |story| story.commit(old));
        story.write(old, 0);

        story.delay(Site::Submit, [], |story| _ = story.reopen());
        story.go(late);
    });
}

#[test]
fn a_commit_keeps_a_block_that_only_an_unacknowledged_write_has_overwritten() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.pack(holder);
        story.write(holder, 1);
        let commit = story.delay(Site::Put, Story::ALL, |story| story.commit(holder));

        story.delay(Site::Append, Story::ALL, |story| _ = story.write(holder, 0));
        story.go(commit);
        story.takeover();
    });
}

#[test]
fn a_segment_that_three_correct_members_have_is_not_committed() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(0, Lie::Deny);
        story.delay(Site::Put, [4, 5], |story| _ = story.write_large(holder));
        story.commit(holder);
    });
}

#[test]
fn a_snapshot_is_not_taken_from_a_commit_that_was_on_its_way() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let commit = story.delay(Site::Submit, [], |story| story.commit(holder));
        story.write(holder, 0);
        story.ask_for_snapshot();
        story.go(commit);
    });
}

#[test]
fn a_holder_reads_nothing_older_than_a_snapshot_has_shown() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.hold_for(holder, Site::Append, Story::ALL);
        story.hold_for(holder, Site::Learn, []);
        story.write(holder, 0);
        story.step(Action::Snapshot);
        assert_eq!(story.record().pins.len(), 1);

        story.step(Action::Inspect);
        story.read(holder, 0);
    });
}

#[test]
fn a_snapshot_keeps_its_parts_until_it_is_deleted_and_no_longer() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.step(Action::Snapshot);
        story.step(Action::Inspect);

        story.write_large(holder);
        story.step(Action::Release);
        story.heartbeats(Story::ALL);
        story.step(Action::Inspect);
        story.step(Action::Delete);
        story.heartbeats(Story::ALL);
    });
}

fn small_quota() -> Setup {
    Setup {
        quota_parts: 24,
        ..Story::setup()
    }
}

fn snapshots_pass_small_quota(story: &Story) -> bool {
    let record = story.record();
    let mut shares = record.shares.iter();
    shares.any(|it| it.pinned.parts > small_quota().quota_parts)
}

#[test]
fn a_write_is_committed_although_a_snapshot_has_since_taken_its_room() {
    let setup = Setup {
        blocks: 2048,
        ..small_quota()
    };
    Story::tell_with(setup, |story| {
        let holder = story.takeover();
        story.patch(holder, 0..2048 * 8);
        for _ in 0..3 {
            story.step(Action::Snapshot);
            story.patch(holder, 0..2048 * 8);
            story.write(holder, 0);
            let commit = story.delay(Site::Submit, [], |story| story.commit(holder));
            story.write(holder, 1);
            story.go(commit);
        }
        assert!(snapshots_pass_small_quota(story));
    });
}

#[test]
fn a_volume_whose_snapshots_pass_its_quota_is_still_closed() {
    Story::tell_with(small_quota(), |story| {
        let mut holder = story.takeover();
        story.patch(holder, 0..2048);
        for _ in 0..12 {
            story.write_large(holder);
            story.write(holder, 0);
            story.ask_for_snapshot();
            holder = story.takeover();
        }
        assert!(snapshots_pass_small_quota(story));
    });
}

#[test]
fn a_put_that_arrives_after_its_segment_has_died_leaves_nothing() {
    Story::tell(|story| {
        let holder = story.takeover();
        let late = story.delay(Site::Put, [0], |story| _ = story.write_large(holder));
        story.write_large(holder);
        story.commit(holder);
        story.heartbeats(Story::ALL);
        story.go(late);
    });
}

/// Overwrites a volume until a cleaning is held up on its way to the manager, and further while the next
/// lot of victims has been copied. `then` ends the story.
fn copy_ahead(then: impl Fn(&mut Story, NodeId, HoldId)) {
    const PARTS: u64 = 128;
    let mut setup = Setup {
        blocks: PARTS * 64,
        quota_parts: 3 * PARTS,
        max_quota_parts: 3 * PARTS,
        log_quota_bytes: 4 << 20,
        memory_bytes: 64 << 20,
        ..Story::setup()
    };
    (setup.tuning.commit_blocks, setup.tuning.pack_blocks) = (u64::MAX, 64);
    Story::tell_with(setup, |story| {
        let (holder, mut rng) = (story.takeover(), ChaCha8Rng::seed_from_u64(1));
        let mut overwrite = |story: &mut Story, times| {
            for _ in 0..times {
                let first = rng.random_range(0..PARTS * 32) * 16;
                let write = story.patch(holder, first..first + 16);
                story.must_succeed(write);
            }
        };
        for part in 0..PARTS {
            story.patch(holder, part * 512..(part + 1) * 512);
        }
        overwrite(story, 2800);
        story.commit(holder);

        let hold = story.hold(Site::Submit, []);
        overwrite(story, 900);
        // Only copies fill several parts here.
        let landed = story.record().view.mark;
        let lines = story.segments().into_iter().map(|it| it.line);
        let copies = lines.filter(|it| it.segment.mark > landed && it.shape.parts() > 1);
        let marks = BTreeSet::from_iter(copies.map(|it| it.segment.mark));
        assert_eq!(marks.len(), 2, "no copies were made ahead");
        then(story, holder, hold);
    });
}

#[test]
fn a_block_that_is_overwritten_after_its_copy_was_made_ahead_stays_overwritten() {
    copy_ahead(|story, holder, cleaning| {
        story.go(cleaning);
        story.commit(holder);
    });
}

#[test]
fn copies_that_were_made_ahead_go_with_their_holder() {
    copy_ahead(|story, _, cleaning| {
        story.lose(cleaning);
        story.takeover();
    });
}

#[test]
fn a_snapshot_is_taken_beside_copies_that_were_made_ahead() {
    copy_ahead(|story, _, cleaning| {
        story.ask_for_snapshot();
        story.go(cleaning);
    });
}
