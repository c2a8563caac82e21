//! The [barriers](stonework_map::Barriers) that a volume's readers have asked for.
//!
//! A commit that is on its way when a reader asks may lack acknowledged writes. So a reader never gets the barrier
//! that the holder may have heard of already, but the one after it, which is demanded once that one has passed.
//! However often readers ask, the holder thus has news only with each of its commits.
//!
//! Nothing here is stored. A reader asks again when it sees another term.

use stonework_map::{Afterwards, Barriers, Commit, Mark, Term, Volume};
use stonework_mutant::mutant;

/// One volume's barriers in one term.
#[derive(Clone, Copy, Debug)]
pub struct BarrierBook {
    barriers: Barriers,
    /// The mark of a commit that names the demanded barrier, and passes it once it is signed.
    passing: Option<Mark>,
}

impl BarrierBook {
    /// No reader has asked yet.
    pub fn new(term: Term) -> Self {
        mutant!(reuses_barriers => let term = Term(0));
        let barriers = Barriers {
            term,
            ..Barriers::default()
        };
        Self {
            barriers,
            passing: None,
        }
    }

    /// What goes with this record, which is the manager's newest, into credentials.
    pub fn barriers(&self, volume: &Volume) -> Barriers {
        let has_passed = self.passing == Some(volume.view.mark);
        Barriers {
            passed: self.barriers.passed + u64::from(has_passed),
            ..self.barriers
        }
    }

    /// A reader asks for a barrier.
    pub fn ask(&mut self, volume: &Volume) {
        self.follow(volume);
        let is_one_demanded =
            self.barriers.demanded().is_some() && !mutant!(joins_demanded_barrier);
        self.barriers.asked = self.barriers.passed + 1 + u64::from(is_one_demanded);
    }

    /// The record after this one is to be proposed with this commit.
    pub fn note_commit(&mut self, volume: &Volume, commit: &Commit) {
        self.follow(volume);
        let demanded = self.barriers.demanded();
        // Nobody writes above a release, whenever it began. A liar could otherwise release and open in a loop.
        let is_release = commit.afterwards == Afterwards::Release;
        let passes = commit.barrier == demanded || is_release || mutant!(any_commit_passes);
        self.passing = (demanded.is_some() && passes).then_some(commit.mark);
    }

    fn follow(&mut self, volume: &Volume) {
        self.barriers = self.barriers(volume);
        self.passing.take_if(|mark| *mark == volume.view.mark);
    }
}
