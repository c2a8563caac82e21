//! Hosts claim their attachments from a restored manager: running guests lose none, and liars gain none.

use futures::FutureExt;
use stonework_control::message::{AdminRequest, NodeRequest, Request};
use stonework_control::{Attachment, Role, SignedAttachment};
use stonework_map::{Access, Grants, Incarnation, Mode, Petition};

use crate::world::*;

fn write(world: &mut World, host: usize) {
    let (offset, data) = (0, vec![1; 4096].into());
    let task = world.request(host, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(task).unwrap();
}

/// Both hosts write to `v`, and the manager starts on a back-up that knows only of `a`.
fn forget_a_sharer(provenance: Provenance) -> World {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    world.share(A, "v");
    let backup = world.manager.copy();
    world.share(B, "v");
    [A, B].into_iter().for_each(|host| write(&mut world, host));
    world.run(SECOND);
    world.start_manager_on(backup, provenance);
    world
}

#[test]
fn a_claim_that_comes_before_the_check_of_its_log_outlasts_a_prompt_resume() {
    for provenance in [Provenance::Backup, Provenance::Copy, Provenance::Snapshot] {
        let mut world = forget_a_sharer(provenance);
        world.servers.iter_mut().for_each(|it| it.is_deaf = true);
        world.run(10 * SECOND);
        (0..6).for_each(|index| world.restart(index));
        world.servers.iter_mut().for_each(|it| it.is_deaf = false);
        world.run_until(|world| world.resume(false).is_ok());
        world.run(10 * SECOND);
        assert_eq!(world.view("v").attachments.len(), 2);
        write(&mut world, B);
    }
}

#[test]
fn an_unfinished_detach_in_an_old_copy_ends_no_later_attachment() {
    let mut world = World::with_volume(6);
    world.restart_manager();
    world.run(10 * SECOND);
    let (volume, node) = ("v".into(), None);
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
    let copy = world.manager.copy();
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run(10 * SECOND);
    crate::clones::open(&mut world, B, "v");
    write(&mut world, B);
    world.run(10 * SECOND);

    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.start_manager_on(copy, Provenance::Copy);
    world.hold_heartbeats(5 * SECOND);
    world.run(4 * SECOND);
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run(10 * SECOND);
    world.run_until(|world| world.resume(false).is_ok());
    world.run(10 * SECOND);
    assert_eq!(world.view("v").attachments.len(), 1);
    write(&mut world, B);
}

#[test]
fn a_prompt_resume_leaves_the_hosts_time_to_find_the_manager() {
    let mut world = forget_a_sharer(Provenance::Backup);
    world.hosts[B].watch_at = Some(world.now + 2 * SECOND);
    world.run_until(|world| world.resume(false).is_ok());
    world.run(10 * SECOND);
    assert_eq!(world.view("v").attachments.len(), 2);
}

#[test]
fn a_recovering_manager_lets_no_sharer_take_the_volume_for_itself() {
    let mut world = forget_a_sharer(Provenance::Backup);
    world.hosts[B].is_cut_off = true;
    world.run(10 * SECOND);
    world.hosts[A].seen = 0;
    world.run(10 * SECOND);
    write(&mut world, A);
    assert!(world.record("v").is_shared());
    write(&mut world, B);

    world.resume(false).unwrap();
    world.run(10 * SECOND);
    write(&mut world, A);
    assert_eq!(world.credentials("v").demands.mode, Mode::Shared);
}

#[test]
fn sharers_outlast_their_log_while_the_manager_recovers() {
    let mut world = forget_a_sharer(Provenance::Backup);
    world.run(5 * SECOND);
    let log = world.record("v").log.id;
    for index in 0..64 {
        let (offset, data) = (index << 16, vec![2; 1 << 16].into());
        let task = world.request(B, "v", stonework_volume::Request::Write { offset, data });
        world.wait_for(task).unwrap();
    }
    assert_ne!(world.record("v").log.id, log);
}

/// Any host can begin a new epoch of grants, by saying often enough that it has restarted.
fn turn_the_epoch(world: &mut World, attachment: &Attachment) {
    for number in 1..Grants::MAX_FENCED as u128 + 3 {
        let SignedAttachment { credentials, .. } = world.find(A, "v").unwrap();
        let (incarnation, after) = (Incarnation(number << 32), credentials.demands.claim.number);
        (world.petition(A, attachment, Petition::Claim { incarnation, after })).unwrap();
    }
}

#[test]
fn the_proof_of_an_ended_attachment_undoes_no_takeover() {
    let mut world = World::with_volume(6);
    let ended = world.find(A, "v").unwrap().attachment;
    world.attach(A, "v", true).unwrap();
    let present = world.find(A, "v").unwrap().attachment;
    turn_the_epoch(&mut world, &present);
    world.open(A, "v");
    let (volume, node, force) = ("v".into(), "b".into(), false);
    let standby = AdminRequest::AttachStandby {
        volume,
        node,
        force,
    };
    world.admin(standby).unwrap();
    world.start_manager_on(world.manager.copy(), Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());

    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.attach(B, "v", true).unwrap();
    let claim = Request::Node(NodeRequest::Claim(vec![ended]));
    world.call("a", claim).unwrap();
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run_until(|world| world.view("v").fence_holds);
    assert!(world.find(A, "v").is_err() && world.find(B, "v").is_ok());
}

#[test]
fn a_holder_that_has_missed_an_epoch_of_grants_keeps_its_volume() {
    let mut world = World::with_volume(6);
    let (backup, own) = (world.manager.copy(), world.find(A, "v").unwrap().attachment);
    world.hosts[A].is_cut_off = true;
    world.run(5 * SECOND);
    turn_the_epoch(&mut world, &own);
    world.start_manager_on(backup, Provenance::Backup);
    world.hosts[A].is_cut_off = false;
    world.run(5 * SECOND);
    world.resume(false).unwrap();
    assert_eq!(world.find(A, "v").unwrap().attachment.id, own.id);
}

/// A further sharer needs no record, so nothing tells a snapshot that it lacks one.
#[test]
fn a_snapshot_confirms_no_detach_of_a_sharer_that_it_lacks() {
    detach_on_a_snapshot_that_lacks_b(&["b"]);
}

#[test]
fn no_grant_is_left_once_a_snapshot_has_detached_each_sharer_that_it_knows() {
    detach_on_a_snapshot_that_lacks_b(&["a", "c"]);
}

fn detach_on_a_snapshot_that_lacks_b(nodes: &[&str]) {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    let (name, key, role) = ("c".into(), key("c").public(), Role::Client);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    let (volume, node, access, force) = ("v".into(), "c".into(), Access::Shared, false);
    (world.admin(AdminRequest::Attach {
        volume,
        node,
        access,
        force,
    }))
    .unwrap();
    world.share(A, "v");
    write(&mut world, A);
    let snapshot = world.manager.copy();
    world.share(B, "v");
    write(&mut world, B);
    let epoch_of_grant = world.record("v").grants.epoch;
    world.hosts[B].is_cut_off = true;
    world.start_manager_on(snapshot, Provenance::Snapshot);

    for &node in nodes {
        let (volume, node) = ("v".into(), Some(node.into()));
        world.admin(AdminRequest::Detach { volume, node }).unwrap();
    }
    world.run_until(|world| world.view("v").fence_holds);
    // The close stops a correct host. A faulty one would show its grant to the next shared log.
    assert!(
        world.record("v").grants.epoch > epoch_of_grant,
        "a promise is broken: Fence: the servers still honour a detached host's grant"
    );

    let (offset, data) = (0, vec![2; 4096].into());
    let task = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.run(10 * SECOND);
    assert!(
        !matches!(task.now_or_never(), Some(Ok(_))),
        "a promise is broken: Fence: a detached host has written"
    );
}

#[test]
fn a_start_costs_a_new_epoch_only_at_its_first_detach_of_a_stranger() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    write(&mut world, A);
    let first = world.record("v").grants.epoch;
    world.restart_manager();

    let [known, unknown, again] = [(); 3].map(|()| {
        let (volume, node) = ("v".into(), Some("b".into()));
        world.admin(AdminRequest::Detach { volume, node }).unwrap();
        world.run_until(|world| world.view("v").fence_holds);
        write(&mut world, A);
        world.record("v").grants.epoch
    });
    assert!(first == known && known < unknown && unknown == again);
}

#[test]
fn a_takeover_or_a_detach_of_all_voids_the_grants_of_earlier_terms() {
    for is_takeover in [false, true] {
        let mut world = World::with_volume(6);
        let first = world.record("v").grants.epoch;
        world.restart_manager();
        if !is_takeover {
            world.detach("v");
        }
        world.attach(B, "v", is_takeover).unwrap();
        world.open(B, "v");
        assert!(world.record("v").grants.epoch > first);
        world.write(B, "v", 0, 4096, 2).unwrap();
        assert!(world.write(A, "v", 0, 4096, 3).is_err());
    }
}
