//! Who may ask what, and which generation they get.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{
    Attachments, Cursor, HeartbeatReport, RefusalKind, Role, Serving, SignedOpenAttachment,
};
use stonework_map::Access::{Exclusive, ReadOnly, Shared};
use stonework_map::{Volume, VolumeId};

use super::world::{GIB, SECOND, World, key};

impl World {
    pub fn open(&mut self, node: &str) -> Result<SignedOpenAttachment, RefusalKind> {
        self.credentials(
            node,
            NodeRequest::Open {
                volume: "v".into(),
                seen_revision: u64::MAX,
            },
        )
    }

    pub fn refresh(
        &mut self,
        node: &str,
        held: &SignedOpenAttachment,
    ) -> Result<SignedOpenAttachment, RefusalKind> {
        self.credentials(
            node,
            NodeRequest::Refresh {
                attachment: held.attachment.id,
                grant: held.grant.claim().id,
                revision: held.attachment.revision,
            },
        )
    }

    fn credentials(
        &mut self,
        node: &str,
        request: NodeRequest,
    ) -> Result<SignedOpenAttachment, RefusalKind> {
        let Reply::OpenAttachment(opened) =
            self.node(node, request).map_err(|refusal| refusal.kind)?
        else {
            panic!()
        };
        Ok(*opened)
    }

    pub fn attach_and_open(
        &mut self,
        node: &str,
        access: stonework_map::Access,
    ) -> SignedOpenAttachment {
        self.attach(node, access, false).unwrap();
        self.open(node).unwrap()
    }

    pub fn stand_by(&mut self, node: &str) -> SignedOpenAttachment {
        self.admin(AdminRequest::AttachStandby {
            volume: "v".into(),
            node: node.into(),
            force: false,
        })
        .unwrap();
        self.open(node).unwrap()
    }

    pub fn take_over(
        &mut self,
        node: &str,
        held: &SignedOpenAttachment,
    ) -> Result<SignedOpenAttachment, RefusalKind> {
        self.credentials(
            node,
            NodeRequest::TakeOver {
                attachment: held.attachment.id,
                grant: held.grant.claim().id,
            },
        )
    }

    pub fn detach(&mut self, node: &str) {
        self.admin(AdminRequest::Detach {
            volume: "v".into(),
            node: Some(node.into()),
        })
        .unwrap();
    }

    pub fn is_good(&self, held: &SignedOpenAttachment) -> bool {
        held.grant.claim().generation == self.volume().fence(held.grant.claim().access)
    }

    pub fn attachments(&mut self, node: &str, serving: Vec<Serving>) -> Attachments {
        let watch = NodeRequest::Watch {
            seen: 0,
            serving,
            max_volumes: None,
            wait_ms: 0,
        };
        let Ok(Reply::Attachments(attachments)) = self.node(node, watch) else {
            panic!()
        };
        attachments
    }
}

/// The gateway `b` can serve this many volumes, and has them, while `a` holds `v`.
fn beside_a_full_gateway(volumes: usize) -> World {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Exclusive);
    for index in 0..volumes {
        world.create(&format!("w{index}"), "4+2", 1 << 20).unwrap();
        let attach = AdminRequest::Attach {
            volume: format!("w{index}"),
            node: "b".into(),
            access: Exclusive,
            force: false,
        };
        world.admin(attach).unwrap();
    }
    name_limit(&mut world, volumes);
    world
}

fn name_limit(world: &mut World, volumes: usize) {
    let watch = NodeRequest::Watch {
        seen: 0,
        serving: vec![],
        max_volumes: Some(volumes as u32),
        wait_ms: 0,
    };
    world.node("b", watch).unwrap();
}

/// N870.
#[test]
fn a_takeover_by_a_full_gateway_is_refused() {
    let refusal = beside_a_full_gateway(1).attach("b", Exclusive, true);
    assert!(refusal.unwrap_err().message.contains("can serve only 1"));
}

/// N870.
#[test]
fn so_it_is_by_a_manager_that_has_yet_to_hear_from_that_gateway() {
    let mut world = beside_a_full_gateway(Attachments::MIN_SERVED);
    world.restart_manager(SECOND);
    world.run(3 * SECOND);
    let Err(refusal) = world.attach("b", Exclusive, true) else {
        panic!("the holder is fenced for a gateway without room");
    };
    assert_eq!(refusal.kind, RefusalKind::InUse);

    name_limit(&mut world, Attachments::MIN_SERVED + 1);
    world.attach("b", Exclusive, true).unwrap();
}

/// N1385. The gateway is well and has room, but the admin reaches the new manager first.
#[test]
fn a_takeover_just_after_a_start_waits_for_the_gateway_to_name_its_limit() {
    for limit in [Attachments::MIN_SERVED, Attachments::MIN_SERVED + 1] {
        let mut world = beside_a_full_gateway(Attachments::MIN_SERVED);
        name_limit(&mut world, limit);
        world.restart_manager(SECOND);
        let takeover = AdminRequest::Attach {
            volume: "v".into(),
            node: "b".into(),
            access: Exclusive,
            force: true,
        };
        let link = world.send("admin", Request::Admin(takeover));
        world.run(2 * SECOND);
        name_limit(&mut world, limit);
        world.run(SECOND / 2);
        match world.answer(link).unwrap() {
            Ok(_) => assert!(limit > Attachments::MIN_SERVED),
            Err(refusal) => assert!(refusal.message.contains("only 252"), "{refusal:?}"),
        }
    }
}

#[test]
fn a_gateway_that_is_sure_to_have_room_takes_over_unheard() {
    let mut world = beside_a_full_gateway(Attachments::MIN_SERVED - 1);
    name_limit(&mut world, Attachments::MIN_SERVED);
    world.restart_manager(SECOND);
    world.run(3 * SECOND);
    world.attach("b", Exclusive, true).unwrap();
}

#[test]
fn a_key_may_ask_only_what_its_role_allows() {
    let mut world = World::with_volume(6);
    world.attach("a", Exclusive, false).unwrap();
    let heartbeat = Request::Heartbeat(Box::new(HeartbeatReport {
        address: "host:1".into(),
        ..HeartbeatReport::default()
    }));
    let open = Request::Node(NodeRequest::Open {
        volume: "v".into(),
        seen_revision: u64::MAX,
    });
    for (owner, request) in [
        ("s0", heartbeat),
        ("a", open),
        ("admin", Request::Admin(AdminRequest::ListServers)),
    ] {
        for caller in ["s0", "a", "admin", "unknown"] {
            let refusal = world
                .call(caller, request.clone())
                .err()
                .map(|refusal| refusal.kind);
            assert_eq!(
                refusal,
                (caller != owner).then_some(RefusalKind::Unauthorized)
            );
        }
    }
    assert_eq!(world.open("b").unwrap_err(), RefusalKind::NotAttached);
    let with_a_servers_key = AdminRequest::AddNode {
        name: "d".into(),
        key: key("s0"),
        role: Role::Client,
    };
    assert_eq!(
        world.admin(with_a_servers_key).unwrap_err().kind,
        RefusalKind::Exists
    );
}

#[test]
fn a_restarted_gateway_deposes_its_earlier_self_which_cannot_refresh_its_way_back() {
    let mut world = World::with_volume(6);
    let first = world.attach_and_open("a", Exclusive);
    world.restart_manager(SECOND);
    let second = world.open("a").unwrap();
    assert!(second.grant.claim().generation > first.grant.claim().generation);
    assert_ne!(second.grant.claim().id, first.grant.claim().id);
    assert_eq!(
        world.refresh("a", &first).unwrap_err(),
        RefusalKind::NotAttached
    );
    assert_eq!(
        world.refresh("b", &second).unwrap_err(),
        RefusalKind::NotAttached
    );

    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * GIB,
            force: false,
        })
        .unwrap();
    let refreshed = world.refresh("a", &second).unwrap();
    assert_eq!(
        (&refreshed.grant, refreshed.volume.claim().size_bytes),
        (&second.grant, 8 * GIB)
    );
    assert!(world.is_good(&second) && refreshed.attachment.revision > second.attachment.revision);
}

#[test]
fn a_takeover_needs_force_wakes_the_new_gateway_at_once_and_lets_readers_back_in() {
    let mut world = World::with_volume(6);
    let old = world.hold_and_close("a");
    let reader = world.attach_and_open("c", ReadOnly);
    let seen = world.attachments("b", Vec::new()).digest;
    let watch = world.send(
        "b",
        Request::Node(NodeRequest::Watch {
            seen,
            serving: Vec::new(),
            max_volumes: None,
            wait_ms: 30_000,
        }),
    );
    assert_eq!(
        world.attach("b", Exclusive, false).unwrap_err().kind,
        RefusalKind::InUse
    );
    assert_eq!(
        world.attach("b", Shared, false).unwrap_err().kind,
        RefusalKind::InUse
    );
    assert!(world.answer(watch).is_none());

    world.attach("b", Exclusive, true).unwrap();
    assert!(
        matches!(world.answer(watch), Some(Ok(Reply::Attachments(attachments)))
            if attachments.list.len() == 1)
    );
    assert!(!world.is_good(&old) && !world.is_good(&reader));
    assert_eq!(world.open("a").unwrap_err(), RefusalKind::NotAttached);
    world.run(SECOND / 10);
    let reader = world.refresh("c", &reader).unwrap();
    assert!(world.is_good(&reader));
    assert!(
        world
            .servers
            .iter()
            .all(|server| server.volumes[&VolumeId(1)] == *world.volume())
    );

    world.attach("a", Exclusive, true).unwrap();
    assert_eq!(
        world.refresh("a", &old).unwrap_err(),
        RefusalKind::NotAttached
    );
}

#[test]
fn revoking_one_of_several_fences_it_and_gives_the_rest_fresh_grants() {
    for access in [Shared, ReadOnly] {
        let mut world = World::with_volume(6);
        let stays = world.attach_and_open("a", access);
        let goes = world.attach_and_open("b", access);
        assert!(world.is_good(&stays) && world.is_good(&goes));
        let before = world.attachments("a", Vec::new()).digest;
        world.detach("b");
        assert!(!world.is_good(&goes));
        assert_eq!(
            world.refresh("b", &goes).unwrap_err(),
            RefusalKind::NotAttached
        );
        assert_ne!(world.attachments("a", Vec::new()).digest, before);
        let fresh = world.refresh("a", &stays).unwrap();
        assert!(world.is_good(&fresh));
    }
}

#[test]
fn a_change_of_mode_takes_a_generation_and_repeating_an_attach_takes_none() {
    let mut world = World::with_volume(6);
    let exclusive = world.attach_and_open("a", Exclusive);
    world.attach("a", Exclusive, false).unwrap();
    assert!(world.attach("a", Shared, false).is_err());
    assert!(world.is_good(&exclusive));
    world.attach("a", Shared, true).unwrap();
    let shared = world.attach_and_open("a", Shared);
    assert!(!world.is_good(&exclusive) && world.is_good(&shared));
}

#[test]
fn a_gateway_serves_a_volume_until_it_falls_silent() {
    let mut world = World::with_volume(6);
    let attachment = world.attach_and_open("a", Exclusive).attachment.id;
    let serving = |world: &World| world.manager.views().volume(VolumeId(1)).attachments[0].serving;
    world.attachments(
        "b",
        vec![Serving {
            attachment,
            revision: 2,
            uri: None,
        }],
    );
    assert!(!serving(&world));
    world.attachments(
        "a",
        vec![Serving {
            attachment,
            revision: 2,
            uri: None,
        }],
    );
    assert!(serving(&world));
    world.run(10 * SECOND);
    assert!(!serving(&world));
}

#[test]
fn a_deleted_volume_is_fenced_even_at_a_server_that_was_away_and_its_id_is_not_reused() {
    let mut world = World::with_volume(6);
    let held = world.attach_and_open("a", Exclusive);
    let delete = |force| AdminRequest::DeleteVolume {
        name: "v".into(),
        force,
    };
    assert_eq!(
        world.admin(delete(false)).unwrap_err().kind,
        RefusalKind::InUse
    );
    world.kill(0);
    world.admin(delete(true)).unwrap();
    assert_eq!(
        world.refresh("a", &held).unwrap_err(),
        RefusalKind::NotAttached
    );
    world.restart_manager(SECOND);
    world.start(0);
    world.create("v", "4+2", GIB).unwrap();
    world.run(SECOND);
    assert!(world.volume().id > VolumeId(1));
    assert!(
        world
            .servers
            .iter()
            .all(|server| server.volumes[&VolumeId(1)].deleted)
    );
}

#[test]
fn records_travel_once_and_again_only_if_their_answer_was_lost() {
    let mut world = World::with_volume(6);
    let before = world.servers[1].records_received;
    world.run(30 * SECOND);
    assert_eq!(world.servers[1].records_received, before);

    world.kill(0);
    let all = world.commands_at("s0", Cursor::default());
    assert_eq!((all.groups.len(), all.volumes.len()), (8, 1));
    world.attach_and_open("a", Exclusive);
    let lost = world.commands_at("s0", all.cursor);
    assert_eq!((lost.groups.len(), lost.volumes.len()), (0, 1));
    assert_eq!(world.commands_at("s0", all.cursor), lost);
    assert!(world.commands_at("s0", lost.cursor).volumes.is_empty());
}

#[test]
fn bad_names_and_sizes_are_refused_with_a_hint() {
    let mut world = World::with_volume(6);
    for (name, size_bytes) in [
        ("", GIB),
        ("-a", GIB),
        ("a/b", GIB),
        ("w", 0),
        ("w", 4097),
        ("w", u64::MAX),
        ("v", GIB),
    ] {
        assert!(
            world
                .create(name, "4+2", size_bytes)
                .unwrap_err()
                .hint
                .is_some(),
            "{name} of {size_bytes}"
        );
    }
    assert!(
        world
            .admin(AdminRequest::ResizeVolume {
                name: "v".into(),
                size_bytes: GIB,
                force: false
            })
            .is_err()
    );
    assert_eq!(
        world.create("w", "8+4", GIB).unwrap_err().to_string(),
        "code 8+4 needs 12 servers in different failure domains, and this cluster has 6\n\
         hint: add 6 servers in new domains, or use --code 4+2"
    );
    assert_eq!(world.status().volumes, 1);
}

#[test]
fn a_standby_takes_over_once_however_often_it_asks_and_nobody_else_can() {
    let mut world = World::with_volume(6);
    let holder = world.hold_and_close("a");
    let reader = world.attach_and_open("c", ReadOnly);
    let earlier_self = world.stand_by("b");
    let standby = world.open("b").unwrap();
    assert!(world.is_good(&holder) && standby.grant.claim().access == ReadOnly);
    assert_eq!(
        world.take_over("c", &reader).unwrap_err(),
        RefusalKind::NotAttached
    );
    assert_eq!(
        world.take_over("c", &standby).unwrap_err(),
        RefusalKind::NotAttached
    );
    assert_eq!(
        world.take_over("b", &earlier_self).unwrap_err(),
        RefusalKind::NotAttached
    );

    let successor = world.take_over("b", &standby).unwrap();
    assert!(world.is_good(&successor) && !world.is_good(&holder) && !world.is_good(&standby));
    world.restart_manager(SECOND);
    assert_eq!(
        world.take_over("b", &standby).unwrap().grant,
        successor.grant
    );
    assert_eq!(world.refresh("b", &standby).unwrap().grant, successor.grant);
    assert_eq!(
        world.take_over("a", &holder).unwrap_err(),
        RefusalKind::NotAttached
    );
    assert_eq!(world.open("a").unwrap_err(), RefusalKind::NotAttached);
    world.report_close("b", &successor);
    let reader = world.refresh("c", &reader).unwrap();
    assert!(world.is_good(&reader));

    world.open("b").unwrap();
    assert_eq!(
        world.take_over("b", &standby).unwrap_err(),
        RefusalKind::NotAttached
    );
}

#[test]
fn a_new_manager_sends_a_server_only_the_deletions_that_it_has_missed() {
    let mut world = World::with_volume(6);
    let churn = |world: &mut World| {
        let Ok(Reply::Volume(volume)) = world.create("brief", "4+2", GIB) else {
            panic!()
        };
        world
            .admin(AdminRequest::DeleteVolume {
                name: volume.name,
                force: false,
            })
            .unwrap();
        volume.id
    };
    let old: Vec<_> = (0..100).map(|_| churn(&mut world)).collect();
    world.run(3 * SECOND);
    world.servers[0].paused = true;
    world.create("w", "4+2", GIB).unwrap();
    let missed = churn(&mut world);
    let before = world.servers[0].records_received;
    world.kill(1);

    world.restart_manager(SECOND);
    world.servers[0].paused = false;
    world.start(1);
    world.run(5 * SECOND);
    assert!(
        world.servers[0].volumes[&missed].deleted
            && world.servers[0].records_received - before < 20
    );
    assert!(
        old.iter()
            .chain([&missed])
            .all(|id| world.servers[1].volumes[id].deleted)
    );
}

/// With one liar among them, three servers that claim the fence leave four that would commit.
#[test]
fn a_fence_holds_only_when_too_few_members_are_left_for_a_commit() {
    let mut world = World::with_volume(6);
    world.attach("a", Exclusive, false).unwrap();
    world.open("a").unwrap();
    world.run(SECOND);
    (0..3).for_each(|server| world.kill(server));
    let (volume, node) = ("v".into(), None);
    world.admin(AdminRequest::Detach { volume, node }).unwrap();

    let holds = |world: &mut World| {
        world.run(5 * SECOND);
        match world.admin(AdminRequest::ShowVolume { name: "v".into() }) {
            Ok(Reply::Volume(view)) => view.fence_holds,
            other => panic!("{other:?}"),
        }
    };
    assert!(!holds(&mut world));
    world.start(0);
    assert!(holds(&mut world));
}

#[test]
fn a_fence_holds_only_when_it_is_durable() {
    let mut world = World::with_volume(6);
    world.attach("a", Exclusive, false).unwrap();
    world.open("a").unwrap();
    world.run(SECOND);
    let revision = world.volume().revision;
    for server in &mut world.servers[..3] {
        server.syncs_only_through = Some(revision);
    }
    let (volume, node) = ("v".into(), None);
    world.admin(AdminRequest::Detach { volume, node }).unwrap();

    let holds_after = |world: &mut World, time| {
        world.run(time);
        match world.admin(AdminRequest::ShowVolume { name: "v".into() }) {
            Ok(Reply::Volume(view)) => view.fence_holds,
            other => panic!("{other:?}"),
        }
    };
    assert!(!holds_after(&mut world, 20 * SECOND));
    world.servers[0].syncs_only_through = None;
    assert!(holds_after(&mut world, SECOND / 2));
}

/// N1045: the holder or its standby opens the volume again and again, while a reader is detached.
#[test]
fn a_host_that_keeps_opening_does_not_hold_up_the_fence_against_another() {
    for liar in ["a", "b"] {
        let mut world = World::with_volume(6);
        world.hold_and_close("a");
        world.stand_by("b");
        world.attach_and_open("c", ReadOnly);
        world.run(SECOND);
        let Volume { id, revision, .. } = *world.volume();
        for server in &mut world.servers[..3] {
            server.syncs_only_through = Some(revision);
        }
        let (volume, node) = ("v".into(), Some("c".into()));
        world.admin(AdminRequest::Detach { volume, node }).unwrap();

        let ever_holds = |world: &mut World| {
            (0..30).any(|_| {
                world.open(liar).unwrap();
                world.run(SECOND / 10);
                world.manager.views().volume(id).fence_holds
            })
        };
        assert!(!ever_holds(&mut world));
        world.servers[0].syncs_only_through = None;
        assert!(ever_holds(&mut world));
    }
}

/// The holder's opening moves the fence for the first time in the term, so a `detach` that is meant
/// for a grant which the state lacks signs nothing more.
#[test]
fn a_fence_does_not_hold_before_the_opening_that_has_made_it_leap() {
    let mut world = World::with_volume(6);
    world.hold_and_close("a");
    world.stand_by("b");
    world.restart_manager(SECOND);
    world.open("b").unwrap();
    world.run(2 * SECOND);
    let Volume { id, revision, .. } = *world.volume();
    for server in &mut world.servers[..3] {
        server.syncs_only_through = Some(revision);
    }
    world.open("a").unwrap();
    world.run(2 * SECOND);
    assert!(!world.manager.views().volume(id).fence_holds);
}

/// A reader is detached while each server takes `sync_steps` tenths of a second to sync a record. The
/// holder keeps opening the volume, and saying that it has run out of quota.
fn detach_beside_a_holder_that_calls_the_steward(sync_steps: usize) {
    let mut world = World::with_volume(6);
    world.hold_and_close("a");
    world.attach_and_open("c", ReadOnly);
    world.run(SECOND);
    let id = world.volume().id;
    let mut revisions = vec![world.volume().revision; sync_steps];
    let (volume, node) = ("v".into(), Some("c".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();

    let ever_holds = (0..600).any(|step| {
        if let Ok(held) = world.open("a") {
            let (attachment, grant) = (held.attachment.id, held.grant.claim().id);
            let _ = world.node("a", NodeRequest::ReportExhaustion { attachment, grant });
        }
        for server in &mut world.servers {
            server.syncs_only_through = Some(revisions[step]);
        }
        world.run(SECOND / 10);
        revisions.push(world.servers[0].commands.cursor.received_through);
        world.manager.views().volume(id).fence_holds
    });
    assert!(ever_holds, "the command has waited for a minute");
}

#[test]
fn a_holder_that_keeps_calling_the_steward_does_not_hold_up_a_detach() {
    detach_beside_a_holder_that_calls_the_steward(1);
}

/// N1053.
#[test]
#[should_panic(expected = "the command has waited for a minute")]
fn nor_does_it_hold_up_a_detach_beside_slow_disks() {
    detach_beside_a_holder_that_calls_the_steward(15);
}
