//! The responses to a Read, and the count of votes among them.
//!
//! A response's lengths are a peer's claims, so they are checked once, when it becomes a
//! [`Reports`]. After that, looking up a block's report or piece cannot fail. The [`Tally`] holds
//! one response for each member, so a liar has one vote however often it responds.

use bytes::Bytes;
use smallvec::SmallVec;
use stonework_map::{Code, Generation, Position};
use stonework_mutant::mutant;
use stonework_seal::Offer;

use super::context::CallContext;
use crate::commit_phase::floor;
use crate::wire::BlockReport;
use crate::{Incarnations, Positions, Revealed, SmallList, Version};

/// One member's response to a Read. It has a report for each block, and exactly the piece bytes
/// that the reports announce.
pub(super) struct Reports {
    pub incarnations: Incarnations,
    /// The round of the request that this responds to.
    pub round: u32,
    reports: SmallList<BlockReport, 1>,
    pieces: Bytes,
    /// Where each block's piece ends.
    ends: SmallVec<[u32; 4]>,
}

impl Reports {
    /// Checks a response to a Read of `count` blocks, and returns `None` if its lengths do not add
    /// up.
    pub fn new(
        count: u16,
        round: u32,
        incarnations: Incarnations,
        reports: SmallList<BlockReport, 1>,
        pieces: Bytes,
    ) -> Option<Self> {
        let mut end = 0_u32;
        let ends = reports.iter().map(|report| {
            end = end.checked_add(report.piece_bytes)?;
            Some(end)
        });
        let ends = ends.collect::<Option<_>>()?;
        (reports.len() == usize::from(count) && end as usize == pieces.len()).then_some(Self {
            incarnations,
            round,
            reports,
            pieces,
            ends,
        })
    }

    /// The report on one block. `offset` counts from the start of the run.
    pub fn report(&self, offset: usize) -> &BlockReport {
        &self.reports[offset]
    }

    /// The piece of one block, which is empty if the member sent none.
    pub fn piece(&self, offset: usize) -> &[u8] {
        let end = self.ends[offset] as usize;
        &self.pieces[end - self.reports[offset].piece_bytes as usize..end]
    }

    /// The same piece, in a form that can outlive this response without a copy.
    pub fn shared_piece(&self, offset: usize) -> Bytes {
        self.pieces.slice_ref(self.piece(offset))
    }
}

/// Which unfinished writes must not appear over what a read returns.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Excluded {
    /// None, since the caller rules them out itself, by a rewrite or a check.
    Nothing,
    OlderGenerations,
    /// For a standby: also those of the present generation that are pending when the read begins.
    AllPending,
}

impl Excluded {
    /// The oldest generation whose pending versions count in the read's floor, if any.
    pub fn pending_from(self, context: &CallContext) -> Option<Generation> {
        (self == Self::AllPending).then_some(context.volume.generation)
    }

    /// Whether the read may return `version`, given what the members have said of the ones above it.
    pub fn allows(
        self,
        context: &CallContext,
        version: &Version,
        denials: impl FnOnce() -> Denials,
    ) -> bool {
        self == Self::Nothing
            || version.rank.generation >= context.volume.generation
            || denials().rule_out_half_committed_write(context)
    }
}

/// The members that deny a write above one version of a block.
#[derive(Clone, Copy, Default)]
pub(super) struct Denials {
    /// Those that have committed nothing higher.
    of_commit: Positions,
    /// Those of them that have no pending version of an older generation either.
    of_write: Positions,
}

impl Denials {
    pub fn note(&mut self, member: Position, report: &BlockReport, version: &Version) {
        if report.committed.version <= *version {
            self.of_commit.insert(member);
            if !report.has_older_pending {
                self.of_write.insert(member);
            }
        }
    }

    /// Whether no write lies above the version that a close has left to the reads.
    ///
    /// Only f members lack such a write, only 3f have not committed it, and f more can lie. A successor
    /// shows nothing about the commit, which its source may have made. The second count keeps a holder
    /// that has lied about its close from stopping reads with writes that nobody can finish.
    fn rule_out_half_committed_write(self, context: &CallContext) -> bool {
        mutant!(reads_pass_over_older_writes => return true);
        let faults = context.code().faults();
        let (may_deny_write, may_deny_commit) = (2 * faults, 4 * faults);
        mutant!(one_liar_shows_an_older_write => let may_deny_write = context.code().data() - 1);
        mutant!(older_pending_writes_stop_reads => let may_deny_commit = usize::MAX);
        mutant!(too_few_deny_a_commit => let may_deny_commit = may_deny_commit - 1);

        let successors: Positions = context.group.sources.iter().map(|it| it.position).collect();
        mutant!(successors_deny_a_commit => let successors = Positions::default());
        self.of_write.len() > may_deny_write
            || (self.of_commit - successors).len() > may_deny_commit
    }
}

/// The members that report one version of one block.
#[derive(Clone, Copy)]
pub(super) struct Vote {
    pub committed: Revealed,
    pub voters: Positions,
    /// Whether any of the voters also holds a higher version.
    pub has_pending: bool,
}

/// One response to a Read from each member that has given one.
pub(super) struct Tally {
    code: Code,
    responses: Vec<Option<Reports>>,
    responded: Positions,
    /// The last argument of `believed`, and its result. The blocks of a run mostly have the same
    /// voters.
    memo: (Positions, usize),
}

impl Tally {
    pub fn new(code: Code) -> Self {
        Self {
            code,
            responses: (0..code.width()).map(|_| None).collect(),
            responded: Positions::default(),
            memo: (Positions::default(), 0),
        }
    }

    pub fn insert(&mut self, from: Position, reports: Reports) {
        self.responses[usize::from(from)] = Some(reports);
        self.responded.insert(from);
        self.memo = (Positions::default(), 0);
    }

    /// Takes a further response from a member. If a pending version has gone with the member's
    /// disk, and no commit has replaced it, the member no longer holds up the floor.
    pub fn withdraw_pending(&mut self, from: Position, later: &Reports) {
        let Some(first) = &mut self.responses[usize::from(from)] else {
            return;
        };
        for (first, later) in first.reports.iter_mut().zip(later.reports.iter()) {
            let highest = later.pending.max(Some(later.committed.version.rank));
            first.pending = first.pending.min(highest);
        }
    }

    /// The lowest version of the block that a read may return. A standby counts the pending versions
    /// from the generation `pending_from` on as if they were committed.
    pub fn floor(&self, offset: usize, pending_from: Option<Generation>) -> Version {
        let highest = |(_, reports): (Position, &Reports)| {
            let BlockReport {
                committed, pending, ..
            } = *reports.report(offset);
            let pending = pending.filter(|rank| {
                pending_from.is_some_and(|from| {
                    rank.generation >= from || mutant!(standby_awaits_closed_generations)
                })
            });
            let pending = pending.map_or(Version::UNWRITTEN, Version::placeholder);
            committed.version.max(pending)
        };
        floor(self.code, self.iter().map(highest)).unwrap_or(Version::HIGHEST)
    }

    pub fn denials_above(&self, offset: usize, version: &Version) -> Denials {
        let mut denials = Denials::default();
        for (member, reports) in self.iter() {
            denials.note(member, reports.report(offset), version);
        }
        denials
    }

    pub fn responded(&self) -> Positions {
        self.responded
    }

    pub fn iter(&self) -> impl Iterator<Item = (Position, &Reports)> {
        (0..)
            .zip(&self.responses)
            .filter_map(|(member, reports)| Some((member, reports.as_ref()?)))
    }

    /// The response of `member`, which must have responded.
    pub fn of(&self, member: Position) -> &Reports {
        self.responses[usize::from(member)]
            .as_ref()
            .expect("only members that responded are looked up")
    }

    /// The version of the block that `quorum` members report, if there is one. A member's vote does
    /// not count if another voter says that the member has restarted since.
    pub fn winner(&mut self, offset: usize, quorum: usize) -> Option<Vote> {
        let mut uncounted = self.responded;
        while uncounted.len() >= quorum {
            let committed = self.of(uncounted.iter().next()?).report(offset).committed;
            let mut vote = Vote {
                committed,
                voters: Positions::default(),
                has_pending: false,
            };
            for member in uncounted.iter() {
                let report = self.of(member).report(offset);
                if report.committed == committed {
                    vote.voters.insert(member);
                    vote.has_pending |= report.pending.is_some();
                }
            }
            if vote.voters.len() >= quorum {
                return (self.believed(vote.voters) >= quorum).then_some(vote);
            }
            uncounted = uncounted - vote.voters;
        }
        None
    }

    /// Whether a vote of m members would stand even if f of them had claimed the commit falsely.
    pub fn is_lasting(&mut self, vote: &Vote) -> bool {
        self.believed(vote.voters) >= self.code.lasting_quorum()
            || Incarnations::are_lasting(self.code, vote.voters, |it| &self.of(it).incarnations)
    }

    /// How many of `voters` count: see [`Incarnations::believed`].
    fn believed(&mut self, voters: Positions) -> usize {
        if self.memo.0 != voters {
            self.memo = (
                voters,
                Incarnations::believed(self.code, voters, |member| &self.of(member).incarnations)
                    .len(),
            );
        }
        self.memo.1
    }
}

/// The members whose offers a verdict calls false. `false_offers` has a bit for each of `offers`.
pub(super) fn false_offerers(offers: &[Offer], false_offers: u64) -> Positions {
    (0..64)
        .zip(offers)
        .filter(|(bit, _)| false_offers >> bit & 1 == 1)
        .map(|(_, offer)| offer.position)
        .collect()
}
