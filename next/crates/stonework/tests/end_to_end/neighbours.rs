//! A noisy volume beside a quiet one.

use std::time::{Duration, Instant};

use stonework_client::{Access, Node, Request, Runtime};
use stonework_control::load_key;
use stonework_dev::Shape;

use crate::harness::{MIB, Region, Run, TestCluster, eventually};

#[test]
fn a_loud_volume_eases_off_for_a_neighbour_but_not_on_the_word_of_f_servers() {
    let shape = Shape {
        servers: Some(6),
        ..Shape::default()
    };
    let cluster = TestCluster::with_servers_configured(shape, "limits.ease_loud_volumes = false");
    let let_plead = |name: &str| {
        cluster.stop(name).unwrap();
        // With no delay allowed, a server has no room whenever it has work, however fast the
        // machine is.
        let limits = toml::toml! { max_queue_delay_microseconds = 0 };
        cluster
            .node(name)
            .unwrap()
            .configure(|table| _ = table.insert("limits".into(), limits.into()))
            .unwrap();
        cluster.start(&[name]).unwrap();
        cluster.wait_ok();
    };
    let config = cluster.add_client("host").unwrap();
    cluster.command("volume create noisy --size 64M").succeeds();
    cluster
        .admin()
        .unwrap()
        .attach("noisy", "host", Access::Exclusive, false)
        .unwrap();
    let node = Node::new(
        &Runtime::new().unwrap(),
        load_key(&config.key_file).unwrap(),
        config.manager,
    )
    .unwrap();
    let (noisy, mut quiet, mut region) = (
        node.open("noisy").unwrap(),
        cluster.disk(),
        Region::new(0..4096),
    );

    // Reads of what was never written are much work, by a server's count, even on a slow machine.
    let mut is_flow_limited_in_a_second = |has_neighbour: bool| {
        let (before, started) = (node.counters().flow_limited, Instant::now());
        while started.elapsed() < Duration::from_secs(1) {
            let reads: Vec<_> = (0..4)
                .map(|at| {
                    noisy.start(Request::Read {
                        offset: at * MIB,
                        length: MIB,
                    })
                })
                .collect();
            if has_neighbour {
                region.check(&mut quiet);
            }
            reads
                .into_iter()
                .for_each(|read| drop(read.wait().unwrap()));
        }
        node.counters().flow_limited > before
    };
    let_plead("server-0");
    assert!(!is_flow_limited_in_a_second(true));
    ["server-1", "server-2"].into_iter().for_each(let_plead);
    eventually("it eases off", || is_flow_limited_in_a_second(true));
    eventually("it has the servers to itself again", || {
        !is_flow_limited_in_a_second(false)
    });
}
