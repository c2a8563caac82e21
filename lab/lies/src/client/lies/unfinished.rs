//! Shared writes that reach no quorum, as those of a client that crashes.

use anyhow::Result;
use bytes::Bytes;
use rand::Rng;
use stonework_lab_lying_host::false_announcements;
use stonework_log::replica::MAX_UNCHECKED_NUMBER;
use stonework_map::SECTOR_BYTES;

use super::Sharer;

/// Whether this entry counts depends on whom a reader asks, so the first reader that returns it must
/// write it back.
pub(super) fn partial_commit(sharer: &mut Sharer) -> Result<()> {
    let (code, value) = (sharer.code(), &sharer.plan.values[0]);
    let count = sharer.rng.random_range(code.data()..code.quorum());
    let (draft, holders) = (sharer.sound_draft(value)?, sharer.some_members(count));
    sharer.report().may_have_written.push(value.clone());

    let mut tags = sharer.store(&draft, &holders)?;
    sharer.collude(&draft, &mut tags);
    sharer.collect(&draft, |sharer, to| sharer.tags_for(&tags, to))
}

/// The closer must wait for neither entry, and neither may ever be read.
pub(super) fn never_commit(sharer: &mut Sharer) -> Result<()> {
    for value in &sharer.plan.values {
        let too_few = sharer.some_members(sharer.code().data() - 1);
        let draft = sharer.sound_draft(value)?;
        sharer.store(&draft, &too_few)?;
    }
    sharer.retire()
}

/// Readers wait for these, and must get a close. The highest lie about the limit of what members take unchecked.
pub(super) fn only_announce(sharer: &mut Sharer) -> Result<()> {
    let (code, block) = (sharer.code(), sharer.block_in(SECTOR_BYTES));
    for number in [sharer.next_time()?, MAX_UNCHECKED_NUMBER] {
        let count = sharer.rng.random_range(code.data() - 1..=code.quorum());
        let members = sharer.some_members(count);
        for ask in false_announcements(block.clone(), number, &mut sharer.rng) {
            let body = sharer.body(ask);
            sharer.ask(
                members
                    .iter()
                    .map(|&it| (it, body.clone(), Bytes::new()))
                    .collect(),
            )?;
        }
    }
    Ok(())
}
