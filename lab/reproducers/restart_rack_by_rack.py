#!/usr/bin/env python3
"""`cluster restart` takes one rack at a time, stops at any trouble, and goes on where it was interrupted."""

import signal
import subprocess
from pathlib import Path

from releases import THIS, MixedCluster, Restarter, start_guests
from rig import say

RESTART = ("cluster", "restart")


def rack_of(name: str) -> int:
    return int(name[1:]) % 6


with MixedCluster(gateways=2, servers=8) as c:
    guests, restarter = start_guests(c, reconnects=False), Restarter(c)
    lines = c.run(THIS, *RESTART, "--dry-run", "--", "ssh", "{host}", "unit@{name}", "{rack}").stdout.splitlines()
    assert lines[:3] == [f"ssh 127.0.0.1 unit@{it}" for it in ("s0 r0", "s6 r0", "s1 r1")], lines

    c.fails(THIS, "{server} stands for nothing", *RESTART, "--", "echo", "{server}")
    c.fails(THIS, "no server", *RESTART, "--skip", "s99", *restarter.words)
    c.fails(THIS, "words of their own", *RESTART, "--", "touch {name}")
    c.fails(THIS, "  no route to s0", *RESTART, "--", "sh", "-c", 'echo "no route to $STONEWORK_SERVER"; exit 3')
    c.fails(THIS, "s0 is not restarted by the command", *RESTART, "--wait", 1, "--", "true")
    c.fails(THIS, "has not ended in time", *RESTART, "--wait", 1, "--", "sleep", "600")

    # Beside a dead server, no other rack can be spared.
    c.kill("s3")
    c.wait(lambda: "s3" not in c.servers_up())
    c.fails(THIS, "s3 is down", *RESTART, "--skip", "s3", "--wait", 1, "--afresh", *restarter.words)
    assert all(rack_of(name) == 0 for name in restarter.restarted), restarter.restarted
    c.start("s3")
    c.sh("status", "--wait-ok", 120)
    restarter.restarted.clear()

    # A server names its own host.
    c.edit("s7", lambda text: text.replace("\nadvertise", "\n#").replace("\nlisten", '\nadvertise = "a;touch:1"\nlisten'))
    c.restart("s7", THIS)
    c.wait(lambda: "a;touch" in c.sh("server", "list"))
    c.fails(THIS, "not safe to pass to a command", *RESTART, "--", "sh", "-c", f"echo {{host}} > {c.d}/ran")
    assert not Path(c.d, "ran").exists()
    c.edit("s7", lambda text: text.replace('advertise = "a;touch:1"', ""))
    c.restart("s7", THIS)
    c.wait(lambda: "a;touch" not in c.sh("server", "list"))
    c.sh("status", "--wait-ok", 120)
    say("each trouble has stopped it")

    with subprocess.Popen([THIS, *RESTART, "--afresh", *restarter.words], env=c.env()) as first:
        c.wait(lambda: len(restarter.restarted) >= 4, 120)
        c.fails(THIS, "another command is restarting", *RESTART, *restarter.words)
        first.send_signal(signal.SIGKILL)
    c.wait(lambda: not any(restarter.directory.iterdir()) and len(c.servers_up()) == 8)
    c.sh("status", "--wait-ok", 120)
    second = c.run(THIS, *RESTART, *restarter.words)
    assert not second.returncode and "going on with an earlier restart" in second.stderr, second
    restarter.finish()

    assert sorted(restarter.restarted) == [f"s{index}" for index in range(8)], restarter.restarted
    assert (racks := [rack_of(name) for name in restarter.restarted]) == sorted(racks), racks
    assert not list(Path(c.d, "state").rglob("*.json"))
    for guest in guests:
        guest.finish()
    say("ok; the longest request took", round(max(guest.longest_seconds for guest in guests), 3), "s")
