//! Noticing that a server has paused, before a read has to wait for it.
//!
//! **Problem.** A read goes round a server only once its patience is over, and it takes several such reads to have
//! the server avoided. Those reads are the tail. Meanwhile every append and many a fence check has met the same
//! silence, and has ended without that server.
//!
//! **Rule.** A server has *paused* if it has said nothing at all since a guest's request ended without it, and has
//! had twice the time that the others took. Its next word ends that. Like every judgement of speed, this only chooses
//! whom to ask first.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stonework_map::ServerId;

use crate::Time;

/// The last member's answer often trails a quick quorum by less than this.
const MIN_LAG: Duration = Duration::from_millis(1);

/// From when each of these servers counts as paused.
#[derive(Default)]
pub(crate) struct Pauses(FxHashMap<ServerId, Time>);

impl Pauses {
    /// Others have answered in place of a request that was sent then.
    pub fn note_passed(&mut self, server: ServerId, sent_at: Time, now: Time) {
        (self.0.entry(server)).or_insert(now + MIN_LAG.max(now - sent_at));
    }

    pub fn note_response(&mut self, server: ServerId) {
        self.0.remove(&server);
    }

    pub fn has_paused(&self, server: ServerId, now: Time) -> bool {
        self.0.get(&server).is_some_and(|&from| from <= now) && crate::probe(2) != Some(0)
    }
}
