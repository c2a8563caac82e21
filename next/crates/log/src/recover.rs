//! Reading a fenced log.
//!
//! **The decision rule.** Ask all members for an entry, and take q answers. An answer is a consistent
//! fragment or a denial, and anything else is silence. With k fragments the entry *counts*. With fewer,
//! no quorum had stored it, so it was never acknowledged and is passed over.
//!
//! Within the fault bound, q answers are enough. But a member that has acknowledged falsely and another
//! that lies later would make an entry look unacknowledged, and the last member could tell otherwise. So
//! where the answers leave that possible, the closer waits a while for the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stonework_map::{Log, LogCode, Misbehaviour, Position, ServerId, Volume};
use stonework_mutant::mutant;
use stonework_seal::Fragment;
use stonework_task::{Answer, Round, Session, Time};
use stonework_wire::{Body, EntryHeader, EntryKind, EntryName, Priority, Reply};

/// How long a whole close waits for members beyond a quorum that are not known to be down.
const SLACK: Duration = Duration::from_secs(2);

/// The entries that are fetched side by side.
const WINDOW: usize = 64;

/// An entry that counts.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// Its number. Those of a lying holder may repeat.
    pub number: u64,
    /// What its header says.
    pub kind: EntryKind,
    /// Its payload, which a lying holder may have filled with anything.
    pub payload: Bytes,
}

/// The entries of the fenced log that are above the record's mark and count, in order. They include
/// every acknowledged one that its holder has not let go, and the log's quota bounds their size.
pub async fn recover(session: &Session, volume: &Volume) -> Vec<Recovered> {
    assert!(volume.log.is_fenced);
    let closer = Closer {
        session,
        log: &volume.log,
        code: volume.code.log(),
        slack_ends: Default::default(),
    };

    let listers = closer.list(volume.mark.number).await;
    let needed = closer.code.data() + usize::from(mutant!(many_listers));
    let mut listed: Vec<_> = listers
        .into_iter()
        .filter(|&(_, count)| count >= needed)
        .map(|(name, _)| name)
        .collect();
    if mutant!(no_order) {
        listed.sort_by_key(|name| name.digest);
    }

    let decisions = stream::iter(listed)
        .map(|name| closer.decide(name))
        .buffered(WINDOW);
    decisions.filter_map(std::future::ready).collect().await
}

struct Closer<'a> {
    session: &'a Session,
    log: &'a Log,
    code: LogCode,
    /// Set when the closer first waits for more than a quorum.
    slack_ends: std::cell::OnceCell<Time>,
}

impl Closer<'_> {
    /// How many members list each entry above `mark`.
    async fn list(&self, mark: u64) -> BTreeMap<EntryName, usize> {
        let mut poll = self.ask_all(Body::List { log: self.log.id });
        let mut listers = BTreeMap::new();
        let max_entries = (self.log.quota_bytes / EntryHeader::OVERHEAD_BYTES) as usize;
        let needed = self.code.quorum() - usize::from(mutant!(few_lists));

        loop {
            let is_doubtful = |&count: &usize| self.is_doubtful(count);
            let is_in_doubt = poll.answers >= needed && listers.values().any(is_doubtful);
            let Some(answer) = self.next(&mut poll, needed, is_in_doubt).await else {
                return listers;
            };
            match answer.result {
                Ok(Reply::Entries(names))
                    if names.len() <= max_entries && names.is_sorted_by(|a, b| a < b) =>
                {
                    poll.answers += 1;
                    for name in names.into_iter().filter(|name| name.number > mark) {
                        *listers.entry(name).or_default() += 1;
                    }
                }
                Ok(_) => self.accuse(answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
        }
    }

    async fn decide(&self, name: EntryName) -> Option<Recovered> {
        let mut poll = self.ask_all(Body::Fetch {
            log: self.log.id,
            entry: name,
        });
        let mut fragments: Vec<Fragment> = Vec::new();
        let needed = self.code.quorum() - usize::from(mutant!(few_verdicts));

        loop {
            let answer = self
                .next(&mut poll, needed, self.is_doubtful(fragments.len()))
                .await?;
            match answer.result {
                Ok(Reply::Fragment { header, seal })
                    if header.log == self.log.id && header.name(&seal) == name =>
                {
                    let Ok(fragment) =
                        seal.check(self.code, answer.index as Position, answer.payload)
                    else {
                        self.accuse(answer.server, Misbehaviour::FalseFragment);
                        continue;
                    };
                    poll.answers += 1;
                    fragments.push(fragment);
                    if let Some(payload) = seal.decode(self.code, &fragments) {
                        return Some(Recovered {
                            number: name.number,
                            kind: header.kind,
                            payload,
                        });
                    }
                }
                Ok(Reply::Denied) => poll.answers += 1,
                Ok(_) => self.accuse(answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
        }
    }

    /// Whether so many members have an entry that it is no liar's invention, and yet too few to count.
    fn is_doubtful(&self, members: usize) -> bool {
        (self.code.faults() + 1..self.code.data()).contains(&members) && !mutant!(no_slack)
    }

    fn ask_all(&self, body: Body) -> Poll {
        let mut round = self.session.round(Priority::Guest);
        let silent: Vec<_> = self.log.members.iter().map(|seat| seat.server).collect();
        for &server in &silent {
            round.send(server, body.clone(), Bytes::new());
        }
        Poll {
            round,
            silent,
            answers: 0,
        }
    }

    /// The next answer, or `None` if the poll is over.
    async fn next(&self, poll: &mut Poll, needed: usize, is_in_doubt: bool) -> Option<Answer> {
        let context = self.session.context();
        let answer = if poll.answers < needed {
            poll.round.next().await
        } else if is_in_doubt && !poll.silent.iter().all(|&server| context.is_down(server)) {
            let ends = *self.slack_ends.get_or_init(|| context.now() + SLACK);
            context
                .timeout(ends.saturating_sub(context.now()), poll.round.next())
                .await?
        } else {
            return None;
        };

        if answer.result.is_ok() {
            poll.silent.retain(|&server| server != answer.server);
        }
        Some(answer)
    }

    fn accuse(&self, server: ServerId, misbehaviour: Misbehaviour) {
        self.session.context().accuse(server, misbehaviour);
    }
}

/// One question to all members.
struct Poll {
    round: Round,
    /// The members that have not replied.
    silent: Vec<ServerId>,
    /// The replies that were valid.
    answers: usize,
}
