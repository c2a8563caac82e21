//! Times the steps of a failover, by the successor's log.

use std::fs::File;
use std::io::Read;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use stonework_control::ManagerClient;

use super::wait_for;

pub(super) struct Failover {
    log: File,
    began: Instant,
}

impl Failover {
    pub(super) fn begin(log: File) -> Self {
        let began = Instant::now();
        Self { log, began }
    }

    pub(super) fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Prints when each step has ended, and returns after the last.
    pub(super) fn follow(&self, servers: usize, admin: &mut ManagerClient) -> Result<()> {
        let print = |step: &str| println!("  {:5.1} s  {step}", self.age().as_secs_f64());
        let mut log = Vec::new();
        let mut await_lines = |text: &str, count: usize| -> Result<String> {
            let mut last = None;
            wait_for(text, || {
                (&self.log).read_to_end(&mut log)?;
                let log = String::from_utf8_lossy(&log);
                let mut lines = log
                    .lines()
                    .filter_map(|it| it.find(text).map(|at| &it[at..]));
                last = lines.nth(count - 1).map(str::to_owned);
                Ok(last.is_some())
            })?;
            Ok(last.unwrap_or_default())
        };

        print(&await_lines("this manager leads", 1)?);
        await_lines("a server is up", servers)?;
        print("every server has reported");
        wait_for("the hosts to watch", || {
            let overview = admin.overview()?;
            let have_all = overview.gateways_up == overview.gateways;
            // An overview is work for the manager too.
            thread::sleep(Duration::from_millis(900) * u32::from(!have_all));
            Ok(have_all)
        })?;
        print("every host watches");
        Ok(())
    }
}
