//! A quiet volume beside noisy ones, and beside a host that keeps the manager busy.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use stonework_client::{Access, Node, Request, Runtime};
use stonework_control::{ManagerClient, load_key};
use stonework_dev::Shape;
use stonework_map::{Incarnation, Petition};

use crate::harness::{Load, MIB, Region, Run, TestCluster, eventually, tool};

/// Runs `story` while each of `threads` calls what `prepare` has made for it again and again.
fn beside<F: FnMut() + Send>(
    threads: usize,
    prepare: impl Fn(usize) -> F,
    story: impl FnOnce() + Send,
) {
    let (is_over, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let steps = Vec::from_iter((0..threads).map(prepare));
    std::thread::scope(|scope| {
        for mut step in steps {
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    step();
                    rounds.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        let noise_goes_on = move || {
            let goal = rounds.load(Ordering::Relaxed) + 2 * threads as u64;
            eventually("the noise goes on", || {
                rounds.load(Ordering::Relaxed) >= goal
            });
        };
        let told = scope.spawn(move || {
            noise_goes_on();
            story();
            noise_goes_on();
        });
        let outcome = told.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

fn give_to_host(cluster: &TestCluster, volume: &str) {
    cluster
        .command(&format!("volume create {volume} --size 32M"))
        .succeeds();
    (cluster
        .admin()
        .unwrap()
        .attach(volume, "host", Access::Exclusive, false))
    .unwrap();
}

#[test]
fn a_quiet_guest_and_loud_volumes_all_go_on_where_hardly_any_request_may_wait() {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "limits.waiting_write_bytes = 1");
    let config = cluster.add_client("host").unwrap();
    let key = load_key(&config.key_file).unwrap();
    let node = Node::new(&Runtime::new().unwrap(), key, config.manager).unwrap();

    let loud = |number: usize| {
        let name = format!("loud{number}");
        give_to_host(&cluster, &name);
        let (volume, mut byte) = (node.open(&name).unwrap(), 0u8);
        move || {
            byte = byte.wrapping_add(1);
            let data = bytes::Bytes::from(vec![byte; 4 * MIB as usize]);
            let write = |at: u64| {
                volume.start(Request::Write {
                    offset: at * 4 * MIB,
                    data: data.clone(),
                })
            };
            [0, 1, 2, 3]
                .map(write)
                .into_iter()
                .for_each(|it| drop(it.wait().unwrap()));
            assert!(volume.read(0, 4 * data.len()).unwrap() == data.repeat(4));
        }
    };
    beside(4, loud, || drop(Load::start(&cluster, 0..4 * MIB).finish()));
}

#[test]
fn a_gateway_restarts_beside_a_host_that_opens_its_volumes_in_a_loop_on_all_its_links() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let config = cluster.add_client("host").unwrap();
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);

    let opener = |number: usize| {
        let name = format!("loop{}", number / 2);
        if number.is_multiple_of(2) {
            give_to_host(&cluster, &name);
        }
        let mut manager = config.client().unwrap();
        let mut found = manager.find(&name).unwrap();
        move || {
            let (incarnation, record) = (Incarnation(rand::random()), &found.credentials.volume);
            let open = Petition::Open {
                incarnation,
                after: record.generation,
            };
            match manager.petition(found.attachment.id, record.id, open) {
                Ok(credentials) => found.credentials = credentials,
                Err(_) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
    };
    beside(60, opener, || {
        cluster.kill("gateway-0").unwrap();
        cluster.start(&["gateway-0"]).unwrap();
        region.check(&mut cluster.disk());
        Region::filled(&mut cluster.disk(), 16 * MIB..48 * MIB).check(&mut cluster.disk());
    });
}

#[test]
fn idle_links_make_way_when_the_manager_is_short_of_descriptors() {
    let cluster = TestCluster::up("--code 4+2 --servers 6 --size 64M");
    let pid = cluster.manager().pid().unwrap();
    let mut limit = tool("prlimit");
    limit
        .args([&format!("--pid={pid}"), "--nofile=256:"])
        .succeeds();

    let mut callers = Vec::new();
    for host in 0..8 {
        let config = cluster.add_client(&format!("host-{host}")).unwrap();
        let key = load_key(&config.key_file).unwrap();
        let caller = ManagerClient::new(key, config.manager);
        callers.extend(vec![caller; 50]);
    }
    for _ in 0..2 {
        for caller in &mut callers {
            caller.watch(0, &[], Duration::ZERO).unwrap();
        }
    }
    cluster.wait_ok();
}
