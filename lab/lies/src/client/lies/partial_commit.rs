//! Prepares at no more servers than it needs, commits at fewer than m, and leaves.

use anyhow::Result;
use rand::Rng;

use super::Rogue;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    let (code, draft) = (rogue.code(), rogue.sound_draft(0));
    let holders = rogue.victims(code.data() + code.faults() - rogue.league.len());
    let mut tags = rogue.prepare(&draft, &holders)?;
    rogue.collude(&draft, &mut tags)?;
    rogue.may_write();
    // Drawn afresh, so that some may be committing a version that they were never sent.
    let count = rogue.rng.random_range(1..code.data());
    let few = rogue.victims(count);
    rogue.commit(&draft, &tags, &few).map(drop)
}
