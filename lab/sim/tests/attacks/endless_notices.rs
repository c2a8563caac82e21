//! Each new notice makes every peer compare all that it holds. A liar that sends one after another
//! must not keep its peers comparing, nor hold up a move or a guest, even with a tenant's help.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stonework_lab_sim::story::{Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::wire::RequestBody;

const SECOND: Duration = Duration::from_secs(1);
const LIAR: u32 = 5;

/// For two minutes the liar sends four notices a second, and a tenant commits as many writes at one
/// member only. Position 4 moves to server 6 after ten seconds.
#[test]
fn a_liars_notices_cost_few_comparisons_and_hold_up_no_move() {
    const EXTENTS: u32 = 16;
    let mut group = Group::with_extents("4+2", EXTENTS);
    let liar = group.compromise(LIAR);
    let cycles = Rc::new(Cell::new(0));
    let counted = cycles.clone();
    group.lose(move |it| {
        let is_counted = it.is_request
            && it.kind == Kind::ListDigests
            && (it.requester.node, it.server) == (Node::Server(ServerId(0)), ServerId(1));
        counted.set(counted.get() + u32::from(is_counted));
        false
    });

    let mut members = [0, 1, 2, 3, 4];
    let mut ready = 0;
    for step in 0..480 {
        if step == 40 {
            group.begin_move(4, 6);
            members[4] = 6;
        }
        let notice = group.notice(LIAR, 100 + step);
        for server in members {
            group.try_to_ask(&liar, server, RequestBody::AnnounceIncarnation { notice });
        }
        let extent = 1 + step % (EXTENTS - 1);
        let version = group.lying_write_in(extent, group.rank_in(0), Flaws::default());
        group.send_lying_commits(&version, &[0]);
        group.wait(SECOND / 4);
        ready += u32::from(step >= 80 && members.iter().all(|&it| group.lacks_nothing(it)));
    }

    assert!(cycles.get() < 50, "server 0 ran {} cycles", cycles.get());
    assert!(ready > 300, "the move could end in {ready} of 400 looks");
    let value = group.write();
    assert_eq!(group.read(), value);
}
