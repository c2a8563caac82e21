//! A server that lies to the manager about its space.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use stonework_lab_lies::server::falsify_reports;

use crate::harness::{Guest, Lab, wait_until};

const LIAR: &str = "server-0";

#[test]
fn a_server_that_lies_about_its_space_moves_nobodys_seats_but_its_own() {
    let (lab, mut guest) = (
        Lab::with_spares("4+2", 2, "store.capacity_bytes = 268435456"),
        Guest::new(),
    );
    let (mut admin, mut disk) = (lab.cluster.admin().unwrap(), lab.disk());
    let seats = || {
        let servers = lab.cluster.admin().unwrap().list_servers().unwrap();
        servers
            .into_iter()
            .map(|server| (server.name, server.groups))
            .collect::<Vec<_>>()
    };
    let seats_at_first = seats();

    // Its disk is either huge or full, and each of its seats is larger than any other disk.
    let (is_full, reports) = (
        Arc::new(AtomicBool::new(false)),
        Arc::new(AtomicU32::new(0)),
    );
    let (says_full, count) = (is_full.clone(), reports.clone());
    falsify_reports(&lab.cluster, LIAR, move |report| {
        let room = if says_full.load(Ordering::Relaxed) {
            0
        } else {
            u64::MAX
        };
        (report.usage.slots, report.usage.free_bytes) = (room, room);
        for volume in &mut report.member.volumes {
            (volume.shares.iter_mut()).for_each(|share| share.stored_parts = 1 << 24);
        }
        count.fetch_add(1, Ordering::Relaxed);
    })
    .unwrap();

    lab.wait_ok();
    let since = reports.load(Ordering::Relaxed);
    guest.work(&mut disk);
    wait_until("it has gone on lying", || {
        reports.load(Ordering::Relaxed) > since + 4
    });
    assert_eq!(seats(), seats_at_first);
    assert!(admin.status().unwrap().space.fill_after_rebuild_permille < 100);

    is_full.store(true, Ordering::Relaxed);
    wait_until(
        "the liar has lost its seats, and the others are whole",
        || {
            guest.work(&mut disk);
            let servers = admin.list_servers().unwrap();
            servers.iter().all(|it| {
                it.groups
                    == if it.name == LIAR {
                        0
                    } else {
                        it.in_sync_groups
                    }
            })
        },
    );
    let has_kept = |((name, now), (_, at_first)): (&(String, u32), &(String, u32))| {
        name == LIAR || now >= at_first
    };
    assert!(
        seats().iter().zip(&seats_at_first).all(has_kept),
        "{:?}",
        seats()
    );
}
