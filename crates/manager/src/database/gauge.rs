//! Measures how much room the database has left.
//!
//! A member of etcd that hangs must not hold up the manager's turn for the sake of a warning, so a
//! thread of its own does the asking.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use stonework_control::DatabaseSpace;

use super::etcd_client::Client;
use crate::config::Config;

const DISK_INTERVAL: Duration = Duration::from_secs(1);
const ETCD_INTERVAL: Duration = Duration::from_secs(5);

/// The thread ends soon after this is dropped.
pub(crate) struct Gauge(Arc<Mutex<Option<DatabaseSpace>>>);

impl Gauge {
    pub(crate) fn start(config: &Config) -> io::Result<Self> {
        let etcd = (config.etcd.as_ref()).and_then(|it| Client::new(it, ETCD_INTERVAL).ok());
        let data_dir = config.data_dir.clone();
        let gauge = Self(Arc::default());
        let latest = Arc::downgrade(&gauge.0);

        thread::Builder::new().name("gauge".into()).spawn(move || {
            while let Some(latest) = latest.upgrade() {
                let (space, interval) = match &etcd {
                    Some(etcd) => (etcd.space(), ETCD_INTERVAL),
                    None => (disk_space(&data_dir), DISK_INTERVAL),
                };
                *latest.lock().unwrap_or_else(PoisonError::into_inner) = space;
                thread::sleep(interval);
            }
        })?;
        Ok(gauge)
    }

    pub(crate) fn read(&self) -> Option<DatabaseSpace> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn disk_space(directory: &Path) -> Option<DatabaseSpace> {
    let disk = rustix::fs::statvfs(directory).ok()?;
    Some(DatabaseSpace {
        is_etcd: false,
        free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
        capacity_bytes: disk.f_blocks.saturating_mul(disk.f_frsize),
    })
}
