//! Several managers on etcd, of which the leader and etcd's members are killed and paused under
//! load.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use stonework_control::message::{
    self, AdminRequest, NodeRequest, PROTOCOL, Reply, Request, Response,
};
use stonework_control::{NodeConfig, load_key};
use stonework_dev::Signal;
use stonework_map::{Access, Credentials, Incarnation, Petition};
use stonework_net::Connection;

use crate::backups::open;
use crate::harness::{
    Load, MANAGERS, MEMBERS, MIB, Region, Run, TIMEOUT, TestCluster, eventually, stonework, tool,
};

const FLAGS: &str = "--code 4+2 --servers 6 --size 64M";

/// With one try of each command.
#[track_caller]
fn a_new_volume_works(cluster: &TestCluster, name: &str) {
    cluster
        .command(&format!("volume create {name} --size 4M"))
        .succeeds();
    cluster.command(&format!("volume attach {name}")).succeeds();
    let mut disk = cluster.open_volume(name);
    Region::filled(&mut disk, 0..MIB).check(&mut disk);
}

#[test]
fn attach_works_while_managers_and_members_of_etcd_fail() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);

    let killed = cluster.manager_that_leads();
    cluster.kill(killed).unwrap();
    a_new_volume_works(&cluster, "after-a-kill");
    cluster.start_manager(killed);

    let paused = cluster.manager_that_leads();
    cluster.signal(paused, Signal::STOP).unwrap();
    a_new_volume_works(&cluster, "during-a-pause");
    cluster.signal(paused, Signal::CONT).unwrap();

    // Managers begin with the first member, and the other that matters is the one that leads.
    for (member, volume) in [
        (Some(MEMBERS[0]), "without-a-member"),
        (None, "without-its-leader"),
    ] {
        let member = member.unwrap_or_else(|| cluster.member_that_leads());
        cluster.kill(member).unwrap();
        a_new_volume_works(&cluster, volume);
        cluster.start_member(member);
        eventually("it is back", || {
            cluster
                .etcdctl(member, "endpoint health")
                .output()
                .unwrap()
                .status
                .success()
        });
    }

    let hung = cluster.member_that_leads();
    cluster.signal(hung, Signal::STOP).unwrap();
    a_new_volume_works(&cluster, "while-its-leader-hangs");
    cluster.signal(hung, Signal::CONT).unwrap();

    let backup = stonework("manager backup --json --config")
        .arg(cluster.manager().config)
        .arg(cluster.path("b"))
        .json();
    assert_eq!(backup["volumes"], 6);
    load.finish();
    cluster.wait_ok();
}

#[test]
fn without_etcd_or_without_a_certificate_nothing_is_answered_and_guests_go_on() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let load = Load::start(&cluster, 0..32 * MIB);
    let config = std::fs::read_to_string(cluster.manager().config).unwrap();
    let bare = cluster.manager().config.with_file_name("bare.toml");
    std::fs::write(
        &bare,
        config
            .lines()
            .filter(|line| !line.contains("../client."))
            .collect::<Vec<_>>()
            .join("\n"),
    )
    .unwrap();
    stonework("manager backup --config")
        .arg(bare)
        .arg(cluster.path("b"))
        .fails_with("cannot use etcd");

    MEMBERS[..2]
        .iter()
        .for_each(|member| cluster.kill(member).unwrap());
    let mut admin = cluster
        .admin()
        .unwrap()
        .with_timeout(Duration::from_secs(1));
    assert!(admin.list_volumes().is_err());
    load.await_progress();

    cluster.start_member(MEMBERS[0]);
    cluster.manager_that_leads();
    a_new_volume_works(&cluster, "afterwards");
    load.finish();
}

/// All that any manager has let out, under each number that must stand for one thing only.
#[derive(Default)]
struct Ledger(Mutex<BTreeMap<String, String>>);

impl Ledger {
    fn note(&self, number: String, thing: impl Debug) {
        let thing = format!("{thing:?}");
        let earlier = self.0.lock().unwrap().insert(number.clone(), thing.clone());
        assert!(
            earlier.as_ref().is_none_or(|it| *it == thing),
            "{number} is both\n{}\nand\n{thing}",
            earlier.unwrap()
        );
    }

    fn note_open(&self, credentials: &Credentials) {
        let volume = &credentials.volume;
        if let Some(user) = volume.user {
            self.note(format!("generation {}", volume.generation), user);
        }
        self.note(format!("revision {}", volume.revision), volume);
        for group in &credentials.groups {
            self.note(
                format!("revision {} of group {}", group.revision, group.id),
                group,
            );
            let members: Vec<_> = group
                .members
                .iter()
                .map(|shard| shard.endpoint.server)
                .collect();
            self.note(
                format!("epoch {} of group {}", group.epoch, group.id),
                members,
            );
        }
    }

    fn count(&self) -> usize {
        self.0.lock().unwrap().len()
    }
}

fn dial(cluster: &TestCluster, manager: &str, config: &NodeConfig) -> Connection {
    let (address, key) = (
        cluster.manager_address_of(manager),
        load_key(&config.key_file).unwrap(),
    );
    Connection::connect(&address, &key, &config.manager.key, PROTOCOL, TIMEOUT).unwrap()
}

fn answer(link: &mut Connection) -> Option<Reply> {
    message::decode::<Response>(&link.receive(message::MAX_RESPONSE_BYTES).ok()?)
        .unwrap()
        .ok()
}

/// Ends the openers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn no_two_managers_let_out_different_records_under_one_number() {
    let cluster = TestCluster::on_etcd("--code 4+2 --servers 7 --size 64M");
    let (load, client) = (
        Load::start(&cluster, 0..32 * MIB),
        cluster.add_client("client").unwrap(),
    );
    cluster.command("volume create v --size 64M").succeeds();
    cluster
        .admin()
        .unwrap()
        .attach("v", "client", Access::Exclusive, false)
        .unwrap();
    let (ledger, stop) = (Ledger::default(), AtomicBool::new(false));
    let await_opens = || {
        let before = ledger.count();
        eventually("the volume is opened again and again", || {
            ledger.count() > before + 30
        });
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&stop);
        for mut manager in MANAGERS.map(|name| cluster.client_of(name, &client)) {
            let (ledger, stop) = (&ledger, &stop);
            scope.spawn(move || {
                while !stop.load(SeqCst) {
                    open(&mut manager, "v")
                        .iter()
                        .for_each(|opened| ledger.note_open(opened));
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
        }
        for order in [
            "drain server-0 --no-wait",
            "drain server-0 --cancel",
            "drain server-1 --no-wait",
        ] {
            await_opens();
            // The paused leader will wake to find requests waiting, which its successor has long
            // overtaken.
            let old = cluster.manager_that_leads();
            let found = cluster.client_of(old, &client).find("v").unwrap();
            let mut links = [dial(&cluster, old, &client), dial(&cluster, old, &client)];
            cluster.signal(old, Signal::STOP).unwrap();
            let watch = NodeRequest::Watch {
                seen: 0,
                serving: Vec::new(),
                max_volumes: None,
                wait_ms: 0,
            };
            for (link, request) in links.iter_mut().zip([
                NodeRequest::Petition {
                    attachment: found.attachment.id,
                    volume: found.attachment.volume,
                    petition: Petition::Open {
                        incarnation: Incarnation(rand::random()),
                        after: found.credentials.volume.generation,
                    },
                },
                watch,
            ]) {
                link.send(&message::encode(&Request::Node(request)))
                    .unwrap();
            }
            cluster.command(&format!("server {order}")).succeeds();
            await_opens();
            cluster.signal(old, Signal::CONT).unwrap();
            let late = links.each_mut().map(answer);
            if let Some(Reply::Credentials(opened)) = late[0].clone() {
                ledger.note_open(&opened.verify(&client.manager.key).unwrap());
            }
            assert_eq!(late, [None, None], "a fenced manager has answered");
        }
        await_opens();
    });
    load.finish();
}

/// An open bug. Such a caller tries the next address only if the link fails, or if it can decode a refusal.
#[test]
#[should_panic(expected = "a caller of release 0.2 never reaches the leader")]
fn a_standby_lets_a_caller_of_release_0_2_go_on() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let admin = NodeConfig::load(&cluster.admin_config()).unwrap();
    let standby = MANAGERS
        .iter()
        .find(|&&it| it != cluster.manager_that_leads());
    let mut link = dial(&cluster, standby.unwrap(), &admin);
    link.send(&[10, 2, 10]).unwrap();
    let response = link.receive(message::MAX_RESPONSE_BYTES);
    assert!(
        response.is_err() || response.is_ok_and(|it| it[0] == 10),
        "a caller of release 0.2 never reaches the leader"
    );
}

#[test]
fn a_request_that_is_sent_again_to_the_next_leader_acts_once() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let admin = NodeConfig::load(&cluster.admin_config()).unwrap();
    let delete = || {
        let mut link = dial(&cluster, cluster.manager_that_leads(), &admin);
        let count = Request::Admin(AdminRequest::CountChanges);
        link.send(&message::encode(&count)).unwrap();
        let Some(Reply::Number(seen_changes)) = answer(&mut link) else {
            panic!("the leader does not count its changes")
        };
        // The count is fresh each time, so only the key can keep the second request from acting.
        let stamp = message::Stamp {
            key: 7,
            seen_changes,
        };
        let request = AdminRequest::DeleteVolume {
            name: "v".into(),
            force: true,
        };
        link.send(&message::encode(&Request::Once(stamp, request)))
            .unwrap();
        let Some(Reply::Number(deleted)) = answer(&mut link) else {
            panic!("the deletion is refused")
        };
        deleted
    };
    cluster.command("volume create v --size 4M").succeeds();
    let deleted = delete();
    cluster.stop(cluster.manager_that_leads()).unwrap();
    a_new_volume_works(&cluster, "v");
    assert_eq!(delete(), deleted);
    cluster.command("volume show v").succeeds();
}

#[test]
fn managers_notice_that_etcd_has_gone_back_in_time_and_a_back_up_restores_into_it() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let (load, config) = (Load::start(&cluster, 0..32 * MIB), cluster.manager().config);
    let manager =
        |words: &str| stonework(&format!("manager {words} --config {}", config.display()));
    let with_etcd_down = |script: &str| {
        MEMBERS
            .iter()
            .for_each(|member| cluster.kill(member).unwrap());
        tool("sh")
            .args(["-c", script])
            .current_dir(cluster.directory().join("data"))
            .succeeds();
        MEMBERS
            .iter()
            .for_each(|member| cluster.start_member(member));
        cluster.member_that_leads();
    };
    let recovers = || {
        let mut admin = cluster.admin().unwrap();
        eventually("the leader recovers", || {
            admin
                .status()
                .is_ok_and(|it| it.reasons.concat().contains("recovers"))
        });
        eventually("the gateway has shown its grant", || {
            admin.show_volume("v").is_ok()
        });
        cluster.command("manager resume").succeeds();
    };
    manager("backup").arg(cluster.path("backup")).succeeds();
    with_etcd_down("mkdir old && cp -r etcd-* old");
    cluster.manager_that_leads();
    a_new_volume_works(&cluster, "v");
    with_etcd_down("rm -r etcd-* && mv old/* .");
    recovers();

    manager("restore")
        .arg(cluster.path("backup"))
        .fails_with("a manager is running");
    MANAGERS.iter().for_each(|name| cluster.kill(name).unwrap());
    with_etcd_down("rm -r etcd-*");
    manager("restore").arg(cluster.path("backup")).succeeds();
    MANAGERS.iter().for_each(|name| cluster.start_manager(name));
    recovers();
    a_new_volume_works(&cluster, "w");
    load.finish();
}

/// If there were two, a command that died between them would leave the key good.
#[test]
fn a_host_is_removed_and_revoked_in_one_change() {
    let cluster = TestCluster::on_etcd(FLAGS);
    let admin = NodeConfig::load(&cluster.admin_config()).unwrap();
    let count_changes = || {
        let mut link = dial(&cluster, cluster.manager_that_leads(), &admin);
        let count = Request::Admin(AdminRequest::CountChanges);
        link.send(&message::encode(&count)).unwrap();
        let Some(Reply::Number(changes)) = answer(&mut link) else {
            panic!("the leader does not count its changes")
        };
        changes
    };
    let key = stonework_map::NodeKey::from_seed([7; 32]).public();
    let add = format!("node add leaver --key {key}");
    cluster.command(&add).succeeds();

    let before = count_changes();
    cluster.command("node remove leaver").succeeds();
    let changes = count_changes() - before;
    let again = cluster.command("node remove leaver").output().unwrap();
    assert_eq!(again.status.code(), Some(3), "it is done already");
    assert!(String::from_utf8_lossy(&again.stderr).contains("leaver"));
    cluster.command(&add).fails_with("revoked");
    assert_eq!(changes, 1, "the removal and the revocation are two changes");
}
