//! The steward deposes a gateway that has only paused, which opens its volume again.

use std::net::TcpStream;

use stonework_control::{ManagerClient, load_key};
use stonework_dev::{Signal, VOLUME};
use stonework_map::{Access, Credentials};
use stonework_nbd::Probe;

use crate::harness::{Load, MIB, TIMEOUT, TestCluster, eventually};

const GATEWAY: &str = "gateway-0";

/// What the manager would tell the first gateway now.
pub fn credentials(cluster: &TestCluster) -> Credentials {
    let key = load_key(&cluster.directory().join(format!("keys/{GATEWAY}.key"))).unwrap();
    let mut client = ManagerClient::new(key, cluster.manager_address().unwrap());
    client.find(VOLUME).unwrap().credentials
}

/// Leaves the gateway paused.
fn have_steward_depose(cluster: &TestCluster) {
    cluster.signal(GATEWAY, Signal::STOP).unwrap();
    eventually("the steward has closed the log", || {
        credentials(cluster).volume.is_idle()
    });
}

#[test]
fn a_busy_guest_keeps_its_connections_and_its_data_through_fences() {
    let cluster = crate::closing::cluster("holder_grace_seconds = 1");
    cluster.restart_gateway_with("workers = 3");
    let load = Load::start(&cluster, 0..32 * MIB);
    for _ in 0..4 {
        have_steward_depose(&cluster);
        cluster.signal(GATEWAY, Signal::CONT).unwrap();
        load.await_progress();
    }
    load.finish();
}

/// The gateway hears of the fence, and its request to open the volume again then gets another
/// attachment.
#[test]
fn behind_a_proxy_a_late_open_writes_nothing_after_a_fence_and_a_new_attachment() {
    let cluster = crate::closing::cluster("holder_grace_seconds = 1");
    cluster.restart_gateway_with("behind_proxy = true");
    let mut admin = cluster.admin().unwrap();
    let departed = TcpStream::connect(cluster.nbd()).unwrap();
    departed.set_read_timeout(Some(TIMEOUT)).unwrap();
    departed.peek(&mut [0]).unwrap();
    cluster.disk().write(0, &[2; 4096]).unwrap();

    have_steward_depose(&cluster);
    admin.detach(VOLUME, None).unwrap();
    admin
        .attach(VOLUME, GATEWAY, Access::Exclusive, false)
        .unwrap();
    cluster.signal(GATEWAY, Signal::CONT).unwrap();
    cluster.attachment_uri(VOLUME, GATEWAY).unwrap();

    let _ = Probe::open(departed, VOLUME).and_then(|mut disk| disk.write(0, &[1; 4096]));
    assert!(
        cluster.disk().read(0, 4096).unwrap() == [2; 4096],
        "a departed client's write replaced its successor's acknowledged one"
    );
}
