//! Reads end although commits keep freeing what they were about to fetch.

use std::ops::Range;

use stonework_lab_sim::{Action, NodeId, Site, Story};
use stonework_volume::Role;

/// The sectors of two large writes, each of which makes a segment.
const HALVES: [Range<u64>; 2] = [0..256, 256..512];

fn with_two_segments(story: &mut Story) -> NodeId {
    let guest = story.world.join(Role::Holder).expect("a manager is up");
    story.ready(guest);
    HALVES.into_iter().for_each(|it| replace(story, guest, it));
    guest
}

/// Writes these sectors, and has the servers free what they were before.
fn replace(story: &mut Story, guest: NodeId, sectors: Range<u64>) {
    let write = story.patch(guest, sectors);
    assert!(story.must_end(write));
    story.commit_by_handle(guest);
    story.heartbeats(0..6);
    story.step(Action::Notify);
}

/// Each round trip lasts for a replacement. No attempt finds both halves, but each is left alone for a while.
#[test]
fn a_read_keeps_what_it_has_fetched_when_another_of_its_parts_is_freed() {
    Story::tell(|story| {
        let (guest, mut read) = (with_two_segments(story), None);
        // A second is enough for a read to have asked every column.
        let mut gets = story.delay(Site::Get, Story::ALL, |story| {
            read = Some(story.world.read(guest, 0..HALVES[1].end));
            story.wait(1);
        });
        for half in [[0; 6], [1; 6]].concat() {
            replace(story, guest, HALVES[half].clone());
            gets = story.delay(Site::Get, Story::ALL, |story| {
                story.go(gets);
                story.wait(1);
            });
        }
        story.must_succeed(read.expect("it has begun"));
    });
}

/// An open bug. Each commit frees the top page of the last one's index, before this reader has fetched it.
#[test]
#[should_panic(expected = "the reader is starved")]
fn a_distant_reader_reads_although_each_of_its_round_trips_lasts_for_a_commit() {
    Story::tell(|story| {
        let guest = with_two_segments(story);
        let reader = story.join(Role::Reader);
        let mut gets = story.hold_for(reader, Site::Get, Story::ALL);
        let read = story.read(reader, 0);
        for _ in 0..20 {
            replace(story, guest, HALVES[1].clone());
            let next = story.hold_for(reader, Site::Get, Story::ALL);
            story.go(std::mem::replace(&mut gets, next));
        }
        assert!(read.outcome().is_some(), "the reader is starved");
    });
}
