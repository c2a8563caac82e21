//! A joining member counts a source that stands in among those on whose word it adopts a version
//! (H13). That must let no dead write escape a close, and lose no block.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_protocol::IncarnationNotice;
use stonework_protocol::wire::{DigestKey, RequestBody};

use crate::losses_after_recovery::Choices;

const SECOND: Duration = Duration::from_secs(1);

/// Server 0 and a few others have committed a dead write, and server 0 is replaced. The liars second
/// the write to members, and hide it from clients. The joining member hears only some of its peers,
/// and so do the close and the first read. Returns whether it adopted the write before the close.
fn play(code: &str, f: usize, further_commits: usize, number: u64) -> bool {
    let mut choices = Choices(number);
    let mut group = Group::new(code);
    let joiner = 6 * f as u32;
    if choices.below(2) == 0 {
        group.write();
        group.wait(SECOND);
    }
    let peers = choices.some_of(&Vec::from_iter(1..joiner), 6 * f - 1);
    let (liars, correct) = peers.split_at(f);
    let (skipped, holders) = correct.split_at(f);
    let flaws = Flaws {
        skipped: skipped.iter().map(|&it| it as u8).collect(),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    let committers = [
        &[0],
        &holders[..2 * f - 1 + further_commits - choices.below(2)],
    ]
    .concat();
    group.send_lying_commits(&version, &committers);
    group.wait(SECOND / 100);

    let (liar, notice) = (group.compromise(liars[0]), IncarnationNotice::default());
    let (extent, volume) = (group.block().extent, group.block().extent.volume);
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let read = RequestBody::Read {
        run: version.run(),
        with_pieces: false,
    };
    let client = group.ephemeral(Access::Exclusive);
    let report = group.ask(&client, skipped[0], read);
    let list = RequestBody::ListAbandoned { volume, limit: 0 };
    let empty_list = group.ask(&client, skipped[0], list);
    let page = group.ask(&liar, 0, digests);
    let listing = group.ask(&liar, 0, RequestBody::ListVersions { notice, extent });
    liars[1..].iter().for_each(|&it| _ = group.compromise(it));
    group.play(liars[0], move |request| {
        let answer = match request.body {
            RequestBody::ListDigests { .. } => &page,
            RequestBody::ListVersions { .. } => &listing,
            RequestBody::Read { .. } => &report,
            RequestBody::ListPending { .. } => &empty_list,
            _ => return Vec::new(),
        };
        vec![(request.id, answer.clone())]
    });

    // Only the joining member compares versions, and no member can finish the write by a Vouch.
    let count = choices.below(2 * f);
    let overlooked = choices.some_of(correct, count);
    group.lose(move |it| match (it.requester.node, it.kind) {
        (Node::Server(_), Kind::Vouch) => true,
        (Node::Server(from), Kind::ListDigests | Kind::ListVersions) => {
            from.0 != joiner || overlooked.contains(&it.server.0)
        }
        _ => false,
    });
    let is_close_first = choices.below(2) == 0;
    if !is_close_first {
        group.begin_move(0, joiner);
        group.wait(3 * SECOND);
    }

    let adopted = group.committed(joiner);
    let unheard = choices.some_of(correct, f);
    group.lose(move |it| it.kind == Kind::ListPending && unheard.contains(&it.server.0));
    group.lose(move |it| it.kind == Kind::Read && committers.contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    if is_close_first {
        group.wait(SECOND);
        group.begin_move(0, joiner);
    }
    group.wait(3 * SECOND);

    // The checks judge the two reads together.
    group.heal();
    group.end(holder).unwrap();
    group.wait(60 * SECOND);
    group.read_as(holder);
    adopted.is_some_and(|it| it.rank == version.rank)
}

#[test]
fn no_mixture_lets_a_write_escape_a_close() {
    for (code, f, count) in [("4+2", 1, 120), ("8+4", 2, 40)] {
        let adoptions = |further_commits| {
            let adopted = (0..count).filter(|&number| {
                println!("story {number} at {code}, with {further_commits} further commits");
                play(code, f, further_commits, number)
            });
            adopted.count()
        };
        // Without a further commit, there are at most 3f reports.
        assert_eq!(adoptions(0), 0);
        assert_ne!(adoptions(1), 0);
    }
}
