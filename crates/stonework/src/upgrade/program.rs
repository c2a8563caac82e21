//! Runs one release's `stonework` command as an admin of its cluster. All that the upgrade knows of the
//! old release is the arguments and the JSON in this file.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stonework_map::{Access, Code, Limits};

use super::workspace::Workspace;

/// A volume, as the old release shows it.
#[derive(Deserialize)]
pub struct OldVolume {
    name: String,
    #[serde(flatten)]
    pub version: Version,
    pub limits: Limits,
    attachments: Vec<OldAttachment>,
}

/// The old manager raises the generation whenever it ends an attachment that could have written. So a
/// volume that has no writer at two moments, and the same version, was not written between them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    id: u64,
    generation: u64,
    pub size_bytes: u64,
    pub block_bytes: u32,
    pub code: Code,
}

#[derive(Deserialize)]
struct OldAttachment {
    node: String,
    access: Access,
    standby: bool,
}

impl OldVolume {
    /// A node that may write the volume, now or after a takeover.
    pub fn writer(&self) -> Option<&str> {
        let mut attachments = self.attachments.iter();
        let writer = attachments.find(|it| it.access.may_write() || it.standby);
        writer.map(|it| it.node.as_str())
    }
}

pub struct Program {
    binary: PathBuf,
    config: PathBuf,
    lock: File,
}

impl Program {
    pub fn new(binary: PathBuf, config: &Path, workspace: &Workspace) -> Result<Self> {
        Ok(Self {
            binary,
            config: config.into(),
            lock: workspace.lock().try_clone()?,
        })
    }

    pub fn volume_names(&self) -> Result<Vec<String>> {
        let volumes: Vec<OldVolume> = self.ask(&["list"])?;
        Ok(volumes.into_iter().map(|volume| volume.name).collect())
    }

    pub fn show(&self, volume: &str) -> Result<OldVolume> {
        self.ask(&["show", volume])
    }

    /// Exports as a reader, which leaves the volume's generation alone once that is closed.
    pub fn export_as_reader(&self, volume: &str, image: &Path) -> Result<()> {
        self.run(&["export", volume, "--live"], Some(image))
            .map(drop)
    }

    pub fn export(&self, volume: &str, image: &Path) -> Result<()> {
        self.run(&["export", volume], Some(image)).map(drop)
    }

    /// A guest may keep qcow2 or any other format in its volume, so the image's is not checked.
    pub fn import(&self, volume: &str, like: Version, image: &Path) -> Result<()> {
        let code = format!("--code={}", like.code);
        let block_size = format!("--block-size={}K", like.block_bytes >> 10);
        let arguments = ["import", volume, "--create", "--raw", &code, &block_size];
        self.run(&arguments, Some(image)).map(drop)
    }

    fn ask<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T> {
        serde_json::from_slice(&self.run(arguments, None)?).with_context(|| {
            format!(
                "{} does not describe volumes as Stonework does\n\
                 hint: --old-binary names the `stonework` command that runs the old cluster",
                self.binary.display()
            )
        })
    }

    /// Runs `stonework volume`, whose progress and errors go straight to the user.
    fn run(&self, arguments: &[&str], image: Option<&Path>) -> Result<Vec<u8>> {
        let binary = self.binary.display();
        let mut command = Command::new(&self.binary);
        command.arg("volume").args(arguments).args(image);
        command.arg("--json").env("STONEWORK_CONFIG", &self.config);

        // If the upgrade is killed, the command is told to clean up. It holds the lock until it has,
        // so the next run never works beside it.
        command.stdin(self.lock.try_clone()?);
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| {
                // The terminal's signals are for the upgrade alone. Release 0.1 would heed SIGHUP even
                // under `nohup`, and a second signal cuts a command's clean-up short.
                let mut blocked = std::mem::zeroed();
                libc::sigemptyset(&raw mut blocked);
                libc::sigaddset(&raw mut blocked, libc::SIGHUP);
                libc::sigaddset(&raw mut blocked, libc::SIGINT);
                libc::sigprocmask(libc::SIG_BLOCK, &raw const blocked, std::ptr::null_mut());
                Ok(set_parent_process_death_signal(Some(Signal::TERM))?)
            });
        }

        let output = command.stderr(Stdio::inherit()).output().with_context(|| {
            format!("cannot run {binary}\nhint: check the path, and that the file is executable")
        })?;
        ensure!(
            output.status.success(),
            "`{binary} volume {}` has failed ({})\n\
             hint: see its message above, and check its cluster's status{}",
            arguments.join(" "),
            output.status,
            image.map_or("", |_| ", and that --work-dir can hold the volume")
        );
        Ok(output.stdout)
    }
}
