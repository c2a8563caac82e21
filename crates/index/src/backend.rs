//! All that the index asks of servers, so that tests can play thousands of commits without them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, TryFutureExt};
use stonework_catalog::Catalogs;
use stonework_map::{
    CatalogChange, CatalogRoot, Certified, Cipher, GroupId, Line, Mark, SegmentId, ServerId,
    VolumeId,
};
use stonework_segment::Segments;
use stonework_task::Unavailable;
use stonework_wire::Priority;

pub(crate) type Attempt<'a, T> = LocalBoxFuture<'a, Result<T, Unavailable>>;

/// Mostly the methods of [`Segments`] and [`Catalogs`] that have these names.
pub(crate) trait Backend {
    fn put(&self, mark: Mark, data: Vec<Bytes>) -> LocalBoxFuture<'static, Certified>;

    /// Like [`Self::put`]. Pages may be repeated.
    fn put_pages(&self, mark: Mark, pages: Bytes) -> LocalBoxFuture<'static, Certified> {
        self.put(mark, vec![pages])
    }

    /// Like [`Self::read`], for what [`Self::put_pages`] has stored.
    fn read_pages<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        priority: Priority,
    ) -> Attempt<'a, Vec<Bytes>> {
        self.read(line, blocks, priority)
    }

    fn free_parts(&self) -> u64;

    /// The groups over which those are spread.
    fn groups(&self) -> usize;

    /// The members of these groups.
    fn servers_of(&self, _groups: BTreeSet<GroupId>) -> BTreeSet<ServerId> {
        BTreeSet::new()
    }

    /// Only guests' blocks are encrypted, and pages are not.
    fn cipher(&self, volume: VolumeId) -> &Cipher;

    /// Whether a snapshot waits for a commit, so that the one in flight should end soon.
    fn is_awaited(&self) -> bool;

    /// The same, or whether the commit is a close that takes a snapshot.
    fn is_pin_wanted(&self) -> bool {
        self.is_awaited()
    }

    fn read<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        priority: Priority,
    ) -> Attempt<'a, Vec<Bytes>>;

    fn find(&self, root: CatalogRoot, segment: SegmentId) -> Attempt<'_, Option<Line>>;

    fn lines(
        &self,
        group: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Attempt<'_, Vec<Line>>;

    fn changed(
        &self,
        group: GroupId,
        roots: [CatalogRoot; 2],
        through: Mark,
        max_segments: usize,
    ) -> Attempt<'_, Vec<SegmentId>>;

    fn foresee(&self, _base: CatalogRoot, _change: &CatalogChange) {}
}

pub(crate) struct Servers {
    pub segments: Segments,
    pub catalogs: Catalogs,
}

impl Backend for Servers {
    fn put(&self, mark: Mark, data: Vec<Bytes>) -> LocalBoxFuture<'static, Certified> {
        (self.segments.put(mark, data, Priority::Background)).boxed_local()
    }

    fn put_pages(&self, mark: Mark, pages: Bytes) -> LocalBoxFuture<'static, Certified> {
        self.put(mark, self.segments.repeat(pages))
    }

    fn read_pages<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        priority: Priority,
    ) -> Attempt<'a, Vec<Bytes>> {
        let repeated = move |_| self.segments.read_repeated(line, blocks, priority);
        (self.read(line, blocks, priority).or_else(repeated)).boxed_local()
    }

    fn free_parts(&self) -> u64 {
        self.segments.free_parts()
    }

    fn groups(&self) -> usize {
        self.segments.session().volume().shares.len()
    }

    fn servers_of(&self, groups: BTreeSet<GroupId>) -> BTreeSet<ServerId> {
        let credentials = self.segments.session().credentials();
        let groups = groups.into_iter().filter_map(|id| credentials.group(id));
        let members = groups.flat_map(|group| &group.members);
        members.map(|member| member.endpoint.server).collect()
    }

    fn cipher(&self, volume: VolumeId) -> &Cipher {
        self.segments.session().cipher(volume)
    }

    /// A close serves every snapshot itself, and must make room for the next log.
    fn is_awaited(&self) -> bool {
        let credentials = self.segments.session().credentials();
        credentials.lacks_pins() && !credentials.volume.log.is_fenced
    }

    fn is_pin_wanted(&self) -> bool {
        self.segments.session().credentials().lacks_pins()
    }

    fn read<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        priority: Priority,
    ) -> Attempt<'a, Vec<Bytes>> {
        async move {
            Ok(self
                .segments
                .read_anywhere(line, blocks, priority)
                .await?
                .data)
        }
        .boxed_local()
    }

    fn find(&self, root: CatalogRoot, segment: SegmentId) -> Attempt<'_, Option<Line>> {
        self.catalogs.find(root, segment).boxed_local()
    }

    fn lines(
        &self,
        group: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Attempt<'_, Vec<Line>> {
        self.catalogs.lines(group, root, after).boxed_local()
    }

    fn changed(
        &self,
        group: GroupId,
        roots: [CatalogRoot; 2],
        through: Mark,
        max_segments: usize,
    ) -> Attempt<'_, Vec<SegmentId>> {
        (self.catalogs.changed(group, roots, through, max_segments)).boxed_local()
    }

    fn foresee(&self, base: CatalogRoot, change: &CatalogChange) {
        self.catalogs.foresee(base, change);
    }
}
