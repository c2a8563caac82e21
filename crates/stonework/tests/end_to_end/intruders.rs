//! What an unknown peer, a revoked host or another tenant can learn from the servers, and what it can
//! cost them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use stonework_control::{ManagerClient, load_key};
use stonework_dev::{Shape, VOLUME};
use stonework_map::{
    Access, Accusation, Credentials, Endpoint, Group, Mark, Misbehaviour, NodeKey, Petition,
    SegmentId, ServerId, Signed, Suspect,
};
use stonework_net::Connection;
use stonework_wire::{Body, MAX_MESSAGE_BYTES, PROTOCOL_NAME, Refusal};

use crate::harness::caller::{Caller, first_group, grant_of, open, rights_at};
use crate::harness::{MIB, Region, Run, TIMEOUT, TestCluster, eventually, stonework};

/// A host with a small volume of its own.
fn tenant(cluster: &TestCluster, name: &str) -> (NodeKey, Credentials) {
    let config = cluster.add_client(name).unwrap();
    cluster
        .command(&format!("volume create {name} --size 4M"))
        .succeeds();
    cluster
        .command(&format!("volume attach {name} --node {name}"))
        .succeeds();
    (
        load_key(&config.key_file).unwrap(),
        open(&mut config.client().unwrap(), name),
    )
}

/// The ids that the volume's holder may have given its first segments.
fn guesses(victim: &Credentials) -> impl Iterator<Item = Body> {
    let (volume, generation) = (victim.volume.id, victim.volume.generation);
    victim.groups.iter().flat_map(move |group| {
        (1..200).map(move |number| {
            let mark = Mark { generation, number };
            let segment = SegmentId {
                volume,
                group: group.id,
                mark,
                counter: 0,
            };
            Body::GetPart { segment, part: 0 }
        })
    })
}

/// Every guess gets the same refusal. None is overtaken by the next one, as one that had waited for
/// the disk would be.
fn assert_learns_nothing(mut spy: Caller, victim: &Credentials) {
    let (mut refusals, log) = (Vec::new(), victim.volume.log.id);
    for guess in guesses(victim) {
        for (id, body) in [(1, guess), (2, Body::List { log })] {
            spy.link
                .send(&spy.frame(id, body, Default::default()))
                .unwrap();
        }
        let (first, second) = (spy.receive().unwrap(), spy.receive().unwrap());
        assert!(first.id == 1 && second.result.is_err());
        refusals.push(first.result.unwrap_err());
    }
    refusals.dedup();
    assert_eq!(refusals.len(), 1);
}

#[test]
fn neither_a_revoked_host_nor_a_neighbour_learns_where_a_tenant_has_data() {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        "store.cache_bytes = 4194304\nlimits.stranger_seconds = 3600",
    );
    for extent in [1, 2, 5, 8, 9, 11, 14] {
        Region::filled(
            &mut cluster.disk(),
            extent * 4 * MIB..(extent + 1) * 4 * MIB,
        );
    }
    let gateway = load_key(&cluster.gateways()[0].key_file).unwrap();
    let mut manager = ManagerClient::new(gateway, cluster.manager_address().unwrap());
    let victim = &manager.find(VOLUME).unwrap().credentials;
    let spies = [tenant(&cluster, "revoked"), tenant(&cluster, "neighbour")];
    cluster.command("revoke revoked").succeeds();

    // A restart leaves the victim's data on the disks alone.
    cluster
        .servers()
        .iter()
        .for_each(|server| cluster.stop(&server.name).unwrap());
    cluster.start(&[]).unwrap();
    cluster.wait_ok();

    // No new record changes a refusal from here on.
    cluster.kill("gateway-0").unwrap();
    let newest = &manager.find(VOLUME).unwrap().credentials;
    cluster.kill("manager").unwrap();

    let steward = load_key(&cluster.manager().key_file).unwrap();
    for ((key, own), member) in spies.iter().zip(&first_group(victim).members) {
        let spy = Caller::new(key, &member.endpoint, newest, grant_of(own));
        assert_learns_nothing(spy, victim);

        let mut control = Caller::new(&steward, &member.endpoint, newest, None);
        let is_served = |guess| matches!(control.ask(guess, Default::default()), Some(Ok(_)));
        assert!(guesses(victim).any(is_served), "no guess was right");
    }
}

/// A manager that is forced on without any server cannot know that the key is revoked. The thief uses
/// whatever that manager gives it, and its old grant.
fn use_a_grant_from_a_forced_manager(access: Access) {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 64M");
    cluster.command("volume create v --size 4M").succeeds();
    let [stolen, _] = ["stolen", "other"].map(|name| {
        let host = cluster.add_client(name).unwrap();
        (cluster.admin().unwrap().attach("v", name, access, false)).unwrap();
        host
    });
    let (key, old) = (
        load_key(&stolen.key_file).unwrap(),
        open(&mut stolen.client().unwrap(), "v"),
    );
    let rights = |member: usize, credentials: &Credentials| {
        let to = &first_group(&old).members[member].endpoint;
        rights_at(&key, grant_of(credentials), credentials, to)
    };
    assert_eq!(rights(0, &old), (true, access.may_write()));
    let attachment = stolen.client().unwrap().find("v").unwrap().attachment;
    let with_the_backup = |verb: &str| {
        let mut command = stonework(&format!("manager {verb} --config"));
        command
            .args([cluster.manager().config, cluster.path("backup")])
            .succeeds();
    };
    with_the_backup("backup");
    cluster.command("revoke stolen").succeeds();
    cluster.wait_ok();

    cluster.down().unwrap();
    std::fs::remove_dir_all(cluster.data_dir("manager")).unwrap();
    with_the_backup("restore");
    cluster.start(&["manager"]).unwrap();
    let mut force = cluster.command("manager resume --force --wait 0 --manager-key");
    force.arg(cluster.manager().key_file).succeeds();
    let renewed =
        (stolen.client().unwrap()).petition(attachment.id, attachment.volume, Petition::Refresh);
    let renewed = renewed.unwrap_or_else(|_| old.clone());

    // The servers have only their own disks to go by.
    cluster.kill("manager").unwrap();
    let servers = cluster.servers();
    let names: Vec<_> = servers.iter().map(|it| it.name.as_str()).collect();
    cluster.start(&names).unwrap();
    let is_refused = |&member: &usize| {
        // The fence alone would void these grants, but not one that another manager might sign.
        let to = &first_group(&old).members[member].endpoint;
        let mut thief = Caller::new(&key, to, &renewed, grant_of(&renewed));
        thief.ask(Body::Show, Default::default()) == Some(Err(Refusal::Revoked))
            && [&old, &renewed].map(|it| rights(member, it)) == [(false, false); 2]
    };
    // A revocation is confirmed once 3f+1 members have it.
    assert!((0..6).filter(is_refused).count() >= 4);
}

#[test]
fn the_servers_refuse_a_revoked_reader_whose_grant_a_forced_manager_has_renewed() {
    use_a_grant_from_a_forced_manager(Access::ReadOnly);
}

#[test]
fn the_servers_refuse_a_revoked_sharer_whose_grant_a_forced_manager_has_renewed() {
    use_a_grant_from_a_forced_manager(Access::Shared);
}

/// Sends forgeries, 32 at a time, and returns how many were answered before the server hung up.
fn forge_until_dropped(endpoint: &Endpoint, forgery: &[u8]) -> Option<usize> {
    let key = NodeKey::from_seed(rand::random());
    let mut link = Connection::connect(
        &endpoint.address,
        &key,
        &endpoint.key,
        PROTOCOL_NAME,
        TIMEOUT,
    )
    .ok()?;
    (0..32).for_each(|_| _ = link.send(forgery));
    let is_answered =
        |_: &usize| link.receive(MAX_MESSAGE_BYTES).is_ok() && link.send(forgery).is_ok();
    Some((0..1000).take_while(is_answered).count())
}

#[test]
fn a_flood_of_throw_away_keys_is_cut_off_and_keeps_no_gateway_out() {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        "limits = { strangers = 64, stranger_seconds = 3600 }",
    );
    let (_, credentials) = tenant(&cluster, "host");
    let group = &credentials.groups[0];
    let forged = Signed::new(
        Group {
            revision: u64::MAX,
            ..(**group).clone()
        },
        &NodeKey::from_seed([9; 32]),
    );
    let mut forger = Caller::new(
        &NodeKey::from_seed([9; 32]),
        &group.members[0].endpoint,
        &credentials,
        None,
    );
    forger.shown.groups = vec![forged];
    let forgery = forger.frame(1, Body::Show, Default::default());

    // Three servers of six are flooded, each by three times as many links as it lets in.
    let (is_over, links, most_answers) = (
        AtomicBool::new(false),
        AtomicUsize::new(0),
        AtomicUsize::new(0),
    );
    std::thread::scope(|scope| {
        for shard in group.members[..3].iter().cycle().take(3 * 192) {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    let Some(answers) = forge_until_dropped(&shard.endpoint, &forgery) else {
                        continue;
                    };
                    most_answers.fetch_max(answers, Ordering::Relaxed);
                    links.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        let guest = scope.spawn(|| {
            eventually("the flood is on", || links.load(Ordering::Relaxed) > 1000);
            cluster.kill("gateway-0").unwrap();
            cluster.start(&["gateway-0"]).unwrap();
            Region::filled(&mut cluster.disk(), 0..4 * MIB).check(&mut cluster.disk());
        });
        let outcome = guest.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    assert!(
        most_answers.into_inner() <= 32,
        "a forger's link outlived the turn of its first forgery"
    );
}

#[test]
fn strangers_cannot_bury_an_accusation() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let (_, credentials) = tenant(&cluster, "host");
    let accusation = Accusation {
        suspect: Suspect::Server(ServerId(3)),
        misbehaviour: Misbehaviour::FalseFragment,
    };
    cluster
        .add_client("witness")
        .unwrap()
        .client()
        .unwrap()
        .accuse(&[accusation])
        .unwrap();

    // Each key is accused by two servers, which would rank it above a charge that only one node
    // brings.
    for pair in credentials.groups[0].members.chunks(2) {
        for key in (0..86).map(|_| NodeKey::from_seed(rand::random())) {
            for mut link in pair
                .iter()
                .map(|shard| Caller::new(&key, &shard.endpoint, &credentials, None).link)
            {
                link.send(b"junk").unwrap();
                assert!(link.receive(MAX_MESSAGE_BYTES).is_err());
            }
        }
    }

    let suspects = || cluster.admin().unwrap().status().unwrap().suspects;
    eventually("every server has reported", || {
        suspects().iter().any(|suspect| suspect.accuser_count == 6)
    });
    let listed: Vec<_> = suspects()
        .into_iter()
        .filter(|it| it.kind != "slow")
        .map(|it| (it.name, it.kind))
        .collect();
    assert_eq!(
        listed,
        [
            ("server-2".into(), "false_fragment".into()),
            ("(unknown)".into(), "malformed".into())
        ]
    );
}
