//! The file in which a server keeps the admin's throttle, for a start at which no manager runs. There is no
//! file while the throttle is off.

use std::fs;
use std::path::{Path, PathBuf};

use stonework_control::replace_file;

pub(crate) struct ThrottleFile {
    path: PathBuf,
    /// What the file says.
    bytes_per_second: Option<u64>,
    has_failed: bool,
}

impl ThrottleFile {
    /// A damaged file counts as none, since it must not keep a server from rebuilding.
    pub(crate) fn load(data_dir: &Path) -> Self {
        let path = data_dir.join("throttle");
        let text = fs::read_to_string(&path).unwrap_or_default();
        Self {
            path,
            bytes_per_second: text.trim().parse().ok().filter(|&rate| rate > 0),
            has_failed: false,
        }
    }

    pub(crate) fn get(&self) -> Option<u64> {
        self.bytes_per_second
    }

    /// The disk may be another now, and then gets the file at the next call.
    pub(crate) fn forget_if_vanished(&mut self) {
        self.bytes_per_second.take_if(|_| !self.path.exists());
    }

    /// After a failure, as on a full disk, the next call tries again.
    pub(crate) fn keep(&mut self, bytes_per_second: Option<u64>) {
        let saved = match bytes_per_second {
            _ if bytes_per_second == self.bytes_per_second => return,
            Some(rate) => replace_file(&self.path, format!("{rate}\n").as_bytes(), 0o600),
            None => fs::remove_file(&self.path),
        };
        match &saved {
            Ok(()) => self.bytes_per_second = bytes_per_second,
            Err(_) if self.has_failed => {}
            Err(error) => tracing::warn!(%error, "cannot change {}", self.path.display()),
        }
        self.has_failed = saved.is_err();
    }
}
