//! `volume salvage`.

use std::fs;

use crate::harness::{MIB, Region, Run, TestCluster, eventually};

#[test]
fn a_volume_whose_log_has_lost_two_disks_is_salvaged_with_consent() {
    let cluster = TestCluster::up("--servers 6");
    let mut region = Region::filled(&mut cluster.disk(), 0..4 * MIB);
    cluster.command("snap create vol0@committed").succeeds();
    cluster.wait_ok();
    (cluster.command("volume salvage nothing")).fails_with("stonework volume list");
    let needless = cluster.command("volume salvage vol0 --force").output();
    assert_eq!(needless.unwrap().status.code(), Some(3));

    cluster.kill("gateway-0").unwrap();
    for name in ["server-0", "server-1"] {
        cluster.kill(name).unwrap();
        fs::remove_dir_all(cluster.data_dir(name)).unwrap();
    }
    cluster.start(&["server-0", "server-1"]).unwrap();
    eventually("the second disk is kept out", || {
        let status = cluster.command("status").succeeds();
        status.contains("`stonework server accept-disk server-")
    });
    eventually("both disks are accepted", || {
        let accepted = cluster
            .command("server accept-disk server-0 server-1")
            .output();
        accepted.unwrap().status.success()
    });
    eventually("the command names the missing servers", || {
        let output = cluster.command("volume salvage vol0").output().unwrap();
        assert!(!output.status.success());
        let words = String::from_utf8_lossy(&output.stderr);
        ["server-0", "server-1", "--force"]
            .iter()
            .all(|it| words.contains(it))
    });

    cluster.command("volume salvage vol0 --force").succeeds();
    cluster.start(&["gateway-0"]).unwrap();
    region.check(&mut cluster.disk());
    cluster.wait_ok();
}
