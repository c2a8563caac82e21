//! Sends the requests that cost a server most, as fast as the server accepts them, and discards the
//! responses.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use stonework_map::Position;
use stonework_protocol::wire::RequestBody;

use super::LyingClient;

/// It keeps this much waiting for each server, on top of what the kernel holds.
const BACKLOG_BYTES: usize = 256 << 10;

pub(super) fn tell(client: &mut LyingClient) -> Result<()> {
    let ends = Instant::now() + client.plan.duration;
    while Instant::now() < ends {
        for to in client.everyone() {
            let link = client
                .network
                .links
                .reach(&client.group.members[usize::from(to)].endpoint);
            if link.is_some_and(|link| client.network.links.queued_bytes(link) < BACKLOG_BYTES) {
                batch(client, to)
                    .into_iter()
                    .for_each(|ask| _ = client.send(to, ask));
            }
        }
        client.listen(Instant::now() + Duration::from_millis(1))?;
    }
    Ok(())
}

fn batch(client: &mut LyingClient, to: Position) -> Vec<RequestBody> {
    let (run, held, mut unheld) = (
        client.longest_run(),
        client.sound_draft(1),
        client.sound_draft(1),
    );
    unheld.version.first = run.first;
    unheld.version.digests = (0..run.count)
        .map(|_| stonework_seal::SealDigest(client.rng.random()))
        .collect();
    let wanted = unheld
        .version
        .versions()
        .map(|(block, version)| (block.index, version))
        .collect();
    vec![
        client.show(),
        RequestBody::Read {
            run,
            with_pieces: true,
        },
        RequestBody::Prepare {
            version: held.version,
            pieces: held.pieces[usize::from(to)].clone(),
            endorsements: Vec::new(),
        },
        RequestBody::Fetch {
            extent: run.extent(),
            wanted,
        },
        RequestBody::Scan {
            volume: client.volume.id,
            from: 0,
            until: client.volume.extent_count(),
        },
        RequestBody::Commit {
            version: unheld.version.clone(),
            secret: unheld.secret,
            tags: Vec::new(),
        },
        // This one sets the server asking all its peers.
        RequestBody::Vouch {
            version: unheld.version,
            secret: unheld.secret,
        },
    ]
}
