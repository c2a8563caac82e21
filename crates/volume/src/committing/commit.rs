//! Making a commit, for a holder or a closer.

use futures::future::join_all;
use stonework_catalog::{Catalogs, NodeCache};
use stonework_index::{Index, Prepared};
use stonework_map::{
    Afterwards, CatalogChange, Certificate, Commit, Generation, Mark, Mode, Petition, SharedRoom,
    VotedCatalog,
};
use stonework_segment::Segments;
use stonework_task::{Place, Session, Weight, first};
use stonework_wire::Priority;

use crate::Resources;
use crate::petitions::petitioner::Petitioner;
use crate::space::charge::quota_parts;

/// The most segments that a holder leaves uncommitted. The rest of what a commit may add is for a
/// closer's pack, the index and the cleaner.
pub const MAX_SEGMENTS: u64 = CatalogChange::MAX_ADDS as u64 / 4 * 3;

/// The most runs that a holder leaves uncommitted, which bounds a closer's memory.
pub const MAX_RUNS: u64 = 1 << 21;

/// One generation's access to the volume's segments, catalogs and index.
pub struct Committer {
    pub manager: Petitioner,
    pub generation: Generation,
    pub segments: Segments,
    pub index: Index,
    catalogs: Catalogs,
}

impl Committer {
    /// For the generation of the session's record.
    pub fn new(manager: &Petitioner, resources: &Resources) -> Self {
        // A snapshot's reader makes no fence check, and only the servers' refusals can tell it of its detach.
        let images = (resources.images.clone()).filter(|_| manager.snapshot.is_none());
        let segments = Segments::new(manager.session(), &resources.peers);
        let segments = segments.within(&resources.answers).sharing(images);
        let catalogs = Catalogs::new(manager.session(), &resources.nodes);
        Self {
            manager: manager.clone(),
            generation: manager.session().volume().generation,
            index: Index::new(&segments, &catalogs, &resources.pages),
            segments,
            catalogs,
        }
    }

    pub fn session(&self) -> &Session {
        self.manager.session()
    }

    pub fn mark(&self, number: u64) -> Mark {
        let generation = self.generation;
        Mark { generation, number }
    }

    /// What follows the commit with which the steward leaves the volume. A shared log has no room yet.
    pub fn parting(&self) -> Afterwards {
        match self.session().credentials().demands.mode {
            Mode::Sole => Afterwards::Release,
            _ => Afterwards::Share(SharedRoom::default()),
        }
    }

    /// A commit that changes nothing yet, at the moment when it takes its number. It must not name an
    /// epoch, a pin, a barrier or a repair of which the user learns later, since it would lack the writes in between.
    pub fn draft(&self, number: u64, afterwards: Afterwards) -> Commit {
        let credentials = self.session().credentials();
        let groups = credentials.groups.iter();
        Commit {
            after: credentials.volume.view.commit,
            mark: self.mark(number),
            root: credentials.volume.view.root.clone(),
            catalogs: Vec::new(),
            epochs: groups.map(|group| (group.id, group.epoch)).collect(),
            pins: credentials.demands.pins.clone(),
            afterwards,
            lost_entries: 0,
            flattened_blocks: 0,
            barrier: credentials.demands.barriers.demanded(),
            repair: credentials.demands.repair.clone(),
            loan: Default::default(),
        }
    }

    /// Asks for the room that waiting Puts lack, until it is dropped. The reserves do not cover them if
    /// a liar has committed more than the quota, or has misstated the size of the index.
    pub async fn ask_for_lacking_room<Never>(&self) -> Never {
        let mut backoff = self.manager.backoff();
        loop {
            let lacking = self.segments.lacking_parts();
            if lacking > 0 && !stonework_mutant::mutant!(waits_for_room_in_silence) {
                let needed = quota_parts(&self.session().volume()) + lacking;
                let petition = Petition::Room {
                    quota_parts: needed,
                    wished_parts: needed,
                };
                self.manager.ask(petition).await;
            }
            backoff.pause().await;
        }
    }

    /// Checking the votes would hold up the guests, so that is an errand.
    async fn collect_votes(&self, change: &CatalogChange, proofs: &[Certificate]) -> VotedCatalog {
        let weight = Weight {
            priority: Priority::Background,
            bytes: 0,
            requests: self.session().volume().code.width(),
            server: None,
        };
        let trip = match self.session().place(weight) {
            Place::Here(stay) => return stay.run(self.catalogs.amend(change, proofs)).await,
            Place::Away(trip) => trip,
        };
        let (generation, change, proofs) = (self.generation, change.clone(), proofs.to_vec());
        let votes = trip.run(move |site| {
            let catalogs = Catalogs::new(site.session(), &NodeCache::new(0));
            (site.session()).during(
                generation,
                async move { catalogs.amend(&change, &proofs).await },
            )
        });
        match votes.await {
            Some(voted) => voted,
            None => std::future::pending().await,
        }
    }

    /// Ends when the session has the commit's record, and never if the generation ends without it.
    /// `before_petition` runs before each petition, from the first of which on the commit may land. Until
    /// then it may change what follows the commit, which no vote covers.
    ///
    /// A petition that has had no answer may still take effect, and the members keep only the first
    /// change that they are asked for. So a commit is repeated, and never replaced.
    pub async fn land(
        &self,
        mut commit: Commit,
        prepared: Prepared,
        before_petition: impl AsyncFn(&mut Commit),
    ) {
        let (session, mark) = (self.session(), commit.mark);
        commit.root = prepared.root;
        commit.flattened_blocks = prepared.flattened_blocks;

        let landed = (session.changed()).until(|| session.volume().view.mark == mark);
        let repeat = async {
            let mut backoff = self.manager.backoff();
            loop {
                // The votes are taken anew after a refusal, since a voter may have been replaced.
                let changes = prepared.catalogs.iter();
                let votes = changes.map(|(change, proofs)| self.collect_votes(change, proofs));
                commit.catalogs = join_all(votes).await;

stonework_index::probe(session.volume().id, format_args!("voted")); //P
                before_petition(&mut commit).await;
                stonework_mutant::mutant!(names_late_barrier => commit.barrier = session.credentials().demands.barriers.demanded());
                let petition = Petition::Commit(Box::new(commit.clone()));
                self.manager.insist(petition).await;
                backoff.pause().await;
            }
        };
        first(landed, repeat).await;
    }
}
