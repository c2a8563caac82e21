#!/usr/bin/env python3
"""A guest has a shared attachment over TCP, and the replies to all its writes. Somebody runs `qemu-img info` on its URI.

The guest's next writes, of other bytes to the same places, must succeed. The control leaves `qemu-img info` out.
"""

import subprocess

from rig import Cluster, M
from writes_kit import IS_CONTROL, Guest, main

PLACES = range(0, 8 * M, M)


def case() -> str | None:
    with Cluster(tcp=True) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        guest = Guest(c, uri := c.attach("v", 0, "--mode", "shared"))
        guest.write(PLACES, 4096)
        assert not any(guest.carry_on(c))
        if not IS_CONTROL:
            subprocess.run(["qemu-img", "info", uri], check=True, capture_output=True)

        guest.poke(Guest.DATA, b"N" * 4096)
        for place in PLACES:
            guest.write([place], 4096)
            guest.carry_on(c)
        errors = sum(guest.outcomes())
        return f"with no fault, {errors} of {len(PLACES)} new writes got EIO" if errors else None


main(case)
