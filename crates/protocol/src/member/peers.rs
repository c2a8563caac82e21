//! The answers to Void, Survey and List, which only members ask. A member gives them even while it is catching up, or
//! a power cut would leave everyone waiting; but a disk that was empty helps nobody to catch up.

use stonework_map::{BlockId, ExtentId, GroupId, MAX_BLOCKS_IN_EXTENT, Position};

use super::common::{Common, ReplyTo};
use super::pager::Pager;
use super::place::Place;
use super::serve::{Denial, Served};
use super::strips::abridge;
use crate::storage::Storage;
use crate::wire::{Answer, Listing, PAGE_ENTRIES, Refusal, SurveyKey};
use crate::{BlockSet, Offence, Opened, Positions, Version};

/// What a member or a source has committed of each block, where it can tell.
pub(super) fn committed<S: Storage>(
    common: &mut Common<S>,
    group: GroupId,
    blocks: &[BlockId],
) -> Result<Vec<Option<Opened>>, Denial> {
    if blocks.len() > PAGE_ENTRIES || blocks.iter().any(|block| usize::from(block.index) >= MAX_BLOCKS_IN_EXTENT) {
        return Err(Offence::Malformed.into());
    }
    let mut committed = Vec::with_capacity(blocks.len());
    for &block in blocks {
        let is_ours = common.volume_of(block.extent, group).is_some();
        let record = if is_ours { common.holdings.record(block) } else { None };
        // Even a newcomer must tell what it has committed, or a sweep would drop the pieces of that version.
        committed.push(record.map(|record| record.committed));
    }
    Ok(committed)
}

impl Place {
    /// The extent's blocks that this member knows that it knows nothing of.
    fn unknown<S: Storage>(&self, common: &Common<S>, extent: ExtentId) -> BlockSet {
        let mut unknown = if self.is_newcomer { self.progress.behind(extent) } else { BlockSet::default() };
        common
            .holdings
            .lost
            .get(&extent)
            .into_iter()
            .flat_map(|lost| lost.iter())
            .for_each(|index| unknown.insert(index));
        unknown
    }

    pub fn void<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        to: ReplyTo,
        from: Position,
        blocks: &[BlockId],
    ) -> Served {
        let committed = committed(common, self.group.id, blocks)?;
        let (yours, mine) = (self.greeting.notices[usize::from(from)], self.greeting.notice());
        common.reply(to, Answer::Voided { yours, mine, committed });
        // A member that is heard from is up, so whatever is wanted of it need not wait for a tick.
        if self.greeting.may_prompt(from, yours) {
            self.greet(common, Positions::only(from));
        }
        Ok(())
    }

    pub fn survey<S: Storage>(&mut self, common: &Common<S>, to: ReplyTo, from: Position, key: SurveyKey) -> Served {
        if self.is_newcomer {
            return Err(Refusal::NotNow.into());
        }
        // A question that is repeated while its page is being made must not start the page over.
        match self.pagers.get_mut(&from).filter(|(asked, _)| asked.id == to.id) {
            Some((asked, _)) => *asked = to,
            None => {
                self.pagers.insert(from, (to, Pager::new(key)));
                if common.summing.is_costly {
                    self.comparison.join(key, common.clock.now);
                }
            }
        }
        self.is_stirred = true;
        Ok(())
    }

    pub fn list<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        to: ReplyTo,
        extent: ExtentId,
        known: &[[u8; 32]],
    ) -> Served {
        let blocks = common.volume_of(extent, self.group.id).map_or(0, |volume| volume.blocks_in(extent.index));
        let volume = common.volumes.get(&extent.volume).filter(|volume| volume.groups.contains(&self.group.id));
        let volume = volume.map(|volume| volume.signed().clone());
        let (mut committed, mut unsettled) = (Vec::new(), Vec::new());
        let holdings = &mut common.holdings;
        if holdings.next_extent(extent) == Some(extent) {
            let pending = holdings.pending_in(extent);
            let occupied = holdings.storage.occupied(extent) | pending;
            for block in occupied.iter().take_while(|&index| index < blocks).map(|index| extent.block(index)) {
                let Some(record) = holdings.record(block) else { continue };
                committed.extend(
                    (record.committed.version != Version::UNWRITTEN).then_some((block.index, record.committed)),
                );
                if record.swept.is_some() || pending.contains(block.index) {
                    unsettled.extend(holdings.mark(block, &record).map(|version| (block.index, version)));
                }
            }
        }
        let lost = self.unknown(common, extent);
        let mut listing = Listing { volume, lost, alike: 0, committed, unsettled };
        abridge(&mut listing, known);
        common.reply(to, Answer::Listed(Box::new(listing)));
        Ok(())
    }
}
