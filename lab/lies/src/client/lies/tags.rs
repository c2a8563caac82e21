//! Tries to make every member drop a block's true entry, with forged or misused tags.
//!
//! The members are given higher entries, each of which too few hold to decode it. If those became
//! floors, the block could not be read. A member answers every `Collect` alike, so the readers that
//! come afterwards decide whether the attack has worked.

use anyhow::Result;
use rand::Rng;
use stonework_map::Position;
use stonework_wire::Tag;

use super::Sharer;
use crate::client::sharer::{Draft, Tags};

pub(super) fn forge(sharer: &mut Sharer) -> Result<()> {
    type Forgery<'a> = &'a dyn Fn((Position, Tag), Position) -> (Position, Tag);
    let (junk, width) = (sharer.rng.random(), sharer.code().width() as Position);
    let forgeries: [Forgery; 5] = [
        &|_, from| (from, junk),
        &|(_, good), from| (from, good),
        &|good, _| good,
        &|(_, good), from| (Position::MAX - from, good),
        &|_, from| (from, Tag::default()),
    ];

    for (draft, tags) in scatter(sharer)? {
        for forgery in forgeries {
            sharer.collect(&draft, |sharer, to| {
                let good = sharer.tags_for(&tags, to);
                let model = good.first().copied().unwrap_or_default();
                let given = |from| good.iter().copied().find(|tag| tag.0 == from);
                Vec::from_iter((0..width).map(|from| given(from).unwrap_or(forgery(model, from))))
            })?;
        }
    }
    Ok(())
}

/// It gets every member's tags for one entry, and shows them for the others. Then it shows the tags
/// of all those entries together, to the right members and to the wrong ones.
pub(super) fn replay(sharer: &mut Sharer) -> Result<()> {
    let (value, width) = (&sharer.plan.values[0], sharer.code().width() as Position);
    sharer.report().may_have_written.push(value.clone());
    let whole = sharer.sound_draft(value)?;
    let of_whole = sharer.store(&whole, &sharer.log_members())?;

    let scattered = scatter(sharer)?;
    let mixed: Tags = scattered
        .iter()
        .flat_map(|(_, tags)| tags.clone())
        .collect();
    for (draft, own) in scattered {
        for (mut tags, shift) in [
            (of_whole.clone(), 0),
            (mixed.clone(), 0),
            (mixed.clone(), 1),
        ] {
            tags.extend(own.clone());
            sharer.collect(&draft, |sharer, to| {
                sharer.tags_for(&tags, (to + shift) % width)
            })?;
        }
    }
    Ok(())
}

/// Gives each k − 1 members an entry of their own. The tags include the league's.
fn scatter(sharer: &mut Sharer) -> Result<Vec<(Draft, Tags)>> {
    let (value, mut scattered) = (&sharer.plan.values[1], Vec::new());
    let mut draft = sharer.sound_draft(value)?;
    for holders in sharer.log_members().chunks(sharer.code().data() - 1) {
        draft.time = draft.time.wrapping_add(1);
        let mut tags = sharer.store(&draft, holders)?;
        sharer.collude(&draft, &mut tags);
        scattered.push((draft.clone(), tags));
    }
    Ok(scattered)
}
