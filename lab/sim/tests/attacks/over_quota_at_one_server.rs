//! Each generation may take half of what is left of its volume's budget, so a lying holder that
//! opens its volume again and again takes all of it. If it does so at one server only, its
//! successor can write only while no other member stays silent. The manager fences no holder on one
//! server's word, so the successor itself must ask for the steward.

use std::time::Duration;

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Node};
use stonework_map::Generation;
use stonework_protocol::member::Settings;
use stonework_protocol::wire::RequestBody;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_successor_without_room_at_one_server_asks_for_the_steward_if_another_is_silent() {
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
    group.compromise(5);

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
