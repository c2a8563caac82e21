//! What an unknown peer, a revoked host or another tenant can learn from the servers, and what it can
//! cost them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use stonework_control::load_key;
use stonework_dev::{Shape, VOLUME};
use stonework_map::{
    Access, Credentials, Endpoint, ExtentId, GrantId, Group, NodeKey, ServerId, Signed, VolumeId,
};
use stonework_net::Connection;
use stonework_protocol::wire::{
    AuthRecords, MAX_MESSAGE_BYTES, Message, PROTOCOL_NAME, Request, RequestBody, ResponseBody,
};
use stonework_protocol::wire::{Refusal, RequestId, Response};
use stonework_protocol::{Accusation, Misbehaviour, Run as BlockRun, Suspect};

use crate::backups::{lose_the_manager, manager};
use crate::harness::{MIB, Region, Run, TIMEOUT, TestCluster, eventually};

fn dial(endpoint: &Endpoint, key: &NodeKey) -> Connection {
    Connection::connect(
        &endpoint.address,
        key,
        &endpoint.key,
        PROTOCOL_NAME,
        TIMEOUT,
    )
    .unwrap()
}

fn frame(task: u64, group: &Group, grant: Option<GrantId>, ask: RequestBody) -> Vec<u8> {
    let mut frame = Vec::new();
    Request {
        id: RequestId { task, step: 0 },
        group: group.id,
        epoch: group.epoch,
        grant,
        body: ask,
    }
    .encode(&mut frame);
    frame
}

fn receive(link: &mut Connection) -> Response {
    loop {
        let response = Response::decode(link.receive(MAX_MESSAGE_BYTES).unwrap().into()).unwrap();
        if !matches!(response.body, ResponseBody::SlowDown { .. }) {
            return response;
        }
    }
}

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
        config.client().unwrap().open(name).unwrap().credentials,
    )
}

/// Presents the credentials to one member of their first group.
fn authorize(key: &NodeKey, credentials: &Credentials, member: usize) -> (Connection, Response) {
    let (group, grant) = (&credentials.groups[0], Some(credentials.grant.id));
    let mut link = dial(&group.members[member].endpoint, key);
    let records = AuthRecords {
        group: group.signed().clone(),
        volume: Some(credentials.volume.signed().clone()),
        grant: Some(credentials.grant.signed().clone()),
    };
    let body = RequestBody::Authorize(Box::new(records));
    link.send(&frame(0, group, grant, body)).unwrap();
    let response = receive(&mut link);
    (link, response)
}

/// The extents of `victim` for which a refusal is overtaken by the next one, and so must have
/// waited for the disk.
fn spy(key: &NodeKey, credentials: &Credentials, member: usize, victim: VolumeId) -> Vec<u32> {
    let (group, grant) = (&credentials.groups[0], Some(credentials.grant.id));
    let (mut link, _) = authorize(key, credentials, member);

    let read = |task, volume, index, count| {
        let run = BlockRun {
            first: ExtentId { volume, index }.block(0),
            count,
        };
        frame(
            task,
            group,
            grant,
            RequestBody::Read {
                run,
                with_pieces: true,
            },
        )
    };
    let mut is_overtaken = |index| {
        link.send(&read(1, victim, index, 1024)).unwrap();
        link.send(&read(2, VolumeId(u64::MAX), 0, 1)).unwrap();
        let (first, second) = (receive(&mut link), receive(&mut link));
        assert!(matches!(
            (&first.body, &second.body),
            (ResponseBody::Refused(_), ResponseBody::Refused(_))
        ));
        first.id.task == 2
    };
    (0..16)
        .filter(|&index| (0..20).any(|_| is_overtaken(index)))
        .collect()
}

#[test]
fn neither_a_revoked_host_nor_a_neighbour_learns_where_a_tenant_has_data() {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "store.cache_bytes = 4194304");
    for extent in [1, 2, 5, 8, 9, 11, 14] {
        Region::filled(
            &mut cluster.disk(),
            extent * 4 * MIB..(extent + 1) * 4 * MIB,
        );
    }
    let victim = VolumeId(
        cluster
            .command(&format!("volume show {VOLUME} --json"))
            .json()["id"]
            .as_u64()
            .unwrap(),
    );
    let spies = [tenant(&cluster, "revoked"), tenant(&cluster, "neighbour")];
    cluster.command("revoke revoked").succeeds();

    // A restart leaves the victim's data on the disks alone.
    cluster
        .servers()
        .iter()
        .for_each(|server| cluster.stop(&server.name).unwrap());
    cluster.start(&[]).unwrap();
    cluster.wait_ok();

    for (member, (key, credentials)) in spies.iter().enumerate() {
        assert_eq!(spy(key, credentials, member, victim), [0; 0]);
    }
}

/// A manager that is forced on without any server cannot know that the key is revoked.
fn use_a_grant_from_a_forced_manager(access: Access) {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 64M");
    cluster.command("volume create v --size 4M").succeeds();
    let [(stolen, old), (other, _)] = ["stolen", "other"].map(|name| {
        let host = cluster.add_client(name).unwrap();
        (cluster.admin().unwrap().attach("v", name, access, false)).unwrap();
        let opened = host.client().unwrap().open("v").unwrap();
        (host, opened)
    });
    // This moves the fence, so the back-up owes the stolen host a new grant. The opening waits until
    // the new generation is closed.
    cluster.command("volume detach v --node other").succeeds();
    (cluster.admin().unwrap().attach("v", "other", access, false)).unwrap();
    other.client().unwrap().open("v").unwrap();
    manager(&cluster, "backup").succeeds();
    cluster.command("revoke stolen").succeeds();
    cluster.wait_ok();

    cluster.down().unwrap();
    lose_the_manager(&cluster);
    manager(&cluster, "restore").succeeds();
    cluster.start(&["manager"]).unwrap();
    let mut force = cluster.command("manager resume --force --wait 0 --manager-key");
    force.arg(cluster.manager().key_file).succeeds();
    let renewed = stolen.client().unwrap().refresh(&old).unwrap().credentials;
    assert!(renewed.grant.id > old.credentials.grant.id);

    // The servers have only their own disks to go by.
    cluster.kill("manager").unwrap();
    let servers = cluster.servers();
    let names: Vec<_> = servers.iter().map(|it| it.name.as_str()).collect();
    cluster.start(&names).unwrap();
    let key = load_key(&stolen.key_file).unwrap();
    let is_refused = |&member: &usize| {
        let (_, response) = authorize(&key, &renewed, member);
        matches!(response.body, ResponseBody::Refused(Refusal::Revoked(_)))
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
    let forgery = frame(
        1,
        group,
        None,
        RequestBody::Authorize(Box::new(AuthRecords {
            group: forged,
            volume: None,
            grant: None,
        })),
    );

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
            for mut link in pair.iter().map(|shard| dial(&shard.endpoint, &key)) {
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
