//! A lying sharer chooses its numbers, and must still not make correct readers disagree.

use bytes::Bytes;
use stonework_lab_sim::{Call, FalseWrite, Lie, Site, Story};
use stonework_map::ServerId;
use stonework_volume::{Reply, Role};

use crate::dead_sharers::hurry;

fn data_of(read: Call) -> Bytes {
    match read.outcome() {
        Some(Ok(Reply::Read { data, .. })) => data.into_bytes(),
        outcome => panic!("a read has the outcome {outcome:?}"),
    }
}

/// Three members answer the slow reader before the next write, and make it wait for an announcement. Two answer after
/// the liar's write. They have missed the one before that, though member 0 has acknowledged it.
#[test]
fn a_slow_read_returns_no_write_of_a_liar_that_later_reads_miss() {
    Story::tell(|story| {
        let [writer, dead, reader] = story.writers();
        story.write(writer, 0);
        let old = data_of(story.read(reader, 0));
        story.hold_for(dead, Site::Append, 0..6);
        story.write(dead, 0);
        story.world.kill(dead);
        story.hold_for(reader, Site::Name, [4]);
        let late = story.hold_for(reader, Site::Name, [0, 5]);
        let slow = story.read(reader, 0);

        hurry(story, writer);
        story.corrupt(0, Lie::Deny);
        story.hold_for(writer, Site::Collect, 0..6);
        story.hold_for(writer, Site::Append, [5]);
        assert!(story.write(writer, 0).is_done());
        let new = data_of(story.read(writer, 0));
        story.world.reform(ServerId(0));

        let liar = story.join_lying(Role::Sharer);
        story.write_falsely(liar, FalseWrite::new(0..8, 1_000_000_000));
        story.go(late);
        story.must_end(slow.clone());
        assert!(
            [old, new].contains(&data_of(slow)),
            "a promise is broken: Wrong: only the slow read has seen the liar's write"
        );
    });
}
