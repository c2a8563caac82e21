//! A dev cluster that lasts for one test or one run.
//!
//! A dev cluster's nodes are detached processes, so they outlive whoever started them. A
//! [`Fixture`] owns the cluster's directory and its ports, and when it is dropped it stops every
//! process and deletes the files.
//!
//! A test can also be killed, and then nothing is dropped. So a test's fixture leaves the cleaning
//! to a shell, which waits for its input to close.

use std::fs;
use std::ops::{Deref, DerefMut};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stonework_control::Health;
use stonework_dev::{Cluster, Ports, Shape, Signal, wait_until};
use tempfile::TempDir;
use toml::{Table, Value};

/// Each cluster is a dozen processes that sync to one disk, so further tests wait for their turn.
const MAX_TEST_CLUSTERS: usize = 6;
static TEST_CLUSTERS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

const STOP_TIMEOUT: Duration = Duration::from_secs(180);

const CLEANER_SCRIPT: &str = r#"read -r _; "$0" dev down --dir "$1/cluster"; rm -rf "$1""#;

/// A directory and ports for a cluster. Once the cluster has been made, this dereferences to the
/// [`Cluster`], which starts, kills and pauses nodes.
pub struct Fixture {
    /// The gateways' ports.
    pub port: Ports,
    /// Whether the files stay when the fixture is dropped, as evidence. A test's files never stay.
    pub keeps_files: bool,
    binary: PathBuf,
    /// The directory that is deleted at the end.
    root: PathBuf,
    /// The cluster's directory: `root`, or for a test `root/cluster`.
    directory: PathBuf,
    cluster: Option<Cluster>,
    /// The shell that cleans up after a test.
    cleaner: Option<Child>,
}

impl Fixture {
    /// A cluster in `directory`, whose nodes are run by `binary`.
    pub fn at(binary: &Path, directory: &Path) -> Result<Self> {
        Ok(Self {
            port: Ports::reserve()?,
            keeps_files: false,
            binary: binary.into(),
            root: directory.into(),
            directory: directory.into(),
            cluster: None,
            cleaner: None,
        })
    }

    /// A cluster in a new directory under `parent`, whose name begins with `prefix`.
    pub fn temporary(binary: &Path, parent: &Path, prefix: &str) -> Result<Self> {
        let binary = binary.canonicalize().with_context(|| {
            format!(
                "there is no {}\nhint: build the whole workspace",
                binary.display()
            )
        })?;
        let directory = TempDir::with_prefix_in(prefix, parent)?;
        let fixture = Self::at(&binary, directory.path())?;

        drop(directory.keep());
        Ok(fixture)
    }

    /// A cluster for a test, with room beside it for the test's own files. When it is dropped, it
    /// prints the nodes' logs if the test has failed, and fails the test if any process has
    /// panicked.
    pub fn for_test(binary: impl AsRef<Path>) -> Self {
        let mut fixture =
            Self::temporary(binary.as_ref(), &std::env::temp_dir(), "stonework-test-").unwrap();
        fixture.directory = fixture.path("cluster");

        let mut cleaner = Command::new("sh");
        cleaner
            .args(["-c", CLEANER_SCRIPT])
            .args([&fixture.binary, &fixture.root]);
        cleaner
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0);
        fixture.cleaner = Some(cleaner.spawn().unwrap());

        let (count, freed) = &TEST_CLUSTERS;
        *freed
            .wait_while(count.lock().unwrap(), |count| *count == MAX_TEST_CLUSTERS)
            .unwrap() += 1;
        fixture
    }

    /// Lays the cluster out on this fixture's ports, and starts nothing.
    pub fn create(&mut self, shape: Shape) -> Result<()> {
        let shape = Shape {
            port: Some(self.port.first),
            ..shape
        };
        self.cluster = Some(Cluster::open_or_create(
            &self.directory,
            &self.binary,
            &shape,
        )?);
        Ok(())
    }

    /// Opens the cluster that `stonework dev` has made or changed in this fixture's directory.
    pub fn reopen(&mut self) -> Result<()> {
        self.cluster = Some(Cluster::open(&self.directory, &self.binary)?);
        Ok(())
    }

    /// Adds to each server's configuration, by the server's index. The settings take effect at its
    /// next start.
    pub fn configure_servers(&self, settings: impl Fn(usize) -> Table) -> Result<()> {
        for (index, server) in self.servers().iter().enumerate() {
            server.configure(|table| merge_settings(table, &settings(index)))?;
        }
        Ok(())
    }

    /// The `stonework` command that runs the nodes.
    pub fn binary(&self) -> &Path {
        &self.binary
    }

    /// A path for a file that is deleted along with the cluster. A test's cluster is at
    /// `path("cluster")`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// Waits until fresh reports say that every member of every group is in sync.
    pub fn wait_healthy(&self, timeout: Duration) -> Result<()> {
        let status = self.admin()?.wait_ok(timeout, |_| {})?;
        ensure!(
            status.health == Health::Ok,
            "the cluster is not healthy: {status:#?}"
        );
        Ok(())
    }

    /// Sends a signal to a process. After SIGSTOP its threads go on answering requests until one of
    /// them has been scheduled and has taken the signal, so this waits for that.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        Cluster::signal(self, name, signal)?;
        if let Some(process) = self.process(name).filter(|_| signal == Signal::STOP) {
            let status = format!("/proc/{}/status", process.pid());
            let has_stopped = || Ok(fs::read_to_string(&status)?.contains("T (stopped)"));
            ensure!(
                wait_until(STOP_TIMEOUT, Duration::from_millis(1), has_stopped)?,
                "{name} does not stop"
            );
        }
        Ok(())
    }

    /// Whether the proxy in front of this server has lied about this kind of request,
    /// in the mode that it was last told.
    pub fn has_lied(&self, server: &str, request: &str) -> bool {
        let log = fs::read_to_string(self.directory.join(format!("logs/lie-{server}.log")));
        let (log, line) = (log.unwrap_or_default(), format!(": lied about {request}\n"));
        (log.rsplit_once("now: ")).is_some_and(|(_, since)| since.contains(&line))
    }

    /// Fails if any process has logged a panic, even one that it survived.
    pub fn check_logs(&self) -> Result<()> {
        let logs = self.directory.join("logs");
        if self.cluster.is_none() && !logs.exists() {
            return Ok(());
        }

        for log in fs::read_dir(logs)? {
            let path = log?.path();
            let text = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
            let panic: Vec<_> = text
                .lines()
                .skip_while(|line| !line.contains("panicked at"))
                .take(2)
                .collect();
            ensure!(
                panic.is_empty(),
                "{} has a panic: {}",
                path.display(),
                panic.join(" ")
            );
        }
        Ok(())
    }

    fn end_test(&self, mut cleaner: Child) {
        let logs = self.check_logs();
        if logs.is_err() || std::thread::panicking() {
            for node in Cluster::open(&self.directory, &self.binary)
                .iter()
                .flat_map(Cluster::nodes)
            {
                eprintln!(
                    "---- {} (pid {:?}) ----\n{}",
                    node.name,
                    node.pid(),
                    node.log_tail(25)
                );
            }
        }

        // Waiting closes the shell's input first.
        let _ = cleaner.wait();
        *TEST_CLUSTERS.0.lock().unwrap() -= 1;
        TEST_CLUSTERS.1.notify_one();

        if !std::thread::panicking() {
            logs.unwrap();
        }
    }
}

impl Deref for Fixture {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        self.cluster.as_ref().expect("the cluster has been made")
    }
}

impl DerefMut for Fixture {
    fn deref_mut(&mut self) -> &mut Cluster {
        self.cluster.as_mut().expect("the cluster has been made")
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if let Some(cleaner) = self.cleaner.take() {
            return self.end_test(cleaner);
        }

        if let Ok(Err(error)) =
            Cluster::open(&self.directory, &self.binary).map(|cluster| cluster.down())
        {
            eprintln!("cannot stop the cluster: {error:#}");
        }
        if (self.keeps_files || fs::remove_dir_all(&self.root).is_err()) && self.root.exists() {
            eprintln!(
                "the histories, logs and disks are kept in {}",
                self.root.display()
            );
        }
    }
}

/// Adds settings to a configuration, and keeps the other settings of the same tables.
pub fn merge_settings(configuration: &mut Table, settings: &Table) {
    for (key, value) in settings {
        match (configuration.get_mut(key), value) {
            (Some(Value::Table(old)), Value::Table(new)) => merge_settings(old, new),
            _ => drop(configuration.insert(key.clone(), value.clone())),
        }
    }
}

/// Polls until `done`, and fails the test after `timeout`. `what` completes the sentence "gave up
/// waiting until".
#[track_caller]
pub fn eventually(what: &str, timeout: Duration, mut done: impl FnMut() -> bool) {
    let is_done = wait_until(timeout, Duration::from_millis(20), || Ok(done())).unwrap();
    assert!(is_done, "gave up waiting until {what}");
}
