"""Keeps the cases that run.py plays side by side from disturbing each other."""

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

SIOCSIFFLAGS, IFF_UP = 0x8914, 1

# The loops are in the session of the case, since the kernel may share the cores evenly between sessions. They end with it.
BUSY_LOOPS = 'for _ in $(seq "$0"); do (while kill -0 $$ 2>/dev/null; do :; done &); done; exec "$@"'


@dataclass
class Sandbox:
    # The words before a command that give it a network and mounts of its own, or none if that is not allowed here.
    prefix: list[str]

    @staticmethod
    def enter() -> "Sandbox":
        prefix = ["unshare", "--net", "--mount", *["--map-root-user"] * bool(os.geteuid()), sys.executable, "-B", __file__]
        if not shutil.which("unshare") or subprocess.run([*prefix, "true"], capture_output=True, check=False).returncode:
            return Sandbox([])
        return Sandbox(prefix)

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """An empty directory, which is gone afterwards."""
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            yield Path(directory)


def pinned(cores: list[int], busy_loops: int) -> list[str]:
    """The words before a command that keep it on these cores, beside so many busy loops."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), "sh", "-c", BUSY_LOOPS, str(busy_loops)]


if __name__ == "__main__":
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    os.execvp(sys.argv[1], sys.argv[1:])
