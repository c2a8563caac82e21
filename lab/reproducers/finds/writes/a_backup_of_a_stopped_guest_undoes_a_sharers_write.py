#!/usr/bin/env python3
"""A guest has run out of room, and QEMU backs its disk up (`drive-backup`, as `virsh backup-begin` or `blockcopy` would).

Another sharer reads X and writes Y. The guest is continued, and Y must stay (P78). There is no fault.
The control makes no back-up.
"""

import json

from rig import M, Nbd
from writes_kit import (
    IS_CONTROL,
    Guest,
    main,
    sharers_beside_a_hog,
    small_cluster,
    waits_for_room,
)

X, Y = b"X" * 4096, b"Y" * 4096


def await_backup(guest: Guest) -> None:
    assert any("BLOCK_JOB_COMPLETED" in event for event in guest.monitor)


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        guest, other = Guest(c, uri), Nbd(others_uri, timeout=200)
        c.wait(lambda: other.write(0, b"o" * M) == 0)
        guest.write([0], 20 * M)
        guest.run_out_of_room(c)
        if not IS_CONTROL:
            arguments = {"device": "disk", "sync": "full", "format": "qcow2", "target": f"{c.d}/backup"}
            print(json.dumps({"execute": "drive-backup", "arguments": arguments}), file=guest.monitor, flush=True)
            # QEMU begins the job only once no write is in flight.
            if not waits_for_room(c):
                await_backup(guest)

        c.sh("volume", "delete", "hog", "--force")
        assert other.read(0, 4096) == X
        c.wait(lambda: other.write(0, Y) == 0)
        if not IS_CONTROL and waits_for_room(c):
            await_backup(guest)
        assert not any(guest.carry_on(c)), "the guest has got an error"
        return "a write took effect twice, over an acknowledged one" if other.read(0, 4096) != Y else None


main(case)
