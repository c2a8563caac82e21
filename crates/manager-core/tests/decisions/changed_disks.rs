//! Servers that start on blank or old disks, and then get their true ones back.

use std::rc::Rc;
use std::time::Duration;

use stonework_control::message::AdminRequest;
use stonework_control::{Health, RefusalKind};
use stonework_storage::Memory;
use stonework_volume::{Holder, Reply, Request};

use crate::world::*;

/// Restarts the server on this disk, and returns the one that it had.
fn swap(world: &mut World, index: usize, disk: Rc<Memory>) -> (usize, Rc<Memory>) {
    world.kill(index);
    let former = std::mem::replace(&mut world.servers[index].disk, disk);
    world.start(index);
    (index, former)
}

fn unmount(world: &mut World, index: usize) -> (usize, Rc<Memory>) {
    swap(world, index, Rc::default())
}

/// The volume `v` is full of ones, and the copies are of all disks from before that.
fn with_old_copies() -> (World, Vec<Rc<Memory>>) {
    let mut world = World::with_volume(6);
    let copies = world.servers.iter().map(|it| it.disk.after_crash(0).into());
    let copies = copies.collect();
    world.fill(A, "v", 4, 1).unwrap();
    world.commit(A, "v");
    world.run(10 * SECOND);
    (world, copies)
}

fn stop_rebuilds(world: &mut World) {
    let bytes_per_second = Some(1);
    (world.admin(AdminRequest::SetRebuildRate { bytes_per_second })).unwrap();
    world.run(2 * SECOND);
}

/// Overwrites the first mebibyte with twos while `meanwhile` happens, and puts the disks back. Another host must then
/// read the twos, or the ones if the write was never acknowledged.
fn write_and_put_back(
    world: World,
    meanwhile: impl FnOnce(&mut World) -> Vec<(usize, Rc<Memory>)>,
) {
    write_and_put_back_with(world, meanwhile, |_| {});
}

/// The same, with what an admin does once the disks are back.
fn write_and_put_back_with(
    mut world: World,
    meanwhile: impl FnOnce(&mut World) -> Vec<(usize, Rc<Memory>)>,
    admin: impl FnOnce(&mut World),
) {
    let (offset, data) = (0, vec![2; MIB as usize].into());
    let write = world.request(A, "v", Request::Write { offset, data });
    let true_disks = meanwhile(&mut world);
    let least = if write.is_finished() { 2 } else { 1 };

    world.kill_host(A);
    for (index, disk) in true_disks {
        swap(&mut world, index, disk);
    }
    (world.servers.iter_mut()).for_each(|it| it.is_deaf = false);
    world.run(10 * SECOND);
    admin(&mut world);
    world.attach(B, "v", true).unwrap();
    world.start_holder(B, "v");
    let length = MIB as _;
    let read = world.request(B, "v", Request::Read { offset, length });
    world.run(2 * HOLDER_GRACE);
    assert!(
        read.is_finished(),
        "a promise is broken: Lost: the volume cannot be read with every true disk back"
    );
    let Ok(Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!()
    };
    assert!(data.into_bytes().iter().all(|&it| it >= least));
}

/// The server as it is, for one that is only started again at the end.
fn kill(world: &mut World, index: usize) -> (usize, Rc<Memory>) {
    world.kill(index);
    (index, world.servers[index].disk.clone())
}

#[test]
fn no_time_lets_a_second_blank_disk_in() {
    let (mut world, _) = with_old_copies();
    let disks = Vec::from([0, 1, 2].map(|index| unmount(&mut world, index)));
    write_and_put_back(world, |world| {
        world.run(3600 * SECOND);
        disks
    });
}

#[test]
fn old_disks_are_kept_out_as_blank_ones_are() {
    let (mut world, copies) = with_old_copies();
    let disks = Vec::from([0, 1].map(|index| swap(&mut world, index, copies[index].clone())));
    write_and_put_back(world, |world| {
        world.run(30 * SECOND);
        disks
    });
}

#[test]
fn no_commit_rests_on_old_disks_that_have_yet_to_report() {
    let (mut world, copies) = with_old_copies();
    world.write(A, "v", 0, 4096, 1).unwrap();
    let disks = Vec::from([0, 1, 2].map(|index| swap(&mut world, index, copies[index].clone())));
    (0..3).for_each(|index| world.delay_first_report(index, 60 * SECOND));
    let _commit = world.begin(A, "v", Holder::commit);
    world.run(SECOND);
    write_and_put_back(world, |world| {
        world.run(30 * SECOND);
        disks
    });
}

#[test]
fn a_rebuilt_disk_counts_as_changed_while_another_member_is_away() {
    let (mut world, _) = with_old_copies();
    let disks = vec![kill(&mut world, 1), unmount(&mut world, 0)];
    world.run(30 * SECOND);
    world.wipe(1);
    write_and_put_back(world, |world| {
        world.run(30 * SECOND);
        disks
    });
}

#[test]
fn a_write_counts_on_the_receipts_of_no_two_changed_disks_in_turn() {
    let (mut world, _) = with_old_copies();
    stop_rebuilds(&mut world);
    let [first, second] = [0, 1].map(|index| unmount(&mut world, index));
    // The first true disk will be busy with this.
    world.fill(A, "v", 4, 1).unwrap();
    world.commit(A, "v");
    let dead = kill(&mut world, 2);
    write_and_put_back(world, |world| {
        world.run(SECOND);
        swap(world, first.0, first.1);
        world.run(30 * SECOND);
        vec![second, dead]
    });
}

#[test]
fn a_restored_manager_admits_no_changed_disk_beside_one_that_it_has_yet_to_hear_of() {
    for provenance in [Provenance::Backup, Provenance::Copy] {
        let (mut world, _) = with_old_copies();
        let backup = world.manager.copy();
        let disks = Vec::from([0, 1].map(|index| unmount(&mut world, index)));
        world.run(10 * SECOND);
        world.start_manager_on(backup, provenance);
        world.delay_first_report(0, 3 * SECOND);
        world.run(10 * SECOND);
        world.vouch_for("manager");
        world.resume(true).unwrap();
        stop_rebuilds(&mut world);
        world.detach("v");
        world.attach(A, "v", false).unwrap();
        world.open(A, "v");
        write_and_put_back(world, |world| {
            world.run(10 * SECOND);
            disks
        });
    }
}

/// `v` is on the servers up to 5, and `w` on the others. One of each runs on a blank disk, which is never rebuilt,
/// and then a further member of `v`'s group dies.
fn beside_two_groups(other: usize) -> (World, Vec<(usize, Rc<Memory>)>) {
    let mut world = World::new(12);
    for (name, host, others) in [("v", A, 6..12), ("w", B, 0..6)] {
        others.clone().for_each(|index| world.kill(index));
        world.create_on(host, name, 4 * MIB);
        world.fill(host, name, 4, 1).unwrap();
        world.commit(host, name);
        others.for_each(|index| world.start(index));
        world.run(2 * SECOND);
    }
    stop_rebuilds(&mut world);
    let mut disks = Vec::from([0, other].map(|index| unmount(&mut world, index)));
    world.run(5 * SECOND);
    disks.push(kill(&mut world, 1));
    (world, disks)
}

#[test]
fn no_log_has_two_changed_disks_of_different_groups() {
    for other in 6..12 {
        let (world, disks) = beside_two_groups(other);
        write_and_put_back(world, |world| {
            world.run(20 * SECOND);
            disks
        });
    }
}

#[test]
fn no_move_brings_two_changed_disks_into_one_group() {
    for other in 6..12 {
        let (mut world, disks) = beside_two_groups(other);
        world.run(2 * GRACE);
        world.servers[2].is_deaf = true;
        write_and_put_back(world, |world| {
            world.run(5 * SECOND);
            disks
        });
    }
}

#[test]
fn disks_are_replaced_one_after_the_other_with_no_admins_word() {
    let (mut world, _) = with_old_copies();
    for index in 0..6 {
        world.wipe(index);
        world.run(10 * SECOND);
        assert!(world.is_admitted(index));
    }
    world.wait_ok();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

fn reason_about(world: &mut World, server: &str) -> String {
    let mut reasons = world.status().reasons.into_iter();
    reasons.find(|it| it.starts_with(server)).unwrap()
}

#[test]
fn former_disks_that_rebuilt_ones_have_outdated_are_kept_out_until_those_are_back() {
    let (mut world, _) = with_old_copies();
    let former = [0, 1, 2].map(|index| {
        let former = unmount(&mut world, index);
        world.run(10 * SECOND);
        former
    });
    let notes = world.status().notes;
    assert!(notes.iter().any(|it| it.contains("one server at a time")));

    write_and_put_back(world, |world| {
        world.run(SECOND);
        let rebuilt = former.map(|(index, disk)| swap(world, index, disk));
        world.run(30 * SECOND);
        assert!(reason_about(world, "s2").contains("the one that it last served with"));
        rebuilt.into()
    });
}

fn accept(world: &mut World, name: &str) -> Result<(), RefusalKind> {
    let names = vec![name.into()];
    world.admin(AdminRequest::AcceptDisks { names }).map(drop)
}

#[test]
fn a_disk_that_is_kept_out_is_not_replaced_and_waits_for_the_word_that_the_status_names() {
    let mut world = World::with_volume(8);
    let group = world.group_of("v");
    group[..2].iter().for_each(|&index| world.wipe(index));
    world.run(3 * GRACE);
    assert_eq!(world.group_of("v"), group);
    assert_eq!(world.status().health, Health::Degraded);

    let index = *group.iter().find(|&&it| !world.is_admitted(it)).unwrap();
    let name = format!("s{index}");
    let command = format!("`stonework server accept-disk {name}`");
    assert!(reason_about(&mut world, &name).ends_with(&command));
    accept(&mut world, &name).unwrap();
    world.wait_ok();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn an_admins_word_covers_only_the_run_that_is_kept_out() {
    let (mut world, _) = with_old_copies();
    (0..2).for_each(|index| world.wipe(index));
    world.run(SECOND);
    world.kill(1);
    accept(&mut world, "s1").unwrap();
    world.run(10 * SECOND);
    assert_eq!(accept(&mut world, "s1"), Err(RefusalKind::Invalid));

    world.start(1);
    world.run(10 * SECOND);
    assert!(!world.is_admitted(1));
}

/// After the manager's back-up, three servers may `leave` disks behind. They start on those beside the restored manager,
/// which the three others reach after `delay`.
fn restore_beside_old_disks(
    leave: fn(&mut World, usize) -> Option<Rc<Memory>>,
    delay: Duration,
    is_host_down: bool,
) {
    let (mut world, _) = with_old_copies();
    let backup = world.manager.copy();
    let old = [0, 1, 2].map(|index| leave(&mut world, index));
    for _ in 0..3 {
        world.fill(A, "v", 4, 1).unwrap();
        world.commit(A, "v");
    }
    world.run(10 * SECOND);

    if is_host_down {
        world.kill_host(A);
    }
    (0..3).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    (3..6).for_each(|index| world.delay_first_report(index, delay));
    world.run(2 * SECOND);
    let mut disks = Vec::new();
    for (index, old) in old.into_iter().enumerate() {
        match old {
            Some(old) => disks.push(swap(&mut world, index, old)),
            None => world.start(index),
        }
    }
    world.run(20 * SECOND);
    world.vouch_for("manager");
    if world.resume(false).is_err() {
        // Too few servers are admitted to take a write.
        return assert!(!disks.is_empty() && !(0..3).all(|it| world.is_admitted(it)));
    }

    world.hosts[A].is_cut_off = false;
    world.attach(A, "v", true).unwrap();
    world.open(A, "v");
    let meanwhile = |world: &mut World| {
        world.run(10 * SECOND);
        disks
    };
    write_and_put_back_with(world, meanwhile, World::accept_disks);
}

fn replace_disk(world: &mut World, index: usize) -> Option<Rc<Memory>> {
    let (_, former) = unmount(world, index);
    world.run(10 * SECOND);
    Some(former)
}

fn copy_disk(world: &mut World, index: usize) -> Option<Rc<Memory>> {
    Some(world.servers[index].disk.after_crash(0).into())
}

#[test]
fn a_restored_manager_admits_true_disks_that_start_beside_it() {
    for is_host_down in [false, true] {
        restore_beside_old_disks(|_, _| None, Duration::ZERO, is_host_down);
    }
}

#[test]
#[should_panic(expected = "a promise is broken: Lost")]
fn a_restored_manager_keeps_out_disks_that_were_replaced_after_its_back_up() {
    restore_beside_old_disks(replace_disk, Duration::ZERO, true);
}

#[test]
#[should_panic(expected = "a promise is broken: Lost")]
fn a_restored_manager_keeps_out_copies_that_a_host_has_shown_the_newest_record() {
    restore_beside_old_disks(copy_disk, Duration::ZERO, false);
}

#[test]
#[should_panic(expected = "a promise is broken: Lost")]
fn a_restored_manager_keeps_out_old_disks_that_report_before_the_true_ones() {
    restore_beside_old_disks(replace_disk, 8 * SECOND, true);
}

/// They lack as many records as old disks would.
#[test]
fn true_disks_that_have_missed_commits_need_no_admins_word_after_a_restore() {
    let (mut world, _) = with_old_copies();
    let backup = world.manager.copy();
    (0..2).for_each(|index| world.kill(index));
    for name in ["v@a", "v@b", "v@c"] {
        world.snap(name);
    }
    world.kill_host(A);
    world.start_manager_on(backup, Provenance::Backup);
    world.run(2 * SECOND);
    (0..2).for_each(|index| world.start(index));
    world.run(20 * SECOND);
    assert!((0..6).all(|index| world.is_admitted(index)));
}
