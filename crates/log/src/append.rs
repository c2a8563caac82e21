//! Writing an entry: one round, and one sync at each member.

use std::rc::Rc;

use bytes::Bytes;
use stonework_map::{Log, LogCode, Mark, ServerId};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_task::{Round, Session, first};
use stonework_wire::{Body, EntryHeader, EntryKind, Priority, Reply};

use crate::laggards::{Laggards, Sample};

/// What a holder appends.
pub struct Entry<'a> {
    /// The number that the holder took for it.
    pub number: u64,
    /// How long it must stay.
    pub kind: EntryKind,
    /// Laid end to end, at most [`EntryHeader::MAX_PAYLOAD_BYTES`].
    pub payload: &'a [&'a [u8]],
    /// The members may drop the data entries up to this number.
    pub drop_through: u64,
}

/// What an entry with a payload of this length takes of the log's quota.
pub fn charge(code: LogCode, payload_bytes: usize) -> u64 {
    EntrySeal::fragment_bytes(code, payload_bytes) as u64 + EntryHeader::OVERHEAD_BYTES
}

/// A holder's way to append to one log.
pub struct Appender {
    session: Session,
    /// The session's record may already name another user's log.
    log: Log,
    leavers: Option<Leavers>,
    laggards: Rc<Laggards>,
}

/// The members whose seats a commit in flight gives up.
struct Leavers {
    servers: Vec<ServerId>,
    commit: Mark,
    /// Of the record with which the commit began.
    revision: u64,
}

impl Appender {
    /// For a log that the session's process holds.
    pub fn new(session: &Session, log: &Log) -> Self {
        Self {
            session: session.clone(),
            log: log.clone(),
            leavers: None,
            laggards: Rc::default(),
        }
    }

    /// The log, with the seats that the holder's last commit has left it.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// From now on, counts only servers that are members whether or not the commit with this mark lands.
    pub fn do_without(&mut self, servers: Vec<ServerId>, commit: Mark) {
        let revision = self.session.volume().revision;
        self.leavers = Some(Leavers {
            servers,
            commit,
            revision,
        });
    }

    /// A commit has landed, and its record has this log.
    pub fn follow(&mut self, log: &Log) {
        (self.log, self.leavers) = (log.clone(), None);
    }

    /// What makes an appender for the next entry, from the session or from a mirror on another thread. There is none
    /// while seats are changing, or if that entry is to be timed.
    pub fn deputy(&self) -> Option<impl FnOnce(&Session) -> Self + Send + use<>> {
        let must_stay =
            self.leavers.is_some() || self.laggards.is_sample_due(self.session.context());
        let log = (!must_stay).then(|| self.log.clone())?;
        Some(move |session: &Session| Self {
            session: session.clone(),
            log,
            leavers: None,
            laggards: Laggards::unwatched().into(),
        })
    }

    fn leavers(&self) -> Option<&Leavers> {
        let leavers = self.leavers.as_ref()?;
        mutant!(counts_leaver => return None);
        mutant!(changes_mind => if self.session.credentials().demands.repair.leavers != leavers.servers { return None });
        let has_later_record = || self.session.volume().revision > leavers.revision;
        (!mutant!(any_record_ends) || !has_later_record()).then_some(leavers)
    }

    /// Sends the entry at once. The future ends when q members have it on their disks, so that every
    /// closer will find it.
    pub fn append(&self, entry: Entry) -> impl Future<Output = ()> + use<> {
        let code = self.session.volume().code.log();
        let (seal, fragments) = EntrySeal::new(code, entry.payload);
        let header = EntryHeader {
            log: self.log.id,
            number: entry.number,
            kind: entry.kind,
        };
        let drop_through = entry.drop_through;
        let body = move || Body::Append {
            header,
            seal: seal.clone(),
            drop_through,
        };

        let leavers = self.leavers();
        let mut quorum = Quorum {
            round: self.session.round(Priority::Guest),
            missing: code.quorum() - usize::from(mutant!(few_acks)),
            sample: (leavers.is_none())
                .then(|| self.laggards.sample(self.session.context(), &self.log))
                .flatten(),
        };
        let mut withheld: Vec<(usize, Bytes)> = Vec::new();
        for ((position, seat), fragment) in self.log.members.iter().enumerate().zip(fragments) {
            match leavers.is_some_and(|it| it.servers.contains(&seat.server)) {
                true => withheld.push((position, fragment)),
                false => _ = quorum.round.send(seat.server, body(), fragment),
            }
        }

        // One silent member would keep the entry waiting for good, so the joiners get it once they are known.
        let change = leavers.map(|it| (self.session.clone(), it.commit));
        async move {
            if let Some((session, commit)) = change.filter(|_| !mutant!(skips_joiner)) {
                let has_landed = || session.volume().view.mark == commit;
                first(quorum.wait(), session.changed().until(has_landed)).await;
                if has_landed() {
                    let members = &session.volume().log.members;
                    for (position, fragment) in withheld {
                        (quorum.round).send(members[position].server, body(), fragment);
                    }
                }
            }
            quorum.wait().await;
            if let Some(sample) = quorum.sample {
                sample.finish(quorum.round);
            }
        }
    }
}

/// The acknowledgements that one entry still needs.
struct Quorum {
    round: Round,
    missing: usize,
    sample: Option<Sample>,
}

impl Quorum {
    /// No acknowledgement is lost if this future is dropped.
    async fn wait(&mut self) {
        while self.missing > 0 {
            let answer = self.round.next_of(self.missing).await;
            (self.sample.iter_mut()).for_each(|it| it.note_answer(answer.server));
            match answer.result {
                Ok(Reply::Done) => self.missing -= 1,
                _ => self.round.reject(),
            }
        }
    }
}
