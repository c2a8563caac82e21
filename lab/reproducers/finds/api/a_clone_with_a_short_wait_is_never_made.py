"""A platform clones a running guest's volume with `?wait=0`, and repeats the request as Retry-After says. No fault.

API.md says that an `unconfirmed` change stays under way. The control has the default wait.
"""

import time

from api_kit import CONTROL, ApiCluster
from rig import M, Nbd, verdict

with ApiCluster() as c:
    guest = Nbd(c.volume("k8s:v", "16M"))
    path = "/volumes/k8s:v/clones" + ("" if CONTROL else "?wait=0")
    for _ in range(20):
        assert guest.write(0, b"a" * M) == 0
        status, answer = c.api("POST", path, {"name": "k8s:copy"}, "one-key")
        if status < 300:
            break
        assert answer["error"]["code"] == "unconfirmed", answer
        time.sleep(1)
    found = c.api("GET", "/volumes/k8s:copy")[0]
    verdict(status >= 300, f"no clone after 20 tries in a healthy cluster: the last got {status}, and GET {found}")
