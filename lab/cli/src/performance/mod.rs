//! `stonework-lab performance`: measures Stonework against its targets and other systems, and makes
//! the tables and plots of results/PERFORMANCE.md.
//!
//! The whole takes hours, and any part of it can fail or hang. So each `Row` is measured by a
//! process of its own, which saves a `Record` after every run, and the document is drawn from the
//! records alone. [`lived_in`] is the main row, and also the command `stonework-lab bench`.

mod document;
pub mod lived_in;
pub(crate) mod machine;
mod plots;
mod record;
mod rig;
mod rows;
mod subject;
mod supervise;
mod table;
mod threads;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;

use rows::ROWS;

/// Measure a lived-in cluster beside Ceph, and make the tables and plots of PERFORMANCE.md.
/// `cargo xtask bench` builds and runs this.
///
/// Run it at the root of the repository, on a quiet machine. It needs Ceph, nbdkit and fio from
/// Debian. A row that fails is recorded as failed, and the others go on.
#[derive(Debug, clap::Parser)]
pub struct Arguments {
    /// Measure only these rows, and keep the results of the others
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(ROWS.map(|row| row.name)))]
    only: Vec<String>,
    /// Also measure the other rows, whose disks are nearly empty and whose data is mostly cached
    #[arg(long, conflicts_with = "only")]
    cached: bool,
    /// Measure nothing: draw the document again from the saved results
    #[arg(long, conflicts_with = "only")]
    render: bool,
    /// A smoke run, with little data and short runs. Its figures mean nothing
    #[arg(long)]
    quick: bool,
    /// Pin the daemons, the peers and the generator to these cores, such as 0-15
    #[arg(long)]
    cores: Option<String>,
    /// Where the data goes, in a folder named stonework-bench that is emptied. It stays under 55 GB
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    /// Where the folder results/ with the tables and records goes [default: ., or target/quick with
    /// --quick]
    #[arg(long)]
    out: Option<PathBuf>,
    /// The `stonework` command of the baseline commit. Without it, its row is left as it is
    #[arg(long, value_name = "BINARY")]
    baseline: Option<PathBuf>,
    /// Be the process that measures this row
    #[arg(long, hide = true)]
    row: Option<String>,
}

impl Arguments {
    fn out(&self) -> PathBuf {
        self.out
            .clone()
            .unwrap_or_else(|| if self.quick { "target/quick" } else { "." }.into())
    }

    fn records(&self) -> PathBuf {
        self.out().join("results/performance")
    }

    fn scratch(&self) -> PathBuf {
        self.dir.join("stonework-bench")
    }
}

/// Runs `stonework-lab performance`. It fails, after drawing the document, if any row has failed.
pub fn run(arguments: &Arguments) -> Result<()> {
    if let Some(row) = ROWS
        .iter()
        .find(|row| Some(row.name) == arguments.row.as_deref())
    {
        return rig::Rig::measure(arguments, row.name, row.measure);
    }
    std::fs::create_dir_all(arguments.records())?;
    let failed = if arguments.render {
        Vec::new()
    } else {
        supervise::measure_all(arguments)?
    };
    println!("{}", document::draw(arguments)?.display());
    ensure!(
        failed.is_empty(),
        "some rows have failed\nhint: try them again with --only {}",
        failed.join(",")
    );
    Ok(())
}
