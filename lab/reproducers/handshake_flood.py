#!/usr/bin/env python3
"""Hosts at 64 addresses begin handshakes as fast as they can, and end none. A correct host's calls must end meanwhile.

  server   Two servers are flooded. A gateway restarts, and so needs a new link to one of them for its guest's write.
  manager  The manager is flooded. A gateway restarts, and must open its volume again.

The outcome depends on the speed of the machine, so this is not among the cases.
"""

import collections
import contextlib
import multiprocessing
import resource

from rig import *

IP_BIND_ADDRESS_NO_PORT = 24
ADDRESSES, FLOODERS, mode = 64, 2, sys.argv[1]
resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
KEPT_SOCKETS = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 100, 12_000)


def record_hello(c, name, port):
    """Returns the ClientHello of some node that dials this one."""
    c.kill(name)
    with socket.create_server(("127.0.0.1", port)) as listener, listener.accept()[0] as link:
        hello = link.recv(1 << 16)
    c.start(name)
    return hello


def flood(port, hello, count):
    kept = collections.deque()
    while True:
        for address in range(ADDRESSES):
            kept.append(link := socket.socket())
            link.setblocking(False)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
            link.bind((f"127.0.1.{address + 1}", 0))
            link.connect_ex(("127.0.0.1", port))
            try:
                link.send(hello)
            except OSError:
                kept.pop().close()
            if len(kept) > KEPT_SOCKETS:
                kept.popleft().close()
        count.value += ADDRESSES


def is_served(uri, seconds):
    end = time.time() + seconds
    while (left := end - time.time()) > 0:
        with contextlib.suppress(OSError, EOFError):
            guest = Nbd(uri, timeout=left)
            return guest.write(0, b"B" * 4096) == 0 and guest.read(0, 4096) == b"B" * 4096
        time.sleep(0.1)
    return False


with Cluster() as c:
    uri = c.volume("guest", "16M")
    victims = {"s0": c.port + 10, "s1": c.port + 11} if mode == "server" else {"manager": c.port}
    hellos = {port: record_hello(c, name, port) for name, port in victims.items()}
    c.sh("status", "--wait-ok", 60)

    counts, flooders = [], []
    for target in [*hellos.items()] * FLOODERS:
        counts.append(multiprocessing.RawValue("q"))
        flooders.append(multiprocessing.get_context("fork").Process(target=flood, args=(*target, counts[-1]), daemon=True))
        flooders[-1].start()
    began = time.time()
    c.wait(lambda: min(it.value for it in counts) > 10_000)

    is_kept_out = False
    for _ in range(3):
        c.kill("g0")
        c.start("g0")
        if is_kept_out := not is_served(uri, 90):
            break
        say("the guest is served")
    say(f"the flood made {sum(it.value for it in counts) / (time.time() - began):.0f} attempts a second")
    for flooder in flooders:
        flooder.kill()
    verdict(is_kept_out, "a flood of handshakes keeps a correct host out")
