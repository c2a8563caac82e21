//! The requests that wait for the disk to have room for them.
//!
//! **Problem.** Packs, cleaning and rebuilds could fill the disk's queue, and guests would wait behind
//! them. And a journal that is given batches faster than it can take them grows without bound.
//!
//! **Rule.** Only a little background work on parts is in progress at a time, and it begins after the
//! turn's other requests. Requests that add many rows wait while the store is congested.
//!
//! **Invariant.** What is in progress of the background work waits for this server's disk alone, and
//! never for a peer, whose own requests might be waiting here.

use std::collections::VecDeque;

use stonework_map::PublicKey;
use stonework_member::ReplyTo;
use stonework_wire::{Ask, Body, Priority, Request};

/// Enough to keep the workers and the disk busy.
const MAX_BACKGROUND_BYTES: usize = 8 << 20;

/// A request that has been charged for.
pub(crate) struct Job {
    pub reply_to: ReplyTo,
    pub caller: PublicKey,
    pub request: Request,
    pub cost_bytes: usize,
}

/// What a request may have to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Prompt,
    Rows,
    Background,
}

impl Class {
    pub(crate) fn of(request: &Request) -> Self {
        match (&request.body, request.priority) {
            (Body::Append { .. } | Body::Amend { .. }, _) => Self::Rows,
            (
                Body::Shared {
                    ask: Ask::Store { .. },
                    ..
                },
                _,
            ) => Self::Rows,
            (Body::Put { .. } | Body::Get { .. } | Body::GetPart { .. }, Priority::Background) => {
                Self::Background
            }
            _ => Self::Prompt,
        }
    }
}

pub(crate) enum Verdict {
    Serve(Job),
    Waits,
    Refuse(Job),
}

pub(crate) struct Backlog {
    rows: VecDeque<Job>,
    background: VecDeque<Job>,
    waiting_bytes: usize,
    max_waiting_bytes: usize,
    /// The cost of the background requests that have been released and not answered.
    background_bytes: usize,
}

impl Backlog {
    pub(crate) fn new(max_waiting_bytes: usize) -> Self {
        Self {
            rows: VecDeque::new(),
            background: VecDeque::new(),
            waiting_bytes: 0,
            max_waiting_bytes,
            background_bytes: 0,
        }
    }

    pub(crate) fn admit(
        &mut self,
        job: Job,
        class: Class,
        is_congested: impl Fn() -> bool,
    ) -> Verdict {
        let queue = match class {
            Class::Prompt => return Verdict::Serve(job),
            Class::Rows if self.rows.is_empty() && !is_congested() => return Verdict::Serve(job),
            Class::Rows => &mut self.rows,
            Class::Background => &mut self.background,
        };
        if !queue.is_empty() && self.waiting_bytes + job.cost_bytes > self.max_waiting_bytes {
            return Verdict::Refuse(job);
        }
        self.waiting_bytes += job.cost_bytes;
        queue.push_back(job);
        Verdict::Waits
    }

    pub(crate) fn can_release(&self, is_congested: impl Fn() -> bool) -> Option<Class> {
        if !self.rows.is_empty() && !is_congested() {
            return Some(Class::Rows);
        }
        let has_room = self.background_bytes < MAX_BACKGROUND_BYTES;
        (has_room && !self.background.is_empty()).then_some(Class::Background)
    }

    /// The next request whose wait is over. If it is of the background, [`Backlog::finish_background`]
    /// must follow.
    pub(crate) fn release(&mut self, is_congested: impl Fn() -> bool) -> Option<(Job, Class)> {
        let class = self.can_release(is_congested)?;
        let job = match class {
            Class::Background => self
                .background
                .pop_front()
                .inspect(|job| self.background_bytes += job.cost_bytes),
            _ => self.rows.pop_front(),
        }?;
        self.waiting_bytes -= job.cost_bytes;
        Some((job, class))
    }

    pub(crate) fn finish_background(&mut self, cost_bytes: usize) {
        self.background_bytes -= cost_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST_BYTES: usize = MAX_BACKGROUND_BYTES / 2;

    fn job(reply_to: ReplyTo) -> Job {
        let request = Request {
            id: 0,
            volume: Default::default(),
            revision: 1,
            shown: None,
            priority: Priority::Guest,
            body: Body::Show,
            payload: Default::default(),
        };
        Job {
            reply_to,
            caller: PublicKey([0; 32]),
            request,
            cost_bytes: COST_BYTES,
        }
    }

    fn released(backlog: &mut Backlog, is_congested: bool) -> Vec<ReplyTo> {
        std::iter::from_fn(|| backlog.release(|| is_congested))
            .map(|(job, _)| job.reply_to)
            .collect()
    }

    #[test]
    fn background_work_goes_a_little_at_a_time_and_holds_up_nothing_else() {
        let mut backlog = Backlog::new(4 * COST_BYTES);
        for number in 0..4 {
            assert!(matches!(
                backlog.admit(job(number), Class::Background, || false),
                Verdict::Waits
            ));
        }
        assert!(matches!(
            backlog.admit(job(4), Class::Background, || false),
            Verdict::Refuse(_)
        ));
        assert!(matches!(
            backlog.admit(job(5), Class::Rows, || false),
            Verdict::Serve(_)
        ));

        assert_eq!(released(&mut backlog, false), [0, 1]);
        backlog.finish_background(COST_BYTES);
        assert_eq!(released(&mut backlog, false), [2]);
    }

    #[test]
    fn rows_wait_in_order_while_the_store_is_congested() {
        let mut backlog = Backlog::new(usize::MAX / 2);
        assert!(matches!(
            backlog.admit(job(0), Class::Rows, || true),
            Verdict::Waits
        ));
        assert!(matches!(
            backlog.admit(job(1), Class::Rows, || false),
            Verdict::Waits
        ));
        assert!(matches!(
            backlog.admit(job(2), Class::Prompt, || true),
            Verdict::Serve(_)
        ));
        assert_eq!(released(&mut backlog, true), []);
        assert_eq!(released(&mut backlog, false), [0, 1]);
    }
}
