//! `stonework token`, which lets a node join or change its key, and `stonework revoke`, which shuts
//! a node out.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;
use stonework_control::{Purpose, Role};

use crate::admin::Admin;
use crate::output::say;
use crate::volume::{await_confirmation, await_end_of_right, fence_node};

#[derive(Args)]
#[command(
    after_help = "The command prints only the token. Give it to `stonework join` on the node's \
                  machine."
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// How long the token stays valid, such as 15m or 2days
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = parse_seconds, global = true)]
    expires_in: u64,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// For a new server. Each disk has a server of its own
    Server {
        /// The server's name
        name: String,
        /// Its failure domain, such as a rack. No group has two servers in one
        #[arg(long, visible_alias = "rack")]
        domain: String,
    },
    /// For a new gateway. Each VM host has one
    Gateway(Name),
    /// For a program that uses the client library
    Client(Name),
    /// For another admin
    Admin(Name),
    /// For a node that is to change its key, and keep its data or its attachments
    NewKey(Name),
}

#[derive(Args)]
struct Name {
    /// The node's name
    name: String,
}

pub fn run(
    Arguments {
        command,
        expires_in,
        admin,
    }: Arguments,
) -> Result<()> {
    let (name, purpose) = match command {
        Command::Server { name, domain } => (name, Purpose::Server(domain)),
        Command::Gateway(Name { name }) => (name, Purpose::Node(Role::Gateway)),
        Command::Client(Name { name }) => (name, Purpose::Node(Role::Client)),
        Command::Admin(Name { name }) => (name, Purpose::Node(Role::Admin)),
        Command::NewKey(Name { name }) => (name, Purpose::NewKey),
    };
    let token = admin
        .connect()?
        .make_token(&name, purpose, Duration::from_secs(expires_in))?;
    let role = token.kind.to_string();
    let json = json!({ "name": name, "role": role, "token": token.to_string(), "expires_in_seconds": expires_in });
    admin.print(&json, |_| say!("{token}"))
}

#[derive(Args)]
pub struct Revoke {
    /// The name of a server, gateway, client or admin, or of an unused token; or a public key
    who: String,
    /// Revoke a server even if some group is then left with too few members to accept writes; or
    /// revoke another node even if the servers of its volumes have not reported
    #[arg(long)]
    force: bool,
    /// How long to wait until the servers refuse the key for good; 0 does not wait [default: 60,
    /// or 0 with --force]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    wait: Option<u64>,
    #[command(flatten)]
    admin: Admin,
}

pub fn revoke(
    Revoke {
        who,
        force,
        wait,
        admin,
    }: Revoke,
) -> Result<()> {
    let mut manager = admin.connect()?;
    // `force` is for when the servers are away.
    let wait = wait.unwrap_or(if force { 0 } else { 60 });
    let (servers, nodes) = (manager.list_servers()?, manager.list_nodes()?);
    let mut keys = (servers.iter().map(|it| (&it.name, it.key)))
        .chain(nodes.iter().map(|it| (&it.name, it.key)));
    let named = keys.find_map(|(name, key)| (*name == who).then_some(key));

    fence_node(&mut manager, &who, wait, |it| it.revoke(&who, force))?;
    match named.or(who.parse().ok()) {
        Some(key) => await_confirmation(wait, || manager.check_revocation(key))?,
        None => await_end_of_right(&mut manager, wait)?,
    }
    let servers = manager.list_servers()?;
    admin.print(&json!({ "name": who, "revoked": true }), |_| {
        say!("revoked {who}");
        if servers.iter().any(|server| server.name == who) {
            say!(
                "its data is being rebuilt on other servers; `stonework status` shows the progress"
            );
        }
    })
}
