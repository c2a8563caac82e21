//! What a lying host, or a stranger, can do to other tenants and to the admin.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{HeartbeatReport, Invitation, Purpose, Role, SignedRecord, TokenSecret};
use stonework_log::replica;
use stonework_map::{Access, Afterwards, Petition};
use stonework_seal::EntrySeal;
use stonework_volume as volume;
use stonework_wire::{Ask, Body, EntryHeader, EntryKind, Priority, Replica, Sectors};

use crate::followers::ask_for_barrier;
use crate::neighbours::{
    ALL_ROOM, commit, open, petition, small_world, world_with_litter_before_a_rebuild,
};
use crate::restores::is_recovering;
use crate::world::*;

const FIRST_BLOCK: volume::Request = volume::Request::Read {
    offset: 0,
    length: 4096,
};

fn write_of(byte: u8) -> volume::Request {
    let (offset, data) = (0, vec![byte; 4096].into());
    volume::Request::Write { offset, data }
}

fn attach_as(world: &mut World, node: &str, access: Access) {
    let (volume, node, force) = ("v".into(), node.into(), false);
    let request = AdminRequest::Attach {
        volume,
        node,
        access,
        force,
    };
    world.admin(request).unwrap();
}

/// Does what `token new-key` and `join` do, which ends when the change is confirmed.
fn change_key(world: &mut World, node: &str) {
    let (name, secret) = (String::from(node), TokenSecret([1; 16]));
    let invitation = Invitation {
        name: name.clone(),
        purpose: Purpose::NewKey,
        hash: secret.hash(),
        lifetime_seconds: 60,
    };
    world.admin(AdminRequest::Invite(invitation)).unwrap();
    let join = Request::Join { name, secret };
    world.run_until(|world| {
        let answer = world.call("new key", join.clone());
        matches!(answer, Ok(Reply::Joined(it)) if it.unconfirmed.is_none())
    });
}

#[test]
fn a_reader_cannot_write_with_a_sharers_key_that_was_changed() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    let old_key = key("c");
    let (name, key, role) = ("c".into(), old_key.public(), Role::Client);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    attach_as(&mut world, "c", Access::Shared);
    attach_as(&mut world, "b", Access::ReadOnly);
    world.share(A, "v");
    let find = Request::Node(NodeRequest::Find { volume: "v".into() });
    let Ok(Reply::Attachment(found)) = world.call("c", find) else {
        panic!()
    };
    let old_grant = found.credentials.grant.unwrap();

    change_key(&mut world, "c");
    let write = world.request(A, "v", write_of(1));
    world.wait_for(write).unwrap();

    world.liar = Some(self::key("b").public());
    let reader = world.session(B, "v");
    let (session, volume) = (reader.clone(), reader.volume());
    let _forgery = reader.context().spawn(async move {
        let sectors = Sectors {
            start: 0,
            end: 8,
            is_trim: false,
        };
        let header = EntryHeader {
            log: volume.log.id,
            number: 1 << 58,
            kind: EntryKind::Shared(sectors),
        };
        let (seal, fragments) = EntrySeal::new(volume.code.log(), &[&[2; 4096]]);
        let author = replica::sign(&old_key, &old_grant, header.name(&seal));
        let mut round = session.round(Priority::Guest);
        for ((position, seat), fragment) in (0..).zip(&volume.log.members).zip(fragments) {
            let replica = Box::new(Replica {
                header,
                seal: seal.clone(),
                author: author.clone(),
                positions: vec![position],
            });
            let ask = Ask::Store {
                replica,
                is_write_back: true,
            };
            round.send(
                seat.server,
                Body::Shared {
                    log: header.log,
                    ask,
                },
                fragment,
            );
        }
        round.count_done(1).await;
    });
    world.run(5 * SECOND);

    let read = world.request(A, "v", FIRST_BLOCK);
    let Ok(volume::Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!()
    };
    let byte = data.into_bytes()[0];
    assert_ne!(byte, 2, "the old key has overwritten an acknowledged write");
    assert_eq!(byte, 1);
}

#[test]
fn a_stranger_with_a_deleted_volumes_record_does_not_halt_a_resumed_manager() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world.create("gone", MIB).unwrap();
    let (name, force) = ("gone".into(), false);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
    world.run(5 * SECOND);
    let deletion = world.records.values().find(|it| it.is_deleted).unwrap();
    let report = HeartbeatReport {
        shown: vec![SignedRecord::Volume(deletion.signed().clone().into())],
        ..Default::default()
    };
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();

    _ = world.call("stranger", Request::Heartbeat(report.into()));
    assert!(
        !is_recovering(&mut world),
        "a stranger has begun a recovery"
    );
}

/// `a` has opened `v`, and runs no holder.
fn world_with_a_lying_holder() -> World {
    let mut world = World::new(7);
    world.create("v", 4 * MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    open(&mut world, "v");
    world
}

/// For twice a holder's grace, or until it is deposed, `a` asks for new logs and serves no demand.
fn keep_renewing_the_log(world: &mut World) {
    let end = world.now + 2 * HOLDER_GRACE;
    while world.now < end {
        if world.record("v").is_used_by(&key("a").public()) {
            commit(world, "v", Vec::new(), Afterwards::NewLog);
        }
        world.run(SECOND);
    }
}

#[test]
fn a_drain_ends_beside_a_holder_that_only_renews_its_log() {
    let mut world = world_with_a_lying_holder();
    let (name, drain) = (format!("s{}", world.group_of("v")[0]), true);
    (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    world.run_until(|world| world.credentials("v").groups[0].former.is_some());

    keep_renewing_the_log(&mut world);
    let group = world.credentials("v").groups.remove(0);
    assert!(group.former.is_none(), "the drain has not ended");
}

#[test]
fn a_reader_is_let_in_beside_a_holder_that_only_renews_its_log() {
    let mut world = world_with_a_lying_holder();
    attach_as(&mut world, "b", Access::ReadOnly);

    ask_for_barrier(&mut world);

    keep_renewing_the_log(&mut world);
    let barriers = world.credentials("v").demands.barriers;
    assert_eq!(barriers.passed, 1, "the reader is still shut out");
}

#[test]
fn a_reader_is_let_in_beside_a_holder_that_only_releases_and_opens() {
    let mut world = world_with_a_lying_holder();
    attach_as(&mut world, "b", Access::ReadOnly);
    ask_for_barrier(&mut world);

    commit(&mut world, "v", Vec::new(), Afterwards::Release);
    open(&mut world, "v");
    let barriers = world.credentials("v").demands.barriers;
    assert_eq!(barriers.passed, 1, "the reader is still shut out");
}

#[test]
fn a_host_that_asks_for_all_room_and_writes_nothing_keeps_no_neighbour_out() {
    let mut world = small_world();
    world.create_on(B, "v", 64 * MIB);
    world.create_on(A, "hoard", 1024 * MIB);
    world.hosts[A].is_deaf = true;
    petition(&mut world, "hoard", ALL_ROOM);

    let (mut outcome, end) = (Err(volume::Error::Full), world.now + 2 * HOLDER_GRACE);
    while outcome == Err(volume::Error::Full) {
        assert!(world.now < end, "the empty disks are full");
        outcome = world.fill(B, "v", 32, 1);
        world.run(30 * SECOND);
    }
    outcome.unwrap();
}

#[test]
fn a_host_that_keeps_asking_for_all_room_keeps_no_neighbour_out() {
    let mut world = small_world();
    world.create_on(B, "v", 64 * MIB);
    world.create_on(A, "hoard", 1024 * MIB);
    for index in 0..32 {
        petition(&mut world, "hoard", ALL_ROOM);
        world.write(B, "v", index * MIB, MIB, 1).unwrap();
    }
}

#[test]
#[should_panic(expected = "the rebuild waits for the liar's grace")]
fn a_holders_litter_does_not_hold_up_a_rebuild() {
    let mut world = world_with_litter_before_a_rebuild();
    world.run(HOLDER_GRACE / 2);
    assert!(world.is_whole(0), "the rebuild waits for the liar's grace");
}

#[test]
fn a_distant_sharer_writes_beside_a_reader_that_has_each_log_closed() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    attach_as(&mut world, "a", Access::ReadOnly);
    world.share(B, "v");
    world.hosts[B].latency = SECOND / 10;
    let first = world.request(B, "v", write_of(1));
    world.wait_for(first).unwrap();

    let (write, end) = (world.request(B, "v", write_of(2)), world.now + 60 * SECOND);
    while world.now < end && !write.is_finished() {
        let log = world.record("v").log.id;
        petition(&mut world, "v", Petition::Retire(log));
        world.run(SECOND / 100);
    }
    let has_ended = write.is_finished();
    world.wait_for(write).unwrap();
    assert!(has_ended, "the sharer gets nothing done");
}
