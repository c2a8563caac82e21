//! Connections that stay open and deliver nothing, so that neither end's kernel sees a fault.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::harness::{MIB, Region, TestCluster};

/// Forwards connections to `server`. Raising `era` makes those that are open swallow all that they
/// are given.
fn start_proxy(server: SocketAddr, era: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for front in listener.incoming().flatten() {
            let Ok(back) = TcpStream::connect(server) else {
                continue;
            };
            for (mut from, mut to) in [
                (front.try_clone().unwrap(), back.try_clone().unwrap()),
                (back, front),
            ] {
                let (own_era, era) = (era.load(Ordering::Relaxed), era.clone());
                std::thread::spawn(move || {
                    let mut buffer = vec![0; 64 << 10];
                    while let Ok(read @ 1..) = from.read(&mut buffer)
                        && (era.load(Ordering::Relaxed) != own_era
                            || to.write_all(&buffer[..read]).is_ok())
                    {}
                    to.shutdown(Shutdown::Both)
                });
            }
        }
    });
    address
}

#[test]
fn a_write_that_needs_a_dead_link_ends_once_it_is_dialled_again() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let (server, era) = (cluster.servers().remove(0), Arc::new(AtomicUsize::new(0)));
    let front = start_proxy(server.address, era.clone());
    cluster.stop(&server.name).unwrap();
    server
        .configure(|table| _ = table.insert("advertise".into(), front.to_string().into()))
        .unwrap();
    cluster.start(&[]).unwrap();
    cluster.wait_ok();

    // With another server gone, every write needs the one behind the proxy.
    cluster.restart_gateway_with("");
    cluster.kill("server-1").unwrap();
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..MIB);

    era.fetch_add(1, Ordering::Relaxed);
    region.fill(&mut disk);
    region.check(&mut disk);
    assert!(
        cluster.gateways()[0]
            .log_tail(100)
            .contains("answers nothing, so it is dialled again")
    );
}
