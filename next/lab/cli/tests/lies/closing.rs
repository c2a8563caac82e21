//! Takeovers and garbage collection beside a server that lists blocks, and reports garbage,
//! falsely.

use std::time::Instant;

use stonework_control::{Confidence, ManagerClient, load_key};
use stonework_dev::VOLUME;
use stonework_lab_lies::server::report_garbage_falsely;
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
    let reader = lab.cluster.add_client("reader").unwrap();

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
            reader.client().unwrap().open(VOLUME).unwrap();
            println!("a reader was let in after {:?}", began.elapsed());
        }
    }

    lab.cluster.start(&["server-1"]).unwrap();
    report_garbage_falsely(&lab.cluster, LIAR, VOLUME).unwrap();
    let generation = admin.show_volume(VOLUME).unwrap().generation;
    let gateway_key = load_key(&lab.cluster.gateways()[0].key_file).unwrap();
    let (mut disk, mut watcher) = (
        lab.disk(),
        ManagerClient::new(gateway_key, lab.cluster.manager_address().unwrap()),
    );
    wait_until("the holder is asked to collect", || {
        guest.work(&mut disk);
        watcher.watch(0, &[], Default::default()).unwrap().list[0].collection != 0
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
