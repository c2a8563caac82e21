//! How long this server's disk keeps commits and closes waiting, so that the manager does not blame their holders.
//!
//! It goes by the quickest request. A queue on the common way delays even that one, and a lying holder can delay
//! only its own.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use stonework_task::{Context, Time};

use crate::responses::Answer;

#[derive(Default)]
struct Times {
    in_progress: usize,
    /// When a request last ended, or began with no other in progress.
    progressed_at: Time,
    /// Of those that have ended since the last report.
    quickest: Option<Duration>,
    reported: Duration,
}

pub struct Delay {
    context: Context,
    times: Rc<RefCell<Times>>,
}

impl Delay {
    pub fn new(context: &Context) -> Self {
        Self {
            context: context.clone(),
            times: Rc::default(),
        }
    }

    /// The same answer, timed if it waits for work.
    pub fn time(&self, answer: Answer) -> Answer {
        let Answer::After(work) = answer else {
            return answer;
        };
        let (context, times, began) =
            (self.context.clone(), self.times.clone(), self.context.now());
        let mut own = self.times.borrow_mut();
        if own.in_progress == 0 {
            own.progressed_at = began;
        }
        own.in_progress += 1;

        Answer::after(async move {
            let outcome = work.await;
            let (mut times, now) = (times.borrow_mut(), context.now());
            times.in_progress -= 1;
            times.progressed_at = now;
            times.quickest = times.quickest.into_iter().chain([now - began]).min();
            outcome
        })
    }

    /// For the next report. A request that has just begun is taken to be as slow as the last ones.
    pub fn take_milliseconds(&self) -> u32 {
        let mut times = self.times.borrow_mut();
        times.reported = match times.quickest.take() {
            Some(quickest) => quickest,
            None if times.in_progress == 0 => Duration::ZERO,
            None => (self.context.now() - times.progressed_at).max(times.reported),
        };
        times.reported.as_millis().try_into().unwrap_or(u32::MAX)
    }
}
