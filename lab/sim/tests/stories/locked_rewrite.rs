//! A close's rewrite holds its block's lock, so a rewrite that waits would keep the guest's overwrite
//! out too. A liar that answers only one read must not be able to bring that about.

use stonework_lab_sim::story::{Access, Group};
use stonework_protocol::Run;
use stonework_protocol::wire::RequestBody;

use crate::SECOND;

fn story(mut answers: usize) {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(SECOND);
    let (reader, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let denial = group.ask(&reader, 5, read);

    // The gateway dies when its write has reached members 0, 1 and 2. Member 3 restarts.
    group.lose(move |it| it.requester.node == holder.node() && it.server.0 >= 3);
    group.begin_write(holder);
    group.wait(SECOND / 100);
    group.crash(holder);
    group.play(5, move |request| match request.body {
        RequestBody::Read { .. } if answers > 0 => {
            answers -= 1;
            vec![(request.id, denial.clone())]
        }
        _ => Vec::new(),
    });
    group.restart(3);
    group.wait_until_in_sync();

    let successor = group.attach(Access::Exclusive);
    group.wait(SECOND);
    let value = group.begin_write(successor);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(successor),
        "five correct members are in sync, and the overwrite has waited for ten minutes"
    );
    assert_eq!(group.read_as(successor), value);
}

#[test]
fn control_beside_a_silent_member() {
    story(0);
}

#[test]
fn an_undecided_block_can_be_overwritten_beside_a_liar_that_answers_once() {
    story(1);
}
