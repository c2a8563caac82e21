//! Reading a shared log without a quorum, for its only writer.
//!
//! A reader asks q members because it does not know what has been written. An exclusive guest knows, and must go on
//! reading beside 2f dead servers although somebody else has made it share its log. So it remembers its entries, and
//! needs only k fragments of each, and 2f+1 members to say that the log is open.
//!
//! That does not hold for a sector with an entry in flight. Another reader may have returned that entry, and a close
//! may yet drop it, so neither the new contents nor the old are safe.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use stonework_mutant::mutant;
use stonework_task::Signal;
use stonework_wire::{Ask, Named};

use crate::decide::Tally;
use crate::findings::Findings;
use crate::{Reading, SharedLog, Tops};

/// How long an entry's members get once one has said that it is overwritten, and how long a new attempt then waits.
const PATIENCE: Duration = Duration::from_millis(250);

/// All the entries of one log.
#[derive(Default)]
pub(crate) struct OwnEntries {
    acknowledged: RefCell<Tops<Named>>,
    in_flight: RefCell<BTreeSet<Named>>,
    changed: Signal,
}

impl OwnEntries {
    pub fn note_sending(&self, named: Named) {
        self.in_flight.borrow_mut().insert(named);
    }

    pub fn note_acknowledgement(&self, named: Named) {
        self.in_flight.borrow_mut().remove(&named);
        (self.acknowledged.borrow_mut()).raise(named.sectors.range(), named);
        self.changed.notify();
    }

    /// The sectors' entries, as of a moment at which none of them has one in flight.
    async fn settled(&self, sectors: &Range<u64>) -> BTreeSet<Named> {
        let overlaps =
            |it: &Named| it.sectors.start < sectors.end && sectors.start < it.sectors.end;
        let is_settled =
            || !self.in_flight.borrow().iter().any(overlaps) || mutant!(reads_past_own_entries);
        self.changed.until(is_settled).await;
        let acknowledged = self.acknowledged.borrow();
        let runs = acknowledged.runs(sectors.clone());
        runs.map(|(_, named)| *named).collect()
    }
}

impl SharedLog {
    pub(crate) async fn read_own(
        &self,
        own: &OwnEntries,
        sectors: Range<u64>,
        wants_data: bool,
    ) -> Reading {
        loop {
            let named = own.settled(&sectors).await;
            let findings = Findings::new(self.code(), sectors.clone(), wants_data);
            let bytes = findings.needed_bytes(findings.fetched_bytes(&named));
            let room = self.0.own_reads.take(bytes).await;
            let loads = named.into_iter().map(async |named| {
                let _turn = findings.turn_of(&named).await;
                let payload = self.load_own(named, wants_data).await;
                payload.map(|it| findings.add(named, &it))
            });
            let ((), outcomes) = join(self.confirm_open(), join_all(loads)).await;
            if outcomes.iter().all(Option::is_some) {
                return findings.into_reading(sectors.end, 2, room);
            }
            drop((findings, room));
            self.0.session.context().sleep(PATIENCE).await;
        }
    }

    /// The entry's payload, unless it has been overwritten since.
    async fn load_own(&self, named: Named, wants_data: bool) -> Option<Bytes> {
        if !wants_data || named.sectors.is_trim {
            return Some(Bytes::new());
        }
        let (inquiry, mut tally) = (self.inquiry(PATIENCE), Tally::new(named.name, false));
        let decision = inquiry.decide(&mut tally, self.body(Ask::Fetch(named)));
        Some(decision.await.ok()??.payload)
    }
}
