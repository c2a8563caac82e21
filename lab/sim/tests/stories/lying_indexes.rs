//! Whatever index a liar has committed, each block means the same to every reader until it is overwritten.

use stonework_index::lies::{self, Claim};
use stonework_index::{Difference, Stamp, Target};
use stonework_lab_sim::{Action, Call, LyingHost, Setup, Site, Spread, Story};
use stonework_map::{
    Afterwards, Ancestry, BLOCK_BYTES, Commit, Generation, LogId, Mark, Parts, PinId, SegmentId,
};
use stonework_volume::{Error, Reply};

/// The number of the commit that has the liar's index, and of its one segment.
const NUMBER: u64 = 2;

/// Where a page is that follows one block of data in the liar's segment.
fn claim(liar: &LyingHost, level: u8, page: &[u8]) -> Claim {
    Claim {
        segment: liar.segment(liar.mark(NUMBER)),
        bytes: BLOCK_BYTES as u32..(BLOCK_BYTES + page.len()) as u32,
        level,
        hint: 0,
    }
}

/// Commits a block of sevens and this page, with this root, and releases the volume.
async fn leave(liar: &LyingHost, page: &[u8], root: Vec<u8>) {
    let (mark, all) = (liar.mark(NUMBER), Spread::all());
    let sevens = liar.encrypt(stonework_map::Grain::Block, 0, &[7; BLOCK_BYTES]);
    let bytes = [&sevens, page].concat();
    let segment = liar.put(liar.segment(mark), bytes, &all).await;
    let voted = liar.amend(liar.change(mark, &[&segment]), &all).await;
    let commit = Commit {
        root,
        afterwards: Afterwards::Release,
        ..liar.draft(mark, vec![voted])
    };
    liar.submit(commit).await;
    assert!(liar.volume().is_idle());
}

async fn leave_as_the_top(liar: &LyingHost, page: &[u8], hint: u64) {
    let top = Claim {
        hint,
        ..claim(liar, 1, page)
    };
    leave(liar, page, lies::root(liar.volume().blocks(), &top)).await;
}

fn pointing_at(segment: SegmentId, blocks: std::ops::Range<u64>) -> Vec<u8> {
    let target = Target::Data { segment, first: 0 };
    let runs: Vec<_> = blocks.map(|block| (block..block + 1, target)).collect();
    lies::page(1, &runs, &[])
}

fn is_invalid(read: Call) -> bool {
    read.outcome() == Some(Err(Error::Invalid))
}

/// Block 0 is an error, stays one across a commit, and is healed by a write.
fn an_error_lasts_until_it_is_overwritten(story: &mut Story) {
    let holder = story.takeover();
    assert!(is_invalid(story.read(holder, 0)));
    story.write(holder, 1);
    story.commit(holder);
    story.read(holder, 0);

    story.write(holder, 0);
    let read = story.read(holder, 0);
    story.must_succeed(read);
}

#[test]
fn a_pointer_to_the_next_holders_segment_never_turns_into_data() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            // The next holder's first write takes the number 1, and its first pack the number 2.
            let generation = Generation(liar.volume().revision + 4);
            let future = liar.segment(Mark {
                generation,
                number: 2,
            });
            leave_as_the_top(&liar, &pointing_at(future, 0..1), 0).await;
        });
        an_error_lasts_until_it_is_overwritten(story);
    });
}

#[test]
fn a_pointer_to_a_part_that_only_a_snapshot_keeps_is_an_error_at_once() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.patch(holder, 0..1024);
        story.step(Action::Snapshot);

        let (liar, segment) = (story.lying_holder(), story.segments()[0].line.segment);
        story.lie(liar, async move |liar| {
            let (mut change, _) = liar.change(liar.mark(NUMBER), &[]);
            change.drops.push((segment, Parts::first(1)));
            let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
            liar.submit(liar.draft(liar.mark(NUMBER), vec![voted]))
                .await;
        });

        let holder = story.takeover();
        story.read(holder, 0);
        story.step(Action::Delete);
        story.heartbeats(Story::ALL);
        story.read(holder, 0);
    });
}

#[test]
fn a_page_that_points_at_itself_is_an_error() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let with_child = |child: &[u8]| lies::page(1, &[], &[(0, claim(&liar, 1, child))]);
            let page = with_child(&with_child(&[0]));
            assert_eq!(page, with_child(&page));
            leave_as_the_top(&liar, &page, 0).await;
        });
        an_error_lasts_until_it_is_overwritten(story);
    });
}

#[test]
fn a_root_of_garbage_is_an_error() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| leave(&liar, &[], vec![0xff; 40]).await);
        an_error_lasts_until_it_is_overwritten(story);
    });
}

#[test]
fn blocks_that_share_their_bytes_keep_them_when_one_is_overwritten_and_the_rest_are_cleaned() {
    let setup = Setup {
        quota_parts: 24,
        max_quota_parts: 24,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let own = liar.segment(liar.mark(NUMBER));
            leave_as_the_top(&liar, &pointing_at(own, 0..200), 0).await;
        });

        let holder = story.takeover();
        let read = story.read(holder, 1);
        story.must_succeed(read);
        for block in 200..240 {
            story.write(holder, 0);
            story.write(holder, block);
            story.commit(holder);
        }
    });
}

/// A holder keeps room to write the index anew, and must not take the last holder's word for its size.
#[test]
fn a_false_size_of_the_index_does_not_make_an_empty_volume_full() {
    let setup = Setup {
        blocks: 1 << 27,
        max_quota_parts: 4096,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let own = liar.segment(liar.mark(NUMBER));
            leave_as_the_top(&liar, &pointing_at(own, 0..1), u64::MAX).await;
        });

        let holder = story.takeover();
        let write = story.write(holder, 1);
        story.wait(10);
        story.must_succeed(write);
    });
}

#[test]
fn a_liars_stamps_do_not_pass_for_a_sharers_interrupted_write() {
    Story::tell(|story| {
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            let (log, time) = (LogId(u64::MAX), u64::MAX);
            let page = lies::stamps_page(64, Stamp { log, time });
            let root = lies::stamps_root(liar.volume().blocks(), &claim(&liar, 1, &page));
            leave(&liar, &page, root).await;
        });

        let [writer, reader] = story.writers();
        story.delay(Site::Append, 0..6, |story| _ = story.write(writer, 0));
        crate::sharing::close(story);
        story.read(reader, 0);
    });
}

/// A liar leaves twelve parts of data and this hint, in a quota that is enough for them and cannot rise.
fn a_thin_volume_is_trimmed_after(hint: u64) {
    const BLOCKS: u64 = 12 * 64;
    let setup = Setup {
        blocks: 1 << 27,
        quota_parts: 40,
        max_quota_parts: 40,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let liar = story.lying_holder();
        story.lie(liar, async move |liar| {
            let segment = liar.segment(liar.mark(NUMBER));
            let mut page = lies::page(1, &[(0..BLOCKS, Target::Data { segment, first: 0 })], &[]);
            let top = Claim {
                hint,
                ..claim(&liar, 1, &page)
            };
            page.resize(BLOCKS as usize * BLOCK_BYTES, 0);
            leave(&liar, &page, lies::root(liar.volume().blocks(), &top)).await;
        });

        let holder = story.takeover();
        let trim = story.trim(holder, 1);
        story.wait(10);
        story.must_succeed(trim);
    });
}

#[test]
fn a_size_of_the_index_that_is_too_low_stops_no_trim() {
    a_thin_volume_is_trimmed_after(0);
}

#[test]
fn a_size_of_the_index_that_is_too_high_stops_no_trim() {
    a_thin_volume_is_trimmed_after(u64::MAX);
}

/// Leaves a root whose top page lies beyond its commit's mark, and takes a snapshot. That page would speak only of
/// the first MiB, so the blocks after it would be zeros if the pointer were ever taken for valid.
fn pin_a_root_that_points_ahead(story: &mut Story) -> PinId {
    let liar = story.lying_holder();
    story.lie(liar, async |liar| {
        let top = Claim {
            segment: liar.segment(liar.mark(NUMBER + 1)),
            ..claim(&liar, 0, &[0])
        };
        leave(&liar, &[0], lies::root(liar.volume().blocks(), &top)).await;
    });
    story.take_snapshot()
}

fn a_root_that_points_ahead_is_an_error_after(copy: impl Fn(&mut Story, PinId)) {
    let setup = Setup {
        blocks: 512,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        let pin = pin_a_root_that_points_ahead(story);
        copy(story, pin);
        let holder = story.takeover();
        assert!(
            is_invalid(story.read(holder, 300)),
            "a promise is broken: Changed: an error has become zeros"
        );
    });
}

#[test]
fn a_root_that_points_ahead_is_an_error_in_a_clone() {
    a_root_that_points_ahead_is_an_error_after(|story, pin| story.clone_snapshot(pin));
}

#[test]
fn a_root_that_points_ahead_is_an_error_in_a_flattened_clone() {
    a_root_that_points_ahead_is_an_error_after(|story, pin| {
        story.clone_snapshot(pin);
        story.ask_for_flattening();
        story.world.settle();
        assert!(!story.record().view.inherits);
    });
}

#[test]
fn a_root_that_points_ahead_is_an_error_after_a_rollback() {
    a_root_that_points_ahead_is_an_error_after(|story, pin| story.roll_back_to(pin));
}

/// Fills the volume, and takes a snapshot.
fn pin_a_full_volume(story: &mut Story) -> PinId {
    let holder = story.takeover();
    story.patch(holder, 0..2048);
    story.take_snapshot()
}

/// A liar drops the part of the first blocks, and keeps the index.
fn drop_the_first_part(story: &mut Story) {
    let (liar, segment) = (story.lying_holder(), story.segments()[0].line.segment);
    story.lie(liar, async move |liar| {
        let (mut change, _) = liar.change(liar.mark(NUMBER), &[]);
        change.drops.push((segment, Parts::first(1)));
        let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
        liar.submit(liar.draft(liar.mark(NUMBER), vec![voted]))
            .await;
    });
}

/// Of the volume's 256 blocks, exactly the first so many have changed since the snapshot.
fn must_differ(story: &mut Story, since: PinId, blocks: u64) {
    let holder = story.takeover();
    let call = story.world.difference(holder, since, 256);
    story.must_end(call.clone());
    let Some(Ok(Reply::Difference { runs, .. })) = call.outcome() else {
        panic!("there is no difference");
    };
    let expected = [
        (blocks, Difference::Written),
        (256 - blocks, Difference::Unchanged),
    ];
    let expected = expected.map(|(blocks, it)| (blocks * BLOCK_BYTES as u64, it));
    assert!(
        runs.iter()
            .eq(expected.iter().filter(|(bytes, _)| *bytes > 0)),
        "a promise is broken: Wrong: the difference is {runs:?}"
    );
}

#[test]
fn a_part_that_a_liar_has_dropped_is_a_difference() {
    Story::tell(|story| {
        let pin = pin_a_full_volume(story);
        drop_the_first_part(story);
        must_differ(story, pin, 64);
    });
}

#[test]
fn a_part_that_a_rollback_has_revived_is_a_difference() {
    Story::tell(|story| {
        let whole = pin_a_full_volume(story);
        drop_the_first_part(story);
        let spoiled = story.take_snapshot();
        story.roll_back_to(whole);
        must_differ(story, spoiled, 64);
    });
}

#[test]
fn what_a_liar_has_not_flattened_is_a_difference() {
    Story::tell(|story| {
        let pin = pin_a_full_volume(story);
        story.clone_snapshot(pin);
        let pin = story.take_snapshot();
        story.ask_for_flattening();
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            let draft = liar.draft(liar.mark(1), Vec::new());
            liar.submit(Commit {
                flattened_blocks: Ancestry::FLAT,
                ..draft
            })
            .await;
        });
        must_differ(story, pin, 256);
    });
}
