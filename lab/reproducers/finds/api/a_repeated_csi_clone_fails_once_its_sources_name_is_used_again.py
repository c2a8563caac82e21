"""A repeated creation succeeds (P163). Here CreateVolume is repeated after its source's name has been used again.

With `--control` the snapshot is only deleted, and not taken anew.
"""

import sys

from api_kit import ApiCluster, CsiError, capability
from outcome import playing
from rig import M, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
CALL = {1: "clone", 2: {1: 8 * M}, 3: capability("block"), 6: {1: {1: "k8s:a@nightly"}}}

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    c.claim("a", 8 * M, "block")
    c.sh("snap", "create", "k8s:a@nightly")
    c.csi("CreateVolume", CALL)
    c.sh("snap", "rm", "k8s:a@nightly")
    if not CONTROL:
        c.sh("snap", "create", "k8s:a@nightly")
    failure = None
    try:
        c.csi("CreateVolume", CALL)
    except CsiError as error:
        failure = error
    verdict(failure, f"the repeat of a call that had succeeded is refused for good: {failure}")
