//! Grants and addresses that reach a session after newer news has.

use stonework_control::message::{AdminRequest, NodeRequest, Request};
use stonework_map::{Credentials, Signed};
use stonework_task::{Driver, Session};

use crate::world::*;

fn credentials_of(world: &mut World, host: usize) -> Credentials {
    let signed = world.find(host, "v").unwrap().credentials;
    signed.verify(&key("manager").public()).unwrap()
}

/// Twelve servers that have come back at new addresses to a manager that recovers, and so plans nothing.
fn relocated_in_a_recovery() -> World {
    let mut world = World::with_volume(12);
    for name in ["w", "x"] {
        world.create_on(B, name, 4096 * MIB);
    }
    world.wait_ok();
    let backup = world.manager.copy();
    for index in 0..12 {
        world.kill(index);
        world.servers[index].address = format!("elsewhere:{index}");
    }
    world.start_manager_on(backup, Provenance::Backup);
    world.run(SECOND);
    (0..12).for_each(|index| world.start(index));
    world.run(20 * SECOND);
    world
}

#[test]
fn a_takeovers_answer_counts_though_a_server_has_shown_a_later_record() {
    let mut world = World::with_volume(6);
    let (volume, node, force) = ("v".into(), "b".into(), false);
    let attach = AdminRequest::AttachStandby {
        volume,
        node,
        force,
    };
    world.admin(attach).unwrap();
    let standby = world.find(B, "v").unwrap().attachment;
    let before = credentials_of(&mut world, B);
    let session = world.session(B, "v");

    let (attachment, volume) = (standby.id, standby.volume);
    let request = Request::Node(NodeRequest::TakeOver { attachment, volume });
    let link = world.post("b", request.clone());
    assert!(world.answer(link).is_err());
    world.post_on(link, "b", request);
    world.answer(link).unwrap();
    let answer = credentials_of(&mut world, B);
    let mut later = (*answer.volume).clone();
    later.revision += 1;
    let later = Signed::new(later, &key("manager"));
    session.update_records(&Credentials {
        volume: later.verified_before().unwrap(),
        ..before.clone()
    });

    session.update(answer.clone());
    session.update(before);
    let merged = session.credentials();
    assert!(!merged.demands.has_readers);
    assert_eq!(merged.demands, answer.demands);
    assert_eq!(merged.volume.revision, answer.volume.revision + 1);
}

#[test]
fn a_recovery_ends_after_all_servers_have_moved() {
    let mut world = relocated_in_a_recovery();
    world.resume(false).unwrap();
}

#[test]
fn no_volumes_groups_put_a_servers_old_address_back() {
    let mut world = relocated_in_a_recovery();
    world.vouch_for("manager");
    let driver = Driver::new(key("manager").public(), [0; 32]);
    let all = ["v", "w", "x"].map(|name| world.credentials(name));
    for credentials in &all {
        Session::new(driver.context(), credentials.clone());
    }

    let groups = all.iter().flat_map(|it| &it.groups);
    for seat in groups.flat_map(|it| &it.members) {
        assert!(!seat.endpoint.address.starts_with("elsewhere"));
        let known = driver.endpoint(seat.endpoint.server).unwrap();
        assert!(known.address.starts_with("elsewhere"));
    }
}
