//! In a fleet, a volume that is created before its host is known comes to be near that host.

use std::collections::BTreeSet;

use stonework_control::message::AdminRequest;
use stonework_control::{Placement, VolumeSpec};
use stonework_map::{Code, GroupId};

use crate::clones;
use crate::world::*;

const SERVERS: usize = 33;
const SIZE: u64 = 1024 * MIB;

/// With so many volumes, `v0`, `v1`, ..., that one more hardly changes a server's share. `a` holds `v0`.
fn fleet() -> World {
    let mut world = World::new(SERVERS);
    for index in 0..8 {
        world.create(&format!("large{index}"), 4096 * SIZE).unwrap();
    }
    for index in 0..6 {
        world.create(&format!("v{index}"), SIZE).unwrap();
    }
    world.run(5 * SECOND);
    world.attach(A, "v0", false).unwrap();
    world.open(A, "v0");
    world
}

fn groups(world: &mut World, name: &str) -> BTreeSet<GroupId> {
    world
        .record(name)
        .shares
        .iter()
        .map(|it| it.group)
        .collect()
}

/// A volume that is on none of the groups of `v0`.
fn distant(world: &mut World) -> String {
    let near = groups(world, "v0");
    let mut names = (1..6).map(|it| format!("v{it}"));
    (names.find(|it| groups(world, it).is_disjoint(&near))).unwrap()
}

fn use_on(world: &mut World, host: usize, name: &str) {
    world.attach(host, name, false).unwrap();
    world.open(host, name);
    world.write(host, name, 0, MIB, 7).unwrap();
}

#[test]
fn empty_volumes_join_the_groups_of_their_hosts_others_and_leave_their_first_servers() {
    let mut world = fleet();
    let name = distant(&mut world);
    let (id, first_servers) = (world.view(&name).id, world.group_of(&name));
    use_on(&mut world, A, &name);
    assert!(
        groups(&mut world, &name) == groups(&mut world, "v0"),
        "a promise is broken: Stall: a volume stays far from its host"
    );

    world.commit(A, &name);
    world.wait_ok();
    let own = groups(&mut world, &name);
    for server in first_servers {
        let statuses = world.servers[server].report.member.volumes.iter();
        let mut shares = statuses
            .filter(|it| it.volume == id)
            .flat_map(|it| &it.shares);
        assert!(shares.all(|it| own.contains(&it.group)));
    }
    assert_eq!(world.read(A, &name, 0), Ok(7));
}

#[test]
fn a_volume_with_data_keeps_its_groups_and_its_clone_goes_near_its_own_host() {
    let mut world = fleet();
    let name = distant(&mut world);
    use_on(&mut world, B, &name);
    world.snap(&format!("{name}@s"));
    world.detach(&name);
    world.run(5 * SECOND);

    let before = groups(&mut world, &name);
    assert_ne!(before, groups(&mut world, "v0"));
    clones::clone(&mut world, &format!("{name}@s"), "c").unwrap();
    for name in ["c", &name] {
        clones::open(&mut world, A, name);
        assert_eq!(world.read(A, name, 0), Ok(7));
    }
    assert_eq!(groups(&mut world, &name), before);
    assert_eq!(groups(&mut world, "c"), groups(&mut world, "v0"));
}

#[test]
fn one_of_a_fleets_first_volumes_gets_fewer_groups_unless_it_is_to_grow() {
    let mut world = World::new(SERVERS);
    let placement = Placement {
        grow_to_bytes: 1024 * SIZE,
        ..Placement::default()
    };
    let spec = VolumeSpec {
        name: "growing".into(),
        size_bytes: 64 * SIZE,
        block_bytes: 4096,
        code: Code::default(),
    };
    world.create("early", 64 * SIZE).unwrap();
    (world.admin(AdminRequest::PlaceVolume(spec, placement))).unwrap();
    for index in 0..8 {
        world.create(&format!("large{index}"), 4096 * SIZE).unwrap();
    }

    for (name, after) in [("early", 2), ("growing", 8)] {
        assert_eq!(groups(&mut world, name).len(), 8);
        use_on(&mut world, A, name);
        assert_eq!(groups(&mut world, name).len(), after);
    }
}

#[test]
fn a_manager_that_dies_after_proposing_the_groups_goes_on_with_them() {
    let mut world = fleet();
    let name = distant(&mut world);
    (0..SERVERS).for_each(|it| world.hold_stewards_requests(it));
    world.attach(A, &name, false).unwrap();
    world.run(SECOND / 10);
    world.restart_manager();
    (0..SERVERS).for_each(|it| world.deliver_late_requests(it));

    world.run(10 * SECOND);
    assert_eq!(groups(&mut world, &name), groups(&mut world, "v0"));
    world.create("a-sign-of-no-recovery", MIB).unwrap();
    use_on(&mut world, A, &name);
}

#[test]
fn a_manager_from_before_the_attachment_finds_the_data_on_the_new_groups() {
    for provenance in [Provenance::Backup, Provenance::Snapshot] {
        let mut world = fleet();
        let (name, copy) = (distant(&mut world), world.manager.copy());
        use_on(&mut world, A, &name);
        world.commit(A, &name);
        world.write(A, &name, 0, 4096, 8).unwrap();
        world.kill_host(A);

        world.start_manager_on(copy, provenance);
        world.run(10 * SECOND);
        world.run_until(|world| world.resume(false).is_ok());
        clones::open(&mut world, B, &name);
        assert_eq!(world.read(B, &name, 0), Ok(8));
        assert_eq!(world.read(B, &name, 4096), Ok(7));

        let force = true;
        (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
        world.wait_ok();
    }
}
