//! Takeover, shared and read-only attachments, and their revocation.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use stonework_dev::{Signal, VOLUME};
use stonework_map::Access;

use crate::harness::{Disk, MIB, Region, Run, TestCluster, connect, eventually, export_name};

const BLOCK_BYTES: usize = 4096;
const WRITERS: u64 = 8;
const BLOCKS_PER_WRITER: u64 = 16;

/// A cluster with three gateways, and a volume that is attached to none.
fn cluster() -> TestCluster {
    let cluster = TestCluster::up("--servers 6 --gateways 3");
    cluster.admin().unwrap().detach(VOLUME, None).unwrap();
    // Until a gateway hears of that, the name leads to the revoked attachment.
    for gateway in 0..cluster.gateways().len() {
        eventually("the gateway gives up the volume", || {
            open(&cluster, gateway).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        });
    }
    cluster
}

fn attach(cluster: &TestCluster, gateway: usize, access: Access, force: bool) -> Disk {
    let (mut admin, node) = (cluster.admin().unwrap(), format!("gateway-{gateway}"));
    admin.attach(VOLUME, &node, access, force).unwrap();
    // Until the gateway hears of a new attachment, the name leads to the one that it replaces.
    eventually("the gateway has the attachment", || {
        let attachments = admin.show_volume(VOLUME).unwrap().attachments;
        attachments.iter().any(|it| it.node == node && it.serving)
    });
    let mut disk = None;
    eventually("the gateway serves the volume", || {
        disk = open(cluster, gateway).ok();
        disk.is_some()
    });
    disk.unwrap()
}

fn open(cluster: &TestCluster, gateway: usize) -> io::Result<Disk> {
    connect(cluster.gateways()[gateway].address, VOLUME)
}

fn blocks_of(writer: u64) -> Range<u64> {
    writer * BLOCKS_PER_WRITER..(writer + 1) * BLOCKS_PER_WRITER
}

/// Writes ever higher numbers over its blocks, until the gateway fails it. Returns the last that
/// was acknowledged.
fn write_until_fenced(
    mut disk: Disk,
    writer: u64,
    total: &AtomicU64,
    taken_over: &AtomicBool,
) -> u64 {
    for number in 1.. {
        let too_late = taken_over.load(SeqCst);
        let data = u64::to_le_bytes(number).repeat(BLOCK_BYTES / 8 * BLOCKS_PER_WRITER as usize);
        if disk
            .write(blocks_of(writer).start * BLOCK_BYTES as u64, &data)
            .is_err()
        {
            return number - 1;
        }
        assert!(
            !too_late,
            "the old host had a write acknowledged that began after the takeover"
        );
        total.fetch_add(1, SeqCst);
    }
    unreachable!()
}

/// The number in each block.
fn numbers(disk: &mut Disk) -> Vec<u64> {
    let data = disk
        .read(0, (WRITERS * BLOCKS_PER_WRITER) as u32 * BLOCK_BYTES as u32)
        .unwrap();
    let number = |block: &[u8]| {
        assert_eq!(block, block[..8].repeat(BLOCK_BYTES / 8), "a block is torn");
        u64::from_le_bytes(block[..8].try_into().unwrap())
    };
    data.chunks(BLOCK_BYTES).map(number).collect()
}

/// Takes the volume from a gateway that is writing, after sending it `signal`, if any.
fn take_over(cluster: &TestCluster, old: usize, new: usize, signal: Option<Signal>) {
    let old_name = format!("gateway-{old}");
    attach(cluster, old, Access::Exclusive, true)
        .trim(0, MIB as u32)
        .unwrap();
    let (total, taken_over) = (&AtomicU64::new(0), &AtomicBool::new(false));
    let mut idle = open(cluster, old).unwrap();
    let (mut disk, first_seen, acknowledged) = std::thread::scope(|scope| {
        let start = |writer| {
            let disk = open(cluster, old).unwrap();
            scope.spawn(move || write_until_fenced(disk, writer, total, taken_over))
        };
        let writers: Vec<_> = (0..WRITERS).map(start).collect();
        eventually("the old host is writing", || total.load(SeqCst) >= 100);
        signal.inspect(|&signal| cluster.signal(&old_name, signal).unwrap());

        let began = Instant::now();
        let mut disk = attach(cluster, new, Access::Exclusive, true);
        let first_seen = numbers(&mut disk);
        println!(
            "the takeover after {signal:?} took {:?}, up to the first read",
            began.elapsed()
        );
        taken_over.store(true, SeqCst);

        if signal == Some(Signal::STOP) {
            // With no manager to tell it, the old host has only the servers' fences to stop it.
            cluster.kill("manager").unwrap();
            cluster.signal(&old_name, Signal::CONT).unwrap();
        }
        (
            disk,
            first_seen,
            writers
                .into_iter()
                .map(|writer| writer.join().unwrap())
                .collect::<Vec<_>>(),
        )
    });
    assert!(idle.write(0, &[1; BLOCK_BYTES]).is_err() && idle.flush().is_err());
    for (writer, acknowledged) in (0..).zip(acknowledged) {
        for seen in blocks_of(writer).map(|block| first_seen[block as usize]) {
            assert!(
                seen == acknowledged || seen == acknowledged + 1,
                "{acknowledged} was acknowledged; {seen} is read"
            );
        }
    }

    cluster.start(&[]).unwrap();
    assert_eq!(
        open(cluster, old).err().map(|error| error.kind()),
        Some(io::ErrorKind::NotFound)
    );
    // Readers who use different servers would be the ones to disagree about a write that was cut
    // short.
    for server in cluster.servers() {
        cluster.signal(&server.name, Signal::STOP).unwrap();
        assert_eq!(
            numbers(&mut disk),
            first_seen,
            "a block changed under the new host"
        );
        cluster.signal(&server.name, Signal::CONT).unwrap();
    }
    Region::filled(&mut disk, 0..MIB).check(&mut disk);
}

#[test]
fn a_killed_gateway_is_taken_over() {
    take_over(&cluster(), 0, 1, Some(Signal::KILL));
}

#[test]
fn a_frozen_gateway_is_taken_over_and_wakes_to_no_effect() {
    take_over(&cluster(), 0, 1, Some(Signal::STOP));
}

#[test]
fn a_running_gateway_is_taken_over_and_can_be_given_the_volume_back() {
    let cluster = cluster();
    take_over(&cluster, 0, 1, None);
    take_over(&cluster, 1, 0, None);
}

#[test]
fn shared_writers_see_each_other_and_outlive_the_revocation_of_one() {
    let cluster = cluster();
    let [mut first, mut second] =
        [0, 1].map(|gateway| attach(&cluster, gateway, Access::Shared, false));
    assert_eq!(first.export().minimum_block_bytes, 1);
    assert_eq!(
        first.write(0, &[1; 511]).unwrap_err().kind(),
        io::ErrorKind::InvalidInput
    );
    let mut region = Region::filled(&mut first, 0..MIB);
    region.check(&mut second);
    region.fill(&mut second);
    region.check(&mut first);

    cluster.signal("gateway-1", Signal::STOP).unwrap();
    cluster
        .admin()
        .unwrap()
        .detach(VOLUME, Some("gateway-1"))
        .unwrap();
    // The joining member's first write proves that the new generation has reached the servers.
    region.fill(&mut attach(&cluster, 2, Access::Shared, false));
    region.fill(&mut first);
    cluster.signal("gateway-1", Signal::CONT).unwrap();
    assert!(second.write(0, &[1; BLOCK_BYTES]).is_err());
    region.check(&mut first);
}

#[test]
fn a_sharer_that_has_slept_through_the_last_others_leaving_goes_on_without_the_manager() {
    let cluster = cluster();
    let [mut sleeper, _] = [0, 1].map(|gateway| attach(&cluster, gateway, Access::Shared, false));
    let mut region = Region::filled(&mut sleeper, 0..MIB);
    let record = || crate::fences::credentials(&cluster).volume;
    let log = record().log.id;

    cluster.signal("gateway-0", Signal::STOP).unwrap();
    cluster
        .admin()
        .unwrap()
        .detach(VOLUME, Some("gateway-1"))
        .unwrap();
    eventually("the log is closed", || record().log.id > log);
    cluster.wait_ok();
    eventually("the servers know that", || {
        crate::closing::pending_versions(&cluster) == 0
    });
    cluster.kill("manager").unwrap();
    cluster.signal("gateway-0", Signal::CONT).unwrap();

    region.check(&mut sleeper);
    region.fill(&mut sleeper);
}

#[test]
fn a_reader_cannot_write_outlives_a_takeover_and_can_be_revoked() {
    let cluster = cluster();
    let mut region = Region::filled(&mut attach(&cluster, 0, Access::Exclusive, false), 0..MIB);
    let mut reader = attach(&cluster, 2, Access::ReadOnly, false);
    assert!(reader.export().read_only);
    assert_eq!(
        reader.write(0, &[1; BLOCK_BYTES]).unwrap_err().kind(),
        io::ErrorKind::PermissionDenied
    );
    assert_eq!(
        reader.trim(0, 4096).unwrap_err().kind(),
        io::ErrorKind::PermissionDenied
    );
    region.check(&mut reader);

    let mut writer = attach(&cluster, 1, Access::Exclusive, true);
    region.fill(&mut writer);
    region.check(&mut reader);

    cluster
        .admin()
        .unwrap()
        .detach(VOLUME, Some("gateway-2"))
        .unwrap();
    eventually("the reader is shut out", || reader.read(0, 4096).is_err());
    region.fill(&mut writer);
    region.check(&mut writer);
}

#[test]
fn a_client_waits_for_a_gateway_that_waits_for_the_manager() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    cluster.kill("manager").unwrap();
    region.fill(&mut cluster.disk());

    cluster.kill("gateway-0").unwrap();
    cluster.start(&["gateway-0"]).unwrap();
    std::thread::scope(|scope| {
        let client = scope.spawn(|| cluster.disk());
        std::thread::sleep(Duration::from_secs(1));
        assert!(!client.is_finished());
        cluster.start(&["manager"]).unwrap();
        region.check(&mut client.join().unwrap());
    });

    cluster
        .admin()
        .unwrap()
        .resize_volume(VOLUME, 128 * MIB, false)
        .unwrap();
    eventually("the gateway has the new size", || {
        cluster.disk().export().size_bytes == 128 * MIB
    });
    Region::filled(&mut cluster.disk(), 127 * MIB..128 * MIB).check(&mut cluster.disk());
}

/// Returns the secret name of the attachment that the command prints.
fn attach_by_command(cluster: &TestCluster, flags: &str) -> String {
    let mut command = cluster.command(&format!("volume attach vol0 {flags}"));
    export_name(command.succeeds().trim()).into()
}

#[test]
fn force_fences_a_guest_on_the_same_host() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    for mode in ["exclusive", "shared"] {
        let flags = format!("--mode {mode} --force");
        let old_name = attach_by_command(&cluster, &flags);
        let mut old = connect(cluster.nbd(), &old_name).unwrap();
        Region::filled(&mut old, 0..MIB);

        let mut new = connect(cluster.nbd(), &attach_by_command(&cluster, &flags)).unwrap();
        let mut region = Region::filled(&mut new, 0..MIB);
        assert!(old.write(0, &[1; BLOCK_BYTES]).is_err(), "{mode}");
        assert!(connect(cluster.nbd(), &old_name).is_err(), "{mode}");
        region.check(&mut new);
    }
}

#[test]
fn only_force_changes_the_mode_of_an_attachment() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    let modes = ["--mode exclusive", "--mode shared", "--mode read-only"];
    for present in modes {
        let name = attach_by_command(&cluster, &format!("{present} --force"));
        let mut guest = connect(cluster.nbd(), &name).unwrap();
        for other in modes.into_iter().filter(|&other| other != present) {
            cluster
                .command(&format!("volume attach vol0 {other}"))
                .fails_with("in another mode");
        }
        assert_eq!(attach_by_command(&cluster, present), name);
        region.check(&mut guest);
    }
}
