"""A token that has ended stays ended on a snapshot of the manager's disk, with all servers up (P166, P127, MANAGER).

The manager's disk is snapshotted. A tenant is removed, which ends its token. The disk is rolled back.
With `revoke`, the token is ended by `api-token revoke` while the servers are stopped. That must fail as not safe yet,
and the first repeat that does not fail must hold.
With `--control`, it is ended by `api-token revoke` while they run.
"""

import subprocess
import sys
import time
from pathlib import Path

from api_kit import ApiCluster
from outcome import playing
from rig import M, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
REVOKE = ["api-token", "revoke", "controller"]
SERVERS = [f"s{index}" for index in range(6)]


def is_revoked(c):
    """The only failure that may be is that the servers have not confirmed the revocation."""
    done = subprocess.run(["stonework", *REVOKE, "--wait", "3"], env=c.env(), capture_output=True, text=True, check=False)
    assert done.returncode in (0, 3) or (done.returncode == 1 and "that is not safe yet" in done.stderr), done
    return done.returncode != 1


with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    c.must("POST", "/volumes", {"name": "k8s:v", "size_bytes": 8 * M})
    c.must("DELETE", "/volumes/k8s:v")
    c.sh("volume", "create", "other", "--size", "8M")
    c.sh("status", "--wait-ok", 60)
    time.sleep(3)
    c.pause("manager")
    snapshot = {it: it.read_bytes() for it in Path(c.d, "mgr").rglob("*") if it.is_file()}
    c.resume("manager")

    stopped = SERVERS if "revoke" in sys.argv and not CONTROL else []
    for name in stopped:
        c.kill(name)
    if stopped:
        assert not is_revoked(c) and c.api("GET", "/volumes")[0] == 401
        for name in stopped:
            c.start(name)
        c.wait(lambda: is_revoked(c))
    else:
        say(c.sh(*REVOKE) if CONTROL else c.sh("tenant", "remove", "k8s"))
    assert c.api("GET", "/volumes")[0] == 401
    time.sleep(3)

    c.kill("manager")
    for path, data in snapshot.items():
        path.write_bytes(data)
    c.start("manager")
    time.sleep(6)
    status, answer = c.api("POST", "/volumes", {"name": "k8s:thief", "size_bytes": 8 * M})
    say(status, str(answer)[:150])
    verdict(status < 300, "a token that had ended has created a volume, with all servers up")
