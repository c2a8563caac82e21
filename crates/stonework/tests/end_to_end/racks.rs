//! Work in the racks, under load: a server that is moved, and a rack in maintenance.

use std::time::{Duration, Instant};

use stonework_control::{Health, ServerView};

use crate::harness::{Load, MIB, Run, TestCluster, eventually};
use crate::membership::shape;

fn members(cluster: &TestCluster) -> Vec<ServerView> {
    let mut servers = cluster.admin().unwrap().list_servers().unwrap();
    servers.retain(|it| it.groups > 0);
    servers
}

#[test]
fn a_corrected_rack_is_degraded_until_its_groups_are_spread_again() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let load = Load::start(&cluster, 0..16 * MIB);
    let rack = members(&cluster).remove(1).domain;
    cluster
        .command(&format!(
            "server move server-0 --rack {}",
            rack.to_uppercase()
        ))
        .succeeds();

    let status = cluster.admin().unwrap().status().unwrap();
    assert_eq!(status.health, Health::Degraded);
    assert!(
        status
            .reasons
            .iter()
            .any(|it| it.starts_with("server-0 and server-1 are both in"))
    );
    let can_stop = format!("server can-stop --rack {rack} --wait 3m");
    cluster.command(&can_stop).fails_with("can spare 1");

    cluster.dev("add-server").succeeds();
    cluster.wait_ok();
    let answer = cluster.command(&can_stop).succeeds();
    assert_eq!(answer, "server-0, server-1 can be stopped\n");
    for name in ["server-0", "server-1"] {
        cluster.stop(name).unwrap();
    }
    cluster.disk().write(32 * MIB, &[1; 4096]).unwrap();
    load.finish();
}

#[test]
fn a_server_in_maintenance_is_shown_as_down_and_replaced_only_once_another_fails() {
    let cluster = TestCluster::with_equal_disks(shape(8));
    cluster.stop("manager").unwrap();
    cluster
        .manager()
        .configure(|it| _ = it.insert("grace_seconds".into(), "5s".into()))
        .unwrap();
    cluster.start(&["manager"]).unwrap();
    let load = Load::start(&cluster, 0..16 * MIB);
    cluster.wait_ok();

    let away = members(&cluster).remove(0);
    let groups_of_away = || {
        members(&cluster)
            .iter()
            .find(|it| it.id == away.id)
            .map_or(0, |it| it.groups)
    };
    let start = format!(
        "server maintenance start --rack {} --for 1h --wait 3m",
        away.domain
    );
    cluster.command(&start).succeeds();
    let is_needed = |it: &ServerView| {
        let blockers = cluster
            .admin()
            .unwrap()
            .blockers_to_stopping(std::slice::from_ref(&it.name), Duration::ZERO);
        blockers
            .unwrap()
            .contains(&format!("{} is in maintenance", away.name))
    };
    let other = members(&cluster).into_iter().find(is_needed).unwrap().name;
    cluster
        .command(&format!("server maintenance start {other}"))
        .fails_with("is in maintenance");

    cluster.stop(&away.name).unwrap();
    let stopped_at = Instant::now();
    eventually("the grace period is long over", || {
        assert!(groups_of_away() >= away.groups);
        stopped_at.elapsed() > Duration::from_secs(10)
    });
    let status = cluster.admin().unwrap().status().unwrap();
    assert_eq!(status.health, Health::Degraded);
    assert!(
        status
            .reasons
            .iter()
            .any(|it| it.ends_with("for maintenance")),
        "{status:?}"
    );

    cluster.stop(&other).unwrap();
    eventually("it is replaced after all", || {
        groups_of_away() < away.groups
    });
    cluster.start(&[]).unwrap();
    cluster
        .command(&format!("server maintenance end {}", away.name))
        .succeeds();
    load.finish();
    cluster.wait_ok();
}
