//! Readers, standbys and sharers, against real servers.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use rand::{Rng, RngCore, SeedableRng};
use stonework_client::{Access, Error, Node, Runtime, Volume};
use stonework_control::load_key;
use stonework_dev::VOLUME;
use stonework_lab_harness::Fixture;

use crate::{MIB, cluster, eventually};

const SECTOR: usize = 512;

fn node(cluster: &Fixture, name: &str) -> Node {
    let config = cluster.add_client(name).unwrap();
    let key = load_key(&config.key_file).unwrap();
    Node::new(&Runtime::new().unwrap(), key, config.manager).unwrap()
}

/// A cluster whose volume is attached to nobody.
fn detached(size_bytes: u64) -> Fixture {
    let cluster = cluster(size_bytes);
    cluster.admin().unwrap().detach(VOLUME, None).unwrap();
    cluster
}

fn join(cluster: &Fixture, name: &str, access: Access) -> (Node, Volume) {
    let (node, mut admin) = (node(cluster, name), cluster.admin().unwrap());
    admin.attach(VOLUME, name, access, false).unwrap();
    let volume = node.open(VOLUME).unwrap();
    (node, volume)
}

fn detach(cluster: &Fixture, name: &str) {
    let mut admin = cluster.admin().unwrap();
    admin.detach(VOLUME, Some(name)).unwrap();
    eventually("it is confirmed", || {
        admin.show_volume(VOLUME).unwrap().fence_holds
    });
}

fn read_number(volume: &Volume, sector: usize) -> u64 {
    let bytes = volume.read((sector * SECTOR) as u64, 8).unwrap();
    u64::from_le_bytes(bytes[..].try_into().unwrap())
}

#[test]
fn a_holder_takes_any_bytes_beside_a_reader() {
    let cluster = detached(4 * MIB);
    let (host, holder) = join(&cluster, "holder", Access::Exclusive);
    let mut model = vec![1; 40_000];
    holder.write(0, model.clone()).unwrap();
    let (_, reader) = join(&cluster, "reader", Access::ReadOnly);
    assert!(reader.read(0, model.len()).unwrap() == model);
    assert_eq!(reader.write(0, vec![2; SECTOR]), Err(Error::ReadOnly));

    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    for turn in 0..100 {
        let most = [3, 700, 9000][random.random_range(0..3)];
        let (offset, length) = (random.random_range(0..30_000), random.random_range(0..most));
        let bytes = &mut model[offset..][..length];
        if random.random() {
            random.fill_bytes(bytes);
            holder.write(offset as u64, bytes.to_vec()).unwrap();
        } else {
            bytes.fill(0);
            holder.trim(offset as u64, length as u64).unwrap();
        }
        // Each of the reader's reads waits for a commit.
        let host = if turn % 5 == 4 { &reader } else { &holder };
        assert!(host.read(0, model.len()).unwrap() == model);
    }

    thread::scope(|scope| {
        for (offset, byte) in model.iter_mut().enumerate().take(16) {
            *byte = 100 + offset as u8;
            let (holder, data) = (&holder, vec![*byte]);
            scope.spawn(move || holder.write(offset as u64, data).unwrap());
        }
    });

    // A second opening settles what the first may have left half written.
    let log = holder.credentials().volume.log.id;
    let holder = host.open(VOLUME).unwrap();
    assert!(holder.read(0, model.len()).unwrap() == model);
    assert!(holder.credentials().volume.log.id > log);

    detach(&cluster, "reader");
    eventually("the reader is shut out", || reader.read(0, 1).is_err());
    assert!(holder.read(0, model.len()).unwrap() == model);
}

#[test]
fn a_standby_leaves_the_holder_alone_until_it_fences_it_by_writing() {
    let cluster = detached(4 * MIB);
    let (_, holder) = join(&cluster, "old", Access::Exclusive);
    holder.write(0, &b"first"[..]).unwrap();
    let generation = holder.credentials().volume.generation;

    let (host, mut admin) = (node(&cluster, "new"), cluster.admin().unwrap());
    admin.attach_standby(VOLUME, "new", false).unwrap();
    let standby = host.open(VOLUME).unwrap();
    holder.write(5, &b"second"[..]).unwrap();
    holder.refresh().unwrap();
    assert_eq!(holder.credentials().volume.generation, generation);

    assert_eq!(standby.read(0, 11).unwrap(), b"firstsecond"[..]);
    assert_eq!(standby.credentials().volume.generation, generation);
    holder.write(0, &b"third"[..]).unwrap();
    standby.write(5, &b"fourth"[..]).unwrap();
    assert_eq!(holder.write(0, vec![9; SECTOR]), Err(Error::Fenced));
    assert_eq!(standby.read(0, 11).unwrap(), b"thirdfourth"[..]);
}

/// Each sharer counts upwards in its own sector of one block, and watches its neighbour's.
#[test]
fn sharers_of_one_block_lose_no_sector_while_others_leave_and_a_server_restarts() {
    let cluster = detached(16 * MIB);
    let names = ["a", "b", "c"];
    let sharers = names.map(|name| join(&cluster, name, Access::Shared).1);
    let refusal = Error::PartialBlock { block_bytes: 512 };
    assert_eq!(sharers[0].write(1, vec![1; SECTOR]), Err(refusal));

    let (counts, is_over) = (names.map(|_| AtomicU64::new(0)), AtomicBool::new(false));
    let count = |own: usize| {
        let (volume, other) = (&sharers[own], (own + 1) % names.len());
        for number in (1u64..).take_while(|_| !is_over.load(SeqCst)) {
            let data = number.to_le_bytes().repeat(SECTOR / 8);
            volume.write((own * SECTOR) as u64, data).unwrap();
            counts[own].store(number, SeqCst);
            let acknowledged = counts[other].load(SeqCst);
            assert!(read_number(volume, other) >= acknowledged);
        }
    };
    let go_on = || {
        for count in &counts {
            let before = count.load(SeqCst);
            eventually("each writes", || count.load(SeqCst) > before + 10);
        }
    };
    let disturb = || {
        go_on();
        let (_, visitor) = join(&cluster, "visitor", Access::Shared);
        visitor.write(MIB, vec![7; MIB as usize]).unwrap();
        detach(&cluster, "visitor");
        assert_eq!(visitor.write(0, vec![0; SECTOR]), Err(Error::Fenced));
        go_on();
        cluster.kill("server-0").unwrap();
        go_on();
        cluster.start(&["server-0"]).unwrap();
        go_on();
    };
    thread::scope(|scope| {
        for own in 0..names.len() {
            scope.spawn(move || count(own));
        }
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(disturb));
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });

    cluster.admin().unwrap().detach(VOLUME, None).unwrap();
    let (_, reader) = join(&cluster, "reader", Access::ReadOnly);
    for (sector, count) in counts.iter().enumerate() {
        assert_eq!(read_number(&reader, sector), count.load(SeqCst));
    }
    assert!(reader.read(MIB, MIB as usize).unwrap() == vec![7; MIB as usize]);
}

#[test]
fn sharers_overwrite_a_volume_through_many_logs() {
    const SIZE: u64 = 16 * MIB;
    let cluster = detached(SIZE);
    let sharers = ["a", "b"].map(|name| join(&cluster, name, Access::Shared).1);
    for pass in 1..=4 {
        let data = vec![pass as u8; SIZE as usize];
        sharers[pass % 2].write(0, data.clone()).unwrap();
        assert!(sharers[1 - pass % 2].read(0, data.len()).unwrap() == data);
    }
}
