#!/usr/bin/env python3
"""The responses to a snapshot, a rollback and a growth are lost. An admin gives the volume's name to another. No fault.

Each retry under its key may fail, but must not succeed for the other volume (P115, P122, P129). The control renames nothing.
"""

import sys

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
REQUESTS = [
    ("POST", "/volumes/k8s:v/snapshots", {"name": "nightly"}, "key-1"),
    ("POST", "/volumes/k8s:v/rollback", {"snapshot": "nightly"}, "key-2"),
    ("PUT", "/volumes/k8s:v/size", {"size_bytes": 16 * M}, "key-3"),
]

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    for name, byte in (("k8s:other", b"o"), ("k8s:v", b"v")):
        assert Nbd(c.volume(name, "8M")).write(0, byte * 4096) == 0
        c.sh("volume", "detach", name)
    c.sh("snap", "create", "k8s:other@nightly")
    for request in REQUESTS:
        c.must(*request)
    if not CONTROL:
        c.sh("volume", "rename", "k8s:v", "k8s:old")
        c.sh("volume", "rename", "k8s:other", "k8s:v")

    statuses = [c.api(*request)[0] for request in REQUESTS]
    found = Nbd(c.attach("k8s:v@nightly")).read(0, 1), Nbd(c.attach("k8s:v")).read(0, 1), Nbd(c.attach("k8s:v")).size
    say("the retries have ended with", statuses)
    verdict(
        any(status < 300 and got != wanted for status, got, wanted in zip(statuses, found, (b"v", b"v", 16 * M), strict=True)),
        f"the retries have succeeded, but the snapshot, the contents and the size are another volume's: {found}",
    )
