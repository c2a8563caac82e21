"""While a reload lasts, the old gateway takes each sharer that moved with a reply unread for shut out.

A QEMU writes a shared volume, and never loses its connection. The gateway, which has 60 more volumes, is reloaded
up to ten times, with no fault. Meanwhile other clients open the same URI and read.

With `control` there is no reload.
"""

import subprocess
import threading
import time

from releases import THIS, connect
from reload_kit import IS_CONTROL, Site, finish
from rig import say


def story():
    with Site() as c:
        c.sh("volume", "create", "shared", "--size", "64M")
        uri = c.attach("shared", 0, "--mode", "shared")
        for index in range(60):
            c.volume(f"v{index}", "16M")
        load = ["-w", "-c", "10000000", "-d", "8", "-s", "4k", "-f", "raw", uri]
        sharer = c.spawn("qemu-img", "bench", *load, stdout=subprocess.DEVNULL)
        time.sleep(1)

        refusals, reloads, visits = [], 0, 0
        while reloads < 10 and not refusals:
            reloads += 1
            reload = threading.Thread(target=lambda: time.sleep(1) if IS_CONTROL else c.hand_over("g0", THIS))
            reload.start()
            while reload.is_alive() and visits < 20000:
                visits += 1
                try:
                    disk = connect(uri, 0)
                    disk.read(0, 512)
                    disk.s.close()
                except ConnectionError as error:
                    refusals.append(str(error))
                time.sleep(0.01)
            reload.join()

        assert sharer.poll() is None, "the sharer has ended"
        say(f"{len(refusals)} of {visits} new clients were refused in {reloads} reloads, and the sharer still writes")
        return refusals and f"a reload refused a new client: {refusals[0]}"


finish(story)
