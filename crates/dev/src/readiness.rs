//! Finds out whether a node that has been started is ready, and waits until it is.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use stonework_control::Waiting;
use stonework_nbd::Probe;

use crate::{Node, VOLUME, wait_until};

/// This is long enough to start hundreds of servers on a busy machine.
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(180);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Says whether anything listens at an address. It asks by connecting, since binding could take the
/// port from the node that is about to need it.
pub(crate) fn is_listening(address: SocketAddr) -> bool {
    let connected = TcpStream::connect_timeout(&address, Duration::from_secs(2));
    // The kernel may connect a socket to itself when nobody listens.
    connected.is_ok_and(|stream| stream.local_addr().is_ok_and(|local| local != address))
}

pub(crate) fn await_listening(node: &Node) -> Result<()> {
    let address = node.listens_on();
    let what = format!("{} to listen", node.name);
    // Without an address the node has only a Unix socket, or a bad configuration that will end it
    // at once.
    if let (None, Some(process)) = (address, node.process()) {
        process.wait(Duration::from_secs(1));
    }
    wait_for(std::slice::from_ref(node), &what, || {
        Ok(address.is_none_or(is_listening))
    })
}

/// Polls until `done`, and gives up as soon as any of `needed` has ended.
pub(crate) fn wait_for(
    needed: &[Node],
    what: &str,
    mut done: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let _waiting = Waiting::because(format!("for {what}"));
    let is_done = wait_until(START_TIMEOUT, POLL_INTERVAL, || {
        let is_done = done();
        // A node that has stopped explains more than any error of `done`, so it is reported first.
        if let Some(node) = needed.iter().find(|node| node.pid().is_none()) {
            let tail = node.log_tail(6).replace('\n', "\n  ");
            bail!(
                "{} has stopped; its log, {}, ends:\n  {tail}",
                node.name,
                node.log.display()
            );
        }
        is_done
    })?;
    ensure!(
        is_done,
        "gave up waiting for {what}\nhint: see the logs in the cluster's directory"
    );
    Ok(())
}

/// Says whether the gateway serves a read of the first volume. A gateway whose configuration was
/// edited to need TLS or a Unix socket counts as serving.
pub(crate) fn serves_reads(gateway: &Node) -> bool {
    let Some(address) = gateway.listens_on() else {
        return true;
    };
    let read = TcpStream::connect(address).and_then(|stream| {
        stream.set_read_timeout(Some(Duration::from_secs(5)))?;
        let mut probe = Probe::open(stream, VOLUME)?;
        probe.read(0, probe.export().minimum_block_bytes)
    });
    read.map_or_else(
        |error| error.kind() == io::ErrorKind::PermissionDenied,
        |_| true,
    )
}
