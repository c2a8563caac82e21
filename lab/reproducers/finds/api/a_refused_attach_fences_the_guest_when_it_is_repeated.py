"""A forced attach gets `not_found` for its host. A late copy with the same key must do nothing. (P87)

The control sends no late copy.
"""

from api_kit import CONTROL, ApiCluster
from rig import M, Nbd, verdict

with ApiCluster(gateways=2) as c:
    c.sh("tenant", "set", "k8s", "--quota", "1G", "--hosts", "g0")
    c.must("POST", "/volumes", {"name": "k8s:v", "size_bytes": 16 * M})
    request = ("PUT", "/volumes/k8s:v/attachments/g1", {"force": True}, "one-key")
    status, answer = c.api(*request)
    assert answer["error"]["code"] == "not_found", answer

    guest = Nbd(c.must("PUT", "/volumes/k8s:v/attachments/g0", {})["uri"])
    assert guest.write(0, b"a" * 4096) == 0
    c.sh("tenant", "set", "k8s", "--quota", "1G", "--hosts", "g0,g1")
    if not CONTROL:
        status, _ = c.api(*request)

    try:
        is_fenced = guest.write(0, b"b" * 4096) != 0
    except (EOFError, ConnectionError):
        is_fenced = True
    verdict(status != 404 or is_fenced, f"a refused request acts: status {status}, guest fenced: {is_fenced}")
