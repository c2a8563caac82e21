//! The steward fences a gateway that is in good health, which opens its volume again (H24).

use std::net::TcpStream;
use std::time::Duration;

use stonework_control::message::{self, NodeRequest, PROTOCOL, Reply, Request, Response};
use stonework_control::{ManagerClient, load_key};
use stonework_dev::{Signal, VOLUME};
use stonework_map::{Access, GrantId};
use stonework_nbd::Probe;
use stonework_net::Connection;

use crate::harness::{Load, MIB, TIMEOUT, TestCluster, eventually};

const GATEWAY: &str = "gateway-0";

/// Returns what has the steward fence the gateway, by saying under its key that it has run out of
/// quota.
fn prepare_fence(cluster: &TestCluster) -> impl FnOnce() {
    let key = load_key(&cluster.directory().join(format!("keys/{GATEWAY}.key"))).unwrap();
    let manager = cluster.manager_address().unwrap();
    let address = &manager.addresses[0];
    let mut link = Connection::connect(address, &key, &manager.key, PROTOCOL, TIMEOUT).unwrap();
    let mut client = ManagerClient::new(key, manager.clone());

    let refresh = Request::Node(NodeRequest::Refresh {
        attachment: client.watch(0, &[], Duration::ZERO).unwrap().list[0].id,
        grant: GrantId(u64::MAX),
        revision: 0,
    });
    link.send(&message::encode(&refresh)).unwrap();
    let response = link.receive(message::MAX_RESPONSE_BYTES).unwrap();
    let Ok(Reply::OpenAttachment(opened)) = message::decode::<Response>(&response).unwrap() else {
        panic!("the gateway does not have the volume open");
    };
    let opened = opened.verify(&manager.key).unwrap();

    let mut admin = cluster.admin().unwrap();
    move || {
        client.report_exhaustion(&opened).unwrap();
        eventually("the steward has fenced the gateway", || {
            admin.show_volume(VOLUME).unwrap().generation > opened.credentials.grant.generation
        });
    }
}

#[test]
fn a_busy_guest_keeps_its_connections_and_its_data_through_fences() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.restart_gateway_with("workers = 3");
    let load = Load::start(&cluster, 0..32 * MIB);
    let mut admin = cluster.admin().unwrap();
    let mut generation = || admin.show_volume(VOLUME).unwrap().generation.0;
    for _ in 0..4 {
        let before = generation();
        prepare_fence(&cluster)();
        eventually("the gateway has opened the volume again", || {
            generation() >= before + 2
        });
        load.await_progress();
    }
    load.finish();
}

/// N921. The gateway hears of the fence, and its request to open the volume again then gets another
/// attachment.
#[test]
fn behind_a_proxy_a_late_open_writes_nothing_after_a_fence_and_a_new_attachment() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.restart_gateway_with("behind_proxy = true");
    let mut admin = cluster.admin().unwrap();
    let departed = TcpStream::connect(cluster.nbd()).unwrap();
    departed.set_read_timeout(Some(TIMEOUT)).unwrap();
    departed.peek(&mut [0]).unwrap();
    cluster.disk().write(0, &[2; 4096]).unwrap();

    let fence = prepare_fence(&cluster);
    // By then the gateway has reported its close, and its watch is a long one.
    std::thread::sleep(Duration::from_secs(2));
    cluster.signal(GATEWAY, Signal::STOP).unwrap();
    fence();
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
