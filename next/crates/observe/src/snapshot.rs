//! A value that one thread publishes, and others read.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The latest `T`. Its lock is held only to copy a pointer, so a slow reader never delays the
/// writer.
#[derive(Default)]
pub struct SharedSnapshot<T>(Arc<Mutex<Arc<T>>>);

impl<T> Clone for SharedSnapshot<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> SharedSnapshot<T> {
    /// Replaces the value.
    pub fn publish(&self, value: T) {
        let value = Arc::new(value);
        let _freed_outside_the_lock = std::mem::replace(&mut *self.lock(), value);
    }

    /// The value that was published last.
    pub fn read(&self) -> Arc<T> {
        self.lock().clone()
    }

    fn lock(&self) -> MutexGuard<'_, Arc<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
