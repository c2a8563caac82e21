//! Closing a generation, and collecting what dead writers have left, with nobody asking.

use std::time::{Duration, Instant};

use stonework_client::{Access, Error, Request, Runtime, Volume};
use stonework_dev::{Shape, Signal, VOLUME};

use crate::harness::{MIB, Region, Run, TestCluster, connect, eventually};
use crate::library::node;

/// Versions count as abandoned after a second.
pub fn cluster(manager_settings: &str) -> TestCluster {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster =
        TestCluster::with_servers_configured(shape, "protocol.abandoned_after_seconds = 1");
    crate::membership::restart_manager_with(&cluster, manager_settings);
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

/// A report that was made during a finished write would count towards the next one. `wait_ok` has
/// every server report anew.
fn await_reports_of_nothing_pending(cluster: &TestCluster) {
    cluster.wait_ok();
    eventually("the first write is committed everywhere", || {
        pending_versions(cluster) == 0
    });
}

/// Has a new client write twos over the first MiB at four servers, which is one too few to commit
/// them, and die.
fn die_while_writing(cluster: &TestCluster, name: &str, access: Access) {
    let (node, volume) = node(cluster, &Runtime::new().unwrap(), name, access);
    volume.write(0, vec![1; MIB as usize / 2]).unwrap();
    node.avoid(volume.servers_at(0).into_iter().take(2));
    let write = volume.start(Request::Write {
        offset: 0,
        data: vec![2; MIB as usize].into(),
    });
    eventually("four servers hold the write", || {
        pending_versions(cluster) == 4 * MIB / 4096
    });
    volume.close();
    assert_eq!(write.wait(), Err(Error::Closed));
}

#[track_caller]
fn assert_untouched_by_the_dead_write(volume: &Volume) {
    let expected = [vec![1; MIB as usize / 2], vec![0; MIB as usize / 2]].concat();
    assert!(volume.read(0, MIB as usize).unwrap() == expected);
}

#[test]
fn the_steward_collects_after_a_dead_sharer_and_the_others_see_no_error() {
    let cluster = cluster("");
    let runtime = Runtime::new().unwrap();
    let (_, sharer) = node(&cluster, &runtime, "sharer", Access::Shared);
    let (_, reader) = node(&cluster, &runtime, "reader", Access::ReadOnly);
    die_while_writing(&cluster, "dead", Access::Shared);

    eventually("nothing is pending", || {
        sharer.write(MIB, vec![3; 4096]).unwrap();
        assert_untouched_by_the_dead_write(&reader);
        pending_versions(&cluster) == 0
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
    let _write = old.start(Request::Write {
        offset: 0,
        data: vec![2; 4096].into(),
    });
    eventually("one server holds the write", || {
        pending_versions(&cluster) == 1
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
    await_reports_of_nothing_pending(&cluster);

    // With two servers away, the write can only be prepared.
    ["server-0", "server-1"]
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    std::thread::scope(|scope| {
        let write = scope.spawn(|| disk.write(0, &[2; MIB as usize]));
        eventually("four servers hold the write", || {
            pending_versions(&cluster) >= 4 * MIB / 4096
        });
        cluster.kill("gateway-0").unwrap();
        assert!(write.join().unwrap().is_err());
    });
    cluster.start(&["server-0", "server-1"]).unwrap();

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
    assert_eq!(standby.read(0, 4096).unwrap(), [1; 4096]);
    eventually("nothing is pending", || pending_versions(&cluster) == 0);

    let generation = holder.credentials().grant.generation;
    let is_holder_fenced = || {
        let volume = cluster.admin().unwrap().show_volume(VOLUME).unwrap();
        volume.generation > generation
    };
    node.avoid(holder.servers_at(0).into_iter().take(2));
    let (offset, data) = (0, vec![2; 4096].into());
    let _write = holder.start(Request::Write { offset, data });
    eventually("four servers hold the write", || {
        pending_versions(&cluster) == 4 || is_holder_fenced()
    });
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
    let mut region = Region::filled(&mut disk, 0..MIB);
    await_reports_of_nothing_pending(&cluster);

    ["server-0", "server-1"]
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    std::thread::scope(|scope| {
        let write = scope.spawn(|| disk.write(0, &[2; MIB as usize]));
        eventually("four servers hold the write", || {
            pending_versions(&cluster) >= 4 * MIB / 4096
        });
        cluster.signal("gateway-0", Signal::STOP).unwrap();
        // A new manager has no watch of the gateway's to wait out.
        cluster.kill("manager").unwrap();
        cluster.start(&["manager", "server-0", "server-1"]).unwrap();
        cluster.wait_ok();
        eventually("nothing is pending", || pending_versions(&cluster) == 0);
        cluster.signal("gateway-0", Signal::CONT).unwrap();
        assert!(write.join().unwrap().is_err());
    });

    eventually("it serves again", || {
        connect(cluster.nbd(), VOLUME).is_ok_and(|mut disk| disk.read(0, 512).is_ok())
    });
    region.check(&mut cluster.disk());
    region.fill(&mut cluster.disk());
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
            node(
                &cluster,
                &Runtime::new().unwrap(),
                "reader",
                Access::ReadOnly,
            )
            .1
        });
        eventually("the status shows it", || {
            std::thread::sleep(Duration::from_millis(200));
            let notes = cluster.admin().unwrap().status().unwrap().notes;
            notes.iter().any(|note| {
                note.contains("the close of vol0 has kept reader waiting")
                    && note.contains("too few")
            })
        });
        assert!(!opening.is_finished());

        // The steward of the next manager begins again.
        cluster.kill("manager").unwrap();
        cluster.start(&[]).unwrap();
        assert_untouched_by_the_dead_write(&opening.join().unwrap());
    });
}
