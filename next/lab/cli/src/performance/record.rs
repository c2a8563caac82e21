//! What a row has measured, as it is saved.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// A record for every row, by its name.
pub(crate) type Records = BTreeMap<&'static str, Record>;

/// The contents of `results/performance/ROW.json`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub machine: String,
    pub commit: String,
    pub seconds: f64,
    /// The most that the data of all daemons, peers included, took meanwhile.
    pub most_disk_bytes: u64,
    pub error: Option<String>,
    /// Every run, in order, under the name of what it measured.
    pub series: BTreeMap<String, Vec<Value>>,
}

impl Record {
    fn path(folder: &Path, row: &str) -> PathBuf {
        folder.join(format!("{row}.json"))
    }

    /// Empty if the row has never been measured.
    pub fn load(folder: &Path, row: &str) -> Result<Self> {
        let path = Self::path(folder, row);
        if !path.exists() {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs::read(&path)?)
            .with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn save(&self, folder: &Path, row: &str) -> Result<()> {
        let path = Self::path(folder, row);
        let draft = path.with_extension("new");
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::rename(draft, path)?)
    }

    pub fn runs(&self, series: &str) -> Runs<'_> {
        Runs(self.series.get(series).map_or(&[], Vec::as_slice))
    }
}

/// The runs of one series. A figure is named by a JSON pointer, such as `/read/p50_us`.
#[derive(Clone, Copy)]
pub(crate) struct Runs<'a>(pub &'a [Value]);

impl Runs<'_> {
    pub fn of(self, pointer: &str) -> Figures {
        Figures::new(self.0.iter().filter_map(|run| figure(run, pointer)))
    }

    /// One figure over another, within each run.
    pub fn quotient(self, above: &str, below: &str) -> Figures {
        Figures::new(
            self.0
                .iter()
                .filter_map(|run| Some(figure(run, above)? / figure(run, below)?)),
        )
    }

    pub fn count_within_bounds(self) -> usize {
        self.0
            .iter()
            .filter(|run| run["within_bounds"] == true)
            .count()
    }
}

pub(crate) fn figure(run: &Value, pointer: &str) -> Option<f64> {
    run.pointer(pointer)?.as_f64()
}

/// One figure from each run, in rising order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Figures(Vec<f64>);

impl Figures {
    pub fn new(figures: impl IntoIterator<Item = f64>) -> Self {
        let mut figures: Vec<_> = figures
            .into_iter()
            .filter(|figure| figure.is_finite())
            .collect();
        figures.sort_by(f64::total_cmp);
        Self(figures)
    }

    pub fn map(self, change: impl Fn(f64) -> f64) -> Self {
        Self::new(self.0.into_iter().map(change))
    }

    pub fn median(&self) -> Option<f64> {
        Some((self.0.get(self.0.len() / 2)? + self.0[(self.0.len() - 1) / 2]) / 2.0)
    }

    pub fn least(&self) -> Option<f64> {
        self.0.first().copied()
    }

    pub fn most(&self) -> Option<f64> {
        self.0.last().copied()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}
