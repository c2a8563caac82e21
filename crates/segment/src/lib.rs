//! Storing, reading and rebuilding segments.
//!
//! A segment is immutable and checks itself, so no vote is ever taken on what it holds. Liars and
//! old disks can make a read slow or leave it without an answer, but cannot make it wrong.

mod aside;
mod contents;
mod gather;
mod images;
mod peers;
mod put;
mod read;
mod repeat;
mod space;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use stonework_map::{Certified, Cipher, Code, GroupId, Line, MAX_PART_ROWS, Mark, Shape};
use stonework_seal::PartImage;
use stonework_task::{Lane, Session, Unavailable, Window};
use stonework_wire::Priority;

pub use aside::Branch;
pub use contents::Contents;
use gather::Reader;
pub use images::ImageCache;
use peers::Class;
pub use peers::Peers;
pub use read::Blocks;
use space::Space;

/// Keeps a closer whose groups are all full from sending without pause.
const MOVE_PAUSE: std::time::Duration = std::time::Duration::from_millis(20);

/// The blocks in a whole part of a new segment.
pub fn part_blocks(code: Code) -> usize {
    MAX_PART_ROWS * code.data()
}

/// One volume's segments. Cheap to clone.
///
/// It also counts what the volume takes of its quotas: the parts of the record's catalogs, pinned
/// ones too, and those of every segment that was stored or adopted here and is not yet settled.
#[derive(Clone)]
pub struct Segments {
    session: Session,
    peers: Peers,
    space: Rc<Space>,
    answers: Option<Window>,
    lanes: Rc<RefCell<BTreeMap<GroupId, Rc<Lane>>>>,
    images: Option<ImageCache>,
}

impl Segments {
    /// Uses the session's groups.
    pub fn new(session: &Session, peers: &Peers) -> Self {
        Self {
            session: session.clone(),
            peers: peers.clone(),
            space: Rc::new(Space::new(session, Arc::default())),
            answers: None,
            lanes: Rc::default(),
            images: None,
        }
    }

    /// Has the guest's reads take room in this window before they decode, in a lane for each group.
    pub fn within(self, answers: &Window) -> Self {
        let answers = Some(answers.clone());
        Self { answers, ..self }
    }

    /// Has the guest's reads of inherited blocks go through this cache. They may then ask no server, so their
    /// caller must have another way to find out that it has lost its right to read.
    pub fn sharing(self, images: Option<ImageCache>) -> Self {
        Self { images, ..self }
    }

    /// The session.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// Stores one segment under this mark and its next counter, and ends with its certificate.
    ///
    /// Laid end to end, `data` is from 1 to `MAX_SEGMENT_BLOCKS` blocks, and each item is a whole
    /// number of blocks. The segment takes `blocks.div_ceil(part_blocks)` parts of the group with the
    /// most room. If that group has too few, this waits. The parts are counted from this call on.
    ///
    /// A closer does not know in which groups the deposed holder's unfinished segments take room. So its
    /// segment goes on to the next group if the members say that theirs is full.
    pub fn put(
        &self,
        mark: Mark,
        data: Vec<Bytes>,
        priority: Priority,
    ) -> impl Future<Output = Certified> + use<> {
        let runs = data.into_iter().map(|run| (0, run)).collect();
        let cipher = Cipher::Plain;
        self.put_contents(mark, Contents { runs, cipher }, priority)
    }

    /// The same as [`Self::put`], for blocks that may have to be encrypted.
    pub fn put_contents(
        &self,
        mark: Mark,
        contents: Contents,
        priority: Priority,
    ) -> impl Future<Output = Certified> + use<> {
        let shape = Shape::new(self.session.volume().code, MAX_PART_ROWS, contents.blocks());
        let shape = shape.expect("a segment has from 1 to MAX_SEGMENT_BLOCKS blocks");

        let claim = self.space.claim(mark, shape.parts() as u64);
        let (session, space) = (self.session.clone(), self.space.clone());
        let (segments, contents) = (self.clone(), Arc::new(contents));
        async move {
            let mut segment = claim.place().await;
            loop {
                if let Some(certified) = segments
                    .put_anywhere(segment, shape, &contents, priority)
                    .await
                {
                    session.note_progress();
                    return certified;
                }
                segment = space.move_on(segment);
                session.context().sleep(MOVE_PAUSE).await;
            }
        }
    }

    /// Counts a segment of the deposed holder, which a closer has found in a notice.
    pub fn adopt(&self, line: &Line) {
        self.space.adopt(line.segment, line.shape.parts() as u64);
    }

    /// The parts that the quotas still allow, over all groups. It rises only with a new record.
    pub fn free_parts(&self) -> u64 {
        self.space.free_parts()
    }

    /// Counts up to so many free parts as taken, until the next commit has landed. That commit may return them.
    pub fn set_aside(&self, parts: u64) {
        self.space.set_aside(parts);
    }

    /// Those parts, on each group.
    pub fn returned(&self) -> Vec<(GroupId, u64)> {
        self.space.returned()
    }

    /// Their sum.
    pub fn returned_parts(&self) -> u64 {
        self.space.returned_parts()
    }

    /// Whether a member has refused a Put for its quota since the last call.
    pub fn take_refusal(&self) -> bool {
        (self.space.account.is_refused).swap(false, std::sync::atomic::Ordering::Relaxed)
    }

    /// How far the sum of the quotas must rise, evenly, for the Puts that wait for room to go on.
    pub fn lacking_parts(&self) -> u64 {
        self.space.lacking_parts()
    }

    /// Reads these blocks of the segment, which ascend and lie within its shape. Each comes from one
    /// server, or is decoded from m others if that one is late or lies.
    ///
    /// It fails only when so many servers have refused, lied or gone down that a row cannot be decoded,
    /// or have been silent for some seconds while others were not.
    pub async fn read(
        &self,
        line: &Line,
        blocks: &[u16],
        priority: Priority,
    ) -> Result<Blocks, Unavailable> {
        let fetch = async |blocks: &[u16]| self.fetch(line, blocks, priority).await;
        match &self.images {
            Some(images) if priority == Priority::Guest && self.inherits(line, blocks) => {
                Box::pin(images.read(self.session.context(), (line, blocks), fetch)).await
            }
            _ => fetch(blocks).await,
        }
    }

    /// Whether these blocks are an ancestor's, and live in its line.
    fn inherits(&self, line: &Line, blocks: &[u16]) -> bool {
        let is_live = |&block: &u16| {
            (line.shape.locate(block.into())).is_some_and(|leaf| line.live.contains(leaf.part))
        };
        let credentials = self.session.credentials();
        let ancestor = credentials.volume.ancestor_at(line.segment.mark);
        ancestor.is_some_and(|it| it.volume == line.segment.volume) && blocks.iter().all(is_live)
    }

    async fn fetch(
        &self,
        line: &Line,
        blocks: &[u16],
        priority: Priority,
    ) -> Result<Blocks, Unavailable> {
        let class = Class::of(priority, blocks.len());
        let mut reader = Reader::new(&self.session, &self.peers, line, class)?;
        if let Some(window) = self.answers.as_ref().filter(|_| class != Class::Background) {
            let mut lanes = self.lanes.borrow_mut();
            let lane = lanes.entry(line.segment.group);
            reader.lane = Some(lane.or_insert_with(|| window.lane()).clone());
        }
        read::blocks(&reader, blocks).await
    }

    /// Makes this column of one part from m of the group's members, for a member that lacks it.
    pub async fn rebuild(
        &self,
        line: &Line,
        part: u8,
        column: u8,
    ) -> Result<PartImage, Unavailable> {
        let reader = Reader::new(&self.session, &self.peers, line, Class::Background)?;
        read::image(&reader, part, column).await
    }
}
