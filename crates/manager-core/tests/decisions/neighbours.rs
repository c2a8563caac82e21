//! What a lying or deaf host, or a server that lies about its size, can do to the others' space.

use stonework_control::message::AdminRequest;
use stonework_map::{Afterwards, Commit, Incarnation, Mark, Petition};
use stonework_task::Task;
use stonework_volume::{Error, Progress, Reply, Request};

use crate::world::*;

const SLOTS: u64 = 400;
pub const ALL_ROOM: Petition = Petition::Room {
    quota_parts: u64::MAX,
    wished_parts: u64::MAX,
};

pub fn small_world() -> World {
    World::with_disks(6, SLOTS, 8 * MIB)
}

fn fill_the_cluster(world: &mut World) {
    world.create_on(B, "hog", 1024 * MIB);
    assert_eq!(world.fill(B, "hog", 1024, 2), Err(Error::Full));
}

pub fn petition(world: &mut World, name: &str, petition: Petition) {
    let attachment = world.find(A, name).unwrap().attachment;
    world.petition(A, &attachment, petition).unwrap();
}

/// Opens the volume with no holder. If it was open, that makes `a` its closer.
pub fn open(world: &mut World, name: &str) {
    let record = world.record(name);
    let (incarnation, after) = (Incarnation(record.revision as _), record.generation);
    petition(world, name, Petition::Open { incarnation, after });
}

fn begin_write(
    world: &mut World,
    name: &str,
    offset: u64,
    length: u64,
) -> Task<Result<Reply, Error>> {
    let data = vec![3; length as usize].into();
    world.request(B, name, Request::Write { offset, data })
}

/// Leaves so many small writes in the log of a volume on `a`, and litter in the rest of its quota.
fn log_and_litter(world: &mut World, name: &str, blocks: u64) {
    for block in 0..blocks {
        world.write(A, name, block * 4096, 4096, 1).unwrap();
    }
    world.litter(A, name);
}

fn assert_reserve_is_free(world: &World) {
    assert!(
        world.promised_parts(0) <= SLOTS * 97 / 100,
        "{}",
        world.describe()
    );
}

#[test]
fn a_host_that_poses_as_a_closer_gets_none_of_the_closers_reserve() {
    let mut world = small_world();
    world.create("liar", 1024 * MIB).unwrap();
    world.attach(A, "liar", false).unwrap();
    open(&mut world, "liar");
    open(&mut world, "liar");
    petition(&mut world, "liar", ALL_ROOM);
    assert_reserve_is_free(&world);
}

#[test]
fn the_close_of_a_littered_volume_gives_the_closers_reserve_back() {
    let mut world = small_world();
    world.create_on(A, "v", 1024 * MIB);
    world.fill(A, "v", 8, 2).unwrap();
    fill_the_cluster(&mut world);
    log_and_litter(&mut world, "v", 1);
    world.kill_host(A);

    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
    assert_reserve_is_free(&world);
}

#[test]
fn a_close_for_sharers_gives_the_closers_reserve_back() {
    let mut world = small_world();
    world.create_on(A, "v", 1024 * MIB);
    world.fill(A, "v", 8, 2).unwrap();
    fill_the_cluster(&mut world);
    log_and_litter(&mut world, "v", 1);

    let sharer = stonework_control::message::AdminRequest::Attach {
        volume: "v".into(),
        node: "b".into(),
        access: stonework_map::Access::Shared,
        force: true,
    };
    world.admin(sharer).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    world.run(HOLDER_GRACE);
    assert!(world.record("v").is_shared());
    assert_reserve_is_free(&world);
}

#[test]
fn many_littered_volumes_are_closed_at_once_in_a_full_cluster() {
    let mut world = small_world();
    let names = Vec::from_iter((0..12).map(|index| format!("v{index}")));
    for name in &names {
        world.create_on(A, name, 64 * MIB);
        world.fill(A, name, 1, 2).unwrap();
    }
    fill_the_cluster(&mut world);
    (names.iter()).for_each(|name| log_and_litter(&mut world, name, 40));
    world.kill_host(A);

    names.iter().for_each(|name| world.detach(name));
    world.run_until(|world| names.iter().all(|name| world.record(name).is_idle()));
    assert_reserve_is_free(&world);
}

#[test]
fn a_deaf_host_soon_loses_the_space_that_others_wait_for() {
    let mut world = small_world();
    world.create_on(A, "deaf", 1024 * MIB);
    world.create_on(B, "v", 1024 * MIB);
    world.hosts[A].is_deaf = true;

    let started = world.now;
    assert_eq!(world.fill(B, "v", 1024, 1), Err(Error::Full));
    assert!(world.now < started + HOLDER_GRACE / 2);
    assert_eq!(world.read(B, "v", 72 * MIB), Ok(1));
}

/// The log of `v` has more than the closers' reserve, and litter has all the rest of the disks.
fn world_with_a_jammed_volume() -> World {
    let mut world = World::with_disks(6, 60, 8 * MIB);
    world.create_on(A, "v", 1024 * MIB);
    petition(&mut world, "v", ALL_ROOM);
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.commit(A, "v");
    world.hosts[A].is_cut_off = true;
    world.litter(A, "v");
    log_and_litter(&mut world, "v", 300);
    world.kill_host(A);
    world
}

#[test]
fn a_volume_that_cannot_be_closed_keeps_no_new_block_waiting_for_ever() {
    fill_the_cluster(&mut world_with_a_jammed_volume());
}

#[test]
fn a_littered_volume_is_closed_whatever_its_log_holds() {
    let mut world = world_with_a_jammed_volume();
    world.detach("v");
    world.run(HOLDER_GRACE);
    assert!(world.record("v").is_idle(), "the volume was not closed");
}

/// A write of new blocks to `v` waits for room, and its host cannot reach the manager.
fn world_with_a_queued_write(progress: Progress) -> (World, Task<Result<Reply, Error>>) {
    let mut world = small_world();
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 200);
    world.create_on(A, "deaf", 1024 * MIB);
    world.create_on(B, "v", 1024 * MIB);
    world.fill(B, "v", 1, 1).unwrap();
    world.create("liar", 1024 * MIB).unwrap();
    world.attach(A, "liar", false).unwrap();
    open(&mut world, "liar");
    world.hosts[A].is_deaf = true;

    // The holder misses the recall, and must leave its log. The write is queued meanwhile, and the next log has no
    // room for it.
    let log = world.record("v").log.id;
    world.hosts[B].is_paused = true;
    petition(&mut world, "liar", ALL_ROOM);
    world.run_until(|world| world.credentials("v").demands.retire.is_some());
    world.hosts[B].is_paused = false;
    world.run(SECOND / 1000);
    let (offset, data) = (MIB, vec![3; 4 * MIB as usize].into());
    let new_blocks = world.attempt(B, "v", Request::Write { offset, data }, progress);
    world.run_until(|world| world.record("v").log.id != log);
    world.hosts[B].is_cut_off = true;
    world.restart_manager();
    (world, new_blocks)
}

/// A gateway withdraws the writes of a client that has gone, since the next one waits for them.
#[test]
fn a_write_that_was_queued_when_its_quota_fell_can_be_withdrawn() {
    let progress = Progress::default();
    let (mut world, write) = world_with_a_queued_write(progress.clone());
    for _ in 0..10 {
        progress.withdraw(|| true);
        world.run(SECOND);
    }
    assert!(write.is_finished(), "the write still waits");
    assert_eq!(world.wait_for(write), Err(Error::Full));
}

#[test]
fn an_overwrite_does_not_wait_behind_new_blocks_that_wait_for_room() {
    let (mut world, new_blocks) = world_with_a_queued_write(Progress::default());
    let overwrite = begin_write(&mut world, "v", 0, 4096);
    world.run(5 * SECOND);
    assert!(!new_blocks.is_finished());
    assert!(overwrite.is_finished());

    world.hosts[B].is_cut_off = false;
    world.wait_for(new_blocks).unwrap();
    assert_eq!(world.read(B, "v", 4 * MIB), Ok(3));
}

#[test]
fn a_deaf_host_leaves_room_for_the_logs_of_others() {
    let mut world = World::with_disks(6, 100_000, 8 * MIB);
    for index in 0..24 {
        let name = format!("deaf-{index}");
        world.create(&name, 1024 * MIB).unwrap();
        world.attach(A, &name, false).unwrap();
        open(&mut world, &name);
        (0..8).for_each(|_| commit(&mut world, &name, Vec::new(), Afterwards::NewLog));
    }

    let started = world.now;
    world.create_on(B, "v", 64 * MIB);
    assert!(world.now < started + 5 * SECOND);
}

pub fn commit(world: &mut World, name: &str, root: Vec<u8>, afterwards: Afterwards) {
    let record = world.record(name);
    let commit = Commit {
        after: record.view.commit,
        mark: Mark {
            generation: record.generation,
            number: record.revision,
        },
        root,
        catalogs: Vec::new(),
        epochs: Default::default(),
        pins: Vec::new(),
        afterwards,
        lost_entries: 0,
        flattened_blocks: 0,
        barrier: None,
        repair: Default::default(),
        loan: Default::default(),
    };
    petition(world, name, Petition::Commit(commit.into()));
    assert_ne!(world.record(name).view.commit, record.view.commit);
}

#[test]
fn a_server_that_claims_little_room_for_logs_keeps_no_volume_from_opening() {
    let mut world = World::new(6);
    world.servers[0].is_faulty = true;
    world.servers[0].usage.row_bytes = MIB / 2;
    world.run(5 * SECOND);
    for index in 0..24 {
        let name = format!("v{index}");
        world.create_on(A, &name, 64 * MIB);
        world.write(A, &name, 0, 4096, 1).unwrap();
    }
}

fn overwrite_invalid_blocks_and_trim(take_over: fn(&mut World)) {
    let mut world = small_world();
    world.create("v", 1024 * MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    open(&mut world, "v");
    commit(&mut world, "v", vec![0xff], Afterwards::Release);
    world.detach("v");

    take_over(&mut world);
    let outcome = (0..1024).try_for_each(|index| {
        let write = begin_write(&mut world, "v", index * MIB, MIB);
        world.wait_for(write).map(drop)
    });
    assert_eq!(outcome, Err(Error::Full));
    let (offset, length) = (0, 1024 * MIB);
    let trim = world.request(B, "v", Request::Trim { offset, length });
    world.wait_for(trim).unwrap();
}

#[test]
fn overwrites_of_invalid_blocks_do_not_use_up_the_room_for_a_trim() {
    overwrite_invalid_blocks_and_trim(|world| {
        world.attach(B, "v", false).unwrap();
        world.open(B, "v");
    });
}

#[test]
fn a_sharers_overwrites_of_invalid_blocks_do_not_either() {
    overwrite_invalid_blocks_and_trim(|world| (A..=B).for_each(|host| world.share(host, "v")));
}

#[test]
fn a_write_behind_a_trim_of_its_blocks_counts_as_new() {
    for pause_ms in [0, 20, 60, 200] {
        let mut world = small_world();
        (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 200);
        fill_the_cluster(&mut world);

        let (offset, length) = (0, 32 * MIB);
        let first = begin_write(&mut world, "hog", 32 * MIB, 8 * MIB);
        world.run(SECOND / 100);
        let trim = world.request(B, "hog", Request::Trim { offset, length });
        let between = begin_write(&mut world, "hog", 40 * MIB, 32 * MIB);
        let again = begin_write(&mut world, "hog", offset, length);
        world.run(pause_ms * SECOND / 1000);
        let new_blocks = begin_write(&mut world, "hog", 512 * MIB, 24 * MIB);

        for change in [first, trim, between] {
            world.wait_for(change).unwrap();
        }
        let outcomes = [again, new_blocks].map(|write| world.wait_for(write));
        assert!(outcomes.contains(&Err(Error::Full)));
    }
}

#[test]
fn a_holder_overwrites_what_a_sharer_has_left_untrimmed_of_a_large_block() {
    let mut world = small_world();
    world.create_with("v", 1024 * MIB, 64 << 10).unwrap();
    world.attach(B, "v", false).unwrap();
    world.open(B, "v");
    assert_eq!(world.fill(B, "v", 1024, 2), Err(Error::Full));
    world.detach("v");
    (A..=B).for_each(|host| world.share(host, "v"));
    for index in 0..60 {
        let (offset, length) = (index * MIB + 4096, (128 << 10) - 2 * 4096);
        let trim = world.request(B, "v", Request::Trim { offset, length });
        world.wait_for(trim).unwrap();
    }
    world.detach("v");
    world.run_until(|world| world.record("v").is_idle());
    fill_the_cluster(&mut world);

    world.attach(B, "v", false).unwrap();
    world.open(B, "v");
    for index in 0..60 {
        world.write(B, "v", index * MIB, 4096, 4).unwrap();
        assert_eq!(world.read(B, "v", index * MIB + 4096), Ok(0));
        assert_eq!(world.read(B, "v", index * MIB + (124 << 10)), Ok(2));
    }
}

#[test]
fn a_holder_overwrites_what_a_sharer_has_written_of_a_large_block() {
    let mut world = small_world();
    world.create_with("v", 1024 * MIB, 64 << 10).unwrap();
    (A..=B).for_each(|host| world.share(host, "v"));
    for index in 0..200 {
        let write = begin_write(&mut world, "v", index * MIB, 4096);
        world.wait_for(write).unwrap();
    }
    world.detach("v");
    world.run_until(|world| world.record("v").is_idle());
    fill_the_cluster(&mut world);

    world.attach(B, "v", false).unwrap();
    world.open(B, "v");
    for index in 0..200 {
        let outcome = world.write(B, "v", index * MIB, 4096, 4);
        assert!(outcome.is_ok(), "an allocated block was refused");
    }
}

#[test]
fn a_server_that_claims_half_a_disk_does_not_halve_the_cluster() {
    let mut world = small_world();
    world.servers[0].is_faulty = true;
    world.servers[0].usage.slots = SLOTS / 2;
    world.run(5 * SECOND);
    world.create_on(A, "v", 1024 * MIB);
    assert!(world.fill(A, "v", 64, 1).is_ok(), "a liar was believed");
}

/// Server 0 lacks committed parts, and the holder has filled its quota there with litter.
pub fn world_with_litter_before_a_rebuild() -> World {
    let set_rate = |world: &mut World, bytes_per_second| {
        (world.admin(AdminRequest::SetRebuildRate { bytes_per_second })).unwrap();
        world.run(2 * SECOND);
    };
    let mut world = small_world();
    world.create_on(A, "v", 4 * MIB);
    set_rate(&mut world, Some(4096));
    world.kill(0);
    world.fill(A, "v", 4, 2).unwrap();
    world.commit(A, "v");
    world.start(0);
    world.run(20 * SECOND);
    (1..=16).for_each(|round| world.litter_from(A, "v", round << 32));
    set_rate(&mut world, None);
    world
}

#[test]
fn a_holder_whose_litter_keeps_a_member_from_rebuilding_is_deposed() {
    let mut world = world_with_litter_before_a_rebuild();
    world.run(HOLDER_GRACE / 2);
    assert!(!world.is_whole(0));
    world.run(HOLDER_GRACE);
    assert!(world.is_whole(0), "{}", world.describe());
}
