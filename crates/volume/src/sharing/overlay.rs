//! Laying shared entries, which change sectors, over the last commit, which has blocks.
//!
//! Readers and the closer use the same rules, so that a close changes nothing that has been read. One of
//! them is that a block which a liar has left invalid stays so until all its sectors are written.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stonework_index::Stamp;
use stonework_log::replica::BLOCK_SECTORS;
use stonework_log::{EntryKind, Tops};
use stonework_map::{BLOCK_BYTES, Grain, SECTOR_BYTES, Volume};
use stonework_mutant::mutant;
use stonework_task::Session;
use stonework_wire::Sectors;

use crate::committing::commit::Committer;
use crate::reading::reader::{load_committed, locate_committed};
use crate::request::zeros;
use crate::writing::buffer::Layer;
use crate::writing::extents::{Extent, Extents, Place};

/// The partly written blocks whose old contents a close reads side by side.
const READS_IN_FLIGHT: usize = 64;

/// The sectors of these blocks.
pub fn sectors_of(blocks: &Range<u64>) -> Range<u64> {
    blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS
}

/// The blocks that these sectors touch.
pub fn touched(sectors: &Range<u64>) -> Range<u64> {
    sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS)
}

/// The blocks that these sectors fill, which may be none.
pub fn filled(sectors: &Range<u64>) -> Range<u64> {
    sectors.start.div_ceil(BLOCK_SECTORS)..sectors.end / BLOCK_SECTORS
}

/// The blocks that these sectors touch and do not fill.
pub fn edges(sectors: &Range<u64>) -> impl Iterator<Item = u64> + use<> {
    let is_within = |sector: &u64| !sector.is_multiple_of(BLOCK_SECTORS);
    let cuts = [sectors.start, sectors.end].into_iter().filter(is_within);
    cuts.map(|sector| sector / BLOCK_SECTORS)
}

/// Entries that count, and the highest one of each sector.
pub struct Overlay {
    entries: Vec<(Sectors, Bytes)>,
    /// Indexes of `entries`.
    tops: Tops<usize>,
}

impl Overlay {
    /// The entries ascend, and each has its payload as the log has it.
    pub fn new(session: &Session, entries: impl IntoIterator<Item = (Sectors, Bytes)>) -> Self {
        let mut decryptor = session.own_cipher().decryptor(Grain::Sector);
        let entries = (entries.into_iter()).map(|(at, data)| (at, decryptor.apply(at.start, data)));
        let (entries, mut tops) = (Vec::from_iter(entries), Tops::default());
        for (index, (sectors, _)) in entries.iter().enumerate() {
            tops.raise(sectors.range(), index);
        }
        Self { entries, tops }
    }

    /// The runs that the entries change within these blocks, each with its bytes unless it is a trim.
    pub fn runs(&self, blocks: &Range<u64>) -> impl Iterator<Item = (Range<u64>, Option<Bytes>)> {
        self.tops.runs(sectors_of(blocks)).map(|(run, &index)| {
            let (sectors, payload) = &self.entries[index];
            let offset = |sector: u64| (sector - sectors.start) as usize * SECTOR_BYTES;
            let data =
                (!sectors.is_trim).then(|| payload.slice(offset(run.start)..offset(run.end)));
            (run, data)
        })
    }

    /// The runs of these blocks that keep some of their old contents, in ascending order.
    pub fn uncovered(&self, blocks: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.tops.gaps(sectors_of(blocks)).map(|gap| touched(&gap))
    }

    /// Changes the old contents of these blocks into the new.
    pub fn paint(&self, blocks: &Range<u64>, contents: &mut [u8]) {
        let offset = |sector: u64| (sector - blocks.start * BLOCK_SECTORS) as usize * SECTOR_BYTES;
        for (run, data) in self.runs(blocks) {
            let target = &mut contents[offset(run.start)..offset(run.end)];
            match data {
                Some(data) => target.copy_from_slice(&data),
                None => target.fill(0),
            }
        }
    }
}

/// What the entries that count in a fenced shared log do to the volume, and the stamps of their sectors.
pub async fn replay(committer: &Committer, volume: &Volume) -> (Layer, Vec<(Range<u64>, Stamp)>) {
    let (recovered, _) = stonework_log::recover(committer.session(), volume).await;
    let overlay = Overlay::new(
        committer.session(),
        recovered.iter().map(|entry| match entry.kind {
            EntryKind::Shared(sectors) => (sectors, entry.payload.clone()),
            _ => unreachable!("a shared log's entries are checked as such"),
        }),
    );

    let (all, mut layer, mut partial) = (0..volume.blocks(), Layer::default(), BTreeSet::new());
    let mut change = |blocks, place| {
        layer.extents.insert(Extent {
            blocks,
            number: 1,
            place,
        })
    };
    for (run, data) in overlay.runs(&all) {
        partial.extend(edges(&run));
        let blocks = filled(&run);
        if !blocks.is_empty() {
            let start = (sectors_of(&blocks).start - run.start) as usize * SECTOR_BYTES;
            let bytes = start..start + (blocks.end - blocks.start) as usize * BLOCK_BYTES;
            change(
                blocks,
                data.map_or(Place::Zeros, |data| Place::Memory(data.slice(bytes))),
            );
        }
    }

    let merges = stream::iter(partial).map(|block| merge(committer, &overlay, block..block + 1));
    let merges =
        (merges.buffered(READS_IN_FLIGHT)).inspect(|_| committer.session().note_progress());
    let merged: Vec<_> = merges.collect().await;
    for (blocks, place) in merged.into_iter().flatten() {
        change(blocks, place);
    }
    if !mutant!(partial_units) {
        complete_units(committer, volume, &mut layer.extents).await;
    }

    let stamp = |index: usize| Stamp {
        log: volume.log.id,
        time: recovered[index].name.number,
    };
    let runs = overlay.tops.runs(sectors_of(&all));
    (
        layer,
        runs.map(|(run, &index)| (run, stamp(index))).collect(),
    )
}

/// Completes each changed unit that holds any data, with zeros for its holes and copies of its pinned or
/// inherited blocks. A holder writes whole units, so its overwrite would otherwise need new blocks, which
/// full disks refuse.
async fn complete_units(committer: &Committer, volume: &Volume, changes: &mut Extents) {
    let unit_blocks = volume.unit_blocks();
    let cuts = changes
        .iter()
        .flat_map(|it| [it.blocks.start, it.blocks.end]);
    let cuts = cuts.filter(|block| !block.is_multiple_of(unit_blocks));
    let starts = BTreeSet::from_iter(cuts.map(|block| block - block % unit_blocks));

    let complete = async |start: u64| {
        let (unit, mut found) = (start..start + unit_blocks, Extents::default());
        while found.blocks() < unit_blocks {
            found.extend(locate_committed(committer, start + found.blocks()..unit.end).await);
        }
        found.extend(changes.overlapping(&unit).map(|it| it.clip(&unit)));
        let has_data = found
            .iter()
            .any(|it| !matches!(it.place, Place::Zeros | Place::Invalid));
        let mut added = Vec::new();
        for extent in found.into_iter().filter(|_| has_data) {
            let data = if extent.place == Place::Zeros {
                zeros(extent.len() as usize * BLOCK_BYTES)
            } else if extent.place.is_kept(volume)
                && let Ok((items, _)) = load_committed(committer, extent.blocks.clone()).await
            {
                items.concat().into()
            } else {
                continue;
            };
            added.push(Extent {
                number: 1,
                place: Place::Memory(data),
                blocks: extent.blocks,
            });
        }
        committer.session().note_progress();
        added
    };
    let lookups = stream::iter(starts).map(complete);
    for extent in lookups.buffered(READS_IN_FLIGHT).concat().await {
        changes.insert(extent);
    }
}

/// The new contents of a block that no one entry fills, unless it stays invalid.
///
/// As with a holder, a write makes no hole, whatever its bytes are, and a trim fills none.
async fn merge(
    committer: &Committer,
    overlay: &Overlay,
    block: Range<u64>,
) -> Option<(Range<u64>, Place)> {
    let keeps_data = overlay.uncovered(&block).next().is_some()
        && (locate_committed(committer, block.clone()).await.iter())
            .any(|it| it.place != Place::Zeros);
    if !keeps_data && overlay.runs(&block).all(|(_, data)| data.is_none()) {
        return Some((block, Place::Zeros));
    }

    let mut contents = vec![0; BLOCK_BYTES];
    if keeps_data {
        let (items, _) = load_committed(committer, block.clone()).await.ok()?;
        contents = items.concat();
    }
    overlay.paint(&block, &mut contents);
    Some((block, Place::Memory(contents.into())))
}
