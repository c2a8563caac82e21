//! Prepares one write at every server and a higher one at too few, commits neither, and has the
//! generation closed.
//!
//! The closer must wait for neither write, and neither may ever be read.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::LyingClient;
use crate::client::honest_client::HonestClient;

const BYSTANDER: &str = "liar-bystander";

/// How long it waits for the close. A close that takes longer goes on without it.
const MAX_WAIT_FOR_CLOSE: Duration = Duration::from_secs(30);

pub(super) fn tell(client: &mut LyingClient) -> Result<()> {
    let (mut decodable, mut undecodable) = (client.sound_draft(0), client.sound_draft(1));
    decodable.version.rank.timestamp |= 1;
    undecodable.version.rank.timestamp = decodable.version.rank.timestamp + 2;

    client.prepare(&decodable, &client.everyone())?;
    let too_few = client.league_and(client.code().faults());
    client.prepare(&undecodable, &too_few)?;

    // A sharer cannot ask for a close, but the detaching of another one brings that about.
    let (target, volume) = (client.target, &client.plan.volume);
    HonestClient::join(target, BYSTANDER, volume)?;
    target.admin()?.detach(volume, Some(BYSTANDER))?;
    client.reopen(Instant::now() + MAX_WAIT_FOR_CLOSE);
    Ok(())
}
