//! Which attempts a pruning deletes. There is no I/O here.
//!
//! **Problem.** One reading of a series may lack any object, and any clock may be wrong. Yet a deletion is for good.
//!
//! **Rules.** A back-up goes only if its own sealed manifest has been read, and so have those of enough later
//! back-ups of its volume, whose pieces are all listed. What is missing or damaged can thus only keep more. Pieces
//! without a manifest go only if another attempt of their volume at their number is confirmed, or goes itself.

use std::collections::BTreeSet;

use crate::series::Attempt;
use crate::{BackupId, Manifest, Series};

/// Which back-ups to keep, apart from the newest and all that kept ones build on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// So many of the newest.
    pub last: usize,
    /// And all that were taken at most this long before the newest, unless it is 0.
    pub within_seconds: u64,
}

impl Retention {
    /// Keeps every back-up.
    pub const ALL: Self = Self {
        last: usize::MAX,
        within_seconds: 0,
    };

    /// The attempts that may go. Each volume that has had the name is judged alone, so a new one pushes out none of
    /// a former one's.
    pub(crate) fn expired(self, series: &Series, now_seconds: u64) -> BTreeSet<BackupId> {
        let mut expired = BTreeSet::new();
        for volume in BTreeSet::from_iter(series.manifests().map(|it| it.disk.volume())) {
            let own = Vec::from_iter(series.manifests().filter(|it| it.disk.volume() == volume));
            let first_kept = self.first_kept(series, &own, now_seconds).unwrap_or(0);
            expired.extend(
                own.iter()
                    .map(|it| it.id)
                    .filter(|it| it.number < first_kept),
            );
        }
        series.spare_ancestors(&mut expired);

        let is_abandoned = |id: BackupId| {
            series.numbered(id.number).any(|(other, it)| {
                let is_own = it
                    .manifest
                    .as_ref()
                    .is_some_and(|it| id.names(it.disk.volume()));
                is_own && (expired.contains(other) || it.is_confirmed && is_sound(series, it))
            })
        };
        let abandoned =
            (series.attempts.iter()).filter(|(id, it)| it.is_unfinished() && is_abandoned(**id));
        let abandoned = Vec::from_iter(abandoned.map(|(id, _)| *id));
        expired.extend(abandoned);
        expired
    }

    /// The number of the full back-up before which none of `own` is wanted.
    fn first_kept(self, series: &Series, own: &[&Manifest], now_seconds: u64) -> Option<u64> {
        // An attempt without a confirmation has failed, unless it is of release 0.3.0, which writes none.
        let is_confirmed = |it: &Manifest| series.attempts[&it.id].is_confirmed;
        let has_succeeded = |it: &Manifest| is_confirmed(it) || !it.id.names(it.disk.volume());
        let counted = (series.backups().rev())
            .filter(|it| it.disk.volume() == own[0].disk.volume() && has_succeeded(it));
        let counted = Vec::from_iter(counted);
        let chains = counted.iter().filter_map(|it| series.sound_chain(it));

        // Age counts from the newest back-up, so that a long run of failures takes none. One that is from the
        // future is passed over.
        let mut times = chains
            .clone()
            .filter_map(|it| Some(it.last()?.disk.taken_at_seconds));
        let until = times.find(|it| *it <= now_seconds).unwrap_or(0);
        let is_old = |backup: &Manifest, later: &Manifest| {
            let taken = match backup.disk.taken_at_seconds {
                future if future > now_seconds => later.disk.taken_at_seconds,
                past => past,
            };
            // The bucket's time can only keep a back-up longer, as it must if the manager's clock was behind.
            let stored = Some(series.attempts[&backup.id].stored_at_seconds);
            let time = taken.max(stored.filter(|it| *it <= now_seconds).unwrap_or(0));
            self.within_seconds == 0 || until.saturating_sub(time) > self.within_seconds
        };

        let is_first_kept = |full: &&Manifest| {
            let older = &own[..own.partition_point(|it| it.id.number < full.id.number)];
            // A back-up that the bucket hides may be younger than all that it shows.
            let is_read = |number| series.numbered(number).any(|(_, it)| it.manifest.is_some());
            let hides_none = |last: &&Manifest| (last.id.number..full.id.number).all(is_read);
            // And a rival that has won the number may build on the older ones.
            (is_confirmed(full) || series.rivals(full.id).next().is_none())
                && older.iter().all(|it| is_old(it, full))
                && (is_old(full, full) || older.last().is_some_and(hides_none))
        };
        let mut fulls = chains.skip(self.last.saturating_sub(1)).map(|it| it[0]);
        fulls.find(is_first_kept).map(|it| it.id.number)
    }
}

fn is_sound(series: &Series, attempt: &Attempt) -> bool {
    (attempt.backup()).is_some_and(|it| series.sound_chain(it).is_some())
}
