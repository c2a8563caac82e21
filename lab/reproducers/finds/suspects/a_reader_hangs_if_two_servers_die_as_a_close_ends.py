#!/usr/bin/env python3
"""Clones that have only a reader are flattened, and two of six servers die. Some readers then hang (P19; 2518 and 2519).

The second server must die as a close ends. So its link from the manager is slow, and the commands are staggered. In the
control it dies after them. With `snap` the commands take snapshots. With `idle` the volumes are detached, with `holder`
each has a guest, and with `both` a guest and a reader, and it is the guest that reads.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, main, within

NAMES, DATA = [f"v{index}" for index in range(24)], b"d" * 4096
SLOW_LINK = "manager", "s1"
IS_IDLE, HAS_GUEST = "idle" in sys.argv, "holder" in sys.argv or "both" in sys.argv


def case():
    with Wired(gateways=2, capacity=[2000 * M] * 6) as c, ThreadPoolExecutor(len(NAMES)) as pool:

        def reader_of(name):
            return c.attach(name, 1, "--mode", "read-only", "--wait", 15)

        def prepare(name):
            c.sh("volume", "clone", "image@s", name)
            uri = c.attach(name)
            assert not Nbd(uri).write(4096, DATA)
            if not HAS_GUEST:
                c.sh("volume", "detach", name)
            if IS_IDLE or "holder" in sys.argv:
                return uri
            readers_uri = reader_of(name)
            assert Nbd(readers_uri).read(0, 4096) == DATA
            return uri if HAS_GUEST else readers_uri

        def slow_down(stop):
            while not stop.is_set():
                c.requests_held.add(SLOW_LINK)
                time.sleep(0.25)
                c.requests_held.clear()
                time.sleep(0.007)

        def is_readable(name):
            try:
                return within(20, reader_of(name) if IS_IDLE else uris[name], lambda it: it.read(0, 4096)) == DATA
            except AssertionError:
                return False

        assert not Nbd(c.volume("image", "4M")).write(0, DATA)
        c.sh("snap", "create", "image@s")
        uris = dict(zip(NAMES, pool.map(prepare, NAMES)))
        c.wait_ok()
        c.kill("s0")
        stop, takers = threading.Event(), []
        threading.Thread(target=slow_down, args=(stop,), daemon=True).start()
        for name in NAMES:
            words = ["snap", "create", f"{name}@s"] if "snap" in sys.argv else ["volume", "flatten", name]
            takers.append(pool.submit(c.run, *words, timeout=12))
            time.sleep(0.1)
            if takers[0].done():
                break
        for taker in takers if IS_CONTROL else takers[:1]:
            taker.result()
        time.sleep(3 * IS_CONTROL)
        c.kill("s1")
        stop.set()
        say("the commands' exit codes:", [taker.result()[0] for taker in takers])

        if hung := [name for name, is_read in zip(NAMES, pool.map(is_readable, NAMES)) if not is_read]:
            c.start("s1")
            say(hung, "are read once a server is back:", all(pool.map(is_readable, hung)))
            return f"beside two dead servers, {len(hung)} volumes could not be read for 20 s"


main(case)
