"""`server can-stop` lets a server go while another's disk has hung for 12 s, and guests' writes then wait.

usage: can_stop_says_yes_beside_a_disk_that_hangs.py [control]

By then `status` has the gateway's accusations of that other server. The control's disk does not hang. It needs root.
"""

import time

from site_rig import CONTROL, Guest, M, Site, main, run, say


def story():
    with Site(servers=6, disks={"s0": "ext4"}, capacity=256 * M) as c:
        guest = Guest(c.volume("v", "16M"), pause=0.02)
        c.sh("status", "--wait-ok", 60)
        time.sleep(3)
        if not CONTROL:
            run("fsfreeze", "-f", f"{c.d}/disk-s0")
        time.sleep(12)
        c.show("status")
        say("before:", guest.report())
        if c.show("server", "can-stop", "s1", "--wait", 2).returncode:
            assert not CONTROL
            return None
        c.stop("s1")
        time.sleep(20)
        waited = max(guest.waiting(), guest.longest)
        say("20 s after the stop:", guest.report())
        c.show("status")
        c.start("s1")
        run("fsfreeze", "-u", f"{c.d}/disk-s0", check=False)
        assert not guest.finish()
        if waited > 10:
            return f"can-stop has succeeded, and the stop has stalled a guest for all of {waited:.0f} s"


main(story)
