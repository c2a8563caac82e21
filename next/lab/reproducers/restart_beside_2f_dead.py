"""Reads go on with 2f servers down, also after the gateway has restarted (H22).

1. A guest writes, and all servers get in sync.
2. Two of the servers die, and the gateway restarts. Its close cannot end.
3. The guest must read what it wrote, and the zeros beside it. Once the servers are back, it writes again.

The argument is the code. At 4+2, which is the default, the read waits: that is the price of N643.
"""

from rig import *

PATIENCE_SECONDS = 120
CODE = sys.argv[1] if sys.argv[1:] else "4+2"
DATA = os.urandom(M)

with Cluster(servers=sum(map(int, CODE.split("+")))) as c:
    uri = c.volume("v", "16M", "--code", CODE)
    assert not Nbd(uri).write(0, DATA)
    c.sh("status", "--wait-ok", PATIENCE_SECONDS)

    for name in "s0", "s1", "g0":
        c.kill(name)
    c.start("g0")
    end, data = time.time() + PATIENCE_SECONDS, None
    while data is None and time.time() < end:
        try:
            data = Nbd(uri, timeout=20).read(0, 16 * M)
        except (OSError, EOFError) as error:
            assert "the read failed" not in str(error), "the read has got an error, and has not waited"
            time.sleep(0.2)

    if data is not None:
        assert data == DATA + bytes(15 * M)
        c.start("s0")
        c.start("s1")
        assert not Nbd(uri, timeout=PATIENCE_SECONDS).write(0, bytes(4096))
    verdict(data is None, "with m servers up, reads hang after the gateway's restart")
