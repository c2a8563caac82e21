#!/usr/bin/env python3
"""`qemu-io` writes to a shared volume, runs out of space halfway, and quits. Room is made, and it is run three more times.

There is no fault, and nobody else writes, so those must succeed. In the control they write other bytes.
"""

import subprocess

from writes_kit import IS_CONTROL, main, sharers_beside_a_hog, small_cluster


def write(uri: str, pattern: int) -> str:
    command = ["qemu-io", "-f", "raw", uri, "-c", f"write -P {pattern} 0 12M"]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=200).stdout.splitlines()[0]


def case() -> str | None:
    with small_cluster() as c:
        uri = sharers_beside_a_hog(c)[0]
        assert "No space" in write(uri, 1)
        c.sh("volume", "delete", "hog", "--force")
        outcomes = [write(uri, pattern) for pattern in ((2, 3, 4) if IS_CONTROL else (1, 1, 1))]
        return f"the further runs have ended with {outcomes}" if any("Input/output" in it for it in outcomes) else None


main(case)
