//! What the correct hosts have asked and got, and whether it is linearizable.
//!
//! A commit that a lying user has shaped may leave any value in any block, but one value for all readers. So
//! each such commit ends an *era*, and the next era begins with unknown contents.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stonework_lab_history::{Action, NEVER, Record, SECTOR_BYTES, Value, Violation, check};
use stonework_map::BLOCK_BYTES;

use crate::NodeId;

pub const SECTORS_IN_BLOCK: u64 = (BLOCK_BYTES / SECTOR_BYTES) as u64;

/// Stand for what an era begins with and what ends it. No write has these numbers.
const FIRST: Value = Value::Written(u64::MAX);
const LAST: Value = Value::Written(u64::MAX - 1);

/// What a block reads as if its read fails with `Error::Invalid`.
pub const INVALID: Value = Value::Foreign(0);

/// The bytes that the write with this number puts into these sectors.
pub fn pattern(number: u64, sectors: Range<u64>) -> Vec<u8> {
    let sector = |sector: u64| [[number.to_le_bytes(), sector.to_le_bytes()]; SECTOR_BYTES / 16];
    let sectors: Vec<_> = sectors.map(sector).collect();
    sectors.into_flattened().into_flattened().into_flattened()
}

/// The value of each sector in `bytes`, which were read from `first_sector` on.
pub fn values(first_sector: u64, bytes: &[u8]) -> Vec<Value> {
    let value = |(sector, bytes): (u64, &[u8])| {
        let words = bytes.as_chunks::<8>().0;
        let number = u64::from_le_bytes(words[0]);
        let repeats = bytes[16..] == bytes[..bytes.len() - 16];
        match (repeats, number, u64::from_le_bytes(words[1])) {
            (true, 0, 0) => Value::Zeros,
            (true, 1..0xffff_ffff, address) if address == sector => Value::Written(number),
            _ => Value::Foreign(
                words.iter().fold(1, |hash: u64, word| {
                    hash.rotate_left(5).wrapping_mul(31) ^ u64::from_le_bytes(*word)
                }) | 1,
            ),
        }
    };
    (first_sector..)
        .zip(bytes.chunks(SECTOR_BYTES))
        .map(value)
        .collect()
}

struct Call {
    node: NodeId,
    sectors: Range<u64>,
    times: Range<u64>,
    action: Action,
}

/// The calls, in logical time.
#[derive(Default)]
pub struct History {
    clock: u64,
    calls: Vec<Call>,
    era_ends: Vec<u64>,
    eras: BTreeMap<NodeId, usize>,
}

impl History {
    /// A time that is later than all before.
    pub fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn era(&self) -> usize {
        self.era_ends.len()
    }

    pub fn end_era(&mut self) {
        let now = self.tick();
        self.era_ends.push(now);
    }

    /// All the node's calls belong to this era, unless the node has one.
    pub fn enter_era(&mut self, node: NodeId, era: usize) {
        self.eras.entry(node).or_insert(era);
    }

    /// Records a write or a trim that has no answer yet.
    pub fn begin_write(&mut self, node: NodeId, sectors: Range<u64>, value: Value) -> usize {
        let times = self.tick()..NEVER;
        self.calls.push(Call {
            node,
            sectors,
            times,
            action: Action::Attempt(value),
        });
        self.calls.len() - 1
    }

    /// Like [`History::begin_write`], for a write that may take effect from an earlier time on.
    pub fn begin_write_since(
        &mut self,
        node: NodeId,
        sectors: Range<u64>,
        value: Value,
        since: u64,
    ) {
        let write = self.begin_write(node, sectors, value);
        self.calls[write].times.start = since;
    }

    pub fn acknowledge(&mut self, write: usize) {
        let now = self.tick();
        let call = &mut self.calls[write];
        let Action::Attempt(value) = call.action else {
            panic!("a write is acknowledged once")
        };
        (call.action, call.times.end) = (Action::Write(value), call.times.end.min(now));
    }

    /// The node's unacknowledged writes have taken effect by now, or never will.
    pub fn end_attempts(&mut self, has_lost_the_volume: impl Fn(NodeId) -> bool) {
        let now = self.tick();
        for call in self
            .calls
            .iter_mut()
            .filter(|call| has_lost_the_volume(call.node))
        {
            call.times.end = call.times.end.min(now);
        }
    }

    pub fn record_read(
        &mut self,
        node: NodeId,
        first_sector: u64,
        values: &[Value],
        times: Range<u64>,
    ) {
        let mut start = first_sector;
        for run in values.chunk_by(|left, right| left == right) {
            let sectors = start..start + run.len() as u64;
            start = sectors.end;
            self.calls.push(Call {
                node,
                sectors,
                times: times.clone(),
                action: Action::Read(run[0]),
            });
        }
    }

    /// The blocks to which a correct host has written anything.
    pub fn written_blocks(&self) -> BTreeSet<u64> {
        let is_write = |call: &&Call| {
            use {Action::*, Value::Written};
            matches!(call.action, Write(Written(_)) | Attempt(Written(_)))
        };
        let writes = self.calls.iter().filter(is_write);
        writes.flat_map(Call::blocks).collect()
    }

    /// The first violation, if there is one.
    pub fn check(&self) -> Option<Violation> {
        (0..=self.era()).find_map(|era| {
            let calls = self
                .calls
                .iter()
                .filter(|call| self.eras.get(&call.node) == Some(&era));

            // A trim may cover a huge volume, and only a block that is read can show a violation.
            let reads = (calls.clone()).filter(|call| matches!(call.action, Action::Read(_)));
            let blocks: BTreeSet<_> = reads.flat_map(Call::blocks).collect();
            let mut records: Vec<_> = calls.flat_map(|call| call.records(era, &blocks)).collect();

            if era > 0 {
                records = name_first_values(records);
            }
            for block in blocks {
                let at = |time, action| Record {
                    end_sector: SECTORS_IN_BLOCK as u8,
                    ..Record::whole(era as u32, block, 0, time, time, action)
                };
                if era > 0 {
                    records.extend([
                        at(0, Action::Attempt(FIRST)),
                        at(0, Action::Attempt(Value::Zeros)),
                    ]);
                }
                records.extend(
                    self.era_ends
                        .get(era)
                        .map(|&end| at(end, Action::Write(LAST))),
                );
            }
            let violations = check(&mut records).violations.into_iter();
            // A liar's block may mix zeros with other bytes, which looks like half a write.
            violations.into_iter().find(|violation| {
                era == 0 || violation.broken != stonework_lab_history::Broken::Torn
            })
        })
    }
}

/// Renames to [`FIRST`] the first value that each sector is read to have, of those that the era has not written.
fn name_first_values(records: Vec<Record>) -> Vec<Record> {
    let written: Vec<_> = (records.iter())
        .filter_map(|record| match record.action {
            Action::Write(value) | Action::Attempt(value) => Some(value),
            _ => None,
        })
        .collect();
    let mut firsts = BTreeMap::new();
    let mut renamed = Vec::new();
    for record in records {
        match record.action {
            Action::Read(value) if value != Value::Zeros && !written.contains(&value) => {
                for sector in record.first_sector..record.end_sector {
                    let is_first = *firsts.entry((record.block, sector)).or_insert(value) == value;
                    let action = Action::Read(if is_first { FIRST } else { value });
                    renamed.push(Record {
                        first_sector: sector,
                        end_sector: sector + 1,
                        action,
                        ..record
                    });
                }
            }
            _ => renamed.push(record),
        }
    }
    renamed
}

impl Call {
    fn blocks(&self) -> Range<u64> {
        self.sectors.start / SECTORS_IN_BLOCK..self.sectors.end.div_ceil(SECTORS_IN_BLOCK)
    }

    fn records(&self, era: usize, blocks: &BTreeSet<u64>) -> impl Iterator<Item = Record> {
        blocks.range(self.blocks()).map(move |&block| {
            let within = |sector: u64| {
                sector
                    .saturating_sub(block * SECTORS_IN_BLOCK)
                    .min(SECTORS_IN_BLOCK) as u8
            };
            let whole = Record::whole(
                era as u32,
                block,
                self.node as u32,
                self.times.start,
                self.times.end,
                self.action,
            );
            Record {
                first_sector: within(self.sectors.start),
                end_sector: within(self.sectors.end),
                ..whole
            }
        })
    }
}
