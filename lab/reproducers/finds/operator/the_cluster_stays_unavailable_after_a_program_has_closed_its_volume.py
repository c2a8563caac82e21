"""A program closes its volume and exits while the manager is paused for 3 s, or with `servers`, two servers are.

Then everything runs, and nobody waits, so the health must be `ok` (P29). In the control nothing is paused.
"""

import subprocess
import sys
import time
from pathlib import Path
from shutil import which

from operator_kit import IS_CONTROL, Site, comes_true, main

PAUSED = [] if IS_CONTROL else ["s0", "s1"] if "servers" in sys.argv else ["manager"]


def play():
    with Site() as c:
        c.sh("join", c.token("client", "program"), "--dir", f"{c.d}/program")
        c.sh("volume", "create", "v", "--size", "8M")
        c.sh("volume", "attach", "v", "--node", "program")
        command = [Path(which("stonework")).parent / "examples/library_shell", *Path(c.d, "program").rglob("*.toml")]
        program = c.p["program"] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        program.stdin.write(b"open v\nwrite 0 4096 1\nwait 60\n")
        assert [program.stdout.readline() for _ in range(3)][2] == b"Ok(Done)\n"

        c.pause(*PAUSED)
        program.stdin.close()
        time.sleep(3)
        assert program.wait() == 0
        c.resume(*PAUSED)

        is_unavailable = lambda: c.ask("status")["health"] == "unavailable"
        if comes_true(is_unavailable, 35) and not comes_true(lambda: not is_unavailable(), 15):
            return f"no call waits, and the cluster stays unavailable: {c.ask('status')['reasons']}"


main(play)
