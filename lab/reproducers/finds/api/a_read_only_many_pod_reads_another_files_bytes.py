"""A volume that one node has mounted ReadOnlyMany is given to a writer on another node. No fault.

The driver may refuse the writer. In the control, the reader's pod is stopped while the writer runs.
"""

import os

from api_kit import CONTROL, ApiCluster, CsiError, Use, save
from rig import M, verdict

with ApiCluster(gateways=2) as c:
    volume = c.claim("data", 32 * M, "")
    writer, reader = Use(c, volume, "", "g0"), Use(c, volume, "", "g1", read_only_many=True)
    save(writer.start_pod() / "a", b"a" * 16 * M)
    writer.stop_pod()
    file = reader.start_pod() / "a"
    assert file.stat().st_size == 16 * M

    if CONTROL:
        reader.stop_pod()
    try:
        pod = writer.start_pod()
    except CsiError as error:
        assert not CONTROL and "status 9" in str(error), error
        verdict(False, f"a writer beside a mounted reader: {error}")
    os.truncate(pod / "a", 0)
    save(pod / "a", b"a")
    save(pod / "b", b"b" * 16 * M)
    writer.stop_pod()
    if CONTROL:
        reader.start_pod()

    # This pod starts after the writer has gone.
    foreign = (reader.publish("later") / "a").read_bytes().count(b"b")
    verdict(foreign, f"a new pod read {foreign} bytes of the file b in the file a, with no error")
