//! The right fragments and hashes, under fingerprints that are not theirs.

use anyhow::Result;
use rand::Rng;

use super::Rogue;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    let data = rogue.code().data();
    let one = rogue.rng.random_range(0..data);
    // Two equal changes cancel in the first parity fragment, whose server then has no reason to object.
    for wrong in [(0..data).collect(), vec![one], vec![one, (one + 1) % data]] {
        spoil(rogue, &wrong)?;
    }
    Ok(())
}

fn spoil(rogue: &mut Rogue, wrong: &[usize]) -> Result<()> {
    let (block, layout, code) = (&rogue.plan.values[1], rogue.layout, rogue.code());
    let fragments = layout.encode(block);
    let mut seal = layout.seal(&layout.hashes(&fragments), block);
    wrong.iter().for_each(|at| seal[code.hash_list_len() + 16 * at] ^= 1);
    let draft = rogue.draft(&seal, &fragments);
    let mut givers = rogue.write(&draft)?;
    givers.retain(|&at| wrong.contains(&at.into()) || usize::from(at) > code.data());
    rogue.breach("a fragment under a wrong fingerprint", givers);
    Ok(())
}
