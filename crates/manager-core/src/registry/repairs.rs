//! The [repairs](Repair) of held volumes: which returns of servers no commit has named, and what is demanded.
//!
//! **Problem.** A server that returns may have missed or lost entries, a fence or a proposal, and nothing shows it.
//! The volume is then *exposed*. A later commit makes those entries obsolete, shows that there was no fence, and
//! replaces the proposal. But a commit that was on its way does none of that, and neither does a word that nothing is
//! uncommitted.
//!
//! **Rule.** Each return and each demand takes the volume's next number, and only a commit that names that number or a
//! later one, with this term, ends it. A new log does too.
//!
//! Only the exposure itself is stored. In the next term it has the number 0.

use stonework_map::{Commit, LogId, Mark, Repair, ServerId, Volume, VolumeId};
use stonework_mutant::mutant;

use super::{Registry, VolumeEntry};

#[derive(Default)]
pub(super) struct RepairBook {
    number: u64,
    last_return: u64,
    demand: Option<Demand>,
    /// The mark of the commit that is being proposed, and the number that it names.
    proposed: Option<(Mark, u64)>,
}

struct Demand {
    number: u64,
    log: LogId,
    leavers: Vec<ServerId>,
}

impl Registry {
    /// What the volume's next commit is to name.
    pub(crate) fn repair(&self, id: VolumeId) -> Repair {
        let demand = self.repair_demand(id);
        Repair {
            term: self.meta.term,
            number: self.repair_books.get(&id).map_or(0, |it| it.number),
            is_due: demand.is_some(),
            leavers: demand.map_or(Vec::new(), |it| it.leavers.clone()),
        }
    }

    /// The number of the demand that the holder has yet to meet.
    pub(crate) fn due_repair(&self, id: VolumeId) -> Option<u64> {
        self.repair_demand(id).map(|it| it.number)
    }

    fn repair_demand(&self, id: VolumeId) -> Option<&Demand> {
        let demand = self.repair_books.get(&id)?.demand.as_ref();
        demand.filter(|it| it.log == self.volume(id).log.id)
    }

    /// Tells the holder to commit, and to give up the seats of these members.
    pub(crate) fn want_repair(&mut self, id: VolumeId, leavers: Vec<ServerId>) {
        let volume = self.state.volume(id);
        assert!(leavers.len() <= volume.code.faults());
        let book = self.repair_books.entry(id).or_default();
        book.number += 1;
        book.demand = Some(Demand {
            number: book.number,
            log: volume.log.id,
            leavers,
        });
        self.tell_attached(id);
    }

    /// The server is back, and may have missed or lost some of its volumes' uncommitted writes. While a shared log is
    /// open, those are only in the log.
    pub(crate) fn note_absence(&mut self, server: ServerId) {
        for id in self.volumes_on(server) {
            let volume = self.volume(id);
            if !volume.is_shared() || volume.log.seat_of(server).is_some() {
                self.expose(id);
            }
        }
    }

    /// Notes that a server may lack some of the volume's latest writes. No holder is told, since each hears of it with
    /// the answer to its next commit.
    pub(crate) fn expose(&mut self, id: VolumeId) {
        let entry = &self.state.volumes[&id];
        if entry.record.is_idle() || entry.is_exposed() && mutant!(return_by_server) {
            return;
        }
        if !entry.is_exposed() {
            let log = entry.record.log.id;
            self.state.volumes.edit(&id).exposed_log = Some(log);
        }
        let book = self.repair_books.entry(id).or_default();
        book.number += 1;
        book.last_return = book.number;
    }

    #[cfg(mutants)]
    pub(crate) fn end_exposure_on_hearsay(&mut self, id: VolumeId) {
        self.state.volumes.edit(&id).exposed_log = None;
    }

    /// The volume's next record is to be proposed with this commit.
    pub(crate) fn note_repairing_commit(&mut self, id: VolumeId, commit: &Commit) {
        let (named, wanted) = (&commit.repair, self.repair(id));
        if !wanted.is_due && !self.volumes[&id].is_exposed() {
            return;
        }
        // A liar could otherwise keep a server in its log for ever, or name the numbers of returns to come.
        let has_leavers = wanted.leavers.iter().all(|it| named.leavers.contains(it));
        let is_of_this_term = named.term == wanted.term || mutant!(returns_of_any_term);
        let number = match self.due_repair(id) {
            Some(due) if !has_leavers && !mutant!(liar_keeps_leaver) => named.number.min(due - 1),
            _ => named.number.min(wanted.number),
        };
        mutant!(any_commit_forgives => let number = wanted.number);
        self.repair_books.entry(id).or_default().proposed =
            is_of_this_term.then_some((commit.mark, number));
    }

    /// Forgets what the next record repairs.
    pub(super) fn note_repairs(&mut self, entry: &mut VolumeEntry, next: &Volume) {
        if next.is_deleted {
            self.repair_books.remove(&next.id);
        }
        if let Some(book) = self.repair_books.get_mut(&next.id)
            && let Some((_, named)) = book.proposed.take_if(|it| it.0 == next.view.mark)
        {
            book.demand.take_if(|it| it.number <= named);
            entry.exposed_log.take_if(|_| book.last_return <= named);
        }
    }
}
