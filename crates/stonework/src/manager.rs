//! `stonework manager`. With a subcommand, it backs up, restores or migrates the manager's state.
//! With only `--config`, it runs a manager in the foreground.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{
    Error, ManagerClient, NodeConfig, Recovered, RefusalKind, Waiting, load_key,
};
use stonework_manager::{Config, Contents};
use stonework_map::VolumeId;

use crate::admin::Admin;
use crate::output::say;
use crate::roles;

#[derive(Args)]
#[command(arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The manager's configuration file; without a subcommand, that manager is run. `resume`,
    /// `confirm` and `rename` take an admin's file instead [env: STONEWORK_CONFIG]
    #[arg(long, value_name = "FILE", global = true, display_order = 100)]
    config: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true, display_order = 101)]
    json: bool,
}

impl Arguments {
    pub fn runs_node(&self) -> bool {
        self.command.is_none()
    }
}

#[derive(Subcommand)]
enum Command {
    /// Write the manager's state and private key to a file, whether or not the manager is running
    Backup {
        /// The back-up. Whoever can read it can take over the cluster
        file: PathBuf,
    },
    /// Put a back-up into an empty database, and its key into the key file
    Restore {
        /// The back-up
        file: PathBuf,
    },
    /// Let a manager that was restored, or found its state out of date, make changes again
    Resume {
        /// Resume even if some servers have not sent their records by the end of the wait
        #[arg(long)]
        force: bool,
        /// The manager's private key, which vouches for this admin. Without it, most servers must
        /// have reported, since only they can tell whether an admin is revoked
        #[arg(long, value_name = "FILE")]
        manager_key: Option<PathBuf>,
        /// How long to wait for the servers' records
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// After a restore, say which volume a name means. Until then, commands refuse the name
    Confirm {
        /// A volume's name, and the id that you expect it to have. `volume show` prints the id
        #[arg(required = true, value_name = "NAME=ID", value_parser = crate::subject::parse_name_and_id)]
        volumes: Vec<(String, VolumeId)>,
    },
    /// Give its name back to a volume, a server or a node that was made after the back-up
    Rename {
        /// Its present name, which begins with `recovered-`
        old: String,
        /// Its new name
        new: String,
        /// A server's failure domain [default: the one that it has shown, or else one of its own]
        #[arg(long, visible_alias = "rack")]
        domain: Option<String>,
    },
    /// Move a stopped manager's embedded database to the etcd that its configuration names
    Migrate,
}

pub fn run(
    Arguments {
        command,
        config,
        json,
    }: Arguments,
) -> Result<()> {
    let manager_file = config.clone().context(
        "this needs the manager's configuration file\n\
         hint: pass --config; `stonework init` writes /etc/stonework/manager.toml",
    );
    let admin = Admin::new(config, json);
    match command {
        None => roles::run_manager(&manager_file?),
        Some(Command::Backup { file }) => {
            let contents = stonework_manager::back_up(&Config::load(&manager_file?)?, &file)?;
            admin.print(&contents, |contents| {
                say!(
                    "backed up {}, and the key, to {}",
                    describe(contents),
                    file.display()
                )
            })
        }
        Some(Command::Restore { file }) => {
            let config = Config::load(&manager_file?)?;
            if config.etcd.is_none() {
                crate::setup::prepare_restore(&config.data_dir, &config.key_file)?;
            }
            let contents = stonework_manager::restore(&config, &file)?;
            crate::setup::hand_over_restored(&config.data_dir, &config.key_file)?;
            let next = "start the manager, and then run `stonework manager resume`";
            admin.print(&contents, |contents| {
                say!("restored {}\nnext: {next}", describe(contents))
            })
        }
        Some(Command::Migrate) => {
            let contents = stonework_manager::migrate(&Config::load(&manager_file?)?)?;
            admin.print(&contents, |contents| {
                say!("moved {} to etcd", describe(contents))
            })
        }
        Some(Command::Resume {
            force,
            manager_key,
            wait,
        }) => {
            if let Some(file) = manager_key {
                let NodeConfig { key_file, manager } = admin.load()?;
                ManagerClient::new(load_key(&file)?, manager)
                    .vouch_for(load_key(&key_file)?.public())?;
            }
            admin.print(&resume(&mut admin.connect()?, force, wait)?, show)
        }
        Some(Command::Confirm { volumes }) => {
            let mut manager = admin.connect()?;
            for (name, id) in &volumes {
                manager.confirm_name(name, *id)?;
            }
            let names: Vec<_> = volumes.into_iter().map(|(name, _)| name).collect();
            admin.print(&json!({ "confirmed": names }), |_| {
                say!("confirmed {}", names.join(", "))
            })
        }
        Some(Command::Rename { old, new, domain }) => {
            admin.connect()?.rename(&old, &new, domain.as_deref())?;
            admin.print(&json!({ "old": old, "name": new }), |_| {
                say!("{old} is now {new}")
            })
        }
    }
}

fn describe(contents: &Contents) -> String {
    let count = |number, noun| format!("{number} {noun}{}", if number == 1 { "" } else { "s" });
    format!(
        "the state of {} and {}",
        count(contents.servers, "server"),
        count(contents.volumes, "volume")
    )
}

fn resume(manager: &mut ManagerClient, force: bool, wait_seconds: u64) -> Result<Recovered> {
    let started = Instant::now();
    let waiting = Waiting::because("the servers and hosts have yet to report");
    loop {
        let is_last = started.elapsed().as_secs() >= wait_seconds;
        match manager.resume(force && is_last) {
            Err(error) if error.refusal() == Some(RefusalKind::Unavailable) && !is_last => {
                waiting.update(error)
            }
            // The manager has usually been started just before.
            Err(error @ Error::Unreachable { .. }) if !is_last => waiting.update(error),
            // Force also lets in the empty disks that wait, even if no recovery needs it.
            Ok(_) if force && !is_last => return Ok(manager.resume(true)?),
            outcome => return Ok(outcome?),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn show(recovered: &Recovered) {
    say!("the manager makes changes again");
    let unnamed = [
        &recovered.unnamed_volumes,
        &recovered.unnamed_servers,
        &recovered.unnamed_nodes,
    ];
    for name in unnamed.into_iter().flatten() {
        say!("{name} has lost its name: see `stonework manager rename --help`");
    }
    for name in &recovered.unnamed_servers {
        say!(
            "{name} may have lost its rack too: check `stonework server list`, and rename it with --rack"
        );
    }
    for name in &recovered.unheard_servers {
        say!("{name} has not sent its records, and will when it is back");
    }
    say!(
        "commands refuse a volume's name until you confirm it: see `stonework manager confirm --help`"
    );
    say!(
        "revoked keys stay revoked; but if any node or admin was only removed after the back-up, \
         remove it again"
    );
}
