#!/usr/bin/env python3
"""This build and the next release work together, though both protocols differ, and the switch of format is final.

usage: neighbouring_releases.py manager-first|manager-last

$STONEWORK_NEXT_RELEASE names this tree with lab/next_release.patch. Guests check their reads throughout, and
keep their connections until the switch.
"""

import os
import shutil
import subprocess
import sys

from releases import THIS, Guest, MixedCluster, Restarter, start_guests
from rig import say

NEXT = os.environ["STONEWORK_NEXT_RELEASE"]


def check_all_works(c: MixedCluster, guests: list[Guest], step: str) -> None:
    """Each admin's build takes a snapshot on each gateway, which needs every kind of node."""
    c.await_manager(THIS)
    for guest in guests:
        guest.await_progress()
    for gateway, build in enumerate([THIS, NEXT]):
        c.ask(build, "snap", "create", f"own-{gateway}@{step}")
    status = c.ask(THIS, "status", "--wait-ok", 120)
    assert (status["releases"]["format"], status["releases"]["mismatched_nodes"]) == (11, 0), status
    assert all(it["weight"] == "slow" for it in status["suspects"]), status
    say("all works with", step, status["releases"])


def replace(c: MixedCluster, name: str, build: str) -> None:
    (c.hand_over if name.startswith("g") else c.restart)(name, build)


def upgrade(c: MixedCluster, guests: list[Guest], steps: list[str]) -> None:
    restarter = Restarter(c, NEXT)
    for step in steps:
        if c.builds.get("manager") == NEXT:
            c.fails(NEXT, "does not know format 12", "cluster", "switch-format")
        else:
            assert c.ask(NEXT, "cluster", "switch-format") == {"format": 11}

        if step == "servers":
            kept = [word for name in ("s0", "s1", "s2") for word in ("--skip", name)]
            assert not (result := c.run(NEXT, "cluster", "restart", *kept, *restarter.words)).returncode, result
            check_all_works(c, guests, "half")
            assert not (result := c.run(THIS, "cluster", "restart", *restarter.words)).returncode, result
        else:
            replace(c, step, NEXT)
        check_all_works(c, guests, step)
    restarter.finish()


def go_back_and_forth(c: MixedCluster, guests: list[Guest]) -> None:
    """Until the switch, each kind of node can return to the earlier release."""
    for build in (THIS, NEXT):
        for name in ("s0", "g0", "manager"):
            replace(c, name, build)
        check_all_works(c, guests, "back" if build == THIS else "forth")


def refuses_to_start(c: MixedCluster, name: str) -> None:
    result = subprocess.run(c.command(name, THIS), capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 1 and "is in format 12" in result.stderr, result.stderr[-2000:]


def check_switch_is_final(c: MixedCluster) -> None:
    c.fails(THIS, "the releases do not match", "status")
    for name in ("s0", "manager"):
        c.stop(name)
        refuses_to_start(c, name)
        c.start(name)
    c.await_manager(NEXT)

    # This back-up knows nothing of the switch, so the servers must tell of it.
    for build in (THIS, NEXT):
        if "manager" in c.p:
            c.kill("manager")
        shutil.rmtree(f"{c.d}/mgr")
        c.ask(build, "manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        if build == THIS:
            refuses_to_start(c, "manager")
    c.start("manager")
    c.wait(lambda: "the releases do not match" in c.run(THIS, "status").stderr)
    c.ask(NEXT, "manager", "resume", "--wait", 120)
    c.wait(lambda: c.ask(NEXT, "status")["releases"]["format"] == 12)

    c.restart("g1", THIS)
    c.wait(lambda: any("runs on g1" in it for it in c.ask(NEXT, "status")["reasons"]))
    assert "mismatched" in c.run(NEXT, "node", "list").stdout
    assert "the releases do not match" in c.log("manager")
    c.wait(lambda: "the releases do not match" in c.log("g1"))
    c.restart("g1", NEXT)


def main(order: str) -> None:
    steps = ["manager", "servers", "g0", "g1"]
    with MixedCluster(gateways=2) as c:
        guests = start_guests(c, reconnects=False)
        c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
        upgrade(c, guests, steps if order == "manager-first" else steps[::-1])
        go_back_and_forth(c, guests)

        c.wait(lambda: any("switch-format" in it for it in c.ask(NEXT, "status")["notes"]))
        assert c.ask(NEXT, "cluster", "switch-format") == {"format": 12}
        assert c.ask(NEXT, "status")["releases"]["format"] == 12
        for guest in guests:
            guest.await_progress()
        say("the cluster has switched, so its servers serve only the new format")

        for guest in guests:
            guest.reconnects = True
        check_switch_is_final(c)
        for guest in guests:
            guest.finish()
        say("ok;", sum(guest.steps for guest in guests), "writes, and as many checked reads")


if __name__ == "__main__":
    if sys.argv[1:] not in (["manager-first"], ["manager-last"]):
        sys.exit(__doc__)
    main(sys.argv[1])
