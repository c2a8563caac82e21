//! Requests that arrive after their senders have given up, and have gone on to others.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request, Stamp};
use stonework_control::{
    Invitation, Purpose, RefusalKind, Role, SignedOpenAttachment, TokenSecret,
};
use stonework_map::Access::{Exclusive, ReadOnly};

use super::recovery::{
    is_fenced, is_recovering, open, pause_all_but, pause_servers, prove_attachment, resume,
};
use super::world::{GIB, SECOND, World, key};

impl World {
    /// The request as a command would make it now.
    fn stamp(&mut self, request: AdminRequest) -> Request {
        let Ok(Reply::Number(seen_changes)) = self.admin(AdminRequest::CountChanges) else {
            panic!()
        };
        let key = rand::random();
        Request::Once(Stamp { key, seen_changes }, request)
    }

    fn deliver(&mut self, caller: &str, request: Request) -> Result<(), RefusalKind> {
        let response = self.call(caller, request);
        response.map(drop).map_err(|refusal| refusal.kind)
    }

    fn command(&mut self, request: AdminRequest) {
        let request = self.stamp(request);
        self.deliver("admin", request).unwrap();
    }

    /// A request to open `v`, as the node would make it now.
    fn opening(&mut self, node: &str) -> Request {
        let Ok(Reply::Number(seen_revision)) = self.node(node, NodeRequest::Revision) else {
            panic!()
        };
        let volume = "v".into();
        Request::Node(NodeRequest::Open {
            volume,
            seen_revision,
        })
    }
}

fn attach(node: &str, access: stonework_map::Access, force: bool) -> AdminRequest {
    let (volume, node) = ("v".into(), node.into());
    AdminRequest::Attach {
        volume,
        node,
        access,
        force,
    }
}

fn detach(node: Option<&str>) -> AdminRequest {
    let (volume, node) = ("v".into(), node.map(Into::into));
    AdminRequest::Detach { volume, node }
}

fn delete() -> AdminRequest {
    let name = "v".into();
    AdminRequest::DeleteVolume { name, force: true }
}

#[test]
fn a_late_delete_spares_the_next_volume_of_that_name() {
    let mut world = World::with_volume(6);
    let late = world.stamp(delete());
    world.command(delete());
    world.create("v", "4+2", GIB).unwrap();

    assert_eq!(world.deliver("admin", late), Err(RefusalKind::Overtaken));
    let name = "v".into();
    world.admin(AdminRequest::ShowVolume { name }).unwrap();
}

/// N1283: the first copy has replaced any earlier token of that name, and its response was lost.
#[test]
fn a_repeated_token_request_that_was_overtaken_is_not_told_that_it_did_nothing() {
    let invite = |hash| {
        AdminRequest::Invite(Invitation {
            name: "d".into(),
            purpose: Purpose::Node(Role::Gateway),
            hash: [hash; 32],
            lifetime_seconds: 60,
        })
    };
    let mut world = World::new(6);
    let (repeated, late) = (world.stamp(invite(1)), world.stamp(invite(2)));
    for _ in 0..2 {
        world.deliver("admin", repeated.clone()).unwrap();
    }
    world.command(invite(3));

    for (request, outcome) in [(repeated, "took effect"), (late, "did nothing")] {
        let refusal = world.call("admin", request).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Overtaken);
        assert!(refusal.message.contains(outcome), "{}", refusal.message);
    }
    assert_eq!(world.manager.registry().tokens["d"].hash, [3; 32]);
}

const SECRET: TokenSecret = TokenSecret([7; 16]);

/// Makes a token for `d` that lasts a minute, and returns a copy of that request.
fn make_a_token(world: &mut World) -> Request {
    let request = world.stamp(AdminRequest::Invite(Invitation {
        name: "d".into(),
        purpose: Purpose::Node(Role::Admin),
        hash: SECRET.hash(),
        lifetime_seconds: 60,
    }));
    world.deliver("admin", request.clone()).unwrap();
    request
}

fn join(world: &mut World, caller: &str) -> Result<(), RefusalKind> {
    let (name, secret) = ("d".into(), SECRET);
    world.deliver(caller, Request::Join { name, secret })
}

/// N1410.
#[test]
fn a_late_request_does_not_renew_a_token_that_has_expired() {
    let mut world = World::new(6);
    let late = make_a_token(&mut world);
    world.manager.set_wall_clock(60);

    world.deliver("admin", late).unwrap();
    assert_eq!(join(&mut world, "thief"), Err(RefusalKind::Unauthorized));
}

/// N1410. This revocation has no stamp, so it does not overtake the request.
#[test]
fn nor_one_that_has_admitted_a_key_which_was_then_revoked() {
    let mut world = World::new(6);
    let late = make_a_token(&mut world);
    join(&mut world, "thief").unwrap();
    let (who, force) = (key("thief").to_string(), false);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();

    world.deliver("admin", late).unwrap();
    assert_eq!(join(&mut world, "friend"), Err(RefusalKind::Unauthorized));
}

#[test]
fn a_request_for_a_token_is_repeated_across_a_restart_and_does_not_prolong_it() {
    let mut world = World::with_volume(6);
    let repeated = make_a_token(&mut world);
    world.restart_manager(SECOND);
    world.run(3 * SECOND);
    world.manager.set_wall_clock(59);
    world.deliver("admin", repeated).unwrap();
    assert_eq!(world.manager.registry().tokens["d"].expires_at_seconds, 60);
    join(&mut world, "d").unwrap();
}

/// N1283: the log outlasts a restart, but a copy from before the request cannot know.
#[test]
fn no_later_manager_says_that_a_repeated_token_request_did_nothing() {
    for (is_lost, outcome) in [(false, "took effect"), (true, "is unknown")] {
        let mut world = World::with_volume(6);
        let copy = world.copy_rows();
        let repeated = make_a_token(&mut world);
        match is_lost {
            true => world.restart_manager_on(copy),
            false => world.restart_manager(SECOND),
        }
        world.run(3 * SECOND);
        let (name, key, role) = ("d".into(), key("d"), Role::Gateway);
        world.command(AdminRequest::AddNode { name, key, role });

        let refusal = world.call("admin", repeated).unwrap_err();
        assert!(refusal.message.contains(outcome), "{}", refusal.message);
    }
}

#[test]
fn a_late_change_is_refused_only_if_a_later_one_concerns_the_same_thing() {
    let drain = |name: &str, drain| {
        let name = name.into();
        AdminRequest::DrainServer { name, drain }
    };
    let remove_node = AdminRequest::RemoveNode {
        name: "a".into(),
        force: true,
        revoke: false,
    };
    let remove_server = AdminRequest::RemoveServer {
        name: "s0".into(),
        force: true,
    };
    for (late, later, is_overtaken) in [
        (
            attach("a", Exclusive, true),
            attach("b", Exclusive, false),
            true,
        ),
        (attach("a", Exclusive, false), detach(None), true),
        (detach(None), attach("b", Exclusive, false), true),
        (detach(Some("a")), attach("a", Exclusive, false), true),
        (delete(), attach("a", Exclusive, false), true),
        (remove_node.clone(), attach("a", Exclusive, false), true),
        (remove_server, drain("s0", false), true),
        (detach(Some("a")), attach("b", Exclusive, false), false),
        (
            attach("a", ReadOnly, false),
            attach("b", Exclusive, false),
            false,
        ),
        (remove_node, attach("b", Exclusive, false), false),
        (delete(), drain("s0", false), false),
    ] {
        let mut world = World::with_volume(7);
        let stamped = world.stamp(late.clone());
        world.command(later.clone());
        let refusal = world.deliver("admin", stamped).err();
        let expected = is_overtaken.then_some(RefusalKind::Overtaken);
        assert_eq!(refusal, expected, "{late:?} after {later:?}");
    }
}

#[test]
fn a_late_delete_is_refused_though_a_restore_has_set_the_count_back() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    for _ in 0..4 {
        world.command(attach("a", ReadOnly, false));
    }
    world.open("a").unwrap();
    world.command(detach(None));
    let late = world.stamp(delete());
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.run(8 * SECOND);
    assert!(is_recovering(&world));

    // The response to this is lost, so it is sent again.
    let resumption = world.stamp(AdminRequest::Resume { force: false });
    for _ in 0..2 {
        world.deliver("admin", resumption.clone()).unwrap();
    }
    world.run(5 * SECOND);
    super::recovery::confirm_names(&mut world);
    world.command(delete());
    world.create("v", "4+2", GIB).unwrap();

    for _ in 0..10 {
        let refusal = world.deliver("admin", late.clone());
        assert_eq!(refusal, Err(RefusalKind::Overtaken));
        let bytes_per_second = None;
        world.command(AdminRequest::SetRebuildRate { bytes_per_second });
    }
}

#[test]
fn a_late_delete_is_refused_by_an_old_copy_that_no_server_can_tell() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    for _ in 0..4 {
        world.command(attach("a", ReadOnly, false));
    }
    let late = world.stamp(delete());
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    world.command(delete());
    world.create("v", "4+2", GIB).unwrap();

    for _ in 0..10 {
        let refusal = world.deliver("admin", late.clone());
        assert_eq!(refusal, Err(RefusalKind::Overtaken));
        let bytes_per_second = None;
        world.command(AdminRequest::SetRebuildRate { bytes_per_second });
    }
}

#[test]
fn a_change_outlasts_restarts_of_the_manager_unless_it_is_overtaken() {
    for (earlier_restarts, earlier_changes) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut world = World::with_volume(6);
        for _ in 0..earlier_restarts {
            world.restart_manager(SECOND);
        }
        for _ in 0..earlier_changes {
            world.command(attach("c", ReadOnly, false));
        }
        let [unrelated, overtaken] =
            [attach("a", ReadOnly, false), detach(Some("b"))].map(|it| world.stamp(it));
        world.restart_manager(SECOND);
        world.command(attach("b", ReadOnly, false));
        world.restart_manager(SECOND);

        assert_eq!(world.deliver("admin", unrelated), Ok(()));
        let refusal = world.deliver("admin", overtaken);
        assert_eq!(refusal, Err(RefusalKind::Overtaken));
    }
}

#[test]
fn a_late_open_fences_no_later_one() {
    let (volume, node) = ("v".into(), "a".into());
    let standby = AdminRequest::AttachStandby {
        volume,
        node,
        force: false,
    };
    for request in [attach("a", Exclusive, false), standby] {
        let mut world = World::with_volume(6);
        world.command(request);
        let late = world.opening("a");
        let held = world.open("a").unwrap();

        assert_eq!(world.deliver("a", late), Err(RefusalKind::Overtaken));
        world.refresh("a", &held).unwrap();
        let fresh = world.opening("a");
        assert_eq!(world.deliver("a", fresh), Ok(()));
    }
}

/// N814: the response is lost, and a recovery gives the deletion up before the request is repeated.
#[test]
fn a_repeated_deletion_is_not_confirmed_by_that_of_an_older_volume() {
    let mut world = World::with_volume(6);
    world.command(delete());
    world.run(5 * SECOND);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let request = world.stamp(delete());
    world.deliver("admin", request.clone()).unwrap();

    world.restart_manager(SECOND);
    resume(&mut world, true).unwrap();
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert!(!world.volume().deleted);
    assert_eq!(world.deliver("admin", request), Err(RefusalKind::Overtaken));
}

/// N1049: the response is lost with the manager, and a recovery finds the deletion before the request
/// is repeated. The copy is from just before the request, or is older.
#[test]
fn a_repeated_deletion_that_took_effect_is_not_said_to_have_done_nothing() {
    for earlier_changes in [0, 3] {
        let mut world = World::with_volume(6);
        let (id, copy) = (world.volume().id, world.copy_rows());
        (0..earlier_changes).for_each(|_| world.command(attach("a", ReadOnly, false)));
        let request = world.stamp(delete());
        world.deliver("admin", request.clone()).unwrap();
        world.run(3 * SECOND);
        world.restart_manager_on(copy);
        world.run(5 * SECOND);
        world.command(AdminRequest::Resume { force: false });

        assert!(world.manager.registry().is_deleted(id));
        let message = world.call("admin", request).unwrap_err().message;
        assert!(message.contains("unknown"), "{message}");
    }
}

#[test]
fn a_request_that_is_overtaken_within_a_term_is_said_to_have_done_nothing() {
    let mut world = World::with_volume(6);
    world.restart_manager(SECOND);
    let late = world.stamp(delete());
    world.command(attach("a", ReadOnly, false));
    let message = world.call("admin", late).unwrap_err().message;
    assert!(message.contains("did nothing"), "{message}");
}

/// N1049: one server has a change, and is away when the next manager is asked about it.
#[test]
fn a_change_that_may_turn_up_is_not_called_out_of_force() {
    let (who, force) = ("a".into(), false);
    for request in [detach(None), AdminRequest::Revoke { who, force }] {
        let mut world = World::with_volume(6);
        let opened = world.attach_and_open("a", Exclusive);
        world.run(SECOND);
        pause_all_but(&mut world, 0..1);
        world.run(2 * SECOND);
        let copy = world.copy_rows();
        let stamped = world.stamp(request.clone());
        let question = match (&request, &stamped) {
            (AdminRequest::Detach { .. }, Request::Once(stamp, _)) => {
                AdminRequest::CheckChange(stamp.key)
            }
            _ => AdminRequest::CheckRevocation(key("a")),
        };
        world.deliver("admin", stamped).unwrap();
        world.run(SECOND);

        pause_all_but(&mut world, 1..6);
        world.restart_manager_on(copy);
        world.run(5 * SECOND);
        let message = world.admin(question).unwrap_err().message;

        pause_servers(&mut world, false);
        resume(&mut world, false).unwrap();
        assert!(is_fenced(&world, &opened));
        assert!(message.contains("unknown"), "{message}");
    }
}

/// A host that the state does not know yet opens `v`.
fn open_on_a_new_host(world: &mut World) -> SignedOpenAttachment {
    let (name, key, role) = ("d".into(), key("d"), Role::Gateway);
    world.command(AdminRequest::AddNode { name, key, role });
    world.command(attach("d", Exclusive, false));
    world.run(3 * SECOND);
    open(world, "d").unwrap()
}

/// The host can prove its attachment only while the recovery lasts.
fn assert_recovery_outlasts(world: &mut World, late: Request, opened: &SignedOpenAttachment) {
    world.run(5 * SECOND);
    assert!(is_recovering(world));
    let outcome = world.deliver("admin", late);
    prove_attachment(world, "d", opened).unwrap();
    assert!(outcome.is_err() && is_recovering(world));
    world.command(AdminRequest::Resume { force: false });
}

/// N1430: another manager has run meanwhile, and this one has not restarted.
#[test]
fn a_late_resume_does_not_end_a_later_recovery() {
    for (force, is_repeated) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::with_volume(6);
        let late = world.stamp(AdminRequest::Resume { force });
        if is_repeated {
            world.deliver("admin", late.clone()).unwrap();
        }
        let first = world.swap_manager(None);
        world.run(5 * SECOND);
        let opened = open_on_a_new_host(&mut world);
        world.run(3 * SECOND);
        world.swap_manager(Some(first));
        assert_recovery_outlasts(&mut world, late, &opened);
    }
}

/// N1430: both recoveries begin with the same rows, as after two restores of one back-up.
#[test]
fn nor_a_second_one_from_the_same_back_up() {
    // Random seeds would give the same count once in a million runs.
    for (first_seed, second_seed) in [(1000, 2000), (2000, 1000)] {
        let mut world = World::with_volume(6);
        let copy = world.copy_rows();
        world.attach_and_open("a", ReadOnly);
        world.run(3 * SECOND);
        world.restart_manager_on(copy);
        world.run(5 * SECOND);
        assert!(is_recovering(&world));
        let back_up = world.copy_rows();

        world.next_seed = Some(first_seed);
        world.restart_manager_on(back_up.clone());
        world.run(5 * SECOND);
        let late = world.stamp(AdminRequest::Resume { force: true });
        world.deliver("admin", late.clone()).unwrap();
        world.run(5 * SECOND);
        super::recovery::confirm_names(&mut world);
        let opened = open_on_a_new_host(&mut world);
        world.run(3 * SECOND);
        world.next_seed = Some(second_seed);
        world.restart_manager_on(back_up);
        assert_recovery_outlasts(&mut world, late, &opened);
    }
}

/// N1430.
#[test]
fn nor_does_it_force_a_later_start() {
    let mut world = World::with_volume(6);
    let late = world.stamp(AdminRequest::Resume { force: true });
    world.deliver("admin", late.clone()).unwrap();
    pause_servers(&mut world, true);
    world.restart_manager(SECOND);
    world.vouch_for("admin");
    assert_eq!(world.deliver("admin", late), Err(RefusalKind::Unavailable));
    assert!(!world.manager.registry().may_sign());
}

#[test]
fn a_resume_ends_the_recovery_that_its_start_turns_into_and_may_be_repeated() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.attach_and_open("a", ReadOnly);
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    let request = world.stamp(AdminRequest::Resume { force: true });
    assert!(!is_recovering(&world));
    world.run(5 * SECOND);
    assert!(is_recovering(&world));

    world.deliver("admin", request.clone()).unwrap();
    world.run(5 * SECOND);
    world.restart_manager(SECOND);
    world.deliver("admin", request).unwrap();
    assert!(world.manager.registry().may_sign());
}

/// N1410: the copy lacks the token, or has it and withdraws it in a recovery.
#[test]
fn a_repeated_token_request_succeeds_on_an_old_copy_only_with_a_token_that_works() {
    for (has_token, is_noticed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::with_volume(6);
        pause_servers(&mut world, !is_noticed);
        world.run(2 * SECOND);
        let before = world.copy_rows();
        let repeated = make_a_token(&mut world);
        let copy = if has_token { world.copy_rows() } else { before };
        world.command(attach("a", ReadOnly, false));
        world.run(3 * SECOND);
        world.restart_manager_on(copy);
        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        if is_noticed {
            let refusal = world.deliver("admin", repeated.clone());
            assert_eq!(refusal, Err(RefusalKind::Unavailable));
            world.command(AdminRequest::Resume { force: false });
        }

        assert_eq!(world.deliver("admin", repeated).is_ok(), !is_noticed);
        assert_eq!(join(&mut world, "d").is_ok(), !is_noticed);
    }
}

/// N1436.
#[test]
fn a_late_revocation_spares_a_later_attachment_whether_it_names_the_node_or_its_key() {
    for who in ["a".to_string(), key("a").to_string()] {
        let mut world = World::with_volume(6);
        let revoke = AdminRequest::Revoke { who, force: false };
        let late = world.stamp(revoke.clone());
        world.command(attach("a", Exclusive, false));
        assert_eq!(world.deliver("admin", late), Err(RefusalKind::Overtaken));
        world.run(3 * SECOND);
        open(&mut world, "a").unwrap();

        // Another node's attachment does not overtake it, and neither does its own first copy.
        let request = world.stamp(revoke);
        world.command(attach("b", ReadOnly, false));
        for _ in 0..2 {
            world.deliver("admin", request.clone()).unwrap();
        }
        assert!(!world.manager.registry().is_registered(&key("a")));
    }
}

/// N1436: the revoked server would get a grace period before it is replaced.
#[test]
fn a_revocation_that_names_a_key_overtakes_the_requests_that_name_its_owner() {
    let mut world = World::with_volume(6);
    let (name, drain) = ("s0".into(), false);
    let late = world.stamp(AdminRequest::DrainServer { name, drain });
    let (who, force) = (key("s0").to_string(), false);
    world.command(AdminRequest::Revoke { who, force });

    assert_eq!(world.deliver("admin", late), Err(RefusalKind::Overtaken));
}
