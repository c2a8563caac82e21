"""A salvage and the replacement of dead servers do not wait for each other (OPERATING, P27).

1. A guest writes 4 MiB, which all six servers have, and later another one.
2. Two servers die for good, a third comes back with a copy of its disk from before the later write, and the manager restarts.
3. As OPERATING says, the admin adds two servers, removes the dead ones by force, and salvages the volume.

Only three servers have the last commit, so nothing need be readable afterwards.
With `control` the manager does not restart.
"""

import os
import shutil
import subprocess

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M, Nbd, say


def write(c, offset, data):
    assert not Nbd(c.attach("v")).write(offset, data)
    c.sh("volume", "detach", "v")
    c.wait_ok()


def restart(c, name, meanwhile=lambda: None):
    c.stop(name)
    meanwhile()
    c.start(name)
    c.wait(lambda: c.run("status", "--wait-ok", 10)[0] == 0)


def play():
    with Site() as c:
        c.sh("volume", "create", "v", "--size", "8M")
        write(c, 0, pattern(0, 4 * M))
        restart(c, "s2", lambda: subprocess.run(["cp", "-a", f"{c.d}/disk2", f"{c.d}/copy"], check=True))
        write(c, 6 * M, pattern(1, M))
        restart(c, "s2")
        uri = c.attach("v")
        assert not Nbd(uri).write(5 * M, pattern(2, 4096))
        c.wait_ok()

        for name in "g0", "s0", "s1", "s2":
            c.kill(name)
        if not IS_CONTROL:
            c.kill("manager")
            c.start("manager")
        shutil.rmtree(f"{c.d}/disk2")
        os.rename(f"{c.d}/copy", f"{c.d}/disk2")
        c.start("s2")
        c.start("g0")
        c.wait(lambda: c.run("volume", "list")[0] == 0)
        for index in range(2):
            c.add_server(6 + index, f"r{index}")
            c.sh("server", "remove", f"s{index}", "--force")

        if not comes_true(lambda: c.run("volume", "salvage", "v", "--force")[0] == 0, 45):
            say(c.sh("server", "list"))
            refusal = c.run("volume", "salvage", "v", "--force")[1].splitlines()[0]
            return f"the dead servers are not replaced beside two spares, and the salvage is refused: {refusal}"


main(play)
