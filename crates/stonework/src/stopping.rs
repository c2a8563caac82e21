//! `stonework server can-stop` and `server maintenance`, for an admin who means to stop some servers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{ManagerClient, Refusal, RefusalKind};
use stonework_manager_core::is_same_domain;

use crate::admin::Admin;
use crate::output::say;
use crate::progress::{Progress, follow_on};

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Selection {
    /// The servers, such as those of one machine
    names: Vec<String>,
    /// All the servers of this failure domain
    #[arg(long, visible_alias = "rack")]
    domain: Option<String>,
}

#[derive(Args)]
pub struct CanStop {
    #[command(flatten)]
    servers: Selection,
    /// How long to wait until they can be spared
    #[arg(long, value_name = "TIME", value_parser = parse_seconds, default_value_t = 0)]
    wait: u64,
}

#[derive(Subcommand)]
pub enum Maintenance {
    /// Begin or prolong the maintenance of servers, if they can safely be stopped now. The health
    /// still shows them as down, and a group that loses a further member replaces them after all
    Start {
        #[command(flatten)]
        can_stop: CanStop,
        /// The time after which the maintenance ends by itself
        #[arg(long = "for", value_name = "TIME", value_parser = parse_length, default_value = "1h")]
        seconds: u64,
    },
    /// End the maintenance of servers
    #[command(alias = "stop")]
    End(Selection),
}

fn parse_length(text: &str) -> Result<u64> {
    let seconds = parse_seconds(text)?;
    ensure!(
        seconds >= 60,
        "that is less than a minute: did you mean {0}m or {0}h?",
        seconds.max(1)
    );
    Ok(seconds)
}

impl Selection {
    fn names(self, manager: &mut ManagerClient) -> Result<Vec<String>> {
        let Some(domain) = self.domain else {
            return Ok(self.names);
        };
        let mut servers = manager.list_servers()?;
        servers.retain(|it| is_same_domain(&it.domain, &domain));
        ensure!(
            !servers.is_empty(),
            Refusal::new(RefusalKind::NotFound, format!("no server is in {domain:?}"))
                .hint("`stonework server list` shows the failure domains")
        );
        Ok(servers.into_iter().map(|it| it.name).collect())
    }
}

impl CanStop {
    /// Returns the servers' names, once they can be spared.
    fn wait(self, manager: &mut ManagerClient) -> Result<Vec<String>> {
        let (names, timeout) = (self.servers.names(manager)?, Duration::from_secs(self.wait));
        let show = |progress: &mut Progress, blockers: &str| progress.show(0, blockers);
        await_stoppable(manager, &names, timeout, &mut Progress::new(), show)?;
        Ok(names)
    }
}

/// Waits until the servers can be spared, and shows meanwhile why they cannot.
pub fn await_stoppable(
    manager: &mut ManagerClient,
    names: &[String],
    timeout: Duration,
    progress: &mut Progress,
    show: impl Fn(&mut Progress, &str),
) -> Result<()> {
    // A server that hangs still counts as up for some seconds, so only heartbeats sent since this
    // command began are believed. Servers send one every second.
    const REPORT_TIME: Duration = Duration::from_secs(3);
    let started = Instant::now();
    follow_on(progress, |progress| {
        let within = started.elapsed().min(REPORT_TIME);
        let blockers = manager.blockers_to_stopping(names, within)?.join(", ");
        if blockers.is_empty() {
            return Ok(Some(()));
        }
        let message = format!(
            "stopping {} now could stall guests: {blockers}",
            names.join(", ")
        );
        ensure!(
            started.elapsed() < timeout.max(REPORT_TIME),
            Refusal::new(RefusalKind::InUse, message).hint("give them time with --wait")
        );
        show(progress, &blockers);
        Ok(None)
    })
}

pub fn can_stop(admin: &Admin, manager: &mut ManagerClient, arguments: CanStop) -> Result<()> {
    let names = arguments.wait(manager)?;
    admin.print(&json!({ "names": names, "can_stop": true }), |_| {
        say!("{} can be stopped", names.join(", "))
    })
}

pub fn maintenance(admin: &Admin, manager: &mut ManagerClient, command: Maintenance) -> Result<()> {
    let (names, seconds) = match command {
        Maintenance::Start { can_stop, seconds } => (can_stop.wait(manager)?, seconds),
        Maintenance::End(servers) => (servers.names(manager)?, 0),
    };
    manager.set_maintenance(&names, seconds)?;

    let listed = names.join(", ");
    admin.print(
        &json!({ "names": names, "maintenance_seconds": seconds }),
        |_| match seconds {
            0 => say!("the maintenance of {listed} is over"),
            _ => {
                say!("{listed} can be stopped, and will be waited for during the next {seconds} s")
            }
        },
    )
}
