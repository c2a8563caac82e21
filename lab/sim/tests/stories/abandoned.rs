//! Writes that nobody commits: sweeps and quotas.

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{Answer, Refusal};
use stonework_protocol::{Offence, Positions};

use crate::SECOND;

#[test]
fn an_abandoned_write_is_swept() {
    let mut group = Group::new("4+2");
    let old = group.write();
    group.start_write().commit_only_at([]).crash();
    assert_eq!(group.counters(0).pending_versions, 1);
    group.wait(20 * SECOND);
    assert!((0..6).all(|server| group.counters(server).swept_versions == 1 && group.pieces(server) == 1));
    assert_eq!(group.read(), old);
}

#[test]
fn the_tags_of_a_swept_write_commit_nothing() {
    let mut group = Group::new("4+2");
    let old = group.write();
    let (version, _) = group.lying_write(group.rank_in(0), Flaws::default());
    group.wait(20 * SECOND);
    assert!(matches!(group.lying_commit(&version, 0), Answer::Refused(Refusal::TooFewTags { .. })));
    assert_eq!(group.read(), old);
}

#[test]
fn nothing_is_swept_while_a_member_is_silent() {
    let mut group = Group::new("4+2");
    group.start_write().commit_only_at([]).crash();
    group.silence(5);
    group.wait(60 * SECOND);
    assert_eq!(group.counters(0).pending_versions, 1);
    assert!(group.has_seen(Offence::Silent));
    group.heal();
    group.wait(30 * SECOND);
    assert_eq!(group.counters(0).pending_versions, 0);
}

#[test]
fn a_sweep_finishes_a_write_that_one_member_has_committed() {
    let mut group = Group::new("4+2");
    group.write();
    let new = group.start_write().commit_only_at([3]).crash();
    group.wait(20 * SECOND);
    assert!((0..6).all(|server| group.committed(server) == group.committed(3) && group.pieces(server) == 1));
    assert_eq!(group.read(), new);
}

#[test]
fn a_writer_that_was_cut_off_outruns_the_sweeps() {
    let hasty = Settings { tick: SECOND / 100, sweep_after: SECOND / 100, ..Settings::default() };
    for delay_ms in (0..640).step_by(40) {
        let mut group = Group::with_settings("4+2", hasty.clone());
        let host = group.attach(Access::Shared);
        group.lose(|message| message.kind == Kind::Commit);
        let value = group.begin_write(host);
        group.wait(5 * SECOND + SECOND * delay_ms / 1000);
        // Only some of the voided tags are renewed at first, so from here on the tags are of two ages.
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
    let mut group = Group::with_settings("4+2", Settings { quota_bytes: 10_000, ..Settings::default() });
    for _ in 0..20 {
        group.lying_write(group.rank_in(3600), Flaws::default());
    }
    assert!(group.has_seen(Offence::Hoarding));
    assert!((5_000..=10_000).contains(&group.counters(0).pending_bytes));
    let new = group.write();
    assert_eq!(group.read(), new);
    group.wait(20 * SECOND);
    assert_eq!(group.counters(0).pending_bytes, 0);
}

#[test]
fn a_member_takes_back_its_tags_for_a_pending_piece_that_rots() {
    let mut group = Group::new("4+2");
    let (version, _) = group.lying_write(group.rank_in(0), Flaws { skipped: Positions::only(5), ..Flaws::default() });
    group.rot_loose_pieces(0);
    group.wait_until_whole();
    assert!(matches!(group.lying_commit(&version, 1), Answer::Refused(Refusal::TooFewTags { .. })));
}
