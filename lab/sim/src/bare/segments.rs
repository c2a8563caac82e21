//! Segments that few members store, while seats change hands, commits are late and holders lie.

use rand::Rng;
use rand::seq::IndexedRandom;
use stonework_index::lies::{self, Claim};
use stonework_index::{Stamp, Target};
use stonework_map::{Afterwards, Certified, Commit, Generation, LogId, Mark, Parts, Petition};

use super::Run;
use crate::{Action, Lie, NodeId, Servers, Site, Spread};

/// No change of the first blocks reaches this one.
const FAR_BLOCK: u64 = 40;

/// Gives a correct member's seat to a spare server, which joins the line.
fn replace(run: &mut Run) {
    let (former, joiner) = (run.line[1][0], run.other_half()[0]);
    run.story.replace(former as u8, joiner);
    run.line.push(vec![joiner]);
}

pub fn replace_among_writes(run: &mut Run) {
    use Action::*;
    let holder = run.story.takeover();
    run.corrupt();
    run.change(holder);
    let commit = run.delay(Site::Submit, Vec::new(), |run| run.maybe(Commit));
    let unreached = run.sixths(1);
    run.delay(Site::Put, unreached, |run| run.story.step(Large));
    if run.one_in(2) {
        run.story.hold(Site::Get, run.all());
    }

    replace(run);
    if run.one_in(3) {
        run.story.step(Kill);
    }
    run.story.go(commit);
    for _ in 0..run.rng.random_range(1..10) {
        let action = run.pick([Tidy, Tidy, Tidy, Tidy, Notify, Takeover]);
        run.story.step(action);
    }
}

/// The manager waits for the joiner's own report too, so only a joiner that lies tests the count of the others.
/// The earlier liars have reformed by then, and lack what they have signed for.
pub fn replace_by_a_liar(run: &mut Run) {
    use Action::{Large, Notify, Tidy};
    run.story.takeover();
    run.maybe(Tidy);
    run.corrupt_with(Lie::Deny);
    let unreached = run.sixths(1);
    run.delay(Site::Put, unreached, |run| run.story.step(Large));
    for server in run.line[0].clone().ids() {
        run.story.world.reform(server);
    }
    if !run.one_in(4) {
        run.story.hold(Site::Get, run.all());
    }

    replace(run);
    run.story.corrupt(run.line[6][0], Lie::Deny);
    for _ in 0..run.rng.random_range(4..10) {
        let action = run.pick([Tidy, Tidy, Notify]);
        run.story.step(action);
    }
}

/// A liar commits a segment with few receipts while the reports that free the former member come in.
pub fn commit_as_a_member_leaves(run: &mut Run) {
    let liar = run.story.lying_holder();
    run.corrupt();
    replace(run);
    let (spread, commits_first) = (spread(run), !run.one_in(4));
    let segment = run.story.lie(liar, async move |liar| {
        liar.petition(Petition::Refresh).await;
        if commits_first {
            liar.commit(2, &[]).await;
        }
        liar.store(3, 7, &spread).await
    });

    run.maybe(Action::Tidy);
    if !run.one_in(4) {
        run.story.hold(Site::Get, run.all());
    }
    (run.story).lie(liar, async move |liar| liar.commit(4, &[&segment]).await);
    run.story.step(Action::Tidy);
}

/// A pack or a commit is held up anywhere, while writes that may never end and snapshots pass it.
pub fn overtake_a_commit(run: &mut Run) {
    use Action::*;
    let holder = run.story.takeover();
    run.corrupt();
    for _ in 0..run.rng.random_range(1..4) {
        run.change(holder);
        run.maybe(Pack);
    }
    run.story.write(holder, FAR_BLOCK);
    let site = run.pick([Site::Put, Site::Put, Site::Amend, Site::Submit]);
    let action = run.pick([Commit, Commit, Pack, Large, Large]);
    let slow = run.delay(site, run.all(), |run| run.story.step(action));

    let are_writes_lost = run.one_in(2);
    for _ in 0..run.rng.random_range(1..5) {
        if are_writes_lost {
            let unreached = run.line[run.rng.random_range(0..5)..].concat();
            run.delay(Site::Append, unreached, |run| run.change(holder));
        } else {
            run.maybe(Pack);
            run.story.write(holder, FAR_BLOCK);
        }
    }
    match run.rng.random_range(0..6) {
        0 => run.story.ask_for_snapshot(),
        1 => run.story.commit(holder),
        2 => _ = run.delay(Site::Submit, Vec::new(), |run| run.story.step(Reopen)),
        _ => {}
    }
    if !run.one_in(3) {
        run.story.go(slow);
    }
    run.maybe(Tidy);
    run.story.takeover();
}

/// A lying holder's every request is well formed. It leaves out servers, stores rivals, and comes back
/// to segments and votes whose time has passed.
pub fn commit_as_a_liar(run: &mut Run) {
    run.story.takeover();
    let liar = run.story.lying_takeover();
    run.corrupt();
    let (mut stored, mut shelved) = (Vec::new(), None);
    let replaced_at = run.pick([1, 2, 2, 0]);

    for round in 1..run.rng.random_range(3..7) {
        if round == replaced_at {
            replace(run);
        }
        let (number, spread) = (2 * round + run.pick([0, 0, 0, 0, 0, 2]), spread(run));
        let (byte, reopens) = (run.rng.random(), run.one_in(8));
        stored.push(run.story.lie(liar, async move |liar| {
            liar.petition(Petition::Refresh).await;
            let segment = liar.store(number, byte, &spread).await;
            if reopens {
                liar.open().await;
            }
            segment
        }));
        if run.one_in(6) {
            run.story.ask_for_snapshot();
        }
        run.maybe(Action::Tidy);

        if run.one_in(6) {
            shelved = Some(draft(run, liar, 100, &stored));
            (run.story).lie(liar, async move |liar| {
                liar.commit(2 * round + 1, &[]).await
            });
        } else {
            let draft = draft(run, liar, 2 * round + 1, &stored);
            submit(run, liar, draft);
        }
    }
    if let Some(draft) = shelved {
        submit(run, liar, draft);
    }
    if run.one_in(2) {
        let future = future_mark(run);
        run.story.lie(liar, async move |liar| {
            let segment = liar.segment(future);
            liar.put(segment, Vec::new(), &Spread::all()).await
        });
        let holder = run.story.takeover();
        run.story.write_large(holder);
    }
}

/// A mark that the next holder may use. Its opening follows a notice and a fence, and perhaps the liar's release.
fn future_mark(run: &mut Run) -> Mark {
    Mark {
        generation: Generation(run.story.record().revision + run.pick([2, 3, 3, 4, 4, 5])),
        number: run.rng.random_range(1..4),
    }
}

fn submit(run: &mut Run, liar: NodeId, draft: Commit) {
    run.story.lie(liar, async |liar| liar.submit(draft).await);
    if run.one_in(4) {
        run.story.step(Action::Tidy);
    }
}

fn spread(run: &mut Run) -> Spread {
    let (count, junk) = (run.pick([0, 1, 2, 2, 2, 3, 5]), run.one_in(8));
    let omitted = match run.one_in(2) {
        true => run.line[run.line.len() - count..].concat(),
        false => run.sixths(count),
    };
    Spread {
        omitted: omitted.ids(),
        junk: run.sixths(junk.into()).ids(),
    }
}

/// Gets the votes for a commit, which mostly adds the newest segment.
fn draft(run: &mut Run, liar: NodeId, number: u64, stored: &[Certified]) -> Commit {
    let (newest, any) = (stored.last(), stored.choose(&mut run.rng));
    let added = run.pick([newest, newest, newest, any, None]).cloned();
    let dropped = any.filter(|_| run.one_in(4));
    let dropped = dropped.map(|it| (it.line.segment, it.line.live));
    run.story.lie(liar, async move |liar| {
        liar.petition(Petition::Refresh).await;
        let mark = liar.mark(number);
        let (mut change, certificates) = liar.change(mark, &Vec::from_iter(&added));
        change.drops.extend(dropped);
        let voted = liar.amend((change, certificates), &Spread::all()).await;
        liar.draft(mark, vec![voted])
    })
}

/// A liar leaves an index that speaks of the past or of the future, and that future then comes.
pub fn inherit_an_index(run: &mut Run) {
    use Action::*;
    let holder = run.story.takeover();
    run.story.patch(holder, 0..2048);
    let action = run.pick([Snapshot, Snapshot, Commit]);
    run.story.step(action);
    let liar = run.story.lying_holder();
    leave_an_index(run, liar);

    if run.one_in(2) {
        // The judge gives a sharer one era, so the liar's must have ended.
        if !run.story.record().is_idle() {
            run.story.step(Reclose);
            run.outwait();
        }
        return super::registers::close_under_a_write(run);
    }
    let holder = run.story.takeover();
    for _ in 0..3 {
        run.story.read(holder, 0);
        run.story.write(holder, 1);
        let action = run.pick([Commit, Commit, Delete]);
        run.story.step(action);
        run.maybe(Tidy);
    }
}

fn leave_an_index(run: &mut Run, liar: NodeId) {
    let past = run.story.segments().first().map(|it| it.line.segment);
    let future = future_mark(run);
    let revision = future.generation.0;
    let (kind, dropped) = (run.rng.random_range(0..3), Parts(run.pick([1, 1, 2, 3])));
    run.story.lie(liar, async move |liar| {
        let (mark, all, blocks) = (liar.mark(2), Spread::all(), liar.volume().blocks());
        let (segment, log, time) = (liar.segment(future), LogId(1000 * revision), u64::MAX);
        let page = match kind {
            0 => lies::stamps_page(64, Stamp { log, time }),
            _ => lies::page(1, &[(0..1, Target::Data { segment, first: 0 })], &[]),
        };
        let top = Claim {
            segment: liar.segment(mark),
            bytes: 0..page.len() as u32,
            level: 1,
            hint: 0,
        };
        let stored = liar.put(top.segment, page, &all).await;
        let (mut change, certificates) = liar.change(mark, &[&stored]);
        change.drops.extend(past.map(|it| (it, dropped)));
        let voted = liar.amend((change, certificates), &all).await;

        let mut commit = liar.draft(mark, vec![voted]);
        commit.afterwards = Afterwards::Release;
        match kind {
            0 => commit.root = lies::stamps_root(blocks, &top),
            1 => commit.root = lies::root(blocks, &top),
            _ => {}
        }
        liar.submit(commit).await;
    });
}
