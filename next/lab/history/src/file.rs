//! Histories on disk: one file for each recording process, merged for the check.
//!
//! A file is a line of text that names the format and the clock, then records in Borsh, each behind
//! a 1, then a 0. A file without the 0 is refused: the writes that it lacks would look like values
//! that nobody wrote.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Record;
use crate::clock::Clock;

const FORMAT: &str = "stonework-history 1 clock ";

/// Appends records to a new file.
pub struct Writer(BufWriter<File>);

impl Writer {
    /// The records' times must come from `clock`.
    pub fn create(path: &Path, clock: &Clock) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut out = BufWriter::with_capacity(1 << 20, file);
        writeln!(out, "{FORMAT}{}", clock.name())?;
        Ok(Self(out))
    }

    /// Adds records, in any order.
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        records
            .iter()
            .try_for_each(|record| Some(record).serialize(&mut self.0))
            .context("cannot write the history")
    }

    /// Marks the history as complete.
    pub fn finish(mut self) -> Result<()> {
        None::<Record>.serialize(&mut self.0)?;
        self.0.flush().context("cannot write the history")
    }
}

/// Reads the records that pass `keep` from files that were recorded by one clock.
pub fn merge(paths: &[impl AsRef<Path>], keep: impl Fn(&Record) -> bool) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    let mut first_header = None;
    for path in paths {
        let name = path.as_ref().display();
        let mut input =
            BufReader::new(File::open(path).with_context(|| format!("cannot open {name}"))?);
        let mut header = Vec::new();
        input.by_ref().take(200).read_until(b'\n', &mut header)?;
        ensure!(
            header.starts_with(FORMAT.as_bytes()),
            "{name} is not a history in a known format"
        );
        ensure!(
            *first_header.get_or_insert_with(|| header.clone()) == header,
            "{name} was recorded by another clock\nhint: record on several machines with the same --clock"
        );
        loop {
            match Option::<Record>::deserialize_reader(&mut input) {
                Ok(Some(record)) => records.extend(keep(&record).then_some(record)),
                Ok(None) => break,
                Err(error) => {
                    bail!("{name} is incomplete ({error})\nhint: let its recorder run to the end")
                }
            }
        }
    }
    Ok(records)
}
