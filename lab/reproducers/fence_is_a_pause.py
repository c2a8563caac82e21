#!/usr/bin/env python3
"""The steward fences a gateway that has its guest's writes in hand. The guest does not reconnect, and must see only a pause.

The gateway is paused amid its close while a reader waits, as in pause_gives_io_errors.py. With a last argument `sent`, it has
the volume open, and the writes have reached half of the servers.

  overlap   Two of the writes overlap, so either could be seen twice. Only what both come to may be repeated.
  takeover  Before the gateway goes on, the volume is taken over and written. The old guest's writes must not land.
  unheard   The same, and the manager then dies. The old guest must still be hung up on.
  twin      The takeover is by a second process with the gateway's key, which the steward then fences in turn. So the manager
            tells the first process that its attachment has no holder, just as if nobody else had held it. The first takes the
            attachment back, and must not repeat its old guest's writes. The second must write no more when it goes on.
"""

import itertools
import select
from contextlib import suppress

from rig import *

mode = (sys.argv[1:] or ["pause"])[0]
openings = lambda c, name: c.log(name).count("(Exclusive)")


def have_steward_fence(c, name, servers):
    """The gateway's writes or close have been held up by these paused servers."""
    fences = c.log("manager").count("the steward deposes a holder")
    c.pause(name)
    c.resume(*servers)
    c.read_beside_holder("guest", 2)
    assert c.log("manager").count("the steward deposes a holder") > fences


with Cluster(gateways=3, tcp=True) as c:
    uri = c.volume("guest", "16M")
    # The reader waits for the holder only if the log has a write.
    assert Nbd(uri).write(0, bytes(8192)) == 0
    if is_sent := "sent" in sys.argv:
        c.pause(*(servers := ["s0", "s1", "s2"]))
    else:
        servers = c.restart_without_quorum("g0")
    guest, idle = Nbd(uri, timeout=120), Nbd(uri, timeout=120)
    for cookie, offset in enumerate([0, 512 if mode == "overlap" else 4096]):
        guest.s.sendall(Nbd.head(WRITE, offset, 4096, cookie) + (b"B" if offset == 512 else b"A") * 4096)
    c.wait(lambda: c.metric(0, "requests_in_progress") == 2)
    if is_sent:
        c.pause("g0")
        for name in servers:
            c.kill(name)
            c.start(name)
    have_steward_fence(c, "g0", servers)

    if mode in ["takeover", "unheard"]:
        uri = c.attach("guest", 1, "--force")
        assert Nbd(uri).write(0, b"N" * 4096) == 0
    elif mode == "twin":
        twins_uri = c.start_twin(uri)
        assert Nbd(twins_uri).write(0, b"N" * 4096) == 0
        have_steward_fence(c, "g1", c.restart_without_quorum("g1", twins_uri))
    if mode == "unheard":
        c.kill("manager")
    if mode == "overlap":
        reader = Nbd(c.attach("guest", 1, "--mode", "read-only"))
        seen = [reader.read(512, 1)]
        c.resume("g0")
        for _ in range(2):
            while not select.select([guest.s], [], [], 0)[0]:
                seen.append(reader.read(512, 1))
            assert guest.reply()[0] == 0
        changes = [value for value, _ in itertools.groupby([*seen, reader.read(512, 1)])]
        assert reader.read(0, 4608) in [b"A" * edge + b"B" * (4608 - edge) for edge in (512, 4096)]
        verdict(len(changes) > len(set(changes)), f"a write was seen twice: {changes}")
    c.resume("g0")

    try:
        replies = sorted(guest.reply() for _ in range(1 if mode != "pause" else 2))
    except (EOFError, ConnectionError):
        replies = None
    if mode == "pause":
        is_served = replies == [(0, 0), (0, 1)] and idle.read(0, 8192) == b"A" * 8192 and guest.write(0, b"B") == 0
        assert not is_served or " is closed" not in c.log("g0"), "the log calls a volume closed that is served"
        verdict(not is_served, "the guest has lost its disk, though its attachment never ended")
    if mode == "twin":
        c.wait(lambda: openings(c, "g0") == 3 - is_sent)
        assert Nbd(uri).read(0, 4096) == b"N" * 4096, "an old write has replaced the second process's"
        c.resume("g1")
        with suppress(ConnectionError, EOFError):
            assert Nbd(twins_uri).write(0, b"L" * 4096), "both processes write"
    time.sleep(1)
    assert Nbd(uri).read(0, 4096) == b"N" * 4096, "an old write has replaced the next holder's"
    verdict(replies, "a write was repeated after another holder's")
