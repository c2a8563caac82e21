//! Managers that are lost in the middle of a deletion.

use std::ops::Range;
use std::time::Duration;

use stonework_control::message::{AdminRequest, Request, Response};
use stonework_control::{RefusalKind, SignedOpenAttachment, SignedRecord};
use stonework_map::{Access, Group, Signed, Volume, VolumeId};

use super::recovery::{
    count_discarding, delete_by_force, forget, is_recovering, pause_all_but, pause_servers,
    prove_attachment, resume, resume_without_confirming,
};
use super::schedules::Rows;
use super::world::{GIB, GRACE, SECOND, World};

/// Every server confirms the announcement of the deletion of `v`. Those that are not `hearing` are
/// cut off before they get the deletion itself, which is returned.
pub fn sign_deletion_for(world: &mut World, hearing: Range<usize>) -> Signed<Volume> {
    let id = world.volume().id;
    for (index, server) in world.servers.iter_mut().enumerate() {
        server.misses_deletions = !hearing.contains(&index);
    }
    delete_by_force(world);
    world.run(2 * SECOND);
    (world.servers.iter_mut()).for_each(|server| server.misses_deletions = false);

    let deletion = world.manager.registry().volumes[&id].record.clone();
    assert!(deletion.claim().deleted);
    deletion
}

fn check(world: &mut World, id: VolumeId) -> Result<(), RefusalKind> {
    let response = world.admin(AdminRequest::CheckDeletion(id));
    response.map(drop).map_err(|refusal| refusal.kind)
}

fn with_holder(code: &str, width: usize) -> (World, VolumeId) {
    let mut world = World::new(width);
    world.create("v", code, GIB).unwrap();
    world.attach_and_open("a", Access::Exclusive);
    world.run(5 * SECOND);
    let id = world.volume().id;
    (world, id)
}

/// The first f servers lie, and hide all of the deletion until the admin has had an answer. They
/// then show it to a manager on any of three states, as does the lost manager, which still runs.
#[test]
fn what_the_admin_is_told_of_a_lost_deletion_stays_true() {
    for (code, width, faults) in [("4+2", 6, 1), ("8+4", 12, 2)] {
        for (heard, absent) in (0..=3 * faults + 1).flat_map(|it| [(it, 0), (it, 2 * faults)]) {
            let (mut world, id) = with_holder(code, width);
            let live = world.manager.registry().volumes[&id].record.clone();
            let before = world.copy_rows();
            let deletion = sign_deletion_for(&mut world, 0..heard);
            let was_confirmed = check(&mut world, id).is_ok();
            assert_eq!(was_confirmed, heard > 3 * faults);
            let after = world.copy_rows();
            let lost_manager = world.swap_manager(None);

            (0..faults).for_each(|liar| world.servers[liar].take(live.clone()));
            pause_servers(&mut world, false);
            (faults..faults + absent).for_each(|index| world.servers[index].paused = true);
            world.restart_manager_on(before.clone());
            resume(&mut world, true).unwrap();
            world.run(5 * SECOND);
            let told = check(&mut world, id);
            let is_deleted = heard > faults + absent;
            assert_eq!(told.err(), (!is_deleted).then_some(RefusalKind::Overtaken));

            let current = world.swap_manager(Some(lost_manager));
            pause_servers(&mut world, false);
            world.run(5 * SECOND);
            world.swap_manager(Some(current));
            for rows in [world.copy_rows(), before, after] {
                world.restart_manager_on(rows);
                (0..faults).for_each(|liar| world.servers[liar].take(deletion.clone()));
                resume(&mut world, false).unwrap();
                world.run(5 * SECOND);
                assert_eq!(check(&mut world, id), told);
                assert_eq!(
                    count_discarding(&world, id),
                    if is_deleted { width } else { 0 }
                );
            }
        }
    }
}

/// The second manager withdraws the announcement, but is lost before any server hears of that.
#[test]
fn a_deletion_is_not_called_lost_while_it_can_still_be_obeyed() {
    let (mut world, id) = with_holder("4+2", 6);
    let copy = world.copy_rows();
    let deletion = sign_deletion_for(&mut world, 0..0);
    world.restart_manager_on(copy.clone());
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Unconfirmed));

    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Unconfirmed));

    world.restart_manager_on(copy);
    world.servers[0].take(deletion);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// The admin has been told that the deletion is not in force. The manager that has it comes back, or
/// is started again, and hears only the liar and the servers that know of no other manager.
#[test]
fn a_lost_manager_deletes_nothing() {
    for restarts in [false, true] {
        let (mut world, id) = with_holder("4+2", 6);
        let copy = world.copy_rows();
        pause_servers(&mut world, true);
        world.run(2 * SECOND);
        delete_by_force(&mut world);
        let lost_manager = world.swap_manager(None);
        world.restart_manager_on(copy);
        pause_all_but(&mut world, 2..6);
        world.run(5 * SECOND);
        assert_eq!(check(&mut world, id), Err(RefusalKind::Overtaken));

        world.swap_manager(Some(lost_manager));
        if restarts {
            world.restart_manager(SECOND);
        }
        world.kill(2);
        world.start(2);
        pause_all_but(&mut world, 0..3);
        world.run(10 * SECOND);
        let is_deleted = world
            .servers
            .iter()
            .any(|it| it.volumes.get(&id).is_some_and(|it| it.deleted));
        assert!(!is_deleted, "the holder has lost its volume");

        pause_servers(&mut world, false);
        resume(&mut world, false).unwrap();
        world.run(5 * SECOND);
        world.attach_and_open("a", Access::Exclusive);
        assert_eq!(world.volume().id, id);
    }
}

/// The old `v` is deleted while its servers are away, and so is the new one, whose servers are not.
#[test]
fn a_deletion_is_not_confirmed_while_an_older_volume_of_that_name_can_come_back() {
    let (mut world, [old, new], _) = use_name_again(|_| {}, create_v);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    pause_all_but(&mut world, NEW_SERVERS);
    world.run(10 * SECOND);
    delete_unnamed(&mut world, old);
    delete_by_force(&mut world);
    world.run(5 * SECOND);
    assert_eq!(count_discarding(&world, new), 6);
    assert_eq!(check(&mut world, new), Err(RefusalKind::Unconfirmed));

    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert_eq!([old, new].map(|id| check(&mut world, id)), [Ok(()); 2]);
}

/// The manager is forced on without the servers, and so lacks the deletion, which the admin repeats.
/// Another recovery gives that up.
#[test]
fn an_announcement_outranks_no_confirmed_deletion() {
    let (mut world, id) = with_holder("4+2", 6);
    let copy = world.copy_rows();
    sign_deletion_for(&mut world, 0..4);
    assert_eq!(check(&mut world, id), Ok(()));

    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    delete_by_force(&mut world);
    world.restart_manager(SECOND);
    resume(&mut world, true).unwrap();
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// N741: the fourth server confirms a deletion, and its successor gets in sync without syncing that.
#[test]
fn a_move_does_not_end_before_its_joiner_keeps_what_was_confirmed() {
    let mut world = World::with_volume(6);
    let (id, copy) = (world.volume().id, world.copy_rows());
    let live = world.manager.registry().volumes[&id].record.clone();
    (4..6).for_each(|index| world.servers[index].syncs_only_through = Some(0));
    delete_by_force(&mut world);
    world.run(2 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
    world.add_server("rack-3");
    world.servers[6].syncs_only_through = Some(0);
    world.drain(3).unwrap();
    world.run(GRACE);

    // The first server lies, and the last three lose power.
    for index in [0, 4, 5, 6] {
        world.servers[index].take(live.clone());
    }
    (1..4).for_each(|index| world.servers[index].paused = true);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    let attached = world.attach("a", Access::Exclusive, false);
    assert!(attached.is_err(), "a deleted volume is back");
}

/// N811: a manager starts on the lost one's database, and hears only the liar at first. Another
/// starts on a copy from that moment, and must still be shown the term that the servers had promised.
#[test]
fn a_recovering_manager_does_not_hide_another_ones_term() {
    let (mut world, id) = with_holder("4+2", 6);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    delete_by_force(&mut world);
    world.restart_manager(SECOND);
    world.run(SECOND);
    let lost = world.copy_rows();
    world.restart_manager_on(copy);
    pause_all_but(&mut world, 1..6);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Overtaken));

    world.restart_manager_on(lost);
    pause_all_but(&mut world, 0..1);
    world.run(SECOND);
    let lost = world.copy_rows();
    pause_servers(&mut world, false);
    world.run(5 * SECOND);

    world.restart_manager_on(lost);
    world.run(5 * SECOND);
    let volume = world.manager.registry().volume(id);
    assert!(!volume.deleted, "the holder has lost its volume");
}

/// N813: the attachment is from before a recovery, so the manager asks its host for a proof.
#[test]
fn no_grant_brings_back_an_attachment_of_a_volume_that_is_being_deleted() {
    let mut world = World::with_volume(6);
    let opened = world.attach_and_open("a", Access::Exclusive);
    forget(&mut world, |it| it.create("w", "4+2", GIB).unwrap());
    world.run(5 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    delete_by_force(&mut world);
    let refusal = prove_attachment(&mut world, "a", &opened).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::NotAttached);
}

/// N950: the manager is forced on without the servers, and so lists a volume that is deleted, or
/// even discarded. The admin deletes it again before they are back.
#[test]
fn a_repeated_deletion_ends_when_the_first_turns_up() {
    for heard in [4, 6] {
        let (mut world, id) = with_holder("4+2", 6);
        let copy = world.copy_rows();
        sign_deletion_for(&mut world, 0..heard);
        pause_servers(&mut world, true);
        world.restart_manager_on(copy);
        resume(&mut world, true).unwrap();
        delete_by_force(&mut world);

        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        let settled = world.manager.registry().volume(id).clone();
        world.run(SECOND);
        let latest = world.manager.registry().volume(id);
        assert_eq!(*latest, settled, "the manager signs without end");
        assert_eq!(check(&mut world, id), Ok(()));
        assert_eq!(count_discarding(&world, id), 6);
    }
}

/// Only the second server has the deletion, and says so. It returns on an old disk, catches up from
/// its peers, and is away for `absence`. Three others then confirm, of which the first lies.
fn confirm_beside_a_witness_that_has_lost_its_disk(absence: Duration) {
    let (mut world, id) = with_holder("4+2", 6);
    let live = world.manager.registry().volumes[&id].record.clone();
    let copy = world.copy_rows();
    sign_deletion_for(&mut world, 1..2);
    pause_servers(&mut world, true);
    world.servers[1].take(live.clone());
    world.run(absence);
    for index in [0, 2, 3] {
        world.kill(index);
        world.start(index);
    }
    world.run(SECOND);
    let was_confirmed = check(&mut world, id).is_ok();

    world.servers[0].take(live);
    pause_servers(&mut world, false);
    (2..4).for_each(|index| world.servers[index].paused = true);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    let is_back = check(&mut world, id) == Err(RefusalKind::Overtaken);
    assert!(!(was_confirmed && is_back), "a deleted volume is back");
}

/// N953.
#[test]
fn a_server_that_is_down_confirms_nothing() {
    confirm_beside_a_witness_that_has_lost_its_disk(10 * SECOND);
}

#[test]
fn nor_does_one_that_has_lost_its_disk_before_it_is_missed() {
    confirm_beside_a_witness_that_has_lost_its_disk(Duration::ZERO);
}

/// N954: two servers have never heard of the manager that says "not in force". Two more lose their
/// promises with their disks, in turn, and catch up from their peers. The lost database then returns.
#[test]
fn a_deletion_stays_out_of_force_though_servers_lose_their_promises_in_turn() {
    let (mut world, id) = with_holder("4+2", 6);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    delete_by_force(&mut world);
    let lost = world.copy_rows();
    world.restart_manager_on(copy);
    pause_all_but(&mut world, 2..6);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Overtaken));

    let relayed = world.manager.registry().volumes[&id].record.clone();
    for index in 2..4 {
        world.kill(index);
        world.start(index);
        world.servers[index].take(relayed.clone());
    }
    pause_all_but(&mut world, 0..4);
    world.restart_manager_on(lost);
    world.run(10 * SECOND);
    let volume = world.manager.registry().volume(id);
    assert!(!volume.deleted, "the holder has lost its volume");
}

/// N1043: four servers confirm a deletion, and the manager starts on an old copy. Two of them are
/// without their disks, in turn, as they promise its term. The first catches up out of its hearing.
#[test]
fn promises_from_different_times_do_not_undo_a_confirmed_deletion() {
    let (mut world, id) = with_holder("4+2", 6);
    pause_all_but(&mut world, 0..4);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    let deletion = sign_deletion_for(&mut world, 0..4);
    assert_eq!(check(&mut world, id), Ok(()));

    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    (4..6).for_each(|index| world.servers[index].paused = false);
    for index in 0..2 {
        world.kill(index);
        world.start(index);
        world.run(SECOND);
        world.servers[index].paused = true;
        world.run(SECOND);
        world.servers[index].take(deletion.clone());
    }
    let _ = world.attach("b", Access::Exclusive, true);

    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()), "a deleted volume is back");
}

/// Each server's report takes so long that the manager has declared it down. Its link stays.
fn report_slowly(world: &mut World) {
    for _ in 0..20 {
        pause_servers(world, true);
        world.run(4 * SECOND + SECOND / 2);
        pause_servers(world, false);
        world.run(SECOND / 10);
    }
}

/// N1282.
#[test]
fn servers_that_are_heard_only_every_few_seconds_end_the_staleness_check() {
    let mut world = World::with_volume(6);
    world.restart_manager(SECOND);
    report_slowly(&mut world);
    pause_servers(&mut world, true);
    world.attach("a", Access::Exclusive, false).unwrap();
}

#[test]
fn they_also_show_a_recovering_manager_their_records() {
    let mut world = World::new(6);
    let copy = world.copy_rows();
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    world.restart_manager_on(copy);
    report_slowly(&mut world);
    let registry = world.manager.registry();
    assert!(registry.meta.is_recovering && registry.unheard.is_empty());
}

#[test]
fn they_also_confirm_a_deletion() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    let name = "v".into();
    let request = AdminRequest::DeleteVolume { name, force: true };
    world.send("admin", Request::Admin(request));
    report_slowly(&mut world);
    pause_servers(&mut world, true);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// The servers have promised at one moment, which no later restart or absence undoes.
#[test]
fn a_group_stays_up_to_date_when_its_members_leave() {
    let mut world = World::with_volume(6);
    world.restart_manager(SECOND);
    world.run(SECOND);
    (0..6).for_each(|index| world.kill(index));
    world.run(10 * SECOND);
    world.start(0);
    world.run(SECOND);
    world.attach("a", Access::Exclusive, false).unwrap();
}

/// N1040: the admin has deleted `v`, and has made another, which `a` holds. The host's proof comes
/// before the servers' records, or after them.
#[test]
fn a_restore_gives_a_name_to_the_last_volume_that_had_it() {
    for is_host_first in [false, true] {
        let mut world = World::with_volume(6);
        let (old, copy) = (world.volume().id, world.copy_rows());
        delete_by_force(&mut world);
        world.create("v", "4+2", 4 * GIB).unwrap();
        let opened = world.attach_and_open("a", Access::Exclusive);
        world.run(3 * SECOND);

        world.restart_manager_on(copy);
        if !is_host_first {
            world.run(3 * SECOND);
        }
        let groups = world.servers[0].signed_groups();
        world.manager.learn_from_records(&groups);
        prove_attachment(&mut world, "a", &opened).unwrap();
        resume(&mut world, false).unwrap();

        let registry = world.manager.registry();
        let owner = registry.volume_names().get("v");
        assert_eq!(owner, Some(&opened.volume.claim().id));
        assert!(registry.is_deleted(old));
        assert_eq!(registry.volume_names().len(), 1);
    }
}

/// The admin gives the name with `rename`, and the volume that `a` holds under it turns up only then.
#[test]
fn an_old_grant_takes_no_name_that_the_admin_has_given_since() {
    let mut opened = None;
    let open = |world: &mut World| opened = Some(world.attach_and_open("a", Access::Exclusive));
    let (mut world, [_, new], _) = use_name_again(open, rename_another_to_v);
    pause_servers(&mut world, false);
    world.run(3 * SECOND);
    prove_attachment(&mut world, "a", &opened.unwrap()).unwrap();
    assert_eq!(world.volume().id, new);
}

fn rename(world: &mut World, id: VolumeId, name: &str) -> Response {
    world.give_name(AdminRequest::Rename {
        old: format!("recovered-volume-{id}"),
        new: name.into(),
        domain: None,
    })
}

fn rename_to_v(world: &mut World, id: VolumeId) {
    rename(world, id, "v").unwrap();
}

fn delete_unnamed(world: &mut World, id: VolumeId) {
    let (name, force) = (format!("recovered-volume-{id}"), true);
    let delete = AdminRequest::DeleteVolume { name, force };
    world.admin(delete).unwrap();
}

/// Makes a volume, whose name the manager then loses.
fn create_unnamed(world: &mut World, name: &str) -> VolumeId {
    let id = forget(world, |world| {
        world.create(name, "4+2", GIB).unwrap();
        world.manager.registry().find_volume(name).unwrap()
    });
    world.run(5 * SECOND);
    id
}

pub fn create_v(world: &mut World) {
    world.create("v", "4+2", GIB).unwrap();
}

fn rename_another_to_v(world: &mut World) {
    let id = create_unnamed(world, "w");
    rename_to_v(world, id);
}

/// N1042: a gateway opens its volumes by the names in its list, which it reads only if the digest is new.
#[test]
fn a_gateway_hears_that_a_volume_is_renamed() {
    let mut world = World::new(6);
    let id = forget(&mut world, |world| {
        world.create("v", "4+2", GIB).unwrap();
        world.volume().id
    });
    let attach = AdminRequest::Attach {
        volume: format!("recovered-volume-{id}"),
        node: "a".into(),
        access: Access::Exclusive,
        force: false,
    };
    world.admin(attach).unwrap();
    world.run(5 * SECOND);
    let seen = world.attachments("a", Vec::new()).digest;
    rename_to_v(&mut world, id);
    assert_ne!(world.attachments("a", Vec::new()).digest, seen);
}

/// A known issue, N1324. Two servers are replaced while a third holds up the end of those moves. That
/// one then dies, and the other five members are up and in sync.
#[test]
#[should_panic(expected = "the volume waits for the dead member")]
fn a_volume_is_attached_after_a_forced_resume_beside_two_joiners_and_a_dead_member() {
    let mut world = World::new(6);
    world.manager.settings_mut().shards_per_server = 1;
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let copy = world.copy_rows();
    world.servers[3].stuck = true;
    for leaver in [4, 5] {
        world.kill(leaver);
        world.add_server(&format!("rack-{leaver}"));
        world.remove(leaver, true).unwrap();
        world.run(10 * SECOND);
    }
    assert!((world.manager.registry().all_groups()).all(|it| it.sources.len() == 2));

    world.servers[3].paused = true;
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(2 * GRACE);
    let has_waited = world.attach("a", Access::Exclusive, false).is_err();

    (world.servers[3].paused, world.servers[3].stuck) = (false, false);
    world.run(5 * SECOND);
    world.attach_and_open("a", Access::Exclusive);
    assert!(!has_waited, "the volume waits for the dead member");
}

/// N1048: two members are replaced at once, and neither successor catches up. The fourth of those that
/// stay syncs nothing. With the two sources and a liar, it makes m that lack the deletion.
#[test]
fn neither_of_two_joiners_confirms_a_deletion_after_a_recovery() {
    let mut world = World::new(6);
    world.manager.settings_mut().shards_per_server = 1;
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let (id, copy) = (world.volume().id, world.copy_rows());
    for leaver in [4, 5] {
        world.kill(leaver);
        world.add_server(&format!("rack-{leaver}"));
        world.servers[leaver + 2].stuck = true;
        world.remove(leaver, true).unwrap();
        world.run(5 * SECOND);
    }
    assert!((world.manager.registry().all_groups()).all(|it| it.sources.len() == 2));
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);

    world.servers[3].syncs_only_through = Some(0);
    delete_by_force(&mut world);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Unconfirmed));

    world.servers[6].stuck = false;
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// N1051: as in N1040, but the host of the new `v` calls only after `resume`.
#[test]
fn a_restore_gives_a_name_to_its_last_volume_though_the_host_calls_late() {
    let mut world = World::with_volume(6);
    let (old, copy) = (world.volume().id, world.copy_rows());
    delete_by_force(&mut world);
    world.create("v", "4+2", 4 * GIB).unwrap();
    let opened = world.attach_and_open("a", Access::Exclusive);
    world.run(3 * SECOND);

    world.restart_manager_on(copy);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert!(
        world.manager.registry().volume_names().get("v") != Some(&old),
        "the name means the volume that the admin had deleted"
    );
    assert_eq!(world.volume().id, opened.volume.claim().id);
}

fn meaning_of_v(world: &World) -> Option<VolumeId> {
    world.manager.registry().find_volume("v").ok()
}

pub const NEW_SERVERS: Range<usize> = 0..6;
pub const OLD_SERVERS: Range<usize> = 6..12;

/// One manager makes `v` on servers that it has just added, and `use_old` is played. Another starts on
/// a copy from before that, beside the first servers alone, and names another volume `v` with `name_new`.
///
/// Returns the two volumes, and two copies of the first manager's state. In the second, the admin has
/// deleted the old volume, which no server has heard of.
fn use_name_again(
    use_old: impl FnOnce(&mut World),
    name_new: impl FnOnce(&mut World),
) -> (World, [VolumeId; 2], [Rows; 2]) {
    let mut world = World::new(6);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let first = world.copy_rows();
    OLD_SERVERS.for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(10 * SECOND);
    create_v(&mut world);
    let old = world.volume().id;
    world.run(5 * SECOND);
    use_old(&mut world);
    // A start on one of the copies is then in a higher term than a start on the first.
    world.restart_manager(SECOND);
    world.run(10 * SECOND);
    let before = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    delete_by_force(&mut world);
    let after = world.copy_rows();

    world.restart_manager_on(first);
    pause_all_but(&mut world, NEW_SERVERS);
    world.run(10 * SECOND);
    name_new(&mut world);
    world.run(3 * SECOND);
    let new = world.volume().id;
    (world, [old, new], [before, after])
}

/// N1051: nobody holds the new volume, which may itself be deleted. The back-up may have the deletion.
#[test]
fn a_name_that_was_used_again_never_returns_to_the_older_volume() {
    for (copy, is_deleted) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, [old, new], copies) = use_name_again(|_| {}, create_v);
        if is_deleted {
            delete_by_force(&mut world);
            world.run(5 * SECOND);
        }
        let rows = copies.get(copy).cloned();
        let rows = rows.unwrap_or_else(|| world.copy_rows());
        // The last copy lacks something too, so that a recovery begins.
        world.create("w", "4+2", GIB).unwrap();
        world.run(3 * SECOND);

        world.restart_manager_on(rows);
        world.run(3 * SECOND);
        pause_servers(&mut world, false);
        resume(&mut world, false).unwrap();
        world.restart_manager(SECOND);
        world.run(5 * SECOND);
        assert!(!world.manager.registry().is_deleted(old));
        let is_known = copy == 2 && !is_deleted;
        assert_eq!(meaning_of_v(&world), is_known.then_some(new));
    }
}

/// N1051: the manager is forced on without the new volume's servers. Its record comes later, from them
/// or from its host. A name that the admin has given meanwhile stays.
#[test]
fn a_record_that_comes_late_takes_a_name_only_from_an_earlier_volume() {
    for (is_from_host, is_made_anew) in [false, true]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, [old, _], [copy, _]) = use_name_again(|_| {}, create_v);
        let opened = world.attach_and_open("a", Access::Exclusive);
        world.run(3 * SECOND);
        pause_all_but(&mut world, OLD_SERVERS);
        world.restart_manager_on(copy);
        resume(&mut world, true).unwrap();
        world.run(10 * SECOND);
        let third = is_made_anew.then(|| {
            delete_by_force(&mut world);
            world.create("v", "4+2", GIB).unwrap();
            world.volume().id
        });

        if is_from_host {
            prove_attachment(&mut world, "a", &opened).unwrap_err();
            assert_eq!(meaning_of_v(&world), third);
            world.restart_manager(SECOND);
        }
        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        assert_eq!(meaning_of_v(&world), third);
        if !is_made_anew {
            resume(&mut world, false).unwrap();
            world.run(5 * SECOND);
            delete_unnamed(&mut world, old);
            world.run(5 * SECOND);
        }
        prove_attachment(&mut world, "a", &opened).unwrap();
        assert_eq!(world.volume().id, third.unwrap_or(opened.volume.claim().id));
    }
}

/// N1051: the name goes to another volume by `rename`, and the manager loses that.
#[test]
fn a_name_does_not_return_to_the_volume_that_had_it_before_a_rename() {
    let mut opened = None;
    let open = |world: &mut World| opened = Some(world.attach_and_open("a", Access::Exclusive));
    let (mut world, _, [copy, _]) = use_name_again(open, rename_another_to_v);
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(3 * SECOND);
    prove_attachment(&mut world, "a", &opened.unwrap()).unwrap();
    assert_eq!(meaning_of_v(&world), None);
}

/// The newer volume turns up while the older one is being deleted, and a recovery gives the deletion up.
#[test]
fn a_deletion_that_is_given_up_does_not_bring_back_a_name_that_was_used_again() {
    let (mut world, old, _) = lose_the_new_v(|_| {}, create_v);
    world.restart_manager(SECOND);
    pause_servers(&mut world, true);
    resume(&mut world, true).unwrap();
    delete_by_force(&mut world);
    pause_all_but(&mut world, NEW_SERVERS);
    world.run(5 * SECOND);

    world.restart_manager(SECOND);
    pause_servers(&mut world, true);
    resume(&mut world, true).unwrap();
    assert!(!world.manager.registry().is_deleted(old));
    assert_eq!(meaning_of_v(&world), None);
}

/// A volume's new name takes a record, which must not outrank a deletion that the state lacks.
#[test]
fn a_volume_is_renamed_only_when_its_record_may_be_signed() {
    let mut world = World::new(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    let id = world.manager.registry().find_volume("w").unwrap();
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    let rename = || AdminRequest::Rename {
        old: format!("recovered-volume-{id}"),
        new: "v".into(),
        domain: None,
    };
    assert_eq!(
        world.admin(rename()).unwrap_err().kind,
        RefusalKind::Unavailable
    );

    pause_servers(&mut world, true);
    world.run(10 * SECOND);
    resume(&mut world, true).unwrap();
    assert_eq!(
        world.admin(rename()).unwrap_err().kind,
        RefusalKind::Unavailable
    );

    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    world.give_name(rename()).unwrap();
}

/// N1152: the manual has `rename` follow `resume`, whose term the servers have yet to hear of. So it is
/// after any start.
#[test]
fn a_rename_waits_for_servers_that_are_about_to_report() {
    for is_restarted in [false, true] {
        let mut world = World::new(6);
        let id = forget(&mut world, |world| {
            world.create("v", "4+2", GIB).unwrap();
            world.volume().id
        });
        if is_restarted {
            world.run(5 * SECOND);
            world.restart_manager(SECOND);
        }
        rename_to_v(&mut world, id);
        assert_eq!(meaning_of_v(&world), Some(id));
    }
}

/// Uses the name again for a volume that `a` holds, and starts the manager on the other copy without that
/// volume's servers. Returns the old volume, and what `a` has opened.
pub fn lose_the_new_v(
    use_old: impl FnOnce(&mut World),
    name_new: impl FnOnce(&mut World),
) -> (World, VolumeId, SignedOpenAttachment) {
    let (mut world, [old, _], [copy, _]) = use_name_again(use_old, name_new);
    let opened = world.attach_and_open("a", Access::Exclusive);
    world.run(3 * SECOND);
    pause_all_but(&mut world, OLD_SERVERS);
    world.restart_manager_on(copy);
    world.run(10 * SECOND);
    (world, old, opened)
}

/// N1051: the admin takes the name from `v` while its servers are away, and wants it for a volume on
/// six others. The manager then starts on an older copy, beside the old volume's servers alone.
///
/// `take_name` gets the old volume, which a recovery has left without its name if `is_unnamed`.
fn pass_name_on(is_unnamed: bool, take_name: impl Fn(&mut World, VolumeId)) {
    for (is_by_rename, is_restarted) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new(12);
        pause_all_but(&mut world, 6..12);
        world.run(10 * SECOND);
        let other = create_unnamed(&mut world, "other");
        pause_all_but(&mut world, 0..6);
        world.run(10 * SECOND);
        let first = world.copy_rows();
        create_v(&mut world);
        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        let (old, copy) = (world.volume().id, world.copy_rows());
        if is_unnamed {
            world.restart_manager_on(first);
            resume(&mut world, false).unwrap();
            world.run(5 * SECOND);
        }
        let give_name = |world: &mut World| match is_by_rename {
            true => rename(world, other, "v"),
            false => world.create("v", "4+2", GIB),
        };

        pause_all_but(&mut world, 6..12);
        world.run(10 * SECOND);
        take_name(&mut world, old);
        if is_restarted {
            world.restart_manager(SECOND);
            pause_servers(&mut world, false);
            world.servers[..6]
                .iter_mut()
                .for_each(|it| it.syncs_only_through = Some(0));
            world.run(5 * SECOND);
        }
        let refusal = give_name(&mut world).expect_err("the name was given too early");
        assert_eq!(refusal.kind, RefusalKind::Unconfirmed);
        (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = None);
        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        give_name(&mut world).unwrap();

        pause_all_but(&mut world, 0..6);
        world.restart_manager_on(copy);
        world.run(10 * SECOND);
        assert!(
            meaning_of_v(&world) != Some(old),
            "the name means the volume that the admin had taken it from"
        );
    }
}

#[test]
fn a_name_does_not_mean_the_older_volume_while_the_newer_ones_servers_are_away() {
    pass_name_on(false, |world, _| delete_by_force(world));
}

#[test]
fn nor_if_the_older_volume_was_renamed() {
    pass_name_on(true, |world, old| {
        let refusal = rename(world, old, "w").unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Unconfirmed);
    });
}

#[test]
fn nor_if_a_recovery_had_left_the_older_volume_without_its_name() {
    pass_name_on(true, |_, _| {});
}

/// N1222: the servers sync nothing after the `rename`, and the manager is lost with it.
#[test]
fn a_grant_restores_a_name_that_a_rename_has_just_given() {
    let mut world = World::new(6);
    let id = create_unnamed(&mut world, "w");
    let copy = world.copy_rows();
    rename_to_v(&mut world, id);
    (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = Some(0));
    let opened = world.attach_and_open("a", Access::Exclusive);
    world.run(3 * SECOND);

    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert_eq!(meaning_of_v(&world), Some(id));
}

/// N1222: the copy is from such a moment, and a manager that knew nothing of it has given the name since.
#[test]
fn a_later_volume_takes_a_name_that_a_rename_had_just_given() {
    let rename_another = |world: &mut World| {
        delete_by_force(world);
        world.run(5 * SECOND);
        rename_another_to_v(world);
        (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = Some(0));
    };
    let create_later = |world: &mut World| {
        (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = None);
        create_unnamed(world, "x");
        create_v_in_a_high_term(world);
    };
    let (mut world, [_, new], [copy, _]) = use_name_again(rename_another, create_later);
    let opened = world.attach_and_open("a", Access::Exclusive);
    world.run(3 * SECOND);

    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert!(world.manager.registry().volumes.contains_key(&new));
    assert_eq!(meaning_of_v(&world), None);
}

/// The admin asks only once, and the servers may or may not sync the record that gives `w` up. The
/// manager goes on, or starts on a copy from before or after that. Whichever name the volume gets
/// then, a grant restores it, and the other name is free.
#[test]
fn a_rename_that_the_admin_gives_up_blocks_neither_name() {
    for is_synced in [false, true] {
        for copy in [None, Some(0), Some(1), Some(2)] {
            for [name, other] in [["v", "w"], ["w", "v"]] {
                give_up_a_rename(is_synced, copy, name, other);
            }
        }
    }
}

fn give_up_a_rename(is_synced: bool, copy: Option<usize>, name: &str, other: &str) {
    let restore = |world: &mut World, copy: Rows| {
        world.restart_manager_on(copy);
        world.run(3 * SECOND);
        if is_recovering(world) {
            resume(world, false).unwrap();
        }
        world.run(5 * SECOND);
    };
    let mut world = World::new(6);
    let empty = world.copy_rows();
    let id = create_unnamed(&mut world, "w");
    let before = world.copy_rows();
    (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = (!is_synced).then_some(0));
    let refusal = world.admin(AdminRequest::Rename {
        old: format!("recovered-volume-{id}"),
        new: "v".into(),
        domain: None,
    });
    assert_eq!(refusal.unwrap_err().kind, RefusalKind::Unconfirmed);
    let copies = [empty.clone(), before, world.copy_rows()];
    world.run(20 * SECOND);
    (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = None);
    if let Some(index) = copy {
        restore(&mut world, copies[index].clone());
    }
    let meaning = |world: &World, name| world.manager.registry().find_volume(name).ok();
    assert_eq!([name, other].map(|it| meaning(&world, it)), [None; 2]);

    rename(&mut world, id, name).unwrap();
    world.create(other, "4+2", GIB).unwrap();
    let (v, w) = (meaning(&world, "v"), meaning(&world, "w"));
    let opened = world.attach_and_open("a", Access::Exclusive);
    world.run(3 * SECOND);
    for copy in copies {
        restore(&mut world, copy);
        prove_attachment(&mut world, "a", &opened).unwrap();
        assert_eq!(meaning(&world, "v"), v);
        assert!([None, w].contains(&meaning(&world, "w")));
    }
}

/// The copy is from when the volume still had its name.
#[test]
fn a_volume_loses_the_name_that_a_lost_manager_had_it_give_up() {
    for is_synced in [false, true] {
        let mut world = World::new(6);
        let (id, copy) = forget(&mut world, |world| {
            create_v(world);
            (world.volume().id, world.copy_rows())
        });
        world.run(5 * SECOND);
        (world.servers.iter_mut()).for_each(|it| it.syncs_only_through = (!is_synced).then_some(0));
        assert_eq!(rename(&mut world, id, "w").is_ok(), is_synced);

        world.restart_manager_on(copy);
        world.run(5 * SECOND);
        assert_eq!(meaning_of_v(&world), None);
    }
}

#[test]
fn two_volumes_swap_their_names_beside_a_dead_server() {
    let mut world = World::new(6);
    let [v, w] = forget(&mut world, |world| {
        ["v", "w"].map(|name| {
            world.create(name, "4+2", GIB).unwrap();
            world.manager.registry().find_volume(name).unwrap()
        })
    });
    pause_all_but(&mut world, 0..5);
    world.run(10 * SECOND);
    rename(&mut world, v, "w").unwrap();
    world.restart_manager(SECOND);
    rename_to_v(&mut world, w);
    for (name, id) in [("v", w), ("w", v)] {
        let registry = world.manager.registry();
        assert_eq!(registry.find_volume(name).ok(), Some(id));
        assert!(registry.is_last_named(registry.volume(id), name));
    }
}

/// The deletion has to make room before the stores can sync it.
#[test]
fn a_name_is_used_again_on_stuck_stores_beside_a_dead_server() {
    let mut world = World::with_volume(6);
    world.run(3 * SECOND);
    world.add_server("rack-6");
    pause_all_but(&mut world, 1..7);
    for server in &mut world.servers {
        (server.syncs_only_through, server.saves_deletions) = (Some(0), true);
    }
    delete_by_force(&mut world);
    create_v(&mut world);
}

/// The record of a volume whose groups are unknown is all that tells of its name.
#[test]
fn a_name_is_not_free_while_an_orphan_has_it() {
    let mut world = World::new(6);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    create_v(&mut world);
    let record = world.manager.registry().volumes[&world.volume().id]
        .record
        .clone();
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world
        .manager
        .learn_from_records(&[SignedRecord::Volume(record)]);
    resume(&mut world, true).unwrap();
    let refusal = world.create("v", "4+2", GIB).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unconfirmed);
}

/// A known issue, N1411. Only the liar has heard of the lost manager's volume and its groups. It shows
/// the volume's record alone, and is then removed.
#[test]
#[should_panic(expected = "one liar has taken a name for good")]
fn a_name_is_free_once_the_liar_that_showed_its_orphan_is_removed() {
    let mut world = World::new(7);
    let copy = world.copy_rows();
    pause_all_but(&mut world, 0..1);
    world.run(2 * SECOND);
    create_v(&mut world);
    world.run(SECOND);
    let record = &world.manager.registry().volumes[&world.volume().id].record;
    let shown = [SignedRecord::Volume(record.clone())];
    assert!(!world.servers[0].volumes.is_empty());
    world.kill(0);
    world.restart_manager_on(copy);
    pause_all_but(&mut world, 1..7);
    world.run(5 * SECOND);

    world.manager.learn_from_records(&shown);
    resume(&mut world, true).unwrap();
    world.remove(0, true).unwrap();
    world.run(2 * GRACE);
    world.create("w", "4+2", GIB).unwrap();
    let refusal = world.create("v", "4+2", GIB).err();
    assert!(refusal.iter().all(|it| it.message.contains("not free yet")));
    assert!(refusal.is_none(), "one liar has taken a name for good");
}

/// N1221: two managers give one name, on copies that have no server in common. The last is not restored
/// but started on its copy, and hears every server that it knows. So it sees only a restart.
#[test]
#[should_panic(expected = "the name means the volume that had it first")]
fn a_name_means_its_last_volume_though_two_copies_share_no_server() {
    let remove_first_servers = |world: &mut World| {
        NEW_SERVERS.for_each(|index| drop(world.remove(index, true).unwrap()));
        world.run(10 * SECOND);
    };
    let (mut world, old, _) = lose_the_new_v(remove_first_servers, create_v);
    assert!(world.views().iter().all(|it| it.up));
    assert!(
        meaning_of_v(&world) != Some(old),
        "the name means the volume that had it first"
    );
}

/// The same, but the last manager knows that it has been restored.
#[test]
fn after_a_restore_a_name_is_refused_until_it_is_confirmed_by_id() {
    let attach_a_client = |world: &mut World| {
        NEW_SERVERS.for_each(|index| drop(world.remove(index, true).unwrap()));
        world.run(10 * SECOND);
        let (name, role) = ("library".to_owned(), stonework_control::Role::Client);
        let key = super::world::key(&name);
        world
            .admin(AdminRequest::AddNode { name, key, role })
            .unwrap();
        for node in ["library", "b"] {
            world.attach(node, Access::Shared, false).unwrap();
        }
    };
    let (mut world, old, opened) = lose_the_new_v(attach_a_client, create_v);
    world.restore_manager();
    resume_without_confirming(&mut world, false).unwrap();
    world.restart_manager(SECOND);
    world.run(10 * SECOND);

    let v = || "v".to_owned();
    let requests = [
        AdminRequest::LimitVolume {
            name: v(),
            limits: Default::default(),
        },
        AdminRequest::ResizeVolume {
            name: v(),
            size_bytes: 64 * GIB,
            force: true,
        },
        AdminRequest::Attach {
            volume: v(),
            node: "c".into(),
            access: Access::Exclusive,
            force: true,
        },
        AdminRequest::AttachStandby {
            volume: v(),
            node: "a".into(),
            force: true,
        },
        AdminRequest::Detach {
            volume: v(),
            node: None,
        },
        AdminRequest::DeleteVolume {
            name: v(),
            force: true,
        },
    ];
    let confirm = |id| AdminRequest::ConfirmName { name: v(), id };
    world.admin(confirm(opened.volume.claim().id)).unwrap_err();
    for request in requests.clone() {
        let hint = world.admin(request).unwrap_err().hint.unwrap();
        assert!(hint.contains(&format!("confirm v={old}")), "{hint}");
    }
    assert_eq!(
        super::recovery::open(&mut world, "library").err(),
        Some(RefusalKind::Invalid)
    );
    super::recovery::open(&mut world, "b").unwrap();
    assert!(
        world
            .status()
            .notes
            .iter()
            .any(|it| it.ends_with("confirm`: v"))
    );

    world.admin(confirm(old)).unwrap();
    world.restart_manager(SECOND);
    world.run(10 * SECOND);
    super::recovery::open(&mut world, "library").unwrap();
    for request in requests {
        world.admin(request).unwrap();
    }
}

/// Twelve servers, of which the first six have every group. The others are paused.
fn beside_idle_servers() -> World {
    let mut world = World::new(12);
    world.manager.settings_mut().shards_per_server = 1;
    pause_all_but(&mut world, 0..6);
    world.run(10 * SECOND);
    world.create("w", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    world
}

/// Makes `v` on the last six servers, and starts the manager on a copy from before that, beside the first
/// six. Returns that volume, and a copy that has it.
fn lose_v_with_the_last_servers(world: &mut World) -> (VolumeId, Rows) {
    pause_servers(world, true);
    world.run(10 * SECOND);
    let before = world.copy_rows();
    pause_all_but(world, 6..12);
    world.run(10 * SECOND);
    create_v(world);
    world.run(5 * SECOND);
    let lost = (world.volume().id, world.copy_rows());

    pause_all_but(world, 0..6);
    world.restart_manager_on(before);
    world.run(10 * SECOND);
    lost
}

/// The admin has given the name `v` again. A manager then starts on the copy that has the old volume.
fn check_v_is_not(mut world: World, (old, copy): (VolumeId, Rows)) {
    world.run(5 * SECOND);
    pause_all_but(&mut world, 6..12);
    world.restart_manager_on(copy);
    resume_without_confirming(&mut world, true).unwrap();
    world.run(5 * SECOND);
    let is_attached = world.attach("a", Access::Exclusive, false).is_ok();
    assert!(
        !is_attached || meaning_of_v(&world) != Some(old),
        "the name means the volume that had it first"
    );
}

/// Each half of the servers has half of the groups. The manager loses `v` with the second half, and is
/// forced on. Also returns a volume on the first half that has no name.
fn force_on_beside_half_of_the_groups() -> (World, (VolumeId, Rows), VolumeId) {
    let mut world = World::new(12);
    pause_all_but(&mut world, 0..6);
    world.run(10 * SECOND);
    let unnamed = create_unnamed(&mut world, "w");
    pause_all_but(&mut world, 6..12);
    world.run(10 * SECOND);
    world.create("x", "4+2", GIB).unwrap();
    world.run(5 * SECOND);

    let lost = lose_v_with_the_last_servers(&mut world);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    (world, lost, unnamed)
}

/// N1221, narrowed.
#[test]
fn a_manager_that_is_forced_on_gives_no_name_until_it_has_heard_most_groups() {
    for is_by_rename in [false, true] {
        let (mut world, lost, unnamed) = force_on_beside_half_of_the_groups();
        let response = match is_by_rename {
            true => rename(&mut world, unnamed, "v"),
            false => world.create("v", "4+2", GIB),
        };
        match response {
            Ok(_) => check_v_is_not(world, lost),
            Err(refusal) => assert!(refusal.message.contains("most groups"), "{refusal:?}"),
        }
    }
}

#[test]
fn it_gives_names_once_the_absent_servers_are_back_or_given_up() {
    for is_given_up in [false, true] {
        let (mut world, _, unnamed) = force_on_beside_half_of_the_groups();
        if is_given_up {
            (6..12).for_each(|index| drop(world.remove(index, true).unwrap()));
        } else {
            pause_servers(&mut world, false);
            resume(&mut world, false).unwrap();
            world.run(5 * SECOND);
        }
        world.create("y", "4+2", GIB).unwrap();
        rename(&mut world, unnamed, "z").unwrap();
    }
}

/// No group has more than one faulty member. Each request is the first that its manager gets.
#[test]
fn it_gives_names_at_once_beside_a_dead_server_that_it_was_forced_past() {
    for does_restart in [false, true] {
        let mut world = World::new(7);
        let before = world.copy_rows();
        let unnamed = create_unnamed(&mut world, "w");
        world.kill(0);
        world.restart_manager_on(before);
        world.run(10 * SECOND);
        resume(&mut world, true).unwrap();
        assert!(!world.manager.registry().unheard.is_empty());

        if does_restart {
            world.restart_manager(SECOND);
        }
        rename(&mut world, unnamed, "w").unwrap();
        if does_restart {
            world.restart_manager(SECOND);
        }
        world.create("y", "4+2", GIB).unwrap();
    }
}

/// N1221: the second manager sees just what the one in the next test sees.
#[test]
fn a_name_means_its_last_volume_though_the_first_is_on_servers_that_seemed_idle() {
    let mut world = beside_idle_servers();
    let lost = lose_v_with_the_last_servers(&mut world);
    if world.create("v", "4+2", GIB).is_ok() {
        check_v_is_not(world, lost);
    }
}

/// No group has a faulty member, so a wait for most *servers* would be no cure for N1221.
#[test]
fn a_volume_is_created_after_a_restart_beside_many_dead_servers_without_shards() {
    let mut world = beside_idle_servers();
    world.restart_manager(SECOND);
    world.run(10 * SECOND);
    create_v(&mut world);
}

/// Each group has one faulty member, though most servers are down.
#[test]
fn a_volume_is_attached_after_a_restart_beside_a_dead_rack_of_many_servers() {
    let mut world = World::new(5);
    (0..6).for_each(|_| world.add_server("rack-5"));
    world.run(5 * SECOND);
    create_v(&mut world);
    world.run(5 * SECOND);
    pause_all_but(&mut world, 0..5);
    world.restart_manager(SECOND);
    world.run(10 * SECOND);
    world.attach_and_open("a", Access::Exclusive);
}

/// N1153: the admin attaches `v` after the restore, and a guest writes to it. The attachment may be
/// one that the back-up has. The lost volume turns up only then.
#[test]
fn a_name_stays_with_the_volume_that_was_attached_by_it_since() {
    for is_in_back_up in [false, true] {
        let attach = |world: &mut World| {
            if is_in_back_up {
                world.attach("b", Access::Exclusive, false).unwrap();
            }
        };
        let (mut world, old, opened) = lose_the_new_v(attach, create_v);
        world.attach_and_open("b", Access::Exclusive);
        world.run(3 * SECOND);

        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        prove_attachment(&mut world, "a", &opened).unwrap();
        assert_eq!(meaning_of_v(&world), Some(old));
    }
}

fn create_v_in_a_high_term(world: &mut World) {
    create_unnamed(world, "w");
    create_v(world);
}

/// The manager that uses the name again has recovered, so its term is far ahead of the next one's,
/// which starts on an older copy. `b` then gets the old volume as `v`, before the new one turns up.
fn meet_a_naming_of_a_higher_term(is_restarted: bool) {
    let (mut world, old, opened) = lose_the_new_v(|_| {}, create_v_in_a_high_term);
    let new = opened.volume.claim().id;
    assert!(opened.volume.claim().naming.revision > world.manager.registry().meta.term);
    world.attach_and_open("b", Access::Exclusive);
    assert_eq!(meaning_of_v(&world), Some(old));
    world.run(3 * SECOND);
    if is_restarted {
        world.restart_manager(SECOND);
    }

    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    resume(&mut world, false).unwrap();
    world.restart_manager(SECOND);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert!(
        meaning_of_v(&world) != Some(new),
        "the name has turned to the lost volume"
    );
    rename_to_v(&mut world, old);
    assert_eq!(meaning_of_v(&world), Some(old));
}

/// N1155.
#[test]
fn a_name_in_use_does_not_turn_to_a_lost_volume_of_a_higher_term() {
    meet_a_naming_of_a_higher_term(false);
}

/// N1155: the manager no longer knows which namings are its own.
#[test]
fn a_name_in_use_does_not_turn_to_a_lost_volume_after_a_restart() {
    meet_a_naming_of_a_higher_term(true);
}

/// N1155: nor does the name come back once the admin has used it and has deleted its volume.
#[test]
fn a_name_whose_volume_is_deleted_does_not_turn_to_a_lost_volume() {
    let (mut world, _, opened) = lose_the_new_v(|_| {}, create_v_in_a_high_term);
    world.attach_and_open("b", Access::Exclusive);
    delete_by_force(&mut world);
    world.run(5 * SECOND);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert_eq!(meaning_of_v(&world), None);
}

/// N1153: to attach the older volume by its id says nothing about the name that it has lost.
#[test]
fn an_attachment_under_no_name_takes_none() {
    let (mut world, old, opened) = lose_the_new_v(|_| {}, create_v);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    let attach = AdminRequest::Attach {
        volume: format!("recovered-volume-{old}"),
        node: "b".into(),
        access: Access::Exclusive,
        force: false,
    };
    world.admin(attach).unwrap();
    delete_unnamed(&mut world, old);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert_eq!(meaning_of_v(&world), Some(opened.volume.claim().id));
}

/// N1154: a volume is given its own name again, which no server hears of. A manager on an older copy
/// signs a later record, with the first naming, and then the first database is back.
#[test]
fn a_volume_does_not_lose_its_name_to_itself() {
    let mut world = World::new(6);
    let id = forget(&mut world, |world| {
        world.create("v", "4+2", GIB).unwrap();
        world.volume().id
    });
    world.run(5 * SECOND);
    let older = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    rename_to_v(&mut world, id);
    let renamed = world.copy_rows();

    world.restart_manager_on(older);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    let resize = AdminRequest::ResizeVolume {
        name: format!("recovered-volume-{id}"),
        size_bytes: 2 * GIB,
        force: false,
    };
    world.admin(resize).unwrap();
    world.run(3 * SECOND);

    world.restart_manager_on(renamed);
    resume(&mut world, false).unwrap();
    assert_eq!(world.manager.registry().volume(id).size_bytes, 2 * GIB);
    assert_eq!(meaning_of_v(&world), Some(id));
}

/// Two members stay away or promise nothing, while another starts anew again and again, and the last
/// three take turns at being slow.
#[test]
fn promises_of_one_moment_come_about_beside_liars_restarts_and_slow_reports() {
    for (is_dead, period) in [false, true].into_iter().flat_map(|it| [(it, 3), (it, 30)]) {
        let mut world = World::with_volume(6);
        world.servers[0].withholds_promise = true;
        world.servers[0].paused = is_dead;
        world.kill(1);
        world.restart_manager(SECOND);
        for step in 0..150 {
            for index in 3..6 {
                world.servers[index].paused = step % period != index % 3 * period / 3;
            }
            if step % 5 == 0 {
                world.kill(2);
                world.start(2);
            }
            world.run(SECOND / 10);
        }
        assert!(world.manager.registry().may_sign());
    }
}

/// N1054: as in N1048, but one position is replaced so often that the record has no room for the
/// source of the other.
#[test]
fn nor_does_a_joiner_whose_source_the_record_has_dropped() {
    let mut world = World::new(6);
    world.manager.settings_mut().shards_per_server = 1;
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let (id, copy) = (world.volume().id, world.copy_rows());
    let last = 4 + Group::MAX_SOURCES;
    for leaver in (5..last).chain([4, last]) {
        world.kill(leaver);
        world.add_server(&format!("rack-{}", leaver.min(5)));
        world.servers.last_mut().unwrap().stuck = true;
        world.remove(leaver, true).unwrap();
        world.run(5 * SECOND);
    }
    let sources = &world
        .manager
        .registry()
        .group(world.volume().groups[0])
        .sources;
    assert!(sources.iter().all(|it| it.position == sources[0].position));
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);

    world.servers[3].syncs_only_through = Some(0);
    delete_by_force(&mut world);
    world.run(5 * SECOND);
    let is_confirmed = check(&mut world, id).is_ok();
    assert!(!is_confirmed, "a joiner has confirmed the deletion");

    world.servers[last + 1].stuck = false;
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// N1150: the record also loses a source that takes the shard of a dead member. Its successor has yet
/// to sync the manager's records then, and is no longer in sync when it has.
#[test]
fn nor_does_a_joiner_whose_source_is_a_member_again() {
    let mut world = World::new(6);
    world.manager.settings_mut().shards_per_server = 1;
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let (id, copy) = (world.volume().id, world.copy_rows());
    world.kill(4);
    world.add_server("rack-6");
    world.servers[6].syncs_only_through = Some(0);
    world.run(2 * GRACE);
    world.start(4);
    world.kill(5);
    world.remove(5, true).unwrap();
    world.run(GRACE);
    let entry = &world.manager.registry().groups[&world.volume().groups[0]];
    let (group, joiner) = (entry.record.claim(), world.servers[6].commands.server);
    assert!(entry.joiners.contains(&joiner));
    assert!((group.sources.iter()).all(|it| Some(it.position) != group.position_of(joiner)));

    world.servers[6].stuck = true;
    world.servers[6].syncs_only_through = None;
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    for index in [3, 4] {
        world.servers[index].syncs_only_through = Some(0);
    }
    delete_by_force(&mut world);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Err(RefusalKind::Unconfirmed));
}

/// N1054, as in N741: two of the four servers that confirm a deletion are replaced, and the record
/// drops the source of one joiner. The first server lies, and the second is away.
#[test]
fn a_joiner_whose_source_the_record_has_dropped_does_not_help_to_undo_a_deletion() {
    let mut world = World::new(6);
    world.manager.settings_mut().shards_per_server = 1;
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let (id, copy) = (world.volume().id, world.copy_rows());
    let live = world.manager.registry().volumes[&id].record.clone();
    (4..6).for_each(|index| world.servers[index].syncs_only_through = Some(0));
    delete_by_force(&mut world);
    world.run(2 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
    let last = 4 + Group::MAX_SOURCES;
    for leaver in [2].into_iter().chain(6..last).chain([3, last]) {
        world.kill(leaver);
        world.add_server(if leaver == 3 { "rack-3" } else { "rack-2" });
        let joiner = world.servers.last_mut().unwrap();
        (joiner.stuck, joiner.syncs_only_through) = (true, Some(0));
        world.remove(leaver, true).unwrap();
        world.run(5 * SECOND);
    }
    let group = world.manager.registry().group(live.claim().groups[0]);
    assert!((group.sources.iter()).all(|it| it.position == group.sources[0].position));

    for index in [0, 4, 5, last + 1, last + 2] {
        world.servers[index].take(live.clone());
    }
    world.servers[1].paused = true;
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    let attached = world.attach("a", Access::Exclusive, false);
    assert!(attached.is_err(), "a deleted volume is back");

    world.servers[1].paused = false;
    (4..6).for_each(|index| world.servers[index].syncs_only_through = None);
    world.run(5 * SECOND);
    assert_eq!(check(&mut world, id), Ok(()));
}

/// N1052: a review counts every group, so a round of reports shares one.
#[test]
fn a_start_costs_no_review_of_all_groups_for_each_server() {
    let mut world = World::with_volume(100);
    world.restart_manager(SECOND);
    world.run(2 * SECOND);
    assert!(world.manager.registry().may_sign());
    let reviews = world.manager.staleness_reviews;
    assert!(reviews <= 20, "{reviews} reviews in 20 rounds");
}
