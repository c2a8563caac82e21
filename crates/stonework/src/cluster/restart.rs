//! `stonework cluster restart`, which restarts the servers rack by rack.
//!
//! No two members of a group or a log share a rack, so a cluster can spare one whole rack, once all other
//! servers are in sync. The manager judges that before each rack, as it does for `server can-stop`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{ManagerClient, ServerView};

use super::progress_file::ProgressFile;
use super::template::Template;
use crate::admin::Admin;
use crate::output::say;
use crate::progress::{Progress, follow_on};
use crate::status::abbreviate;
use crate::stopping::await_stoppable;

pub const EXAMPLES: &str = "\
In the command, {name}, {host} and {rack} stand for the server's name, the host of its address, and its \
failure domain. It also finds those in STONEWORK_SERVER, STONEWORK_HOST and STONEWORK_RACK.

Example:
  stonework cluster restart -- ssh {host} systemctl restart stonework-server@{name}";

const AGAIN: &str = "run this command again, and it goes on with this rack";

/// How many commands run at once. By default, sshd drops connections beyond ten that are logging in.
const MAX_COMMANDS: usize = 8;

#[derive(Args)]
pub struct Arguments {
    /// The command that restarts one server, after --. It is run without a shell
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<String>,
    /// How long each step may take: until a rack can be spared, and until its servers are back
    #[arg(long, value_name = "TIME", value_parser = parse_seconds, default_value = "10m")]
    wait: u64,
    /// Leave this server out. May be given several times
    #[arg(long, value_name = "NAME")]
    skip: Vec<String>,
    /// Restart all servers, also those that an interrupted restart has done
    #[arg(long)]
    afresh: bool,
    /// Print the commands in their order, and run none
    #[arg(long)]
    dry_run: bool,
}

pub fn run(admin: &Admin, arguments: Arguments) -> Result<()> {
    let template = Template(&arguments.command);
    template.check()?;
    let mut manager = admin.connect()?;
    // Just after its start, the manager holds this request until the servers have reported.
    let release = manager.status()?.releases.manager;
    let servers = select(manager.list_servers()?, &arguments.skip)?;
    let racks = racks_of(&servers);
    let commands = racks.iter().flatten().map(|it| template.command_for(it));
    let commands = commands.collect::<Result<Vec<_>>>()?;
    if arguments.dry_run {
        let words = |it: &std::process::Command| {
            let words = [it.get_program()].into_iter().chain(it.get_args());
            Vec::from_iter(words.map(|it| it.to_string_lossy().into_owned()))
        };
        let lines = Vec::from_iter(commands.iter().map(words));
        return admin.print(&lines, |lines| {
            lines.iter().for_each(|it| say!("{}", it.join(" ")))
        });
    }

    let file = ProgressFile::open((manager.manager_key(), release), &servers, arguments.afresh)?;
    let mut restart = Restart {
        manager,
        template,
        timeout: Duration::from_secs(arguments.wait),
        progress: Progress::new(),
        done: servers.iter().filter(|it| file.has_restarted(it)).count(),
        total: servers.len(),
        restarted: Vec::new(),
        file,
    };
    if restart.file.is_resumed {
        eprintln!(
            "going on with an earlier restart, which has done {} of {} servers",
            restart.done, restart.total
        );
    }
    for rack in &racks {
        restart.restart_rack(rack)?;
    }
    restart.restart_other_releases(&arguments.skip)?;
    // Whoever goes on to the gateways or to other work counts on full redundancy.
    restart.await_sync(&servers)?;
    if let Some(rack) = racks.first() {
        restart.await_stoppable(rack, "the last servers to catch up")?;
    }

    let Restart {
        file,
        progress,
        restarted,
        ..
    } = restart;
    drop(progress);
    file.finish()?;
    let names = servers.iter().map(|it| &it.name);
    let earlier = Vec::from_iter(names.filter(|it| !restarted.contains(it)));
    let json = json!({ "restarted": restarted, "restarted_earlier": earlier });
    admin.print(&json, |_| match (restarted.len(), earlier.len()) {
        (count, 0) => say!("restarted {count} servers in {} racks", racks.len()),
        (count, rest) => say!("restarted {count} servers; the other {rest} had restarted before"),
    })
}

/// Leaves out the skipped servers, and those that have never run.
fn select(mut servers: Vec<ServerView>, skip: &[String]) -> Result<Vec<ServerView>> {
    if let Some(name) = skip
        .iter()
        .find(|&name| servers.iter().all(|it| it.name != *name))
    {
        bail!("there is no server {name:?} to skip\nhint: `stonework server list` shows the names");
    }
    servers.retain(|it| it.address.is_some() && !skip.contains(&it.name));
    Ok(servers)
}

/// A rack with a server that is down comes first, since no other could be spared before it is back.
fn racks_of(servers: &[ServerView]) -> Vec<Vec<&ServerView>> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for server in servers {
        racks.entry(&server.domain).or_default().push(server);
    }
    let mut racks = Vec::from_iter(racks.into_values());
    racks.sort_by_key(|rack| rack.iter().all(|it| it.run.is_some()));
    racks
}

struct Restart<'a> {
    manager: ManagerClient,
    template: Template<'a>,
    file: ProgressFile,
    timeout: Duration,
    progress: Progress,
    done: usize,
    total: usize,
    /// The servers that this command has restarted.
    restarted: Vec<String>,
}

impl Restart<'_> {
    fn permille(&self) -> u16 {
        (1000 * self.done / self.total.max(1)) as u16
    }

    fn restart_rack(&mut self, rack: &[&ServerView]) -> Result<()> {
        let left = Vec::from_iter(
            rack.iter()
                .copied()
                .filter(|it| !self.file.has_restarted(it)),
        );
        if left.is_empty() {
            return Ok(());
        }
        let domain = &left[0].domain;
        self.await_stoppable(&left, &format!("{domain} to be spared"))?;

        self.file.note_runs(&self.manager.list_servers()?)?;
        let deadline = Instant::now().checked_add(self.timeout);
        for batch in left.chunks(MAX_COMMANDS) {
            self.run_commands(batch, deadline)?;
            self.file.note_commands(batch)?;
        }
        self.await_return(&left, deadline)?;
        self.done += left.len();
        (self.restarted).extend(left.iter().map(|it| it.name.clone()));
        Ok(())
    }

    /// Restarts the servers that an earlier command has done, if they run none of the releases that this one has
    /// started. Another package has been installed since, as when an upgrade is given up halfway.
    fn restart_other_releases(&mut self, skip: &[String]) -> Result<()> {
        let servers = select(self.manager.list_servers()?, skip)?.into_iter();
        let (own, mut others): (Vec<_>, Vec<_>) =
            servers.partition(|it| self.restarted.contains(&it.name));
        let installed = BTreeSet::from_iter(own.iter().filter_map(|it| it.release.as_ref()));
        others.retain(|it| {
            self.file.has_restarted(it)
                && !installed.is_empty()
                && it
                    .release
                    .as_ref()
                    .is_some_and(|it| !installed.contains(it))
        });
        self.file.forget(&others)?;
        self.done = self.done.saturating_sub(others.len());
        (racks_of(&others).iter()).try_for_each(|rack| self.restart_rack(rack))
    }

    /// The wait before a rack asks only about the servers that share a group or a log with it.
    fn await_sync(&mut self, servers: &[ServerView]) -> Result<()> {
        let (deadline, permille) = (Instant::now().checked_add(self.timeout), self.permille());
        let mut names = Vec::from_iter(servers.iter().map(|it| it.name.clone()));
        follow_on(&mut self.progress, |progress| {
            // In a busy cluster some server is always fetching a late part, so each need be in sync only once.
            let listed = self.manager.list_servers()?.into_iter();
            let behind =
                listed.filter(|it| it.in_sync_groups < it.groups && names.contains(&it.name));
            names = Vec::from_iter(behind.map(|it| it.name));
            if names.is_empty() {
                return Ok(Some(()));
            }
            // This question has the manager ask for the commits that bring a server the latest writes.
            self.manager
                .blockers_to_stopping(&names[..1], Duration::ZERO)?;
            let names = abbreviate(&names, names.len() as u64);
            ensure!(
                !is_past(deadline),
                "all servers are restarted, but {names} has not caught up\n\
                 hint: run this command again, and it goes on waiting"
            );
            progress.show(permille, &format!("waiting for {names} to catch up"));
            Ok(None)
        })
    }

    fn await_stoppable(&mut self, servers: &[&ServerView], what: &str) -> Result<()> {
        let names = Vec::from_iter(servers.iter().map(|it| it.name.clone()));
        let permille = self.permille();
        let show = |progress: &mut Progress, blockers: &str| {
            progress.show(permille, &format!("waiting for {what}: {blockers}"))
        };
        await_stoppable(
            &mut self.manager,
            &names,
            self.timeout,
            &mut self.progress,
            show,
        )
    }

    /// Every command of the batch has ended when this returns, whether or not one has failed.
    fn run_commands(&mut self, batch: &[&ServerView], deadline: Option<Instant>) -> Result<()> {
        let jobs = Vec::from_iter(batch.iter().map(|it| Job::start(&self.template, it)));
        let (permille, progress) = (self.permille(), &mut self.progress);
        let outcomes = Vec::from_iter(jobs.into_iter().zip(batch).map(|(job, server)| {
            let message = format!("restarting {} in {}", server.name, server.domain);
            job?.finish(&server.name, deadline, || progress.show(permille, &message))
        }));
        outcomes.into_iter().collect()
    }

    fn await_return(&mut self, servers: &[&ServerView], deadline: Option<Instant>) -> Result<()> {
        let (file, manager, permille) =
            (&self.file, &mut self.manager, 1000 * self.done / self.total);
        follow_on(&mut self.progress, |progress| {
            let mut away = manager.list_servers()?;
            away.retain(|it| servers.iter().any(|own| own.id == it.id) && !file.has_restarted(it));
            let Some(first) = away.first() else {
                return Ok(Some(()));
            };
            if let Some(server) = away.iter().find(|it| it.mismatched && is_past(deadline)) {
                let release = server.release.as_deref().unwrap_or("?");
                bail!(
                    "{} runs release {release}, which does not match the manager's\n\
                     hint: install the manager's release there; then {AGAIN}",
                    server.name
                );
            }

            let names = Vec::from_iter(away.iter().map(|it| it.name.clone()));
            let names = abbreviate(&names, names.len() as u64);
            let trouble = match first.run {
                Some(_) => "is not restarted by the command, which has succeeded",
                None => "is not back from its restart",
            };
            ensure!(
                !is_past(deadline),
                "{} {trouble}\nhint: look at the logs of {names}; then {AGAIN}",
                first.name
            );
            progress.show(permille as u16, &format!("waiting for {names} to be back"));
            Ok(None)
        })
    }
}

fn is_past(deadline: Option<Instant>) -> bool {
    deadline.is_some_and(|it| it <= Instant::now())
}

/// A command that runs. Its output goes to a file, since a pipe would stay open in a server that it starts.
struct Job {
    child: Child,
    output: std::fs::File,
}

impl Job {
    fn start(template: &Template, server: &ServerView) -> Result<Self> {
        let output = tempfile::tempfile().context("cannot make a temporary file")?;
        let mut command = template.command_for(server)?;
        command
            .stdout(output.try_clone()?)
            .stderr(output.try_clone()?);
        let child = command.spawn().map_err(|error| {
            anyhow::anyhow!(
                "cannot run {:?}: {error}\nhint: give the program and each argument as words of their own",
                command.get_program()
            )
        })?;
        Ok(Self { child, output })
    }

    fn finish(
        mut self,
        name: &str,
        deadline: Option<Instant>,
        mut tick: impl FnMut(),
    ) -> Result<()> {
        const MAX_OUTPUT_BYTES: u64 = 4 << 10;
        let ending = loop {
            match self.child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => break format!("has failed ({status})"),
                None if is_past(deadline) => {
                    self.child.kill().and_then(|()| self.child.wait())?;
                    break "has not ended in time".into();
                }
                None => tick(),
            }
            std::thread::sleep(Duration::from_millis(10));
        };

        let mut output = Vec::new();
        self.output.rewind()?;
        self.output
            .take(MAX_OUTPUT_BYTES)
            .read_to_end(&mut output)?;
        let output = String::from_utf8_lossy(&output);
        let lines = String::from_iter(
            output
                .lines()
                .map(|it| format!("\n  {}", it.escape_debug())),
        );
        bail!("the command for {name} {ending}{lines}\nhint: mend that; then {AGAIN}")
    }
}
