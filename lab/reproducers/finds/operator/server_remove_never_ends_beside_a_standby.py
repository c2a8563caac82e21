"""Every removal of a server ends (P27). `server remove` waits only until running clients have heard (OPERATING).

1. A guest runs on g0, and g1 has the volume as a standby, for a live migration. No node is ever down.
2. The admin retires three servers, each with a new server, `server drain`, and `server remove`.

With `--control` there is no standby.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd


def play():
    with Site(gateways=2) as c:
        assert not Nbd(c.volume("web", "4M")).write(0, pattern(0, 4 * M))
        if not IS_CONTROL:
            c.attach("web", 1, "--standby")
        for index in range(3):
            c.add_server(6 + index, f"r{index}")
            c.sh("server", "drain", f"s{index}")
            status, text = c.run("server", "remove", f"s{index}", timeout=40)
            if status:
                assert all(it["up"] for it in c.ask("node", "list"))
                return f"all gateways are up, and `server remove` has not ended in 40 s: {text.splitlines()[-1]}"


main(play)
