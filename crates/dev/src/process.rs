//! Processes that outlive the command that started them.
//!
//! A later command finds such a process by its pid file, but by then the pid may belong to another
//! process. So a pid file also records when the process started, and signals go through a pidfd. No
//! signal can then reach the wrong process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Set in the flags of `/proc/PID/stat` once a process has begun to exit.
const EXITING_FLAG: u64 = 4;

/// A handle on one process. A signal sent through it never reaches another process that has taken
/// the pid.
#[derive(Debug)]
pub struct Process {
    pid: u32,
    handle: OwnedFd,
}

/// The field of a `/proc/PID/stat` that proc(5) gives this number. The second, the name, may hold
/// anything.
fn stat_field(stat: &[u8], number: usize) -> Option<u64> {
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    after_name.split_whitespace().nth(number - 3)?.parse().ok()
}

fn read_stat(pid: u32) -> Vec<u8> {
    fs::read(format!("/proc/{pid}/stat")).unwrap_or_default()
}

fn boot_id() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// Writes a pid file's text: the pid, then what tells this process from any other that has had or will
/// have that pid. It allocates nothing.
fn write_identity(mut out: impl Write, pid: u32, stat: &[u8], boot: &str) -> io::Result<()> {
    let started = stat_field(stat, 22).ok_or(Errno::SRCH)?;
    write!(out, "{pid}\nstarted {started} in boot {boot}")
}

/// A child records itself before its program starts, since its parent may be killed at any moment.
fn record_self(mut pid_file: &File, boot: &str) -> io::Result<()> {
    let (mut stat, mut text) = ([0; 2048], io::Cursor::new([0; 256]));
    let file = rustix::fs::open(c"/proc/self/stat", OFlags::RDONLY, Mode::empty())?;
    let length = rustix::io::read(file, &mut stat[..])?;
    write_identity(&mut text, std::process::id(), &stat[..length], boot)?;
    pid_file.write_all(&text.get_ref()[..text.position() as usize])
}

impl Process {
    /// Starts `command` in a session of its own, with its output added to `log` and none of the
    /// caller's files open.
    pub fn spawn(mut command: Command, log: &Path, pid_file: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let (pid_file, boot) = (File::create(pid_file)?, boot_id()?);
        // SAFETY: between fork and exec the closure only makes system calls and uses its stack. It
        // allocates nothing, and takes no lock.
        unsafe {
            command.pre_exec(move || {
                record_self(&pid_file, &boot)?;
                libc::syscall(
                    libc::SYS_close_range,
                    3,
                    u32::MAX,
                    libc::CLOSE_RANGE_CLOEXEC,
                );
                rustix::process::setsid().map(drop).map_err(Into::into)
            });
        }
        let mut child = command.spawn()?;
        let process = Self::open(child.id());
        // A caller that lives long would otherwise gather zombies.
        std::thread::Builder::new()
            .stack_size(64 << 10)
            .spawn(move || child.wait())?;
        process
    }

    fn open(pid: u32) -> io::Result<Self> {
        let raw = i32::try_from(pid)
            .ok()
            .and_then(Pid::from_raw)
            .ok_or(Errno::SRCH)?;
        Ok(Self {
            pid,
            handle: pidfd_open(raw, PidfdFlags::empty())?,
        })
    }

    /// The process that `spawn` recorded in `pid_file`, if any trace of it is left. It may be dying
    /// or dead.
    pub fn find(pid_file: &Path) -> Option<Self> {
        let recorded = fs::read_to_string(pid_file).ok()?;
        // The handle is taken before the comparison, so that the pid cannot change hands between
        // the two.
        let process = Self::open(recorded.lines().next()?.parse().ok()?).ok()?;
        let (mut identity, stat) = (Vec::new(), read_stat(process.pid));
        write_identity(&mut identity, process.pid, &stat, &boot_id().ok()?).ok()?;
        (identity == recorded.as_bytes()).then_some(process)
    }

    /// Returns the process's pid.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Says whether the process runs or is paused. It is not alive from the moment that it is sent
    /// SIGKILL.
    pub fn is_alive(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending.is_some_and(|signals| signals & 1 << (libc::SIGKILL - 1) == 0)
            && stat_field(&read_stat(self.pid), 9).is_some_and(|flags| flags & EXITING_FLAG == 0)
            && !self.wait(Duration::ZERO)
    }

    /// Sends a signal. It is no error if the process has already ended.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Waits until the process's last thread is gone, and with it its ports and locks. Returns
    /// false if time runs out.
    pub fn wait(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        rustix::io::retry_on_intr(|| {
            poll(
                &mut [PollFd::new(&self.handle, PollFlags::IN)],
                timeout.as_ref(),
            )
        }) == Ok(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sleeper(directory: &Path) -> Process {
        let mut command = Command::new("sleep");
        command.arg("60");
        Process::spawn(command, &directory.join("log"), &directory.join("pid")).unwrap()
    }

    #[test]
    fn a_paused_process_is_alive_and_a_killed_one_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let process = sleeper(directory.path());
        process.signal(Signal::STOP).unwrap();
        assert!(
            Process::find(&directory.path().join("pid"))
                .unwrap()
                .is_alive()
        );
        process.signal(Signal::KILL).unwrap();
        assert!(!process.is_alive());
        assert!(process.wait(Duration::from_secs(60)));
    }

    #[test]
    fn a_process_is_recorded_before_its_program_starts() {
        let directory = tempfile::tempdir().unwrap();
        let [log, pid_file] = ["log", "pid"].map(|name| directory.path().join(name));
        let command = Command::new(directory.path().join("missing"));
        assert!(Process::spawn(command, &log, &pid_file).is_err());
        assert!(fs::read_to_string(pid_file).unwrap().contains("started"));
    }

    #[test]
    fn a_pid_that_has_changed_hands_is_not_believed() {
        let directory = tempfile::tempdir().unwrap();
        let process = sleeper(directory.path());
        let pid_file = directory.path().join("pid");
        let earlier = fs::read_to_string(&pid_file)
            .unwrap()
            .replace("started ", "started 1");
        fs::write(&pid_file, earlier).unwrap();
        assert!(Process::find(&pid_file).is_none());
        process.signal(Signal::KILL).unwrap();
    }
}
