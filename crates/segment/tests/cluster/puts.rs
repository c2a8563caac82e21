//! Certificates and quotas.

use std::time::Duration;

use stonework_map::*;
use stonework_wire::Priority;

use crate::fake::{Cluster, Fault, GROUP, blocks, mark};

fn is_proved(cluster: &Cluster, certified: &Certified) -> bool {
    let statement = Statement::receipt(&certified.line);
    (certified.certificate).proves(&statement, &cluster.groups[0], &cluster.volume)
}

fn catalog(name: u8, parts: u64) -> View {
    let root = CatalogRoot {
        node: Digest([name; 32]),
        parts,
    };
    View {
        catalogs: vec![(GROUP, root)],
        ..View::default()
    }
}

#[test]
fn a_put_ends_beside_f_faulty_members_and_waits_beside_one_more() {
    for code in Code::ALL {
        for fault in [
            Fault::Silent,
            Fault::Busy,
            Fault::FlipsPayload,
            Fault::AnswersNonsense,
        ] {
            let mut cluster = Cluster::new(code);
            (0..code.faults()).for_each(|at| cluster.servers[at].fault = Some(fault));
            cluster.servers[code.faults()].fault = Some(Fault::Busy);
            let put = cluster.start_put(1, 70);
            cluster.wait(Duration::from_secs(10));
            assert!(!put.is_finished());

            cluster.servers[code.faults()].fault = None;
            let certified = cluster.finish(put);
            assert!(is_proved(&cluster, &certified));

            let accusations = cluster.accusations();
            let has_lied = matches!(fault, Fault::FlipsPayload | Fault::AnswersNonsense);
            assert_eq!(accusations.len(), usize::from(has_lied) * code.faults());
            assert!(
                accusations
                    .iter()
                    .all(|&(server, _)| server < code.faults())
            );
        }
    }
}

#[test]
fn a_put_does_not_count_a_member_that_is_replaced_meanwhile() {
    let mut cluster = Cluster::new(Code::default());
    cluster.servers[0].fault = Some(Fault::Silent);
    cluster.servers[1].fault = Some(Fault::Busy);
    let put = cluster.start_put(1, 8);
    cluster.wait(Duration::from_millis(10));

    cluster.servers[6].fault = Some(Fault::Busy);
    cluster.replace(5);
    cluster.servers[1].fault = None;
    cluster.wait(Duration::from_secs(10));
    assert!(!put.is_finished());

    cluster.servers[6].fault = None;
    let certified = cluster.finish(put);
    cluster.volume.shares[0].epoch = Epoch(2);
    assert!(is_proved(&cluster, &certified));
    assert_eq!(cluster.servers[2].requests, 1);
}

#[test]
fn the_counters_of_each_mark_rise_in_the_order_of_the_calls() {
    let mut cluster = Cluster::new(Code::default());
    let puts = [1, 2, 1, 1, 2].map(|number| cluster.start_put(number, 1));
    let counters = puts.map(|put| cluster.finish(put).line.segment.counter);
    assert_eq!(counters, [0, 0, 1, 2, 1]);
}

#[test]
fn parts_count_from_the_call_until_a_record_settles_them() {
    let mut cluster = Cluster::new(Code::default());
    drop((cluster.segments).put(mark(1), vec![blocks(65)], Priority::Guest));
    assert_eq!(cluster.segments.free_parts(), 98);

    let put = cluster.start_put(3, 64);
    let mut line = cluster.finish(put).line;
    cluster.segments.adopt(&line);
    assert_eq!(cluster.segments.free_parts(), 97);
    line.segment.counter = 9;
    cluster.segments.adopt(&line);
    assert_eq!(cluster.segments.free_parts(), 96);

    (cluster.volume.mark, cluster.volume.view) = (mark(2), catalog(1, 10));
    cluster.publish();
    assert_eq!(cluster.segments.free_parts(), 88);

    cluster.volume.shares[0].pinned = Pinned {
        pins: 2,
        parts: 40,
        live_parts: 10,
    };
    cluster.publish();
    assert_eq!(cluster.segments.free_parts(), 58);

    cluster.volume.shares[0].quota_parts = 20;
    cluster.publish();
    assert_eq!(cluster.segments.free_parts(), 0);
}

#[test]
fn a_put_waits_for_room_and_takes_the_group_that_gets_it() {
    let mut cluster = Cluster::new(Code::default());
    cluster.volume.shares[0].quota_parts = 2;
    cluster.publish();
    drop((cluster.segments).put(mark(1), vec![blocks(200)], Priority::Guest));
    assert_eq!(cluster.segments.free_parts(), 2);

    let put = cluster.start_put(2, 3 * 64);
    cluster.wait(Duration::from_secs(10));
    assert_eq!((cluster.requests(), cluster.segments.free_parts()), (0, 0));

    let group = GroupId(2);
    cluster.groups.push(Group {
        id: group,
        ..cluster.groups[0].clone()
    });
    cluster.volume.shares.push(Share {
        group,
        epoch: Epoch(1),
        quota_parts: 4,
        pinned: Default::default(),
    });
    cluster.publish();
    assert_eq!(cluster.finish(put).line.segment.group, group);
    assert_eq!(cluster.segments.free_parts(), 3);
    assert_eq!(cluster.put(1).segment.group, GROUP);
}
