//! A standby reads beside the holder, and takes over at its first write.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use stonework_dev::{Signal, VOLUME};
use stonework_map::Access;

use crate::harness::{Disk, Load, MIB, Region, Run, TestCluster, connect, eventually, tool};
use crate::seeing::gateway_metric;

/// A cluster whose volume is held by the first of three gateways.
fn cluster() -> (TestCluster, Disk) {
    let cluster = TestCluster::up("--servers 6 --gateways 3");
    cluster
        .command("volume attach vol0 --node gateway-0 --force")
        .succeeds();
    let holder = cluster.disk();
    (cluster, holder)
}

fn stand_by(cluster: &TestCluster, gateway: usize) -> Disk {
    cluster
        .command(&format!(
            "volume attach vol0 --node gateway-{gateway} --standby"
        ))
        .succeeds();
    open(cluster, gateway).unwrap()
}

fn open(cluster: &TestCluster, gateway: usize) -> std::io::Result<Disk> {
    connect(cluster.gateways()[gateway].address, VOLUME)
}

fn holders(cluster: &TestCluster) -> Vec<(String, Access)> {
    let attachments = cluster
        .admin()
        .unwrap()
        .show_volume(VOLUME)
        .unwrap()
        .attachments;
    attachments
        .into_iter()
        .map(|attachment| (attachment.node, attachment.access))
        .collect()
}

#[test]
fn a_standby_sees_every_write_and_disturbs_nobody_until_it_writes() {
    let (cluster, mut holder) = cluster();
    let mut standby = stand_by(&cluster, 1);
    assert!(!standby.export().read_only && standby.export().minimum_block_bytes == 1);
    assert!(
        cluster
            .command("volume show vol0")
            .succeeds()
            .contains("standby")
    );
    assert_eq!(standby.read(0, 4096).unwrap(), [0; 4096]);
    let map = || {
        tool("nbdinfo")
            .args([
                "--map",
                &format!("nbd://{}/vol0", cluster.gateways()[1].address),
            ])
            .succeeds()
    };
    assert!(!map().contains("data"));
    let mut region = Region::filled(&mut holder, 0..MIB);
    assert!(map().contains("data"));
    region.check(&mut standby);

    standby.flush().unwrap();
    assert!(standby.write(0, &[]).is_err() && standby.trim(0, 0).is_err());
    assert!(standby.write(standby.export().size_bytes, &[1]).is_err());
    cluster.kill("gateway-1").unwrap();
    cluster.start(&["gateway-1"]).unwrap();
    standby = open(&cluster, 1).unwrap();
    region.fill(&mut holder);
    region.check(&mut standby);

    // The migration is called off.
    cluster
        .command("volume detach vol0 --node gateway-1")
        .succeeds();
    assert!(standby.write(0, &[1; 512]).is_err());
    region.check(&mut holder);
    region.fill(&mut holder);
}

#[test]
fn a_standby_that_is_read_leaves_a_busy_holder_its_log() {
    let (cluster, mut holder) = cluster();
    let load = Load::start(&cluster, 4 * MIB..20 * MIB);
    load.await_progress();
    let names = ["gateway_shared_logs_total", "gateway_openings_total"];
    let counts = || names.map(|name| gateway_metric(&cluster, name));
    let before = counts();
    let mut standby = stand_by(&cluster, 1);

    for byte in 1..=8 {
        holder.write(0, &[byte; 512]).unwrap();
        assert_eq!(standby.read(0, 512).unwrap(), [byte; 512]);
    }
    load.finish();
    assert_eq!(counts(), before);
}

#[test]
fn the_first_write_waits_for_the_manager_and_fences_the_holder_for_good() {
    let (cluster, mut holder) = cluster();
    let mut standby = stand_by(&cluster, 1);
    let mut reader = open(&cluster, 1).unwrap();
    reader.read(0, 512).unwrap();
    holder.read(0, 512).unwrap();
    std::thread::scope(|scope| {
        cluster.kill("manager").unwrap();
        let write = scope.spawn(|| standby.write(100, b"second"));
        std::thread::sleep(Duration::from_secs(1));
        assert!(!write.is_finished());
        assert_eq!(reader.read(0, 100).unwrap(), [0; 100]);
        // A standby does without the manager only while all of the holder's writes are committed.
        holder.write(0, &[7; 4096]).unwrap();
        let read = scope.spawn(|| reader.read(0, 100));
        // The holder is to hear nothing from the manager, so that only the servers can stop it.
        cluster.signal("gateway-0", Signal::STOP).unwrap();
        cluster.start(&["manager"]).unwrap();
        write.join().unwrap().unwrap();
        assert_eq!(read.join().unwrap().unwrap(), [7; 100]);
    });
    cluster.kill("manager").unwrap();
    cluster.signal("gateway-0", Signal::CONT).unwrap();
    assert!(holder.write(0, &[8; 4096]).is_err());
    assert_eq!(reader.read(98, 10).unwrap(), b"\x07\x07second\x07\x07");

    cluster.kill("gateway-0").unwrap();
    cluster.start(&[]).unwrap();
    assert!(open(&cluster, 0).is_err());
    assert_eq!(holders(&cluster), [("gateway-1".into(), Access::Exclusive)]);

    // A trim is a write too, and takes the volume back.
    let mut back = stand_by(&cluster, 0);
    back.trim(0, 100).unwrap();
    assert!(standby.write(0, &[9; 512]).is_err());
    assert_eq!(back.read(98, 10).unwrap(), b"\0\0second\x07\x07");
}

#[test]
fn a_first_write_whose_client_has_gone_takes_nothing_over_and_is_never_stored() {
    let (cluster, mut holder) = cluster();
    for is_paused in [false, true] {
        stand_by(&cluster, 1).read(0, 512).unwrap();
        let (address, mut standby) = (cluster.gateways()[1].address, None);
        eventually("an impatient client has connected", || {
            let patience = Duration::from_secs(2);
            standby = stonework_lab_harness::connect(address, VOLUME, patience).ok();
            standby.is_some()
        });
        match is_paused {
            true => cluster.signal("manager", Signal::STOP).unwrap(),
            false => cluster.kill("manager").unwrap(),
        }
        assert!(standby.unwrap().write(0, &[1; 4096]).is_err());
        match is_paused {
            true => cluster.signal("manager", Signal::CONT).unwrap(),
            false => _ = cluster.start(&["manager"]).unwrap(),
        }

        // A new connection waits until the lost one's write has ended.
        holder.write(0, &[2; 4096]).unwrap();
        assert_eq!(open(&cluster, 1).unwrap().read(0, 4096).unwrap(), [2; 4096]);
        assert!(holders(&cluster).contains(&("gateway-0".into(), Access::Exclusive)));
    }
}

/// Only a manager takes a volume out of sole mode.
#[test]
fn a_standbys_first_read_only_pauses_while_no_manager_runs_and_the_holder_goes_on() {
    let (cluster, mut holder) = cluster();
    let mut standby = stand_by(&cluster, 1);
    holder.write(0, &[7; 4096]).unwrap();
    cluster.kill("manager").unwrap();

    std::thread::scope(|scope| {
        let read = scope.spawn(|| standby.read(0, 4096));
        std::thread::sleep(Duration::from_secs(1));
        Region::filled(&mut holder, MIB..2 * MIB).check(&mut holder);
        cluster.start(&["manager"]).unwrap();
        assert_eq!(read.join().unwrap().unwrap(), [7; 4096]);
    });
}

/// A hypervisor stops the guest first. This old host is cut off in the middle of its writes, which
/// leaves more to settle.
#[test]
fn a_migration_from_a_busy_host_leaves_no_write_to_surface() {
    let (cluster, _) = cluster();
    for (old, new) in [(0, 1), (1, 0), (0, 1)] {
        let (mut standby, written) = (stand_by(&cluster, new), &AtomicU64::new(0));
        let seen = std::thread::scope(|scope| {
            for writer in 0..8 {
                let mut disk = open(&cluster, old).unwrap();
                let mut write = move |round: &u64| {
                    disk.write(writer * MIB / 8, &[*round as u8; MIB as usize / 8])
                        .is_ok()
                };
                scope.spawn(move || {
                    (0..)
                        .take_while(&mut write)
                        .for_each(|_| _ = written.fetch_add(1, Ordering::Relaxed))
                });
            }
            eventually("the old host is writing", || {
                written.load(Ordering::Relaxed) >= 100
            });

            let began = Instant::now();
            standby.write(MIB, &[1; 4096]).unwrap();
            let (paused, seen) = (began.elapsed(), standby.read(0, MIB as u32).unwrap());
            println!(
                "the first write took {paused:?}, and the unfinished ones were settled after {:?}",
                began.elapsed()
            );
            seen
        });
        cluster.wait_ok();
        assert!(
            standby.read(0, MIB as u32).unwrap() == seen,
            "a block changed under the new host"
        );
    }
}

#[test]
fn an_admin_can_complete_a_takeover_and_another_writer_ends_a_standby() {
    let (cluster, mut holder) = cluster();
    cluster
        .command("volume attach vol0 --node gateway-0 --standby")
        .fails_with("already holds");
    let mut region = Region::filled(&mut holder, 0..MIB);
    let mut standby = stand_by(&cluster, 1);
    cluster
        .command("volume attach vol0 --node gateway-2 --standby")
        .fails_with("gateway-1");
    cluster
        .command("volume attach vol0 --node gateway-1")
        .fails_with("gateway-0");
    cluster
        .command("volume attach vol0 --node gateway-1 --force")
        .succeeds();
    eventually("the old holder is shut out", || {
        holder.read(0, 512).is_err()
    });
    region.check(&mut standby);
    region.fill(&mut standby);

    let mut stale = stand_by(&cluster, 0);
    cluster
        .command("volume attach vol0 --node gateway-2 --force")
        .succeeds();
    assert!(stale.write(0, &[1; 512]).is_err());
    region.check(&mut open(&cluster, 2).unwrap());
    assert_eq!(holders(&cluster), [("gateway-2".into(), Access::Exclusive)]);
}

#[test]
fn a_migration_is_completed_without_force_whether_or_not_the_guest_has_just_written() {
    for has_written in [false, true] {
        let (cluster, mut holder) = cluster();
        let mut region = Region::filled(&mut holder, 0..MIB);
        let mut guest = stand_by(&cluster, 1);
        if has_written {
            region.fill(&mut guest);
        }
        for words in [
            "detach vol0 --node gateway-0",
            "attach vol0 --node gateway-1",
        ] {
            cluster.command(&format!("volume {words}")).succeeds();
        }
        assert_eq!(holders(&cluster), [("gateway-1".into(), Access::Exclusive)]);
        region.check(&mut guest);
        region.fill(&mut guest);
    }
}
