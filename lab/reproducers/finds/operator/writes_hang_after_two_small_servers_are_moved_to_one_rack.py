"""Full disks refuse only new blocks, with ENOSPC, while overwrites go on (P35). No node is ever down, and none lies.

1. Two of six servers have small disks. The admin corrects their rack with `server move`, as OPERATING says.
2. A guest fills its thin volume. It must get ENOSPC, and must then be able to overwrite.

With `control` the servers stay in two racks.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd, say


class Uneven(Site):
    def _add_server(self, index, capacity):
        super()._add_server(index, 48 * M if index < 2 else capacity)


def write(uri, index):
    try:
        return Nbd(uri, timeout=25).write(index * M, pattern(index, M))
    except TimeoutError:
        return "no answer in 25 s"


def play():
    with Uneven(gateway_toml="wait_for_room_seconds = 3") as c:
        uri = c.volume("web", "600M")
        assert not write(uri, 0)
        if not IS_CONTROL:
            c.sh("server", "move", "s0", "s1", "--rack", "r9")
        index, outcome = next((it, outcome) for it in range(600) if (outcome := write(uri, it)))
        say(f"the write of MiB {index} ends with: {outcome}")
        overwrite = next(filter(None, (write(uri, it) for it in range(40))), 0)
        if (outcome, overwrite) != (28, 0):
            return f"all servers are up; a write of new blocks gets {outcome}, and an overwrite {overwrite}"


main(play)
