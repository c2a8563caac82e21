//! Splits a history into blocks, and a block into registers.
//!
//! Linearizability is local: a history has it if the history of each object does. Calls can cover
//! parts of a block, so each sector is checked as a register of its own. That alone would pass a
//! read that saw half of a write, so a second check looks for those.

use std::collections::{HashMap, HashSet};

use crate::{Action, Broken, Record, Value, Verdict, Violation, register};

/// Checks every block of a history, in O(n log n). Every block starts as zeros. The records are
/// left sorted by block.
///
/// Where all calls cover whole blocks and no client lies, the check is exact. Otherwise it raises
/// no false alarm: it is exact for each sector, and also finds reads that saw only part of a write.
pub fn check(records: &mut [Record]) -> Verdict {
    records.sort_unstable_by_key(|record| {
        (
            record.volume,
            record.block,
            record.invoked_ns,
            record.client,
            record.serial,
        )
    });
    let mut verdict = Verdict::default();
    for record in records.iter() {
        verdict.records += 1;
        verdict.reads += u64::from(matches!(record.action, Action::Read(_)));
        verdict.attempts += u64::from(matches!(record.action, Action::Attempt(_)));
    }
    for block in records.chunk_by(|a, b| (a.volume, a.block) == (b.volume, b.block)) {
        verdict.blocks += 1;
        verdict.violations.extend(check_block(block).err());
    }
    verdict
}

fn check_block(records: &[Record]) -> Result<(), Violation> {
    // Sectors that no record tells apart have the same history, so one of them stands for all.
    let mut is_edge = [false; 256];
    for record in records {
        if record.ended_ns < record.invoked_ns || record.end_sector <= record.first_sector {
            return Err(Violation::new(Broken::BadRecord, [record]));
        }
        is_edge[usize::from(record.first_sector)] = true;
        is_edge[usize::from(record.end_sector)] = true;
    }
    let mut calls = Vec::new();
    for sector in (0..=u8::MAX).filter(|&sector| is_edge[usize::from(sector)]) {
        calls.clear();
        calls.extend(records.iter().filter(|record| record.covers(sector)));
        register::check(&calls)?;
    }
    check_tearing(records)
}

/// If one read saw value A in one sector and B in another, and each could only have come from a
/// write that covered both sectors, then each write came after the other.
fn check_tearing(records: &[Record]) -> Result<(), Violation> {
    let same_call = |a: &Record, b: &Record| {
        (a.invoked_ns, a.client, a.serial) == (b.invoked_ns, b.client, b.serial)
    };
    let mut mixed_reads = records
        .chunk_by(same_call)
        .filter(|call| call.len() > 1)
        .peekable();
    if mixed_reads.peek().is_none() {
        return Ok(());
    }
    let mut writes = HashMap::new();
    let mut trimmed_ranges = HashSet::new();
    for record in records {
        match record.written() {
            Some(Value::Zeros) => {
                trimmed_ranges.insert(record.first_sector..record.end_sector);
            }
            Some(value) => drop(writes.insert(value, record)),
            None => {}
        }
    }
    // Whether whatever put `value` into `sector` must have covered `other` too.
    let covered_both = |value: Value, sector: u8, other: u8| match value {
        Value::Zeros => trimmed_ranges
            .iter()
            .all(|range| !range.contains(&sector) || range.contains(&other)),
        Value::Written(_) => writes.get(&value).is_some_and(|write| write.covers(other)),
        Value::Foreign(_) => false,
    };
    for call in mixed_reads {
        for (a, b) in call.iter().flat_map(|a| call.iter().map(move |b| (a, b))) {
            let (Action::Read(value_a), Action::Read(value_b)) = (a.action, b.action) else {
                continue;
            };
            if a.end_sector > b.first_sector || value_a == value_b {
                continue;
            }
            let sector_a = a.end_sector - 1;
            let sector_b = b.first_sector;
            if covered_both(value_a, sector_a, sector_b)
                && covered_both(value_b, sector_b, sector_a)
            {
                let sources = [value_a, value_b]
                    .into_iter()
                    .filter_map(|value| writes.get(&value).copied());
                return Err(Violation::new(Broken::Torn, sources.chain([a, b])));
            }
        }
    }
    Ok(())
}
