//! Refuses a sharer's write that may be the second copy of one that has begun.
//!
//! **Problem.** A client that loses its connection sends its unanswered writes again. The first copy
//! may have taken effect, and another sharer may have read it and then replaced it. The second copy
//! would undo that acknowledged write. NBD does not mark a second copy, and the servers cannot say
//! what became of the first. Nor need the two be equal: QEMU sends each straight from the guest's
//! memory, where a page may change while it is being written.
//!
//! **Rule.** Before a write starts, it gets an entry in the attachment's [ledger](crate::ledger). The
//! entry stays until the client shows that it has the reply: it uses the request's cookie again, or
//! says that it is leaving. A write to the place of another connection's entry is refused if the
//! client may lack that reply, whatever its data, and so even if it is new. That settles the entry.
//! The refused write gets one of its own, since the refusal may be lost too.
//!
//! The kernel tells when a direct client on this host has read a reply, and a write waits for that
//! [`Receipt`]. Any other client may lack a reply that its host has acknowledged. A receipt is no proof,
//! and a new write may have settled an entry ahead of the second copy. So a write that also has an
//! entry's data is always refused. But when the gateway hangs up in good order on a client that has
//! read everything, it forgets that connection's entries.
//!
//! A client that repeats a refused write normally means a new one. But a QEMU with `werror=stop`
//! hides the error from its guest: it stops, flushes, and sends a third copy when it is continued. So
//! a refusal that a flush has followed *stands*, and the next write of those bytes is refused too, even
//! if it has been merged with its neighbours. So are its [pieces](crate::pieces): an overlapping write that
//! has some of its data, and the whole pieces that had succeeded before it. That ends when the client reads
//! the refused bytes or writes others over a part of them, which no guest does while it awaits the write.
//! Other connections are refused [only the pieces](crate::refusals).
//!
//! **Invariant.** No write starts unless the ledger's file has its entry.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::task::Poll;
use std::time::{Duration, Instant};

use stonework_client::Request;

use crate::ledger::{Fingerprint, Ledger, Receipt, overlap};
use crate::pieces::{Pieces, SectorHashes};
use crate::refusals::{MAX_HASHED_SECTORS, Refusal};
use crate::socket::{Delivery, Socket};

/// Some clients never use a cookie again. Such a client is taken to have a reply once this many later
/// writes have been answered. QEMU has at most 16 requests in flight, and Linux 128.
const MAX_ANSWERED_WRITES: u64 = 256;

/// The kernel does not announce that a reply has been taken, so a connection looks at intervals.
const MIN_RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A host that is cut off never hangs up. Its replies are missing once it has taken none for this long.
pub(crate) const MAX_RECEIPT_DELAY: Duration = Duration::from_secs(10);

/// Why a write must not start. Each text is for the gateway's log.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Doubt {
    #[error(
        "it may have taken effect before its client reconnected, and another sharer may have \
         replaced it since; if QEMU has stopped its guest at this error, restart it with \
         `werror=report`"
    )]
    MayBeResent,
    #[error(
        "this host has crashed, so any write of a remote client may have taken effect before; stop \
         the guest, and give it a new URI with `stonework volume attach --mode shared --force`"
    )]
    EntriesLost,
    #[error("it cannot be noted under `state_dir`: {0}")]
    Unrecorded(#[from] io::Error),
}

/// A write whose reply the client may lack.
struct UnconfirmedWrite {
    cookie: u64,
    /// The number of its entry.
    number: u64,
    /// How many writes the connection had answered with this one, or 0.
    answers: u64,
    /// How much had been written to the socket when all of the reply was in it.
    sent_bytes: Option<u64>,
}

/// One connection's part in the rule. Its entries stay when it is dropped.
pub(crate) struct ResendGuard {
    ledger: Ledger,
    /// Whether the kernel shows what the client has read. A proxy reads replies for a client that has gone.
    has_receipts: bool,
    may_outlive_host: bool,
    connection: u64,
    unanswered: VecDeque<UnconfirmedWrite>,
    answered: VecDeque<UnconfirmedWrite>,
    /// Their entries outlast their cookies.
    refusals: Vec<Refusal>,
    pieces: Pieces,
    /// How many writes have been answered, and up to which of those the replies have been taken.
    answers: u64,
    taken_answers: u64,
    /// When the next reply was last found not to have been taken, and for how long it had been so.
    delay: Option<(Instant, Duration)>,
    is_leaving: bool,
}

impl ResendGuard {
    pub fn new(ledger: Ledger, has_receipts: bool, may_outlive_host: bool) -> Self {
        let connection = ledger.lock().add_connection();
        Self {
            ledger,
            has_receipts,
            may_outlive_host,
            connection,
            unanswered: VecDeque::new(),
            answered: VecDeque::new(),
            refusals: Vec::new(),
            pieces: Pieces::default(),
            answers: 0,
            taken_answers: 0,
            delay: None,
            is_leaving: false,
        }
    }

    /// Says whether a write may start. Once that is known, call `handle_reply` for it in either case.
    ///
    /// The request is a write or a trim of these bytes, or the first part of one. While it is pending,
    /// offer it again with the same `last_awaited`, which keeps it from waiting for later entries.
    pub fn admit(
        &mut self,
        cookie: u64,
        bytes: &Range<u64>,
        request: &Request,
        last_awaited: &mut Option<u64>,
    ) -> Poll<Result<(), Doubt>> {
        let fingerprint = Fingerprint::of(bytes, request);
        let mut ledger = self.ledger.lock();
        if ledger.has_lost_entries() && self.may_outlive_host {
            return Poll::Ready(Err(Doubt::EntriesLost));
        }

        let last_awaited = *last_awaited.get_or_insert(ledger.last_number());
        let (mut missing, mut equal, mut origins) = (Vec::new(), None, Vec::new());
        for (number, entry) in ledger.others_at(fingerprint.place, self.connection) {
            match entry.receipt {
                Receipt::Awaited if number <= last_awaited => return Poll::Pending,
                Receipt::Missing => missing.push(number),
                _ => {}
            }
            if entry.fingerprint.contents == fingerprint.contents {
                equal.get_or_insert(number);
            }
            origins.extend(entry.origin);
        }
        let refusals = self.refusals.iter().chain(ledger.refusals().0.iter());
        origins.extend(refusals.filter(|it| it.bytes == *bytes).map(|it| it.origin));
        origins.extend(self.pieces.handle_write(bytes));
        let origin = origins.into_iter().min();

        let receipt = match self.has_receipts {
            true => Receipt::Awaited,
            false => Receipt::Missing,
        };
        let number = ledger.add(fingerprint, receipt, origin, self.connection, equal)?;
        for &earlier in &missing {
            ledger.note_receipt(earlier, Receipt::Settled);
        }
        let is_leftover =
            ledger.may_repeat_leftover(bytes, matches!(request, Request::Trim { .. }));
        // A client that repeats a write with no flush between has seen the error.
        let is_retry = (self.refusals.iter()).any(|it| it.bytes == *bytes && !it.stands);
        let is_forbidden = self.refusals.iter().any(|it| it.forbids(bytes, request))
            || !is_retry && ledger.refusals().0.forbid(self.connection, bytes, request);
        drop(ledger);
        self.unanswered.push_back(UnconfirmedWrite {
            cookie,
            number,
            answers: 0,
            sent_bytes: None,
        });

        let is_new = missing.is_empty() && equal.is_none() && !is_forbidden && !is_leftover;
        let is_over = |it: &Refusal| {
            it.has_expired(number)
                || it.bytes == *bytes && it.number != number
                || is_new && overlap(&it.bytes, bytes)
        };
        if !is_new {
            let kept = self.refusals.iter().filter(|it| !is_over(it));
            let hashed: usize = kept.flat_map(|it| &it.sectors).map(SectorHashes::len).sum();
            self.add_refusal(Refusal {
                sectors: SectorHashes::of(request, MAX_HASHED_SECTORS - hashed),
                number,
                bytes: bytes.clone(),
                origin: origin.unwrap_or(bytes.start),
                stands: false,
            });
        }
        self.end_refusals(is_over);
        Poll::Ready(is_new.then_some(()).ok_or(Doubt::MayBeResent))
    }

    pub fn handle_flush(&mut self) {
        self.refusals.iter_mut().for_each(|it| it.stands = true);
        let mut ledger = self.ledger.lock();
        let (refusals, file) = ledger.refusals();
        refusals.handle_flush(file);
    }

    pub fn handle_read(&mut self, bytes: &Range<u64>) {
        // A tool that only looks at the volume says nothing of its guest.
        if self.answers > 0 || !self.refusals.is_empty() {
            self.end_refusals(|it| overlap(&it.bytes, bytes));
            self.ledger.lock().note_read(bytes);
        }
    }

    fn add_refusal(&mut self, refusal: Refusal) {
        let mut ledger = self.ledger.lock();
        let (refusals, file) = ledger.refusals();
        refusals.add(file, refusal.clone(), self.connection);
        self.refusals.push(refusal);
    }

    /// Ends those of any connection.
    fn end_refusals(&mut self, is_over: impl Fn(&Refusal) -> bool) {
        let mut ledger = self.ledger.lock();
        let (refusals, file) = ledger.refusals();
        refusals.end(file, &is_over);
        for refusal in self.refusals.extract_if(.., |it| is_over(it)) {
            let mut unconfirmed = self.unanswered.iter().chain(&self.answered);
            if unconfirmed.all(|it| it.number != refusal.number) {
                ledger.remove(refusal.number);
            }
        }
    }

    /// The client has the write's reply.
    fn confirm(&self, write: UnconfirmedWrite) {
        if self.refusals.iter().all(|it| it.number != write.number) {
            self.ledger.lock().remove(write.number);
        }
    }

    /// The reply to the write with this cookie has been queued.
    pub fn handle_reply(&mut self, cookie: u64) {
        let Some(mut write) = take(&mut self.unanswered, cookie) else {
            return;
        };
        if self.is_leaving {
            return self.confirm(write);
        }
        self.answers += 1;
        write.answers = self.answers;
        self.answered.push_back(write);

        let is_old = |it: &mut UnconfirmedWrite| it.answers + MAX_ANSWERED_WRITES <= self.answers;
        if let Some(oldest) = self.answered.pop_front_if(is_old) {
            self.confirm(oldest);
        }
    }

    /// The write with this cookie has been given up with no effect and no reply, so its copy will be new.
    pub fn handle_withdrawal(&mut self, cookie: u64) {
        let is_unique = self
            .unanswered
            .iter()
            .filter(|it| it.cookie == cookie)
            .count()
            == 1;
        if is_unique && let Some(write) = take(&mut self.unanswered, cookie) {
            self.confirm(write);
        }
    }

    /// All the replies that have been queued are in the socket.
    pub fn handle_all_sent(&mut self, socket: &Socket) {
        let answered = self.answered.iter_mut().rev();
        for write in answered.take_while(|it| it.sent_bytes.is_none()) {
            write.sent_bytes = Some(socket.sent_bytes());
        }
    }

    /// Tells the other connections what has become of this one's replies. Returns when to look again.
    pub fn poll_receipts(&mut self, socket: &Socket, now: Instant) -> Option<Instant> {
        self.note_receipts(socket);
        if !self.awaits_receipt() {
            self.delay = None;
            return None;
        }

        let (looked_at, earlier) = self.delay.unwrap_or((now, Duration::ZERO));
        // A pause of the gateway is no delay of the client's.
        let delay = earlier + (now - looked_at).min(MAX_RECEIPT_POLL_INTERVAL);
        self.delay = Some((now, delay));
        if delay >= MAX_RECEIPT_DELAY {
            let mut ledger = self.ledger.lock();
            (self.untaken()).for_each(|it| ledger.note_receipt(it.number, Receipt::Missing));
        }
        Some(now + (delay / 2).clamp(MIN_RECEIPT_POLL_INTERVAL, MAX_RECEIPT_POLL_INTERVAL))
    }

    fn note_receipts(&mut self, socket: &Socket) {
        if !self.awaits_receipt() {
            return;
        }
        let taken_bytes = socket.read_bytes().unwrap_or(0);
        let is_taken = |it: &&UnconfirmedWrite| it.sent_bytes.is_some_and(|it| it <= taken_bytes);
        let mut last_taken = None;
        for write in self.untaken().take_while(is_taken) {
            // A QEMU that has read a refusal may yet send a third copy.
            let is_refused = self.refusals.iter().any(|it| it.number == write.number);
            let receipt = match socket.is_remote() || is_refused {
                true => Receipt::Arrived,
                false => Receipt::Settled,
            };
            self.ledger.lock().note_receipt(write.number, receipt);
            last_taken = Some(write.answers);
        }
        if let Some(answers) = last_taken {
            (self.taken_answers, self.delay) = (answers, None);
        }
    }

    fn awaits_receipt(&self) -> bool {
        self.has_receipts && self.untaken().next().is_some()
    }

    fn untaken(&self) -> impl Iterator<Item = &UnconfirmedWrite> {
        let first = (self.answered).partition_point(|it| it.answers <= self.taken_answers);
        self.answered.range(first..)
    }

    /// A request of any kind has come with this cookie.
    pub fn handle_request(&mut self, cookie: u64) {
        if let Some(write) = take(&mut self.answered, cookie) {
            self.delay.take_if(|_| write.answers > self.taken_answers);
            self.confirm(write);
        }
    }

    /// The gateway is about to hang up, with no request in hand.
    pub fn handle_close(&mut self, socket: &Socket) {
        self.note_receipts(socket);
        let is_local = self.has_receipts && !socket.is_remote();
        if is_local && !self.awaits_receipt() && !socket.has_hung_up() {
            for write in std::mem::take(&mut self.answered) {
                self.confirm(write);
            }
        }
    }

    /// The connection takes no further request, so its client may turn to one that is already open.
    pub fn handle_loss(&mut self, socket: &Socket) {
        self.note_receipts(socket);
        self.leave_entries();
    }

    /// The client has said that it is leaving, and so will send nothing again. But a guest that has
    /// stopped at a refusal may be saved and restored. Such an entry is settled, since every QEMU
    /// flushes as it quits, and each successor's first write there would otherwise fail in its turn.
    pub fn handle_disconnect(&mut self) {
        self.is_leaving = true;
        let seen = self.refusals.iter().filter(|it| !it.stands);
        let seen = Vec::from_iter(seen.map(|it| it.number));
        self.end_refusals(|it| seen.contains(&it.number));
        for write in Vec::from_iter(self.answered.drain(..).chain(self.unanswered.drain(..))) {
            self.confirm(write);
        }
        for refusal in &self.refusals {
            (self.ledger.lock()).note_receipt(refusal.number, Receipt::Settled);
        }
        self.leave_entries();
    }

    fn leave_entries(&mut self) {
        let writes = self.answered.drain(..).chain(self.unanswered.drain(..));
        let refused = self.refusals.drain(..).map(|it| it.number);
        let mut ledger = self.ledger.lock();
        for number in writes.map(|it| it.number).chain(refused) {
            ledger.note_loss(number);
        }
    }
}

fn take(writes: &mut VecDeque<UnconfirmedWrite>, cookie: u64) -> Option<UnconfirmedWrite> {
    writes.remove(writes.iter().position(|it| it.cookie == cookie)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::MAX_ENTRIES;
    use crate::refusals::MAX_WRITES_AFTER_REFUSAL;

    const BOOT: u64 = 1;
    const NEXT_BOOT: u64 = 2;

    struct Host(tempfile::TempDir);

    impl Host {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn start_gateway(&self, boot: u64) -> Ledger {
            Ledger::open(&self.0.path().join("file"), boot).unwrap()
        }
    }

    fn connect(ledger: &Ledger) -> ResendGuard {
        ResendGuard::new(ledger.clone(), false, true)
    }

    /// `data` is all that is written to these bytes, or its first part.
    fn admit(client: &mut ResendGuard, cookie: u64, bytes: Range<u64>, data: &'static str) -> bool {
        let (offset, data) = (bytes.start, data.into());
        let request = Request::Write { offset, data };
        match client.admit(cookie, &bytes, &request, &mut None) {
            Poll::Ready(verdict) => verdict.is_ok(),
            Poll::Pending => panic!("no other direct connection is open"),
        }
    }

    /// Plays a write up to its reply, and says whether it was made.
    fn write(client: &mut ResendGuard, cookie: u64, offset: u64) -> bool {
        client.handle_request(cookie);
        let is_admitted = admit(client, cookie, offset..offset + 1, "x");
        client.handle_reply(cookie);
        is_admitted
    }

    #[test]
    fn a_write_is_refused_after_each_crash_until_its_client_has_had_a_reply() {
        let host = Host::new();
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        assert!(!write(&mut connect(&host.start_gateway(BOOT)), 2, 7));

        let mut client = connect(&host.start_gateway(BOOT));
        assert!(write(&mut client, 1, 8) && !write(&mut client, 3, 7));
        assert!(write(&mut client, 3, 7));
        client.handle_request(3);
        drop(client);
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
    }

    #[test]
    fn a_second_copy_is_refused_whatever_its_data_and_its_retry_is_made() {
        let host = Host::new();
        let mut old = connect(&host.start_gateway(BOOT));
        assert!(admit(&mut old, 1, 7..9, "ab") && admit(&mut old, 2, 7..9, "cd"));
        drop(old);

        let mut new = connect(&host.start_gateway(BOOT));
        assert!(
            !admit(&mut new, 1, 7..9, "zd"),
            "a promise is broken: a write took effect twice"
        );
        assert!(admit(&mut new, 2, 7..9, "zd"));
    }

    #[test]
    fn a_second_copy_is_refused_behind_a_new_write_however_it_is_cut_into_parts() {
        let (host, bytes) = (Host::new(), 4095..4097);
        assert!(admit(
            &mut connect(&host.start_gateway(BOOT)),
            1,
            bytes.clone(),
            "ab"
        ));

        let mut new = connect(&host.start_gateway(BOOT));
        admit(&mut new, 1, bytes.clone(), "cd");
        assert!(
            !admit(&mut new, 2, bytes, "a"),
            "a promise is broken: a write took effect twice"
        );
    }

    /// QEMU has got the error for a second copy, and has stopped its guest.
    fn stopped_qemu(host: &Host) -> ResendGuard {
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        let mut qemu = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut qemu, 1, 7) && write(&mut qemu, 1, 8));
        qemu.handle_flush();
        qemu
    }

    #[test]
    fn a_qemu_that_is_continued_is_refused_each_time() {
        let host = Host::new();
        let mut qemu = stopped_qemu(&host);
        for _ in 0..3 {
            qemu.handle_read(&(8..9));
            assert!(
                !write(&mut qemu, 1, 7),
                "a promise is broken: a write took effect twice"
            );
            qemu.handle_request(1);
            qemu.handle_flush();
        }
        drop(qemu);
        assert!(!write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
    }

    #[test]
    fn a_qemu_that_is_saved_and_restored_is_refused() {
        let host = Host::new();
        stopped_qemu(&host).handle_disconnect();
        let mut restored = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut restored, 1, 7) && write(&mut restored, 1, 8));
    }

    #[test]
    fn a_third_copy_is_refused_amid_its_neighbours() {
        for data in ["axb", "ayb", "a"] {
            let mut qemu = stopped_qemu(&Host::new());
            assert!(
                !admit(&mut qemu, 2, 6..9, data) && !write(&mut qemu, 1, 7),
                "a promise is broken: a write took effect twice"
            );
        }
    }

    const MIB: u64 = 1 << 20;

    fn fill(client: &mut ResendGuard, offset: u64, length: u64, byte: u8) -> bool {
        let data = vec![byte; length as usize].into();
        let request = Request::Write { offset, data };
        client.handle_request(1);
        let verdict = client.admit(1, &request.bytes(), &request, &mut None);
        client.handle_reply(1);
        matches!(verdict, Poll::Ready(Ok(())))
    }

    /// The last of a write's three pieces, which begin at 2 MiB, has been refused. No flush has followed yet.
    fn qemu_with_a_refused_piece(host: &Host, byte: u8) -> ResendGuard {
        let mut old = connect(&host.start_gateway(BOOT));
        for (mib, length) in [(0, MIB), (2, MIB), (3, MIB), (4, 8192)] {
            assert!(fill(&mut old, mib * MIB, length, byte));
        }
        drop(old);

        let mut qemu = connect(&host.start_gateway(BOOT));
        assert!(!fill(&mut qemu, 4 * MIB, 8192, byte));
        qemu
    }

    fn assert_only_pieces_are_refused(qemu: &mut ResendGuard) {
        assert!(
            !fill(qemu, 4 * MIB + 4096, 8192, 1) && !fill(qemu, 2 * MIB, MIB, 1),
            "a promise is broken: a write took effect twice"
        );
        assert!(fill(qemu, 0, MIB, 1) && fill(qemu, 3 * MIB, 512, 1));
        assert!(fill(qemu, 4 * MIB, 512, 2));
    }

    #[test]
    fn a_third_copy_is_refused_however_it_is_cut_and_a_smaller_new_write_is_made() {
        let mut qemu = qemu_with_a_refused_piece(&Host::new(), 1);
        qemu.handle_flush();
        assert_only_pieces_are_refused(&mut qemu);
        assert!(fill(&mut qemu, 4 * MIB, 8192, 3));
    }

    #[test]
    fn a_copy_that_is_cut_anew_is_refused_on_any_later_connection() {
        fn crash(host: &Host, old: ResendGuard) -> ResendGuard {
            drop(old);
            connect(&host.start_gateway(BOOT))
        }
        let ways: [fn(&Host, ResendGuard) -> ResendGuard; 3] = [
            crash,
            |_, still_open| connect(&still_open.ledger),
            |host, old| {
                let mut tool = crash(host, old);
                tool.handle_read(&(0..8 * MIB));
                tool.handle_disconnect();
                crash(host, tool)
            },
        ];
        for (reconnect, flushes_first) in ways.iter().flat_map(|it| [(it, true), (it, false)]) {
            let host = Host::new();
            let mut qemu = qemu_with_a_refused_piece(&host, 1);
            if !flushes_first {
                qemu = reconnect(&host, qemu);
            }
            qemu.handle_flush();
            assert_only_pieces_are_refused(&mut reconnect(&host, qemu));
        }
    }

    #[test]
    fn a_later_connections_piece_is_refused_until_its_guest_has_gone_on() {
        let ways: [fn(&mut ResendGuard); 3] = [
            |guest| assert!(!fill(guest, 4 * MIB, 4096, 1)),
            |guest| guest.handle_read(&(4 * MIB..5 * MIB)),
            |guest| assert!((0..=MAX_WRITES_AFTER_REFUSAL).all(|_| write(guest, 1, 8))),
        ];
        for go_on in ways {
            let host = Host::new();
            qemu_with_a_refused_piece(&host, 1).handle_flush();
            let mut guest = connect(&host.start_gateway(BOOT));
            for _ in 0..3 {
                assert!(!fill(&mut guest, 4 * MIB, 4096, 1));
                guest.handle_flush();
            }
            go_on(&mut guest);
            assert!(fill(&mut guest, 4 * MIB, 4096, 1));
            drop(guest);
            let mut next = connect(&host.start_gateway(BOOT));
            assert!(fill(&mut next, 4 * MIB + 4096, 4096, 1));
        }
    }

    #[test]
    #[should_panic(expected = "a promise is broken: a restarted guest is refused")]
    fn a_restarted_guest_may_write_where_it_has_just_read() {
        let host = Host::new();
        let mut qemu = qemu_with_a_refused_piece(&host, 1);
        qemu.handle_flush();
        qemu.handle_disconnect();
        drop(qemu);

        let mut guest = connect(&host.start_gateway(BOOT));
        guest.handle_read(&(4 * MIB..5 * MIB));
        assert!(
            fill(&mut guest, 4 * MIB, 4096, 1),
            "a promise is broken: a restarted guest is refused"
        );
    }

    /// The writes have more sectors than the file has hashes for, and each round gives them other slots.
    #[test]
    fn no_piece_of_many_long_writes_passes_however_often_they_are_refused() {
        let host = Host::new();
        let writes = || (0..12).map(|it| (8 * it * MIB, (1 + it % 3) * MIB + 512, 1 + it as u8));
        let mut old = connect(&host.start_gateway(BOOT));
        for (cookie, (offset, length, _)) in (0..).zip(writes()) {
            assert!(admit(&mut old, cookie, offset..offset + length, "x"));
        }
        drop(old);

        for _ in 0..4 {
            let mut qemu = connect(&host.start_gateway(BOOT));
            assert!(writes().all(|(offset, length, byte)| !fill(&mut qemu, offset, length, byte)));
            qemu.handle_flush();
        }
        let mut qemu = connect(&host.start_gateway(BOOT));
        for (offset, length, byte) in writes() {
            let pieces = [offset, offset + length - 512];
            assert!(pieces.iter().all(|&it| !fill(&mut qemu, it, 512, byte)));
        }
    }

    /// An open bug. Nothing tells this piece from a new write.
    #[test]
    #[should_panic(expected = "a promise is broken: a write took effect twice")]
    fn a_copy_of_zeros_that_is_cut_anew_is_refused() {
        let mut qemu = qemu_with_a_refused_piece(&Host::new(), 0);
        qemu.handle_flush();
        assert!(
            !fill(&mut qemu, 4 * MIB + 4096, 8192, 0),
            "a promise is broken: a write took effect twice"
        );
    }

    #[test]
    fn a_guest_that_has_gone_on_may_repeat_its_refused_write() {
        let ways: [fn(&mut ResendGuard); 2] = [
            |guest| guest.handle_read(&(0..8)),
            |guest| assert!((0..MAX_WRITES_AFTER_REFUSAL).all(|_| write(guest, 1, 8))),
        ];
        for go_on in ways {
            let mut guest = stopped_qemu(&Host::new());
            go_on(&mut guest);
            assert!(write(&mut guest, 1, 7));
        }
    }

    #[test]
    fn a_write_is_refused_while_its_first_connection_still_seems_alive() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut old, mut new) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut old, 1, 7) && !write(&mut new, 1, 7));
    }

    #[test]
    fn a_lost_connections_write_is_refused_on_one_that_has_written_before() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut lost, mut other) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut other, 1, 1) && write(&mut lost, 1, 7));
        lost.leave_entries();
        assert!(!write(&mut other, 1, 7) && write(&mut other, 1, 7));
    }

    #[test]
    fn an_equal_write_is_made_only_on_the_same_connection_or_after_a_disconnect() {
        let ledger = Host::new().start_gateway(BOOT);
        let (mut one, mut other) = (connect(&ledger), connect(&ledger));
        assert!(write(&mut one, 1, 1) && write(&mut other, 1, 2));
        assert!(write(&mut one, 2, 7) && write(&mut one, 3, 7) && !write(&mut other, 2, 7));

        one.handle_disconnect();
        other.handle_disconnect();
        assert!(write(&mut connect(&ledger), 1, 7));
    }

    #[test]
    fn a_stalled_write_is_remembered_however_many_overtake_it() {
        let host = Host::new();
        let mut old = connect(&host.start_gateway(BOOT));
        assert!(admit(&mut old, 0, 0..1, "x"));
        let last = 2 * MAX_ENTRIES as u64;
        assert!((1..=last).all(|cookie| write(&mut old, cookie, cookie)));
        drop(old);

        let mut new = connect(&host.start_gateway(BOOT));
        let refused = (0..=last).filter(|&it| !write(&mut new, 0, it));
        let last_answered = last + 1 - MAX_ANSWERED_WRITES..=last;
        assert!(refused.eq([0].into_iter().chain(last_answered)));
    }

    #[test]
    fn a_full_ledger_forgets_its_oldest_entry() {
        let host = Host::new();
        let ledger = host.start_gateway(BOOT);
        assert!((0..=MAX_ENTRIES as u64).all(|it| write(&mut connect(&ledger), 0, it)));
        drop(ledger);

        let mut client = connect(&host.start_gateway(BOOT));
        assert!(!write(&mut client, 0, 1) && !write(&mut client, 0, MAX_ENTRIES as u64));
        assert!(write(&mut client, 0, 0));
    }

    #[test]
    fn only_local_clients_write_after_the_host_has_crashed() {
        let host = Host::new();
        assert!(write(&mut connect(&host.start_gateway(BOOT)), 1, 7));
        for _ in 0..2 {
            let ledger = host.start_gateway(NEXT_BOOT);
            assert!(!write(&mut connect(&ledger), 1, 8));
            let mut local = ResendGuard::new(ledger.clone(), true, false);
            assert!(write(&mut local, 1, 7));
            local.handle_disconnect();
            ledger.lock().close().unwrap();
        }
    }

    #[test]
    fn a_closed_ledger_takes_no_write_and_lasts_through_a_restart_of_the_host() {
        let host = Host::new();
        let ledger = host.start_gateway(BOOT);
        assert!(write(&mut connect(&ledger), 1, 7));
        ledger.lock().close().unwrap();
        assert!(!write(&mut connect(&ledger), 1, 8));

        let mut client = connect(&host.start_gateway(NEXT_BOOT));
        assert!(write(&mut client, 1, 8) && !write(&mut client, 2, 7));
    }
}
