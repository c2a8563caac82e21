//! The options with which a dev cluster is created, and the settings that it keeps in
//! `cluster.toml`.

use std::fmt::Display;
use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stonework_control::Size;
use stonework_map::{Code, Volume};

/// The manager's port, which the servers' follow. All lie below the kernel's range for outgoing
/// connections, so none is taken while its node is down.
pub(crate) const FIRST_PORT: u16 = 21000;
pub(crate) const MAX_SERVERS: u16 = 2000;
/// The manager's and the servers' metrics are this far above their own ports.
pub(crate) const METRICS_OFFSET: u16 = 3000;
/// The page's port, which those of the gateways' metrics follow.
pub(crate) const WEB_PORT: u16 = 27000;
pub(crate) const API_PORT: u16 = 26443;

/// The options of `stonework dev up`. An option that is left out takes its default in a new
/// cluster, and stays as it is in an existing one.
#[derive(Clone, Debug, Default)]
pub struct Shape {
    /// The number of servers. The default is 8, or two more than the code's width if that is
    /// greater than 8.
    pub servers: Option<u16>,
    /// The number of racks. The default is one for each server.
    pub racks: Option<u16>,
    /// The number of gateways. The default is 1; with more, the first volume is shared.
    pub gateways: Option<u16>,
    /// The first volume's code. The default is 4+2.
    pub code: Option<Code>,
    /// The first volume's block size. The default is 4 KiB.
    pub block_size: Option<Size>,
    /// The first volume's size. The default is 4 GiB.
    pub size: Option<Size>,
    /// The first gateway's port on 127.0.0.1. The default is 10809.
    pub port: Option<u16>,
}

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Where the manager and the servers listen: a loopback address of this cluster's own.
    pub host: Ipv4Addr,
    /// The number of servers that the cluster was made with.
    pub founding_servers: u16,
    /// The number of servers that the cluster has now.
    pub servers: u16,
    /// The number of servers that the manager has been told of. One that an admin removed is not
    /// added again.
    pub registered_servers: u16,
    /// The number of racks that the first servers are spread over, if they do not have one each.
    pub racks: Option<u16>,
    /// The number of gateways.
    pub gateways: u16,
    /// The first gateway's port.
    pub port: u16,
    /// The first volume's code.
    pub code: Code,
    /// The first volume's block size.
    pub block_bytes: u64,
    /// The first volume's size when it is made.
    pub size_bytes: u64,
}

impl Settings {
    pub(crate) fn new(shape: &Shape) -> Result<Self> {
        let code = shape.code.map_or_else(|| "4+2".parse(), Ok)?;
        let width = code.width() as u16;
        let servers = shape
            .servers
            .unwrap_or(if width > 8 { width + 2 } else { 8 });
        let settings = Self {
            host: Ipv4Addr::new(
                127,
                rand::random_range(1..255),
                rand::random(),
                rand::random_range(1..255),
            ),
            founding_servers: servers,
            servers,
            registered_servers: 0,
            racks: shape.racks,
            gateways: shape.gateways.unwrap_or(1),
            port: shape.port.unwrap_or(10809),
            code,
            block_bytes: shape.block_size.map_or(4 << 10, |size| size.0),
            size_bytes: shape.size.map_or(4 << 30, |size| size.0),
        };
        settings.check().map(|()| settings)
    }

    pub(crate) fn check(&self) -> Result<()> {
        let Self {
            servers,
            gateways,
            port,
            code,
            ..
        } = *self;
        let width = code.width();
        let block = Size(self.block_bytes);
        let size = Size(self.size_bytes);
        ensure!(
            usize::from(servers) >= width,
            "code {code} needs {width} servers, and this cluster would have {servers}\n\
             hint: use --servers {width} or more, or a narrower code"
        );
        ensure!(
            servers <= MAX_SERVERS,
            "a dev cluster has at most {MAX_SERVERS} servers"
        );
        ensure!(
            self.racks.is_none_or(|racks| usize::from(racks) >= width),
            "code {code} needs {width} racks\nhint: use --racks {width} or more, or a narrower code"
        );
        ensure!(
            gateways <= MAX_SERVERS,
            "a dev cluster has at most {MAX_SERVERS} gateways"
        );
        ensure!(
            gateways > 0,
            "a dev cluster needs a gateway\nhint: use --gateways 1 or more"
        );
        ensure!(
            port > 0 && port.checked_add(gateways - 1).is_some(),
            "the gateways' ports must lie between 1 and 65535\nhint: choose another --port"
        );
        ensure!(
            block.0.is_power_of_two() && (4 << 10..=64 << 10).contains(&block.0),
            "{block} is not a block size\nhint: use 4K, 8K, 16K, 32K or 64K"
        );
        ensure!(
            (1..=Volume::MAX_BYTES).contains(&size.0) && size.0.is_multiple_of(block.0),
            "{size} is not a volume's size\nhint: use a whole number of blocks of {block}, up to {}",
            Size(Volume::MAX_BYTES)
        );
        Ok(())
    }

    /// The failure domain of a server.
    pub(crate) fn rack_of(&self, index: usize) -> String {
        let racks = self.racks.filter(|_| index < self.founding_servers.into());
        format!(
            "rack-{}",
            racks.map_or(index, |racks| index % usize::from(racks))
        )
    }

    /// Fails if an option differs from what this cluster was created with. The port is exempt,
    /// since it can be changed.
    pub(crate) fn agree_with(&self, shape: &Shape) -> Result<()> {
        let servers = shape
            .servers
            .filter(|&servers| servers != self.founding_servers);
        agree(
            "--servers",
            self.servers,
            servers,
            ", add one with `stonework dev add-server`",
        )?;
        agree(
            "--racks",
            self.racks.unwrap_or(self.founding_servers),
            shape.racks,
            "",
        )?;
        agree("--gateways", self.gateways, shape.gateways, "")?;
        agree(
            "--code",
            self.code,
            shape.code,
            ", add a volume with `stonework volume create`",
        )?;
        agree(
            "--block-size",
            Size(self.block_bytes),
            shape.block_size,
            ", add a volume with `stonework volume create`",
        )?;
        agree(
            "--size",
            Size(self.size_bytes),
            shape.size,
            ", grow the volume with `stonework volume resize`",
        )
    }
}

fn agree<T: PartialEq + Display>(
    flag: &str,
    has: T,
    requested: Option<T>,
    remedy: &str,
) -> Result<()> {
    let Some(requested) = requested else {
        return Ok(());
    };
    ensure!(
        requested == has,
        "this directory already holds a cluster with {flag} {has}, not {requested}\n\
         hint: leave {flag} out{remedy}, or use another --dir"
    );
    Ok(())
}
