//! What is left beyond the fault bound.

use stonework_lab_sim::{Action, Setup, Site, Story};
use stonework_map::ServerId;
use stonework_volume::{Role, Tuning};

#[test]
fn old_data_is_read_though_only_three_servers_have_the_newest_index() {
    for absent in 0..6 {
        Story::tell(|story| {
            let holder = story.takeover();
            story.write_large(holder);
            story.commit(holder);
            story.cut_off([absent]);
            story.trim(holder, 1);
            story.step(Action::Release);
            story.step(Action::Detach);
            assert!(story.record().is_idle());

            story.cut_off([(absent + 1) % 6, (absent + 2) % 6]);
            let reader = story.join(Role::Reader);
            for block in 0..4 {
                let read = story.read(reader, block);
                story.wait(30);
                story.must_succeed(read);
            }
            story.cut_off([]);
        });
    }
}

/// These servers miss a commit with over 64 KiB of pages, and the volume is then read without servers 0 and 1.
fn read_behind_a_large_commit(absent: &[u32]) {
    const BLOCKS: u64 = 1 << 15;
    let setup = Setup {
        blocks: BLOCKS,
        quota_parts: 2048,
        max_quota_parts: 4096,
        log_quota_bytes: 64 << 20,
        memory_bytes: 256 << 20,
        tuning: Tuning {
            commit_blocks: u64::MAX,
            entry_blocks: 256,
            cleaning_blocks: 0,
            ..Story::setup().tuning
        },
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let holder = story.takeover();
        for first in (0..BLOCKS).step_by(1024) {
            let write = story.patch(holder, 8 * first..8 * (first + 1024));
            story.must_end(write);
        }
        story.commit(holder);
        story.wait(5);
        story.cut_off(absent.iter().copied());
        for block in (1..BLOCKS).step_by(3) {
            story.world.trim(holder, 8 * block..8 * (block + 1));
        }
        story.wait(30);
        story.step(Action::Release);
        story.wait(30);
        story.step(Action::Detach);
        assert!(story.record().is_idle());

        story.cut_off([0, 1]);
        let reader = story.join(Role::Reader);
        for block in (0..BLOCKS).step_by(3 * 1024) {
            let read = story.read(reader, block);
            story.wait(30);
            story.must_succeed(read);
        }
        story.cut_off([]);
    });
}

#[test]
fn old_data_is_read_if_four_servers_have_a_large_commits_index() {
    read_behind_a_large_commit(&[]);
}

#[test]
#[should_panic(expected = "a promise is broken: Stall")]
fn old_data_is_read_though_only_three_servers_have_a_large_commits_index() {
    read_behind_a_large_commit(&[5]);
}

/// A holder is cut off with so many members of its log, none of which is in the group. Another host salvages the volume
/// and writes, and the holder then reads.
fn read_behind_a_salvage(lost: u32) {
    Story::tell(|story| {
        let (lost, others) = (6..6 + lost, 0..6 - lost);
        story.place_logs_on(others.clone().chain(lost.clone()));
        let holder = story.takeover();
        story.step(Action::Move);
        story.place_logs_on(0..6);
        story.hold_for(holder, Site::Learn, Story::ALL);
        story.hold_for(holder, Site::Confirm, others.clone());
        story.hold_for(holder, Site::Get, others.clone());

        story.cut_off(lost.clone());
        let closer = story.takeover();
        story.heartbeats(0..6);
        story.salvage(lost);
        let write = story.write(closer, 0);
        assert!(story.must_end(write));

        story.cut_off(others);
        story.read(holder, 0);
        story.wait(2);
        story.cut_off([]);
    });
}

#[test]
fn a_former_host_reads_nothing_from_the_three_members_that_a_salvage_has_left_out() {
    read_behind_a_salvage(3);
}

#[test]
#[should_panic(expected = "a promise is broken: Wrong")]
fn a_former_host_reads_nothing_from_the_four_members_that_a_salvage_has_left_out() {
    read_behind_a_salvage(4);
}

/// A closer waits for silent members anyway, but not for those whose ports are closed to it.
#[test]
fn a_salvage_without_three_members_that_seem_dead_outlasts_the_holders_lease() {
    Story::tell(|story| {
        story.place_logs_on([0, 1, 2, 6, 7, 8]);
        story.takeover();
        story.step(Action::Move);
        story.place_logs_on(0..6);
        (6..9).for_each(|it| story.world.stop_server(ServerId(it)));

        let closer = story.takeover();
        story.heartbeats(0..6);
        story.salvage(6..9);
        let write = story.write(closer, 0);
        story.wait(3);
        assert!(
            !write.is_done(),
            "a promise is broken: Wrong: another host has written while the holder's lease runs"
        );
        assert!(story.must_end(write));
    });
}
