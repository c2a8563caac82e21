//! A lying sharer chooses its timestamps, and must still not make correct readers disagree.

use bytes::Bytes;
use stonework_lab_sim::{Call, FalseWrite, Site, Story};
use stonework_volume::{Reply, Role};

fn data_of(read: Call) -> Bytes {
    match read.outcome() {
        Some(Ok(Reply::Read { data, .. })) => data.into_bytes(),
        outcome => panic!("a read has the outcome {outcome:?}"),
    }
}

#[test]
fn a_slow_read_returns_no_write_of_a_liar_that_later_reads_miss() {
    Story::tell(|story| {
        let [writer, reader] = story.writers();
        story.write(writer, 0);
        let old = data_of(story.read(reader, 0));
        (0..20).for_each(|_| assert!(story.write(writer, 1).is_done()));

        // None of these entries counts, so the reader will have to ask for what is below them.
        let early_liar = story.join_lying(Role::Sharer);
        for server in 0..4 {
            let write = FalseWrite {
                reaches: story.positions([server]),
                ..FalseWrite::new(0..8, 10 + u64::from(server))
            };
            story.write_falsely(early_liar, write);
        }
        let answers = story.hold_for(reader, Site::Answer, 0..6);
        let slow = story.read(reader, 0);
        assert!(story.write(writer, 0).is_done());
        let new = data_of(story.read(writer, 0));

        let late_liar = story.join_lying(Role::Sharer);
        story.write_falsely(late_liar, FalseWrite::new(0..8, 5));
        story.go(answers);
        let (slow, later) = (data_of(slow), data_of(story.read(reader, 0)));
        assert!(
            [old, new, later].contains(&slow),
            "a promise is broken: Wrong: only the slow read has seen the liar's write"
        );
    });
}
