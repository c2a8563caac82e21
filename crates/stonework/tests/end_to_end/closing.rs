//! Closing a log, and collecting what dead writers have left, with nobody asking.

use std::time::{Duration, Instant};

use stonework_client::{Access, Error, Request, Runtime, Volume};
use stonework_dev::{Shape, Signal, VOLUME};

use crate::harness::{MIB, Region, Run, TestCluster, eventually};
use crate::library::node;
use crate::seeing::metric;

/// The length of a write that is left unfinished. It is one entry, and larger than all others together.
const DEAD_BYTES: usize = 64 << 10;

const MOST_SERVERS: [&str; 4] = ["server-0", "server-1", "server-2", "server-3"];

pub fn cluster(manager_settings: &str) -> TestCluster {
    let mut cluster = TestCluster::empty();
    cluster
        .create(Shape {
            servers: Some(6),
            ..Shape::default()
        })
        .unwrap();
    let settings = manager_settings.parse::<toml::Table>().unwrap();
    cluster
        .manager()
        .configure(|table| table.extend(settings))
        .unwrap();
    stonework_dev::Cluster::up(&mut cluster).unwrap();
    cluster
}

pub fn attach_exclusively(cluster: &TestCluster) {
    cluster
        .command("volume attach vol0 --node gateway-0 --force")
        .succeeds();
}

pub fn pending_versions(cluster: &TestCluster) -> u64 {
    cluster
        .admin()
        .unwrap()
        .list_servers()
        .unwrap()
        .iter()
        .map(|server| server.pending_versions)
        .sum()
}

/// Begins a small write, and waits until two servers hold it. That is one too few for it to count.
fn await_two_holders<T>(cluster: &TestCluster, begin: impl FnOnce() -> T) -> T {
    let each = || {
        let servers = cluster.admin().unwrap().list_servers().unwrap();
        Vec::from_iter(servers.iter().map(|server| server.pending_versions))
    };
    let write = begin();
    eventually("two servers hold the write", || {
        each()
            .into_iter()
            .filter(|&it| it >= (DEAD_BYTES / 3 / 4096) as u64)
            .count()
            == 2
    });
    write
}

fn write_twos(offset: u64) -> Request {
    let data = vec![2; DEAD_BYTES].into();
    Request::Write { offset, data }
}

/// Has a new client write twos, over both data and a hole, at too few servers, and die.
fn die_while_writing(cluster: &TestCluster, name: &str, access: Access) {
    let (node, volume) = node(cluster, &Runtime::new().unwrap(), name, access);
    volume.write(0, vec![1; 4096]).unwrap();

    // A sharer first needs a quorum's answers to its announcement, which the two sides give it in turn.
    let members = volume.servers_at(0);
    let (most, two) = members.split_at(4);
    node.avoid(if access == Access::Shared { two } else { most }.to_vec());
    let write = volume.start(write_twos(0)).wait_for(Duration::from_secs(5));
    let write = write.expect_err("the write cannot end");

    // Its announcement takes room at the others too, so room does not tell who has the entry.
    let appends = || {
        let count = |server| metric(server, r#"server_requests_total{op="append"}"#);
        Vec::from_iter(cluster.servers().iter().map(count))
    };
    let before = appends();
    node.avoid(most.to_vec());
    match access {
        Access::Shared => eventually("two servers have been sent the entry", || {
            appends()
                .iter()
                .zip(&before)
                .filter(|(now, then)| now > then)
                .count()
                == 2
        }),
        _ => await_two_holders(cluster, || ()),
    }
    volume.close();
    assert_eq!(write.wait(), Err(Error::Closed));
}

#[track_caller]
fn assert_untouched_by_the_dead_write(volume: &Volume) {
    let expected = [vec![1; 4096], vec![0; MIB as usize - 4096]].concat();
    assert!(volume.read(0, MIB as usize).unwrap() == expected);
}

#[test]
fn the_steward_collects_after_a_dead_sharer_and_the_others_see_no_error() {
    let cluster = cluster("");
    let runtime = Runtime::new().unwrap();
    let (_, sharer) = node(&cluster, &runtime, "sharer", Access::Shared);
    let (_, reader) = node(&cluster, &runtime, "reader", Access::ReadOnly);
    die_while_writing(&cluster, "dead", Access::Shared);

    let log = || reader.credentials().volume.log.id;
    let first_log = log();
    eventually("the log is closed for its age", || {
        sharer.write(MIB, vec![3; 4096]).unwrap();
        assert_untouched_by_the_dead_write(&reader);
        log() != first_log
    });
    eventually("at most the last write is pending", || {
        pending_versions(&cluster) <= 6
    });
    assert_untouched_by_the_dead_write(&sharer);
    assert!(
        sharer
            .status(MIB / 2, MIB / 2)
            .unwrap()
            .iter()
            .all(|span| span.hole),
        "a hole was filled"
    );
}

#[test]
fn a_holder_collects_what_its_close_did_not_hear_of_and_keeps_its_generation() {
    let cluster = cluster("");
    cluster.admin().unwrap().detach(VOLUME, None).unwrap();
    let (old_node, old) = node(&cluster, &Runtime::new().unwrap(), "old", Access::Exclusive);
    old.write(0, vec![1; 4096]).unwrap();
    let members = old.servers_at(0);
    old_node.avoid(members[1..].iter().copied());
    let _write = old.start(write_twos(0));
    eventually("one server holds the write", || {
        pending_versions(&cluster) > 6
    });
    old.close();

    let servers = cluster.admin().unwrap().list_servers().unwrap();
    let absent = &servers
        .iter()
        .find(|server| server.id == members[0])
        .unwrap()
        .name;
    cluster.signal(absent, Signal::STOP).unwrap();
    cluster
        .command("volume attach vol0 --node gateway-0 --force")
        .succeeds();
    let generation = cluster
        .admin()
        .unwrap()
        .show_volume(VOLUME)
        .unwrap()
        .generation;
    cluster.signal(absent, Signal::CONT).unwrap();

    let mut disk = cluster.disk();
    cluster.wait_ok();
    eventually("nothing is pending", || pending_versions(&cluster) == 0);
    assert_eq!(disk.read(0, 4096).unwrap(), [1; 4096]);
    assert_eq!(
        cluster
            .admin()
            .unwrap()
            .show_volume(VOLUME)
            .unwrap()
            .generation,
        generation
    );
}

#[test]
fn the_leftovers_of_a_killed_gateway_are_collected_and_it_gets_its_volume_back() {
    let cluster = cluster("holder_grace_seconds = 2");
    attach_exclusively(&cluster);
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..MIB);

    MOST_SERVERS
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    std::thread::scope(|scope| {
        let write = await_two_holders(&cluster, || scope.spawn(|| disk.write(0, &[2; DEAD_BYTES])));
        cluster.kill("gateway-0").unwrap();
        assert!(write.join().unwrap().is_err());
    });
    cluster.start(&MOST_SERVERS).unwrap();

    let began = Instant::now();
    eventually("nothing is pending", || pending_versions(&cluster) == 0);
    println!(
        "collected {:?} after the servers were back",
        began.elapsed()
    );
    cluster.start(&["gateway-0"]).unwrap();
    region.check(&mut cluster.disk());
}

#[test]
fn a_standbys_read_waits_for_a_dead_holders_write_until_the_steward_has_settled_it() {
    let cluster = cluster("holder_grace_seconds = 2");
    let (node, holder) = node(
        &cluster,
        &Runtime::new().unwrap(),
        "holder",
        Access::Exclusive,
    );
    holder.write(0, vec![1; 4096]).unwrap();
    cluster
        .command("volume attach vol0 --node gateway-0 --standby")
        .succeeds();
    let mut standby = cluster.disk();

    let generation = holder.credentials().volume.generation;
    let is_holder_fenced = || {
        let volume = cluster.admin().unwrap().show_volume(VOLUME).unwrap();
        volume.generation > generation.0
    };
    node.avoid(holder.servers_at(0).into_iter().take(4));
    let _write = await_two_holders(&cluster, || holder.start(write_twos(0)));
    holder.close();

    assert_eq!(standby.read(0, 4096).unwrap(), [1; 4096]);
    assert!(is_holder_fenced(), "the read did not wait");
    standby.write(4096, &[3; 4096]).unwrap();
    assert_eq!(standby.read(0, 4096).unwrap(), [1; 4096]);
}

#[test]
fn a_reader_that_joins_sees_every_acknowledged_write() {
    let cluster = TestCluster::up("--servers 6");
    attach_exclusively(&cluster);
    let mut disk = cluster.disk();
    disk.write(MIB, &[7; 4096]).unwrap();
    let runtime = stonework_client::Runtime::new().unwrap();
    let (_, reader) = crate::library::node(&cluster, &runtime, "reader", Access::ReadOnly);

    for round in 1..=100 {
        disk.write(0, &[round; 4096]).unwrap();
        assert_eq!(reader.read(0, 4096).unwrap(), vec![round; 4096]);
    }
}

#[test]
fn a_gateway_that_was_taken_for_dead_opens_its_volume_again() {
    let cluster = cluster("holder_grace_seconds = 1");
    attach_exclusively(&cluster);
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, DEAD_BYTES as u64..DEAD_BYTES as u64 + MIB);

    MOST_SERVERS
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    std::thread::scope(|scope| {
        let write = await_two_holders(&cluster, || scope.spawn(|| disk.write(0, &[2; DEAD_BYTES])));
        cluster.signal("gateway-0", Signal::STOP).unwrap();
        // A new manager has no watch of the gateway's to wait out.
        cluster.kill("manager").unwrap();
        cluster
            .start(&[&["manager"][..], &MOST_SERVERS].concat())
            .unwrap();
        cluster.wait_ok();
        eventually("nothing is pending", || pending_versions(&cluster) == 0);
        cluster.signal("gateway-0", Signal::CONT).unwrap();
        write.join().unwrap().unwrap();
    });

    assert!(disk.read(0, DEAD_BYTES as u32).unwrap() == [2; DEAD_BYTES]);
    region.check(&mut disk);
    region.fill(&mut disk);
}

#[test]
fn a_reader_waits_for_a_close_that_is_stuck_and_the_status_says_why() {
    let cluster = cluster("");
    die_while_writing(&cluster, "dead", Access::Exclusive);
    ["server-0", "server-1"]
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    cluster.command("volume detach vol0").succeeds();

    std::thread::scope(|scope| {
        let opening = scope.spawn(|| {
            let (_, reader) = node(
                &cluster,
                &Runtime::new().unwrap(),
                "reader",
                Access::ReadOnly,
            );
            assert_untouched_by_the_dead_write(&reader);
        });
        eventually("the status shows it", || {
            std::thread::sleep(Duration::from_millis(200));
            let status = cluster.admin().unwrap().status().unwrap();
            let says = |words: [&str; 2]| {
                let mut lines = status.reasons.iter().chain(&status.notes);
                lines.any(|line| words.iter().all(|word| line.contains(word)))
            };
            says(["reader", "has waited"]) && says(["too few", "the log of vol0"])
        });
        assert!(!opening.is_finished());

        // The steward of the next manager begins again.
        cluster.kill("manager").unwrap();
        cluster.start(&[]).unwrap();
        opening.join().unwrap();
    });
}
