//! N931: one server lies to a joining member and stops. Another begins to lie while that member is still
//! catching up, and so still has the first one's answer.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Envelope, Ephemeral, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::wire::{DigestKey, Request, RequestBody, RequestId, ResponseBody};
use stonework_protocol::{BlockSet, IncarnationNotice, Run};

const SECOND: Duration = Duration::from_secs(1);
const JOINER: Node = Node::Server(ServerId(6));

/// A script that says to peers and readers what the `model` says now, but lists nothing as pending.
fn imitation(
    group: &mut Group,
    asker: &Ephemeral,
    model: u32,
) -> impl Fn(&Request) -> Vec<(RequestId, ResponseBody)> + Clone + use<> {
    let (notice, first) = (IncarnationNotice::default(), group.block());
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let extent = first.extent;
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let page = group.ask(asker, model, digests);
    let mut listing = group.ask(asker, model, RequestBody::ListVersions { notice, extent });
    if let ResponseBody::Versions(listing) = &mut listing {
        listing.pending.clear();
    }
    let report = group.ask(&group.ephemeral(Access::ReadOnly), model, read);
    move |request| {
        let answer = match request.body {
            RequestBody::ListDigests { .. } => &page,
            RequestBody::ListVersions { .. } => &listing,
            RequestBody::Read { .. } => &report,
            _ => return Vec::new(),
        };
        vec![(request.id, answer.clone())]
    }
}

/// Which answers of the servers that have the write never reach the joiner.
#[derive(Clone, Copy, PartialEq)]
enum In {
    Pages,
    Listings,
}

/// The joiner gets no such answer from these servers, and no other member compares anything.
fn keep_joiner_from(group: &mut Group, place: In, servers: Vec<u32>) {
    group.heal();
    group.lose(move |it| match it.kind {
        Kind::ListDigests | Kind::ListVersions if it.requester.node != JOINER => true,
        Kind::ListDigests => place == In::Pages && servers.contains(&it.server.0),
        Kind::ListVersions => servers.contains(&it.server.0),
        _ => false,
    });
}

/// Servers 0 to 3 have acknowledged the block's first write. The `first` liar, and then server 3, tell the
/// joiner that it is unwritten. The joiner does not hear the others that have it.
fn deny_a_write_in_turn(first: u32, place: In, is_notice_heard: bool) {
    let mut group = Group::new("4+2");
    group.lose(|it| it.server.0 >= 4 && it.kind == Kind::Commit);
    group.lose(move |it| it.server.0 == 5 && place == In::Pages);
    let acknowledged = group.write_at_m_members();
    group.heal();
    let liar = group.compromise(first);
    let script = imitation(&mut group, &liar, 5);

    group.play(first, script.clone());
    let unheard = Vec::from_iter((0..4).filter(|&it| it != first));
    keep_joiner_from(&mut group, place, unheard);
    group.begin_move(0, 6);
    group.wait(2 * SECOND);

    keep_joiner_from(&mut group, place, vec![0, 1, 2, 3]);
    let cut_off = move |it: &Envelope| {
        let link = (it.requester.node, Node::Server(it.server));
        let first = Node::Server(ServerId(first));
        !is_notice_heard && [(first, JOINER), (JOINER, first)].contains(&link)
    };
    group.lose(cut_off);
    group.reform(first);
    group.wait(2 * SECOND);

    group.play(3, script);
    keep_joiner_from(&mut group, place, vec![0, 1, 2]);
    group.lose(cut_off);
    group.wait(2 * SECOND);
    group.lose(|it| it.kind == Kind::Read && it.server.0 < 3);
    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(2 * SECOND);
    group.heal();
    let read = group.end_read(reader);
    assert_eq!(read, acknowledged, "the read has missed the write");
}

#[test]
fn a_sources_old_answer_does_not_help_the_next_liar_to_deny_a_write() {
    deny_a_write_in_turn(0, In::Pages, true);
    deny_a_write_in_turn(0, In::Listings, true);
}

#[test]
fn nor_does_that_of_a_member_that_has_restarted() {
    deny_a_write_in_turn(2, In::Pages, true);
    deny_a_write_in_turn(2, In::Listings, true);
}

/// A known issue. To the joiner, server 2 looks like a correct member that has answered and then died.
#[test]
#[should_panic(expected = "the read has missed the write")]
fn nor_if_the_joiner_does_not_hear_of_that_restart() {
    deny_a_write_in_turn(2, In::Pages, false);
}

/// A cure for that story made this joiner wait for a fifth witness.
#[test]
fn a_dead_server_is_replaced_beside_a_silent_member_and_an_unfinished_write() {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    group.lying_write(group.rank_in(1), Flaws::default());
    group.silence(0);
    group.silence(5);
    group.begin_move(0, 6);
    group.wait(60 * SECOND);
    assert!(group.lacks_nothing(6));
}

/// Only server 1 has committed the write. First the source and then server 4 say that they have too.
#[test]
fn a_sources_old_answer_does_not_make_its_successor_adopt_a_version() {
    let mut group = Group::new("4+2");
    group.write();
    let (version, _) = group.lying_write(group.rank_in(1), Flaws::default());
    group.lose(|it| it.kind == Kind::Vouch);
    group.lying_commit(&version, 1);
    let source = group.compromise(0);
    let script = imitation(&mut group, &source, 1);

    group.play(0, script.clone());
    group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 5);
    group.begin_move(0, 6);
    group.wait(SECOND);
    group.silence(0);
    group.reform(0);
    group.play(4, script);
    group.wait(5 * SECOND);
    assert_ne!(group.committed(6), group.committed(1));
}

/// Server 4 is dead, so the joiner needs its source. Server 5 has news for it just after each of the
/// source's answers, and never helps.
fn read_beside_endless_news(place: In) {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.wait(SECOND);
    let liar = group.compromise(5);
    let imitate = imitation(&mut group, &liar, 3);
    let mut notices = Vec::from_iter((2..200).rev().map(|start| group.notice(5, start)));
    let (mut announcement, mut listed) = (None, 0);

    group.play(5, move |request| {
        let mut answers = imitate(request);
        match (&request.body, answers.first_mut()) {
            (RequestBody::AnnounceIncarnation { .. }, _) => announcement = Some(request.id),
            (_, Some((_, ResponseBody::Digests { .. }))) if place == In::Pages => {
                let notice = ResponseBody::IncarnationRecorded {
                    yours: IncarnationNotice::default(),
                    mine: notices.pop(),
                    is_confirmed: false,
                    starts: Vec::new(),
                    record: None,
                };
                answers.extend(announcement.map(|id| (id, notice)));
            }
            (_, Some((_, ResponseBody::Versions(listing)))) if place == In::Listings => {
                listed += 1;
                (listing.lost, listing.behind) = (BlockSet::ALL, BlockSet::from_iter([listed]));
            }
            _ => answers.clear(),
        }
        answers
    });
    group.silence(4);
    group.lose(|it| it.server.0 == 5 && it.requester.node != JOINER);
    group.delay(Duration::from_micros(1), |it| it.server.0 == 5);
    group.put_under_load(6);

    group.begin_move(0, 6);
    group.wait(10 * SECOND);
    assert!(group.lacks_nothing(6), "the liar has shut the source out");
    assert_eq!(group.read(), value);
}

/// N1020.
/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn a_liars_notices_do_not_keep_a_source_from_standing_in() {
    read_beside_endless_news(In::Pages);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn nor_do_its_listings() {
    read_beside_endless_news(In::Listings);
}
