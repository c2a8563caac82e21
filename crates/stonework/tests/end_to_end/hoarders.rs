//! Hosts that take all the room that they can get, in logs and in segments, and commit nothing. No
//! server is faulty, but for the one empty disk in the last test.

use std::time::{Duration, Instant};

use stonework_dev::{Shape, VOLUME};
use stonework_lab_lies::client::{Mode, Plan, Target, attack_as};
use stonework_map::Petition;

use crate::harness::{Disk, MIB, Region, Run, TestCluster, eventually};

/// A holder's grace is 5 s and not 180, so that a test outlasts it.
fn cluster() -> TestCluster {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "store.capacity_bytes = 268435456");
    cluster.stop("manager").unwrap();
    cluster
        .manager()
        .configure(|table| _ = table.insert("holder_grace_seconds".into(), 5.into()))
        .unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();
    cluster
}

/// The host stays in touch with the manager afterwards, and ignores its demands.
fn hoard(cluster: &TestCluster, host: &str, volumes: usize) {
    let (target, config) = (
        Target::of(cluster).unwrap(),
        cluster.add_client(host).unwrap(),
    );
    for volume in (0..volumes).map(|number| format!("{host}-{number}")) {
        cluster
            .command(&format!("volume create {volume} --size 4M"))
            .succeeds();
        let plan = Plan {
            mode: Mode::HoardSegments,
            volume,
            block: 0,
            values: [1, 2].map(|byte| vec![byte; 4096]),
            league: Vec::new(),
            duration: Duration::from_secs(120),
            seed: 0,
        };
        let report = attack_as(host, &target, &plan).unwrap();
        assert!(report.over_quota > 2, "{report:?}");

        let mut client = config.client().unwrap();
        let own = client.find(&plan.volume).unwrap().attachment;
        std::thread::spawn(move || {
            while client
                .petition(own.id, own.volume, Petition::Refresh)
                .is_ok()
            {
                std::thread::sleep(Duration::from_secs(1));
            }
        });
    }
}

fn status(cluster: &TestCluster, flags: &str) -> bool {
    let output = cluster.command(&format!("status {flags}")).output();
    let output = output.unwrap();
    println!("{}", String::from_utf8_lossy(&output.stdout));
    output.status.success()
}

/// Lets the attack stand for longer than several of a holder's graces.
fn let_the_attack_stand() {
    std::thread::sleep(Duration::from_secs(30));
}

/// The limit only tells a stall from a write that goes through, and says nothing of speed.
fn assert_a_write_ends(disk: &mut Disk) {
    let began = Instant::now();
    Region::new(0..MIB).write(disk, 0..4096).unwrap();
    assert!(
        began.elapsed() < Duration::from_secs(60),
        "the write stalled"
    );
}

/// The first write is made without a manager, so that no fence can end a stall.
fn assert_a_guest_can_write(cluster: &TestCluster) {
    let generation = || {
        let mut admin = cluster.admin().unwrap();
        admin.show_volume(VOLUME).unwrap().generation
    };
    let (mut disk, before) = (cluster.disk(), generation());

    cluster.stop("manager").unwrap();
    assert_a_write_ends(&mut disk);
    cluster.start(&["manager"]).unwrap();
    assert_eq!(generation(), before);

    // A manager must not take the guest for a hoarder because of such a write.
    assert_a_write_ends(&mut disk);
    assert_eq!(generation(), before);
}

#[test]
fn a_dozen_hoarding_hosts_do_not_stop_another_hosts_writes() {
    let cluster = cluster();
    let mut admin = cluster.admin().unwrap();
    let mut disk = cluster.disk();
    let generation = admin.show_volume(VOLUME).unwrap().generation;
    (0..20).for_each(|number| hoard(&cluster, &format!("host{number}"), 1));

    // The hoards are at their largest now, and the guest needs more than they have left.
    Region::filled(&mut disk, 0..256 * MIB).check(&mut disk);
    let_the_attack_stand();
    let hoarders = || {
        let suspects = cluster.admin().unwrap().status().unwrap().suspects;
        Vec::from_iter(suspects.into_iter().filter(|it| it.kind == "over_quota"))
    };
    eventually("a hoarder is named", || !hoarders().is_empty());
    assert!(hoarders().iter().all(|it| it.name.starts_with("host")));

    // A manager that restarts forgets whom it has named, so this comes last.
    assert_a_guest_can_write(&cluster);
    assert!(hoarders().iter().all(|it| it.name.starts_with("host")));
    let mut admin = cluster.admin().unwrap();
    assert_eq!(admin.show_volume(VOLUME).unwrap().generation, generation);
}

fn cluster_with_one_hoarder() -> TestCluster {
    let cluster = cluster();
    hoard(&cluster, "host", 10);
    cluster
}

#[test]
fn one_hoarding_host_does_not_keep_a_restarted_server_degraded() {
    let cluster = cluster_with_one_hoarder();
    cluster.stop("server-0").unwrap();
    cluster.start(&["server-0"]).unwrap();
    assert!(
        status(&cluster, "--wait-ok 120"),
        "the cluster stays degraded, though every server is up and correct"
    );
}

#[test]
fn one_hoarding_host_and_two_restarts_do_not_stop_another_hosts_writes() {
    let cluster = cluster_with_one_hoarder();
    for server in ["server-0", "server-1"] {
        cluster.stop(server).unwrap();
        cluster.start(&[server]).unwrap();
        cluster.wait_ok();
    }

    hoard(&cluster, "rest", 2);
    let_the_attack_stand();
    assert_a_guest_can_write(&cluster);
}

#[test]
fn three_hoarding_hosts_do_not_keep_an_empty_disk_from_catching_up() {
    let cluster = cluster();
    for (host, volumes) in [("one", 6), ("two", 3), ("three", 2)] {
        hoard(&cluster, host, volumes);
    }

    cluster.stop("server-0").unwrap();
    std::fs::remove_dir_all(cluster.data_dir("server-0")).unwrap();
    cluster.start(&["server-0"]).unwrap();
    assert!(
        status(&cluster, "--wait-ok 120"),
        "the server has not caught up, though every server is up and correct"
    );
}
