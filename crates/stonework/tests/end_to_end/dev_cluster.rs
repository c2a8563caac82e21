//! `stonework dev`, in the forms that scripts rely on.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use serde_json::Value;
use stonework_dev::Signal;

use crate::harness::{
    Background, MIB, Region, Run, TestCluster, connect, export_name, stonework, tool,
};

fn ps(cluster: &TestCluster) -> Vec<Value> {
    serde_json::from_value(cluster.dev("ps --json").json()).unwrap()
}

fn stopped(cluster: &TestCluster) -> Vec<Value> {
    ps(cluster)
        .iter()
        .filter(|node| node["pid"].is_null())
        .map(|node| node["name"].clone())
        .collect()
}

#[test]
fn ps_start_and_down_see_each_process_as_it_is() {
    let cluster = TestCluster::up("");
    let nodes = ps(&cluster);
    let count = |role| nodes.iter().filter(|node| node["role"] == role).count();
    assert_eq!(
        [count("manager"), count("server"), count("gateway")],
        [1, 8, 1]
    );
    assert_eq!(
        nodes[9]["nbd"],
        format!("nbd://127.0.0.1:{}/vol0", cluster.port.first)
    );
    assert_eq!(nodes[1]["name"], "server-0");
    assert!(
        fs::read_dir(nodes[1]["data_dir"].as_str().unwrap())
            .unwrap()
            .count()
            > 0
    );
    assert_eq!(cluster.disk().export().size_bytes, 4 << 30);

    tool("sh")
        .arg("-c")
        .arg(format!("kill -9 {} {}", nodes[1]["pid"], nodes[2]["pid"]))
        .succeeds();
    assert_eq!(stopped(&cluster), ["server-0", "server-1"]);
    cluster
        .dev("start server-1 server-99")
        .fails_with("server-99");
    cluster.dev("start server-1").succeeds();
    assert_eq!(stopped(&cluster), ["server-0"]);
    cluster.dev("start").succeeds();
    assert_eq!(
        cluster.dev("add-server").succeeds().trim(),
        "added server-8"
    );
    assert_eq!((ps(&cluster).len(), stopped(&cluster).len()), (11, 0));

    let mut extra = Command::new("sleep");
    extra.arg("600");
    let mut processes = vec![cluster.spawn("extra", extra).unwrap()];
    processes.extend(cluster.nodes().iter().map(|node| node.process().unwrap()));
    cluster.signal("server-3", Signal::STOP).unwrap();
    cluster.dev("down").succeeds();
    assert!(processes.iter().all(|process| !process.is_alive()));
    assert_eq!(stopped(&cluster).len(), 11);
}

#[test]
fn run_again_it_finds_its_data_and_refuses_flags_that_contradict_it() {
    let cluster = TestCluster::up("--size 64M --block-size 8K");
    let mut region = Region::filled(&mut cluster.disk(), 0..8 * MIB);
    let running = ps(&cluster);
    assert!(
        cluster
            .dev("up --detach --size 64M")
            .succeeds()
            .contains(&cluster.uri())
    );
    assert_eq!(ps(&cluster), running);
    cluster.dev("down").succeeds();

    for flag in [
        "--size 1G",
        "--code 8+2",
        "--block-size 4K",
        "--servers 7",
        "--gateways 2",
    ] {
        cluster
            .dev(&format!("up --detach {flag}"))
            .fails_with("already holds a cluster");
    }
    let taken = TcpListener::bind(cluster.nbd()).unwrap();
    cluster.dev("up --detach").fails_with("already in use");
    assert_eq!(stopped(&cluster).len(), 10);
    drop(taken);

    let moved = cluster.port.first + 1;
    cluster
        .dev(&format!("up --detach --port {moved}"))
        .succeeds();
    region.check(&mut connect(([127, 0, 0, 1], moved).into(), "vol0").unwrap());

    cluster.kill("manager").unwrap();
    fs::remove_dir_all(cluster.data_dir("manager")).unwrap();
    cluster
        .dev("start")
        .fails_with("the manager's data is gone");
}

#[test]
fn in_the_foreground_ctrl_c_stops_every_node() {
    let mut cluster = TestCluster::empty();
    let mut up = Background(
        cluster
            .dev(&format!("up --port {}", cluster.port.first))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(up.0.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let said: Vec<_> = lines
        .by_ref()
        .take_while(|line| !line.contains("Ctrl-C"))
        .collect();
    cluster.find();
    assert!(
        said.iter()
            .any(|line| line.contains("qemu-system") && line.contains(&cluster.uri())),
        "{said:?}"
    );
    cluster.disk().write(0, &[1; 512]).unwrap();

    assert!(up.end_with("INT").success());
    assert_eq!(stopped(&cluster).len(), 10);
}

#[test]
fn a_node_starts_by_hand_from_its_own_key_and_file_and_ends_cleanly() {
    let cluster = TestCluster::up("--size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    let key = stonework("key generate")
        .arg(cluster.path("host.key"))
        .succeeds();
    assert_eq!(
        stonework("key show")
            .arg(cluster.path("host.key"))
            .succeeds(),
        key
    );
    stonework("key generate")
        .arg(cluster.path("host.key"))
        .fails_with("never overwritten");
    cluster
        .command(&format!("node add host --key {key}"))
        .succeeds();

    let (port, manager) = (
        cluster.port.first + 1,
        toml::to_string(&cluster.manager_address().unwrap()).unwrap(),
    );
    let config = format!(
        "key_file = 'host.key'\nlisten = '127.0.0.1:{port}'\nbehind_proxy = false\n[manager]\n{manager}"
    );
    fs::write(cluster.path("host.toml"), config).unwrap();
    cluster.stop("server-0").unwrap();
    let by_hand = [
        ("gateway", cluster.path("host.toml")),
        ("server", cluster.servers().remove(0).config),
    ];
    let children = by_hand.map(|(role, config)| {
        Background(
            stonework(role)
                .arg("--config")
                .arg(config)
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });

    let uri = cluster
        .command("volume attach vol0 --node host --force")
        .succeeds();
    region.check(&mut connect(([127, 0, 0, 1], port).into(), export_name(&uri)).unwrap());
    cluster.wait_ok();
    for mut child in children {
        assert!(child.end_with("TERM").success());
    }
}
