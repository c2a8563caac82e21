#!/usr/bin/env python3
"""A volume is put aside for a newer one of its name, which is deleted, and gets its name back. Later it is deleted too.

The servers are silent, so that is `unconfirmed`. A repeat may succeed only once the deletion holds (P39, P87, P129, P192).
They then restart, and the manager is restored. The control has no namesake.
"""

import sys
import time

from api_kit import ApiCluster
from outcome import playing
from rig import PURGE, M, Nbd, say, verdict
from snapshots_kit import Site, within

CONTROL = bool({"control", "--control"} & set(sys.argv))
SERVERS = [f"s{index}" for index in range(6)]


class Both(ApiCluster, Site):
    pass


with playing(), Both(capacity=[64 * M] * 6) as c:
    uri = c.volume("k8s:v", "8M")
    c.sh("volume", "rename", "k8s:v", "k8s:aside")
    if not CONTROL:
        c.sh("volume", "create", "k8s:v", "--size", "8M")
        c.sh("volume", "delete", "k8s:v", *PURGE)
    c.sh("volume", "rename", "k8s:aside", "k8s:v")
    assert Nbd(uri).write(0, b"a" * 4096) == 0
    c.back_up()

    c.pause(*SERVERS)
    request = ("DELETE", "/volumes/k8s:v?force=true&wait=0" + "&purge=true" * bool(PURGE), None, "one-key")
    assert c.api(*request)[1]["error"]["code"] == "unconfirmed"
    status = c.api(*request)[0]
    code = c.run("volume", "delete", "k8s:v", "--force", *PURGE, "--wait", 1)[0]
    say(f"the API's repeat has ended with {status}, and the command with {code}")
    has_succeeded = status == 204 or code in (0, 3)

    c.pause("manager")
    for name in SERVERS:
        c.kill(name)
        c.start(name)
    c.restore()
    names = [it["name"] for it in c.ask("volume", "list")]
    time.sleep(2)
    outcome = within(20, lambda: Nbd(uri).write(0, b"b" * 4096))
    verdict(
        has_succeeded and (names or outcome == 0),
        f"the deletion succeeded, but the volumes are {names}, and a write through the old URI has ended with {outcome}",
    )
