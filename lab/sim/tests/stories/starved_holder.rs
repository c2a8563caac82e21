//! Earlier holders have used up the volume's budget at every server, but not its reserve, which is
//! open to one request of the next holder at a time. If two of its requests take the reserve at
//! different members, neither gets m+f tags, and after 30 s the holder has itself fenced.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_map::Generation;
use stonework_protocol::member::Settings;
use stonework_protocol::wire::RequestBody;

use crate::SECOND;

fn story(is_reordered: bool) {
    let settings = Settings {
        quota_bytes: 10_000,
        ..Settings::default()
    };
    let mut group = Group::with_two_blocks_and("4+2", settings);
    group.lose(|message| matches!(message.requester.node, Node::Host(_)));
    // Thirteen versions fit the budget, and two more its reserve.
    for (generation, count) in [(2, 6), (3, 3), (4, 2), (5, 1), (6, 1)] {
        let opening = group.attach(Access::Exclusive);
        group.crash(opening);
        for server in (0..6).flat_map(|server| std::iter::repeat_n(server, count)) {
            let mut prepare = group.prepare(server);
            if let RequestBody::Prepare { version, .. } = &mut prepare {
                version.rank.generation = Generation(generation);
            }
            group.ask(&group.ephemeral(Access::Exclusive), server.into(), prepare);
        }
    }
    group.heal();

    // The close rewrites the first block, and the guest writes the second. The guest's Prepare
    // comes first, and is slow on its way to half of the servers if `is_reordered`.
    let is_early = std::rc::Rc::new(std::cell::Cell::new(true));
    let seen = is_early.clone();
    group.delay(SECOND / 100, |it| it.kind == Kind::Read && it.is_request);
    group.delay(SECOND / 10, move |it| {
        is_reordered && seen.get() && it.kind == Kind::Prepare && it.server.0 < 3
    });
    let holder = group.attach(Access::Exclusive);
    group.begin_write_elsewhere(holder);
    group.wait(SECOND / 500);
    is_early.set(false);

    group.wait(60 * SECOND);
    assert_eq!(group.count(Mark::Exhausted), 0, "it has asked to be fenced");
    group.end(holder).unwrap();
}

#[test]
fn control_with_one_order_at_all_members() {
    story(false);
}

#[test]
#[should_panic(expected = "it has asked to be fenced")]
fn two_requests_of_one_holder_do_not_starve_each_other() {
    story(true);
}
