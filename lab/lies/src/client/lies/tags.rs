//! Tries to commit versions that fewer than m+f servers hold, with forged or misused tags. A commit
//! that went through would leave a block that nobody can read.
//!
//! A server also acknowledges a commit below its committed version, so an acknowledgement does not
//! prove that the attack worked. The readers that come afterwards decide that.

use anyhow::Result;
use rand::Rng;
use stonework_map::Position;
use stonework_protocol::RunVersion;
use stonework_protocol::tag::Tag;

use super::LyingClient;
use crate::client::lying_client::{Draft, tags_for};

/// Even with the league's tags, the liar has one valid tag too few. It tries every way to make up
/// the number.
pub(super) fn forge(client: &mut LyingClient) -> Result<()> {
    let (draft, everyone) = (client.sound_draft(1), client.everyone());
    let holders = client.victims(client.code().data() - 1);
    let mut tags = client.prepare(&draft, &holders)?;
    client.collude(&draft, &mut tags)?;
    let others: Vec<Position> = everyone
        .iter()
        .copied()
        .filter(|at| !tags.contains_key(at))
        .collect();
    let mac = client.rng.random();
    // A forgery names its giver's true start, so that only its MAC gives it away.
    let starts = Vec::from_iter(everyone.iter().map(|&at| client.start_of(at)));
    let in_the_name_of = |from: Position, mac| Tag {
        from,
        start: starts[usize::from(from)],
        mac,
    };
    let forgeries: [&dyn Fn(Tag, Position) -> Tag; 5] = [
        &|_, from| in_the_name_of(from, mac),
        &|good, from| in_the_name_of(from, good.mac),
        &|good, _| good,
        &|good, from| Tag {
            from: Position::MAX - from,
            ..good
        },
        &|_, from| in_the_name_of(from, [0; 16]),
    ];
    for forgery in forgeries {
        client.commit_with(&draft, &everyone, |to| {
            let good = tags_for(&tags, to);
            let forged = good
                .first()
                .into_iter()
                .flat_map(|&model| others.iter().map(move |&from| forgery(model, from)));
            good.iter().copied().chain(forged).collect()
        })?;
    }
    Ok(())
}

/// It gets every member's tag for one version, and shows them for others that differ in one
/// respect.
pub(super) fn replay(client: &mut LyingClient) -> Result<()> {
    let (tagged, other, everyone) = (
        client.sound_draft(1),
        client.sound_draft(0),
        client.everyone(),
    );
    let mut elsewhere = tagged.clone();
    elsewhere.version.first.index ^= 1;
    elsewhere.version.rank.timestamp += 1;
    let (here, there) = (
        client.prepare(&tagged, &everyone)?,
        client.prepare(&elsewhere, &everyone)?,
    );
    let changed = |version: RunVersion, secret| Draft {
        version,
        secret,
        pieces: Vec::new(),
    };
    let version = || tagged.version.clone();
    let replays = [
        (
            changed(
                RunVersion {
                    digests: other.version.digests.clone(),
                    ..version()
                },
                tagged.secret,
            ),
            &here,
        ),
        (
            changed(
                RunVersion {
                    rank: other.version.rank,
                    ..version()
                },
                tagged.secret,
            ),
            &here,
        ),
        (
            changed(
                RunVersion {
                    secret_hash: other.version.secret_hash,
                    ..version()
                },
                other.secret,
            ),
            &here,
        ),
        (
            changed(
                RunVersion {
                    first: client.block,
                    ..elsewhere.version
                },
                tagged.secret,
            ),
            &there,
        ),
        (changed(version(), other.secret), &here),
    ];
    for (draft, tags) in replays {
        let mut tags = tags.clone();
        client.collude(&draft, &mut tags)?;
        client.commit(&draft, &tags, &everyone)?;
    }
    // The right tags for the right version, each shown to the wrong member.
    let width = everyone.len() as Position;
    client
        .commit_with(&tagged, &everyone, |to| tags_for(&here, (to + 1) % width))
        .map(drop)
}
