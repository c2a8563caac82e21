//! N930: a server lies from the moment that it joins, and tells only one peer of its first start. When
//! it is correct again, it takes its next start for the first. That peer still counts its false tags,
//! so the server must not be in sync without that peer's word.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Node};
use stonework_protocol::tag::Tag;
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Positions, RunVersion};

const SECOND: Duration = Duration::from_secs(1);
/// The peer that is told.
const DUPE: u32 = 3;

/// The joiner gives the dupe a tag for a version that it does not hold, and is then correct.
fn lie_and_reform(group: &mut Group, joiner: u32, version: &RunVersion) -> Vec<Tag> {
    let mine = Some(group.notice(joiner, 1));
    group.play(joiner, move |request| match request.body {
        RequestBody::AnnounceIncarnation { notice } => {
            let response = ResponseBody::IncarnationRecorded {
                yours: notice,
                mine,
                is_confirmed: false,
                starts: Vec::new(),
                record: None,
            };
            vec![(request.id, response)]
        }
        _ => Vec::new(),
    });
    group.lose(move |it| it.server.0 == joiner && !is_from(it.requester.node, DUPE));
    group.begin_move(0, joiner);
    group.wait(30 * SECOND);
    let tags = group.tags_for(version, DUPE);

    group.heal();
    group.lose(move |it| {
        [(joiner, DUPE), (DUPE, joiner)]
            .into_iter()
            .any(|(from, to)| is_from(it.requester.node, from) && it.server.0 == to)
    });
    group.reform(joiner);
    group.resend_group(joiner);
    tags
}

fn is_from(node: Node, server: u32) -> bool {
    matches!(node, Node::Server(it) if it.0 == server)
}

#[test]
fn a_former_liars_false_first_start_does_not_add_to_the_next_fault() {
    for (code, data, faults) in [("4+2", 4, 1), ("8+4", 8, 2)] {
        let joiner = data + 2 * faults;
        let mut group = Group::new(code);
        let flaws = Flaws {
            skipped: Positions::all(joiner as usize),
            ..Flaws::default()
        };
        let (version, late) = group.lying_write(group.rank_in(600), flaws);
        let mut tags = lie_and_reform(&mut group, joiner, &version);
        group.wait(60 * SECOND);
        assert!(group.lacks_nothing(joiner));
        if !group.is_in_sync(joiner) {
            group.heal();
            group.wait(30 * SECOND);
        }
        assert!(group.is_in_sync(joiner));

        // Both writes leave out the last f members, and the dupe commits the second.
        let holders = 1..data + faults;
        group.lose(move |it| (data + faults..joiner).contains(&it.server.0));
        let acknowledged = group.write();
        let writer = group.ephemeral(Access::Shared);
        for server in holders {
            let prepare = RequestBody::Prepare {
                version: version.clone(),
                pieces: group.whole_piece(&version, server as u8),
                endorsements: Vec::new(),
            };
            group.ask(&writer, server, prepare);
        }
        tags.extend(group.tags_for(&version, DUPE));
        let RequestBody::Vouch { version, secret } = group.vouch(&version) else {
            unreachable!("that makes a Vouch");
        };
        let commit = RequestBody::Commit {
            version,
            secret,
            tags,
        };
        group.ask(&writer, DUPE, commit);

        (1..=faults).for_each(|server| group.swap_disk(server, None));
        group.heal();
        group.wait(60 * SECOND);
        assert!([acknowledged, late].contains(&group.read()));
    }
}

/// A known issue (P27). The joiner sees just what it sees above, if the dupe is cut off from all its peers.
#[test]
#[should_panic(expected = "server 6 is still unconfirmed")]
fn a_replacement_gets_in_sync_beside_a_dead_member() {
    let mut group = Group::new("4+2");
    group.write();
    group.silence(DUPE);
    group.silence(0);
    group.begin_move(0, 6);
    group.wait(300 * SECOND);
    assert!(group.lacks_nothing(6));
    assert!(group.is_in_sync(6), "server 6 is still unconfirmed");
}
