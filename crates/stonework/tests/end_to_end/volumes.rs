//! `stonework volume`, and thin volumes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{MIB, Region, Run, TestCluster, connect, eventually, tool};

pub fn bytes_under(path: &Path) -> u64 {
    let inside = fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| bytes_under(&entry.path()));
    fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512) + inside.sum::<u64>()
}

/// What the servers take of the file system, by its count and not by theirs.
pub fn bytes_on_disk(cluster: &TestCluster) -> u64 {
    cluster
        .servers()
        .iter()
        .map(|server| bytes_under(&cluster.data_dir(&server.name)))
        .sum()
}

#[test]
fn a_volume_is_created_attached_grown_detached_and_deleted() {
    let cluster = TestCluster::up("--size 64M");
    let created = cluster
        .command("volume create data --size 8M --block-size 16K --json")
        .json();
    assert_eq!(
        [
            &created["name"],
            &created["size_bytes"],
            &created["block_bytes"],
            &created["code"]
        ],
        [
            &json!("data"),
            &json!(8 * MIB),
            &json!(16384),
            &json!("4+2")
        ]
    );
    assert_eq!(
        created["attachments"],
        json!([]),
        "it has no address until it is attached"
    );
    assert!(
        connect(cluster.nbd(), "data").is_err(),
        "it is not attached yet"
    );

    let (uri, export) = (
        cluster.command("volume attach data").succeeds(),
        cluster.export_name("data"),
    );
    assert_eq!(uri, format!("nbd://{}/{export}\n", cluster.nbd()));
    let mut disk = cluster.open_volume("data");
    let mut old_part = Region::filled(&mut disk, 0..8 * MIB);
    Region::new(0..8 * MIB).check(&mut cluster.disk());
    assert_eq!(
        cluster.command("volume show data --json").json()["attachments"][0]["access"],
        "exclusive"
    );
    assert_eq!(
        cluster
            .command("volume list --json")
            .json()
            .as_array()
            .unwrap()
            .len(),
        2
    );
    assert!(
        cluster
            .command("volume list")
            .succeeds()
            .contains("gateway-0 (exclusive)")
    );

    cluster
        .command("volume resize data --size 4M")
        .fails_with("error:");
    cluster.command("volume resize data --size 16M").succeeds();
    let size_bytes = || connect(cluster.nbd(), &export).map(|disk| disk.export().size_bytes);
    eventually("the gateway knows the new size", || {
        size_bytes().unwrap() == 16 * MIB
    });
    old_part.check(&mut disk);
    let mut disk = cluster.open_volume("data");
    Region::new(8 * MIB..16 * MIB).check(&mut disk);
    let mut new_part = Region::filled(&mut disk, 8 * MIB..16 * MIB);

    cluster.command("volume delete data").fails_with("attached");
    cluster.command("volume detach data").succeeds();
    eventually("the gateway lets go", || {
        size_bytes().is_err() && disk.read(0, 512).is_err()
    });
    cluster
        .command("volume attach data --mode read-only")
        .succeeds();
    let mut disk = cluster.open_volume("data");
    assert_eq!(
        disk.write(0, &[1; 16384]).unwrap_err().raw_os_error(),
        Some(libc::EPERM)
    );
    old_part.check(&mut disk);
    new_part.check(&mut disk);

    cluster.command("volume delete data --force").succeeds();
    cluster.command("volume show data").fails_with("data");
    assert!(
        cluster
            .manager()
            .log_tail(100)
            .lines()
            .any(|line| line.contains("deleted a volume") && line.contains("by="))
    );
    cluster.command("volume create data --size 16M").succeeds();
    cluster.command("volume attach data").succeeds();
    Region::new(0..16 * MIB).check(&mut cluster.open_volume("data"));
}

#[test]
fn limits_hold_across_connections_and_change_while_a_request_waits() {
    let cluster = TestCluster::up("--size 64M");
    cluster
        .command("volume create slow --size 8M --iops 0")
        .fails_with("`off`");
    cluster
        .command("volume create slow --size 8M --iops 100")
        .succeeds();
    cluster.command("volume attach slow").succeeds();
    let (started, connect) = (Instant::now(), || cluster.open_volume("slow"));
    std::thread::scope(|scope| {
        for part in 0..4 {
            scope.spawn(move || {
                let mut disk = connect();
                (0..50)
                    .for_each(|block| disk.write(part * MIB + block * 4096, &[1; 4096]).unwrap());
            });
        }
    });
    assert!(
        started.elapsed() > Duration::from_millis(1850),
        "200 requests, less one burst"
    );

    // At one byte a second, a request would wait for an hour behind any other.
    cluster
        .command("volume limit slow --bandwidth 1B")
        .succeeds();
    assert!(
        cluster
            .command("volume show slow")
            .succeeds()
            .contains("at most 100 requests and 1")
    );
    let (done, results) = std::sync::mpsc::channel();
    let mut disk = connect();
    std::thread::spawn(
        move || while disk.read(0, 4096).is_ok_and(|data| done.send(data).is_ok()) {},
    );
    eventually("the reads stop", || {
        results.try_iter().for_each(drop);
        results.recv_timeout(Duration::from_secs(1)).is_err()
    });
    let lifted = cluster
        .command("volume limit slow --bandwidth off --iops off --json")
        .json();
    assert_eq!(
        lifted["limits"],
        json!({ "iops": null, "bytes_per_second": null })
    );
    assert_eq!(results.recv().unwrap(), [1; 4096]);
}

#[test]
fn several_gateways_share_a_volume_in_whole_sectors() {
    let cluster = TestCluster::up("--gateways 2 --size 64M --block-size 16K");
    let [mut first, mut second] =
        [0, 1].map(|index| connect(cluster.gateways()[index].address, "vol0").unwrap());
    assert_eq!(cluster.gateways()[1].address.port(), cluster.port.first + 1);
    let mut region = Region::filled(&mut first, 0..8 * MIB);
    region.check(&mut second);
    region.fill(&mut second);
    assert_eq!(first.export().preferred_block_bytes, 16384);
    assert_eq!(
        first.write(0, &[1; 100]).unwrap_err().raw_os_error(),
        Some(libc::EINVAL)
    );
    region.write(&mut second, 512..4096).unwrap();
    region.check(&mut first);

    cluster.command("volume create data --size 8M").succeeds();
    cluster.command("volume attach data").fails_with("--node");
    cluster
        .command("volume attach data --node gateway-0")
        .succeeds();
    cluster
        .command("volume attach data --node gateway-1")
        .fails_with("--force");
    cluster
        .command("volume attach data --node gateway-1 --mode read-only")
        .succeeds();
}

#[test]
fn trimming_all_of_an_empty_16_tib_volume_stores_nothing() {
    const SIZE_BYTES: u64 = 16 << 40;
    // Without a capacity, the journals grow and shrink with the file system's free space.
    let shape = stonework_dev::Shape {
        size: "16T".parse().ok(),
        ..Default::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        &format!("store.capacity_bytes = {}", 512 * MIB),
    );
    let mut disk = cluster.disk();
    let mut last = Region::filled(&mut disk, SIZE_BYTES - MIB..SIZE_BYTES);
    // The servers allocate the volume's quota in the background, and that could hide what they store.
    let used_bytes = || {
        cluster.wait_ok();
        let servers = cluster.admin().unwrap().list_servers().unwrap();
        servers.iter().map(|server| server.used_bytes).sum::<u64>()
    };
    let (mut before, mut used_before) = (0, 0);
    eventually("the quota is allocated", || {
        used_before = used_bytes();
        std::thread::sleep(std::time::Duration::from_secs(2));
        std::mem::replace(&mut before, bytes_on_disk(&cluster)) == before
    });

    for offset in (0..SIZE_BYTES - MIB).step_by(1 << 31) {
        disk.trim(offset, (SIZE_BYTES - MIB - offset).min(1 << 31) as u32)
            .unwrap();
    }
    // As little as one byte for each extent would come to more than this.
    let after = bytes_on_disk(&cluster);
    assert!(after < before + 4 * MIB, "from {before} to {after} bytes");
    eventually("the log has dropped the trims", || {
        used_bytes() < used_before + 4 * MIB
    });
    last.check(&mut disk);
    let map = tool("nbdinfo")
        .args(["--map", "--totals", "--json", &cluster.uri()])
        .json();
    assert_eq!((&map[0]["type"], &map[0]["size"]), (&json!(0), &json!(MIB)));
}
