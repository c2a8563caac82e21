//! `volume delete`, `trash` and `/v1/trash`.

use serde_json::json;

use crate::api::{FLAGS, create, open};
use crate::harness::{MIB, Region, Run, TestCluster, eventually};

#[test]
fn a_busy_volume_that_is_deleted_by_mistake_comes_back_after_crashes() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("t", "--quota 8M");
    let serial = create(&api, "t:v", 4).is(201)["serial"].clone();
    let path = format!("/trash/{}", serial.as_str().unwrap());
    let mut disk = open(&cluster, &api, "t:v");
    let mut old = Region::filled(&mut disk, 0..4 * MIB);
    cluster.command("snap create t:v@s").succeeds();
    let mut new = Region::filled(&mut disk, 0..4 * MIB);

    cluster.kill("server-0").unwrap();
    api.ask("DELETE /volumes/t:v?force=true").is(204);
    disk.write(0, &[9; 4096]).unwrap_err();
    create(&api, "t:v", 8).is(201);
    for node in ["manager", "gateway-0"] {
        cluster.kill(node).unwrap();
    }
    cluster
        .start(&["manager", "gateway-0", "server-0"])
        .unwrap();
    assert_eq!(api.names("/trash"), ["t:v"]);
    assert_eq!(api.ask(&format!("GET {path}")).is(200)["snapshots"], 1);

    let restore = || api.send(&format!("POST {path}/restore"), json!({ "name": "t:v" }));
    restore().fails(409, "over_quota");
    api.ask("DELETE /volumes/t:v?purge=true").is(204);
    for _ in 0..2 {
        assert_eq!(restore().is(200)["serial"], serial);
    }
    new.check(&mut open(&cluster, &api, "t:v"));
    old.check(&mut open(&cluster, &api, "t:v@s"));

    api.ask("DELETE /volumes/t:v?force=true").is(204);
    for _ in 0..2 {
        api.ask(&format!("DELETE {path}")).is(204);
    }
    restore().fails(404, "not_found");
}

#[test]
fn the_command_tells_namesakes_apart_and_the_trash_empties_in_time() {
    let cluster = TestCluster::up(FLAGS);
    let run = |words: &str| cluster.command(words).succeeds();
    let trashed = || cluster.command("status --json").json()["space"]["trashed_volumes"].clone();
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    assert!(run("volume delete vol0 --force").contains("trash restore vol0=1"));
    for _ in 0..3 {
        run("volume create vol0 --size 1M");
        run("volume delete vol0");
    }
    cluster
        .command("trash restore vol0")
        .fails_with("add the id");
    cluster
        .command("trash purge other=1")
        .fails_with("was named vol0");
    let newest = cluster.command("trash list --json").json()[3]["id"].clone();
    for words in ["volume delete vol0 --purge", "trash purge vol0"] {
        (cluster.command(words)).fails_with(&format!("vol0={newest}"));
    }
    assert_eq!(trashed(), 4);
    run(&format!("volume delete vol0={newest} --purge"));
    run("trash restore vol0=1 --as back");
    run("volume attach back");
    region.check(&mut cluster.open_volume("back"));
    assert_eq!(trashed(), 2);
    run("trash purge --all");
    assert_eq!(trashed(), 0);

    let id = cluster.command("volume create new --size 1M --json").json()["id"].clone();
    assert!(run(&format!("volume delete new={id} --purge")).contains("for good"));
    assert_eq!(trashed(), 0);

    run("volume delete back --force");
    cluster.stop("manager").unwrap();
    let manager = cluster.node("manager").unwrap();
    (manager.configure(|it| _ = it.insert("trash_seconds".into(), "1s".into()))).unwrap();
    cluster.start(&["manager"]).unwrap();
    eventually("the trash is empty", || trashed() == 0);
}
