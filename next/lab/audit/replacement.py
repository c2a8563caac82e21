"""Stories in which the manager places and replaces servers by itself."""

import time

GRACE_SECONDS = 10


def seats(c, name):
    return sum(server["groups"] for server in c.ask("server", "list") if server["name"] == name)


def racks(c):
    """A rack has one member of a group at most, so even at 4+2 its loss is one fault."""
    neighbours = ["s0a", "s0b", "s0c"]
    with c.phase("a rack grows", "steady"):
        for name in neighbours:
            c.join("server", name, rack="s0")
        c.expect_soon(lambda: all(seats(c, name) for name in neighbours), "new servers take their share", 120)
        c.heal()
    with c.phase("a rack of four is down", "steady", 6):
        c.kill("s0", *neighbours)
        c.record("read-all")
    with c.phase("the rack is back", "steady"):
        c.start("s0", *neighbours)
        c.heal()


def after_grace(c):
    with c.phase("a short grace", "steady"):
        c.stop("manager")
        c.edit(c.config("manager"), "^listen", f"grace_seconds = {GRACE_SECONDS}\nlisten")
        c.start("manager")
        c.heal()
    with c.phase("a server stays down", "steady"):
        before = seats(c, "s1")
        c.kill("s1")
        time.sleep(GRACE_SECONDS / 2)
        c.expect(seats(c, "s1") == before > 0, "a server keeps its seats during the grace")
        c.expect_soon(lambda: seats(c, "s1") == 0 and c.health() == "ok", "and is then replaced unasked", 120)
    with c.phase("many stay down", "patient"):
        before = {name: seats(c, name) for name in ("s2", "s3", "s4")}
        c.kill(*before)
        time.sleep(2 * GRACE_SECONDS)
        c.expect({name: seats(c, name) for name in before} == before, "none is replaced while too many are down")
        c.start(*before)
        c.settle()


def two_dead(c):
    """The first is not forgotten while the second is down, and the command must say so. This needs f = 2."""
    with c.phase("two servers given up in turn", "steady"):
        c.kill("s1", "s2")
        c.expect_soon(lambda: c.health() == "degraded", "health is degraded")
        first = c.run("timeout", 20, "stonework", "server", "remove", "s1", "--force", "--wait", "--config", c.admin)
        says_why = "server remove s2 --force" in first.stderr
        c.expect(not first.returncode or says_why, f"it ends, or says to remove s2: {first.stderr[-300:]!r}")
        c.do("server", "remove", "s2", "--force", "--wait")
        c.expect_soon(lambda: len(c.ask("server", "list")) == len(c.servers) - 2, "both are forgotten")
        c.heal()
