//! Reading a shared log. A block has the volume's block size here, and each is read by itself.
//!
//! The reader asks all members for the highest entries and [announcements](crate::announce), and takes q answers. Any
//! name that q members knew before is known to k of those, so the k-th highest is *due*. That covers every write that
//! has ended, and every entry that a dead writer may have sent.
//!
//! Usually all writes of a block have the same extent. An entry then hides every lower one, and the reader may return
//! any that is at or above the due name and counts. It sees to it that q members have that entry. If q name it, the
//! read has taken one round. The due name stays the same while the reader waits, so writers cannot starve it.
//!
//! Otherwise the block is *rough*, and a lower entry could still show in some sectors. The reader then needs q members
//! that name the same entries and have no open announcement. Every write that they have not heard of goes above those.
//!
//! Until it has one or the other, the reader asks again, and after a while has the log closed. It never gives up: with
//! two fragments and a silent member, it could neither return an entry nor rule it out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use stonework_map::{AttachmentId, Misbehaviour};
use stonework_mutant::mutant;
use stonework_task::{Room, Round, Time};
use stonework_wire::{Ask, EntryKind, Named};

use crate::decide::{Asker, Counted, Inquiry, Tally};
use crate::findings::Findings;
use crate::replica::unit_sectors;
use crate::shared::Refusers;
use crate::survey::{Plan, Survey, Witness};
use crate::{Lookout, Reading, SharedLog};

/// How long a reader waits for members beyond a quorum. It doubles with each question that they might have settled,
/// so that a liar cannot keep a reader from hearing slow members.
const FIRST_PATIENCE: Duration = Duration::from_millis(5);
const LAST_PATIENCE: Duration = Duration::from_secs(2);

/// A reader pauses for a round trip before it asks again, since an announced write needs one or two more. The pause
/// doubles between these bounds.
const MIN_PAUSE: Duration = Duration::from_micros(100);
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// How long a reader waits before it has the log closed. Busy members slow the writers too, so it also asks so
/// many times.
const MAX_DOUBT: Duration = Duration::from_secs(1);
const MIN_DOUBTED_QUESTIONS: u32 = 8;

/// The writer may only be slow, and would announce its entry again in every log. So that time doubles with each log
/// in a row that is closed for a doubt, until it is longer than a log lasts.
const MAX_DOUBLINGS: u32 = 5;

impl SharedLog {
    /// Reads sectors, of which there is at least one. If no data are wanted it waits for no writer, and calls every
    /// sector written that it cannot settle at once.
    pub async fn read(
        &self,
        sectors: Range<u64>,
        wants_data: bool,
        lookout: Option<&Lookout>,
    ) -> Reading {
        let findings = Findings::new(self.code(), sectors.clone());
        if self.volume().log.quota_bytes == 0 {
            // A log without room has no entries and no announcements.
            self.confirm_open().await;
            lookout.inspect(|it| it.note_open(self));
            return findings.into_reading(sectors.end, 1, None);
        }

        let count = sectors.end - sectors.start;
        let names_bytes = 2 * (count as usize).min(Ask::MAX_RUNS) * size_of::<Named>();
        let read = Read {
            log: self,
            wants_data,
            lookout,
            findings,
            end: sectors.end,
            unsettled: vec![Stretch { sectors, due: None }],
            room_bytes: self.code().width() * (names_bytes + Ask::max_enclosed_bytes(count)),
            patience: FIRST_PATIENCE,
            rounds: 0,
        };
        read.run().await
    }
}

/// Sectors of one block, or of blocks of which all members say the same.
struct Stretch {
    sectors: Range<u64>,
    due: Option<Due>,
}

#[derive(Clone, Copy)]
struct Due {
    name: Option<Named>,
    /// The latest attachment that was known when the members were asked for that name.
    latest_author: AttachmentId,
}

/// What a reader wants of one entry.
#[derive(Default)]
struct Errand {
    /// The runs that are to have its bytes.
    runs: Vec<Range<u64>>,
    /// Whether fewer than q members have named it, for any of them.
    is_disputed: bool,
    /// Whether a rough block waits for the members that lack it.
    is_for_all: bool,
}

struct Read<'a> {
    log: &'a SharedLog,
    wants_data: bool,
    lookout: Option<&'a Lookout>,
    findings: Findings,
    /// No quorum has spoken of the sectors from here on.
    end: u64,
    /// These ascend.
    unsettled: Vec<Stretch>,
    room_bytes: usize,
    patience: Duration,
    rounds: u32,
}

impl Read<'_> {
    async fn run(mut self) -> Reading {
        let context = self.log.0.session.context();
        let (mut waits_since, mut questions, mut pause) = (None, 0, Duration::ZERO);
        let mut round_trip = Duration::MAX;
        loop {
            // A read may wait for ever, so it holds no room between its questions.
            let mut room = self.log.0.reads.take(self.room_bytes).await;
            let (witnesses, plans, took) = self.ask().await;
            if !self.make_room(&mut room, &witnesses, &plans) {
                self.unsettled = plans.into_iter().map(|(stretch, _)| stretch).collect();
                continue;
            }
            let is_disputed = plans.iter().any(|(_, it)| !it.awaits_writer());
            self.follow(plans, &witnesses).await;
            if !self.wants_data {
                (self.unsettled.drain(..))
                    .for_each(|it| self.findings.add_unread(it.sectors, false));
            }
            if self.unsettled.is_empty() {
                return (self.findings).into_reading(self.end, self.rounds, Some(room));
            }
            drop((room, witnesses));

            round_trip = round_trip.min(took);
            let waited = context.now() - *waits_since.get_or_insert(context.now());
            questions += 1;
            if questions >= MIN_DOUBTED_QUESTIONS {
                self.log.note_wait(waited);
            }
            if mutant!(reader_gives_up) && waited > 4 * MAX_DOUBT {
                self.unsettled
                    .iter_mut()
                    .flat_map(|it| &mut it.due)
                    .for_each(|it| it.name = None);
            }
            mutant!(due_moves_on => self.unsettled.iter_mut().for_each(|it| it.due = None));
            pause = (2 * pause)
                .max(took)
                .clamp(MIN_PAUSE, MAX_PAUSE.max(round_trip));
            context.sleep(pause).await;
            if is_disputed {
                self.patience = (2 * self.patience).min(LAST_PATIENCE);
            }
        }
    }

    /// Asks about all that is unsettled. Also gives the time that a quorum has taken to answer.
    async fn ask(&mut self) -> (Vec<Witness>, Vec<(Stretch, Plan)>, Duration) {
        let (log, code, context) = (self.log, self.log.code(), self.log.0.session.context());
        let [first, last] = [0, self.unsettled.len() - 1].map(|at| &self.unsettled[at].sectors);
        let (sectors, wants_data) = (first.start..last.end, self.wants_data);
        let (latest_author, asked_at) = (log.0.latest_author.get(), context.now());
        let mut question = Question {
            round: log.ask_all(Ask::Highest {
                sectors: sectors.clone(),
                wants_data,
            }),
            refusers: Refusers::new(log),
            log,
            sectors,
        };
        self.rounds += 1;

        let mut witnesses = Vec::with_capacity(code.width());
        while witnesses.len() < code.quorum() {
            witnesses.push(question.next().await);
        }
        self.lookout.inspect(|it| it.note_open(log));
        let (took, due) = (context.now() - asked_at, context.now() + self.patience);

        // One liar can call any block rough, and only the remaining members can outvote it.
        loop {
            let plans = self.plan(&witnesses, &question.sectors, latest_author);
            let is_rough = plans.iter().any(|(_, it)| matches!(it, Plan::Rough(_)));
            if is_rough
                && witnesses.len() < code.width()
                && !mutant!(hears_only_a_quorum)
                && let Some(witness) = question.next_before(due).await
            {
                witnesses.push(witness);
                continue;
            }
            return (witnesses, plans, took);
        }
    }

    fn plan(
        &mut self,
        witnesses: &[Witness],
        asked: &Range<u64>,
        latest_author: AttachmentId,
    ) -> Vec<(Stretch, Plan)> {
        let short = witnesses
            .iter()
            .map(|it| it.end)
            .filter(|&end| end < asked.end);
        self.end = short.fold(self.end, u64::min);
        let survey = Survey {
            code: self.log.code(),
            unit: unit_sectors(self.log.volume()),
            witnesses,
        };

        let (cuts, mut plans) = (survey.cuts(asked), Vec::new());
        for old in self
            .unsettled
            .iter()
            .filter(|it| it.sectors.start < self.end)
        {
            let (mut start, end) = (old.sectors.start, old.sectors.end.min(self.end));
            for &cut in cuts.range(start + 1..end).chain([&end]) {
                let sectors = std::mem::replace(&mut start, cut)..cut;
                let due = old.due.unwrap_or_else(|| Due {
                    name: survey.due(&sectors),
                    latest_author,
                });
                let plan = survey.plan(&sectors, due.name);
                plans.push((
                    Stretch {
                        sectors,
                        due: Some(due),
                    },
                    plan,
                ));
            }
        }
        plans
    }

    /// A read that waited for more room while it holds some might wait for ever, so it asks again instead.
    fn make_room(
        &mut self,
        room: &mut Room,
        witnesses: &[Witness],
        plans: &[(Stretch, Plan)],
    ) -> bool {
        let enclosed = witnesses.iter().flat_map(|it| it.enclosed.values());
        let enclosed_bytes: usize = enclosed.map(|(_, fragments)| fragments.len()).sum();
        let mut entries = Vec::new();
        for (_, plan) in plans.iter().filter(|_| self.wants_data) {
            match plan {
                Plan::Agreed(runs) => entries.extend(runs.iter().map(|(_, named)| *named)),
                Plan::Candidates(names) | Plan::Rough(names) => entries.extend(names),
            }
        }
        entries.sort_unstable();
        entries.dedup();

        let needed_bytes = enclosed_bytes + self.findings.needed_bytes(&entries);
        if needed_bytes > self.room_bytes {
            self.room_bytes = 2 * needed_bytes;
        }
        room.grow_to(needed_bytes)
    }

    /// Does what the plans say, and leaves the rest unsettled. Each step tries one more candidate.
    async fn follow(&mut self, mut plans: Vec<(Stretch, Plan)>, witnesses: &[Witness]) {
        self.unsettled.clear();
        while !plans.is_empty() {
            let errands = self.errands(&mut plans);
            let run = |(&named, errand)| self.run_errand(named, errand, witnesses);
            let (authors, rounds): (Vec<_>, Vec<_>) =
                join_all(errands.iter().map(run)).await.into_iter().unzip();
            self.rounds += rounds.into_iter().max().unwrap_or(0);
            let outcomes = BTreeMap::from_iter(errands.into_keys().zip(authors));
            let has_failed = |named: &Named| outcomes.get(named) == Some(&None);

            for (mut stretch, plan) in std::mem::take(&mut plans) {
                match plan {
                    Plan::Agreed(runs) if !runs.iter().any(|(_, it)| has_failed(it)) => continue,
                    Plan::Candidates(mut names) if !names.is_empty() => {
                        match outcomes[&names.remove(0)] {
                            Some(author) if stretch.knows(author) => continue,
                            Some(_) => stretch.due = None,
                            None => {
                                plans.push((stretch, Plan::Candidates(names)));
                                continue;
                            }
                        }
                    }
                    _ => {}
                }
                self.findings.forget(stretch.sectors.clone());
                self.unsettled.push(stretch);
            }
        }
        self.unsettled.sort_unstable_by_key(|it| it.sectors.start);
    }

    fn errands(&self, plans: &mut [(Stretch, Plan)]) -> BTreeMap<Named, Errand> {
        let mut errands = BTreeMap::<_, Errand>::new();
        for (stretch, plan) in plans {
            match plan {
                Plan::Agreed(runs) => {
                    for (run, named) in runs.iter().cloned() {
                        match named.sectors.is_trim || !self.wants_data {
                            true => self.findings.add_unread(run, named.sectors.is_trim),
                            false => errands.entry(named).or_default().runs.push(run),
                        }
                    }
                }
                Plan::Candidates(names) => {
                    if !self.wants_data {
                        names.truncate(usize::from(
                            names.first().is_some_and(|it| it.sectors.is_trim),
                        ));
                    }
                    if let Some(&named) = names.first() {
                        let errand = errands.entry(named).or_default();
                        errand.runs.push(stretch.sectors.clone());
                        errand.is_disputed = true;
                    }
                }
                Plan::Rough(names) => {
                    for &named in names.iter().filter(|_| self.wants_data) {
                        errands.entry(named).or_default().is_for_all = true;
                    }
                }
            }
        }
        errands
    }

    /// If the entry counts, q members now have it, and this gives its author if that was disputed. It also gives the
    /// round trips.
    async fn run_errand(
        &self,
        named: Named,
        errand: &Errand,
        witnesses: &[Witness],
    ) -> (Option<AttachmentId>, u32) {
        let _turn = self.findings.turn_of(&named).await;
        let inquiry = Inquiry {
            session: &self.log.0.session,
            volume: self.log.volume(),
            asker: Asker::Reader(self.log, self.patience),
        };
        let mut tally = Tally::new(named.name, errand.is_disputed || errand.is_for_all);
        let (counted, mut rounds) = match take_enclosed(&inquiry, &mut tally, named, witnesses) {
            None => (
                inquiry
                    .decide(&mut tally, self.log.body(Ask::Fetch(named)))
                    .await,
                1,
            ),
            counted => (counted, 0),
        };

        // A liar may have named a true entry for sectors that it does not have.
        let Some(entry) = counted.filter(|it| it.header.kind == EntryKind::Shared(named.sectors))
        else {
            return (None, rounds);
        };
        let author =
            (entry.author.as_ref()).map_or_else(Default::default, |it| it.grant.claim().attachment);
        (self.log.0.latest_author).update(|latest| latest.max(author));
        if errand.is_for_all || errand.is_disputed && !entry.is_stored && !mutant!(no_write_back) {
            self.log.write_back(&entry).await;
            rounds += 1;
        }
        for run in &errand.runs {
            self.findings
                .add(run.clone(), named.sectors, &entry.payload);
        }
        (Some(author), rounds)
    }
}

impl Stretch {
    /// A liar chooses its number, so its entry may be above the due name and yet below a write that ended before the
    /// liar was even attached. That cannot be if it was attached before the due name was asked for. Attachments are
    /// numbered in order, so a reader that meets a later one than it knew takes a new due name.
    fn knows(&self, author: AttachmentId) -> bool {
        self.due.is_some_and(|it| author <= it.latest_author) || mutant!(trusts_newcomers)
    }
}

impl SharedLog {
    fn note_wait(&self, waited: Duration) {
        let doublings = self.0.doubted_logs.get().min(MAX_DOUBLINGS);
        if waited >= MAX_DOUBT * (1 << doublings) {
            self.0.is_doubted.set(true);
            self.ask_for_close();
        }
    }
}

/// One `Highest` to all members.
struct Question<'a> {
    log: &'a SharedLog,
    sectors: Range<u64>,
    round: Round,
    refusers: Refusers<'a>,
}

impl Question<'_> {
    async fn next(&mut self) -> Witness {
        loop {
            let answer = self.round.next().await;
            let server = answer.server;
            if answer.result.is_err() {
                self.refusers.note(&answer);
            } else if let Some(witness) = Witness::new(self.log.volume(), &self.sectors, answer) {
                return witness;
            } else {
                (self.log.0.session.context()).accuse(server, Misbehaviour::Malformed);
                self.round.reject();
            }
        }
    }

    async fn next_before(&mut self, due: Time) -> Option<Witness> {
        let context = self.log.0.session.context();
        context
            .timeout(due.saturating_sub(context.now()), self.next())
            .await
    }
}

fn take_enclosed(
    inquiry: &Inquiry,
    tally: &mut Tally,
    named: Named,
    witnesses: &[Witness],
) -> Option<Counted> {
    witnesses.iter().find_map(|witness| {
        let (replica, payload) = witness.enclosed.get(&named)?.clone();
        let taken = inquiry.add_replica(tally, witness.position, replica, payload);
        taken
            .inspect_err(|&lie| inquiry.accuse(witness.server, lie))
            .ok()?
    })
}
