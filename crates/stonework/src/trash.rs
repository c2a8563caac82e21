//! `stonework volume delete` and `stonework trash`: deletes volumes, brings them back, and purges them.

use anyhow::{Result, bail};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{ManagerClient, Refusal, RefusalKind, Size, TrashView, name};
use stonework_map::VolumeId;

use crate::admin::Admin;
use crate::output::{date, say, table};
use crate::prompt::Prompt;
use crate::subject;
use crate::volume::{self, await_confirmation};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// List the deleted volumes that can be restored
    #[command(visible_alias = "ls")]
    List,
    /// Bring a deleted volume back, with its snapshots. It is detached
    Restore {
        /// The name that it had; NAME=ID if several had it
        name: String,
        /// The name that it gets [default: the one that it had]
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
        /// How long to wait for the servers to confirm that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// Destroy a deleted volume and all its data now
    #[command(group(ArgGroup::new("volumes").required(true)))]
    Purge {
        /// The name that it had and its id, as `stonework trash list` shows them
        #[arg(group = "volumes", value_name = "NAME=ID")]
        name: Option<String>,
        /// All that are in the trash
        #[arg(long, group = "volumes")]
        all: bool,
        #[command(flatten)]
        prompt: Prompt,
        /// How long to wait for the servers to confirm that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
}

#[derive(Args)]
pub struct Delete {
    /// The volume
    name: String,
    /// Delete it even if it is attached
    #[arg(long)]
    force: bool,
    /// Destroy it and all its data at once, so that it cannot come back
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    prompt: Prompt,
    /// How long to wait for the servers to confirm that; 0 does not wait
    #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
    wait: u64,
}

pub fn run(Arguments { command, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    match command {
        Command::List => admin.print(&manager.list_trash()?, |all| {
            let headings = [
                "NAME",
                "ID",
                "SIZE",
                "STORED",
                "SNAPSHOTS",
                "DELETED",
                "KEPT UNTIL",
            ];
            table(headings, all.iter().map(row))
        }),
        Command::Restore {
            name,
            new_name,
            wait,
        } => {
            let (name, id) = find(&mut manager, name)?;
            let volume = manager.restore_volume(id, &new_name.unwrap_or(name))?;
            await_confirmation(wait, || manager.check_settings(&volume, false))?;
            admin.print(&volume, |it| {
                say!("restored {}: {}", it.name, volume::describe(it))
            })
        }
        Command::Purge {
            name, prompt, wait, ..
        } => {
            let is_all = name.is_none();
            let meant = match name {
                Some(name) => vec![find_by_id(&mut manager, name)?],
                None => {
                    Vec::from_iter(manager.list_trash()?.into_iter().map(|it| (it.name, it.id)))
                }
            };
            let what = match &meant[..] {
                [(name, _)] => name.clone(),
                all => format!("{} volumes", all.len()),
            };
            prompt.confirm(&admin, &format!("Destroy {what} for good?"))?;
            for &(_, id) in &meant {
                match manager.purge_trashed(id) {
                    // The manager may purge one of many by itself.
                    Err(error)
                        if is_all
                            && error.refusal().is_some()
                            && manager.show_trashed(id)?.is_none() => {}
                    outcome => outcome?,
                }
            }
            for &(_, id) in &meant {
                await_confirmation(wait, || manager.check_deletion(id))?;
            }
            let purged = meant
                .iter()
                .map(|(name, id)| json!({ "name": name, "id": id }));
            admin.print(&Vec::from_iter(purged), |_| say!("purged {what}"))
        }
    }
}

/// The volume that a name alone means may be purged already, and have left an older namesake.
fn find_by_id(manager: &mut ManagerClient, name: String) -> Result<(String, VolumeId)> {
    if !name.contains('=') {
        let bearers = manager
            .list_trash()?
            .into_iter()
            .filter(|it| it.name == name);
        let bearers =
            bearers.map(|it| format!("{name}={}, deleted {}", it.id, date(it.deleted_at_seconds)));
        if let bearers @ [_, ..] = &Vec::from_iter(bearers)[..] {
            let message = "a name alone purges nothing from the trash";
            let hint = format!(
                "add the id of the one that you mean: {}",
                bearers.join("; ")
            );
            bail!(Refusal::new(RefusalKind::Invalid, message).hint(hint));
        }
        bail!(not_in_trash(&name));
    }
    find(manager, name)
}

fn not_in_trash(name: &str) -> Refusal {
    let message = format!("the trash has no volume named {}", name::quoted(name));
    Refusal::new(RefusalKind::NotFound, message).hint("`stonework trash list` shows them all")
}

/// What `NAME` or `NAME=ID` means. With its id, a volume may have left the trash, which the manager then says.
fn find(manager: &mut ManagerClient, mut name: String) -> Result<(String, VolumeId)> {
    if let Some(id) = subject::take_id(&mut name)? {
        if let Some(other) = manager.show_trashed(id)?.filter(|it| it.name != name) {
            let message = format!("the volume with the id {id} was named {}", other.name);
            bail!(Refusal::new(RefusalKind::Overtaken, message).hint("see `stonework trash list`"));
        }
        return Ok((name, id));
    }
    let mut bearers = manager.list_trash()?;
    bearers.retain(|it| it.name == name);
    bail!(match &bearers[..] {
        [only] => return Ok((name, only.id)),
        [] => not_in_trash(&name),
        [.., last] => {
            let message = format!("{} volumes in the trash were named {name}", bearers.len());
            Refusal::new(RefusalKind::Invalid, message).hint(format!(
                "add the id from `stonework trash list`, as in {name}={}",
                last.id
            ))
        }
    })
}

fn row(volume: &TrashView) -> [String; 7] {
    [
        volume.name.clone(),
        volume.id.to_string(),
        Size(volume.size_bytes).to_string(),
        Size(volume.stored_bytes).rounded(),
        volume.snapshots.to_string(),
        date(volume.deleted_at_seconds),
        date(volume.purge_at_seconds),
    ]
}

pub fn delete(admin: &Admin, manager: &mut ManagerClient, mut delete: Delete) -> Result<()> {
    let id = match trashed_subject(manager, &delete)? {
        Some((name, id)) => {
            delete
                .prompt
                .confirm(admin, &format!("Destroy {name} for good?"))?;
            delete.name = name;
            manager.purge_trashed(id).map(|()| id)?
        }
        None => {
            subject::check_not_deleted(manager, &delete.name)?;
            subject::keep_to(manager, &mut delete.name)?;
            if delete.prompt.is_wanted(admin) {
                ask_before_deleting(admin, manager, &delete)?;
            }
            match delete.purge {
                true => manager.purge_volume(&delete.name, delete.force)?,
                false => manager.delete_volume(&delete.name, delete.force)?,
            }
        }
    };
    let Delete { name, wait, .. } = delete;
    await_confirmation(wait, || manager.check_deletion(id))?;

    // The deletion holds, so a manager that is away for this last look must not make it fail.
    let trashed = manager.show_trashed(id);
    admin.print(
        &json!({ "name": name, "deleted": true }),
        |_| match trashed {
            Ok(Some(it)) => say!(
                "deleted {name}; `stonework trash restore {name}={id}` brings it back until {}",
                date(it.purge_at_seconds)
            ),
            Ok(None) => say!("deleted {name} for good"),
            Err(_) => say!("deleted {name}"),
        },
    )
}

/// `NAME=ID` with `--purge` is not done already while that volume is in the trash.
fn trashed_subject(
    manager: &mut ManagerClient,
    delete: &Delete,
) -> Result<Option<(String, VolumeId)>> {
    match subject::take_id(&mut delete.name.clone())? {
        Some(id) if delete.purge && manager.show_trashed(id)?.is_some() => {
            find(manager, delete.name.clone()).map(Some)
        }
        _ => Ok(None),
    }
}

/// Asks nothing about a volume that has never been opened, or whose deletion will be refused.
fn ask_before_deleting(admin: &Admin, manager: &mut ManagerClient, delete: &Delete) -> Result<()> {
    let Delete { name, prompt, .. } = delete;
    let volume = match manager.show_volume(name) {
        Err(error) if error.refusal() == Some(RefusalKind::NotFound) => return Ok(()),
        result => result?,
    };
    let data = match volume.usage.used_bytes {
        _ if !volume.attachments.is_empty() && !delete.force => return Ok(()),
        0 if volume.generation == 1 && volume.attachments.is_empty() => return Ok(()),
        // The latest writes are not counted yet.
        0 => "any data in it".into(),
        bytes => format!("its {} of data", Size(bytes).rounded()),
    };
    prompt.confirm(
        admin,
        &match delete.purge {
            true => format!("Destroy {name} and {data} for good?"),
            false => format!("Delete {name} and {data}? The trash keeps it while there is room."),
        },
    )?;
    manager.keep_to(&volume);
    Ok(())
}
