//! Shared entries whose fragments do not all match their seal.
//!
//! One with fewer than k consistent fragments must never be read. One that is false only for members
//! that a write can do without takes effect, and reads as the first value.

use anyhow::Result;
use bytes::Bytes;
use rand::Rng;
use stonework_map::{Grain, Position};
use stonework_seal::{EntrySeal, lies};

use super::Sharer;

pub(super) fn mixed_blocks(sharer: &mut Sharer) -> Result<()> {
    let code = sharer.code();
    write_twice(sharer, "a fragment of another block", |values, strays| {
        lies::entry_with_strays(code, values, strays)
    })
}

pub(super) fn junk_hashes(sharer: &mut Sharer) -> Result<()> {
    let code = sharer.code();
    write_twice(sharer, "a fragment of junk", |[value, _], junk| {
        lies::entry_with_junk(code, &[value], junk)
    })
}

/// `seal` seals the first of two values, falsely at the given positions.
fn write_twice(
    sharer: &mut Sharer,
    what: &str,
    seal: impl Fn([&[u8]; 2], &[Position]) -> (EntrySeal, Vec<Bytes>),
) -> Result<()> {
    let (code, [first, second]) = (sharer.code(), &sharer.plan.values);
    let too_many = sharer.some_members(code.width() - code.data() + 1);
    let few = sharer.dispensable_members();
    sharer.report().may_have_written.push(first.clone());
    let [first, second] = &[first, second].map(|value| sharer.encrypt(Grain::Sector, value));

    for (values, wronged) in [
        ([&second[..], first], too_many),
        ([&first[..], second], few),
    ] {
        let draft = sharer.draft(seal(values, &sharer.positions(&wronged)))?;
        let takers = sharer.write_falsely(&draft)?.into_iter();
        sharer.breach(what, takers.filter(|taker| wronged.contains(taker)));
    }
    Ok(())
}

/// Two equal changes may cancel in a parity fragment, whose member then has no reason to object. But
/// no k fragments agree with false fingerprints.
pub(super) fn wrong_fingerprints(sharer: &mut Sharer) -> Result<()> {
    let (data, plan) = (sharer.code().data() as Position, sharer.plan);
    let one = sharer.rng.random_range(0..data);
    for wrong in [(0..data).collect(), vec![one], vec![one, (one + 1) % data]] {
        let mut draft = sharer.sound_draft(&plan.values[1])?;
        (wrong.iter()).for_each(|&at| lies::spoil_fingerprint(&mut draft.seal, at));

        let takers = sharer.write_falsely(&draft)?;
        let is_wronged = (sharer.positions(&takers).iter()).any(|at| wrong.contains(at));
        if is_wronged || takers.len() >= data.into() {
            sharer.breach("a fragment under a wrong fingerprint", takers);
        }
    }
    Ok(())
}
