#!/usr/bin/env python3
"""A client of a shared volume runs out of space halfway, and quits. Room is made, and `qemu-io` makes that write three times.

There is no fault, and nobody else writes, so those must succeed. In the control they write other bytes.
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


def write(uri: str, pattern: int) -> str:
    command = ["qemu-io", "-f", "raw", uri, "-c", f"write -P {pattern} 0 12M"]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=200).stdout.splitlines()[0]


def case() -> str | None:
    with small_cluster() as c:
        uri = sharers_beside_a_hog(c)[0]
        leave_for_lack_of_room(c, uri, Nbd.head(WRITE, 0, 12 * M) + b"\1" * (12 * M))
        c.sh("volume", "delete", "hog", "--force")
        outcomes = [write(uri, pattern) for pattern in ((2, 3, 4) if IS_CONTROL else (1, 1, 1))]
        return f"the further runs have ended with {outcomes}" if any("Input/output" in it for it in outcomes) else None


main(case)
