//! The gateway's locks and limits.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Barrier;
use std::time::Duration;

use stonework_control::VolumeSpec;
use stonework_dev::{Signal, VOLUME};
use stonework_map::Access;
use stonework_nbd::{Probe, wire};

use crate::harness::{MIB, Region, Run, TIMEOUT, TestCluster, eventually};

/// A connection on which requests can be sent without waiting for their replies.
fn raw(cluster: &TestCluster, volume: &str) -> TcpStream {
    let stream = TcpStream::connect(cluster.nbd()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    Probe::open(&stream, volume).unwrap();
    stream
}

fn request(kind: u16, offset: u64, length_bytes: u32) -> Vec<u8> {
    let (magic, flags, cookie) = (wire::REQUEST_MAGIC.to_be_bytes(), [0; 2], [0; 8]);
    [
        &magic[..],
        &flags,
        &kind.to_be_bytes(),
        &cookie,
        &offset.to_be_bytes(),
        &length_bytes.to_be_bytes(),
    ]
    .concat()
}

/// The error in the next reply, which must carry no data.
fn reply(stream: &mut TcpStream) -> u32 {
    let mut reply = [0; 16];
    stream.read_exact(&mut reply).unwrap();
    u32::from_be_bytes(reply[4..8].try_into().unwrap())
}

fn signal_half(cluster: &TestCluster, signal: Signal) {
    cluster.servers()[..3]
        .iter()
        .for_each(|server| cluster.signal(&server.name, signal).unwrap());
}

#[test]
fn racing_writes_to_parts_of_one_block_all_stay() {
    const CONNECTIONS: u64 = 8;
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with("workers = 3");
    let start = Barrier::new(CONNECTIONS as usize);
    std::thread::scope(|scope| {
        for sector in 0..CONNECTIONS {
            // The sectors straddle the edge of a block, so that one of them lies in two.
            let offset = 4 * MIB - 3 * 512 - 100 + sector * 512;
            let (mut disk, start) = (cluster.disk(), &start);
            scope.spawn(move || {
                start.wait();
                for round in 1..=100 {
                    let byte = if round % 7 == 0 { 0 } else { round };
                    if byte == 0 {
                        disk.write_zeroes(offset, 512)
                    } else {
                        disk.write(offset, &[byte; 512])
                    }
                    .unwrap();
                    assert_eq!(
                        disk.read(offset, 512).unwrap(),
                        [byte; 512],
                        "a neighbour undid the write"
                    );
                }
            });
        }
    });
    assert_eq!(
        cluster.disk().read(4 * MIB - 3 * 512 - 100, 4096).unwrap(),
        [100; 4096]
    );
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
    // Twice the window, so that the last is not even stamped until the servers are back; and each
    // too small to be handed to the other worker, where the new connection's write would simply
    // queue behind it.
    let mut old = raw(&cluster, VOLUME);
    for offset in (0..128).rev().map(|index| index << 17) {
        old.write_all(&[request(wire::CMD_WRITE, offset, 1 << 17), vec![2; 1 << 17]].concat())
            .unwrap();
    }
    eventually("the gateway has taken all the writes", || {
        crate::seeing::gateway_metric(&cluster, "gateway_requests_in_progress") == 128.0
    });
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
    assert!(
        new[0].read(8192, MIB as u32).unwrap() == [2; MIB as usize],
        "the old writes had not ended"
    );
    assert!(
        new[0].read(0, 8192).unwrap() == [3; 8192],
        "an old write landed on a new one"
    );
}

/// How much one direction of a TCP connection can hold. Linux grows both buffers as it sees fit, up
/// to these limits.
fn max_tcp_buffer_bytes() -> u64 {
    let limit = |setting| {
        let text = std::fs::read_to_string(format!("/proc/sys/net/ipv4/{setting}")).unwrap();
        text.split_whitespace()
            .last()
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };
    limit("tcp_rmem") + limit("tcp_wmem")
}

/// The gateway stops reading at 1,024 requests, so the end of the old stream is stuck behind the
/// rest of them.
#[test]
fn the_writes_of_a_client_whose_going_is_hidden_by_its_backlog_land_before_those_of_the_next() {
    const WRITE_BYTES: u32 = 12288;
    let cluster = TestCluster::up("--servers 6");
    cluster.disk().write(500 * MIB, &[1; 4096]).unwrap();
    let pause =
        |signal| ["server-0", "server-1"].map(|server| cluster.signal(server, signal).unwrap());
    let mut old = raw(&cluster, VOLUME);
    let max_writes = 1100 + max_tcp_buffer_bytes() / u64::from(WRITE_BYTES);

    pause(Signal::STOP);
    let write = |offset| {
        [
            request(wire::CMD_WRITE, offset, WRITE_BYTES),
            vec![b'O'; WRITE_BYTES as usize],
        ]
        .concat()
    };
    let is_sent = |&index: &u64| {
        // The first 1,025 writes must get through, however slow the machine is.
        old.set_write_timeout(Some(if index < 1025 {
            TIMEOUT
        } else {
            Duration::from_secs(1)
        }))
        .unwrap();
        old.write_all(&write(index * u64::from(WRITE_BYTES)))
            .is_ok()
    };
    let sent = (0..max_writes).take_while(is_sent).count() as u64;
    assert!(
        (1025..max_writes).contains(&sent),
        "the gateway stopped reading after {sent} writes"
    );
    eventually("the gateway has taken exactly 1,024 writes", || {
        crate::seeing::gateway_metric(&cluster, "gateway_requests_in_progress") == 1024.0
    });
    drop(old);
    std::thread::sleep(Duration::from_millis(300));

    // One old write is in progress, one is next to be read, and one has yet to leave the old
    // client's host.
    let targets = [990, 1025, sent - 1].map(|index| index * u64::from(WRITE_BYTES));
    let mut new = raw(&cluster, VOLUME);
    for offset in targets {
        new.write_all(&[request(wire::CMD_WRITE, offset, 4096), vec![b'N'; 4096]].concat())
            .unwrap();
    }
    std::thread::sleep(Duration::from_millis(300));
    pause(Signal::CONT);
    for _ in targets {
        assert_eq!(reply(&mut new), 0);
    }

    std::thread::sleep(Duration::from_secs(2));
    for offset in targets {
        assert!(
            cluster.disk().read(offset, 4096).unwrap() == [b'N'; 4096],
            "an old write landed on a new one"
        );
    }
}

#[test]
fn a_client_that_always_has_a_backlog_does_not_keep_a_new_one_waiting() {
    let cluster = TestCluster::up("--servers 6");
    let mut busy = raw(&cluster, VOLUME);
    let mut replies = busy.try_clone().unwrap();
    let write = [request(wire::CMD_WRITE, 0, 4096), vec![1; 4096]]
        .concat()
        .repeat(64);
    std::thread::spawn(move || while busy.write_all(&write).is_ok() {});
    for _ in 0..2048 {
        assert_eq!(reply(&mut replies), 0);
    }
    std::thread::spawn(move || std::io::copy(&mut replies, &mut std::io::sink()));

    cluster.disk().write(MIB, &[2; 4096]).unwrap();
}

#[test]
fn the_stalled_read_of_a_departed_client_holds_up_no_other_block() {
    let cluster = TestCluster::up("--servers 10 --code 8+2");
    let (stalled_at, healthy_at) = (0, 16 * MIB);
    let length_bytes = 4 * MIB as u32;
    cluster
        .disk()
        .write(stalled_at, &vec![1; length_bytes as usize])
        .unwrap();

    let log = crate::fences::credentials(&cluster).endpoints;
    let servers = cluster.servers();
    let outside = (servers.iter()).filter(|server| {
        log.iter()
            .all(|it| it.address != server.address.to_string())
    });
    cluster.kill("manager").unwrap();
    for server in outside.take(3) {
        cluster.kill(&server.name).unwrap();
    }
    let mut departed = raw(&cluster, VOLUME);
    departed
        .write_all(&request(wire::CMD_READ, stalled_at, length_bytes))
        .unwrap();
    departed
        .set_read_timeout(Some(Duration::from_millis(500)))
        .unwrap();
    assert!(departed.read(&mut [0]).is_err(), "the read did not stall");
    drop(departed);
    std::thread::sleep(Duration::from_millis(300));

    let mut disk = cluster.disk();
    disk.write(healthy_at, &[2; 4096]).unwrap();
    assert!(disk.read(healthy_at, 4096).unwrap() == [2; 4096]);
}

#[test]
fn clients_that_never_read_take_bounded_memory_and_hold_up_no_other_volume() {
    let cluster = TestCluster::up("--servers 6");
    // That leaves a shared budget of 23 MiB for requests.
    cluster.restart_gateway_with(&format!("workers = 1\nmemory_bytes = {}", 544 * MIB));
    let mut admin = cluster.admin().unwrap();
    let code = cluster.settings().code;
    admin
        .create_volume(VolumeSpec {
            name: "other".into(),
            size_bytes: 64 * MIB,
            block_bytes: 4096,
            code,
        })
        .unwrap();
    admin
        .attach("other", "gateway-0", Access::Exclusive, false)
        .unwrap();
    let mut region = Region::filled(&mut cluster.disk(), 0..4 * MIB);

    let hog = |_| {
        let mut stream = raw(&cluster, VOLUME);
        stream
            .write_all(&request(wire::CMD_READ, 0, 4 * MIB as u32).repeat(1000))
            .unwrap();
        stream
    };
    let hogs: Vec<_> = (0..16).map(hog).collect();
    let mut other = cluster.open_volume("other");
    Region::filled(&mut other, 0..32 * MIB).check(&mut other);

    let peak_kib = peak_kib(&cluster);
    assert!(peak_kib < 300 << 10, "the gateway took {peak_kib} KiB");
    drop(hogs);
    region.check(&mut cluster.disk());
}

fn peak_kib(cluster: &TestCluster) -> u64 {
    let status = std::fs::read_to_string(format!(
        "/proc/{}/status",
        cluster.gateways()[0].pid().unwrap()
    ))
    .unwrap();
    let peak = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    peak.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn many_large_writes_at_once_stay_within_the_gateways_memory() {
    const MEMORY_BYTES: u64 = 512 * MIB;
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.restart_gateway_with(&format!("memory_bytes = {MEMORY_BYTES}"));
    let write = [
        request(wire::CMD_WRITE, 0, 16 * MIB as u32),
        vec![1; 16 * MIB as usize],
    ]
    .concat();
    std::thread::scope(|scope| {
        for mut stream in [(); 40].map(|()| raw(&cluster, VOLUME)) {
            let write = &write;
            scope.spawn(move || {
                stream
                    .write_all(write)
                    .and_then(|()| stream.read_exact(&mut [0; 16]))
                    .unwrap()
            });
        }
    });
    assert!(
        peak_kib(&cluster) < MEMORY_BYTES >> 10,
        "the gateway took {} KiB",
        peak_kib(&cluster)
    );
}

/// Each write waits for the volume's limit, and is followed by enough refused data to fill the
/// buffer that it came in.
#[test]
fn tiny_writes_between_refused_ones_do_not_pin_the_gateways_buffers() {
    const REFUSED_BYTES: u32 = 256 << 10;
    const MAX_KIB: u64 = 512 << 10;
    let cluster = TestCluster::up("--servers 6 --size 8G");
    cluster.command("volume limit vol0 --iops 500").succeeds();
    let refused = [
        request(wire::CMD_WRITE, 1 << 60, REFUSED_BYTES),
        vec![0; REFUSED_BYTES as usize],
    ]
    .concat();

    let attack = |connection: u64| {
        let mut stream = raw(&cluster, VOLUME);
        for index in 0..1000 {
            let tiny = [
                request(wire::CMD_WRITE, (connection * 1000 + index) * 8192, 1),
                vec![1],
            ]
            .concat();
            stream
                .write_all(&tiny)
                .and_then(|()| stream.write_all(&refused))
                .unwrap();
            // Failing early spares the machine.
            assert!(
                index % 50 != 0 || peak_kib(&cluster) < MAX_KIB,
                "the gateway took {} KiB",
                peak_kib(&cluster)
            );
        }
        stream
    };
    let _streams: Vec<_> = std::thread::scope(|scope| {
        let attackers: Vec<_> = (0..40)
            .map(|connection| scope.spawn(move || attack(connection)))
            .collect();
        attackers
            .into_iter()
            .map(|attacker| attacker.join().unwrap())
            .collect()
    });
    assert!(
        peak_kib(&cluster) < MAX_KIB,
        "the gateway took {} KiB",
        peak_kib(&cluster)
    );
}

#[test]
fn idle_connections_give_way_to_a_guest_and_keep_little_memory() {
    const MAX_CONNECTIONS: usize = 4096;
    const EXCESS: usize = 100;
    stonework_net::raise_descriptor_limit().unwrap();
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.command("volume create other --size 4M").succeeds();
    cluster.command("volume attach other").succeeds();
    let mut running_guest = cluster.open_volume("other");
    let mut region = Region::filled(&mut running_guest, 0..MIB);

    let mut check_guests_beside = |idlers: &[TcpStream]| {
        region.check(&mut cluster.open_volume("other"));
        region.check(&mut running_guest);

        let is_closed = |mut stream: &TcpStream| {
            stream
                .set_nonblocking(true)
                .and_then(|()| stream.read(&mut [0]))
                .is_ok()
        };
        eventually("the excess is closed", || {
            idlers.iter().filter(|stream| is_closed(stream)).count() > EXCESS
        });
    };

    let anonymous = || {
        let mut stream = TcpStream::connect(cluster.nbd()).unwrap();
        stream.read_exact(&mut [0; 18]).map(|()| stream).unwrap()
    };
    check_guests_beside(
        &std::iter::repeat_with(anonymous)
            .take(MAX_CONNECTIONS + EXCESS)
            .collect::<Vec<_>>(),
    );

    // A tenant opens its own volume as often, and fills the buffer of each connection that it is
    // allowed to keep.
    let mut idlers: Vec<_> = (0..MAX_CONNECTIONS + EXCESS)
        .map(|_| raw(&cluster, VOLUME))
        .collect();
    let refused = [
        request(wire::CMD_WRITE, 1 << 60, 256 << 10),
        vec![1; 256 << 10],
    ]
    .concat();
    for stream in &mut idlers[..4000] {
        stream
            .set_nodelay(true)
            .and_then(|()| stream.write_all(&refused))
            .unwrap();
        assert_ne!(reply(stream), 0);
    }
    check_guests_beside(&idlers);
    assert!(
        peak_kib(&cluster) < 384 << 10,
        "the gateway took {} KiB",
        peak_kib(&cluster)
    );
}

#[test]
fn asking_for_missing_exports_does_not_keep_a_connection_open() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut stream = TcpStream::connect(cluster.nbd()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
        .read_exact(&mut [0; 18])
        .and_then(|()| stream.write_all(&[0, 0, 0, 3]))
        .unwrap();

    let go = [
        b"IHAVEOPT",
        &wire::OPT_GO.to_be_bytes()[..],
        b"\0\0\0\x0d\0\0\0\x07missing\0\0",
    ]
    .concat();
    eventually("the gateway hangs up", || {
        !stream
            .write_all(&go)
            .and_then(|()| stream.read(&mut [0; 1024]))
            .is_ok_and(|count| count > 0)
    });
    assert!(
        cluster.gateways()[0]
            .log_tail(10)
            .contains("did not choose a volume in time")
    );
}

#[test]
fn a_trim_costs_the_servers_no_more_for_what_it_covers() {
    const RUNS: u64 = 200;
    let cluster = TestCluster::up("--servers 6 --size 2G");
    let runtime = stonework_client::Runtime::new().unwrap();
    let (node, volume) = crate::library::node(&cluster, &runtime, "host", Access::Exclusive);
    (0..RUNS).for_each(|run| volume.write(run * 4 * MIB, vec![1; 4096]).unwrap());

    let before = node.counters();
    volume.trim(0, 2047 * MIB).unwrap();
    let after = node.counters();
    assert!(
        after.entries - before.entries <= 1 + after.packs,
        "{after:?}"
    );
    assert!(volume.read(0, 4096).unwrap() == [0; 4096][..]);
}

#[test]
fn a_gateway_that_is_told_to_stop_answers_the_requests_in_flight() {
    let cluster = TestCluster::up("--servers 6");
    cluster.disk().write(0, &[1; 4096]).unwrap();
    let (mut busy, mut idle) = (raw(&cluster, VOLUME), raw(&cluster, VOLUME));
    signal_half(&cluster, Signal::STOP);
    busy.write_all(&[request(wire::CMD_WRITE, 0, 4096), vec![2; 4096]].concat())
        .unwrap();
    eventually("the gateway has taken the write", || {
        crate::seeing::gateway_metric(&cluster, "gateway_requests_in_progress") == 1.0
    });

    cluster.signal("gateway-0", Signal::TERM).unwrap();
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
    signal_half(&cluster, Signal::CONT);
    assert_eq!(reply(&mut busy), 0);
    assert_eq!(busy.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_sharer_that_is_writing_keeps_its_connection_through_a_restart_or_is_shut_out() {
    let cluster = TestCluster::up("--servers 6");
    (cluster.command("volume attach vol0 --mode shared --force")).succeeds();
    let mut guest = raw(&cluster, VOLUME);
    let write = |byte| [request(wire::CMD_WRITE, 0, 4096), vec![byte; 4096]].concat();
    let stop_beside_waiting_write = |guest: &mut TcpStream, byte| {
        let requests = || crate::seeing::gateway_metric(&cluster, "gateway_requests_in_progress");
        eventually("the gateway is idle", || requests() == 0.0);
        signal_half(&cluster, Signal::STOP);
        guest.write_all(&write(byte)).unwrap();
        eventually("the gateway has taken the write", || requests() == 1.0);
        cluster.stop("gateway-0").unwrap();
        signal_half(&cluster, Signal::CONT);
    };

    // The restart falls between two pieces of the guest's write.
    guest.write_all(&write(1)).unwrap();
    assert_eq!(reply(&mut guest), 0);
    cluster.stop("gateway-0").unwrap();
    guest.write_all(&write(2)).unwrap();
    cluster.start(&["gateway-0"]).unwrap();
    assert_eq!(reply(&mut guest), 0);

    // It comes before the next piece has changed anything.
    stop_beside_waiting_write(&mut guest, 3);
    cluster.start(&["gateway-0"]).unwrap();
    assert_eq!(reply(&mut guest), 0);
    assert_eq!(cluster.disk().read(0, 4096).unwrap(), [3; 4096]);

    // The next gateway does not find the connection.
    stop_beside_waiting_write(&mut guest, 4);
    let mut find = crate::harness::tool("find");
    find.arg(cluster.directory());
    find.args(["-type", "s", "-name", "keeper", "-delete"]);
    find.succeeds();
    cluster.start(&["gateway-0"]).unwrap();
    eventually("the guest is shut out", || {
        (cluster.command("volume show vol0").succeeds()).contains("shut out")
    });
}

#[test]
fn a_standbys_write_is_done_though_a_goodbye_and_a_half_close_follow_it() {
    let cluster = TestCluster::up("--servers 6 --gateways 2");
    (cluster.command("volume attach vol0 --node gateway-1 --force")).succeeds();
    (cluster.command("volume attach vol0 --node gateway-0 --standby")).succeeds();
    let guests = [(); 2].map(|()| raw(&cluster, VOLUME));

    // The first write takes the volume over, and the second comes after that.
    for (byte, mut guest) in (1..).zip(guests) {
        let (write, goodbye) = (
            request(wire::CMD_WRITE, 0, 4096),
            request(wire::CMD_DISC, 0, 0),
        );
        cluster.signal("gateway-0", Signal::STOP).unwrap();
        guest
            .write_all(&[write, vec![byte; 4096], goodbye].concat())
            .unwrap();
        guest.shutdown(Shutdown::Write).unwrap();
        cluster.signal("gateway-0", Signal::CONT).unwrap();
        assert_eq!(reply(&mut guest), 0);
        assert_eq!(cluster.disk().read(0, 4096).unwrap(), [byte; 4096]);
    }
}

#[test]
fn a_resize_hangs_up_on_a_sharer_only_once_it_has_paused_its_writes() {
    let cluster = TestCluster::up("--servers 6");
    (cluster.command("volume attach vol0 --mode shared --force")).succeeds();
    let mut guest = raw(&cluster, VOLUME);
    let write = |byte| [request(wire::CMD_WRITE, 0, 4096), vec![byte; 4096]].concat();

    // The first piece's reply stays unread, so the guest is amid its write however long this takes.
    guest.write_all(&write(1)).unwrap();
    guest.peek(&mut [0]).unwrap();
    (cluster.command("volume resize vol0 --size +1M --reconnect")).succeeds();
    guest.write_all(&write(2)).unwrap();
    assert_eq!([reply(&mut guest), reply(&mut guest)], [0; 2]);

    eventually("the guest is hung up on", || {
        let flush = guest.write_all(&request(wire::CMD_FLUSH, 0, 0));
        flush.and_then(|()| guest.read_exact(&mut [0; 16])).is_err()
    });
    cluster.disk().write(0, &[3; 4096]).unwrap();
}

#[test]
fn a_sharers_connection_outlives_a_gateway_that_stops_before_it_has_claimed_the_volume() {
    let cluster = TestCluster::up("--servers 6");
    (cluster.command("volume attach vol0 --mode shared --force")).succeeds();
    let mut guest = raw(&cluster, VOLUME);
    let write = |byte| [request(wire::CMD_WRITE, 0, 4096), vec![byte; 4096]].concat();
    guest.write_all(&write(1)).unwrap();
    assert_eq!(reply(&mut guest), 0);

    // No claim ends while half of the servers are down.
    cluster.stop("gateway-0").unwrap();
    let half = ["server-0", "server-1", "server-2"];
    half.iter().for_each(|it| cluster.stop(it).unwrap());
    let log = || cluster.gateways()[0].log_tail(1000);
    let openings = || log().matches("serving vol0 (Shared)").count();
    let earlier = openings();
    cluster.start(&["gateway-0"]).unwrap();
    eventually("the gateway has opened the volume", || openings() > earlier);
    cluster.stop("gateway-0").unwrap();

    guest.write_all(&write(2)).unwrap();
    cluster.start(&half).unwrap();
    cluster.start(&["gateway-0"]).unwrap();
    assert_eq!(reply(&mut guest), 0);
}
