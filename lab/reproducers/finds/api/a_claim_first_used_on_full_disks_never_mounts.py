"""A new claim's first pod starts as the servers fill up. Once there is room again, it must start. (P35)

In the control the room is made before the pod's first try.
"""

import os

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use
from rig import M, Nbd, say, verdict

with ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use = Use(c, c.claim("data", 300 * 1024 * M, "ext4"), "ext4")
    assert Nbd(c.volume("small", "1M")).write(0, os.urandom(M)) == 0
    neighbour = Nbd(c.volume("neighbour", "1G"))
    assert any(neighbour.write(offset, os.urandom(M)) for offset in range(0, 1024 * M, M))
    c.sh("volume", "detach", "neighbour")
    c.sh("volume", "delete", "small", "--force")

    if not CONTROL:
        try:
            use.start_pod()
        except CsiError as error:
            say("on full disks:", error)
    c.make_room()

    try:
        use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"with room again, the claim still does not mount: {error}")
    verdict(False, "a claim that never mounts")
