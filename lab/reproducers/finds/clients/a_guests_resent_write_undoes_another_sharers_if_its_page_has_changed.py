"""A sharer's write that QEMU sends again takes effect twice if the guest has touched its first page meanwhile (P78, P79).

QEMU sends a write straight from the guest's memory, both times, and Linux lets programs change a page that is being written.

A guest on g0, started as GUESTS.md says for sharers, writes 64 KiB of X. The sharer on g1 reads X in block 5. Then g0 is
killed before its reply has reached QEMU (a relay keeps that back, only to fix the timing). The sharer on g1 writes Y to
block 5, which is acknowledged. The guest changes one byte of its buffer's *first* page, and g0 starts again.
The guest has written block 5 only once, before Y. It may get an error, but Y must stay.

The guest is QEMU's virtio-blk device, driven through `-qtest`, so that no kernel is needed. With `linux PARTS` it is a real
Linux that runs `dd`, where PARTS is the folder that lab/cli/tests/guests/image/make fills.
With `control`, the guest leaves the page alone.
"""

import os
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress

from clients_common import IS_CONTROL, judge
from rig import Cluster, Nbd, say
from tls import expect_proxies
from tunnel import Tunnel

BLOCK, LENGTH = 5 * 4096, 65536
X, Y = b"X" * 4096, b"Y" * 4096


class Relay:
    """Passes everything on, hang-ups too, but drops replies while `is_muted`."""

    def __init__(self, port, target):
        self.listener, self.target, self.is_muted = socket.create_server(("127.0.0.1", port)), target, False
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            try:
                gateway = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                client.close()
                continue
            for ends in ((client, gateway, False), (gateway, client, True)):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink, has_replies):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not (has_replies and self.is_muted):
                    sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Guest:
    def start(self, c, uri, *words):
        drive = f"file={uri},file.reconnect-delay=8,format=raw,if=virtio,discard=unmap,werror=report"
        command = ["qemu-system-x86_64", "-m", "192", "-nodefaults", "-display", "none", "-drive", drive, *words]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.process = c.p["qemu"] = subprocess.Popen(command, text=True, **pipes)
        watchdog = threading.Timer(150, self.process.kill)
        watchdog.daemon = True
        watchdog.start()

    def ask(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()
        return self.answer()

    def answer(self):
        while not (line := self.process.stdout.readline()).startswith("OK"):
            assert line and not line.startswith(("FAIL", "ERR")), line
        return line[2:].strip()


class Bare(Guest):
    """The least driver of a legacy virtio-blk device."""

    PORTS, RING, HEADER, STATUS, DATA = 0xC000, 0x100000, 0x200000, 0x200100, 0x300000

    def __init__(self, c, uri):
        with open(firmware := f"{c.d}/halt.rom", "wb") as file:
            file.write(b"\xf4" * 65536)
        self.start(c, uri, "-bios", firmware, "-qtest", "stdio")
        select = lambda slot, register: self.ask(f"outl 0xcf8 {1 << 31 | slot << 11 | register}")
        slot = next(it for it in range(32) if (select(it, 0), int(self.ask("inl 0xcfc"), 16))[1] == 0x10011AF4)
        for register, value in ((0x10, self.PORTS), (4, 5)):
            select(slot, register)
            self.ask(f"outl 0xcfc {value}")
        self.ask(f"outb {self.PORTS + 18} 3")
        self.slots = int(self.ask(f"inw {self.PORTS + 12}"), 16)
        self.ask(f"outl {self.PORTS + 8} {self.RING >> 12}")
        self.ask(f"outb {self.PORTS + 18} 7")

    def poke(self, address, data):
        self.ask(f"write {address} {len(data)} 0x{data.hex()}")

    def begin_write(self):
        self.poke(self.HEADER, struct.pack("<IIQ", 1, 0, 0))
        self.poke(self.STATUS, b"\xff")
        self.ask(f"memset {self.DATA} {LENGTH} {X[0]}")
        chain = [(self.HEADER, 16, 1, 1), (self.DATA, LENGTH, 1, 2), (self.STATUS, 1, 2, 0)]
        self.poke(self.RING, b"".join(struct.pack("<QIHH", *it) for it in chain))
        self.poke(self.RING + 16 * self.slots, struct.pack("<HHH", 0, 1, 0))
        self.ask(f"outw {self.PORTS + 16} 0")

    def change_first_page(self):
        self.poke(self.DATA, b"Z")

    def has_succeeded(self):
        while (status := int(self.ask(f"readb {self.STATUS}"), 16)) == 0xFF:
            time.sleep(0.1)
        return status == 0


class Linux(Guest):
    INIT = """#!/busybox sh
/busybox mkdir -p /bin; /busybox --install -s /bin; mount -t devtmpfs none /dev
for it in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk; do insmod /$it.ko*; done
until [ -e /dev/vda ]; do sleep 0.1; done
exec 3</dev/vda; stty -echo; echo; echo OK
while read -r line; do eval "$line" 2>/dev/null; echo "OK $?"; done
"""

    def __init__(self, c, uri):
        parts = os.path.abspath(sys.argv[sys.argv.index("linux") + 1])
        tree = shutil.copytree(parts, f"{c.d}/initrd", ignore=shutil.ignore_patterns("linux"))
        with open(f"{tree}/init", "w") as file:
            file.write(self.INIT)
        pack = "chmod +x init; find . | ./busybox cpio -o -H newc >../initrd.cpio 2>/dev/null"
        subprocess.run(pack, shell=True, cwd=tree, check=True)
        kernel = ["-kernel", f"{parts}/linux", "-initrd", f"{c.d}/initrd.cpio"]
        self.start(c, uri, *kernel, "-append", "console=ttyS0 loglevel=1 no_timer_check", "-serial", "stdio")
        self.answer()

    def begin_write(self):
        self.ask(f"head -c {LENGTH} /dev/zero | tr '\\0' X >/x; dd if=/x of=/dev/vda bs={LENGTH} conv=fsync &")

    def change_first_page(self):
        assert self.ask("printf Z | dd of=/dev/vda conv=notrunc") == "0"

    def has_succeeded(self):
        return self.ask("wait $!") == "0"


def main():
    with Cluster(gateways=2, tcp=True) as c:
        expect_proxies(c)
        c.sh("volume", "create", "v", "--size", "64M")
        uri, other = c.attach("v", 0, "--mode", "shared"), Nbd(c.attach("v", 1, "--mode", "shared"))
        tunnel = Tunnel(uri)
        relay = Relay(c.port + 55, tunnel.port)
        guest = (Linux if "linux" in sys.argv else Bare)(c, tunnel.uri.replace(f":{tunnel.port}/", f":{c.port + 55}/"))

        relay.is_muted = True
        guest.begin_write()
        c.wait(lambda: other.read(BLOCK, 4096) == X)
        c.kill("g0")
        assert other.write(BLOCK, Y) == 0 and other.read(BLOCK, 4096) == Y
        say("the other sharer has read X in block 5, and its write of Y there is acknowledged")
        if not IS_CONTROL:
            guest.change_first_page()

        time.sleep(0.5)
        relay.is_muted = False
        c.start("g0")
        say("the guest's write has", "succeeded" if guest.has_succeeded() else "failed")
        say("block 5 reads", (found := other.read(BLOCK, 4096))[:8])
        return found != Y


judge(main, "a write that was sent again took effect twice, and undid another sharer's acknowledged write")
