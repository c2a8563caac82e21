//! A seal whose hashes for some positions are those of nothing. Their servers can never hold a consistent fragment.

use anyhow::Result;
use rand::Rng;

use super::Rogue;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    seal_with_junk(rogue, 1, rogue.code().faults() + 1)?;
    rogue.may_write();
    seal_with_junk(rogue, 0, rogue.code().faults())
}

fn seal_with_junk(rogue: &mut Rogue, value: usize, count: usize) -> Result<()> {
    let (block, layout) = (&rogue.plan.values[value], rogue.layout);
    let fragments = layout.encode(block);
    let (mut hashes, junk) = (layout.hashes(&fragments), rogue.league_and(count));
    junk.iter().for_each(|&at| hashes[usize::from(at)] = rogue.rng.random());
    let draft = rogue.draft(&layout.seal(&hashes, block), &fragments);
    let givers = rogue.write(&draft)?;
    rogue.breach("a fragment under a junk hash", junk.into_iter().filter(|at| givers.contains(at)));
    Ok(())
}
