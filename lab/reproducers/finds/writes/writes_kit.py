"""What the scripts beside this file have in common."""

import errno
import json
import os
import socket
import struct
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlparse

from doubts import is_shut_out
from outcome import playing
from rig import FLUSH, Cluster, M, Nbd

IS_CONTROL = "control" in sys.argv
NO_HOLE = DISCONNECT = 2
# A QEMU that is shut out gives its guest the error after this time.
IMPATIENT = "file.reconnect-delay=2"
SECRET, LUKS = ["--object", "secret,id=key,data=secret"], "luks,key-secret=key"


def main(case: Callable[[], str | None]) -> None:
    """Runs the case, which returns what is wrong, or nothing."""
    with playing():
        wrong = case()
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    sys.exit(1 if wrong else 0)


def require_previous_release() -> None:
    if "PREVIOUS" not in os.environ:
        print("$PREVIOUS does not name the directory of the programs of 0.2.0")
        sys.exit(77)


def small_cluster() -> Cluster:
    return Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0")


def sharers_beside_a_hog(c: Cluster) -> list[str]:
    """Returns two URIs of the shared volume "v". The volume "hog" leaves it room for some MiB, but not for 12."""
    hog, end = Nbd(c.volume("hog", "1G"), timeout=200), 0
    while not hog.write(end, b"h" * M):
        end += M
    assert hog.trim(0, 8 * M) == 0
    c.sh("volume", "detach", "hog")
    c.sh("volume", "create", "v", "--size", "256M")
    uris = [c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1)]
    probe = Nbd(uris[1], timeout=200)
    c.wait(lambda: probe.write(255 * M, b"p" * 4096) == 0)
    return uris


def flush(disk: Nbd) -> None:
    disk.s.sendall(Nbd.head(FLUSH, 0, 0))
    assert disk.reply()[0] == 0


def waits_for_room(c: Cluster) -> bool:
    return "wait for room" in c.log("g0")


def leave_for_lack_of_room(c: Cluster, uri: str, request: bytes) -> None:
    """Once the request waits for room, its client flushes and leaves. Only such a sharer is told ENOSPC, since it repeats nothing."""
    disk = Nbd(uri, timeout=200)
    disk.s.sendall(request)
    c.wait(lambda: waits_for_room(c))
    disk.s.sendall(Nbd.head(FLUSH, 0, 0, 1) + Nbd.head(DISCONNECT, 0, 0))
    disk.s.shutdown(socket.SHUT_WR)
    assert sorted([disk.reply(), disk.reply()]) == [(0, 1), (errno.ENOSPC, 0)]


def encrypt(c: Cluster, uri: str) -> None:
    header, cheap_key = f"{c.d}/header", "key-secret=key,iter-time=10,hash-alg=ripemd160"
    subprocess.run(["qemu-img", "create", "-q", *SECRET, "-f", "luks", "-o", cheap_key, header, "4k"], check=True)
    copy = ["qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", header, uri]
    c.wait(lambda: subprocess.run(copy, check=False).returncode == 0)


def succeeds(uri: str, driver: str, command: str) -> bool:
    """Runs one command of qemu-io."""
    parts = urlparse(uri)
    server = f"inet,file.server.host={parts.hostname},file.server.port={parts.port}" if parts.port else f"unix,file.server.path={parts.query.removeprefix('socket=')}"
    options = f"driver={driver},file.driver=nbd,file.export={parts.path[1:]},file.server.type={server}"
    words = ["qemu-io", *SECRET, "--image-opts", options, "-c", command]
    return subprocess.run(words, check=False, timeout=200).returncode == 0


class QemuError(Exception):
    """The monitor has refused a command."""


class Guest:
    """A real QEMU, by default with its default `werror`. Its test protocol drives a legacy virtio-blk disk, so no kernel is needed."""

    PORTS, RING, HEADERS, STATUSES, DATA = 0xC000, 0x100000, 0x200000, 0x210000, 0x300000
    PENDING = 0xFF

    def __init__(self, c: Cluster, uri: str, options: str = "format=raw", incoming: str = "") -> None:
        """With `incoming`, it awaits a migration at that address, and then `cont`."""
        Path(c.d, "halt.rom").write_bytes(b"\xf4" * 65536)
        (qtest, qtest_end), (monitor, monitor_end) = socket.socketpair(), socket.socketpair()
        words = f"""qemu-system-x86_64 -accel tcg -m 64 -nodefaults -display none -bios {c.d}/halt.rom -qtest-log /dev/null
            -chardev socket,id=qtest,fd={qtest_end.fileno()} -qtest chardev:qtest
            -chardev socket,id=monitor,fd={monitor_end.fileno()} -mon monitor,mode=control
            -object secret,id=key,data=secret
            -drive file={uri},file.reconnect-delay=86400,{options},if=none,id=disk -device virtio-blk-pci,drive=disk,addr=4"""
        words += f" -S -incoming {incoming}" * bool(incoming)
        c.p["qemu"] = subprocess.Popen(words.split(), pass_fds=[qtest_end.fileno(), monitor_end.fileno()])
        qtest.settimeout(120)
        monitor.settimeout(120)
        self.qtest, self.monitor, self.requests = qtest.makefile("rw"), monitor.makefile("rw"), 0
        self.monitor_socket = monitor
        self.ask("qmp_capabilities")
        if incoming:
            return
        for register, value in ((0x10, self.PORTS), (4, 5)):
            self.drive(f"outl 0xcf8 {1 << 31 | 4 << 11 | register}")
            self.drive(f"outl 0xcfc {value}")
        self.drive(f"outb {self.PORTS + 18} 3")
        self.available = self.RING + 16 * int(self.drive(f"inw {self.PORTS + 12}"), 16)
        self.drive(f"outl {self.PORTS + 8} {self.RING >> 12}")
        self.drive(f"outb {self.PORTS + 18} 7")
        self.drive(f"memset {self.DATA} {32 * M} {ord('X')}")

    def drive(self, line: str) -> str:
        print(line, file=self.qtest, flush=True)
        answer = self.qtest.readline()
        assert answer.startswith("OK"), answer
        return answer[2:].strip()

    def ask(self, command: str, **arguments: str) -> dict:
        # A write to the file would drop the events that it has read ahead, and may leave half of one.
        self.monitor_socket.sendall(json.dumps({"execute": command, "arguments": arguments}).encode() + b"\n")
        answer = next(it for it in map(json.loads, self.monitor) if "return" in it or "error" in it)
        if "error" in answer:
            raise QemuError(answer["error"]["desc"])
        return answer["return"]

    def try_to_back_up(self, c: Cluster) -> None:
        """Runs `drive-backup`, as `virsh backup-begin` does, until it has ended or failed."""
        with suppress(QemuError):
            self.ask("drive-backup", device="disk", sync="full", format="qcow2", target=f"{c.d}/backup")
        c.wait(lambda: not self.ask("query-block-jobs"))

    def poke(self, address: int, data: bytes) -> None:
        self.drive(f"write {address} {len(data)} 0x{data.hex()}")

    def write(self, offsets: range | list[int], length: int, kind: int = 1) -> None:
        """Queues a write of X, or a request of another kind, for each offset, and then notifies the disk once."""
        for offset in offsets:
            header, status, first = self.HEADERS + 16 * self.requests, self.STATUSES + self.requests, 3 * self.requests
            self.poke(header, struct.pack("<IIQ", kind, 0, offset // 512))
            self.poke(status, bytes([self.PENDING]))
            chain = [(header, 16, 1, first + 1), (self.DATA, length, 1, first + 2), (status, 1, 2, 0)]
            self.poke(self.RING + 16 * first, b"".join(struct.pack("<QIHH", *it) for it in chain))
            self.poke(self.available + 4 + 2 * self.requests, struct.pack("<H", first))
            self.requests += 1
        self.poke(self.available + 2, struct.pack("<H", self.requests))
        self.drive(f"outw {self.PORTS + 16} 0")

    def is_stopped(self) -> bool:
        return self.ask("query-status")["status"] == "io-error"

    def outcomes(self) -> bytes:
        """Each write's status: 0 for success, 1 for an I/O error, or PENDING."""
        return bytes.fromhex(self.drive(f"read {self.STATUSES} {self.requests}")[2:])

    def is_at_rest(self) -> bool:
        return self.is_stopped() or self.PENDING not in self.outcomes()

    def run_out_of_room(self, c: Cluster) -> None:
        c.wait(lambda: self.is_stopped() or waits_for_room(c))

    def carry_on(self, c: Cluster) -> bytes:
        """Continues the guest until all its writes have ended."""

        def has_ended() -> bool:
            if self.is_stopped():
                self.ask("cont")
            return self.PENDING not in self.outcomes()

        c.wait(has_ended)
        return self.outcomes()

    def carry_on_unless_shut_out(self, c: Cluster) -> bytes:
        """The same, but returns nothing if the gateway says that it has shut the guest out."""
        c.wait(lambda: is_shut_out(c) or self.is_at_rest())
        return b"" if is_shut_out(c) else self.carry_on(c)


def fence(c: Cluster, gateway: str = "g0") -> None:
    """What a cluster must do about a remote sharer before a survivor takes its work over."""
    c.sh("volume", "detach", "v", "--node", gateway)


def restart_cleanly(c: Cluster, gateway: str) -> None:
    c.p[gateway].terminate()
    assert c.p[gateway].wait() == 0
    c.start(gateway)
