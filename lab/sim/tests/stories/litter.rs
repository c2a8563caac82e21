//! The steward frees a liar's litter when there is no room to borrow, and nothing that a close may keep.

use stonework_lab_sim::{Action, FalseEntry, Setup, Site, Spread, Story};
use stonework_volume::{Body, Placed};

use crate::lying_holders::{first_byte, small_quota};

fn nothing_to_lend() -> Setup {
    Setup {
        max_quota_parts: small_quota().quota_parts,
        ..small_quota()
    }
}

/// A liar writes sevens to the first block with a notice, fills its quota with litter, and logs a block
/// for which the closer needs room.
fn litter_beside_a_notice(story: &mut Story, spread: Spread) {
    let liar = story.lying_holder();
    story.lie(liar, async move |liar| {
        let first = 0..1;
        let placed = Placed {
            segment: liar.store(2, 7, &Spread::all()).await,
            runs: vec![first],
        };
        let notice = FalseEntry::new(2, &Body::Write(vec![placed]));
        liar.append(notice, &spread).await;
        for number in 1..small_quota().quota_parts {
            liar.store(100 + number, 8, &Spread::all()).await;
        }
        liar.append(liar.write_of(3, 1, 9), &Spread::all()).await;
    });
    assert_eq!(story.stored_parts(1), small_quota().quota_parts);
}

#[test]
fn the_steward_frees_litter_and_keeps_what_a_notice_names() {
    Story::tell_with(nothing_to_lend(), |story| {
        litter_beside_a_notice(story, Spread::all());
        story.cut_off([5]);
        story.step(Action::Reclose);
        story.wait(5);
        assert!(story.record().is_idle());
    });
}

#[test]
fn a_notice_whose_segment_was_freed_as_litter_counts_for_no_later_closer() {
    Story::tell_with(nothing_to_lend(), |story| {
        litter_beside_a_notice(story, Spread::omitting(3..6));
        let list = story.hold(Site::List, [0]);
        let votes = story.hold(Site::Amend, Story::ALL);
        story.step(Action::Reclose);
        story.wait(5);
        assert!(story.stored_parts(1) <= 2);

        story.restart(Story::ALL);
        story.heartbeats(Story::ALL);
        story.go(list);
        story.takeover();
        story.go(votes);
        story.wait(5);
    });
}

#[test]
fn a_replaced_steward_frees_nothing_that_its_successor_keeps() {
    Story::tell_with(small_quota(), |story| {
        litter_beside_a_notice(story, Spread::omitting(3..6));
        let list = story.hold(Site::List, [0]);
        let drops = story.hold(Site::DropEntries, Story::ALL);
        story.step(Action::Reclose);
        story.wait(4);

        // The steward would otherwise hear from the members that it is replaced.
        let puts = story.hold(Site::Put, Story::ALL);
        story.go(list);
        story.takeover();
        story.go(drops);
        story.go(puts);
        story.wait(5);
    });
}

#[test]
fn a_lying_closer_cannot_have_a_holders_segments_freed_as_litter() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            let volume = liar.volume();
            let body = stonework_wire::Body::FreeLitter {
                generation: volume.generation,
                group: volume.shares[0].group,
                kept: Vec::new(),
            };
            let members = volume.log.members.iter();
            liar.exchange(members.map(|it| (it.server, body.clone(), Default::default())))
                .await;
        });
    });
}

/// An open bug: nothing here is litter, and the liar has left no room for its closer.
#[test]
#[should_panic(expected = "the volume was not closed")]
fn a_volume_is_closed_after_a_liar_has_filled_its_quota_with_what_notices_name() {
    Story::tell_with(nothing_to_lend(), |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            for number in 2..2 + small_quota().quota_parts {
                let segment = liar.store(number, 7, &Spread::all()).await;
                liar.announce(number, segment).await;
            }
            liar.append(liar.write_of(100, 0, 8), &Spread::all()).await;
        });
        story.step(Action::Reclose);
        story.wait(20);
        assert!(story.record().is_idle(), "the volume was not closed");
        assert!(matches!(first_byte(story), Some(7 | 8)));
    });
}
