"""After every start, tokens wait for the servers' reports, so a revoked one is not obeyed (MANAGER, P166; entry 2529).

A platform makes a host's token by `POST /tokens`. After a snapshot of the manager's disk it is revoked, and all
servers hear of that. The disk is rolled back, and the manager starts a moment before the servers.
With `--control` the token is made by `api-token create`.
"""

import sys
import time
from pathlib import Path

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
SERVERS = [f"s{index}" for index in range(6)]


def is_ready(c):
    try:
        return c.api("GET", "/openapi.json")[0] == 200
    except OSError:
        return False


with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    if CONTROL:
        stolen = c.make_token("stolen", "--host", "g0")
    else:
        body = {"name": "stolen", "host": "g0"}
        status, made = c.api("POST", "/tokens", body, secret=c.make_token("platform", "--admin"))
        assert status == 201, made
        stolen = made["secret"]
    assert Nbd(c.volume("k8s:v", "8M")).write(0, b"a" * 4096) == 0
    c.sh("status", "--wait-ok", 60)
    c.pause("manager")
    snapshot = {it: it.read_bytes() for it in Path(c.d, "mgr").rglob("*") if it.is_file()}
    c.resume("manager")
    c.sh("api-token", "revoke", "stolen")
    assert c.api("GET", "/volumes", secret=stolen)[0] == 401
    time.sleep(3)

    for name in ["manager", *SERVERS]:
        c.kill(name)
    for path, data in snapshot.items():
        path.write_bytes(data)
    c.start("manager")
    c.wait(lambda: is_ready(c))
    time.sleep(1)
    status, answer = c.api("GET", "/volumes/k8s:v", secret=stolen)
    say("GET:", status, str(answer)[:200])
    for name in SERVERS:
        c.start(name)
    verdict(
        status == 200 and Nbd(answer["attachments"][0]["uri"]).write(0, b"x" * 4096) == 0,
        "a host's revoked token has got a guest's URI, and overwritten its data",
    )
