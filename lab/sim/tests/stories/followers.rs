//! Readers and standbys follow a holder's commits. They miss no write, and the holder does not notice them.

use stonework_lab_sim::{Action, Call, Lie, NodeId, Setup, Site, Story};
use stonework_volume::{Reply, Role, Tuning};

/// The guest has block 0 in the last commit and nothing in its log, and the reader and all members know that commit.
fn with_a_reader(story: &mut Story) -> [NodeId; 2] {
    let guest = story.world.join(Role::Holder).expect("a manager is up");
    story.ready(guest);
    story.write(guest, 0);
    let reader = story.join(Role::Reader);
    read_through(story, reader, 0);
    story.heartbeats(0..6);
    [guest, reader]
}

/// Lets the manager pass its demands on, until the call has succeeded.
fn see_through(story: &mut Story, call: Call) {
    for _ in 0..200 {
        if call.outcome().is_none() {
            story.step(Action::Notify);
        }
    }
    story.must_succeed(call);
}

fn read_through(story: &mut Story, reader: NodeId, block: u64) {
    let read = story.read(reader, block);
    see_through(story, read);
}

fn read_everything(story: &mut Story, host: NodeId) {
    let calls = [
        story.world.read(host, 0..32),
        story.world.status(host, 0..4),
    ];
    story.wait(1);
    calls.into_iter().for_each(|call| story.must_succeed(call));
}

/// Only the guest hears that it has a new log, whose proposal only 0 to 2 have stored. It writes block 0 there.
fn move_unnoticed(story: &mut Story, guest: NodeId, reader: NodeId) {
    story.place_logs_on(6..12);
    story.hold_for(reader, Site::Learn, Story::ALL);
    let (log, credentials) = (story.record().log.id, reader_credentials(story, reader));
    story.delay(Site::Propose, 3..6, |story| {
        story.step(Action::Move);
        story.tell_only(guest);
    });
    assert!(story.record().log.id > log && story.write(guest, 0).is_done());
    assert_eq!(reader_credentials(story, reader), credentials);
}

fn reader_credentials(story: &Story, reader: NodeId) -> u64 {
    let handle = story.world.handle_of(reader).expect("it has one");
    handle.credentials().volume.revision
}

#[test]
fn readers_come_read_and_go_while_the_guest_keeps_its_log() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        let before = story.record();
        let standby = story.join(Role::Standby);
        for host in [reader, standby, reader] {
            assert!(story.write(guest, 1).is_done());
            read_through(story, host, 1);
        }
        story.detach(reader);
        story.detach(standby);
        assert!(story.write(guest, 1).is_done());
        let after = story.record();
        assert_eq!(
            (after.generation, &after.log),
            (before.generation, &before.log)
        );
    });
}

#[test]
fn a_follower_misses_no_write_that_is_only_in_the_log() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.corrupt(0, Lie::Deny);
        story.hold_for(guest, Site::Append, [5]);
        assert!(story.write(guest, 0).is_done());
        read_through(story, reader, 0);
    });
}

#[test]
fn a_follower_misses_no_write_of_which_the_log_has_only_a_notice() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        assert!(story.write_large(guest).is_done());
        read_through(story, reader, 0);
        assert!(story.trim(guest, 0).is_done());
        read_through(story, reader, 0);
    });
}

#[test]
fn a_follower_of_a_quiet_guest_takes_one_round_and_no_manager() {
    Story::tell(|story| {
        let [_, reader] = with_a_reader(story);
        story.step(Action::Outage);
        story.cut_off([5]);
        let answers = story.hold_for(reader, Site::Answer, Story::ALL);
        let read = story.read(reader, 0);
        for site in [Site::Confirm, Site::Get] {
            story.hold_for(reader, site, Story::ALL);
        }
        story.go(answers);
        assert!(matches!(read.outcome(), Some(Ok(Reply::Read { .. }))));
    });
}

#[test]
fn a_follower_takes_a_later_commit_from_the_members_while_no_manager_runs() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        read_through(story, reader, 1);
        story.write(guest, 1);
        story.commit_by_handle(guest);
        story.heartbeats(0..6);
        story.step(Action::Outage);
        let read = story.read(reader, 1);
        story.must_end(read);
    });
}

#[test]
fn a_follower_does_not_believe_a_liar_and_three_that_lack_the_proposal() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.corrupt(0, Lie::Deny);
        move_unnoticed(story, guest, reader);
        story.read(reader, 0);
        story.wait(2);
    });
}

#[test]
fn a_member_that_does_not_speak_for_the_log_calls_no_commit_current() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.step(Action::Backup);
        move_unnoticed(story, guest, reader);
        story.roll_back([1, 2]);
        story.read(reader, 0);
        story.wait(2);
    });
}

#[test]
fn a_follower_does_not_join_a_check_that_began_before_its_request() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        let answers = story.hold_for(reader, Site::Answer, Story::ALL);
        story.read(reader, 0);
        assert!(story.write(guest, 0).is_done());
        let read = story.read(reader, 0);
        story.go(answers);
        see_through(story, read);
    });
}

/// Each check's answers are held until another read has arrived, so there is always one that needs the next check.
#[test]
fn a_followers_read_is_not_starved_by_later_ones() {
    Story::tell(|story| {
        let [_, reader] = with_a_reader(story);
        let mut answers = story.hold_for(reader, Site::Answer, Story::ALL);
        let early = [(); 3].map(|()| story.read(reader, 0));
        for _ in 0..4 {
            let next = story.hold_for(reader, Site::Answer, Story::ALL);
            story.go(std::mem::replace(&mut answers, next));
            story.read(reader, 0);
        }
        early.into_iter().for_each(|read| story.must_succeed(read));
    });
}

#[test]
fn a_commit_that_began_before_a_followers_petition_does_not_serve_it() {
    for site in [Site::Amend, Site::Submit] {
        Story::tell(|story| {
            let [guest, reader] = with_a_reader(story);
            story.write(guest, 0);
            let early = story.delay(site, Story::ALL, |story| story.commit_by_handle(guest));
            assert!(story.write(guest, 0).is_done());
            let read = story.read(reader, 0);
            story.step(Action::Notify);

            let next = story.hold(Site::Put, Story::ALL);
            story.go(early);
            story.step(Action::Notify);
            story.go(next);
            see_through(story, read);
        });
    }
}

/// A commit for the first reader is on its way, and lacks a write. `meanwhile` comes before the second reader asks.
fn ask_behind_another(meanwhile: fn(&mut Story)) {
    Story::tell(|story| {
        let [guest, first] = with_a_reader(story);
        let second = story.join(Role::Standby);
        story.write(guest, 0);
        let early = story.hold(Site::Submit, Story::ALL);
        story.read(first, 0);
        story.step(Action::Notify);
        assert!(story.write(guest, 0).is_done());

        story.world.kill(first);
        meanwhile(story);
        let read = story.read(second, 0);
        let next = story.hold(Site::Put, Story::ALL);
        story.go(early);
        story.wait(2);
        story.go(next);
        see_through(story, read);
    });
}

#[test]
fn a_follower_does_not_get_the_barrier_that_the_holder_has_heard_of() {
    ask_behind_another(|_| ());
}

#[test]
fn a_restarted_manager_gives_out_no_barrier_that_a_commit_on_its_way_names() {
    ask_behind_another(|story| {
        story.step(Action::Outage);
        story.step(Action::Outage);
    });
}

#[test]
fn a_follower_asks_again_for_a_barrier_that_a_restarted_manager_has_forgotten() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.write(guest, 0);
        let news = story.hold_for(guest, Site::Learn, []);
        let read = story.read(reader, 0);
        story.step(Action::Outage);
        story.step(Action::Outage);
        story.go(news);
        see_through(story, read);
    });
}

#[test]
fn a_guest_does_not_miss_its_own_write_that_a_follower_has_seen() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.hold_for(guest, Site::Append, 4..6);
        story.write(guest, 0);
        let commit = story.hold(Site::Submit, Story::ALL);
        let read = story.read(reader, 0);
        story.step(Action::Notify);

        story.hold_for(guest, Site::Learn, Story::ALL);
        story.go(commit);
        assert!(story.must_end(read));
        story.read(guest, 0);
    });
}

#[test]
fn a_follower_goes_on_from_a_later_commit_once_its_own_is_freed() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        let fetches = story.hold_for(reader, Site::Get, Story::ALL);
        let read = story.read(reader, 0);
        let freed = story.record().view.catalogs.clone();
        for _ in 0..4 {
            story.write_large(guest);
            story.commit_by_handle(guest);
            story.heartbeats(0..6);
        }
        assert_ne!(story.record().view.catalogs, freed);

        story.step(Action::Outage);
        story.go(fetches);
        story.must_end(read);
    });
}

#[test]
fn a_follower_that_reads_without_end_gets_four_commits_in_a_second() {
    let tuning = Tuning {
        barrier_interval: Tuning::default().barrier_interval,
        ..Story::setup().tuning
    };
    let setup = Setup {
        tuning,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let [guest, reader] = with_a_reader(story);
        let first = story.record().view.commit;
        // Two steps take 60 ms.
        for _ in 0..50 {
            story.write(guest, 0);
            story.world.read(reader, 0..8);
            story.step(Action::Notify);
        }
        let commits = story.record().view.commit - first;
        assert!(commits > 1);
        story.must_fit(commits, 3 * 4 + 1);
    });
}

#[test]
fn a_standby_is_read_while_no_manager_runs_if_its_guest_had_been_quiet() {
    let tuning = Tuning {
        commit_when_idle: Tuning::default().commit_when_idle,
        ..Story::setup().tuning
    };
    let setup = Setup {
        tuning,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let guest = story.join(Role::Holder);
        story.ready(guest);
        assert!(story.write(guest, 0).is_done());
        let standby = story.join(Role::Standby);
        story.wait(2);
        story.heartbeats(0..6);
        story.step(Action::Outage);
        let read = story.read(standby, 0);
        story.must_end(read);
    });
}

#[test]
fn a_follower_of_a_dead_guest_reads_once_the_steward_has_closed_its_log() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        assert!(story.write(guest, 0).is_done());
        story.world.kill(guest);
        let read = story.read(reader, 0);
        for _ in 0..30 {
            story.heartbeats(Story::ALL);
            story.step(Action::Notify);
            story.wait(1);
        }
        story.must_succeed(read);
    });
}

#[test]
fn a_standby_takes_over_while_its_read_waits_for_a_commit() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        let standby = story.join(Role::Standby);
        assert!(story.write(guest, 0).is_done());
        story.hold_for(guest, Site::Submit, Story::ALL);
        let read = story.read(standby, 0);
        story.world.promote(standby).expect("a manager is up");
        let write = story.write(standby, 1);
        see_through(story, read);
        see_through(story, write);
    });
}

#[test]
fn a_guest_with_a_reader_reads_beside_two_dead_servers() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.write(guest, 1);
        story.write(guest, 2);
        story.trim(guest, 2);
        story.cut_off([4, 5]);
        story.write(guest, 1);
        story.read(reader, 1);
        story.wait(2);
        story.step(Action::Notify);
        read_everything(story, guest);
    });
}

#[test]
fn a_guest_with_a_reader_reads_a_block_whose_write_two_deaths_have_interrupted() {
    Story::tell(|story| {
        let [guest, _] = with_a_reader(story);
        story.hold_for(guest, Site::Append, 4..6);
        story.write(guest, 1);
        story.cut_off([4, 5]);
        read_everything(story, guest);
    });
}

#[test]
fn a_reader_that_comes_beside_two_dead_servers_waits_in_place_of_the_guest() {
    Story::tell(|story| {
        let guest = story.join(Role::Holder);
        story.ready(guest);
        story.write(guest, 0);
        story.cut_off([4, 5]);
        let reader = story.join(Role::Reader);
        let read = story.read(reader, 0);
        story.wait(1);
        story.step(Action::Notify);
        read_everything(story, guest);

        story.cut_off([]);
        story.wait(10);
        see_through(story, read);
    });
}

#[test]
fn a_reader_that_leaves_beside_two_dead_servers_does_not_stop_the_guest() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        story.write(guest, 1);
        story.cut_off([4, 5]);
        story.detach(reader);
        story.wait(1);
        read_everything(story, guest);
    });
}

#[test]
fn a_guest_that_comes_to_a_reader_beside_two_dead_servers_reads_until_they_are_back() {
    Story::tell(|story| {
        let reader = story.join(Role::Reader);
        read_everything(story, reader);
        story.cut_off([4, 5]);
        let guest = story.join(Role::Holder);
        let write = story.write(guest, 0);
        story.wait(20);
        read_everything(story, guest);
        read_everything(story, reader);

        story.cut_off([]);
        story.wait(10);
        story.must_succeed(write);
        read_through(story, reader, 0);
    });
}

#[test]
fn a_guest_takes_no_quorum_from_before_it_has_waited_for_the_manager() {
    Story::tell(|story| {
        let reader = story.join(Role::Reader);
        read_everything(story, reader);
        story.cut_off([4, 5]);
        let guest = story.join(Role::Holder);
        story.wait(1);
        story.step(Action::Outage);
        story.cut_off([]);
        story.wait(15);
        story.cut_off([4, 5]);
        story.wait(15);
        story.step(Action::Outage);
        story.wait(5);
        read_everything(story, guest);
    });
}

#[test]
fn the_steward_fences_no_shared_log_beside_two_silent_servers() {
    Story::tell(|story| {
        let reader = story.join(Role::Reader);
        read_everything(story, reader);
        story.cut_off([4, 5]);
        crate::sharing::close(story);
        read_everything(story, reader);
    });
}

#[test]
fn the_steward_deposes_no_guest_for_a_reader_beside_two_hung_disks() {
    Story::tell(|story| {
        let [guest, reader] = with_a_reader(story);
        assert!(story.write(guest, 0).is_done());
        story.stall_disks([4, 5]);
        story.read(reader, 0);
        story.step(Action::Notify);
        story.step(Action::Reclose);
        story.wait(3);
        read_everything(story, guest);
        story.restart([4, 5]);
    });
}

#[test]
fn a_guest_takes_over_a_shared_log_that_has_entries() {
    Story::tell(|story| {
        let [sharer] = story.writers();
        let reader = story.join(Role::Reader);
        assert!(story.write(sharer, 0).is_done());
        let guest = story.world.join(Role::Holder).expect("a manager is up");
        read_through(story, guest, 0);
        assert!(story.write(guest, 0).is_done() && story.record().log.sharing.is_none());
        read_through(story, reader, 0);
    });
}

#[test]
fn a_large_fleets_holder_commits_later_unless_it_has_a_reader() {
    let tuning = Tuning {
        commit_after: std::time::Duration::from_secs(3),
        ..Story::setup().tuning
    };
    let setup = Setup {
        tuning,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        story.count_volumes_as(8000);
        let guest = story.join(Role::Holder);
        story.ready(guest);
        let commits_after_a_write = |story: &mut Story, seconds: [u64; 2]| {
            let before = story.record().view.commit;
            assert!(story.write(guest, 0).is_done());
            seconds.map(|it| {
                story.wait(it);
                story.record().view.commit - before
            })
        };
        assert_eq!(commits_after_a_write(story, [12, 12]), [0, 1]);

        story.join(Role::Standby);
        let commits = commits_after_a_write(story, [2, 2]);
        assert_eq!(
            commits,
            [0, 1],
            "a promise is broken: Stall: a standby needs a manager"
        );
    });
}
