//! A clone has what its snapshot had, whatever its ancestors and its own hosts do.

use stonework_lab_sim::{Action, Lie, NodeId, Setup, Site, Spread, Story};
use stonework_map::{Commit, Parts, ServerId};
use stonework_volume::Error;
use stonework_wire::Body;

const ALL_SECTORS: std::ops::Range<u64> = 0..2048;

/// Fills the volume, and goes on with a clone of it.
fn clone_a_full_volume(story: &mut Story) {
    let holder = story.takeover();
    story.patch(holder, ALL_SECTORS);
    let pin = story.take_snapshot();
    story.clone_snapshot(pin);
}

/// Has the volume flattened, and its ancestors deleted.
fn flatten(story: &mut Story) {
    story.ask_for_flattening();
    story.world.settle();
    story.heartbeats(Story::ALL);
}

fn must_read(story: &mut Story, host: NodeId, block: u64) {
    let read = story.read(host, block);
    story.must_succeed(read);
}

#[test]
fn a_clone_reads_past_a_liar_from_a_group_that_it_does_not_write_to() {
    let setup = Setup {
        groups: 2,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        clone_a_full_volume(story);
        story.corrupt(1, Lie::Deny);
        let holder = story.takeover();
        for (position, joiner) in [(2, 8), (3, 9), (4, 10)] {
            story.patch(holder, 3..5);
            story.replace(position, joiner);
            story.world.settle();
            story.heartbeats(Story::ALL);
        }
        (0..256)
            .step_by(32)
            .for_each(|block| must_read(story, holder, block));
    });
}

#[test]
fn a_clones_host_gets_nothing_of_the_parent_but_what_the_snapshot_has() {
    Story::tell(|story| {
        let holder = story.takeover();
        let pins = [(); 3].map(|()| {
            story.patch(holder, ALL_SECTORS);
            story.commit(holder);
            story.take_snapshot()
        });
        // The servers have not heard of the parent's deletion, and so keep all three.
        let parent = story.record();
        story.world.clone_snapshot(pins[1], 0);

        let (group, segments) = (parent.shares[0].group, story.segments());
        let mut data = segments.iter().filter(|it| it.line.shape.blocks() > 8);
        let (liar, mut after) = (story.lying_takeover(), Default::default());
        for pin in &parent.pins {
            let segment = data
                .find(|it| it.line.segment.mark > after)
                .unwrap()
                .line
                .segment;
            let node = pin.view.catalog(group).node;
            after = pin.view.mark;
            for body in [
                Body::GetPart { segment, part: 0 },
                Body::GetNode { group, node },
            ] {
                let request = (ServerId(0), body.clone(), Default::default());
                let answers = story.lie(liar, async |liar| liar.exchange([request]).await);
                let is_served = answers.iter().any(|it| it.result.is_ok());
                assert_eq!(
                    is_served,
                    pin.id == pins[1],
                    "a promise is broken: Wrong: {body:?}"
                );
            }
        }
    });
}

#[test]
fn an_error_that_a_lying_parent_has_left_stays_one_through_a_flattening() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.patch(holder, ALL_SECTORS);
        story.take_snapshot();
        let (liar, segment) = (story.lying_holder(), story.segments()[0].line.segment);
        story.lie(liar, async move |liar| {
            let (mut change, _) = liar.change(liar.mark(2), &[]);
            change.drops.push((segment, Parts::first(1)));
            let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
            liar.submit(liar.draft(liar.mark(2), vec![voted])).await;
        });
        let pin = story.take_snapshot();
        story.clone_snapshot(pin);

        flatten(story);
        let holder = story.takeover();
        assert_eq!(story.read(holder, 0).outcome(), Some(Err(Error::Invalid)));
        must_read(story, holder, 255);
    });
}

#[test]
fn a_flattened_clone_needs_no_block_and_no_page_of_its_ancestors() {
    let setup = Setup {
        blocks: 1 << 17,
        ..Story::setup()
    };
    Story::tell_with(setup, |story| {
        story.takeover();
        story.step(Action::Flood);
        let pin = story.take_snapshot();
        story.clone_snapshot(pin);

        story.takeover();
        story.ask_for_flattening();
        story.step(Action::Notify);
        story.step(Action::Burst);
        flatten(story);
        assert!(story.record().ancestors().is_empty());
    });
}

#[test]
fn a_flattening_writes_an_inherited_page_again_that_has_no_block_to_copy() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.commit(holder);
        let (liar, segment) = (story.lying_holder(), story.segments()[0].line.segment);
        story.lie(liar, async move |liar| {
            let (mut change, _) = liar.change(liar.mark(2), &[]);
            change.drops.push((segment, Parts::first(1)));
            let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
            liar.submit(liar.draft(liar.mark(2), vec![voted])).await;
        });
        let pin = story.take_snapshot();
        story.clone_snapshot(pin);
        flatten(story);
    });
}

#[test]
fn a_flattening_does_not_pass_blocks_that_it_could_not_read() {
    Story::tell(|story| {
        clone_a_full_volume(story);
        let holder = story.takeover();
        (0..256)
            .step_by(16)
            .for_each(|block| must_read(story, holder, block));

        let reads = story.hold(Site::Get, Story::ALL);
        story.ask_for_flattening();
        story.step(Action::Notify);
        story.wait(60);
        story.go(reads);
    });
}

#[test]
fn a_holder_does_not_take_a_liars_word_for_how_much_is_flattened() {
    Story::tell(|story| {
        clone_a_full_volume(story);
        story.ask_for_flattening();
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            let draft = liar.draft(liar.mark(1), Vec::new());
            liar.submit(Commit {
                flattened_blocks: 100,
                ..draft
            })
            .await;
        });

        let holder = story.takeover();
        flatten(story);
        must_read(story, holder, 0);
    });
}

#[test]
fn sharers_of_a_clone_are_not_misled_by_its_parents_stamps() {
    Story::tell(|story| {
        let [writer, _] = story.writers();
        (0..5).for_each(|_| _ = story.write(writer, 0));
        let pin = story.take_snapshot();
        story.clone_snapshot(pin);

        let [writer, reader] = story.writers();
        let appends = story.delay(Site::Append, Story::ALL, |story| _ = story.write(writer, 0));
        story.step(Action::Reclose);
        story.go(appends);
        flatten(story);
        must_read(story, reader, 0);
    });
}

#[test]
fn a_snapshot_that_was_rolled_back_to_stays_for_as_long_as_a_later_one() {
    Story::tell(|story| {
        let holder = story.takeover();
        let [first, _] = [(); 2].map(|()| {
            story.patch(holder, ALL_SECTORS);
            story.commit(holder);
            story.take_snapshot()
        });
        story.roll_back_to(first);
        story.step(Action::Delete);
        story.heartbeats(Story::ALL);
    });
}

#[test]
fn a_detached_holder_reads_nothing_after_a_rollback() {
    Story::tell(|story| {
        let holder = story.takeover();
        let pin = story.take_snapshot();
        story.write(holder, 0);
        story.roll_back_to(pin);
        let read = story.read(holder, 0);
        story.must_not_succeed(read);
    });
}
