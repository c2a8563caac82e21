//! Where the managers are, and the key by which a node knows them.
//!
//! An address proves nothing, so a node believes only a peer that shows the manager's key in the
//! handshake.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::PublicKey;

/// The `[manager]` table: how to reach the manager, and know that it is the manager.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerAddress {
    /// Each a `host:port`, tried in turn.
    #[serde(deserialize_with = "addresses")]
    pub addresses: Vec<String>,
    /// The key that the manager must show, and that signs the map.
    pub key: PublicKey,
}

impl ManagerAddress {
    /// This machine's address on its route to the manager. Finding it sends nothing to the manager.
    pub fn facing_ip(&self) -> Option<IpAddr> {
        let mut targets: Vec<_> = self
            .addresses
            .iter()
            .flat_map(|address| stonework_net::names::look_up(address))
            .flatten()
            .collect();
        targets.sort_by_key(SocketAddr::is_ipv6);
        targets.into_iter().find_map(|target| {
            let any = if target.is_ipv4() {
                IpAddr::from(Ipv4Addr::UNSPECIFIED)
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            let socket = UdpSocket::bind((any, 0)).ok()?;
            socket
                .connect(target)
                .and_then(|()| socket.local_addr())
                .ok()
                .map(|own| own.ip())
        })
    }
}

fn addresses<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    let addresses = <Vec<String> as Deserialize>::deserialize(deserializer)?;
    if addresses.is_empty() || !addresses.iter().all(|address| has_port(address)) {
        return Err(serde::de::Error::custom(
            "give one or more addresses, each as \"host:port\"",
        ));
    }
    Ok(addresses)
}

/// Whether an address is written `host:port`.
pub fn has_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}
