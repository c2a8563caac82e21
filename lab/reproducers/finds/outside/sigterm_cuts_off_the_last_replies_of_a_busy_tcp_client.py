"""A TCP client has four reads of 1 MiB in flight, and takes replies at about 50 MB/s. Once the first reply has begun, the gateway gets SIGTERM.

The client, being busy, sends one more request. That one may be dropped, but the four that the gateway had must be answered (P84).

`control` sends no further request.
"""

import os
import socket
import time

from outside_kit import Site, main
from rig import READ, WRITE, M, Nbd

READS = 4


def case(control):
    with Site(tcp=True, capacity=[256 * M] * 6) as c:
        uri, data = c.volume("a", "64M"), os.urandom(M)
        assert Nbd(uri).write(0, data * READS) == 0
        guest = Nbd(uri)
        guest.s.sendall(b"".join(guest.head(READ, index * M, M, index) for index in range(READS)))
        guest.s.recv(1, socket.MSG_PEEK)
        # Paused servers keep one write in the gateway's hands until the signal has been taken.
        c.pause("s0", "s1", "s2", "s3", "s4", "s5")
        guest.s.sendall(guest.head(WRITE, 32 * M, 4096, READS) + data[:4096])
        time.sleep(0.2)
        c.p["g0"].terminate()
        start = time.time()
        time.sleep(0.5)
        if not control:
            guest.s.sendall(guest.head(READ, 0, 4096, 99))
        c.resume("s0", "s1", "s2", "s3", "s4", "s5")

        answered, ending = [], None
        try:
            while len(answered) <= READS:
                errno, cookie = guest.reply()
                assert errno == 0
                for piece in range(16 * (cookie < READS)):
                    assert guest.get(M // 16) == data[piece * M // 16 :][: M // 16]
                    time.sleep(0.001)
                answered.append(cookie)
        except (ConnectionError, EOFError) as error:
            ending = f"{error!r} after {time.time() - start:.1f} s"
        assert c.p["g0"].wait(30) == 0 and time.time() < start + 4.5, "the machine is too slow"

        c.start("g0")
        c.wait(lambda: c.log("g0").count("(Exclusive)") > 1)
        write = f"The write was {'done' if Nbd(uri).read(32 * M, 4096) == data[:4096] else 'not done'}, and {'' if READS in answered else 'not '}acknowledged"
        return (
            ending
            and f"only {len(answered)} of the {READS + 1} requests that the gateway had were answered: {ending}. {write}"
        )


main(case)
