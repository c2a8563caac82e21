//! The gateway: many volumes, and volumes that change hands.

use std::io::{self, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;
use std::{fs, thread};

use stonework_client::Access;
use stonework_dev::{Node, Signal, VOLUME};
use stonework_lab_harness::Fixture;
use stonework_nbd::Probe;

use crate::{MIB, TIMEOUT, cluster, create_volume, eventually};

const GATEWAY: &str = "gateway-0";

fn connect(cluster: &Fixture, volume: &str) -> Probe<TcpStream> {
    let uri = cluster.attachment_uri(volume, GATEWAY).unwrap();
    let stream = TcpStream::connect(("127.0.0.1", cluster.port.first)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_nodelay(true).unwrap();
    Probe::open(stream, uri.rsplit('/').next().unwrap()).unwrap()
}

fn peak_bytes(cluster: &Fixture) -> u64 {
    let pid = cluster.node(GATEWAY).unwrap().pid().unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:"));
    let kib = line.unwrap().trim().trim_end_matches(" kB");
    kib.parse::<u64>().unwrap() << 10
}

/// How many requests for stored data the servers have answered.
fn reads_at_servers(cluster: &Fixture) -> u64 {
    let reads_at = |server: &Node| {
        let mut stream = TcpStream::connect(server.metrics).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let text = io::read_to_string(stream).unwrap();
        let line = text
            .lines()
            .find(|it| it.contains("requests_total{op=\"read\"}"));
        line.unwrap()
            .rsplit(' ')
            .next()
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };
    cluster.servers().iter().map(reads_at).sum()
}

#[test]
fn four_hundred_volumes_fit_the_memory_and_keep_their_writes_through_a_crash() {
    const MEMORY_BYTES: u64 = 1280 * MIB;
    let cluster = cluster(MIB);
    cluster.stop(GATEWAY).unwrap();
    let settings = format!("memory_bytes = {MEMORY_BYTES}\nworkers = 2");
    let settings: toml::Table = settings.parse().unwrap();
    (cluster.gateways()[0].configure(|table| table.extend(settings.clone()))).unwrap();
    cluster.start(&[GATEWAY]).unwrap();

    // Each volume gets a few sectors for the log, and a whole part for a segment.
    let data_of =
        |volume: usize, length: usize| [volume as u8, (volume >> 8) as u8, 7, 7].repeat(length / 4);
    let places = [(512, 1024), (1 << 30, 256 << 10), ((1 << 30) + 4096, 8192)];
    let for_each_volume = |action: &(dyn Fn(usize, &str) + Sync)| {
        thread::scope(|scope| {
            for first in 0..20 {
                let volumes = (first..400).step_by(20);
                scope.spawn(|| volumes.for_each(|it| action(it, &format!("v{it}"))));
            }
        });
    };

    for_each_volume(&|volume, name| {
        create_volume(&cluster, name, 2 << 30);
        let mut admin = cluster.admin().unwrap();
        admin
            .attach(name, GATEWAY, Access::Exclusive, false)
            .unwrap();
        let mut disk = connect(&cluster, name);
        for (offset, length) in places {
            disk.write(offset, &data_of(volume, length)).unwrap();
        }
    });
    assert!(peak_bytes(&cluster) <= MEMORY_BYTES);

    cluster.kill(GATEWAY).unwrap();
    cluster.start(&[GATEWAY]).unwrap();
    for_each_volume(&|volume, name| {
        let mut disk = connect(&cluster, name);
        for (offset, length) in places {
            assert!(disk.read(offset, length as u32).unwrap() == data_of(volume, length));
        }
    });
    assert!(peak_bytes(&cluster) <= MEMORY_BYTES);
}

#[test]
fn a_huge_volume_with_scattered_data_opens_without_reading_its_index() {
    const GUESTS: u64 = 32;
    const WRITES: u64 = 300;
    let cluster = cluster(16 << 40);
    // An odd factor gives each write a block of its own, anywhere among the 2^32.
    let block_of = |write: u64| {
        let offset = u64::from((write as u32).wrapping_mul(0x9e37_79b1)) * 4096;
        (offset, (write + 1).to_le_bytes().repeat(512))
    };
    let for_each = |writes: Range<u64>, action: &(dyn Fn(&mut Probe<TcpStream>, u64) + Sync)| {
        thread::scope(|scope| {
            for guest in 0..GUESTS {
                let writes = (writes.start + guest..writes.end).step_by(GUESTS as usize);
                let mut disk = connect(&cluster, VOLUME);
                scope.spawn(move || writes.for_each(|write| action(&mut disk, write)));
            }
        });
    };

    let mut written = 0;
    for signal in [Signal::KILL, Signal::TERM, Signal::KILL] {
        for_each(written..written + GUESTS * WRITES, &|disk, write| {
            let (offset, data) = block_of(write);
            disk.write(offset, &data).unwrap();
        });
        written += GUESTS * WRITES;

        cluster.signal(GATEWAY, signal).unwrap();
        eventually("the gateway ends", || cluster.process(GATEWAY).is_none());
        let before = reads_at_servers(&cluster);
        cluster.start(&[GATEWAY]).unwrap();
        let (offset, data) = block_of(0);
        assert!(connect(&cluster, VOLUME).read(offset, 4096).unwrap() == data);
        // A lookup reads a few pages, of about a hundred. A close also reads those that it changes.
        assert!(signal == Signal::KILL || reads_at_servers(&cluster) - before < 50);

        for_each(0..written, &|disk, write| {
            let (offset, data) = block_of(write);
            assert!(disk.read(offset, 4096).unwrap() == data);
        });
        let (unwritten, _) = block_of(written);
        assert!(connect(&cluster, VOLUME).read(unwritten, 4096).unwrap() == [0; 4096]);
    }
}

#[test]
fn a_guest_keeps_its_connection_and_its_writes_when_the_steward_closes_its_log() {
    let cluster = cluster(64 * MIB);
    let mut disk = connect(&cluster, VOLUME);
    let generation = || {
        cluster
            .admin()
            .unwrap()
            .show_volume(VOLUME)
            .unwrap()
            .generation
    };
    let (writes, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    let await_progress = || {
        let before = writes.load(SeqCst);
        eventually("the guest goes on", || writes.load(SeqCst) > before + 10);
    };
    let sector_of = |write: u64| (write % 1000 * 512, write.to_le_bytes().repeat(64));

    let began = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) && began.elapsed() < 3 * TIMEOUT {
                let (offset, data) = sector_of(writes.load(SeqCst));
                disk.write(offset, &data).unwrap();
                writes.fetch_add(1, SeqCst);
            }
        });
        await_progress();

        // A server's restart calls for a new log, and a frozen holder does not comply.
        let first = generation();
        cluster.signal(GATEWAY, Signal::STOP).unwrap();
        cluster.kill("server-0").unwrap();
        cluster.start(&["server-0"]).unwrap();
        eventually("the steward takes the volume", || generation() > first);
        cluster.signal(GATEWAY, Signal::CONT).unwrap();

        await_progress();
        is_done.store(true, SeqCst);
    });

    let writes = writes.into_inner();
    for (offset, data) in (writes.saturating_sub(1000)..writes).map(sector_of) {
        assert!(disk.read(offset, 512).unwrap() == data);
    }
}

#[test]
fn attaching_again_by_force_shuts_out_the_guest_on_the_same_host() {
    let cluster = cluster(64 * MIB);
    let mut old = connect(&cluster, VOLUME);
    old.write(0, &[1; 512]).unwrap();

    let mut admin = cluster.admin().unwrap();
    admin
        .attach(VOLUME, GATEWAY, Access::Exclusive, true)
        .unwrap();
    let mut new = connect(&cluster, VOLUME);
    assert!(old.write(0, &[2; 512]).is_err());
    assert_eq!(new.read(0, 512).unwrap(), [1; 512]);
}
