//! `stonework snap`: takes, lists and deletes snapshots.

use std::time::Instant;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{
    Cause, Error, ManagerClient, Size, SnapshotName, SnapshotState, SnapshotView,
};

use crate::admin::Admin;
use crate::clones;
use crate::output::{date, say, table};
use crate::prompt::Prompt;
use crate::volume::{ask_patiently, await_confirmation};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Take a snapshot, which has every write that is acknowledged by now. The guest carries on
    Create {
        /// The volume, and the snapshot's name, made of letters, digits, '-', '_' and '.'.
        /// Several are taken at one point in the order of their volumes' writes, for which the guests pause
        #[arg(value_name = "VOL@SNAP", required = true)]
        names: Vec<SnapshotName>,
        /// How long to wait until it is taken; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// List a volume's snapshots, the oldest first
    #[command(visible_alias = "list")]
    Ls {
        /// The volume
        volume: String,
    },
    /// Give a detached volume the contents of one of its snapshots. All its snapshots stay, and
    /// what it holds now is lost
    Rollback(clones::RollbackArguments),
    /// Delete a snapshot, and give back the space that only it takes
    #[command(visible_alias = "delete")]
    Rm {
        /// The snapshot
        #[arg(value_name = "VOL@SNAP")]
        name: SnapshotName,
        /// Delete it even if it is attached. Its readers then get errors
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        prompt: Prompt,
        /// How long to wait for the servers to confirm that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
}

pub fn run(Arguments { mut command, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let volumes = match &mut command {
        Command::Create { names, .. } => Vec::from_iter(names.iter_mut().map(|it| &mut it.volume)),
        Command::Rm { name, .. } => vec![&mut name.volume],
        Command::Rollback(arguments) => vec![&mut arguments.name.volume],
        Command::Ls { volume } => vec![volume],
    };
    for volume in volumes {
        crate::subject::keep_to(&mut manager, volume)?;
    }
    match command {
        Command::Create { names, wait } => create(&admin, &mut manager, &names, wait),
        Command::Ls { volume } => admin.print(&manager.list_snapshots(&volume)?, |snapshots| {
            table(
                ["NAME", "SIZE", "TAKEN", "STATE", "ATTACHED TO"],
                snapshots.iter().map(row),
            );
        }),
        Command::Rollback(arguments) => clones::roll_back(&admin, &mut manager, arguments),
        Command::Rm {
            name,
            force,
            prompt,
            wait,
        } => {
            let meant = manager.fix_snapshot(&name)?;
            prompt.confirm(&admin, &format!("Destroy {name} for good?"))?;
            manager.delete_fixed_snapshot(&name, meant, force)?;
            await_confirmation(wait, || manager.check_snapshot_deletion(&name))?;
            let deleted = json!({ "volume": name.volume, "name": name.snapshot, "deleted": true });
            admin.print(&deleted, |_| say!("deleted {name}"))
        }
    }
}

fn create(
    admin: &Admin,
    manager: &mut ManagerClient,
    names: &[SnapshotName],
    wait: u64,
) -> Result<()> {
    for name in names {
        name.check_is_not_reserved()?;
        let volume = manager.show_volume(&name.volume)?;
        manager.keep_also_to(&volume);
    }
    let mut snapshots = after_flattening(wait, || match names {
        [name] => manager.create_snapshot(name).map(|it| vec![it]),
        names => manager.create_snapshot_set(names),
    })?;
    await_confirmation(wait, || {
        let check = |it: &mut SnapshotView| manager.check_snapshot(it).map(|taken| *it = taken);
        snapshots.iter_mut().try_for_each(check)
    })?;
    let tell = |snapshot: &SnapshotView| match snapshot.state {
        SnapshotState::Ready => say!("took {}", snapshot.full_name()),
        _ => say!("asked for {}", snapshot.full_name()),
    };
    match &snapshots[..] {
        [only] => admin.print(only, tell),
        _ => admin.print(&snapshots, |all| all.iter().for_each(tell)),
    }
}

/// Repeats a request for a snapshot, while there is time, for as long as it waits for a flattening.
pub fn after_flattening<T>(
    wait_seconds: u64,
    mut ask: impl FnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    ask_patiently(Instant::now(), wait_seconds, || match ask() {
        Err(error) if error.refusal_cause() == Some(&Cause::Flattening) => Err(error),
        outcome => Ok(outcome),
    })?
}

fn row(snapshot: &SnapshotView) -> [String; 5] {
    let nodes = Vec::from_iter(snapshot.attachments.iter().map(|it| it.node.as_str()));
    [
        snapshot.name.clone(),
        Size(snapshot.size_bytes).to_string(),
        date(snapshot.taken_at_seconds),
        snapshot.state.to_string(),
        if nodes.is_empty() {
            "-".into()
        } else {
            nodes.join(", ")
        },
    ]
}
