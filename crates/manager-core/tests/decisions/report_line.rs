//! Many whole reports at once, and long turns. The tests make the manager's turns themselves, since the world's take no time.

use std::time::Duration;

use stonework_control::RefusalKind::Unavailable;
use stonework_control::message::{AdminRequest, Reply, Request, Response};

use crate::world::*;

const SERVERS: usize = 6;
const FIRST_LINK: u64 = 1 << 40;

/// One report fills a turn. The servers do not report by themselves any more.
fn world() -> World {
    let mut world = World::with_reviews(SERVERS, 1 << 20, 1 << 30, 1);
    for index in 0..64 {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    world.run(10 * SECOND);
    world.delay_heartbeats(600 * SECOND);
    world
}

fn report(world: &mut World, index: usize, link: u64) {
    let server = &world.servers[index];
    let request = Request::Heartbeat(server.report.clone().into());
    (world.manager).handle_request(FIRST_LINK + link, server.key.public(), request, world.now);
}

fn report_all(world: &mut World) {
    (0..SERVERS).for_each(|index| report(world, index, index as u64));
}

/// The responses on the test's links, in a turn that begins so much later.
fn turn(world: &mut World, after: Duration) -> Vec<(u64, Response)> {
    world.now += after;
    let responses = world.manager.advance(world.now).into_iter();
    Vec::from_iter(responses.filter_map(|(link, it)| Some((link.checked_sub(FIRST_LINK)?, it))))
}

fn outcomes(world: &mut World, after: Duration) -> Vec<(u64, bool)> {
    let outcome = |(link, response): (u64, Response)| {
        assert!((response.as_ref().err()).is_none_or(|it| it.kind == Unavailable));
        (link, response.is_ok())
    };
    turn(world, after).into_iter().map(outcome).collect()
}

/// Makes a turn, and returns how many servers are up before it, unless the status has to wait for some.
fn servers_up(world: &mut World, link: u64) -> Option<u32> {
    let request = Request::Admin(AdminRequest::Status { sync_check: 0 });
    (world.manager).handle_request(
        FIRST_LINK + link,
        key("manager").public(),
        request,
        world.now,
    );
    turn(world, Duration::ZERO)
        .into_iter()
        .find_map(|it| match it.1 {
            Ok(Reply::Status(status)) => Some(status.servers.up),
            _ => None,
        })
}

#[test]
fn a_turn_takes_only_some_whole_reports_and_later_turns_the_others_in_order() {
    let mut world = world();
    report_all(&mut world);
    for link in 0..SERVERS as u64 {
        assert!(
            outcomes(&mut world, SECOND / 10) == [(link, true)],
            "a promise is broken: Stall: one turn takes all servers' reports, or none"
        );
    }
}

#[test]
fn a_server_has_one_place_in_the_line_and_leaves_it_with_its_link() {
    let mut world = world();
    report_all(&mut world);
    report(&mut world, 1, 10);
    (world.manager).handle_link_down(FIRST_LINK + 2, world.servers[2].key.public(), world.now);

    let mut first = outcomes(&mut world, SECOND / 10);
    first.sort();
    assert_eq!(first, [(0, true), (1, false)]);
    assert_eq!(outcomes(&mut world, SECOND / 10), [(10, true)]);
    assert_eq!(outcomes(&mut world, SECOND / 10), [(3, true)]);
}

#[test]
fn a_server_whose_report_waits_is_not_silent_and_is_answered_before_it_hangs_up() {
    let mut world = world();
    world.run(2 * SECOND);
    report_all(&mut world);
    for after in [0, 1, 1] {
        assert_eq!(outcomes(&mut world, after * SECOND).len(), 1);
    }

    let mut last = outcomes(&mut world, SECOND);
    last.sort();
    assert_eq!(last, [(3, true), (4, false), (5, false)]);
    assert!(
        servers_up(&mut world, 20) == Some(SERVERS as u32),
        "a promise is broken: Stall: a server counts as down while its report waits"
    );
}

#[test]
fn long_turns_put_off_the_notice_of_a_servers_silence() {
    let mut world = world();
    let long_turns = |world: &mut World, count| {
        for _ in 0..count {
            world.manager.set_turn_time(SECOND * 3 / 2);
            turn(world, SECOND * 3 / 2);
        }
    };
    long_turns(&mut world, 4);
    assert!(
        servers_up(&mut world, 20) == Some(SERVERS as u32),
        "a promise is broken: Stall: the manager's own long turns have put servers down"
    );
    long_turns(&mut world, 4);
    assert_eq!(servers_up(&mut world, 21), Some(0));
}

#[test]
fn a_new_manager_expects_the_other_servers_while_first_reports_wait() {
    let mut world = world();
    world.restart_manager();
    for _ in 0..2 {
        turn(&mut world, SECOND);
    }
    (0..3).for_each(|index| report(&mut world, index, index as u64));
    for _ in 0..6 {
        turn(&mut world, SECOND / 2);
    }
    assert!(
        servers_up(&mut world, 20).is_none(),
        "a promise is broken: Stall: servers count as down before the manager has had time for them"
    );

    let has_status = |it: &(u64, Response)| it.0 == 20;
    assert!((0..4).any(|_| turn(&mut world, SECOND).iter().any(has_status)));
}
