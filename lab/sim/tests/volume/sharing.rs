//! What users get from shared mode.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_sim::{Action, Call, Lie, NodeId, Setup, Site, Story, World};
use stonework_ledger::next;
use stonework_map::{AttachmentId, Digest, Grants, ServerId};
use stonework_seal::EntrySeal;
use stonework_volume::{Error, Reply, Request, Role, Tuning, least_quota_parts};
use stonework_wire::{
    Announcement, Ask, Author, EntryHeader, EntryKind, EntryName, Finished, Named, Replica, Sectors,
};

fn rounds(read: &Call) -> u32 {
    match read.outcome() {
        Some(Ok(Reply::Read { rounds, .. })) => rounds,
        other => panic!("the read has the outcome {other:?}"),
    }
}

fn until_ended(story: &mut Story, calls: &[Call]) {
    for _ in 0..3000 {
        if calls.iter().all(|call| call.outcome().is_some()) {
            return;
        }
        story.world.run_for(Duration::from_millis(10));
    }
    panic!("a call does not end");
}

fn fill(story: &mut Story, node: NodeId, blocks: std::ops::Range<u64>) -> Result<Reply, Error> {
    let write = story.world.write(node, blocks.start * 8..blocks.end * 8);
    until_ended(story, std::slice::from_ref(&write));
    write.outcome().expect("it has ended")
}

#[test]
fn a_read_takes_one_round_whether_the_log_has_the_block_or_not() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        story.step(Action::Reclose);
        story.write(writer, 1);
        story.patch(writer, 2..3);
        story.read(reader, 2);
        for block in 0..3 {
            assert_eq!(rounds(&story.read(reader, block)), 1);
        }
    });
}

#[test]
fn a_read_that_meets_a_write_in_flight_takes_two_rounds() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.hold_for(writer, Site::Append, [5]);
        story.hold_for(reader, Site::Name, [4]);
        let late = story.hold_for(writer, Site::Append, 2..5);
        story.write(writer, 0);
        let fetches = story.hold_for(reader, Site::Fetch, 0..6);
        let read = story.read(reader, 0);
        story.go(late);
        story.go(fetches);
        until_ended(story, std::slice::from_ref(&read));
        assert_eq!(rounds(&read), 2);
    });
}

#[test]
fn a_lone_sharer_never_holds_the_volume() {
    Story::tell(|story| {
        let [sharer] = story.writers();
        assert!(story.write(sharer, 0).is_done() && story.record().is_shared());
        let [visitor] = story.writers();
        story.detach(visitor);
        story.wait(5);
        assert!(story.write(sharer, 0).is_done() && story.record().is_shared());
        let handle = story.world.handle_of(sharer).expect("it has one");
        assert_eq!(handle.counters().openings, 0);
    });
}

#[test]
fn a_reader_of_an_idle_volume_needs_one_record_and_no_room() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.step(Action::Release);
        story.step(Action::Detach);
        let before = story.record();

        let reader = story.join(Role::Reader);
        assert!(story.read(reader, 3).is_done());
        let after = story.record();
        assert_eq!(
            (after.revision, after.log.quota_bytes),
            (before.revision + 1, 0)
        );
    });
}

#[test]
fn a_reader_cannot_write_and_a_sharer_writes_whole_sectors() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        let reader = story.join(Role::Reader);
        let refusals = [
            (reader, 0, Error::ReadOnly),
            (writer, 1, Error::PartialBlock { block_bytes: 512 }),
        ];
        for (node, offset, error) in refusals {
            let handle = story.world.handle_of(node).expect("it has one");
            let trim = handle.call(Request::Trim {
                offset,
                length: 512,
            });
            story.read(node, 0);
            assert_eq!(futures::FutureExt::now_or_never(trim), Some(Err(error)));
        }
    });
}

#[test]
fn hot_sectors_never_fill_the_log_while_no_manager_runs() {
    for lie in [Lie::Corrupt, Lie::Silent] {
        let setup = Setup {
            log_quota_bytes: 64 << 10,
            ..Story::setup()
        };
        Story::tell_with(setup, |story| {
            let writers: [_; 3] = story.writers();
            story.corrupt(0, lie);
            story.step(Action::Outage);
            for turn in 0..300 {
                let write = story.patch(writers[turn % 3], turn as u64 % 5..8);
                story.must_succeed(write);
            }
        });
    }
}

#[test]
fn five_thousand_writers_share_four_blocks_while_no_manager_runs() {
    let setup = Setup {
        log_quota_bytes: 32 << 20,
        tuning: Tuning::default(),
        ..Setup::default()
    };
    let (mut world, rng) = (World::new(setup, 1), &mut ChaCha8Rng::seed_from_u64(1));
    let writers =
        Vec::from_iter((0..5000).map(|_| world.join(Role::Sharer).expect("a manager is up")));
    world.write(writers[0], 0..8);
    world.settle();
    world.step(Action::Notify, Duration::ZERO);
    let record = world.judge.borrow().latest_record().clone();
    assert!(
        borsh::to_vec(record.signed())
            .expect("it is in memory")
            .len()
            < 1024
    );

    world.step(Action::Outage, Duration::ZERO);
    let mut calls = Vec::new();
    for _ in 0..3 {
        for (count, &writer) in writers.iter().enumerate() {
            let start = rng.random_range(0..4) * 8;
            calls.push(world.write(writer, start + rng.random_range(0..2)..start + 8));
            if count % 25 == 0 {
                calls.push(world.read(writer, start..start + 8));
                world.run_for(Duration::from_micros(20));
            }
        }
    }
    world.run_for(Duration::from_secs(5));
    assert!(calls.iter().all(Call::is_done));

    let log_bytes = |server: ServerId| world.log_bytes(server);
    assert!(
        record
            .log
            .members
            .iter()
            .map(|seat| seat.server)
            .map(log_bytes)
            .all(|bytes| bytes < 1 << 20)
    );
    assert!(world.judge.borrow().violation().is_none());
}

#[test]
fn overwrites_go_on_for_ever_in_a_quota_that_refuses_new_blocks() {
    let setup = Setup {
        blocks: 1 << 20,
        quota_parts: 0,
        max_quota_parts: least_quota_parts(Default::default(), 3000),
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let (writers, rng) = (story.writers::<2>(), &mut ChaCha8Rng::seed_from_u64(2));
        let run = |at: u64| at * 301..at * 301 + 20;
        let runs = (0..).find(|&at| {
            fill(story, writers[0], run(at))
                .inspect_err(|&error| assert_eq!(error, Error::Full))
                .is_err()
        });
        let runs = runs.expect("the quota is finite");
        assert!(runs >= 100, "only {runs} runs fit");

        for turn in 0..400 {
            let start = run(rng.random_range(0..runs)).start + rng.random_range(0..10);
            assert_eq!(
                fill(story, writers[turn % 2], start..start + 10),
                Ok(Reply::Done)
            );
        }

        let trim = story.world.trim(writers[1], 0..run(runs / 2).start * 8);
        until_ended(story, &[trim]);
        assert_eq!(fill(story, writers[0], run(runs + 1)), Ok(Reply::Done));
    });
}

#[test]
fn stamps_outlast_many_closes_and_the_cleaner() {
    let setup = Setup {
        blocks: 1 << 20,
        quota_parts: 0,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let ([sleeper, writer], rng) = (story.writers(), &mut ChaCha8Rng::seed_from_u64(3));
        let mut writes = Vec::new();
        story.delay(Site::Append, [4, 5], |story| {
            writes.push(story.write(sleeper, 0))
        });
        story.delay(Site::Append, 0..6, |story| {
            writes.push(story.write(sleeper, 1))
        });
        let news = story.hold_for(sleeper, Site::Learn, 0..6);
        fill(story, writer, 0..1).expect("there is room");

        for _ in 0..100 {
            let mut sector = || rng.random_range(2..3000) * 8 * 33 + rng.random_range(0..3);
            let burst = Vec::from_iter(
                (0..40)
                    .map(|_| sector())
                    .map(|at| story.world.write(writer, at..at + 1)),
            );
            until_ended(story, &burst);
        }
        assert!(story.record().view.commit > 50 && !writes.iter().any(Call::is_done));

        story.go(news);
        until_ended(story, &writes);
        assert!(writes.iter().all(Call::is_done));
    });
}

#[test]
fn a_large_block_is_one_entry_even_in_the_smallest_log() {
    let setup = Setup {
        log_quota_bytes: 32 << 10,
        unit_blocks: 16,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let [writer, _] = story.writers();
        let member = story.record().log.members[0].server;
        assert!(story.patch(writer, 128..256).is_done());

        let sectors = Sectors {
            start: 128,
            end: 256,
            is_trim: false,
        };
        let one = stonework_log::replica::shared_charge(&story.record(), sectors, 1);
        assert_eq!(story.world.log_bytes(member), one);
    });
}

#[test]
fn the_record_stays_small_however_many_attachments_end() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        let mut volume = (*story.record()).clone();
        let grant = story
            .world
            .handle_of(writer)
            .and_then(|it| it.credentials().grant.clone());
        let grant = grant.expect("a sharer has a grant");

        for id in (100..).take(Grants::MAX_FENCED).map(AttachmentId) {
            volume = next::revoke(&volume, id, false).expect("it is new");
        }
        assert!(volume.is_shared() && volume.honours(&grant));

        let volume = next::revoke(&volume, AttachmentId(99), false).expect("it is new");
        assert!(volume.log.is_fenced && !volume.honours(&grant));
        assert_eq!(volume.grants.fenced, [AttachmentId(99)]);
        assert!(volume.honours(&next::grant(&volume, grant.attachment, grant.key, true)));
    });
}

#[test]
fn absurd_questions_change_nothing_in_a_shared_log() {
    Story::tell(|story| {
        let ([writer, reader], rng) = (story.writers(), &mut ChaCha8Rng::seed_from_u64(4));
        (0..4).for_each(|start| _ = story.patch(writer, start..12));
        let liar = story.join_lying(Role::Sharer);
        let grant = story
            .world
            .handle_of(writer)
            .and_then(|it| it.credentials().grant.clone());
        let (grant, record) = (grant.expect("a sharer has a grant"), story.record());

        let mut number =
            || [0, 1, 3, 8, 129, 1 << 44, u64::MAX - 1, u64::MAX][rng.random_range(0..8)];
        let mut asks = Vec::new();
        for _ in 0..200 {
            let sectors = Sectors {
                start: number(),
                end: number(),
                is_trim: number() < 8,
            };
            let name = EntryName {
                number: number(),
                digest: Digest::HIGHEST,
            };
            let named = Named { name, sectors };
            let data = vec![1; number().min(9) as usize * 512];
            let (seal, fragments) = EntrySeal::new(record.code.log(), &[&data]);
            let replica = Box::new(Replica {
                header: EntryHeader {
                    log: record.log.id,
                    number: number(),
                    kind: EntryKind::Shared(sectors),
                },
                seal,
                author: Author {
                    grant: grant.signed().clone(),
                    signature: [0; 64],
                },
                positions: (0..number().min(4)).map(|_| number() as u8).collect(),
            });
            let tags = vec![(number() as u8, [0; 16]); number().min(7) as usize];
            let (writer, serial) = (number(), number());
            asks.push((
                Ask::Store {
                    replica,
                    is_write_back: true,
                },
                fragments[0].clone(),
            ));
            let others = [
                Ask::Highest {
                    sectors: number()..number(),
                    wants_data: true,
                },
                Ask::Highest {
                    sectors: sectors.range(),
                    wants_data: true,
                },
                Ask::Fetch(named),
                Ask::Announce(Announcement {
                    writer,
                    serial,
                    named,
                }),
                Ask::Collect {
                    tags: vec![(name, tags)],
                    finished: Finished {
                        writer,
                        below: number(),
                        except: vec![number(), number()],
                    },
                },
            ];
            asks.extend(others.map(|ask| (ask, Bytes::new())));
        }
        story.world.ask_falsely(liar, &story.positions(0..6), asks);
        story.wait(2);

        let read = story.read(reader, 0);
        assert!(story.must_end(read));
    });
}
