//! The upgrade's directory, which holds its progress and the one image that is on its way.
//!
//! The progress is all that tells a volume that the upgrade has made from somebody else's, so it is
//! durable before the step that it describes can be seen in the cluster.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stonework_control::replace_file;
use stonework_map::{PublicKey, VolumeId};

use super::program::Version;

const PROGRESS_FILE: &str = "stonework-upgrade.json";
/// A killed export leaves a file whose name only it knew, so images have a directory to themselves.
const IMAGE_DIRECTORY: &str = "stonework-upgrade-images";

/// The managers' keys. A volume's id means something only in its own cluster.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clusters {
    pub old: PublicKey,
    pub new: PublicKey,
}

/// How far one volume has come.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    /// A volume with this temporary name may exist, and hold a part of the data.
    Importing(String),
    /// The volume with this temporary name is whole, and has yet to be verified.
    Imported(String),
    /// The copy may have its name and a guest, so the upgrade never writes or deletes it again.
    Verified {
        temporary_name: String,
        copy: VolumeId,
        original: Snapshot,
    },
}

/// What an old volume held at one version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub version: Version,
    pub digest: String,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    clusters: Clusters,
    volumes: BTreeMap<String, Stage>,
}

pub struct Workspace {
    directory: PathBuf,
    lock: File,
    progress: Progress,
}

impl Workspace {
    /// Waits until no other run, and no command that one has started, uses the directory.
    pub fn open(directory: &Path, clusters: Clusters) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let lock = lock(&directory).with_context(|| unusable(&directory))?;

        let file = directory.join(PROGRESS_FILE);
        let progress = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Progress {
                clusters,
                volumes: BTreeMap::new(),
            },
            bytes => serde_json::from_slice(&bytes.with_context(|| unusable(&directory))?)
                .with_context(|| {
                    format!(
                        "{} is damaged\n\
                         hint: use another --work-dir, and name the volumes that are yet to be copied",
                        file.display()
                    )
                })?,
        };
        ensure!(
            progress.clusters == clusters,
            "{} belongs to an upgrade between other clusters\nhint: use another --work-dir",
            directory.display()
        );

        let workspace = Self {
            directory,
            lock,
            progress,
        };
        workspace.remove_images()?;
        Ok(workspace)
    }

    /// A handle that keeps the directory locked for as long as it is open.
    pub fn lock(&self) -> &File {
        &self.lock
    }

    pub fn stage(&self, volume: &str) -> Option<Stage> {
        self.progress.volumes.get(volume).cloned()
    }

    pub fn set_stage(&mut self, volume: &str, stage: Stage) -> Result<()> {
        self.progress.volumes.insert(volume.into(), stage);
        let bytes = serde_json::to_vec_pretty(&self.progress)?;
        replace_file(&self.directory.join(PROGRESS_FILE), &bytes, 0o600)
            .with_context(|| unusable(&self.directory))
    }

    /// Lends `work` a path for an image, which only this user can read, and removes it afterwards.
    pub fn with_image<T>(&self, work: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let images = self.directory.join(IMAGE_DIRECTORY);
        (DirBuilder::new().mode(0o700).create(&images))
            .with_context(|| unusable(&self.directory))?;
        let outcome = work(&images.join("image.raw"));
        self.remove_images()?;
        outcome
    }

    fn remove_images(&self) -> Result<()> {
        match fs::remove_dir_all(self.directory.join(IMAGE_DIRECTORY)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| unusable(&self.directory)),
        }
    }
}

fn lock(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let lock = File::open(directory)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            super::tell("waiting for another run in this --work-dir to end");
            lock.lock()?;
        }
        locked => locked?,
    }
    Ok(lock)
}

fn unusable(directory: &Path) -> String {
    format!(
        "cannot use {}\nhint: --work-dir must be a directory that you can write, with room for a volume's data",
        directory.display()
    )
}
