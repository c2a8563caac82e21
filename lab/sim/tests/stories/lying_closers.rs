//! A lying host that has been given a fenced log, or that has lost the volume.

use stonework_lab_sim::{Action, Site, Spread, Story};
use stonework_map::{Generation, Mark};

#[test]
fn a_closer_that_hides_the_fence_does_not_let_the_old_holder_read() {
    Story::tell(|story| {
        story.place_logs_on(6..12);
        let old = story.takeover();
        story.write(old, 0);
        story.place_logs_on(0..6);

        // Three members would be enough for any other record, and the other three for a fence check.
        story.cut_off(9..12);
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| liar.commit(1, &[]).await);
        let new = story.takeover();
        story.write(new, 0);

        story.hold(Site::Propose, 9..12);
        story.cut_off(6..9);
        story.read(old, 0);
    });
}

#[test]
fn a_closer_that_does_not_commit_loses_no_write() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.write(holder, 0);
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            let segment = liar.store(1, 7, &Spread::all()).await;
            let change = liar.change(liar.mark(2), &[&segment]);
            liar.amend(change, &Spread::all()).await;
            liar.announce(3, segment).await;
        });
        story.step(Action::Reclose);
    });
}

#[test]
fn a_closer_cannot_add_what_a_replaced_closer_has_stored() {
    Story::tell(|story| {
        story.takeover();
        let liar = story.lying_takeover();
        let void = story.lie(liar, async |liar| {
            let segment = liar.store(1, 7, &Spread::all()).await;
            liar.open().await;
            segment
        });
        story.heartbeats(Story::ALL);
        story.lie(liar, async move |liar| liar.commit(1, &[&void]).await);
    });
}

#[test]
fn a_liar_cannot_take_the_next_holders_segment_ids() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            // A notice and a fence go before the next opening.
            let generation = Generation(liar.volume().revision + 3);
            for number in 1..5 {
                let segment = liar.segment(Mark { generation, number });
                liar.put(segment, Vec::new(), &Spread::all()).await;
            }
        });
        let holder = story.takeover();
        story.write_large(holder);
    });
}

#[test]
fn a_deposed_liar_cannot_write_to_the_next_holders_log() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        let holder = story.takeover();
        story.write(holder, 0);

        let credentials = story.credentials();
        story.lie(liar, async |liar| {
            liar.overhear(credentials);
            let segment = liar.store(9, 7, &Spread::all()).await;
            liar.announce(9, segment).await;
        });
    });
}

#[test]
fn a_liar_cannot_make_the_members_refuse_the_manager() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| liar.pose_as_the_manager().await);
    });
}
