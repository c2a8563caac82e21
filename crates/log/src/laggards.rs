//! Finding the members of a log that are always late.
//!
//! **Problem.** An append ends at q answers, so nothing waits for one slow member, and nobody notices it. But the log
//! then has none to spare, and every write waits for the slowest of the others.
//!
//! **Rule.** A few appends in each second go on listening after their quorum. A member that has been far behind in
//! many of those in a row is accused, and the manager then gives its seat to another server.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use stonework_map::{Log, Misbehaviour, ServerId};
use stonework_task::{Context, Round, Time};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const ACCUSATION_SAMPLES: u32 = 15;

/// A member is late if it answers this long after the quorum, and after so many times what the quorum has taken.
const MIN_LAG: Duration = Duration::from_millis(20);
const LAG_FACTOR: u32 = 3;

#[derive(Default)]
pub struct Laggards {
    next_sample_at: Cell<Time>,
    /// In how many samples in a row each of these members has been late.
    late_samples: RefCell<BTreeMap<ServerId, u32>>,
}

impl Laggards {
    /// Takes no samples.
    pub fn unwatched() -> Self {
        Self {
            next_sample_at: Time::MAX.into(),
            ..Self::default()
        }
    }

    pub fn is_sample_due(&self, context: &Context) -> bool {
        context.now() >= self.next_sample_at.get()
    }

    /// The sample of an append that is sent to all members now, if one is due.
    pub fn sample(self: &Rc<Self>, context: &Context, log: &Log) -> Option<Sample> {
        let now = context.now();
        self.is_sample_due(context).then(|| {
            self.next_sample_at.set(now + SAMPLE_INTERVAL);
            Sample {
                laggards: self.clone(),
                context: context.clone(),
                sent_at: now,
                unheard: log.members.iter().map(|seat| seat.server).collect(),
            }
        })
    }

    fn note_late(&self, context: &Context, late: &[ServerId]) {
        let mut counts = self.late_samples.borrow_mut();
        counts.retain(|server, _| late.contains(server));
        for &server in late {
            let count = counts.entry(server).or_default();
            *count = (*count + 1) % ACCUSATION_SAMPLES;
            if *count == 0 {
                context.accuse(server, Misbehaviour::Slow);
            }
        }
    }
}

/// One append whose members are timed.
pub struct Sample {
    laggards: Rc<Laggards>,
    context: Context,
    sent_at: Time,
    unheard: Vec<ServerId>,
}

impl Sample {
    /// A refusal counts too. The manager hears by itself of a member that does not speak for the log.
    pub fn note_answer(&mut self, server: ServerId) {
        self.unheard.retain(|&it| it != server);
    }

    /// The append has its quorum.
    pub fn finish(mut self, mut round: Round) {
        let context = self.context.clone();
        let patience = ((context.now() - self.sent_at) * LAG_FACTOR).max(MIN_LAG);
        self.unheard.retain(|&it| !context.is_down(it));
        let listen = async move {
            let context = self.context.clone();
            let rest = async {
                while !self.unheard.is_empty() {
                    self.note_answer(round.next().await.server);
                }
            };
            context.timeout(patience, rest).await;
            self.laggards.note_late(&context, &self.unheard);
        };
        context.spawn(listen).detach();
    }
}
