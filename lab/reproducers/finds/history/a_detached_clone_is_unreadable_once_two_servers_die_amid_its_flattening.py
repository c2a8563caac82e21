#!/usr/bin/python3
"""A clone that no host has is being flattened, and two of six servers die. The admin then attaches it.

A cleanly detached volume must be readable with 2f servers down (P19). With `control` it is not flattened.
"""

import json
import time

from history_kit import IS_CONTROL, is_answered, run
from rig import READ, Cluster, M, Nbd, verdict

MEBIBYTES = 64


def main() -> None:
    with Cluster(capacity=[64 * M] * 6) as c:
        guest = Nbd(c.volume("image", MEBIBYTES * M))
        assert not any(guest.write(index * M, b"a" * M) for index in range(MEBIBYTES))
        c.sh("snap", "create", "image@a")
        c.sh("volume", "detach", "image")
        c.sh("volume", "clone", "image@a", "v")
        c.sh("status", "--wait-ok", 60)

        # The pause only keeps the flattening from ending before the kill.
        c.pause("s0", "s1")
        if not IS_CONTROL:
            before = json.loads(c.sh("volume", "show", "v", "--json"))["generation"]
            c.sh("volume", "flatten", "v", "--no-wait")
            end = time.time() + 5
            c.wait(lambda: time.time() > end or json.loads(c.sh("volume", "show", "v", "--json"))["generation"] != before)
        c.kill("s0")
        c.kill("s1")

        uri = c.sh("volume", "attach", "v", "--node", "g0", "--wait", 30, check=False)
        if "has not begun to serve" in uri:
            verdict(True, "a volume that was detached cannot be attached")
        guest = Nbd(uri)
        guest.s.sendall(guest.head(READ, 0, 4096))
        has_ended = is_answered(guest, 30) and not guest.reply()[0] and guest.get(4096) == b"a" * 4096
        verdict(not has_ended, "a volume that was detached cannot be read")


run(main)
