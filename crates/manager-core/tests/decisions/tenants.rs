//! What the manager lets the bearers of API tokens do, whatever the HTTP handlers send it.

use std::time::Duration;

use stonework_control::message::{AdminRequest, Reply, Request};
use stonework_control::{
    Allowance, ApiSecret, BearerRequest, Placement, RefusalKind, Role, Scope, TenancyRequest,
    VolumeSpec,
};
use stonework_map::Access;

use crate::world::*;

pub fn issue(world: &mut World, byte: u8, scope: Scope) -> ApiSecret {
    let secret = ApiSecret([byte; 32]);
    let request = TenancyRequest::CreateToken {
        name: format!("token-{byte}"),
        scope,
        hash: secret.hash(),
        lifetime_seconds: None,
    };
    world.admin(request.into()).unwrap();
    secret
}

pub fn tenant() -> Scope {
    Scope::Tenant { tenant: "t".into() }
}

/// The tenant has a volume of 4 MiB, and a quota of 12.
pub fn world_with_tenant() -> (World, ApiSecret) {
    let mut world = World::with_volume(6);
    allow(&mut world, Allowance::new(12 * MIB));
    world.create("t:v", 4 * MIB).unwrap();
    let secret = issue(&mut world, 1, tenant());
    (world, secret)
}

fn borne(secret: &ApiSecret, request: AdminRequest) -> Request {
    Request::Bearer(Box::new(BearerRequest {
        secret: secret.clone(),
        idempotency_key: format!("{request:?}").into(),
        request,
        earlier_refusal: None,
    }))
}

pub fn ask(
    world: &mut World,
    secret: &ApiSecret,
    request: AdminRequest,
) -> Result<Reply, RefusalKind> {
    world.call("manager", borne(secret, request))
}

#[track_caller]
fn assert_refused(answer: Result<Reply, RefusalKind>, kind: RefusalKind) {
    assert!(
        answer.is_err(),
        "a promise is broken: Rights: a token has got {answer:?}"
    );
    assert_eq!(answer, Err(kind));
}

fn show() -> AdminRequest {
    AdminRequest::ShowVolume { name: "t:v".into() }
}

#[test]
fn a_request_that_no_rule_lists_is_closed_to_limited_tokens() {
    let (mut world, tenant) = world_with_tenant();
    let view = world.view("v");
    let host = view.attachments[0].node.clone();
    let of_host = issue(&mut world, 2, Scope::Host { host: host.clone() });
    for secret in [&tenant, &of_host] {
        for request in [
            AdminRequest::ListVolumes { after: None },
            AdminRequest::Overview,
            AdminRequest::CountChanges,
            AdminRequest::StartScrub,
            AdminRequest::CheckDeletion(view.id),
            AdminRequest::RenameVolume {
                old: "v".into(),
                new: "t:mine".into(),
            },
            TenancyRequest::ShowToken { hash: [0; 32] }.into(),
        ] {
            assert_refused(ask(&mut world, secret, request), RefusalKind::Forbidden);
        }
    }
    let smuggled = world.call(&host, borne(&tenant, show()));
    assert_refused(smuggled, RefusalKind::Unauthorized);
}

#[test]
fn only_an_admin_turns_encryption_off() {
    let (mut world, tenant) = world_with_tenant();
    let admin = issue(&mut world, 2, Scope::Admin);
    world.snap("t:v@1");
    let placement = Placement {
        is_plain: true,
        ..Placement::default()
    };
    let spec = VolumeSpec {
        name: "t:new".into(),
        size_bytes: MIB,
        block_bytes: 4096,
        code: Default::default(),
    };
    let clone = AdminRequest::CloneVolume {
        volume: "t:v".into(),
        snapshot: "1".into(),
        name: "t:clone".into(),
        placement: placement.clone(),
    };

    allow(&mut world, Allowance::new(100 * MIB));
    for request in [AdminRequest::PlaceVolume(spec, placement), clone] {
        let answer = ask(&mut world, &tenant, request.clone());
        assert_refused(answer, RefusalKind::Forbidden);
        let answer = ask(&mut world, &admin, request);
        assert!(matches!(answer, Ok(Reply::Volume(it)) if !it.encrypted));
    }
}

#[test]
fn no_old_state_brings_a_revoked_api_token_back() {
    use Provenance::{Backup, Copy, Snapshot};
    // Some servers miss the revocation. Only their reports show a snapshot for what it is.
    for (provenance, untold) in [
        (Copy, 6),
        (Copy, 0),
        (Backup, 0),
        (Backup, 6),
        (Snapshot, 0),
    ] {
        let (mut world, secret) = world_with_tenant();
        let copy = world.manager.copy();
        (0..untold).for_each(|index| world.kill(index));
        let name = "token-1".into();
        (world.admin(TenancyRequest::RevokeToken { name }.into())).unwrap();
        world.run(SECOND);

        world.start_manager_on(copy, provenance);
        (0..untold).for_each(|index| world.start(index));
        for wait in [Duration::ZERO, 5 * SECOND] {
            world.run(wait);
            let itself = TenancyRequest::ShowToken {
                hash: secret.hash(),
            };
            for request in [itself.into(), show()] {
                assert_refused(ask(&mut world, &secret, request), RefusalKind::Unauthorized);
            }
        }
    }
}

#[test]
fn a_tenant_sees_no_volume_that_a_lost_manager_may_have_given_away() {
    let (mut world, _) = world_with_tenant();
    world.start_manager_on(world.manager.copy(), Provenance::Copy);
    world.run(5 * SECOND);
    let secret = issue(&mut world, 2, tenant());
    assert_refused(ask(&mut world, &secret, show()), RefusalKind::Unavailable);
    world.resume(false).unwrap();
    ask(&mut world, &secret, show()).unwrap();
}

#[test]
fn a_held_response_does_not_follow_a_volume_to_its_next_tenant() {
    let (mut world, secret) = world_with_tenant();
    (0..6).for_each(|it| world.kill(it));
    let held = world.post("manager", borne(&secret, resize(8)));
    let (old, new) = ("t:v".into(), "u:secret".into());
    (world.admin(AdminRequest::RenameVolume { old, new })).unwrap();
    assert_refused(world.answer(held), RefusalKind::Forbidden);
}

fn resize(mebibytes: u64) -> AdminRequest {
    AdminRequest::ResizeVolume {
        name: "t:v".into(),
        size_bytes: mebibytes * MIB,
        force: false,
    }
}

#[test]
fn a_pending_snapshot_is_charged_for_the_growth_of_its_volume() {
    let (mut world, secret) = world_with_tenant();
    (0..6).for_each(|it| world.kill(it));
    let snapshot = AdminRequest::CreateSnapshot("t:v@s".parse().unwrap());
    ask(&mut world, &secret, snapshot).unwrap();
    assert_refused(ask(&mut world, &secret, resize(7)), RefusalKind::OverQuota);
    ask(&mut world, &secret, resize(6)).unwrap();
}

pub fn allow(world: &mut World, allowance: Allowance) {
    let name = "t".into();
    (world.admin(TenancyRequest::SetTenant { name, allowance }.into())).unwrap();
}

fn attach_reader(volume: &str, node: &str) -> AdminRequest {
    AdminRequest::Attach {
        volume: volume.into(),
        node: node.into(),
        access: Access::ReadOnly,
        force: false,
    }
}

fn detach(volume: &str, node: &str) -> AdminRequest {
    let (volume, node) = (volume.into(), Some(node.into()));
    AdminRequest::Detach { volume, node }
}

#[test]
fn a_tenant_can_do_nothing_with_a_back_ups_snapshot() {
    let (mut world, secret) = world_with_tenant();
    let host = world.view("v").attachments[0].node.clone();
    let allowance = Allowance {
        hosts: vec![host.clone()],
        ..Allowance::new(64 * MIB)
    };
    allow(&mut world, allowance);

    for (snapshot, outcome) in [
        ("for-backup-0123456789abcdef", Err(RefusalKind::Forbidden)),
        ("own", Ok(())),
    ] {
        let (volume, name) = (String::from("t:v"), format!("t:v@{snapshot}"));
        world.snap(&name);
        let requests = [
            attach_reader(&name, &host),
            AdminRequest::Detach {
                volume: name.clone(),
                node: None,
            },
            AdminRequest::CloneVolume {
                volume: volume.clone(),
                snapshot: snapshot.into(),
                name: "t:clone".into(),
                placement: Default::default(),
            },
            AdminRequest::RollBack {
                volume,
                snapshot: snapshot.into(),
            },
            AdminRequest::DeleteSnapshot {
                name: name.parse().unwrap(),
                force: true,
            },
        ];
        for request in requests {
            assert_eq!(
                ask(&mut world, &secret, request.clone()).map(drop),
                outcome,
                "{request:?}"
            );
            world.run(5 * SECOND);
        }
    }
}

#[test]
fn a_tenant_cannot_fill_a_host_with_the_snapshots_of_one_volume() {
    let (mut world, secret) = world_with_tenant();
    let host = world.view("v").attachments[0].node.clone();
    let allowance = Allowance {
        max_volumes: 2,
        hosts: vec![host.clone()],
        ..Allowance::new(64 * MIB)
    };
    allow(&mut world, allowance);
    world.snap("t:v@1");
    world.snap("t:v@2");
    let mut attach = |name| ask(&mut world, &secret, attach_reader(name, &host)).map(drop);
    assert_eq!(
        ["t:v", "t:v@1", "t:v@2", "t:v@1"].map(&mut attach),
        [Ok(()), Ok(()), Err(RefusalKind::OverQuota), Ok(())]
    );
    let takeover = crate::world::attach("t:v", &host, true);
    ask(&mut world, &secret, takeover).unwrap();
}

#[test]
fn a_detach_does_not_tell_a_tenant_which_nodes_exist() {
    let (mut world, secret) = world_with_tenant();
    let host = world.view("v").attachments[0].node.clone();
    let allowance = Allowance {
        hosts: vec!["its-own".into()],
        ..Allowance::new(64 * MIB)
    };
    allow(&mut world, allowance);
    for node in [&host, "nobody"] {
        let answer = ask(&mut world, &secret, detach("t:v", node)).map(drop);
        assert_eq!(answer, Err(RefusalKind::NotFound), "{node}");
    }

    // The refusal has spent the first token's key.
    let secret = issue(&mut world, 2, tenant());
    world.attach(A, "t:v", false).unwrap();
    for _ in 0..2 {
        ask(&mut world, &secret, detach("t:v", &host)).unwrap();
    }
}

/// The tenant has their addresses, and may attach again between an admin's detach and the renaming.
#[test]
fn no_attachment_of_one_tenant_follows_a_volume_to_the_next() {
    let (mut world, _) = world_with_tenant();
    let host = world.view("v").attachments[0].node.clone();
    let rename = |world: &mut World, old: &str, new: &str| {
        let (old, new) = (old.into(), new.into());
        (world.admin(AdminRequest::RenameVolume { old, new })).map(drop)
    };
    world.snap("t:v@s");
    for name in ["t:v", "t:v@s"] {
        world.admin(attach_reader(name, &host)).unwrap();
        for new in ["u:v", "w"] {
            assert_eq!(rename(&mut world, "t:v", new), Err(RefusalKind::InUse));
        }
        world.admin(detach(name, &host)).unwrap();
    }
    rename(&mut world, "t:v", "u:v").unwrap();
    rename(&mut world, "v", "t:adopted").unwrap();
    rename(&mut world, "t:adopted", "t:w").unwrap();
}

#[test]
fn a_revoked_secret_is_never_issued_again() {
    let (mut world, secret) = world_with_tenant();
    let name = String::from("token-1");
    (world.admin(TenancyRequest::RevokeToken { name: name.clone() }.into())).unwrap();
    world.restart_manager();

    // A request whose idempotency key has been forgotten looks like this new one.
    let again = TenancyRequest::CreateToken {
        name,
        scope: tenant(),
        hash: secret.hash(),
        lifetime_seconds: None,
    };
    assert_refused(world.admin(again.into()), RefusalKind::Overtaken);
    assert_refused(ask(&mut world, &secret, show()), RefusalKind::Unauthorized);
}

#[test]
fn a_late_copy_of_a_refused_request_does_nothing() {
    let (mut world, tenant) = world_with_tenant();
    let host = issue(&mut world, 2, Scope::Host { host: "b".into() });
    let (name, size_bytes, force) = (String::from("t:w"), 16 * MIB, false);
    let detach = AdminRequest::Detach {
        volume: "t:v".into(),
        node: Some("b".into()),
    };
    let grow = AdminRequest::ResizeVolume {
        name: "t:v".into(),
        size_bytes,
        force,
    };
    let refused = [
        (&host, detach, RefusalKind::NotAttached),
        (&tenant, grow, RefusalKind::OverQuota),
        (
            &tenant,
            AdminRequest::DeleteVolume { name, force },
            RefusalKind::NotFound,
        ),
    ];
    let send_all = |world: &mut World| {
        for (secret, request, kind) in refused.clone() {
            assert_refused(ask(world, secret, request), kind);
        }
    };
    send_all(&mut world);

    world.restart_manager();
    world.run(5 * SECOND);
    allow(&mut world, Allowance::new(64 * MIB));
    world.create("t:w", 4 * MIB).unwrap();
    world.attach(B, "t:v", false).unwrap();
    send_all(&mut world);
}

#[test]
fn a_token_that_has_revoked_itself_is_told_when_that_is_confirmed() {
    let (mut world, _) = world_with_tenant();
    let secret = issue(&mut world, 2, Scope::Admin);
    let name = "token-2".into();
    let end = AdminRequest::from(TenancyRequest::RevokeToken { name });
    (0..3).for_each(|index| world.kill(index));
    ask(&mut world, &secret, end.clone()).unwrap();
    let unconfirmed = Err(RefusalKind::Unconfirmed);
    assert_eq!(ask(&mut world, &secret, end.clone()), unconfirmed);
    assert_eq!(world.admin(end.clone()), unconfirmed, "it is done already");

    world.start(0);
    world.run(5 * SECOND);
    ask(&mut world, &secret, end).unwrap();
    assert_refused(ask(&mut world, &secret, show()), RefusalKind::Unauthorized);
}

#[test]
fn a_hosts_token_that_a_token_has_made_waits_for_the_servers_after_a_start() {
    let (mut world, _) = world_with_tenant();
    let (admin, secret) = (issue(&mut world, 2, Scope::Admin), ApiSecret([3; 32]));
    let creation = TenancyRequest::CreateToken {
        name: "of-a".into(),
        scope: Scope::Host { host: "a".into() },
        hash: secret.hash(),
        lifetime_seconds: None,
    };
    ask(&mut world, &admin, creation.into()).unwrap();
    (0..6).for_each(|index| world.kill(index));
    world.restart_manager();
    world.vouch_for("manager");
    let show = AdminRequest::ShowVolume { name: "v".into() };
    assert_refused(ask(&mut world, &secret, show), RefusalKind::Unavailable);
}

fn creation(byte: u8, name: &str, scope: Scope, lifetime_seconds: Option<u64>) -> AdminRequest {
    let (name, hash) = (name.into(), ApiSecret([byte; 32]).hash());
    TenancyRequest::CreateToken {
        name,
        scope,
        hash,
        lifetime_seconds,
    }
    .into()
}

/// The admin `mallory` makes a token with the secret `byte`, and with that a tenant's for ever, which has the next.
fn issue_in_two_steps(world: &mut World, byte: u8, maker: &str) -> ApiSecret {
    let request = world.stamped(creation(byte, maker, Scope::Admin, Some(100)));
    world.call("mallory", request).unwrap();
    let request = creation(byte + 1, &format!("made-{byte}"), tenant(), None);
    ask(world, &ApiSecret([byte; 32]), request).unwrap();
    let secret = ApiSecret([byte + 1; 32]);
    ask(world, &secret, show()).unwrap();
    secret
}

fn world_with_mallory() -> (World, ApiSecret) {
    let (mut world, secret) = world_with_tenant();
    let (name, key, role) = ("mallory".into(), key("mallory").public(), Role::Admin);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    (world, secret)
}

fn revoke_mallory(world: &mut World) {
    let (who, force) = ("mallory".into(), false);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();
}

fn revoke_token(world: &mut World, name: &str) {
    let name = name.into();
    (world.admin(TenancyRequest::RevokeToken { name }.into())).unwrap();
}

#[test]
fn a_token_ends_with_whatever_it_was_made_from() {
    let ends: [fn(&mut World); 3] = [
        revoke_mallory,
        |world| revoke_token(world, "maker"),
        |world| world.run(101 * SECOND),
    ];
    for end in ends {
        let (mut world, unrelated) = world_with_mallory();
        let secret = issue_in_two_steps(&mut world, 10, "maker");
        end(&mut world);
        assert_refused(ask(&mut world, &secret, show()), RefusalKind::Unauthorized);
        ask(&mut world, &unrelated, show()).unwrap();
    }
}

#[test]
fn the_last_releases_tokens_are_traced_to_their_keys_or_listed() {
    let (mut world, _) = world_with_mallory();
    let traced = issue_in_two_steps(&mut world, 10, "first");
    // Either of two tokens of one name may have made this one.
    issue_in_two_steps(&mut world, 20, "second");
    revoke_token(&mut world, "second");
    let untraced = issue_in_two_steps(&mut world, 30, "second");

    let copy = (world.manager.copy()).with_unlinked_tokens(key("manager").public());
    world.start_manager_on(copy, Provenance::Snapshot);
    world.run(5 * SECOND);
    revoke_mallory(&mut world);
    assert_refused(ask(&mut world, &traced, show()), RefusalKind::Unauthorized);
    ask(&mut world, &untraced, show()).unwrap();

    let listed = world.admin(TenancyRequest::ListTokens { after: None }.into());
    let Ok(Reply::ApiTokens(tokens)) = listed else {
        panic!()
    };
    let marked = tokens.iter().filter(|it| it.made_by.contains("untraced"));
    assert_eq!(Vec::from_iter(marked.map(|it| &it.name)), ["made-30"]);
    let is_named = |world: &mut World| world.status().notes.iter().any(|it| it.contains("made-30"));
    assert!(is_named(&mut world));
    revoke_token(&mut world, "made-30");
    assert!(!is_named(&mut world));
}

#[test]
fn no_old_state_makes_a_withdrawn_image_public_again() {
    for provenance in [Provenance::Snapshot, Provenance::Copy, Provenance::Backup] {
        let mut world = World::with_volume(6);
        world.snap("v@1");
        let name = || "v@1".parse().unwrap();
        world.admin(TenancyRequest::Publish(name()).into()).unwrap();
        let copy = world.manager.copy();
        world
            .admin(TenancyRequest::Unpublish(name()).into())
            .unwrap();
        world.run(5 * SECOND);

        world.start_manager_on(copy, provenance);
        world.run(20 * SECOND);
        let listed = world.admin(TenancyRequest::ListImages { after: None }.into());
        assert_eq!(listed, Ok(Reply::Images(Vec::new())));
    }
}
