//! Reading a shared log.
//!
//! The reader asks all members for each sector's highest entry, and takes q answers. Whatever has ended
//! is held by k of them, so the k-th highest is the sector's *candidate*. If all q name it, the reader is
//! done in one round. Otherwise the decision rule says whether the candidate counts. One that does is
//! written back, and below one that does not the reader asks again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stonework_map::{LogCode, Misbehaviour, Position, ServerId};
use stonework_mutant::mutant;
use stonework_wire::{Ask, EntryKind, Named, Replica, Reply};

use crate::decide::{Asker, Counted, Inquiry, Overtaken, Tally};
use crate::{SharedLog, replica};

/// How long a reader first waits for a quorum after a member has said `Collected`. It doubles with each
/// attempt, so that a liar cannot keep a reader from hearing slow members.
const FIRST_PATIENCE: Duration = Duration::from_millis(5);
const LAST_PATIENCE: Duration = Duration::from_secs(60);

/// What a shared log says about the first of some sectors.
#[derive(Debug)]
pub struct Reading {
    /// It covers the sectors below this, which are at least [`Ask::MAX_RUNS`] or all.
    pub end: u64,
    /// Each sector has the highest of these that covers it, or else the contents of the last commit. An
    /// entry that was found for one sector applies to the others too, so no write is seen in part.
    ///
    /// If no data were wanted, the entries that write have no payload, and may never take effect.
    pub entries: BTreeMap<Named, Bytes>,
    /// The round trips that it has taken.
    pub rounds: u32,
}

impl SharedLog {
    /// Reads sectors, of which there is at least one.
    pub async fn read(&self, sectors: Range<u64>, wants_data: bool) -> Reading {
        let (mut patience, mut restarts) = (FIRST_PATIENCE, 0);
        loop {
            let attempt = Attempt {
                log: self,
                inquiry: Inquiry {
                    session: &self.0.session,
                    volume: self.volume(),
                    asker: Asker::Reader(patience),
                },
                wants_data,
                end: Cell::new(sectors.end),
                entries: RefCell::default(),
            };
            if let Ok(rounds) = attempt.run(sectors.clone()).await {
                return Reading {
                    end: attempt.end.get(),
                    entries: attempt.entries.take(),
                    rounds: restarts + rounds,
                };
            }
            patience = (patience * 2).min(LAST_PATIENCE);
            restarts += 2;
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
    wants_data: bool,
    /// No quorum has spoken of the sectors from here on.
    end: Cell<u64>,
    entries: RefCell<BTreeMap<Named, Bytes>>,
}

impl Attempt<'_> {
    /// Gives the round trips. Liars can make a descent thousands of steps long, so it is a loop.
    async fn run(&self, sectors: Range<u64>) -> Result<u32, Overtaken> {
        let (mut questions, mut rounds) = (vec![(sectors, None)], 0);
        while !questions.is_empty() {
            let steps =
                try_join_all(questions.drain(..).map(|question| self.step(question))).await?;
            rounds += steps.iter().map(|(_, rounds)| *rounds).max().unwrap_or(0);
            questions.extend(steps.into_iter().flat_map(|(next, _)| next));
        }
        Ok(rounds)
    }

    /// Gives the questions that are left, and the round trips.
    async fn step(&self, (sectors, below): Question) -> Result<(Vec<Question>, u32), Overtaken> {
        let witnesses = self.ask(sectors.clone(), below).await?;
        let sectors = sectors.start..sectors.end.min(self.end.get());
        let candidates = candidates(self.inquiry.code(), &witnesses, sectors);
        let verdicts =
            try_join_all(candidates.keys().map(|&one| self.settle(one, &witnesses))).await?;

        let (mut questions, mut most_rounds) = (Vec::new(), 0);
        for ((candidate, runs), (counts, rounds)) in candidates.into_iter().zip(verdicts) {
            most_rounds = most_rounds.max(rounds);
            if !counts && !mutant!(no_descent) {
                questions.extend(runs.into_iter().map(|run| (run, Some(candidate))));
            }
        }
        Ok((questions, 1 + most_rounds))
    }

    async fn ask(
        &self,
        sectors: Range<u64>,
        below: Option<Named>,
    ) -> Result<Vec<Witness>, Overtaken> {
        let (inquiry, code) = (&self.inquiry, self.inquiry.code());
        let mut poll = inquiry.ask_all(self.log.body(Ask::Highest {
            sectors: sectors.clone(),
            below,
            wants_data: self.wants_data,
        }));
        // A log without room has no entries, so the answers need only show that it is still open.
        let needed = match inquiry.volume.log.quota_bytes {
            0 => code.witnesses() - usize::from(mutant!(few_empty_witnesses)),
            _ => code.quorum() - usize::from(mutant!(few_names)),
        };
        let least_end = sectors.end.min(sectors.start + Ask::MAX_RUNS as u64);

        let mut witnesses = Vec::with_capacity(needed);
        while let Some(answer) = inquiry.next(&mut poll, needed, false).await? {
            match answer.result {
                Ok(Reply::Highest {
                    named,
                    end,
                    enclosed,
                }) if end >= least_end
                    && named.len().max(enclosed.len()) <= Ask::MAX_RUNS
                    && named.iter().chain(&below).is_sorted_by(|a, b| a < b) =>
                {
                    if end < sectors.end {
                        self.end.update(|known| known.min(end));
                    }
                    witnesses.push(Witness {
                        position: answer.index as Position,
                        server: answer.server,
                        named,
                        enclosed: unpack(code, enclosed, answer.payload),
                    });
                    poll.answers += 1;
                }
                Ok(_) => inquiry.reject(&mut poll, answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
        }
        Ok(witnesses)
    }

    /// Whether the candidate counts, in which case q members now have it; and the round trips.
    async fn settle(
        &self,
        candidate: Named,
        witnesses: &[Witness],
    ) -> Result<(bool, u32), Overtaken> {
        if !self.wants_data && !candidate.sectors.is_trim {
            self.entries.borrow_mut().insert(candidate, Bytes::new());
            return Ok((true, 0));
        }

        let names_it = |witness: &&Witness| witness.named.binary_search(&candidate).is_ok();
        let needed = self.inquiry.code().quorum() - usize::from(mutant!(few_agree));
        let is_agreed = witnesses.iter().filter(names_it).count() >= needed;

        let (mut tally, mut rounds) = (Tally::new(candidate.name, !is_agreed), 0);
        let mut counted = self.take_enclosed(&mut tally, candidate, witnesses);
        if counted.is_none() {
            let question = self.log.body(Ask::Fetch(candidate));
            counted = self.inquiry.decide(tally, question).await?;
            rounds += 1;
        }

        // A liar may have named a true entry for sectors that it does not have.
        let is_as_named =
            |entry: &Counted| entry.header.kind == EntryKind::Shared(candidate.sectors);
        let Some(counted) = counted.filter(is_as_named) else {
            return Ok((false, rounds));
        };
        if !is_agreed && !mutant!(no_write_back) {
            self.log.write_back(&counted).await;
            rounds += 1;
        }
        self.entries.borrow_mut().insert(candidate, counted.payload);
        Ok((true, rounds))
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

/// The enclosed replicas with their fragments, as far as they are well formed.
fn unpack(
    code: LogCode,
    replicas: Vec<Replica>,
    mut payload: Bytes,
) -> BTreeMap<Named, (Replica, Bytes)> {
    let with_fragments = |replica: Replica| {
        let (named, length) = (
            replica::named(&replica)?,
            replica::fragments_bytes(code, &replica),
        );
        (length <= payload.len()).then(|| (named, (replica, payload.split_to(length))))
    };
    replicas.into_iter().map_while(with_fragments).collect()
}

/// Each entry that is the k-th highest of some of the sectors, with those sectors.
fn candidates(
    code: LogCode,
    witnesses: &[Witness],
    sectors: Range<u64>,
) -> BTreeMap<Named, Vec<Range<u64>>> {
    let rank = code.data() - 1;
    mutant!(highest_candidate => let rank = 0);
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

    let mut candidates = BTreeMap::<_, Vec<Range<u64>>>::new();
    for &[start, end] in cuts.array_windows() {
        let mut highest: Vec<_> = claims.iter().filter_map(|tops| tops.at(start)).collect();
        highest.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(&&candidate) = highest.get(rank) {
            let runs = candidates.entry(candidate).or_default();
            match runs.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => runs.push(start..end),
            }
        }
    }
    candidates
}
