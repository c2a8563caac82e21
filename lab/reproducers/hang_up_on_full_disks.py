"""N1140: on full disks, a client hangs up while its write of new blocks waits for room. Its next connection must be able to read.

With the argument `control`, the first connection stays open.
"""

from rig import *

with Cluster(capacity=[64 * M] * 6, gateways=2, gateway_toml="wait_for_room_seconds = 0") as c:
    c.kill("g1")
    c.edit("g1", lambda text: text.replace("wait_for_room_seconds = 0", "wait_for_room_seconds = 3600"))
    c.start("g1")
    uri = c.volume("guest", "1G", g=1)
    old, hog, data = Nbd(uri), Nbd(c.volume("hog", "4G")), b"A" * 4096
    assert old.write(0, data) == 0
    # The disks take 196 MiB. A much earlier refusal is a passing one, and would leave room for the guest's write.
    at = 0
    while (errno := hog.write(at, os.urandom(M))) == 0 or at < 180 * M:
        at += M * (errno == 0)
    say("the disks are full after", at >> 20, "MiB")

    # The read overtakes the write, and so shows that the gateway has begun that.
    old.s.sendall(Nbd.head(WRITE, 512 * M, 32 * M, 1) + b"B" * (32 * M) + Nbd.head(READ, 0, 4096, 2))
    assert old.reply() == (0, 2) and old.get(4096) == data
    if "control" not in sys.argv:
        old.s.close()

    new = Nbd(uri)
    new.s.settimeout(15)
    try:
        assert new.read(0, 4096) == data
        has_waited = False
    except socket.timeout:
        has_waited = True
    verdict(has_waited, "a read waits for a departed client's write, which waits for room")
