"""With 2f servers down, `volume export` hangs once a reader has had the volume, and nobody can read it afterwards (P19).

A volume at 4+2 is written and detached, and `status --wait-ok` succeeds. Two servers are killed. `export --live` copies
the volume at once. Then the admin runs `volume export` as GUESTS.md prints it, and interrupts it after 65 s.
Then `export --live` is tried again. Each export must end, with the right bytes.

With `control`, the second export has `--live` too.
"""

import os
import signal
import subprocess
import time

from clients_common import IS_CONTROL, judge
from rig import Cluster, M, Nbd, say

DATA = os.urandom(4 * M)


def exports(c, *options):
    path, began = f"{c.d}/image.raw", time.time()
    command = ["stonework", "volume", "export", "v", path, "--overwrite", *options]
    process = subprocess.Popen(command, env=c.env(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        process.wait(65)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)
        process.wait(20)
    finally:
        process.kill()
    say("export", *options, f"has exited with {process.returncode} after {time.time() - began:.1f} s")
    return process.returncode == 0 and open(path, "rb").read(len(DATA)) == DATA


def main():
    with Cluster() as c:
        assert Nbd(c.volume("v", "64M")).write(0, DATA) == 0
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", "30")
        c.kill("s0")
        c.kill("s1")
        assert exports(c, "--live"), "the volume was not readable to begin with"
        return not all([exports(c, *["--live"] * IS_CONTROL), exports(c, "--live")])


judge(main, "with two servers down, a cleanly detached volume that has only been read cannot be exported")
