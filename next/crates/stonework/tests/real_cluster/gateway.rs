//! A gateway with many volumes.

use std::net::TcpStream;
use std::{fs, thread};

use stonework_client::Access;
use stonework_nbd::Probe;

use crate::fixture::Fixture;
use crate::{MIB, TIMEOUT, cluster, create_volume};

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
