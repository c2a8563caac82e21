"""Two of eight servers die, and so does the manager. Each exclusive guest then sends a write, which may have to wait, and reads.

A running guest must read everything beside 2f dead servers, and reads must go on without a manager. But a read of any block that
the waiting write covers hangs, once the holder has sent a commit. No volume has a reader or a snapshot.

    restarted   the manager is started again at once
    control     the manager lives
"""

import sys
import time

from rig import READ, WRITE, Cluster, M, Nbd, say

VOLUMES, LENGTH, PATIENCE = 12, 6 * M, 20


def answers(guest, wanted, seconds):
    """The cookies of the replies that come until the wanted one has."""
    cookies = []
    guest.s.settimeout(seconds)
    try:
        while wanted not in cookies:
            errno, cookie = guest.reply()
            assert not errno
            cookies.append(cookie)
            cookie == 1 or guest.get(4096)
    except TimeoutError:
        pass
    return cookies


def play(c):
    guests = [Nbd(c.volume(f"disk{index}", "16M", "--code", "4+2")) for index in range(VOLUMES)]
    assert not any(guest.write(at, b"o" * 4096) for guest in guests for at in (0, 15 * M))
    c.sh("status", "--wait-ok", 60)

    for name in ["manager"] * ("control" not in sys.argv) + ["s0", "s1"]:
        c.kill(name)
    if "restarted" in sys.argv:
        c.start("manager")
    for guest in guests:
        guest.s.sendall(guest.head(WRITE, 0, LENGTH, 1) + b"n" * LENGTH)
    time.sleep(6)

    for guest in guests:
        guest.s.sendall(guest.head(READ, 15 * M, 4096, 2))
    seen = [answers(guest, 2, PATIENCE) for guest in guests]
    assert all(2 in it for it in seen), "a block that nobody writes was not read"
    for guest in guests:
        guest.s.sendall(guest.head(READ, 0, 4096, 3))
    end = time.time() + PATIENCE
    seen = [it + answers(guest, 3, max(0.1, end - time.time())) for it, guest in zip(seen, guests)]
    say(f"of {VOLUMES} guests, {sum(1 not in it for it in seen)} wait for their write, and {sum(3 not in it for it in seen)} for their read")
    return sum(3 not in it for it in seen)


try:
    with Cluster(servers=8, capacity=[600 * M] * 8) as cluster:
        hanging = play(cluster)
except (AssertionError, OSError, EOFError) as error:
    print("could not set the case up:", repr(error))
    sys.exit(2)
print(f"BUG: beside two dead servers, {hanging} of {VOLUMES} running guests got no answer to a read in {PATIENCE} s" if hanging else "ok: all reads were answered")
sys.exit(int(bool(hanging)))
