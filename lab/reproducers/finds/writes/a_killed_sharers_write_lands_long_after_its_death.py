#!/usr/bin/env python3
"""A sharer's QEMU, on TCP, zeroes 32 MiB on full disks, and has three writes of 32 MiB behind that. It is killed, as a cluster fences a member.

The gateway has stopped reading at 64 MiB, so the hang-up is stuck behind the data, and the host answers the keep-alives.
30 s later the survivor overwrites its own block in that range, and then room is made. GUESTS.md says that the dead
guest's write is withdrawn, and that what a survivor writes wins (P1, P78). The gateway has its default settings.
The control leaves out those writes, so that the gateway sees the hang-up.
"""

import struct
import sys
import time

from rig import Cluster, M, Nbd, say
from writes_kit import Guest, main, restart_cleanly, sharers_beside_a_hog

VIRTIO_WRITE_ZEROES, PLACE, Y = 13, 31 * M, b"Y" * 4096


def case() -> str | None:
    with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0", tcp=True) as c:
        uri, others_uri = sharers_beside_a_hog(c)
        c.edit("g0", lambda text: text.replace("wait_for_room_seconds = 0", ""))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        guest, survivor = Guest(c, uri), Nbd(others_uri)
        assert survivor.write(PLACE, b"o" * 4096) == 0

        guest.poke(Guest.DATA, segment := struct.pack("<QII", 0, 32 * M // 512, 0))
        guest.write([0], len(segment), VIRTIO_WRITE_ZEROES)
        time.sleep(2)
        if "--control" not in sys.argv:
            guest.write([64 * M, 128 * M, 192 * M], 32 * M)
        time.sleep(2)
        c.kill("qemu")
        time.sleep(30)
        say("requests of the dead guest:", c.metric(0, "requests_in_progress"))

        assert survivor.write(PLACE, Y) == 0 and survivor.read(PLACE, 4096) == Y
        c.sh("volume", "delete", "hog", "--force")
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        is_lost = survivor.read(PLACE, 4096) != Y
        return "a guest that had been dead for 30 s has undone an acknowledged write" if is_lost else None


main(case)
