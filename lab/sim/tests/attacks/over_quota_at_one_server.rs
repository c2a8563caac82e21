//! Each generation may take half of what is left of its volume's budget, so a lying holder that
//! opens its volume again and again takes all of it. If it does so at one server only, its
//! successor can write only while no other member stays silent. The manager fences no holder on one
//! server's word, so the successor itself must ask for the steward.

use std::time::Duration;

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Node, claimed};
use stonework_map::Generation;
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Rank, Start};

const SECOND: Duration = Duration::from_secs(1);

/// Server 0 has no budget left, and server 5 begins to `lie`.
fn must_ask_for_the_steward(lie: fn(&mut Group)) {
    let mut group = Group::with_settings(
        "4+2",
        Settings {
            quota_bytes: 10_000,
            ..Settings::default()
        },
    );
    let old = group.write();
    group.lose(|message| matches!(message.requester.node, Node::Host(_)));
    for generation in (2..8).map(Generation) {
        let opening = group.attach(Access::Exclusive);
        group.crash(opening);
        for _ in 0..10 {
            let RequestBody::Prepare {
                mut version,
                pieces,
                ..
            } = group.prepare(0)
            else {
                panic!("it makes a Prepare")
            };
            version.rank.generation = generation;
            group.ask(
                &group.ephemeral(Access::Exclusive),
                0,
                RequestBody::Prepare {
                    version,
                    pieces,
                    endorsements: Vec::new(),
                },
            );
        }
    }
    group.heal();
    lie(&mut group);

    let successor = group.attach(Access::Exclusive);
    group.begin_read(successor);
    group.wait(40 * SECOND);
    assert_eq!(group.count(Mark::Exhausted), 1);

    group.crash(successor);
    group.close_by_steward();
    let successor = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(successor), old);
    group.write_as(successor).unwrap();
}

#[test]
fn a_successor_without_room_at_one_server_asks_for_the_steward_if_another_is_silent() {
    must_ask_for_the_steward(|group| _ = group.compromise(5));
}

/// N1021. The writer has m+f tags, but does not reveal its secret on them.
#[test]
fn also_if_the_other_gives_disputed_tags() {
    must_ask_for_the_steward(|group| _ = group.give_empty_tags(5, 1));
}

/// It reveals its secret, and the members refuse the Commit.
#[test]
fn also_if_the_other_gives_forged_tags() {
    must_ask_for_the_steward(|group| {
        let tags = ResponseBody::Tags {
            start: Start::default(),
            macs: vec![Default::default(); 6].into(),
            highest: Some(Rank::default()),
            incarnations: claimed([0, 0, 0, 0, 0, Incarnations::UNKNOWN]),
        };
        group.play(5, move |request| {
            let is_prepare = matches!(request.body, RequestBody::Prepare { .. });
            Vec::from_iter(is_prepare.then(|| (request.id, tags.clone())))
        });
    });
}
