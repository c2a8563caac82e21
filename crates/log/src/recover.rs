//! Reading a fenced log: the decision rule, for each entry that k members list.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use stonework_map::{Generation, Misbehaviour, Volume};
use stonework_mutant::mutant;
use stonework_task::{Session, first};
use stonework_wire::{Body, EntryHeader, EntryKind, EntryName, Reply};

use crate::decide::{Asker, Inquiry, Tally};
use crate::isolation::outlast_lease;

/// The entries that are fetched side by side.
const WINDOW: usize = 64;

/// The most entries that one request drops.
const MAX_DROPPED: usize = 4096;

/// An entry that counts.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// Its name. The numbers of sharers, and of a lying holder, may repeat.
    pub name: EntryName,
    /// What its header says.
    pub kind: EntryKind,
    /// Its payload, which a lying holder may have filled with anything.
    pub payload: Bytes,
}

/// The entries of the fenced log that are above the record's mark and count, in order. They include
/// every acknowledged one that its holder has not let go, and the log's quota bounds their size.
/// With them come the names that any member has listed, and no other entry can count for any closer.
pub async fn recover(session: &Session, volume: &Volume) -> (Vec<Recovered>, BTreeSet<EntryName>) {
    assert!(volume.log.is_fenced);
    let mut volume = volume.clone();
    loop {
        // An admin may give up the members that the close is waiting for.
        let has_other_losses = || {
            let log = &session.volume().log;
            log.id == volume.log.id && log.lost_members != volume.log.lost_members
        };
        let other_losses = session.changed().until(has_other_losses).map(|()| None);
        if let Some(entries) = first(other_losses, decide_all(session, &volume).map(Some)).await {
            return entries;
        }
        volume.log = session.volume().log.clone();
    }
}

async fn decide_all(session: &Session, volume: &Volume) -> (Vec<Recovered>, BTreeSet<EntryName>) {
    let closer = Inquiry {
        session,
        volume,
        asker: Asker::Closer(Default::default()),
    };

    let listers = list(&closer, volume.mark.number).await;
    outlast_lease(session, volume).await;
    let needed = closer.code().data() + usize::from(mutant!(many_listers));
    let mut listed: Vec<_> = listers
        .iter()
        .filter(|&(_, &count)| count >= needed)
        .map(|(&name, _)| name)
        .collect();
    if mutant!(no_order) {
        listed.sort_by_key(|name| name.digest);
    }

    let decisions = stream::iter(listed)
        .map(|name| fetch(&closer, name))
        .buffered(WINDOW);
    let counted = decisions.filter_map(std::future::ready).collect().await;
    (counted, listers.into_keys().collect())
}

/// For the steward of this generation. Ends once a quorum has dropped these entries of a holder's log,
/// which leaves fewer than k members that could show one to a later closer.
pub async fn drop_entries(session: &Session, generation: Generation, names: &[EntryName]) {
    for entries in names.chunks(MAX_DROPPED).map(Vec::from) {
        let volume = &*session.volume();
        let closer = Inquiry {
            session,
            volume,
            asker: Asker::Closer(Default::default()),
        };
        let mut poll = closer.ask_all(Body::DropEntries {
            generation,
            entries,
        });
        let needed = volume.closing_quorum();
        while poll.answers < needed {
            let Some(answer) = closer.next(&mut poll, needed, false).await else {
                unreachable!("a closer's poll goes on until it has a quorum");
            };
            match answer.result {
                Ok(Reply::Done) => poll.answers += closer.weight(answer.index),
                Ok(_) => closer.reject(&mut poll, answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
        }
    }
}

/// How many members list each entry above `mark`.
async fn list(closer: &Inquiry<'_>, mark: u64) -> BTreeMap<EntryName, usize> {
    let log = &closer.volume.log;
    let mut poll = closer.ask_all(Body::List { log: log.id });
    let mut listers = BTreeMap::new();
    let max_entries = (log.quota_bytes / EntryHeader::OVERHEAD_BYTES) as usize;
    let needed = closer.volume.closing_quorum() - usize::from(mutant!(few_lists));

    loop {
        let is_doubtful = |&count: &usize| closer.is_doubtful(count);
        let is_in_doubt = poll.answers >= needed && listers.values().any(is_doubtful);
        let Some(answer) = closer.next(&mut poll, needed, is_in_doubt).await else {
            return listers;
        };
        match answer.result {
            Ok(Reply::Entries(names))
                if names.len() <= max_entries && names.is_sorted_by(|a, b| a < b) =>
            {
                poll.answers += closer.weight(answer.index);
                for name in names.into_iter().filter(|name| name.number > mark) {
                    *listers.entry(name).or_default() += 1;
                }
            }
            Ok(_) => closer.reject(&mut poll, answer.server, Misbehaviour::Malformed),
            Err(_) => {}
        }
    }
}

async fn fetch(closer: &Inquiry<'_>, entry: EntryName) -> Option<Recovered> {
    let log = closer.volume.log.id;
    let mut tally = Tally::new(entry, false);
    let counted = closer.decide(&mut tally, Body::Fetch { log, entry }).await;
    closer.session.note_progress();
    counted.map(|counted| Recovered {
        name: entry,
        kind: counted.header.kind,
        payload: counted.payload,
    })
}
