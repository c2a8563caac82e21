"""CreateVolume names an existing clone, and another source than that was made of. CSI demands ALREADY_EXISTS.

The clone's own source has been deleted, and no name is used twice. In the control it has not been deleted.
"""

from api_kit import CONTROL, ApiCluster, CsiError, capability
from outcome import playing
from rig import PURGE, M, Nbd, say, verdict

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    for name in "ab":
        assert not Nbd(c.volume(f"k8s:{name}", "8M")).write(0, name.encode() * 4096)
        c.sh("snap", "create", f"k8s:{name}@of-{name}")

    def clone(source: str) -> None:
        c.csi("CreateVolume", {1: "clone", 2: {1: 8 * M}, 3: capability("block"), 6: {1: {1: source}}})

    clone("k8s:a@of-a")
    if not CONTROL:
        c.sh("snap", "rm", "k8s:a@of-a")
        c.sh("volume", "delete", "k8s:a", "--force", *PURGE)
    try:
        clone("k8s:b@of-b")
    except CsiError as error:
        say(error)
        verdict(False, "a clone with another source's data")
    data = Nbd(c.attach("k8s:clone")).read(0, 4)
    verdict(data != b"bbbb", f"a clone of b succeeds, and reads {data}")
