//! Servers that come back with old, empty, rotten or full disks.

use std::fs;

use stonework_dev::Signal;

use crate::harness::{Load, MIB, Region, Run, TestCluster, binary, eventually, tool};

/// With as many servers as the code is wide, every server is in every group.
const NARROW: &str = "--code 4+2 --servers 6 --size 64M";

/// With 2f servers gone, a read needs the fragment of every one that is left. Each is left in some
/// round.
pub fn check_that_every_server_is_whole(cluster: &TestCluster, regions: &mut [Region]) {
    let mut disk = cluster.disk();
    for gone in cluster
        .servers()
        .chunks(2 * cluster.settings().code.faults())
    {
        cluster.wait_ok();
        gone.iter()
            .for_each(|server| cluster.kill(&server.name).unwrap());
        regions
            .iter_mut()
            .for_each(|region| region.check(&mut disk));
        cluster.start(&[]).unwrap();
    }
}

fn every_disk_is_wiped_and_then_rolled_back(flags: &str) {
    let cluster = TestCluster::up(flags);
    let mut disk = cluster.disk();
    let cold = Region::filled(&mut disk, 32 * MIB..48 * MIB);
    let mut warm = Region::filled(&mut disk, 48 * MIB..56 * MIB);
    let load = Load::start(&cluster, 0..16 * MIB);

    for server in cluster.servers() {
        cluster.wait_ok();
        cluster.kill(&server.name).unwrap();
        fs::rename(cluster.data_dir(&server.name), cluster.path(&server.name)).unwrap();
        cluster.dev(&format!("start {}", server.name)).succeeds();
    }
    // Only the disks that are about to be thrown away have ever held these versions.
    warm.fill(&mut disk);
    warm.trim(&mut disk, 50 * MIB..53 * MIB).unwrap();
    let late = Region::filled(&mut disk, 56 * MIB..60 * MIB);
    for server in cluster.servers() {
        cluster.wait_ok();
        cluster.kill(&server.name).unwrap();
        fs::remove_dir_all(cluster.data_dir(&server.name)).unwrap();
        fs::rename(cluster.path(&server.name), cluster.data_dir(&server.name)).unwrap();
        cluster.dev(&format!("start {}", server.name)).succeeds();
    }
    let mut regions = load.finish();
    regions.extend([cold, warm, late]);
    check_that_every_server_is_whole(&cluster, &mut regions);
}

#[test]
fn every_disk_in_turn_is_wiped_and_later_rolled_back_and_nothing_is_lost() {
    every_disk_is_wiped_and_then_rolled_back(NARROW);
}

#[test]
fn every_disk_in_turn_is_wiped_and_later_rolled_back_at_8_plus_4() {
    every_disk_is_wiped_and_then_rolled_back("--code 8+4 --servers 12 --size 64M --block-size 64K");
}

#[test]
fn every_disk_in_turn_is_rolled_back_to_a_copy_of_itself() {
    let cluster = TestCluster::up(NARROW);
    let mut disk = cluster.disk();
    let mut warm = Region::filled(&mut disk, 32 * MIB..48 * MIB);
    let load = Load::start(&cluster, 0..16 * MIB);
    for server in cluster.servers() {
        cluster.kill(&server.name).unwrap();
        tool("cp")
            .arg("-a")
            .arg(cluster.data_dir(&server.name))
            .arg(cluster.path(&server.name))
            .succeeds();
        cluster.start(&[]).unwrap();
        cluster.wait_ok();
    }
    warm.fill(&mut disk);
    for server in cluster.servers() {
        cluster.wait_ok();
        cluster.kill(&server.name).unwrap();
        fs::remove_dir_all(cluster.data_dir(&server.name)).unwrap();
        fs::rename(cluster.path(&server.name), cluster.data_dir(&server.name)).unwrap();
        cluster.start(&[]).unwrap();
        warm.check(&mut disk);
    }
    let mut regions = load.finish();
    regions.push(warm);
    check_that_every_server_is_whole(&cluster, &mut regions);
}

#[test]
fn a_server_that_was_only_paused_fills_its_gaps() {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 256M --block-size 16K");
    let load = Load::start(&cluster, 0..16 * MIB);
    cluster.signal("server-5", Signal::STOP).unwrap();
    // This is more than any queue keeps for it.
    let missed = Region::filled(&mut cluster.disk(), 16 * MIB..256 * MIB);
    eventually("it is missed", || {
        cluster.command("status --json").json()["health"] == "degraded"
    });
    let mut regions = load.finish();
    regions.push(missed);

    cluster.signal("server-5", Signal::CONT).unwrap();
    cluster.wait_ok();
    cluster.kill("server-0").unwrap();
    cluster.kill("server-1").unwrap();
    regions
        .iter_mut()
        .for_each(|region| region.check(&mut cluster.disk()));
}

#[test]
fn a_server_whose_writes_fail_opens_its_store_again_and_catches_up() {
    let cluster = TestCluster::up(NARROW);
    let (server, mut disk) = (cluster.node("server-0").unwrap(), cluster.disk());
    // With this signal ignored, the kernel fails a write that passes the limit on a file's size.
    cluster.stop(&server.name).unwrap();
    let start = r#"trap "" XFSZ; exec "$0" dev start server-0 --dir "$1""#;
    tool("sh")
        .args(["-c", start, binary()])
        .arg(cluster.path("cluster"))
        .succeeds();
    let pid = server.pid().unwrap();
    let limit_files = |bytes| {
        tool("prlimit")
            .arg(format!("--pid={pid}"))
            .arg(format!("--fsize={bytes}:"))
            .succeeds()
    };
    let early = Region::filled(&mut disk, 32 * MIB..40 * MIB);
    cluster.wait_ok();
    let load = Load::start(&cluster, 0..16 * MIB);

    limit_files("65536");
    let missed = Region::filled(&mut disk, 40 * MIB..56 * MIB);
    eventually("a write fails", || {
        server
            .log_tail(1000)
            .contains("the disk failed a write: File too large")
    });
    limit_files("unlimited");

    let mut regions = load.finish();
    regions.extend([early, missed]);
    cluster.wait_ok();
    assert_eq!(server.pid(), Some(pid));
    check_that_every_server_is_whole(&cluster, &mut regions);
}

#[test]
fn the_status_tells_of_emptied_disks_and_of_reads_that_hang_for_want_of_data() {
    let cluster = TestCluster::up(NARROW);
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..MIB);
    let lost = ["server-0", "server-1", "server-2", "server-3"];
    cluster.wait_ok();

    for name in lost {
        cluster.stop(name).unwrap();
        fs::rename(cluster.data_dir(name), cluster.path(name)).unwrap();
    }
    cluster.start(&[]).unwrap();

    let reader = std::thread::spawn(move || region.check(&mut disk));
    let status = || cluster.command("status").succeeds();
    eventually("the status tells", || {
        status().contains("gateway-0 says that a guest's request has waited")
    });
    for words in [
        "1 unavailable",
        "reads may hang in group",
        "server-3 is back with an empty",
    ] {
        assert!(status().contains(words), "{}", status());
    }

    for name in lost {
        cluster.stop(name).unwrap();
        fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        fs::rename(cluster.path(name), cluster.data_dir(name)).unwrap();
    }
    cluster.start(&[]).unwrap();
    reader.join().unwrap();
    cluster.wait_ok();
}
