//! A read needs m correct members, so it goes on beside one member that is down and one that is
//! silent. It must also go on if that liar answers, and says that a correct member has restarted,
//! since m correct members agree and none of them contradicts another (H20).

use stonework_lab_sim::story::{Access, Group};
use stonework_protocol::Run;
use stonework_protocol::wire::{RequestBody, ResponseBody};

use crate::SECOND;

fn story(is_liar_silent: bool) {
    story_at("4+2", is_liar_silent);
}

fn story_at(code: &str, is_liar_silent: bool) {
    let mut group = Group::new(code);
    let value = group.write();
    group.wait(SECOND);
    let (reader, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let mut lie = group.ask(&reader, 0, read);
    let ResponseBody::Reports { incarnations, .. } = &mut lie else {
        panic!("the member answers");
    };
    incarnations.numbers[1] += 1;

    group.play(0, move |request| match request.body {
        RequestBody::Read { .. } if !is_liar_silent => vec![(request.id, lie.clone())],
        _ => Vec::new(),
    });
    group.silence(5);

    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(reader),
        "m correct members agree, and the read has waited for ten minutes"
    );
    assert_eq!(group.read_as(reader), value);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited for ten minutes")]
fn control_beside_a_silent_liar() {
    story(true);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited for ten minutes")]
fn m_correct_members_serve_a_read_whatever_a_liar_says_of_their_incarnations() {
    story(false);
}

#[test]
fn at_8_2_a_liar_cancels_no_correct_vote() {
    story_at("8+2", true);
    story_at("8+2", false);
}
