//! Remembers what a sharer's write had done when it got ENOSPC.
//!
//! **Problem.** By default, QEMU hides that error from its guest: it stops, flushes, and sends the write
//! again when it is continued. The copy may be merged or cut anew, and may come on another connection
//! or to another process. It would undo what another sharer has written over the first one's effect.
//!
//! **Rule.** Once a flush has followed the failure, its effects *stand* in the attachment's
//! [ledger](crate::ledger). A change of the same kind leaves their bytes out if they are there already,
//! and is refused if another sharer has replaced any. An effect ends when all its bytes have been changed
//! with success, or the client shows that it has gone on.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use stonework_client::{Effect, Progress, Request};

/// Beyond this, the oldest effect is forgotten. A write seldom leaves more than a few.
pub(crate) const MAX_EFFECTS: usize = 1024;

/// QEMU has sent its copies before it has made this many writes since the flush.
const MAX_LATER_WRITES: u64 = 1024;

/// The longest write that clients are told to send, and how many of those QEMU's longest one has.
const FRAGMENT_BYTES: u64 = stonework_nbd::MAX_PAYLOAD_BYTES as u64;
const MAX_FRAGMENTS: usize = 64;

/// Collects the effects of one change, part by part.
#[derive(Default)]
pub(crate) struct Trail {
    ended: Vec<Effect>,
    /// The last run, with its hasher unless it is a trim's.
    open: Option<(Range<u64>, Option<Box<blake3::Hasher>>)>,
}

impl Trail {
    /// These bytes of a part have taken effect, and lie above all earlier ones.
    fn add(&mut self, part: &Request, bytes: Range<u64>) {
        if (self.open.as_ref()).is_some_and(|(run, _)| run.end != bytes.start) {
            self.end_run();
        }
        let (run, hasher) = self.open.get_or_insert((bytes.clone(), None));
        run.end = bytes.end;
        if let Request::Write { data, .. } = part.clip(bytes) {
            hasher.get_or_insert_default().update(&data);
        }
    }

    fn into_effects(mut self) -> Vec<Effect> {
        self.end_run();
        self.ended
    }

    fn end_run(&mut self) {
        if let Some((bytes, hasher)) = self.open.take() {
            let digest = hasher.as_deref().map(Effect::digest);
            self.ended.push(Effect::new(bytes, digest));
        }
    }
}

/// The effects of one connection's writes, before they stand.
#[derive(Default)]
pub(crate) struct Unflushed {
    failed: Vec<Effect>,
    /// QEMU cuts a longer write into requests of the greatest length, and repeats them all if the last fails.
    fragments: VecDeque<Effect>,
}

impl Unflushed {
    /// A part of the change of these bytes has succeeded, or else has failed with this progress.
    pub fn handle_outcome(
        &mut self,
        bytes: &Range<u64>,
        trail: &mut Trail,
        part: &Request,
        failure: Option<&Progress>,
    ) {
        self.handle_use(&part.bytes());
        if let Some(progress) = failure {
            let mut start = bytes.start;
            while let Some(index) = self.fragments.iter().position(|it| it.bytes.end == start) {
                start = self.fragments[index].bytes.start;
                self.failed.extend(self.fragments.remove(index));
            }
            (progress.effects_of(part).into_iter()).for_each(|run| trail.add(part, run));
            self.failed.extend(std::mem::take(trail).into_effects());
            self.failed
                .drain(..self.failed.len().saturating_sub(MAX_EFFECTS));
        } else if part.bytes().end < bytes.end {
            trail.add(part, part.bytes());
        } else if bytes.end - bytes.start == FRAGMENT_BYTES && part.data_bytes() > 0 {
            trail.add(part, part.bytes());
            self.fragments.extend(std::mem::take(trail).into_effects());
            self.fragments
                .drain(..self.fragments.len().saturating_sub(MAX_FRAGMENTS));
        }
    }

    /// The client has read or changed these bytes, so it awaits no write to them.
    pub fn handle_use(&mut self, bytes: &Range<u64>) {
        let is_apart = |it: &Effect| common(&it.bytes, bytes).is_none();
        self.failed.retain(is_apart);
        self.fragments.retain(is_apart);
    }

    /// The effects that a flush makes stand.
    pub fn take_failed(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.failed)
    }
}

/// The effects that one connection has read. They end once it proves to be a writer's.
#[derive(Default)]
pub(crate) struct Seen(Vec<Weak<Effect>>);

impl Seen {
    fn add(&mut self, effect: Weak<Effect>) {
        (self.0).retain(|it| it.strong_count() > 0 && !it.ptr_eq(&effect));
        self.0.push(effect);
    }

    pub fn void(&mut self) {
        for effect in self.0.drain(..).filter_map(|it| it.upgrade()) {
            effect.void();
        }
    }
}

struct Standing {
    effect: Arc<Effect>,
    /// Those of its bytes that no change has covered since.
    awaited: Vec<Range<u64>>,
    /// The ledger's last number when it began to stand.
    since: u64,
}

/// One attachment's effects that stand, the oldest first.
#[derive(Default)]
pub(crate) struct Effects(VecDeque<Standing>);

impl Effects {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Effect> {
        self.0.iter().map(|it| &*it.effect)
    }

    pub fn add(&mut self, effect: Effect, last_number: u64) {
        let Range { start, end } = effect.bytes;
        (self.0).retain(|it| it.effect.bytes.start < start || end < it.effect.bytes.end);
        if self.0.len() == MAX_EFFECTS {
            self.0.pop_front();
        }
        self.0.push_back(Standing {
            awaited: vec![effect.bytes.clone()],
            effect: effect.into(),
            since: last_number,
        });
    }

    /// The progress with which a change begins. It voids the effects of the other kind that it meets.
    pub fn progress_of(&self, request: &Request) -> Progress {
        let (bytes, is_trim) = (request.bytes(), matches!(request, Request::Trim { .. }));
        let mut repeated = Vec::new();
        for Standing {
            effect, awaited, ..
        } in &self.0
        {
            for run in awaited.iter().filter_map(|run| common(run, &bytes)) {
                if effect.digest.is_none() != is_trim {
                    effect.void();
                } else if !effect.is_void() {
                    repeated.push((run, effect.clone()));
                }
            }
        }
        Progress::repeating(repeated)
    }

    /// A change of these bytes has succeeded.
    pub fn handle_success(&mut self, bytes: &Range<u64>) {
        let beside = |run: &Range<u64>| {
            [
                run.start..run.end.min(bytes.start),
                run.start.max(bytes.end)..run.end,
            ]
        };
        for it in self
            .0
            .iter_mut()
            .filter(|it| common(&it.effect.bytes, bytes).is_some())
        {
            it.awaited = it
                .awaited
                .iter()
                .flat_map(beside)
                .filter(|run| !run.is_empty())
                .collect();
        }
    }

    /// A client has read these bytes, which no guest does while it awaits a write to them.
    pub fn handle_read(&self, bytes: &Range<u64>, seen: &mut Seen) {
        for it in &self.0 {
            if it.awaited.iter().any(|run| common(run, bytes).is_some()) {
                seen.add(Arc::downgrade(&it.effect));
            }
        }
    }

    /// Forgets the effects that have ended, and says whether there were any.
    pub fn prune(&mut self, last_number: u64) -> bool {
        let before = self.0.len();
        self.0.retain(|it| {
            !it.awaited.is_empty()
                && !it.effect.is_void()
                && last_number <= it.since + MAX_LATER_WRITES
        });
        self.0.len() < before
    }
}

fn common(a: &Range<u64>, b: &Range<u64>) -> Option<Range<u64>> {
    Some(a.start.max(b.start)..a.end.min(b.end)).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(offset: u64, data: &'static str) -> Request {
        let data = data.into();
        Request::Write { offset, data }
    }

    #[test]
    fn neighbouring_parts_leave_one_effect() {
        let mut trail = Trail::default();
        trail.add(&write(2, "ab"), 2..4);
        trail.add(&write(4, "cdef"), 4..5);
        trail.add(&write(4, "cdef"), 7..8);
        let digest = |data: &[u8]| Some(Effect::digest(blake3::Hasher::new().update(data)));
        let effects = trail
            .into_effects()
            .into_iter()
            .map(|it| (it.bytes, it.digest));
        assert!(effects.eq([(2..5, digest(b"abc")), (7..8, digest(b"f"))]));
    }

    #[test]
    fn an_effect_concerns_changes_of_its_kind_until_they_have_covered_it() {
        let mut effects = Effects::default();
        effects.add(Effect::new(2..8, Some(1)), 0);
        let repeated = |effects: &Effects, request| {
            let runs = effects.progress_of(&request).take_repeated().into_iter();
            Vec::from_iter(runs.flat_map(|(run, _)| run))
        };
        assert_eq!(repeated(&effects, write(0, "abcd")), [2, 3]);

        effects.handle_success(&(0..4));
        assert!(!effects.prune(1));
        assert_eq!(repeated(&effects, write(3, "defghi")), [4, 5, 6, 7]);
        effects.handle_success(&(3..9));
        assert!(effects.prune(2));

        effects.add(Effect::new(2..8, Some(1)), 2);
        assert!(
            repeated(
                &effects,
                Request::Trim {
                    offset: 0,
                    length: 3
                }
            )
            .is_empty()
        );
        assert!(effects.prune(3));
    }
}
