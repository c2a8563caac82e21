//! Commits each turn's changes, and keeps back what rests on them until then.
//!
//! etcd takes about half as long to store a record as the manager takes to make it. So a busy turn's records
//! are committed on another thread, while the manager works on its next turn.
//!
//! **Invariant.** One commit is under way at a time, and a turn's outputs come out only once its own commit
//! and all earlier ones have succeeded.

use std::panic::resume_unwind;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use super::interface::{Change, Database, DatabaseError};

/// Fewer changes are not worth a thread, and show that the manager has time to wait.
const MIN_OVERLAPPED_CHANGES: usize = 16;

/// `T` is the outputs of one turn.
pub(crate) struct Committer<T> {
    database: Arc<Mutex<Box<dyn Database>>>,
    under_way: Option<(JoinHandle<Result<(), DatabaseError>>, T)>,
}

impl<T> Committer<T> {
    pub(crate) fn new(database: Box<dyn Database>) -> Self {
        Self {
            database: Arc::new(Mutex::new(database)),
            under_way: None,
        }
    }

    /// A commit that is under way may reach the database before or after the caller does.
    pub(crate) fn database(&self) -> MutexGuard<'_, Box<dyn Database>> {
        lock(&self.database)
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.under_way.is_some()
    }

    /// Does [`Database::commit_records`]. The outputs come back at once, or else from [`Self::finish`].
    pub(crate) fn commit_records(
        &mut self,
        changes: Arc<[Change]>,
        outputs: T,
    ) -> Result<Option<T>, DatabaseError> {
        assert!(!self.is_busy(), "commits must not overtake each other");
        if changes.len() >= MIN_OVERLAPPED_CHANGES {
            let (database, changes) = (self.database.clone(), changes.clone());
            let commit = move || lock(&database).commit_records(&changes);
            if let Ok(thread) = thread::Builder::new().name("commit".into()).spawn(commit) {
                self.under_way = Some((thread, outputs));
                return Ok(None);
            }
        }
        self.database().commit_records(&changes)?;
        Ok(Some(outputs))
    }

    /// Waits for the commit that is under way, if any, and returns its outputs.
    pub(crate) fn finish(&mut self) -> Result<Option<T>, DatabaseError> {
        let Some((thread, outputs)) = self.under_way.take() else {
            return Ok(None);
        };
        thread.join().unwrap_or_else(|it| resume_unwind(it))?;
        Ok(Some(outputs))
    }
}

fn lock(database: &Mutex<Box<dyn Database>>) -> MutexGuard<'_, Box<dyn Database>> {
    database.lock().expect("no commit has panicked")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};

    use super::super::interface::Row;
    use super::*;

    /// Each commit waits to be told its outcome.
    struct Scripted(Receiver<Result<(), DatabaseError>>);

    impl Database for Scripted {
        fn try_lead(&mut self) -> Result<bool, DatabaseError> {
            Ok(true)
        }

        fn load(&mut self) -> Result<Vec<Row>, DatabaseError> {
            Ok(Vec::new())
        }

        fn commit(&mut self, _: &[Change]) -> Result<(), DatabaseError> {
            self.0.recv().unwrap()
        }

        fn confirm(&mut self, _: bool) -> Result<(), DatabaseError> {
            Ok(())
        }

        fn resign(&mut self) {}
    }

    #[test]
    fn a_busy_turns_outputs_come_out_only_after_its_commit_has_succeeded() {
        let (outcome, outcomes) = channel();
        let mut committer = Committer::new(Box::new(Scripted(outcomes)));
        let changes = || vec![Change::default(); MIN_OVERLAPPED_CHANGES].into();

        assert_eq!(committer.commit_records(changes(), "kept").unwrap(), None);
        outcome.send(Ok(())).unwrap();
        assert_eq!(committer.finish().unwrap(), Some("kept"));

        assert_eq!(committer.commit_records(changes(), "lost").unwrap(), None);
        outcome.send(Err(DatabaseError::Fenced)).unwrap();
        assert!(matches!(committer.finish(), Err(DatabaseError::Fenced)));
        assert_eq!(committer.finish().unwrap(), None);
    }
}
