//! A lying holder may leave any bytes, but must leave a volume that can be closed, read and repaired.

use stonework_lab_sim::{Action, FalseEntry, Lie, Setup, Spread, Story};
use stonework_map::{Epoch, Parts, Petition, SeatSignature};
use stonework_volume::{Body, Placed, Reply};

/// The first byte of the volume, as a new holder reads it.
pub fn first_byte(story: &mut Story) -> Option<u8> {
    let holder = story.takeover();
    match story.read(holder, 0).outcome()? {
        Ok(Reply::Read { data, .. }) => Some(data.into_bytes()[0]),
        _ => None,
    }
}

#[test]
fn an_entry_with_a_junk_hash_counts() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            liar.append(liar.write_of(2, 0, 7), &Spread::with_junk_for([0, 1]))
                .await;
        });
        assert_eq!(first_byte(story), Some(7));
    });
}

#[test]
fn rival_entries_of_one_number_leave_one_value() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            liar.append(liar.write_of(2, 0, 7), &Spread::omitting(0..2))
                .await;
            liar.append(liar.write_of(2, 0, 8), &Spread::omitting(4..6))
                .await;
        });
        assert!(matches!(first_byte(story), Some(7 | 8)));
    });
}

#[test]
fn a_notice_of_a_segment_that_was_passed_over_is_skipped() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let segment = liar.store(2, 7, &Spread::all()).await;
            liar.commit(3, &[]).await;
            liar.announce(4, segment).await;
        });
    });
}

#[test]
fn a_notice_without_a_certificate_is_skipped() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let segment = liar.store(2, 7, &Spread::omitting(0..3)).await;
            liar.announce(2, segment).await;
        });
    });
}

#[test]
fn a_certificate_that_also_claims_a_future_seat_does_not_stall_the_close() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.corrupt(1, Lie::Silent);
        story.lie(liar, async |liar| {
            let mut segment = liar.store(2, 7, &Spread::omitting([0])).await;
            segment.certificate.0.push(SeatSignature {
                position: 0,
                since: Epoch(u32::MAX),
                signature: [0; 64],
            });
            liar.announce(2, segment).await;
        });
    });
}

#[test]
fn a_member_whose_column_is_junk_gets_the_true_one() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let segment = liar.store(2, 7, &Spread::with_junk_for([0])).await;
            liar.announce(2, segment).await;
        });
        assert_eq!(first_byte(story), Some(7));
    });
}

#[test]
fn a_second_put_does_not_take_away_what_a_certificate_vouches_for() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let first = liar.store(2, 7, &Spread::all()).await;
            liar.store(2, 8, &Spread::all()).await;
            liar.commit(3, &[&first]).await;
        });
    });
}

#[test]
fn a_member_replaces_a_rival_piece_with_the_catalogs() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            liar.store(2, 8, &Spread::omitting(1..6)).await;
            let segment = liar.store(2, 7, &Spread::all()).await;
            liar.announce(2, segment).await;
        });
        assert_eq!(first_byte(story), Some(7));
    });
}

#[test]
fn a_segment_without_a_certificate_is_not_added() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let thin = liar.store(2, 7, &Spread::omitting(0..3)).await;
            liar.commit(3, &[&thin]).await;
        });
    });
}

#[test]
fn a_segment_that_was_passed_over_is_not_added_later() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        let freed = story.lie(liar, async |liar| {
            let segment = liar.store(2, 7, &Spread::all()).await;
            liar.commit(3, &[]).await;
            segment
        });
        story.heartbeats(Story::ALL);
        story.lie(liar, async move |liar| liar.commit(4, &[&freed]).await);
    });
}

#[test]
fn a_snapshot_cannot_hold_a_segment_from_above_its_mark() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.ask_for_snapshot();
        story.lie(liar, async |liar| {
            liar.petition(Petition::Refresh).await;
            let ahead = liar.store(5, 7, &Spread::all()).await;
            liar.commit(2, &[&ahead]).await;

            // Members look for a segment only in the views from its own mark on.
            let (mut change, _) = liar.change(liar.mark(6), &[]);
            change.drops.push((ahead.line.segment, Parts::first(1)));
            let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
            liar.submit(liar.draft(liar.mark(6), vec![voted])).await;
        });
        story.heartbeats(Story::ALL);
    });
}

#[test]
fn a_catalog_that_only_liars_have_voted_for_is_not_signed() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        story.corrupt(0, Lie::Deny);
        story.lie(liar, async |liar| {
            let change = liar.change(liar.mark(2), &[]);
            let voted = liar.amend(change, &Spread::omitting(Story::ALL)).await;
            liar.submit(liar.draft(liar.mark(2), vec![voted])).await;
        });
    });
}

#[test]
fn votes_lapse_when_another_commit_lands() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        let stale = story.lie(liar, async |liar| {
            let segment = liar.store(2, 7, &Spread::all()).await;
            let change = liar.change(liar.mark(4), &[&segment]);
            let voted = liar.amend(change, &Spread::all()).await;
            let stale = liar.draft(liar.mark(4), vec![voted]);
            liar.commit(3, &[]).await;
            stale
        });
        story.heartbeats(Story::ALL);
        story.lie(liar, async |liar| liar.submit(stale).await);
    });
}

#[test]
fn a_rival_change_does_not_make_the_members_forget_the_first() {
    Story::tell(|story| {
        let liar = story.lying_holder();
        let first = story.lie(liar, async |liar| {
            let (mark, all) = (liar.mark(3), Spread::all());
            let segment = liar.store(2, 7, &all).await;
            let voted = liar.amend(liar.change(mark, &[&segment]), &all).await;
            liar.amend(liar.change(mark, &[]), &all).await;
            liar.draft(mark, vec![voted])
        });

        // A member that starts collects the catalogs that it no longer needs.
        story.restart(Story::ALL);
        story.heartbeats(Story::ALL);
        story.lie(liar, async |liar| liar.submit(first).await);
        let holder = story.takeover();
        story.write(holder, 0);
    });
}

#[test]
fn a_false_drop_does_not_change_a_snapshot() {
    Story::tell(|story| {
        let holder = story.takeover();
        story.write_large(holder);
        story.step(Action::Snapshot);
        story.step(Action::Inspect);

        let (liar, segments) = (story.lying_holder(), story.segments());
        story.lie(liar, async move |liar| {
            let (mut change, _) = liar.change(liar.mark(2), &[]);
            let all = segments
                .iter()
                .map(|known| (known.line.segment, known.line.live));
            change.drops.extend(all);
            let voted = liar.amend((change, Vec::new()), &Spread::all()).await;
            liar.submit(liar.draft(liar.mark(2), vec![voted])).await;
        });
        assert!(story.record().view.catalogs.is_empty());
        story.heartbeats(Story::ALL);
    });
}

pub fn small_quota() -> Setup {
    Setup {
        quota_parts: 24,
        ..Story::setup()
    }
}

#[test]
fn a_volume_is_closed_and_written_after_a_liar_has_tried_to_commit_more_than_its_quota() {
    Story::tell_with(small_quota(), |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let hoard = liar.hoard(liar.mark(2)).await;
            assert!(hoard.len() > 24);
            liar.append(liar.write_of(4, 0, 7), &Spread::all()).await;
            liar.commit(3, &hoard.iter().collect::<Vec<_>>()).await;
        });
        story.must_fit(stonework_volume::committed_parts(&story.record()), 24);
        let holder = story.takeover();
        story.write(holder, 1);
    });
}

#[test]
fn a_close_keeps_no_more_of_a_liars_notices_than_its_quota() {
    // The closer can borrow room for the index, but not for the whole hoard.
    let setup = Setup {
        max_quota_parts: 27,
        blocks: 64,
        ..small_quota()
    };
    Story::tell_with(setup, |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            let placed = (0..)
                .zip(liar.hoard(liar.mark(2)).await)
                .map(|(block, segment)| {
                    let run = block..block + 1;
                    Placed {
                        segment,
                        runs: vec![run],
                    }
                });
            let notice = FalseEntry::new(2, &Body::Pack(placed.collect()));
            liar.append(notice, &Spread::all()).await;
        });
        let holder = story.takeover();
        let read = story.read(holder, 0);
        story.must_succeed(read);
        story.must_fit(stonework_volume::committed_parts(&story.record()), 24);
    });
}

#[test]
fn a_volume_is_closed_after_a_liar_has_tried_to_make_one_member_store_twice_its_quota() {
    Story::tell_with(small_quota(), |story| {
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            // Member 0 is filled with what no notice names, and must rebuild the committed parts as well.
            let mut committed = Vec::new();
            for number in 0..24 {
                liar.store(100 + number, 8, &Spread::omitting(1..6)).await;
            }
            for number in 2..18 {
                committed.push(liar.store(number, 7, &Spread::omitting([0])).await);
            }
            liar.commit(30, &committed.iter().collect::<Vec<_>>()).await;
            liar.append(liar.write_of(31, 0, 7), &Spread::all()).await;
        });
        story.heartbeats(Story::ALL);
        story.must_fit(story.stored_parts(0), 24);
        story.corrupt(1, Lie::Silent);
    });
}

#[test]
fn a_volume_is_closed_after_its_quota_has_fallen_below_what_a_liar_has_stored() {
    let setup = Setup {
        lowers_quotas: true,
        ..small_quota()
    };
    Story::tell_with(setup, |story| {
        story.takeover();
        let liar = story.lying_takeover();
        story.lie(liar, async |liar| {
            for number in 0..24 {
                liar.store(100 + number, 8, &Spread::all()).await;
            }
            liar.commit(1, &[]).await;
            assert!(liar.volume().shares[0].quota_parts < 12);
            liar.append(liar.write_of(2, 0, 7), &Spread::all()).await;
        });
        let closer = story.takeover();
        let read = story.read(closer, 0);
        story.wait(10);
        story.must_succeed(read);
    });
}

#[test]
fn a_replacement_ends_although_a_liars_litter_leaves_a_member_no_room_to_rebuild() {
    Story::tell_with(small_quota(), |story| {
        story.replace(5, 6);
        let liar = story.lying_holder();
        story.lie(liar, async |liar| {
            for number in 0..24 {
                liar.store(100 + number, 8, &Spread::omitting(1..7)).await;
            }
            let committed = liar.store(2, 7, &Spread::omitting([0])).await;
            liar.commit(3, &[&committed]).await;
        });
        story.corrupt(1, Lie::Silent);
    });
}
