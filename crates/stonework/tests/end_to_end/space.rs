//! Space that is given back, and space that runs out.

use stonework_dev::Shape;

use crate::harness::{MIB, Region, Run, TestCluster, eventually};
use crate::volumes::{bytes_on_disk, bytes_under};

fn space_comes_back(release: impl FnOnce(&TestCluster, &mut Region)) {
    const DATA_BYTES: u64 = 512 * MIB;
    let shape = Shape {
        servers: Some(6),
        size: "1G".parse().ok(),
        block_size: "64K".parse().ok(),
        ..Shape::default()
    };
    // Without a capacity, the journals follow the file system's free space. This one is never scarce.
    let cluster = TestCluster::with_servers_configured(
        shape,
        &format!("store.capacity_bytes = {}", 4096 * MIB),
    );

    // The servers allocate the empty volume's log and its quota ahead. Only the log may stay.
    let journals_bytes = || {
        let journal = |it: &stonework_dev::Node| cluster.data_dir(&it.name).join("journal");
        (cluster.servers().iter())
            .map(|it| bytes_under(&journal(it)))
            .sum::<u64>()
    };
    let mut empty = 0;
    cluster.disk().read(0, 512).unwrap();
    eventually("the log is allocated", || {
        cluster.wait_ok();
        std::thread::sleep(std::time::Duration::from_secs(2));
        std::mem::replace(&mut empty, journals_bytes()) == empty
    });

    let mut region = Region::filled(&mut cluster.disk(), 0..DATA_BYTES);
    assert!(bytes_on_disk(&cluster) > DATA_BYTES * 5 / 4);
    release(&cluster, &mut region);
    eventually("the space is free again", || {
        bytes_on_disk(&cluster) < empty + DATA_BYTES / 2
    });
}

#[test]
fn trim_gives_space_back() {
    space_comes_back(|cluster, region| {
        region
            .trim(&mut cluster.disk(), MIB..region.range.end - MIB)
            .unwrap();
        region.check(&mut cluster.disk());
    });
}

#[test]
fn a_deleted_volume_gives_its_space_back() {
    space_comes_back(|cluster, _| {
        drop(
            cluster
                .command("volume delete vol0 --force --purge")
                .succeeds(),
        )
    });
}

#[test]
fn a_full_disk_refuses_writes_serves_the_rest_and_recovers() {
    let shape = Shape {
        servers: Some(6),
        block_size: "64K".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        &format!("store.capacity_bytes = {}", 192 * MIB),
    );
    let (mut disk, mut regions) = (cluster.disk(), Vec::new());
    let refusal = (0..1024).map(|index| index * 2 * MIB).find_map(|start| {
        let mut region = Region::new(start..start + 2 * MIB);
        let refusal = region.write(&mut disk, start..start + 2 * MIB).err();
        regions.push(region);
        refusal
    });
    assert_eq!(
        refusal
            .expect("the disks hold less than 2 GiB")
            .raw_os_error(),
        Some(libc::ENOSPC)
    );
    assert!(
        regions.len() > 64,
        "the disks were full after {} MiB",
        2 * regions.len()
    );
    eventually("the admin is told", || {
        cluster
            .command("status")
            .output()
            .is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains("full"))
    });
    regions
        .iter_mut()
        .for_each(|region| region.check(&mut disk));

    let half = regions.len() / 2;
    for region in &mut regions[..half] {
        region.trim(&mut disk, region.range.clone()).unwrap();
    }
    for region in &mut regions[..half / 4] {
        eventually("there is room again", || {
            match region.write(&mut disk, region.range.clone()) {
                Err(error) if error.raw_os_error() == Some(libc::ENOSPC) => false,
                written => written.map(|()| true).unwrap(),
            }
        });
    }
    cluster.wait_ok();
    regions
        .iter_mut()
        .for_each(|region| region.check(&mut disk));
}

#[test]
fn overwriting_a_nearly_full_cluster_slows_the_writer_and_never_fails() {
    const CAPACITY_BYTES: u64 = 64 * MIB;
    // Each server holds a quarter of the data, which then fills 72% of its capacity. Beside the
    // proofs and the journal, that leaves the cleaner a fifth.
    const DATA_MIB: u64 = 4 * 46;
    let shape = Shape {
        servers: Some(6),
        block_size: "64K".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        &format!("store.capacity_bytes = {CAPACITY_BYTES}"),
    );
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..DATA_MIB * MIB);

    // The stride has no factor in common with the size, so the writes are scattered and cover
    // everything.
    for start in (0..DATA_MIB).map(|index| index * 37 % DATA_MIB * MIB) {
        region.write(&mut disk, start..start + MIB).unwrap();
        assert!(bytes_on_disk(&cluster) < 6 * CAPACITY_BYTES * 9 / 8);
    }

    region.check(&mut disk);
    cluster.wait_ok();
}
