"""A restore loses no acknowledged data (P55).

Six of 18 servers fall silent. Before the manager has missed them, a volume is created, and one of its new groups has just
those six. A guest's write is acknowledged by the volume's log. Then the manager is lost, the six restart with their disks
intact, and the back-up is restored.

With `control`, the six fall silent only after the volume was created.
"""

from rig import M, Nbd, say
from snapshots_kit import Site, main, within

SERVERS = 18


def third_group() -> list[str]:
    """Equal clusters place their groups alike, so a rehearsal shows which servers the first two leave out."""
    with Site(servers=SERVERS, gateways=0, capacity=[64 * M] * SERVERS) as site:
        site.sh("volume", "create", "web", "--size", "8M", "--code", "4+2")
        return [server["name"] for server in site.ask("server", "list") if not server["groups"]]


def case(control: bool) -> str | None:
    data, away = b"a" * 4096, third_group()
    assert len(away) == 6
    with Site(servers=SERVERS, capacity=[64 * M] * SERVERS) as site:
        site.sh("status", "--wait-ok", 30)
        site.back_up()
        if not control:
            site.pause(*away)
        site.run("volume", "create", "web", "--size", "12M", "--code", "4+2", timeout=10)
        if control:
            site.sh("status", "--wait-ok", 30)
            site.pause(*away)
        site.wait(lambda: len(site.servers_up()) == SERVERS - 6)
        status, _ = site.run("volume", "attach", "web", "--wait", 10)
        if status or within(10, lambda: Nbd(site.attach("web")).write(0, data)) != 0:
            assert not control
            say("no write was acknowledged")
            return None

        site.pause("manager")
        for name in away:
            site.kill(name)
            site.start(name)
        was_forced = site.restore()

        names = [volume["name"] for volume in site.ask("volume", "list")]
        site.kill("g0")
        site.start("g0")
        site.wait(lambda: not names or site.log("g0").count("serving web") > 1)
        status, text = site.run("volume", "attach", "web", "--wait", 10)
        outcome = text if status else within(10, lambda: Nbd(site.attach("web")).read(0, len(data)) == data)
        say(site.run("status")[1])
        if names == ["web"] and outcome is True and not was_forced:
            return None
        return f"the volumes are {names}; the guest reads its write: {outcome}; resume took --force: {was_forced}"


main(case)
