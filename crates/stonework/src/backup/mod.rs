//! `stonework backup`: volumes' back-ups in an S3 bucket. The bucket's format is `stonework-backup`'s.

mod choice;
mod listing;
mod restore;
mod service;
mod settings;
mod take;
mod turn;

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_backup::{Error, Manifest, Repository, Secret};
use stonework_control::{BackupView, ManagerClient, NodeConfig, Size, create_file};
use stonework_map::{Code, VolumeId};

use self::choice::{Choice, Subject};
use self::listing::Listed;
use self::service::Service;
pub use self::settings::Settings;
use self::take::Backup;
use self::turn::Turn;
use crate::admin::Admin;
use crate::image::{identity, with_monitor};
use crate::output::say;
use crate::prompt::Prompt;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The file that names the bucket, its secret and the schedule
    #[arg(
        long,
        env = "STONEWORK_BACKUP_CONFIG",
        value_name = "FILE",
        default_value = "/etc/stonework/backup.toml",
        global = true,
        display_order = 99
    )]
    backup_config: PathBuf,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Make the secret, unless its file exists, and prepare the bucket
    Init,
    /// Back a volume up now, and prune its older back-ups. The guest carries on
    Create {
        /// The volume
        volume: String,
        /// Store all its data, and not only what has changed since its last back-up
        #[arg(long)]
        full: bool,
    },
    /// Back volumes up by the schedule and for the API, until SIGTERM
    Serve,
    /// Show what the manager knows of each volume's back-ups
    Status,
    /// List the back-ups in the bucket. This needs no cluster
    #[command(visible_alias = "ls")]
    List {
        /// Only those under this volume's name
        volume: Option<String>,
    },
    /// Read a back-up to its end, and check it. This needs no cluster
    Verify(Choice),
    /// Make a new volume of a back-up
    Restore {
        #[command(flatten)]
        choice: Choice,
        /// The new volume's name [default: the old one's]
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
        /// The new volume's erasure code [default: as for `volume create`]
        #[arg(long)]
        code: Option<Code>,
    },
    /// Delete the back-ups that the schedule no longer keeps. This needs no cluster
    Prune {
        /// Only those under this volume's name
        volume: Option<String>,
    },
    /// Delete all back-ups under a volume's name, for good. This needs no cluster
    #[command(visible_alias = "rm")]
    Delete {
        /// The name, or NAME=ID for only one of the volumes that have had it
        volume: String,
        /// Only those of other volumes than the newest back-up's, or than NAME=ID
        #[arg(long)]
        former: bool,
        #[command(flatten)]
        prompt: Prompt,
    },
}

impl Arguments {
    pub fn runs_service(&self) -> bool {
        matches!(self.command, Command::Serve)
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let admin = &arguments.admin;
    let settings = || Settings::load(&arguments.backup_config);
    match arguments.command {
        Command::Init => init(admin, &settings()?),
        Command::Create { volume, full } => create(admin, &settings()?, volume, full),
        Command::Serve => {
            let (is_stopping, settings) = (crate::roles::prepare()?, settings()?);
            let service = Service {
                config: &admin.load()?,
                settings: &settings,
                repository: &settings.open()?,
                is_stopping: &is_stopping,
            };
            service.run()
        }
        Command::Status => listing::status(admin),
        Command::List { volume } => {
            listing::list(admin, &listing::series(&settings()?.open()?, volume)?)
        }
        Command::Verify(choice) => verify(admin, &settings()?.open()?, choice),
        Command::Restore {
            choice,
            new_name,
            code,
        } => restore(admin, &settings()?.open()?, choice, new_name, code),
        Command::Prune { volume } => prune(admin, &settings()?, volume),
        Command::Delete {
            volume,
            former,
            prompt,
        } => delete(admin, &settings()?.open()?, volume, former, &prompt),
    }
}

fn init(admin: &Admin, settings: &Settings) -> Result<()> {
    let path = &settings.secret_file;
    if !path.try_exists()? {
        let secret = Secret::generate();
        match Repository::open(settings.bucket_with(secret.clone())?) {
            Err(Error::NotPrepared) => {}
            opened => {
                drop(opened.with_context(|| format!("no secret was made in {}", path.display()))?)
            }
        }
        (create_file(path, secret.to_text().as_bytes(), 0o600))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }

    Repository::prepare(settings.bucket()?)?;
    admin.print(&json!({ "secret_file": path.display().to_string() }), |_| {
        say!(
            "the bucket is ready\nkeep a copy of {} at another site: nothing can be restored without it",
            path.display()
        )
    })
}

fn create(admin: &Admin, settings: &Settings, mut name: String, is_full: bool) -> Result<()> {
    let mut manager = admin.connect()?;
    crate::subject::keep_to(&mut manager, &mut name)?;
    stonework_control::name::check_volume(&name)?;
    let (volume, scheduled) = (
        manager.show_volume(&name)?,
        manager.show_backups(&name)?.every_seconds,
    );
    let backup = Backup {
        volume: &volume,
        config: &admin.load()?,
        repository: &settings.open()?,
        is_full,
        retention: settings.retention_of(&name),
        turn: Turn::new(),
        // A file with another schedule than the service's is for another bucket.
        is_noted: scheduled.is_none()
            || scheduled == settings.rule_for(&name).and_then(|it| it.every),
    };

    let manifest = with_monitor(Some(backup.volume.clone()), |mut it| backup.run(&mut it))?;
    admin.print(&Listed::new(&manifest, true), |it| {
        let stored = Size(it.stored_bytes).rounded();
        say!(
            "made back-up {} of {name}: {}, {stored}",
            it.number,
            it.kind()
        )
    })
}

fn verify(admin: &Admin, repository: &Repository, choice: Choice) -> Result<()> {
    let subject = choice.subject()?;
    let (volume, series) = (&subject.name, repository.series(&subject.name)?);
    let backup = subject.find(&series)?;
    let read = Size(restore::verify(repository, &series, backup)?).rounded();
    admin.print(&Listed::new(backup, true), |it| {
        say!(
            "back-up {} of {volume}, of {}, is whole: {read} checked",
            it.number,
            it.time()
        )
    })
}

fn restore(
    admin: &Admin,
    repository: &Repository,
    choice: Choice,
    new_name: Option<String>,
    code: Option<Code>,
) -> Result<()> {
    let (subject, config) = (choice.subject()?, admin.load()?);
    // These come first, so that the bucket must have what they tell of.
    let mut manager = admin.connect()?;
    let notes = manager.list_backups(false)?;
    let series = repository.series(&subject.name)?;
    let backup = subject.find(&series)?;
    if subject.number.is_none()
        && backup.disk.cluster == config.manager.key.0
        && let Some(notes) = notes_of(backup, notes, (&mut manager, &config), repository)?
    {
        choice::check_is_newest(backup, &notes)?;
    }
    let name = new_name.unwrap_or(subject.name);
    let import = restore::import_of(repository, (&series, backup), name.clone(), code)?;

    with_monitor(None, |monitor| import.run(&config, monitor))?;
    admin.print(&Listed::new(backup, true), |it| {
        say!(
            "restored back-up {} of {}, of {}, as {name}",
            it.number,
            it.volume,
            it.time()
        )
    })
}

/// The manager's notes of the back-up's volume, whatever its name is now, unless they are of another series.
fn notes_of(
    backup: &Manifest,
    live: Vec<BackupView>,
    (manager, config): (&mut ManagerClient, &NodeConfig),
    repository: &Repository,
) -> Result<Option<BackupView>> {
    let id = VolumeId(backup.disk.id);
    let notes = match live.into_iter().find(|it| it.id == id) {
        Some(notes) => {
            // A later back-up to this bucket would have deleted this one's snapshot, so the notes are of another.
            let snapshots = manager.list_snapshots(&notes.volume)?;
            let is_kept = |it| identity(&config.manager.key, it) == backup.disk.snapshot;
            (!snapshots.iter().any(is_kept)).then_some(notes)
        }
        None => manager.show_trashed_backups(id)?,
    };

    if let Some(notes) = notes.as_ref().filter(|it| it.volume != backup.disk.name) {
        let is_noted = |it: &Manifest| {
            it.disk.volume() == backup.disk.volume() && notes.last == Some(take::last(it))
        };
        if repository.series(&notes.volume)?.backups().any(is_noted) {
            return Ok(None);
        }
    }
    Ok(notes)
}

fn prune(admin: &Admin, settings: &Settings, volume: Option<String>) -> Result<()> {
    let (repository, mut count) = (settings.open()?, 0);
    for series in listing::series(&repository, volume)? {
        if let Some(backup) = series.backups().next() {
            let retention = settings.retention_of(&backup.disk.name);
            count += repository.prune(&series, retention, now_seconds())?;
        }
    }
    admin.print(&json!({ "deleted": count }), |_| {
        say!("back-ups deleted: {count}")
    })
}

fn delete(
    admin: &Admin,
    repository: &Repository,
    volume: String,
    only_former: bool,
    prompt: &Prompt,
) -> Result<()> {
    let subject = Subject::parse(volume)?;
    let series = repository.series(&subject.name)?;
    let meant = match subject.id {
        Some(_) => subject.newest_of_one_volume(&series)?,
        None => series.backups().next_back(),
    };
    let meant = meant.map(|it| it.disk.volume());
    let deletion = match (only_former, subject.id) {
        (false, None) => series.everything(),
        // A killed deletion may have left nothing of the volume that counts as a back-up.
        (false, Some(id)) => series
            .those(|it| meant.map_or(it.disk.id == id.0, |meant| it.disk.volume() == meant))?,
        (true, _) => series.those(|it| meant.is_some_and(|meant| it.disk.volume() != meant))?,
    };

    let (count, name) = (deletion.backups().count(), &subject.name);
    let volumes = match count {
        0 => String::new(),
        _ => format!(" ({})", choice::describe(deletion.backups())),
    };
    prompt.confirm(
        admin,
        &format!("Destroy {count} back-ups of {name} for good{volumes}?"),
    )?;
    repository.delete(deletion)?;
    admin.print(&json!({ "deleted": count }), |_| {
        say!("back-ups deleted: {count}")
    })
}

fn now_seconds() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs())
}
