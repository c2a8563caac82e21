//! Shared writes that reach no quorum, as those of a client that crashes.

use anyhow::Result;
use rand::Rng;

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
