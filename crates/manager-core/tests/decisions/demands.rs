//! When many logs must be repaired or retired, only a few holders are told at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use stonework_map::{Generation, VolumeId};

use crate::world::*;

/// Each host holds so many volumes, with a write in each log. A commit takes some tens of milliseconds.
pub fn busy(servers: usize, counts: [usize; 2]) -> World {
    let mut world = World::new(servers);
    for host in [A, B] {
        for name in (0..counts[host]).map(|it| format!("v{host}-{it}")) {
            world.create_on(host, &name, MIB);
            world.write(host, &name, 0, 4096, 1).unwrap();
        }
    }
    world.run(5 * SECOND);
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 100);
    world
}

/// The volumes whose holders have been told to commit.
fn demanded(world: &World) -> BTreeSet<VolumeId> {
    let told = (world.manager.volumes())
        .filter(|it| it.demands.retire.is_some() || it.demands.repair.is_due);
    told.map(|it| it.volume.id).collect()
}

fn logs(world: &World, prefix: &str) -> Vec<u64> {
    let volumes = (world.manager.volumes()).filter(|it| it.volume.name.starts_with(prefix));
    volumes.map(|it| it.volume.log.last_seated_at()).collect()
}

fn generations(world: &World) -> Vec<Generation> {
    Vec::from_iter(world.manager.volumes().map(|it| it.volume.generation))
}

/// Runs until all these volumes have other logs or seats. Gives the time, and the most demands that were outstanding.
fn until_retired(world: &mut World, prefix: &str) -> (Duration, usize) {
    let (old, began, mut most) = (logs(world, prefix), world.now, 0);
    world.run_until(|world| {
        most = most.max(demanded(world).len());
        (logs(world, prefix).iter().zip(&old)).all(|(new, old)| new != old)
    });
    (world.now - began, most)
}

#[test]
fn the_holders_of_a_wiped_servers_logs_are_told_a_few_at_a_time() {
    let mut world = busy(6, [24, 24]);
    let before = generations(&world);
    world.wipe(0);
    let (_, most) = until_retired(&mut world, "v");
    assert!(
        most <= 18,
        "a promise is broken: Stall: {most} guests wait for the manager at once"
    );
    world.wait_ok();
    assert_eq!(generations(&world), before);
}

#[test]
fn the_shared_logs_of_a_restarted_server_are_closed_a_few_at_a_time() {
    let mut world = World::new(6);
    for name in (0..24).map(|it| format!("v{it}")) {
        world.create(&name, MIB).unwrap();
        world.share(A, &name);
        let (offset, data) = (0, vec![1; 4096].into());
        let write = world.request(A, &name, stonework_volume::Request::Write { offset, data });
        world.wait_for(write).unwrap();
    }
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 100);
    let (old, began, mut most) = (logs(&world, "v"), world.now, 0);
    world.restart(0);
    world.run_until(|world| {
        most = most.max(
            world
                .manager
                .records()
                .filter(|it| it.log.is_fenced)
                .count(),
        );
        (logs(world, "v").iter().zip(&old)).all(|(new, old)| new != old)
    });
    assert!(
        (1..=4).contains(&most),
        "a promise is broken: Stall: the sharers of {most} volumes wait for the steward at once"
    );
    assert!(world.now - began < 2 * SECOND);
}

#[test]
fn the_logs_with_the_fewest_members_go_first() {
    let mut world = World::new(12);
    for host in [A, B] {
        for name in (0..32).map(|it| format!("v{host}-{it}")) {
            world.create_on(host, &name, 1024 * MIB);
        }
    }
    // Both hosts' volumes have a group on the server, and only the second's have their logs there.
    let [without, with] = ["v0-0", "v1-0"].map(|it| world.log_of(it));
    let wiped = *(&with - &without).first().unwrap();
    world.kill_host(A);
    world.kill_host(B);
    world.wipe(wiped);

    world.run_until(|world| demanded(world).len() >= 32);
    let first = demanded(&world);
    assert!(
        (0..32).all(|it| first.contains(&world.view(&format!("v1-{it}")).id)),
        "a promise is broken: Stall: a log that lacks a member waits behind whole ones"
    );
    world.run(2 * SECOND);
    assert!(first.len() == 32 && demanded(&world).len() > 40);
}

#[test]
fn a_deaf_holder_does_not_keep_the_other_hosts_logs_waiting() {
    let mut world = busy(6, [40, 8]);
    world.hosts[A].is_deaf = true;
    world.wipe(0);
    let (time, _) = until_retired(&mut world, "v1");
    assert!(time < 2 * SECOND, "{time:?}");

    // Its own logs must not wait for it for ever either.
    world.run(10 * SECOND);
    let told = demanded(&world).len();
    assert!(
        told == 40,
        "a promise is broken: Stall: a deaf holder has been told of only {told} logs"
    );
}

#[test]
fn a_dead_holder_takes_no_place_and_its_logs_are_closed() {
    let mut world = busy(6, [40, 8]);
    world.kill_host(A);
    world.wipe(0);
    let (time, _) = until_retired(&mut world, "v1");
    assert!(time < 2 * SECOND, "{time:?}");
    assert!(world.wait_ok() < HOLDER_GRACE / 4);
    assert!(world.record("v0-39").is_idle());
}

#[test]
fn a_holder_whose_commits_wait_for_an_overloaded_manager_is_not_deposed() {
    let overloads: [fn(&mut World, bool); 2] = [
        |world, is_on| world.manager.pause_vote_checks(is_on),
        |world, is_on| {
            (0..6).for_each(|it| match is_on {
                true => world.hold_stewards_requests(it),
                false => world.deliver_late_requests(it),
            })
        },
    ];
    for overload in overloads {
        let mut world = World::with_volume(6);
        let before = generations(&world);
        overload(&mut world, true);
        world.admin(create_snapshot("v@s")).unwrap();
        world.run(25 * SECOND);
        overload(&mut world, false);
        world.await_snapshots("v");
        world.run(5 * SECOND);
        assert!(
            generations(&world) == before,
            "a promise is broken: Stall: load has deposed a holder"
        );
    }
}
