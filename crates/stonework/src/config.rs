//! `stonework config check`: finds the mistakes in a configuration file before a restart does.

use std::ffi::CString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use nix::unistd::{Gid, ROOT, Uid, User, getgroups, initgroups, setegid, seteuid, setgroups};
use serde::Serialize;
use serde_json::{Value, json};
use stonework_control::{NodeConfig, beside, load_key, read_toml};

use crate::output::{self, say};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print JSON, with the settings as they are understood
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Check configuration files, and the keys and certificates that they name. This changes nothing,
    /// and uses no network
    Check {
        /// The files
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Whose files they are [default: judged by their settings]
        #[arg(long, value_enum)]
        role: Option<Role>,
    },
}

#[derive(Clone, Copy, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Role {
    Manager,
    Server,
    Gateway,
    Backup,
    /// Or a library client
    #[value(alias = "client")]
    Admin,
}

pub fn run(Arguments { command, json }: Arguments) -> Result<()> {
    let Command::Check { files, role } = command;
    let mut checked = Vec::new();
    for file in &files {
        let role = role.map_or_else(|| Role::of(file), Ok)?;
        let (shown, owner) = (file.display().to_string(), role.owner());
        let account = account_of(file)?;
        let owner = match &account {
            Some(user) => format!("{owner} that runs as {}", user.name),
            None => owner.into(),
        };
        let settings = (as_user(account.as_ref(), || role.check(file)))
            .with_context(|| format!("{owner} cannot use {shown}"))?;
        if !json {
            say!("{shown} is valid for {owner}");
        }
        checked.push(json!({ "file": shown, "role": role, "settings": settings }));
    }
    if json { output::json(&checked) } else { Ok(()) }
}

/// Root can read files that the node cannot. A node runs as the owner of its key, so root checks as that.
fn account_of(file: &Path) -> Result<Option<User>> {
    let table: toml::Table = read_toml(file)?;
    let key_file = table.get("key_file").and_then(|it| it.as_str());
    let metadata = key_file.and_then(|it| beside(file, it.as_ref()).metadata().ok());
    match metadata.map(|it| Uid::from_raw(it.uid())) {
        Some(owner) if Uid::effective().is_root() && !owner.is_root() => Ok(User::from_uid(owner)?),
        _ => Ok(None),
    }
}

fn as_user<T>(user: Option<&User>, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(user) = user else { return work() };
    let (group, groups) = (Gid::effective(), getgroups()?);
    initgroups(&CString::new(user.name.as_str())?, user.gid)?;
    setegid(user.gid)?;
    seteuid(user.uid)?;
    let outcome = work();
    seteuid(ROOT)?;
    setegid(group)?;
    setgroups(&groups)?;
    outcome
}

impl Role {
    fn of(file: &Path) -> Result<Self> {
        let table: toml::Table = read_toml(file)?;
        let has = |keys: &[&str]| keys.iter().any(|&key| table.contains_key(key));
        Ok(if has(&["admins", "web", "etcd"]) {
            Self::Manager
        } else if has(&["bucket", "secret_file"]) {
            Self::Backup
        } else if has(&["data_dir", "mount_point", "advertise", "store", "limits"]) {
            Self::Server
        } else if table
            .keys()
            .all(|key| key == "key_file" || key == "manager")
        {
            Self::Admin
        } else {
            Self::Gateway
        })
    }

    fn owner(self) -> &'static str {
        match self {
            Self::Manager => "a manager",
            Self::Server => "a server",
            Self::Gateway => "a gateway",
            Self::Backup => "the back-up service",
            Self::Admin => "an admin or a library client",
        }
    }

    /// Returns the settings.
    fn check(self, file: &Path) -> Result<Value> {
        let (settings, key_file) = match self {
            Self::Manager => {
                let config = stonework_manager::Config::load(file)?;
                config.check()?;
                (serde_json::to_value(&config)?, config.key_file)
            }
            Self::Server => {
                let config = stonework_server::Config::load(file)?;
                config.check()?;
                (serde_json::to_value(&config)?, config.key_file)
            }
            Self::Gateway => {
                let config = stonework_gateway::Config::load(file)?;
                config.check()?;
                (serde_json::to_value(&config)?, config.key_file)
            }
            Self::Backup => {
                let settings = crate::backup::Settings::load(file)?;
                settings.bucket()?;
                return Ok(serde_json::to_value(&settings)?);
            }
            Self::Admin => {
                let config = NodeConfig::load(file)?;
                (serde_json::to_value(&config)?, config.key_file)
            }
        };
        load_key(&key_file)?;
        Ok(settings)
    }
}
