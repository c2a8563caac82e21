//! `init`, `token` and `join`.

use std::collections::BTreeMap;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use stonework_control::message::{MAX_UNKNOWN_PEER_REQUEST_BYTES, PROTOCOL, VERSION};
use stonework_control::{RefusalKind, Token, TokenSecret};
use stonework_map::{Access, NodeKey};
use stonework_net::Connection;

use crate::harness::{
    Background, MIB, Region, Run, Site, TIMEOUT, TestCluster, connect, eventually, stonework,
};

const SPENT: &str = "the token has expired, has been used, or has been withdrawn";

fn files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                files(&path)
            } else if path.is_file() {
                [(path.clone(), fs::read(path).unwrap())].into()
            } else {
                [(path, Vec::new())].into()
            }
        })
        .collect()
}

fn holds(haystack: &[u8], needle: &[u8]) -> bool {
    haystack
        .windows(needle.len())
        .any(|window| window == needle)
}

#[test]
fn a_cluster_is_set_up_by_tokens_and_doing_it_twice_loses_nothing() {
    let mut site = Site::with_volume(6);
    let mut region = Region::filled(&mut connect(site.nbd(), &site.export).unwrap(), 0..8 * MIB);
    let token = site.token("server s6 --domain rack-6");
    site.join_server(&token, "s0").fails_with("s0.toml uses");
    site.join_server(&token, "manager")
        .fails_with("is not empty");
    site.join_server(&token, "s6").succeeds();

    let machines =
        |site: &Site| ["first", "store", "host"].map(|machine| files(&site.path(machine)));
    let before = machines(&site);
    site.init_command().succeeds();
    site.join_server(&token, "s6").succeeds();
    // As if it had crashed just after the manager took its key.
    fs::remove_file(site.path("store/servers/s6.toml")).unwrap();
    site.join_server(&token, "s6").succeeds();
    site.join("host", &site.token("gateway other"))
        .fails_with("that key is already in use by g");
    site.join("host", &Site::init().token("gateway g"))
        .fails_with("belongs to a cluster with another manager");
    assert!(machines(&site) == before);
    site.start("s6");
    site.wait_ok();
    region.check(&mut connect(site.nbd(), &site.export).unwrap());

    // Nothing secret has reached the manager's disk.
    site.stop("manager");
    let database = files(&site.path("disks/manager"))
        .into_values()
        .flatten()
        .collect::<Vec<_>>();
    let secret = token.parse::<Token>().unwrap().secret;
    assert!(holds(&database, &secret.hash()) && !holds(&database, &secret.0));
    for path in ["first/admin", "store/servers/s6", "host/gateway"] {
        assert!(!holds(&database, &site.key(path).seed()));
        assert_eq!(
            fs::metadata(site.path(&format!("{path}.key")))
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            0o600
        );
    }
    fs::remove_file(site.path("first/manager.key")).unwrap();
    site.init_command().fails_with("hint: ");
    assert!(!site.path("first/manager.key").exists());
}

#[test]
fn a_new_cluster_needs_no_managers_key_after_a_restart_beside_two_dead_servers() {
    let mut site = Site::with_servers(7);
    for name in ["s0", "s1", "manager"] {
        site.kill(name);
    }
    site.start("manager");
    eventually("the manager is back", || site.admin().status().is_ok());

    let token = site.token("server s7 --domain rack-s7");
    site.join_server(&token, "s7").succeeds();
    site.start("s7");
    eventually("the new server is up", || {
        site.admin().status().unwrap().servers.up == 6
    });
    site.command("volume create v --size 4M").succeeds();
}

#[test]
fn a_token_lets_one_key_in_for_a_while_and_no_other() {
    let mut site = Site::init();
    let (brief, lasting) = (
        site.token("client brief --expires-in 1s"),
        site.token("client c"),
    );
    let (replaced, withdrawn) = (site.token("client d"), site.token("client d"));
    site.command("revoke d").succeeds();
    site.stop("manager");
    site.join("a", &lasting)
        .fails_with("cannot reach the manager");
    std::thread::sleep(std::time::Duration::from_secs(2));
    site.start("manager");
    eventually("the manager is back", || site.admin().status().is_ok());
    site.vouch_for("first/admin");

    let token: Token = lasting.parse().unwrap();
    let guess = Token {
        secret: TokenSecret([0; 16]),
        ..token.clone()
    };
    let elsewhere = Token {
        name: "e".into(),
        ..token.clone()
    };
    for token in [
        brief,
        replaced,
        withdrawn,
        guess.to_string(),
        elsewhere.to_string(),
    ] {
        site.join("b", &token).fails_with(SPENT);
    }
    let mut impostor = token.clone();
    impostor.manager.key = NodeKey::from_seed([1; 32]).public();
    site.join("b", &impostor.to_string())
        .fails_with("another key than the expected one");
    site.join("b", &lasting[..lasting.len() - 1])
        .fails_with("not a whole token");

    site.join("a", &lasting).succeeds();
    site.join("b", &lasting).fails_with(SPENT);
    let nodes = site.command("node list --json").json();
    assert_eq!(nodes.as_array().unwrap().len(), 1);
    assert_eq!(
        (&nodes[0]["role"], &nodes[0]["key"]),
        (
            &"client".into(),
            &site.key("a/clients/c").public().to_string().into()
        )
    );
    site.command("token gateway c")
        .fails_with("there is already a client named c");
    let by_a_client = site.client(&site.key("a/clients/c")).make_token(
        "f",
        stonework_control::Purpose::NewKey,
        TIMEOUT,
    );
    assert_eq!(
        by_a_client.unwrap_err().refusal(),
        Some(RefusalKind::Unauthorized)
    );
}

#[test]
fn a_restore_does_not_make_a_spent_token_good_again() {
    let mut site = Site::init();
    let token = site.token("admin ann");
    let (backup, config) = (site.path("backup"), site.path("first/manager.toml"));
    stonework("manager backup")
        .arg(&backup)
        .arg("--config")
        .arg(&config)
        .succeeds();
    site.join("a", &token).succeeds();
    site.stop("manager");
    fs::remove_dir_all(site.path("disks/manager")).unwrap();
    stonework("manager restore")
        .arg(&backup)
        .arg("--config")
        .arg(&config)
        .succeeds();
    site.start("manager");
    eventually(
        "the manager asks for its key, since no server can tell who is revoked",
        || {
            let refusal = site.admin().resume(false).unwrap_err();
            refusal.to_string().contains("--manager-key")
        },
    );
    site.command("manager resume --manager-key")
        .arg(site.path("first/manager.key"))
        .succeeds();
    site.join("b", &token).fails_with(SPENT);
}

#[test]
fn strangers_at_the_managers_port_get_one_small_request_and_keep_nobody_out() {
    let site = Site::init();
    let manager = site.manager();
    let dial = || {
        let key = NodeKey::from_seed(rand::random());
        Connection::connect(&manager.addresses[0], &key, &manager.key, PROTOCOL, TIMEOUT).unwrap()
    };
    let is_hung_up_on = |link: &mut Connection| {
        link.receive(MIB as usize)
            .is_err_and(|error| !matches!(error, stonework_net::Error::TimedOut))
    };

    let mut talkative = dial();
    (0..2).for_each(|_| talkative.send(&[VERSION, 200]).unwrap());
    assert!(talkative.receive(MIB as usize).is_ok() && is_hung_up_on(&mut talkative));
    let mut greedy = dial();
    let _ = greedy.send(&vec![1; MAX_UNKNOWN_PEER_REQUEST_BYTES + 1]);
    assert!(is_hung_up_on(&mut greedy));

    let mut crowd: Vec<_> = (0..600).map(|_| dial()).collect();
    site.join("a", &site.token("client c")).succeeds();
    assert!(crowd.iter_mut().all(is_hung_up_on));
}

#[test]
fn a_server_that_is_started_on_its_neighbours_disk_leaves_it_alone() {
    let mut site = Site::with_volume(6);
    let mut region = Region::filled(&mut connect(site.nbd(), &site.export).unwrap(), 0..8 * MIB);
    let swap = |site: &Site| {
        for (from, to) in [("s0", "aside"), ("s1", "s0"), ("aside", "s1")] {
            fs::rename(site.path("disks").join(from), site.path("disks").join(to)).unwrap();
        }
    };
    ["s0", "s1"].into_iter().for_each(|name| site.stop(name));
    swap(&site);
    site.node("s0").fails_with(&format!(
        "belongs to the server with the key {}",
        site.key("store/servers/s1").public()
    ));
    swap(&site);
    ["s0", "s1"].into_iter().for_each(|name| site.start(name));
    site.wait_ok();
    ["s2", "s3"].into_iter().for_each(|name| site.stop(name));
    region.check(&mut connect(site.nbd(), &site.export).unwrap());
}

/// The other arguments are wrong too, so that even a command without the check would write nothing.
#[test]
fn a_data_directory_that_the_units_would_erase_is_refused() {
    let ground = TestCluster::empty();
    std::os::unix::fs::symlink("/var/tmp", ground.path("link")).unwrap();
    let paths = ["/tmp/new/disk", "/dev/shm/disk", "/usr/new/../../tmp"].map(PathBuf::from);
    for path in paths.into_iter().chain([ground.path("link/disk")]) {
        for words in [
            "init --address 127.0.0.1 --web 192.0.2.1:80",
            "join no-token",
        ] {
            stonework(&format!("{words} --data-dir"))
                .arg(&path)
                .fails_with("would be erased");
        }
    }
}

#[test]
fn a_manager_is_restored_on_a_new_machine_from_its_back_up_and_its_configuration_alone() {
    let mut site = Site::with_volume(6);
    let (config, backup) = (site.path("first/manager.toml"), site.path("backup"));
    let manager = |verb: &str| {
        let mut command = stonework(&format!("manager {verb}"));
        command.arg(&backup).arg("--config").arg(&config).succeeds()
    };
    manager("backup");
    site.kill("manager");
    fs::remove_dir_all(site.path("disks/manager")).unwrap();
    for file in ["manager.key", "admin.key", "admin.toml"] {
        fs::remove_file(site.path("first").join(file)).unwrap();
    }

    manager("restore");
    site.init_command().succeeds();
    // An admin's file may also outlast its key.
    fs::remove_file(site.path("first/admin.key")).unwrap();
    let said = site.init_command().succeeds();
    let is_admins = |line: &&str| line.starts_with("admins = ");
    let new = said
        .lines()
        .find(is_admins)
        .expect("init names the new admin");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(
        &config,
        text.replace(text.lines().find(is_admins).unwrap(), new),
    )
    .unwrap();
    site.start("manager");
    eventually("the manager answers", || site.admin().status().is_ok());
    site.command("manager resume").succeeds();
    site.wait_ok();
}

#[test]
fn systemd_starts_guests_only_once_the_gateway_has_made_their_sockets() {
    let unit = include_str!("../../../../deploy/systemd/stonework-gateway.service");
    assert!(unit.contains("\nType=notify\n"));

    let site = Site::with_servers(6);
    let metrics = format!("{}:9809", site.web().ip());
    site.join("host", &site.token("gateway g"))
        .args(["--metrics", &metrics])
        .succeeds();
    site.command("volume create vol0 --size 64M").succeeds();
    site.admin()
        .attach("vol0", "g", Access::Exclusive, false)
        .unwrap();
    // A socket's path must be short.
    let sockets = PathBuf::from(format!("/tmp/stonework-{:x}", rand::random::<u64>()));
    let config = site.path("host/gateway.toml");
    let mut table: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    table.insert("socket_dir".into(), sockets.to_str().unwrap().into());
    fs::write(&config, table.to_string()).unwrap();

    let name = format!("stonework-{:x}", rand::random::<u64>());
    let address = SocketAddr::from_abstract_name(&name).unwrap();
    let systemd = UnixDatagram::bind_addr(&address).unwrap();
    systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = site.node("g");
    command.env("NOTIFY_SOCKET", format!("@{name}"));
    let gateway = Background(command.stderr(Stdio::null()).spawn().unwrap());

    let mut message = [0; 7];
    systemd.recv(&mut message).unwrap();
    let entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
    let has_socket = entries(sockets.clone())
        .flat_map(|directory| entries(directory.path()))
        .any(|entry| entry.file_type().unwrap().is_socket());
    drop(gateway);
    fs::remove_dir_all(sockets).unwrap();
    assert_eq!((&message, has_socket), (b"READY=1", true));
}

#[test]
fn a_token_for_a_new_key_overwrites_no_other_nodes_key() {
    let site = Site::init();
    site.join("host", &site.token("gateway g")).succeeds();
    site.join("other", &site.token("gateway h")).succeeds();
    site.join("other", &site.token("admin alice")).succeeds();

    for (name, wrong_machine) in [("h", "host"), ("alice", "first")] {
        let before = files(&site.path(wrong_machine));
        let token = site.token(&format!("new-key {name}"));
        site.join(wrong_machine, &token)
            .fails_with("this key belongs to");
        assert!(files(&site.path(wrong_machine)) == before);
        site.join("other", &token).succeeds();
    }
}
