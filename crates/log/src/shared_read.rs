//! Reading a shared log.
//!
//! The reader asks all members for each sector's highest entry, and takes q answers. Whatever has ended
//! is held by k of them, so the sector's *candidate* is at least the k-th highest. If all q name it, the reader
//! is done in one round. Otherwise the decision rule says whether the candidate counts. One that does is
//! written back, and below one that does not the reader asks again.
//!
//! That is linearizable, but a dead writer's half-stored entry could count later, after a survivor has read what
//! lies below it. One correct member of the quorum has any such entry. So a *wary* reader takes the highest signed
//! entry as its candidate, and passes over one only if q members deny it. Any other is *in doubt*. The reader
//! asks about that until its writer has stored it, or else has the log closed, which decides it for good.
//!
//! An answer encloses only some of its entries, so the signature may be missing. One more answer then shows whether
//! the entry could count, since f+1 of those would name it. Without that answer the reader believes the name.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stonework_map::{AttachmentId, LogCode, Misbehaviour, Position, ServerId, Volume};
use stonework_mutant::mutant;
use stonework_task::Room;
use stonework_wire::{Ask, Author, EntryKind, Named, Replica, Reply};

use crate::decide::{Asker, Counted, Inquiry, Overtaken, Poll, Tally};
use crate::findings::Findings;
use crate::{Lookout, Reading, SharedLog, replica};

/// How long a reader first waits for a quorum after a member has said `Collected`. It doubles with each
/// attempt, so that a liar cannot keep a reader from hearing slow members.
const FIRST_PATIENCE: Duration = Duration::from_millis(5);
const LAST_PATIENCE: Duration = Duration::from_secs(60);

/// How long an entry may be in doubt before its reader has the log closed.
const MAX_DOUBT: Duration = Duration::from_secs(1);

/// The entry's writer may only be slow, and would repeat it in every log. So that time doubles with each log in a
/// row that is closed for a doubt, until it is longer than a log lasts.
const MAX_DOUBLINGS: u32 = 5;

/// Reads must go on without a manager. So once none has answered for this long, a reader passes over the entries
/// that are in doubt. One of them may then count later, which is still linearizable.
const MAX_WAIT_FOR_CLOSE: Duration = Duration::from_secs(3);

/// A lying writer and a lying member can show signed entries without end, so a reader has the log closed
/// once it has passed over so many in one sector.
const MAX_WARY_STEPS: usize = 16;

impl SharedLog {
    /// Whether a request has long needed the log to be closed, and no manager has answered.
    pub fn is_close_overdue(&self) -> bool {
        let now = self.0.session.context().now();
        (self.0.close_needed_at.get()).is_some_and(|since| now >= since + MAX_WAIT_FOR_CLOSE)
    }

    /// Reads sectors, of which there is at least one. With a `lookout` the read is wary.
    pub async fn read(
        &self,
        sectors: Range<u64>,
        wants_data: bool,
        lookout: Option<&Lookout>,
    ) -> Reading {
        let (mut patience, mut restarts) = (FIRST_PATIENCE, 0);
        let count = sectors.end - sectors.start;
        let names_bytes = (count as usize).min(Ask::MAX_RUNS) * size_of::<Named>();
        let mut room_bytes =
            self.volume().log.members.len() * (names_bytes + Ask::max_enclosed_bytes(count));
        loop {
            let room = self.0.reads.take(room_bytes).await;
            let attempt = Attempt {
                room: RefCell::new(room),
                enclosed_bytes: Cell::new(0),
                fetched_bytes: Cell::new(0),
                log: self,
                inquiry: self.inquiry(patience),
                patience,
                latest_author: self.0.latest_author.get(),
                wants_data,
                lookout,
                end: Cell::new(sectors.end),
                findings: Findings::new(self.code(), sectors.clone(), wants_data),
            };
            if let Ok(rounds) = attempt.run(sectors.clone()).await {
                let (end, room) = (attempt.end.get(), attempt.room.into_inner());
                return attempt.findings.into_reading(end, restarts + rounds, room);
            }
            if attempt.needed_bytes() > room_bytes {
                room_bytes = 2 * attempt.needed_bytes();
            }
            patience = (patience * 2).min(LAST_PATIENCE);
            restarts += 2;
        }
    }

    pub(crate) fn inquiry(&self, patience: Duration) -> Inquiry<'_> {
        Inquiry {
            session: &self.0.session,
            volume: self.volume(),
            asker: Asker::Reader(patience),
        }
    }
}

/// Asks for the highest entries of some sectors, of those below a bound.
type Question = (Range<u64>, Option<Named>);

/// One member's answer to `Highest`.
struct Witness {
    position: Position,
    server: ServerId,
    named: Vec<Named>,
    enclosed: BTreeMap<Named, (Replica, Bytes)>,
}

struct Attempt<'a> {
    log: &'a SharedLog,
    inquiry: Inquiry<'a>,
    patience: Duration,
    /// The latest attachment that was known when the attempt began.
    latest_author: AttachmentId,
    wants_data: bool,
    lookout: Option<&'a Lookout>,
    /// No quorum has spoken of the sectors from here on.
    end: Cell<u64>,
    findings: Findings,
    room: RefCell<Room>,
    /// What the answers so far take, and the entries that they call for.
    enclosed_bytes: Cell<usize>,
    fetched_bytes: Cell<usize>,
}

impl Attempt<'_> {
    /// Gives the round trips. Liars can make a descent thousands of steps long, so it is a loop.
    async fn run(&self, sectors: Range<u64>) -> Result<u32, Overtaken> {
        let (mut questions, mut rounds, mut depth) = (vec![(sectors, None)], 0, 0);
        while !questions.is_empty() {
            if depth == MAX_WARY_STEPS && self.is_wary() {
                self.log.ask_for_close();
            }
            depth += 1;
            let steps =
                try_join_all(questions.drain(..).map(|question| self.step(question))).await?;
            rounds += steps.iter().map(|(_, rounds)| *rounds).max().unwrap_or(0);
            questions.extend(steps.into_iter().flat_map(|(next, _)| next));
        }
        Ok(rounds)
    }

    /// Gives the questions that are left, and the round trips.
    async fn step(&self, (sectors, below): Question) -> Result<(Vec<Question>, u32), Overtaken> {
        let question = self.log.body(Ask::Highest {
            sectors: sectors.clone(),
            below,
            wants_data: self.wants_data,
        });
        let (mut poll, mut witnesses) = (self.inquiry.ask_all(question), Vec::new());
        (self.hear(&mut poll, (&sectors, below), &mut witnesses, 0)).await?;
        self.lookout.inspect(|it| it.note_open(self.log));
        let mut found = self.candidates(&witnesses, &sectors);
        if !found.unproven.is_empty() {
            (self.hear(&mut poll, (&sectors, below), &mut witnesses, 1)).await?;
            found = self.candidates(&witnesses, &sectors);
        }
        drop(poll);

        let mut candidates = found.sectors;
        if !self.wants_data {
            // A status may say of any sector that it has data, which spares a descent below each invention.
            for mut named in found.unproven {
                let runs = candidates.remove(&named).unwrap_or_default();
                (named.sectors.start, named.sectors.end) =
                    (runs[0].start, runs[runs.len() - 1].end);
                named.sectors.is_trim = false;
                self.findings.add(named, &[]);
            }
        }
        self.make_room(&witnesses, candidates.keys())?;
        let settle = |&candidate| self.settle(candidate, &witnesses, below.is_some());
        let verdicts = try_join_all(candidates.keys().map(settle)).await?;

        let (mut questions, mut most_rounds) = (Vec::new(), 0);
        for ((candidate, runs), (counts, rounds)) in candidates.into_iter().zip(verdicts) {
            most_rounds = most_rounds.max(rounds);
            if !counts && !mutant!(no_descent) {
                questions.extend(runs.into_iter().map(|run| (run, Some(candidate))));
            }
        }
        Ok((questions, 1 + most_rounds))
    }

    /// Takes the answers that are needed, and waits a moment for so many `extra` ones.
    async fn hear(
        &self,
        poll: &mut Poll,
        (sectors, below): (&Range<u64>, Option<Named>),
        witnesses: &mut Vec<Witness>,
        extra: usize,
    ) -> Result<(), Overtaken> {
        let (inquiry, code) = (&self.inquiry, self.inquiry.code());
        // A log without room has no entries, so the answers need only show that it is still open.
        let needed = match inquiry.volume.log.quota_bytes {
            0 => code.witnesses() - usize::from(mutant!(few_empty_witnesses)),
            _ => code.quorum() - usize::from(mutant!(few_names)),
        };
        let least_end = sectors.end.min(sectors.start + Ask::MAX_RUNS as u64);

        while witnesses.len() < needed + extra
            && let Some(answer) = inquiry.next(poll, needed, true).await?
        {
            match answer.result {
                Ok(Reply::Highest {
                    named,
                    end,
                    enclosed,
                }) if end >= least_end
                    && named.len().max(enclosed.len()) <= Ask::MAX_RUNS
                    && answer.payload.len()
                        <= Ask::max_enclosed_bytes(sectors.end - sectors.start)
                    && named.iter().chain(&below).is_sorted_by(|a, b| a < b) =>
                {
                    if end < sectors.end {
                        self.end.update(|known| known.min(end));
                    }
                    witnesses.push(Witness {
                        position: answer.index as Position,
                        server: answer.server,
                        named,
                        enclosed: unpack(inquiry.volume, enclosed, answer.payload),
                    });
                    poll.answers += 1;
                }
                Ok(_) => inquiry.reject(poll, answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn candidates(&self, witnesses: &[Witness], sectors: &Range<u64>) -> Candidates {
        let (code, mut checked) = (self.inquiry.code(), BTreeMap::new());
        let is_signed = |named: &Named| {
            let check = || self.is_signed(named, witnesses);
            self.is_wary() && *checked.entry(*named).or_insert_with(check)
        };
        let believes_names = self.is_wary()
            && witnesses.len() == code.quorum()
            && self.log.volume().log.quota_bytes > 0
            && !self.log.is_close_overdue()
            && !mutant!(needs_enclosure);
        let sectors = sectors.start..sectors.end.min(self.end.get());
        candidates(code, witnesses, sectors, is_signed, believes_names)
    }

    /// A read that waited for more room while it holds some might wait for ever, so it starts again instead.
    fn make_room<'a>(
        &self,
        witnesses: &[Witness],
        candidates: impl Iterator<Item = &'a Named>,
    ) -> Result<(), Overtaken> {
        let enclosed = witnesses.iter().flat_map(|it| it.enclosed.values());
        let enclosed_bytes: usize = enclosed.map(|(_, fragments)| fragments.len()).sum();
        let fetched_bytes = self.findings.fetched_bytes(candidates);

        self.enclosed_bytes.update(|bytes| bytes + enclosed_bytes);
        self.fetched_bytes.update(|bytes| bytes + fetched_bytes);
        let has_room = self.room.borrow_mut().grow_to(self.needed_bytes());
        has_room.then_some(()).ok_or(Overtaken)
    }

    fn needed_bytes(&self) -> usize {
        self.enclosed_bytes.get() + self.findings.needed_bytes(self.fetched_bytes.get())
    }

    /// Whether the candidate counts, in which case q members now have it; and the round trips.
    async fn settle(
        &self,
        candidate: Named,
        witnesses: &[Witness],
        has_descended: bool,
    ) -> Result<(bool, u32), Overtaken> {
        if !self.wants_data && !candidate.sectors.is_trim {
            self.findings.add(candidate, &[]);
            return Ok((true, 0));
        }

        let _turn = self.findings.turn_of(&candidate).await;
        let names_it = |witness: &&Witness| witness.named.binary_search(&candidate).is_ok();
        let needed = self.inquiry.code().quorum() - usize::from(mutant!(few_agree));
        let is_agreed = witnesses.iter().filter(names_it).count() >= needed;

        let mut tally = Tally::new(candidate.name, !is_agreed || has_descended);
        let (counted, mut rounds) = match self.take_enclosed(&mut tally, candidate, witnesses) {
            None => self.fetch(tally, candidate).await?,
            counted => (counted, 0),
        };

        // A liar may have named a true entry for sectors that it does not have.
        let is_as_named =
            |entry: &Counted| entry.header.kind == EntryKind::Shared(candidate.sectors);
        let Some(counted) = counted.filter(is_as_named) else {
            return Ok((false, rounds));
        };
        if let Some(author) = &counted.author {
            self.require_known(author)?;
        }
        if !is_agreed && !counted.is_stored && !mutant!(no_write_back) {
            self.log.write_back(&counted).await;
            rounds += 1;
        }
        self.findings.add(candidate, &counted.payload);
        Ok((true, rounds))
    }

    /// Applies the decision rule, and if the reader is wary, again and again while the entry is in doubt.
    /// Also gives the round trips.
    async fn fetch(
        &self,
        mut tally: Tally,
        named: Named,
    ) -> Result<(Option<Counted>, u32), Overtaken> {
        let (context, code) = (self.inquiry.session.context(), self.inquiry.code());
        let (mut patience, mut doubted_at, mut rounds) = (self.patience, None, 0);
        loop {
            let question = self.log.body(Ask::Fetch(named));
            let counted = self
                .log
                .inquiry(patience)
                .decide(&mut tally, question)
                .await?;
            rounds += 1;
            let is_in_doubt =
                counted.is_none() && !tally.is_refuted(code) && !self.log.is_close_overdue();
            if !(is_in_doubt && self.is_wary()) {
                return Ok((counted, rounds));
            }

            let doublings = self.log.0.doubted_logs.get().min(MAX_DOUBLINGS);
            if context.now()
                >= *doubted_at.get_or_insert(context.now()) + MAX_DOUBT * (1 << doublings)
            {
                self.log.0.is_doubted.set(true);
                self.log.ask_for_close();
            }
            patience = (patience * 2).min(MAX_DOUBT / 4).max(self.patience);
        }
    }

    fn is_wary(&self) -> bool {
        self.lookout.is_some() && !mutant!(never_wary)
    }

    /// A liar chooses its timestamp, so late answers may show its entry and miss a higher one that ended before the
    /// liar was even attached. That cannot be if the liar was attached before this attempt began. Attachments are
    /// numbered in order, so the reader starts again whenever it meets a later one than it knew.
    fn require_known(&self, author: &Author) -> Result<(), Overtaken> {
        let attachment = author.grant.claim().attachment;
        (self.log.0.latest_author).update(|latest| latest.max(attachment));
        let is_known = attachment <= self.latest_author || mutant!(trusts_newcomers);
        is_known.then_some(()).ok_or(Overtaken)
    }

    /// Whether a witness has enclosed the entry with its writer's signature.
    fn is_signed(&self, named: &Named, witnesses: &[Witness]) -> bool {
        let Inquiry {
            session, volume, ..
        } = self.inquiry;
        let mut replicas = witnesses.iter().filter_map(|it| it.enclosed.get(named));
        replicas.any(|(it, _)| replica::is_signed(session, volume, &it.author, named.name))
    }

    fn take_enclosed(
        &self,
        tally: &mut Tally,
        named: Named,
        witnesses: &[Witness],
    ) -> Option<Counted> {
        witnesses.iter().find_map(|witness| {
            let (replica, payload) = witness.enclosed.get(&named)?.clone();
            let taken = (self.inquiry).add_replica(tally, witness.position, replica, payload);
            taken
                .inspect_err(|&lie| self.inquiry.accuse(witness.server, lie))
                .ok()?
        })
    }
}

/// The enclosed replicas with their fragments, as far as they are well formed and of the record's log.
fn unpack(
    volume: &Volume,
    replicas: Vec<Replica>,
    mut payload: Bytes,
) -> BTreeMap<Named, (Replica, Bytes)> {
    let with_fragments = |replica: Replica| {
        let (named, length) = (
            replica::named(&replica).filter(|_| replica.header.log == volume.log.id)?,
            replica::fragments_bytes(volume.code.log(), &replica),
        );
        (length <= payload.len()).then(|| (named, (replica, payload.split_to(length))))
    };
    replicas.into_iter().map_while(with_fragments).collect()
}

#[derive(Default)]
struct Candidates {
    /// Each entry that is the candidate of some of the sectors, with those sectors.
    sectors: BTreeMap<Named, Vec<Range<u64>>>,
    /// Those of them that may be inventions.
    unproven: BTreeSet<Named>,
}

/// A sector's candidate is the (f+1)-th highest, which liars cannot raise above what a correct member has, unless a
/// higher one is signed. Of q witnesses only f need name an entry that can count, so `believes_names` takes the f-th.
fn candidates(
    code: LogCode,
    witnesses: &[Witness],
    sectors: Range<u64>,
    mut is_signed: impl FnMut(&Named) -> bool,
    believes_names: bool,
) -> Candidates {
    let rank = code.faults();
    mutant!(highest_candidate => let rank = 0);
    mutant!(kth_candidate => let rank = code.data() - 1);
    mutant!(low_candidate => let rank = code.data());

    let mut cuts = vec![sectors.start, sectors.end];
    let mut claims = Vec::with_capacity(witnesses.len());
    for witness in witnesses {
        let mut tops = crate::Tops::default();
        (witness.named.iter()).for_each(|named| tops.raise(named.sectors.range(), *named));
        cuts.extend(
            tops.runs(sectors.clone())
                .flat_map(|(run, _)| [run.start, run.end]),
        );
        claims.push(tops);
    }
    cuts.retain(|cut| (sectors.start..=sectors.end).contains(cut));
    cuts.sort_unstable();
    cuts.dedup();

    let mut candidates = Candidates::default();
    for &[start, end] in cuts.array_windows() {
        let mut highest: Vec<_> = claims.iter().filter_map(|tops| tops.at(start)).collect();
        highest.sort_unstable_by(|a, b| b.cmp(a));
        let vouched = highest.get(rank).copied();
        let named = highest.get(code.faults() - 1).copied();
        let mut higher = highest.into_iter().take_while(|&it| Some(it) > vouched);
        let signed = higher.find(|it| is_signed(it) && !mutant!(low_candidate));
        let proven = signed.or(vouched);
        let unproven =
            named.filter(|_| believes_names && named > proven && !mutant!(low_candidate));
        candidates.unproven.extend(unproven);
        if let Some(&candidate) = unproven.or(proven) {
            let runs = candidates.sectors.entry(candidate).or_default();
            match runs.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => runs.push(start..end),
            }
        }
    }
    candidates
}
