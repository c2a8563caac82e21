//! What a host, a server and the manager do for each of many volumes.

use std::time::{Duration, Instant};

use stonework_map::Access;

use crate::harness::{MIB, Region, Run, TestCluster, eventually};
use crate::seeing::metric;

const VOLUMES: u64 = 24;

/// Its gateway serves so many further volumes.
fn crowded() -> TestCluster {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 16M");
    let (mut admin, gateway) = (cluster.admin().unwrap(), &cluster.gateways()[0].name);
    for name in (0..VOLUMES).map(|it| format!("v{it}")) {
        (cluster.command(&format!("volume create {name} --size 1M"))).succeeds();
        (admin.attach(&name, gateway, Access::Exclusive, false)).unwrap();
        Region::filled(&mut cluster.open_volume(&name), 0..4096);
    }
    cluster.wait_ok();
    cluster
}

#[test]
fn a_restart_replaces_the_logs_a_few_at_a_time_and_the_server_then_leaves_quiet_volumes_alone() {
    let cluster = crowded();
    cluster.kill("server-0").unwrap();
    let server = cluster.start(&["server-0"]).unwrap().remove(0);
    cluster.wait_ok();

    let log = || std::fs::read_to_string(cluster.manager().log).unwrap();
    eventually("the series has ended", || log().contains("at_a_time="));
    let log = log();
    let figure = log.split("at_a_time=").nth(1).unwrap().split_whitespace();
    let at_a_time: u64 = figure.take(1).collect::<String>().parse().unwrap();
    assert!(at_a_time < VOLUMES / 2 && !log.contains("deposes"), "{log}");

    // The metrics are published with each report, and the count of turns shows that there has been one.
    let reviews = || metric(&server, "server_volume_reviews_total");
    let turns = || metric(&server, "server_turn_duration_seconds_count");
    eventually("a report looks at few volumes", || {
        let (before, turns_before) = (reviews(), turns());
        eventually("a report", || turns() > turns_before);
        reviews() - before < (VOLUMES / 2) as f64
    });
    assert_eq!(metric(&server, "server_logs"), (VOLUMES + 1) as f64);
}

#[test]
fn a_stuck_gateway_asks_the_servers_for_records_only_after_a_while_without_a_manager() {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 16M");
    let (mut disk, server) = (cluster.disk(), cluster.node("server-0").unwrap());
    Region::filled(&mut disk, 0..MIB);
    cluster.wait_ok();

    let (dead, began) = (["manager", "server-1", "server-2"], Instant::now());
    dead.iter().for_each(|it| cluster.kill(it).unwrap());
    eventually("the server has missed the manager", || {
        metric(&server, "server_manager_in_touch") == 0.0
    });
    let shows = || metric(&server, r#"server_requests_total{op="show"}"#);
    let before = shows();
    let write = std::thread::spawn(move || (Region::filled(&mut disk, 0..4096), disk));
    eventually("the gateway asks", || shows() > before);
    assert!(began.elapsed() > Duration::from_secs(5));

    cluster.start(&dead).unwrap();
    let (mut region, mut disk) = write.join().unwrap();
    region.check(&mut disk);
}
