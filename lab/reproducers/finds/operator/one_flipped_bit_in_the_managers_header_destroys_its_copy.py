"""The manager mends any garbled header of its database from its copy of that header.

1. The manager is stopped, and one bit of byte 16 of `manager.redb` is flipped. `manager.redb.header` is sound.
2. The manager must start.

With `--control` no bit is flipped.
"""

from pathlib import Path

from operator_kit import IS_CONTROL, Site, main


def play():
    with Site(gateways=0) as c:
        c.stop("manager")
        database, copy = Path(c.d, "mgr/manager.redb"), Path(c.d, "mgr/manager.redb.header")
        contents = bytearray(database.read_bytes())
        contents[16] ^= not IS_CONTROL
        database.write_bytes(contents)
        c.start("manager")
        c.wait(lambda: c.p["manager"].poll() is not None or c.log("manager").count("a server is up") >= 12)
        if c.p["manager"].poll() is not None:
            is_spoilt = contents[12:24] in copy.read_bytes()
            return "the manager does not start" + ", and has written the flipped bit to the sound copy" * is_spoilt


main(play)
