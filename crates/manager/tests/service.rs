//! The manager on a real socket and a real database.

use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use stonework_control::message::{self, PROTOCOL, Response};
use stonework_control::{ManagerAddress, ManagerClient, RefusalKind, Role, load_or_create_key};
use stonework_manager::{Config, Service};
use stonework_map::NodeKey;
use stonework_net::Connection;

const TIMEOUT: Duration = Duration::from_secs(120);
const ADMIN: u8 = 100;
const GATEWAY: u8 = 101;

fn key(number: u8) -> NodeKey {
    NodeKey::from_seed([number; 32])
}

fn config(directory: &Path, key_file: &str) -> Config {
    let key_file = directory.join(key_file);
    if !key_file.exists() {
        stonework_control::NewClusterMark::of(&directory.join("data"))
            .set()
            .unwrap();
    }
    load_or_create_key(&key_file).unwrap();
    Config::new(
        key_file,
        ([127, 0, 0, 1], 0).into(),
        directory.join("data"),
        vec![key(ADMIN).public()],
    )
}

struct Running {
    address: ManagerAddress,
    shutdown: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Running {
    fn start(directory: &Path) -> Self {
        let config = config(directory, "manager.key");
        let key = load_or_create_key(&config.key_file).unwrap().public();
        let service = Service::start(config).unwrap();
        let address = ManagerAddress {
            addresses: vec![service.address().to_string()],
            key,
        };
        let shutdown = Arc::new(AtomicBool::new(false));
        let flag = shutdown.clone();
        Self {
            address,
            shutdown,
            thread: std::thread::spawn(move || service.run(&flag).unwrap()),
        }
    }

    fn client(&self, number: u8) -> ManagerClient {
        ManagerClient::new(key(number), self.address.clone()).with_timeout(TIMEOUT)
    }

    fn stop(self) {
        self.shutdown.store(true, Ordering::Relaxed);
        self.thread.join().unwrap();
    }
}

#[test]
fn a_second_manager_and_another_key_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let refusal = |key_file| {
        Service::start(config(directory.path(), key_file))
            .err()
            .unwrap()
            .to_string()
    };
    let manager = Running::start(directory.path());
    manager.client(ADMIN).status().unwrap();
    assert!(refusal("manager.key").contains("in use by another manager"));
    manager.stop();
    assert!(refusal("other.key").contains("belongs to the manager with the key"));
}

#[test]
fn a_database_in_another_format_is_refused_and_left_as_it_is() {
    let directory = tempfile::tempdir().unwrap();
    let manager = Running::start(directory.path());
    manager
        .client(ADMIN)
        .add_node("g", key(GATEWAY).public(), Role::Gateway)
        .unwrap();
    manager.stop();
    let rename_row = |from: &[u8], to: &[u8]| {
        let database = redb::Database::open(directory.path().join("data/manager.redb")).unwrap();
        let transaction = database.begin_write().unwrap();
        let mut rows = transaction
            .open_table(redb::TableDefinition::<&[u8], &[u8]>::new("rows"))
            .unwrap();
        let value = rows.remove(from).unwrap().unwrap().value().to_vec();
        rows.insert(to, value.as_slice()).unwrap();
        drop(rows);
        transaction.commit().unwrap();
    };
    rename_row(b"meta 9", b"meta 8");
    let refusal = Service::start(config(directory.path(), "manager.key"))
        .err()
        .unwrap()
        .to_string();
    assert!(
        refusal.contains("not in a format that this release knows\nhint: "),
        "{refusal}"
    );
    rename_row(b"meta 8", b"meta 9");
    let manager = Running::start(directory.path());
    assert_eq!(manager.client(ADMIN).list_nodes().unwrap().len(), 1);
    manager.stop();
}

/// Release 0.1 wrote format 7, and the previews of this one format 8.
#[test]
fn an_earlier_database_is_refused_untouched() {
    for meta_key in [b"meta 7", b"meta 8"] {
        let directory = tempfile::tempdir().unwrap();
        Running::start(directory.path()).stop();
        let data = directory.path().join("data");
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::create_dir(&data).unwrap();

        let file = data.join("manager.redb");
        let database = redb::Database::create(&file).unwrap();
        let transaction = database.begin_write().unwrap();
        let rows = transaction.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("rows"));
        rows.unwrap().insert(&meta_key[..], &[0; 99][..]).unwrap();
        transaction.commit().unwrap();
        drop(database);

        let before = std::fs::read(&file).unwrap();
        let refusal = Service::start(config(directory.path(), "manager.key")).err();
        assert!(refusal.unwrap().to_string().contains("not in a format"));
        assert!(std::fs::read(&file).unwrap() == before);
        assert_eq!(std::fs::read_dir(&data).unwrap().count(), 1);
    }
}

#[test]
fn a_back_up_replaces_only_its_own_clusters() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [own, other] = directories.each_ref().map(|directory| {
        Running::start(directory.path()).stop();
        config(directory.path(), "manager.key")
    });
    let file = directories[0].path().join("backup");
    for _ in 0..2 {
        stonework_manager::back_up(&own, &file).unwrap();
    }

    let before = std::fs::read(&file).unwrap();
    let refusal = stonework_manager::back_up(&other, &file).unwrap_err();
    assert!(refusal.to_string().contains("another cluster"), "{refusal}");
    assert!(std::fs::read(&file).unwrap() == before);
}

/// The row is changed through redb, so that only the manager's own checksum can tell, as in etcd.
#[test]
fn a_back_up_does_not_copy_damage() {
    let directory = tempfile::tempdir().unwrap();
    let manager = Running::start(directory.path());
    manager
        .client(ADMIN)
        .add_node("g", key(GATEWAY).public(), Role::Gateway)
        .unwrap();
    manager.stop();
    let config = config(directory.path(), "manager.key");
    let file = directory.path().join("backup");
    stonework_manager::back_up(&config, &file).unwrap();
    let good = std::fs::read(&file).unwrap();

    let database = redb::Database::open(directory.path().join("data/manager.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let table = redb::TableDefinition::<&[u8], &[u8]>::new("rows");
    let mut rows = transaction.open_table(table).unwrap();
    let node = &b"n\x01\0\0\0g"[..];
    let mut value = rows.remove(node).unwrap().unwrap().value().to_vec();
    value[0] ^= 1;
    rows.insert(node, value.as_slice()).unwrap();
    drop(rows);
    transaction.commit().unwrap();
    drop(database);

    let refusals = [
        stonework_manager::back_up(&config, &file)
            .err()
            .map(|it| it.to_string()),
        Service::start(config).err().map(|it| it.to_string()),
    ];
    for refusal in refusals {
        assert!(refusal.unwrap().contains("is damaged\nhint: "));
    }
    assert!(std::fs::read(&file).unwrap() == good);
}

#[test]
fn unknown_peers_and_garbage_get_nothing_and_harm_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let manager = Running::start(directory.path());
    let address = &manager.address.addresses[0];
    TcpStream::connect(address)
        .unwrap()
        .write_all(&[0xff; 1000])
        .unwrap();
    assert!(manager.client(9).list_volumes().is_err());

    for frame in [
        &[][..],
        &[9, 0],
        &[message::VERSION, 200],
        &[message::VERSION, 1, 3, 255, 255, 255, 255],
    ] {
        let mut link = Connection::connect(
            address,
            &key(ADMIN),
            &manager.address.key,
            PROTOCOL,
            TIMEOUT,
        )
        .unwrap();
        link.send(frame).unwrap();
        let response: Response = message::decode(&link.receive(1 << 20).unwrap()).unwrap();
        assert_eq!(response.unwrap_err().kind, RefusalKind::Invalid);
    }
    assert!(manager.client(ADMIN).list_volumes().unwrap().is_empty());
    manager.stop();
}

/// On etcd, the first of these managers is a standby that was started too early.
#[test]
fn a_new_cluster_keeps_no_row_of_a_manager_that_found_the_database_empty() {
    let directory = tempfile::tempdir().unwrap();
    let mark = stonework_control::NewClusterMark::of(&directory.path().join("data"));
    load_or_create_key(&directory.path().join("manager.key")).unwrap();
    let manager = Running::start(directory.path());
    // The response follows the commit of the start.
    let refused = manager.client(ADMIN).list_servers().unwrap_err();
    assert_eq!(refused.refusal(), Some(RefusalKind::Unavailable));
    manager.stop();

    mark.set().unwrap();
    let manager = Running::start(directory.path());
    (manager.client(ADMIN))
        .add_node("g", key(GATEWAY).public(), Role::Gateway)
        .unwrap();
    manager.stop();

    let manager = Running::start(directory.path());
    assert_eq!(manager.client(ADMIN).list_nodes().unwrap().len(), 1);
    manager.stop();
}
