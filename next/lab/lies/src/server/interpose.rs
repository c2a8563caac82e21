//! Putting a proxy in front of a dev cluster's server, and taking it away again.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stonework_control::load_key;
use stonework_dev::{Cluster, Node, Role};

use super::{Mode, Proxy, tell};

/// A hidden server listens this far below its own port, where the cluster has nothing else.
const PRIVATE_PORT_OFFSET: u16 = 4000;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Makes the server `name` lie, from the moment that this returns.
///
/// The first call restarts the server on a private port, and has `lab_binary` (a `stonework-lab`
/// command) take its place as the cluster's process `lie-NAME`. The server may then be killed and
/// started as before. When the proxy is stopped it restores the server's configuration; if it is
/// killed, the next call brings it back.
pub fn set_mode(cluster: &Cluster, name: &str, mode: Mode, lab_binary: &Path) -> Result<()> {
    let node = cluster.node(name)?;
    ensure!(
        node.role == Role::Server,
        "{name} is a {}, and only a server can be made to lie",
        node.role
    );
    let (key, proxy_name) = (load_key(&node.key_file)?, format!("lie-{name}"));
    if cluster.process(&proxy_name).is_some() {
        return tell(&key, node.address, mode);
    }
    cluster.stop(name)?;
    let mut command = Command::new(lab_binary);
    command
        .args(["lie", "--serve", "--dir"])
        .arg(cluster.directory())
        .args([name, &mode.to_string()]);
    let proxy = cluster.spawn(&proxy_name, command)?;
    let started = Instant::now();
    while let Err(error) = tell(&key, node.address, mode) {
        ensure!(
            !proxy.wait(Duration::from_millis(10)) && started.elapsed() < START_TIMEOUT,
            "the proxy has not started, and {name} is stopped: {error:#}\nhint: see logs/{proxy_name}.log in {}",
            cluster.directory().display()
        );
    }
    cluster.start(&[name]).map(drop)
}

/// The proxy's own process. The server's configuration is changed for as long as it runs.
pub(crate) fn serve_node(
    cluster: &Cluster,
    name: &str,
    mode: Mode,
    shutdown: &AtomicBool,
) -> Result<()> {
    let node = cluster.node(name)?;
    let private = SocketAddr::new(node.address.ip(), node.address.port() - PRIVATE_PORT_OFFSET);
    let proxy = Proxy::new(
        load_key(&node.key_file)?,
        node.address,
        private.to_string(),
        mode,
    )?;
    listen_on(&node, private)?;
    let outcome = proxy.run(shutdown);
    listen_on(&node, node.address).and(outcome)
}

fn listen_on(node: &Node, address: SocketAddr) -> Result<()> {
    node.configure(|table| {
        table.insert("listen".into(), address.to_string().into());
        // Any other address is that of something further in front, which stays there.
        let public = node.address.to_string();
        if table
            .entry("advertise")
            .or_insert(public.as_str().into())
            .as_str()
            == Some(&public)
            && address == node.address
        {
            table.remove("advertise");
        }
    })
}
