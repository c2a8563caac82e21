//! The arguments and the output of `stonework init` and `stonework join`.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use stonework_control::units::parse_seconds;
use stonework_control::{Kind, Role, Waiting};

use super::files::{ConfigFile, check_lasts_under_unit};
use super::init::{Init, InitResult};
use super::join::{Join, Joined};
use super::server::Overrides;
use crate::output::say;
use crate::volume::await_confirmation;

const DIRECTORY: &str = "/etc/stonework";
const MAX_TOKEN_BYTES: u64 = 64 << 10;

#[derive(Args)]
pub struct InitArguments {
    /// The name or address at which the other machines reach this one. Tokens carry it [default
    /// port: 7400]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: String,
    /// Where to listen [default: at --address if that is numeric, and otherwise on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve Prometheus metrics, with no login [default: 2000 above the port that the
    /// manager listens on]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Where to serve the web page. It has no login yet, so this must be on loopback
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    web: SocketAddr,
    /// Where the manager keeps its database
    #[arg(
        long,
        value_name = "DIRECTORY",
        default_value = "/var/lib/stonework/manager"
    )]
    data_dir: PathBuf,
    #[command(flatten)]
    directory: Directory,
}

#[derive(Args)]
pub struct JoinArguments {
    /// The token, as `stonework token` printed it; or `-` to read it from standard input, where
    /// other users cannot see it
    token: String,
    /// A server's directory, on a disk of its own [default: /var/lib/stonework/servers/NAME]
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// The name or address at which others reach a server [default: the address that faces the
    /// manager, and the first free port from 7401]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Option<String>,
    /// Where a server or a gateway listens [default: a server listens at its address; a gateway has
    /// no port, but a Unix socket for each attachment]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// State that no proxy or tunnel will stand before the gateway, which plain TCP needs
    #[arg(long, requires = "listen")]
    no_proxy: bool,
    /// Where to serve Prometheus metrics, with no login [default: for a server, 2000 above its
    /// port; for a gateway, port 9809 of the address that faces the manager]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// How long to wait until a changed key, or an admin's token, is refused for good; 0 does not wait
    #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
    wait: u64,
    #[command(flatten)]
    directory: Directory,
}

#[derive(Args)]
struct Directory {
    /// Where to keep keys and configuration files
    #[arg(long = "dir", value_name = "DIRECTORY", default_value = DIRECTORY)]
    path: PathBuf,
}

impl Directory {
    /// Whether the package's systemd units can run the node. They look only in the default
    /// directory.
    fn has_units(&self) -> bool {
        self.path == Path::new(DIRECTORY)
    }

    fn check_data_dir(&self, data_dir: &Path) -> Result<()> {
        match self.has_units() {
            true => check_lasts_under_unit(data_dir),
            false => Ok(()),
        }
    }

    /// Returns the command that starts or restarts a node.
    fn command_to(
        &self,
        verb: &str,
        role: &str,
        instance: Option<&str>,
        config: &ConfigFile,
    ) -> String {
        let instance = instance.map_or(String::new(), |name| format!("@{name}"));
        match self.has_units() {
            true => format!("systemctl {verb} stonework-{role}{instance}"),
            false => format!("stonework {role} --config {}", config.path.display()),
        }
    }
}

pub fn init(
    InitArguments {
        address,
        listen,
        metrics,
        web,
        data_dir,
        directory,
    }: InitArguments,
) -> Result<()> {
    directory.check_data_dir(&data_dir)?;
    let InitResult {
        manager_key,
        admin_key,
        has_new_admin,
        manager,
        admin,
    } = Init {
        address,
        listen,
        metrics,
        web,
        data_dir,
    }
    .run(&directory.path)?;
    report_file(&manager);
    report_file(&admin);
    say!("the manager's key is {manager_key}");
    // A back-up has no admin's key, so a restore on a new machine needs a new one.
    if has_new_admin && !manager.is_new {
        say!(
            "for that admin to be let in, set this in {}:",
            manager.path.display()
        );
        say!("admins = [\"{admin_key}\"]");
    }
    say!(
        "start it with: {}",
        directory.command_to("enable --now", "manager", None, &manager)
    );
    Ok(())
}

pub fn join(
    JoinArguments {
        mut token,
        data_dir,
        address,
        listen,
        no_proxy,
        metrics,
        wait,
        directory,
    }: JoinArguments,
) -> Result<()> {
    if let Some(data_dir) = &data_dir {
        directory.check_data_dir(data_dir)?;
    }
    if token == "-" {
        token.clear();
        let _waiting =
            Waiting::because("the standard input has not ended; paste the token, and press Ctrl-D");
        io::stdin()
            .take(MAX_TOKEN_BYTES)
            .read_to_string(&mut token)?;
    }
    let join = Join {
        token: token.parse()?,
        overrides: Overrides {
            data_dir,
            address,
            listen,
            no_proxy,
            metrics,
        },
        has_unit: directory.has_units(),
    };
    let Joined {
        config,
        server_paths,
        key,
    } = join.run(&directory.path)?;
    let name = join.token.name.as_str();
    let kind = join.token.kind;
    let (next, verb) = if join.token.is_for_new_key {
        say!("the {kind} {name} has a new key");
        ("restart", "restart")
    } else {
        say!("joined as the {kind} {name}");
        ("start", "enable --now")
    };
    if let Some(server_paths) = server_paths {
        say!(
            "it keeps its data in {}, and others reach it at {}",
            server_paths.data_dir.display(),
            server_paths.address
        );
        if server_paths.listen.ip().is_loopback() {
            say!("note: no other machine can reach that address; --address gives it another");
        }
    }
    report_file(&config);
    if matches!(kind, Kind::Server | Kind::Node(Role::Gateway)) {
        let instance = (kind == Kind::Server).then_some(name);
        say!(
            "{next} it with: {}",
            directory.command_to(verb, &kind.to_string(), instance, &config)
        );
    }
    if join.token.is_for_new_key && wait > 0 {
        await_confirmation(wait, || join.check_is_final(&key))?;
        say!("its old key no longer works");
    } else if kind == Kind::Node(Role::Admin) {
        // Servers and hosts must be able to join a cluster that needs repair.
        await_confirmation(wait, || join.check_is_final(&key))?;
    }
    Ok(())
}

fn report_file(ConfigFile { path, is_new }: &ConfigFile) {
    match is_new {
        true => say!("wrote {}", path.display()),
        false => say!("kept {} as it is", path.display()),
    }
}
