#!/usr/bin/env python3
"""The response to an attach is lost. Before its retry, a forced attach on that host ends it, for another guest.

The retry has the same key, so it must be `conflict`: a later request has undone the change (API, P39, P44, P129). It must
not start a second guest on the first one's disk. The control has no forced attach.
"""

import sys

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
PATH = "/volumes/k8s:v/attachments/g0"

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    c.must("POST", "/volumes", {"name": "k8s:v", "size_bytes": 8 * M})
    lost = c.must("PUT", PATH, {}, "one-key")["uri"]
    if not CONTROL:
        guest = Nbd(c.must("PUT", PATH, {"force": True})["uri"])
        assert guest.write(0, b"n" * 4096) == 0

    status, answer = c.api("PUT", PATH, {}, "one-key")
    say("the retry has ended with", status)
    verdict(
        status == 200 and answer["uri"] != lost and Nbd(answer["uri"]).write(0, b"o" * 4096) == 0,
        "the retry of an attach that was fenced has got its successor's URI, and written on that guest's disk",
    )
