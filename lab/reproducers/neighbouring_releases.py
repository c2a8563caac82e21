#!/usr/bin/env python3
"""The last release and this build work together, and the switch of format is final.

usage: neighbouring_releases.py manager-first|manager-last [standbys]

$STONEWORK_LAST_RELEASE names the last release's command. Guests check their reads throughout, and keep their
connections until the switch. With `standbys` there are three managers, so an old one leads beside a new one.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from data_of_the_last_release import move_to_etcd
from releases import THIS, Guest, MixedCluster, Restarter, start_guests
from rig import say

LAST = os.environ["STONEWORK_LAST_RELEASE"]
# Each standby's first port, counted from the cluster's.
STANDBYS = {"m1": 50, "m2": 53} if "standbys" in sys.argv else {}
STACK = ExitStack()


class Site(MixedCluster):
    def config(self, name: str) -> str:
        return f"{self.d}/{name}.toml" if name in STANDBYS else super().config(name)

    def _add_manager(self) -> None:
        super()._add_manager()
        if not STANDBYS:
            return
        move_to_etcd(self, STACK)
        addresses, admin = json.dumps([self._address(it) for it in (0, *STANDBYS.values())]), Path(self.d, "admin.toml")
        admin.write_text(re.sub(r"(?m)^addresses = .*", f"addresses = {addresses}", admin.read_text()))
        for name, first in STANDBYS.items():
            text = Path(self.config("manager")).read_text().replace("/mgr", f"/{name}")
            for offset in range(3):
                text = text.replace(self._address(offset), self._address(first + offset))
            Path(self.config(name)).write_text(text)
            self.start(name)


def check_all_works(c: MixedCluster, guests: list[Guest], step: str) -> None:
    """Each admin's build takes a snapshot on each gateway, which needs every kind of node."""
    c.await_manager(LAST)
    for guest in guests:
        guest.await_progress()
    for gateway, build in enumerate([LAST, THIS]):
        c.ask(build, "snap", "create", f"own-{gateway}@{step}")
    status = c.ask(LAST, "status", "--wait-ok", 120)
    assert (status["releases"]["format"], status["releases"]["mismatched_nodes"]) == (11, 0), status
    assert all(it["weight"] == "slow" for it in status["suspects"]), status
    say("all works with", step, status["releases"])


def replace(c: MixedCluster, name: str, build: str) -> None:
    (c.hand_over if name.startswith("g") else c.restart)(name, build)


def upgrade(c: MixedCluster, guests: list[Guest], steps: list[str]) -> None:
    restarter = Restarter(c, THIS)
    for step in steps:
        if c.builds.get("manager") == THIS:
            c.fails(THIS, "does not know format 12", "cluster", "switch-format")
        elif not c.builds.keys() & STANDBYS:
            assert c.ask(THIS, "cluster", "switch-format") == {"format": 11}

        if step == "servers":
            kept = [word for name in ("s0", "s1", "s2") for word in ("--skip", name)]
            assert not (result := c.run(THIS, "cluster", "restart", *kept, *restarter.words)).returncode, result
            check_all_works(c, guests, "half")
            assert not (result := c.run(LAST, "cluster", "restart", *restarter.words)).returncode, result
        else:
            replace(c, step, THIS)
        check_all_works(c, guests, step)
    restarter.finish()


def go_back_and_forth(c: MixedCluster, guests: list[Guest]) -> None:
    """Until the switch, each kind of node can return to the earlier release."""
    # A return that stops halfway is given up, so the servers that it has done must restart again.
    restarter, unless_s2 = Restarter(c, LAST), ["--", "sh", "-c", 'test "$STONEWORK_SERVER" != s2 && "$@"', "sh"]
    c.fails(THIS, "the command for s2 has failed", "cluster", "restart", *unless_s2, *restarter.words[1:])
    restarter.build = THIS
    assert not (result := c.run(THIS, "cluster", "restart", *restarter.words)).returncode, result
    restarter.finish()
    assert not c.ask(THIS, "status")["releases"]["nodes_on_other_releases"]

    # The switch would shut out a gateway that has no volume yet.
    c.restart("g2", LAST)
    c.wait(lambda: c.ask(THIS, "status")["releases"]["nodes_on_other_releases"])
    c.fails(THIS, "g2 does not know format 12", "cluster", "switch-format")
    c.restart("g2", THIS)

    for build in (LAST, THIS):
        for name in ("s0", "g0", "manager", *STANDBYS):
            replace(c, name, build)
        check_all_works(c, guests, "back" if build == LAST else "forth")


def refuses_to_start(c: MixedCluster, name: str) -> None:
    result = subprocess.run(c.command(name, LAST), capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 1 and "is in format 12" in result.stderr, result.stderr[-2000:]


def check_switch_is_final(c: MixedCluster) -> None:
    for name in ("s0", "manager"):
        c.stop(name)
        refuses_to_start(c, name)
        c.start(name)
    c.await_manager(THIS)

    # This back-up knows nothing of the switch, so the servers must tell of it.
    for build in (LAST, THIS):
        if "manager" in c.p:
            c.kill("manager")
        shutil.rmtree(f"{c.d}/mgr")
        c.ask(build, "manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        if build == LAST:
            refuses_to_start(c, "manager")
    c.start("manager")
    c.wait(lambda: "the releases do not match" in c.run(LAST, "status").stderr)
    c.ask(THIS, "manager", "resume", "--wait", 120)
    c.wait(lambda: c.ask(THIS, "status")["releases"]["format"] == 12)

    c.restart("g1", LAST)
    c.wait(lambda: any("runs on g1" in it for it in c.ask(THIS, "status")["reasons"]))
    c.wait(lambda: "own-1" in (status := c.ask(THIS, "status"))["volumes_affected"] and status["health"] == "unavailable", 120)
    assert "mismatched" in c.run(THIS, "node", "list").stdout
    assert "the releases do not match" in c.log("manager")
    c.wait(lambda: "the releases do not match" in c.log("g1"))
    c.restart("g1", THIS)


def main(order: str) -> None:
    first, last = [*STANDBYS, "g0", "manager", "servers", "g1"], ["g1", "g0", "servers", *STANDBYS, "manager"]
    first = first if STANDBYS else ["manager", "servers", "g0", "g1"]
    with STACK, Site(LAST, gateways=3) as c:
        c.restart("g2", THIS)
        guests = start_guests(c, reconnects=False)
        c.ask(LAST, "manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
        upgrade(c, guests, first if order == "manager-first" else last)
        go_back_and_forth(c, guests)

        c.wait(lambda: any("switch-format" in it for it in c.ask(THIS, "status")["notes"]))
        assert c.ask(THIS, "cluster", "switch-format") == {"format": 12}
        assert c.ask(THIS, "status")["releases"]["format"] == 12
        for guest in guests:
            guest.await_progress()
        say("the cluster has switched, so its servers serve only the new format")

        for guest in guests:
            guest.reconnects = True
        c.fails(LAST, "the releases do not match", "status")
        if not STANDBYS:
            check_switch_is_final(c)
        for guest in guests:
            guest.finish()
        say("ok;", sum(guest.steps for guest in guests), "writes, and as many checked reads")


if __name__ == "__main__":
    if sys.argv[1:2] not in (["manager-first"], ["manager-last"]) or sys.argv[2:] not in ([], ["standbys"]):
        sys.exit(__doc__)
    main(sys.argv[1])
