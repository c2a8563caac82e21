//! Once every member has said that it is in sync, f further disks may be lost (L3).
//!
//! Each story is a mixture of what has destroyed writes before: members that miss a tenant's
//! Prepares or have no room, a dead write that few have committed, a move, and a lost or old disk.
//! The last faults strike in the very moment when the last member is in sync.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node, Value};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(2);

/// The choices of one story, which follow from its number.
pub(crate) struct Choices(pub u64);

impl Choices {
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 = (self.0.wrapping_mul(6_364_136_223_846_793_005)).wrapping_add(1);
        self.0 ^= self.0 >> 29;
        (self.0 >> 33) as usize % limit
    }

    pub fn some_of(&mut self, servers: &[u32], count: usize) -> Vec<u32> {
        let mut left = servers.to_vec();
        let pick = |_| left.swap_remove(self.below(left.len()));
        (0..count).map(pick).collect()
    }
}

fn are_in_sync_within(group: &mut Group, members: &[u32], span: Duration) -> bool {
    (0..span.as_millis() / STEP.as_millis()).any(|_| {
        group.wait(STEP);
        members.iter().all(|&it| group.is_in_sync(it))
    })
}

/// Mends the network and makes room, but only if the members do not get in sync without that.
fn await_recovery(group: &mut Group, members: &[u32]) {
    if !are_in_sync_within(group, members, 4 * SECOND) {
        group.heal();
        members.iter().for_each(|&it| group.set_full(it, false));
        let has_recovered = are_in_sync_within(group, members, 600 * SECOND);
        let states = Vec::from_iter(members.iter().map(|&it| group.sync_state(it)));
        assert!(has_recovered, "the members stay {states:?}");
    }
}

/// A sharer writes, and dies if that takes long. The simulator's checks know which it was.
fn write_briefly(group: &mut Group) -> Value {
    let writer = group.attach(Access::Shared);
    let written = group.begin_write(writer);
    group.wait(SECOND / 50);
    group.crash(writer);
    written
}

fn play(code: &str, f: usize, number: u64) {
    let mut choices = Choices(number);
    let mut group = Group::with_spares(code, 1);
    let mut members = Vec::from_iter(0..6 * f as u32);
    let spare = members.len() as u32;
    group.allow_refusals();
    if choices.below(2) == 0 {
        group.write();
    }
    let mut copies = Vec::from_iter(members.iter().map(|&it| Some(group.snapshot(it))));

    let left_out = choices.some_of(&members, f);
    if choices.below(3) == 0 {
        left_out.iter().for_each(|&it| group.fill_disk(it));
    }
    let slow = left_out.clone();
    group.lose(move |it| slow.contains(&it.server.0) && matches!(it.requester.node, Node::Host(_)));
    let mut values = vec![group.write()];
    group.wait(SECOND);
    if choices.below(2) == 0 {
        copies = Vec::from_iter(members.iter().map(|&it| Some(group.snapshot(it))));
    }

    let skipped = match choices.below(2) {
        0 => left_out,
        _ => choices.some_of(&members, f),
    };
    let flaws = Flaws {
        skipped: skipped.iter().map(|&it| it as u8).collect(),
        ..Flaws::default()
    };
    let (version, dead) = group.lying_write(group.rank_in(60), flaws);
    values.push(dead);
    let commit_at_a_few = |group: &mut Group, choices: &mut Choices, members: &[u32]| {
        let count = choices.below(2 * f + 1).saturating_sub(choices.below(2));
        group.send_lying_commits(&version, &choices.some_of(members, count));
        group.wait(STEP);
    };
    commit_at_a_few(&mut group, &mut choices, &members);

    let move_before = choices.below(3);
    for turn in 0..2 {
        for _ in 0..choices.below(2 * f + 1) {
            let ends = choices.some_of(&members, 2);
            let kind = [
                Kind::ListDigests,
                Kind::ListVersions,
                Kind::Fetch,
                Kind::Vouch,
            ]
            .get(choices.below(7))
            .copied();
            group.lose(move |it| {
                matches!(it.requester.node, Node::Server(from) if from.0 == ends[0])
                    && it.server.0 == ends[1]
                    && kind.is_none_or(|kind| kind == it.kind)
            });
        }
        let mut struck = choices.some_of(&members, f);
        if turn == move_before {
            let position = choices.below(members.len());
            group.begin_move(position as u8, spare);
            members[position] = spare;
            group.wait([STEP, SECOND / 10, 2 * SECOND][choices.below(3)]);
        }
        struck.retain(|it| members.contains(it));
        for &server in &struck {
            let copy = copies.get_mut(server as usize).and_then(Option::take);
            match choices.below(7) {
                0 | 1 => group.swap_disk(server, copy),
                2 | 3 => group.swap_disk(server, None),
                4 => group.rot_noncurrent_pieces(server),
                5 => group.rot_record(server),
                _ => {
                    group.restart_on_damaged_files(server);
                    group.wait(STEP * choices.below(50) as u32);
                    group.scrub(server);
                }
            }
        }
        if choices.below(3) == 0 {
            commit_at_a_few(&mut group, &mut choices, &members);
        }
        if choices.below(3) == 0 {
            values.push(write_briefly(&mut group));
        }
        // A server that is still faulty loses its record again, or its power.
        for &server in &struck {
            let next = choices.below(4);
            if next == 0 {
                group.stall_disk(server);
            }
            group.wait(STEP * choices.below(30) as u32);
            match next {
                0 => group.restart_without_unsynced(server),
                1 => group.restart(server),
                2 => group.rot_record(server),
                _ => {}
            }
        }
        await_recovery(&mut group, &members);
        group.drop_sources();
        if choices.below(3) == 0 {
            commit_at_a_few(&mut group, &mut choices, &members);
        }
    }

    if choices.below(3) == 0 {
        values.push(write_briefly(&mut group));
    }
    for server in choices.some_of(&members, f) {
        group.swap_disk(server, None);
    }
    group.heal();
    members.iter().for_each(|&it| group.set_full(it, false));
    await_recovery(&mut group, &members);
    assert!(values.contains(&group.read()));
}

/// A successor lies that it has superseded its source, which then takes the shard of a member that
/// is away, and deletes its own pieces. The other f − 1 faults are empty disks.
fn play_lying_successor(code: &str, f: usize, number: u64) {
    let mut choices = Choices(number);
    let mut group = Group::with_spares(code, 1);
    let members = Vec::from_iter(0..6 * f as u32);
    let (source, successor) = (0, members.len() as u32);

    let slow = choices.some_of(&members, f);
    group.lose(move |it| slow.contains(&it.server.0) && matches!(it.requester.node, Node::Host(_)));
    let mut values = vec![group.write()];
    let skipped = choices.some_of(&members, f);
    let flaws = Flaws {
        skipped: skipped.iter().map(|&it| it as u8).collect(),
        ..Flaws::default()
    };
    let (version, dead) = group.lying_write(group.rank_in(60), flaws);
    values.push(dead);
    let count = choices.below(2 * f + 2);
    group.send_lying_commits(&version, &choices.some_of(&members, count));
    group.wait(STEP);
    group.heal();

    let others = choices.some_of(&members[1..], f);
    let leaver = others[0];
    group.silence(leaver);
    group.begin_move(0, successor);
    group.wait([STEP, SECOND / 10, 2 * SECOND][choices.below(3)]);
    if choices.below(2) == 0 {
        values = vec![group.write(), dead];
    }
    group.compromise(successor);
    group.begin_further_move(leaver as u8, source);
    others[1..].iter().for_each(|&it| group.swap_disk(it, None));
    group.wait([STEP, 20 * SECOND][choices.below(2)]);

    group.heal();
    group.wait(60 * SECOND);
    assert!(values.contains(&group.read()));
}

fn play_many(story: fn(&str, usize, u64)) {
    for (code, f, count) in [("4+2", 1, 400), ("8+4", 2, 100)] {
        for number in 0..count {
            println!("story {number} at {code}");
            story(code, f, number);
        }
    }
}

#[test]
fn f_disks_may_be_lost_once_all_members_are_in_sync() {
    play_many(play);
}

#[test]
fn a_source_that_is_reused_on_a_liars_word_takes_no_write_with_it() {
    play_many(play_lying_successor);
}
