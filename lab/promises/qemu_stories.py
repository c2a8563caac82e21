"""Linux boots from a volume, and writes and checks files while servers lie, nodes crash and it migrates.

The guest is that of lab/cli/tests/guests. It keeps each file's checksum in its memory, so those owe nothing to the volume.
"""

import json
import os
import random
import re
import socket
import subprocess
import time
from pathlib import Path

import faults
from cluster import Broken
from rig import PATIENCE_SECONDS
from stories import LIES

ROOT = Path(__file__).resolve().parent.parent.parent
TROUBLE = "FAILED|I/O error|EXT4-fs error|Kernel panic"
# The guest is emulated.
BOOT_SECONDS = 300


class Qemu:
    """One process. All of a guest's processes print to one console."""

    def __init__(self, c, gateway, uri, is_incoming=False):
        self.c, self.gateway, self.name = c, gateway, f"qemu{next(c.numbers)}"
        command = "qemu-system-x86_64 -accel tcg -m 192 -nodefaults -display none -no-reboot -serial stdio".split()
        command += "-qmp", f"unix:{self.name}.monitor,server=on,wait=off"
        command += "-drive", f"file={uri},file.reconnect-delay=86400,format=raw,if=virtio,discard=unmap,werror=report,rerror=report"
        command += ["-incoming", f"unix:{self.name}.incoming"] * is_incoming
        with open(c.directory / "console", "a") as console:
            c.processes[self.name] = subprocess.Popen(command, cwd=c.directory, stdin=subprocess.PIPE, stdout=console, stderr=console)

        link = socket.socket(socket.AF_UNIX)
        if not c.soon(lambda: not link.connect_ex(str(c.directory / f"{self.name}.monitor"))):
            raise Broken("QEMU does not start")
        link.settimeout(BOOT_SECONDS)
        self.monitor = link.makefile("rw")
        self.ask("qmp_capabilities")

    def ask(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        for message in map(json.loads, self.monitor):
            if "error" in message or "return" in message:
                return message.get("return") or {}
        raise Broken(f"QEMU ended before it answered {command}")

    def console(self):
        return (self.c.directory / "console").read_text(errors="replace")

    def writes_on(self, seconds=PATIENCE_SECONDS):
        goal = self.console().count("wrote ") + 6
        return self.c.soon(lambda: self.console().count("wrote ") >= goal, seconds)

    def migrate(self, meanwhile):
        gateway = "g1" if self.gateway == "g0" else "g0"
        heir = Qemu(self.c, gateway, self.c.do("volume", "attach", "linux", "--node", gateway, "--standby"), is_incoming=True)
        self.ask("migrate-set-parameters", **{"max-bandwidth": 10 << 30})
        self.ask("migrate", uri=f"unix:{heir.name}.incoming")
        meanwhile()
        if not self.c.soon(lambda: self.ask("query-migrate").get("status") == "completed", BOOT_SECONDS):
            raise Broken(f"the migration does not end: {self.ask('query-migrate')}")
        return heir

    def shut_down(self):
        """Returns the checksums that the guest remembers, by name."""
        process = self.c.processes[self.name]
        process.stdin.write(b"stop\n")
        process.stdin.flush()
        self.c.soon(lambda: process.poll() is not None, BOOT_SECONDS)
        self.c.processes.pop(self.name).kill()
        return dict(re.findall(r"^sum (\S+) (\w+)", self.console(), re.M))


def linux(c, is_control=False):
    """In the control, every disk is rolled back under the guest."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    c.set_up(c.n)
    c.create("plain")
    c.run(ROOT / "lab/cli/tests/guests/image/make", ROOT / "target/tmp/guest-system", "disk.img", check=True)
    c.do("volume", "import", "linux", "disk.img", "--create")
    liars = c.servers[: c.f]
    c.faulty |= set(c.servers if is_control else liars)
    for name in liars:
        faults.lie(c, name, "honest")
    guest = Qemu(c, "g0", c.do("volume", "attach", "linux", "--node", "g0"))
    if not guest.writes_on(BOOT_SECONDS):
        raise Broken("the guest does not boot")

    def restart_some():
        nodes = [name for name in c.nodes() if name not in liars]
        victims = random.sample(nodes, random.choice([0, 1, 1, 2, len(nodes)]))
        c.say(victims, "are killed")
        c.crash(*victims)
        time.sleep(random.uniform(0, 2))
        c.start(*victims)

    for number in [] if is_control else c.rounds(0.75):
        lie, source = random.choice(LIES), guest
        with c.lying(liars, lie):
            if number % 2:
                guest = guest.migrate(meanwhile=restart_some)
            restart_some()
            goes_on = guest.writes_on()
            c.verdict("P53", goes_on, f"the guest {'migrates and ' * (number % 2)}writes on, beside `{lie}`")
        # It goes only now, so it has tried meanwhile to reconnect to the gateway that lost the volume.
        c.kill(*[source.name] * (source is not guest))
        c.heal()
        if not goes_on:
            break

    if is_control:
        c.copy_disks([*c.servers, "manager"])
        guest.writes_on()
    sums = guest.shut_down()
    if is_control:
        c.roll_back_everything()
    else:
        trouble = re.findall(f".*(?:{TROUBLE}).*", guest.console())
        c.verdict("P53", "finished" in guest.console() and not trouble, f"the guest shuts down, and has seen no error {trouble[:3]}")

    c.do("volume", "detach", "linux")
    c.heal()
    c.do("volume", "export", "linux", "disk.img", "--overwrite")
    root = "disk.img?offset=33554432"
    report = c.run("e2fsck", "-fn", root)
    is_clean = not report.returncode and "? no" not in report.stdout and "skipping journal recovery" not in report.stdout
    c.run("debugfs", "-R", "rdump data .", root)
    found = {name: sum for sum, name in map(str.split, c.run("sh", "-c", "cd data && md5sum *").stdout.splitlines())}
    (c.directory / "disk.img").unlink()
    claim = f"its file system is {'clean' if is_clean else 'damaged'}, and {len(sums.items() & found.items())} of its {len(sums)} files are as it wrote them"
    c.verdict("P53", is_clean and len(sums) >= 6 and found == sums, "CONTROL: " * is_control + claim)
    c.must_end("P22", "another volume works")


def control_linux(c):
    linux(c, is_control=True)
