//! The health raises no alarm for a tenant's own condition, and warns of what is running out.

use std::fs::{self, File};
use std::process::Command;
use std::thread;
use std::time::Duration;

use stonework_client::{Access, Runtime};
use stonework_control::{Health, Status};

use crate::harness::{Background, MIB, Run, TestCluster, binary, eventually, stonework, tool};
use crate::library;

fn status(cluster: &TestCluster) -> Status {
    cluster.admin().unwrap().status().unwrap()
}

#[track_caller]
fn await_note(cluster: &TestCluster, words: &str) {
    eventually(words, || {
        let status = cluster.admin().unwrap().status();
        status.is_ok_and(|it| it.notes.iter().any(|it| it.contains(words)))
    });
}

#[test]
fn a_tenant_that_waits_for_its_own_rate_limit_is_no_outage() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster
        .command("volume create slow --size 1G --bandwidth 64K")
        .succeeds();
    cluster.command("volume attach slow").succeeds();
    let mut disk = cluster.open_volume("slow");
    cluster.wait_ok();

    cluster
        .command("volume limit vol0 --bandwidth 64K")
        .succeeds();
    let (_node, volume) = library::node(
        &cluster,
        &Runtime::new().unwrap(),
        "program",
        Access::Exclusive,
    );

    // Each second write waits 16 s for the first to be paid for.
    let writes = || [1, 2].map(|byte| vec![byte; MIB as usize]);
    let tenants = [
        thread::spawn(move || _ = writes().map(|it| disk.write(0, &it).unwrap())),
        thread::spawn(move || _ = writes().map(|it| volume.write(0, it).unwrap())),
    ];
    eventually("the guest and the program have written", || {
        let reasons = status(&cluster).reasons.concat();
        assert!(!reasons.contains("has waited"), "{reasons}");
        tenants.iter().all(|it| it.is_finished())
    });
    tenants.into_iter().for_each(|it| it.join().unwrap());
}

#[test]
fn a_gateway_that_is_nearly_full_gets_a_note_and_a_full_one_no_further_volume() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let config = cluster.add_client("small").unwrap();
    let mut host = config.client().unwrap().with_max_volumes(10);
    host.watch(0, &[], Duration::ZERO).unwrap();
    let attach = |index| {
        cluster
            .command(&format!("volume create v{index} --size 4M"))
            .succeeds();
        cluster.command(&format!("volume attach v{index} --node small"))
    };

    (0..9).for_each(|index| _ = attach(index).succeeds());
    await_note(&cluster, "small has 9 volumes, and can serve 10");
    attach(9).succeeds();
    attach(10).fails_with("can serve only 10");
    assert!(
        cluster
            .command("volume show v10")
            .succeeds()
            .contains("not attached")
    );
}

#[test]
fn an_etcd_that_nears_its_quota_gets_a_note() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let [url, peer_url] =
        [20800, 20900].map(|port| format!("http://{}:{port}", cluster.settings().host));
    let mut etcd = Command::new("etcd");
    etcd.current_dir(cluster.directory())
        .args([
            "--listen-client-urls",
            &url,
            "--advertise-client-urls",
            &url,
        ])
        .args([
            "--listen-peer-urls",
            &peer_url,
            "--quota-backend-bytes",
            &(32 * MIB).to_string(),
        ]);
    cluster.spawn("etcd", etcd).unwrap();
    let etcdctl = |words: &str| {
        let mut command = tool("etcdctl");
        command
            .args(["--endpoints", &url, "--command-timeout", "3m"])
            .args(words.split(' '));
        command
    };
    eventually("etcd runs", || {
        etcdctl("get key").output().unwrap().status.success()
    });

    let manager = cluster.manager();
    cluster.stop("manager").unwrap();
    let table: toml::Table = format!("etcd.endpoints = [{url:?}]").parse().unwrap();
    manager.configure(|it| it.extend(table)).unwrap();
    stonework("manager migrate --config")
        .arg(&manager.config)
        .succeeds();
    cluster.start(&["manager"]).unwrap();

    fs::write(cluster.path("value"), vec![b'x'; 256 << 10]).unwrap();
    while etcdctl("endpoint status -w json").json()[0]["Status"]["dbSize"].as_u64() < Some(26 * MIB)
    {
        etcdctl("put another-users-key")
            .stdin(File::open(cluster.path("value")).unwrap())
            .succeeds();
    }
    await_note(&cluster, "etcd's quota has only");
}

#[test]
fn an_attachment_that_cannot_be_served_is_no_outage_and_is_not_left_behind() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.command("volume detach vol0").succeeds();
    cluster.stop("gateway-0").unwrap();
    cluster.command("volume create early --size 1G").succeeds();
    cluster.command("volume attach early --wait 0").succeeds();

    let errors = cluster
        .command("volume attach vol0 --wait 8")
        .fails_with("detached again");
    assert!(
        errors.starts_with("waiting (") && errors.contains("has yet to serve vol0"),
        "{errors}"
    );
    cluster
        .command("volume attach early --wait 1")
        .fails_with("stays attached");
    let volumes = cluster.admin().unwrap().list_volumes().unwrap();
    let attached = volumes
        .iter()
        .map(|it| (it.name.as_str(), it.attachments.len()));
    assert_eq!(Vec::from_iter(attached), [("early", 1), ("vol0", 0)]);
    eventually("the health is ok", || status(&cluster).health == Health::Ok);
}

#[test]
fn the_managers_disk_and_the_limit_on_overcommitment_warn_before_they_run_out() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let manager = cluster.manager();
    cluster.stop("manager").unwrap();
    manager
        .configure(|it| _ = it.insert("max_provisioned_percent".into(), 1.into()))
        .unwrap();

    // The manager gets a small disk in a mount namespace of its own, of which others have taken most.
    let script = r#"cp -a "$1" "$1.saved" && mount -t tmpfs -o size=128M none "$1" && cp -a "$1.saved/." "$1" &&
        fallocate -l 105M "$1/logs" && exec "$2" manager --config "$3""#;
    let mut command = tool("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, "sh"]);
    command
        .arg(cluster.data_dir("manager"))
        .arg(binary())
        .arg(&manager.config);
    let _manager = Background(
        command
            .stderr(File::create(&manager.log).unwrap())
            .spawn()
            .unwrap(),
    );
    await_note(&cluster, "the manager's disk has only");
    cluster.wait_ok();

    // Each size that still fits takes over half of what is left.
    for bits in (20..44).rev() {
        let words = format!("volume create v{bits} --size {}", 1u64 << bits);
        cluster.command(&words).output().unwrap();
    }
    await_note(&cluster, "`max_provisioned_percent`");
}
