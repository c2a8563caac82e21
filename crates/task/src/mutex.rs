//! How tasks take turns.
//!
//! **Problem.** The mutex of `futures` may give each turn to a newcomer, so a few busy tasks can starve the others
//! for good. That of `async-lock` is fair by the machine's clock, which a simulation cannot repeat.
//!
//! **Rule.** Tasks get their turns in the order in which they have asked.

use std::cell::{RefCell, RefMut};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use crate::{Lane, Room, Window};

/// A value that one task at a time may use, also while it waits.
pub struct Mutex<T> {
    /// A lane of a window without room admits one at a time.
    queue: Rc<Lane>,
    value: RefCell<T>,
}

/// One task's turn, until it is dropped.
pub struct MutexGuard<'a, T> {
    value: RefMut<'a, T>,
    _turn: Room,
}

impl<T> Mutex<T> {
    /// Nobody has a turn yet.
    pub fn new(value: T) -> Self {
        Self {
            queue: Window::new(0).lane(),
            value: value.into(),
        }
    }

    /// Waits for the turns of all that have asked before.
    pub async fn lock(&self) -> MutexGuard<'_, T> {
        let _turn = self.queue.take(1).await;
        let value = self.value.borrow_mut();
        MutexGuard { value, _turn }
    }

    /// Whether a task is using the value.
    pub fn is_locked(&self) -> bool {
        self.value.try_borrow().is_err()
    }
}

impl<T: Default> Default for Mutex<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn turns_go_in_order_and_past_those_who_have_left() {
        let mutex = Mutex::new(());
        let first = mutex.lock().now_or_never().unwrap();
        let [mut early, mut called, mut last] = [(); 3].map(|()| mutex.lock().boxed_local());
        for waiter in [&mut early, &mut called, &mut last] {
            assert!(waiter.now_or_never().is_none());
        }

        drop((early, first));
        assert!(mutex.lock().now_or_never().is_none() && (&mut last).now_or_never().is_none());
        drop(called);
        assert!(last.now_or_never().is_some() && !mutex.is_locked());
    }
}
