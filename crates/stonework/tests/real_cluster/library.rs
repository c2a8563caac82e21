//! The client library, against real servers.

use std::time::Duration;

use stonework_client::{Access, Error, Node, Pending, Reply, Request, Runtime, ServerId, Volume};
use stonework_control::load_key;
use stonework_dev::VOLUME;
use stonework_lab_harness::Fixture;

use crate::{MIB, TIMEOUT, cluster, create_volume, eventually};

#[path = "../common/cross_copies.rs"]
mod cross_copies;

/// A new node, to which the volume is attached in place of its holder.
fn attach(cluster: &Fixture, runtime: &Runtime, name: &str, volume: &str) -> Node {
    let config = cluster.add_client(name).unwrap();
    let mut admin = cluster.admin().unwrap();
    admin.attach(volume, name, Access::Exclusive, true).unwrap();
    Node::new(runtime, load_key(&config.key_file).unwrap(), config.manager).unwrap()
}

fn holder(cluster: &Fixture, name: &str) -> (Node, Volume) {
    let node = attach(cluster, &Runtime::new().unwrap(), name, VOLUME);
    let volume = node.open(VOLUME).unwrap();
    (node, volume)
}

fn log_members(volume: &Volume) -> Vec<ServerId> {
    let record = volume.credentials().volume;
    record.log.members.iter().map(|seat| seat.server).collect()
}

#[test]
fn a_second_opening_ends_the_first_and_has_all_its_writes() {
    let cluster = cluster(64 * MIB);
    let (node, first) = holder(&cluster, "host");
    first.write(0, vec![1; 4096]).unwrap();
    first.write(MIB, vec![2; MIB as usize]).unwrap();

    let second = node.open(VOLUME).unwrap();
    assert_eq!(first.read(0, 1), Err(Error::Fenced));
    assert_eq!(second.read(0, 4096).unwrap(), [1; 4096][..]);
    assert!(second.read(MIB, MIB as usize).unwrap() == vec![2; MIB as usize]);
}

#[test]
fn a_write_that_is_stuck_at_a_takeover_fails_and_changes_nothing_later() {
    let cluster = cluster(64 * MIB);
    let (old_node, old) = holder(&cluster, "old");
    old.write(0, vec![1; 4096]).unwrap();
    // Two servers take the write, which is one too few for it to count.
    old_node.avoid((0..4).map(|position| log_members(&old)[position]));
    let data = vec![2; 4096].into();
    let stuck = old.start(Request::Write { offset: 0, data });
    let stuck = (stuck.wait_for(Duration::from_secs(1))).expect_err("the write cannot end");

    let (_, new) = holder(&cluster, "new");
    assert_eq!(new.read(0, 4096).unwrap(), [1; 4096][..]);

    old_node.avoid([]);
    assert_eq!(stuck.wait(), Err(Error::Fenced));
    assert_eq!(old.read(0, 1), Err(Error::Fenced));
    assert_eq!(new.read(0, 4096).unwrap(), [1; 4096][..]);
}

#[test]
fn closing_a_volume_spares_its_next_user_a_close() {
    let cluster = cluster(64 * MIB);
    let node = attach(&cluster, &Runtime::new().unwrap(), "host", VOLUME);
    // A release is given up on a machine that is too busy.
    eventually("a volume is released", || {
        let volume = node.open(VOLUME).unwrap();
        volume.write(0, vec![1; 4096]).unwrap();
        volume.close();
        assert_eq!(volume.read(0, 1), Err(Error::Closed));

        let closes = node.counters().closes;
        let again = node.open(VOLUME).unwrap();
        assert_eq!(again.read(0, 4096).unwrap(), [1; 4096][..]);
        node.counters().closes == closes
    });
}

#[test]
fn closing_waits_for_neither_the_manager_nor_the_servers() {
    let cluster = cluster(64 * MIB);
    let (node, volume) = holder(&cluster, "host");
    volume.write(0, vec![1; 4096]).unwrap();
    cluster.kill("manager").unwrap();
    node.avoid(log_members(&volume));

    let (offset, length) = (0, 4096);
    let stuck = volume.start(Request::Read { offset, length });
    volume.close();
    assert_eq!(stuck.wait(), Err(Error::Closed));

    cluster.start(&["manager"]).unwrap();
    node.avoid([]);
    let again = node.open(VOLUME).unwrap();
    assert_eq!(again.read(0, 4096).unwrap(), [1; 4096][..]);
}

#[test]
fn an_idle_volume_hears_of_its_growth() {
    let cluster = cluster(64 * MIB);
    let (_, volume) = holder(&cluster, "host");
    volume.write(0, vec![1; 4096]).unwrap();
    let mut admin = cluster.admin().unwrap();

    admin.resize_volume(VOLUME, 128 * MIB, true).unwrap();
    eventually("it has grown", || volume.size_bytes() == 128 * MIB);
    volume.write(127 * MIB, vec![2; 4096]).unwrap();

    admin.resize_volume(VOLUME, 256 * MIB, true).unwrap();
    volume.refresh().unwrap();
    assert_eq!(volume.read(255 * MIB, 4096).unwrap(), [0; 4096][..]);
}

#[test]
fn many_identities_share_a_thread_and_only_the_detached_one_stops() {
    let cluster = cluster(MIB);
    let runtime = Runtime::new().unwrap();
    let open = |index| {
        let name = format!("n{index}");
        create_volume(&cluster, &name, MIB);
        let node = attach(&cluster, &runtime, &name, &name);
        node.open(&name).unwrap()
    };
    let volumes: Vec<_> = (0..20).map(open).collect();
    let write_all = || {
        let (offset, data) = (0, vec![1; 4096].into());
        let write = Request::Write { offset, data };
        let writes: Vec<_> = volumes.iter().map(|it| it.start(write.clone())).collect();
        writes.into_iter().map(Pending::wait).collect::<Vec<_>>()
    };
    assert_eq!(write_all(), vec![Ok(Reply::Done); 20]);

    cluster.admin().unwrap().detach("n0", None).unwrap();
    eventually("the first is shut out", || {
        let results = write_all();
        assert_eq!(results[1..], vec![Ok(Reply::Done); 19]);
        results[0] == Err(Error::Fenced)
    });
}

/// `Volume::submit` says of a callback: "It may submit, which then never waits." Each `Node::load`
/// has a runtime of its own.
#[test]
fn callbacks_that_submit_to_another_runtimes_volume_do_not_deadlock() {
    let cluster = cluster(MIB);
    let [one, other] = ["one", "other"].map(|name| {
        create_volume(&cluster, name, cross_copies::COPIES * MIB);
        let node = attach(&cluster, &Runtime::new().unwrap(), name, name);
        node.open(name).unwrap()
    });

    cross_copies::run(&one, &other, TIMEOUT);
}
