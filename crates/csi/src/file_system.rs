//! Recognising, making, mounting and growing file systems.
//!
//! On a thin volume any write to a new block may be refused, and the host may die at any moment. So
//! each step must leave a file system that the next staging can mount.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::path::Path;
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};
use tonic::Status;

use crate::Result;
use crate::device::unmount;
use crate::programs::{run, run_allowing};

/// Below half of this an ext4 gets no journal, and it gains none as it grows.
const MIN_EXT4_BYTES: u64 = 16 << 20;
/// `mkfs.xfs` refuses less.
const MIN_XFS_BYTES: u64 = 300 << 20;

/// Keeps `e2fsck` from making a missing `lost+found`, which is its problem 0x030004. It would do so
/// without the journal, and leave a corrupt directory if the new block were refused.
const E2FSCK_CONFIG: &str = "[problems]\n0x030004 = {\nforce_no = true\nno_ok = true\n}\n";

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

    /// The least size of a volume that can be formatted.
    pub(crate) fn min_bytes(self) -> u64 {
        match self {
            Self::Ext4 => MIN_EXT4_BYTES,
            Self::Xfs => MIN_XFS_BYTES,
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

    /// Formats a file that reads as zeros throughout, which therefore need not be written.
    pub(crate) fn make(self, image: File) -> Result<()> {
        let options: &[_] = match self {
            // A small volume would get blocks of 1 KiB, and keep them as it grows. With `meta_bg`,
            // growth moves nothing, and takes effect by its last write.
            Self::Ext4 => &[
                "-Ometa_bg,^resize_inode",
                "-q",
                "-b4096",
                "-m0",
                "-Enodiscard,lazy_journal_init,lazy_itable_init",
            ],
            // The whole log is written, and the file is in memory.
            Self::Xfs => &["-q", "-K", "-ssize=4096", "-lsize=64m"],
        };
        let mut mkfs = Command::new(format!("mkfs.{}", self.name()));
        run(mkfs.stdin(image).args(options).arg("/proc/self/fd/0")).map(drop)
    }

    pub(crate) fn mount(
        self,
        device: &Path,
        place: &Path,
        flags: &[String],
        is_read_only: bool,
    ) -> Result<()> {
        let mut command = mount_command(flags, is_read_only);
        // A clone has its source's UUID.
        command.args((self == Self::Xfs).then_some("-onouuid"));
        command.args(["-t", self.name()]).args([device, place]);

        if self == Self::Ext4 && !is_read_only {
            // `e2fsck` empties a journal even if the replay's writes have failed. The kernel does not.
            if Ext4::on(device)?.needs_replay {
                run(&mut command)?;
                unmount(place)?;
            }
            check_and_grow_ext4(device)?;
        }
        match run(&mut command) {
            Err(status) if is_read_only => Err(Status::internal(format!(
                "{}; hint: if the volume was cloned while in use, mount it once for writing, to replay its journal",
                status.message()
            ))),
            outcome => outcome.map(drop),
        }
    }

    /// A clone may be larger than its source, and nobody asks for its expansion.
    pub(crate) fn grow_after_mount(self, device: &Path, place: &Path) -> Result<()> {
        if self == Self::Xfs {
            return self.grow(device, place);
        }
        // This is one that the driver has not made. It is still of use at its old size.
        let ext4 = Ext4::on(device)?;
        if ext4.has_room
            && !ext4.has_meta_bg
            && let Err(status) = self.grow(device, place)
        {
            tracing::warn!("{}", status.message());
        }
        Ok(())
    }

    /// Lets the file system that is mounted at `place` fill its device.
    pub(crate) fn grow(self, device: &Path, place: &Path) -> Result<()> {
        match self {
            Self::Ext4 => run(Command::new("resize2fs").arg(device)).map_err(|it| {
                let hint = "without CAP_SYS_RESOURCE, ext4 grows only when its pods are restarted, and only if it has `meta_bg`";
                Status::internal(format!("{}; hint: {hint}", it.message()))
            }),
            Self::Xfs => run(Command::new("xfs_growfs").arg(place)),
        }
        .map(drop)
    }
}

/// What the superblock of an ext4 says.
struct Ext4 {
    needs_replay: bool,
    has_meta_bg: bool,
    /// Whether its device is larger.
    has_room: bool,
}

impl Ext4 {
    fn on(device: &Path) -> Result<Self> {
        let header = run(Command::new("dumpe2fs")
            .env("LC_ALL", "C")
            .arg("-h")
            .arg(device))?;
        let field = |name| header.lines().find_map(|it| it.strip_prefix(name));
        let number = |name| field(name)?.trim().parse::<u64>().ok();
        let features = field("Filesystem features:").unwrap_or_default();
        let has = |feature| features.split(' ').any(|it| it == feature);
        let device_bytes = File::open(device)?.seek(SeekFrom::End(0))?;
        Ok(Self {
            needs_replay: has("needs_recovery"),
            has_meta_bg: has("meta_bg"),
            has_room: (number("Block count:").zip(number("Block size:")))
                .is_some_and(|(count, size)| count.saturating_mul(size) < device_bytes),
        })
    }
}

/// An unmounted ext4 may grow only after a full check, which is too slow to run at every mount. Such a
/// growth has no journal, so without `meta_bg` it would leave a broken file system if it were cut short.
fn check_and_grow_ext4(device: &Path) -> Result<()> {
    let ext4 = Ext4::on(device)?;
    if ext4.needs_replay {
        return Ok(());
    }

    let is_to_grow = ext4.has_room && ext4.has_meta_bg;
    let options = if is_to_grow { "-pf" } else { "-p" };
    check_ext4(device, options)?;
    if is_to_grow && let Err(status) = run(Command::new("resize2fs").arg(device)) {
        // It is still of use at its old size, and the next staging tries again.
        tracing::warn!("{}", status.message());
        check_ext4(device, options)?;
    }
    Ok(())
}

fn check_ext4(device: &Path, options: &str) -> Result<()> {
    let config = memfd_create("e2fsck.conf", MemfdFlags::CLOEXEC).map_err(std::io::Error::from)?;
    let mut config = File::from(config);
    config.write_all(E2FSCK_CONFIG.as_bytes())?;

    let mut e2fsck = Command::new("e2fsck");
    e2fsck.stdin(config).env("E2FSCK_CONFIG", "/proc/self/fd/0");
    run_allowing(e2fsck.arg(options).arg(device), &[0, 1, 2]).map(drop)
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
