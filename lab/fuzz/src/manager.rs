//! Fuzzes a live manager with whatever a registered server or gateway can send. The manager must go
//! on responding to its admin.
//!
//! All inputs share one manager, because setting one up for each would take too long. A failure may
//! therefore depend on earlier inputs.

use std::sync::atomic::AtomicBool;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use stonework_control::message::{self, NodeRequest, Reply, Request, Response};
use stonework_control::{
    HeartbeatReport, ManagerAddress, ManagerClient, Role, VolumeSpec, create_key,
};
use stonework_manager::{Config, Service};
use stonework_map::{Access, DiskId, NodeKey};
use stonework_net::Connection;

use crate::fixtures::{BLOCK_BYTES, FIXTURES, WIDTH};

const TIMEOUT: Duration = Duration::from_secs(60);
/// The manager may hold a long poll without responding. It has then handled the request all the
/// same, so a short wait is enough.
const GLANCE: Duration = Duration::from_millis(2);

struct Cluster {
    address: ManagerAddress,
    admin: Mutex<ManagerClient>,
}

static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let key_file = directory.path().join("key");
    let (key, admin_key) = (
        create_key(&key_file).unwrap().public(),
        FIXTURES.manager.clone(),
    );
    let config = Config::new(
        key_file,
        ([127, 0, 0, 1], 0).into(),
        directory.path().join("data"),
        vec![admin_key.public()],
    );
    stonework_control::NewClusterMark::of(&config.data_dir)
        .set()
        .unwrap();
    let service = Service::start(config).unwrap();
    let address = ManagerAddress {
        addresses: vec![service.address().to_string()],
        key,
    };
    std::thread::spawn(move || service.run(&AtomicBool::new(false)));

    let mut admin = ManagerClient::new(admin_key, address.clone()).with_timeout(TIMEOUT);
    for (index, key) in FIXTURES.keys[..WIDTH].iter().enumerate() {
        admin
            .add_server(&format!("s{index}"), key.public(), &format!("rack{index}"))
            .unwrap();
        let mut server = ManagerClient::new(key.clone(), address.clone()).with_timeout(TIMEOUT);
        let mut cursor = server.heartbeat(plain_report(index)).unwrap().cursor;
        std::thread::spawn(move || {
            while let Ok(orders) = server.heartbeat(HeartbeatReport {
                cursor,
                durable_through: cursor.received_through,
                ..plain_report(index)
            }) {
                cursor = orders.cursor;
            }
        });
    }
    admin
        .add_node("g", FIXTURES.keys[WIDTH].public(), Role::Gateway)
        .unwrap();
    let code = FIXTURES.credentials[0].volume.code;
    admin
        .create_volume(VolumeSpec {
            name: "v".into(),
            size_bytes: 1 << 30,
            block_bytes: BLOCK_BYTES as u32,
            code,
        })
        .unwrap();
    admin.attach("v", "g", Access::Exclusive, false).unwrap();
    admin.start_scrub().unwrap();
    Cluster {
        address,
        admin: Mutex::new(admin),
    }
});

fn plain_report(index: usize) -> HeartbeatReport {
    HeartbeatReport {
        address: format!("s{index}:1"),
        disk: DiskId(index as u64),
        ..HeartbeatReport::default()
    }
}

pub(crate) fn run(input: &[u8]) {
    let (mut link, request) = match message::decode(input) {
        Ok(Request::Heartbeat(mut report)) => {
            let mut link = dial(&FIXTURES.keys[usize::from(input[input.len() - 1]) % 2]);
            // A reading of the records has a random name, which no input could guess.
            if let Some(Ok(Reply::ManagerCommands(orders))) = call(
                &mut link,
                &Request::Heartbeat(plain_report(0).into()),
                TIMEOUT,
            ) && report.cursor.stream == 0
            {
                report.cursor.stream = orders.cursor.stream;
            }
            (link, Request::Heartbeat(report))
        }
        Ok(request @ Request::Node(_)) => (dial(&FIXTURES.keys[WIDTH]), request),
        Ok(
            request @ (Request::Admin(_)
            | Request::Once(..)
            | Request::Join { .. }
            | Request::Rows { .. }
            | Request::Vouch(_)),
        ) => {
            let answer = call(
                &mut dial(&FIXTURES.keys[input.len() % (WIDTH + 2)]),
                &request,
                TIMEOUT,
            );
            return assert!(
                !matches!(answer, Some(Ok(_))),
                "{request:?} was obeyed, and came from no admin"
            );
        }
        Err(_) => return,
    };
    let may_be_held = matches!(
        request,
        Request::Heartbeat(_) | Request::Node(NodeRequest::Watch { .. })
    );
    call(
        &mut link,
        &request,
        if may_be_held { GLANCE } else { TIMEOUT },
    );

    let mut admin = CLUSTER.admin.lock().unwrap();
    admin.status().unwrap();
    assert_eq!(admin.list_servers().unwrap().len(), WIDTH);
    assert_eq!(admin.list_volumes().unwrap().len(), 1);
}

fn dial(key: &NodeKey) -> Connection {
    let ManagerAddress {
        addresses,
        key: manager,
    } = &CLUSTER.address;
    Connection::connect(&addresses[0], key, manager, message::PROTOCOL, TIMEOUT).unwrap()
}

fn call(link: &mut Connection, request: &Request, timeout: Duration) -> Option<Response> {
    link.send(&message::encode(request)).ok()?;
    link.set_timeout(timeout);
    Some(message::decode(&link.receive(message::MAX_RESPONSE_BYTES).ok()?).unwrap())
}
