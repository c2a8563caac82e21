//! A QEMU process, its monitor, and the console of the guest in it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{TIMEOUT, wait_until};

/// All that a guest and its QEMUs have printed, in whichever process it ran.
#[derive(Clone, Default)]
pub struct Console(Arc<Mutex<String>>);

impl Console {
    /// Fails if the guest or its kernel has seen anything wrong.
    pub fn text(&self) -> String {
        let text = self.0.lock().unwrap().clone();
        for trouble in ["FAILED", "I/O error", "EXT4-fs error", "Kernel panic"] {
            assert!(!text.contains(trouble), "the guest says {trouble:?}");
        }
        text
    }

    pub fn files_written(&self) -> usize {
        self.text().matches("wrote ").count()
    }

    /// The checksums that the guest has printed at its end, as `md5sum` prints them.
    pub fn sums(&self) -> Vec<String> {
        let text = self.text();
        let sum = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["sum", name, sum, "-"] => Some(format!("{sum}  {name}")),
            _ => None,
        };
        text.lines().filter_map(sum).collect()
    }

    pub fn follow(&self, mut output: impl Read + Send + 'static) -> JoinHandle<()> {
        let (text, mut buffer) = (self.0.clone(), [0; 4096]);
        std::thread::spawn(move || {
            while let Ok(len @ 1..) = output.read(&mut buffer) {
                text.lock()
                    .unwrap()
                    .push_str(&String::from_utf8_lossy(&buffer[..len]));
            }
        })
    }
}

enum Extra {
    None,
    Network,
    Incoming,
    Paused,
}

pub struct Qemu {
    child: Child,
    monitor: BufReader<UnixStream>,
    console: Console,
    reader: Option<JoinHandle<()>>,
    sockets: TempDir,
}

impl Qemu {
    /// Boots from the volume at `gateway`.
    pub fn boot(gateway: SocketAddr, export: &str) -> Self {
        Self::start(gateway, export, Console::default(), Extra::None)
    }

    /// The same, with the network that QEMU gives a guest unless it is told otherwise.
    pub fn boot_with_network(gateway: SocketAddr, export: &str) -> Self {
        Self::start(gateway, export, Console::default(), Extra::Network)
    }

    /// Like [`Qemu::boot`], but the guest does not run until [`Qemu::resume`].
    pub fn paused(gateway: SocketAddr, export: &str) -> Self {
        Self::start(gateway, export, Console::default(), Extra::Paused)
    }

    pub fn resume(&mut self) {
        self.ask("cont", json!({}));
    }

    /// Another process, which has opened the volume at `gateway` and waits for this one's guest.
    pub fn destination(&self, gateway: SocketAddr, export: &str) -> Self {
        Self::start(gateway, export, self.console.clone(), Extra::Incoming)
    }

    /// Always emulated: where /dev/kvm exists, it may belong to a nested machine that cannot run or
    /// migrate a guest.
    fn start(gateway: SocketAddr, export: &str, console: Console, extra: Extra) -> Self {
        let (sockets, host, port) = (
            TempDir::with_prefix("qemu-").unwrap(),
            gateway.ip(),
            gateway.port(),
        );
        let (monitor, server) = (
            sockets.path().join("monitor"),
            format!("server.type=inet,server.host={host},server.port={port}"),
        );
        let mut command = Command::new("setpriv");
        command.args(
            "--pdeathsig KILL qemu-system-x86_64 -accel tcg -m 192 -nodefaults -display none -no-reboot".split(' '),
        );
        command.args([
            "-serial",
            "stdio",
            "-qmp",
            &format!("unix:{},server=on,wait=off", monitor.display()),
        ]);
        command.args([
            "-blockdev",
            &format!(
                "nbd,node-name=disk,{server},export={export},reconnect-delay=86400,discard=unmap"
            ),
        ]);
        command.args([
            "-device",
            "virtio-blk-pci,drive=disk,werror=report,rerror=report",
        ]);
        match extra {
            Extra::None => &mut command,
            Extra::Paused => command.arg("-S"),
            Extra::Network => command.args([
                "-netdev",
                "user,id=net",
                "-device",
                "virtio-net-pci,netdev=net,romfile=",
            ]),
            Extra::Incoming => command.args([
                "-incoming",
                &format!("unix:{}", sockets.path().join("incoming").display()),
            ]),
        };
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("QEMU is installed");
        let (reader, mut stream) = (Some(console.follow(child.stdout.take().unwrap())), None);
        wait_until("QEMU's monitor listens", || {
            assert_eq!(child.try_wait().unwrap(), None, "QEMU has ended");
            stream = UnixStream::connect(&monitor).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut qemu = Self {
            child,
            monitor: BufReader::new(stream),
            console,
            reader,
            sockets,
        };
        qemu.ask("qmp_capabilities", json!({}));
        qemu
    }

    #[track_caller]
    pub fn ask(&mut self, command: &str, arguments: Value) -> Value {
        self.try_ask(command, arguments).expect(command)
    }

    pub fn try_ask(&mut self, command: &str, arguments: Value) -> Result<Value, Value> {
        writeln!(
            self.monitor.get_mut(),
            "{}",
            json!({ "execute": command, "arguments": arguments })
        )
        .unwrap();
        for line in (&mut self.monitor).lines() {
            let mut message: Value = serde_json::from_str(&line.unwrap()).unwrap();
            if message.get("error").is_some() {
                return Err(message);
            }
            if let Some(answer) = message.get_mut("return") {
                return Ok(answer.take());
            }
        }
        panic!("QEMU ended before it answered {command}")
    }

    fn incoming(&self) -> PathBuf {
        self.sockets.path().join("incoming")
    }

    pub fn begin_migration(&mut self, destination: &Self, bytes_per_second: u64) {
        self.ask(
            "migrate-set-parameters",
            json!({ "max-bandwidth": bytes_per_second }),
        );
        self.ask(
            "migrate",
            json!({ "uri": format!("unix:{}", destination.incoming().display()) }),
        );
    }

    #[track_caller]
    pub fn await_migration(&mut self, wanted: &str) {
        wait_until(&format!("the migration is {wanted}"), || {
            let state = self.ask("query-migrate", json!({}));
            let status = state["status"].as_str().unwrap_or_default();
            assert!(
                status == wanted || !["completed", "failed", "cancelled"].contains(&status),
                "{state}"
            );
            status == wanted
        });
    }

    /// Waits until the guest has written and synced this many more files.
    #[track_caller]
    pub fn await_files(&mut self, count: usize) {
        let goal = self.console.files_written() + count;
        wait_until("the guest has written more files", || {
            assert_eq!(self.child.try_wait().unwrap(), None, "QEMU has ended");
            self.console.files_written() >= goal
        });
    }

    pub fn quit(mut self) {
        // In one write: QEMU obeys at the closing brace, and may be gone before a newline that
        // follows.
        self.monitor
            .get_mut()
            .write_all(br#"{"execute": "quit"}"#)
            .unwrap();
        wait_until("QEMU has quit", || self.child.try_wait().unwrap().is_some());
        assert!(self.child.wait().unwrap().success());
    }

    pub fn await_ready(&self) {
        wait_until("the guest is ready", || {
            self.console
                .text()
                .lines()
                .any(|line| line.trim() == "ready")
        });
    }

    /// Types a line once the guest is ready for it, and returns all that the guest has printed by
    /// the time it is off.
    pub fn run_to_end(self, line: &str) -> String {
        self.await_ready();
        self.finish_with(line)
    }

    fn finish_with(mut self, line: &str) -> String {
        writeln!(self.child.stdin.as_mut().unwrap(), "{line}").unwrap();
        wait_until("the guest has powered off", || {
            self.child.try_wait().unwrap().is_some()
        });
        self.reader.take().unwrap().join().unwrap();
        let text = self.console.text();
        assert!(text.contains("finished"));
        text
    }

    /// Has the guest check its files and power off. Returns their checksums.
    pub fn shut_down(self) -> Vec<String> {
        let console = self.console.clone();
        self.finish_with("stop");
        console.sums()
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
        if let (true, Ok(text)) = (std::thread::panicking(), self.console.0.lock()) {
            let lines: Vec<_> = text.lines().collect();
            eprintln!(
                "--- the guest's console\n{}",
                lines[lines.len().saturating_sub(60)..].join("\n")
            );
        }
    }
}
