//! Moves whose joiners are slow, stuck, dead or lying.

use std::time::Duration;

use stonework_control::message::AdminRequest;
use stonework_control::{Health, ServerState};
use stonework_map::MemberReport;

use crate::clones;
use crate::membership::{check_data, drain, remove, with_data};
use crate::world::*;

const LEAVER: usize = 0;
const JOINER: usize = 6;
const SPARE: usize = 7;

/// `grace_seconds` and `stall_seconds` together.
const PATIENCE: Duration = GRACE.saturating_mul(2);

fn throttle(world: &mut World, rate: u64) {
    let bytes_per_second = Some(rate);
    (world.admin(AdminRequest::SetRebuildRate { bytes_per_second })).unwrap();
}

/// Drains the leaver, with one server that could take its shards. That one has the `fault`.
pub fn begin_drain(world: &mut World, fault: fn(&mut Server)) {
    world.add_server("rack-0");
    world.kill(JOINER);
    fault(&mut world.servers[JOINER]);
    world.admin(drain(LEAVER)).unwrap();
    world.start(JOINER);
    world.run_until(|world| !world.status().moves.is_empty());
}

pub fn stores_nothing(server: &mut Server) {
    server.disk.limit(0);
}

fn feigns_progress(server: &mut Server) {
    server.lie = |report: &mut MemberReport, time: Duration| {
        report.counters.rebuilt_parts = time.as_secs();
        for share in report.volumes.iter_mut().flat_map(|it| &mut it.shares) {
            share.whole_at = 0;
            share.lacking_parts = (1 << 40) - time.as_secs();
            share.stored_parts = time.as_secs();
        }
    };
}

fn is_drained(world: &mut World) -> bool {
    world.server_views()[LEAVER].state == ServerState::Drained
}

/// Waits for the drain's end, at which the successor must have every committed part.
#[track_caller]
fn await_drain(world: &mut World, successor: usize) {
    world.run_until(is_drained);
    let volumes = world.manager.volumes().map(|it| it.volume);
    let committed = volumes.filter(|it| !it.is_deleted).map(|volume| {
        let shares = volume.shares.iter();
        shares.map(|it| volume.held_parts(it)).sum::<u64>()
    });
    let (committed, stored) = (committed.sum::<u64>(), world.stored_parts(successor));
    assert!(stored >= committed, "{stored} of {committed} parts");
}

#[test]
fn a_throttled_drain_ends_only_when_the_joiner_has_all_the_data() {
    for restarts in [false, true] {
        let mut world = with_data(6);
        throttle(&mut world, 1 << 10);
        begin_drain(&mut world, |_| {});
        world.run(3 * PATIENCE);
        if restarts {
            world.restart_manager();
        }
        world.run(2 * PATIENCE);
        await_drain(&mut world, JOINER);
    }
}

#[test]
fn a_throttled_joiner_is_not_given_up_for_a_spare() {
    let mut world = with_data(6);
    throttle(&mut world, 1 << 10);
    begin_drain(&mut world, |_| {});
    world.run_until(|world| world.server_views()[LEAVER].groups == 0);
    world.add_server("rack-0");
    for _ in 0..(4 * PATIENCE).as_secs() {
        world.run(SECOND);
        assert!(world.group_of("v").contains(&JOINER));
    }
    assert!(!is_drained(&mut world));
}

#[test]
fn a_drain_waits_for_the_data_that_only_snapshots_and_clones_keep() {
    let mut world = World::new(6);
    for name in ["kept", "gone"] {
        world.create_on(A, name, MIB);
        world.fill(A, name, 1, 1).unwrap();
        world.snap(&format!("{name}@s"));
        let (offset, length) = (0, MIB);
        let trim = world.request(A, name, stonework_volume::Request::Trim { offset, length });
        world.wait_for(trim).unwrap();
        world.detach(name);
    }
    clones::clone(&mut world, "gone@s", "clone").unwrap();
    clones::delete(&mut world, "gone@s");
    clones::delete(&mut world, "gone");
    world.wait_ok();

    let held = world.stored_parts(LEAVER);
    begin_drain(&mut world, stores_nothing);
    world.run(2 * PATIENCE);
    assert_eq!(world.stored_parts(LEAVER), held);
    let moves = world.status().moves;
    assert_eq!(
        Vec::from_iter(moves.iter().map(|it| it.progress_permille)),
        [0, 0]
    );

    world.servers[JOINER].disk.limit(u64::MAX);
    await_drain(&mut world, JOINER);
    assert_eq!(world.stored_parts(JOINER), held);
}

#[test]
fn a_joiner_that_is_stuck_or_lies_is_the_one_that_goes() {
    for fault in [stores_nothing, feigns_progress] {
        let mut world = with_data(6);
        begin_drain(&mut world, fault);
        world.add_server("rack-0");
        await_drain(&mut world, SPARE);
        world.wait_ok();
        world.run(2 * PATIENCE);
        assert_eq!(world.server_views()[JOINER].groups, 0);
        check_data(&mut world);
    }
}

#[test]
fn a_drain_onto_a_stuck_joiner_keeps_the_leavers_copy_and_asks_for_another_server() {
    let mut world = with_data(6);
    let held = world.stored_parts(LEAVER);
    begin_drain(&mut world, stores_nothing);
    world.run(5 * PATIENCE);
    assert!(!is_drained(&mut world));
    assert!(world.stored_parts(LEAVER) > held / 2);
    let reason = world.server_views().remove(LEAVER).blocked.unwrap();
    assert!(
        reason.starts_with("s6 ") && reason.contains("add a server"),
        "{reason}"
    );

    world.add_server("rack-0");
    await_drain(&mut world, SPARE);
}

#[test]
fn the_leaver_takes_its_seat_back_from_a_joiner_that_dies() {
    for is_given_up in [false, true] {
        let mut world = with_data(6);
        begin_drain(&mut world, stores_nothing);
        world.kill(JOINER);
        world.add_server("rack-0");
        world.kill(SPARE);
        if is_given_up {
            world.admin(remove(JOINER, true)).unwrap();
        }
        world.run_until(|world| world.status().moves.is_empty());
        assert!(
            ["v", "idle"]
                .iter()
                .all(|it| world.group_of(it).contains(&LEAVER))
        );
        world.run_until(|world| world.is_whole(LEAVER));

        world.start(SPARE);
        await_drain(&mut world, SPARE);
        check_data(&mut world);
    }
}

#[test]
fn a_write_that_needs_the_leavers_receipt_outlives_the_undoing_of_its_move() {
    let mut world = with_data(6);
    world.servers[1].is_deaf = true;
    world.write(A, "v", 3 * MIB, MIB, 4).unwrap();
    world.kill_host(A);
    world.servers[1].is_deaf = false;
    begin_drain(&mut world, stores_nothing);
    world.run_until(|world| world.group_of("v").contains(&JOINER));
    world.kill(JOINER);
    world.add_server("rack-0");
    world.admin(remove(JOINER, true)).unwrap();
    world.run_until(|world| world.group_of("v").contains(&LEAVER));
    assert!(!world.record("v").is_idle());

    clones::open(&mut world, B, "v");
    assert_eq!(
        world.read(B, "v", 3 * MIB),
        Ok(4),
        "a promise is broken: Wrong: a write is lost"
    );
    check_data(&mut world);
}

#[test]
fn a_rebalancing_onto_a_stuck_joiner_is_undone() {
    let mut world = World::new(6);
    for name in ["u", "v", "w", "x"] {
        world.create_on(A, name, MIB);
        world.fill(A, name, 1, 1).unwrap();
        world.commit(A, name);
    }
    world.add_server("rack-6");
    stores_nothing(&mut world.servers[JOINER]);
    world.run_until(|world| !world.status().moves.is_empty());
    world.run_until(|world| {
        assert!((0..6).all(|it| world.stored_parts(it) >= 16));
        world.status().health == Health::Ok
    });
    world.run(2 * PATIENCE);
    assert_eq!(world.server_views()[JOINER].groups, 0);
}

#[test]
fn a_dead_member_is_replaced_though_its_first_successors_are_stuck() {
    let mut world = with_data(6);
    world.kill(LEAVER);
    for stuck in [6, 7] {
        world.add_server("rack-0");
        stores_nothing(&mut world.servers[stuck]);
        world.run_until(|world| world.group_of("v").contains(&stuck));
    }
    world.add_server("rack-0");
    world.run(4 * PATIENCE);
    world.wait_ok();
    assert!(world.group_of("v").contains(&8));
    check_data(&mut world);
}

#[test]
fn a_drain_ends_though_every_joiner_is_slower_than_the_limit() {
    let mut world = with_data(6);
    world.detach("v");
    world.wait_ok();
    begin_drain(&mut world, stores_nothing);
    world.add_server("rack-0");
    stores_nothing(&mut world.servers[SPARE]);

    // Each joiner can store something only after it has been joining for three times the limit.
    let (held, end) = (world.stored_parts(LEAVER), world.now + 30 * PATIENCE);
    let mut idle_at = [world.now; 2];
    while !is_drained(&mut world) {
        assert!(world.now < end);
        for (index, idle_at) in [JOINER, SPARE].into_iter().zip(&mut idle_at) {
            if (world.status().moves.iter()).all(|it| it.to != format!("s{index}")) {
                *idle_at = world.now;
            }
            let is_ready = world.now > *idle_at + 3 * PATIENCE;
            (world.servers[index].disk).limit(if is_ready { u64::MAX } else { 0 });
        }
        world.run(5 * SECOND);
    }
    assert!(world.stored_parts(JOINER) + world.stored_parts(SPARE) >= held);
}

#[test]
fn a_leaver_keeps_its_copy_through_a_power_cut_that_also_hits_its_joiner() {
    let mut world = with_data(6);
    begin_drain(&mut world, stores_nothing);
    [LEAVER, JOINER].into_iter().for_each(|it| world.kill(it));
    world.run(2 * PATIENCE);
    assert!(!is_drained(&mut world));

    [LEAVER, JOINER].into_iter().for_each(|it| world.start(it));
    world.servers[JOINER].disk.limit(u64::MAX);
    await_drain(&mut world, JOINER);
}

#[test]
fn a_leaver_in_maintenance_keeps_its_copy_when_its_joiner_dies() {
    let mut world = with_data(6);
    begin_drain(&mut world, stores_nothing);
    let (names, seconds) = (vec!["s0".into()], 3600);
    (world.admin(AdminRequest::SetMaintenance { names, seconds })).unwrap();
    [LEAVER, JOINER].into_iter().for_each(|it| world.kill(it));
    world.add_server("rack-0");
    stores_nothing(&mut world.servers[SPARE]);
    world.run(2 * PATIENCE);
    assert!(!is_drained(&mut world));

    world.start(LEAVER);
    world.servers[SPARE].disk.limit(u64::MAX);
    await_drain(&mut world, SPARE);
}

#[test]
fn a_dead_leaver_is_not_drained_before_its_second_joiner_has_all_the_data() {
    let mut world = with_data(6);
    let held = world.stored_parts(LEAVER);
    begin_drain(&mut world, stores_nothing);
    world.kill(LEAVER);
    world.add_server("rack-0");
    stores_nothing(&mut world.servers[SPARE]);
    world.run_until(|world| world.server_views()[JOINER].groups == 0);
    world.run(GRACE / 2);
    assert!(!is_drained(&mut world));

    world.start(LEAVER);
    world.run(10 * SECOND);
    assert!(world.stored_parts(LEAVER) > held / 2);
    world.servers[SPARE].disk.limit(u64::MAX);
    await_drain(&mut world, SPARE);
}

#[test]
fn a_dead_joiner_is_replaced_while_its_leaver_is_off_for_maintenance() {
    let mut world = with_data(6);
    begin_drain(&mut world, stores_nothing);
    let (names, seconds) = (vec!["s0".into()], 3600);
    (world.admin(AdminRequest::SetMaintenance { names, seconds })).unwrap();
    [LEAVER, JOINER].into_iter().for_each(|it| world.kill(it));
    world.add_server("rack-0");
    world.run(3 * GRACE);

    world.kill(1);
    world.write(A, "v", 3 * MIB, MIB, 4).unwrap();
    check_data(&mut world);
}
