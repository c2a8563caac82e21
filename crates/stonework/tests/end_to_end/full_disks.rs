//! Disks that fill: who is refused, who is not, and how the cluster gets out of it.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use stonework_control::{Health, ServerView, Status};
use stonework_dev::Shape;

use crate::harness::{Disk, MIB, Region, Run, TestCluster, connect, eventually, export_name, tool};
use crate::seeing::{scrape, sum};

/// Its gateway refuses at once, so that no wait can hide a refusal.
fn cluster_with_disks(capacities_mib: &[u64]) -> TestCluster {
    let servers = Some(capacities_mib.len().try_into().unwrap());
    let shape = Shape {
        servers,
        size: "100G".parse().ok(),
        ..Shape::default()
    };
    let lines = |index: usize| format!("store.capacity_bytes = {}", capacities_mib[index] * MIB);
    let cluster = TestCluster::with_each_server_configured(shape, lines);
    cluster.restart_gateway_with("wait_for_room_seconds = 0");
    cluster
}

fn status(cluster: &TestCluster) -> Status {
    cluster.admin().unwrap().status().unwrap()
}

fn servers(cluster: &TestCluster) -> Vec<ServerView> {
    cluster.admin().unwrap().list_servers().unwrap()
}

fn has_note(cluster: &TestCluster, words: &str) -> bool {
    status(cluster)
        .notes
        .iter()
        .any(|note| note.contains(words))
}

/// Whether the write was accepted. The only other answer allowed is ENOSPC.
fn is_accepted(written: io::Result<()>) -> bool {
    written
        .inspect_err(|error| assert_eq!(error.raw_os_error(), Some(libc::ENOSPC), "{error}"))
        .is_ok()
}

/// A tenant that writes a MiB to each extent in turn, and so to all of its groups alike.
#[derive(Default)]
struct Tenant {
    written: Vec<Region>,
    next_extent: u64,
}

impl Tenant {
    fn next_range(&mut self) -> Range<u64> {
        self.next_extent += 1;
        self.next_extent * 4 * MIB..(self.next_extent * 4 + 1) * MIB
    }

    fn write_next(&mut self, disk: &mut Disk) -> bool {
        let mut region = Region::new(self.next_range());
        let is_accepted = is_accepted(region.write(disk, region.range.clone()));
        self.written.extend(is_accepted.then_some(region));
        is_accepted
    }

    /// Goes on until all of its groups refuse.
    fn fill_the_disks(&mut self, disk: &mut Disk) {
        while (0..32).filter(|_| self.write_next(disk)).count() > 0 {}
    }

    fn check(&mut self, disk: &mut Disk) {
        self.written
            .iter_mut()
            .for_each(|region| region.check(disk));
    }
}

#[test]
fn one_tenant_that_fills_the_disks_stops_nobodys_overwrites_of_small_blocks() {
    one_tenant_that_fills_the_disks_stops_nobodys_overwrites("4K");
}

#[test]
fn one_tenant_that_fills_the_disks_stops_nobodys_overwrites_of_large_blocks() {
    one_tenant_that_fills_the_disks_stops_nobodys_overwrites("64K");
}

fn one_tenant_that_fills_the_disks_stops_nobodys_overwrites(block_size: &str) {
    let cluster = cluster_with_disks(&[64; 8]);
    cluster
        .command(&format!(
            "volume create neighbour --size 16M --block-size {block_size}"
        ))
        .succeeds();
    cluster
        .command("volume attach neighbour --node gateway-0")
        .succeeds();
    let mut neighbours_disk = cluster.open_volume("neighbour");
    let mut neighbour = Region::filled(&mut neighbours_disk, 0..16 * MIB);
    let (mut disk, mut hog) = (cluster.disk(), Tenant::default());
    hog.fill_the_disks(&mut disk);

    for block in (0..4096).step_by(11) {
        neighbour
            .write(&mut neighbours_disk, block * 4096..(block + 1) * 4096)
            .unwrap();
    }
    for _ in 0..2 {
        neighbour.fill(&mut neighbours_disk);
        hog.written
            .iter_mut()
            .for_each(|region| region.fill(&mut disk));
    }
    neighbour.check(&mut neighbours_disk);
    hog.check(&mut disk);

    cluster.command("volume delete vol0 --force").succeeds();
    eventually("the deletion has made room", || {
        servers(&cluster).iter().all(|server| !server.full)
    });
}

#[test]
fn a_write_waits_for_room_while_its_volume_is_read_overwritten_and_trimmed() {
    let cluster = cluster_with_disks(&[48; 6]);
    let mut tenant = Tenant::default();
    tenant.fill_the_disks(&mut cluster.disk());
    cluster.restart_gateway_with("wait_for_room_seconds = 600");

    // It is larger than the volume's window, and than what tidying the disks could free.
    let (mut disk, mut other_disk) = (cluster.disk(), cluster.disk());
    let mut waiting = Region::new(50_000 * MIB..50_032 * MIB);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| waiting.write(&mut other_disk, waiting.range.clone()));
        tenant
            .written
            .iter_mut()
            .for_each(|region| region.fill(&mut disk));
        tenant.check(&mut disk);
        assert!(!writer.is_finished());

        tenant
            .written
            .iter_mut()
            .for_each(|region| region.trim(&mut disk, region.range.clone()).unwrap());
        writer.join().unwrap().unwrap();
    });
    waiting.check(&mut disk);
}

#[test]
fn a_guests_trim_succeeds_where_zeros_would_take_room() {
    let cluster = cluster_with_disks(&[48; 6]);
    let mut disk = cluster.disk();
    let mut image = Region::filled(&mut disk, 0..4 * MIB);
    cluster.command("snap create vol0@s").succeeds();
    cluster.command("volume clone vol0@s clone").succeeds();
    let mut tenant = Tenant {
        next_extent: 1,
        ..Tenant::default()
    };
    tenant.fill_the_disks(&mut disk);

    // Zeros in a part of a kept block take a new block, so they use up whatever room is left.
    let mut blocks = (MIB..4 * MIB).step_by(4096);
    let refused = blocks.find(|&at| !is_accepted(disk.write_zeroes(at, 512)));
    disk.trim(refused.expect("the disks are full"), 512)
        .unwrap();

    // The whole blocks between two such edges are zeroed all the same.
    disk.trim(3584, 9216).unwrap();
    assert_eq!(disk.read(4096, 8192).unwrap(), [0; 8192]);
    image.read(&mut disk, 0..3584).unwrap();

    cluster.command("volume attach clone").succeeds();
    let mut clone = cluster.open_volume("clone");
    for at in (0..4 * MIB).step_by(MIB as usize) {
        clone.trim(at, 4096).unwrap();
        image.read(&mut clone, at + 4096..at + 8192).unwrap();
    }
}

#[test]
fn a_sharers_write_that_waits_for_room_does_not_repeat_what_it_has_written() {
    let shape = Shape {
        servers: Some(6),
        gateways: Some(2),
        size: "100G".parse().ok(),
        ..Shape::default()
    };
    let lines = format!("store.capacity_bytes = {}", 48 * MIB);
    let cluster = TestCluster::with_servers_configured(shape, &lines);
    cluster.restart_gateway_with("wait_for_room_seconds = 0");
    cluster
        .command("volume attach vol0 --node gateway-0 --force")
        .succeeds();
    cluster.command("volume create both --size 1G").succeeds();
    let [mut impatient, mut patient] = [0, 1].map(|gateway| {
        let words = format!("volume attach both --mode shared --node gateway-{gateway}");
        let uri = cluster.command(&words).succeeds();
        connect(cluster.gateways()[gateway].address, export_name(uri.trim())).unwrap()
    });
    let mut first_block = || impatient.read(0, 4096).unwrap();
    first_block();
    patient.read(0, 4096).unwrap();

    // There is room for only the beginning of the write.
    let (mut disk, mut hog) = (cluster.disk(), Tenant::default());
    hog.fill_the_disks(&mut disk);
    for region in &mut hog.written[..16] {
        region.trim(&mut disk, region.range.clone()).unwrap();
    }
    let writer = std::thread::spawn(move || patient.write(0, &vec![1; 32 * MIB as usize]));
    eventually("the write has begun", || first_block() == [1; 4096]);
    impatient.write(0, &[2; 4096]).unwrap();
    eventually("the write waits for room", || {
        sum(
            &scrape(&cluster.gateways()[1]),
            "gateway_writes_waiting_for_room",
        ) > 0.0
    });

    cluster.command("volume delete vol0 --force").succeeds();
    writer.join().unwrap().unwrap();
    let rest = impatient.read(4096, 32 * MIB as u32 - 4096).unwrap();
    assert!(rest.iter().all(|&byte| byte == 1));
    assert!(impatient.read(0, 4096).unwrap() == [2; 4096]);
}

#[test]
fn a_write_that_finds_no_room_gets_enospc_only_after_the_configured_wait() {
    let cluster = cluster_with_disks(&[16; 6]);
    Tenant::default().fill_the_disks(&mut cluster.disk());
    cluster.restart_gateway_with("wait_for_room_seconds = 3");

    let (mut disk, started) = (cluster.disk(), Instant::now());
    assert!(!is_accepted(
        disk.write(50_000 * MIB, &vec![7; 16 * MIB as usize])
    ));
    assert!(started.elapsed() >= Duration::from_secs(3));
}

#[test]
fn a_limit_on_overcommitment_refuses_to_create_or_grow_a_volume() {
    let shape = Shape {
        servers: Some(6),
        size: "256M".parse().ok(),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(
        shape,
        &format!("store.capacity_bytes = {}", 128 * MIB),
    );
    cluster.stop("manager").unwrap();
    cluster
        .manager()
        .configure(|table| drop(table.insert("max_provisioned_percent".into(), 200.into())))
        .unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();

    // The disks hold a little less than 512 MiB of volumes, so twice that may be created.
    cluster
        .command("volume create second --size 512M")
        .succeeds();
    cluster
        .command("volume create third --size 512M")
        .fails_with("max_provisioned_percent");
    cluster
        .command("volume resize second --size 1G")
        .fails_with("max_provisioned_percent");
    cluster.command("volume delete vol0 --force").succeeds();
    cluster
        .command("volume create third --size 256M")
        .succeeds();
}

#[test]
fn refused_writes_take_no_room_from_other_servers_and_make_nobody_a_suspect() {
    let cluster = cluster_with_disks(&[32, 32, 512, 512, 512, 512]);
    let (mut disk, mut hog) = (cluster.disk(), Tenant::default());
    hog.fill_the_disks(&mut disk);

    // If the other servers kept these, they would pass the gateway's quota.
    let data = vec![7; MIB as usize];
    let refused = (0..1200)
        .filter(|_| !is_accepted(disk.write(hog.next_range().start, &data)))
        .count();
    assert!(refused > 1100, "only {refused} were refused");
    cluster.admin().unwrap().start_sync_check().unwrap();
    hog.written
        .iter_mut()
        .for_each(|region| region.fill(&mut disk));

    assert!(
        servers(&cluster)
            .iter()
            .all(|server| server.pending_versions < 4096),
        "{:?}",
        servers(&cluster)
    );
    assert!(
        status(&cluster)
            .suspects
            .iter()
            .all(|suspect| suspect.name != "gateway-0")
    );
}

#[test]
fn a_volume_whose_gateway_died_amid_overwrites_of_full_disks_is_overwritten_again() {
    let cluster = cluster_with_disks(&[32; 6]);
    let mut disk = cluster.disk();
    let region = Region::filled(&mut disk, 50_000 * MIB..50_008 * MIB);
    Tenant::default().fill_the_disks(&mut disk);

    // With two servers away, the overwrites get no certificate.
    eventually("the manager knows", || {
        servers(&cluster).iter().all(|server| server.full)
    });
    let before = servers(&cluster);
    ["server-0", "server-1"]
        .iter()
        .for_each(|server| cluster.kill(server).unwrap());
    std::thread::scope(|scope| {
        let write = scope.spawn(|| disk.write(region.range.start, &vec![2; 8 * MIB as usize]));
        eventually("four servers hold a MiB of it", || {
            servers(&cluster)
                .iter()
                .zip(&before)
                .filter(|(now, before)| now.used_bytes >= before.used_bytes + MIB)
                .count()
                >= 4
        });
        std::thread::sleep(Duration::from_secs(6));
        cluster.kill("gateway-0").unwrap();
        assert!(write.join().unwrap().is_err());
    });
    cluster
        .start(&["server-0", "server-1", "gateway-0"])
        .unwrap();

    // The new holder settles those writes by itself, so its one connection lasts.
    let (mut disk, data) = (cluster.disk(), vec![3; 8 * MIB as usize]);
    disk.read(region.range.start, data.len() as u32).unwrap();
    disk.write(region.range.start, &data).unwrap();
    assert!(disk.read(region.range.start, data.len() as u32).unwrap() == data);
}

#[test]
fn a_full_server_that_its_groups_write_past_keeps_to_its_capacity_and_is_relieved_by_a_new_server()
{
    let mut cluster = cluster_with_disks(&[16, 512, 512, 512, 512, 512]);
    let (mut disk, mut tenant) = (cluster.disk(), Tenant::default());
    let small = |cluster: &TestCluster| {
        servers(cluster)
            .into_iter()
            .find(|it| it.name == "server-0")
            .unwrap()
    };

    // The records of these blocks alone would take 8 MiB.
    assert!((0..256).all(|_| tenant.write_next(&mut disk)));
    cluster.kill("server-0").unwrap();
    cluster.start(&["server-0"]).unwrap();
    tenant
        .written
        .iter_mut()
        .take(64)
        .for_each(|region| region.fill(&mut disk));
    tenant.check(&mut disk);
    eventually("the small server has reported", || small(&cluster).full);
    assert!(
        small(&cluster).used_bytes <= 16 * MIB,
        "{:?}",
        small(&cluster)
    );

    cluster.add_server().unwrap();
    eventually("no disk is full", || {
        servers(&cluster).iter().all(|server| !server.full)
    });
    cluster.wait_ok();
    tenant.check(&mut disk);
}

#[test]
fn two_small_disks_do_not_stop_a_cluster_that_has_room() {
    let cluster = cluster_with_disks(&[32, 32, 128, 128, 128, 128, 128, 128]);
    cluster.restart_gateway_with("wait_for_room_seconds = 120");
    let (mut disk, mut tenant) = (cluster.disk(), Tenant::default());

    // With equal numbers of shards, the small disks would be full after 140 MiB.
    assert!((0..360).all(|_| tenant.write_next(&mut disk)));
    cluster.wait_ok();
    tenant.check(&mut disk);
}

#[test]
fn a_rebuild_that_lacks_room_is_foretold_fills_nobody_and_ends_when_servers_are_added() {
    let mut cluster = cluster_with_disks(&[64; 8]);
    let (mut disk, mut tenant) = (cluster.disk(), Tenant::default());
    let mut write_until = |is_enough: &dyn Fn() -> bool| {
        while !is_enough() {
            let before = status(&cluster).space.fill_after_rebuild_permille;
            assert!(
                (0..8).all(|_| tenant.write_next(&mut disk)),
                "the disks were full before the warning"
            );
            cluster.wait_ok();
            eventually("the estimate has risen", || {
                status(&cluster).space.fill_after_rebuild_permille > before
            });
        }
    };
    write_until(&|| has_note(&cluster, "is running out"));
    write_until(&|| has_note(&cluster, "there is no room to rebuild"));
    // A rebuild that went ahead regardless would now fill its targets.
    write_until(&|| status(&cluster).space.fill_after_rebuild_permille > 1020);

    cluster.kill("server-0").unwrap();
    cluster.command("server remove server-0 --force").succeeds();
    eventually("the rebuild has gone as far as it can", || {
        has_note(&cluster, "is up and has room") && status(&cluster).moves.is_empty()
    });
    assert!(
        (0..8).all(|_| tenant.write_next(&mut disk)),
        "the rebuild has filled its targets"
    );

    (0..2).for_each(|_| drop(cluster.add_server().unwrap()));
    eventually("the dead server is forgotten", || {
        servers(&cluster).len() == 9
    });
    cluster.wait_ok();
    tenant.check(&mut disk);
}

#[test]
fn adding_servers_cures_a_full_cluster_whose_members_have_missed_writes() {
    let mut cluster = cluster_with_disks(&[32, 48, 64, 64, 64, 64, 64, 64]);
    let (mut disk, mut tenant) = (cluster.disk(), Tenant::default());
    tenant.fill_the_disks(&mut disk);
    eventually("the manager knows", || {
        status(&cluster).health == Health::Unavailable
    });

    (0..2).for_each(|_| drop(cluster.add_server().unwrap()));
    eventually("no disk is full", || {
        servers(&cluster).iter().all(|server| !server.full)
    });
    cluster.wait_ok();
    assert!((0..16).all(|_| tenant.write_next(&mut disk)));
    tenant.check(&mut disk);
}

#[test]
fn zeros_without_a_hole_are_allocated_and_can_be_overwritten_on_full_disks() {
    let cluster = cluster_with_disks(&[32; 6]);
    let qemu_io = |command: &str| {
        let mut tool = tool("qemu-io");
        tool.args(["-f", "raw", "-c", command, &cluster.uri()]);
        tool
    };
    // The first is too long for one write.
    qemu_io("write -z 50G 40M").succeeds();
    qemu_io("write -z 60G 512").succeeds();
    qemu_io("write -z -n 70G 1M").fails_with("not supported");
    let map = tool("nbdinfo")
        .args(["--map", "--totals", "--json", &cluster.uri()])
        .json();
    assert_eq!(
        (&map[0]["type"], &map[0]["size"]),
        (&0.into(), &(40 * MIB + 4096).into())
    );

    Tenant::default().fill_the_disks(&mut cluster.disk());
    qemu_io("write -z 70G 40M").fails_with("No space left");
    qemu_io("write -z -u 80G 40M").succeeds();
    for range in ["50G 40M", "60G 4K"] {
        for command in ["read -P 0", "write -P 7", "read -P 7"] {
            qemu_io(&format!("{command} {range}")).succeeds();
        }
    }
}
