//! Writes, packs and commits end in any order, and only their numbers say which is newer.

use stonework_lab_sim::{Site, Story};

/// A block that no large write touches.
const FAR: u64 = 40;

#[test]
fn a_slow_pack_does_not_bring_back_what_a_commit_has_overwritten() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let pack = story.delay(Site::Put, Story::ALL, |story| story.pack(holder));
        story.write(holder, 0);
        story.commit(holder);
        story.go(pack);
        story.takeover();
    });
}

#[test]
fn a_commit_does_not_pass_over_a_slow_large_write() {
    Story::tell(|story| {
        let holder = story.takeover();
        let large = story.delay(Site::Put, Story::ALL, |story| _ = story.write_large(holder));
        story.write(holder, FAR);
        story.commit(holder);
        story.go(large);
        story.heartbeats(Story::ALL);
        story.takeover();
    });
}

#[test]
fn a_pack_does_not_bring_back_what_a_trim_or_a_large_write_has_overwritten() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.write(holder, FAR);
        story.write_large(holder);
        story.trim(holder, FAR);
        story.pack(holder);
        story.takeover();
    });
}

#[test]
fn data_entries_stay_until_their_pack_is_acknowledged() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.hold_for(holder, Site::Put, Story::ALL);
        story.pack(holder);
        story.write(holder, 1);
        story.takeover();
    });
}

#[test]
fn data_entries_stay_until_the_large_write_over_them_is_acknowledged() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        story.delay(Site::Put, Story::ALL, |story| _ = story.write_large(holder));

        // The pack leaves block 0 out, and the next write would let the members drop it.
        story.write(holder, FAR);
        story.pack(holder);
        story.write(holder, FAR);
        story.takeover();
    });
}

#[test]
fn notices_outlast_the_data_entries_around_them() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.write(holder, FAR);
        story.pack(holder);
        story.write(holder, FAR + 1);
        story.takeover();
    });
}
