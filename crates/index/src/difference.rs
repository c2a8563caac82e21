//! Finds the blocks that differ between two commits.
//!
//! **Problem.** Each extent bears the commit at which the guest wrote it, but a back-up cannot go by that.
//! A hole bears none, a rollback brings old numbers back, and a lying holder can give new data an old
//! number. Every later back-up would then lack that data, and nobody would notice.
//!
//! **Rule.** The two trees are compared, and the pages that they share are skipped. A block is unchanged
//! only if both have a hole there, or point at the same stored block, or at blocks that were read and are
//! equal. The numbers only choose what is worth reading: the blocks that claim to be copies.
//! Equal pointers may still be valid in only one of the commits, which [`Lapses`] finds out.
//!
//! **Invariant.** One call keeps a bounded number of stretches, and refines them once for each level of
//! each tree. So its work is bounded, whatever a liar's pages say.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join;
use futures::{StreamExt, stream};
use stonework_map::Grain;
use stonework_mutant::mutant;
use stonework_wire::Priority;

use crate::extent::{Extent, Value, gaps};
use crate::lapses::Lapses;
use crate::page::{Child, Page, Pointer, span};
use crate::tree::{MAX_FETCHES, Tree, is_live};

const MAX_STRETCHES: usize = 1024;

/// The copies that one call reads, and how many of them at a time.
const MAX_COMPARED_BLOCKS: u64 = 1024;
const COMPARED_BLOCKS_AT_ONCE: u64 = 4;
const COMPARISONS_IN_FLIGHT: usize = 64;

/// What has become of a run of blocks since an earlier commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    /// The blocks are as they were.
    Unchanged,
    /// The blocks have become a hole.
    Trimmed,
    /// The blocks may hold anything, or be invalid.
    Written,
}

/// Compares later commits with one older one, whose pages stay cached meanwhile.
pub(crate) struct Comparison {
    older: Rc<Tree>,
    /// QEMU takes one run from an answer and then asks for the rest.
    known: Option<Known>,
}

/// What has been found out about one newer commit.
struct Known {
    commit: u64,
    lapses: Lapses,
    /// The last answer of [`between`].
    by_pages: Runs,
    /// Some of those blocks, which have been searched for lapses too.
    checked: Runs,
}

type Runs = Vec<(Range<u64>, Difference)>;

impl Comparison {
    pub fn new(older: Rc<Tree>) -> Self {
        Self { older, known: None }
    }

    /// Consecutive runs from the start of a range that is not empty, which cover at least one block. It is `None`
    /// if `newer` is in fact older.
    pub async fn runs(
        &mut self,
        newer: &Rc<Tree>,
        blocks: Range<u64>,
    ) -> Option<Vec<(u64, Difference)>> {
        let commit = Some(newer.view().commit).filter(|&it| it >= self.older.view().commit)?;
        let trees = [&self.older, newer];
        let known = match &mut self.known {
            Some(known) if known.commit == commit => known,
            other => other.insert(Known {
                commit,
                lapses: Lapses::between(trees).await,
                by_pages: Vec::new(),
                checked: Vec::new(),
            }),
        };

        let has_start = |runs: &Runs| runs.iter().any(|(run, _)| run.contains(&blocks.start));
        if !has_start(&known.checked) {
            if !has_start(&known.by_pages) {
                known.by_pages = between(trees, blocks.clone()).await;
            }
            known.checked = check(trees, &known.lapses, cut(&known.by_pages, &blocks)).await;
        }
        let runs = cut(&known.checked, &blocks).into_iter();
        Some(runs.map(|(run, it)| (run.end - run.start, it)).collect())
    }
}

/// What the runs say about these blocks.
fn cut(runs: &Runs, blocks: &Range<u64>) -> Runs {
    let runs =
        (runs.iter()).map(|(run, it)| (run.start.max(blocks.start)..run.end.min(blocks.end), *it));
    runs.filter(|(run, _)| !run.is_empty()).collect()
}

/// The start of the runs, with the unchanged blocks that have lapsed as written ones.
async fn check(trees: [&Rc<Tree>; 2], lapses: &Lapses, runs: Runs) -> Runs {
    let unchanged = runs.iter().filter(|(_, it)| *it == Difference::Unchanged);
    let unchanged = Vec::from_iter(unchanged.map(|(run, _)| run.clone()));
    let (end, mut invalid) = lapses.find(trees, &unchanged).await;
    invalid.sort_unstable_by_key(|run| run.start);

    let (mut checked, mut invalid) = (Vec::new(), invalid.into_iter().peekable());
    for (run, difference) in runs {
        let mut start = run.start;
        while let Some(lapsed) = invalid.next_if(|it| it.start < run.end) {
            checked.push((start..lapsed.start, difference));
            checked.push((start.max(lapsed.start)..lapsed.end, Difference::Written));
            start = start.max(lapsed.end);
        }
        checked.push((start..run.end, difference));
    }
    merge(&cut(&checked, &(0..end)))
}

fn merge(runs: &Runs) -> Runs {
    let alike = runs.chunk_by(|a, b| a.1 == b.1);
    alike
        .map(|runs| (runs[0].0.start..runs[runs.len() - 1].0.end, runs[0].1))
        .collect()
}

/// What is known so far of a run of blocks in one tree.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    /// This page, whose first block is the number, says what they hold.
    Page(Pointer, u64),
    /// This extent covers them.
    Extent(Extent),
}

impl Side {
    fn level(&self) -> Option<u8> {
        match self {
            Self::Page(pointer, _) => Some(pointer.site.level),
            Self::Extent(_) => None,
        }
    }
}

/// A run of blocks, and what is known of it.
struct Stretch {
    blocks: Range<u64>,
    state: State,
}

#[derive(PartialEq, Eq)]
enum State {
    /// One of the sides, the old and the new, is a page that has yet to be read.
    Open([Side; 2]),
    /// The new extent claims to be a copy of the old one.
    Copied([Extent; 2]),
    Decided(Difference),
}

/// Consecutive runs from the start of a range that is not empty. They cover at least one block.
/// The older tree comes first.
async fn between(trees: [&Rc<Tree>; 2], mut blocks: Range<u64>) -> Runs {
    let tops = trees.map(|tree| top(tree, &mut blocks));
    let mut stretches = vec![Stretch::new(blocks, tops)];
    while stretches
        .iter()
        .any(|it| matches!(it.state, State::Open(_)))
    {
        stretches = refine(trees, stretches).await;
        trees[0].pause().await;
    }

    let mut compared_blocks = 0;
    let pieces = stretches
        .into_iter()
        .flat_map(Stretch::into_pieces)
        .take_while(|piece| {
            if let State::Copied([old, _]) = piece.state {
                compared_blocks += old.len();
            }
            compared_blocks <= MAX_COMPARED_BLOCKS
        });
    let runs = stream::iter(pieces).map(|piece| decide(trees, piece));
    merge(&runs.buffered(COMPARISONS_IN_FLIGHT).collect().await)
}

/// What the root says about the first of the blocks. The range is cut to those of which it says the same.
fn top(tree: &Tree, blocks: &mut Range<u64>) -> Side {
    let top = tree.root.top.filter(|_| blocks.start < tree.root.blocks);
    let covered =
        top.and_then(|top| child_side(top, 0, blocks.start..blocks.end.min(tree.root.blocks)));
    let side;
    (*blocks, side) = covered.unwrap_or_else(|| plain_side(blocks.clone(), Value::Hole));
    side
}

/// Those of a slot's blocks that its child speaks of, if there are any. The others are holes.
fn child_side(child: Child, base: u64, blocks: Range<u64>) -> Option<(Range<u64>, Side)> {
    let Child::Page(pointer) = child else {
        return Some(plain_side(blocks, Value::Invalid));
    };
    let covered = blocks.start..blocks.end.min(base + span(pointer.site.level));
    (!covered.is_empty()).then_some((covered, Side::Page(pointer, base)))
}

fn plain_side(blocks: Range<u64>, value: Value) -> (Range<u64>, Side) {
    (blocks.clone(), Side::Extent(Extent::new(blocks, value)))
}

/// What a page says about these blocks, in consecutive runs.
fn sides_in(page: &Page, base: u64, blocks: Range<u64>) -> Vec<(Range<u64>, Side)> {
    let delta = Vec::from_iter(page.extents(base, blocks.clone()));
    let mut sides = Vec::from_iter(delta.iter().map(|&it| (it.start..it.end, Side::Extent(it))));

    let width = span(page.level().saturating_sub(1));
    let hole = |blocks: Range<u64>| (!blocks.is_empty()).then(|| plain_side(blocks, Value::Hole));
    for Range { mut start, end } in gaps(&delta, blocks) {
        for (slot, child) in page.children((start - base) / width..(end - base).div_ceil(width)) {
            let child_base = base + slot * width;
            let in_slot = child_base.max(start)..end.min(child_base + width);
            if let Some((covered, side)) = child_side(child, child_base, in_slot) {
                sides.extend(hole(start..covered.start));
                start = covered.end;
                sides.push((covered, side));
            }
        }
        sides.extend(hole(start..end));
    }
    sides.sort_by_key(|(blocks, _)| blocks.start);
    sides
}

/// Reads one page for each stretch that is open, and forgets the last stretches if they become too many.
async fn refine(trees: [&Rc<Tree>; 2], stretches: Vec<Stretch>) -> Vec<Stretch> {
    let fetched = stream::iter(stretches).map(async |stretch| {
        let page = match stretch.next_page() {
            Some((side, pointer, _)) => trees[side].page(pointer, Priority::Guest).await,
            None => None,
        };
        (stretch, page)
    });
    let mut fetched = pin!(fetched.buffered(MAX_FETCHES));

    let mut refined = Vec::<Stretch>::new();
    while let Some((stretch, page)) = fetched.next().await {
        for piece in stretch.split(page.as_deref()) {
            let is_decided = matches!(piece.state, State::Decided(_));
            if let Some(last) = refined
                .last_mut()
                .filter(|it| is_decided && it.state == piece.state)
            {
                last.blocks.end = piece.blocks.end;
            } else if refined.len() < MAX_STRETCHES {
                refined.push(piece);
            } else {
                return refined;
            }
        }
    }
    refined
}

impl Stretch {
    fn new(blocks: Range<u64>, sides: [Side; 2]) -> Self {
        let state = match sides {
            [Side::Extent(old), Side::Extent(new)] => {
                judge([old, new].map(|it| it.within(blocks.clone())))
            }
            [old, new] if old == new => State::Decided(Difference::Unchanged),
            _ => State::Open(sides),
        };
        Self { blocks, state }
    }

    /// The side whose page is read next, with that page and its first block. It is the higher page, since
    /// the lower one may be among its children.
    fn next_page(&self) -> Option<(usize, Pointer, u64)> {
        let State::Open(sides) = self.state else {
            return None;
        };
        let side = usize::from(sides[1].level() >= sides[0].level());
        let Side::Page(pointer, base) = sides[side] else {
            unreachable!("two extents are judged at once");
        };
        Some((side, pointer, base))
    }

    /// Cuts the stretch by what its next page says, which is `None` if that is invalid.
    fn split(self, page: Option<&Page>) -> Vec<Self> {
        let (&State::Open(mut sides), Some((side, _, base))) = (&self.state, self.next_page())
        else {
            return vec![self];
        };
        let runs = match page {
            Some(page) => sides_in(page, base, self.blocks),
            None => vec![plain_side(self.blocks, Value::Invalid)],
        };
        let stretch = |(blocks, found)| {
            sides[side] = found;
            Self::new(blocks, sides)
        };
        runs.into_iter().map(stretch).collect()
    }

    /// Cuts copies into pieces that can be read at once.
    fn into_pieces(self) -> Vec<Self> {
        let State::Copied(extents) = self.state else {
            return vec![self];
        };
        let piece = |start| {
            let end = self.blocks.end.min(start + COMPARED_BLOCKS_AT_ONCE);
            Self::new(start..end, extents.map(Side::Extent))
        };
        self.blocks
            .clone()
            .step_by(COMPARED_BLOCKS_AT_ONCE as usize)
            .map(piece)
            .collect()
    }
}

/// Judges two extents that cover the same blocks.
fn judge(extents: [Extent; 2]) -> State {
    match extents.map(|extent| extent.value) {
        [Value::Hole, Value::Hole] => State::Decided(Difference::Unchanged),
        [_, Value::Hole] => State::Decided(Difference::Trimmed),
        [
            Value::Data { commit: old, .. },
            Value::Data { commit: new, .. },
        ] if old == new => match extents[0] == extents[1] {
            true => State::Decided(Difference::Unchanged),
            false => State::Copied(extents),
        },
        _ => State::Decided(Difference::Written),
    }
}

async fn decide(
    trees: [&Rc<Tree>; 2],
    Stretch { blocks, state }: Stretch,
) -> (Range<u64>, Difference) {
    let difference = match state {
        State::Open(_) => unreachable!("every page has been read"),
        State::Decided(difference) => difference,
        State::Copied([old, new]) => match join(read(trees[0], old), read(trees[1], new)).await {
            (Some(old), Some(new)) if old == new => Difference::Unchanged,
            _ => Difference::Written,
        },
    };
    (blocks, difference)
}

/// The extent's blocks, unless one of them is invalid. They are decrypted, since a flattening changes their key.
async fn read(tree: &Tree, extent: Extent) -> Option<Vec<Bytes>> {
    let (segment, blocks) = extent.source()?;
    let line = tree.line(segment).await?;
    let mut parts = extent.by_part(line.shape);
    if blocks.end > line.shape.blocks() || !parts.all(|(part, _)| is_live(&line, part)) {
        return None;
    }
    let blocks = Vec::from_iter(blocks.map(|block| block as u16));
    let stored = tree
        .retry(|| tree.backend.read(&line, &blocks, Priority::Guest))
        .await;
    let cipher = tree.backend.cipher(line.segment.volume);
    mutant!(compares_ciphertext => let cipher = &stonework_map::Cipher::Plain);
    let mut decryptor = cipher.decryptor(Grain::Block);
    let decrypt = |(address, block)| decryptor.apply(address, block);
    Some((extent.start..).zip(stored).map(decrypt).collect())
}
