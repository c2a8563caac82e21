//! Flattening or renewing a volume that has no holder to do it. The steward copies one batch with each
//! commit of an idle volume, and with each close of a shared log.

use crate::committing::commit::Committer;
use crate::space::Space;
use crate::writing::writer::Load;

/// Asks for the room of the next batch, and gives the blocks that may be copied and the parts that those
/// take. The commit also stores so many other blocks, in so many parts.
pub async fn make_room(committer: &Committer, other_blocks: u64, other_parts: u64) -> (u64, u64) {
    let (usage, load) = (committer.index.usage().await, Load::default());
    let mut space = Space::new(committer, usage);
    space.plan_copies(&load, other_blocks, other_parts);
    if space.quota.wants_room() {
        committer
            .manager
            .ask(space.quota.take_petition().petition())
            .await;
    }
    let blocks = space.plan_copies(&load, other_blocks, other_parts);
    (blocks, space.parts_of_copies(&load, blocks))
}
