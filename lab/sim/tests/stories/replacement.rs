//! Server 6 replaces member 5, whose receipts must count for just long enough.

use stonework_lab_sim::{Action, Lie, NodeId, Site, Spread, Story};
use stonework_map::{Petition, ServerId};

/// Member 0 misses a large write, so its certificate needs the receipt of 5.
fn write_large_without_0(story: &mut Story, holder: NodeId) {
    story.delay(Site::Put, [0], |story| {
        assert!(story.write_large(holder).is_done());
    });
}

#[test]
fn a_write_outlives_the_replacement_of_a_member_that_signed_for_it() {
    Story::tell(|story| {
        let holder = story.takeover();
        write_large_without_0(story, holder);
        story.replace(5, 6);
        story.takeover();
    });
}

#[test]
fn a_commit_that_was_on_its_way_does_not_void_the_former_members_receipts() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write(holder, 0);
        let commit = story.delay(Site::Submit, [], |story| story.commit(holder));
        write_large_without_0(story, holder);
        story.replace(5, 6);

        story.world.kill(holder);
        story.go(commit);
        story.takeover();
    });
}

#[test]
fn a_replacement_ends_beside_a_silent_member() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(0, Lie::Silent);
        story.write_large(holder);
        story.commit(holder);
        story.replace(5, 6);
    });
}

#[test]
fn the_former_member_stays_while_it_has_one_of_only_four_true_columns() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(1, Lie::Deny);
        write_large_without_0(story, holder);
        story.hold(Site::Get, Story::ALL);
        story.replace(5, 6);

        // Before the commit nobody lacks anything. After it, 0 and 6 do, and cannot rebuild.
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
    });
}

#[test]
fn the_former_member_stays_beside_a_joiner_that_lies() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.heartbeats(Story::ALL);
        story.corrupt(1, Lie::Deny);
        write_large_without_0(story, holder);
        story.world.reform(ServerId(1));
        story.hold(Site::Get, Story::ALL);
        story.replace(5, 6);
        story.corrupt(6, Lie::Deny);

        // Members 0 and 1 lack the segment once it is committed, and only the joiner says otherwise of itself.
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
        story.step(Action::Notify);
        story.heartbeats(Story::ALL);
        story.heartbeats(Story::ALL);
    });
}

#[test]
fn a_member_and_its_successor_count_once() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.corrupt(2, Lie::Deny);
        story.replace(5, 6);
        story.lie(liar, async |liar| {
            liar.petition(Petition::Refresh).await;
            let thin = liar.store(2, 7, &Spread::omitting([0, 1])).await;
            liar.commit(3, &[&thin]).await;
        });
    });
}

#[test]
fn the_former_members_receipt_is_void_once_it_is_free_to_leave() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.corrupt(1, Lie::Deny);
        story.replace(5, 6);
        let segment = story.lie(liar, async |liar| {
            liar.petition(Petition::Refresh).await;
            liar.commit(2, &[]).await;
            liar.store(3, 7, &Spread::omitting([0, 6])).await
        });

        // The members lack nothing of the first commit, and say so only after the second.
        story.heartbeats(Story::ALL);
        story.hold(Site::Get, Story::ALL);
        story.lie(liar, async move |liar| liar.commit(4, &[&segment]).await);
        story.heartbeats(Story::ALL);
    });
}

#[test]
fn a_closer_keeps_a_write_that_a_member_unknown_to_it_has_signed_for() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.corrupt(0, Lie::Boast);
        story.hold_for(holder, Site::Learn, []);
        let lists = story.hold(Site::List, Story::ALL);
        let closer = story.reopen();
        story.hold_for(closer, Site::Learn, Story::ALL);

        // The liar tells the holder of the replacement, and not of the fence.
        story.replace(5, 6);
        story.heartbeats([0]);
        story.hold_for(holder, Site::Put, [4, 5]);
        let write = story.write_large(holder);
        story.wait(10);
        assert!(write.is_done());
        story.go(lists);
    });
}

#[test]
fn a_joiner_whose_records_have_gone_back_keeps_its_pieces() {
    Story::tell(|story| {
        story.place_logs_on(6..12);
        let holder = story.takeover();

        // A server has a record of a group that it is not in only if it has left that group.
        story.replace(5, 6);
        story.world.settle();
        story.heartbeats(Story::ALL);
        story.step(Action::Backup);
        story.corrupt(1, Lie::Deny);
        story.replace(5, 5);
        story.step(Action::Notify);

        story.hold(Site::Get, Story::ALL);
        write_large_without_0(story, holder);
        story.commit(holder);
        story.roll_back([5]);
    });
}
