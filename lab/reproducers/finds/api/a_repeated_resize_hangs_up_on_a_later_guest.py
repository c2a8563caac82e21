"""A resize with `reconnect` is repeated under its key, after a later resize without that flag. (P78)

The control does not repeat it.
"""

from api_kit import CONTROL, ApiCluster
from rig import M, Nbd, verdict

with ApiCluster() as c:
    c.must("POST", "/volumes", {"name": "k8s:v", "size_bytes": 16 * M})
    request = ("PUT", "/volumes/k8s:v/size", {"size_bytes": 32 * M, "reconnect": True}, "one-key")
    c.must(*request)

    guest = Nbd(c.must("PUT", "/volumes/k8s:v/attachments/g0", {})["uri"])
    c.must("PUT", "/volumes/k8s:v/size", {"size_bytes": 48 * M})
    assert guest.write(0, b"a" * 4096) == 0
    if not CONTROL:
        c.api(*request)

    try:
        is_cut_off = guest.write(0, b"b" * 4096) != 0
    except (EOFError, ConnectionError):
        is_cut_off = True
    verdict(is_cut_off, "the copy of a finished request acted again, and a guest lost its disk")
