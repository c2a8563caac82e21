//! Bad input gets a clear error, and harms nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use stonework_control::{load_key, message};
use stonework_dev::Role;
use stonework_map::NodeKey;
use stonework_net::Connection;
use stonework_wire::PROTOCOL_NAME;

use crate::harness::{Load, MIB, Region, Run, TIMEOUT, TestCluster, stonework};

#[test]
fn a_bad_flag_leaves_no_cluster_behind() {
    let cluster = TestCluster::empty();
    for (flags, words) in [
        ("--code 3+2", "4+2"),
        ("--code banana", "4+2"),
        ("--code 8+4 --servers 8", "needs 12 servers"),
        ("--block-size 5K", "block size"),
        ("--block-size 128K", "block size"),
        ("--size 0", "size"),
        ("--size 1000", "whole number of blocks"),
        ("--size lots", "4G"),
        ("--gateways 0", "gateway"),
        ("--port 65535 --gateways 2", "--port"),
    ] {
        cluster
            .dev(&format!("up --detach {flags}"))
            .fails_with(words);
    }
    let _taken = TcpListener::bind(cluster.nbd()).unwrap();
    cluster
        .dev(&format!("up --detach --port {}", cluster.port.first))
        .fails_with("already in use");
    for command in ["ps", "start", "down", "add-server"] {
        cluster.dev(command).fails_with("no dev cluster");
    }
    assert!(!cluster.path("cluster").exists());
}

#[test]
fn a_bad_volume_is_refused() {
    let cluster = TestCluster::up("--size 64M");
    for (command, words) in [
        ("create vol0 --size 1G", "vol0"),
        ("create ../etc --size 1G", "name"),
        (&format!("create {} --size 1G", "x".repeat(5000)), "name"),
        ("create new --size 0", "size"),
        ("create new --size 1000", "size"),
        ("create new --size 15E", "size"),
        ("create new --size 1G --block-size 1K", "block size"),
        ("create new --size 1G --block-size 4G", "block size"),
        ("create new --size 1G --code 5+5", "4+2"),
        ("create new --size 1G --code 8+4", "12"),
        ("resize vol0 --size +20", "size"),
        ("attach missing", "missing"),
        ("attach vol0 --node nobody", "nobody"),
        ("delete missing", "missing"),
    ] {
        assert!(
            cluster
                .command(&format!("volume {command}"))
                .fails_with(words)
                .starts_with("error: ")
        );
    }
    stonework("volume list").fails_with("STONEWORK_CONFIG");
    assert_eq!(
        cluster
            .command("volume list --json")
            .json()
            .as_array()
            .unwrap()
            .len(),
        1
    );
    cluster.disk().write(0, &[1; 512]).unwrap();
}

#[test]
fn a_bad_configuration_or_a_second_process_is_refused_and_the_first_goes_on() {
    let cluster = TestCluster::up("--size 64M");
    let load = Load::start(&cluster, 0..16 * MIB);
    for node in [
        cluster.manager(),
        cluster.servers().remove(0),
        cluster.gateways().remove(0),
    ] {
        let (good, path) = (
            fs::read_to_string(&node.config).unwrap(),
            node.config.with_file_name("second.toml"),
        );
        let refuses = |text: &str, words: &str| {
            fs::write(&path, text).unwrap();
            let error_text = stonework(&format!("{} --config", node.role))
                .arg(&path)
                .fails_with(words);
            assert!(error_text.contains("error: "), "{error_text}");
        };
        stonework(&format!("{} --config missing.toml", node.role)).fails_with("missing.toml");
        refuses("", "key_file");
        refuses("\u{1}not toml", "second.toml");
        refuses(&format!("colour = 7\n{good}"), "colour");
        refuses(
            &good.replace(&node.address.to_string(), "nowhere"),
            "listen",
        );
        refuses(
            &good.replace(&format!("keys/{}.key", node.name), "admin.toml"),
            "not a key file",
        );
        refuses(
            &good.replace("../data/", "../elsewhere-"),
            &node.address.to_string(),
        );
        if node.role != Role::Gateway {
            let elsewhere = format!("127.0.0.1:{}", cluster.port.first + 1);
            refuses(
                &good.replace(&node.address.to_string(), &elsewhere),
                "in use by another",
            );
        }
    }
    load.finish();
    cluster.wait_ok();
}

#[test]
fn a_server_refuses_the_disk_of_another_cluster_and_one_that_is_not_mounted() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    let server = cluster.servers().remove(0);
    cluster.stop(&server.name).unwrap();
    let (good, path) = (
        fs::read_to_string(&server.config).unwrap(),
        server.config.with_file_name("second.toml"),
    );
    let refuses = |text: &str, words: &str| {
        fs::write(&path, text).unwrap();
        stonework("server --config").arg(&path).fails_with(words);
    };

    let (own, other) = (
        cluster.manager_address().unwrap().key,
        NodeKey::from_seed([1; 32]).public(),
    );
    refuses(
        &good.replace(&own.to_string(), &other.to_string()),
        "belongs to another cluster",
    );

    let bare = cluster.path("bare");
    fs::create_dir(&bare).unwrap();
    let beneath = good.replace("../data", bare.to_str().unwrap());
    refuses(
        &format!("mount_point = {bare:?}\n{beneath}"),
        "no disk is mounted",
    );
    assert_eq!(fs::read_dir(&bare).unwrap().count(), 0);

    cluster.start(&[]).unwrap();
    cluster.wait_ok();
    region.check(&mut cluster.disk());
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

#[test]
fn garbage_on_any_port_harms_nothing() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let load = Load::start(&cluster, 0..16 * MIB);
    let pids: Vec<_> = cluster.nodes().iter().map(|node| node.pid()).collect();
    let nbd_opened = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04vol0";
    let beginnings: [&[u8]; 6] = [
        b"",
        b"GET / HTTP/1.1\r\n\r\n",
        &[255; 16],
        b"\x16\x03\x01\x3f\xff\x01",
        &nbd_opened[..12],
        nbd_opened,
    ];
    let mut idle = Vec::new();
    for node in cluster.nodes() {
        for (beginning, length) in beginnings
            .iter()
            .flat_map(|it| [0, 3, 100, 1 << 20].map(|length| (it, length)))
        {
            let mut stream = TcpStream::connect(node.address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            // The node may hang up at any point.
            let _ = stream
                .write_all(&[beginning, &noise(length)[..]].concat())
                .and(stream.shutdown(Shutdown::Write));
            let ended = stream.read_to_end(&mut Vec::new());
            assert!(
                ended
                    .err()
                    .is_none_or(|error| error.kind() != std::io::ErrorKind::WouldBlock),
                "{}",
                node.name
            );
        }
        idle.extend((0..20).map(|_| TcpStream::connect(node.address).unwrap()));
    }

    // The same inside TLS, under a key that the cluster knows.
    let key = load_key(&cluster.gateways()[0].key_file).unwrap();
    for node in cluster
        .nodes()
        .iter()
        .filter(|node| node.role != Role::Gateway)
    {
        let protocol = if node.role == Role::Manager {
            message::PROTOCOL
        } else {
            PROTOCOL_NAME
        };
        let peer = load_key(&node.key_file).unwrap().public();
        for length in [0, 1, 40, 4096, 8 << 20] {
            let mut link =
                Connection::connect(&node.address.to_string(), &key, &peer, protocol, TIMEOUT)
                    .unwrap();
            link.set_timeout(Duration::from_secs(1));
            let _ = link.send(&noise(length));
        }
    }
    load.finish();
    cluster.wait_ok();
    assert_eq!(
        cluster
            .nodes()
            .iter()
            .map(|node| node.pid())
            .collect::<Vec<_>>(),
        pids
    );
}
