//! The client library, against real servers.

use std::time::Duration;

use rand::{Rng, RngCore, SeedableRng};
use stonework_client::{
    Access, Counters, Error, Node, Pending, Reply, Request, Runtime, Span, Volume,
};
use stonework_control::load_key;
use stonework_dev::VOLUME;

use crate::harness::{MIB, TIMEOUT, TestCluster, eventually};

pub fn node(
    cluster: &TestCluster,
    runtime: &Runtime,
    name: &str,
    access: Access,
) -> (Node, Volume) {
    let config = cluster.add_client(name).unwrap();
    cluster
        .admin()
        .unwrap()
        .attach(VOLUME, name, access, true)
        .unwrap();
    let node = Node::new(runtime, load_key(&config.key_file).unwrap(), config.manager).unwrap();
    let volume = node.open(VOLUME).unwrap();
    (node, volume)
}

fn holder(cluster: &TestCluster, name: &str) -> (Node, Volume) {
    node(cluster, &Runtime::new().unwrap(), name, Access::Exclusive)
}

/// The spans of a whole range, with neighbours merged.
fn map(volume: &Volume, mut offset: u64, end: u64) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    while offset < end {
        for span in volume.status(offset, end - offset).unwrap() {
            offset += span.length;
            match spans.last_mut() {
                Some(last) if last.hole == span.hole => last.length += span.length,
                _ => spans.push(span),
            }
        }
    }
    assert_eq!(offset, end);
    spans
}

#[test]
fn a_write_takes_two_rounds_and_a_read_one() {
    let cluster = TestCluster::up("--servers 6");
    let (node, volume) = holder(&cluster, "counter");
    volume.write(0, vec![1; 4096]).unwrap();
    cluster.admin().unwrap().wait_ok(TIMEOUT, |_| {}).unwrap();

    // A busy machine makes a few calls ask again, and nothing can make one take fewer rounds than
    // it needs.
    let usual = |request: &dyn Fn(u64) -> Request| {
        let cost = |block: u64| {
            let before = node.counters();
            volume.call(request(block * 4096)).unwrap();
            let after = node.counters();
            (
                after.batches - before.batches,
                after.messages - before.messages,
            )
        };
        let mut costs: Vec<_> = (0..200).map(cost).collect();
        costs.sort_unstable();
        assert_eq!(costs[0].0, costs[100].0, "{costs:?}");
        costs[100]
    };
    assert_eq!(
        usual(&|offset| Request::Write {
            offset,
            data: vec![2; 4096].into()
        }),
        (2, 12)
    );
    let (rounds, messages) = usual(&|offset| Request::Read {
        offset,
        length: 4096,
    });
    assert!(
        rounds == 1 && (4..=5).contains(&messages),
        "{rounds} rounds and {messages} messages"
    );
}

#[test]
fn any_bytes_read_back_as_a_plain_file_would_give_them() {
    const SIZE: u64 = 13 * MIB;
    for flags in ["--block-size 4K", "--block-size 64K"] {
        let cluster = TestCluster::up(&format!("--servers 6 --size 13M {flags}"));
        let (_, volume) = holder(&cluster, "model");
        let mut model = vec![0; SIZE as usize];
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        for _ in 0..400 {
            let near = [4096, 65536, MIB, 4 * MIB][random.random_range(0..4)];
            let nudge = [0, 1, 512, random.random_range(0..near)][random.random_range(0..4)];
            let offset = (random.random_range(0..=SIZE) / near * near).saturating_sub(nudge);
            let most = [0, 700, 9000, 9000, 200_000, 200_000, 6 * MIB][random.random_range(0..7)];
            let length = random.random_range(0..=most).min(SIZE - offset);
            let bytes = &mut model[offset as usize..][..length as usize];
            match random.random_range(0..5) {
                0 | 1 => {
                    random.fill_bytes(bytes);
                    volume.write(offset, bytes.to_vec()).unwrap();
                }
                2 => {
                    bytes.fill(0);
                    volume.trim(offset, length).unwrap();
                }
                3 => assert!(volume.read(offset, bytes.len()).unwrap() == *bytes),
                _ => {
                    let mut rest = &*bytes;
                    for span in map(&volume, offset, offset + length) {
                        let part = rest.split_off(..span.length as usize).unwrap();
                        assert!(!span.hole || part.iter().all(|&byte| byte == 0));
                    }
                }
            }
        }
        assert!(volume.read(0, model.len()).unwrap() == model);
        assert_eq!(
            volume.read(SIZE, 1),
            Err(Error::OutOfRange { size_bytes: SIZE })
        );
        assert_eq!(
            volume.trim(u64::MAX, 2),
            Err(Error::OutOfRange { size_bytes: SIZE })
        );
    }
}

#[test]
fn trim_and_status_touch_only_what_was_written() {
    const SIZE: u64 = 16 << 40;
    let cluster = TestCluster::up("--size 16T");
    let (node, volume) = holder(&cluster, "thin");
    volume.trim(1, SIZE - 2).unwrap();
    assert!(matches!(
        node.counters(),
        Counters {
            writes: 0,
            trims: 0,
            ..
        }
    ));
    assert_eq!(
        map(&volume, 0, SIZE),
        [Span {
            length: SIZE,
            hole: true
        }]
    );

    // More extents than one status looks into, or one page of a scan names.
    const STRIDE: u64 = SIZE / 4096 + 4 * MIB;
    let write = |index| {
        volume.start(Request::Write {
            offset: index * STRIDE,
            data: vec![1; 8192].into(),
        })
    };
    (0..3000)
        .map(write)
        .collect::<Vec<_>>()
        .into_iter()
        .try_for_each(|write| write.wait().map(drop))
        .unwrap();
    let pair = [
        Span {
            length: 8192,
            hole: false,
        },
        Span {
            length: STRIDE - 8192,
            hole: true,
        },
    ];
    assert_eq!(map(&volume, 0, 100 * STRIDE), pair.repeat(100));

    volume.trim(0, SIZE).unwrap();
    assert_eq!(node.counters().trims, 3000);
    assert!((0..3000).all(|index| volume.read(index * STRIDE, 8192).unwrap() == [0; 8192][..]));
    eventually("it is all one hole", || {
        map(&volume, 0, 100 * STRIDE).len() == 1
    });
}

#[test]
fn a_new_holder_answers_nothing_until_the_old_one_is_fenced() {
    take_over_from_m_members("--code 8+2 --servers 10", TIMEOUT);
}

/// The price of N643: where m is 4f, an early read takes m+1 members.
#[test]
#[should_panic(expected = "m members do not serve the new holder's read")]
fn a_new_holder_reads_from_m_members_at_4_plus_2() {
    take_over_from_m_members("--servers 6", Duration::from_secs(30));
}

fn take_over_from_m_members(options: &str, patience: Duration) {
    let cluster = TestCluster::up(options);
    let (node, first) = holder(&cluster, "host");
    first.write(0, vec![1; 4096]).unwrap();
    // Without three servers, the rest are too few to fence the old holder's reads and writes.
    let servers = first.servers_at(0);
    node.avoid(servers.iter().copied().take(3));

    let second = node.open(VOLUME).unwrap();
    let read = second.start(Request::Read {
        offset: 0,
        length: 1,
    });
    let read = read
        .wait_for(Duration::from_secs(1))
        .expect_err("the read must wait for the fence");

    // Without two, they are enough to read a settled block, and one too few to close the generation.
    node.avoid(servers.iter().copied().take(2));
    let read = read.wait_for(patience);
    let status = second.start(Request::Status {
        offset: 0,
        length: 4096,
    });
    let status = status
        .wait_for(Duration::from_secs(1))
        .expect_err("block status must wait for the lists");

    assert!(first.read(0, 1).is_err());
    node.avoid([]);
    status.wait().unwrap();

    let was_early = read.is_ok();
    let reply = read.unwrap_or_else(Pending::wait);
    assert!(matches!(reply, Ok(Reply::Read { data, .. }) if data.0[0] == [1][..]));
    assert!(was_early, "m members do not serve the new holder's read");
}

#[test]
fn a_new_holder_settles_what_the_old_one_left_half_written() {
    let cluster = TestCluster::up("--servers 6");
    let (old_node, old) = holder(&cluster, "old");
    let before = [vec![1; 4096], vec![0; 4096]].concat();
    old.write(0, before[..4096].to_vec()).unwrap();
    // Four servers take the write, which is one too few to commit it.
    old_node.avoid(old.servers_at(0).into_iter().take(2));
    let stuck = old.start(Request::Write {
        offset: 0,
        data: vec![2; 8192].into(),
    });
    let stuck: Pending = stuck
        .wait_for(Duration::from_secs(1))
        .expect_err("the write cannot end");
    old.read(MIB, 1).unwrap();

    let (node, new) = holder(&cluster, "new");
    assert_eq!(new.read(0, 8192).unwrap(), before);
    assert!(
        matches!(
            node.counters(),
            Counters {
                rewrites: 1,
                writes: 0,
                trims: 0,
                ..
            }
        ),
        "{:?}",
        node.counters()
    );

    old_node.avoid([]);
    assert_eq!(stuck.wait(), Err(Error::Fenced));
    assert_eq!(old.read(0, 1), Err(Error::Fenced));
    assert_eq!(new.read(0, 8192).unwrap(), before);
    assert_eq!(node.counters().rewrites, 1);
    assert_eq!(
        map(&new, 0, 8192),
        [
            Span {
                length: 4096,
                hole: false
            },
            Span {
                length: 4096,
                hole: true
            }
        ]
    );
}

#[test]
fn many_identities_share_a_thread_and_only_the_revoked_one_stops() {
    let cluster = TestCluster::up("--servers 6");
    let runtime = Runtime::new().unwrap();
    let nodes: Vec<_> = (0..20)
        .map(|index| node(&cluster, &runtime, &format!("n{index}"), Access::Shared))
        .collect();
    let write = |index: usize| Request::Write {
        offset: index as u64 * 4096,
        data: vec![index as u8; 4096].into(),
    };
    let write_all = || {
        let writes: Vec<_> = nodes
            .iter()
            .enumerate()
            .map(|(index, (_, volume))| volume.start(write(index)))
            .collect();
        writes.into_iter().map(Pending::wait).collect::<Vec<_>>()
    };
    assert_eq!(write_all(), vec![Ok(Reply::Done); 20]);
    assert_eq!(
        nodes[0].1.write(0, vec![0; 512]),
        Err(Error::PartialBlock { block_bytes: 4096 })
    );

    cluster.admin().unwrap().detach(VOLUME, Some("n0")).unwrap();
    eventually("the first is shut out", || {
        let results = write_all();
        assert_eq!(results[1..], vec![Ok(Reply::Done); 19]);
        results[0] == Err(Error::Fenced)
    });

    let (reader, volume) = node(&cluster, &runtime, "reader", Access::ReadOnly);
    assert_eq!(volume.trim(0, 4096), Err(Error::ReadOnly));
    cluster.kill("manager").unwrap();
    for server in volume.servers_at(0) {
        reader.avoid([server]);
        assert_eq!(volume.read(19 * 4096, 4096).unwrap(), [19; 4096][..]);
    }
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited")]
fn a_reader_does_without_any_two_servers_and_the_manager() {
    let cluster = TestCluster::up("--servers 6");
    let runtime = Runtime::new().unwrap();
    let (_writer, written) = node(&cluster, &runtime, "writer", Access::Shared);
    written.write(0, vec![19; 4096]).unwrap();
    let (reader, volume) = node(&cluster, &runtime, "reader", Access::ReadOnly);
    cluster.kill("manager").unwrap();
    for pair in volume.servers_at(0).chunks(2) {
        reader.avoid(pair.iter().copied());
        let read = volume.start(Request::Read {
            offset: 0,
            length: 4096,
        });
        assert!(
            read.wait_for(Duration::from_secs(20)).is_ok(),
            "the read has waited"
        );
        assert_eq!(volume.read(0, 4096).unwrap(), [19; 4096][..]);
    }
}

/// `Volume::submit` says of a callback: "It may submit, which then never waits." Each `Node::load`
/// has a runtime of its own.
#[test]
fn callbacks_that_submit_to_another_runtimes_volume_do_not_deadlock() {
    const COPIES: u64 = 128;
    let cluster = TestCluster::up("--servers 6");
    let (_one, one) = node(&cluster, &Runtime::new().unwrap(), "one", Access::Shared);
    let (_other, other) = node(&cluster, &Runtime::new().unwrap(), "other", Access::Shared);

    let (sender, copied) = std::sync::mpsc::channel();
    for (from, to) in [(one.clone(), other.clone()), (other.clone(), one.clone())] {
        let sender = sender.clone();
        std::thread::spawn(move || {
            for offset in (0..COPIES).map(|index| index << 20) {
                let (to, sender) = (to.clone(), sender.clone());
                let length = 1 << 20;
                from.submit(Request::Read { offset, length }, move |reply| {
                    let Ok(Reply::Read { data, .. }) = reply else {
                        return;
                    };
                    let data = data.into_bytes();
                    to.submit(Request::Write { offset, data }, move |reply| {
                        let _ = sender.send(reply);
                    });
                });
            }
        });
    }

    for done in 0..2 * COPIES {
        let reply = copied.recv_timeout(Duration::from_secs(30));
        assert!(matches!(reply, Ok(Ok(_))), "after {done} copies: {reply:?}");
    }
}
