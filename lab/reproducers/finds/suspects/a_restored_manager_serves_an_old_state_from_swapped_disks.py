"""After a restore, acknowledged data reads as zeros, and is then lost for good (P1, P6, P55). No server is faulty.

1. A volume is created and attached on s0 to s5, and the manager is backed up. The guest then writes.
2. s6 to s11 are added. s0 to s5 are drained, and each then gets a new disk, with `status --wait-ok` after every step.
3. Everything crashes, and the manager's disk is lost. The back-up is restored. s6 to s11 are the last to start.
4. `resume` is run without `--force`. The guest reads its block, which may stall but must not be wrong.
   If it gets an answer, the admin detaches and attaches the volume ten times.
5. s6 to s11 come back. The guest must read every acknowledged write.

With `short`, nobody runs `resume` or any other command, the guest writes one more block, and s6 to s11 start at once after that.
With `control`, the drained servers keep their disks.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

IS_SHORT = "short" in sys.argv
BEFORE, AFTER = block("before the restore", M), block("after the restore")


def case():
    with Site(capacity=[64 * M] * 6) as c:
        uri = c.volume("v", "4M")
        assert not any(Nbd(uri).read(0, 4096))
        c.wait_ok()
        c.back_up()
        assert not Nbd(uri).write(0, BEFORE)

        for index in range(6, 12):
            c._add_server(index, 64 * M)
        for name in servers(6):
            c.sh("server", "drain", name, "--no-wait")
        for name in servers(6):
            c.sh("server", "drain", name)
        c.wait_ok()
        for name in servers(0 if IS_CONTROL else 6):
            c.swap_disk(name)
        assert Nbd(uri).read(0, M) == BEFORE
        say("the volume has moved, and the cluster is ok")

        for name in list(c.p):
            c.kill(name)
        c.restore()
        for name in *servers(6), "g0":
            c.start(name)
        if not IS_SHORT:
            say("resume:", *c.run("manager", "resume", "--wait", 8))
        first = within(8, uri, lambda disk: disk.read(0, M))
        say("the guest reads:", shown(first))
        is_written = IS_SHORT and isinstance(first, bytes) and within(5, uri, lambda disk: disk.write(M, AFTER)) == 0
        if isinstance(first, bytes) and not IS_SHORT:
            for _ in range(10):
                c.sh("volume", "detach", "v")
                uri = c.attach("v")
                Nbd(uri).read(0, 4096)

        for name in servers(6, 12):
            c.start(name)
        time.sleep(5)
        say("all servers are back; resume:", *c.run("manager", "resume", "--wait", 15))
        c.restart("g0")
        say(*c.run("status", "--wait-ok", 15))
        last = within(15, uri, lambda disk: (disk.read(0, M), disk.read(M, 4096)))
        say("the guest reads:", *map(shown, last) if isinstance(last, tuple) else [last])
        if isinstance(first, bytes) and first != BEFORE:
            return f"acknowledged data read as {shown(first)}; with all servers back, the two places read as {[*map(shown, last)] if isinstance(last, tuple) else last}"
        assert isinstance(last, tuple)
        if last[0] != BEFORE or is_written and last[1] != AFTER:
            return f"acknowledged writes read as {[*map(shown, last)]}"


main(case)
