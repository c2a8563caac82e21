//! The commands of docs/LIBVIRT.md, on two private libvirtds, while the guest writes and a server lies.

use std::io::Write;
use std::os::unix::net::UnixListener;
use std::process::Child;

use stonework_map::Code;

use crate::harness::{Site, lacks_root, wait_until};
use crate::qemu::Console;

const GUIDE: &str = include_str!("../../../../docs/LIBVIRT.md");

/// Takes the place of the guide's first block. The hosts have no network, so a guest's memory goes through a socket.
const PRELUDE: &str = r#"
OLD_NODE=gateway-0 OLD=qemu+unix:///system?socket=$PWD/host-0/run/libvirt-sock
NEW_NODE=gateway-1 NEW=qemu+unix:///system?socket=$PWD/host-1/run/libvirt-sock
DOMAIN_TYPE=qemu
virsh() {
    [ "$3" != migrate ] || set -- "$@" --migrateuri "unix://$PWD/migration"
    command virsh "$@"
}
"#;

/// The commands under one of the guide's headings.
fn commands(heading: &str) -> String {
    let mut sections = GUIDE.split("\n## ");
    let section = sections.find(|it| it.starts_with(heading)).unwrap();
    let blocks = section.split("```sh\n").skip(1);
    blocks.map(|it| it.split_once("```").unwrap().0).collect()
}

/// A libvirtd, and its guests.
struct Host(Child);

impl Host {
    /// Its gateway gets a socket for each attachment, as an installed one has.
    fn start(site: &Site, index: usize) -> Self {
        let gateway = &site.cluster.gateways()[index];
        let sockets = site.cluster.path(&format!("<{index}> & co"));
        let sockets = sockets.to_str().unwrap();
        site.cluster.stop(&gateway.name).unwrap();
        (gateway.configure(|it| drop(it.insert("socket_dir".into(), sockets.into())))).unwrap();
        site.cluster.start(&[&gateway.name]).unwrap();

        let mut command = site.shell(&format!(r#"exec "$SCRIPTS/libvirtd" host-{index}"#));
        let mut host = Self(command.spawn().unwrap());
        let socket = site.cluster.path(&format!("host-{index}/run/libvirt-sock"));
        wait_until("libvirtd listens", || {
            assert_eq!(host.0.try_wait().unwrap(), None, "libvirtd has ended");
            socket.exists()
        });
        host
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn the_guide_takes_a_writing_guest_through_every_step_without_an_error() {
    if lacks_root() {
        return;
    }
    let site = Site::empty(Code::default(), 2);
    let _hosts = [0, 1].map(|index| Host::start(&site, index));
    let run = |commands: &str| site.run(&format!("{PRELUDE}{commands}"));
    run(r#""$MAKE_IMAGE" "$PARTS" image.raw"#);
    site.lie("server-0", "honest");
    site.wait_ok();
    site.lie("server-0", "corrupt");

    // Each QEMU connects its serial port to this socket as it starts.
    let (console, socket) = (Console::default(), site.cluster.path("console"));
    let listener = UnixListener::bind(&socket).unwrap();
    let follow_console = || {
        let (stream, _) = listener.accept().unwrap();
        console.follow(stream.try_clone().unwrap());
        stream
    };
    let serial = format!(
        "<serial type='unix'><source mode='connect' path='{}'/></serial>",
        socket.display()
    );
    let await_files = || {
        let goal = console.files_written() + 6;
        wait_until("the guest writes", || console.files_written() >= goal);
    };

    // The hosts have this directory at /usr/local/bin.
    run(&commands("Prepare each host").replace("/usr/local/bin", "bin"));
    run(&commands("Boot from a clone").replace("<serial type='pty'/>", &serial));
    follow_console();
    await_files();

    run(&commands("Take a snapshot"));
    await_files();

    // A guest that is suspended is as idle as any.
    run("virsh -c $OLD suspend web1");
    run(&commands("Grow the disk"));
    run("virsh -c $OLD resume web1");
    await_files();
    run(&commands("Grow the disk").replace("40G", "50G"));
    await_files();

    let restart = commands("Restart the gateway");
    assert_eq!(restart, "systemctl restart stonework-gateway\n");
    site.cluster.stop("gateway-0").unwrap();
    site.cluster.start(&["gateway-0"]).unwrap();
    await_files();

    run(&commands("Migrate"));
    let mut keyboard = follow_console();
    await_files();
    let volume = site.cluster.admin().unwrap().show_volume("web1").unwrap();
    let holders = volume.attachments.iter().map(|it| (&*it.node, it.standby));
    assert_eq!(Vec::from_iter(holders), [("gateway-1", false)]);
    assert!(run("virsh -c $NEW dumpxml web1 --inactive").contains("&lt;1&gt; &amp; co"));

    site.cluster.kill("gateway-1").unwrap();
    site.cluster.start(&["gateway-1"]).unwrap();
    await_files();

    writeln!(keyboard, "stop").unwrap();
    wait_until("the guest has finished", || {
        console.text().contains("finished")
    });
    assert!(
        console
            .text()
            .contains(&format!("sectors {}", (50u64 << 30) / 512))
    );
    site.check_files("web1", &console.sums());
}
