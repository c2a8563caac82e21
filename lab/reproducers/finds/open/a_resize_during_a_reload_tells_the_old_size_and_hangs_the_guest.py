"""While a reload lasts, new clients of a volume that has moved are told the size that it had when it moved.

The reload waits for one paused neighbour. `volume resize --reconnect` succeeds, but a new client is told the old size.
The successor hangs up on every such client, so the guest connects again and again, and none of its requests ends.

With `control` there is no reload.
"""

from releases import connect
from reload_kit import IS_CONTROL, QemuIo, Site, finish, hold_up_a_reload
from rig import say


def story():
    with Site() as c:
        uri, neighbour = c.volume("web", "16M"), c.volume("neighbour", "64M")
        guest = QemuIo(c, uri)
        assert guest.run("write -q -P 1 0 4k") == ""
        held = None if IS_CONTROL else hold_up_a_reload(c, neighbour)
        assert guest.run("read -q -P 1 0 4k") == ""

        say(c.sh("volume", "resize", "web", "--size", "32M", "--reconnect"))
        size = connect(uri, 0).size >> 20
        say(f"a new client is told {size} MiB")
        # The command can succeed before the successor has heard of it, so the guest reads for a while.
        outcome = ""
        for _ in range(20):
            if outcome == "":
                outcome = guest.run("sleep 100") or guest.run("read -q -P 1 0 4k", seconds=70)
        say("the guest's read:", "still waits after 70 s" if outcome is None else outcome or "done")
        say(c.sh("status", check=False).splitlines()[0])
        if outcome is None and held:
            held[0].s.close()
            c.await_successor("g0", held[1])
            say("once the reload has ended:", "done" if guest.answer(40) == "" else "still waits")

        bugs = [size != 32 and f"a new client was told {size} MiB after a resize to 32 MiB", outcome != "" and "the guest's read hung"]
        return "; ".join(filter(None, bugs))


finish(story)
