//! Writing an entry: one round, and one sync at each member.

use stonework_map::{Log, LogCode};
use stonework_mutant::mutant;
use stonework_seal::EntrySeal;
use stonework_task::Session;
use stonework_wire::{Body, EntryHeader, EntryKind, Priority};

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

/// Sends the entry at once. The future ends when q members have it on their disks, so that every
/// closer will find it.
pub fn append(session: &Session, log: &Log, entry: Entry) -> impl Future<Output = ()> + use<> {
    let code = session.volume().code.log();
    let (seal, fragments) = EntrySeal::new(code, entry.payload);
    let header = EntryHeader {
        log: log.id,
        number: entry.number,
        kind: entry.kind,
    };

    let mut round = session.round(Priority::Guest);
    for (seat, fragment) in log.members.iter().zip(fragments) {
        let body = Body::Append {
            header,
            seal: seal.clone(),
            drop_through: entry.drop_through,
        };
        round.send(seat.server, body, fragment);
    }
    let needed = code.quorum() - usize::from(mutant!(few_acks));
    async move { round.count_done(needed).await }
}
