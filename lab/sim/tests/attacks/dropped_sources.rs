//! A holder that hears from a liar that the sources are gone does not show that record to the
//! members (`learn_group` clears `shown` only in a new epoch). It then counts the joining member as
//! unflagged, while the members still fetch from the source.
//!
//! The close now rewrites the block before the liar speaks. The story
//! `a_close_that_leaves_out_dropped_sources_…` has the liar speak during the close.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::wire::{Found, Refusal, RequestBody, RequestId, ResponseBody};
use stonework_protocol::{Incarnations, Positions, Run};

const SECOND: Duration = Duration::from_secs(1);

fn play(liar_passes_the_record_on: bool) {
    let mut group = Group::with_two_blocks("4+2");
    let old = group.write();
    // As in `write_that_a_source_helps_to_hold`: a source, members 4 and 5, and the liar hold a
    // dead write.
    let (dead, _) = group.lying_write(
        group.rank_in(1),
        Flaws {
            skipped: Positions(0b11_1110),
            ..Flaws::default()
        },
    );
    group.shard(0, 6);
    for server in [4, 5] {
        let prepare = RequestBody::Prepare {
            version: dead.clone(),
            pieces: group.whole_piece(&dead, server),
            endorsements: Vec::new(),
        };
        group.ask(&group.ephemeral(Access::Shared), server.into(), prepare);
    }
    let (reader, run) = (
        group.ephemeral(Access::ReadOnly),
        Run {
            first: group.block(),
            count: 1,
        },
    );
    let report = group.ask(
        &reader,
        3,
        RequestBody::Read {
            run,
            with_pieces: true,
        },
    );
    let pieces = group.piece(&dead, 3);
    let found = vec![Found {
        piece_bytes: Some(pieces.len() as u32),
        reached: false,
    }];
    let fetched = ResponseBody::Fetched {
        incarnations: Incarnations::default(),
        found,
        pieces,
    };

    let holder = group.attach(Access::Exclusive);
    // The manager has dropped the source, and so far its word has reached only the liar.
    let news = ResponseBody::Refused(Refusal::NewerEpoch(Box::new(
        group.record_without_sources(),
    )));
    group.play(3, move |request| match request.body {
        RequestBody::Read { .. } => vec![(request.id, report.clone())],
        RequestBody::Fetch { .. } => vec![(request.id, fetched.clone())],
        RequestBody::Prepare { .. } if liar_passes_the_record_on => {
            vec![(RequestId::NONE, news.clone())]
        }
        _ => Vec::new(),
    });
    group.begin_write_elsewhere(holder);
    group.end(holder).unwrap();
    group.delay(SECOND / 10, |message| {
        message.kind == Kind::Read && [4, 5].contains(&message.server.0)
    });
    assert_eq!(group.read_as(holder), old);

    let members = [1, 2, 4, 5, 6];
    for server in members {
        group.try_to_ask(&reader, server, group.vouch(&dead));
        group.wait(SECOND / 2);
    }
    members
        .into_iter()
        .for_each(|server| _ = group.commit_as(&reader, &dead, server));
    assert_eq!(group.read_as(holder), old);
}

#[test]
fn control_without_the_liars_news() {
    play(false);
}

#[test]
fn a_dead_write_does_not_surface_under_a_holder_that_heard_of_the_sources_going_from_a_liar() {
    play(true);
}
