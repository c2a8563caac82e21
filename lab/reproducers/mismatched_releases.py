#!/usr/bin/env python3
"""A node of a release that cannot work with the manager's is named as such, and is not replaced while it runs.

$STONEWORK_RELEASE_0_2 names the command of release 0.2.
"""

import os
import time
from typing import Any

from releases import THIS, Guest, MixedCluster
from rig import M, say

OLD = os.environ["STONEWORK_RELEASE_0_2"]
MISMATCH = "the releases do not match"
GRACE_SECONDS = 2


def servers(c: MixedCluster) -> dict[str, Any]:
    return {it["name"]: it for it in c.ask(THIS, "server", "list")}


# Disks that claim different sizes would have shards moved between them for that reason.
with MixedCluster(OLD, servers=12, capacity=[256 * M] * 12) as c:
    c.ask(OLD, "volume", "create", "v", "--size", "16M")
    guest = Guest(c.run(OLD, "volume", "attach", "v", "--node", "g0").stdout.strip())
    guest.await_progress()
    c.ask(OLD, "status", "--wait-ok", 120)
    c.fails(THIS, "the manager runs a release before 0.3.0 (format 10)", "status")
    assert '"release_mismatch"' in c.run(THIS, "status", "--json").stdout

    c.edit("manager", lambda text: f"grace_seconds = {GRACE_SECONDS}\n{text}")
    c.restart("manager", THIS)
    c.wait(lambda: '"mismatched_nodes": 13' in c.run(THIS, "status", "--json").stdout)
    c.fails(OLD, "the message is in format 11", "status")
    text = c.run(THIS, "status").stdout
    say(text)
    assert MISMATCH in text and MISMATCH in c.log("manager")
    assert not any(words in text for words in ("--force", "been down", "replaced", "switched off"))
    assert c.run(THIS, "server", "list").stdout.count("mismatched") == 12

    # The straggler has a spare in its rack, which would take its place.
    straggler = next(name for name, it in servers(c).items() if it["groups"])
    others = [name for name in c.p if name not in ("manager", straggler)]
    c.stop("manager")
    for name in others:
        c.restart(name, THIS)
    c.start("manager")
    c.wait(lambda: '"mismatched_nodes": 1\n' in c.run(THIS, "status", "--json").stdout)
    guest.await_progress()
    c.fails(THIS, f"{straggler} runs a release that does not match", "server", "can-stop", *[
        name for name, it in servers(c).items() if it["groups"] and name != straggler
    ][:1])
    time.sleep(3 * GRACE_SECONDS)
    assert servers(c)[straggler]["groups"] and not c.ask(THIS, "status")["moves"]
    say(straggler, "has kept its place")

    c.kill(straggler)
    c.wait(lambda: not servers(c)[straggler]["groups"], 120)
    guest.finish()
    say("ok; once it was dead, it was replaced")
