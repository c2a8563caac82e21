//! What one host can take of the manager and its steward.

use std::time::Duration;

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Role, SignedAttachment};
use stonework_manager_core::{StewardCommand, StewardReport};
use stonework_map::{Access, Incarnation, Petition, Volume, VolumeId};

use crate::world::*;

const HOSTS: [&str; 2] = ["a", "b"];

/// Gives the manager a petition, and does not let it take a turn.
fn submit(
    world: &mut World,
    host: &str,
    found: &SignedAttachment,
    petition: fn(&Volume) -> Petition,
) {
    let (attachment, volume) = (found.attachment.id, found.attachment.volume);
    let petition = petition(found.credentials.volume.claim());
    let request = Request::Node(NodeRequest::Petition {
        attachment,
        volume,
        petition,
    });
    (world.manager).handle_request(!attachment.0, key(host).public(), request, world.now);
}

fn take_turn(world: &mut World, pick: fn(StewardCommand) -> Option<VolumeId>) -> Vec<VolumeId> {
    world.manager.advance(world.now);
    Vec::from_iter(
        world
            .manager
            .take_steward_commands()
            .into_iter()
            .filter_map(pick),
    )
}

/// A volume that both hosts share, whose log has no room yet.
fn share(world: &mut World, name: &str) -> SignedAttachment {
    world.create(name, 4 * MIB).unwrap();
    for node in HOSTS {
        let attach = AdminRequest::Attach {
            volume: name.into(),
            node: node.into(),
            access: Access::Shared,
            force: false,
        };
        world.admin(attach).unwrap();
    }
    let found = world.find(A, name).unwrap();
    assert!(
        world
            .petition(A, &found.attachment, Petition::Share)
            .unwrap()
            .is_shared()
    );
    world.find(A, name).unwrap()
}

#[test]
fn a_host_with_many_petitions_gets_a_share_of_each_turn_and_holds_up_no_other() {
    let mut world = World::new(6);
    let hosts = [[A; 40].as_slice(), &[B]].concat();
    let found = Vec::from_iter(hosts.iter().enumerate().map(|(number, &host)| {
        let name = format!("v{number}");
        world.create(&name, 4 * MIB).unwrap();
        world.attach(host, &name, false).unwrap();
        world.find(host, &name).unwrap()
    }));
    for (&host, found) in hosts.iter().zip(&found) {
        submit(&mut world, HOSTS[host], found, |record| Petition::Open {
            incarnation: Incarnation(1),
            after: record.generation,
        });
    }

    let turns = [(); 3].map(|()| {
        let proposed = take_turn(&mut world, |command| match command {
            StewardCommand::Propose(credentials, ..) => Some(credentials.volume.id),
            _ => None,
        });
        (proposed, world.manager.poll_timeout() <= world.now)
    });
    assert!(turns[0].0.contains(&found[40].attachment.volume));
    assert_eq!(
        turns.map(|(proposed, goes_on)| (proposed.len(), goes_on)),
        [(17, true), (16, true), (8, false)]
    );
}

#[test]
fn the_petitions_of_many_hosts_are_judged_a_turnful_at_a_time_and_the_oldest_first() {
    let mut world = World::new(6);
    let names = Vec::from_iter((0..250).map(|number| format!("n{number}")));
    for name in &names {
        let (key, role) = (key(name).public(), Role::Gateway);
        (world.admin(AdminRequest::AddNode {
            name: name.clone(),
            key,
            role,
        }))
        .unwrap();
        world.create(name, MIB).unwrap();
        world.admin(attach(name, name, false)).unwrap();
    }
    let found = Vec::from_iter(names.iter().rev().map(|name| {
        let find = NodeRequest::Find {
            volume: name.clone(),
        };
        let Ok(Reply::Attachment(found)) = world.call(name, Request::Node(find)) else {
            panic!()
        };
        found
    }));
    for found in &found {
        submit(&mut world, &found.attachment.name, found, |record| {
            Petition::Open {
                incarnation: Incarnation(1),
                after: record.generation,
            }
        });
    }

    for oldest in found.chunks(100) {
        assert!(world.manager.poll_timeout() <= world.now);
        let proposed = take_turn(&mut world, |command| match command {
            StewardCommand::Propose(credentials, ..) => Some(credentials.volume.id),
            _ => None,
        });
        assert_eq!(
            proposed,
            Vec::from_iter(oldest.iter().rev().map(|it| it.attachment.volume))
        );
    }
}

#[test]
fn volumes_that_keep_needing_the_steward_take_turns_with_the_others() {
    let mut world = World::new(6);
    let found = Vec::from_iter((0..40).map(|number| share(&mut world, &format!("v{number}"))));
    for found in &found {
        submit(&mut world, "a", found, |record| {
            Petition::Retire(record.log.id)
        });
    }

    // No close gets anywhere, so every volume needs another at once.
    let mut settled = std::collections::BTreeSet::new();
    for _ in 0..2 {
        settled.extend(take_turn(&mut world, |command| match command {
            StewardCommand::Settle(credentials) => Some(credentials.volume.id),
            _ => None,
        }));
        for record in found.iter().map(|it| it.credentials.volume.claim()) {
            let report = StewardReport::Settled {
                volume: record.id,
                after: record.generation,
            };
            world.manager.handle_steward_report(report, world.now);
        }
    }
    assert_eq!(settled.len(), found.len());
}

#[test]
fn a_sharer_that_has_every_log_closed_leaves_the_others_time_to_use_each() {
    let mut world = World::new(6);
    let own = share(&mut world, "v").attachment;
    let mut lives = Vec::new();
    for _ in 0..4 {
        let (log, since) = (world.record("v").log.id, world.now);
        world.petition(A, &own, Petition::Retire(log)).unwrap();
        world.run_until(|world| world.manager.volumes().all(|it| it.volume.log.id != log));
        lives.push(world.now - since);
    }
    assert_eq!(lives, [0, 50, 50, 50].map(Duration::from_millis));
}

#[test]
fn a_standby_that_claims_its_attachment_in_a_loop_holds_up_no_petition_of_the_holder() {
    let mut world = World::with_volume(6);
    let (volume, node, force) = ("v".into(), "b".into(), false);
    let standby = AdminRequest::AttachStandby {
        volume,
        node,
        force,
    };
    world.admin(standby).unwrap();
    let standby = world.find(B, "v").unwrap().attachment;
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = Duration::from_millis(10));

    let commit = world.begin(A, "v", stonework_volume::Holder::commit);
    for number in 1..=60 {
        let after = world.find(B, "v").unwrap().credentials.demands.claim.number;
        let incarnation = Incarnation((number << 32).into());
        let request = Request::Node(NodeRequest::Petition {
            attachment: standby.id,
            volume: standby.volume,
            petition: Petition::Claim { incarnation, after },
        });
        (world.manager).handle_request(u64::MAX - number, key("b").public(), request, world.now);
        world.run(Duration::from_millis(5));
    }
    assert!(commit.is_finished());
    world.wait_for(commit).unwrap();
}

#[test]
fn one_record_voids_the_predecessors_of_all_sharers_that_claim_at_once() {
    let mut world = World::new(6);
    share(&mut world, "v");
    let mut claim_together = |incarnations: [u64; 2]| {
        for (host, found) in [A, B].map(|it| (it, world.find(it, "v").unwrap())) {
            let (own, after) = (found.attachment, found.credentials.demands.claim.number);
            let incarnation = Incarnation(incarnations[host].into());
            let request = Request::Node(NodeRequest::Petition {
                attachment: own.id,
                volume: own.volume,
                petition: Petition::Claim { incarnation, after },
            });
            let (link, key) = (!incarnations[host], key(HOSTS[host]).public());
            world.manager.handle_request(link, key, request, world.now);
        }
        world.run(SECOND);
        world.record("v")
    };

    let (before, after) = (claim_together([1, 2]), claim_together([3, 4]));
    assert_eq!(after.grants.fenced.len(), before.grants.fenced.len() + 2);
    assert_eq!(after.revision, before.revision + 1);
}
