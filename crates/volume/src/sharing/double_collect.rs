//! Makes the reads of a block agree on the order in which its sectors were written.
//!
//! **Problem.** Each sector is a register of its own, and a read settles only the entries that it was told of. So of
//! two reads beside writes to two sectors of a block, each could return only the write that the other lacks.
//!
//! **Rule.** A block is *mixed* if it has entries, and the highest does not cover all that is read of it. A read returns a
//! mixed block only if a quorum had all those entries when it was asked for the highest. Either its members have all
//! named them, or the read has stored them, has asked again, and has found the same.
//!
//! Writers could keep a block changing for ever. So after a while the read has the log closed, and then
//! [returns a commit](stonework_log::Lookout).

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use stonework_log::SharedLog;
use stonework_map::{BLOCK_BYTES, SECTOR_BYTES};
use stonework_mutant::mutant;
use stonework_task::Context;
use stonework_wire::Named;

use super::overlay::touched;
use crate::Error;

/// How long a block may keep changing before its reader has the log closed.
const MAX_UNREST: Duration = Duration::from_secs(1);

/// One reading of some blocks.
pub struct Collect {
    /// The blocks, laid end to end.
    pub items: Vec<Bytes>,
    pub rounds: u32,
    /// The entries in ascending order, unless a quorum has named them all at once.
    pub unconfirmed: Vec<Named>,
}

/// The sectors that are read of one block of the size that the volume reads atomically, and their entries.
struct MixedBlock {
    sectors: Range<u64>,
    entries: Vec<Named>,
}

impl Collect {
    /// It is `None` if these sectors need not be read again.
    fn mixed(&self, sectors: Range<u64>) -> Option<MixedBlock> {
        let overlaps =
            |it: &&Named| it.sectors.start < sectors.end && sectors.start < it.sectors.end;
        let entries = Vec::from_iter(self.unconfirmed.iter().filter(overlaps).copied());
        let highest = entries.last()?.sectors;
        let is_mixed = sectors.start < highest.start || highest.end < sectors.end;
        (is_mixed && !mutant!(collects_once)).then_some(MixedBlock { sectors, entries })
    }
}

/// Reads the blocks that these sectors touch. Gives them laid end to end, and the round trips.
pub async fn read_until_stable(
    log: &SharedLog,
    context: &Context,
    sectors: Range<u64>,
    collect: impl AsyncFn(Range<u64>) -> Result<Collect, Error>,
) -> Result<(Vec<Bytes>, u32), Error> {
    let blocks = touched(&sectors);
    let first = collect(blocks.clone()).await?;
    let step = u64::from(log.volume().block_bytes) / SECTOR_BYTES as u64;
    let within = |it: u64| sectors.start.max(it * step)..sectors.end.min((it + 1) * step);
    let all = (sectors.start / step..sectors.end.div_ceil(step)).map(within);
    let mut mixed = Vec::from_iter(all.filter_map(|it| first.mixed(it)));
    if mixed.is_empty() {
        return Ok((first.items, first.rounds));
    }

    let (mut contents, mut rounds) = (first.items.concat(), first.rounds);
    drop(first);
    let bytes = |of: &Range<u64>, from: u64| {
        (of.start - from) as usize * BLOCK_BYTES..(of.end - from) as usize * BLOCK_BYTES
    };
    let due = context.now() + MAX_UNREST;

    while let Some((lowest, highest)) = mixed.first().zip(mixed.last()) {
        let span = touched(&(lowest.sectors.start..highest.sectors.end));
        let next = Box::pin(collect(span.clone())).await?;
        let found = next.items.concat();
        rounds += next.rounds;
        for last in std::mem::take(&mut mixed) {
            let own = touched(&last.sectors);
            contents[bytes(&own, blocks.start)].copy_from_slice(&found[bytes(&own, span.start)]);
            mixed.extend((next.mixed(last.sectors)).filter(|it| it.entries != last.entries));
        }

        if !mixed.is_empty() && context.now() >= due {
            log.ask_for_close();
            // Reads must go on without a manager. Each sector is still linearizable.
            if log.is_close_overdue() {
                break;
            }
        }
    }
    Ok((vec![contents.into()], rounds))
}
