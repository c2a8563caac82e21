//! Servers come and go under a guest that checks every answer.

use std::collections::BTreeSet;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stonework_client::{Access, Node, Reply, Request, Runtime, Volume};
use stonework_control::{
    Health, HeartbeatReport, ManagerClient, ServerState, ServerView, Status, Usage, load_key,
};
use stonework_dev::{Shape, Signal, VOLUME};
use stonework_map::ServerId;

use crate::harness::{Load, MIB, Region, Run, TIMEOUT, TestCluster, eventually};
use crate::seeing::{gateway_metric, metric};

const DATA_BYTES: u64 = 32 * MIB;

pub fn shape(servers: u16) -> Shape {
    Shape {
        servers: Some(servers),
        size: "64M".parse().ok(),
        ..Shape::default()
    }
}

/// A cluster with data at rest, and a guest at work beside it.
struct Busy {
    // Stops before the cluster does.
    load: Load,
    resting: Region,
    cluster: TestCluster,
}

impl Busy {
    fn new(shape: Shape) -> Self {
        let cluster = TestCluster::with_equal_disks(shape);
        let resting = Region::filled(&mut cluster.disk(), 0..DATA_BYTES);
        Self {
            load: Load::start(&cluster, DATA_BYTES..2 * DATA_BYTES),
            resting,
            cluster,
        }
    }

    /// Demands progress after the manager has been killed amid a drain.
    ///
    /// A drain makes the holder change a seat of its log, and if that commit is on its way when the
    /// manager dies, the guest may wait for another (P43). Only that wait is excused. The next manager
    /// must end the change, and is then killed in turn, so progress without one is always seen.
    fn await_progress_without_manager(&self) {
        let Self { load, cluster, .. } = self;
        let changes = || {
            gateway_metric(cluster, "gateway_new_logs_total")
                + gateway_metric(cluster, "gateway_seat_changes_total")
        };
        let is_stuck_between_logs = || {
            gateway_metric(cluster, "gateway_oldest_request_seconds") > 5.0
                && gateway_metric(cluster, "gateway_volumes_changing_logs") == 1.0
        };

        // Each of the test's two restarts of a server may call for a change.
        for _ in 0..2 {
            let before = changes();
            if load.await_progress_unless(is_stuck_between_logs) {
                return;
            }
            println!("the manager died amid a change of logs");
            cluster.start(&["manager"]).unwrap();
            eventually("the change has ended", || changes() > before);
            load.await_progress();
            assert!(!status(cluster).moves.is_empty());
            cluster.kill("manager").unwrap();
        }
        load.await_progress();
    }

    /// Checks every byte, with the slack used up: only if every member holds its fragments can any
    /// 2f be spared.
    fn finish(mut self, spared: &[&str]) {
        let mut regions = self.load.finish();
        self.cluster.wait_ok();
        let mut disk = self.cluster.disk();
        spared
            .iter()
            .for_each(|name| self.cluster.kill(name).unwrap());
        regions
            .iter_mut()
            .chain([&mut self.resting])
            .for_each(|region| region.check(&mut disk));
    }
}

fn status(cluster: &TestCluster) -> Status {
    serde_json::from_value(cluster.command("status --json").json()).unwrap()
}

fn servers(cluster: &TestCluster) -> Vec<ServerView> {
    serde_json::from_value(cluster.command("server list --json").json()).unwrap()
}

fn server(cluster: &TestCluster, name: &str) -> ServerView {
    servers(cluster)
        .into_iter()
        .find(|server| server.name == name)
        .unwrap()
}

fn shards(cluster: &TestCluster) -> Vec<u32> {
    servers(cluster)
        .iter()
        .map(|server| server.groups)
        .collect()
}

pub fn restart_manager_with(cluster: &TestCluster, lines: &str) {
    cluster
        .manager()
        .configure(|table| table.extend(lines.parse::<toml::Table>().unwrap()))
        .unwrap();
    cluster.kill("manager").unwrap();
    cluster.start(&["manager"]).unwrap();
    cluster.wait_ok();
}

#[derive(Default)]
struct Gate {
    shut: AtomicBool,
    turned_away: AtomicU32,
    passed: Mutex<Vec<Arc<TcpStream>>>,
}

impl Gate {
    /// A client may keep its connection, so those that have passed are cut too.
    fn close(&self) {
        self.shut.store(true, SeqCst);
        self.passed
            .lock()
            .unwrap()
            .drain(..)
            .for_each(|caller| _ = caller.shutdown(Shutdown::Both));
    }
}

/// Forwards connections to `target`, unless the gate is shut.
fn relay(target: SocketAddr, gate: Arc<Gate>) -> SocketAddr {
    let listener = TcpListener::bind((target.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let pipe = |from: Arc<TcpStream>, to: Arc<TcpStream>| {
        std::thread::spawn(move || {
            (
                std::io::copy(&mut &*from, &mut &*to),
                to.shutdown(Shutdown::Both),
            )
        })
    };
    std::thread::spawn(move || {
        for caller in listener.incoming().flatten().map(Arc::new) {
            if gate.shut.load(SeqCst) {
                gate.turned_away.fetch_add(1, SeqCst);
            } else if let Ok(callee) = TcpStream::connect(target).map(Arc::new) {
                gate.passed.lock().unwrap().push(caller.clone());
                pipe(caller.clone(), callee.clone());
                pipe(callee, caller);
            }
        }
    });
    address
}

/// A library client that is cut off from the manager until it wakes.
struct Sleeper {
    volume: Volume,
    gate: Arc<Gate>,
    _node: Node,
}

impl Sleeper {
    fn new(cluster: &TestCluster) -> Self {
        let (mut config, gate) = (
            cluster.add_client("sleeper").unwrap(),
            Arc::<Gate>::default(),
        );
        config.manager.addresses = vec![relay(cluster.manager().address, gate.clone()).to_string()];
        cluster
            .admin()
            .unwrap()
            .attach(VOLUME, "sleeper", Access::ReadOnly, false)
            .unwrap();
        let node = Node::new(
            &Runtime::new().unwrap(),
            load_key(&config.key_file).unwrap(),
            config.manager,
        )
        .unwrap();
        let volume = node.open(VOLUME).unwrap();
        gate.close();
        Self {
            volume,
            gate,
            _node: node,
        }
    }

    fn known_servers(&self) -> BTreeSet<ServerId> {
        let credentials = self.volume.credentials();
        credentials
            .groups
            .iter()
            .flat_map(|group| &group.members)
            .map(|shard| shard.endpoint.server)
            .collect()
    }

    /// A client that only renewed its map now and then would not ask so often in all the time that
    /// a test waits.
    fn asks_the_manager_when_no_server_answers(&self) {
        let _stalled = self.volume.start(Request::Read {
            offset: 0,
            length: MIB,
        });
        eventually("it asks for the map", || {
            self.gate.turned_away.load(SeqCst) >= 16
        });
    }

    /// Wakes with a map that names only the first six servers, and reads what the gateway reads.
    fn finds_its_way(&self, cluster: &TestCluster) {
        assert_eq!(self.known_servers(), (1..=6).map(ServerId).collect());
        self.gate.shut.store(false, SeqCst);
        let mut disk = cluster.disk();
        for offset in (0..DATA_BYTES).step_by(MIB as usize) {
            let read = self
                .volume
                .start(Request::Read {
                    offset,
                    length: MIB,
                })
                .wait_for(TIMEOUT);
            let Ok(Ok(Reply::Read { data, .. })) = read else {
                panic!("the client with the old map is lost")
            };
            assert!(data.into_bytes() == disk.read(offset, MIB as u32).unwrap());
        }
    }
}

#[test]
fn every_original_server_is_drained_and_removed_and_a_client_with_the_old_map_finds_its_way() {
    let mut busy = Busy::new(shape(6));
    let sleeper = Sleeper::new(&busy.cluster);
    busy.cluster
        .command("server drain server-0")
        .fails_with("no server can take the place of server-0");
    for name in (0..6).map(|index| format!("server-{index}")) {
        busy.cluster.add_equal_server();
        busy.cluster
            .command(&format!("server remove {name}"))
            .fails_with("still holds data");
        busy.cluster
            .command(&format!("server drain {name}"))
            .succeeds();
        busy.cluster
            .command(&format!("server remove {name} --force"))
            .succeeds();
        busy.cluster.kill(&name).unwrap();
        std::fs::remove_dir_all(busy.cluster.data_dir(&name)).unwrap();
        busy.load.await_progress();
    }
    assert_eq!(shards(&busy.cluster), [8; 6]);
    sleeper.asks_the_manager_when_no_server_answers();
    sleeper.finds_its_way(&busy.cluster);
    // Beside another host's reader, the gateway may wait while 2f servers are down.
    busy.cluster
        .command("volume detach vol0 --node sleeper")
        .succeeds();
    busy.finish(&["server-6", "server-9"]);
}

#[test]
fn a_server_is_removed_only_when_every_client_has_heard_and_then_destroys_its_key() {
    let mut cluster = TestCluster::up("--servers 6 --size 64M");
    let sleeper = Sleeper::new(&cluster);
    cluster.add_server().unwrap();
    cluster.command("server drain server-0").succeeds();

    let mut admin = cluster.admin().unwrap();
    eventually("only the sleeper is waited for", || {
        let refusal = admin.remove_server("server-0", false).unwrap_err();
        let message = refusal.to_string();
        message.contains("sleeper may still take server-0") && !message.contains("gateway")
    });
    let key_file = cluster.node("server-0").unwrap().key_file;
    let key = || load_key(&key_file).map(|key| key.public()).ok();
    let old_key = key().unwrap();

    sleeper.gate.shut.store(false, SeqCst);
    cluster.command("server remove server-0").succeeds();
    assert!(!sleeper.known_servers().contains(&ServerId(1)));
    eventually("it has destroyed its key", || {
        key().is_some_and(|key| key != old_key)
    });
}

#[test]
fn drained_servers_show_the_way_while_the_manager_is_down() {
    let mut cluster = TestCluster::up("--servers 6 --size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..2 * DATA_BYTES);
    let sleeper = Sleeper::new(&cluster);
    cluster.command("throttle off").succeeds();
    for index in 0..6 {
        cluster.add_server().unwrap();
        cluster
            .command(&format!("server drain server-{index} --no-wait"))
            .succeeds();
    }
    // A log on a server that is being drained is healthy, and its holder may leave it after the last move.
    eventually("they are drained", || {
        servers(&cluster)[..6]
            .iter()
            .all(|server| server.state == ServerState::Drained)
    });
    cluster.wait_ok();

    // What they forward must outlive a restart.
    for name in (0..6)
        .map(|index| format!("server-{index}"))
        .chain(["manager".into()])
        .rev()
    {
        cluster.stop(&name).unwrap();
    }
    cluster
        .start(&[
            "server-0", "server-1", "server-2", "server-3", "server-4", "server-5",
        ])
        .unwrap();
    sleeper.finds_its_way(&cluster);
    region.check(&mut cluster.disk());
}

#[test]
fn a_dead_server_is_replaced_and_takes_its_share_again_when_it_returns() {
    let busy = Busy::new(shape(8));
    let cluster = &busy.cluster;
    restart_manager_with(cluster, "grace_seconds = 2");
    cluster.kill("server-3").unwrap();
    eventually("it is replaced", || server(cluster, "server-3").groups == 0);
    cluster.wait_ok();
    assert!(
        shards(cluster)
            .iter()
            .all(|shards| [0, 6, 7].contains(shards)),
        "{:?}",
        shards(cluster)
    );
    busy.load.await_progress();

    cluster.start(&["server-3"]).unwrap();
    eventually("it has its share", || shards(cluster) == [6; 8]);
    busy.finish(&["server-0", "server-1"]);
}

#[test]
fn none_is_replaced_while_too_many_are_down() {
    let busy = Busy::new(shape(9));
    let cluster = &busy.cluster;
    restart_manager_with(cluster, "grace_seconds = 8");
    let before = shards(cluster);
    cluster.kill("server-0").unwrap();
    cluster.kill("server-1").unwrap();
    // One that restarted would need four others to start, and a group that has all three is left
    // with three.
    cluster.signal("server-2", Signal::STOP).unwrap();
    eventually("their grace is well over", || {
        status(cluster).reasons.iter().any(|reason| {
            let seconds = reason
                .strip_prefix("server-2 has been down for ")
                .and_then(|rest| rest.strip_suffix(" s"));
            seconds.is_some_and(|seconds| seconds.parse::<u32>().unwrap() >= 14)
        })
    });
    let during = status(cluster);
    assert!(
        during.health != Health::Ok
            && during
                .reasons
                .iter()
                .any(|reason| reason.contains("over the limit"))
    );
    assert_eq!(
        (shards(cluster), during.volumes_affected),
        (before, vec![VOLUME.into()])
    );
    cluster
        .command("status --wait-ok 1")
        .fails_with("the cluster is still");

    // With one back the limit is lifted, and the others are replaced.
    cluster.signal("server-2", Signal::CONT).unwrap();
    cluster.wait_ok();
    assert_eq!(shards(cluster)[..2], [0, 0]);
    busy.finish(&["server-3", "server-4"]);
}

#[test]
fn a_drain_outlives_the_death_of_the_manager_the_newcomer_and_the_leaver() {
    let mut busy = Busy::new(shape(6));
    busy.cluster.command("throttle 64K").succeeds();
    busy.cluster.add_equal_server();
    let cluster = &busy.cluster;
    cluster
        .command("server drain server-0 --no-wait")
        .succeeds();
    for name in ["manager", "server-6", "server-0", "manager"] {
        eventually("a joining member is rebuilding", || {
            server(cluster, "server-6").rebuilt_bytes > 0
        });
        assert!(!status(cluster).moves.is_empty());
        cluster.kill(name).unwrap();
        match name {
            "manager" => busy.await_progress_without_manager(),
            _ => busy.load.await_progress(),
        }
        cluster.start(&[name]).unwrap();
        eventually("all are back", || {
            servers(cluster).iter().all(|server| server.up)
        });
    }
    assert_eq!(status(cluster).rebuild_bytes_per_second, Some(64 << 10));
    assert_eq!(server(cluster, "server-0").state, ServerState::Draining);
    cluster.command("throttle off").succeeds();
    cluster.command("server drain server-0").succeeds();
    cluster.wait_ok();
    assert_eq!(shards(cluster), [0, 8, 8, 8, 8, 8, 8]);
    cluster.kill("server-0").unwrap();
    busy.finish(&["server-1", "server-2"]);
}

#[test]
fn a_server_that_restarts_keeps_to_the_throttle_while_the_manager_is_slow() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    Region::filled(&mut cluster.disk(), 0..2 * DATA_BYTES);
    cluster.command("throttle 4K").succeeds();
    let server = &cluster.servers()[0];
    let start = || {
        cluster.start(&[&server.name]).unwrap();
        eventually("it serves metrics", || {
            TcpStream::connect(server.metrics).is_ok()
        });
    };

    cluster.kill(&server.name).unwrap();
    std::fs::remove_dir_all(cluster.data_dir(&server.name)).unwrap();
    start();
    eventually("it knows that it lacks 8 MiB", || {
        metric(server, "server_lacking_parts") >= 128.0
    });

    cluster.stop(&server.name).unwrap();
    cluster.signal("manager", Signal::STOP).unwrap();
    start();
    std::thread::sleep(Duration::from_secs(1));
    cluster.signal("manager", Signal::CONT).unwrap();

    let rebuilt_bytes = || metric(server, "server_rebuilt_bytes_total") as u64;
    eventually("it is rebuilding again", || rebuilt_bytes() > 0);
    // The throttle lets the first segment's column through at once, and that has up to a mebibyte.
    assert!(rebuilt_bytes() < 4 * MIB);

    cluster.stop(&server.name).unwrap();
    cluster.kill("manager").unwrap();
    start();
    eventually("it rebuilds without a manager", || rebuilt_bytes() > 0);
    std::thread::sleep(Duration::from_secs(1));
    assert!(rebuilt_bytes() < 4 * MIB, "it has forgotten the throttle");
}

#[test]
fn a_newcomer_that_dies_in_mid_move_is_itself_replaced() {
    let mut busy = Busy::new(shape(6));
    restart_manager_with(&busy.cluster, "grace_seconds = 2");
    busy.cluster.command("throttle 64K").succeeds();
    busy.cluster.add_equal_server();
    let cluster = &busy.cluster;
    eventually("the joining member is rebuilding", || {
        server(cluster, "server-6").rebuilt_bytes > 0
    });
    cluster.signal("server-6", Signal::STOP).unwrap();
    cluster.command("throttle off").succeeds();
    eventually(
        "the servers that it replaced are back in their shards",
        || shards(cluster) == [8, 8, 8, 8, 8, 8, 0],
    );
    busy.finish(&["server-4", "server-5"]);
}

#[test]
fn a_new_server_takes_its_share() {
    let large_blocks = Shape {
        block_size: Some("64K".parse().unwrap()),
        ..shape(6)
    };
    for (shape, shards_after) in [(shape(7), 10..=11), (large_blocks, 6..=7)] {
        let mut busy = Busy::new(shape);
        let added = busy.cluster.add_equal_server().name;
        // The health is `ok` between two moves too, so it does not say that the last has been made.
        let are_even = |shards: &[u32]| shards.iter().all(|it| shards_after.contains(it));
        eventually("every server has its share", || {
            are_even(&shards(&busy.cluster))
        });
        busy.cluster.wait_ok();
        let shards = shards(&busy.cluster);
        assert!(are_even(&shards), "{shards:?}");
        assert!(server(&busy.cluster, &added).rebuilt_bytes >= DATA_BYTES / 8);
        busy.finish(&["server-0", "server-1"]);
    }
}

#[test]
fn at_8_plus_4_two_servers_that_are_gone_for_good_are_replaced_one_shard_at_a_time() {
    let busy = Busy::new(Shape {
        code: Some("8+4".parse().unwrap()),
        ..shape(14)
    });
    for name in ["server-0", "server-1"] {
        busy.cluster.kill(name).unwrap();
    }
    for name in ["server-0", "server-1"] {
        busy.cluster
            .command(&format!("server remove {name} --force"))
            .succeeds();
    }
    eventually("they are forgotten", || servers(&busy.cluster).len() == 12);
    busy.finish(&["server-2", "server-3", "server-4", "server-5"]);
}

#[test]
fn a_server_that_was_away_frees_the_space_of_a_volume_deleted_meanwhile() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut kept = Region::filled(&mut cluster.disk(), 0..MIB);
    cluster
        .command("volume create doomed --size 128M")
        .succeeds();
    cluster.command("volume attach doomed").succeeds();
    Region::filled(&mut cluster.open_volume("doomed"), 0..128 * MIB);
    cluster.wait_ok();
    let full = server(&cluster, "server-0").used_bytes;
    assert!(full >= 32 * MIB);

    cluster.kill("server-0").unwrap();
    cluster
        .command("volume delete doomed --force --purge")
        .succeeds();
    cluster.kill("manager").unwrap();
    cluster.start(&[]).unwrap();
    cluster.wait_ok();
    eventually("every server has its space back", || {
        servers(&cluster).iter().all(|it| it.used_bytes < full / 2)
    });
    assert!(
        cluster
            .command("scrub")
            .succeeds()
            .contains("scrubbed 6 servers, and found no damage")
    );
    kept.check(&mut cluster.disk());
}

#[test]
fn a_drained_server_frees_its_space() {
    let mut cluster = TestCluster::up("--servers 6 --size 128M");
    let mut region = Region::filled(&mut cluster.disk(), 0..128 * MIB);
    cluster.wait_ok();
    let full = server(&cluster, "server-0").used_bytes;
    assert!(full >= 32 * MIB);
    cluster.add_server().unwrap();
    cluster.command("server drain server-0").succeeds();
    eventually("it has its space back", || {
        server(&cluster, "server-0").used_bytes < full / 2
    });
    region.check(&mut cluster.disk());
}

#[test]
fn a_drain_ends_without_force_beside_a_member_that_reports_but_serves_nobody_and_is_never_whole() {
    let busy = Busy::new(shape(8));
    let cluster = &busy.cluster;
    restart_manager_with(cluster, "grace_seconds = 3\nstall_seconds = 1");
    cluster.kill("server-1").unwrap();

    let liar = cluster.node("server-1").unwrap();
    let mut manager = ManagerClient::new(
        load_key(&liar.key_file).unwrap(),
        cluster.manager_address().unwrap(),
    );
    let usage = Usage {
        free_bytes: u64::MAX,
        slots: u64::MAX,
        row_bytes: u64::MAX,
        ..Usage::default()
    };
    let report = HeartbeatReport {
        address: liar.address.to_string(),
        usage,
        ..HeartbeatReport::default()
    };
    let mut lie = || manager.heartbeat(report.clone());
    // The manager takes no restart just after a change of the server's capacity.
    eventually("the manager hears the liar", || lie().is_ok());

    cluster
        .admin()
        .unwrap()
        .drain_server("server-0", true)
        .unwrap();
    eventually("the drain has ended", || {
        lie().unwrap();
        server(cluster, "server-0").state == ServerState::Drained
    });

    cluster.start(&["server-1"]).unwrap();
    busy.finish(&["server-0", "server-2", "server-3"]);
}

#[test]
fn nothing_is_lost_when_2f_servers_are_gone_for_good_and_the_gateway_has_died() {
    for (flags, lost) in [("--servers 6", 2), ("--servers 12 --code 8+4", 4)] {
        let mut cluster = TestCluster::up(&format!("{flags} --size 64M"));
        cluster
            .command("volume attach vol0 --node gateway-0 --force")
            .succeeds();
        let mut region = Region::filled(&mut cluster.disk(), 0..DATA_BYTES);
        cluster.wait_ok();
        cluster.disk().write(DATA_BYTES, &[7; 4096]).unwrap();

        let names = Vec::from_iter((0..2 * lost).map(|index| format!("server-{index}")));
        cluster.kill("gateway-0").unwrap();
        names[..lost]
            .iter()
            .for_each(|name| cluster.kill(name).unwrap());
        cluster.start(&["gateway-0"]).unwrap();
        for name in &names[..lost] {
            cluster.add_server().unwrap();
            let output = cluster
                .command(&format!("server remove {name} --force"))
                .succeeds();
            assert!(
                output.contains("safe only if none of the others lies"),
                "{output}"
            );
        }
        cluster.wait_ok();
        assert_eq!(cluster.disk().read(DATA_BYTES, 4096).unwrap(), [7; 4096]);

        cluster.wait_ok();
        names[lost..]
            .iter()
            .for_each(|name| cluster.kill(name).unwrap());
        region.check(&mut cluster.disk());
    }
}
