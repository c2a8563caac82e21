//! Takeovers beside a server that lists entries falsely, and reports a log that is never empty.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use stonework_client::{Node, Runtime};
use stonework_control::{Confidence, load_key};
use stonework_dev::VOLUME;
use stonework_lab_lies::server::falsify_reports;
use stonework_map::Access;

use crate::harness::{Guest, Lab, wait_until};

const LIAR: &str = "server-0";

/// The figures that it prints are rough, since other tests run beside it.
#[test]
fn false_lists_hold_up_no_takeover_and_false_reports_depose_no_holder() {
    let (lab, mut guest) = (Lab::up("4+2", ""), Guest::new());
    let mut admin = lab.cluster.admin().unwrap();
    admin.resize_volume(VOLUME, 1 << 30, true).unwrap();
    lab.run("lie", &[LIAR, "overlist"]);
    lab.wait_ok();
    guest.work(&mut lab.disk());
    let config = lab.cluster.add_client("reader").unwrap();
    let key = load_key(&config.key_file).unwrap();
    let reader = Node::new(&Runtime::new().unwrap(), key, config.manager).unwrap();

    for takeover in 0..4 {
        // With one server away, no list can be left out.
        if takeover == 2 {
            lab.cluster.kill("server-1").unwrap();
        }
        admin.detach(VOLUME, None).unwrap();
        let began = Instant::now();
        admin
            .attach(VOLUME, "gateway-0", Access::Exclusive, true)
            .unwrap();
        wait_until("it is served", || {
            admin.show_volume(VOLUME).unwrap().attachments[0].serving
        });
        guest.verify(&mut lab.disk());
        println!(
            "takeover {takeover} took {:?}, up to the first read",
            began.elapsed()
        );
        guest.work(&mut lab.disk());

        if takeover < 2 {
            admin
                .attach(VOLUME, "reader", Access::ReadOnly, false)
                .unwrap();
            reader.open(VOLUME).unwrap().read(0, 512).unwrap();
            println!("a reader was let in after {:?}", began.elapsed());
        }
    }

    lab.cluster.start(&["server-1"]).unwrap();
    let reports = Arc::new(AtomicU32::new(0));
    let count = reports.clone();
    falsify_reports(&lab.cluster, LIAR, move |report| {
        for volume in &mut report.member.volumes {
            volume.log_bytes = u64::MAX;
        }
        count.fetch_add(1, Ordering::Relaxed);
    })
    .unwrap();
    let generation = admin.show_volume(VOLUME).unwrap().generation;
    let mut disk = lab.disk();
    wait_until("it has gone on lying", || {
        guest.work(&mut disk);
        reports.load(Ordering::Relaxed) > 10
    });
    guest.work(&mut disk);
    assert_eq!(admin.show_volume(VOLUME).unwrap().generation, generation);
    let suspects = lab.suspects();
    assert!(
        suspects
            .iter()
            .all(|it| it.name == LIAR || it.weight == Confidence::Slow),
        "{suspects:#?}"
    );
}
