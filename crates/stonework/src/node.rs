//! `stonework node`: the nodes that store no data, which are gateways, library clients and admins.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{ManagerClient, NodeView, Role};
use stonework_map::PublicKey;

use crate::admin::Admin;
use crate::output::{say, table};
use crate::volume::{await_confirmation, await_end_of_right, fence_node};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Register a gateway or a library client by its key, instead of `token` and `join`
    Add {
        /// The node's name
        name: String,
        /// Its public key, as `stonework key generate` printed it
        #[arg(long)]
        key: PublicKey,
        /// Register it as a library client, and not as a gateway
        #[arg(long)]
        client: bool,
    },
    /// List the gateways, the library clients, and the admins that have joined
    List,
    /// Forget a gateway or a library client, and revoke its key
    Remove {
        /// Its name
        name: String,
        /// Remove it even if volumes are attached to it, and detach them
        #[arg(long)]
        force: bool,
        /// How long to wait until the servers refuse its writes; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
}

pub fn run(Arguments { command, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    match command {
        Command::Add { name, key, client } => {
            let role = if client { Role::Client } else { Role::Gateway };
            manager.add_node(&name, key, role)?;
            admin.print(&json!({ "name": name, "role": role, "key": key }), |_| {
                say!("added the {role} {name}")
            })
        }
        Command::List => admin.print(&manager.list_nodes()?, |nodes| {
            table(
                ["NAME", "ROLE", "STATE", "VOLUMES", "KEY", "RELEASE"],
                nodes.iter().map(row),
            );
        }),
        Command::Remove { name, force, wait } => {
            remove(&mut manager, &name, force, wait)?;
            admin.print(&json!({ "name": name, "removed": true }), |_| {
                say!("removed {name}")
            })
        }
    }
}

/// A manager on an old copy fences only the grants that it knows of, so the key is revoked too. An
/// admin has no grants, and may be removing itself.
fn remove(manager: &mut ManagerClient, name: &str, force: bool, wait_seconds: u64) -> Result<()> {
    let mut nodes = manager.list_nodes()?.into_iter();
    let host = nodes.find(|node| node.name == name && node.role != Role::Admin);
    let key = host.map(|node| node.key);

    fence_node(manager, name, wait_seconds, |manager| {
        manager.remove_and_revoke_node(name, force)
    })?;
    match key {
        Some(key) => await_confirmation(wait_seconds, || manager.check_revocation(key)),
        None => await_end_of_right(manager, wait_seconds),
    }
}

fn row(node: &NodeView) -> [String; 6] {
    let state = match (node.up, node.role) {
        _ if node.mismatched => "mismatched",
        (true, _) => "up",
        (false, Role::Gateway) => "down",
        (false, Role::Client | Role::Admin | Role::Ephemeral) => "-",
    };
    [
        node.name.clone(),
        node.role.to_string(),
        state.into(),
        node.volumes.to_string(),
        node.key.to_string(),
        node.release.clone().unwrap_or_else(|| "-".into()),
    ]
}
