#!/usr/bin/env python3
"""Under 0.2.0, a sharer with `werror=stop` has two runs of 20 adjacent writes in flight, and stops at ENOSPC.

Another sharer reads X at the start of each run, and writes Y there. The cluster is upgraded, and the guest is continued
up to four times. Y must stay (P1, P78). The control restarts everything without the upgrade.
With `default`, QEMU keeps its default `werror`. $PREVIOUS is the directory of the programs of 0.2.0.
"""

import os
import subprocess
import sys
from unittest.mock import patch

from rig import M, Nbd, say
from writes_kit import (
    Guest,
    main,
    require_previous_release,
    sharers_beside_a_hog,
    small_cluster,
)

NEW_PATH = os.environ["PATH"]
X, Y = b"X" * 4096, b"Y" * 4096
STARTS, RUN = (0, 64 * M), 20 * M
LENGTH = RUN // 20


class QemuThatStops(subprocess.Popen):
    def __init__(self, words: list[str], **options) -> None:
        werror = "" if "default" in sys.argv else ",werror=stop"
        super().__init__([word.replace(",id=disk", ",id=disk" + werror) for word in words], **options)


@patch("subprocess.Popen", QemuThatStops)
def case() -> str | None:
    os.environ["PATH"] = os.environ["PREVIOUS"] + os.pathsep + NEW_PATH
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        guest, other = Guest(c, uri), Nbd(others_uri, timeout=200)
        # Each run begins with an overwrite, so that a part of each takes effect.
        c.wait(lambda: all(other.write(start, b"o" * M) == 0 for start in STARTS))
        c.pause("g0")  # Only so that QEMU does not stop before it has both runs.
        for start in STARTS:
            guest.write(range(start, start + RUN, LENGTH), LENGTH)
            assert not guest.is_stopped()
        c.resume("g0")
        guest.run_out_of_room(c)

        for start in STARTS:
            assert other.read(start, 4096) == X and other.write(start, Y) == 0
        c.sh("volume", "delete", "hog", "--force")

        nodes = [name for name in c.p if name != "qemu"]
        for name in reversed(nodes):
            c.p[name].terminate()
            assert c.p[name].wait() == 0
        if "--control" not in sys.argv:
            os.environ["PATH"] = NEW_PATH
        for name in nodes:
            c.start(name)
        c.wait(lambda: all(c.log(name).count("serving v") > 1 for name in ("g0", "g1")))

        for _ in range(4):
            guest.ask("cont")
            c.wait(guest.is_at_rest)
            say("writes that have succeeded:", guest.outcomes().count(0))
        undone = [start for start in STARTS if Nbd(others_uri).read(start, 4096) != Y]
        return f"a write took effect twice, over the acknowledged one at {undone}" if undone else None


require_previous_release()
main(case)
