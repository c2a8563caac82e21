"""A pod on the default XFS writes until the servers are full. The next pod must be able to read its files. (P35, P36)

The control makes room first.
"""

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, write_until_full
from rig import M, verdict

with ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use = Use(c, c.claim("data", 1024 * M, ""), "")
    saved = write_until_full(use.start_pod())
    use.stop_pod()
    if CONTROL:
        c.make_room()

    try:
        pod = use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"no pod can read, delete or trim its files: {error}")
    verdict(any((pod / name).read_bytes() != data for name, data in saved.items()), "a file has changed")
