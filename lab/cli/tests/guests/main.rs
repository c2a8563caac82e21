//! Linux under QEMU, booted from a volume, writes files while the cluster fails around it.

mod clones;
mod harness;
mod liars;
mod libvirt;
mod postgresql;
mod qemu;
mod resizing;

use std::time::Duration;

use harness::{Site, VOLUME, wait_until};
use qemu::Qemu;
use serde_json::json;

const FAST_BYTES_PER_SECOND: u64 = 10 << 30;
/// A migration at this rate would take an hour.
const SLOW_BYTES_PER_SECOND: u64 = 16 << 10;
const OUTAGE: Duration = Duration::from_secs(2);

#[test]
fn a_guest_loses_nothing_while_a_server_lies_and_other_processes_are_killed() {
    let site = Site::up();
    let cluster = &site.cluster;
    site.lie("server-0", "honest");
    site.wait_ok();
    site.lie("server-0", "corrupt");
    let mut guest = Qemu::boot(site.gateway(0), &site.export_name(0));
    guest.await_files(6);

    // This liar still stores what it is sent, so writes go on without one of the others.
    for victim in ["server-3", "manager"] {
        cluster.kill(victim).unwrap();
        guest.await_files(6);
        cluster.start(&[victim]).unwrap();
    }
    wait_until("the liar is named", || {
        cluster
            .admin()
            .unwrap()
            .status()
            .unwrap()
            .suspects
            .iter()
            .any(|suspect| suspect.name == "server-0")
    });

    for (lie, is_gentle) in [("stale", false), ("random", true), ("equivocate", false)] {
        site.lie("server-0", lie);
        guest.await_files(3);
        if is_gentle {
            cluster.stop("gateway-0")
        } else {
            cluster.kill("gateway-0")
        }
        .unwrap();
        std::thread::sleep(OUTAGE);
        cluster.start(&["gateway-0"]).unwrap();
        guest.await_files(6);
    }
    site.check(guest);
}

#[test]
fn a_guest_boots_from_a_clone_of_a_deleted_image_which_is_flattened_under_it() {
    let site = Site::up();
    site.run(&format!(
        "stonework snap create {VOLUME}@v1
         stonework volume clone {VOLUME}@v1 golden
         stonework volume delete {VOLUME} --force
         stonework snap create golden@v1
         stonework volume clone golden@v1 {VOLUME}
         stonework volume delete golden
         stonework volume attach {VOLUME} --node gateway-0"
    ));
    site.lie("server-0", "honest");
    site.wait_ok();
    site.lie("server-0", "corrupt");

    let mut guest = Qemu::boot(site.gateway(0), &site.export_name(0));
    guest.await_files(3);
    site.run(&format!("stonework volume flatten {VOLUME}"));
    assert_eq!(site.volume().parent, None);
    guest.await_files(3);
    site.check(guest);
}

/// Starts a QEMU that waits for the guest, on a standby at this gateway.
fn stand_by(site: &Site, guest: &Qemu, gateway: usize) -> Qemu {
    site.run(&format!(
        "stonework volume attach {VOLUME} --node gateway-{gateway} --standby"
    ));
    guest.destination(site.gateway(gateway), &site.export_name(gateway))
}

#[test]
fn a_writing_guest_migrates_there_and_back_and_outlives_migrations_that_fail() {
    let site = Site::up();
    site.lie("server-0", "honest");
    site.wait_ok();
    site.lie("server-0", "random");
    let mut guest = Qemu::boot(site.gateway(0), &site.export_name(0));
    guest.await_files(6);

    let holders = || {
        let attachments = site.volume().attachments.into_iter();
        Vec::from_iter(attachments.map(|it| (it.node, it.standby)))
    };
    let export_name = site.export_name(0);
    for outcome in ["cancelled", "failed"] {
        let destination = stand_by(&site, &guest, 1);
        guest.begin_migration(&destination, SLOW_BYTES_PER_SECOND);
        guest.await_migration("active");
        guest.await_files(2);
        if outcome == "cancelled" {
            guest.ask("migrate_cancel", json!({}));
        }
        drop(destination);
        guest.await_migration(outcome);
        site.run(&format!(
            "stonework volume detach {VOLUME} --node gateway-1"
        ));
        guest.await_files(3);
    }
    assert_eq!(holders(), [("gateway-0".into(), false)]);
    assert_eq!(site.export_name(0), export_name);

    for (gateway, victim) in [
        (1, None),
        (0, Some("manager")),
        (1, Some("gateway-1")),
        (0, Some("server-3")),
    ] {
        let destination = stand_by(&site, &guest, gateway);
        victim.inspect(|victim| site.cluster.kill(victim).unwrap());
        guest.begin_migration(&destination, FAST_BYTES_PER_SECOND);
        guest.await_migration("completed");
        let source = std::mem::replace(&mut guest, destination);
        if let Some(victim) = victim {
            std::thread::sleep(OUTAGE);
            site.cluster.start(&[victim]).unwrap();
        }
        guest.await_files(6);
        assert_eq!(holders(), [(format!("gateway-{gateway}"), false)]);
        // It goes only now, so it has tried meanwhile to reconnect to the gateway that lost the
        // volume.
        source.quit();
    }
    site.check(guest);
}

/// The worst case that is left: the gateway has a TCP port, and the guest has QEMU's default
/// network, which leads there.
#[test]
fn a_hostile_guest_reaches_the_gateway_and_cannot_find_read_or_write_its_neighbours_disk() {
    let site = Site::with_init("hostile-init");
    let [neighbour, leaked] = ["other-tenant", "leaked"].map(|volume| {
        site.run(&format!(
            "printf '%-4096s' 'the secret in {volume}' | stonework volume import {volume} - --create --size 4M --length 4K"
        ));
        site.run(&format!("stonework volume attach {volume} --node gateway-0")).trim().to_owned()
    });
    let contents = |uri: &str| site.run(&format!("nbdcopy {uri} copy && head -c 32 copy"));

    // It is also given one volume's address, to show that the attack itself works.
    let guest = Qemu::boot_with_network(site.gateway(0), &site.export_name(0));
    let leaked_export = leaked.rsplit('/').next().unwrap();
    let console = guest.run_to_end(&format!(
        "{} other-tenant {leaked_export}",
        site.gateway(0).port()
    ));

    assert!(
        console.contains("listed: vol0") && console.contains("the secret in leaked"),
        "{console}"
    );
    assert_eq!(contents(&leaked), "overwritten by a hostile guest..");
    assert!(
        !console.contains("other-tenant")
            && !console.contains(neighbour.rsplit('/').next().unwrap()),
        "{console}"
    );
    assert_eq!(contents(&neighbour).trim(), "the secret in other-tenant");
}
