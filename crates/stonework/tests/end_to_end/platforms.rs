//! What a platform does to a cluster with no admin at hand, and what it is told when that fails.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::api::{FLAGS, clone, create, open, snapshot};
use crate::harness::{Answer, MIB, Region, Run, TestCluster, connect, eventually, tool};
use crate::images::shell;
use crate::seeing::{gateway_metric, give_token};

#[test]
fn a_volume_with_hundreds_of_clones_has_a_snapshot_and_a_chain_of_restores_has_no_end() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant(
        "t",
        "--quota 1T --max-volumes 1000 --changes-per-minute 100000",
    );
    create(&api, "t:gold", 1).is(201);
    let region = Region::filled(&mut open(&cluster, &api, "t:gold"), 0..MIB);
    for index in 0..260 {
        clone(&api, "t:gold", None, &format!("t:vm{index}")).is(201);
    }
    snapshot(&api, "t:gold", "s").is(201);

    cluster.kill("server-1").unwrap();
    let (mut name, mut region) = ("t:gold".to_owned(), region);
    for index in 0..18 {
        let old = std::mem::replace(&mut name, format!("t:r{index}"));
        clone(&api, &old, Some("s"), &name).is(201);
        snapshot(&api, &name, "s").is(201);
        api.ask(&format!("DELETE /volumes/{old}?force=true"))
            .is(204);
    }
    for name in [&name, "t:vm259"] {
        region.check(&mut open(&cluster, &api, name));
    }
}

#[test]
fn a_tenant_is_told_what_is_in_the_way_and_has_its_limits_on_every_volume() {
    let cluster = TestCluster::up(&format!("{FLAGS} --gateways 2"));
    let api = cluster.tenant("t", "--quota 1G --iops 500");
    let line = r#"volume create t:made --size 1000000000; "$0" snap create vol0@1
        volume clone vol0@1 t:cloned; volume create given --size 1M --iops 9000; volume rename given t:given
        head -c 4096 /dev/zero | volume import t:imported - --create --size 1M --length 4K"#;
    shell(&cluster, line).succeeds();
    for name in ["made", "cloned", "given", "imported"] {
        let volume = api.ask(&format!("GET /volumes/t:{name}")).is(200);
        assert_eq!(volume["limits"]["iops"], 500, "{name}");
    }
    assert_eq!(
        api.ask("GET /volumes/t:made").1["size_bytes"],
        1_000_001_536
    );

    let in_the_way = |answer: Answer, cause: &str, hosts: Value| {
        let error = &answer.is(409)["error"];
        assert_eq!(error["code"], "in_use");
        assert_eq!((&error["cause"], &error["hosts"]), (&cause.into(), &hosts));
    };
    open(&cluster, &api, "t:given");
    let attach = |host: &str, mode: &str| {
        let line = format!("PUT /volumes/t:given/attachments/{host}");
        api.send(&line, json!({ "mode": mode }))
    };
    let first = || json!(["gateway-0"]);
    in_the_way(api.ask("DELETE /volumes/t:given"), "attached", first());
    in_the_way(attach("gateway-0", "shared"), "other_mode", first());
    in_the_way(attach("gateway-1", "exclusive"), "other_writer", first());
    let admin = cluster.api_as("root --admin");
    in_the_way(admin.ask("DELETE /tenants/t"), "has_volumes", Value::Null);
    let mut delete = cluster.command("volume delete t:given --json");
    delete.fails_with(r#""cause": "attached""#);
}

#[test]
fn a_pipe_that_ends_before_its_file_system_makes_no_volume() {
    let cluster = TestCluster::up(FLAGS);
    let import = "volume import v - --create --size 16M";
    let line = format!("truncate -s 16M fs; /sbin/mkfs.ext4 -q fs; head -c 9M fs | {import}");
    shell(&cluster, &line).fails_with("file system needs 16777216");
    shell(&cluster, &format!("cat fs | {import}")).succeeds();
}

/// A guest writes each number to its three volumes in turn, so no snapshot may be ahead of an earlier volume's.
#[test]
fn a_set_of_snapshots_has_a_prefix_of_a_guests_writes_through_faults() {
    let cluster = TestCluster::up(FLAGS);
    let api = cluster.tenant("t", "--quota 1G");
    let volumes = ["t:a", "t:b", "t:shared"];
    volumes
        .iter()
        .for_each(|it| _ = create(&api, it, 1).is(201));
    cluster
        .command("volume attach t:shared --mode shared")
        .succeeds();
    let mut disks = [
        open(&cluster, &api, "t:a"),
        open(&cluster, &api, "t:b"),
        cluster.open_volume("t:shared"),
    ];
    let (acknowledged, is_over) = (AtomicU64::new(0), AtomicBool::new(false));

    let take = |name: &str| {
        let before = acknowledged.load(SeqCst);
        eventually("the guest goes on", || {
            acknowledged.load(SeqCst) > before + 20
        });
        let before = acknowledged.load(SeqCst);
        for status in [201, 200] {
            api.send(
                "POST /snapshot-sets",
                json!({ "name": name, "volumes": volumes }),
            )
            .is(status);
        }
        let [a, b, c] = volumes.map(|volume| {
            let block = open(&cluster, &api, &format!("{volume}@{name}"))
                .read(0, 4096)
                .unwrap();
            u64::from_le_bytes(*block.first_chunk().unwrap())
        });
        assert!(
            before <= c && c <= b && b <= a && a <= c + 1,
            "{before}: {a} {b} {c}"
        );
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (1u64..).take_while(|_| !is_over.load(SeqCst)) {
                let block = number.to_le_bytes().repeat(512);
                disks.iter_mut().for_each(|it| it.write(0, &block).unwrap());
                acknowledged.store(number, SeqCst);
            }
        });
        let taker = scope.spawn(|| {
            ["1", "2", "3"].into_iter().for_each(take);
            cluster.kill("manager").unwrap();
            cluster.start(&["manager"]).unwrap();
            cluster.wait_ok();
            take("new-manager");
            cluster.kill("server-2").unwrap();
            take("dead-server");
        });
        let outcome = taker.join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });
}

#[test]
fn any_tenant_clones_a_public_image_and_learns_nothing_of_other_snapshots() {
    let cluster = TestCluster::up(FLAGS);
    let (api, admin) = (
        cluster.tenant("t", "--quota 128M --iops 9000"),
        cluster.api_as("root --admin"),
    );
    let mut image = Region::filled(&mut cluster.disk(), 0..MIB);
    cluster.command("snap create vol0@public").succeeds();
    cluster.command("snap create vol0@private").succeeds();
    api.ask("PUT /images/vol0@public").fails(403, "forbidden");
    cluster.command("image publish vol0@public").succeeds();
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    assert_eq!(api.names("/images"), ["vol0@public"]);

    let unknown = clone(&api, "none", Some("public"), "t:x");
    assert_eq!(unknown.0, 403);
    for snapshot in [Some("private"), Some("none"), None] {
        assert_eq!(clone(&api, "vol0", snapshot, "t:x"), unknown);
    }
    clone(&api, "vol0", Some("public"), "other:x").fails(403, "forbidden");
    let made = clone(&api, "vol0", Some("public"), "t:a").is(201);
    assert_eq!(
        (&made["parent"]["snapshot"], &made["limits"]["iops"]),
        (&json!("vol0@public"), &json!(9000))
    );
    clone(&api, "vol0", Some("public"), "t:b").is(201);
    clone(&api, "vol0", Some("public"), "t:c").fails(409, "over_quota");

    api.ask("DELETE /volumes/t:b").is(204);
    admin.ask("DELETE /images/vol0@public").is(204);
    assert_eq!(clone(&api, "vol0", Some("public"), "t:x"), unknown);
    image.check(&mut open(&cluster, &api, "t:a"));
}

/// The waits follow from the limit, and no machine can make them shorter.
#[test]
fn writes_wait_for_their_own_limit_after_a_burst_and_that_is_no_latency() {
    let cluster = TestCluster::up(FLAGS);
    let limit = "volume limit vol0 --write-iops 5 --burst 2x2s";
    assert!(
        cluster
            .command(limit)
            .succeeds()
            .contains("5 writes a second, or 2 times that for 2 s")
    );
    cluster
        .command("volume limit vol0 --burst 1x2s")
        .fails_with("as in 4x30s");
    give_token(&cluster);
    eventually("the volume is served", || {
        connect(cluster.nbd(), "vol0").is_ok()
    });

    let (admin, started) = (cluster.api_as("root --admin"), Instant::now());
    let mut bench = tool("qemu-img");
    bench
        .args("bench -f raw -w -d 30 -c 30 -s 4k".split(' '))
        .arg(cluster.uri())
        .succeeds();
    assert!(started.elapsed() >= Duration::from_millis(3500));
    let seconds = |name: &str| gateway_metric(&cluster, name);
    let count = r#"gateway_volume_requests_total{volume="vol0",op="write"}"#;
    eventually("the writes are counted", || seconds(count) == 30.0);
    let [latency, waits] =
        ["request", "limit_wait"].map(|it| seconds(&format!("gateway_volume_{it}_seconds_total")));
    assert!(0.0 < latency && latency < waits, "{latency} {waits}");

    let mut disk = cluster.disk();
    eventually("the API has the latency of reads", || {
        disk.read(0, 4096).unwrap();
        admin.ask("GET /volumes/vol0").1["latency"]["read_us"].is_u64()
    });
}
