//! Joins a node to a cluster: makes a private key on this machine, and uses a token to register its
//! public key with the manager.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use stonework_control::{self as control, Kind, ManagerClient, RefusalKind, Role, Token};
use stonework_control::{load_key, load_or_create_key, replace_key};
use stonework_gateway::{DEFAULT_SOCKET_DIR, MAX_SOCKET_DIR_BYTES};
use stonework_map::NodeKey;
use toml::Table;

use super::address::facing;
use super::files::{ConfigFile, Files, lock};
use super::server::{Overrides, ServerPaths};

const GATEWAY_METRICS_PORT: u16 = 9809;
const SOCKETS: &str = "sockets";

/// The node to set up.
pub struct Join {
    /// The token, which names the node, its role and its manager.
    pub token: Token,
    /// The operator's choices. It is an error to give one that the node's role has no use for.
    pub overrides: Overrides,
    /// Whether the package's systemd unit is to run it.
    pub has_unit: bool,
}

/// A node whose key the manager knows.
pub struct Joined {
    /// The node's configuration file.
    pub config: ConfigFile,
    /// Set only for a server whose configuration file is new.
    pub server_paths: Option<ServerPaths>,
    /// The node's key.
    pub key: NodeKey,
}

impl Join {
    /// Keeps the key and the file in `directory`.
    pub fn run(&self, directory: &Path) -> Result<Joined> {
        self.check_overrides()?;
        let Self {
            token, overrides, ..
        } = self;
        let name = token.name.as_str();
        let kind = token.kind;
        let _lock = lock(directory)?;
        let files = match kind {
            Kind::Server => Files::new(&directory.join("servers"), name, Some("server")),
            Kind::Node(Role::Gateway) => Files::new(directory, "gateway", Some("gateway")),
            Kind::Node(Role::Client | Role::Ephemeral) => {
                Files::new(&directory.join("clients"), name, None)
            }
            Kind::Node(Role::Admin) => Files::new(directory, "admin", None),
        }?;
        files.check_cluster(&token.manager)?;

        // A token works only once, so everything that can fail on this machine is done before the
        // token is used.
        let server_paths = (kind == Kind::Server && !files.config.exists())
            .then(|| ServerPaths::make(overrides, token, &files))
            .transpose()?;
        let settings = match kind {
            Kind::Node(Role::Gateway) => self.gateway_settings(directory)?,
            _ => server_paths
                .as_ref()
                .map(ServerPaths::settings)
                .unwrap_or_default(),
        };
        if token.is_for_new_key {
            change_key(token, &files)?;
        } else {
            redeem(token, &files.key()?)?;
        }
        Ok(Joined {
            config: files.write_node_config(&token.manager, settings)?,
            server_paths,
            key: load_key(&files.key)?,
        })
    }

    /// Succeeds if the token is refused for good, and after a change of key the old key too.
    pub fn check_is_final(&self, new_key: &NodeKey) -> Result<(), control::Error> {
        let unconfirmed = redeem(&self.token, new_key)?.unconfirmed;
        unconfirmed.map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    fn check_overrides(&self) -> Result<()> {
        let Self {
            token: Token { kind, .. },
            overrides,
            ..
        } = self;
        let is_server = *kind == Kind::Server;
        let listens = is_server || *kind == Kind::Node(Role::Gateway);
        let options = [
            ("--data-dir", overrides.data_dir.is_some(), is_server),
            ("--address", overrides.address.is_some(), is_server),
            ("--listen", overrides.listen.is_some(), listens),
            ("--no-proxy", overrides.no_proxy, listens && !is_server),
            ("--metrics", overrides.metrics.is_some(), listens),
        ];
        for (option, is_given, applies) in options {
            ensure!(
                applies || !is_given,
                "this token has the role {kind}, which takes no {option}\nhint: check the token"
            );
        }
        ensure!(
            is_server || overrides.listen.is_none() || overrides.no_proxy,
            "over plain TCP, a proxy or a tunnel could deliver a departed client's write on top of a newer one\n\
             hint: add --no-proxy if every client will connect directly; otherwise leave --listen out, and put \
             `listen` and a [tls] table into the gateway's file"
        );
        Ok(())
    }

    fn gateway_settings(&self, directory: &Path) -> Result<Table> {
        let Self {
            token,
            overrides,
            has_unit,
        } = self;
        let metrics = overrides.metrics.map_or_else(
            || facing(&token.manager).map(|ip| (ip, GATEWAY_METRICS_PORT).into()),
            Ok,
        )?;

        // A gateway that is run by hand may not be root, or the only one here, so it keeps its
        // sockets beside its file unless that would make their paths too long.
        let fits = std::path::absolute(directory.join(SOCKETS))?
            .as_os_str()
            .len()
            <= MAX_SOCKET_DIR_BYTES;
        let (setting, value) = match overrides.listen {
            Some(address) => ("listen", address.to_string()),
            None if *has_unit => ("socket_dir", DEFAULT_SOCKET_DIR.into()),
            None if fits => ("socket_dir", SOCKETS.into()),
            None => (
                "socket_dir",
                format!("{DEFAULT_SOCKET_DIR}-{:.64}", token.name),
            ),
        };
        let mut table = Table::from_iter([
            (setting.into(), value.into()),
            ("metrics".into(), metrics.to_string().into()),
        ]);
        table.extend(
            overrides
                .no_proxy
                .then(|| ("behind_proxy".into(), false.into())),
        );
        Ok(table)
    }
}

fn redeem(token: &Token, key: &NodeKey) -> Result<control::Joined, control::Error> {
    ManagerClient::new(key.clone(), token.manager.clone()).join(token)
}

/// Replaces the node's key, in a way that survives a crash at any step. The new key is kept in a
/// separate file until the manager has accepted it. That file is named after the token, so that a
/// second run with the same token finds it, and a run with a later token does not.
fn change_key(token: &Token, files: &Files) -> Result<()> {
    // An earlier run may have finished already. The manager accepts the present key only if that is
    // the key which used this token.
    if let Ok(present) = load_key(&files.key) {
        match redeem(token, &present) {
            Ok(_) => return files.hand_over(&files.key),
            Err(error) if error.refusal() == Some(RefusalKind::Exists) => {}
            // An earlier run may have used the token, and then the new key will be accepted.
            Err(error) if error.refusal() == Some(RefusalKind::Unauthorized) => {}
            // The present key is another node's, or the manager has not said that it is not.
            Err(error) => return Err(error.into()),
        }
    }
    let new_key_file = files
        .key
        .with_added_extension(hex::encode(&token.secret.hash()[..4]));
    let key = load_or_create_key(&new_key_file)?;
    let joined = redeem(token, &key).inspect_err(|error| {
        if error.refusal() == Some(RefusalKind::Unauthorized) {
            let _ = fs::remove_file(&new_key_file);
        }
    })?;
    replace_key(&files.key, &key.with_former(joined.former_keys))?;
    files.hand_over(&files.key)?;
    Ok(fs::remove_file(&new_key_file)?)
}
