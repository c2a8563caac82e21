#!/usr/bin/env python3
"""`POST /volumes` asks for an empty volume, with the name and size of a clone that nobody has written. No fault.

Only what exists "in just that form" gives 200 (API, P4, P161), so this must be `exists`. The control makes no clone.
"""

import sys

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    assert Nbd(c.volume("k8s:source", "8M")).write(0, b"s" * 4096) == 0
    if not CONTROL:
        c.must("POST", "/volumes/k8s:source/clones", {"name": "k8s:v"})
    status, _ = c.api("POST", "/volumes", {"name": "k8s:v", "size_bytes": 8 * M})
    say("the creation has ended with", status)
    verdict(
        status < 300 and Nbd(c.attach("k8s:v")).read(0, 4096) != bytes(4096),
        "the creation of an empty volume has succeeded, and it reads as another volume's data",
    )
