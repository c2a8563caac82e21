//! Prepares long runs, again and again, and never commits one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use stonework_protocol::wire::Ask;

use super::Rogue;

/// Well within the servers' default age for a sweep. A hoarder that let its versions go would reach its quota only on a
/// network that can carry all of it in that time.
const RENEW_AFTER: Duration = Duration::from_secs(8);
/// More than one, so that the renewals keep up with the hoard however large it is.
const RENEWALS_IN_A_ROUND: usize = 16;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    let (run, code, started) = (rogue.longest_run(), rogue.code(), Instant::now());
    let sealed = code.seal(rogue.layout.block_len(), &rogue.plan.values[1].repeat(run.count.into()));
    let pieces: Vec<Bytes> = sealed.pieces.into_iter().map(Bytes::from).collect();
    let mut renewals = VecDeque::new();
    while started.elapsed() < rogue.plan.duration && rogue.report.over_quota < code.width() - code.faults() {
        let draft = rogue.draft_run(run.first, sealed.digests.clone(), pieces.clone());
        rogue.prepare(&draft, &rogue.everyone())?;
        // A Vouch carries no data. It shows the secret, but no correct server commits on that or passes it on.
        renewals.push_back((Instant::now(), Ask::Vouch { version: draft.version, secret: draft.secret }));
        for _ in 0..RENEWALS_IN_A_ROUND {
            let Some((_, vouch)) = renewals.pop_front_if(|(since, _)| since.elapsed() >= RENEW_AFTER) else { break };
            rogue.everyone().into_iter().for_each(|to| _ = rogue.send(to, vouch.clone()));
            renewals.push_back((Instant::now(), vouch));
        }
    }
    Ok(())
}
