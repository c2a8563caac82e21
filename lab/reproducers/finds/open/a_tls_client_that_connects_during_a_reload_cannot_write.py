"""During a reload, only the first new TLS connection to a volume that has moved may write. The gateway hangs up on all later ones.

1. A plain reload of a gateway with 60 volumes, with no fault. One client at a time connects to the first volume, writes and leaves.
2. A reload that waits for one paused neighbour. Another program reads a guest's disk, so that the guest must
   connect again, as GUESTS.md says. Its next write then hangs for as long as the reload lasts.

With `control` there is no reload.
"""

import subprocess
import threading
import time
from contextlib import closing

from releases import THIS, connect
from reload_kit import IS_CONTROL, QemuIo, Site, finish, hold_up_a_reload, qemu_options
from rig import say


def plain_reload(c, uri):
    reload = threading.Thread(target=lambda: time.sleep(2) if IS_CONTROL else c.hand_over("g0", THIS))
    reload.start()
    visits = hang_ups = 0
    while reload.is_alive() and visits < 5000:
        visits += 1
        with closing((disk := connect(uri, 0)).s):
            try:
                assert not disk.write(0, b"v" * 4096)
            except (EOFError, OSError):
                hang_ups += 1
    reload.join()
    say(f"the gateway hung up on {hang_ups} of {visits} clients, each of which was its volume's only one")
    return hang_ups and f"a plain reload hung up on {hang_ups} new clients at their first write"


def waiting_reload(c, uri, neighbour):
    guest = QemuIo(c, uri)
    assert guest.run("write -q -P 1 0 4k") == ""
    held = None if IS_CONTROL else hold_up_a_reload(c, neighbour)
    assert guest.run("write -q -P 2 0 4k") == ""
    subprocess.run(["qemu-io", "-r", *qemu_options(c, uri), "-c", "read 0 4k"], check=True, capture_output=True, timeout=60)

    outcome = guest.run("write -q -P 3 0 4k", seconds=70)
    say("the guest's write:", "still waits after 70 s" if outcome is None else outcome or "done")
    if outcome is None and held:
        held[0].s.close()
        c.await_successor("g0", held[1])
        say("once the reload has ended:", "done" if guest.answer(40) == "" else "still waits")
    return outcome != "" and "a guest whose volume had moved could not write while the reload waited for its neighbour"


def story():
    with Site(tcp=True) as c:
        c.require_tls()
        uris = [c.volume(f"v{index}", "64M") for index in range(60)]
        bugs = [plain_reload(c, uris[0]), waiting_reload(c, uris[1], uris[-1])]
        return "; ".join(filter(None, bugs))


finish(story)
