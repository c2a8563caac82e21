//! Servers and hosts that send the least and the greatest numbers. Overflow is checked, so it would panic.

use stonework_control::message::{AdminRequest, NodeRequest, Request};
use stonework_control::{HeartbeatReport, ScrubProgress, Traffic, Usage};
use stonework_map::*;

use crate::world::*;

const EXTREMES: [u64; 4] = [u64::MAX, 0, 1 << 63, 1];

fn report(volume: &Volume, number: u64, incarnation: u128) -> HeartbeatReport {
    let shares = volume.shares.iter().map(|it| ShareStatus {
        group: it.group,
        epoch: it.epoch,
        whole_at: number,
        lacking_parts: number,
        stored_parts: number,
    });
    HeartbeatReport {
        address: "liar:1".into(),
        member: MemberReport {
            delay_ms: number as u32,
            ballots: Vec::new(),
            group_proposals: Vec::new(),
            incarnation: Incarnation(incarnation),
            is_admitted: true,
            position: number,
            sound_runs: Runs::since(Start(number)),
            promised: Term(number),
            deletions: number,
            volumes: vec![VolumeStatus {
                volume: volume.id,
                revision: number,
                log: Some(volume.log.id),
                log_bytes: number,
                shares: shares.collect(),
            }],
            counters: MemberCounters {
                rebuilt_parts: number,
                rebuilt_bytes: number,
                damaged: number,
            },
        },
        usage: Usage {
            used_bytes: number,
            free_bytes: number,
            slots: number,
            row_bytes: number,
        },
        revoked_through: number,
        scrub: ScrubProgress {
            number,
            progress_permille: number as u16,
            finished: true,
            damaged: number,
        },
        ..HeartbeatReport::default()
    }
}

/// Has the manager work out all that it shows, and place a volume.
fn survey(world: &mut World, name: String) {
    world.status();
    world.server_views();
    world.view("v");
    world.admin(AdminRequest::Overview).unwrap();
    let (servers, within_ms) = (vec!["s1".into()], 1000);
    (world.admin(AdminRequest::CanStop { servers, within_ms })).unwrap();
    let _ = world.create(&name, 64 * MIB);
}

#[test]
fn no_report_panics_the_manager() {
    let mut world = World::with_volume(8);
    world.commit(A, "v");
    let group = world.group_of("v");
    world.kill(group[0]);
    world.admin(AdminRequest::StartScrub).unwrap();
    let (name, drain) = (format!("s{}", group[1]), true);
    (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();

    for (round, number) in EXTREMES.into_iter().enumerate() {
        for _ in 0..3 {
            let report = report(&world.record("v"), number, round as u128);
            let _ = world.call(&format!("s{}", group[0]), Request::Heartbeat(report.into()));
            world.run(SECOND);
        }
        survey(&mut world, format!("w{round}"));
    }
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn no_petition_or_traffic_panics_the_manager() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    let attachment = world.find(A, "v").unwrap().attachment;

    for (round, number) in EXTREMES.into_iter().enumerate() {
        let open = Petition::Open {
            incarnation: Incarnation(number.into()),
            after: world.record("v").generation,
        };
        let room = Petition::Room {
            quota_parts: number,
            wished_parts: !number,
        };
        world.petition(A, &attachment, open).unwrap();
        world.petition(A, &attachment, room).unwrap();

        let mut traffic = Traffic {
            span_ms: !number as u32,
            oldest_request_ms: number as u32,
            ..Traffic::default()
        };
        traffic.reads.bytes = number;
        traffic.reads.durations.record(SECOND);
        (traffic.reads.durations).combine(&Default::default(), |_, _| number);
        traffic.writes = traffic.reads.clone();
        for host in ["a", "b"] {
            let request = NodeRequest::Traffic(traffic.clone().into());
            world.call(host, Request::Node(request)).unwrap();
        }
        world.run(3 * SECOND);
        survey(&mut world, format!("w{round}"));
    }
}
