//! The file by which a restart that was interrupted goes on where it stopped.
//!
//! It has each server's run from before the restart began. A server is done once it has another run, so an
//! interruption at any moment leaves nothing to repair. A server that is down shows no run, and may come back with
//! the same process. So it is not done before its run has been seen, or its command has succeeded.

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

/// Stands for the run of a server that was still down when its command succeeded.
const ENDED_RUN: &str = "";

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
            runs: BTreeMap::new(),
        });
        let mut file = Self {
            path,
            contents,
            is_resumed,
            _lock: lock,
        };
        file.note_runs(servers)?;
        Ok(file)
    }

    /// Whether the server is up, and has started since the restart began.
    pub fn has_restarted(&self, server: &ServerView) -> bool {
        let earlier = self
            .contents
            .runs
            .get(&server.name)
            .and_then(Option::as_ref);
        earlier
            .zip(server.run.as_ref())
            .is_some_and(|(earlier, run)| earlier != run)
    }

    /// Takes the present runs of those servers whose earlier ones are unknown.
    pub fn note_runs(&mut self, servers: &[ServerView]) -> Result<()> {
        self.fill_in(servers.iter().map(|it| (&it.name, it.run.clone())))
    }

    /// The commands of these servers have succeeded.
    pub fn note_commands(&mut self, servers: &[&ServerView]) -> Result<()> {
        self.fill_in(servers.iter().map(|it| (&it.name, Some(ENDED_RUN.into()))))
    }

    /// These servers are to be restarted once more.
    pub fn forget(&mut self, servers: &[ServerView]) -> Result<()> {
        (servers.iter()).for_each(|it| _ = self.contents.runs.remove(&it.name));
        self.note_runs(servers)
    }

    fn fill_in<'a>(
        &mut self,
        runs: impl Iterator<Item = (&'a String, Option<String>)>,
    ) -> Result<()> {
        for (name, run) in runs {
            let earlier = self.contents.runs.entry(name.clone()).or_default();
            *earlier = earlier.take().or(run);
        }
        replace_file(&self.path, &serde_json::to_vec(&self.contents)?, 0o600)
            .with_context(|| failed(&self.path))
    }

    pub fn finish(self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

fn failed(path: &Path) -> String {
    format!(
        "cannot write {}\nhint: name another directory in XDG_STATE_HOME",
        path.display()
    )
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
