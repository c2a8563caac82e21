//! What a volume's record says about the index.
//!
//! ```text
//! root   = [since], [stamps], format (1), blocks, live blocks, churn, kind of the top page or 0, its pointer
//! since  = 3, the number of a pinned commit, the live blocks that were written after it, changed blocks
//! stamps = 2, kind of their top page, the length of its pointer, its pointer
//! ```
//!
//! An empty root is that of an empty volume.

use stonework_map::{BLOCK_BYTES, SegmentId, View, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_segment::part_blocks;

use crate::encoding::{Input, put_number};
use crate::page::{Child, Link, MAX_LEVEL, Site};
use crate::tree::live_parts;

const FORMAT: u8 = 1;
const STAMPS: u8 = 2;
const SINCE_PIN: u8 = 3;
const NO_PAGE: u8 = 0;

/// A renewal takes a census, so it is due only once this fraction of the data has changed.
const RENEWAL_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Root {
    /// The tree speaks of the blocks below this. The others are holes, whatever it says.
    pub blocks: u64,
    /// A hint: at least the number of blocks that hold data.
    pub live_blocks: u64,
    /// A hint: at least the number of blocks that have become garbage since the last census began.
    pub churn_blocks: u64,
    pub since_pin: Option<SincePin>,
    pub top: Option<Child>,
    /// The top page of the stamps, unless those are a holder's.
    pub stamps: Option<Child>,
}

/// The hints of a volume that has pins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SincePin {
    /// The newest pinned commit.
    pub commit: u64,
    /// At least the number of live blocks that were written after it.
    pub live_blocks: u64,
    /// The blocks that have changed, under any pins, since the last renewal ended.
    pub changed_blocks: u64,
}

/// What the writer of the last commit says that it holds.
pub struct Hints {
    /// At least the number of blocks that hold data.
    pub live_blocks: u64,
    /// At least the number of those that no pin has.
    pub unpinned_blocks: u64,
    /// Whether so much has changed that pinned parts may be worth renewing.
    pub is_renewal_due: bool,
    /// At least the number of blocks that have become garbage since they were last counted.
    pub churn_blocks: u64,
}

impl Hints {
    /// From the record alone.
    pub fn of(volume: &Volume) -> Self {
        let root = Root::of(volume.id, &volume.view);
        Self {
            live_blocks: root.live_blocks,
            unpinned_blocks: root.unpinned_blocks(volume),
            is_renewal_due: !volume.pins.is_empty()
                && root.since_pin.unwrap_or_default().changed_blocks
                    > (root.live_blocks / RENEWAL_DIVISOR).max(part_blocks(volume.code) as u64),
            churn_blocks: root.churn_blocks,
        }
    }

    /// For each snapshot, at least the number of blocks that hold data.
    pub fn snapshot_blocks(volume: &Volume) -> impl Iterator<Item = u64> {
        volume.snapshots().map(|pin| {
            let stored = live_parts(&pin.view).saturating_mul(part_blocks(volume.code) as u64);
            Root::of(volume.id, &pin.view).live_blocks.min(stored)
        })
    }
}

/// Whether two commits of a volume are sure to read alike. Their roots may still differ in the hints.
pub fn read_alike(volume: VolumeId, first: &View, second: &View) -> bool {
    let tree = |view: &View| {
        let root = Root::of(volume, view);
        (root.blocks, root.top, view.size_bytes, view.inherits)
    };
    first.catalogs == second.catalogs && tree(first) == tree(second)
}

/// The root for a clone or a rollback that begins with this commit.
///
/// A root is read by its commit's mark, and theirs is higher. Under that, a liar's pointer beyond the mark would
/// become valid, and one that names no segment would lead into another. The root that is given here means the same
/// under every later mark.
pub fn carried_root(volume: VolumeId, view: &View) -> Vec<u8> {
    match view.root.is_empty() || mutant!(carries_roots_bytes) {
        true => view.root.clone(),
        false => Root::of(volume, view).encode(),
    }
}

impl Root {
    /// The root of a commit. If it is malformed, every block that the volume then had is invalid.
    pub fn of(volume: VolumeId, view: &View) -> Self {
        if view.root.is_empty() {
            return Self::default();
        }
        let blocks = view.size_bytes / BLOCK_BYTES as u64;
        let mut root = Self::parse(volume, view).filter(|root| root.blocks <= blocks);
        // A clone begins with its parent's root, whose hints count the parent's blocks.
        if let Some(root) = root
            .as_mut()
            .filter(|_| view.inherits && view.catalogs.is_empty())
        {
            (root.live_blocks, root.churn_blocks) = (0, 0);
        }
        root.unwrap_or(Self {
            blocks,
            live_blocks: 0,
            churn_blocks: blocks,
            since_pin: None,
            top: Some(Child::Invalid),
            stamps: None,
        })
    }

    /// At least the live blocks of the volume's last commit, whose root this is, that lie in
    /// [unpinned parts](Volume::unpinned_parts).
    pub fn unpinned_blocks(&self, volume: &Volume) -> u64 {
        if volume.pins.is_empty() {
            return self.live_blocks;
        }
        let stored_blocks = volume.unpinned_parts() * part_blocks(volume.code) as u64;
        let hint = self.blocks_since_last_pin(volume).unwrap_or(u64::MAX);
        hint.min(self.live_blocks).min(stored_blocks)
    }

    /// The hint, unless the pin that it counts from has gone.
    pub fn blocks_since_last_pin(&self, volume: &Volume) -> Option<u64> {
        match (volume.pins.last()?.view.commit, self.since_pin) {
            (pinned, _) if pinned == volume.view.commit => Some(0),
            (pinned, Some(since)) if pinned == since.commit => Some(since.live_blocks),
            _ => None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut pointer = Vec::new();
        let kind = (self.top).map_or(NO_PAGE, |top| Link::put(&mut pointer, Link::Stored(top)));

        let mut bytes = Vec::new();
        if let Some(since) = self.since_pin {
            bytes.push(SINCE_PIN);
            for number in [since.commit, since.live_blocks, since.changed_blocks] {
                put_number(&mut bytes, number);
            }
        }
        if let Some(stamps) = self.stamps {
            let mut pointer = Vec::new();
            let kind = Link::put(&mut pointer, Link::Stored(stamps));
            bytes.extend([STAMPS, kind, pointer.len() as u8]);
            bytes.extend(pointer);
        }
        bytes.push(FORMAT);
        put_number(&mut bytes, self.blocks);
        put_number(&mut bytes, self.live_blocks);
        put_number(&mut bytes, self.churn_blocks);
        bytes.push(kind);
        bytes.extend(pointer);
        bytes
    }

    pub fn site(&self) -> Option<Site> {
        self.top?.site()
    }

    fn parse(volume: VolumeId, view: &View) -> Option<Self> {
        // The root is judged like a page that has the commit's mark.
        let own = SegmentId {
            volume,
            mark: view.mark,
            ..SegmentId::default()
        };
        let (mut since_pin, mut input) = (None, Input(&view.root));
        if let [SINCE_PIN, rest @ ..] = input.0 {
            input = Input(rest);
            since_pin = Some(SincePin {
                commit: input.number()?,
                live_blocks: input.number()?,
                changed_blocks: input.number()?,
            });
        }
        let (stamps, mut input) = match *input.0 {
            [STAMPS, kind, length, ref rest @ ..] => {
                let (pointer, rest) = rest.split_at_checked(length.into())?;
                (
                    Some(Child::parse(kind, Input(pointer), own, MAX_LEVEL + 1)?),
                    Input(rest),
                )
            }
            _ => (None, input),
        };

        input.byte().filter(|&format| format == FORMAT)?;
        let (blocks, live_blocks, churn_blocks) =
            (input.number()?, input.number()?, input.number()?);

        let top = match input.byte()? {
            NO_PAGE => input.finish(None)?,
            kind => Some(Child::parse(kind, input, own, MAX_LEVEL + 1)?),
        };
        Some(Self {
            blocks,
            live_blocks: u64::min(live_blocks, blocks),
            churn_blocks,
            since_pin,
            top,
            stamps: stamps.filter(|_| view.has_stamps() || mutant!(future_stamps)),
        })
    }
}
