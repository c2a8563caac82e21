//! `stonework volume clone`, `volume flatten` and `snap rollback`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use stonework_control::units::parse_seconds;
use stonework_control::{CodeChoice, ManagerClient, Size, SnapshotName, VolumeView};
use stonework_map::Code;

use crate::admin::Admin;
use crate::output::say;
use crate::progress;
use crate::prompt::Prompt;
use crate::volume::{self, PlacementArguments};

/// A flattening that has come no further in this time is said to wait.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct CloneArguments {
    /// The snapshot
    #[arg(value_name = "VOL@SNAP")]
    pub source: SnapshotName,
    /// The new volume's name
    name: String,
    /// The erasure code of what the clone writes, and of all its blocks once it is flattened
    /// [default: the snapshot's]
    #[arg(long)]
    code: Option<Code>,
    #[command(flatten)]
    placement: PlacementArguments,
}

#[derive(Args)]
pub struct FlattenArguments {
    /// The clone
    pub name: String,
    /// Return at once. `stonework volume show` tells how far it has come
    #[arg(long)]
    no_wait: bool,
    /// Stop a flattening. What it has copied stays
    #[arg(long)]
    cancel: bool,
}

#[derive(Args)]
pub struct RollbackArguments {
    /// The snapshot
    #[arg(value_name = "VOL@SNAP")]
    pub name: SnapshotName,
    #[command(flatten)]
    prompt: Prompt,
    /// How long to wait for the servers to confirm that; 0 does not wait
    #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
    wait: u64,
}

pub fn clone(admin: &Admin, manager: &mut ManagerClient, arguments: CloneArguments) -> Result<()> {
    let CloneArguments {
        source,
        name,
        code,
        placement,
    } = arguments;
    let placement = placement.with(CodeChoice::for_clone(code));
    let clone = manager.clone_volume(&source.volume, &source.snapshot, &name, placement)?;
    admin.print(&clone, |it| {
        say!("cloned {source} to {name}: {}", volume::describe(it))
    })
}

pub fn flatten(
    admin: &Admin,
    manager: &mut ManagerClient,
    arguments: FlattenArguments,
) -> Result<()> {
    let FlattenArguments {
        name,
        no_wait,
        cancel,
    } = arguments;
    let begun = manager.flatten_volume(&name, cancel)?;
    manager.keep_to(&begun);
    if cancel || no_wait {
        volume::await_settings(manager, &begun)?;
        let verb = if cancel { "stopped" } else { "began" };
        return admin.print(&begun, |_| say!("{verb} flattening {name}"));
    }

    let mut last_change = (0, Instant::now());
    let flat = progress::follow(|progress| {
        let volume = manager.show_volume(&name)?;
        let Some(parent) = &volume.parent else {
            return Ok(Some(volume));
        };
        let bytes = parent.flattened_bytes.with_context(|| {
            format!("the flattening of {name} was cancelled\nhint: run the command again to go on")
        })?;
        let permille = u128::from(bytes) * 1000 / u128::from(volume.size_bytes);
        if last_change.0 != bytes {
            last_change = (bytes, Instant::now());
        }
        let message = match last_change.1.elapsed() > PATIENCE {
            true => "waiting for room or for servers; see `stonework status`",
            false => "copying; this goes on if you interrupt the command",
        };
        progress.show(permille as u16, message);
        Ok(None)
    })?;
    admin.print(&flat, |_| say!("flattened {name}"))
}

pub fn roll_back(
    admin: &Admin,
    manager: &mut ManagerClient,
    arguments: RollbackArguments,
) -> Result<()> {
    let RollbackArguments { name, prompt, wait } = arguments;
    let meant = manager.fix_snapshot(&name)?;
    prompt.confirm(admin, &format!("Destroy what {} holds now?", name.volume))?;
    let volume = manager.roll_back_to_fixed(&name, meant)?;
    let volume = volume::await_fence(manager, volume, |_| false, wait)?;
    admin.print(&volume, |_| say!("rolled back to {name}"))
}

/// A line on the volume's parent, if it has one.
pub fn describe_parent(volume: &VolumeView) -> Option<String> {
    let parent = volume.parent.as_ref()?;
    let source = parent.snapshot.as_deref().unwrap_or("a deleted snapshot");
    Some(match parent.flattened_bytes {
        Some(bytes) => format!(
            "clone of {source}, flattened up to {}",
            Size(bytes).rounded()
        ),
        None => format!("clone of {source}"),
    })
}
