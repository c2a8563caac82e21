//! Earlier holders have used up the volume's budget at every server, but not its reserve, which is
//! open to one request of the next holder at a time. If two of its requests take the reserve at
//! different members, neither gets m+f tags at first. That must not end with the holder having
//! itself fenced.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_map::Generation;
use stonework_protocol::member::Settings;
use stonework_protocol::wire::RequestBody;

use crate::SECOND;

/// A group in which each earlier holder has left so many versions at each of the first servers.
fn group_after(holders: &[usize], servers: u8, quota_bytes: u64) -> Group {
    let settings = Settings {
        quota_bytes,
        ..Settings::default()
    };
    let mut group = Group::with_two_blocks_and("4+2", settings);
    group.lose(|message| matches!(message.requester.node, Node::Host(_)));
    for (generation, &count) in (2..).zip(holders) {
        let opening = group.attach(Access::Exclusive);
        group.crash(opening);
        for server in (0..servers).flat_map(|server| std::iter::repeat_n(server, count)) {
            let mut prepare = group.prepare(server);
            if let RequestBody::Prepare { version, .. } = &mut prepare {
                version.rank.generation = Generation(generation);
            }
            group.ask(&group.ephemeral(Access::Exclusive), server.into(), prepare);
        }
    }
    group.heal();
    group
}

fn story(is_reordered: bool) {
    // Thirteen versions fit the budget, and two more its reserve.
    let mut group = group_after(&[6, 3, 2, 1, 1], 6, 10_000);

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
fn two_requests_of_one_holder_do_not_starve_each_other() {
    story(true);
}

/// The holder hears just what it does in `false_quota`, but no server lies, and none comes back.
#[test]
fn one_correct_members_refusal_beside_a_dead_one_must_bring_the_steward() {
    // Fifteen versions leave the reserve no room even for a trim.
    let mut group = group_after(&[1; 15], 1, 9900);
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    group.begin_write_elsewhere(holder);
    group.wait(60 * SECOND);
    assert!(group.is_waiting(holder));
    assert!(group.count(Mark::Exhausted) > 0, "it waits for ever");
}
