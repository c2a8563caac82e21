//! Accusations, which are kept for the admin to read, and remove no server.
//!
//! An accuser may itself be the liar, so no accusation proves anything. A liar must also not be
//! able to bury true accusations under false ones: each accuser has a bounded share of its own, and
//! those that several agree on rank first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_control::message::MAX_ACCUSATIONS;
use stonework_control::{Confidence, SuspectView};
use stonework_map::{Accusation, Misbehaviour, PublicKey, Suspect};

use crate::liveness::Liveness;
use crate::registry::Registry;

const MAX_PER_ACCUSER: usize = 64;
const RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
/// What a correct node may also do, such as being slow, is shown only for this long.
const INNOCENT_RETENTION: Duration = Duration::from_secs(10 * 60);
const MAX_LISTED_SUSPECTS: usize = 200;
const MAX_LISTED_ACCUSERS: usize = 20;

/// Anybody can make keys and be accused under them, which would push true accusations off the
/// lists. So every key that was never registered is recorded as this one.
const UNKNOWN_KEY: PublicKey = PublicKey([0; 32]);

/// A suspect's key, and the misbehaviour that it is accused of.
type Allegation = (PublicKey, Misbehaviour);

/// The nodes that make one allegation, and how often they have made it in all.
type Support = (Vec<PublicKey>, Tally);

#[derive(Clone, Copy)]
struct Tally {
    count: u64,
    last: Instant,
}

#[derive(Default)]
pub(crate) struct Suspects {
    by_accuser: BTreeMap<PublicKey, BTreeMap<Allegation, Tally>>,
}

impl Suspects {
    /// Returns whether the allegation is worth a line in the log: it is new, and the accuser has
    /// not used up its share.
    fn record(&mut self, accuser: PublicKey, allegation: Allegation, now: Instant) -> bool {
        let allegations = self.by_accuser.entry(accuser).or_default();
        let tally = allegations.entry(allegation).or_insert(Tally {
            count: 0,
            last: now,
        });
        *tally = Tally {
            count: tally.count + 1,
            last: now,
        };
        let is_new = tally.count == 1;
        if allegations.len() <= MAX_PER_ACCUSER {
            return is_new;
        }
        if let Some((&oldest, _)) = allegations.iter().min_by_key(|(_, tally)| tally.last) {
            allegations.remove(&oldest);
        }
        false
    }

    fn merged(&self, now: Instant) -> BTreeMap<Allegation, Support> {
        let mut merged = BTreeMap::<Allegation, Support>::new();
        for (&accuser, allegations) in &self.by_accuser {
            for (&allegation, tally) in allegations
                .iter()
                .filter(|(_, tally)| now - tally.last < RETENTION)
            {
                let (accusers, sum) = merged
                    .entry(allegation)
                    .or_insert((Vec::new(), Tally { count: 0, ..*tally }));
                accusers.push(accuser);
                *sum = Tally {
                    count: sum.count + tally.count,
                    last: sum.last.max(tally.last),
                };
            }
        }
        merged
    }

    pub(crate) fn forget_suspect(&mut self, suspect: &PublicKey) {
        self.by_accuser
            .values_mut()
            .for_each(|allegations| allegations.retain(|(accused, _), _| accused != suspect));
    }

    pub(crate) fn forget_accuser(&mut self, accuser: &PublicKey) {
        self.by_accuser.remove(accuser);
    }

    pub(crate) fn handle_accusations(
        &mut self,
        registry: &Registry,
        liveness: &Liveness,
        accuser: PublicKey,
        accusations: &[Accusation],
    ) {
        let (now, accusations) = (liveness.now(), accusations.iter().take(MAX_ACCUSATIONS));
        for accusation in accusations.filter(|it| !liveness.excuses(it)) {
            let misbehaviour = accusation.misbehaviour;
            let key = match accusation.suspect {
                Suspect::Caller(key) => Some(key),
                Suspect::Server(id) => registry.servers.get(&id).map(|server| server.key),
            };
            let Some(key) = key else { continue };

            let is_registered =
                registry.is_registered(&key) || registry.retired_keys.contains_key(&key);
            let recorded_key = if is_registered { key } else { UNKNOWN_KEY };
            let is_new = self.record(accuser, (recorded_key, misbehaviour), now);
            // A correct host is refused as fenced at every takeover. The status has a note for
            // that.
            if is_new && misbehaviour != Misbehaviour::Fenced {
                let accuser = registry.name_of(&accuser);
                let suspect = registry.name_of(&key);
                tracing::warn!(
                    accuser,
                    suspect,
                    kind = misbehaviour.label(),
                    "{accuser} says that {suspect} {misbehaviour}"
                );
            }
        }
    }

    /// The suspects, and notes on the nodes that are accused only of writing after they were
    /// fenced, as correct ones do.
    pub(super) fn summary(
        &self,
        registry: &Registry,
        now: Instant,
    ) -> (Vec<SuspectView>, Vec<String>) {
        let mut serious = Vec::new();
        let mut fenced = Vec::new();
        for (allegation, (accusers, tally)) in self.merged(now) {
            let is_fresh = now - tally.last < INNOCENT_RETENTION;
            match allegation {
                (suspect, Misbehaviour::Fenced) => fenced.extend(is_fresh.then_some(suspect)),
                (_, misbehaviour)
                    if Confidence::of(misbehaviour) == Confidence::Slow && !is_fresh => {}
                _ => serious.push((allegation, (accusers, tally))),
            }
        }
        let fenced = fenced.iter().map(|key| {
            format!(
                "{} {}, and was refused; that is usual just after a takeover",
                name_of_suspect(registry, key),
                Misbehaviour::Fenced
            )
        });
        (
            list_suspects(registry, serious, now),
            fenced.take(MAX_LISTED_SUSPECTS).collect(),
        )
    }
}

fn name_of_suspect(registry: &Registry, key: &PublicKey) -> String {
    if *key == UNKNOWN_KEY {
        "(unknown)".into()
    } else {
        registry.name_of(key)
    }
}

fn list_suspects(
    registry: &Registry,
    mut merged: Vec<(Allegation, Support)>,
    now: Instant,
) -> Vec<SuspectView> {
    // One liar can make up any number of serious accusations, and must not bury those that several
    // nodes agree on.
    merged.sort_by_key(|((suspect, misbehaviour), (accusers, tally))| {
        Reverse((
            *suspect != UNKNOWN_KEY,
            accusers.len() > 1,
            Confidence::of(*misbehaviour),
            accusers.len(),
            tally.last,
        ))
    });
    let view = |((suspect, misbehaviour), (accusers, tally)): (Allegation, Support)| SuspectView {
        name: name_of_suspect(registry, &suspect),
        misbehaviour: misbehaviour.to_string(),
        kind: misbehaviour.label().into(),
        weight: Confidence::of(misbehaviour),
        accusers: accusers
            .iter()
            .take(MAX_LISTED_ACCUSERS)
            .map(|key| registry.name_of(key))
            .collect(),
        accuser_count: accusers.len() as u32,
        count: tally.count,
        seconds_ago: (now - tally.last).as_secs(),
    };
    merged
        .into_iter()
        .take(MAX_LISTED_SUSPECTS)
        .map(view)
        .collect()
}
