"""A salvage and the replacement of dead servers do not wait for each other (OPERATING, P27).

1. A guest writes 4 MiB, which all six servers have, and later another one.
2. Two servers die for good, a third comes back with a copy of its disk from before the later write, and the manager restarts.
3. As OPERATING says, the admin adds two servers, removes the dead ones by force, and salvages the volume.

Only three servers have the last commit. Its index is short, so they can decode it if the volume's id gives them the right columns.
That is so for one of three volumes, whose first 4 MiB must then come back. The others must not answer wrongly.
With `control` the manager does not restart.
"""

import os
import shutil
import subprocess

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern, read
from rig import M, Nbd, say

VOLUMES = "u", "v", "w"


def write(c, offset, data):
    for volume in VOLUMES:
        assert not Nbd(c.attach(volume)).write(offset, data)
        c.sh("volume", "detach", volume)
    c.wait_ok()


def restart(c, name, meanwhile=lambda: None):
    c.stop(name)
    meanwhile()
    c.start(name)
    c.wait(lambda: c.run("status", "--wait-ok", 10)[0] == 0)


def play():
    with Site() as c:
        for volume in VOLUMES:
            c.sh("volume", "create", volume, "--size", "8M")
        write(c, 0, pattern(0, 4 * M))
        restart(c, "s2", lambda: subprocess.run(["cp", "-a", f"{c.d}/disk2", f"{c.d}/copy"], check=True))
        write(c, 6 * M, pattern(1, M))
        restart(c, "s2")
        uris = [c.attach(volume) for volume in VOLUMES]
        assert not any(Nbd(uri).write(5 * M, pattern(2, 4096)) for uri in uris)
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
        c.accept_disks(["s2"])
        c.wait(lambda: c.run("volume", "list")[0] == 0)
        for index in range(2):
            c.add_server(6 + index, f"r{index}")
            c.sh("server", "remove", f"s{index}", "--force")

        for volume in VOLUMES:
            if not comes_true(lambda volume=volume: c.run("volume", "salvage", volume, "--force")[0] == 0, 45):
                say(c.sh("server", "list"))
                refusal = c.run("volume", "salvage", volume, "--force")[1].splitlines()[0]
                return f"the dead servers are not replaced beside two spares, and the salvage is refused: {refusal}"

        results = [read(uri, 0, 4 * M, 15) for uri in uris]
        if {it for it in results if not isinstance(it, str)} != {pattern(0, 4 * M)}:
            return f"after the salvage, reads get: {[it[:40] for it in results]}"


main(play)
