//! A holder whose write has long lacked only one server's quota asks for the steward, and the
//! manager then fences it. One server's word is enough for that. So while a correct server is down
//! for half a minute, a liar can have any holder of the group fenced, with nothing pending anywhere.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group};
use stonework_protocol::wire::{Refusal, RequestBody, ResponseBody};

use crate::SECOND;

fn story(refusal: Refusal) {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.play(0, move |request| match request.body {
        RequestBody::Prepare { .. } => vec![(request.id, ResponseBody::Refused(refusal.clone()))],
        _ => Vec::new(),
    });

    group.silence(5);
    group.begin_write(holder);
    group.wait(35 * SECOND);
    group.heal();
    group.end(holder).unwrap();
    assert_eq!(
        group.count(Mark::Exhausted),
        0,
        "the holder has asked to be fenced"
    );
}

#[test]
fn control_with_another_refusal() {
    story(Refusal::TryAgain);
}

#[test]
#[should_panic(expected = "the holder has asked to be fenced")]
fn a_liar_cannot_have_a_holder_fenced_while_another_server_reboots() {
    story(Refusal::OverQuota);
}
