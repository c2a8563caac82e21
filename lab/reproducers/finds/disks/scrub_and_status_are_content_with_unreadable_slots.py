"""A scrub must report parts that the disk cannot read, and such a server is not in sync (P25, P69, P28).

Needs root, FUSE, nbdfuse and nbdkit. The file of slots of s0 lies on a device that can fail its reads.

1. A guest writes 4 MiB, which takes 1 MiB of the disk of s0.
2. That region of the disk goes bad, and every read of it gets EIO. The journal can still be read.
3. `stonework scrub` must report damage, or `status --wait-ok` must fail, or else the guest must read without any two servers.

With `control` no read fails.
"""

import json
import os
import subprocess

from disks_kit import (
    IS_CONTROL,
    admin,
    enter_mount_namespace,
    main,
    pattern,
    stop,
    within,
)
from rig import Cluster, M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))


def check(c):
    data = pattern(0, 4 * M)
    assert not Nbd(c.volume("v", "16M")).write(0, data)
    c.sh("volume", "detach", "v")
    uri = c.attach("v")
    assert not Nbd(uri).write(8 * M, bytes(4096))
    c.sh("status", "--wait-ok", 60)

    if not IS_CONTROL:
        open(f"{c.d}/bad", "w").close()
    status, words = admin(c, "scrub", "--json")
    scrub = json.JSONDecoder().raw_decode(words)[0]
    if not IS_CONTROL and not status and not scrub["damaged"]:
        return "s0 can read none of its parts, yet `scrub` succeeds and finds no damage"
    assert ("the disk failed a read" in c.log("s0")) != IS_CONTROL
    code, words = admin(c, "status", "--wait-ok", 10)
    say(scrub, words)
    if scrub["damaged"] or code:
        return None
    stop(c, "s1")
    stop(c, "s2")
    if within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, len(data))) != data:
        return "s0 can read none of its parts, yet `scrub` finds no damage and `--wait-ok` succeeds; without two others, a read hangs"


def play():
    with Cluster(capacity=[64 * M] * 6) as c:
        stop(c, "s0")
        slots = f"{c.d}/disk0/slots-0"
        faults = ["error-pread=EIO", "error-pread-rate=100%", f"error-pread-file={c.d}/bad"]
        nbdkit = ["nbdkit", "-s", "--exit-with-parent", "--log=null", "--filter=error", "memory", "64M", *faults]
        fuse = subprocess.Popen(["nbdfuse", slots, "--command", *nbdkit], stderr=subprocess.DEVNULL)
        try:
            c.wait(lambda: os.stat(slots).st_dev != os.stat(c.d).st_dev, 10)
            c.start("s0")
            c.wait(lambda: len(c.servers_up()) == 6)
            return check(c)
        finally:
            if "s0" in c.p:
                c.kill("s0")
            subprocess.run(["umount", "-l", slots], check=False)
            fuse.kill()
            fuse.wait()


enter_mount_namespace()
main(play)
