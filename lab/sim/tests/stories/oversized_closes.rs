//! Whatever a lying holder has left within its quotas, the close must fit into one commit.

use stonework_lab_sim::{FalseEntry, Setup, Spread, Story};
use stonework_map::{BLOCK_BYTES, CatalogChange, SegmentId};
use stonework_volume::{Body, Placed};

/// As many segments as a closer takes from notices.
const SEGMENTS: u64 = CatalogChange::MAX_ADDS as u64 / 4 * 3;
const SEGMENTS_IN_NOTICE: u64 = 64;
const BLOCKS_IN_ENTRY: u64 = 256;

/// Each entry goes to only four members, so the log holds half as much again as a correct one.
#[test]
fn a_volume_opens_after_a_liar_has_left_many_segments_and_an_overfull_log() {
    let setup = Setup {
        blocks: 1 << 18,
        quota_parts: SEGMENTS,
        max_quota_parts: 16 * SEGMENTS,
        // The largest log that a manager gives.
        log_quota_bytes: 64 << 20,
        memory_bytes: 512 << 20,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let liar = story.lying_holder();
        story.lie(liar, async move |liar| {
            let mut numbers = 2..;
            for (notice, number) in (0..SEGMENTS / SEGMENTS_IN_NOTICE).zip(&mut numbers) {
                let mut placed = Vec::new();
                for index in 0..SEGMENTS_IN_NOTICE {
                    let id = SegmentId {
                        counter: index as u32,
                        ..liar.segment(liar.mark(number))
                    };
                    let block = notice * SEGMENTS_IN_NOTICE + index;
                    let run = block..block + 1;
                    let segment = liar.put(id, Vec::new(), &Spread::all()).await;
                    placed.push(Placed {
                        segment,
                        runs: vec![run],
                    });
                }
                let notice = FalseEntry::new(number, &Body::Write(placed));
                liar.append(notice, &Spread::all()).await;
            }

            let data = vec![7; BLOCKS_IN_ENTRY as usize * BLOCK_BYTES];
            let charge = stonework_log::charge(setup.code.log(), data.len() + 64);
            let entries_in_member = setup.log_quota_bytes / charge - 4;
            for (index, number) in (0..entries_in_member * 6 / 4).zip(numbers) {
                let start = SEGMENTS + index * BLOCKS_IN_ENTRY;
                let run = start..start + BLOCKS_IN_ENTRY;
                let mut entry = FalseEntry::new(number, &Body::Data(vec![run]));
                entry.payload.extend(&data);
                let omitted = [index, index + 1].map(|it| it as u32 % 6);
                liar.append(entry, &Spread::omitting(omitted)).await;
            }
        });

        let holder = story.takeover();
        let read = story.read(holder, 0);
        story.wait(20);
        assert!(read.is_done(), "the volume does not open");
    });
}
