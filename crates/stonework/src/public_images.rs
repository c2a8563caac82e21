//! `stonework image`: the snapshots that any tenant may clone.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{
    Error, ImageView, ManagerClient, Refusal, RefusalKind, Size, SnapshotName,
};

use crate::admin::Admin;
use crate::output::{date, say, table};
use crate::subject;
use crate::volume::{await_confirmation, await_end_of_right};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Let any tenant clone a snapshot. The manager first copies it, which takes as much space again
    Publish {
        /// The snapshot
        #[arg(value_name = "VOL@SNAP")]
        name: SnapshotName,
        /// How long to wait until it can be cloned; 0 does not wait
        #[arg(long, default_value = "1h", value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// Make it private again. Its clones stay
    Unpublish {
        /// The snapshot
        #[arg(value_name = "VOL@SNAP")]
        name: SnapshotName,
        /// How long to wait until the servers have confirmed that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// List the public images
    #[command(visible_alias = "ls")]
    List,
}

pub fn run(Arguments { command, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    match command {
        Command::Publish { mut name, wait } => {
            subject::keep_to(&mut manager, &mut name.volume)?;
            manager.publish(&name)?;
            await_confirmation(wait, || check_is_copied(&mut manager, &name))?;
            let json = json!({ "name": name.to_string(), "public": true });
            admin.print(&json, |_| say!("any tenant may clone {name}"))
        }
        Command::Unpublish { mut name, wait } => {
            subject::keep_to(&mut manager, &mut name.volume)?;
            manager.unpublish(&name)?;
            await_end_of_right(&mut manager, wait)?;
            let json = json!({ "name": name.to_string(), "public": false });
            admin.print(&json, |_| say!("{name} is private"))
        }
        Command::List => admin.print(&manager.list_images()?, |images| {
            let row = |it: &ImageView| {
                [
                    it.name.clone(),
                    Size(it.size_bytes).to_string(),
                    date(it.taken_at_seconds),
                    (if it.is_being_copied {
                        "copying"
                    } else {
                        "ready"
                    })
                    .into(),
                ]
            };
            table(["NAME", "SIZE", "TAKEN", "STATE"], images.iter().map(row))
        }),
    }
}

fn check_is_copied(manager: &mut ManagerClient, name: &SnapshotName) -> Result<(), Error> {
    let images = manager.list_images()?;
    let refusal = match images.iter().find(|it| it.name == name.to_string()) {
        Some(image) if !image.is_being_copied => return Ok(()),
        Some(_) => Refusal::new(
            RefusalKind::Unavailable,
            format!("{name} is public, and is still being copied"),
        )
        .hint("the copy goes on, and waits while the disks are full; see `stonework image list`"),
        None => Refusal::new(
            RefusalKind::Overtaken,
            format!("{name} has been withdrawn, renamed or deleted meanwhile"),
        )
        .hint("see `stonework image list`"),
    };
    Err(refusal.into())
}
