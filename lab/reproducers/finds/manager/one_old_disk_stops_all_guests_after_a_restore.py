"""After a back-up a volume is created and deleted. The manager is restored, and `resume` succeeds without --force.
Later one server comes back with an old state of its disk, from when that volume existed. That is one fault, so the
writes of a guest on another volume must end with no admin's help.

With `control`, the disk's old state is from just before the volume was created.
"""

import os
import shutil
import subprocess
import time

from manager_kit import Site, main, within
from rig import PURGE, M, Nbd, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:

        def copy_disk():
            c.stop("s0")
            subprocess.run(["cp", "-a", "--sparse=always", f"{c.d}/disk0", f"{c.d}/old"], check=True)
            c.start("s0")
            c.wait_ok()

        guest = Nbd(c.volume("web", "1G"), timeout=200)
        assert guest.write(0, b"a" * M) == 0
        c.back_up()
        if control:
            copy_disk()
        c.must("volume", "create", "brief", "--size", "16M")
        c.wait_ok()
        if not control:
            copy_disk()
        c.must("volume", "delete", "brief", *PURGE)
        c.wait_ok()
        c.restore()
        c.must("manager", "resume")
        c.confirm_names()
        c.wait_ok()

        c.stop("s0")
        shutil.rmtree(f"{c.d}/disk0")
        os.rename(f"{c.d}/old", f"{c.d}/disk0")
        c.start("s0")
        time.sleep(3)
        done = [0]

        def fill():
            while done[0] < 900:
                assert guest.write(done[0] * M, b"b" * M) == 0
                done[0] += 1

        if outcome := within(75, fill):
            say(c.run("status")[1])
            return f"beside one faulty server the guest has written {done[0]} of 900 MiB, and {outcome}"


main(case)
