//! Sends the requests that cost a server most, as fast as it takes them, and throws the answers away.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use stonework_map::Position;
use stonework_protocol::wire::Ask;

use super::Rogue;

/// It keeps this much waiting for each server, on top of what the kernel holds.
const BACKLOG_BYTES: usize = 256 << 10;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    let ends = Instant::now() + rogue.plan.duration;
    while Instant::now() < ends {
        for to in rogue.everyone() {
            let link = rogue.network.links.reach(&rogue.group.members[usize::from(to)].endpoint);
            if link.is_some_and(|link| rogue.network.links.queued_bytes(link) < BACKLOG_BYTES) {
                volley(rogue, to).into_iter().for_each(|ask| _ = rogue.send(to, ask));
            }
        }
        rogue.listen(Instant::now() + Duration::from_millis(1))?;
    }
    Ok(())
}

fn volley(rogue: &mut Rogue, to: Position) -> Vec<Ask> {
    let (run, held, mut unheld) = (rogue.longest_run(), rogue.sound_draft(1), rogue.sound_draft(1));
    unheld.version.first = run.first;
    unheld.version.digests = (0..run.count).map(|_| stonework_seal::SealDigest(rogue.rng.random())).collect();
    let wanted = unheld.version.versions().map(|(block, version)| (block.index, version)).collect();
    vec![
        rogue.show(),
        Ask::Read { run, with_pieces: true },
        Ask::Prepare { version: held.version, pieces: held.pieces[usize::from(to)].clone() },
        Ask::Fetch { extent: run.extent(), wanted },
        Ask::Scan { volume: rogue.volume.id, from: 0, until: rogue.volume.extent_count() },
        Ask::Commit { version: unheld.version.clone(), secret: unheld.secret, tags: Vec::new() },
        // This one sets the server asking all its peers.
        Ask::Vouch { version: unheld.version, secret: unheld.secret },
    ]
}
