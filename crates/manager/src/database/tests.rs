//! Several leaders of one real etcd, some of them behind a network that loses and delays.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use super::etcd_client::Client;
use super::{Change, Database, DatabaseError, Etcd, Row};
use crate::EtcdConfig;

const TIMEOUT: Duration = Duration::from_secs(120);

struct Member {
    process: Child,
    address: SocketAddr,
    _directory: tempfile::TempDir,
}

impl Member {
    fn start() -> Self {
        let host = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        let directory = tempfile::tempdir().unwrap();
        let url = |port| format!("http://{host}:{port}");
        let mut etcd = Command::new("etcd");
        etcd.args([
            "--listen-client-urls",
            &url(22379),
            "--advertise-client-urls",
            &url(22379),
        ]);
        etcd.args(["--listen-peer-urls", &url(22380), "--data-dir"])
            .arg(directory.path());
        let process = etcd.stderr(Stdio::null()).spawn().unwrap();
        Self {
            process,
            address: (host, 22379).into(),
            _directory: directory,
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn config(address: SocketAddr) -> EtcdConfig {
    serde_json::from_value(serde_json::json!({ "endpoints": [format!("http://{address}")] }))
        .unwrap()
}

/// Takes over as soon as the last leader has been silent for long enough.
fn leader(address: SocketAddr) -> Etcd {
    let mut etcd = Etcd::new(&config(address)).unwrap();
    let started = Instant::now();
    while !matches!(etcd.try_lead(), Ok(true)) {
        assert!(started.elapsed() < TIMEOUT, "nobody could take the lead");
        thread::sleep(Duration::from_millis(50));
    }
    etcd
}

/// Stands between a manager and etcd.
#[derive(Default)]
struct Network {
    answers_to_lose: AtomicUsize,
    /// Requests wait while this is locked for writing, and arrive even if their senders have given
    /// up.
    gate: RwLock<()>,
}

impl Network {
    fn to(member: SocketAddr) -> (Arc<Self>, SocketAddr) {
        let network = Arc::new(Self::default());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let shared = network.clone();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(member) else {
                    continue;
                };
                let asking = shared.clone();
                let answering = shared.clone();
                let near_again = near.try_clone().unwrap();
                let far_again = far.try_clone().unwrap();
                thread::spawn(move || credentials(near, far, || asking.gate.read().is_ok()));
                let keeps = move || {
                    answering
                        .answers_to_lose
                        .fetch_update(SeqCst, SeqCst, |n| n.checked_sub(1))
                        .is_err()
                };
                thread::spawn(move || credentials(far_again, near_again, keeps));
            }
        });
        (network, address)
    }
}

fn credentials(
    mut from: TcpStream,
    mut to: TcpStream,
    allows: impl Fn() -> bool,
) -> io::Result<()> {
    let mut buffer = [0; 4096];
    loop {
        match from.read(&mut buffer)? {
            0 => return Ok(()),
            length if allows() => to.write_all(&buffer[..length])?,
            _ => return to.shutdown(Shutdown::Both),
        }
    }
}

fn set(value: &str) -> [Change; 1] {
    [(b"key".into(), Some(value.into()))]
}

fn holding(value: &str) -> [Row; 1] {
    [(b"key".into(), value.into())]
}

#[test]
fn a_commit_whose_answer_is_lost_is_made_once_and_keeps_the_lead() {
    let member = Member::start();
    let (network, address) = Network::to(member.address);
    let mut etcd = leader(address);
    let revision = || {
        Client::new(&config(member.address), TIMEOUT)
            .unwrap()
            .get(b"any")
            .unwrap()
            .revision
    };
    let before = revision();
    network.answers_to_lose.store(1, SeqCst);
    etcd.commit(&set("one")).unwrap();
    assert_eq!(
        (network.answers_to_lose.load(SeqCst), revision()),
        (0, before + 1)
    );
    etcd.commit(&set("two")).unwrap();
    assert_eq!(etcd.load().unwrap(), holding("two"));
}

#[test]
fn a_leader_that_was_cut_off_commits_nothing_and_confirms_nothing() {
    let member = Member::start();
    let (network, address) = Network::to(member.address);
    let mut old = leader(address);
    let cut = network.gate.write().unwrap();
    let unsure = thread::spawn(move || (old.commit(&set("delayed")), old));
    let mut new = leader(member.address);
    new.commit(&set("new")).unwrap();
    let (outcome, mut old) = unsure.join().unwrap();
    assert!(outcome.is_err());

    drop(cut);
    assert!(matches!(
        old.commit(&set("late")),
        Err(DatabaseError::Fenced)
    ));
    assert!(matches!(old.confirm(true), Err(DatabaseError::Fenced)));
    assert_eq!(new.load().unwrap(), holding("new"));
}

#[test]
fn a_leader_finds_that_it_has_lost_the_lead_before_it_answers_however_recent_its_last_commit() {
    let member = Member::start();
    leader(member.address).resign();
    let mut old = Etcd::new(&EtcdConfig {
        takeover_seconds: 3600.try_into().unwrap(),
        ..config(member.address)
    })
    .unwrap();
    assert!(old.try_lead().unwrap());
    leader(member.address);
    assert!(matches!(old.confirm(true), Err(DatabaseError::Fenced)));
}

#[test]
fn a_commit_far_over_the_limits_of_etcd_is_all_or_nothing() {
    let member = Member::start();
    let rows: Vec<Row> = (0..40_000u32)
        .map(|number| (number.to_be_bytes().into(), vec![number as u8; 200]))
        .collect();
    let changes: Vec<Change> = rows
        .iter()
        .cloned()
        .map(|(key, value)| (key, Some(value)))
        .collect();
    let removals: Vec<Change> = rows.iter().map(|(key, _)| (key.clone(), None)).collect();
    let back_up = || Etcd::new(&config(member.address)).unwrap().load().unwrap();

    // One leader stops just after the step that commits, and the next just before.
    let mut first = leader(member.address);
    first
        .stage(&changes)
        .and_then(|()| first.commit_staged())
        .unwrap();
    first.resign();
    assert!(back_up() == rows);
    let mut second = leader(member.address);
    second.stage(&removals).unwrap();
    second.resign();
    assert!(back_up() == rows);

    let mut client = Client::new(&config(member.address), TIMEOUT).unwrap();
    let revision = client.get(b"any").unwrap().revision;
    client.compact(revision).unwrap();
    let mut third = leader(member.address);
    assert!(third.load().unwrap() == rows);
    third.commit(&removals[1000..2000]).unwrap();
    assert!(third.load().unwrap() == [&rows[..1000], &rows[2000..]].concat());
}

#[test]
fn a_standby_has_the_rows_of_the_leader_that_it_replaces_and_never_earlier_ones() {
    let member = Member::start();
    let mut first = leader(member.address);
    first.commit(&set("one")).unwrap();

    // This one has read the rows when the leader turns out to be alive.
    let mut second = Etcd::new(&EtcdConfig {
        takeover_seconds: 3600.try_into().unwrap(),
        ..config(member.address)
    })
    .unwrap();
    assert!(!second.try_lead().unwrap());
    second.read_ahead_now();
    first.commit(&set("two")).unwrap();
    first.resign();
    assert!(second.try_lead().unwrap());
    assert_eq!(second.load().unwrap(), holding("two"));

    let mut third = Etcd::new(&config(member.address)).unwrap();
    assert!(!third.try_lead().unwrap());
    third.read_ahead_now();
    while !third.try_lead().unwrap() {
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(third.take_read_ahead().unwrap().unwrap(), holding("two"));
}

#[test]
fn a_flood_of_commits_does_not_pile_up_history() {
    let member = Member::start();
    let mut etcd = leader(member.address);
    let mut client = Client::new(&config(member.address), TIMEOUT).unwrap();
    let first = client.get(b"any").unwrap().revision;
    for is_kept in [true, false] {
        etcd.history_left_bytes = 100_000;
        etcd.commit(&set(&"x".repeat(60_000))).unwrap();
        etcd.commit(&set(&"y".repeat(60_000))).unwrap();
        assert_eq!(client.list(b"/", b"/", 1, first).is_ok(), is_kept);
    }
}
