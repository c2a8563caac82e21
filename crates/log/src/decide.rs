//! The decision rule, for a closer and for a reader of a shared log.
//!
//! Ask all members for an entry, and take q answers. An answer is a consistent fragment or a denial, and
//! anything else is silence. With k fragments the entry *counts*. With fewer, no quorum had stored it, so
//! it was never acknowledged and is passed over.
//!
//! Within the fault bound, q answers are enough. But a member that has acknowledged falsely and another
//! that lies later would make an entry look unacknowledged, and the last member could tell otherwise. So
//! where the answers leave that possible, a closer waits a while for the rest. So does a reader, as long as
//! the entry can still count. A reader concludes nothing from an entry that does not.

use std::cell::OnceCell;
use std::time::Duration;

use bytes::Bytes;
use stonework_map::{LogCode, Misbehaviour, Position, ServerId, Volume};
use stonework_mutant::mutant;
use stonework_seal::{EntrySeal, Fragment};
use stonework_task::{Answer, Round, Session, Time};
use stonework_wire::{Author, Body, EntryHeader, EntryName, Priority, Replica, Reply};

use crate::shared::Refusers;
use crate::{SharedLog, replica};

/// How long a whole close waits for members beyond a quorum that are not known to be down.
const SLACK: Duration = Duration::from_secs(2);

/// How long each question of a salvage waits for such members, since an entry may survive only with their help.
const SALVAGE_SLACK: Duration = Duration::from_secs(10);

/// The longest that a reader waits for members beyond a quorum, before it looks at the time and asks again.
const READERS_SLACK: Duration = Duration::from_millis(250);

/// Who asks the members.
pub(crate) enum Asker<'a> {
    /// The time is when its slack ends, and is set when it first waits for more than a quorum.
    Closer(OnceCell<Time>),
    /// It waits this long for members beyond a quorum, up to [`READERS_SLACK`].
    Reader(&'a SharedLog, Duration),
}

/// The questions of one asker to the log of one record.
pub(crate) struct Inquiry<'a> {
    pub session: &'a Session,
    pub volume: &'a Volume,
    pub asker: Asker<'a>,
}

/// One question to all members.
pub(crate) struct Poll<'a> {
    round: Round,
    asked_at: Time,
    /// The members that have not replied.
    silent: Vec<ServerId>,
    /// For a reader.
    refusers: Option<Refusers<'a>>,
    /// The replies that were valid.
    pub answers: usize,
}

/// An entry that counts.
pub(crate) struct Counted {
    pub header: EntryHeader,
    pub seal: EntrySeal,
    pub payload: Bytes,
    pub fragments: Vec<Fragment>,
    /// That of a shared entry, if its [`Tally`] has checked one.
    pub author: Option<Author>,
    /// Whether q members have told a reader that they have it, so that it needs no write-back.
    pub is_stored: bool,
}

/// The fragments of one entry that have been gathered.
pub(crate) struct Tally {
    name: EntryName,
    /// Whether the name may be a liar's invention, or its writer matters.
    needs_author: bool,
    author: Option<Author>,
    fragments: Vec<Fragment>,
    /// How many members have given fragments, and how many have denied having any.
    holders: usize,
    deniers: usize,
}

impl Tally {
    pub fn new(name: EntryName, needs_author: bool) -> Self {
        Self {
            name,
            needs_author,
            author: None,
            fragments: Vec::new(),
            holders: 0,
            deniers: 0,
        }
    }
}

impl<'a> Inquiry<'a> {
    pub fn code(&self) -> LogCode {
        self.volume.code.log()
    }

    /// The entry, if it counts. `question` asks a member for it.
    pub async fn decide(&self, tally: &mut Tally, question: Body) -> Option<Counted> {
        let mut poll = self.ask_all(question);
        let quorum = match self.asker {
            Asker::Closer(_) => self.volume.closing_quorum(),
            Asker::Reader(..) => self.code().quorum(),
        };
        let needed = quorum - usize::from(mutant!(few_verdicts));
        tally.fragments.clear();
        (tally.holders, tally.deniers) = (0, 0);

        loop {
            let is_in_doubt = match self.asker {
                Asker::Closer(_) => self.is_doubtful(tally.holders),
                Asker::Reader(..) => tally.holders + poll.silent.len() >= self.code().data(),
            };
            let answer = self.next(&mut poll, needed, is_in_doubt).await?;
            let (position, payload) = (answer.index as Position, answer.payload);
            let taken = match answer.result {
                Ok(Reply::Fragment { header, seal }) if self.volume.log.sharing.is_none() => {
                    let check = |seal: &EntrySeal| seal.check(self.code(), position, payload);
                    let fragment = check(&seal).map_err(|_| Misbehaviour::FalseFragment);
                    fragment.and_then(|fragment| self.add(tally, header, seal, vec![fragment]))
                }
                Ok(Reply::Replica(replica)) => self.add_replica(tally, position, *replica, payload),
                Ok(Reply::Denied) => {
                    tally.deniers += 1;
                    Ok(None)
                }
                Ok(_) => Err(Misbehaviour::Malformed),
                Err(_) => continue,
            };
            match taken {
                Ok(None) => poll.answers += self.weight(answer.index),
                Ok(Some(counted)) => {
                    let is_stored = self.is_stored(&mut poll, tally).await;
                    return Some(Counted {
                        is_stored,
                        ..counted
                    });
                }
                Err(misbehaviour) => self.reject(&mut poll, answer.server, misbehaviour),
            }
        }
    }

    /// Whether q members have an entry that has just been found to count. One that was in flight a round ago usually
    /// has arrived by now. A liar's word is worth as much here as its acknowledgement of a write-back would be.
    async fn is_stored(&self, poll: &mut Poll<'_>, tally: &mut Tally) -> bool {
        let (Asker::Reader(_, patience), true) = (&self.asker, tally.needs_author) else {
            return false;
        };
        let needed = self.code().quorum() - usize::from(mutant!(few_keepers));
        let the_rest = async {
            while tally.holders < needed && tally.deniers <= self.code().faults() {
                match poll.round.next().await.result {
                    Ok(Reply::Replica(_)) => tally.holders += 1,
                    Ok(_) => tally.deniers += 1,
                    Err(_) => {}
                }
            }
        };
        let context = self.session.context();
        let taken = context.now() - poll.asked_at;
        (context.timeout(taken.max(*patience).min(READERS_SLACK), the_rest)).await;
        tally.holders >= needed
    }

    /// Takes what the member at `position` has of a shared entry, and gives the entry once it counts.
    pub fn add_replica(
        &self,
        tally: &mut Tally,
        position: Position,
        replica: Replica,
        payload: Bytes,
    ) -> Result<Option<Counted>, Misbehaviour> {
        replica::named(&replica).ok_or(Misbehaviour::Malformed)?;
        let fragments = replica::check_fragments(self.code(), position, &replica, payload)?;

        if tally.needs_author && tally.author.is_none() {
            if !replica::is_signed(self.session, self.volume, &replica.author, tally.name) {
                return Err(Misbehaviour::Forgery);
            }
            tally.author = Some(replica.author);
        }
        self.add(tally, replica.header, replica.seal, fragments)
    }

    fn add(
        &self,
        tally: &mut Tally,
        header: EntryHeader,
        seal: EntrySeal,
        fragments: Vec<Fragment>,
    ) -> Result<Option<Counted>, Misbehaviour> {
        if header.log != self.volume.log.id || header.name(&seal) != tally.name {
            return Err(Misbehaviour::Malformed);
        }
        tally.fragments.extend(fragments);
        // One member can give k fragments of a shared entry, and so bring up a dead writer's trim at any time.
        tally.holders += 1;
        if tally.holders < self.code().data() {
            return Ok(None);
        }
        let payload = seal.decode(self.code(), &tally.fragments);
        mutant!(junk_passed_over => let payload = payload.clone().filter(|payload| {
            EntrySeal::new(self.code(), &[payload]).0 == seal
        }));
        Ok(payload.map(|payload| Counted {
            header,
            seal,
            payload,
            fragments: std::mem::take(&mut tally.fragments),
            author: tally.author.take(),
            is_stored: false,
        }))
    }

    /// What the answer of the member at this position adds to a quorum.
    pub fn weight(&self, position: usize) -> usize {
        let is_lost = self.volume.log.lost_members.contains(position as Position);
        usize::from(!is_lost || matches!(self.asker, Asker::Reader(..)))
    }

    /// Whether so many members have an entry that it is no liar's invention, and yet too few to count.
    pub fn is_doubtful(&self, members: usize) -> bool {
        (self.code().faults() + 1..self.code().data()).contains(&members) && !mutant!(no_slack)
    }

    pub fn ask_all(&self, body: Body) -> Poll<'a> {
        let mut round = self.session.round(Priority::Guest);
        let members = &self.volume.log.members;
        let silent: Vec<_> = members.iter().map(|seat| seat.server).collect();
        for &server in &silent {
            round.send(server, body.clone(), Bytes::new());
        }
        Poll {
            round,
            asked_at: self.session.context().now(),
            silent,
            refusers: match self.asker {
                Asker::Reader(log, _) => Some(Refusers::new(log)),
                Asker::Closer(_) => None,
            },
            answers: 0,
        }
    }

    /// The next answer, or `None` if the poll is over.
    pub async fn next(
        &self,
        poll: &mut Poll<'_>,
        needed: usize,
        is_in_doubt: bool,
    ) -> Option<Answer> {
        let context = self.session.context();
        let mut before = async |end: Time| {
            let left = end.saturating_sub(context.now());
            context.timeout(left, poll.round.next()).await
        };
        let may_hear_more = || !poll.silent.iter().all(|&server| context.is_down(server));

        let answer = match &self.asker {
            Asker::Closer(_)
                if poll.answers >= needed && self.volume.is_being_salvaged() && may_hear_more() =>
            {
                before(poll.asked_at + SALVAGE_SLACK).await
            }
            Asker::Closer(slack_ends)
                if poll.answers >= needed && is_in_doubt && may_hear_more() =>
            {
                before(*slack_ends.get_or_init(|| context.now() + SLACK)).await
            }
            Asker::Reader(_, patience) if poll.answers >= needed && is_in_doubt => {
                before(context.now() + READERS_SLACK.min(*patience)).await
            }
            _ if poll.answers >= needed => None,
            _ => Some(poll.round.next().await),
        }?;

        match answer.result {
            Ok(_) => poll.silent.retain(|&server| server != answer.server),
            Err(_) => poll.refusers.iter_mut().for_each(|it| it.note(&answer)),
        }
        Some(answer)
    }

    /// Accuses the giver of the poll's last answer, and asks it again.
    pub fn reject(&self, poll: &mut Poll<'_>, server: ServerId, misbehaviour: Misbehaviour) {
        self.accuse(server, misbehaviour);
        if !mutant!(asks_a_liar_once) {
            poll.round.reject();
        }
    }

    pub fn accuse(&self, server: ServerId, misbehaviour: Misbehaviour) {
        self.session.context().accuse(server, misbehaviour);
    }
}
