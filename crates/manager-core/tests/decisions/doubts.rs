//! What a manager may conclude from servers that are late, and from what it knew before a recovery.

use stonework_control::RefusalKind;
use stonework_control::message::AdminRequest;
use stonework_map::{Incarnation, Petition};

use crate::world::*;

fn resize(world: &mut World, size_bytes: u64) {
    let (name, force) = ("v".into(), false);
    let request = AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    };
    world.admin(request).unwrap();
}

fn deafen(world: &mut World, deaf: std::ops::Range<usize>) {
    for (index, server) in world.servers.iter_mut().enumerate() {
        server.is_deaf = deaf.contains(&index);
    }
}

/// An old copy lacks a commit, of which the log has only the proposal. Some members then answer late.
fn resize_on_an_old_copy(late: std::ops::Range<usize>) {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world.commit(A, "v");
    let lost = world.record("v");
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(60 * SECOND);

    deafen(&mut world, late);
    resize(&mut world, 8 * MIB);
    deafen(&mut world, 0..0);
    world.run_until(|world| world.record("v").size_bytes == 8 * MIB);
    assert_eq!(world.record("v").view, lost.view);
}

#[test]
fn an_old_copy_that_starts_before_its_servers_waits_for_their_proposals() {
    resize_on_an_old_copy(0..6);
}

#[test]
fn an_old_copy_heeds_a_proposal_that_fewer_than_q_members_have_shown() {
    resize_on_an_old_copy(0..2);
}

#[test]
fn an_old_copy_signs_no_second_record_while_all_who_have_the_proposal_are_late() {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world.hosts[A].is_cut_off = true;
    world.hold_heartbeats(60 * SECOND);
    deafen(&mut world, 0..3);
    resize(&mut world, 8 * MIB);
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(60 * SECOND);

    deafen(&mut world, 3..6);
    resize(&mut world, 12 * MIB);
    deafen(&mut world, 0..0);

    // The lost notice shows that the copy is old, and the recovery finds the change that followed it.
    world.run(70 * SECOND);
    world.resume(false).unwrap();
    assert_eq!(world.record("v").size_bytes, 8 * MIB);
    resize(&mut world, 12 * MIB);
    world.run_until(|world| world.record("v").size_bytes == 12 * MIB);
}

#[test]
fn an_old_copy_confirms_no_detach_of_an_attachment_that_it_lacks() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    let copy = world.manager.copy();
    world.attach(A, "v", false).unwrap();
    world.open(A, "v");
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.hosts[A].is_cut_off = true;
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(10 * SECOND);

    deafen(&mut world, 0..6);
    world.detach("v");
    assert!(!world.view("v").fence_holds);
    deafen(&mut world, 0..0);
    world.write(A, "v", 0, 4096, 2).unwrap();
    assert!(!world.view("v").fence_holds);
    world.run(20 * SECOND);
    world.write(A, "v", 0, 4096, 3).unwrap();
    assert!(!world.view("v").fence_holds);
}

#[test]
fn reports_from_before_a_volume_existed_confirm_no_deletion() {
    let mut world = World::new(6);
    world.delay_heartbeats(3 * SECOND);
    world.create_on(A, "v", MIB);
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.hosts[A].is_cut_off = true;

    let check = AdminRequest::CheckDeletion(world.view("v").id);
    let (name, force) = ("v".into(), true);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
    assert_eq!(world.admin(check.clone()), Err(RefusalKind::Unconfirmed));
    world.run_until(|world| world.admin(check.clone()).is_ok());
}

#[test]
fn a_proposal_that_a_crash_has_left_takes_no_space_that_was_promised_since() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    for name in ["v", "w"] {
        world.create(name, 1024 * MIB).unwrap();
        world.attach(A, name, false).unwrap();
    }
    let open = |world: &mut World, name| {
        let attachment = world.find(A, name).unwrap().attachment;
        let (incarnation, after) = (Incarnation(1), world.record(name).generation);
        world.petition(A, &attachment, Petition::Open { incarnation, after })
    };

    deafen(&mut world, 0..4);
    assert_eq!(open(&mut world, "v"), Err(RefusalKind::Unavailable));
    world.restart_manager();
    deafen(&mut world, 0..0);
    open(&mut world, "w").unwrap();
    open(&mut world, "v").unwrap();
}

#[test]
fn a_former_member_stays_for_a_commit_that_an_old_copy_has_relearned() {
    let mut world = World::with_volume(7);
    let has_former = |world: &mut World| world.credentials("v").groups[0].former.is_some();
    world.commit(A, "v");
    let revision = world.record("v").revision;
    (world.servers.iter_mut()).for_each(|it| it.whole_at_most = revision);
    world.hosts[A].is_cut_off = true;
    let (name, drain) = (format!("s{}", world.group_of("v")[0]), true);
    (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    world.run_until(has_former);

    world.run(SECOND);
    let copy = world.manager.copy();
    world.hosts[A].is_cut_off = false;
    world.run_until(|world| world.record("v").shares[0].epoch.0 > 1);
    world.run(5 * SECOND);
    assert!(has_former(&mut world));

    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(SECOND);
    world.run(5 * SECOND);
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    world.run(5 * SECOND);
    assert!(has_former(&mut world));
}

#[test]
fn a_lost_deletion_that_one_member_has_stored_takes_no_effect_in_a_later_term() {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world.hosts[A].is_cut_off = true;
    deafen(&mut world, 1..6);
    let (name, force) = ("v".into(), true);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
    world.start_manager_on(copy, Provenance::Snapshot);
    deafen(&mut world, 0..1);
    world.run(SECOND);

    world.start_manager_on(world.manager.copy(), Provenance::Backup);
    deafen(&mut world, 0..0);
    world.run_until(|world| world.resume(false).is_ok());
    assert_eq!(world.read(A, "v", 0), Ok(1));
}
