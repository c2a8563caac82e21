//! The steward deposes a gateway that has only paused, which opens its volume again.

use stonework_control::{ManagerClient, load_key};
use stonework_dev::{Signal, VOLUME};
use stonework_map::Credentials;

use crate::harness::{Load, MIB, TestCluster, eventually};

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
