//! Writes to parts of blocks, as a database makes to its log.

use rand::{Rng, SeedableRng};
use stonework_client::{Access, Request, Runtime};

use crate::harness::{MIB, Region, TestCluster, eventually};
use crate::library::node;
use crate::seeing::gateway_metric;

const SECTOR: u64 = 512;
const BLOCK: u64 = 4096;

#[test]
fn a_log_is_read_once_for_each_block_and_the_blocks_that_are_kept_are_few() {
    let cluster = TestCluster::up("--servers 6");
    let (node, volume) = node(
        &cluster,
        &Runtime::new().unwrap(),
        "database",
        Access::Exclusive,
    );
    let append = |sector: u64| Request::Write {
        offset: sector * SECTOR,
        data: vec![sector as u8; 512].into(),
    };
    let calls_for = |requests: &dyn Fn()| {
        let before = node.counters();
        requests();
        (
            node.counters().merge_reads - before.merge_reads,
            node.counters().writes - before.writes,
        )
    };

    // So large a write is not kept in memory.
    volume.write(0, vec![1; MIB as usize]).unwrap();
    assert_eq!(
        calls_for(&|| (0..64).for_each(|sector| _ = volume.call(append(sector)).unwrap())),
        (8, 64)
    );

    // Partial writes to other blocks push the log's block out of memory.
    eventually("the block must be read again", || {
        let others = (0..4096).map(|block| volume.start(append(MIB / SECTOR + 8 * block)));
        for write in Vec::from_iter(others) {
            write.wait().unwrap();
        }
        calls_for(&|| _ = volume.call(append(63)).unwrap()) == (1, 1)
    });

    let merged = node.counters().merged_writes;
    eventually("appends that arrive together are merged", || {
        let appends: Vec<_> = (64..256)
            .map(|sector| volume.start(append(sector)))
            .collect();
        appends
            .into_iter()
            .for_each(|write| _ = write.wait().unwrap());
        node.counters().merged_writes > merged
    });
    let log: Vec<u8> = (0..=255).flat_map(|byte| [byte; 512]).collect();
    assert!(volume.read(0, log.len()).unwrap() == log);
}

#[test]
fn a_partial_write_keeps_what_was_written_through_any_other_worker_of_the_gateway() {
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with("workers = 4");
    let mut disks: Vec<_> = (0..4).map(|_| cluster.disk()).collect();
    let (mut region, mut random) = (
        Region::new(0..2 * BLOCK),
        rand::rngs::StdRng::seed_from_u64(1),
    );

    for _ in 0..300 {
        let disk = &mut disks[random.random_range(0..4)];
        let (sector, block) = (
            random.random_range(0..16) * SECTOR,
            random.random_range(0..2) * BLOCK,
        );
        match random.random_range(0..8) {
            0 => region.write(disk, block..block + BLOCK),
            1 => region.zero(disk, block..block + BLOCK),
            2 => region.zero(disk, sector..sector + SECTOR),
            _ => region.write(disk, sector..sector + SECTOR),
        }
        .unwrap();
        region.check(disk);
    }
    eventually("some partial writes needed no read", || {
        gateway_metric(&cluster, "gateway_cached_partial_writes_total") > 0.0
    });
}
