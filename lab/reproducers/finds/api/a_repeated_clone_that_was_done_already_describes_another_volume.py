"""A repeat gets `conflict` or `not_found` if a later request has given the name to another volume (API, P129; entry 2501).

A platform asks for a clone that exists already, and the 200 is lost. The clone is deleted, and an empty volume gets its
name. The platform repeats its request with its key, and must not be told that this volume is its clone.
With `--control` the lost response is that of the request which has made the clone.
"""

import sys

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
PATH, BODY = "/volumes/k8s:image/clones", {"name": "k8s:web", "snapshot": "v1"}

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    assert Nbd(c.volume("k8s:image", "8M")).write(0, b"data" * 1024) == 0
    c.must("POST", "/volumes/k8s:image/snapshots", {"name": "v1"})
    if not CONTROL:
        c.must("POST", PATH, BODY)
    c.must("POST", PATH, BODY, key="clone")
    c.must("DELETE", "/volumes/k8s:web")
    c.must("POST", "/volumes", {"name": "k8s:web", "size_bytes": 4 * M})

    status, answer = c.api("POST", PATH, BODY, key="clone")
    say(status, str(answer)[:150])
    verdict(
        status < 300 and Nbd(c.attach("k8s:web")).read(0, 4096) != b"data" * 1024,
        "the repeated clone succeeds, and describes an empty volume that is no clone",
    )
