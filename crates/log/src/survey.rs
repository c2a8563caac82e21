//! What the members' answers to `Highest` allow a reader to do with each block. A block has the volume's block
//! size here, and [`shared_read`](crate::shared_read) gives the reasons for the rules.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use stonework_map::{LogCode, Position, ServerId, Volume};
use stonework_mutant::mutant;
use stonework_task::Answer;
use stonework_wire::{Ask, Named, Replica, Reply};

use crate::Tops;
use crate::replica::{self, unit_sectors, whole_units};

/// One member's answer.
pub(crate) struct Witness {
    pub position: Position,
    pub server: ServerId,
    /// The first sector of which it says nothing.
    pub end: u64,
    stored: Tops<Named>,
    announced: Tops<Named>,
    rough: Vec<u64>,
    open: Vec<Range<u64>>,
    pub enclosed: BTreeMap<Named, (Replica, Bytes)>,
}

impl Witness {
    /// It is `None` unless this is a well-formed answer about these sectors.
    pub fn new(volume: &Volume, sectors: &Range<u64>, answer: Answer) -> Option<Self> {
        let Ok(Reply::Highest(highest)) = answer.result else {
            return None;
        };
        let (unit, mut payload) = (unit_sectors(volume), answer.payload);
        let blocks = whole_units(sectors, unit);
        let lengths = [
            highest.named.len(),
            highest.announced.len(),
            highest.rough.len(),
            highest.open.len(),
            highest.enclosed.len(),
        ];
        let is_well_formed = highest.end >= blocks.end.min(blocks.start + Ask::MAX_RUNS as u64)
            && highest.end.is_multiple_of(unit)
            && lengths.iter().all(|&length| length <= Ask::MAX_RUNS)
            && payload.len() <= Ask::max_enclosed_bytes(sectors.end - sectors.start)
            && highest.named.is_sorted()
            && highest.announced.is_sorted()
            && highest.rough.is_sorted()
            && (highest.open.iter().flat_map(|it| [it.start, it.end])).is_sorted();
        if !is_well_formed {
            return None;
        }

        let tops = |names: Vec<Named>| {
            let mut tops = Tops::default();
            (names.into_iter()).for_each(|named| tops.raise(named.sectors.range(), named));
            tops
        };
        let with_fragments = |replica: Replica| {
            let named = replica::named(&replica).filter(|_| replica.header.log == volume.log.id)?;
            let length = replica::fragments_bytes(volume.code.log(), &replica);
            (length <= payload.len()).then(|| (named, (replica, payload.split_to(length))))
        };
        Some(Self {
            position: answer.index as Position,
            server: answer.server,
            end: highest.end,
            stored: tops(highest.named),
            announced: tops(highest.announced),
            rough: highest.rough,
            open: highest.open,
            enclosed: highest
                .enclosed
                .into_iter()
                .map_while(with_fragments)
                .collect(),
        })
    }

    /// The sectors within these at which anything in the answer changes.
    fn edges(&self, sectors: &Range<u64>) -> impl Iterator<Item = u64> {
        let names = [&self.stored, &self.announced].map(|it| it.runs(sectors.clone()));
        let runs = names.into_iter().flatten().map(|(run, _)| run);
        let rough = self
            .rough
            .iter()
            .map(|&start| start..start.saturating_add(1));
        (runs.chain(rough).chain(self.open.iter().cloned())).flat_map(|run| [run.start, run.end])
    }

    fn is_open_at(&self, sector: u64) -> bool {
        let next = self
            .open
            .get(self.open.partition_point(|it| it.end <= sector));
        next.is_some_and(|it| it.start <= sector) && !mutant!(ignores_open_announcements)
    }
}

/// What a reader can do with some sectors.
pub(crate) enum Plan {
    /// Return these runs, whose entries q members have. The other sectors are as in the last commit.
    Agreed(Vec<(Range<u64>, Named)>),
    /// Return the first of these entries that counts, once q members have it. Each covers all the sectors.
    Candidates(Vec<Named>),
    /// Write back those of these entries that count, and ask again.
    Rough(Vec<Named>),
}

impl Plan {
    /// Whether no member has an entry that would do.
    pub fn awaits_writer(&self) -> bool {
        matches!(self, Self::Candidates(names) if names.is_empty())
    }
}

/// At least q answers to one question, in the order in which they came.
pub(crate) struct Survey<'a> {
    pub code: LogCode,
    pub unit: u64,
    pub witnesses: &'a [Witness],
}

impl Survey<'_> {
    /// The ascending borders of blocks, between which there is either one block or no change in any answer.
    pub fn cuts(&self, sectors: &Range<u64>) -> BTreeSet<u64> {
        let edges = self.witnesses.iter().flat_map(|it| it.edges(sectors));
        (edges.filter(|edge| sectors.start < *edge && *edge < sectors.end))
            .flat_map(|edge| [edge - edge % self.unit, edge.next_multiple_of(self.unit)])
            .collect()
    }

    /// The k-th highest name that the first q members know for these sectors.
    pub fn due(&self, sectors: &Range<u64>) -> Option<Named> {
        let highest = |witness: &Witness| {
            let announced = (witness.announced.runs(sectors.clone()))
                .filter(|_| !mutant!(reader_ignores_announcements));
            let all = witness.stored.runs(sectors.clone()).chain(announced);
            all.map(|(_, named)| *named).max()
        };
        let rank = self.code.data() - 1;
        mutant!(highest_due => let rank = 0);
        mutant!(low_due => let rank = self.code.data());
        let due = ranked(
            self.witnesses.iter().take(self.code.quorum()).map(highest),
            rank,
        );
        mutant!(due_is_a_bare_number => return due.map(|due| Named {
            name: stonework_wire::EntryName { digest: Default::default(), ..due.name },
            ..due
        }));
        due
    }

    /// For sectors that lie between two neighbouring [cuts](Self::cuts).
    pub fn plan(&self, sectors: &Range<u64>, due: Option<Named>) -> Plan {
        let blocks = whole_units(sectors, self.unit);
        let is_plain = |it: &&Witness| it.rough.binary_search(&blocks.start).is_err();
        let needed = self.code.quorum() - usize::from(mutant!(few_plain_answers));
        match self.witnesses.iter().filter(is_plain).count() >= needed {
            true => self.plan_plain(sectors, due),
            false => self.plan_rough(sectors, blocks),
        }
    }

    fn plan_plain(&self, sectors: &Range<u64>, due: Option<Named>) -> Plan {
        let tops = || (self.witnesses.iter()).map(|it| it.stored.at(sectors.start).copied());
        let support = |named: Named| tops().filter(|&it| it == Some(named)).count();

        // Fewer than f+1 members can have an entry above this, so that one would not count.
        let vouched = ranked(tops(), self.code.faults());
        let is_fit = |it: &Named| (due..=vouched).contains(&Some(*it)) && it.sectors.cover(sectors);
        let mut candidates = Vec::from_iter(tops().chain([due]).flatten().filter(is_fit));
        candidates.sort_unstable_by_key(|&named| (Reverse(support(named)), named));
        candidates.dedup();

        let needed = self.code.quorum() - usize::from(mutant!(few_agree));
        match candidates.first() {
            Some(&named) if support(named) >= needed => {
                Plan::Agreed(vec![(sectors.clone(), named)])
            }
            _ if due.is_none() => Plan::Agreed(Vec::new()),
            _ => Plan::Candidates(candidates),
        }
    }

    fn plan_rough(&self, sectors: &Range<u64>, blocks: Range<u64>) -> Plan {
        let entries = |witness: &Witness, sectors: &Range<u64>| {
            Vec::from_iter((witness.stored.runs(sectors.clone())).map(|(run, it)| (run, *it)))
        };
        let calm = (self.witnesses.iter()).filter(|it| !it.is_open_at(blocks.start));
        let calm = Vec::from_iter(calm.map(|witness| (witness, entries(witness, &blocks))));
        let needed = self.code.quorum() - usize::from(mutant!(few_calm_answers));
        for (witness, own) in &calm {
            if calm.iter().filter(|(_, other)| other == own).count() >= needed {
                return Plan::Agreed(entries(witness, sectors));
            }
        }

        // Each member may lack another entry, so even one that q have is sent to the rest.
        let all = self
            .witnesses
            .iter()
            .flat_map(|it| it.stored.runs(blocks.clone()));
        let starts = BTreeSet::from_iter(all.map(|(run, _)| run.start));
        let disputed = starts.into_iter().filter_map(|sector| {
            let mut tops = (self.witnesses.iter()).map(|it| it.stored.at(sector).copied());
            let vouched = ranked(tops.clone(), self.code.faults());
            vouched.filter(|_| tops.any(|top| top < vouched) && !mutant!(no_rough_write_back))
        });
        Plan::Rough(disputed.collect())
    }
}

/// The name that so many others come before, if they descend.
fn ranked(names: impl Iterator<Item = Option<Named>>, rank: usize) -> Option<Named> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable_by_key(|&named| Reverse(named));
    names[rank]
}
