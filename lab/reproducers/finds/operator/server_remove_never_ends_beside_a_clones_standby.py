"""Every removal of a server ends (P27).

1. A guest runs on a clone, whose own six servers are others than its image's six. g1 has the clone as a standby.
2. The admin drains and removes one of the image's servers. No node is ever down.

With `--control` there is no standby.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd


def play():
    with Site(servers=12, gateways=2, disk_bytes=64 * M) as c:
        assert not Nbd(c.volume("image", "2M")).write(0, pattern(0, M))
        c.sh("volume", "detach", "image")
        c.sh("snap", "create", "image@v1")
        name = next(it["name"] for it in c.ask("server", "list") if it["groups"])
        c.sh("volume", "clone", "image@v1", "web")
        c.add_server(12)
        assert not Nbd(c.attach("web")).write(M, pattern(1, 4096))
        if not IS_CONTROL:
            c.attach("web", 1, "--standby")
        c.sh("server", "drain", name)
        status, text = c.run("server", "remove", name, timeout=35)
        if status:
            return f"all gateways are up, and `server remove` has not ended: {text[-130:]}"


main(play)
