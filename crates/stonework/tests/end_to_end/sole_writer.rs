//! A guest that is started twice on one host cannot take the disk from the one that has written it.

use std::io::{self, PipeReader, Read, Write};
use std::process::{Child, Command, Stdio};

use stonework_dev::Signal;

use crate::harness::{Run, TIMEOUT, TestCluster, eventually};

/// A QEMU that reconnects, as the manual advises.
struct Guest(Child, PipeReader);

impl Guest {
    fn start(options: &str) -> Self {
        // It is started directly, since a wrapper would be another process than the one that writes.
        let mut qemu = Command::new("qemu-io");
        let (output, sink) = io::pipe().unwrap();
        qemu.stdin(Stdio::piped())
            .stdout(sink.try_clone().unwrap())
            .stderr(sink);
        let mut guest = Self(
            qemu.args(["--image-opts", options]).spawn().unwrap(),
            output,
        );
        guest.await_prompt();
        guest
    }

    /// Returns what it has printed. It would overlook a command that came before the prompt.
    fn await_prompt(&mut self) -> String {
        let mut printed = Vec::new();
        while !printed.ends_with(b"qemu-io> ") {
            let mut byte = [0];
            self.1.read_exact(&mut byte).unwrap();
            printed.extend(byte);
        }
        String::from_utf8(printed).unwrap()
    }

    fn run(&mut self, command: &str) -> String {
        let input = self.0.stdin.as_mut().unwrap();
        input.write_all(format!("{command}\n").as_bytes()).unwrap();
        self.await_prompt()
    }

    fn can_write(&mut self) -> bool {
        let printed = self.run("write 0 4k");
        assert!(
            printed.contains("wrote") || printed.contains("not permitted"),
            "{printed}"
        );
        printed.contains("wrote")
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn the_writer_keeps_its_place_until_it_hangs_up_or_exits() {
    let cluster = TestCluster::up("--servers 6");
    cluster.restart_gateway_with(&format!("socket_dir = {:?}", cluster.path("sockets")));
    cluster.command("volume create v --size 1M").succeeds();
    let xml = (cluster.command("volume attach v --node gateway-0 --libvirt vda")).succeeds();
    let attribute = |name| xml.split_once(name).unwrap().1.split('"').nth(1).unwrap();
    let [path, export] = ["socket=", r#""nbd" name="#].map(attribute);
    let options = format!("driver=nbd,path={path},export={export},reconnect-delay=180");
    let restart = |signal| {
        let gateway = cluster.process("gateway-0").unwrap();
        gateway.signal(signal).unwrap();
        assert!(gateway.wait(TIMEOUT));
        cluster.start(&["gateway-0"]).unwrap();
    };

    let (mut guest, mut twin) = (Guest::start(&options), Guest::start(&options));
    assert!(guest.can_write() && !twin.can_write());
    for signal in [Signal::TERM, Signal::KILL] {
        restart(signal);
        assert!(!twin.can_write() && guest.can_write());
    }

    // A writer that has hung up has no place to keep, though it runs on.
    guest.run("close");
    eventually("the twin may write", || twin.can_write());
    guest.run(&format!("open -o {options}"));
    assert!(!guest.can_write());

    // Nor has one that exits before it is back.
    restart(Signal::KILL);
    assert!(!guest.can_write());
    drop(twin);
    assert!(guest.can_write());
}
