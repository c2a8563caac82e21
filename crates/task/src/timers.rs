//! Timers on the time that the driver is given.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Poll, Waker};

use crate::{Context, Time};

#[derive(Default)]
pub(crate) struct Timers {
    waiting: BTreeMap<(Time, u64), Waker>,
    last_serial: u64,
}

impl Timers {
    pub fn next_due(&self) -> Option<Time> {
        self.waiting.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn fire(&mut self, now: Time) {
        while let Some(timer) = self
            .waiting
            .first_entry()
            .filter(|timer| timer.key().0 <= now)
        {
            timer.remove().wake();
        }
    }
}

/// Ends at a given time.
#[must_use]
pub struct Sleep {
    context: Context,
    key: (Time, u64),
}

impl Sleep {
    pub(crate) fn new(context: &Context, due: Time) -> Self {
        let mut timers = context.0.timers.borrow_mut();
        timers.last_serial += 1;
        Self {
            context: context.clone(),
            key: (due, timers.last_serial),
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, task: &mut std::task::Context) -> Poll<()> {
        if self.context.now() >= self.key.0 {
            return Poll::Ready(());
        }
        self.context
            .0
            .timers
            .borrow_mut()
            .waiting
            .insert(self.key, task.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.context.0.timers.borrow_mut().waiting.remove(&self.key);
    }
}
