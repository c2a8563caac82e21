//! Whether a data directory is this server's to use.
//!
//! Three mistakes would go unnoticed by the protocol. A member gives up the data of every group
//! that does not name its key, so a server that is started on its neighbour's disk would empty it.
//! A disk from another cluster has records that this cluster's manager never signed, and would be
//! emptied too. And a missing directory counts as an empty disk, so a disk
//! that is not mounted would be rebuilt onto the file system beneath its mount point.
//!
//! So the first start marks the directory with the server's key and the manager's, and the store is
//! opened only under those two keys, and only while the configured mount point has a file system on
//! it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use stonework_map::{NodeKey, PublicKey};
use stonework_store::{OpenError, Store};

use crate::config::Config;
use crate::error::Error;

/// Each key is part of a file's name, where a flipped bit in some file's contents cannot change it.
const SERVER_PREFIX: &str = "owner-";
const CLUSTER_PREFIX: &str = "owner-cluster-";

/// Opens the store, unless its disk is not mounted, or is another server's or another cluster's.
pub(crate) fn open_own_store(config: &Config, key: &NodeKey) -> Result<Store, Error> {
    let path = &config.data_dir;
    let failed = |cause| OpenError::Io {
        path: path.clone(),
        cause,
    };
    if let Some(mount_point) = config
        .mount_point
        .as_ref()
        .filter(|point| !is_mount_point(point))
    {
        return Err(Error::NotMounted {
            mount_point: mount_point.clone(),
        });
    }

    stonework_control::create_directory(path).map_err(failed)?;
    let store = Store::open(path, &config.store.options())?;
    let server = owner(path).map_err(failed)?;
    let cluster = marked_key(path, CLUSTER_PREFIX).map_err(failed)?;
    if let Some(owner) = server.filter(|owner| !key.is_or_was(owner)) {
        return Err(Error::OtherOwner {
            path: path.clone(),
            owner,
        });
    }
    if let Some(manager) = cluster.filter(|manager| *manager != config.manager.key) {
        return Err(Error::OtherCluster {
            path: path.clone(),
            manager,
        });
    }

    if cluster.is_none() {
        mark(path, CLUSTER_PREFIX, &config.manager.key).map_err(failed)?;
    }
    if server.is_none() {
        mark(path, SERVER_PREFIX, &key.public()).map_err(failed)?;
        tracing::info!(
            "{} is a new or emptied disk; what it should hold comes from the peers",
            path.display()
        );
    }
    Ok(store)
}

/// The key with which a server first used the directory, if one has.
pub fn owner(data_dir: &Path) -> io::Result<Option<PublicKey>> {
    marked_key(data_dir, SERVER_PREFIX)
}

/// Where the file system that holds `path` is mounted, unless it is the root one. The path must be
/// canonical.
pub fn mount_point_of(path: &Path) -> Option<PathBuf> {
    path.ancestors()
        .find(|ancestor| is_mount_point(ancestor))
        .map(Path::to_owned)
}

fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).map(|status| status.dev());
    matches!((device(path), device(&path.join(".."))), (Ok(own), Ok(parents)) if own != parents)
}

fn marked_key(data_dir: &Path, prefix: &str) -> io::Result<Option<PublicKey>> {
    let names = fs::read_dir(data_dir)?
        .map(|entry| Ok(entry?.file_name()))
        .collect::<io::Result<Vec<_>>>()?;
    Ok(names
        .iter()
        .find_map(|name| name.to_str()?.strip_prefix(prefix)?.parse().ok()))
}

fn mark(data_dir: &Path, prefix: &str, key: &PublicKey) -> io::Result<()> {
    File::create(data_dir.join(format!("{prefix}{key}")))?;
    File::open(data_dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_has_a_mount_point_unless_it_is_on_the_root_file_system() {
        assert_eq!(mount_point_of(Path::new("/proc/1")), Some("/proc".into()));
        assert_eq!(mount_point_of(Path::new("/")), None);
    }
}
