//! Recognising, making, mounting and growing file systems.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::path::Path;
use std::process::Command;

use tonic::Status;

use crate::Result;
use crate::programs::{run, run_allowing};

const MIN_XFS_BYTES: u64 = 300 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Ext4,
    Xfs,
}

impl Kind {
    /// XFS is preferred, because it grows while mounted with no more privilege than mounting needs.
    pub(crate) fn default_for(size_bytes: u64) -> Self {
        match size_bytes {
            MIN_XFS_BYTES.. => Self::Xfs,
            _ => Self::Ext4,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }

    pub(crate) fn named(name: &str) -> Option<Self> {
        [Self::Ext4, Self::Xfs]
            .into_iter()
            .find(|it| it.name() == name)
    }

    /// The supported file system on a device. `None` does not mean that the device is empty.
    pub(crate) fn on(device: &Path) -> Result<Option<Self>> {
        let mut blkid = Command::new("blkid");
        blkid.args(["--probe", "--match-tag", "TYPE", "--output", "value"]);
        Ok(Self::named(&run_allowing(blkid.arg(device), &[0, 2])?))
    }

    /// Formats a device that reads as zeros throughout, which therefore need not be written.
    pub(crate) fn make(self, device: &Path) -> Result<()> {
        let options: &[_] = match self {
            // A small volume would get blocks of 1 KiB, and keep them as it grows.
            Self::Ext4 => &["-q", "-b4096", "-m0", "-Enodiscard,lazy_journal_init"],
            Self::Xfs => &["-q", "-K", "-ssize=4096"],
        };
        run(Command::new(format!("mkfs.{}", self.name()))
            .args(options)
            .arg(device))
        .map(drop)
    }

    pub(crate) fn mount(
        self,
        device: &Path,
        place: &Path,
        flags: &[String],
        is_read_only: bool,
    ) -> Result<()> {
        if self == Self::Ext4 && !is_read_only {
            check_and_grow_ext4(device)?;
        }

        let mut command = mount_command(flags, is_read_only);
        // A clone has its source's UUID.
        command.args((self == Self::Xfs).then_some("-onouuid"));
        match run(command.args(["-t", self.name()]).args([device, place])) {
            Err(status) if is_read_only => Err(Status::internal(format!(
                "{}; hint: if the volume was cloned while in use, mount it once for writing, to replay its journal",
                status.message()
            ))),
            outcome => outcome.map(drop),
        }
    }

    /// Lets the file system that is mounted at `place` fill its device.
    pub(crate) fn grow(self, device: &Path, place: &Path) -> Result<()> {
        match self {
            Self::Ext4 => run(Command::new("resize2fs").arg(device)).map_err(|it| {
                let hint = "without CAP_SYS_RESOURCE, ext4 grows only when its pods are restarted";
                Status::internal(format!("{}; hint: {hint}", it.message()))
            }),
            Self::Xfs => run(Command::new("xfs_growfs").arg(place)),
        }
        .map(drop)
    }
}

/// An unmounted ext4 may grow only after a full check, which is too slow to run at every mount.
fn check_and_grow_ext4(device: &Path) -> Result<()> {
    let header = run(Command::new("dumpe2fs")
        .env("LC_ALL", "C")
        .arg("-h")
        .arg(device))?;
    let field =
        |name| (header.lines()).find_map(|it| it.strip_prefix(name)?.trim().parse::<u64>().ok());
    let device_bytes = File::open(device)?.seek(SeekFrom::End(0))?;
    let has_room = (field("Block count:").zip(field("Block size:")))
        .is_some_and(|(count, size)| count.saturating_mul(size) < device_bytes);

    let options = if has_room { "-pf" } else { "-p" };
    run_allowing(Command::new("e2fsck").arg(options).arg(device), &[0, 1, 2])?;
    if has_room {
        run(Command::new("resize2fs").arg(device))?;
    }
    Ok(())
}

fn mount_command(flags: &[String], is_read_only: bool) -> Command {
    let mut command = Command::new("mount");
    command.args(flags.iter().flat_map(|it| ["-o", it]));
    command.args(is_read_only.then_some("-oro"));
    command
}

/// Shows a directory or a device at a second place.
pub(crate) fn bind(
    source: &Path,
    place: &Path,
    flags: &[String],
    is_read_only: bool,
) -> Result<()> {
    run(mount_command(flags, is_read_only)
        .arg("--bind")
        .args([source, place]))
    .map(drop)
}

pub(crate) fn is_read_only(place: &Path) -> Result<bool> {
    let flags = rustix::fs::statvfs(place)
        .map_err(std::io::Error::from)?
        .f_flag;
    Ok(flags.contains(rustix::fs::StatVfsMountFlags::RDONLY))
}
