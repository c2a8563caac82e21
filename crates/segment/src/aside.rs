//! Storing and reading segments on the threads of a crew.
//!
//! A segment is immutable and checks itself, so any thread may carry it. Those threads share the count of
//! parts for each group. Each judges the servers' speed by itself, since it has links of its own.

use std::rc::Rc;
use std::sync::Arc;

use futures::future::Either;
use stonework_map::{BLOCK_BYTES, Certified, Line, SegmentId, Shape};
use stonework_task::{Place, Site, Unavailable, Weight, Window};
use stonework_wire::Priority;

use crate::peers::{Peers, Receipts};
use crate::space::{Account, Space};
use crate::{Blocks, Contents, ImageCache, Segments, put};

/// The room that a thread of the crew has for the answers from which its reads decode.
const ANSWER_BYTES: usize = 8 << 20;

/// What another thread needs to use the same [`Segments`].
pub struct Branch {
    account: Arc<Account>,
    receipts: Receipts,
    images: Option<ImageCache>,
}

impl Branch {
    /// The segments, on the thread of this site.
    pub fn open(self, site: &Site) -> Segments {
        let session = site.session();
        let mut peers = site.of_thread(|| Peers::new(session.context()));
        peers.receipts = self.receipts;
        Segments {
            session: session.clone(),
            peers,
            space: Rc::new(Space::new(session, self.account)),
            answers: Some(site.of_thread(|| Window::new(ANSWER_BYTES))),
            lanes: site.of_session(Rc::default),
            images: self.images,
        }
    }
}

impl Segments {
    /// What an errand takes with it to use these segments.
    pub fn branch(&self) -> Branch {
        Branch {
            account: self.space.account.clone(),
            receipts: self.peers.receipts.clone(),
            images: self.images.clone(),
        }
    }

    /// Runs an errand on these segments, on whichever thread suits it.
    pub fn errand<T, F, W>(&self, weight: Weight, work: W) -> impl Future<Output = T> + use<T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
        W: FnOnce(Self) -> F + Send + 'static,
    {
        match self.session.place(weight) {
            Place::Here(stay) => Either::Left(stay.run(work(self.clone()))),
            Place::Away(trip) => {
                let branch = self.branch();
                Either::Right(trip.run(|site| work(branch.open(site))))
            }
        }
    }

    /// What a [read](Self::read) of these blocks is like, of which there is at least one.
    pub fn weight_of_read(line: &Line, blocks: &[u16], priority: Priority) -> Weight {
        let code = line.shape.code();
        let leaf = line
            .shape
            .locate(blocks[0].into())
            .filter(|_| blocks.len() == 1);
        let position = leaf.map(|leaf| line.segment.position_of(leaf.column, code));
        Weight {
            priority,
            bytes: blocks.len() * BLOCK_BYTES,
            requests: blocks.len().min(code.data() * line.shape.parts()),
            server: position.map(|it| usize::from(it) + line.segment.group.0 as u16 as usize),
        }
    }

    /// Like [`Self::read`], on whichever thread suits it.
    pub async fn read_anywhere(
        &self,
        line: &Line,
        blocks: &[u16],
        priority: Priority,
    ) -> Result<Blocks, Unavailable> {
        let weight = Self::weight_of_read(line, blocks, priority);
        let (line, blocks) = (*line, blocks.to_vec());
        let read =
            move |segments: Self| async move { segments.read(&line, &blocks, priority).await };
        self.errand(weight, read).await
    }

    /// Like [`put::put`], on whichever thread suits it.
    pub(crate) async fn put_anywhere(
        &self,
        segment: SegmentId,
        shape: Shape,
        contents: &Arc<Contents>,
        priority: Priority,
    ) -> Option<Certified> {
        let (session, code) = (&self.session, shape.code());
        let weight = Weight {
            priority,
            bytes: shape.blocks() * BLOCK_BYTES * code.width() / code.data(),
            // Checking a receipt costs as much as several requests.
            requests: 4 * code.width(),
            server: None,
        };
        let put = move |here: Self, contents| async move {
            let outcome = put::put(
                &here.session,
                &here.peers,
                &here.space,
                segment,
                shape,
                contents,
                priority,
            )
            .await;
            (outcome, here.revision_of_group(segment))
        };
        loop {
            let trip = match session.place(weight) {
                Place::Here(stay) => return stay.run(put(self.clone(), contents.clone())).await.0,
                Place::Away(trip) => trip,
            };
            let (branch, contents, generation) =
                (self.branch(), contents.clone(), session.volume().generation);
            let errand = move |site: &Site| {
                (site.session()).during(generation, put(branch.open(site), contents))
            };

            // A certificate must be of the seats that this thread knows of when the Put ends.
            if let Some((outcome, revision)) = trip.run(errand).await
                && (outcome.is_none() || revision >= self.revision_of_group(segment))
            {
                return outcome;
            }
        }
    }

    fn revision_of_group(&self, segment: SegmentId) -> Option<u64> {
        let credentials = self.session.credentials();
        credentials.group(segment.group).map(|group| group.revision)
    }
}
