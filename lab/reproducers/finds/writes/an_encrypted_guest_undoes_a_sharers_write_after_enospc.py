#!/usr/bin/env python3
"""A guest on LUKS writes 20 MiB in one request. QEMU sends it in pieces of 1 MiB, and would repeat them all after a late one's ENOSPC.

Another sharer reads X in the first block, and writes Y there. The guest is continued, and Y must stay (P78).
There is no fault. The control has no LUKS.
"""

from rig import M
from writes_kit import (
    IS_CONTROL,
    LUKS,
    Guest,
    encrypt,
    main,
    sharers_beside_a_hog,
    small_cluster,
    succeeds,
)

FORMAT = "raw" if IS_CONTROL else LUKS


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        if not IS_CONTROL:
            encrypt(c, others_uri)
        c.wait(lambda: succeeds(others_uri, FORMAT, "write -q 0 1M"))
        guest = Guest(c, uri, f"format={FORMAT}")
        guest.write([0], 20 * M)
        guest.run_out_of_room(c)

        c.sh("volume", "delete", "hog", "--force")
        assert succeeds(others_uri, FORMAT, f"read -q -P {ord('X')} 0 4k")
        c.wait(lambda: succeeds(others_uri, FORMAT, f"write -q -P {ord('Y')} 0 4k"))
        assert not any(guest.carry_on(c)), "the guest has got an error"
        return None if succeeds(others_uri, FORMAT, f"read -q -P {ord('Y')} 0 4k") else "a write took effect twice, over an acknowledged one"


main(case)
