"""The link between a gateway and one server is down for a second, in which the guest writes 1 MiB. No server is ever down.

Half a minute later the health is `ok`, and that server still lacks the write. Two other servers then die, and the running guest cannot read it.

    wait-ok   `status --wait-ok` comes before the deaths, which cures it
    control   the link stays up
"""

import os
import sys

sys.path.append(os.path.join(os.path.dirname(__file__), "..", "suspects"))
import threading
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired

QUIET_SECONDS, PATIENCE = 30, 20


def write_now_and_then(guest, stop):
    while not stop.wait(0.2):
        guest.write(100 * M, b"x" * 4096)


def play(c):
    uri = c.volume("disk", "128M")
    guest, stop = Nbd(uri), threading.Event()
    assert not guest.write(64 * M, b"o" * M)
    c.wait_ok()
    Background(write_now_and_then, Nbd(uri), stop)

    if not IS_CONTROL:
        c.cut(("g0", "s0"))
    assert not guest.write(0, b"n" * M)
    time.sleep(1)
    c.heal()
    time.sleep(QUIET_SECONDS)
    if "wait-ok" in sys.argv:
        c.wait_ok()
    health = c.ask("status")["health"]
    say("the health is", health, "and the manager has missed", c.log("manager").count("a server is down"), "servers")
    stop.set()
    time.sleep(0.5)

    c.kill("s1")
    c.kill("s2")
    assert guest.read(64 * M, M) == b"o" * M
    return Background(guest.read, 0, M).result(PATIENCE) == b"n" * M, health


try:
    with Wired(capacity=[400 * M] * 6) as cluster:
        is_read, health = play(cluster)
except (AssertionError, OSError, EOFError) as error:
    print("could not set the case up:", repr(error), flush=True)
    os._exit(2)
print("ok: the write was read" if is_read else f"BUG: the health was {health}, two servers died, and the guest cannot read what it wrote {QUIET_SECONDS} s before", flush=True)
os._exit(int(not is_read))
