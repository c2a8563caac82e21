//! Prepares a running dev cluster to be measured: its volumes, and the processes whose CPU time is
//! charged.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use stonework_control::{RefusalKind, VolumeSpec};
use stonework_dev::{Cluster, Role};
use stonework_lab_harness::nbd::Uri;
use stonework_map::Access;

/// Makes the volumes unless an earlier run has, with the cluster's code and block size, and deals
/// them to its gateways. Returns them, and the running gateways and servers. A proxy that makes a
/// server lie is not among those.
pub(crate) fn prepare(
    directory: &Path,
    volumes: u16,
    size_bytes: u64,
) -> Result<(Vec<Uri>, Vec<u32>)> {
    let cluster = Cluster::open(directory, Path::new("stonework"))?;
    let mut admin = cluster.admin()?;
    let settings = cluster.settings();
    let mut uris = Vec::new();
    for (index, gateway) in (0..volumes).zip(cluster.gateways().iter().cycle()) {
        let name = format!("bench-{index}");
        let volume = match admin.show_volume(&name) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => {
                let block_bytes = settings.block_bytes as u32;
                let code = settings.code;
                admin.create_volume(VolumeSpec {
                    name: name.clone(),
                    size_bytes,
                    block_bytes,
                    code,
                })?
            }
            found => found?,
        };
        ensure!(
            volume.size_bytes == size_bytes,
            "{name} has another size\nhint: delete it, or change --volume-size"
        );
        admin.attach(&name, &gateway.name, Access::Exclusive, false)?;
        uris.push(
            cluster
                .attachment_uri(&name, &gateway.name)?
                .parse()
                .map_err(|error| anyhow!("{error}"))?,
        );
    }
    let charged = cluster
        .nodes()
        .into_iter()
        .filter(|node| node.role != Role::Manager);
    Ok((uris, charged.filter_map(|node| node.pid()).collect()))
}
