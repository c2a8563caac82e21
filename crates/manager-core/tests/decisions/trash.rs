//! Deleted volumes wait in the trash, come back from there, and give way when their space is needed.

use std::time::Duration;

use stonework_control::message::{AdminRequest, Reply, Request};
use stonework_control::{Allowance, BackupRequest, RefusalKind, TenancyRequest, TrashRequest};
use stonework_map::{BLOCK_BYTES, VolumeId};

use crate::clones::{check, clone, open, roll_back};
use crate::tenants::{allow, ask, world_with_tenant};
use crate::world::*;

const BLOCK: u64 = BLOCK_BYTES as u64;
pub const TRASH_TIME: Duration = Duration::from_secs(600);

pub fn deletion(name: &str) -> AdminRequest {
    let (name, force) = (name.into(), true);
    AdminRequest::DeleteVolume { name, force }
}

fn restoration(id: VolumeId, name: &str) -> AdminRequest {
    let name = name.into();
    TrashRequest::Restore { id, name }.into()
}

pub fn delete(world: &mut World, name: &str) -> VolumeId {
    let id = world.view(name).id;
    world.admin(deletion(name)).unwrap();
    world.run_until(|it| it.admin(AdminRequest::CheckDeletion(id)).is_ok());
    id
}

fn restore(world: &mut World, id: VolumeId, name: &str) {
    world.run_until(|it| it.admin(restoration(id, name)) != Err(RefusalKind::Unconfirmed));
    let name = name.into();
    world.admin(AdminRequest::CheckName { name, id }).unwrap();
}

fn listing() -> AdminRequest {
    let (tenant, after) = (None, None);
    TrashRequest::List { tenant, after }.into()
}

fn names(listed: Result<Reply, RefusalKind>) -> Vec<String> {
    let Ok(Reply::Trash(views)) = listed else {
        panic!("{listed:?}")
    };
    views.into_iter().map(|it| it.name).collect()
}

pub fn trash(world: &mut World) -> Vec<String> {
    names(world.admin(listing()))
}

fn is_destroyed(world: &World, id: VolumeId) -> bool {
    let record = world.manager.records().find(|it| it.id == id).unwrap();
    record.is_deleted && record.keys.is_empty()
}

#[test]
fn a_volume_comes_back_with_its_snapshots_and_the_writes_that_only_its_log_had() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    world.snap("v@1");
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    world.kill_host(A);
    let id = delete(&mut world, "v");
    world.create("v", MIB).unwrap();
    assert_eq!(world.admin(restoration(id, "v")), Err(RefusalKind::Exists));

    for index in 0..3 {
        world.wipe(index);
        world.wait_ok();
    }
    world.restart_manager();
    restore(&mut world, id, "old");
    open(&mut world, B, "old");
    check(&mut world, B, "old", &[2]);
    world.detach("old");
    roll_back(&mut world, "old@1").unwrap();
    open(&mut world, B, "old");
    check(&mut world, B, "old", &[1]);
}

#[test]
fn a_volume_is_purged_when_its_time_is_up_and_its_clones_live_on() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    world.create("other", MIB).unwrap();
    world.snap("v@1");
    clone(&mut world, "v@1", "c").unwrap();
    let (_, other) = (delete(&mut world, "v"), delete(&mut world, "other"));
    world.run(TRASH_TIME - 10 * SECOND);
    assert_eq!(trash(&mut world), ["v", "other"]);

    world.run(20 * SECOND);
    assert!(trash(&mut world).is_empty() && is_destroyed(&world, other));
    assert_eq!(
        world.admin(restoration(other, "other")),
        Err(RefusalKind::NotFound)
    );
    open(&mut world, B, "c");
    check(&mut world, B, "c", &[1]);
}

#[test]
fn the_oldest_volumes_give_way_to_writes_and_the_others_stay() {
    let mut world = World::with_disks(6, 1024, 1 << 30).with_trash(TRASH_TIME);
    for (name, mebibytes) in [("old", 80), ("young", 8)] {
        world.create_on(A, name, mebibytes * MIB);
        world.fill(A, name, mebibytes, 1).unwrap();
        delete(&mut world, name);
        world.run(2 * SECOND);
    }
    assert_eq!(trash(&mut world), ["old", "young"]);
    world.create_on(B, "new", 128 * MIB);
    world.fill(B, "new", 128, 2).unwrap();
    assert_eq!(trash(&mut world), ["young"]);
}

#[test]
fn a_manager_on_any_old_state_finds_the_volume_in_the_trash() {
    for provenance in [Provenance::Snapshot, Provenance::Copy, Provenance::Backup] {
        for lacks_volume in [false, true] {
            let mut world = World::new(6).with_trash(TRASH_TIME);
            world.create("first", MIB).unwrap();
            let early = world.manager.copy();
            world.create_on(A, "v", MIB);
            world.write(A, "v", 0, BLOCK, 1).unwrap();
            let copy = if lacks_volume {
                early
            } else {
                world.manager.copy()
            };
            let id = delete(&mut world, "v");
            let namesake = world.create("v", MIB).map(|_| world.view("v").id).unwrap();

            world.start_manager_on(copy, provenance);
            world.run(20 * SECOND);
            world.resume(false).unwrap();
            assert_eq!(trash(&mut world), ["v"]);
            assert_eq!(world.view("v").id, namesake);
            restore(&mut world, id, "back");
            open(&mut world, B, "back");
            check(&mut world, B, "back", &[1]);
        }
    }
}

#[test]
fn an_old_state_purges_no_volume_that_has_been_restored_since() {
    for provenance in [Provenance::Snapshot, Provenance::Backup] {
        let mut world = World::with_volume(6).with_trash(TRASH_TIME);
        let id = delete(&mut world, "v");
        world.run(5 * SECOND);
        let copy = world.manager.copy();
        restore(&mut world, id, "v");
        open(&mut world, B, "v");
        world.write(B, "v", 0, BLOCK, 2).unwrap();
        world.run(TRASH_TIME);

        (0..6).for_each(|it| world.kill(it));
        world.start_manager_on(copy, provenance);
        world.run(TRASH_TIME + 20 * SECOND);
        let listed = world.call("manager", Request::Admin(listing()));
        assert!(
            listed.is_err() || names(listed) == ["v"],
            "a promise is broken: Lost: v is purged"
        );
        (0..6).for_each(|it| world.start(it));
        world.run(20 * SECOND);
        world.resume(false).unwrap();
        assert!(trash(&mut world).is_empty());
        world.write(B, "v", BLOCK, BLOCK, 3).unwrap();
        check(&mut world, B, "v", &[2, 3]);
    }
}

#[test]
fn a_crash_at_any_step_into_or_out_of_the_trash_is_not_taken_for_an_old_state() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    let id = world.view("v").id;
    let purge = TrashRequest::Purge(id).into();
    for request in [deletion("v"), restoration(id, "w"), deletion("w"), purge] {
        (1..6).for_each(|it| world.kill(it));
        world.post("manager", Request::Admin(request));
        world.run(3 * SECOND);
        world.restart_manager();
        (1..6).for_each(|it| world.start(it));
        world.run(30 * SECOND);
        assert!(!world.manager.is_recovering());
    }
    assert!(is_destroyed(&world, id));
}

#[test]
fn a_tenant_has_its_quota_back_at_once_and_sees_only_its_own_trash() {
    let (world, tenant) = world_with_tenant();
    let mut world = world.with_trash(TRASH_TIME);
    world.snap("t:v@1");
    let (own, others) = (delete(&mut world, "t:v"), delete(&mut world, "v"));
    assert_eq!(names(ask(&mut world, &tenant, listing())), ["t:v"]);
    for id in [others, VolumeId(999)] {
        for request in [
            restoration(id, "t:x"),
            TrashRequest::Purge(id).into(),
            TrashRequest::Show(id).into(),
        ] {
            assert_eq!(
                ask(&mut world, &tenant, request),
                Err(RefusalKind::NotFound)
            );
        }
    }
    assert_eq!(
        ask(&mut world, &tenant, restoration(own, "x")),
        Err(RefusalKind::Forbidden)
    );

    allow(&mut world, Allowance::new(7 * MIB));
    assert_eq!(
        ask(&mut world, &tenant, restoration(own, "t:a")),
        Err(RefusalKind::OverQuota)
    );
    allow(&mut world, Allowance::new(8 * MIB));
    ask(&mut world, &tenant, restoration(own, "t:b")).unwrap();

    delete(&mut world, "t:b");
    let name = "t".into();
    (world.admin(TenancyRequest::RemoveTenant { name }.into())).unwrap();
    assert_eq!(trash(&mut world), ["v"]);
}

#[test]
fn a_volume_is_not_deleted_again_before_it_has_left_the_trash() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    let id = delete(&mut world, "v");
    world.run(SECOND);
    world.post("manager", Request::Admin(restoration(id, "w")));
    let early = world.post("manager", Request::Admin(deletion("w")));
    assert_eq!(world.answer(early), Err(RefusalKind::Unavailable));
    world.run(SECOND);
    delete(&mut world, "w");
}

#[test]
fn a_rollback_that_a_deletion_has_overtaken_is_made_in_the_trash() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    world.snap("v@1");
    clone(&mut world, "v@1", "c").unwrap();
    world.write(A, "v", 0, BLOCK, 2).unwrap();
    world.detach("v");
    let (id, volume, snapshot) = (world.view("v").id, "v".into(), "1".into());
    world.post(
        "manager",
        Request::Admin(AdminRequest::RollBack { volume, snapshot }),
    );
    world.post("manager", Request::Admin(deletion("v")));
    world.run(SECOND);
    restore(&mut world, id, "v");
    open(&mut world, B, "v");
    check(&mut world, B, "v", &[1]);
}

#[test]
fn a_volume_keeps_the_notes_of_its_back_ups_in_the_trash() {
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    (world.admin(BackupRequest::Ask { volume: "v".into() }.into())).unwrap();
    let id = delete(&mut world, "v");
    restore(&mut world, id, "v");
    let shown = world.admin(BackupRequest::Show { volume: "v".into() }.into());
    assert!(matches!(shown, Ok(Reply::Backups(views)) if views[0].requested));
}
