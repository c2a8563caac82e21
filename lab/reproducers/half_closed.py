#!/usr/bin/env python3
"""A TCP client sends a write and NBD_CMD_DISC, shuts down its sending side, and waits for the reply.

NBD allows that. No connection has come since its own, so it has no successor, and the write must be made. The gateway is
paused meanwhile, so that it finds the hang-up together with the write.

With `beside`, another connection has come and read meanwhile. With `many`, there are more writes than the gateway reads at once.
With `tls`, the client uses TLS, and the writes fill several of its records.
"""

import ssl

from rig import *
from tls import TlsNbd, optional_tls

DISCONNECT = 2
IS_TLS = "tls" in sys.argv
WRITES, DATA = (1800 if IS_TLS else 1100, b"B" * 4) if "many" in sys.argv else (1, b"B" * 4096)

with tempfile.TemporaryDirectory() as keys, Cluster(tcp=True, gateway_toml=optional_tls(keys) if IS_TLS else "") as c:
    uri = c.volume("guest", "16M").replace("nbds:", "nbd:")
    assert Nbd(uri).write(0, b"A" * 4096) == 0

    guest = TlsNbd(uri) if IS_TLS else Nbd(uri)
    if "beside" in sys.argv:
        Nbd(uri).read(0, 4)
    c.pause("g0")
    guest.s.sendall(b"".join(Nbd.head(WRITE, 0, len(DATA), it) + DATA for it in range(WRITES)) + Nbd.head(DISCONNECT, 0, 0))
    socket.socket.shutdown(guest.s, socket.SHUT_WR)
    c.resume("g0")
    try:
        is_made = all(guest.reply()[0] == 0 for _ in range(WRITES)) and Nbd(uri).read(0, 4) == b"BBBB"
    except (EOFError, ConnectionError, ssl.SSLError):
        is_made = False
    verdict(not is_made, "the write of a client that is still listening was dropped")
