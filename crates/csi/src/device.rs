//! A volume as a block device of this host: its bridge's file, and the loop devices on that. The
//! kernel is the only record of which exist.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::mount::UnmountFlags;
use tonic::Status;

use crate::Result;
use crate::programs::run;

/// A loop device lets go of its file only when the last process, such as udev, has closed it.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);

/// The place of one volume's file, whether or not a bridge serves it.
pub(crate) struct Backing(pub(crate) PathBuf);

/// A loop device, by its name in `/dev`.
pub(crate) struct Device(String);

/// A mount of a device's node, or of the file system on it.
pub(crate) struct Mount {
    pub(crate) place: String,
    pub(crate) is_block: bool,
    pub(crate) has_read_only_device: bool,
}

impl Mount {
    /// How the kernel's list writes a mount point. The point itself is not looked at, since a file
    /// system that has shut down answers nothing.
    fn place_of(path: &Path) -> String {
        let real = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
        let escape = |it: char| match it {
            ' ' | '\t' | '\n' | '\\' => format!("\\{:03o}", it as u8),
            _ => it.into(),
        };
        let real = real().unwrap_or_else(|| path.into());
        real.to_string_lossy().chars().map(escape).collect()
    }
}

impl Backing {
    /// The volume's size as the gateway has it now, or `None` if there is no bridge. It fails if the
    /// bridge has died, or its attachment has ended.
    pub(crate) fn size_bytes(&self) -> io::Result<Option<u64>> {
        match File::open(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Ok(Some(file?.metadata()?.len()).filter(|&it| it > 0)),
        }
    }

    pub(crate) fn devices(&self) -> Result<Vec<Device>> {
        let mut devices = Vec::new();
        for entry in fs::read_dir("/sys/block")? {
            let device = Device(entry?.file_name().display().to_string());
            if device
                .attribute("loop/backing_file")
                .is_ok_and(|it| Path::new(&it) == self.0)
            {
                devices.push(device);
            }
        }
        Ok(devices)
    }

    /// Finds or makes a loop device.
    pub(crate) fn device(&self, is_read_only: bool) -> Result<Device> {
        let mut devices = self.devices()?.into_iter();
        if let Some(device) = devices.find(|it| it.is_read_only() == is_read_only) {
            // A device that was detached while it was open goes when it is closed. A pod with its node
            // would then reach whichever volume is staged next.
            if device.attribute("loop/autoclear")? == "1" {
                return Err(Status::failed_precondition(format!(
                    "{} is still open from before its volume was unstaged; hint: stop the process that has it",
                    device.path().display()
                )));
            }
            return Ok(device);
        }
        let path = run(Command::new("losetup")
            .args(["--find", "--show", "--direct-io=on", "--sector-size=512"])
            .args(is_read_only.then_some("--read-only"))
            .arg(&self.0))?;
        Ok(Device(path.trim_start_matches("/dev/").into()))
    }

    /// The volume's device that `path` is, or whose file system is mounted there.
    pub(crate) fn device_at(&self, path: &Path) -> Result<Option<Device>> {
        let number = match fs::metadata(path) {
            Ok(it) if it.file_type().is_block_device() => it.rdev(),
            Ok(it) => it.dev(),
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let number = format!(
            "{}:{}",
            rustix::fs::major(number),
            rustix::fs::minor(number)
        );
        Ok((self.devices()?.into_iter())
            .find(|it| it.attribute("dev").is_ok_and(|it| it == number)))
    }

    /// Every place of this host that shows the volume.
    pub(crate) fn mounts(&self) -> Result<Vec<Mount>> {
        let all = fs::read("/proc/self/mountinfo")?;
        let mut mounts = Vec::new();
        for device in self.devices()? {
            let (node, own_number) = (format!("/{}", device.0), device.attribute("dev")?);
            for line in String::from_utf8_lossy(&all).lines() {
                if let [_, _, number, root, place, ..] = Vec::from_iter(line.split(' '))[..]
                    && (number == own_number || root == node)
                {
                    let (place, is_block) = (place.into(), number != own_number);
                    mounts.push(Mount {
                        place,
                        is_block,
                        has_read_only_device: device.is_read_only(),
                    });
                }
            }
        }
        Ok(mounts)
    }

    /// Unmounts the staging path, and removes the loop devices and the file, which ends the bridge.
    ///
    /// The next volume may get the same loop device, and a pod that still had the device's node would
    /// then reach that volume. So this does nothing while a device is mounted anywhere else.
    pub(crate) fn close(&self, staging: &Path) -> Result<()> {
        let own_place = Mount::place_of(staging);
        if let Some(Mount { place, .. }) = self.mounts()?.iter().find(|it| it.place != own_place) {
            return Err(Status::failed_precondition(format!(
                "the volume is still mounted at {place}; hint: stop the pods that use it on this host"
            )));
        }

        unmount(staging)?;
        for device in self.devices()? {
            run(Command::new("losetup").arg("--detach").arg(device.path()))?;
        }
        remove_mount_point(&self.0)
    }
}

impl Device {
    pub(crate) fn path(&self) -> PathBuf {
        Path::new("/dev").join(&self.0)
    }

    fn attribute(&self, name: &str) -> io::Result<String> {
        Ok(fs::read_to_string(format!("/sys/block/{}/{name}", self.0))?
            .trim_end()
            .into())
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.attribute("ro").is_ok_and(|it| it == "1")
    }

    pub(crate) fn size_bytes(&self) -> Result<u64> {
        Ok(self
            .attribute("size")?
            .parse::<u64>()
            .map_err(io::Error::other)?
            * 512)
    }

    /// Takes on the size of the file.
    pub(crate) fn grow(&self) -> Result<()> {
        run(Command::new("losetup")
            .arg("--set-capacity")
            .arg(self.path()))
        .map(drop)
    }
}

/// Unmounts whatever is mounted at `path`, which need not exist.
pub(crate) fn unmount(path: &Path) -> Result<()> {
    let started = Instant::now();
    loop {
        match rustix::mount::unmount(path, UnmountFlags::NOFOLLOW) {
            Ok(()) => {}
            Err(Errno::INVAL | Errno::NOENT) => return Ok(()),
            Err(Errno::BUSY) if started.elapsed() < BUSY_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(20))
            }
            Err(error) => {
                return Err(Status::internal(format!(
                    "cannot unmount {}: {error}",
                    path.display()
                )));
            }
        }
    }
}

/// Unmounts `path`, and removes the file or directory beneath if that is empty.
pub(crate) fn remove_mount_point(path: &Path) -> Result<()> {
    unmount(path)?;
    match fs::symlink_metadata(path) {
        Ok(it) if it.is_dir() => Ok(fs::remove_dir(path)?),
        Ok(it) if it.is_file() && it.len() == 0 => Ok(fs::remove_file(path)?),
        Ok(_) => Err(Status::failed_precondition(format!(
            "{} is no mount point",
            path.display()
        ))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Makes an empty file to mount something on, unless there is a file.
pub(crate) fn touch(path: &Path) -> io::Result<()> {
    File::options()
        .create(true)
        .append(true)
        .open(path)
        .map(drop)
}
