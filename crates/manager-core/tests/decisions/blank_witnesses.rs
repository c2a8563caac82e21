//! A restored manager asks the log of its back-up for later records. A disk that came later knows of none.

use stonework_control::ServerState;
use stonework_storage::Memory;

use crate::membership::drain;
use crate::world::*;

/// The volume is empty and idle in the back-up. It then moves to six new servers and is written. Those are
/// down during the restore, and come back only if the manager waits for them. Returns what a host reads first.
fn read_after_a_restore(are_old_disks_swapped: bool) -> u8 {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    world.wait_ok();
    let backup = world.manager.copy();

    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    for index in 0..6 {
        world.admin(drain(index)).unwrap();
    }
    world.run_until(|world| {
        let views = world.server_views();
        let drained = views.iter().filter(|it| it.state == ServerState::Drained);
        drained.count() == 6
    });
    world.attach(A, "v", false).unwrap();
    world.open(A, "v");
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.commit(A, "v");
    world.kill_host(A);
    for index in (0..6).filter(|_| are_old_disks_swapped) {
        world.wipe(index);
        world.run(2 * SECOND);
    }

    (0..12).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    (0..6).for_each(|index| world.start(index));
    world.vouch_for("manager");
    world.accept_disks();
    world.run(2 * HOLDER_GRACE);
    let reasons = world.status().reasons;
    if reasons.iter().any(|it| it.contains("yet to relearn")) {
        (6..12).for_each(|index| world.start(index));
        world.run(2 * HOLDER_GRACE);
    }
    world.resume(true).unwrap();
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.read(B, "v", 0).unwrap()
}

#[test]
fn a_restored_manager_follows_an_idle_volume_to_its_new_servers() {
    assert_eq!(read_after_a_restore(false), 1);
}

#[test]
fn blank_disks_do_not_vouch_for_the_record_in_a_back_up() {
    assert_eq!(read_after_a_restore(true), 1);
}

/// Each server gets a new disk. The volume's next log is in the back-up, and a snapshot follows it. Five servers
/// then start on their former disks, and are slow to report.
#[test]
fn former_disks_do_not_vouch_for_a_later_log() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    let mut former = Vec::new();
    for index in 0..6 {
        world.kill(index);
        former.push(std::mem::take(&mut world.servers[index].disk));
        world.start(index);
        world.run(2 * SECOND);
        world.wait_ok();
    }
    let backup = world.manager.copy();
    world.snap("v@s");

    (0..6).for_each(|index| world.kill(index));
    for (index, disk) in former.iter_mut().enumerate().take(5) {
        std::mem::swap(&mut world.servers[index].disk, disk);
        world.start(index);
    }
    world.start_manager_on(backup, Provenance::Backup);
    world.hold_heartbeats(5 * SECOND);
    world.run(10 * SECOND);

    (0..6).for_each(|index| world.kill(index));
    for (index, disk) in former.iter_mut().enumerate().take(5) {
        std::mem::swap(&mut world.servers[index].disk, disk);
    }
    (0..6).for_each(|index| world.start(index));
    world.vouch_for("manager");
    world.run_until(|it| it.resume(false).is_ok());
    assert_eq!(world.snapshots("v").len(), 1);
}

/// Three servers run without their disks while `meanwhile` happens.
fn beside_unmounted_disks(is_held: bool, meanwhile: fn(&mut World)) {
    let mut world = World::with_volume(6);
    if !is_held {
        world.detach("v");
        world.wait_ok();
    }
    let disks = [0, 1, 2].map(|index| world.servers[index].disk.after_crash(0));
    (0..3).for_each(|index| world.wipe(index));
    world.run(3 * SECOND);
    meanwhile(&mut world);
    world.run(10 * SECOND);
    put_back(world, disks);
}

/// The first servers get these disks back, and another host must then get the volume.
fn put_back<const COUNT: usize>(mut world: World, disks: [Memory; COUNT]) {
    [A, B].into_iter().for_each(|host| world.kill_host(host));
    (0..COUNT).for_each(|index| world.kill(index));
    for (index, disk) in disks.into_iter().enumerate() {
        world.servers[index].disk = disk.into();
        world.start(index);
    }
    world.hosts[B].is_cut_off = false;
    world.run(3 * SECOND);
    world.attach(B, "v", true).unwrap();
    world.start_holder(B, "v");
    let opening = world.begin(B, "v", stonework_volume::Holder::ready);
    world.run(HOLDER_GRACE);
    assert!(opening.is_finished(), "the volume does not open");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn no_log_is_made_on_blank_disks_that_wait_for_admission() {
    beside_unmounted_disks(true, |_| {});
    beside_unmounted_disks(false, |world| world.share(B, "v"));
    beside_unmounted_disks(false, |world| {
        world.open_reader(B, "v");
        let (offset, length) = (0, 4096);
        let read = stonework_volume::Request::Read { offset, length };
        world.request(B, "v", read).detach();
    });
}

#[test]
fn a_server_whose_death_is_unnoticed_lets_no_further_blank_disk_in() {
    let mut world = World::with_volume(6);
    world.wait_ok();
    let disks = [0, 1, 2].map(|index| world.servers[index].disk.after_crash(0));
    world.delay_heartbeats(SECOND / 10);
    world.kill(2);
    (0..2).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    put_back(world, disks);
}

#[test]
fn a_volume_opens_after_two_blank_disks_have_given_way_to_the_true_ones() {
    let mut world = World::with_volume(6);
    let disks = [0, 1].map(|index| world.servers[index].disk.after_crash(0));
    (0..2).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    world.commit(A, "v");
    world.run(3600 * SECOND);
    put_back(world, disks);
}
