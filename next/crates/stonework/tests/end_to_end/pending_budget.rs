//! Hosts that use up a server's budget for pending versions (S7). No server is faulty, but for the one
//! empty disk in the last test.
//!
//! The budgets are a sixteenth of the default ones, only so that the tests need little disk. With
//! `SCALE=1` they are the default ones. A holder's grace is 5 s and not 180, so each test outlasts
//! several of them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_control::load_key;
use stonework_dev::{Shape, VOLUME};
use stonework_map::{Credentials, NodeKey};
use stonework_net::Connection;
use stonework_protocol::wire::*;
use stonework_protocol::{Rank, RunVersion, Secret};

use crate::harness::{Disk, MIB, Region, Run, TIMEOUT, TestCluster, eventually};

fn quota_bytes() -> usize {
    (256 << 20) / std::env::var("SCALE").map_or(16, |scale| scale.parse().unwrap())
}

fn cluster() -> TestCluster {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let (quota, total) = (quota_bytes(), 4 * quota_bytes());
    let limits = format!("protocol = {{ quota_bytes = {quota}, total_pending_bytes = {total} }}");
    let cluster = TestCluster::with_servers_configured(shape, &limits);
    cluster.stop("manager").unwrap();
    cluster
        .manager()
        .configure(|table| _ = table.insert("holder_grace_seconds".into(), 5.into()))
        .unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();
    cluster
}

/// A lying host's hold on one volume.
struct Hoarder {
    key: NodeKey,
    credentials: Credentials,
    timestamp: u64,
}

impl Hoarder {
    /// The host stays in touch with the manager, and ignores its requests to collect.
    fn open(cluster: &TestCluster, host: &str, volume: &str, block_size: &str) -> Self {
        let config = cluster.add_client(host).unwrap();
        let create = format!("volume create {volume} --size 4G --block-size {block_size}");
        cluster.command(&create).succeeds();
        let attach = format!("volume attach {volume} --node {host}");
        cluster.command(&attach).succeeds();

        let mut client = config.client().unwrap();
        let opened = client.open(volume).unwrap();
        let credentials = opened.credentials.clone();
        std::thread::spawn(move || {
            while client.refresh(&opened).is_ok() {
                std::thread::sleep(Duration::from_secs(1));
            }
        });
        Self {
            key: load_key(&config.key_file).unwrap(),
            credentials,
            timestamp: 0,
        }
    }

    fn ask(&self, link: &mut Connection, body: RequestBody) -> ResponseBody {
        let request = Request {
            id: RequestId { task: 1, step: 0 },
            group: self.credentials.groups[0].id,
            epoch: self.credentials.groups[0].epoch,
            grant: Some(self.credentials.grant.id),
            body,
        };
        let mut frame = Vec::new();
        let pieces = request.encode(&mut frame);
        frame.extend(pieces);
        link.send(&frame).unwrap();
        loop {
            let response = Response::decode(link.receive(MAX_MESSAGE_BYTES).unwrap().into());
            match response.unwrap().body {
                ResponseBody::SlowDown { .. } => {}
                ResponseBody::Refused(Refusal::TryAgain) => link.send(&frame).unwrap(),
                body => return body,
            }
        }
    }

    /// Prepares writes, each at `holders` of the `servers` in rotation, and commits none.
    /// It goes on until even one block is refused, but stays below the quarter of the volume's
    /// budget at which it would be named and fenced.
    fn hoard(&mut self, servers: &[u32], holders: usize) {
        let Credentials {
            volume,
            grant,
            groups,
        } = self.credentials.clone();
        let dial = |&server: &u32| {
            let mut members = groups[0].members.iter();
            let shard = members.find(|it| it.endpoint.server.0 == server).unwrap();
            let (address, peer) = (&shard.endpoint.address, &shard.endpoint.key);
            let link = Connection::connect(address, &self.key, peer, PROTOCOL_NAME, TIMEOUT);
            let mut link = link.unwrap();
            let records = AuthRecords {
                group: groups[0].signed().clone(),
                volume: Some(volume.signed().clone()),
                grant: Some(grant.signed().clone()),
            };
            self.ask(&mut link, RequestBody::Authorize(Box::new(records)));
            (usize::from(shard.position), link)
        };
        assert_eq!(groups[0].id, volume.group_of(0));
        let mut links: Vec<_> = servers.iter().map(dial).collect();

        let (mut bytes, limit_bytes) = (0, quota_bytes() * 15 / 32);
        for blocks in (1..=(1 << 20) / volume.block_len()).rev() {
            let data = vec![7; blocks * volume.block_len()];
            let sealed = volume.code.seal(volume.block_len(), &data);
            let load = blocks * (volume.code.piece_len(volume.block_len()) + 384);
            let mut is_refused = false;
            while !is_refused && bytes + load <= limit_bytes {
                // Each run gets four versions.
                let run = self.timestamp / 8;
                let extent = run / 4 * volume.groups.len() as u64;
                self.timestamp += 2;
                let version = RunVersion {
                    first: volume.block_at(extent * 4 * MIB + run % 4 * MIB),
                    rank: Rank {
                        generation: grant.generation,
                        timestamp: self.timestamp + 1,
                    },
                    secret_hash: Secret([0; 16]).hash(),
                    digests: sealed.digests.clone(),
                };
                links.rotate_left(1);
                for (position, link) in &mut links[..holders] {
                    let prepare = RequestBody::Prepare {
                        version: version.clone(),
                        endorsements: Default::default(),
                        pieces: Bytes::from(sealed.pieces[*position].clone()),
                    };
                    match self.ask(link, prepare) {
                        ResponseBody::Tags { .. } => {}
                        ResponseBody::Refused(Refusal::OverQuota | Refusal::ServerOverBudget) => {
                            is_refused = true
                        }
                        ResponseBody::Refused(Refusal::Fenced(_)) => return,
                        other => panic!("{other:?}"),
                    }
                }
                bytes += if is_refused { 0 } else { load };
            }
        }
    }
}

fn status(cluster: &TestCluster, flags: &str) -> bool {
    let output = cluster.command(&format!("status {flags}")).output();
    let output = output.unwrap();
    println!("{}", String::from_utf8_lossy(&output.stdout));
    output.status.success()
}

/// Lets the attack stand for longer than the collection of abandoned writes and the grace take.
fn let_the_attack_stand() {
    std::thread::sleep(Duration::from_secs(30));
}

/// The limit only tells a stall from a write that goes through, and says nothing of speed.
fn assert_a_write_ends(disk: &mut Disk) {
    let began = Instant::now();
    Region::new(0..MIB).write(disk, 0..4096).unwrap();
    assert!(
        began.elapsed() < Duration::from_secs(60),
        "the write stalled"
    );
}

/// The first write is made without a manager, so that no fence can end a stall.
fn assert_a_guest_can_write(cluster: &TestCluster) {
    let generation = || {
        let mut admin = cluster.admin().unwrap();
        admin.show_volume(VOLUME).unwrap().generation
    };
    let (mut disk, before) = (cluster.disk(), generation());

    cluster.stop("manager").unwrap();
    assert_a_write_ends(&mut disk);
    cluster.start(&["manager"]).unwrap();
    assert_eq!(generation(), before);

    // A manager must not take the guest for a hoarder because of such a write.
    assert_a_write_ends(&mut disk);
    assert_eq!(generation(), before);
}

#[test]
fn a_dozen_hoarding_hosts_do_not_stop_another_hosts_writes() {
    let cluster = cluster();
    let mut admin = cluster.admin().unwrap();
    let mut disk = cluster.disk();
    let generation = admin.show_volume(VOLUME).unwrap().generation;
    for number in 0..20 {
        let name = format!("host{number}");
        let block_size = if number < 18 { "64K" } else { "4K" };
        Hoarder::open(&cluster, &name, &name, block_size).hoard(&[1, 2], 2);
    }

    // The hoard is at its largest now, and nothing of it counts as abandoned yet.
    Region::filled(&mut disk, 0..8 * MIB);
    let_the_attack_stand();
    let is_hoarding = |kind: &str| ["crowding", "over_quota"].contains(&kind);
    let hoarders = || {
        let suspects = cluster.admin().unwrap().status().unwrap().suspects;
        Vec::from_iter(suspects.into_iter().filter(|it| is_hoarding(&it.kind)))
    };
    eventually("a hoarder is named", || !hoarders().is_empty());
    assert!(hoarders().iter().all(|it| it.name.starts_with("host")));

    // A manager that restarts forgets whom it has named, so this comes last.
    assert_a_guest_can_write(&cluster);
    assert!(hoarders().iter().all(|it| it.name.starts_with("host")));
    let mut admin = cluster.admin().unwrap();
    assert_eq!(admin.show_volume(VOLUME).unwrap().generation, generation);
}

/// One host takes its half of every server's budget, with other versions at servers 1 and 2 than
/// at the rest. After a server's next start, the versions that it holds count for no key.
fn cluster_with_one_hoarder() -> TestCluster {
    let cluster = cluster();
    for number in 0..5 {
        Hoarder::open(&cluster, "host", &format!("a{number}"), "64K").hoard(&[1, 2], 2);
        Hoarder::open(&cluster, "host", &format!("b{number}"), "64K").hoard(&[3, 4, 5, 6], 4);
    }
    cluster
}

#[test]
fn one_hoarding_host_does_not_keep_a_restarted_server_unsure() {
    let cluster = cluster_with_one_hoarder();
    cluster.stop("server-0").unwrap();
    cluster.start(&["server-0"]).unwrap();
    assert!(
        status(&cluster, "--wait-ok 120"),
        "the cluster stays degraded, though every server is up and correct"
    );
}

#[test]
fn one_hoarding_host_and_two_restarts_do_not_stop_another_hosts_writes() {
    let cluster = cluster_with_one_hoarder();
    for server in ["server-0", "server-1"] {
        cluster.stop(server).unwrap();
        cluster.start(&[server]).unwrap();
        cluster.wait_ok();
    }

    // What the host holds there now counts for no key, so it may take the last few blocks' room.
    Hoarder::open(&cluster, "host", "rest", "4K").hoard(&[1], 1);
    Hoarder::open(&cluster, "host", "rest-too", "4K").hoard(&[2], 1);
    let_the_attack_stand();
    assert_a_guest_can_write(&cluster);
}

#[test]
fn three_hoarding_hosts_do_not_keep_an_empty_disk_from_catching_up() {
    let cluster = cluster();
    // Each version is at four of the five other servers, so all of them together are a quarter
    // more than any of those servers holds.
    for (host, volumes) in [("one", 6), ("two", 3), ("three", 2)] {
        for number in 0..volumes {
            let mut hoarder = Hoarder::open(&cluster, host, &format!("{host}{number}"), "64K");
            hoarder.hoard(&[2, 3, 4, 5, 6], 4);
        }
    }

    cluster.stop("server-0").unwrap();
    std::fs::remove_dir_all(cluster.data_dir("server-0")).unwrap();
    cluster.start(&["server-0"]).unwrap();
    assert!(
        status(&cluster, "--wait-ok 120"),
        "the server has not caught up, though every server is up and correct"
    );
}
