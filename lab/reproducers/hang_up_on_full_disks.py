"""On full disks, a client hangs up while its write of new blocks waits for room. Its next connection must be able to read.

With the argument `control`, the first connection stays open. With `half-closed`, it sends NBD_CMD_DISC and awaits its reply.
"""

from rig import *

DISCONNECT, ENOSPC = 2, 28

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
    if "half-closed" in sys.argv:
        old.s.sendall(Nbd.head(DISCONNECT, 0, 0))
        old.s.shutdown(socket.SHUT_WR)
    elif "control" not in sys.argv:
        old.s.close()

    new = Nbd(uri)
    new.s.settimeout(15)
    try:
        assert new.read(0, 4096) == data
        has_waited = False
    except socket.timeout:
        has_waited = True

    if not has_waited and "control" not in sys.argv:
        assert "half-closed" not in sys.argv or old.reply() == (ENOSPC, 1)
        # The write has ended, so nothing of it may land once there is room.
        new.s.settimeout(60)
        seen = new.read(512 * M, 32 * M)
        c.sh("volume", "delete", "hog", "--force")
        assert new.write(256 * M, b"C" * (32 * M)) == 0
        time.sleep(2)
        assert new.read(512 * M, 32 * M) == seen, "a departed client's write has landed late"
    verdict(has_waited, "a read waits for a departed client's write, which waits for room")
