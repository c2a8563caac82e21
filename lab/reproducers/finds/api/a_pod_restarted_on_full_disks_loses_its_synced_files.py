"""A pod on ext4 writes until the servers are full, and is restarted while they still are. (P1, P35, P36)

That start may fail. Once there is room, every synced file must be there. The control restarts it only then.
"""

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, write_until_full
from rig import M, say, verdict

with ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use = Use(c, c.claim("data", 1024 * M, "ext4"), "ext4")
    saved = write_until_full(use.start_pod())
    use.stop_pod()

    if not CONTROL:
        try:
            use.start_pod()
            say("the pod has started on full disks, with no error")
        except CsiError as error:
            say("on full disks:", error)
        use.stop_pod()
    c.make_room()

    pod = use.keep_starting_pod()
    lost = [name for name, data in saved.items() if not (pod / name).exists() or (pod / name).read_bytes() != data]
    verdict(lost, f"{len(lost)} of {len(saved)} synced files are gone for good")
