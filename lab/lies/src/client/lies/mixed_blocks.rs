//! Fragments of two blocks under one seal, every hash right, so that different sets of m would decode differently.

use anyhow::Result;
use stonework_seal::SealDigest;

use super::Rogue;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    mix_with_a_trim(rogue)?;
    // Half and half must be refused. With no more strays than the write can spare it goes through, as the first block.
    mix(rogue, rogue.code().width() / 2)?;
    rogue.may_write();
    mix(rogue, rogue.code().faults())
}

fn mix(rogue: &mut Rogue, count: usize) -> Result<()> {
    let ([block, other], layout) = (&rogue.plan.values, rogue.layout);
    let (mut fragments, others) = (layout.encode(block), layout.encode(other));
    let mut strays = rogue.league_and(count);
    strays.retain(|&at| fragments[usize::from(at)] != others[usize::from(at)]);
    for at in strays.iter().map(|&at| usize::from(at)) {
        fragments[at].clone_from(&others[at]);
    }
    let draft = rogue.draft(&layout.seal(&layout.hashes(&fragments), block), &fragments);
    let givers = rogue.write(&draft)?;
    rogue.breach("a fragment of another block", strays.into_iter().filter(|at| givers.contains(at)));
    Ok(())
}

/// A run of a trim and a write has pieces of two lengths. A server that cut them evenly would store half a piece.
fn mix_with_a_trim(rogue: &mut Rogue) -> Result<()> {
    let mut draft = rogue.sound_draft(1);
    draft.version.first.index &= !1;
    draft.version.digests.insert(usize::from(rogue.block.index.is_multiple_of(2)), SealDigest::EMPTY);
    let givers = rogue.write(&draft)?;
    rogue.breach("a run that mixes a trim with a write", givers);
    Ok(())
}
