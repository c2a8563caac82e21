//! Revoking and changing keys. A thief keeps a copy of each, and tries it at the manager and at the
//! servers.

use stonework_control::{HeartbeatReport, Purpose, RefusalKind, Role};
use stonework_map::{Credentials, Group, NodeKey, Verified};
use stonework_wire::Body;

use crate::harness::caller::{Caller, first_group, grant_of, open, rights_at};
use crate::harness::{Load, MIB, Region, Run, Site, TIMEOUT, connect, eventually};

/// A library client with `volume` attached, and what it was given when it opened that.
fn tenant(site: &Site, name: &str, volume: &str, mode: &str) -> (NodeKey, Credentials) {
    site.join("app", &site.token(&format!("client {name}")))
        .succeeds();
    site.command(&format!(
        "volume attach {volume} --node {name} --mode {mode}"
    ))
    .succeeds();
    let key = site.key(&format!("app/clients/{name}"));
    let credentials = open(&mut site.client(&key), volume);
    (key, credentials)
}

/// How many members of the first group let `key` read, and how many let it write, with the records
/// of `credentials`.
fn members_that_serve(key: &NodeKey, credentials: &Credentials, as_client: bool) -> (usize, usize) {
    let grant = grant_of(credentials).filter(|_| as_client);
    let others = first_group(credentials)
        .members
        .iter()
        .filter(|shard| shard.endpoint.key != key.public());
    let granted: Vec<_> = others
        .map(|shard| rights_at(key, grant.clone(), credentials, &shard.endpoint))
        .collect();
    (
        granted.iter().filter(|it| it.0).count(),
        granted.iter().filter(|it| it.1).count(),
    )
}

#[track_caller]
fn assert_unknown_to_the_manager(site: &Site, key: &NodeKey) {
    let mut client = site.client(key);
    let report = HeartbeatReport {
        address: "thief:1".into(),
        ..HeartbeatReport::default()
    };
    for error in [
        client.status().unwrap_err(),
        client.find("vol0").unwrap_err(),
        client.heartbeat(report).unwrap_err(),
    ] {
        assert!(
            error.refusal() == Some(RefusalKind::Unauthorized)
                && error.to_string().contains("revoked"),
            "{error}"
        );
    }
    let again = site
        .admin()
        .add_server("again", key.public(), "rack")
        .unwrap_err();
    assert!(again.to_string().contains("for good"), "{again}");
}

/// The name of a member of the group that holds the first block.
fn a_member(credentials: &Credentials) -> String {
    format!(
        "s{}",
        first_group(credentials).members[0].endpoint.server.0 - 1
    )
}

#[test]
fn a_revoked_server_loses_its_shards_at_once_and_is_replaced_when_there_is_an_heir() {
    let mut site = Site::with_volume(6);
    let load = Load::at(site.nbd(), &site.export, 0..32 * MIB);
    let (reader, before) = tenant(&site, "reader", "vol0", "read-only");
    let name = a_member(&before);
    let stolen = site.key(&format!("store/servers/{name}"));
    assert_eq!(members_that_serve(&stolen, &before, false), (5, 0));

    // It keeps running, and nobody can take its place yet.
    site.command(&format!("revoke {name}")).succeeds();
    assert_unknown_to_the_manager(&site, &stolen);
    let mut after = open(&mut site.client(&reader), "vol0");
    eventually("no peer serves the old key", || {
        members_that_serve(&stolen, &before, false) == (0, 0)
    });
    let is_member = |group: &Verified<Group>| group.position_of(&stolen.public()).is_some();
    assert!(!after.groups.iter().any(is_member));
    let revoked = first_group(&after).members[0].endpoint.key;
    let mut peers = first_group(&after)
        .members
        .iter()
        .filter(|shard| shard.endpoint.key != revoked);
    assert!(peers.all(|shard| rights_at(&stolen, None, &after, &shard.endpoint) == (false, false)));
    eventually("no record names the old key", || {
        let groups = site
            .client(&reader)
            .find("vol0")
            .unwrap()
            .credentials
            .groups;
        let mut sources = groups.iter().flat_map(|group| group.sources());
        sources.all(|(_, seat)| seat.endpoint.key != stolen.public())
    });
    assert!(
        site.command("status")
            .succeeds()
            .contains(&format!("{name} has been revoked"))
    );
    site.command(&format!(
        "revoke {}",
        if name == "s0" { "s1" } else { "s0" }
    ))
    .fails_with("too few members");
    load.await_progress();

    site.join_server(&site.token("server s6 --domain rack-6"), "s6")
        .succeeds();
    site.start("s6");
    eventually("it is forgotten", || {
        site.admin()
            .list_servers()
            .unwrap()
            .iter()
            .all(|server| server.name != name)
    });
    site.wait_ok();
    after = open(&mut site.client(&reader), "vol0");
    assert_eq!(members_that_serve(&stolen, &after, false), (0, 0));
    load.finish();
}

#[test]
fn every_server_changes_its_key_under_load_and_keeps_its_data() {
    let mut site = Site::with_volume(6);
    let mut cold = Region::filled(
        &mut connect(site.nbd(), &site.export).unwrap(),
        16 * MIB..64 * MIB,
    );
    let load = Load::at(site.nbd(), &site.export, 0..16 * MIB);
    let (reader, _) = tenant(&site, "reader", "vol0", "read-only");
    for index in 0..6 {
        let name = format!("s{index}");
        site.command(&format!(
            "server can-stop {name} --wait {}",
            TIMEOUT.as_secs()
        ))
        .succeeds();
        let (stolen, before) = (
            site.key(&format!("store/servers/{name}")),
            open(&mut site.client(&reader), "vol0"),
        );
        let token = site.token(&format!("new-key {name}"));
        (0..2).for_each(|_| drop(site.join("store", &token).succeeds()));
        // The old process hears of the new epoch, and must not take that for an order to empty its
        // disk.
        let old_shard = first_group(&before)
            .members
            .iter()
            .find(|shard| shard.endpoint.key == stolen.public())
            .unwrap();
        let news = open(&mut site.client(&reader), "vol0");
        let mut caller = Caller::new(&reader, &old_shard.endpoint, &news, None);
        assert!(caller.ask(Body::Show, Default::default()).is_some());
        load.await_progress();
        site.stop(&name);
        site.start(&name);
        site.wait_ok();
        assert_unknown_to_the_manager(&site, &stolen);
        let after = open(&mut site.client(&reader), "vol0");
        let mut members = first_group(&after).members.iter();
        assert!(members.all(|shard| {
            [&before, &after].iter().all(|credentials| {
                rights_at(&stolen, None, credentials, &shard.endpoint) == (false, false)
            })
        }));
    }
    load.finish();
    cold.check(&mut connect(site.nbd(), &site.export).unwrap());
    // Each holds 12 MiB of the cold data, and may have missed all 4 MiB of the rest.
    for server in site.admin().list_servers().unwrap() {
        assert!(
            server.rebuilt_bytes < 12 * MIB,
            "{} rebuilt {} bytes",
            server.name,
            server.rebuilt_bytes
        );
    }
}

#[test]
fn a_gateway_or_a_client_keeps_its_volumes_under_a_new_key_and_loses_them_when_revoked() {
    let mut site = Site::with_volume(6);
    for (name, mode, writes) in [
        ("sole", "exclusive", 6),
        ("joint", "shared", 6),
        ("reader", "read-only", 0),
    ] {
        site.command(&format!("volume create {name} --size 8M"))
            .succeeds();
        if mode == "shared" {
            site.join("app", &site.token("client partner")).succeeds();
            site.command("volume attach joint --node partner --mode shared")
                .succeeds();
        }
        let (mut stolen, mut credentials) = tenant(&site, name, name, mode);
        eventually("it is served", || {
            members_that_serve(&stolen, &credentials, true) == (6, writes)
        });
        site.join("app", &site.token(&format!("new-key {name}")))
            .succeeds();
        eventually("the old key is fenced off", || {
            members_that_serve(&stolen, &credentials, true) == (0, 0)
        });
        assert_unknown_to_the_manager(&site, &stolen);

        stolen = site.key(&format!("app/clients/{name}"));
        credentials = open(&mut site.client(&stolen), name);
        eventually("the new key is served", || {
            members_that_serve(&stolen, &credentials, true) == (6, writes)
        });
        site.command(&format!("revoke {name}")).succeeds();
        eventually("the revoked key is fenced off", || {
            members_that_serve(&stolen, &credentials, true) == (0, 0)
        });
        assert_unknown_to_the_manager(&site, &stolen);
    }

    let (load, stolen) = (
        Load::at(site.nbd(), &site.export, 0..16 * MIB),
        site.key("host/gateway"),
    );
    load.allow_reconnecting();
    site.stop("g");
    site.join("host", &site.token("new-key g")).succeeds();
    site.start("g");
    load.finish();
    assert_unknown_to_the_manager(&site, &stolen);

    let mut disk = connect(site.nbd(), &site.export).unwrap();
    site.command("revoke g").succeeds();
    eventually("the gateway serves nothing", || {
        disk.read(0, 4096).is_err() && connect(site.nbd(), &site.export).is_err()
    });
    assert_unknown_to_the_manager(&site, &site.key("host/gateway"));
}

#[test]
fn a_revoked_admin_loses_its_open_connection_and_its_tokens() {
    let mut site = Site::init();
    site.join("desk", &site.token("admin ann")).succeeds();
    let stolen = site.key("desk/admin");
    site.join("desk", &site.token("new-key ann")).succeeds();
    assert_unknown_to_the_manager(&site, &stolen);

    let (mut first, mut ann) = (site.admin(), site.client(&site.key("desk/admin")));
    let admin = Purpose::Node(Role::Admin);
    let planted = first.make_token("mole", admin.clone(), TIMEOUT).unwrap();
    assert!(
        ann.revoke("ann", true)
            .unwrap_err()
            .to_string()
            .contains("cannot revoke itself")
    );
    // The first admin has no name, and stays listed in the manager's file.
    ann.revoke(&site.key("first/admin").public().to_string(), false)
        .unwrap();
    assert_eq!(
        first.status().unwrap_err().refusal(),
        Some(RefusalKind::Unauthorized)
    );
    site.join("lair", &planted.to_string())
        .fails_with("withdrawn");
    site.stop("manager");
    site.start("manager");
    eventually("the manager is back", || ann.status().is_ok());
    site.command("status").fails_with("revoked");

    site.vouch_for("desk/admin");
    site.join(
        "lair",
        &ann.make_token("bob", admin, TIMEOUT).unwrap().to_string(),
    )
    .succeeds();
    let mut bob = site.client(&site.key("lair/admin"));
    site.vouch_for("lair/admin");
    bob.revoke("ann", false).unwrap();
    assert_eq!(
        ann.status().unwrap_err().refusal(),
        Some(RefusalKind::Unauthorized)
    );
}
