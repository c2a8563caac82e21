//! Who may do what.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Error, Group};
use stonework_protocol::wire::{AuthRecords, Refusal, RequestBody, ResponseBody};
use stonework_protocol::{Misbehaviour, Run};

const INVALID: ResponseBody = ResponseBody::Refused(Refusal::Invalid);

fn read(group: &Group) -> RequestBody {
    RequestBody::Read {
        run: Run {
            first: group.block(),
            count: 1,
        },
        with_pieces: true,
    }
}

#[test]
fn a_writer_with_a_grant_may_prepare() {
    let mut group = Group::new("4+2");
    let prepare = group.prepare(0);
    assert!(matches!(
        group.ask(&group.ephemeral(Access::Shared), 0, prepare),
        ResponseBody::Tags { .. }
    ));
}

#[test]
fn no_servers_key_can_write() {
    let mut group = Group::new("4+2");
    let (host, server) = (group.attach(Access::Shared), group.compromise(5));
    group.read_as(host);
    for ephemeral in [group.with_stolen_grant(&server, host), server] {
        let prepare = group.prepare(0);
        assert_eq!(group.ask(&ephemeral, 0, prepare), INVALID);
    }
    assert!(group.has_seen(Misbehaviour::Unauthorized));
    assert_eq!(group.pieces(0), 0);
}

#[test]
fn no_tenant_can_touch_anothers_volume() {
    let mut group = Group::new("4+2");
    let host = group.attach(Access::Shared);
    group.write_as(host).unwrap();
    let (tenant, block) = (group.other_tenant(), group.block());
    for ephemeral in [group.with_stolen_grant(&tenant, host), tenant] {
        let fetch = RequestBody::Fetch {
            extent: block.extent,
            wanted: vec![(block.index, group.committed(0).unwrap())],
        };
        let scan = RequestBody::Scan {
            volume: block.extent.volume,
            from: 0,
            until: 1,
        };
        let list = RequestBody::ListVersions {
            notice: Default::default(),
            extent: block.extent,
        };
        for body in [group.prepare(0), read(&group), fetch, scan, list] {
            assert_eq!(group.ask(&ephemeral, 0, body), INVALID);
        }
    }
}

#[test]
fn a_reader_cannot_write() {
    let mut group = Group::new("4+2");
    let (reader, prepare) = (group.ephemeral(Access::ReadOnly), group.prepare(0));
    assert_eq!(group.ask(&reader, 0, prepare), INVALID);
    assert!(matches!(
        group.ask(&reader, 0, read(&group)),
        ResponseBody::Reports { .. }
    ));
}

#[test]
fn older_grants_to_write_and_to_read_are_refused_even_after_a_restart() {
    let mut group = Group::new("4+2");
    let (writer, reader) = (
        group.ephemeral(Access::Shared),
        group.ephemeral(Access::ReadOnly),
    );
    group.attach(Access::Exclusive);
    group.restart(0);
    group.wait_until_in_sync();
    let prepare = group.prepare(0);
    assert!(matches!(
        group.ask(&writer, 0, prepare),
        ResponseBody::Refused(Refusal::Fenced(_))
    ));
    assert!(matches!(
        group.ask(&reader, 0, read(&group)),
        ResponseBody::Refused(Refusal::Fenced(_))
    ));
}

#[test]
fn a_fenced_holder_is_told_so() {
    let mut group = Group::new("4+2");
    let old = group.attach(Access::Exclusive);
    let value = group.write_as(old).unwrap();
    let new = group.attach(Access::Exclusive);
    assert_eq!(group.write_as(old), Err(Error::Fenced));
    assert_eq!(group.read_as(new), value);
}

#[test]
fn a_revoked_key_is_refused_though_its_grant_is_at_the_fence() {
    let mut group = Group::new("4+2");
    let (writer, prepare) = (group.ephemeral(Access::Shared), group.prepare(0));
    group.revoke_ephemeral_key(0);

    for request in [prepare, read(&group)] {
        let answer = group.ask(&writer, 0, request);
        assert!(matches!(answer, ResponseBody::Refused(Refusal::Revoked(_))));
    }
    assert!(!group.has_seen(Misbehaviour::Unauthorized));
}

#[test]
fn a_lost_record_that_a_liar_hands_round_goes_to_the_manager_and_takes_no_effect() {
    let mut group = Group::new("4+2");
    group.write();
    let lost = group.record_without_sources();
    let (revision, _) = group.revision_and_withheld(0);
    group.promise(revision + 100);

    let liar = group.compromise(5);
    let records = AuthRecords {
        group: lost,
        volume: None,
        grant: None,
    };
    for server in 0..5 {
        group.ask(
            &liar,
            server,
            RequestBody::Authorize(Box::new(records.clone())),
        );
        assert_eq!(group.revision_and_withheld(server), (revision, 1));
    }
    assert_eq!(group.write(), group.read());
}

#[test]
fn a_lost_record_that_was_taken_before_the_promise_goes_to_the_manager_too() {
    let mut group = Group::new("4+2");
    let (revision, _) = group.revision_and_withheld(0);
    let records = AuthRecords {
        group: group.record_without_sources(),
        volume: None,
        grant: None,
    };
    let liar = group.compromise(5);
    group.ask(&liar, 0, RequestBody::Authorize(Box::new(records)));

    group.promise(revision + 100);
    group.resend_group(0);
    assert_eq!(group.revision_and_withheld(0), (revision + 1, 1));
}

/// The servers that have the lost moves go back to the lower epoch. No write can end under those
/// moves, not even if two joiners and a liar make up m+f servers.
#[test]
fn a_lost_move_is_undone_and_takes_no_write_with_it() {
    for (moves, hearing) in [
        (&[(0, 6)][..], &[0, 1, 6][..]),
        (&[(0, 6)], &[1, 2, 3, 6]),
        (&[(0, 6), (1, 7)], &[2, 3, 4, 6, 7]),
    ] {
        let mut group = Group::new("4+2");
        group.write();
        let holder = group.attach(Access::Exclusive);
        group.read_as(holder);
        group.lose_moves(moves, hearing);
        let value = group.begin_write(holder);
        group.wait(Duration::from_secs(5));
        assert!(group.is_waiting(holder));

        group.renew_group();
        group.renew_credentials(holder);
        group.end(holder).unwrap();
        group.wait_until_in_sync();
        (2..4).for_each(|server| group.silence(server));
        assert_eq!(group.read_as(holder), value);
    }
}

/// The manager has heard another of the volume's groups, which the growth had not reached.
#[test]
fn a_lost_growth_goes_to_the_manager_though_that_has_signed_a_later_record() {
    let mut group = Group::new("4+2");
    group.tell_of_volume(0, 1, |it| it.size_bytes *= 2);
    let (host, records) = (
        group.ephemeral(Access::ReadOnly),
        group.later_volume_records(2),
    );
    group.ask(&host, 0, RequestBody::Authorize(Box::new(records)));
    // This report may be lost, since the server may be cut off from the manager.
    assert_eq!(group.revision_and_withheld(0).1, 1);

    group.tell_of_volume(0, 2, |_| {});
    assert_eq!(group.revision_and_withheld(0).1, 1);
}

#[test]
fn a_lost_growth_outlasts_a_lost_report_and_a_restart() {
    let mut group = Group::new("4+2");
    group.tell_of_volume(0, 1, |it| it.size_bytes *= 2);
    for _ in 0..2 {
        group.tell_of_volume(0, 2, |_| {});
        assert_eq!(group.revision_and_withheld(0).1, 1, "the growth is gone");
        group.wait(Duration::from_secs(1));
        group.restart(0);
    }

    // The manager has mended the size.
    group.tell_of_volume(0, 3, |it| it.size_bytes *= 2);
    assert_eq!(group.revision_and_withheld(0).1, 0);
}

#[test]
fn a_deletion_that_may_yet_be_undone_fences_every_grant_and_keeps_the_data() {
    let mut group = Group::new("4+2");
    let value = group.write();
    let reader = group.ephemeral(Access::ReadOnly);
    group.tell_of_volume(0, 1, |it| (it.deleted, it.keeps_data) = (true, true));
    group.wait(Duration::from_secs(1));
    assert!(matches!(
        group.ask(&reader, 0, read(&group)),
        ResponseBody::Refused(Refusal::Fenced(_))
    ));
    assert_eq!(group.pieces(0), 1);

    // Even an empty disk gets it back.
    group.swap_disk(1, None);
    group.wait_until_in_sync();
    assert_eq!(group.pieces(1), 1);

    (0..6).for_each(|server| group.tell_of_volume(server, 2, |_| {}));
    assert_eq!(group.read(), value);
}

/// N810: the deletion was lost with its manager, and the host has the next manager's record.
#[test]
fn a_deletion_that_was_outranked_fences_nobody() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    let deletion = group.earlier_deletion();
    let refusal = ResponseBody::Refused(Refusal::Fenced(Box::new(deletion)));
    group.tell(holder, stonework_map::ServerId(0), refusal);
    group.write_as(holder).unwrap();
}
