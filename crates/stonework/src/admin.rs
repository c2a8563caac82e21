//! The options of every command that talks to the manager.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use stonework_control::{ManagerClient, NodeConfig};

use crate::output;

const ADMIN_CONFIG: &str = "/etc/stonework/admin.toml";

#[derive(Args)]
pub struct Admin {
    /// An admin's configuration file, which names the admin's key and the manager [default:
    /// /etc/stonework/admin.toml]
    #[arg(
        long,
        env = "STONEWORK_CONFIG",
        value_name = "FILE",
        global = true,
        display_order = 100
    )]
    config: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true, display_order = 101)]
    pub json: bool,
}

impl Admin {
    /// For `stonework server` and `manager`, whose `--config` names either an admin's file or the
    /// file of a node to run. Only an admin's file may come from the environment, so those commands
    /// cannot let clap read the variable.
    pub fn new(config: Option<PathBuf>, json: bool) -> Self {
        Self {
            config: config.or_else(|| std::env::var_os("STONEWORK_CONFIG").map(Into::into)),
            json,
        }
    }

    pub fn connect(&self) -> Result<ManagerClient> {
        Ok(self.load()?.client()?)
    }

    pub fn load(&self) -> Result<NodeConfig> {
        Ok(NodeConfig::load(self.path()?)?)
    }

    pub fn path(&self) -> Result<&Path> {
        self.config.as_deref().or(Some(Path::new(ADMIN_CONFIG)).filter(|path| path.exists())).context(
            "this command needs an admin's configuration file\n\
             hint: run `stonework init` or `join` here, pass --config, or set STONEWORK_CONFIG; a dev cluster's is dev-cluster/admin.toml",
        )
    }

    /// Prints `value` as JSON under `--json`, and otherwise with `print_text`.
    pub fn print<T: Serialize>(&self, value: &T, print_text: impl FnOnce(&T)) -> Result<()> {
        if self.json {
            return output::json(value);
        }
        print_text(value);
        Ok(())
    }
}
