//! What each volume uses, and how much more guests can write.

use stonework_dev::Shape;

use crate::harness::{Disk, MIB, Run, TestCluster, eventually};
use crate::seeing::{gateway_metric, give_token};

fn add_volume(cluster: &TestCluster, name: &str) -> Disk {
    (cluster.command(&format!("volume create {name} --size 10G"))).succeeds();
    cluster.command(&format!("volume attach {name}")).succeeds();
    cluster.open_volume(name)
}

#[test]
fn a_volume_shows_its_own_space_and_io() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    give_token(&cluster);
    let mut disk = add_volume(&cluster, "loud");
    let usage = || cluster.command("volume du loud --json").json()[0]["usage"].clone();
    disk.write(0, &vec![7; 32 * MIB as usize]).unwrap();
    eventually("the write shows", || usage()["used_bytes"] == 32 * MIB);
    disk.trim(0, 24 * MIB as u32).unwrap();
    eventually("the trim shows", || usage()["used_bytes"] == 8 * MIB);
    assert!((8 * MIB..10 * MIB).contains(&usage()["stored_bytes"].as_u64().unwrap()));
    assert!(
        cluster
            .command("volume list")
            .succeeds()
            .contains("8.0 MiB")
    );
    cluster.command("volume du none").fails_with("no volume");

    let mut admin = cluster.admin().unwrap();
    eventually("the reader is the only busy volume", || {
        (0..50).for_each(|_| drop(disk.read(0, 4096).unwrap()));
        let busiest = admin.overview().unwrap().busiest_volumes;
        assert!(busiest.iter().all(|it| it.name == "loud"));
        (busiest.iter()).any(|it| it.io_per_second.reads > 0 && it.io_per_second.writes == 0)
    });
    assert_eq!(admin.overview().unwrap().largest_volumes[0].name, "loud");
    let written = |name| {
        let series = format!(r#"gateway_volume_bytes_total{{volume="{name}",op="write"}}"#);
        gateway_metric(&cluster, &series) as u64
    };
    assert_eq!([written("loud"), written("vol0")], [32 * MIB, 0]);
}

#[test]
fn df_foretells_when_equal_disks_are_full() {
    df_foretells_when_the_disks_are_full(&[96; 8], 60);
}

#[test]
fn df_foretells_when_the_smallest_disks_are_full() {
    df_foretells_when_the_disks_are_full(&[96, 96, 160, 160, 160, 160], 12);
}

/// `df` may say so many MiB too little.
fn df_foretells_when_the_disks_are_full(capacities_mib: &[u64], caution_mib: u64) {
    let shape = Shape {
        servers: Some(capacities_mib.len().try_into().unwrap()),
        size: "4M".parse().ok(),
        ..Shape::default()
    };
    let lines = |index: usize| format!("store.capacity_bytes = {}", capacities_mib[index] * MIB);
    let cluster = TestCluster::with_each_server_configured(shape, lines);
    cluster.restart_gateway_with("wait_for_room_seconds = 0");
    let df = || cluster.command("df --json").json();
    let available_mib = || df()["available"][0]["bytes"].as_u64().unwrap() / MIB;
    let mut foretold_mib = vec![available_mib()];

    // This volume's quota is far ahead of its data, and the difference is still to be had.
    let (mut early, data) = (add_volume(&cluster, "early"), vec![7; MIB as usize]);
    (0..64).for_each(|index| early.write(index * MIB, &data).unwrap());
    eventually("the data shows", || df()["usage"]["used_bytes"] == 64 * MIB);
    foretold_mib.push(64 + available_mib());

    // The two volumes have different groups, so one may go on when the other is full.
    let mut disks = [(add_volume(&cluster, "late"), 0), (early, 0)];
    let mut fill = || {
        for (disk, added_mib) in &mut disks {
            let refused = |index: u64| Some((index, disk.write((64 + index) * MIB, &data).err()?));
            let (mib, error) = (*added_mib..).find_map(refused).unwrap();
            assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
            *added_mib = mib;
        }
        64 + disks[0].1 + disks[1].1
    };

    // A move off a full server may end after the first refusal, and make room that `df` then shows.
    eventually("nothing is left", || {
        let written_mib = fill();
        // Each volume that is written needs a reserve of about 6 MiB.
        assert!(
            (foretold_mib.iter()).all(|it| (it - 12..=it + caution_mib).contains(&written_mib)),
            "{foretold_mib:?} MiB were foretold, and {written_mib} MiB were written"
        );
        let left_mib = available_mib();
        println!("{written_mib} MiB were written, and {left_mib} MiB are left");
        left_mib == 0
    });
}
