//! Clones that share their image's blocks.

use std::time::Duration;

use stonework_map::*;
use stonework_segment::{Blocks, ImageCache, Peers, Segments};
use stonework_task::{Session, Task, Unavailable};
use stonework_wire::Priority;

use crate::fake::{Cluster, Fault, blocks, credentials, mark};

const IMAGE_BLOCKS: usize = 128;

struct Host {
    cluster: Cluster,
    images: ImageCache,
    line: Line,
}

impl Host {
    fn new(memory_bytes: usize) -> Self {
        let (mut cluster, images) = (Cluster::new(Code::default()), ImageCache::default());
        images.set_limit(memory_bytes);
        let line = cluster.put(IMAGE_BLOCKS);
        Self {
            cluster,
            images,
            line,
        }
    }

    /// A clone of the snapshot that was taken at this number.
    fn clone_at(&self, number: u64) -> Segments {
        let mut volume = self.cluster.volume.clone();
        volume.ancestry.ancestors.push(Ancestor {
            volume: volume.id,
            pin: PinId(1),
            mark: mark(number),
            catalogs: Vec::new(),
        });
        (volume.id, volume.view.inherits) = (VolumeId(2), true);
        (volume.revision, volume.generation) = (2, Generation(2));
        volume.mark.generation = volume.generation;
        volume.view.mark = volume.mark;

        let context = self.cluster.driver.context();
        let session = Session::new(context, credentials(&volume, &self.cluster.groups));
        Segments::new(&session, &Peers::new(context)).sharing(Some(self.images.clone()))
    }

    fn begin(&self, clone: &Segments, wanted: &[u16]) -> Task<Result<Blocks, Unavailable>> {
        let (clone, line, wanted) = (clone.clone(), self.line, wanted.to_vec());
        let read = async move { clone.read(&line, &wanted, Priority::Guest).await };
        self.cluster.driver.context().spawn(read)
    }

    /// Has each clone read its blocks, all at once. Checks the bytes, and returns the requests that it took.
    fn read(&mut self, reads: &[(&Segments, &[u16])]) -> usize {
        let (before, data) = (self.cluster.requests(), blocks(IMAGE_BLOCKS));
        let tasks = Vec::from_iter(reads.iter().map(|(clone, it)| self.begin(clone, it)));
        for (task, (_, wanted)) in tasks.into_iter().zip(reads) {
            let block = |&block: &u16| &data[usize::from(block) * BLOCK_BYTES..][..BLOCK_BYTES];
            let found = self.cluster.finish(task).unwrap();
            assert!(found.data.iter().eq(wanted.iter().map(block)));
        }
        self.cluster.requests() - before
    }
}

#[test]
fn clones_fetch_a_block_once_whether_they_read_it_together_or_in_turn() {
    let mut host = Host::new(1 << 20);
    let [a, b, c] = [(); 3].map(|()| host.clone_at(1));
    assert_eq!(
        host.read(&[(&a, &[1, 2]), (&b, &[2]), (&c, &[1, 2, 70])]),
        2
    );
    assert_eq!(host.read(&[(&b, &[1, 70])]), 0);
    assert_eq!(host.read(&[(&b, &[0, 1, 3]), (&a, &[0, 2, 3, 70])]), 1);
}

#[test]
fn a_volume_gets_nothing_from_the_cache_that_it_has_not_inherited() {
    let mut host = Host::new(1 << 20);
    let (heir, earlier) = (host.clone_at(1), host.clone_at(0));
    assert_eq!(host.read(&[(&heir, &[1, 70])]), 2);
    assert_eq!(host.read(&[(&earlier, &[1])]), 1);

    host.line.live = Parts::first(1);
    assert_eq!(host.read(&[(&heir, &[1])]), 0);
    assert_eq!(host.read(&[(&heir, &[70])]), 1);
}

#[test]
fn a_false_block_is_not_kept() {
    let mut host = Host::new(1 << 20);
    let [a, b] = [(); 2].map(|()| host.clone_at(1));
    host.cluster.holder(&host.line, 0).fault = Some(Fault::FlipsPayload);
    assert!(host.read(&[(&a, &[1])]) > 1);
    assert_eq!(host.read(&[(&b, &[1])]), 0);
}

#[test]
fn the_cache_keeps_no_more_than_its_memory() {
    let mut host = Host::new(16 * BLOCK_BYTES);
    let (clone, all) = (host.clone_at(1), Vec::from_iter(0..IMAGE_BLOCKS as u16));
    host.read(&[(&clone, &all)]);
    let fetched: usize = all.iter().map(|&it| host.read(&[(&clone, &[it])])).sum();
    assert!(fetched >= IMAGE_BLOCKS - 16);
}

#[test]
fn a_read_goes_on_by_itself_if_the_one_that_it_waits_for_is_dropped() {
    let mut host = Host::new(1 << 20);
    let [a, b] = [(); 2].map(|()| host.clone_at(1));
    let (dropped, waiting) = (host.begin(&a, &[1]), host.begin(&b, &[1]));
    host.cluster.driver.run();
    drop(dropped);

    let began = host.cluster.now();
    assert!(host.cluster.finish(waiting).is_ok());
    assert!(host.cluster.now() - began < Duration::from_millis(100));
}
