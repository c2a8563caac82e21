//! The arguments and the output of `stonework volume import` and `export`, and of those for differences.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Args;
use rustix::fs::Stat;
use stonework_control::{Size, VolumeView};
use stonework_dev::{Signal, flag_on_first};
use stonework_map::Code;

use super::attachment::{CopyMonitor, CopyProgress};
use super::export::Export;
use super::import::{Import, NewVolume};
use super::source::Length;
use super::{ExportDiff, ImportDiff};
use crate::admin::Admin;
use crate::output::say;
use crate::progress::Progress;

#[derive(Args)]
pub struct ImportArguments {
    /// The volume
    pub name: String,
    /// A raw image, or one from `rbd export --export-format 2`: a file, a block device, or - for the
    /// standard input
    image: PathBuf,
    /// Create the volume
    #[arg(long, conflicts_with = "overwrite")]
    create: bool,
    /// The new volume's size [default: the image's]
    #[arg(long, requires = "create")]
    size: Option<Size>,
    /// The new volume's erasure code [default: as for `volume create`]
    #[arg(long, requires = "create")]
    code: Option<Code>,
    /// The new volume's block size
    #[arg(long, value_name = "SIZE", default_value = "4K", requires = "create")]
    block_size: Size,
    /// Destroy all that the volume holds
    #[arg(long)]
    overwrite: bool,
    /// Import even if the volume is attached; its writers lose it
    #[arg(long, requires = "overwrite")]
    force: bool,
    /// Copy the bytes as they are, even if they look like qcow2 or another format
    #[arg(long)]
    raw: bool,
    /// The exact length of a raw image in a pipe, or `unknown` to accept any. Needed unless the image fills the
    /// volume, or begins with a partition table, ext4 or XFS
    #[arg(long, value_name = "SIZE")]
    length: Option<Length>,
}

#[derive(Args)]
pub struct ExportArguments {
    /// The volume, or a snapshot as VOL@SNAP
    pub name: String,
    /// A file, a block device, or - for the standard output
    image: PathBuf,
    /// Replace the file, or write over the device
    #[arg(long)]
    overwrite: bool,
    /// Take a snapshot, export that, and delete it again. The guest carries on
    #[arg(long)]
    live: bool,
}

pub fn import(admin: &Admin, meant: Option<VolumeView>, arguments: ImportArguments) -> Result<()> {
    let ImportArguments {
        name,
        image,
        create,
        size,
        code,
        block_size,
        overwrite,
        force,
        raw,
        length,
    } = arguments;
    let block_bytes = block_size
        .0
        .try_into()
        .ok()
        .context("a block size is 4K, 8K, 16K, 32K or 64K")?;
    let create = create.then(|| NewVolume {
        size_bytes: size.map(|size| crate::volume::whole_blocks(size, block_bytes)),
        block_bytes,
        code,
    });
    let config = admin.load()?;
    let import = Import {
        volume: name.clone(),
        image,
        create,
        overwrite,
        force,
        raw,
        length,
    }
    .open()?;
    let copied = with_monitor(meant, |monitor| import.run(&config, monitor))?;
    admin.print(&copied, |copied| {
        say!("imported {name}: {}", amounts(copied))
    })
}

pub fn export(
    admin: &Admin,
    meant: Option<VolumeView>,
    ExportArguments {
        name,
        image,
        overwrite,
        live,
    }: ExportArguments,
) -> Result<()> {
    let is_stdout = is_stdout(&image);
    is_stdout.then(crate::output::claim_stdout);
    let config = admin.load()?;
    let copied = with_monitor(meant, |monitor| {
        Export {
            volume: name.clone(),
            image,
            overwrite,
            live,
        }
        .run(&config, monitor)
    })?;
    if is_stdout {
        Ok(())
    } else {
        admin.print(&copied, |copied| {
            say!("exported {name}: {}", amounts(copied))
        })
    }
}

pub fn import_diff(admin: &Admin, meant: Option<VolumeView>, import: ImportDiff) -> Result<()> {
    let (config, name) = (admin.load()?, import.name.clone());
    let difference = import.open(&config)?;
    let to = (difference.header().to.as_ref()).map_or(String::new(), |to| format!("@{to}"));
    let copied = with_monitor(meant, |monitor| import.run(difference, &config, monitor))?;
    admin.print(&copied, |copied| {
        say!("imported {name}{to}: {}", changes(copied))
    })
}

pub fn export_diff(admin: &Admin, meant: Option<VolumeView>, export: ExportDiff) -> Result<()> {
    let (config, name, is_stdout) = (admin.load()?, export.name.clone(), is_stdout(&export.file));
    let copied = with_monitor(meant, |monitor| export.run(&config, monitor))?;
    if is_stdout {
        return Ok(());
    }
    admin.print(&copied, |copied| {
        say!("exported {name}: {}", changes(copied))
    })
}

/// Whether anything that is printed would become a part of the image. The standard output has many
/// names.
fn is_stdout(image: &Path) -> bool {
    let identity = |stat: Stat| (stat.st_dev, stat.st_ino);
    let stdout = rustix::fs::fstat(std::io::stdout()).map(identity);
    image == Path::new("-") || rustix::fs::stat(image).is_ok_and(|it| Ok(identity(it)) == stdout)
}

/// Runs a copy with a progress bar. The first signal interrupts the copy and lets it clean up, and
/// a second ends the process at once.
pub(crate) fn with_monitor<T>(
    meant: Option<VolumeView>,
    copy: impl FnOnce(CopyMonitor) -> Result<T>,
) -> Result<T> {
    let interrupted = flag_on_first(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    let mut bar = Progress::new();
    let started = Instant::now();
    let progress = &mut |copied: CopyProgress| {
        let rate =
            Size((copied.data_bytes as f64 / started.elapsed().as_secs_f64()) as u64).rounded();
        let permille = copied
            .size_bytes
            .map_or(0.0, |size| 1000.0 * copied.done_bytes as f64 / size as f64);
        bar.show(
            permille as u16,
            &format!("{}, at {rate}/s", amounts(&copied)),
        );
    };
    copy(CopyMonitor {
        progress,
        interrupted: &interrupted,
        meant,
    })
}

fn amounts(copied: &CopyProgress) -> String {
    format!(
        "{}, of which {} is data",
        Size(copied.done_bytes).rounded(),
        Size(copied.data_bytes).rounded()
    )
}

fn changes(copied: &CopyProgress) -> String {
    format!("{} of new data", Size(copied.data_bytes).rounded())
}
