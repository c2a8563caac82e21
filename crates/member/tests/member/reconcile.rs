//! Freeing and rebuilding.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_catalog::Node;
use stonework_map::{Epoch, Parts, SegmentId};
use stonework_storage::{Change, Key, Memory, Storage};

use crate::rig::*;

const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_record_frees_dropped_parts_and_what_it_passes_over_and_nothing_above_its_mark() {
    let mut rig = Rig::new();
    let [mut kept, passed_over, later] = [1, 2, 9].map(|number| rig.store(number, 4, &ALL));
    kept.line.live = Parts::from_iter([0, 1, 3]);
    rig.commit(3, &[&kept], &[]);
    let held = |rig: &Rig| [&kept, &passed_over, &later].map(|segment| rig.held(0, segment));
    assert_eq!(held(&rig), [vec![0, 1, 3], vec![], vec![0, 1, 2, 3]]);

    // A vote frees nothing.
    let change = rig.change(4, &[], &[dropping(&kept, [1])]);
    rig.vote(&change, &[]);
    rig.publish(|_| {});
    assert_eq!(rig.held(0, &kept), [0, 1, 3]);
    rig.commit(4, &[], &change.drops);
    assert_eq!(held(&rig), [vec![0, 3], vec![], vec![0, 1, 2, 3]]);
    assert!(rig.is_whole(0));
}

#[test]
fn a_pin_keeps_its_parts_whole_until_it_goes() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 2, &ALL);
    rig.commit(2, &[&segment], &[]);
    rig.pin(1);
    rig.commit(3, &[], &[dropping(&segment, [0, 1])]);
    rig.servers[0].disk.rot(segment.id(), 1);
    rig.settle();
    assert_eq!(rig.held(0, &segment), [0, 1]);

    rig.unpin(1);
    assert_eq!(
        (rig.held(0, &segment), rig.rows(0, NODES)),
        (vec![], vec![])
    );
}

#[test]
fn a_missing_catalog_frees_nothing_but_void_segments() {
    let mut rig = Rig::new();
    let [old, new] = [1, 3].map(|number| rig.store(number, 1, &ALL));
    rig.commit(2, &[&old], &[]);
    rig.servers[0].is_cut_off = true;
    rig.commit(4, &[&new], &[dropping(&old, [0])]);

    (rig.servers.iter_mut()).for_each(|server| server.is_cut_off ^= true);
    rig.fence(HOLDER);
    let void = rig.store(1, 1, &[0]);
    rig.fence(HOLDER);
    rig.run_for(A_WHILE);
    let held = |rig: &Rig| [&old, &new, &void].map(|segment| rig.held(0, segment).len());
    assert_eq!((held(&rig), rig.is_whole(0)), ([1, 1, 0], false));

    (rig.servers.iter_mut()).for_each(|server| server.is_cut_off = false);
    rig.run_for(A_WHILE);
    assert_eq!((held(&rig), rig.is_whole(0)), ([0, 1, 0], true));
}

#[test]
fn a_rival_piece_is_replaced_by_the_very_column_that_the_writer_sealed() {
    let mut rig = Rig::new();
    let image = |rig: &Rig, segment: SegmentId| {
        let read = rig.servers[0].disk.read_part(segment, 1, None);
        read.now_or_never().unwrap().unwrap()
    };
    let expected = {
        let mut twin = Rig::new();
        let segment = twin.store(1, 2, &[0]);
        image(&twin, segment.id())
    };

    let rival = rig.seal(1, 2, 99);
    assert!(rig.ask_with(0, HOLDER, rival.put(0, Epoch(1))).is_ok());
    let segment = rig.store(1, 2, &ALL[1..]);
    rig.commit(2, &[&segment], &[]);
    assert_eq!(image(&rig, segment.id()), expected);
    assert_eq!(rig.report(0).counters.rebuilt_parts, 2);
}

#[test]
fn a_put_that_a_commit_overtakes_is_neither_rebuilt_nor_leaked() {
    let mut rig = Rig::new();
    let [added, passed_over] = [1, 2].map(|number| rig.store(number, 2, &ALL[1..]));
    let change = rig.change(3, &[&added], &[]);
    let catalog = rig.vote(&change, &[&added]);
    for segment in [&added, &passed_over] {
        let request = rig.request(segment.put(0, Epoch(1)));
        rig.send(0, HOLDER, request);
    }
    rig.sign_commit(change.mark, catalog);
    rig.send_records();

    assert_eq!(
        [&added, &passed_over].map(|segment| rig.held(0, segment).len()),
        [2, 0]
    );
    assert!(rig.is_whole(0) && rig.heard("get_part") == 0);
}

#[test]
fn rebuilding_keeps_to_the_throttle_and_freeing_does_not_wait_for_it() {
    let mut rig = Rig::new();
    let segments: Vec<_> = (1..=20).map(|number| rig.store(number, 1, &ALL)).collect();
    rig.commit(21, &Vec::from_iter(&segments), &[]);
    rig.order(0, |orders| orders.rebuild_bytes_per_second = Some(4096));
    for segment in &segments[1..] {
        rig.servers[0].disk.rot(segment.id(), 0);
    }
    rig.run_for(Duration::from_millis(4500));
    let share = rig.status(0).shares[0];
    assert_eq!((share.whole_at, share.lacking_parts), (0, 14));

    let drops = [0, 19].map(|at| dropping(&segments[at], [0]));
    let change = rig.change(22, &[], &drops);
    let catalog = rig.vote(&change, &[]);
    rig.sign_commit(change.mark, catalog);
    let record = sign(rig.volume.clone());
    rig.order(0, |orders| {
        (orders.volumes, orders.rebuild_bytes_per_second) = (vec![record], Some(0))
    });
    rig.run_for(A_WHILE);
    let share = rig.status(0).shares[0];
    assert_eq!((share.stored_parts, share.lacking_parts), (5, 13));

    rig.order(0, |orders| orders.rebuild_bytes_per_second = None);
    assert!(rig.is_whole(0));
}

#[test]
fn a_full_member_gets_back_a_part_that_rots_while_another_is_being_rebuilt() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 3, &ALL);
    rig.commit(2, &[&segment], &[]);
    rig.servers[0].disk.set_overflowing(true);

    rig.servers[0].is_stalled = true;
    for part in [0, 1] {
        rig.servers[0].disk.rot(segment.id(), part);
        rig.settle();
    }
    rig.servers[0].is_stalled = false;
    rig.run_for(A_WHILE);
    assert_eq!(rig.held(0, &segment), [0, 1, 2]);
}

#[test]
fn a_full_members_repair_does_not_wait_for_the_segments_that_it_has_no_room_for() {
    let mut rig = Rig::new();
    rig.publish(|volume| volume.shares[0].quota_parts = 1000);
    let missed: Vec<_> = (1..=200)
        .map(|number| rig.store(number, 1, &ALL[1..]))
        .collect();
    let held = rig.store(201, 1, &ALL);
    rig.servers[0].disk.set_overflowing(true);
    rig.commit(202, &Vec::from_iter(missed.iter().chain([&held])), &[]);

    rig.servers[0].disk.rot(held.id(), 0);
    rig.run_for(Duration::from_secs(7));
    assert_eq!(rig.held(0, &held), [0]);
    assert_eq!(rig.status(0).shares[0].lacking_parts, 200);
}

#[test]
fn a_full_member_gets_back_a_rotten_part_though_it_restarts_first() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 3, &ALL);
    rig.commit(2, &[&segment], &[]);
    (1..6).for_each(|peer| rig.servers[peer].is_cut_off = true);
    for part in [0, 2] {
        rig.servers[0].disk.rot(segment.id(), part);
        rig.settle();
    }
    assert_eq!(rig.held(0, &segment), [1]);

    let disk = rig.servers[0].disk.after_crash(0);
    disk.set_overflowing(true);
    rig.restart_on(0, disk);
    (1..6).for_each(|peer| rig.servers[peer].is_cut_off = false);
    rig.run_for(A_WHILE);
    assert_eq!(rig.held(0, &segment), [0, 1, 2]);
    assert_eq!(rig.rows(0, 128), [], "the damage is still noted");
}

#[test]
fn a_segment_that_is_lost_does_not_stop_the_rest() {
    let mut rig = Rig::new();
    let segments: Vec<_> = (1..=12).map(|number| rig.store(number, 1, &ALL)).collect();
    rig.commit(13, &Vec::from_iter(&segments), &[]);
    for (server, segment) in (1..4).flat_map(|server| (0..5).map(move |at| (server, at))) {
        rig.servers[server].disk.rot(segments[segment].id(), 0);
    }
    rig.restart_on(0, Memory::default());
    rig.send_records();
    rig.run_for(A_WHILE);
    let share = rig.status(0).shares[0];
    assert_eq!(
        (share.stored_parts, share.lacking_parts, share.whole_at),
        (7, 5, 0)
    );
}

#[test]
fn a_joiner_becomes_whole_and_the_former_member_serves_until_it_is_dismissed() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 3, &ALL);
    rig.commit(2, &[&segment], &[]);
    (rig.servers[0].is_cut_off, rig.servers[1].is_cut_off) = (true, true);
    rig.replace(5);
    rig.send_records();
    rig.run_for(A_WHILE);
    assert!(rig.is_whole(SPARE) && rig.status(SPARE).shares[0].epoch == Epoch(2));
    assert_eq!(
        [5, SPARE].map(|server| rig.held(server, &segment).len()),
        [3, 3]
    );

    (rig.group.revision, rig.group.former) = (3, None);
    rig.send_records();
    assert_eq!(
        (rig.held(5, &segment), rig.rows(5, NODES)),
        (vec![], vec![])
    );
    assert_eq!(rig.status(5).shares, []);
}

#[test]
fn a_former_member_is_promised_no_more_than_it_stores() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 3, &ALL);
    rig.commit(2, &[&segment], &[]);
    rig.replace(5);
    rig.publish(|volume| volume.shares[0].quota_parts = 1000);
    let promised = [5, SPARE].map(|server| rig.servers[server].member.promised().0);
    assert_eq!(promised, [3, 1000]);
}

#[test]
fn a_deleted_volume_leaves_only_its_record() {
    let mut rig = Rig::new();
    let [committed, loose] = [1, 3].map(|number| rig.store(number, 1, &ALL));
    rig.commit(2, &[&committed], &[]);
    let (append, _) = rig.entry(4, stonework_wire::EntryKind::Data, 0);
    assert!(rig.ask_with(0, HOLDER, append).is_ok());
    let arriving = rig.seal(5, 1, 0);
    let request = rig.request(arriving.put(0, Epoch(1)));
    rig.send(0, HOLDER, request);

    rig.publish(|volume| (volume.is_deleted, volume.user) = (true, None));
    for segment in [&committed, &loose, &arriving] {
        assert_eq!(rig.held(0, segment), []);
    }
    let rows: Vec<_> = (0..255).flat_map(|table| rig.rows(0, table)).collect();
    assert_eq!(
        (rows, rig.report(0).volumes),
        (rig.rows(0, RECORDS), vec![])
    );
}

#[test]
fn a_damaged_node_is_fetched_again() {
    let mut rig = Rig::new();
    let segments: Vec<_> = (1..=40).map(|number| rig.store(number, 1, &ALL)).collect();
    rig.commit(41, &Vec::from_iter(&segments), &[]);
    for key in rig.rows(0, NODES) {
        rig.restart(0);
        rig.servers[0].disk.rot_row(key);
        rig.settle();
        let read = rig.servers[0].disk.read_row(key).now_or_never().unwrap();
        assert!(read.is_ok() && rig.is_whole(0));
    }
}

#[test]
fn nodes_that_a_crash_has_orphaned_are_collected() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.commit(2, &[&segment], &[]);
    let needed = rig.rows(0, NODES);
    let orphans = (0..2000u32).map(|count| {
        let digest = Node::name_of(&count.to_le_bytes());
        Change::Put(
            Key {
                digest,
                ..needed[0]
            },
            vec![0],
            Default::default(),
        )
    });
    rig.servers[0].disk.apply(orphans.collect());
    rig.settle();

    rig.restart(0);
    rig.run_for(A_WHILE);
    assert_eq!(rig.rows(0, NODES), needed);
}

#[test]
fn an_idle_member_sleeps_long_and_then_finds_what_nothing_reported() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.commit(2, &[&segment], &[]);
    rig.run_for(A_WHILE);
    assert!(rig.next_timer() > Some(rig.now + Duration::from_secs(600)));

    rig.servers[0]
        .disk
        .free_parts(segment.id(), Parts::first(1));
    rig.run_for(Duration::from_secs(3600));
    assert_eq!(rig.held(0, &segment), [0]);
}

/// Server 0 misses Puts, votes and records, restarts and rots. It must end with what a plain union of the
/// views says, like all the others.
#[test]
fn any_history_leaves_exactly_the_parts_that_some_view_has_live() {
    type Live = BTreeMap<SegmentId, Parts>;
    for seed in 0..20 {
        let (mut rng, mut rig) = (ChaCha8Rng::seed_from_u64(seed), Rig::new());
        let (mut present, mut pins) = (Live::new(), BTreeMap::<u64, Live>::new());
        for step in 1..25 {
            let is_away = rng.random_ratio(1, 3);
            rig.servers[0].is_cut_off = is_away;
            rig.publish(|_| {});

            let numbers = step * 100..step * 100 + rng.random_range(0..20);
            let segments = numbers.map(|number| rig.store(number, 2, &ALL[is_away.into()..]));
            let segments: Vec<_> = segments.collect();
            let adds: Vec<_> = segments.iter().filter(|_| rng.random_ratio(4, 5)).collect();
            let drops = (present
                .keys()
                .map(|&id| (id, Parts(rng.random::<u64>() & rng.random::<u64>() & 3))))
            .filter(|(id, parts)| !parts.is_empty() && id.mark.number % 3 == step % 3);
            let drops: Vec<_> = drops.collect();
            rig.commit(step * 100 + 99, &adds, &drops);

            for (id, parts) in drops {
                present
                    .entry(id)
                    .and_modify(|live| *live = live.without(parts));
            }
            present.extend(adds.iter().map(|add| (add.id(), add.line.live)));
            present.retain(|_, live| !live.is_empty());

            match rng.random_range(0..6) {
                0 | 1 => {
                    rig.pin(step);
                    pins.insert(step, present.clone());
                }
                2 if let Some(&id) = pins.keys().choose(&mut rng) => {
                    rig.unpin(id);
                    pins.remove(&id);
                }
                3 => rig.restart_admitted(0),
                4 if let Some(&id) = present.keys().choose(&mut rng) => {
                    rig.servers[0].disk.rot(id, rng.random_range(0..2));
                }
                _ => {}
            }

            let mut wanted = present.clone();
            for (&id, &live) in pins.values().flatten() {
                let parts = wanted.entry(id).or_default();
                *parts = parts.union(live);
            }
            rig.run_for(A_WHILE);
            for &server in &ALL[is_away.into()..] {
                let pieces = rig.servers[server]
                    .disk
                    .pieces(SegmentId::default(), usize::MAX);
                let held: Live = pieces
                    .into_iter()
                    .map(|(id, piece)| (id, piece.held))
                    .collect();
                assert_eq!(held, wanted, "seed {seed}, step {step}, server {server}");
                assert!(rig.is_whole(server));
            }
        }
        assert_eq!(rig.accusations, []);
    }
}
