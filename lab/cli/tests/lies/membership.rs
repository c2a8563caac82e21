//! Members are replaced while another lies.

use stonework_lab_lies::server::Mode;

use crate::harness::{Guest, Lab, wait_until};

const LIAR: &str = "server-0";

/// Replaces one honest server under each lie, so that in the end every honest fragment was rebuilt
/// beside the liar.
fn every_honest_server_is_replaced(leave: impl Fn(&Lab, &str)) {
    let (mut lab, mut guest) = (Lab::up("4+2", ""), Guest::new());
    lab.run("lie", &[LIAR, "honest"]);
    let (mut admin, mut disk) = (lab.cluster.admin().unwrap(), lab.disk());
    for (index, mode) in Mode::LIES.into_iter().enumerate() {
        lab.wait_ok();
        lab.run("lie", &[LIAR, &mode.to_string()]);
        guest.work(&mut disk);
        let leaver = format!("server-{}", index + 1);
        lab.cluster.add_server().unwrap();
        leave(&lab, &leaver);
        guest.work(&mut disk);
        wait_until(&format!("{leaver} has no seat left, under {mode}"), || {
            guest.verify(&mut disk);
            admin
                .list_servers()
                .unwrap()
                .iter()
                .all(|server| server.name != leaver || server.groups == 0)
        });
        guest.work(&mut disk);
        lab.run("lie", &[LIAR, "honest"]);
        lab.wait_ok();
        lab.cluster.kill(&leaver).unwrap();
    }
    lab.cluster.kill(LIAR).unwrap();
    lab.cluster
        .kill(&format!("server-{}", Mode::LIES.len() + 1))
        .unwrap();
    guest.verify(&mut disk);
}

#[test]
fn servers_are_drained_beside_a_liar() {
    every_honest_server_is_replaced(|lab, name| {
        drop(
            lab.cluster
                .admin()
                .unwrap()
                .drain_server(name, true)
                .unwrap(),
        )
    });
}

#[test]
fn dead_servers_are_replaced_beside_a_liar() {
    every_honest_server_is_replaced(|lab, name| {
        lab.cluster.kill(name).unwrap();
        lab.cluster
            .admin()
            .unwrap()
            .remove_server(name, true)
            .unwrap();
    });
}
