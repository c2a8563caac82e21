"""While a reload waits for one paused client, new clients of all the volumes that have moved wait too, for up to 32 s.

UPGRADING.md says that both gateways go on serving, and that an attempt may pause the requests of the volume that cannot move.
Here a client opens another volume twice a second, and times its first read. `status` is asked while one waits.

With `control` there is no reload.
"""

import threading
import time
from contextlib import closing

from releases import connect
from reload_kit import IS_CONTROL, Site, finish, hold_up_a_reload
from rig import READ, Nbd, say


def story():
    with Site() as c:
        uri, neighbour = c.volume("web", "16M"), c.volume("neighbour", "64M")
        if IS_CONTROL:
            paused = connect(neighbour)
            paused.s.sendall(Nbd.head(READ, 0, 32 << 20) * 2)
        else:
            paused, _ = hold_up_a_reload(c, neighbour)

        waits, end = [], time.monotonic() + 65
        while time.monotonic() < end:
            time.sleep(0.5)
            asking = threading.Timer(14, lambda: say("after 14 s of a wait:", c.sh("status", check=False).splitlines()[0]))
            asking.start()
            began = time.monotonic()
            with closing((disk := connect(uri, 0)).s):
                disk.read(0, 4096)
            waits.append(time.monotonic() - began)
            asking.cancel()
        say("the longest waits, in seconds:", [round(it, 1) for it in sorted(waits)[-4:]])
        return max(waits) > 10 and f"a new client of a volume that had moved waited {max(waits):.0f} s for its first read"


finish(story)
