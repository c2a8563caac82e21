//! Parses the addresses that an operator gives, and chooses defaults for the rest.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use stonework_control::ManagerAddress;

const METRICS_PORT_OFFSET: u16 = 2000;

/// Adds `port` to a host that has none.
pub fn with_port(address: &str, port: u16) -> String {
    if address.parse::<Ipv6Addr>().is_ok() {
        return format!("[{address}]:{port}");
    }
    let has_port = address.contains(':') && !address.ends_with(']');
    if has_port {
        address.into()
    } else {
        format!("{address}:{port}")
    }
}

/// The port of `host:port`.
pub fn port_of(address: &str) -> Result<u16> {
    let port = address
        .rsplit_once(':')
        .filter(|(host, _)| !host.is_empty())
        .and_then(|(_, port)| port.parse().ok());
    port.filter(|&port| port > 0)
        .with_context(|| format!("{address:?} is not an address\nhint: give HOST or HOST:PORT"))
}

/// Where to listen so as to be reached at `address`: there if it is numeric, and otherwise
/// everywhere.
pub fn listen_for(address: &str) -> Result<SocketAddr> {
    let everywhere = (Ipv4Addr::UNSPECIFIED, port_of(address)?).into();
    let Ok(numeric) = address.parse::<SocketAddr>() else {
        return Ok(everywhere);
    };
    ensure!(
        !numeric.ip().is_unspecified(),
        "others cannot dial {address}\nhint: give this machine's own address"
    );
    Ok(numeric)
}

/// This machine's address on the way to the manager. Connecting a UDP socket sends nothing.
pub fn facing(manager: &ManagerAddress) -> Result<IpAddr> {
    manager.facing_ip().with_context(|| {
        format!(
            "cannot find a way to the manager at {}\nhint: check this machine's network",
            manager.addresses.join(", ")
        )
    })
}

/// Where a node that listens at `listen` serves its metrics.
pub fn metrics_beside(listen: SocketAddr) -> Result<SocketAddr> {
    let port = listen.port().checked_add(METRICS_PORT_OFFSET);
    Ok((
        listen.ip(),
        port.context("there is no port for metrics above that one\nhint: give --metrics")?,
    )
        .into())
}
