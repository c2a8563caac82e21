"""A repeated request gets `conflict` or `not_found` if a later one has undone its change (API, P129, P115; entry 2501).

A platform takes `before-upgrade`, and the response is lost. The guest writes on. Another job deletes that snapshot, and
takes a new one under its name. The platform repeats its request with its key, and must not be told that it has its
snapshot. With `--control` no new one is taken.
"""

import sys

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
PATH, BODY = "/volumes/k8s:v/snapshots", {"name": "before-upgrade"}

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    guest = Nbd(c.volume("k8s:v", "8M"))
    assert guest.write(0, b"old " * 1024) == 0
    c.must("POST", PATH, BODY, key="take")
    assert guest.write(0, b"new " * 1024) == 0
    c.must("DELETE", f"{PATH}/before-upgrade", key="delete")
    if not CONTROL:
        c.must("POST", PATH, BODY)

    status, answer = c.api("POST", PATH, BODY, key="take")
    say("the repeated creation:", status, answer)
    say("the repeated deletion:", *c.api("DELETE", f"{PATH}/before-upgrade", key="delete"))
    verdict(
        status < 300 and Nbd(c.attach("k8s:v@before-upgrade")).read(0, 4096) != b"old " * 1024,
        "the repeat succeeds, though its snapshot is deleted, and describes one with other data",
    )
