"""Dead former members must not keep a volume from being opened.

1. Server s0 dies, and stays a member.
2. Two other servers die in turn. Each is given up, and replaced by a new one that then gets in sync.
3. The gateway restarts. Five members are up and in sync, and the guest's block must be read.

With `hasty`, the admin waits only for the new server to be in sync, and not for the removal to end. The gateway is paused, so
that it is sure to lose the race to leave its log. It runs again only if the new server has not called itself in sync for 15 s.
"""

import urllib.request

from rig import *

PATIENCE_SECONDS = 120
BLOCK = b"x" * 4096
IS_HASTY = "hasty" in sys.argv


def has_joined(c, index):
    """Whether the server has shards in all groups, and lacks nothing in any."""
    groups = {it["name"]: it["groups"] for it in json.loads(c.sh("server", "list", "--json"))}["s0"]
    try:
        page = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 30 + index}/metrics").read().decode()
    except OSError:
        return False
    return re.search(rf'server_groups{{sync_state="in_sync"}} {groups}\b', page)


with Cluster() as c:
    uri = c.volume("v", "16M")
    assert not Nbd(uri).write(0, BLOCK)
    c.sh("status", "--wait-ok", PATIENCE_SECONDS)

    if IS_HASTY:
        c.pause("g0")
    c.kill("s0")
    for lost, new in ("s1", 6), ("s2", 7):
        if IS_HASTY:
            c.pause("g0")
        c.kill(lost)
        c.wait(lambda: not any(it["up"] for it in json.loads(c.sh("server", "list", "--json")) if it["name"] == lost))
        c._add_server(new, None)
        c.sh("server", "remove", lost, "--force", *["--wait"] * (not IS_HASTY))
        if IS_HASTY:
            end = time.time() + 15
            c.wait(lambda: has_joined(c, new) or time.time() > end)
            if time.time() > end:
                c.resume("g0")
        c.wait(lambda: has_joined(c, new), PATIENCE_SECONDS)

    c.kill("g0")
    c.start("g0")
    end, data = time.time() + (30 if IS_HASTY else PATIENCE_SECONDS), None
    while data is None and time.time() < end:
        try:
            data = Nbd(uri, timeout=10).read(0, len(BLOCK))
        except (OSError, EOFError):
            time.sleep(0.2)
    assert data in (None, BLOCK)
    verdict(data is None, "a read hangs beside a dead member and two dead sources")
