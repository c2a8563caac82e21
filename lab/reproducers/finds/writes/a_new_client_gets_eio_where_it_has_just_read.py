#!/usr/bin/env python3
"""A client runs out of space halfway on a shared volume, and quits. Another sharer trims what it left, and room is made.

Each later `qemu-io` reads a block there, and then writes it. That must succeed (P22).
There is no fault. In the control, the first sharer makes the trim.
"""

import subprocess

from rig import WRITE, M, Nbd
from writes_kit import (
    IS_CONTROL,
    leave_for_lack_of_room,
    main,
    sharers_beside_a_hog,
    small_cluster,
)


def qemu_io(uri: str, *commands: str) -> str:
    words = ["qemu-io", "-f", "raw", "-d", "unmap", uri, *(f"--cmd={it}" for it in commands)]
    return subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False, timeout=200).stdout.strip()


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        c.wait(lambda: not qemu_io(others_uri, "write -q -P 9 0 1M"))
        leave_for_lack_of_room(c, uri, Nbd.head(WRITE, 0, 20 * M) + b"\1" * (20 * M))
        c.sh("volume", "delete", "hog", "--force")
        c.wait(lambda: not qemu_io(uri if IS_CONTROL else others_uri, "discard -q 0 20M"))
        outcomes = [qemu_io(uri, "read -q 0 4k", f"write -q -P {pattern} 0 4k") for pattern in (2, 3, 4)]
        return f"writes after a read have ended with {outcomes}" if any("Input/output" in it for it in outcomes) else None


main(case)
