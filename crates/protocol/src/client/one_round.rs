//! The leanest crash-only write: one message to the first m+f members, which store and commit it with one sync.
//! It is for measurement only, and is wrong under any fault or race.

use bytes::Bytes;
use stonework_map::Position;
use stonework_seal::SealDigest;

use super::context::{Context, Operation};
use super::{Failure, Outcome};
use crate::wire::{Answer, Ask};
use crate::{Positions, Rank, Run, RunVersion};

pub(super) struct Write {
    version: RunVersion,
    pieces: Vec<Bytes>,
    awaited: Positions,
}

impl Write {
    /// `data` is `None` for a trim.
    pub fn new(context: &mut Context, run: Run, data: Option<&[u8]>) -> Self {
        let code = context.code();
        let (digests, pieces) = match data.map(|data| code.seal(context.volume.block_len(), data)) {
            Some(sealed) => (sealed.digests, sealed.pieces),
            None => (vec![SealDigest::EMPTY; run.count.into()], vec![Vec::new(); code.width()]),
        };
        let rank = Rank { generation: context.grant.generation, stamp: context.fresh_stamp() };
        let version = RunVersion { first: run.first, rank, lock: context.fresh_secret().lock(), digests };
        Self {
            version,
            pieces: pieces.into_iter().map(Bytes::from).collect(),
            awaited: Positions::all(code.data() + code.faults()),
        }
    }
}

impl Operation for Write {
    fn begin(&mut self, context: &mut Context) {
        self.repeat(context, self.awaited);
    }

    fn take(&mut self, _context: &mut Context, from: Position, _step: u32, answer: Answer) {
        if matches!(answer, Answer::Committed { .. }) {
            self.awaited.remove(from);
        }
    }

    fn repeat(&mut self, context: &mut Context, members: Positions) {
        for member in (members & self.awaited).iter() {
            let pieces = self.pieces[usize::from(member)].clone();
            context.send(member, 0, Ask::Prepare { version: self.version.clone(), pieces });
        }
    }

    fn lose_patience(&mut self, _context: &mut Context) {}

    fn advance(&mut self, _context: &mut Context) -> Option<Result<Outcome, Failure>> {
        self.awaited.is_empty().then_some(Ok(Outcome::Done))
    }
}
