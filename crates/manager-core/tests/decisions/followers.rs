//! What the readers of a held volume get from its holder, and when they cost that its volume.

use stonework_control::message::AdminRequest;
use stonework_map::{Access, Mode, Petition};
use stonework_volume::Error;

use crate::clones::check;
use crate::pins_on_full_disks::request;
use crate::world::*;

fn write(world: &mut World, byte: u8) {
    let write = world.request(A, "v", request(0..1, byte));
    world.wait_for(write).unwrap();
}

fn attach_reader(world: &mut World) {
    let reader = AdminRequest::Attach {
        volume: "v".into(),
        node: "b".into(),
        access: Access::ReadOnly,
        force: false,
    };
    world.admin(reader).unwrap();
}

pub fn ask_for_barrier(world: &mut World) {
    let reader = world.find(B, "v").unwrap().attachment;
    world.petition(B, &reader, Petition::Barrier).unwrap();
}

#[test]
fn a_reader_sees_each_write_of_a_holder_that_keeps_its_generation_and_its_log() {
    let mut world = World::with_volume(6);
    let before = world.record("v");
    world.open_reader(B, "v");
    for byte in 2..200 {
        write(&mut world, byte);
        check(&mut world, B, "v", &[byte]);
    }
    let after = world.record("v");
    assert_eq!(
        (after.generation, after.log.id),
        (before.generation, before.log.id)
    );
}

#[test]
fn a_reader_does_not_wait_out_the_grace_of_a_holder_that_does_not_commit() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.run(HOLDER_GRACE);
    write(&mut world, 2);
    world.hosts[A].is_deaf = true;
    world.open_reader(B, "v");
    let asked_at = world.now;
    check(&mut world, B, "v", &[2]);
    assert!(world.now - asked_at <= 35 * SECOND);
}

#[test]
fn a_reader_that_needs_no_commit_or_has_left_costs_a_deaf_holder_nothing() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.hosts[A].is_deaf = true;
    let generation = world.record("v").generation;
    world.open_reader(B, "v");
    check(&mut world, B, "v", &[1]);
    world.run(40 * SECOND);

    ask_for_barrier(&mut world);
    let (volume, node) = ("v".into(), Some("b".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
    world.run(40 * SECOND);
    assert_eq!(world.record("v").generation, generation);
}

#[test]
fn a_reader_reads_an_idle_volume_beside_two_dead_servers_though_it_has_a_writer() {
    let mut world = World::with_volume(6);
    attach_reader(&mut world);
    world.kill_host(A);
    ask_for_barrier(&mut world);
    world.run_until(|world| world.record("v").is_idle());
    assert_eq!(world.credentials("v").demands.mode, Mode::Sole);

    (0..2).for_each(|server| world.kill(server));
    world.open_reader(B, "v");
    check(&mut world, B, "v", &[1]);
}

#[test]
fn a_barrier_that_was_asked_of_an_idle_volume_does_not_count_against_its_next_holder() {
    let mut world = World::with_volume(6);
    attach_reader(&mut world);
    world.kill_host(A);
    for _ in 0..2 {
        ask_for_barrier(&mut world);
    }
    world.run_until(|world| world.record("v").is_idle());
    world.run(2 * HOLDER_GRACE);

    world.hosts[A].is_cut_off = false;
    world.start_holder(A, "v");
    write(&mut world, 2);
    let generation = world.record("v").generation;
    world.run(40 * SECOND);
    assert_eq!(world.record("v").generation, generation);
}

/// Each commit takes parts, however little it stores.
#[test]
fn a_steady_reader_does_not_starve_the_cleaner_of_a_guest_on_full_disks() {
    let mut world = crate::neighbours::small_world();
    world.create_on(A, "v", 1024 * MIB);
    assert_eq!(world.fill(A, "v", 1024, 1), Err(Error::Full));
    world.open_reader(B, "v");
    let generation = world.record("v").generation;
    for turn in 0..400 {
        let byte = turn as u8 | 1;
        world.write(A, "v", turn * 16 * 4096, 4096, 2).unwrap();
        write(&mut world, byte);
        check(&mut world, B, "v", &[byte]);
    }
    assert_eq!(world.record("v").generation, generation);
}
