//! Snapshots of running guests, through kills, rebuilds, cleaning and full disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{fs, thread};

use stonework_client::{Error, Node, Runtime, Volume};
use stonework_control::load_key;
use stonework_dev::Shape;
use stonework_lab_harness::nbd::Command;

use crate::harness::{MIB, Region, Run, TestCluster, eventually};

const BLOCK: u64 = 4096;
const BLOCKS: u64 = 4096;

fn small_cluster(size: &str) -> TestCluster {
    let shape = Shape {
        servers: Some(6),
        size: size.parse().ok(),
        ..Shape::default()
    };
    TestCluster::with_servers_configured(shape, &format!("store.capacity_bytes = {}", 128 * MIB))
}

fn client(cluster: &TestCluster, name: &str) -> Node {
    let config = cluster.add_client(name).unwrap();
    Node::new(
        &Runtime::new().unwrap(),
        load_key(&config.key_file).unwrap(),
        config.manager,
    )
    .unwrap()
}

/// Where the write with this number goes. Each block has its turn once in [`BLOCKS`] writes.
fn block_of(number: u64) -> u64 {
    number * 1237 % BLOCKS
}

/// The number of the snapshot's last write. It must have all the earlier ones too.
fn last_write_in(snapshot: &Volume) -> u64 {
    let data = snapshot.read(0, (BLOCKS * BLOCK) as usize).unwrap();
    let found = Vec::from_iter(data.chunks(BLOCK as usize).map(|block| {
        assert!(block[8..] == block[..block.len() - 8], "a block is torn");
        u64::from_le_bytes(*block.first_chunk().unwrap())
    }));
    let (last, mut expected) = (*found.iter().max().unwrap(), vec![0; found.len()]);
    (1..=last).for_each(|number| expected[block_of(number) as usize] = number);
    assert!(found == expected, "the snapshot is of no one moment");
    last
}

#[test]
fn snapshots_of_a_busy_guest_have_its_acknowledged_writes_and_outlast_every_fault() {
    let cluster = small_cluster("16M");
    let node = client(&cluster, "host");
    cluster
        .command("volume attach vol0 --node host --force")
        .succeeds();
    let volume = node.open("vol0").unwrap();
    let progress = Arc::new((AtomicU64::new(0), AtomicBool::new(false)));
    let (acknowledged, is_over) = &*progress.clone();
    let guest = thread::spawn(move || {
        for number in (1u64..).take_while(|_| !progress.1.load(SeqCst)) {
            let data = number.to_le_bytes().repeat(BLOCK as usize / 8);
            volume.write(block_of(number) * BLOCK, data).unwrap();
            progress.0.store(number, SeqCst);
        }
    });

    let mut taken = Vec::new();
    for server in cluster.servers() {
        let awaited = acknowledged.load(SeqCst) + 300;
        eventually("the guest writes", || acknowledged.load(SeqCst) > awaited);
        cluster.kill(&server.name).unwrap();
        fs::remove_dir_all(cluster.data_dir(&server.name)).unwrap();

        let (name, before) = (format!("vol0@{}", server.name), acknowledged.load(SeqCst));
        cluster.command(&format!("snap create {name}")).succeeds();
        let after = acknowledged.load(SeqCst);
        cluster
            .command(&format!("volume attach {name} --node host"))
            .succeeds();
        let snapshot = node.open(&name).unwrap();
        let last = last_write_in(&snapshot);
        assert!((before..=after + 1).contains(&last));
        taken.push((name, snapshot, last));

        if taken.len() == 3 {
            let (name, deleted, _) = taken.remove(1);
            cluster
                .command(&format!("snap rm {name} --force"))
                .succeeds();
            eventually("its reader fails", || {
                deleted.read(0, 512) == Err(Error::Fenced)
            });
            cluster.kill("manager").unwrap();
        }
        cluster.start(&[]).unwrap();
        cluster.wait_ok();
    }
    is_over.store(true, SeqCst);
    guest.join().unwrap();

    for gone in ["manager", "server-0", "server-1"] {
        cluster.kill(gone).unwrap();
    }
    for (_, snapshot, last) in taken {
        assert_eq!(last_write_in(&snapshot), last);
        assert_eq!(snapshot.trim(0, BLOCK), Err(Error::ReadOnly));
    }
}

#[test]
fn a_gateway_serves_the_snapshot_that_was_taken_while_it_was_dead_beside_the_volume() {
    let cluster = small_cluster("16M");
    let mut region = Region::filled(&mut cluster.disk(), 0..8 * MIB);
    region.write(&mut cluster.disk(), 512..4096).unwrap();
    cluster.kill("gateway-0").unwrap();
    assert_eq!(
        cluster.command("snap create vol0@dead --json").json()["state"],
        "ready"
    );
    cluster.start(&[]).unwrap();
    cluster.command("volume resize vol0 --size 32M").succeeds();
    let mut later = Region::filled(&mut cluster.disk(), 4 * MIB..12 * MIB);
    later.fill(&mut cluster.disk());

    cluster.command("volume attach vol0@dead").succeeds();
    let mut snapshot = cluster.open_volume("vol0@dead");
    assert!(snapshot.export().read_only && snapshot.export().size_bytes == 16 * MIB);
    region.check(&mut snapshot);
    later.check(&mut cluster.disk());
    assert_eq!(
        cluster.command("snap ls vol0 --json").json()[0]["attachments"][0]["node"],
        "gateway-0"
    );

    for (words, complaint) in [
        ("snap rm vol0@dead", "is attached to gateway-0"),
        ("snap create vol1@x", "no volume named"),
        ("snap create vol0@a/b", "not a valid name"),
        ("volume attach vol0@gone", "no snapshot named"),
        ("volume attach vol0@dead --mode shared", "can only be read"),
        ("volume delete vol0@dead", "names a snapshot"),
        ("volume resize vol0@dead --size 1G", "names a snapshot"),
    ] {
        cluster.command(words).fails_with(complaint);
    }
    cluster.command("volume detach vol0@dead").succeeds();
    cluster.command("snap rm vol0@dead").succeeds();
    assert_eq!(
        cluster.command("snap ls vol0 --json").json(),
        serde_json::json!([])
    );
    later.check(&mut cluster.disk());
}

#[test]
fn a_snapshot_on_full_disks_stops_overwrites_only_until_it_is_deleted() {
    let cluster = small_cluster("1G");
    let (mut disk, mut region) = (cluster.disk(), Region::new(128 * MIB..1024 * MIB));
    let mut old = Region::filled(&mut disk, 0..128 * MIB);
    assert!(region.sweep(&mut disk, Command::Write).is_err());
    cluster.command("snap create vol0@full").succeeds();

    let mut new = Region::new(MIB..128 * MIB);
    assert!(new.sweep(&mut disk, Command::Write).is_err());
    cluster.kill("gateway-0").unwrap();
    cluster.start(&[]).unwrap();
    cluster.command("volume attach vol0@full").succeeds();
    old.check(&mut cluster.open_volume("vol0@full"));

    cluster.command("snap rm vol0@full --force").succeeds();
    let mut disk = cluster.disk();
    Region::filled(&mut disk, 0..128 * MIB).check(&mut disk);
}

#[test]
fn a_server_is_removed_while_a_snapshot_is_attached() {
    let cluster = TestCluster::up("--servers 7 --size 16M");
    let mut region = Region::filled(&mut cluster.disk(), 0..8 * MIB);
    cluster.command("snap create vol0@s").succeeds();
    cluster.command("volume attach vol0@s").succeeds();
    cluster.command("server drain server-0").succeeds();
    cluster.wait_ok();
    eventually("it is removed", || {
        cluster
            .admin()
            .unwrap()
            .remove_server("server-0", false)
            .is_ok()
    });
    region.check(&mut cluster.open_volume("vol0@s"));
}
