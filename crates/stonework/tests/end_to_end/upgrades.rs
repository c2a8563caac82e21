//! Stopping and starting nodes on purpose, and meeting the formats of another release.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use serde_json::json;
use stonework_control::message::{self, Response};
use stonework_net::Connection;
use stonework_wire::PROTOCOL_NAME;

use stonework_dev::Signal;

use crate::harness::{
    Api, Background, Load, MIB, Region, Run, Site, TIMEOUT, TestCluster, eventually,
};

#[test]
fn every_node_stops_cleanly_on_sigterm_and_a_rolling_restart_costs_the_guest_no_error() {
    let mut site = Site::with_volume(7);
    let load = Load::at(site.nbd(), &site.export, 0..32 * MIB);
    site.stop("manager");
    load.await_progress();
    site.start("manager");
    eventually("the manager is back", || site.admin().status().is_ok());
    site.command("server can-stop s0 s1 s2 s3")
        .fails_with("code 4+2 can spare 1");
    for index in 0..7 {
        let name = format!("s{index}");
        site.command(&format!(
            "server can-stop {name} --wait {}",
            TIMEOUT.as_secs()
        ))
        .succeeds();
        site.stop(&name);
        load.await_progress();
        let next = format!("s{}", (index + 1) % 7);
        eventually("it is seen to be down", || {
            site.admin().status().unwrap().servers.up == 6
        });
        site.command(&format!("server can-stop {next}"))
            .fails_with(&format!("{name} is down"));
        site.start(&name);
    }
    // QEMU too connects again, and sends again what had no answer.
    load.allow_reconnecting();
    site.stop("g");
    site.start("g");
    load.finish();
    site.wait_ok();
}

#[test]
fn the_api_has_the_steps_of_an_upgrade_for_admins_only() {
    let cluster = TestCluster::up("--servers 6 --size 16M");
    let (admin, tenant) = (
        cluster.api_as("ops --admin"),
        cluster.tenant("acme", "--quota 1G"),
    );
    for line in ["GET /releases", "GET /racks/rack-0/can-stop"] {
        tenant.ask(line).fails(403, "forbidden");
    }
    let switch = |api: &Api, format| api.send("PUT /format", json!({ "format": format }));
    switch(&tenant, message::VERSION).fails(403, "forbidden");
    switch(&admin, message::VERSION).is(204);
    switch(&admin, message::VERSION + 1).fails(422, "invalid");
    admin
        .ask("GET /racks/none/can-stop")
        .fails(404, "not_found");

    let releases = admin.ask("GET /releases").is(200);
    let nodes = releases["nodes"].as_array().unwrap();
    assert_eq!(releases["manager"], env!("CARGO_PKG_VERSION"));
    assert!(nodes.len() == 7 && nodes.iter().all(|it| it["release"] == releases["manager"]));

    let can_stop = || admin.ask("GET /racks/rack-1/can-stop").is(200)["can_stop"] == true;
    eventually("the rack can be spared", can_stop);
    cluster.stop("server-0").unwrap();
    eventually("it cannot beside a stopped server", || !can_stop());
    cluster.start(&["server-0"]).unwrap();
    eventually("the server has another run", || {
        let run = admin.ask("GET /releases").is(200)["nodes"][0]["run"].clone();
        run.is_string() && run != nodes[0]["run"]
    });
}

#[test]
fn no_server_can_be_stopped_while_a_peer_has_only_just_begun_to_hang() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.wait_ok();
    cluster.signal("server-0", Signal::STOP).unwrap();
    cluster
        .command("server can-stop server-1")
        .fails_with("server-0");
    cluster.signal("server-0", Signal::CONT).unwrap();
    cluster
        .command(&format!(
            "server can-stop server-1 --wait {}",
            TIMEOUT.as_secs()
        ))
        .succeeds();
}

/// `cluster restart` of only these servers.
fn restart_of(cluster: &TestCluster, names: &[&str], words: &str) -> Command {
    let servers = cluster.admin().unwrap().list_servers().unwrap().into_iter();
    let others = servers.filter(|it| !names.contains(&it.name.as_str()));
    let skips = String::from_iter(others.map(|it| format!("--skip {} ", it.name)));
    let mut command = cluster.command(&format!("cluster restart {skips}{words}"));
    command.env("XDG_STATE_HOME", cluster.path("state"));
    command
}

#[test]
fn a_server_that_only_wakes_up_does_not_count_as_restarted() {
    let cluster = TestCluster::up("--servers 6 --size 16M");
    cluster.wait_ok();
    cluster.signal("server-3", Signal::STOP).unwrap();
    eventually("it is seen to be down", || {
        cluster.admin().unwrap().status().unwrap().servers.up == 5
    });
    let restart = || restart_of(&cluster, &["server-3"], "-- false");
    restart().fails_with("the command for server-3 has failed");

    cluster.signal("server-3", Signal::CONT).unwrap();
    cluster.wait_ok();
    restart().fails_with("the command for server-3 has failed");
}

#[test]
fn a_restart_ends_only_when_a_rack_that_shares_nothing_with_the_first_has_caught_up() {
    let cluster = TestCluster::up("--servers 7 --size 32M");
    cluster.command("server drain server-0").succeeds();
    cluster.wait_ok();
    cluster.command("throttle 1M").succeeds();

    let requests = cluster.path("request-of-");
    let words = format!("-- touch {}{{name}}", requests.display());
    let mut restart = restart_of(&cluster, &["server-0", "server-6"], &words);
    let mut restart = Background(restart.spawn().unwrap());
    for name in ["server-0", "server-6"] {
        let request = cluster.path(&format!("request-of-{name}"));
        eventually("its restart is asked for", || request.exists());
        cluster.stop(name).unwrap();
        if name == "server-6" {
            Region::filled(&mut cluster.disk(), 0..24 * MIB);
        }
        cluster.start(&[name]).unwrap();
    }

    assert!(restart.0.wait().unwrap().success());
    let servers = cluster.admin().unwrap().list_servers().unwrap();
    let last = servers.iter().find(|it| it.name == "server-6").unwrap();
    assert!(last.groups > 0 && last.in_sync_groups == last.groups);
}

#[test]
fn a_format_from_another_release_is_refused_by_name_and_left_as_it_is() {
    let mut site = Site::with_volume(6);
    let (manager, key) = (site.manager(), site.key("host/gateway"));
    let mut link = Connection::connect(
        &manager.addresses[0],
        &key,
        &manager.key,
        message::PROTOCOL,
        TIMEOUT,
    )
    .unwrap();
    link.send(&[message::VERSION + 1, 0]).unwrap();
    let refusal = message::decode::<Response>(&link.receive(1 << 20).unwrap())
        .unwrap()
        .unwrap_err()
        .to_string();
    assert!(
        refusal.contains(&format!("in format {}", message::VERSION + 1))
            && refusal.contains("hint: "),
        "{refusal}"
    );

    let server = site.admin().list_servers().unwrap().remove(0);
    let dial = |protocol: &str| {
        Connection::connect(
            server.address.as_ref().unwrap(),
            &key,
            &server.key,
            protocol,
            TIMEOUT,
        )
    };
    let next = format!("{}/99", PROTOCOL_NAME.split_once('/').unwrap().0);
    assert!(
        dial(PROTOCOL_NAME).is_ok()
            && dial(&next).is_err_and(|error| error.to_string().contains("or version"))
    );

    site.stop("s0");
    let key_file = site.path("store/servers/s0.key");
    let text = fs::read_to_string(&key_file).unwrap();
    fs::write(&key_file, text.replace("key 1", "key 99")).unwrap();
    site.node("s0")
        .fails_with("is in format \"99\", and this program knows only format 1\nhint: ");
    fs::write(&key_file, text).unwrap();

    let mut paths = fs::read_dir(site.path("disks/s0"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let marker = paths
        .find(|path| {
            path.file_name()
                .unwrap()
                .to_string_lossy()
                .starts_with("format-")
        })
        .unwrap();
    fs::rename(&marker, marker.with_file_name("format-log-99")).unwrap();
    site.node("s0").fails_with("has the format \"log-99\"");
    fs::rename(marker.with_file_name("format-log-99"), &marker).unwrap();
    site.start("s0");
    site.wait_ok();
}

/// A disk of the format `slots-4` may hold writes that were acknowledged after one round and never
/// committed. This release would take those for a dead host's leftovers, and destroy them.
/// One of `parts-1` has records that this release cannot read, and would be taken for rotten.
#[test]
fn a_disk_that_may_hold_quick_writes_is_refused_untouched() {
    let mut site = Site::with_volume(6);
    Load::at(site.nbd(), &site.export, 0..MIB).finish();
    site.stop("s0");

    let disk = site.path("disks/s0");
    let files = || -> BTreeMap<_, _> {
        let paths = fs::read_dir(&disk).unwrap().map(|it| it.unwrap().path());
        let state = |status: fs::Metadata| (status.len(), status.modified().unwrap());
        paths
            .map(|path| (path.clone(), state(path.metadata().unwrap())))
            .collect()
    };
    for format in ["slots-4", "parts-1"] {
        let marker = files()
            .into_keys()
            .find(|path| path.to_string_lossy().contains("/format-"))
            .unwrap();
        fs::rename(marker, disk.join(format!("format-{format}"))).unwrap();

        let before = files();
        site.node("s0")
            .fails_with(&format!("has the format {format:?}"));
        site.node("s0")
            .fails_with("export its volumes with that release");
        assert_eq!(files(), before);
    }
}
