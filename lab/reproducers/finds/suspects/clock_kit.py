"""Sets the manager's wall clock. It needs Debian's libfaketime."""

import glob
import os


def set_clock(c, seconds):
    with open(f"{c.d}/clock.new", "w") as file:
        file.write(f"{seconds:+}\n")
    os.rename(file.name, f"{c.d}/clock")
    c.environments["manager"] = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": f"{c.d}/clock",
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
