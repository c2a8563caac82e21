//! A second opinion from Porcupine, a checker that searches through the orders of the calls.

use std::fmt::Write as _;
use std::io::Write as _;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::{Action, Record, Value};

/// The start of the history of each block's first sector, of about `calls` calls, leaving out
/// blocks that were lied to. `records` must be as [`check`](crate::check) leaves them.
pub fn slices(records: &[Record], calls: usize) -> Vec<Vec<Record>> {
    let slice = |block: &[Record]| {
        let mut slice: Vec<Record> = block
            .iter()
            .filter(|record| record.covers(0))
            .take(calls + 1)
            .copied()
            .collect();
        // A read that outlasts the slice may have seen a write beyond it.
        let end_ns = slice.get(calls).map_or(u64::MAX, |next| next.invoked_ns);
        slice.retain(|record| record.written().is_some() || record.ended_ns < end_ns);
        slice.iter_mut().for_each(|record| record.end_sector = 1);
        slice
    };
    let blocks = records.chunk_by(|a, b| (a.volume, a.block) == (b.volume, b.block));
    blocks
        .filter(|block| block.iter().all(|record| record.action != Action::Lie))
        .map(slice)
        .collect()
}

/// Whether each history, of one register that no client lied to, is linearizable. `None` if the
/// search took too long.
///
/// This needs Go and the source tree.
pub fn judge(histories: &[Vec<Record>]) -> Result<Vec<Option<bool>>> {
    let mut input = String::new();
    for history in histories {
        for record in history {
            let (kind, value) = match record.action {
                Action::Read(value) => ("read", value),
                Action::Write(value) => ("write", value),
                Action::Attempt(value) => ("attempt", value),
                Action::Lie => anyhow::bail!("Porcupine has no model of a lying client"),
            };
            let value = match value {
                Value::Zeros => "zeros".to_owned(),
                Value::Written(number) => format!("written-{number}"),
                Value::Foreign(hash) => format!("foreign-{hash}"),
            };
            writeln!(
                input,
                "{kind} {value} {} {}",
                record.invoked_ns,
                record.ended_ns.min(i64::MAX as u64)
            )?;
        }
        input.push('\n');
    }
    let mut go = Command::new("go")
        .args(["run", "."])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/porcupine"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot run Go\nhint: `cargo xtask test` installs it")?;
    let mut pipe = go.stdin.take().context("Go has no standard input")?;
    // A failure to write shows as a failure of the program.
    std::thread::spawn(move || pipe.write_all(input.as_bytes()));
    let output = go.wait_with_output()?;
    let verdicts: Vec<_> = String::from_utf8(output.stdout)?
        .lines()
        .map(|line| (line != "Unknown").then_some(line == "Ok"))
        .collect();
    ensure!(
        output.status.success() && verdicts.len() == histories.len(),
        "Porcupine failed: {}",
        output.status
    );
    Ok(verdicts)
}
