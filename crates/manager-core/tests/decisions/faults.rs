//! Random faults under load, and random nonsense from servers and hosts.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::message::{self, AdminRequest, NodeRequest, Request};
use stonework_control::{HeartbeatReport, Usage};
use stonework_map::*;
use stonework_volume as volume;

use crate::world::*;

const VOLUMES: [&str; 2] = ["v", "w"];
const STRIPES: u64 = 8;
const STRIPE_BYTES: u64 = MIB / 2;

/// The seeds of `SEEDS=FIRST..END`, or a few.
fn seeds() -> std::ops::Range<u64> {
    let given = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (first, end) = given.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// One server at a time is faulty, and the next fault waits for `ok`. Everything else may happen at any
/// moment, while writes are on their way.
fn play(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::with_disks(rng.random_range(6..9), 400, 8 * MIB);
    let mut holders = [A; 2];
    let mut contents = [[0; STRIPES as usize]; 2];
    VOLUMES
        .iter()
        .for_each(|name| world.create_on(A, name, STRIPES * STRIPE_BYTES));
    let (mut backup, mut down) = (world.manager.copy(), None);

    for byte in 1..=40 {
        let (index, stripe) = (rng.random_range(0..2), rng.random_range(0..STRIPES));
        let data = vec![byte; *[4096, STRIPE_BYTES as usize].choose(rng).unwrap()].into();
        let write = volume::Request::Write {
            offset: stripe * STRIPE_BYTES,
            data,
        };
        let write = world.begin(holders[index], VOLUMES[index], |it| it.call(write));

        let server = rng.random_range(0..world.servers.len());
        match rng.random_range(0..10) {
            fault @ 0..3 => {
                down.take().into_iter().for_each(|it| world.start(it));
                world.wait_ok();
                match fault {
                    0 => world.restart(server),
                    1 => world.wipe(server),
                    _ => world.kill(*down.insert(server)),
                }
            }
            3 => world.restart_manager(),
            4 => backup = world.manager.copy(),
            5 => {
                world.start_manager_on(backup.clone(), Provenance::Backup);
                world.run(5 * SECOND);
                world.resume(down.is_some()).unwrap();
            }
            6 => {
                let (name, drain) = (format!("s{server}"), rng.random());
                let _ = world.admin(AdminRequest::DrainServer { name, drain });
            }
            7 => {
                let other = 1 - index;
                if rng.random() {
                    world.detach(VOLUMES[other]);
                }
                holders[other] = rng.random_range(0..2);
                world.attach(holders[other], VOLUMES[other], true).unwrap();
                world.open(holders[other], VOLUMES[other]);
            }
            _ => {}
        }
        world.run(*[0, 0, 20, 700, 5000, 70_000].choose(rng).unwrap() * SECOND / 1000);
        world.wait_for(write).unwrap();
        contents[index][stripe as usize] = byte;
    }

    down.into_iter().for_each(|it| world.start(it));
    world.wait_ok();
    world.kill(0);
    for (name, contents) in VOLUMES.into_iter().zip(contents) {
        world.attach(B, name, true).unwrap();
        world.open(B, name);
        for (stripe, byte) in (0..).zip(contents) {
            assert_eq!(world.read(B, name, stripe * STRIPE_BYTES), Ok(byte));
        }
    }
}

#[test]
fn any_mixture_of_faults_loses_no_write_and_ends_ok() {
    for seed in seeds() {
        println!("seed {seed}");
        play(seed);
    }
}

#[test]
fn no_report_or_petition_stops_the_manager_or_another_hosts_writes() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut world = World::with_volume(6);
    world.create_on(B, "w", 4 * MIB);
    world.fill(B, "w", 1, 1).unwrap();
    world.commit(B, "w");
    let attachment = world.find(B, "w").unwrap().attachment;
    world.kill(0);
    world.kill_host(B);

    for _ in 0..2000 {
        let record = world.record("w");
        let mut number = || {
            *[0, 1, 2, 3, record.revision, 1 << 32, u64::MAX / 2, u64::MAX]
                .choose(rng)
                .unwrap()
        };
        let share = ShareStatus {
            group: GroupId(number() as u32),
            epoch: Epoch(number() as u32),
            whole_at: number(),
            lacking_parts: number(),
            stored_parts: number(),
        };
        let status = VolumeStatus {
            volume: VolumeId(number()),
            revision: number(),
            log: Some(LogId(number())),
            log_bytes: number(),
            shares: vec![share; 3],
        };
        let report = HeartbeatReport {
            address: "s0:1".into(),
            member: MemberReport {
                incarnation: Incarnation(number().into()),
                is_admitted: number() % 2 == 1,
                position: number(),
                volumes: vec![status; 2],
                ..Default::default()
            },
            usage: Usage {
                used_bytes: number(),
                free_bytes: number(),
                slots: number(),
                row_bytes: number(),
            },
            revoked_through: number(),
            ..Default::default()
        };
        let commit = Commit {
            lost_entries: 0,
            flattened_blocks: 0,
            barrier: None,
            repair: Default::default(),
            loan: Default::default(),
            after: record.view.commit,
            mark: Mark {
                generation: record.generation,
                number: number(),
            },
            root: Vec::new(),
            catalogs: Vec::new(),
            epochs: vec![(share.group, share.epoch)],
            pins: vec![PinId(number())],
            afterwards: [
                Afterwards::Continue,
                Afterwards::NewLog,
                Afterwards::Release,
                Afterwards::Share(Default::default()),
            ][number() as usize % 4],
        };
        let petitions = [
            Petition::Open {
                incarnation: Incarnation(number().into()),
                after: record.generation,
            },
            Petition::Room {
                quota_parts: number(),
                wished_parts: number(),
            },
            Petition::Commit(commit.into()),
        ];
        let petition = petitions.choose(rng).unwrap().clone();
        let petition = NodeRequest::Petition {
            attachment: attachment.id,
            volume: attachment.volume,
            petition,
        };

        for (caller, request) in [
            ("s0", Request::Heartbeat(report.into())),
            ("b", Request::Node(petition)),
        ] {
            let mut frame = message::encode(&request);
            let spoilt = rng.random_range(0..4 * frame.len());
            frame
                .get_mut(spoilt)
                .into_iter()
                .for_each(|byte| *byte = rng.random());
            if let Ok(request) = message::decode(&frame) {
                let _ = world.call(caller, request);
            }
        }
        world.status();
    }
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.commit(A, "v");
}

#[test]
fn a_loss_that_a_closer_reports_stays_in_the_status() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    let record = world.record("v");
    let commit = Commit {
        after: record.view.commit,
        mark: Mark {
            number: record.mark.number + 1,
            ..record.mark
        },
        root: record.view.root.clone(),
        catalogs: Vec::new(),
        epochs: Vec::new(),
        pins: Vec::new(),
        afterwards: Afterwards::Release,
        lost_entries: 2,
        flattened_blocks: 0,
        barrier: None,
        repair: Default::default(),
        loan: Default::default(),
    };
    let attachment = world.find(A, "v").unwrap().attachment;
    world
        .petition(A, &attachment, Petition::Commit(commit.into()))
        .unwrap();

    world.restart_manager();
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.fill(B, "v", 1, 2).unwrap();
    world.commit(B, "v");
    assert!(world.status().notes[0].starts_with("v HAS LOST acknowledged writes"));
}
