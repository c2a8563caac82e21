//! `stonework server`. With a subcommand, it manages a cluster's servers. With only `--config`, it
//! runs one server in the foreground.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::{Error, ManagerClient, RefusalKind, ServerState, ServerView, Size};
use stonework_map::PublicKey;

use crate::admin::Admin;
use crate::output::{say, table};
use crate::progress::follow;
use crate::volume::await_end_of_right;
use crate::{roles, stopping};

/// A server that is kept out reports twice a second.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
#[command(arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// Without a subcommand, the configuration file of a server to run. With one, an admin's file
    /// [env: STONEWORK_CONFIG]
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
    /// Register a server by its key, instead of `token` and `join`. It takes its share of the data
    /// once it runs
    Add {
        /// The server's name
        name: String,
        /// Its public key, as `stonework key generate` printed it
        #[arg(long)]
        key: PublicKey,
        /// Its failure domain, such as a rack. No group has two servers in one [default: a domain
        /// of its own]
        #[arg(long, visible_alias = "rack")]
        domain: Option<String>,
    },
    /// List the servers
    List,
    /// Move all of a server's data to other servers, and wait until that is done. The move goes on
    /// if this command is interrupted
    Drain {
        /// The server
        name: String,
        /// Return at once; `stonework status` shows the progress
        #[arg(long)]
        no_wait: bool,
        /// Stop draining the server, and let it take its share of the data again. This also accepts
        /// its present size, if it has shrunk
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
    },
    /// Succeed only if these servers can safely be stopped together now, because all other members
    /// of their groups are up, are in sync and have room
    CanStop(stopping::CanStop),
    /// Say that servers will be down for a while, so that they are not replaced meanwhile
    #[command(subcommand)]
    Maintenance(stopping::Maintenance),
    /// Correct the failure domain of servers. A group that then has two members in one domain
    /// replaces one of them
    #[command(alias = "set-rack")]
    Move {
        /// The servers, such as those of one machine
        #[arg(required = true)]
        names: Vec<String>,
        /// The failure domain that they are in, such as a rack
        #[arg(long, visible_alias = "rack")]
        domain: String,
    },
    /// State how much disk servers have been given. One that alone claims much less then counts as
    /// faulty, and its groups write past it
    SetSize {
        /// The servers
        #[arg(required = true)]
        names: Vec<String>,
        /// The size of each one's file system as `df -h` shows it, or its `store.capacity_bytes`
        #[arg(long)]
        size: Size,
    },
    /// Let servers go on with the blank or old disks that `stonework status` says are kept out.
    ///
    /// Use this only if their former disks are lost for good. Those lack all later writes, so putting
    /// several of them back would lose these
    AcceptDisk {
        /// The servers
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Forget a server that has been drained or replaced, once every client has heard of that. The
    /// server then destroys its key
    Remove {
        /// The server
        name: String,
        /// The server is gone for good: rebuild its data on other servers now, and forget it when
        /// that is done, without waiting for clients.
        ///
        /// If a volume's log has lost more than f servers, its last writes are taken from
        /// the remaining ones, which is safe only if none of those lies
        #[arg(long)]
        force: bool,
        /// Wait until the server is replaced and forgotten. That work goes on if this command is
        /// interrupted
        #[arg(long, requires = "force")]
        wait: bool,
    },
}

pub fn run(
    Arguments {
        command,
        config,
        json,
    }: Arguments,
) -> Result<()> {
    let Some(command) = command else {
        let config = config.context(
            "there is nothing to do\nhint: pass --config to run a server, or see --help",
        )?;
        return roles::run_server(&config);
    };
    let admin = Admin::new(config, json);
    let mut manager = admin.connect()?;
    match command {
        Command::Add { name, key, domain } => {
            let server = manager.add_server(&name, key, domain.as_ref().unwrap_or(&name))?;
            admin.print(&server, |server| {
                say!("added {name} in the failure domain {}", server.domain)
            })
        }
        Command::List => admin.print(&manager.list_servers()?, |servers| list(servers)),
        Command::Drain {
            name, cancel: true, ..
        } => {
            let server = manager.drain_server(&name, false)?;
            await_end_of_right(&mut manager, 60)?;
            admin.print(&server, |_| say!("{name} takes its share again"))
        }
        Command::Drain {
            name,
            no_wait: true,
            ..
        } => admin.print(&manager.drain_server(&name, true)?, |server| {
            say!("{name} is {}", server.state);
            server
                .blocked
                .iter()
                .for_each(|reason| say!("it has to wait: {reason}"));
        }),
        Command::Drain { name, .. } => admin.print(&drain(&mut manager, &name)?, |_| {
            say!("{name} is drained, and can be removed")
        }),
        Command::CanStop(arguments) => stopping::can_stop(&admin, &mut manager, arguments),
        Command::Maintenance(command) => stopping::maintenance(&admin, &mut manager, command),
        Command::Move { names, domain } => {
            manager.move_servers(&names, &domain)?;
            let mut servers = manager.list_servers()?;
            servers.retain(|it| names.contains(&it.name));
            admin.print(&servers, |servers| {
                for server in servers {
                    say!("{} is in the failure domain {}", server.name, server.domain);
                }
                say!("`stonework status --wait-ok 10m` waits for any data that has to move");
            })
        }
        Command::SetSize { names, size } => {
            manager.state_size(&names, size.0)?;
            let mut servers = manager.list_servers()?;
            servers.retain(|it| names.contains(&it.name));
            admin.print(&servers, |servers| {
                for server in servers {
                    let claimed = Size(server.used_bytes.saturating_add(server.free_bytes));
                    match server.up {
                        true => say!(
                            "{} should have {size}, and claims {}",
                            server.name,
                            claimed.rounded()
                        ),
                        false => say!("{} should have {size}, and is down", server.name),
                    }
                }
            })
        }
        Command::AcceptDisk { names } => admin.print(&accept_disks(&mut manager, &names)?, |_| {
            say!("accepted the present disks of {}", names.join(", "));
            say!("do not put their former disks back; `stonework status --wait-ok 10m` waits for the rebuild");
        }),
        Command::Remove { name, force, wait } => {
            remove(&mut manager, &name, force)?;
            if wait {
                follow_departure(&mut manager, &name)?;
            }
            // `force` is for when servers are away.
            await_end_of_right(&mut manager, if force { 0 } else { 60 })?;
            let removed = manager
                .list_servers()?
                .iter()
                .all(|server| server.name != name);
            admin.print(
                &json!({ "name": name, "removed": removed }),
                |_| match removed {
                    true => say!(
                        "removed {name}; it destroys its key when it next reaches the manager, \
                         and if it cannot, shred its key file"
                    ),
                    false => {
                        say!(
                            "{name} is being replaced, and will then be removed; \
                     `stonework status` shows the progress\n\
                             where a log has lost more than f servers, its last writes are safe only if \
                             none of the others lies"
                        )
                    }
                },
            )
        }
    }
}

/// The manager keeps the word only in memory, and only for the servers' present runs. So this waits until it has acted.
fn accept_disks(manager: &mut ManagerClient, names: &[String]) -> Result<Vec<ServerView>> {
    manager.accept_disks(names)?;
    let started = Instant::now();
    follow(|_| {
        let mut servers = manager.list_servers()?;
        servers.retain(|it| names.contains(&it.name));
        let Some(down) = servers.iter().find(|it| !it.up) else {
            return Ok(Some(servers));
        };
        ensure!(
            started.elapsed() < ACCEPTANCE_TIMEOUT,
            "{} has not come up\nhint: see `stonework status`; if it or the manager has restarted, run this again",
            down.name
        );
        Ok(None)
    })
}

/// Asks again for as long as some client has yet to hear that the server has left.
fn remove(manager: &mut ManagerClient, name: &str, force: bool) -> Result<()> {
    follow(|progress| match manager.remove_server(name, force) {
        Err(Error::Refused(refusal)) if refusal.kind == RefusalKind::OldRecords => {
            let hint = refusal.hint.unwrap_or_default();
            progress.show(0, &format!("{}; {hint}", refusal.message));
            Ok(None)
        }
        // The request may have got through, so it is not repeated.
        Err(error @ Error::Unreachable { .. }) => bail!("{error}"),
        result => Ok(Some(result?)),
    })
}

fn drain(manager: &mut ManagerClient, name: &str) -> Result<ServerView> {
    manager.drain_server(name, true)?;
    follow_departure(manager, name)?.with_context(|| format!("someone else has removed {name}"))
}

/// Waits until a server holds no data. Returns the server, or `None` if the manager has forgotten
/// it.
fn follow_departure(manager: &mut ManagerClient, name: &str) -> Result<Option<ServerView>> {
    let mut initial_groups = None;
    follow(|progress| {
        let Some(server) = manager
            .list_servers()?
            .into_iter()
            .find(|server| server.name == name)
        else {
            return Ok(Some(None));
        };
        ensure!(
            server.state != ServerState::Active,
            "someone else has put {name} back in service"
        );
        let left = server.groups + server.source_groups;
        let initial_groups = *initial_groups.get_or_insert(left.max(1));
        let moves = manager.status()?.moves;
        let moving = moves
            .iter()
            .filter(|moved| moved.from == name)
            .map(|moved| u32::from(moved.progress_permille));
        let permille =
            (initial_groups.saturating_sub(left) * 1000 + moving.sum::<u32>()) / initial_groups;
        let reason = server
            .blocked
            .as_ref()
            .map_or(String::new(), |reason| format!("; waiting: {reason}"));
        progress.show(
            permille.min(1000) as u16,
            &format!("{left} of {initial_groups} groups left{reason}"),
        );
        Ok((server.state == ServerState::Drained).then_some(Some(server)))
    })
}

fn list(servers: &[ServerView]) {
    table(
        [
            "NAME", "DOMAIN", "ADDRESS", "STATE", "GROUPS", "IN-SYNC", "USED", "FREE", "RELEASE",
        ],
        servers.iter().map(row),
    );
    for server in servers {
        server
            .blocked
            .iter()
            .for_each(|reason| say!("{} cannot be replaced yet: {reason}", server.name));
    }
}

fn row(server: &ServerView) -> [String; 9] {
    let mut state = String::from(match (server.up, server.mismatched) {
        (true, _) => "up",
        (false, true) => "mismatched",
        (false, false) => "down",
    });
    if server.state != ServerState::Active {
        state += &format!(", {}", server.state);
    }
    if server.maintenance_seconds.is_some() {
        state += ", maintenance";
    }
    if server.up && server.full {
        state += ", full";
    }
    let size = |bytes| {
        if server.up {
            Size(bytes).rounded()
        } else {
            "-".into()
        }
    };
    [
        server.name.clone(),
        server.domain.clone(),
        server.address.clone().unwrap_or_else(|| "-".into()),
        state,
        server.groups.to_string(),
        server.in_sync_groups.to_string(),
        size(server.used_bytes),
        size(server.free_bytes),
        server.release.clone().unwrap_or_else(|| "-".into()),
    ]
}
