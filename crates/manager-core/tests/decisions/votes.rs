//! A commit's votes are checked ahead, on other threads, and anything may happen meanwhile.

use stonework_control::RefusalKind;
use stonework_control::message::{NodeRequest, Request};
use stonework_map::*;

use crate::world::*;

/// A commit of `v` with just enough votes.
fn voted_commit(world: &mut World) -> Commit {
    let Credentials { volume, groups, .. } = world.credentials("v");
    let mut commit = Commit {
        after: volume.view.commit,
        mark: Mark {
            generation: volume.generation,
            number: 1 << 20,
        },
        root: Vec::new(),
        catalogs: vec![VotedCatalog {
            group: groups[0].id,
            catalog: CatalogRoot::default(),
            pinned: Pinned::default(),
            votes: Certificate::default(),
        }],
        epochs: Vec::new(),
        pins: Vec::new(),
        afterwards: Afterwards::Continue,
        lost_entries: 0,
        flattened_blocks: 0,
        barrier: None,
        repair: Default::default(),
        loan: Default::default(),
    };
    let vote = commit.vote(volume.id, &commit.catalogs[0]);
    for (position, index) in (0..5).zip(world.group_of("v")) {
        let signature = vote.sign(&world.servers[index].key, position, groups[0].epoch);
        commit.catalogs[0].votes.0.push(signature);
    }
    commit
}

fn request(world: &mut World, commit: &Commit) -> Request {
    let attachment = world.find(A, "v").unwrap().attachment;
    Request::Node(NodeRequest::Petition {
        attachment: attachment.id,
        volume: attachment.volume,
        petition: Petition::Commit(commit.clone().into()),
    })
}

fn post(world: &mut World, commit: &Commit) -> u64 {
    let request = request(world, commit);
    world.post("a", request)
}

fn is_taken(world: &mut World, commit: &Commit) -> bool {
    world.run(SECOND);
    (world.records.values()).any(|it| it.view.mark == commit.mark)
}

#[test]
fn a_forged_vote_does_not_count() {
    let mut world = World::with_volume(6);
    let commit = voted_commit(&mut world);
    let forgeries: [fn(&mut VotedCatalog); 3] = [
        |it| it.votes.0[4].signature[0] ^= 1,
        |it| it.votes.0[4] = it.votes.0[3],
        |it| it.catalog.parts += 1,
    ];
    for forge in forgeries {
        let mut forged = commit.clone();
        forge(&mut forged.catalogs[0]);
        post(&mut world, &forged);
        assert!(
            !is_taken(&mut world, &forged),
            "a promise is broken: Wrong: a commit lacks its votes"
        );
    }
    post(&mut world, &commit);
    assert!(is_taken(&mut world, &commit));
}

#[test]
fn a_host_that_is_detached_during_the_check_commits_nothing() {
    let mut world = World::with_volume(6);
    let commit = voted_commit(&mut world);
    world.manager.pause_vote_checks(true);
    let link = post(&mut world, &commit);
    world.detach("v");

    world.manager.pause_vote_checks(false);
    assert_eq!(world.answer(link), Err(RefusalKind::NotAttached));
    assert!(!is_taken(&mut world, &commit));
}

#[test]
fn a_late_check_is_not_taken_for_the_next_request_on_its_link() {
    let mut world = World::with_volume(6);
    let commit = voted_commit(&mut world);
    world.manager.pause_vote_checks(true);
    let link = post(&mut world, &commit);
    assert_eq!(world.answer(link), Err(RefusalKind::Unavailable));

    let mut unvoted = commit.clone();
    unvoted.catalogs[0].votes.0.clear();
    let next = request(&mut world, &unvoted);
    world.post_on(link, "a", next);
    world.manager.pause_vote_checks(false);
    world.answer(link).unwrap();
    assert!(!is_taken(&mut world, &commit));
}

#[test]
fn a_host_that_drops_its_links_queues_only_a_few_checks() {
    let mut world = World::with_volume(6);
    let commit = voted_commit(&mut world);
    world.manager.pause_vote_checks(true);
    for _ in 0..8 {
        let link = post(&mut world, &commit);
        (world.manager).handle_link_down(link, key("a").public(), world.now);
    }
    post(&mut world, &commit);
    assert!(is_taken(&mut world, &commit));
}
