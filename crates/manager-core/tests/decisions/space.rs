//! Quotas. The world checks of every record that no server is promised more than it has.

use futures::future::try_join_all;
use stonework_control::Health;
use stonework_control::message::AdminRequest;
use stonework_map::{Petition, SLOT_BYTES};
use stonework_volume::{Error, Request};

use crate::world::*;

/// Servers whose raw capacity is twice this much data, of which one part in 25 goes to rows.
fn twice(data_bytes: u64) -> World {
    let raw_bytes = 2 * data_bytes / 6;
    World::with_disks(6, raw_bytes / 25 * 24 / SLOT_BYTES, raw_bytes / 25)
}

/// Opens a volume without a holder, and asks for room as one would.
fn ask(world: &mut World, name: &str, quota_parts: u64, wished_parts: u64) -> u64 {
    let attachment = world.find(A, name).unwrap().attachment;
    let record = world.record(name);
    if record.is_idle() {
        let open = Petition::Open {
            incarnation: stonework_map::Incarnation(1),
            after: record.generation,
        };
        world.petition(A, &attachment, open).unwrap();
    }
    world
        .petition(
            A,
            &attachment,
            Petition::Room {
                quota_parts,
                wished_parts,
            },
        )
        .unwrap();
    world.quota_parts(name)
}

#[test]
fn eight_volumes_of_half_the_raw_capacity_all_fill_and_get_equal_slack_whoever_asks_first() {
    let mut world = twice(8 * (32 + 6) * MIB);
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    (names.iter()).for_each(|name| world.create_on(A, name, 32 * MIB));
    for name in names {
        world.fill(A, name, 32, 1).unwrap();
        world.commit(A, name);
    }

    let mut quotas = [0; 8];
    for _ in 0..5 {
        quotas = names.map(|name| ask(&mut world, name, 1, 2000));
        world.run(2 * SECOND);
    }
    let needed_parts = stonework_volume::least_quota_parts(Default::default(), 32 * 256);
    let (least, most) = (*quotas.iter().min().unwrap(), *quotas.iter().max().unwrap());
    assert!(
        least > most * 95 / 100 && least > needed_parts,
        "{quotas:?}"
    );
    assert!(quotas.iter().sum::<u64>() > world.servers[0].usage.slots * 95 / 100);
}

#[test]
fn the_volume_that_was_filled_last_does_not_keep_the_others_share_of_the_spare_space() {
    let mut world = World::with_disks(6, 2000, 8 * MIB);
    for name in ["first", "second"] {
        world.create_on(A, name, 1024 * MIB);
        world.fill(A, name, 136, 1).unwrap();
        world.commit(A, name);
        ask(&mut world, name, 0, 2000);
    }
    assert!(ask(&mut world, "first", 0, 2000) + 300 < world.quota_parts("second"));

    world.run(20 * SECOND);
    let [first, second] = ["first", "second"].map(|name| ask(&mut world, name, 0, 2000));
    assert!(
        first.abs_diff(second) < 50 && first > 900,
        "{first}, {second}"
    );
    assert_eq!(world.read(A, "first", 0), Ok(1));
}

#[test]
fn four_hundred_volumes_are_opened_and_written_on_small_disks() {
    let mut world = World::with_disks(6, 6000, 32 * MIB);
    for index in 0..400 {
        let name = format!("v{index}");
        world.create_on(A, &name, 64 * MIB);
        world.write(A, &name, 0, 4096, 1).unwrap();
    }
}

#[test]
fn the_last_of_many_holders_has_room_for_its_first_writes_unasked() {
    let mut world = World::with_disks(6, 100_000, 64 * MIB);
    for index in 0..400 {
        world.create_on(A, &format!("v{index}"), 1024 * MIB);
    }
    let needed_parts = stonework_volume::least_quota_parts(Default::default(), 128);
    assert!(world.quota_parts("v399") >= needed_parts);
}

#[test]
fn the_first_write_of_a_fleets_holder_costs_no_record() {
    let mut world = World::with_disks(33, 100_000, 64 * MIB);
    for index in 0..200 {
        world.create_on(A, &format!("v{index}"), 1024 * MIB);
    }
    let revision = world.record("v199").revision;
    world.write(A, "v199", 0, 4096, 1).unwrap();
    world.run(SECOND);
    assert_eq!(world.record("v199").revision, revision);
}

#[test]
fn spare_space_is_won_back_from_a_live_holder_for_another_volumes_need() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(A, "first", 64 * MIB);
    world.fill(A, "first", 4, 1).unwrap();
    let spare_parts = world.quota_parts("first");
    assert!(spare_parts > 200);

    world.create_on(B, "second", 64 * MIB);
    world.fill(B, "second", 56, 2).unwrap();
    assert!(world.quota_parts("first") < spare_parts / 2);
    world.fill(A, "first", 4, 3).unwrap();
}

/// Opens so many volumes, each of which has some spare space, and returns their names.
fn crowd(world: &mut World, host: usize, count: usize) -> Vec<String> {
    let names = Vec::from_iter((0..count).map(|index| format!("v{host}-{index}")));
    for name in &names {
        world.create_on(host, name, 1024 * MIB);
        world.write(host, name, 0, 4096, 1).unwrap();
    }
    names
}

#[test]
fn a_small_need_disturbs_only_a_few_of_a_servers_holders() {
    let mut world = World::with_disks(6, 20_000, 32 * MIB);
    let names = crowd(&mut world, A, 60);
    world.create_on(B, "needy", 8192 * MIB);
    let quotas = |world: &mut World| Vec::from_iter(names.iter().map(|it| world.quota_parts(it)));
    world.run(20 * SECOND);
    let before = quotas(&mut world);

    take_more_than_is_free(&mut world, B, "needy");
    world.run(2 * SECOND);
    let after = quotas(&mut world);
    let disturbed = before.iter().zip(&after).filter(|(a, b)| a > b).count();
    assert!(
        (1..=16).contains(&disturbed),
        "a promise is broken: Stall: {disturbed} holders have lost their loans"
    );
}

#[test]
fn deaf_holders_with_the_most_spare_space_do_not_keep_others_from_giving_theirs() {
    let mut world = World::with_disks(6, 20_000, 32 * MIB);
    crowd(&mut world, A, 10);
    crowd(&mut world, B, 10);
    world.create_on(B, "needy", 8192 * MIB);
    world.hosts[A].is_deaf = true;

    let began_at = world.now;
    take_more_than_is_free(&mut world, B, "needy");
    let time = world.now - began_at;
    assert!(
        time < 10 * SECOND,
        "a promise is broken: Stall: room takes {time:?}"
    );
}

/// Needs a few parts that only other holders can give, and waits for them.
fn take_more_than_is_free(world: &mut World, host: usize, name: &str) {
    let slots = world.servers[0].usage.slots;
    let quota_parts = world.quota_parts(name) + slots - world.promised_parts(0);
    let attachment = world.find(host, name).unwrap().attachment;
    for _ in 0..20 {
        let room = Petition::Room {
            quota_parts,
            wished_parts: 0,
        };
        let _ = world.petition(host, &attachment, room);
    }
    assert!(
        world.quota_parts(name) >= quota_parts,
        "a promise is broken: Stall: no room comes"
    );
}

#[test]
fn a_full_cluster_refuses_only_new_blocks_and_takes_them_again_after_a_deletion() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(A, "small", 8 * MIB);
    world.fill(A, "small", 8, 1).unwrap();
    world.create_on(B, "thin", 1024 * MIB);
    assert_eq!(world.fill(B, "thin", 64, 2), Err(Error::Full));
    assert!(
        world
            .status()
            .reasons
            .iter()
            .any(|it| it.contains("has a full disk"))
    );

    let status = world.status();
    assert_eq!(
        (status.health, status.volumes_unavailable_count),
        (Health::Unavailable, 1)
    );

    let written = (0..)
        .find(|index| world.read(B, "thin", index * MIB) != Ok(2))
        .unwrap();
    for byte in 3..6 {
        world.fill(A, "small", 8, byte).unwrap();
        world.fill(B, "thin", written, byte).unwrap();
    }
    world.attach(B, "small", true).unwrap();
    world.open(B, "small");
    world.fill(B, "small", 8, 6).unwrap();

    world
        .admin(AdminRequest::DeleteVolume {
            name: "small".into(),
            force: true,
        })
        .unwrap();
    world.fill(B, "thin", written + 4, 7).unwrap();
}

#[test]
fn a_liar_keeps_no_more_than_its_volume_could_use() {
    let mut world = World::with_disks(6, 1200, 8 * MIB);
    for (name, size_bytes) in [("liar", 16 * MIB), ("other", 4096 * MIB)] {
        world.create(name, size_bytes).unwrap();
    }
    world.attach(A, "liar", false).unwrap();
    let unasked_parts = ask(&mut world, "liar", 0, 0);
    assert!(ask(&mut world, "liar", u64::MAX, u64::MAX) < unasked_parts + 3 * 64);

    world.attach(B, "other", false).unwrap();
    world.open(B, "other");
    assert_eq!(world.fill(B, "other", 4096, 1), Err(Error::Full));
    assert!(ask(&mut world, "liar", u64::MAX, u64::MAX) < 3 * 64);
}

#[test]
fn a_server_that_is_down_stops_no_growth() {
    let mut world = World::with_volume(6);
    world.kill(0);
    world.restart_manager();
    world.create_on(A, "w", 64 * MIB);
    world.fill(A, "w", 8, 1).unwrap();
}

#[test]
fn a_volume_that_is_large_for_its_servers_is_spread_and_can_be_filled() {
    let mut world = World::with_disks(12, 200, 8 * MIB);
    world.create_on(A, "v", 56 * MIB);
    assert!(world.view("v").groups.len() > 1);
    world.fill(A, "v", 56, 1).unwrap();
}

fn trim_and_get_the_quota_back(after_filling: fn(&mut World)) {
    let mut world = World::new(6);
    world.create_on(A, "v", 64 * MIB);
    world.fill(A, "v", 64, 1).unwrap();
    after_filling(&mut world);
    let full_parts = world.quota_parts("v");

    let trim = Request::Trim {
        offset: 0,
        length: 63 * MIB,
    };
    let task = world.begin(A, "v", |holder| holder.call(trim));
    world.wait_for(task).unwrap();
    world.run_until(|world| world.quota_parts("v") < full_parts - 250);
}

#[test]
fn a_trim_of_committed_data_gives_the_quota_back() {
    trim_and_get_the_quota_back(|world| world.commit(A, "v"));
}

#[test]
fn a_trim_of_data_that_only_the_members_have_reported_does() {
    trim_and_get_the_quota_back(|world| world.run(2 * SECOND));
}

#[test]
fn a_trim_right_after_the_writes_does() {
    trim_and_get_the_quota_back(|_| {});
}

#[test]
fn two_small_disks_do_not_stop_a_cluster_that_has_room() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    (6..8).for_each(|index| world.add_server(&format!("rack-{index}")));
    (6..8).for_each(|index| world.servers[index].usage.slots = 100);
    world.run(5 * SECOND);
    world.create_on(A, "v", 1024 * MIB);
    world.fill(A, "v", 72, 1).unwrap();
}

#[test]
fn adding_servers_cures_a_full_cluster() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    world.create_on(A, "v", 1024 * MIB);
    assert_eq!(world.fill(A, "v", 64, 1), Err(Error::Full));

    (6..8).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(GRACE);
    world.wait_ok();
    world.fill(A, "v", 48, 2).unwrap();
}

#[test]
fn one_server_that_claims_a_tiny_disk_stops_no_new_blocks() {
    let mut world = World::new(6);
    world.servers[0].is_faulty = true;
    world.servers[0].usage.slots = 1;
    world.servers[0].usage.row_bytes = 0;
    world.run(5 * SECOND);
    world.create_on(A, "v", MIB);
    world.fill(A, "v", 1, 1).unwrap();
}

#[test]
fn a_volume_that_a_liar_has_filled_with_litter_is_closed_and_written_again() {
    let mut world = World::with_volume(6);
    ask(&mut world, "v", u64::MAX, u64::MAX);
    world.litter(A, "v");
    world.kill_host(A);

    let started = world.now;
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
    world.fill(B, "v", 4, 2).unwrap();
    assert!(world.now < started + HOLDER_GRACE / 4);
}

/// Scattered blocks make the index, and so the holder's reserves, as large as they can be.
#[test]
fn a_sparse_volume_is_overwritten_and_trimmed_after_a_neighbour_has_taken_all_it_can() {
    for (blocks, stride) in [
        (1, 1),
        (300, 1 << 32),
        (3000, 1 << 32),
        (8000, 1 << 22),
        (16_000, 1 << 30),
    ] {
        let mut world = World::with_disks(6, 400, 8 * MIB);
        world.create_on(A, "sparse", 16 << 40);
        let write_all = |world: &mut World, byte| {
            let writes = (0..blocks).map(|index| Request::Write {
                offset: index * stride,
                data: vec![byte; 4096].into(),
            });
            let task = world.begin(A, "sparse", |holder| {
                try_join_all(Vec::from_iter(writes.map(|write| holder.call(write))))
            });
            world.wait_for(task).unwrap();
        };
        write_all(&mut world, 1);
        world.commit(A, "sparse");
        world.run(5 * SECOND);

        world.create_on(B, "hog", 1024 * MIB);
        assert_eq!(world.fill(B, "hog", 1024, 2), Err(Error::Full));
        write_all(&mut world, 3);
        let (offset, length) = (0, 4096);
        let task = world.begin(A, "sparse", |it| it.call(Request::Trim { offset, length }));
        world.wait_for(task).unwrap();
    }
}

/// Leaves the thin volume `old` with 16 MiB of data, spread thinly over 64 MiB of parts.
fn world_with_garbage() -> World {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create_on(A, "old", 1024 * MIB);
    world.fill(A, "old", 64, 1).unwrap();
    for offset in (0..64 * MIB).step_by(64 << 10) {
        let (offset, length) = (offset + (16 << 10), 48 << 10);
        let task = world.request(A, "old", Request::Trim { offset, length });
        world.wait_for(task).unwrap();
    }
    world.commit(A, "old");
    assert!(world.stored_parts(0) >= 256);
    world
}

fn fill_a_newcomer(world: &mut World) {
    world.create_on(B, "new", 1024 * MIB);
    world.fill(B, "new", 56, 2).unwrap();
    world.attach(B, "old", true).unwrap();
    world.open(B, "old");
    for offset in (0..64 * MIB).step_by(64 << 10) {
        assert_eq!(world.read(B, "old", offset), Ok(1));
    }
}

#[test]
fn a_holder_that_writes_nothing_cleans_for_a_newcomer() {
    fill_a_newcomer(&mut world_with_garbage());
}

#[test]
fn the_steward_cleans_a_detached_volume_for_a_newcomer() {
    let mut world = world_with_garbage();
    world.detach("old");
    fill_a_newcomer(&mut world);
}

#[test]
fn the_steward_cleans_a_dead_hosts_volume_for_a_newcomer() {
    let mut world = world_with_garbage();
    world.kill_host(A);
    fill_a_newcomer(&mut world);
}

#[test]
fn the_steward_cleans_a_shared_volume_for_a_newcomer() {
    let mut world = world_with_garbage();
    world.detach("old");
    (A..=B).for_each(|host| world.share(host, "old"));
    let (offset, data) = (0, vec![1; 4096].into());
    let task = world.request(A, "old", Request::Write { offset, data });
    world.wait_for(task).unwrap();
    fill_a_newcomer(&mut world);
}

#[test]
fn the_steward_cleans_a_detached_volume_unasked() {
    let mut world = world_with_garbage();
    world.detach("old");
    world.run_until(|world| world.stored_parts(0) < 80 && world.quota_parts("old") < 100);

    let revision = world.record("old").revision;
    world.run(300 * SECOND);
    assert_eq!(world.record("old").revision, revision);
}

#[test]
fn a_small_volume_is_overwritten_many_times_without_a_manager_whenever_that_goes() {
    let mut world = World::with_disks(6, 10_000, 32 * MIB);
    world.create_on(A, "v", 64 * MIB);
    for earlier_passes in [0, 3, 7] {
        // Writes take no time here, and commits do. So this guest is held to 1 GB/s while it has a manager.
        for at in (0..64).cycle().take(earlier_passes * 64) {
            world.run(SECOND / 1000);
            world.write(A, "v", at * MIB, MIB, 1).unwrap();
        }
        world.hosts[A].is_cut_off = true;
        (0..4).for_each(|_| world.fill(A, "v", 64, 2).unwrap());
        world.hosts[A].is_cut_off = false;
        world.run(2 * SECOND);
    }
}

#[test]
fn a_small_disk_that_its_groups_write_past_helps_a_close_when_another_member_is_dead() {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    let small = &mut world.servers[0];
    (small.usage.slots, small.is_faulty) = (40, true);
    small.disk.limit(5);
    small.disk.set_overflowing(true);
    world.run(5 * SECOND);
    world.create_on(A, "v", 32 * MIB);
    world.fill(A, "v", 32, 1).unwrap();
    world.run(5 * SECOND);
    world.write(A, "v", 0, 4096, 2).unwrap();

    world.kill(5);
    world.run(30 * SECOND);
    assert_eq!(world.read(A, "v", MIB), Ok(1));
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(2));
}
