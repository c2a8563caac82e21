//! A server lies, restarts, and is in sync. The restart must also withdraw what it has said in the name
//! of an incarnation that was still to come, or that would add to the next fault.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind, Node, Value, claimed};
use stonework_map::ServerId;
use stonework_protocol::tag::Tag;
use stonework_protocol::wire::{BlockReport, Refusal, RequestBody, RequestId, ResponseBody};
use stonework_protocol::{Incarnation, Misbehaviour, Positions, Revealed, Run, Version};

use crate::SECOND;

/// Only `liar` hears the writer for a while. Then it restarts, and gets in sync.
fn lie_and_reform(group: &mut Group, writer: Host, liar: u32) {
    group.lose(move |it| it.requester.node == writer.node() && it.server.0 != liar);
    group.wait(5 * SECOND);
    group.lose(move |it| it.requester.node == writer.node());
    group.reform(liar);
    group.wait_until_in_sync();
    group.heal();
}

/// What `server` now says to a Read.
fn report_of(group: &mut Group, server: u32) -> ResponseBody {
    let (asker, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    group.ask(&asker, server, read)
}

/// The holder's write reaches the first m servers, and f of them lose their disks as soon as it ends.
fn write_and_lose_disks(group: &mut Group, holder: Host, value: Value, [data, faults]: [u32; 2]) {
    group.lose(move |it| it.requester.node == holder.node() && it.server.0 >= data);
    for _ in 0..1000 {
        if group.is_waiting(holder) {
            group.wait(SECOND / 100);
        }
    }

    (0..faults).for_each(|server| group.swap_disk(server, None));
    group.heal();
    group.end(holder).unwrap();
    assert_eq!(group.read_as(holder), value);
}

/// N890: f servers in turn keep nothing of a write, and date their tags ahead. Then the write reaches m
/// others, of which f lose their disks.
#[test]
fn a_tag_that_was_dated_ahead_does_not_outlive_its_givers_restart() {
    for (code, data, faults) in [("4+2", 4, 1), ("8+4", 8, 2)] {
        for ahead in [1, 1000] {
            let mut group = Group::new(code);
            let holder = group.attach(Access::Exclusive);
            group.write_as(holder).unwrap();
            group.wait(SECOND);

            group.lose(move |it| it.requester.node == holder.node());
            let value = group.begin_write(holder);
            group.wait(SECOND);
            group.heal();
            for liar in data..data + faults {
                group.give_empty_tags(liar, ahead);
                lie_and_reform(&mut group, holder, liar);
            }
            write_and_lose_disks(&mut group, holder, value, [data, faults]);
        }
    }
}

/// A correct writer sees that the tag is disputed. The members must refuse it from a lying one too.
#[test]
fn a_member_counts_no_tag_that_was_dated_ahead() {
    for ahead in [1, 1000] {
        let mut group = Group::new("4+2");
        let flaws = Flaws {
            skipped: Positions::from_iter([4, 5]),
            ..Flaws::default()
        };
        let (version, _) = group.lying_write(group.rank_in(1), flaws);
        let mut tags = group.tags_for(&version, 0);
        let RequestBody::Vouch { secret, .. } = group.vouch(&version) else {
            unreachable!("that makes a Vouch");
        };

        let writer = group.ephemeral(Access::Shared);
        let prepare = RequestBody::Prepare {
            version: version.clone(),
            endorsements: Vec::new(),
            pieces: Default::default(),
        };
        group.give_empty_tags(4, ahead);
        let ResponseBody::Tags { start, macs, .. } = group.ask(&writer, 4, prepare) else {
            panic!("the liar gives its tags");
        };
        let (from, mac) = (4, macs[0]);
        tags.push(Tag { from, start, mac });
        group.reform(4);
        group.wait_until_in_sync();

        let commit = RequestBody::Commit {
            version,
            secret,
            tags,
        };
        let refusal = Refusal::TooFewTags {
            forged: Positions::default(),
            outdated: Positions::only(4),
        };
        assert_eq!(
            group.ask(&writer, 0, commit),
            ResponseBody::Refused(refusal)
        );
    }
}

/// N893: the liar also sends a notice of that start, which arrives when it is in sync again.
#[test]
fn nor_does_one_whose_notice_comes_late() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(SECOND);
    group.lose(move |it| it.requester.node == holder.node());
    let value = group.begin_write(holder);
    group.wait(SECOND);
    group.heal();
    group.lose(move |it| it.requester.node == holder.node());

    let liar = group.compromise(4);
    let notice = group.give_empty_tags(4, 1000);
    group.delay(60 * SECOND, |it| {
        it.requester.node == Node::Server(ServerId(4)) && it.requester.life == 0
    });
    for peer in 0..4 {
        group.try_to_ask(&liar, peer, RequestBody::AnnounceIncarnation { notice });
    }
    group.heal();
    lie_and_reform(&mut group, holder, 4);
    group.lose(move |it| it.requester.node == holder.node());
    group.wait(60 * SECOND);
    group.heal();
    write_and_lose_disks(&mut group, holder, value, [4, 1]);
}

/// The notice comes in the liar's responses, which are just as late. It guesses what it will be asked.
#[test]
fn nor_if_that_notice_comes_in_a_response() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(SECOND);
    group.lose(move |it| it.requester.node == holder.node());
    let value = group.begin_write(holder);
    group.wait(SECOND);
    group.heal();
    let notice = group.give_empty_tags(4, 1000);
    group.lose(move |it| it.requester.node == holder.node() && it.server.0 != 4);
    group.wait(5 * SECOND);
    group.lose(move |it| it.requester.node == holder.node());

    let response = ResponseBody::IncarnationRecorded {
        yours: Default::default(),
        mine: Some(notice),
        is_confirmed: false,
        starts: Vec::new(),
        record: None,
    };
    group.play(4, move |request| {
        let is_asked = matches!(request.body, RequestBody::AnnounceIncarnation { .. });
        let nonce = notice.nonce as u32;
        let guesses = [request.id.step, nonce, request.id.step.wrapping_add(nonce)];
        let guess = |step| {
            let (task, step) = (request.id.task, step & (u32::MAX >> 1));
            (RequestId { task, step }, response.clone())
        };
        Vec::from_iter(guesses.map(guess).into_iter().filter(|_| is_asked))
    });
    let is_lying = Rc::new(Cell::new(true));
    let is_late = is_lying.clone();
    group.delay(60 * SECOND, move |it| {
        is_late.get() && it.server.0 == 4 && !it.is_request
    });
    group.order_sync_check();
    group.wait(SECOND);
    is_lying.set(false);
    group.reform(4);
    group.wait_until_in_sync();
    group.wait(60 * SECOND);
    group.heal();
    write_and_lose_disks(&mut group, holder, value, [4, 1]);
}

/// Each peer has another start of the liar's on record. It gives tags under one of them, and later none.
#[test]
fn a_liar_that_announces_many_starts_stalls_no_write() {
    for access in [Access::Exclusive, Access::Shared] {
        let mut group = Group::new("4+2");
        let (writer, liar) = (group.attach(access), group.compromise(5));
        for peer in 0..5 {
            let notice = group.give_empty_tags(5, 1 + peer % 3);
            group.ask(&liar, peer, RequestBody::AnnounceIncarnation { notice });
            group.write_as(writer).unwrap();
            group.restart((peer + 1) % 5);
        }
        let value = group.write_as(writer).unwrap();
        assert_eq!(group.read_as(writer), value);
        assert!(!group.has_seen(Misbehaviour::ForgedTags));
    }
}

/// Server 5 is silent, and the true tag has a lower incarnation than the false one.
#[test]
fn a_write_ends_with_the_former_liars_true_tag() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.give_empty_tags(4, 1000);
    group.begin_write(holder);
    lie_and_reform(&mut group, holder, 4);
    group.silence(5);
    group.end(holder).unwrap();
}

/// Member 1 has missed the notice of member 0, and the write needs it. A resync would take 15 s to begin.
#[test]
fn a_member_asks_its_peers_about_a_start_that_it_has_missed() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.wait(20 * SECOND);
    group.lose(|it| matches!(it.requester.node, Node::Server(peer) if peer.0 + it.server.0 == 1));
    group.restart(0);
    group.wait(10 * SECOND);
    group.silence(5);
    group.begin_write(holder);
    group.wait(5 * SECOND);
    assert!(!group.is_waiting(holder));
}

/// Server 4 acknowledges a Commit that it does not carry out, in the name of this incarnation. The Commit
/// reaches servers 0 to 2 only when 4 is in sync again. Server 2 lies next, and 0 and 1 are slow.
fn acknowledge_falsely(incarnation: u32) {
    let mut group = Group::new("4+2");
    let [writer, reader] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(writer).unwrap();
    group.wait(SECOND);
    let old = report_of(&mut group, 2);

    let incarnations = claimed([0, 0, 0, 0, incarnation, 0]);
    let committed = ResponseBody::Committed { incarnations };
    group.play(4, move |request| match request.body {
        RequestBody::Commit { .. } => vec![(request.id, committed.clone())],
        _ => Vec::new(),
    });
    group.lose(|it| it.kind == Kind::Commit && it.server.0 != 4);
    let value = group.begin_write(writer);
    group.wait(SECOND);
    lie_and_reform(&mut group, writer, 4);

    group.lose(|it| it.kind == Kind::Commit && it.server.0 > 2);
    for _ in 0..1000 {
        if group.is_waiting(writer) {
            group.wait(SECOND / 100);
        }
    }
    group.heal();
    group.end(writer).unwrap();

    group.play(2, move |request| vec![(request.id, old.clone())]);
    group.delay(SECOND / 10, |it| it.server.0 < 2);
    assert_eq!(group.read_as(reader), value, "the read is stale");
}

#[test]
fn a_restart_withdraws_a_liars_acknowledgement() {
    acknowledge_falsely(1);
}

/// N891.
#[test]
fn also_one_that_was_dated_ahead() {
    acknowledge_falsely(2);
}

/// The same acknowledgement is no fifth one either, beside the commits of servers 0 to 3.
#[test]
fn a_withdrawn_acknowledgement_ends_no_write() {
    for incarnation in [1, 2] {
        let mut group = Group::new("4+2");
        let writer = group.attach(Access::Shared);
        let incarnations = claimed([0, 0, 0, 0, incarnation, 0]);
        let committed = ResponseBody::Committed { incarnations };
        group.play(4, move |request| match request.body {
            RequestBody::Commit { .. } => vec![(request.id, committed.clone())],
            _ => Vec::new(),
        });
        group.lose(|it| it.kind == Kind::Commit && it.server.0 != 4);
        group.begin_write(writer);
        group.wait(SECOND);
        lie_and_reform(&mut group, writer, 4);

        group.lose(|it| it.kind == Kind::Commit && it.server.0 > 3);
        group.wait(10 * SECOND);
        assert_ne!(group.committed(3), Some(Version::UNWRITTEN));
        assert!(group.is_waiting(writer));
        group.heal();
        group.end(writer).unwrap();
    }
}

/// Server 4 reports a version that it has not committed. Servers 0 to 2 commit that when 4 is in sync
/// again, and the reader must not return it before a fourth has. Server 2 lies next.
#[test]
fn a_read_counts_no_vote_that_was_dated_ahead() {
    for incarnation in [2, 1000] {
        let mut group = Group::new("4+2");
        group.write();
        group.wait(SECOND);
        let [reader, next_reader] = [Access::ReadOnly; 2].map(|access| group.attach(access));
        let old = report_of(&mut group, 2);
        let (new, value) = group.lying_write(group.rank_in(1), Flaws::default());

        let RequestBody::Vouch { secret, .. } = group.vouch(&new) else {
            unreachable!("that makes a Vouch");
        };
        let version = Version {
            rank: new.rank,
            digest: new.digests[0],
            secret_hash: new.secret_hash,
        };
        let pieces = group.piece(&new, 4);
        let report = BlockReport {
            committed: Revealed { version, secret },
            pending: None,
            has_older_pending: false,
            piece_bytes: pieces.len() as u32,
        };
        let vote = ResponseBody::Reports {
            incarnations: claimed([0, 0, 0, 0, incarnation, 0]),
            reports: vec![report].into(),
            pieces,
        };
        group.play(4, move |request| {
            let is_read = matches!(request.body, RequestBody::Read { .. });
            Vec::from_iter(is_read.then(|| (request.id, vote.clone())))
        });
        group.lose(move |it| it.requester.node == reader.node() && it.server.0 != 4);
        group.begin_read(reader);
        lie_and_reform(&mut group, reader, 4);

        group.lose(move |it| it.requester.node == reader.node());
        (0..3).for_each(|server| _ = group.lying_commit(&new, server));
        group.heal();
        group.lose(|it| it.server.0 > 2 || matches!(it.requester.node, Node::Server(_)));
        group.wait(10 * SECOND);
        group.heal();
        assert_eq!(group.end_read(reader), value);

        group.play(2, move |request| vec![(request.id, old.clone())]);
        group.delay(SECOND / 10, |it| it.server.0 < 2);
        assert_eq!(group.read_as(next_reader), value, "the read is stale");
    }
}

/// Server 4 caught up before anybody had the write, and so has no placeholder for it.
#[test]
fn no_write_is_revealed_on_a_tag_that_was_dated_ahead() {
    for (access, ahead) in [(Access::Shared, 1), (Access::Exclusive, 1000)] {
        let mut group = Group::new("4+2");
        let writer = group.attach(access);
        group.give_empty_tags(4, ahead);
        group.lose(move |it| it.requester.node == writer.node() && it.server.0 != 4);
        group.begin_write(writer);
        lie_and_reform(&mut group, writer, 4);

        let has_revealed = Rc::new(Cell::new(false));
        let seen = has_revealed.clone();
        group.lose(move |it| {
            let is_writers = it.requester.node == writer.node();
            seen.set(seen.get() || is_writers && it.kind == Kind::Commit);
            is_writers && it.server.0 >= 4
        });
        group.wait(10 * SECOND);
        assert!(!has_revealed.get(), "the writer has counted the tag");

        group.heal();
        group.silence(5);
        group.end(writer).unwrap();
    }
}

/// Server 5 is silent, and the true lists have a lower incarnation than the false one.
#[test]
fn a_close_ends_with_the_former_liars_true_lists() {
    let mut group = Group::new("4+2");
    let list = ResponseBody::Pending {
        incarnation: Incarnation(1000),
        has_handed_over: true,
        compared_starts: Vec::new(),
        blocks: Vec::new(),
    };
    group.play(4, move |request| {
        let is_asked = matches!(request.body, RequestBody::ListPending { .. });
        Vec::from_iter(is_asked.then(|| (request.id, list.clone())))
    });
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 != 4);
    let closer = group.start_steward();
    lie_and_reform(&mut group, closer, 4);
    group.silence(5);
    group.wait(30 * SECOND);
    assert!(group.has_all_lists(closer));
}

/// A known issue, N892. Servers 4 and 5 have missed a write. During one read, servers 2 and 3 deny it
/// in turn, and the first is in sync before the second lies.
#[test]
#[should_panic(expected = "the read is stale")]
fn two_servers_that_lie_in_turn_during_one_read_do_not_make_it_stale() {
    let mut group = Group::new("4+2");
    let [writer, reader] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(writer).unwrap();
    group.wait(SECOND);
    let [first, second] = [2, 3].map(|server| report_of(&mut group, server));
    group.lose(|it| it.kind == Kind::Commit && it.server.0 > 3);
    let value = group.write_at_m_members();

    group.play(2, move |request| vec![(request.id, first.clone())]);
    group.lose(move |it| it.requester.node == reader.node() && it.server.0 < 2);
    group.lose(move |it| it.requester.node == reader.node() && it.server.0 == 3);
    group.begin_read(reader);
    group.wait(SECOND / 10);
    group.heal();
    group.lose(move |it| it.requester.node == reader.node());
    group.reform(2);
    group.wait_until_in_sync();

    group.play(3, move |request| vec![(request.id, second.clone())]);
    group.heal();
    group.delay(SECOND / 10, |it| it.server.0 != 3);
    group.await_wrong_read();
    assert_eq!(group.end_read(reader), value, "the read is stale");
}
