//! Writes that nobody commits: finding them, collecting them, and the quotas that bound them
//! meanwhile.

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{Refusal, RequestBody, ResponseBody};
use stonework_protocol::{Misbehaviour, Positions, RunVersion, Version};

use crate::SECOND;

#[test]
fn an_abandoned_write_is_reported_and_a_close_collects_it_though_a_member_is_silent() {
    let mut group = Group::new("4+2");
    let old = group.write();
    group.start_write().commit_only_at([]).crash();
    group.silence(5);
    assert_eq!(
        (
            group.counters(0).pending_versions,
            group.counters(0).abandoned_versions
        ),
        (1, 0)
    );
    group.wait(20 * SECOND);
    assert!((0..5).all(|server| group.counters(server).abandoned_versions == 1));

    group.close_by_steward();
    group.wait(2 * SECOND);
    assert!(
        (0..5)
            .all(|server| group.counters(server).abandoned_versions == 0
                && group.pieces(server) == 1)
    );
    assert_eq!(group.read(), old);
}

#[test]
fn a_refused_write_is_collected_only_if_some_member_may_have_kept_it() {
    let mut group = Group::new("4+2");
    let (host, unwritten) = (group.attach(Access::Exclusive), group.committed(0));
    (0..6).for_each(|server| group.set_full(server, true));
    group.allow_refusals();
    assert!(group.write_as(host).is_err());
    group.wait(SECOND);
    assert!((0..6).all(|server| group.committed(server) == unwritten));

    group.set_full(5, false);
    assert!(group.write_as(host).is_err());
    group.wait(SECOND);
    assert!(group.counters(5).pending_versions == 0 && group.committed(5) != unwritten);
}

#[test]
fn the_steward_collects_an_abandoned_overwrite_from_disks_that_refuse_all_other_writes() {
    let mut group = Group::new("4+2");
    let old = group.write();
    group.start_write().commit_only_at([]).crash();
    (0..6).for_each(|server| group.set_full(server, true));

    group.close_by_steward();
    group.wait(2 * SECOND);
    assert!((0..6).all(|server| group.counters(server).pending_versions == 0));
    assert_eq!(group.read(), old);
}

#[test]
fn the_tags_of_a_collected_write_commit_nothing() {
    let mut group = Group::new("4+2");
    let old = group.write();
    let (version, _) = group.lying_write(group.rank_in(0), Flaws::default());
    group.close_by_steward();
    let rewrite = group.committed(0);
    (0..6).for_each(|server| _ = group.lying_commit(&version, server));
    assert!((0..6).all(|server| group.committed(server) == rewrite));
    assert_eq!(group.read(), old);
}

#[test]
fn no_pending_version_is_dropped_for_its_age() {
    let mut group = Group::new("4+2");
    group.write();
    let new = group.start_write().commit_only_at([3]).crash();
    group.silence(3);
    group.wait(600 * SECOND);
    group.heal();
    group.wait_until_in_sync();
    assert!(
        (0..6).all(
            |server| group.committed(server) == group.committed(3) && group.pieces(server) == 1
        )
    );
    assert_eq!(group.read(), new);
}

#[test]
fn a_write_that_one_member_has_committed_is_finished_by_a_routine_comparison() {
    let mut group = Group::new("4+2");
    group.write();
    let new = group.start_write().commit_only_at([3]).crash();
    group.wait(Settings::default().anti_entropy_interval * 3 / 2);
    assert!(
        (0..6).all(
            |server| group.committed(server) == group.committed(3) && group.pieces(server) == 1
        )
    );
    assert_eq!(group.read(), new);
}

#[test]
fn a_member_that_misses_commits_catches_up_and_blames_nobody() {
    let mut group = Group::with_settings(
        "4+2",
        Settings {
            quota_bytes: 2_000,
            ..Settings::default()
        },
    );
    group.lose(|message| message.kind == Kind::Commit && message.server.0 == 0);
    group.write();
    for _ in 0..200 {
        group.wait(SECOND / 10);
        assert_eq!(group.counters(0).abandoned_versions, 0);
    }
    assert!(group.committed(0) == group.committed(1) && !group.has_seen(Misbehaviour::OverQuota));
}

#[test]
fn a_writer_that_was_cut_off_for_long_still_ends() {
    let mut group = Group::new("4+2");
    let host = group.attach(Access::Shared);
    group.lose(|message| message.kind == Kind::Commit);
    let value = group.begin_write(host);
    group.wait(60 * SECOND);
    group.heal();
    group.end(host).unwrap();
    assert_eq!(group.read(), value);
}

#[test]
fn a_writer_that_was_cut_off_ends_though_restarts_have_outdated_its_tags() {
    for delay_ms in (0..640).step_by(40) {
        let mut group = Group::new("4+2");
        let host = group.attach(Access::Shared);
        group.lose(|message| message.kind == Kind::Commit);
        let value = group.begin_write(host);
        group.wait(SECOND);
        (0..6).for_each(|server| group.restart(server));
        group.wait(5 * SECOND + SECOND * delay_ms / 1000);
        // Only some of the outdated tags are renewed at first, so from here on the tags are of two
        // ages.
        group.heal();
        group.lose(|message| message.kind == Kind::Prepare && message.server.0 < 3);
        group.wait(5 * SECOND);
        group.heal();
        group.end(host).unwrap();
        assert_eq!(group.read(), value);
    }
}

#[test]
fn a_hoarder_fills_only_its_own_quota() {
    let mut group = Group::with_settings(
        "4+2",
        Settings {
            quota_bytes: 10_000,
            ..Settings::default()
        },
    );
    let hoard = |group: &mut Group, seconds| {
        for _ in 0..20 {
            group.lying_write(group.rank_in(seconds), Flaws::default());
        }
        assert!((5_000..=10_000).contains(&group.counters(0).pending_bytes));
    };
    hoard(&mut group, 3600);
    let new = group.write();
    assert_eq!(group.read(), new);

    // That write has outranked the hoard, and so retired it.
    hoard(&mut group, 7200);
    group.wait(20 * SECOND);
    assert!(group.has_seen(Misbehaviour::OverQuota));
    group.close_by_steward();
    assert_eq!(group.counters(0).pending_bytes, 0);
}

#[test]
fn a_hoarder_is_named_before_a_report_has_its_hoard_collected() {
    // At the slower paces, a member first compares the extent when only the first of the abandoned versions are
    // old.
    for pause_ms in (0..=300).step_by(30) {
        let mut group = Group::with_settings(
            "4+2",
            Settings {
                quota_bytes: 10_000,
                ..Settings::default()
            },
        );
        for _ in 0..20 {
            group.lying_write(group.rank_in(3600), Flaws::default());
            group.wait(SECOND * pause_ms / 1000);
        }

        let is_reported =
            |group: &mut Group| (0..6).any(|server| group.counters(server).abandoned_versions > 0);
        for _ in 0..400 {
            if !is_reported(&mut group) {
                group.wait(SECOND / 20);
            }
        }
        assert!(
            is_reported(&mut group) && group.has_seen(Misbehaviour::OverQuota),
            "with pauses of {pause_ms} ms"
        );
    }
}

#[test]
fn restarts_do_not_renew_a_volumes_budget_and_the_steward_needs_none_of_it() {
    let mut group = Group::with_settings(
        "4+2",
        Settings {
            quota_bytes: 10_000,
            ..Settings::default()
        },
    );
    let old = group.write();
    for _ in 0..6 {
        for _ in 0..10 {
            group.lying_write(group.rank_in(3600), Flaws::default());
        }
        (0..6).for_each(|server| group.restart(server));
        group.wait_until_in_sync();
    }
    assert!((18_000..=20_000).contains(&group.counters(0).pending_bytes));
    group.close_by_steward();
    assert_eq!((group.counters(0).pending_bytes, group.read()), (0, old));
}

#[test]
fn a_member_takes_back_its_tags_for_a_pending_piece_that_rots() {
    let mut group = Group::new("4+2");
    let (version, _) = group.lying_write(
        group.rank_in(0),
        Flaws {
            skipped: Positions::only(5),
            ..Flaws::default()
        },
    );
    group.rot_noncurrent_pieces(0);
    group.wait_until_in_sync();
    assert!(matches!(
        group.lying_commit(&version, 1),
        ResponseBody::Refused(Refusal::TooFewTags { .. })
    ));
}

/// Members 0 to 2 report garbage, and the steward's close must rid them of it. Otherwise the manager
/// would call the steward again and again, and fence the sharers each time.
fn a_close_collects_placeholders(mut group: Group) {
    group.wait(30 * SECOND);
    for server in 0..3 {
        assert_eq!(group.placeholders(server), 1);
        assert_eq!(group.counters(server).abandoned_versions, 1);
    }

    group.close_by_steward();
    group.wait(2 * SECOND);
    assert!(
        (0..6).all(|server| group.counters(server).pending_versions == 0),
        "the close has left garbage"
    );
}

#[test]
fn placeholders_that_have_outlived_their_write_are_collected() {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter(3..6),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(1), flaws);
    for server in 0..3 {
        group.rot_noncurrent_pieces(server);
        group.wait_until_in_sync();
    }
    a_close_collects_placeholders(group);
}

#[test]
fn so_are_those_that_a_lying_sharer_has_prepared() {
    let mut group = Group::new("4+2");
    group.write();
    let sharer = group.ephemeral(Access::Shared);
    let placeholder = Version::placeholder(group.rank_in(1));
    for server in 0..6 {
        let version = RunVersion {
            first: group.block(),
            rank: placeholder.rank,
            secret_hash: placeholder.secret_hash,
            digests: vec![placeholder.digest],
        };
        let prepare = RequestBody::Prepare {
            version,
            endorsements: Vec::new(),
            pieces: Default::default(),
        };
        group.ask(&sharer, server, prepare);
    }
    a_close_collects_placeholders(group);
}
