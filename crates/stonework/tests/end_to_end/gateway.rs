//! The gateway's locks and limits.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Barrier;
use std::time::Duration;

use stonework_control::VolumeSpec;
use stonework_dev::{Signal, VOLUME};
use stonework_map::Access;
use stonework_nbd::{Probe, wire};

use crate::harness::{MIB, Region, TestCluster, connect, eventually};

/// A connection on which requests can be sent without waiting for their replies.
fn raw(cluster: &TestCluster, volume: &str) -> TcpStream {
    let stream = TcpStream::connect(cluster.nbd()).unwrap();
    Probe::open(&stream, volume).unwrap();
    stream
}

fn request(kind: u16, offset: u64, length_bytes: u32) -> Vec<u8> {
    let (magic, flags, cookie) = (wire::REQUEST_MAGIC.to_be_bytes(), [0; 2], [0; 8]);
    [&magic[..], &flags, &kind.to_be_bytes(), &cookie, &offset.to_be_bytes(), &length_bytes.to_be_bytes()].concat()
}

fn signal_half(cluster: &TestCluster, signal: Signal) {
    cluster.servers()[..3].iter().for_each(|server| cluster.signal(&server.name, signal).unwrap());
}

#[test]
fn racing_writes_to_parts_of_one_block_all_stay() {
    const CONNECTIONS: u64 = 8;
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with("workers = 3");
    let start = Barrier::new(CONNECTIONS as usize);
    std::thread::scope(|scope| {
        for sector in 0..CONNECTIONS {
            // The sectors straddle the edge of an extent, so that one of them lies in two blocks of two groups.
            let offset = 4 * MIB - 3 * 512 - 100 + sector * 512;
            let (mut disk, start) = (cluster.disk(), &start);
            scope.spawn(move || {
                start.wait();
                for round in 1..=100 {
                    let byte = if round % 7 == 0 { 0 } else { round };
                    if byte == 0 { disk.write_zeroes(offset, 512) } else { disk.write(offset, &[byte; 512]) }.unwrap();
                    assert_eq!(disk.read(offset, 512).unwrap(), [byte; 512], "a neighbour undid the write");
                }
            });
        }
    });
    assert_eq!(cluster.disk().read(4 * MIB - 3 * 512 - 100, 4096).unwrap(), [100; 4096]);
}

#[test]
fn a_write_to_part_of_a_block_never_undoes_a_write_of_the_whole() {
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with("workers = 2");
    let (mut whole, mut part) = (cluster.disk(), cluster.disk());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 1..=200 {
                whole.write(0, &[round; 4096]).unwrap();
                assert_eq!(whole.read(512, 3584).unwrap(), [round; 3584]);
            }
        });
        while !writer.is_finished() {
            part.write(0, &[255; 512]).unwrap();
        }
    });
}

#[test]
fn the_writes_of_a_closed_connection_land_before_those_of_the_next() {
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with("workers = 2");
    cluster.disk().write(0, &[1; 4096]).unwrap();
    signal_half(&cluster, Signal::STOP);
    // Twice the window, so that the last is not even stamped until the servers are back; and each too small to be
    // handed to the other worker, where the new connection's write would simply queue behind it.
    let mut old = raw(&cluster, VOLUME);
    for offset in (0..128).rev().map(|index| index << 17) {
        old.write_all(&[request(wire::CMD_WRITE, offset, 1 << 17), vec![2; 1 << 17]].concat()).unwrap();
    }
    drop(old);
    std::thread::sleep(Duration::from_millis(500));

    // One for each worker, so that one is not the old connection's.
    let mut new = [cluster.disk(), cluster.disk()];
    std::thread::scope(|scope| {
        for (disk, offset) in new.iter_mut().zip([0, 4096]) {
            scope.spawn(move || disk.write(offset, &[3; 4096]).unwrap());
        }
        std::thread::sleep(Duration::from_millis(200));
        signal_half(&cluster, Signal::CONT);
    });
    assert!(new[0].read(8192, MIB as u32).unwrap() == [2; MIB as usize], "the old writes had not ended");
    assert!(new[0].read(0, 8192).unwrap() == [3; 8192], "an old write landed on a new one");
}

#[test]
fn clients_that_never_read_take_bounded_memory_and_hold_up_no_other_volume() {
    let cluster = TestCluster::up("--servers 6");
    // That leaves 32 MiB for requests.
    cluster.restart_gateway_with(&format!("workers = 1\nmemory_bytes = {}", 544 * MIB));
    let mut admin = cluster.admin().unwrap();
    let code = cluster.settings().code;
    admin.create_volume(VolumeSpec { name: "other".into(), size_bytes: 64 * MIB, block_bytes: 4096, code }).unwrap();
    admin.attach("other", "gateway-0", Access::Exclusive, false).unwrap();
    let mut region = Region::filled(&mut cluster.disk(), 0..4 * MIB);

    let hog = |_| {
        let mut stream = raw(&cluster, VOLUME);
        stream.write_all(&request(wire::CMD_READ, 0, 4 * MIB as u32).repeat(1000)).unwrap();
        stream
    };
    let hogs: Vec<_> = (0..16).map(hog).collect();
    eventually("the other volume is served", || connect(cluster.nbd(), "other").is_ok());
    let mut other = connect(cluster.nbd(), "other").unwrap();
    Region::filled(&mut other, 0..32 * MIB).check(&mut other);

    let peak_kib = peak_kib(&cluster);
    assert!(peak_kib < 300 << 10, "the gateway took {peak_kib} KiB");
    drop(hogs);
    region.check(&mut cluster.disk());
}

fn peak_kib(cluster: &TestCluster) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.gateways()[0].pid().unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn many_large_writes_at_once_stay_within_the_gateways_memory() {
    const MEMORY_BYTES: u64 = 512 * MIB;
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.restart_gateway_with(&format!("memory_bytes = {MEMORY_BYTES}"));
    let write = [request(wire::CMD_WRITE, 0, 16 * MIB as u32), vec![1; 16 * MIB as usize]].concat();
    std::thread::scope(|scope| {
        for mut stream in [(); 40].map(|()| raw(&cluster, VOLUME)) {
            let write = &write;
            scope.spawn(move || stream.write_all(write).and_then(|()| stream.read_exact(&mut [0; 16])).unwrap());
        }
    });
    assert!(peak_kib(&cluster) < MEMORY_BYTES >> 10, "the gateway took {} KiB", peak_kib(&cluster));
}
