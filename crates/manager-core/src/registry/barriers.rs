//! The commits for which the readers of held volumes wait. See [`BarrierBook`].

use stonework_ledger::BarrierBook;
use stonework_map::{Barrier, Barriers, Commit, VolumeId};

use super::{Event, Registry};

impl Registry {
    pub(crate) fn barriers(&self, id: VolumeId) -> Barriers {
        self.barrier_book(id).barriers(self.volume(id))
    }

    /// The barrier that the holder owes, unless all who may have asked for it have left.
    pub(crate) fn awaited_barrier(&self, id: VolumeId) -> Option<Barrier> {
        (self.barriers(id).demanded()).filter(|_| self.has_readers(id))
    }

    pub(crate) fn ask_for_barrier(&mut self, id: VolumeId) {
        // The holder hears of any further barrier in the answer to its commit.
        if self.barriers(id).demanded().is_none()
            && let Some(node) = self.holder(id)
        {
            let node = node.into();
            self.events.push(Event::AttachmentsChanged { node });
        }
        let mut book = self.barrier_book(id);
        book.ask(self.volume(id));
        self.barrier_books.insert(id, book);
    }

    /// The volume's next record is to be proposed with this commit.
    pub(crate) fn note_commit(&mut self, id: VolumeId, commit: &Commit) {
        if let Some(book) = self.barrier_books.get_mut(&id) {
            book.note_commit(self.state.volume(id), commit);
        }
    }

    fn barrier_book(&self, id: VolumeId) -> BarrierBook {
        let book = self.barrier_books.get(&id).copied();
        book.unwrap_or_else(|| BarrierBook::new(self.meta.term))
    }
}
