//! Accusations, on their way to the log and to the manager.
//!
//! **Problem.** A liar can cause any number of accusations, and so could fill the log, the reports
//! and the server's memory, or hide another liar in the crowd.
//!
//! **Rule.** Equal accusations share one entry of a bounded table. An entry is logged at most once
//! a minute, and is reported until the manager has answered a report that names it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_control::message::MAX_ACCUSATIONS;
use stonework_map::{Accusation, Misbehaviour, Suspect};
use stonework_observe::MisbehaviourCounts;

/// The limit on the entries against callers. Servers are few, so entries against them always find
/// room.
const MAX_ENTRIES: usize = 4096;
/// Keys cost nothing to make, so an entry against an unknown peer is added only while there are
/// fewer entries than this in all. Unknown peers can then fill neither the table nor a report.
const MAX_ENTRIES_WITH_UNKNOWN_PEERS: usize = MAX_ACCUSATIONS / 2;
/// An entry is logged at once, and then at most this often.
const LOG_INTERVAL: Duration = Duration::from_secs(60);
const LINES_PER_REVIEW: usize = 8;

#[derive(Default)]
struct AccusationState {
    /// How often the accusation has been made since it was last logged.
    unlogged: u64,
    logged_at: Option<Instant>,
    delivery: Delivery,
}

/// How far an accusation has come on its way to the manager.
#[derive(Clone, Copy, Default, PartialEq)]
enum Delivery {
    #[default]
    Due,
    InReport,
    Done,
}

#[derive(Default)]
pub(crate) struct AccusationLog {
    entries: BTreeMap<Accusation, AccusationState>,
    /// The counts for the metrics, which include the accusations that found no room.
    pub(crate) misbehaviours: MisbehaviourCounts,
}

impl AccusationLog {
    pub(crate) fn add(&mut self, accusation: Accusation) {
        self.add_if(
            self.entries.len() < MAX_ENTRIES || matches!(accusation.suspect, Suspect::Server(_)),
            accusation,
        );
    }

    pub(crate) fn add_against_unknown_peer(&mut self, accusation: Accusation) {
        self.add_if(
            self.entries.len() < MAX_ENTRIES_WITH_UNKNOWN_PEERS,
            accusation,
        );
    }

    fn add_if(&mut self, has_room: bool, accusation: Accusation) {
        self.misbehaviours.add(accusation, 1);
        if has_room || self.entries.contains_key(&accusation) {
            let entry = self.entries.entry(accusation).or_default();
            entry.unlogged += 1;
            entry.delivery = Delivery::Due;
        }
    }

    /// Logs the entries that are due, and forgets those that are logged, reported and quiet.
    pub(crate) fn review(&mut self, now: Instant) {
        let mut lines = 0;
        self.entries.retain(|accusation, entry| {
            let is_log_due = entry
                .logged_at
                .is_none_or(|logged_at| now.duration_since(logged_at) >= LOG_INTERVAL);
            if is_log_due && entry.unlogged > 0 && lines < LINES_PER_REVIEW {
                lines += 1;
                entry.logged_at = Some(now);
                log(accusation, std::mem::take(&mut entry.unlogged));
                return true;
            }

            !(is_log_due && entry.unlogged == 0 && entry.delivery == Delivery::Done)
        });
    }

    /// The accusations for the next report. Those of the last report are named again, unless that
    /// one was `answered`.
    pub(crate) fn for_report(&mut self, answered: bool) -> Vec<Accusation> {
        let mut accusations = Vec::new();
        for (accusation, entry) in &mut self.entries {
            if entry.delivery == Delivery::InReport {
                entry.delivery = if answered {
                    Delivery::Done
                } else {
                    Delivery::Due
                };
            }
            if entry.delivery == Delivery::Due && accusations.len() < MAX_ACCUSATIONS {
                entry.delivery = Delivery::InReport;
                accusations.push(*accusation);
            }
        }
        accusations
    }
}

fn log(accusation: &Accusation, times: u64) {
    let misbehaviour = accusation.misbehaviour;
    let kind = misbehaviour.label();
    match accusation.suspect {
        Suspect::Server(server) => {
            tracing::warn!(
                server_id = server.0,
                kind,
                times,
                "server {server} {misbehaviour}"
            )
        }
        // At every takeover a correct host has writes in flight that are fenced, so this is no
        // cause for a warning.
        Suspect::Caller(key) if misbehaviour == Misbehaviour::Fenced => {
            tracing::info!(%key, kind, times, "the caller with the key {key} {misbehaviour}")
        }
        Suspect::Caller(key) => {
            tracing::warn!(%key, kind, times, "the caller with the key {key} {misbehaviour}")
        }
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{PublicKey, ServerId};

    use super::*;

    const LIAR: Accusation = Accusation {
        suspect: Suspect::Server(ServerId(3)),
        misbehaviour: Misbehaviour::FalseFragment,
    };

    #[test]
    fn an_accusation_is_reported_once_however_often_it_is_made_and_again_if_the_report_is_lost() {
        let mut accusations = AccusationLog::default();
        (0..1000).for_each(|_| accusations.add(LIAR));
        assert_eq!(accusations.for_report(true), [LIAR]);
        assert_eq!(accusations.for_report(false), [LIAR]);
        assert_eq!(accusations.for_report(true), []);
        let now = Instant::now();
        accusations.review(now);
        accusations.review(now + LOG_INTERVAL);
        assert!(accusations.entries.is_empty());
    }

    #[test]
    fn a_crowd_of_unknown_peers_does_not_hide_a_host() {
        let mut accusations = AccusationLog::default();
        let against = |key| Accusation {
            suspect: Suspect::Caller(PublicKey(key)),
            misbehaviour: Misbehaviour::Forgery,
        };
        (0..2 * MAX_ENTRIES)
            .for_each(|_| accusations.add_against_unknown_peer(against(rand::random())));
        accusations.add(against([0xff; 32]));
        assert!(accusations.for_report(true).contains(&against([0xff; 32])));
    }

    #[test]
    fn a_crowd_of_keys_neither_grows_the_table_nor_hides_a_server() {
        let mut accusations = AccusationLog::default();
        for _ in 0..2 * MAX_ENTRIES {
            accusations.add(Accusation {
                suspect: Suspect::Caller(PublicKey(rand::random())),
                misbehaviour: Misbehaviour::Forgery,
            });
        }
        accusations.add(LIAR);
        assert_eq!(accusations.entries.len(), MAX_ENTRIES + 1);
        assert!(accusations.for_report(true).contains(&LIAR));
    }
}
