//! Encrypting an entry and appending it, as an errand.

use bytes::Bytes;
use futures::future::Either;
use stonework_log::{Appender, Entry, EntryKind};
use stonework_task::{Session, Weight};
use stonework_wire::Priority;

use crate::writing::pack::encrypt_blocks;

/// An [`Entry`] whose blocks are not encrypted yet.
pub struct PlainEntry {
    pub number: u64,
    pub kind: EntryKind,
    pub head: Vec<u8>,
    /// Each run, with the address of its first block.
    pub runs: Vec<(u64, Bytes)>,
    pub drop_through: u64,
}

impl PlainEntry {
    fn send(self, session: &Session, appender: &Appender) -> impl Future<Output = ()> + use<> {
        let blocks = match self.runs.is_empty() {
            true => Vec::new(),
            false => encrypt_blocks(session.own_cipher(), self.runs.into_iter()),
        };
        let mut payload = vec![&self.head[..]];
        payload.extend(blocks.iter().map(|run| &run[..]));
        appender.append(Entry {
            number: self.number,
            kind: self.kind,
            payload: &payload,
            drop_through: self.drop_through,
        })
    }
}

/// Ends when a quorum has the entry.
pub fn append(
    session: &Session,
    appender: &Appender,
    entry: PlainEntry,
) -> impl Future<Output = ()> + use<> {
    let Some(deputy) = appender.deputy() else {
        return Either::Left(entry.send(session, appender));
    };
    let run_bytes: usize = entry.runs.iter().map(|(_, run)| run.len()).sum();
    let code = session.volume().code.log();
    let weight = Weight {
        priority: Priority::Guest,
        bytes: code.width() * stonework_log::charge(code, entry.head.len() + run_bytes) as usize,
        requests: code.width(),
        server: None,
    };
    Either::Right(session.errand(weight, |session| entry.send(session, &deputy(session))))
}
