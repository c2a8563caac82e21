//! Snapshots and rollbacks under a manager whose database is not the newest.

use futures::FutureExt;
use stonework_control::message::{AdminRequest, Request};
use stonework_control::{RefusalKind, Role, temporary_snapshot_name};
use stonework_map::Access;
use stonework_task::Task;
use stonework_volume as volume;

use crate::clones::{clone, open, roll_back, with_image};
use crate::world::*;

fn write(world: &mut World, host: usize) -> Task<Result<volume::Reply, volume::Error>> {
    let (offset, data) = (0, vec![2; 4096].into());
    world.request(host, "v", volume::Request::Write { offset, data })
}

/// The manager has `v@s`, and has yet to hear of a later write and of `v@later`.
fn on_an_old_copy() -> World {
    let mut world = World::with_volume(6);
    world.snap("v@s");
    world.detach("v");
    world.run(SECOND);
    let copy = world.manager.copy();
    open(&mut world, A, "v");
    world.snap("v@later");
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.detach("v");
    world.run(SECOND);

    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(5 * SECOND);
    world
}

#[test]
fn no_request_is_confirmed_that_a_recovery_has_dropped() {
    let (volume, snapshot) = ("v".into(), "s".into());
    for request in [
        AdminRequest::RollBack { volume, snapshot },
        delete_snapshot("v@s", true),
        create_snapshot("v@later"),
    ] {
        let mut world = on_an_old_copy();
        let once @ Request::Once(stamp, _) = world.stamped(request) else {
            panic!()
        };
        world.call("manager", once.clone()).unwrap();
        world.servers.iter_mut().for_each(|it| it.is_deaf = false);
        world.run(20 * SECOND);
        world.vouch_for("manager");
        world.run_until(|it| it.resume(false).is_ok());

        let check = Request::Admin(AdminRequest::CheckChange(stamp.key));
        assert_eq!(
            [check, once].map(|it| world.call("manager", it).err()),
            [Some(RefusalKind::Overtaken); 2],
            "a promise is broken: Wrong: it passes for done"
        );
    }
}

#[test]
fn a_restore_keeps_the_mark_of_an_unfinished_import() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    let backup = world.manager.copy();

    let importer = "import-0123abcd";
    let (name, key, role) = (importer.into(), key(importer).public(), Role::Ephemeral);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    world.admin(attach("v", importer, false)).unwrap();
    world.snap("v@unfinished-import-0123abcd");

    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|it| it.resume(false).is_ok());
    assert_eq!(
        world.attach(A, "v", true).err(),
        Some(RefusalKind::InUse),
        "a promise is broken: Wrong: a guest gets half an image"
    );
    world.unsnap("v@unfinished-import-0123abcd");
    world.attach(A, "v", false).unwrap();
}

#[test]
fn a_recovery_leaves_no_temporary_snapshot_without_its_client() {
    let mut world = World::with_volume(6);
    world.snap("v@temporary-by-hand");
    let copy = world.manager.copy();

    let (name, key, role) = ("export".into(), key("export").public(), Role::Ephemeral);
    let temporary = format!("v@{}", temporary_snapshot_name(&key));
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    world.snap(&temporary);
    world.run(SECOND);

    world.start_manager_on(copy, Provenance::Snapshot);
    world.run(20 * SECOND);
    world.vouch_for("manager");
    assert_eq!(world.snapshots("v").len(), 2, "the client may yet call");
    world.run_until(|it| it.resume(false).is_ok());
    world.run(5 * SECOND);
    let names = Vec::from_iter(world.snapshots("v").into_iter().map(|(name, _)| name));
    assert_eq!(
        names,
        ["temporary-by-hand"],
        "a promise is broken: Wrong: it stays for ever"
    );
}

#[test]
fn no_snapshot_is_taken_that_would_pass_for_an_abandoned_one() {
    let refusal = World::with_volume(6).admin(create_snapshot("v@temporary-0123456789abcdef"));
    assert_eq!(refusal.err(), Some(RefusalKind::Invalid));
}

#[test]
fn an_old_copy_does_not_say_that_a_snapshot_which_it_lacks_is_gone() {
    let refusal = on_an_old_copy().admin(delete_snapshot("v@later", true));
    assert_eq!(refusal, Err(RefusalKind::Unconfirmed));
}

#[test]
fn a_rollback_ends_a_sharer_that_an_old_copy_lacks() {
    roll_back_beside_an_unknown_sharer(|name| AdminRequest::Detach {
        volume: "v".into(),
        node: Some(name),
    });
}

#[test]
fn a_rollback_ends_a_sharer_that_an_old_copy_lacks_after_a_node_was_removed() {
    roll_back_beside_an_unknown_sharer(|name| AdminRequest::RemoveNode {
        name,
        force: true,
        revoke: false,
    });
}

/// `dismiss` ends the last attachment that the old copy knows.
fn roll_back_beside_an_unknown_sharer(dismiss: fn(String) -> AdminRequest) {
    let mut world = World::with_volume(6);
    world.snap("v@s");
    world.detach("v");
    let share = |world: &mut World, host| {
        let (name, key, role) = ("c".into(), key("c").public(), Role::Client);
        (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
        let (volume, node, access, force) = ("v".into(), "c".into(), Access::Shared, false);
        world
            .admin(AdminRequest::Attach {
                volume,
                node,
                access,
                force,
            })
            .unwrap();
        world.share(host, "v");
        let task = write(world, host);
        world.wait_for(task).unwrap();
    };
    share(&mut world, A);
    let copy = world.manager.copy();
    share(&mut world, B);
    world.hosts[B].is_cut_off = true;
    world.start_manager_on(copy, Provenance::Snapshot);

    let (volume, node) = ("v".into(), Some("a".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
    world.admin(dismiss("c".into())).unwrap();
    roll_back(&mut world, "v@s").unwrap();
    world.run_until(|it| it.view("v").fence_holds);
    share(&mut world, A);
    let task = write(&mut world, B);
    world.run(20 * SECOND);
    assert!(
        !matches!(task.now_or_never(), Some(Ok(_))),
        "a promise is broken: Wrong: a guest from before the rollback has written"
    );
}

#[test]
fn a_clone_that_a_recovery_has_done_without_keeps_only_the_snapshot_that_it_inherits() {
    let mut world = with_image(World::new(6), 4);
    world.snap("image@2");
    let inherited = world.record("image").pins[0].id;
    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(SECOND / 10);
    let backup = world.manager.copy();
    clone(&mut world, "image@1", "c").unwrap();
    world.run(SECOND);
    (6..12).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run(5 * SECOND);
    world.resume(true).unwrap();

    world.unsnap("image@1");
    world.unsnap("image@2");
    world.run(30 * SECOND);
    let pins = Vec::from_iter(world.record("image").pins.iter().map(|it| it.id));
    assert_eq!(pins, [inherited], "a promise is broken: Stall: a deletion");
}

#[test]
fn an_old_copy_survives_a_rollback_to_a_snapshot_whose_deletion_is_proposed() {
    let mut world = with_image(World::new(6), 1);
    let copy = world.manager.copy();
    world
        .servers
        .iter_mut()
        .for_each(|it| it.disk_delay = SECOND);
    world.admin(delete_snapshot("image@1", true)).unwrap();
    world.run(SECOND / 10);
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(20 * SECOND);

    roll_back(&mut world, "image@1").unwrap();
    world.admin(delete_snapshot("image@1", true)).unwrap();
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run(40 * SECOND);
    world.vouch_for("manager");
    world.run_until(|it| it.resume(false).is_ok());
    assert_eq!(world.snapshots("image"), []);
}

/// The deletion reaches one member, which a manager on a snapshot from before hears late.
#[test]
fn a_failed_deletion_of_a_snapshot_does_not_take_effect_after_a_rollback_and_a_restore() {
    for (records_before_the_cut, is_idle) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut world = World::with_volume(6);
        world.snap("v@s");
        if is_idle {
            world.detach("v");
        }
        world.run(5 * SECOND);
        let (copy, revision) = (world.manager.copy(), world.record("v").revision);

        (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 10);
        let cut =
            |world: &mut World| (world.servers[1..].iter_mut()).for_each(|it| it.is_deaf = true);
        if records_before_the_cut == 0 {
            cut(&mut world);
        }
        world.admin(delete_snapshot("v@s", true)).unwrap();
        cut(&mut world);
        world.hold_heartbeats(2 * SECOND);
        world.run(SECOND);
        assert_eq!(
            world.record("v").revision,
            revision + records_before_the_cut
        );

        world.servers.iter_mut().for_each(|it| it.is_deaf = false);
        world.kill(0);
        world.start_manager_on(copy.clone(), Provenance::Snapshot);
        world.run(5 * SECOND);
        world.start(0);
        world.run_until(|it| it.resume(false).is_ok());
        let listed = world.snapshots("v");

        world.kill(5);
        world.start_manager_on(copy, Provenance::Backup);
        world.run(10 * SECOND);
        world.resume(true).unwrap();
        assert_eq!(world.snapshots("v"), listed);
    }
}
