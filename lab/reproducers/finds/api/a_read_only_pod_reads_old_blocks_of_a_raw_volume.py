"""Two pods of one node share a raw ReadWriteOnce volume, and one has `readOnly: true`. No fault. (P1, P2)

The driver may refuse that pod. The control's reader does not say `readOnly`.
"""

import os

from api_kit import CONTROL, ApiCluster, CsiError, Use
from rig import M, verdict

with ApiCluster() as c:
    use = Use(c, c.claim("raw", 16 * M, "block"), "block")
    device = use.start_pod()
    try:
        others = use.publish("reader", read_only=not CONTROL)
    except CsiError as error:
        assert not CONTROL and "status 9" in str(error), error
        verdict(False, f"a read-only pod beside a writer: {error}")
    with device.open("r+b", buffering=0) as writer, others.open("rb", buffering=0) as reader:
        seen = []
        for version in (1, 2, 3):
            os.pwrite(writer.fileno(), bytes([version]) * 4096, 0)
            os.fsync(writer.fileno())
            seen.append(os.pread(reader.fileno(), 4096, 0)[0])
    verdict(seen != [1, 2, 3], f"stale reads: after the synced writes 1, 2 and 3, the other pod read {seen}")
