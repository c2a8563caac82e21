#!/usr/bin/env python3
"""The API's attach is `unconfirmed` beside a paused gateway. An admin renames the volume, and gives its name to another on that host.

The repeat under the same key may fail, but must not succeed with the other volume's URI (P161, P162). The control renames nothing.
"""

from api_kit import CONTROL, ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    c.sh("volume", "create", "k8s:v", "--size", "8M")
    assert Nbd(c.volume("k8s:other", "8M")).write(0, b"o" * 4096) == 0

    c.pause("g0")
    request = ("PUT", "/volumes/k8s:v/attachments/g0?wait=1", {}, "one-key")
    assert c.api(*request)[1]["error"]["code"] == "unconfirmed"
    c.resume("g0")
    if not CONTROL:
        c.sh("volume", "rename", "k8s:v", "k8s:old")
        c.sh("volume", "rename", "k8s:other", "k8s:v")

    status, answer = c.api(*request)
    say("the repeat has ended with", status)
    verdict(status == 200 and Nbd(answer["uri"]).read(0, 4096) != bytes(4096), "the request attached one volume, and gave the URI of another")
