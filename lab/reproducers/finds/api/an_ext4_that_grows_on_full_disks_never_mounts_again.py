"""An ext4 claim with data is expanded, and its next pod starts while the servers are full. (P35, P36)

Once there is room again, a pod must start and find its file. In the control the room is made before the first try.
"""

import os

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, save
from rig import M, Nbd, say, verdict

with ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use, data = Use(c, c.claim("data", 1024 * M, "ext4"), "ext4"), os.urandom(4 * M)
    save(use.start_pod() / "file", data)
    use.stop_pod()
    c.csi("ControllerExpandVolume", {1: use.volume, 2: {1: 500 * 1024 * M}})
    neighbour = Nbd(c.volume("neighbour", "1G"))
    assert any(neighbour.write(offset, os.urandom(M)) for offset in range(0, 1024 * M, M))

    if not CONTROL:
        try:
            use.start_pod()
        except CsiError as error:
            say("on full disks:", error)
    c.make_room()

    try:
        verdict((use.keep_starting_pod() / "file").read_bytes() != data, "the file has changed")
    except CsiError as error:
        verdict(True, f"with room again, no pod gets at its synced data: {error}")
