//! Prepares long runs again and again, and never commits one, so as to fill the servers with
//! pending versions.
//!
//! The steward collects abandoned versions in a new generation, which fences this client. So the
//! client keeps many Prepares in flight, to reach its quota before that, and opens the volume again
//! if it is fenced all the same.

use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use stonework_protocol::wire::RequestBody;

use super::LyingClient;

const PREPARES_IN_FLIGHT: usize = 16;

pub(super) fn tell(client: &mut LyingClient) -> Result<()> {
    let (run, code, started) = (client.longest_run(), client.code(), Instant::now());
    let sealed = code.seal(
        client.layout.block_len(),
        &client.plan.values[1].repeat(run.count.into()),
    );
    let pieces: Vec<Bytes> = sealed.pieces.into_iter().map(Bytes::from).collect();
    while started.elapsed() < client.plan.duration
        && client.report.over_quota < code.width() - code.faults()
    {
        let draft = client.draft_run(run.first, sealed.digests.clone(), pieces.clone());
        client.prepare(&draft, &client.everyone())?;
        if client.is_fenced {
            client.reopen(started + client.plan.duration);
            continue;
        }

        // The next round hears the answers to these.
        for _ in 1..PREPARES_IN_FLIGHT {
            let version = client
                .draft_run(run.first, sealed.digests.clone(), Vec::new())
                .version;
            for (to, pieces) in client.everyone().into_iter().zip(&pieces) {
                client.send(
                    to,
                    RequestBody::Prepare {
                        version: version.clone(),
                        pieces: pieces.clone(),
                        endorsements: Vec::new(),
                    },
                );
            }
        }
    }
    Ok(())
}
