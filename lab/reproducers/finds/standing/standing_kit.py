"""What the scripts beside this file share, on top of `rig`."""

import hashlib
import os
import shutil
import subprocess
import sys
import time

from outcome import playing
from rig import M, Nbd, say

IS_CONTROL = "control" in sys.argv[1:]
PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "60"))
DISK_BYTES = 128 * M
OLD, NEW = (hashlib.shake_128(tag).digest(M) for tag in (b"old", b"new"))


def main(play):
    """`play` returns what is broken, or nothing. Any exception means that the case could not be set up."""
    with playing():
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    sys.exit(1 if broken else 0)


def commit_old_data(c):
    """Leaves a detached volume v, which begins with OLD twice."""
    assert not Nbd(c.volume("v", "16M")).write(0, OLD + OLD)
    c.sh("volume", "detach", "v")
    c.sh("status", "--wait-ok", 60)


def attach(c):
    """Returns the URI of v, once it has a holder and every server has reported since."""
    uri = c.attach("v")
    assert not Nbd(uri).write(8 * M, NEW[:4096])
    c.sh("status", "--wait-ok", 60)
    return uri


def copy_disk(c, index):
    c.pause(f"s{index}")
    subprocess.run(
        ["cp", "-a", "--sparse=always", f"{c.d}/disk{index}", f"{c.d}/aside{index}"],
        check=True,
    )
    c.resume(f"s{index}")


def take_disk_out(c, index):
    os.rename(f"{c.d}/disk{index}", f"{c.d}/aside{index}")


def put_disk_back(c, index):
    """Puts in the disk that was taken out, or the copy."""
    shutil.rmtree(f"{c.d}/disk{index}")
    os.rename(f"{c.d}/aside{index}", f"{c.d}/disk{index}")


def salvage(c, missing):
    """Salvages v once the command names just these servers. Returns its warning."""

    def ask():
        return c.sh("volume", "salvage", "v", check=False)

    def names_them():
        words = ask()
        return [index for index in range(10) if f"s{index}" in words] == missing

    c.wait(names_them)
    say(warning := ask())
    say(c.sh("volume", "salvage", "v", "--force", check=False))
    return warning


def read(uri, offset, length):
    """The data, or words on why there is none."""
    end = time.time() + PATIENCE_SECONDS
    while time.time() < end:
        try:
            return Nbd(uri, timeout=max(end - time.time(), 0.1)).read(offset, length)
        except (TimeoutError, ConnectionError, FileNotFoundError, EOFError):
            time.sleep(0.2)
        except OSError as error:
            return f"error {error.errno}"
    return f"no answer in {PATIENCE_SECONDS} s"
