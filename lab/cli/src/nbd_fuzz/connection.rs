//! One connection of the fuzzer: a thread that sends random requests, and one that checks the
//! replies. It connects again whenever it is hung up on, or its target changes.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use stonework_nbd::wire::*;

use super::Fuzz;
use super::model::{ChangeId, Reading, ZEROS};

const HANG: Duration = Duration::from_secs(90);
const SEGMENT_LEN: usize = stonework_map::MAX_SEGMENT_BLOCKS * stonework_map::BLOCK_BYTES;
const ENOSPC: u32 = 28;

#[rustfmt::skip]
const COMMANDS: [u16; 12] = [
    CMD_READ, CMD_READ, CMD_READ, CMD_READ, CMD_WRITE, CMD_WRITE, CMD_WRITE, CMD_WRITE, CMD_WRITE,
    CMD_TRIM, CMD_WRITE_ZEROES, CMD_BLOCK_STATUS,
];

/// A line of the file of targets.
struct Target {
    address: String,
    export: String,
    may_write: bool,
}

enum Effect {
    Change(ChangeId),
    Reading(Reading),
}

struct Sent {
    command: u16,
    cells: Range<usize>,
    effect: Effect,
}

#[derive(Default)]
struct InFlight {
    requests: HashMap<u64, Sent>,
    has_hung_up: bool,
}

struct Connection<'a> {
    fuzz: &'a Fuzz,
    number: usize,
    stream: TcpStream,
    in_flight: Mutex<InFlight>,
    changed: Condvar,
}

pub(super) fn run(fuzz: &Fuzz, number: usize, mut rng: impl Rng) {
    // The changes that earlier connections have left unanswered.
    let mut unanswered = Vec::new();
    while !fuzz.is_over.load(SeqCst) {
        let opened = target_of(fuzz, number).and_then(|it| Some((connect(&it).ok()?, it)));
        let Some((stream, target)) = opened else {
            std::thread::sleep(Duration::from_millis(30));
            continue;
        };
        let connection = Connection {
            fuzz,
            number,
            stream,
            in_flight: Mutex::default(),
            changed: Condvar::new(),
        };
        std::thread::scope(|scope| {
            scope.spawn(|| connection.receive(&mut unanswered));
            connection.send(target, &mut rng);
            let _ = connection.stream.shutdown(Shutdown::Both);
        });
    }
}

fn target_of(fuzz: &Fuzz, number: usize) -> Option<Target> {
    let text = std::fs::read_to_string(&fuzz.arguments.targets).ok()?;
    let mut words = text.lines().cycle().nth(number)?.split(' ');
    Some(Target {
        address: words.next()?.into(),
        export: words.next()?.into(),
        may_write: words.next()? == "rw",
    })
}

fn connect(target: &Target) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(&target.address)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(Duration::from_secs(5)))?;
    read_bytes(&mut stream, 18)?;
    stream.write_all(&3_u32.to_be_bytes())?;

    let string = |text: &[u8]| [&(text.len() as u32).to_be_bytes(), text].concat();
    let name = string(target.export.as_bytes());
    for (option, data) in [
        (OPT_STRUCTURED_REPLY, Vec::new()),
        (
            OPT_SET_META_CONTEXT,
            [&name[..], &[0, 0, 0, 1], &string(BASE_ALLOCATION)].concat(),
        ),
        (OPT_GO, [&name[..], &[0, 0]].concat()),
    ] {
        stream.write_all(
            &[
                &OPTION_MAGIC.to_be_bytes()[..],
                &option.to_be_bytes(),
                &string(&data),
            ]
            .concat(),
        )?;
        loop {
            let head = read_bytes(&mut stream, 20)?;
            read_bytes(&mut stream, number(&head[16..]) as usize)?;
            match number(&head[12..16]) as u32 {
                REP_ACK => break,
                kind if kind >> 31 == 1 => return Err(io::ErrorKind::ConnectionRefused.into()),
                _ => {}
            }
        }
    }
    stream.set_read_timeout(Some(HANG))?;
    Ok(stream)
}

fn header(command: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    [
        &REQUEST_MAGIC.to_be_bytes()[..],
        &[0, 0],
        &command.to_be_bytes(),
        &cookie.to_be_bytes(),
        &offset.to_be_bytes(),
        &length.to_be_bytes(),
    ]
    .concat()
}

impl Connection<'_> {
    fn send(&self, mut target: Target, rng: &mut impl Rng) {
        let mut cells = 0..0;
        for cookie in 0_u64.. {
            if cookie % 16 == 0 {
                let is_same =
                    |it: &Target| it.address == target.address && it.export == target.export;
                match target_of(self.fuzz, self.number).filter(is_same) {
                    Some(now) => target = now,
                    None => break,
                }
            }
            let command = match *COMMANDS.choose(rng).expect("there are commands") {
                command if target.may_write || command == CMD_BLOCK_STATUS => command,
                _ => CMD_READ,
            };
            cells = self.choose_cells(command, cells.end, rng);

            let is_full = |it: &mut InFlight| {
                it.requests.len() >= self.fuzz.arguments.depth && !it.has_hung_up
            };
            let mut in_flight = self
                .changed
                .wait_while(self.in_flight.lock().unwrap(), is_full)
                .unwrap();
            if in_flight.has_hung_up || self.fuzz.is_over.load(SeqCst) {
                break;
            }
            let mut model = self.fuzz.model.lock().unwrap();
            let effect = match command {
                CMD_READ | CMD_BLOCK_STATUS => Effect::Reading(model.begin_reading(cells.clone())),
                _ => Effect::Change(model.begin_change(cells.clone(), command != CMD_WRITE)),
            };
            drop(model);

            let sent = Sent {
                command,
                cells: cells.clone(),
                effect,
            };
            let request = self.encode(cookie, &sent);
            in_flight.requests.insert(cookie, sent);
            drop(in_flight);
            if (&self.stream).write_all(&request).is_err() {
                break;
            }
        }

        let is_busy = |it: &mut InFlight| !it.requests.is_empty() && !it.has_hung_up;
        drop(
            self.changed
                .wait_while(self.in_flight.lock().unwrap(), is_busy),
        );
    }

    /// Favours short requests, hot spots around multiples of a segment's size, and what continues at `next`.
    fn choose_cells(&self, command: u16, next: usize, rng: &mut impl Rng) -> Range<usize> {
        let cell_len = self.fuzz.arguments.cell_bytes;
        let total = self.fuzz.arguments.bytes / cell_len;
        let max_len = match rng.random_range(0..400) {
            0 => 6 << 20,
            1..25 if command == CMD_BLOCK_STATUS => 6 << 20,
            1..=6 => 1 << 20,
            7..=50 => 140 << 10,
            51..=200 => 12 << 10,
            _ => 1500,
        };
        let mut count = rng.random_range(1..=(max_len / cell_len).max(1));
        let mut first = match rng.random_range(0..4) {
            0 => next,
            1 => rng.random_range(0..total),
            _ => {
                let edge = rng.random_range(0..total * cell_len / SEGMENT_LEN + 2) * SEGMENT_LEN;
                (edge + rng.random_range(0..200 << 10)).saturating_sub(100 << 10) / cell_len
            }
        };
        if rng.random_ratio(1, 3) && cell_len <= 4096 {
            let unit = (4096 << rng.random_range(0..5)) / cell_len;
            first -= first % unit;
            count = count.next_multiple_of(unit);
        }
        first = first.min(total - 1);
        first..total.min(first + count)
    }

    fn encode(&self, cookie: u64, sent: &Sent) -> Vec<u8> {
        let cell_len = self.fuzz.arguments.cell_bytes;
        let offset = self.fuzz.arguments.offset + (sent.cells.start * cell_len) as u64;
        let length = (sent.cells.len() * cell_len) as u32;
        let mut request = header(sent.command, cookie, offset, length);
        if let (CMD_WRITE, &Effect::Change(id)) = (sent.command, &sent.effect) {
            for index in sent.cells.clone() {
                request.extend(word(id, index).repeat(cell_len / 8));
            }
        }
        request
    }

    fn receive(&self, unanswered: &mut Vec<ChangeId>) {
        let mut stream = BufReader::with_capacity(1 << 18, &self.stream);
        let failure = loop {
            let (cookie, error, body) = match read_reply(&mut stream) {
                Ok(reply) => reply,
                Err(failure) => break failure,
            };
            let sent = self.in_flight.lock().unwrap().requests.remove(&cookie);
            self.changed.notify_all();
            let checked = sent.ok_or("a reply to no request".into());
            if let Err(why) = checked.and_then(|sent| self.check(&sent, error, &body, unanswered)) {
                self.fuzz.report(self.number, why);
            }
        };

        let _ = self.stream.shutdown(Shutdown::Both);
        let mut in_flight = self.in_flight.lock().unwrap();
        if matches!(
            failure.kind(),
            io::ErrorKind::WouldBlock | io::ErrorKind::InvalidData
        ) {
            let count = in_flight.requests.len();
            self.fuzz
                .report(self.number, format!("{count} requests hang: {failure}"));
        }
        for sent in in_flight.requests.values() {
            if let Effect::Change(id) = sent.effect {
                unanswered.push(id);
            }
        }
        in_flight.has_hung_up = true;
        self.changed.notify_all();
    }

    fn check(
        &self,
        sent: &Sent,
        error: u32,
        body: &[u8],
        unanswered: &mut Vec<ChangeId>,
    ) -> Result<(), String> {
        let model = || self.fuzz.model.lock().unwrap();
        match (&sent.effect, error) {
            (&Effect::Change(id), ENOSPC) => model().end_change(id, false),
            (&Effect::Change(id), 0) => {
                let mut model = model();
                model.end_change(id, true);
                // A successor's acknowledged write ends the time in which its predecessor's writes
                // may land.
                if sent.command == CMD_WRITE {
                    unanswered
                        .drain(..)
                        .for_each(|id| model.end_change(id, false));
                }
            }
            (Effect::Reading(reading), 0) => {
                let found = self
                    .decode(sent, body)
                    .ok_or("a reply of the wrong length")?;
                let mut model = model();
                for (index, id) in found {
                    let described =
                        |why| format!("command {} found in cell {index} {why}", sent.command);
                    model.observe(reading, index, id).map_err(described)?;
                }
            }
            _ => return Err(format!("command {} got the error {error}", sent.command)),
        }
        self.fuzz.replies.fetch_add(1, SeqCst);
        Ok(())
    }

    /// What a reply says of each cell. A hole in a status says that its cells are zeros.
    fn decode(&self, sent: &Sent, body: &[u8]) -> Option<Vec<(usize, ChangeId)>> {
        let cell_len = self.fuzz.arguments.cell_bytes;
        if sent.command == CMD_READ {
            let identify = |(index, cell): (usize, &[u8])| {
                let id = ChangeId::from_le_bytes([cell[0], cell[1], cell[2], cell[3]]);
                let expected = word(id, index);
                let is_whole = cell.chunks(8).all(|it| it == expected);
                (index, if is_whole { id } else { ChangeId::MAX })
            };
            let data = body
                .get(8..)
                .filter(|it| it.len() == sent.cells.len() * cell_len)?;
            return Some(
                sent.cells
                    .clone()
                    .zip(data.chunks(cell_len))
                    .map(identify)
                    .collect(),
            );
        }

        let (mut found, mut index) = (Vec::new(), sent.cells.start);
        for span in body.get(4..)?.chunks_exact(8) {
            let end = index + number(&span[..4]) as usize / cell_len;
            if number(&span[4..]) != 0 {
                found.extend((index..end).map(|index| (index, ZEROS)));
            }
            index = end;
        }
        (index > sent.cells.start && index <= sent.cells.end).then_some(found)
    }
}

/// A reply's cookie, error and body.
fn read_reply(stream: &mut impl Read) -> io::Result<(u64, u32, Vec<u8>)> {
    let head = read_bytes(stream, 16)?;
    let cookie = number(&head[8..]);
    match number(&head[..4]) as u32 {
        SIMPLE_REPLY_MAGIC => Ok((cookie, number(&head[4..8]) as u32, Vec::new())),
        STRUCTURED_REPLY_MAGIC => {
            let length = number(&read_bytes(stream, 4)?);
            let body = read_bytes(stream, length as usize)?;
            let is_error = number(&head[6..8]) as u16 == REPLY_TYPE_ERROR;
            let error = if is_error { number(&body[..4]) } else { 0 };
            Ok((cookie, error as u32, body))
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

fn read_bytes(stream: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian
        .iter()
        .fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// What a write fills a cell with: its id, and a hash of that and the cell's index.
fn word(id: ChangeId, index: usize) -> [u8; 8] {
    if id == ZEROS {
        return [0; 8];
    }
    let hash = (u64::from(id) << 32 | index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash & !0xffff_ffff | u64::from(id)).to_le_bytes()
}
