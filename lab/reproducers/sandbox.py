"""Keeps the cases that run.py plays side by side from disturbing each other.

A server claims a part of its file system's free space, and the manager moves shards when the claims differ. So on a shared
file system one case's files change what another plays. Each therefore gets a network, mounts and a disk of its own, as far as
the machine allows.
"""

import fcntl
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

DISK_BYTES = 64 << 30

SIOCSIFFLAGS, IFF_UP = 0x8914, 1

# The loops are in the session of the case, since the kernel may share the cores evenly between sessions. They end with it.
BUSY_LOOPS = 'for _ in $(seq "$0"); do (while kill -0 $$ 2>/dev/null; do :; done &); done; exec "$@"'


@dataclass
class Sandbox:
    # The words before a command that give it a network and mounts of its own, or none if that is not allowed here.
    prefix: list[str]
    has_disks: bool

    @staticmethod
    def probe() -> "Sandbox":
        prefix = ["unshare", "--net", "--mount", *["--map-root-user"] * bool(os.geteuid()), sys.executable, "-B", __file__]
        if not shutil.which("unshare") or subprocess.run([*prefix, "true"], capture_output=True, check=False).returncode:
            return Sandbox([], has_disks=False)
        return Sandbox(prefix, has_disks=not os.geteuid() and os.access("/dev/loop-control", os.W_OK))

    @staticmethod
    def enter() -> "Sandbox":
        """With disks, this starts the program again with mounts of its own, so that none stays mounted if it is killed."""
        sandbox = Sandbox.probe()
        if sandbox.has_disks and not os.environ.pop("IS_IN_SANDBOX", None):
            os.execvpe("unshare", ["unshare", "--mount", *sys.orig_argv], {**os.environ, "IS_IN_SANDBOX": "1"})
        return sandbox

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """An empty directory, which is gone afterwards."""
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            if self.has_disks:
                mount_disk(directory)
            try:
                yield Path(directory)
            finally:
                if self.has_disks:
                    subprocess.run(["umount", "--lazy", directory], check=True)


def mount_disk(directory: str) -> None:
    """The image is sparse and has no name, so it takes only what is written, and only while it is mounted.

    Without barriers a sync waits for no other case's writes. A killed process loses no write either way, and the cases of
    power cuts bring a file system of their own.
    """
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(DISK_BYTES)
        lazily = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-m", "0", "-E", lazily, image.name], check=True)
        # `mount -o loop` would open every other loop device, among them those that the CSI driver's cases stall or detach.
        device = subprocess.check_output(["/sbin/losetup", "--find", "--show", image.name], text=True).strip()
    try:
        subprocess.run(["mount", "-t", "ext4", "-o", "noinit_itable,nobarrier", device, directory], check=True)
    finally:
        # A device that is mounted goes only with its last mount.
        subprocess.run(["/sbin/losetup", "--detach", device], check=True)


def pinned(cores: list[int], busy_loops: int) -> list[str]:
    """The words before a command that keep it on these cores, beside so many busy loops."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), "sh", "-c", BUSY_LOOPS, str(busy_loops)]


if __name__ == "__main__":
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    os.execvp(sys.argv[1], sys.argv[1:])
