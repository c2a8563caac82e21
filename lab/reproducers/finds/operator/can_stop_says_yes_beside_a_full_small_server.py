"""`can-stop` succeeds "only if ... all other members of their groups are up, are in sync and have room" (help; P30, P104).

1. One of six servers is much smaller than the others, so its groups write past it (OPERATING, "Space").
2. A guest writes until `server list` calls that server full.
3. If `can-stop s1` then succeeds, s1 is stopped, and the guest's overwrites must go on.

With `control`, the guest writes as much, and the sixth server is as large as the others.
"""

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M, Nbd, say

DATA_MIB = 64


class Uneven(Site):
    def _add_server(self, index, _):
        super()._add_server(index, 24 * M if index == 0 and not IS_CONTROL else 256 * M)


def play():
    with Uneven() as c:
        guest, data = Nbd(c.volume("v", "400M"), timeout=20), pattern("v", M)
        for index in range(DATA_MIB):
            assert not guest.write(index * M, data)
        assert IS_CONTROL or comes_true(lambda: c.server("s0")["full"], 10)
        say(c.sh("status"))

        status, output = c.run("server", "can-stop", "s1", "--wait", 5)
        say(output)
        if status:
            assert not IS_CONTROL
            return None
        c.stop("s1")
        for index in range(DATA_MIB):
            try:
                assert not guest.write(index * M, data)
            except TimeoutError:
                say(c.sh("status"))
                return f"can-stop has succeeded beside a full server, and after {index} MiB an overwrite has hung for 20 s"


main(play)
