//! What a volume's record says about the index.
//!
//! ```text
//! root   = [stamps], format (1), blocks, live blocks, churn, kind of the top page or 0, its pointer
//! stamps = 2, kind of their top page, the length of its pointer, its pointer
//! ```
//!
//! An empty root is that of an empty volume.

use stonework_map::{BLOCK_BYTES, SegmentId, View, Volume, VolumeId};
use stonework_mutant::mutant;

use crate::encoding::{Input, put_number};
use crate::page::{Child, Link, MAX_LEVEL, Site};

const FORMAT: u8 = 1;
const STAMPS: u8 = 2;
const NO_PAGE: u8 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Root {
    /// The tree speaks of the blocks below this. The others are holes, whatever it says.
    pub blocks: u64,
    /// A hint: at least the number of blocks that hold data.
    pub live_blocks: u64,
    /// A hint: at least the number of blocks that have become garbage since the last census began.
    pub churn_blocks: u64,
    pub top: Option<Child>,
    /// The top page of the stamps, unless those are a holder's.
    pub stamps: Option<Child>,
}

/// What the writer of the last commit says that it holds.
pub struct Hints {
    /// At least the number of blocks that hold data.
    pub live_blocks: u64,
    /// At least the number of blocks that have become garbage since they were last counted.
    pub churn_blocks: u64,
}

impl Hints {
    /// From the record alone.
    pub fn of(volume: &Volume) -> Self {
        let root = Root::of(volume.id, &volume.view);
        Self {
            live_blocks: root.live_blocks,
            churn_blocks: root.churn_blocks,
        }
    }
}

impl Root {
    /// The root of a commit. If it is malformed, every block that the volume then had is invalid.
    pub fn of(volume: VolumeId, view: &View) -> Self {
        if view.root.is_empty() {
            return Self::default();
        }
        let blocks = view.size_bytes / BLOCK_BYTES as u64;
        let root = Self::parse(volume, view).filter(|root| root.blocks <= blocks);
        root.unwrap_or(Self {
            blocks,
            live_blocks: 0,
            churn_blocks: blocks,
            top: Some(Child::Invalid),
            stamps: None,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut pointer = Vec::new();
        let kind = (self.top).map_or(NO_PAGE, |top| Link::put(&mut pointer, Link::Stored(top)));

        let mut bytes = Vec::new();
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
        let (stamps, mut input) = match view.root[..] {
            [STAMPS, kind, length, ref rest @ ..] => {
                let (pointer, rest) = rest.split_at_checked(length.into())?;
                (
                    Some(Child::parse(kind, Input(pointer), own, MAX_LEVEL + 1)?),
                    Input(rest),
                )
            }
            _ => (None, Input(&view.root)),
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
            top,
            stamps: stamps.filter(|_| view.has_stamps() || mutant!(future_stamps)),
        })
    }
}
