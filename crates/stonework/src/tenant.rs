//! `stonework tenant` and `stonework api-token`: who may call the HTTP API, and for what.

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::json;
use stonework_control::{
    Allowance, ApiTokenView, Refusal, RefusalKind, Scope, Size, TenantView, units,
};

use crate::admin::Admin;
use crate::limits;
use crate::output::{date, say, table};
use crate::volume::await_end_of_right;

#[derive(Args)]
pub struct Arguments<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
pub enum TenantCommand {
    /// Create a tenant, or change what it is allowed. Its volumes are those named TENANT:NAME
    Set {
        /// The tenant's name
        name: String,
        /// The most that the sizes of its volumes and snapshots may add up to, such as 2T
        #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
        quota: Option<Size>,
        /// How many volumes it may have [default for a new tenant: 100]
        #[arg(long, value_name = "N")]
        max_volumes: Option<u64>,
        /// How many changes it may make in a minute [default for a new tenant: 300]
        #[arg(long, value_name = "N")]
        changes_per_minute: Option<u64>,
        /// The nodes to which it may attach volumes; without any, every gateway
        #[arg(long, value_name = "NODE", num_args = 0.., value_delimiter = ',')]
        hosts: Option<Vec<String>>,
        #[command(flatten, next_help_heading = "For each volume that it gets")]
        limits: limits::Arguments,
    },
    /// List the tenants, and what they use of their quotas
    List,
    /// Remove a tenant that has no volumes, and revoke its tokens
    Remove {
        /// The tenant
        name: String,
        /// How long to wait until the servers have confirmed that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = units::parse_seconds)]
        wait: u64,
    },
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token, and print it. It is not stored, and cannot be shown again
    #[command(group(ArgGroup::new("scope").required(true)))]
    Create {
        /// A name for the token, which the audit log uses
        name: String,
        /// It may do all that the API offers
        #[arg(long, group = "scope")]
        admin: bool,
        /// It may manage this tenant's volumes, within the tenant's quota
        #[arg(long, group = "scope")]
        tenant: Option<String>,
        /// It may see and end this node's attachments
        #[arg(long, group = "scope", value_name = "NODE")]
        host: Option<String>,
        /// How long it stays valid, such as 90days [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = units::parse_seconds)]
        expires_in: Option<u64>,
    },
    /// List the tokens that are valid
    List,
    /// End a token at once
    Revoke {
        /// The token's name
        name: String,
        /// How long to wait until the servers have confirmed that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = units::parse_seconds)]
        wait: u64,
    },
}

fn parse_quota(text: &str) -> Result<Size> {
    let Size(bytes) = text.parse()?;
    ensure!(
        bytes == 0 || bytes >= stonework_map::BLOCK_BYTES as u64,
        "no volume fits into {bytes} bytes: did you mean {bytes}G?"
    );
    Ok(Size(bytes))
}

pub fn run(Arguments { command, admin }: Arguments<TenantCommand>) -> Result<()> {
    let mut manager = admin.connect()?;
    match command {
        TenantCommand::Set {
            name,
            quota,
            max_volumes,
            changes_per_minute,
            hosts,
            limits,
        } => {
            manager.change_tenant(&name, |old| {
                let old = old
                    .or(quota.map(|it| Allowance::new(it.0)))
                    .ok_or_else(|| {
                        Refusal::new(RefusalKind::Invalid, "a new tenant needs a quota")
                            .hint("give one, as in --quota 2T")
                    })?;
                Ok(Allowance {
                    quota_bytes: quota.map_or(old.quota_bytes, |it| it.0),
                    max_volumes: max_volumes.unwrap_or(old.max_volumes),
                    changes_per_minute: changes_per_minute.unwrap_or(old.changes_per_minute),
                    limits: limits.over(old.limits),
                    hosts: hosts.unwrap_or(old.hosts),
                })
            })?;
            admin.print(&manager.show_tenant(&name)?, |it| {
                show_tenants(std::slice::from_ref(it))
            })
        }
        TenantCommand::List => admin.print(&manager.list_tenants()?, |it| show_tenants(it)),
        TenantCommand::Remove { name, wait } => {
            manager.remove_tenant(&name)?;
            await_end_of_right(&mut manager, wait)?;
            let json = json!({ "name": name, "removed": true });
            admin.print(&json, |_| say!("removed {name}"))
        }
    }
}

fn show_tenants(tenants: &[TenantView]) {
    let rows = tenants.iter().map(|it| {
        [
            it.name.clone(),
            format!("{} of {}", it.volumes, it.allowance.max_volumes),
            Size(it.charged_bytes).to_string(),
            Size(it.allowance.quota_bytes).to_string(),
            Size(it.usage.used_bytes).rounded().to_string(),
        ]
    });
    table(["NAME", "VOLUMES", "CHARGED", "QUOTA", "USED"], rows);
}

pub fn run_token(Arguments { command, admin }: Arguments<TokenCommand>) -> Result<()> {
    let mut manager = admin.connect()?;
    match command {
        TokenCommand::Create {
            name,
            tenant,
            host,
            expires_in,
            ..
        } => {
            let scope = match (tenant, host) {
                (Some(tenant), _) => Scope::Tenant { tenant },
                (_, Some(host)) => Scope::Host { host },
                _ => Scope::Admin,
            };
            let token = manager.make_api_token(&name, scope, expires_in)?.reveal();
            let json = json!({ "name": name, "token": token });
            admin.print(&json, |_| say!("{token}"))
        }
        TokenCommand::List => admin.print(&manager.list_api_tokens()?, |tokens| {
            let rows = tokens.iter().map(token_row);
            table(["NAME", "SCOPE", "MADE BY", "EXPIRES"], rows)
        }),
        TokenCommand::Revoke { name, wait } => {
            manager.revoke_api_token(&name)?;
            await_end_of_right(&mut manager, wait)?;
            let json = json!({ "name": name, "revoked": true });
            admin.print(&json, |_| say!("revoked {name}"))
        }
    }
}

fn token_row(token: &ApiTokenView) -> [String; 4] {
    [
        token.name.clone(),
        token.scope.to_string(),
        token.made_by.clone(),
        token.expires_at_seconds.map_or("never".into(), date),
    ]
}
