"""A pod has removed `lost+found`, as databases demand. Its claim is expanded, and staged while the servers are full.

Once there is room again, a pod must get at the synced files. In the control the room is made before the first try.
"""

import errno
import mmap
import os
import subprocess
from pathlib import Path

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, save
from outcome import playing
from rig import M, Nbd, say, verdict


def fill(path: Path) -> None:
    """Writes as a database does, until five writes in a row find no room."""
    file, page = os.open(path, os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
    page.write(os.urandom(4096))
    refusals = 0
    while refusals < 5:
        try:
            os.write(file, page)
            refusals = 0
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            refusals += 1
    os.close(file)


with playing(), ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use, data = Use(c, c.claim("data", 120 * M, ""), ""), os.urandom(4096)
    pod = use.start_pod()
    (pod / "lost+found").rmdir()
    # After some use, the table's extent tree and the whole journal have been written, so an unmount needs no room.
    with (pod / "table").open("wb") as table:
        os.posix_fallocate(table.fileno(), 0, 80 * M)
        for offset in range(70 * M, 80 * M, M):
            os.pwrite(table.fileno(), data, offset)
    for _ in range(500):
        save(pod / "file", data)
    use.stop_pod()
    use.start_pod()
    subprocess.run(["fstrim", pod], check=True)

    neighbour = Nbd(c.volume("neighbour", "1G"))
    assert any(neighbour.write(offset, os.urandom(M)) for offset in range(0, 1024 * M, M))
    c.sh("volume", "detach", "neighbour")
    fill(pod / "table")
    c.csi("NodeUnpublishVolume", {1: use.volume, 2: str(pod)}, use.host)
    c.csi("NodeUnstageVolume", {1: use.volume, 2: use.staging}, use.host)
    c.csi("ControllerExpandVolume", {1: use.volume, 2: {1: 240 * M}})

    if not CONTROL:
        try:
            use.start_pod()
            say("it mounts on full disks")
            use.stop_pod()
        except CsiError as error:
            say("on full disks:", error)
    c.make_room()

    try:
        pod = use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"with room again, no pod gets at its synced data: {error}")
    verdict((pod / "file").read_bytes() != data, "the file has changed")
