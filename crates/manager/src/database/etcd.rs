//! A database that several managers share, of which one leads.
//!
//! A leader that has been paused or cut off does not know that another has taken over. If both
//! could commit, they would sign different records under one number.
//!
//! ```text
//! PREFIX/head        who leads, and a step that every transaction raises
//! PREFIX/rows/KEY    the state
//! PREFIX/staged/N    a commit that is too large for one transaction, in parts
//! ```
//!
//! Every transaction replaces the head, and is made only if the head is the very one that its
//! sender last saw. No head is ever written twice. That one rule is the election, the fence, and
//! what makes it safe to send a transaction again. Timers decide only when another manager tries to
//! take over.
//!
//! So the head also names one version of the rows. A manager that waits begins to read them as soon as
//! the leader is late, and has them when the takeover is due. They are the state if the head that it
//! then replaces is the one that it has read with them.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stonework_control::Waiting;

use super::etcd_client::{Client, Operation};
use super::interface::{Change, Database, DatabaseError, Row};
use crate::config::EtcdConfig;

/// It is checked before the first write, so that another release's state stays untouched.
const FORMAT: u32 = 2;
/// By default, etcd takes 128 operations and 1.5 MiB in a transaction.
const MAX_CHANGES: usize = 120;
const MAX_BYTES: usize = 512 << 10;
const PAGE_ROWS: u32 = 4096;
const PAGE_PARTS: u32 = 4;
/// A back-up reads all its pages as of one revision, and begins again so often if that is compacted.
const MAX_LOADS: usize = 8;
/// History is kept for this long, unless it grows too large.
const COMPACT_INTERVAL: Duration = Duration::from_secs(300);
/// History is compacted sooner after this much writing. A node can cause writes at will, and an
/// etcd that has filled its quota, 2 GiB by default, takes no more until its operator clears the
/// alarm.
const MAX_HISTORY_BYTES: usize = 64 << 20;
/// About what etcd keeps for each change, beyond its key and value.
const CHANGE_BYTES: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The least time between two proofs of the lead, so that many requests share each.
const MIN_CONFIRM_INTERVAL: Duration = Duration::from_millis(5);
/// A leader shows so often within the time for a takeover that it is alive.
const SIGNS_PER_TAKEOVER: u32 = 5;
/// It is late once a sign is this much overdue.
const LATENESS: Duration = Duration::from_millis(500);

/// In JSON, for an operator to read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Head {
    format: u32,
    /// A random number, which a manager draws each time that it takes the lead.
    leader: u64,
    step: u64,
    /// The leader has resigned.
    vacant: bool,
    /// The staged parts are committed, though the rows may not show all of them yet.
    staged: bool,
}

impl Head {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("writing to memory cannot fail")
    }
}

/// All the rows, and the head that they had.
type Version = (Option<Head>, Vec<Row>);

/// A reading of the rows on a thread of its own, for a takeover from this head.
struct ReadAhead {
    head: Head,
    thread: JoinHandle<Result<Version, DatabaseError>>,
}

impl ReadAhead {
    /// Without a thread to spare, the rows are read after the takeover.
    fn begin(config: EtcdConfig, head: Head) -> Option<Self> {
        let read = move || Etcd::new(&config)?.load_as_of_now();
        let thread = thread::Builder::new().name("standby".into()).spawn(read);
        thread.ok().map(|thread| Self { head, thread })
    }
}

pub(crate) struct Etcd {
    config: EtcdConfig,
    client: Client,
    read_ahead: Option<ReadAhead>,
    /// The head that this manager has replaced to take the lead.
    predecessor: Option<Head>,
    head_key: Vec<u8>,
    rows: Vec<u8>,
    staged: Vec<u8>,
    takeover: Duration,
    /// The head as last read or written, and since when it has been that.
    head: Option<Head>,
    head_since: Instant,
    confirmed_at: Instant,
    /// The name under which this manager last tried to lead.
    leader: Option<u64>,
    /// When to compact, and up to which revision.
    compaction: Option<(Instant, u64)>,
    /// How much more may be written before then.
    pub(super) history_left_bytes: usize,
}

impl Etcd {
    pub(crate) fn new(config: &EtcdConfig) -> Result<Self, DatabaseError> {
        let takeover = Duration::from_secs(config.takeover_seconds.get().into());
        let key = |name| format!("{}/{name}", config.prefix.trim_end_matches('/')).into_bytes();
        Ok(Self {
            // A member that hangs must leave time to ask the next before another manager takes
            // over.
            client: Client::new(config, takeover * 2 / 5)?,
            config: config.clone(),
            read_ahead: None,
            predecessor: None,
            head_key: key("head"),
            rows: key("rows/"),
            staged: key("staged/"),
            takeover,
            head: None,
            head_since: Instant::now(),
            confirmed_at: Instant::now(),
            leader: None,
            compaction: config.compact.then(|| (Instant::now(), 0)),
            history_left_bytes: MAX_HISTORY_BYTES,
        })
    }

    fn leads(&self) -> bool {
        self.head
            .is_some_and(|head| Some(head.leader) == self.leader && !head.vacant)
    }

    /// Repeats a call through the loss of a member, and the election that may follow.
    fn retry<T>(
        &mut self,
        mut call: impl FnMut(&mut Client) -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        let deadline = Instant::now() + self.takeover;
        let mut attempts = 0;
        let _waiting = Waiting::because("etcd has not answered");
        loop {
            attempts += 1;
            match call(&mut self.client) {
                Err(error @ DatabaseError::Etcd(_))
                    if Instant::now() < deadline || attempts < self.client.member_count() =>
                {
                    tracing::debug!("trying again: {error}");
                    thread::sleep(RETRY_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    /// The head, and etcd's revision.
    fn read_head(&mut self) -> Result<(Option<Head>, u64), DatabaseError> {
        let key = self.head_key.clone();
        let page = self.retry(|client| client.get(&key))?;
        Ok((decode_head(&page.rows)?, page.revision))
    }

    /// Replaces the head and makes the operations, unless someone else has replaced it first.
    fn swap(&mut self, new: Head, operations: &[Operation]) -> Result<(), DatabaseError> {
        let key = self.head_key.clone();
        let old = self.head.as_ref().map(Head::encode);
        let encoded = new.encode();
        let put_head = Operation::Put(key.clone(), &encoded);
        let revision = self.retry(|client| {
            client.transact(&key, old.as_deref(), operations.iter().chain([&put_head]))
        })?;
        // An attempt that seemed to fail may have gone through, and then the next finds its work
        // done.
        if revision.is_none() && self.read_head()?.0 != Some(new) {
            return Err(DatabaseError::Fenced);
        }

        self.head = Some(new);
        self.head_since = Instant::now();
        let bytes = operations
            .iter()
            .chain([&put_head])
            .map(|operation| match operation {
                Operation::Put(key, value) => CHANGE_BYTES + key.len() + value.len(),
                Operation::Delete(_) | Operation::DeleteAllUnder(_) => CHANGE_BYTES,
            });
        self.history_left_bytes = self.history_left_bytes.saturating_sub(bytes.sum());
        revision
            .into_iter()
            .for_each(|revision| self.compact(revision));
        Ok(())
    }

    /// Makes the operations as the leader, under the next head.
    fn step(
        &mut self,
        change: impl FnOnce(&mut Head),
        operations: &[Operation],
    ) -> Result<(), DatabaseError> {
        let mut head = self
            .head
            .filter(|_| self.leads())
            .ok_or(DatabaseError::Fenced)?;
        head.step += 1;
        change(&mut head);
        self.swap(head, operations)
    }

    fn compact(&mut self, revision: u64) {
        let is_due =
            |&(due, _): &(Instant, u64)| due <= Instant::now() || self.history_left_bytes == 0;
        let Some((_, until)) = self.compaction.filter(is_due) else {
            return;
        };
        self.compaction = Some((Instant::now() + COMPACT_INTERVAL, revision));
        self.history_left_bytes = MAX_HISTORY_BYTES;
        if until > 0
            && let Err(error) = self.client.compact(until)
        {
            tracing::debug!("etcd's history is not compacted, or already was: {error}");
        }
    }

    /// The rows under `prefix`, with the prefix taken off their keys, as of `revision`.
    ///
    /// The leader passes 0 for the newest, since nobody else can change the rows between two pages.
    fn read_all(
        &mut self,
        prefix: Vec<u8>,
        page_rows: u32,
        revision: u64,
    ) -> Result<Vec<Row>, DatabaseError> {
        let mut rows = Vec::new();
        let mut from = prefix.clone();
        loop {
            let page = self
                .retry(|client| client.list(&prefix, &from, page_rows, revision))?
                .rows;
            if self.leads() {
                self.confirm(page.is_empty())?;
            }
            let Some((last, _)) = page.last() else {
                return Ok(rows);
            };
            from = [last.as_slice(), &[0]].concat();
            rows.extend(
                page.into_iter()
                    .filter_map(|(key, value)| Some((key.strip_prefix(&*prefix)?.into(), value))),
            );
        }
    }

    fn load_as_of_now(&mut self) -> Result<Version, DatabaseError> {
        let (head, revision) = self.read_head()?;
        let mut rows =
            BTreeMap::from_iter(self.read_all(self.rows.clone(), PAGE_ROWS, revision)?);
        let staged = if head.is_some_and(|head| head.staged) {
            self.read_staged(revision)?
        } else {
            Vec::new()
        };
        for (key, value) in staged {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        Ok((head, rows.into_iter().collect()))
    }

    /// Begins to read the rows if the leader is late, and drops those of an earlier head. A slow leader must not
    /// have etcd read more than once at a time.
    fn review_read_ahead(&mut self) {
        (self.read_ahead).take_if(|it| Some(it.head) != self.head && it.thread.is_finished());
        if let (Some(head), Some(_), None) = (self.head, self.takeover_at(), &self.read_ahead) {
            tracing::info!("the leader is late, so this manager reads the state");
            self.read_ahead = ReadAhead::begin(self.config.clone(), head);
        }
    }

    #[cfg(test)]
    pub(super) fn read_ahead_now(&mut self) {
        let ahead = ReadAhead::begin(self.config.clone(), self.head.unwrap()).unwrap();
        while !ahead.thread.is_finished() {
            thread::sleep(RETRY_PAUSE);
        }
        self.read_ahead = Some(ahead);
    }

    /// The rows that were read ahead, if they are those with which this manager's lead began.
    pub(super) fn take_read_ahead(&mut self) -> Result<Option<Vec<Row>>, DatabaseError> {
        let predecessor = self.predecessor.take();
        let ahead = self.read_ahead.take();
        let Some(ahead) = ahead.filter(|it| Some(it.head) == predecessor) else {
            return Ok(None);
        };
        while !ahead.thread.is_finished() {
            self.confirm(false)?;
            thread::sleep(MIN_CONFIRM_INTERVAL);
        }
        let version = ahead.thread.join().unwrap_or_else(|it| resume_unwind(it));
        Ok((version.ok()).and_then(|(head, rows)| (head == predecessor).then_some(rows)))
    }

    fn read_staged(&mut self, revision: u64) -> Result<Vec<Change>, DatabaseError> {
        let mut changes = Vec::new();
        for (_, part) in self.read_all(self.staged.clone(), PAGE_PARTS, revision)? {
            changes.extend(
                borsh::from_slice::<Vec<Change>>(&part).map_err(|_| DatabaseError::Format)?,
            );
        }
        Ok(changes)
    }

    /// Writes a large commit in parts under `staged/`, where they have no effect until the head
    /// says so.
    pub(super) fn stage(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        for (number, part) in batches(changes, usize::MAX).into_iter().enumerate() {
            let key = [&self.staged, format!("{number:08}").as_bytes()].concat();
            let part = borsh::to_vec(part).expect("writing to memory cannot fail");
            self.step(|_| {}, &[Operation::Put(key, &part)])?;
        }
        Ok(())
    }

    pub(super) fn commit_staged(&mut self) -> Result<(), DatabaseError> {
        self.step(|head| head.staged = true, &[])
    }

    /// Brings the rows up to date with what is staged. A later leader may begin that again.
    fn unstage(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        batches(changes, MAX_CHANGES)
            .into_iter()
            .try_for_each(|batch| self.apply(batch))?;
        self.step(
            |head| head.staged = false,
            &[Operation::DeleteAllUnder(&self.staged.clone())],
        )
    }

    fn apply(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        let operations = changes.iter().map(|(key, value)| {
            let key = [self.rows.as_slice(), key].concat();
            match value {
                Some(value) => Operation::Put(key, value),
                None => Operation::Delete(key),
            }
        });
        self.step(|_| {}, &operations.collect::<Vec<_>>())
    }
}

impl Database for Etcd {
    fn try_lead(&mut self) -> Result<bool, DatabaseError> {
        // While etcd is away the leader cannot show that it is alive, so that time does not count
        // against it.
        let page = self
            .client
            .get(&self.head_key)
            .inspect_err(|_| self.head_since = Instant::now())?;
        let head = decode_head(&page.rows)?;
        if head != self.head {
            self.head = head;
            self.head_since = Instant::now();
        }
        if head.is_some_and(|head| !head.vacant)
            && !self.leads()
            && self.head_since.elapsed() < self.takeover
        {
            self.review_read_ahead();
            return Ok(false);
        }

        // The last leader may have died between committing a large change and applying it to the
        // rows.
        let staged = head.is_some_and(|head| head.staged);
        let leader = *self.leader.insert(rand::random());
        self.swap(
            Head {
                format: FORMAT,
                leader,
                step: 0,
                vacant: false,
                staged,
            },
            &[],
        )?;
        self.predecessor = head;
        let committed = if staged {
            self.read_staged(0)?
        } else {
            Vec::new()
        };
        self.unstage(&committed).map(|()| true)
    }

    fn takeover_at(&self) -> Option<Instant> {
        let is_late = self.head_since.elapsed() >= self.takeover / SIGNS_PER_TAKEOVER + LATENESS;
        (is_late && self.head.is_some() && !self.leads()).then(|| self.head_since + self.takeover)
    }

    fn peek(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        let page = self.client.get(&[&self.rows, key].concat()).ok()?;
        page.rows.into_iter().next().map(|(_, value)| value)
    }

    fn load(&mut self) -> Result<Vec<Row>, DatabaseError> {
        if self.leads() {
            return match self.take_read_ahead()? {
                Some(rows) => Ok(rows),
                None => self.read_all(self.rows.clone(), PAGE_ROWS, 0),
            };
        }
        for _ in 1..MAX_LOADS {
            match self.load_as_of_now() {
                Err(DatabaseError::Compacted) => {}
                outcome => return Ok(outcome?.1),
            }
        }
        Ok(self.load_as_of_now()?.1)
    }

    fn commit(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        self.predecessor = None;
        if batches(changes, MAX_CHANGES).len() <= 1 {
            return self.apply(changes);
        }
        self.stage(changes)?;
        self.commit_staged()?;
        self.unstage(changes)
    }

    fn confirm(&mut self, is_responding: bool) -> Result<(), DatabaseError> {
        // The other managers take over unless the head keeps changing.
        if self.head_since.elapsed() >= self.takeover / SIGNS_PER_TAKEOVER {
            return self.step(|_| {}, &[]);
        }
        if !is_responding {
            return Ok(());
        }
        let head = self.read_head()?.0;
        self.confirmed_at = Instant::now();
        if head == self.head {
            Ok(())
        } else {
            Err(DatabaseError::Fenced)
        }
    }

    fn pace(&self) {
        thread::sleep(MIN_CONFIRM_INTERVAL.saturating_sub(self.confirmed_at.elapsed()));
    }

    fn resign(&mut self) {
        if let Err(error) = self.step(|head| head.vacant = true, &[]) {
            tracing::debug!("cannot resign: {error}");
        }
    }
}

fn decode_head(rows: &[Row]) -> Result<Option<Head>, DatabaseError> {
    let decode = |(_, value): &Row| {
        serde_json::from_slice(value)
            .ok()
            .filter(|head: &Head| head.format == FORMAT)
    };
    rows.first()
        .map(|row| decode(row).ok_or(DatabaseError::Format))
        .transpose()
}

/// Cuts the changes into runs that each fit in a transaction.
fn batches(mut changes: &[Change], max_changes: usize) -> Vec<&[Change]> {
    let mut batches = Vec::new();
    while !changes.is_empty() {
        let mut bytes = 0;
        let fitting = changes.iter().take(max_changes).take_while(|(key, value)| {
            bytes += key.len() + value.as_ref().map_or(0, Vec::len);
            bytes <= MAX_BYTES
        });
        let (batch, rest) = changes.split_at(fitting.count().max(1));
        batches.push(batch);
        changes = rest;
    }
    batches
}
