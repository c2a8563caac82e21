//! The file by which a restart that was interrupted goes on where it stopped.
//!
//! It has each server's run from before the restart began, and never changes. A server is done once it has
//! another run, so an interruption at any moment leaves nothing to repair.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stonework_control::{ServerView, create_directory, replace_file};
use stonework_map::PublicKey;

/// An older file belongs to a restart that was given up.
const MAX_AGE: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Serialize, Deserialize)]
struct Contents {
    /// The manager's release. A restart under another is for another upgrade.
    release: String,
    began_at: SystemTime,
    runs: BTreeMap<String, Option<String>>,
}

pub struct ProgressFile {
    path: PathBuf,
    contents: Contents,
    /// Whether an earlier command has made the file.
    pub is_resumed: bool,
    _lock: File,
}

impl ProgressFile {
    /// Takes up the cluster's file, unless it is outdated or the admin wants to begin `afresh`.
    pub fn open(
        (cluster, release): (PublicKey, String),
        servers: &[ServerView],
        afresh: bool,
    ) -> Result<Self> {
        let directory = state_directory()?;
        let failed = |path: &Path| {
            format!(
                "cannot write {}\nhint: name another directory in XDG_STATE_HOME",
                path.display()
            )
        };
        create_directory(&directory).with_context(|| failed(&directory))?;
        let name = format!("restart-{}", hex::encode(&cluster.0[..8]));
        let path = directory.join(name).with_extension("json");
        let lock = File::create(path.with_extension("lock")).with_context(|| failed(&path))?;
        lock.try_lock().ok().context(
            "another command is restarting this cluster\nhint: wait for it, or interrupt it",
        )?;

        let earlier = fs::read(&path).ok().filter(|_| !afresh);
        let earlier = earlier.and_then(|it| serde_json::from_slice::<Contents>(&it).ok());
        let earlier = earlier.filter(|it| {
            it.release == release && it.began_at.elapsed().is_ok_and(|age| age < MAX_AGE)
        });
        let is_resumed = earlier.is_some();
        let contents = earlier.unwrap_or_else(|| Contents {
            release,
            began_at: SystemTime::now(),
            runs: BTreeMap::from_iter(servers.iter().map(|it| (it.name.clone(), it.run.clone()))),
        });
        replace_file(&path, &serde_json::to_vec(&contents)?, 0o600)
            .with_context(|| failed(&path))?;
        Ok(Self {
            path,
            contents,
            is_resumed,
            _lock: lock,
        })
    }

    /// Whether the server is up, and has started since the restart began.
    pub fn has_restarted(&self, server: &ServerView) -> bool {
        server.run.is_some() && self.contents.runs.get(&server.name) != Some(&server.run)
    }

    pub fn finish(self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

fn state_directory() -> Result<PathBuf> {
    let given = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = given
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let state =
        state.context("there is no home directory\nhint: name a directory in XDG_STATE_HOME")?;
    Ok(state.join("stonework"))
}
