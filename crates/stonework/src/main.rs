//! The `stonework` command, which runs every kind of node and has every admin's command.
//!
//! This crate parses arguments and prints results, and knows no rule of the protocol. Most modules
//! are one subcommand each. `setup` writes a new node's files, and `image` copies disk images.
//! `roles`, `logs` and `memory` make the choices that belong to a process and not to a library: its
//! signals, its log and its allocator.

#[cfg(mutants)]
compile_error!(
    "`--cfg mutants` builds in hooks that break the protocol, and is only for the simulator"
);

mod admin;
mod backup;
mod clones;
mod cluster;
mod config;
mod dev;
mod image;
mod key;
mod libvirt;
mod limits;
mod login;
mod logs;
mod manager;
mod manual;
mod memory;
mod node;
mod output;
mod progress;
mod prompt;
mod public_images;
mod roles;
mod scrub;
mod server;
mod setup;
mod snap;
mod status;
mod stopping;
mod subject;
mod tenant;
mod throttle;
mod token;
mod top;
mod trash;
mod upgrade;
mod usage;
mod volume;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use stonework_control::{Failure, Waiting};

const NAME_AND_ID: &str = "Wherever a command names a volume that exists, NAME=ID refuses any other volume \
                           that has the name, as in web1=17 or web1=17@monday. `volume show` prints the id.";

/// Virtual disks that stay right when drives corrupt data and servers lie.
///
/// To try it on this machine: stonework dev up
#[derive(Parser)]
#[command(name = "stonework", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Arguments),
    /// Set up the manager of a new cluster on this machine, and its first admin
    Init(setup::InitArguments),
    /// Make a one-time token, with which a machine joins or a node changes its key
    Token(token::Arguments),
    /// Set up a node on this machine with a token
    Join(setup::JoinArguments),
    /// Revoke a node's key, at once and for good
    Revoke(token::Revoke),
    /// Create, attach and manage volumes
    #[command(after_help = NAME_AND_ID)]
    Volume(volume::Arguments),
    /// Take, list and delete snapshots
    #[command(after_help = NAME_AND_ID)]
    Snap(snap::Arguments),
    /// Publish snapshots that any tenant may clone
    Image(public_images::Arguments),
    /// List, restore and purge deleted volumes
    Trash(trash::Arguments),
    /// Back volumes up to an S3 bucket, and restore them
    #[command(after_help = NAME_AND_ID)]
    Backup(backup::Arguments),
    /// Set the quotas of tenants, which manage their own volumes through the HTTP API
    Tenant(tenant::Arguments<tenant::TenantCommand>),
    /// Make, list and revoke tokens for the HTTP API
    ApiToken(tenant::Arguments<tenant::TokenCommand>),
    /// Show the cluster's health
    Status(status::Arguments),
    /// Restart all servers rack by rack, and end an upgrade
    Cluster(cluster::Arguments),
    /// Show how much more guests can write, and what all volumes use
    Df(admin::Admin),
    /// Watch the cluster's health, request rate, latency, suspects, volumes and servers
    Top(top::Arguments),
    /// Have every server check all its data for corruption now
    Scrub(scrub::Arguments),
    /// Show or set the limit on how fast servers rebuild
    Throttle(throttle::Arguments),
    /// Add, list and remove the gateways and library clients that volumes are attached to
    Node(node::Arguments),
    /// Make a node's private key, or show its public key
    #[command(subcommand)]
    Key(key::Command),
    /// Check a configuration file
    Config(config::Arguments),
    /// Hash a password for the manager's web page
    Login(login::Arguments),
    /// Back up and restore the manager; or, with only --config, run a manager
    Manager(manager::Arguments),
    /// Add, list, maintain, drain and remove servers; or, with only --config, run a server
    Server(server::Arguments),
    /// Run a gateway, which serves volumes over NBD
    Gateway(roles::GatewayArguments),
    /// Copy the volumes of a cluster of release 0.1 into this one
    Upgrade(upgrade::Arguments),
    /// Print a script that completes this command in a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write the man pages to a directory
    #[command(hide = true)]
    Manual { directory: PathBuf },
    /// Hold a stopped gateway's connections open for the next one
    #[command(hide = true)]
    KeepConnections { state_dir: PathBuf },
}

fn run(command: Command) -> anyhow::Result<()> {
    // A node has its log, and `top` its screen.
    let has_other_output = match &command {
        Command::Manager(arguments) => arguments.runs_node(),
        Command::Server(arguments) => arguments.runs_node(),
        Command::Backup(arguments) => arguments.runs_service(),
        command => matches!(command, Command::Gateway(_) | Command::Top(_)),
    };
    if !has_other_output {
        Waiting::announce_all();
    }

    match command {
        Command::Dev(arguments) => dev::run(arguments),
        Command::Init(arguments) => setup::init(arguments),
        Command::Token(arguments) => token::run(arguments),
        Command::Join(arguments) => setup::join(arguments),
        Command::Revoke(arguments) => token::revoke(arguments),
        Command::Volume(arguments) => volume::run(arguments),
        Command::Snap(arguments) => snap::run(arguments),
        Command::Image(arguments) => public_images::run(arguments),
        Command::Trash(arguments) => trash::run(arguments),
        Command::Backup(arguments) => backup::run(arguments),
        Command::Tenant(arguments) => tenant::run(arguments),
        Command::ApiToken(arguments) => tenant::run_token(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Cluster(arguments) => cluster::run(arguments),
        Command::Df(admin) => usage::df(&admin),
        Command::Top(arguments) => top::run(arguments),
        Command::Scrub(arguments) => scrub::run(arguments),
        Command::Throttle(arguments) => throttle::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Key(command) => key::run(command),
        Command::Config(arguments) => config::run(arguments),
        Command::Login(arguments) => login::run(arguments),
        Command::Manager(arguments) => manager::run(arguments),
        Command::Server(arguments) => server::run(arguments),
        Command::Gateway(arguments) => roles::run_gateway(arguments),
        Command::KeepConnections { state_dir } => Ok(stonework_gateway::keep(&state_dir)?),
        Command::Upgrade(arguments) => upgrade::run(arguments),
        Command::Completions { shell } => manual::completions(Arguments::command(), shell),
        Command::Manual { directory } => manual::pages(Arguments::command(), &directory),
    }
}

fn main() -> ExitCode {
    stonework_crash::report_panics();
    memory::keep_freed_memory();
    output::finish(match Arguments::try_parse() {
        Ok(arguments) => run(arguments.command),
        Err(mistake) if mistake.use_stderr() => {
            let text = mistake.to_string();
            let summary = text.split("\n\n").next().unwrap_or_default();
            output::json_failure(&Failure::new(
                "invalid",
                summary.trim_start_matches("error: "),
            ));
            mistake.exit()
        }
        Err(help) => {
            output::note_write(help.print());
            Ok(())
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_may_say_gateway_for_node() {
        for verb in ["attach", "detach"] {
            let line = ["stonework", "volume", verb, "web1", "--gateway", "host-42"];
            assert!(Arguments::try_parse_from(line).is_ok(), "{verb}");
        }
    }
}
