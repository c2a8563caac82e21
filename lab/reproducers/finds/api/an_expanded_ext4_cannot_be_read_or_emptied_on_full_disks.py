"""A cleanly unmounted ext4 claim is expanded, and the servers fill up. A pod must still read its file. (P35, P36)

The control leaves the expansion out.
"""

import os

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, save
from outcome import playing
from rig import M, Nbd, verdict

with playing(), ApiCluster(**SMALL_DISKS) as c:
    use, data = Use(c, c.claim("data", 1024 * M, "ext4"), "ext4"), os.urandom(4 * M)
    save(use.start_pod() / "file", data)
    use.stop_pod()
    if not CONTROL:
        c.csi("ControllerExpandVolume", {1: use.volume, 2: {1: 500 * 1024 * M}})
    neighbour = Nbd(c.volume("neighbour", "1G"))
    assert any(neighbour.write(offset, os.urandom(M)) for offset in range(0, 1024 * M, M))

    try:
        pod = use.start_pod()
    except CsiError as error:
        verdict(True, f"no pod can read or delete the files: {error}")
    verdict((pod / "file").read_bytes() != data, "the file has changed")
