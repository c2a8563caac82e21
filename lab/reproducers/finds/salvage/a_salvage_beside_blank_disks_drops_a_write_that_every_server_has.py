"""A salvage keeps the later writes that enough servers still hold (OPERATING, P1).

1. A guest overwrites 1 MiB, and its gateway and four of six servers die. The four start with their disks not mounted.
2. The admin salvages the volume. The blank disks are kept out, so nothing is committed, and the guest waits.
3. The admin puts the disks back, as `status` asks. Only now can the close end, and it must keep the write.

With `control` the admin does not salvage.
"""

from rig import Nbd, say
from salvage_kit import IS_CONTROL, NEW, OLD, SERVERS, Site, main, read

BLANK = SERVERS[:4]


def play():
    with Site() as c:
        uri = c.volume_with_old_data(8)
        assert not Nbd(uri).write(0, NEW)
        for name in "g0", *BLANK:
            c.kill(name)
        c.start_without_disks(BLANK)
        if not IS_CONTROL:
            c.try_salvage(BLANK)
        c.start("g0")
        assert read(uri, 0, seconds=25) not in (OLD, NEW)
        c.put_disks_back(BLANK)

        data = read(uri, 0)
        say(c.sh("status", "--wait-ok", 30, check=False))
        if data == OLD:
            return "all six servers are up with intact disks, and an acknowledged write is gone"
        return data != NEW and f"the read gives {data[:30]}"


main(play)
