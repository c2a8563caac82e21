//! Who may write, and who closes the log of a writer that has lost that right.

use stonework_control::message::{AdminRequest, NodeRequest, PETITION_WAIT, Reply, Request};
use stonework_control::{Health, RefusalKind};
use stonework_manager_core::DatabaseCopy;
use stonework_map::{Access, Claim, Grants, Incarnation, Limits, Mode, Petition};
use stonework_volume::{Error, Holder};

use crate::world::*;

#[test]
fn a_takeover_needs_force_waits_for_no_timer_and_finds_every_write() {
    let mut world = World::with_volume(6);
    world.hosts[A].is_cut_off = true;
    assert_eq!(world.attach(B, "v", false), Err(RefusalKind::InUse));

    let started = world.now;
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
    world.commit(B, "v");
    assert_eq!(world.now, started);
    assert!(world.view("v").fence_holds);
    assert_eq!(world.write(A, "v", 0, 4096, 2), Err(Error::Fenced));
}

#[test]
fn attaching_again_changes_nothing_and_with_force_fences_the_same_host() {
    let mut world = World::with_volume(6);
    let (first, generation) = (
        world.find(A, "v").unwrap().attachment,
        world.record("v").generation,
    );
    world.attach(A, "v", false).unwrap();
    assert_eq!(world.find(A, "v").unwrap().attachment, first);
    assert_eq!(world.record("v").generation, generation);

    world.attach(A, "v", true).unwrap();
    assert_ne!(
        world.find(A, "v").unwrap().attachment.capability,
        first.capability
    );
    assert!(world.record("v").log.is_fenced);
    assert_eq!(
        world.petition(A, &first, Petition::Refresh),
        Err(RefusalKind::NotAttached)
    );
}

#[test]
fn a_standby_gets_the_volume_only_by_taking_it_over() {
    let mut world = World::with_volume(6);
    let (volume, node, force) = ("v".into(), "b".into(), false);
    let before = world.record("v");
    (world.admin(AdminRequest::AttachStandby {
        volume,
        node,
        force,
    }))
    .unwrap();
    let standby = world.find(B, "v").unwrap().attachment;
    let (incarnation, after) = (Incarnation(7), before.generation);
    world
        .petition(B, &standby, Petition::Open { incarnation, after })
        .unwrap();
    assert_eq!(world.record("v").generation, before.generation);
    assert_eq!(world.credentials("v").demands.mode, Mode::Sole);

    // This holder does not commit, so the steward closes its log.
    world.kill_host(A);
    world.petition(B, &standby, Petition::Share).unwrap();
    world.petition(B, &standby, Petition::Barrier).unwrap();
    assert_eq!(world.credentials("v").demands.mode, Mode::Sole);
    world.run_until(|world| world.record("v").is_idle());

    let holder = world.find(A, "v").unwrap().attachment;
    let (attachment, volume) = (standby.id, standby.volume);
    let request = Request::Node(NodeRequest::TakeOver { attachment, volume });

    // Requests that have been long on their way do nothing, on several links or on one.
    let link = world.post("b", request.clone());
    assert_eq!(world.answer(link).err(), Some(RefusalKind::Unavailable));
    let other = world.call("b", request.clone());
    assert_eq!(other.err(), Some(RefusalKind::Unavailable));
    world.run(std::time::Duration::from_secs(3));
    world.post_on(link, "b", request.clone());
    assert_eq!(world.answer(link).err(), Some(RefusalKind::Unavailable));
    assert!(world.record("v").grants.fenced.is_empty());

    world.post_on(link, "b", request.clone());
    world.answer(link).unwrap();
    world.call("b", request).unwrap();
    assert!(world.record("v").grants.fenced == [holder.id]);
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn more_readers_can_leave_than_a_record_can_name() {
    let mut world = World::with_volume(6);
    let epoch = world.record("v").grants.epoch;
    for _ in 0..=Grants::MAX_FENCED {
        let (volume, node, access) = ("v".into(), "b".into(), Access::ReadOnly);
        let force = false;
        (world.admin(AdminRequest::Attach {
            volume,
            node,
            access,
            force,
        }))
        .unwrap();
        let (volume, node) = ("v".into(), Some("b".into()));
        world.admin(AdminRequest::Detach { volume, node }).unwrap();
        world.run_until(|world| world.view("v").fence_holds);
    }
    assert!(world.record("v").grants.epoch > epoch);
    world.write(A, "v", 0, 4096, 2).unwrap();
}

#[test]
fn readers_that_leave_beside_two_dead_servers_fence_no_shared_log() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    world.share(A, "v");
    world.open_reader(B, "v");
    let (offset, data) = (0, vec![1; 4096].into());
    let write = world.request(A, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(write).unwrap();
    world.snap("v@a");
    world.wait_ok();
    (0..2).for_each(|index| world.kill(index));
    world.run(GRACE);

    let export = |world: &mut World| {
        world.open_snapshot(B, "v@a");
        world.detach("v@a");
        world.run_until(|world| world.view("v").fence_holds);
    };
    let before = world.record("v");
    (0..2 * Grants::MAX_FENCED).for_each(|_| export(&mut world));
    let after = world.record("v");
    assert!(after.is_shared() && after.log.id == before.log.id && after.log.quota_bytes > 0);
    assert_eq!(after.grants.fenced.len(), 2 * Grants::MAX_FENCED);

    (0..2).for_each(|index| world.start(index));
    world.wait_ok();
    export(&mut world);
    assert_eq!(world.record("v").grants.fenced.len(), 1);
    crate::clones::check(&mut world, A, "v", &[1]);
}

#[test]
fn a_host_can_petition_only_for_its_own_attachment_and_a_late_open_deposes_nobody() {
    let mut world = World::with_volume(6);
    let (attachment, before) = (world.find(A, "v").unwrap().attachment, world.record("v"));
    let open = |after| Petition::Open {
        incarnation: Incarnation(9),
        after,
    };
    assert_eq!(world.find(B, "v").unwrap_err(), RefusalKind::NotAttached);
    assert_eq!(
        world.petition(B, &attachment, open(before.generation)),
        Err(RefusalKind::NotAttached)
    );
    assert_eq!(
        world
            .petition(A, &attachment, open(stonework_map::Generation(1)))
            .unwrap(),
        *before
    );
}

#[test]
fn a_late_copy_of_a_claim_that_has_opened_the_volume_deposes_nobody() {
    let mut world = World::with_volume(6);
    let found = world.find(A, "v").unwrap();
    let (own, after) = (found.attachment, found.credentials.demands.claim.number);
    let incarnation = Incarnation(8);
    let claim = Petition::ClaimAndOpen { incarnation, after };
    let opened = world.petition(A, &own, claim.clone()).unwrap();
    assert_eq!(opened.last_writer, incarnation);

    let (incarnation, after) = (Incarnation(9), opened.generation);
    (world.petition(A, &own, Petition::Open { incarnation, after })).unwrap();
    let last = world.petition(A, &own, claim).unwrap();
    assert_eq!(
        last.last_writer, incarnation,
        "a promise is broken: Stall: the holder takes itself for fenced"
    );
}

#[test]
fn the_steward_closes_a_detached_volume_at_once_and_its_spare_space_comes_back() {
    let mut world = World::with_volume(6);
    let quota_parts = world.quota_parts("v");
    world.detach("v");
    let record = world.record("v");
    assert!(record.is_idle() && record.log.quota_bytes == 0);
    assert!(world.quota_parts("v") < quota_parts);

    world.attach(B, "v", false).unwrap();
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn a_fence_holds_only_when_too_few_members_are_left_for_a_write() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.kill(index));
    world.detach("v");
    assert!(!world.record("v").log.is_fenced && !world.view("v").fence_holds);

    world.start(0);
    world.run(10 * SECOND);
    assert!(world.record("v").log.is_fenced && !world.view("v").fence_holds);

    world.start(1);
    world.run(SECOND);
    assert!(world.view("v").fence_holds);
    world.start(2);
    world.run_until(|world| world.record("v").is_idle());
}

#[test]
fn a_detach_amid_a_close_is_answered_before_it_is_confirmed_and_then_voids_the_grant() {
    for pause in (0..).map(|steps| steps * SECOND / 5) {
        let mut world = World::new(6);
        world.create("v", MIB).unwrap();
        for host in [A, B] {
            world.share(host, "v");
        }
        let (offset, data) = (0, vec![1; 4096].into());
        let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
        world.wait_for(write).unwrap();
        let (leaver, log) = (world.find(B, "v").unwrap(), world.record("v").log.id);
        let grant = leaver.credentials.grant.unwrap().claim().clone();

        (world.servers.iter_mut()).for_each(|server| server.disk_delay = SECOND / 5);
        (world.petition(B, &leaver.attachment, Petition::Retire(log))).unwrap();
        world.run(pause);
        let was_closed = world.record("v").log.id != log;
        let (volume, node) = ("v".into(), Some("b".into()));
        world.admin(AdminRequest::Detach { volume, node }).unwrap();
        assert!(!world.view("v").fence_holds, "{pause:?}");

        world.run_until(|world| world.view("v").fence_holds);
        assert!(!world.record("v").honours(&grant), "{pause:?}");
        if was_closed {
            break;
        }
        assert!(pause < 20 * SECOND, "the log is not closed");
    }
}

#[test]
fn a_detach_outlasts_a_restart_and_then_waits_for_q_members() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.kill(index));
    world.detach("v");
    world.restart_manager();
    for index in 0..3 {
        assert!(world.record("v").user.is_some() && !world.view("v").fence_holds);
        world.start(index);
        world.run(10 * SECOND);
    }
    assert!(world.view("v").fence_holds);
    world.run_until(|world| world.record("v").is_idle());
}

#[test]
fn an_open_that_waits_for_the_servers_does_not_outlive_a_detach() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    let attachment = world.find(A, "v").unwrap().attachment;
    (0..4).for_each(|index| world.kill(index));
    let open = Petition::Open {
        incarnation: Incarnation(9),
        after: world.record("v").generation,
    };
    assert_eq!(
        world.petition(A, &attachment, open),
        Err(RefusalKind::Unavailable)
    );

    world.detach("v");
    (0..4).for_each(|index| world.start(index));
    world.run_until(|world| world.view("v").fence_holds);
    world.wait_ok();
    assert!(world.record("v").is_idle());
}

#[test]
fn a_volume_whose_log_is_stuck_holds_up_no_other() {
    let mut world = World::new(12);
    world.create_on(A, "v", MIB);
    world.create_on(B, "w", MIB);
    let (stuck, other) = (world.log_of("v"), world.log_of("w"));
    assert!(stuck.is_disjoint(&other));
    stuck.into_iter().for_each(|index| world.kill(index));
    world.detach("v");

    world.write(B, "w", 0, 4096, 1).unwrap();
    world.commit(B, "w");
}

#[test]
fn a_watch_wakes_for_the_admins_changes_and_not_for_the_holders_commits() {
    let mut world = World::with_volume(6);
    let before = world.hosts[A].watch_responses;
    world.fill(A, "v", 4, 1).unwrap();
    world.commit(A, "v");
    assert_eq!(world.hosts[A].watch_responses, before);

    let limits = Limits {
        iops: 5.try_into().ok(),
        bytes_per_second: None,
        ..Limits::default()
    };
    world
        .admin(AdminRequest::LimitVolume {
            name: "v".into(),
            limits,
        })
        .unwrap();
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * MIB,
            force: false,
        })
        .unwrap();
    assert_eq!(world.hosts[A].watch_responses, before + 2);
    assert_eq!(world.record("v").limits, limits);
    world.write(A, "v", 7 * MIB, 4096, 2).unwrap();
}

#[test]
fn a_released_volume_needs_no_close() {
    let mut world = World::with_volume(6);
    let task = world.begin(A, "v", Holder::release);
    world.wait_for(task).unwrap();
    let commit = world.record("v").view.commit;
    world.open(A, "v");
    assert_eq!(
        (world.read(A, "v", 0), world.record("v").view.commit),
        (Ok(1), commit)
    );
}

#[test]
fn a_silent_holder_is_deposed_after_its_grace_and_goes_on_when_it_is_back() {
    let mut world = World::with_volume(6);
    world.hosts[A].is_cut_off = true;
    world.run(HOLDER_GRACE - SECOND);
    assert!(!world.record("v").is_idle());
    assert_eq!(world.status().health, Health::Unavailable);
    world.run(10 * SECOND);
    assert!(world.record("v").is_idle());

    world.hosts[A].is_cut_off = false;
    world.write(A, "v", 4096, 4096, 2).unwrap();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn a_holder_is_not_deposed_while_no_close_could_end() {
    let mut world = World::with_volume(6);
    world.kill_host(A);
    (0..2).for_each(|index| world.kill(index));
    world.run(2 * HOLDER_GRACE);
    assert!(!world.record("v").log.is_fenced);
}

#[test]
fn a_close_that_a_manager_began_is_finished_by_the_next() {
    let mut world = World::with_volume(6);
    (0..2).for_each(|index| world.servers[index].is_deaf = true);
    world.detach("v");
    assert!(world.record("v").is_used_by(&key("manager").public()));

    world.restart_manager();
    (0..2).for_each(|index| world.servers[index].is_deaf = false);
    world.run_until(|world| world.record("v").is_idle());
}

#[test]
fn a_deletion_frees_the_name_only_once_it_is_a_record_and_reaches_a_server_that_was_away() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    let delete = |force| AdminRequest::DeleteVolume {
        name: "v".into(),
        force,
    };
    assert_eq!(world.admin(delete(false)), Err(RefusalKind::InUse));

    let id = world.view("v").id;
    (0..4).for_each(|index| world.kill(index));
    assert_eq!(world.admin(delete(true)), Ok(Reply::Number(id.0)));
    assert_eq!(
        world.admin(AdminRequest::CheckDeletion(id)),
        Err(RefusalKind::Unconfirmed)
    );
    assert_eq!(world.create("v", MIB), Err(RefusalKind::Unconfirmed));

    (0..3).for_each(|index| world.start(index));
    world.run_until(|world| world.admin(AdminRequest::CheckDeletion(id)).is_ok());
    world.restart_manager();
    world.start(3);
    world.run_until(|world| (0..6).all(|index| world.stored_parts(index) == 0));
    world.create("v", MIB).unwrap();
    assert!(world.view("v").id > id);
}

#[test]
fn no_claim_voids_the_grant_of_another_attachment() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    [A, B].into_iter().for_each(|host| world.share(host, "v"));
    world.run(SECOND);

    let victim = world.find(A, "v").unwrap().attachment.id;
    for incarnation in [victim.0.into(), 7].map(Incarnation) {
        let own = world.find(B, "v").unwrap();
        let after = own.credentials.demands.claim.number;
        (world.petition(B, &own.attachment, Petition::Claim { incarnation, after })).unwrap();
    }
    let grant = world.find(A, "v").unwrap().credentials.grant.unwrap();
    assert!(world.record("v").honours(grant.claim()));
}

/// The reader `b` makes a claim with the id of the holder's, and then replaces it.
fn replace_a_claim_like(world: &mut World, holders: Claim) {
    let (volume, node, access, force) = ("v".into(), "b".into(), Access::ReadOnly, false);
    (world.admin(AdminRequest::Attach {
        volume,
        node,
        access,
        force,
    }))
    .unwrap();
    let other_half = u128::MAX << 63;
    for incarnation in [
        holders.incarnation.0,
        7,
        holders.incarnation.0 ^ other_half,
        8,
    ]
    .map(Incarnation)
    {
        let own = world.find(B, "v").unwrap();
        let after = own.credentials.demands.claim.number;
        (world.petition(B, &own.attachment, Petition::Claim { incarnation, after })).unwrap();
    }
    assert!(
        !world.record("v").grants.fenced.contains(&holders.id()),
        "a promise is broken: Liveness: a reader has ended the holder"
    );
}

#[test]
fn no_reader_ends_a_holder_whose_claim_the_manager_has_forgotten() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    let copy = world.manager.copy();
    world.hold(A, "v");
    world.await_handle(A, "v");
    let claim = world.find(A, "v").unwrap().credentials.demands.claim;

    // The holder has opened the volume again since, so no record has its claim either.
    let (own, after) = (world.find(A, "v").unwrap(), world.record("v").generation);
    world.kill_host(A);
    let incarnation = Incarnation(9);
    (world.petition(A, &own.attachment, Petition::Open { incarnation, after })).unwrap();
    restore(&mut world, copy);
    replace_a_claim_like(&mut world, claim);
}

#[test]
fn no_reader_ends_a_holder_of_the_last_release() {
    for is_restored in [false, true] {
        let mut world = World::new(6);
        world.create("v", MIB).unwrap();
        world.attach(A, "v", false).unwrap();
        let (copy, own) = (world.manager.copy(), world.find(A, "v").unwrap());
        let (incarnation, after) = (Incarnation(1 << 40), 0);
        let petition = match is_restored {
            true => Petition::ClaimAndOpen { incarnation, after },
            false => Petition::Claim { incarnation, after },
        };
        world.petition(A, &own.attachment, petition).unwrap();
        let claim = world.find(A, "v").unwrap().credentials.demands.claim;
        if is_restored {
            restore(&mut world, copy);
        }
        replace_a_claim_like(&mut world, claim);
    }
}

fn restore(world: &mut World, copy: DatabaseCopy) {
    world.start_manager_on(copy, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
}

#[test]
fn a_holder_that_keeps_opening_does_not_hold_up_a_detach_beside_slow_disks() {
    let mut world = World::with_volume(6);
    let (volume, node, access, force) = ("v".into(), "b".into(), Access::ReadOnly, false);
    world
        .admin(AdminRequest::Attach {
            volume,
            node,
            access,
            force,
        })
        .unwrap();
    let reader = world.find(B, "v").unwrap().attachment;
    world.kill_host(A);
    world.petition(B, &reader, Petition::Barrier).unwrap();
    world.run_until(|world| world.record("v").is_idle());
    let own = world.find(A, "v").unwrap().attachment;
    (world.servers.iter_mut()).for_each(|server| server.disk_delay = 3 * SECOND / 2);
    let (volume, node) = ("v".into(), Some("b".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();

    let end = world.now + 60 * SECOND;
    for incarnation in (1 << 32..).map(Incarnation) {
        let after = world.record("v").generation;
        let _ = world.petition(A, &own, Petition::Open { incarnation, after });
        world.run(SECOND / 10);
        if world.view("v").fence_holds {
            break;
        }
        assert!(world.now < end, "the command has waited for a minute");
    }
}

#[test]
fn a_small_volumes_log_has_room_for_an_entry_of_each_of_its_writers() {
    let mut world = World::new(6);
    world.create("v", MIB / 16).unwrap();
    for name in (0..1000).map(|number| format!("writer-{number}")) {
        let (key, role) = (key(&name).public(), stonework_control::Role::Client);
        let (volume, node, access, force) = ("v".into(), name.clone(), Access::Shared, false);
        world
            .admin(AdminRequest::AddNode { name, key, role })
            .unwrap();
        world
            .admin(AdminRequest::Attach {
                volume,
                node,
                access,
                force,
            })
            .unwrap();
    }
    world.share(A, "v");
    let (offset, data) = (0, vec![1; 4096].into());
    let write = world.request(A, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(write).unwrap();
    assert!(world.record("v").log.quota_bytes >= 1000 * 4096);
}

#[test]
fn not_even_a_last_sharer_may_open_the_volume() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    [A, B].into_iter().for_each(|host| world.share(host, "v"));
    world.await_handle(A, "v");
    world.hosts[A].is_deaf = true;
    let (volume, node) = ("v".into(), Some("b".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
    world.run(3 * SECOND);
    assert!(world.record("v").is_shared());

    let own = world.find(A, "v").unwrap().attachment;
    let (incarnation, after) = (Incarnation(7), world.record("v").generation);
    (world.petition(A, &own, Petition::Open { incarnation, after })).unwrap();
    assert!(world.record("v").is_shared() && world.record("v").generation == after);
}

#[test]
fn a_late_petition_to_share_costs_its_node_no_write_as_the_holder() {
    let mut world = World::with_volume(6);
    let own = world.find(A, "v").unwrap().attachment;
    world.petition(A, &own, Petition::Share).unwrap();
    world.run(SECOND);

    let (offset, data) = (4096, vec![2; 4096].into());
    let write = world.request(A, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(write).unwrap();
    assert_eq!(world.read(A, "v", 0), Ok(1));
    assert_eq!(world.read(A, "v", 4096), Ok(2));
}

#[test]
fn the_petition_of_a_volume_without_servers_does_not_keep_its_host_waiting() {
    let mut world = World::with_volume(6);
    let attachment = world.find(A, "v").unwrap().attachment;
    let (incarnation, after) = (Incarnation(7), world.record("v").generation);
    (0..4).for_each(|server| world.kill(server));
    world.run(30 * PETITION_WAIT);

    let asked_at = world.now;
    let verdict = world.petition(A, &attachment, Petition::Open { incarnation, after });
    assert_eq!(verdict.err(), Some(RefusalKind::Unavailable));
    assert!(world.now - asked_at < PETITION_WAIT / 10);
}
